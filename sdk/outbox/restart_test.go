package outbox_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// Whatever a process has left with and without a stamp, and whether or not a node has kept it, the next one drains the queue.
func TestRestartedOutboxDrainsItsQueue(t *testing.T) {
	t.Parallel()
	for name, enqueueUnsent := range map[string]func(*fixture, *outbox.Outbox) error{
		"payment": func(f *fixture, box *outbox.Outbox) error {
			_, err := box.Enqueue(f.t.Context(), newSmallPayments(0, 1, 1))
			return err
		},
		"void": func(f *fixture, box *outbox.Outbox) error { return box.Cancel(f.t.Context(), outbox.NewUETR(), 0) },
		"instant": func(f *fixture, box *outbox.Outbox) error {
			return box.EnqueueInstant(f.t.Context(), newInstantRequest(newRequest(1, 0)), 7)
		},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/seed=", seed), func(t *testing.T) {
				t.Parallel()
				runFixture(t, func(f *fixture) {
					batch := newSmallPayments(0, 1000, types.ReferenceWindow/2+rand.New(rand.NewPCG(seed, 0)).IntN(types.ReferenceWindow))
					path := f.holdAtNode0(batch)
					f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true, IsRateLimited: true})
					box := f.openOnNode(path, 0, outbox.Options{Members: []uint64{0}})
					f.requireNoError(enqueueUnsent(f, box))
					f.requireNoError(box.Close())
					if seed%2 == 0 {
						f.Nodes[0].Wipe()
					}
					f.setEveryBehavior(sdktest.Behavior{})
					box = f.openWith(path, outbox.Options{DeliverAll: true})
					results := f.sendUntilFinalized(box, slices.Concat(batch, newSmallPayments(4, 100, 1)))
					if slices.ContainsFunc(results, func(result outbox.Result) bool { return result.Status != sdk.StatusSettled }) {
						f.t.Fatal("a payment has not settled")
					}
					f.advanceSlots(4)
					time.Sleep(time.Second)
					f.advanceSlots(4)
					time.Sleep(time.Second)
					if queued, err := box.ListQueued(); err != nil || len(queued) > 0 {
						f.t.Fatalf("%d queued payments and error=%v, expected none", len(queued), err)
					}
				})
			})
		}
	}
}

// A submission without an answer may or may not have reached a node. The ledger decides between it and the void.
func TestPolicyAppliesUntilANodeAcknowledges(t *testing.T) {
	t.Parallel()
	for name, behavior := range map[string]sdktest.Behavior{
		"refused": {IsRateLimited: true}, "down": {IsDown: true}, "received": {LosesResponses: true},
	} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/is_restarted=", isRestarted), func(t *testing.T) {
				t.Parallel()
				runFixture(t, func(f *fixture) {
					var isForbidden atomic.Bool
					path, batch := f.newPath(), newPayments(0, 1, 4)
					batch[2].Digest[0], batch[2].ExpirySlot = 1, 10_000
					options := outbox.Options{DeliverAll: true, IsBlocked: func(payment outbox.Payment) bool {
						return isForbidden.Load() && payment.UETR == batch[2].UETR
					}}
					box := f.openWith(path, options)
					f.sendUntilFinalized(box, batch[:1])
					f.setEveryBehavior(behavior)
					f.enqueuePayments(box, batch[1:])
					time.Sleep(time.Second)
					isForbidden.Store(true)
					if isRestarted {
						f.requireNoError(box.Close())
					}
					time.Sleep(5 * time.Second)
					f.setEveryBehavior(sdktest.Behavior{})
					if isRestarted {
						box = f.openWith(path, options)
					}
					stop := f.runHealthySlots()
					results, err := f.trySend(box, batch, outbox.StageFinalized)
					stop()
					f.requireNoError(err)
					var statuses []sdk.Status
					for _, result := range results {
						statuses = append(statuses, result.Status)
					}
					expected := []sdk.Status{sdk.StatusSettled, sdk.StatusSettled, sdk.StatusExpired, sdk.StatusSettled}
					if behavior.LosesResponses {
						expected[2] = sdk.StatusSettled
					}
					if count := f.countDecisions(batch[2].UETR); !slices.Equal(statuses, expected) || count != 1 {
						f.t.Fatalf("statuses=%v and %d decisions, expected %v and 1", statuses, count, expected)
					}
				})
			})
		}
	}
}
