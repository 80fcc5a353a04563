package outbox_test

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestEachResultIsFinalAndRepeatable(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.advanceSlots(2)
		box, batch := f.openOutbox(f.newPath(), 0), newPayments(0, 0, 4)
		batch[1].Amount, batch[2].ExpirySlot = math.MaxUint64, 1
		expected := []sdk.Status{sdk.StatusSettled, sdk.StatusRejected, sdk.StatusExpired, sdk.StatusSettled}
		for _, box := range []*outbox.Outbox{box, box, f.openOutbox(f.newPath(), 1)} {
			for index, result := range f.sendUntilFinalized(box, batch) {
				if result.Status != expected[index] {
					f.t.Errorf("payment %d has status=%s, expected %s", index, result.Status, expected[index])
				}
			}
		}
		if queued, err := box.ListQueued(); err != nil || len(queued) != 0 {
			f.t.Errorf("queued=%v, error=%v, expected none", queued, err)
		}
	})
}

func TestRefusedBatchStoresNothing(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		box, known := f.openOutbox(f.newPath(), 0), newPayments(0, 0, 2)
		f.sendUntilFinalized(box, known[:1])
		f.sendUntilAcknowledged(box, known[1:])
		valid := newPayments(0, 10, 1)[0]
		for _, test := range []struct {
			payment  outbox.Payment
			edit     func(*outbox.Payment)
			expected error
		}{
			{known[0], func(p *outbox.Payment) { p.Amount++ }, outbox.ErrConflict},
			{known[1], func(p *outbox.Payment) { p.Recipient++ }, outbox.ErrConflict},
			{known[0], func(p *outbox.Payment) { p.Sender = 4 }, outbox.ErrConflict},
			{valid, func(p *outbox.Payment) { p.Amount++ }, outbox.ErrConflict},
			{valid, func(p *outbox.Payment) { p.UETR = outbox.UETR{} }, outbox.ErrMissingUETR},
			{newPayments(0, 11, 1)[0], func(p *outbox.Payment) { p.Amount = 0 }, outbox.ErrZeroAmount},
			{newPayments(0, 11, 1)[0], func(p *outbox.Payment) { p.Recipient = sdktest.AccountCount }, outbox.ErrUnknownAccount},
			{newPayments(0, 11, 1)[0], func(p *outbox.Payment) { p.Sender = math.MaxUint64 }, outbox.ErrUnknownAccount},
		} {
			test.edit(&test.payment)
			_, err := box.Enqueue(f.t.Context(), []outbox.Payment{valid, test.payment})
			if refusal, ok := errors.AsType[*outbox.PaymentError](err); !ok || refusal.Index != 1 || !errors.Is(err, test.expected) {
				f.t.Errorf("payment=%+v gave error=%v, expected %v at index 1", test.payment, err, test.expected)
			}
		}
		results, err := box.Check(f.t.Context(), []outbox.Payment{valid, known[0], valid})
		if err != nil || !results[0].IsNew || results[1].Status != sdk.StatusSettled || results[2].IsNew {
			f.t.Errorf("Check gave %+v and error=%v", results, err)
		}
		if _, err := box.Deliver(f.t.Context(), []outbox.Payment{valid}, outbox.StageFinalized, nil); !errors.Is(err, outbox.ErrNotEnqueued) {
			f.t.Errorf("error=%v, expected ErrNotEnqueued", err)
		}
		if queued, _ := box.ListQueued(); !slices.Equal(queued, known[1:]) {
			f.t.Errorf("queued=%v, expected only %v", queued, known[1:])
		}
	})
}

