package outbox_test

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// removableDevice has every key, and fails after latency while it is absent.
type removableDevice struct {
	crypto.Signer
	keys     sdk.Keys
	latency  time.Duration
	isAbsent *atomic.Bool
}

func (d removableDevice) GetKey(account uint64, publicKey types.EdKey) (_ crypto.Signer, err error) {
	d.Signer, err = d.keys.GetKey(account, publicKey)
	return d, err
}

func (d removableDevice) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	time.Sleep(d.latency)
	if d.isAbsent.Load() {
		return nil, errors.New("injected device error")
	}
	return d.Signer.Sign(random, message, options)
}

// sharedSchedule has a service with a policy, and commands without one, on one file.
type sharedSchedule struct {
	*fixture
	random    *rand.Rand
	path      string
	service   *outbox.Outbox
	isAbsent  atomic.Bool
	forbidden sync.Map
	// accepted has the payments in the order given, and expected their final statuses.
	accepted []outbox.Payment
	expected map[outbox.UETR]sdk.Status
}

func (s *sharedSchedule) openService() {
	s.keys = removableDevice{keys: s.Network, latency: time.Duration(s.random.IntN(2)) * 30 * time.Millisecond, isAbsent: &s.isAbsent}
	s.service = s.openWith(s.path, outbox.Options{DeliverAll: true, IsBlocked: func(payment outbox.Payment) bool {
		_, isForbidden := s.forbidden.Load(payment.UETR)
		return isForbidden
	}})
	s.keys = s.Network
}

// enqueuePayment reports whether box has accepted a new payment. A command's payment is one that the policy would forbid.
func (s *sharedSchedule) enqueuePayment(box *outbox.Outbox, number int) bool {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	batch := newPayments(uint64(s.random.IntN(2)*sdktest.MemberCount), number, 1)
	if box != s.service {
		s.forbidden.Store(batch[0].UETR, true)
	}
	if _, err := box.Enqueue(ctx, batch); err != nil {
		return false
	}
	s.accepted, s.expected[batch[0].UETR] = append(s.accepted, batch[0]), sdk.StatusSettled
	return true
}

func (s *sharedSchedule) runStep(number int) {
	switch action := s.random.IntN(12); {
	case action < 5:
		wasAbsent := s.isAbsent.Load() // It stays so during this step, so the payment gets no signature.
		if !s.enqueuePayment(s.service, number) || !wasAbsent || action < 2 {
			return
		}
		time.Sleep(time.Duration(s.random.IntN(3)) * 20 * time.Millisecond)
		payment := s.accepted[len(s.accepted)-1]
		s.expected[payment.UETR] = sdk.StatusExpired
		if action == 2 {
			s.requireNoError(s.service.Cancel(s.t.Context(), payment.UETR, payment.Sender))
		} else {
			s.forbidden.Store(payment.UETR, true)
		}
	case action < 7:
		s.isAbsent.Store(!s.isAbsent.Load())
	case action < 8:
		s.requireNoError(s.service.Close())
		s.openService()
	case action < 10: // As `transfer send` and `transfer resume`.
		command := s.openOutbox(s.path, 0)
		s.enqueuePayment(command, number)
		queued, err := command.ListQueued()
		s.requireNoError(err)
		ctx, cancel := context.WithTimeout(s.t.Context(), 200*time.Millisecond)
		defer cancel()
		_, _ = command.Deliver(ctx, queued, outbox.StageAcknowledged, nil) // Only the results count.
		s.requireNoError(command.Close())
	default:
		s.Advance()
		time.Sleep(100 * time.Millisecond)
	}
}

// No forbidden or cancelled payment settles unless it was signed before, no other is voided, and each account keeps its order.
func TestResultDoesNotDependOnWhichProcessReachesAPayment(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount / 3 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runFixture(t, func(f *fixture) {
				s := &sharedSchedule{fixture: f, random: rand.New(rand.NewPCG(seed, 0)), path: f.newPath(), expected: map[outbox.UETR]sdk.Status{}}
				s.openService()
				for number := range 60 {
					s.runStep(number)
				}
				s.isAbsent.Store(false)
				stop := f.runHealthySlots()
				time.Sleep(10 * time.Second)
				results, err := f.trySend(s.service, s.accepted, outbox.StageFinalized)
				stop()
				if err != nil || len(results) == 0 {
					f.t.Fatalf("%d results and error=%v, expected at least 1 and none", len(results), err)
				}
				nextNonces := map[uint64]uint64{}
				for _, result := range results {
					if result.Status != s.expected[result.UETR] || result.Status == sdk.StatusSettled && result.ID.Nonce() < nextNonces[result.Sender] {
						f.t.Errorf("amount=%d has status=%s and nonce=%d, expected %s in order", result.Amount, result.Status, result.ID.Nonce(), s.expected[result.UETR])
					}
					if result.Status == sdk.StatusSettled {
						nextNonces[result.Sender] = result.ID.Nonce()
					}
				}
			})
		})
	}
}

