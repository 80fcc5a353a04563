package outbox_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// openCurrentOutbox returns an outbox that uses only node 0, and has just read the proof of the clock's slot, which is 30.
func (f *fixture) openCurrentOutbox(transport http.RoundTripper) *outbox.Outbox {
	return f.openCurrentOutboxWith(transport, outbox.Testing{})
}

func (f *fixture) openCurrentOutboxWith(transport http.RoundTripper, hooks outbox.Testing) *outbox.Outbox {
	f.sleepUntilSlot(1)
	nodes, err := sdk.NewPool([]string{f.Nodes[0].URL()},
		sdk.Options{Transport: transport, GenesisRoot: f.GenesisRoot, Verifier: f.NewPool(0, transport).GetVerifier(), OwnNodeCount: 1})
	f.requireNoError(err)
	nodes.GetVerifier().SetClock(nil)
	box := f.openWith(f.newPath(), outbox.Options{DeliverAll: true, Nodes: nodes, Testing: hooks})
	f.sendUntilFinalized(box, unpaidPayments)
	f.finalizeClockSlot(30)
	f.requireNoError(box.CatchUp(f.t.Context()))
	time.Sleep(100 * time.Millisecond)
	return box
}

func (f *fixture) finalizeClockSlot(slot uint64) {
	f.sleepUntilSlot(slot)
	for chain := f.GetFinalizedChain(); chain[len(chain)-1].Block.Header.Position.GetSlot() < slot; chain = f.GetFinalizedChain() {
		f.Advance()
	}
}

func (f *fixture) payFromOtherAccount() {
	f.sendUntilAcknowledged(f.openOutbox(f.newPath(), 1), outgoingPayments)
	for f.countDecisions(outgoingPayments[0].UETR) == 0 {
		f.Advance()
	}
}

func TestSendCheckExpiresInAnOutage(t *testing.T) {
	t.Parallel()
	runOnVersion2(t, func(f *fixture) {
		box := f.openCurrentOutbox(f.Network)
		f.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
		time.Sleep(400 * time.Millisecond)
		_, err := box.Enqueue(f.t.Context(), repeatedPayments)
		f.requireNoError(err)
		f.sleepUntilSlot(50)
		f.payFromOtherAccount()
		f.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
			if strings.Contains(path, "/finality_proofs/") {
				time.Sleep(900 * time.Millisecond)
			}
			return body
		}})
		time.Sleep(10 * time.Second)
		f.Nodes[0].SetBehavior(sdktest.Behavior{})
		f.requireConflictResult(box, repeatedPayments)
	})
}

func TestSendCheckExpiresBetweenSigningAndSubmission(t *testing.T) {
	t.Parallel()
	runOnVersion2(t, func(f *fixture) {
		var isPaused atomic.Bool
		box := f.openCurrentOutboxWith(f.Network, outbox.Testing{OnSigned: func(types.SignedTransfer, types.TransferID) {
			if isPaused.Swap(false) {
				time.Sleep(4 * time.Second)
			}
		}})
		isPaused.Store(true)
		_, err := box.Enqueue(f.t.Context(), repeatedPayments)
		f.requireNoError(err)
		f.finalizeClockSlot(31)
		f.payFromOtherAccount()
		time.Sleep(10 * time.Second)
		f.requireConflictResult(box, repeatedPayments)
	})
}

func TestInterruptedReadIsNotRecent(t *testing.T) {
	t.Parallel()
	runOnVersion2(t, func(f *fixture) {
		var isPaused atomic.Bool
		resumed := make(chan struct{})
		box := f.openCurrentOutbox(sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			response, err := f.RoundTrip(request)
			if isPaused.Load() && strings.Contains(request.URL.Path, "/finality_proofs/") {
				<-resumed
				time.Sleep(100 * time.Millisecond)
			}
			return response, err
		}))
		f.sleepUntilSlot(31)
		isPaused.Store(true)
		f.finalizeClockSlot(31)
		_, err := box.Enqueue(f.t.Context(), repeatedPayments)
		f.requireNoError(err)
		f.payFromOtherAccount()
		f.sleepUntilSlot(38)
		close(resumed)
		time.Sleep(10 * time.Second)
		isPaused.Store(false)
		f.requireConflictResult(box, repeatedPayments)
	})
}