func TestEmptyOutboxLearnsConflictsFromTheChain(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		payment := outbox.Payment{UETR: outbox.UETR{1}, Sender: 0, Recipient: 1, Amount: 5}
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), []outbox.Payment{payment})
		otherAmount, otherOwnAccount, passedOn := payment, payment, payment
		otherAmount.Amount, otherOwnAccount.Sender = 6, sdktest.MemberCount
		for _, conflicting := range []outbox.Payment{otherAmount, otherOwnAccount} {
			if _, err := f.openOutbox(f.newPath(), 0).Enqueue(f.t.Context(), []outbox.Payment{conflicting}); !errors.Is(err, outbox.ErrConflict) {
				f.t.Errorf("payment=%+v gave error=%v, expected ErrConflict", conflicting, err)
			}
		}
		// The receiving bank may pass the payment on under the same UETR.
		passedOn.Sender, passedOn.Recipient = 1, 2
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), []outbox.Payment{passedOn})
	})
}

func TestRestoreFromABackupAtEachStage(t *testing.T) {
	t.Parallel()
	for name, progress := range map[string]func(*fixture){
		"pending":   func(*fixture) {},
		"included":  func(f *fixture) { f.AddBlock() },
		"finalized": func(f *fixture) { f.advanceSlots(2) },
	} {
		t.Run(name, func(t *testing.T) {
			for node := range 2 {
				runOnBothVersions(t, func(f *fixture) {
					path, batch := f.newPath(), newPayments(0, 0, 70)
					box := f.openOutbox(path, 0)
					f.sendUntilFinalized(box, batch[:5])
					_, err := box.Enqueue(f.t.Context(), batch[5:10])
					f.requireNoError(err)
					backup := f.copyFile(path, f.newPath())
					f.sendUntilAcknowledged(box, batch[5:])
					f.requireNoError(box.Close())
					progress(f)

					// The restored outbox gets the lost payments in another order, after new ones.
					slices.Reverse(batch)
					f.sendUntilFinalized(f.openOutbox(f.copyFile(backup, path), node), append(newPayments(0, 100, 3), batch...))
				})
			}
		})
	}
}

func TestTwoCopiesAndTwoUsersOfOneFile(t *testing.T) {
	t.Parallel()
	runOnBothVersions(t, func(f *fixture) {
		stop := f.runHealthySlots()
		paths := []string{f.newPath(), f.newPath()}
		boxes := []*outbox.Outbox{f.openOutbox(paths[0], 0), f.openOutbox(paths[1], 1)}
		results := make([][]outbox.Result, 4)
		var users sync.WaitGroup
		for user := range results {
			users.Go(func() {
				batch := append(newPayments(0, 0, 30), newPayments(0, 100+10*user, 10)...)
				batch = slices.Concat(batch[7*user:], batch[:7*user])
				var err error
				results[user], err = f.trySend(boxes[user%2], batch, outbox.StageFinalized)
				if err != nil {
					f.t.Error(err)
				}
			})
		}
		users.Wait()
		stop()
		f.requirePaidOnce(slices.Concat(results...))
	})
}

func TestCopyWithOtherTermsLoses(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		winner, loser, batch := f.openOutbox(f.newPath(), 0), f.openOutbox(f.newPath(), 1), newPayments(0, 0, 2)
		altered := slices.Clone(batch)
		altered[0].Amount++
		_, err := loser.Enqueue(f.t.Context(), altered)
		f.requireNoError(err)
		f.sendUntilFinalized(winner, batch[:1])
		defer f.runHealthySlots()()
		results, err := loser.Deliver(f.t.Context(), altered, outbox.StageFinalized, nil)
		if err != nil || results[0].Status != sdk.StatusRejected || results[0].Reason != outbox.ReasonConflict {
			f.t.Fatalf("results=%+v, error=%v, expected the first to be rejected with %s", results, err, outbox.ReasonConflict)
		}
		f.requirePaidOnce(results[1:])
	})
}

// keysWithout hides one key.
type keysWithout struct {
	sdk.Keys
	// hidden is a types.EdKey. The outbox's delivery loop reads it at any time.
	hidden atomic.Value
}

func (k *keysWithout) GetKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	if k.hidden.Load() == publicKey {
		return nil, sdk.ErrKeyNotFound
	}
	return k.Keys.GetKey(account, publicKey)
}

