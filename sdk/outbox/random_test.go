package outbox_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

var seedCount = flag.Uint64("seeds", 24, "number of random schedules")

// TestRandomSchedulesNeverPayTwice interleaves three copies of an outbox with crashes after any
// request, restores of any backup, lost disks, reorgs and key rotations. Every final result
// that any copy reported must be the chain's, and at the end every payment must be made.
func TestRandomSchedulesNeverPayTwice(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runOnBothVersions(t, func(f *fixture) {
				s := runSchedule(f, seed, slices.Concat(newPayments(0, 0, 40), newPayments(4, 40, 10), newPayments(1, 50, 10)))
				f.sendUntilFinalized(f.openOutbox(s.paths[0], 0), s.payments)
				f.requirePaidOnce(s.reported)
			})
		})
	}
}

// TestRandomSchedulesSettleOneDigest gives each UETR to several payments that differ only in their business
// details. Half have a time limit. Only one may be reported as settled, and that one never as a conflict.
func TestRandomSchedulesSettleOneDigest(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runOnBothVersions(t, func(f *fixture) {
				payments := newPayments(0, 0, 40)
				for index := range payments {
					payments[index].Digest[0], payments[index].ExpirySlot = 1, uint64(index%2*10_000)
				}
				s := runSchedule(f, seed, payments)
				for _, path := range slices.Concat(s.paths, s.backups) {
					s.resumeQueue(path)
				}
				settledDigests := map[outbox.UETR]outbox.Digest{}
				for _, result := range s.reported {
					if result.Status == sdk.StatusSettled {
						settledDigests[result.UETR] = result.Digest
					}
				}
				for _, result := range s.reported {
					hasSettledDigest := result.Digest == settledDigests[result.UETR]
					if result.Status != outbox.StatusUnverified && hasSettledDigest != (result.Status == sdk.StatusSettled) {
						f.t.Errorf("result=%+v, although digest=%x was reported as settled", result, settledDigests[result.UETR])
					}
				}
				if len(settledDigests) == 0 {
					f.t.Error("no payment was reported as settled")
				}
				f.requirePaidOnce(nil)
			})
		})
	}
}

// TestRandomSchedulesDecideAUETROnce also gives each UETR to three accounts of a member, half of them with a claim,
// and lets another writer turn over the ledger's window. Every second schedule starts with transfers that version 2 has left pending.
func TestRandomSchedulesDecideAUETROnce(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount / 3 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runOnVersion(t, types.Version3-seed%2, func(f *fixture) {
				payments := slices.Concat(newPayments(0, 0, 30), newPayments(4, 0, 30), newPayments(8, 0, 30))
				for index := 0; index < len(payments); index += 2 {
					payments[index].Digest[0], payments[index].ExpirySlot = 1, 10_000
				}
				s := newSchedule(f, seed, payments)
				s.hasConflicts = true
				if seed%2 == 1 {
					f.Nodes[2].SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
					held := f.openOutbox(s.paths[2], 2)
					f.sendUntilAcknowledged(held, payments[60:70])
					f.requireNoError(held.Close())
					f.Upgrade(types.Version3)
				}
				for step := range 60 {
					s.runStep()
					if step == 30 {
						f.turnOverWindow(1_000)
					}
				}
				f.setEveryBehavior(sdktest.Behavior{})
				for _, path := range slices.Concat(s.paths, s.backups) {
					s.resumeQueue(path)
				}
				s.requireReportsMatchDecisions()
			})
		})
	}
}

// requireReportsMatchDecisions allows a conflict only for a payment whose UETR another account has decided.
// Each payment with a time limit must follow its claim. Only that of account 0, whose key is rotated, may be unverified.
func (s *schedule) requireReportsMatchDecisions() {
	var decided []outbox.Result
	senders := map[outbox.UETR]uint64{}
	for _, item := range s.listTransfers() {
		if item.Status == sdk.StatusIgnored {
			continue
		}
		payment := outbox.Payment{UETR: outbox.UETR(item.Reference), Sender: item.Sender, Recipient: item.Recipient, Amount: item.Amount, ExpirySlot: item.ExpirySlot}
		senders[payment.UETR] = item.Sender
		if _, hasClaim := senders[payment.DeriveClaimUETR()]; !hasClaim && item.ExpirySlot == 10_000 && item.Sender != 12 {
			s.t.Errorf("transfer=%+v is decided before its claim", item)
		}
	}
	for _, result := range s.reported {
		if result.Status == outbox.StatusUnverified && result.Sender == 0 {
			result.Status = sdk.StatusSettled
		}
		if result.Reason != outbox.ReasonConflict {
			decided = append(decided, result)
		} else if sender, isDecided := senders[result.UETR]; !isDecided || sender == result.Sender {
			s.t.Errorf("result=%+v, expected a conflict only with another account's decision", result)
		}
	}
	if len(decided) == 0 {
		s.t.Error("no payment was reported as decided")
	}
	s.requirePaidOnce(decided)
}