func TestUnsentPaymentsOfOneAccountDoNotStopAnother(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path := f.holdAtNode0(newSmallPayments(0, 0, types.ReferenceWindow/2))
		f.Nodes[0].Wipe()
		f.setEveryBehavior(sdktest.Behavior{})
		other := f.openWith(f.newPath(), outbox.Options{DeliverAll: true})
		defer f.RunSlots(func(count int) {
			f.enqueuePayments(other, newSmallPayments(4, 10_000+count, 1))
			f.Advance()
		})()
		box := f.openOutbox(path, 0)
		f.enqueuePayments(box, newSmallPayments(0, 5000, types.ReferenceWindow))
		for number := range 2 {
			ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
			_, err := box.Pay(ctx, newSmallPayments(8, 20_000+number, 1)[0])
			cancel()
			f.requireNoError(err)
		}
	})
}

// The node includes the predecessor's transfers first, and the successor's in two later blocks.
func TestRestartKeepsTheOrderOfAnAccount(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path := f.holdAtNode0(newSmallPayments(4, 1000, types.ReferenceWindow+10))
		box, batch := f.openOnNode(path, 0, outbox.Options{DeliverAll: true}), newSmallPayments(8, 0, 2)
		time.Sleep(5 * time.Second)
		f.enqueuePayments(box, batch[:1])
		time.Sleep(time.Second)
		held, err := f.Nodes[0].NewClient().GetQueue(f.t.Context(), 4, 0)
		f.requireNoError(err)
		f.IncludeTransfers(held...)
		f.finalizeBlock(f.AddBlock)
		f.enqueuePayments(box, batch[1:])
		time.Sleep(time.Second)
		f.setEveryBehavior(sdktest.Behavior{})
		if results := f.sendUntilFinalized(box, batch); results[0].ID.Nonce() > results[1].ID.Nonce() {
			f.t.Fatalf("the payments have the nonces %d and %d, expected the order given", results[0].ID.Nonce(), results[1].ID.Nonce())
		}
	})
}

// payBesideBusyOutbox pays from an account that another outbox uses all the time, with delay before each request.
func (f *fixture) payBesideBusyOutbox(delay, timeout time.Duration) error {
	defer f.runFastSlots()()
	busy := f.openWith(f.newPath(), outbox.Options{DeliverAll: true})
	distant := f.openThrough(f.newPath(), 0, f.delayRequests(func(*http.Request) time.Duration { return delay }))
	ctx, cancel := context.WithTimeout(f.t.Context(), timeout)
	var stream sync.WaitGroup
	stream.Go(func() {
		for number := 1; sdk.Sleep(ctx, 50*time.Millisecond) == nil; number++ {
			_ = busy.Submit(ctx, newSmallPayments(0, number, 1)) // It fails only when ctx has ended.
		}
	})
	time.Sleep(time.Second)
	_, err := distant.Pay(ctx, newSmallPayments(0, 0, 1)[0])
	cancel()
	stream.Wait()
	return err
}

func TestDistantOutboxGetsANonceBesideABusyOne(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) { f.requireNoError(f.payBesideBusyOutbox(60*time.Millisecond, time.Minute)) })
}

func TestPaymentIsDurableWhenSubmitReturns(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var disk outbox.FaultyDisk
		box, batch := f.openWith(f.newPath(), disk.GetOptions()), newPayments(0, 0, 2)
		f.sendUntilFinalized(box, batch[:1])
		f.requireNoError(box.Submit(f.t.Context(), batch[1:]))
		f.requireStoredQueue(f.writeFile(f.newPath(), disk.GetDurableContent()), batch[1:])
	})
}

func TestCheckSigningFailsOnceAnotherProcessHasAPolicy(t *testing.T) {
	runFixture(t, func(f *fixture) {
		path := f.newPath()
		box := f.openOutbox(path, 0)
		f.requireNoError(box.CheckSigning(f.t.Context()))
		f.sendUntilFinalized(f.openWith(path, outbox.Options{IsBlocked: func(outbox.Payment) bool { return false }}), newPayments(0, 0, 1))
		if err := box.CheckSigning(f.t.Context()); !errors.Is(err, outbox.ErrPolicyRequired) {
			f.t.Fatalf("error=%v, expected ErrPolicyRequired", err)
		}
	})
}