func TestKeyRotation(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		keys := &keysWithout{Keys: f.Network}
		f.keys = keys
		box, batch := f.openOutbox(f.newPath(), 0), append(newPayments(0, 0, 3), newPayments(4, 3, 1)...)
		before := f.sendUntilAcknowledged(box, batch)
		f.RotateAccountKey(0)

		// Without the new key, the other sender's payment still settles and these stay queued.
		keys.hidden.Store(types.EdKey(f.GetAccountKey(0).Public().(ed25519.PublicKey)))
		stop := f.runHealthySlots()
		results, err := f.trySend(box, batch, outbox.StageFinalized)
		stop()
		if !errors.Is(err, sdk.ErrKeyNotFound) || results[0].Finalized || !results[3].Finalized {
			f.t.Fatalf("results=%+v, error=%v, expected ErrKeyNotFound for account 0 alone", results, err)
		}
		if _, err := box.Enqueue(f.t.Context(), newPayments(0, 10, 1)); !errors.Is(err, sdk.ErrKeyNotFound) {
			f.t.Fatalf("error=%v, expected a new payment without a key to be refused", err)
		}
		keys.hidden.Store(f.Genesis.Accounts[0].PublicKey)
		for index, result := range f.sendUntilFinalized(box, batch) {
			if result.ID != before[index].ID {
				f.t.Errorf("HOLD-4: id=%s, expected the same id=%s", result.ID, before[index].ID)
			}
		}
	})
}

func TestNewSendersNeedNoQueries(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.RotateAccountKey(5)
		f.advanceSlots(2)
		var batch []outbox.Payment
		for sender := range sdktest.AccountCount {
			batch = append(batch, newPayments(uint64(sender), sender, 1)...)
		}
		var queryCount atomic.Int64
		f.sendUntilFinalized(f.openThrough(f.newPath(), 0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if strings.Contains(request.URL.Path, "/accounts/") {
				queryCount.Add(1)
			}
			return f.RoundTrip(request)
		})), batch)
		if count := queryCount.Load(); count != 1 {
			f.t.Errorf("%d account queries, expected only one for the rotated key", count)
		}
	})
}

func TestFailuresDuringDelivery(t *testing.T) {
	t.Parallel()
	setBehavior := func(behavior sdktest.Behavior) func(*fixture) {
		return func(f *fixture) { f.Nodes[0].SetBehavior(behavior) }
	}
	for name, inject := range map[string]func(*fixture){
		"down":            setBehavior(sdktest.Behavior{IsDown: true}),
		"paused":          setBehavior(sdktest.Behavior{IsPaused: true, WithholdsTransfers: true}),
		"syncing":         setBehavior(sdktest.Behavior{IsSyncing: true, WithholdsTransfers: true}),
		"withholding":     setBehavior(sdktest.Behavior{WithholdsTransfers: true}),
		"lost disk":       func(f *fixture) { f.Nodes[0].Wipe() },
		"stale key":       func(f *fixture) { f.RotateAccountKey(0) },
		"lost responses":  func(f *fixture) { f.Nodes[0].Wipe(); setBehavior(sdktest.Behavior{LosesResponses: true})(f) },
		"full pool":       func(f *fixture) { f.Nodes[0].Wipe(); setBehavior(sdktest.Behavior{PoolSize: 3})(f) },
		"included by one": func(f *fixture) { f.AddBlock(); f.Nodes[0].Wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				stop := f.RunSlots(func(count int) {
					switch count {
					case 1:
						inject(f)
					case 3:
						f.Reorganize()
					default:
						if count > 3 {
							f.Advance()
						}
					}
				})
				defer stop()
				results, err := f.trySend(f.openOutbox(f.newPath(), 0), append(newPayments(0, 0, 10), newPayments(1, 10, 10)...), outbox.StageFinalized)
				f.requireNoError(err)
				stop()
				f.Nodes[0].SetBehavior(sdktest.Behavior{})
				f.requirePaidOnce(results)
			})
		})
	}
}