func TestOldSendCheckIsRenewedAfterAPartition(t *testing.T) {
	t.Parallel()
	runOnVersion2(t, func(f *fixture) {
		box := f.openCurrentOutbox(f.Network)
		partitioned := f.withholdProofsAfter(f.Nodes[1])
		partitioned.IsPartitioned = true
		f.Nodes[0].SetBehavior(partitioned)
		f.sleepUntilSlot(32)
		_, err := box.Enqueue(f.t.Context(), repeatedPayments)
		f.requireNoError(err)
		f.finalizeClockSlot(34)

		// The node's next proof is from after the release, and from before the other payment.
		behind := f.withholdProofsAfter(f.Nodes[1])
		behind.IsPartitioned = true
		f.payFromOtherAccount()
		f.sleepUntilSlot(50)
		f.Nodes[0].SetBehavior(behind)
		time.Sleep(10 * time.Second)
		f.Nodes[0].SetBehavior(sdktest.Behavior{})
		f.requireConflictResult(box, repeatedPayments)
	})
}

func TestSendCheckPassesOnASlowLink(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{400 * time.Millisecond, 1500 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runOnBothVersions(t, func(f *fixture) {
				var isSlow atomic.Bool
				box := f.openCurrentOutbox(sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
					if isSlow.Load() {
						_ = sdk.Sleep(request.Context(), delay) // RoundTrip tests the context.
					}
					return f.RoundTrip(request)
				}))
				isSlow.Store(true)
				startTime := time.Now()
				f.sendUntilFinalized(box, append(newPayments(0, 100, 3), newPayments(sdktest.MemberCount, 200, 3)...))
				f.t.Logf("finalized after %s", time.Since(startTime))
			})
		})
	}
}

// No send check of version 2 covers the time between the start of a submission and its arrival.
func TestDelayedSubmissionSettlesOnce(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		var isPaused atomic.Bool
		resumed := make(chan struct{})
		box := f.openCurrentOutbox(sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if isPaused.Load() && request.Method == http.MethodPost {
				<-resumed
			}
			return f.RoundTrip(request)
		}))
		isPaused.Store(true)
		_, err := box.Enqueue(f.t.Context(), repeatedPayments)
		f.requireNoError(err)
		f.sleepUntilSlot(31)
		f.finalizeClockSlot(31)
		f.payFromOtherAccount()
		close(resumed)
		time.Sleep(time.Second)
		f.advanceSlots(len(f.Nodes) + 2)
		f.Nodes[0].SetBehavior(sdktest.Behavior{})
		f.requireConflictResult(box, repeatedPayments)
	})
}

// Version 2 repeats an old send check only once.
func TestPaymentQueuedAcrossTwoPartitionsSettlesOnce(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		box := f.openCurrentOutbox(f.Network)
		captureProof := func() sdktest.Behavior {
			behavior := f.withholdProofsAfter(f.Nodes[1])
			behavior.IsPartitioned, behavior.WithholdsTransfers = true, true
			return behavior
		}
		f.Nodes[0].SetBehavior(captureProof())
		f.sleepUntilSlot(32)
		_, err := box.Enqueue(f.t.Context(), repeatedPayments)
		f.requireNoError(err)
		f.finalizeClockSlot(34)
		f.sleepUntilSlot(40)
		f.Nodes[0].SetBehavior(captureProof())
		f.finalizeClockSlot(50)
		behind := captureProof()
		f.payFromOtherAccount()
		f.sleepUntilSlot(60)
		f.Nodes[0].SetBehavior(behind)
		time.Sleep(10 * time.Second)
		f.advanceSlots(len(f.Nodes) + 2)
		f.Nodes[0].SetBehavior(sdktest.Behavior{})
		f.requireConflictResult(box, repeatedPayments)
	})
}