func newSchedule(f *fixture, seed uint64, payments []outbox.Payment) *schedule {
	s := &schedule{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), payments: payments, paths: []string{f.newPath(), f.newPath(), f.newPath()}}
	for _, path := range s.paths {
		f.requireNoError(f.openOutbox(path, 0).Close())
	}
	return s
}

// runSchedule ends with healthy nodes.
func runSchedule(f *fixture, seed uint64, payments []outbox.Payment) *schedule {
	s := newSchedule(f, seed, payments)
	for range 60 {
		s.runStep()
	}
	f.setEveryBehavior(sdktest.Behavior{})
	return s
}

func (s *schedule) resumeQueue(path string) {
	defer s.runHealthySlots()()
	ctx, cancel := context.WithTimeout(s.t.Context(), 200*time.Second)
	defer cancel()
	box := s.openOutbox(path, 0)
	queued, err := box.ListQueued()
	s.requireNoError(err)
	results, err := box.Deliver(ctx, queued, outbox.StageFinalized, nil)
	s.requireNoError(err)
	s.reported = append(s.reported, results...)
}

type schedule struct {
	*fixture
	random         *rand.Rand
	payments       []outbox.Payment
	paths, backups []string
	reported       []outbox.Result
	// hasConflicts is set if payments has several with one UETR. They keep their digests.
	hasConflicts bool
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (s *schedule) runStep() {
	path, node := pickElement(s.random, s.paths), pickElement(s.random, s.Nodes)
	switch s.random.IntN(16) {
	case 0:
		s.backups = append(s.backups, s.copyFile(path, s.newPath()))
	case 1:
		if len(s.backups) > 0 {
			s.copyFile(pickElement(s.random, s.backups), path)
		}
	case 2:
		node.Wipe()
	case 3:
		s.Reorganize()
	case 4:
		s.RotateAccountKey(0)
	case 5:
		node.SetBehavior(pickElement(s.random, []sdktest.Behavior{{}, {}, {IsDown: true}, {IsSyncing: true}, {LosesResponses: true}, {PoolSize: 2}}))
	case 6, 7:
		s.AddBlock()
	case 8, 9:
		s.Advance()
	default:
		s.sendUntilCrash(path)
	}
}

// sendUntilCrash loses the response of a random POST, or stops after a few slots. The chain may advance between any two requests.
func (s *schedule) sendUntilCrash(path string) {
	ctx, crash := context.WithTimeout(s.t.Context(), 3*time.Second)
	defer crash()
	// The outbox's goroutines call concurrently, so they draw from a generator of their own.
	var mutex sync.Mutex
	postsLeft, random := s.random.IntN(6), rand.New(rand.NewPCG(s.random.Uint64(), 0))
	box := s.openThrough(path, s.random.IntN(len(s.Nodes)), sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if strings.HasPrefix(request.URL.Path, "/puddlewick/") && random.IntN(12) == 0 {
			s.Advance()
		}
		response, err := s.RoundTrip(request)
		if request.Method == http.MethodPost && err == nil {
			postsLeft--
		}
		if postsLeft < 0 && err == nil {
			response.Body.Close()
			crash()
			return nil, ctx.Err()
		}
		return response, err
	}))
	defer box.Close()
	var batch []outbox.Payment
	for range 1 + s.random.IntN(6) {
		batch = append(batch, pickElement(s.random, s.payments))
	}
	hasDigests := batch[0].Digest != outbox.Digest{} && !s.hasConflicts
	if hasDigests {
		digest := outbox.Digest{byte(1 + s.random.IntN(2))}
		for index := range batch {
			batch[index].Digest = digest
		}
	}
	if _, err := box.Enqueue(ctx, batch); err != nil {
		isExpectedConflict := (hasDigests || s.hasConflicts) && errors.Is(err, outbox.ErrConflict)
		if _, isRefused := errors.AsType[outbox.PaymentErrors](err); isRefused && !isExpectedConflict {
			s.t.Fatal(err)
		}
		return
	}
	results, _ := box.Deliver(ctx, batch, pickElement(s.random, []outbox.Stage{outbox.StageAcknowledged, outbox.StageFinalized}), nil)
	s.reported = append(s.reported, slices.DeleteFunc(results, func(result outbox.Result) bool { return !result.Finalized })...)
}