func TestIncludedResultsFollowAReorg(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		defer f.RunSlots(func(count int) {
			if count == 2 {
				f.Reorganize()
			}
			if count <= 2 {
				f.AddBlock()
			}
		})()
		results, err := f.trySend(f.openOutbox(f.newPath(), 0), newPayments(0, 0, 3), outbox.StageFinalized)
		if !errors.Is(err, context.DeadlineExceeded) || len(results) != 3 {
			f.t.Fatalf("P5: error=%v with %d results, expected a timeout without finality", err, len(results))
		}
		for _, result := range results {
			if result.Status != sdk.StatusIncluded || result.Finalized || result.BlockSlot != 3 {
				f.t.Errorf("result=%+v, expected it to be included in slot 3", result)
			}
		}
	})
}

func TestPrunedHistoryNeverPermitsPayingAgain(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path, batch := f.newPath(), newPayments(0, 0, 3)
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), batch)
		f.advanceSlots(8) // A node keeps its latest checkpoint.
		for _, node := range f.Nodes {
			node.SetBehavior(sdktest.Behavior{EarliestSlot: 5})
		}
		f.requireGapRefusal(f.openOutbox(path, 0), newPayments(4, 10, 1))
		// If the gap is allowed, an account without lost history carries on. The other one stops.
		options := outbox.Options{AllowHistoryGap: true}
		f.sendUntilFinalized(f.openWith(path, options), newPayments(4, 10, 1))
		stop := f.runHealthySlots()
		_, err := f.trySend(f.openWith(path, options), batch[1:], outbox.StageFinalized)
		stop()
		if !errors.Is(err, sdk.ErrHistoryUnavailable) {
			f.t.Fatalf("error=%v, expected ErrHistoryUnavailable", err)
		}
		f.Nodes[2].SetBehavior(sdktest.Behavior{})
		f.sendUntilFinalized(f.openOutbox(path, 0), batch)
	})
}

func TestNodeThatHidesAPaymentCannotMakeItRepeat(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batch := newPayments(0, 0, 3)
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), batch)
		f.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
			if !strings.Contains(path, "/members/") {
				return body
			}
			return bytes.Replace(body, []byte(`"nonce":"1"`), []byte(`"nonce":"9"`), 1)
		}})
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), slices.Concat(batch[1:2], newPayments(0, 10, 1)))
	})
}

func TestOpenRefusesAnotherChainAndDamage(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path, other, payment := f.newPath(), sdktest.NewNetwork(2, 1), outbox.Payment{UETR: outbox.UETR{1}, Amount: 0x1122334455}
		_, err := f.openOutbox(path, 0).Enqueue(f.t.Context(), []outbox.Payment{payment})
		f.requireNoError(err)
		if _, err := outbox.Open(path, outbox.Options{Config: other.Config, Nodes: other.NewPool(0, other), Keys: other}); err == nil ||
			!strings.Contains(err.Error(), "genesis_root") {
			f.t.Errorf("error=%v, expected another genesis_root", err)
		}
		content, err := os.ReadFile(path)
		f.requireNoError(err)
		amount := binary.LittleEndian.AppendUint64(nil, payment.Amount)
		f.requireNoError(os.WriteFile(path, bytes.ReplaceAll(content, amount, binary.LittleEndian.AppendUint64(nil, payment.Amount+1)), 0o600))
		if err := f.checkKnown(path, nil); !errors.Is(err, outbox.ErrDamaged) {
			f.t.Errorf("error=%v, expected ErrDamaged", err)
		}
		for _, size := range []int{100, len(content) - 1} {
			f.requireNoError(os.WriteFile(path, content[:size], 0o600))
			if _, err := outbox.Open(path, outbox.Options{Config: f.Config, Nodes: f.NewPool(0, f.Network), Keys: f.Network}); err == nil {
				f.t.Errorf("a file truncated to %d bytes was opened", size)
			}
		}
	})
}
