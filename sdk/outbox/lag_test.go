package outbox_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// maxLaggingWait is the result timeout, a third of it for the comparison, and a round of finality.
const maxLaggingWait = 1300 * time.Millisecond

// finalizeEvery adds and finalizes a block at each interval until the test ends.
func (f *fixture) finalizeEvery(interval time.Duration) {
	f.runEvery(interval, func() {
		f.AddBlock()
		f.FinalizeHead()
	})
}

func (f *fixture) runEvery(interval time.Duration, step func()) {
	done := make(chan struct{})
	f.t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for sdk.Sleep(f.t.Context(), interval) == nil {
			step()
		}
	}()
}

// timePayment returns the wait for one payment.
func (f *fixture) timePayment(box *outbox.Outbox, number int) time.Duration {
	f.t.Helper()
	startTime, payment := time.Now(), newPayments(0, number, 1)[0]
	result, err := box.Pay(f.t.Context(), payment)
	if err != nil || result.Status != sdk.StatusSettled || f.countDecisions(payment.UETR) != 1 {
		f.t.Fatalf("result=%+v and error=%v, expected one settled transfer", result, err)
	}
	return time.Since(startTime)
}

// delayRequests delays each request for which getDelay returns a positive duration.
func (f *fixture) delayRequests(getDelay func(*http.Request) time.Duration) http.RoundTripper {
	return interceptingTransport{f.Network, func(request *http.Request) {
		if delay := getDelay(request); delay > 0 {
			_ = sdk.Sleep(request.Context(), delay) // The request then fails by itself.
		}
	}}
}

func (f *fixture) isForFirstNode(request *http.Request) bool {
	return strings.HasPrefix(request.URL.String(), f.Nodes[0].URL())
}

func TestOverdueResultComesFromAnotherNode(t *testing.T) {
	for name, delay := range map[string]time.Duration{"paused": time.Hour, "slow": time.Second} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				var isFaulty atomic.Bool
				box := f.openThrough(f.newPath(), 0, f.delayRequests(func(request *http.Request) time.Duration {
					if isFaulty.Load() && f.isForFirstNode(request) {
						return delay
					}
					return 0
				}))
				f.finalizeEvery(200 * time.Millisecond)
				f.timePayment(box, 0)
				isFaulty.Store(true)
				if wait := f.timePayment(box, 1); wait > maxLaggingWait {
					t.Errorf("wait=%s, expected at most %s", wait, maxLaggingWait)
				}
			})
		})
	}
}

func TestNodeThatAnswersButIsBehindIsLeft(t *testing.T) {
	runFixture(t, func(f *fixture) {
		behind := sdktest.New(sdktest.Options{Seed: 1, NodeCount: 3})
		box := f.openThrough(f.newPath(), 0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if f.isForFirstNode(request) {
				return behind.RoundTrip(request)
			}
			return f.RoundTrip(request)
		}))
		f.finalizeEvery(200 * time.Millisecond)
		if wait := f.timePayment(box, 0); wait > maxLaggingWait {
			t.Errorf("wait=%s, expected at most %s", wait, maxLaggingWait)
		}
	})
}

func TestEquallySlowNodesAreNotLeft(t *testing.T) {
	for name, delay := range map[string]time.Duration{"slow finality": 0, "slow answers too": 400 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				var otherSubmissionCount, currentDelay atomic.Int64
				box := f.openThrough(f.newPath(), 0, f.delayRequests(func(request *http.Request) time.Duration {
					if request.Method == http.MethodPost && !f.isForFirstNode(request) {
						otherSubmissionCount.Add(1)
					}
					return time.Duration(currentDelay.Load())
				}))
				f.finalizeEvery(3 * time.Second)
				for number := range 6 {
					f.timePayment(box, number)
					currentDelay.Store(int64(delay)) // With it, the pool's first choice of a node would be a tie.
				}
				if count := otherSubmissionCount.Load(); count > 0 {
					t.Errorf("%d requests went to other nodes, expected none", count)
				}
			})
		})
	}
}

// maxOmittedWait is the result timeout, the arrival of a block, and a round of finality.
const maxOmittedWait = 1400 * time.Millisecond

func TestNodeThatDoesNotForwardIsLeft(t *testing.T) {
	runFixture(t, func(f *fixture) {
		box := f.openOutbox(f.newPath(), 0)
		f.streamSegments()
		f.timePayment(box, 0)
		f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
		if wait := f.timePayment(box, 1); wait > maxOmittedWait {
			f.t.Errorf("wait=%s, expected at most %s", wait, maxOmittedWait)
		}
	})
}

func TestNodeIsNotLeftForOneLargeBlockOfASlot(t *testing.T) {
	runFixture(t, func(f *fixture) {
		nodes := f.NewPool(0, f.Network)
		box, other := f.openWith(f.newPath(), outbox.Options{Nodes: nodes}), f.openOutbox(f.newPath(), 1)
		f.advanceSlots(2)
		f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
		f.sendUntilAcknowledged(box, newPayments(0, 0, 1))
		for round := range 2 {
			f.sendUntilAcknowledged(other, newPayments(1, 1000*(round+1), 300))
			time.Sleep(time.Second)
			f.AddBlock()
			f.FinalizeHead()
		}
		time.Sleep(time.Second)
		if url := nodes.GetCurrent().URL(); url != f.Nodes[0].URL() {
			f.t.Errorf("node=%s, expected the first one for four slots", url)
		}
	})
}

// streamSegments finalizes five segments in each slot until the test ends.
func (f *fixture) streamSegments() {
	segmentCount := 0
	f.runEvery(200*time.Millisecond, func() {
		if segmentCount%5 == 0 {
			f.AddBlock()
		} else {
			f.AddSegment()
		}
		segmentCount++
		f.FinalizeHead()
	})
}

func TestTwoRemainingNodesOfFifteenAreFoundAtOnce(t *testing.T) {
	for _, isNewOutbox := range []bool{false, true} {
		runOnNetwork(t, sdktest.Options{Seed: 1, NodeCount: 15}, func(f *fixture) {
			box := f.openOutbox(f.newPath(), 0)
			f.streamSegments()
			f.timePayment(box, 0)
			for _, node := range f.Nodes[:13] {
				node.SetBehavior(sdktest.Behavior{IsPaused: true})
			}
			if isNewOutbox {
				box = f.openOutbox(f.newPath(), 0)
			}
			if wait := f.timePayment(box, 1); wait > maxLaggingWait {
				f.t.Errorf("is_new_outbox=%t: wait=%s, expected at most %s", isNewOutbox, wait, maxLaggingWait)
			}
		})
	}
}

func TestPausedNodeIsLeftBeforeAResultIsOverdue(t *testing.T) {
	runFixture(t, func(f *fixture) {
		box := f.openOutbox(f.newPath(), 0)
		f.streamSegments()
		for number := range 8 {
			f.timePayment(box, number)
		}
		f.Nodes[0].SetBehavior(sdktest.Behavior{IsPaused: true})
		if wait := f.timePayment(box, 8); wait > 800*time.Millisecond {
			f.t.Errorf("wait=%s, expected a segment, 0.55 s and the rest of a segment", wait)
		}
	})
}

func TestRepeatedPausesAreLeftEquallyFast(t *testing.T) {
	runFixture(t, func(f *fixture) {
		nodes := f.NewPool(0, f.Network)
		box := f.openWith(f.newPath(), outbox.Options{Nodes: nodes})
		f.streamSegments()
		for round := range 5 {
			for number := range 8 {
				f.timePayment(box, 10*round+number)
			}
			paused := f.Nodes[slices.IndexFunc(f.Nodes, func(node *sdktest.Node) bool { return node.URL() == nodes.GetCurrent().URL() })]
			paused.SetBehavior(sdktest.Behavior{IsPaused: true})
			if wait := f.timePayment(box, 10*round+9); wait > maxLaggingWait {
				f.t.Errorf("round=%d: wait=%s, expected at most %s", round, wait, maxLaggingWait)
			}
			paused.SetBehavior(sdktest.Behavior{})
		}
	})
}

func TestRateLimitedSubmissionIsNotSpreadOverAllNodes(t *testing.T) {
	runOnNetwork(t, sdktest.Options{Seed: 1, NodeCount: 15}, func(f *fixture) {
		f.setEveryBehavior(sdktest.Behavior{IsRateLimited: true})
		log := &requestLog{next: f.Network}
		box := f.openThrough(f.newPath(), 0, log)
		f.streamSegments()
		ctx, cancel := context.WithTimeout(f.t.Context(), 2500*time.Millisecond)
		defer cancel()
		_, err := box.Pay(ctx, newPayments(0, 0, 1)[0])
		if count := log.countRequests("/v1/transfers"); !errors.Is(err, sdk.ErrRateLimited) || count > 3*13 {
			f.t.Errorf("error=%v after %d submissions, expected rate_limited after three in each of 13 attempts", err, count)
		}
	})
}

// delayedBody delivers each read late, as a node does that imports slowly.
type delayedBody struct {
	io.ReadCloser
	getDelay func() time.Duration
}

func (b delayedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 && !bytes.Contains(buffer[:count], []byte("event: head")) { // Two delays a segment would accumulate.
		time.Sleep(b.getDelay())
	}
	return count, err
}

// newSlowPool delays each response and each finality event of the first node.
func (f *fixture) newSlowPool(delay *atomic.Int64) *sdk.Pool {
	return f.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		response, err := f.RoundTrip(request)
		if err == nil && f.isForFirstNode(request) {
			response.Body = delayedBody{response.Body, func() time.Duration { return time.Duration(delay.Load()) }}
		}
		return response, err
	}))
}

func TestResultComesFromTheNodeThatProvesItFirst(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var delay atomic.Int64
		nodes := f.newSlowPool(&delay)
		box := f.openWith(f.newPath(), outbox.Options{Nodes: nodes})
		f.streamSegments()
		for number := range 8 {
			f.timePayment(box, number)
		}
		delay.Store(int64(60 * time.Millisecond))
		for number := range 8 {
			// Each starts directly after a segment, and so is in the next.
			if wait := f.timePayment(box, 10+number); wait > 260*time.Millisecond || nodes.GetCurrent().URL() != f.Nodes[0].URL() {
				f.t.Errorf("wait=%s at node=%s, expected one segment interval and the wait for a slow download, at the first node", wait, nodes.GetCurrent().URL())
			}
		}
	})
}

func TestNodeThatProvesFirstButServesNoBlockDelaysOneResult(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const eventDelay = 20 * time.Millisecond
		var hungCount atomic.Int32
		box := f.openThrough(f.newPath(), 0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if strings.HasPrefix(request.URL.String(), f.Nodes[1].URL()+"/puddlewick/v1/blocks/") {
				hungCount.Add(1)
				<-request.Context().Done()
			}
			response, err := f.RoundTrip(request)
			if err == nil && f.isForFirstNode(request) && request.URL.Path == "/eth/v1/events" {
				response.Body = delayedBody{response.Body, func() time.Duration { return eventDelay }}
			}
			if err == nil && f.isForFirstNode(request) && strings.Contains(request.URL.Path, "/blocks/") {
				time.Sleep(100 * time.Millisecond)
			}
			return response, err
		}))
		f.streamSegments()
		for number := range 20 {
			f.timePayment(box, number)
		}
		if count := hungCount.Load(); count != 1 {
			f.t.Errorf("%d block requests went to the faulty node, expected 1", count)
		}
	})
}

func TestPaymentDoesNotWaitForTheSlowAcknowledgementOfAnotherAccount(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const answerDelay = 300 * time.Millisecond
		box := f.openThrough(f.newPath(), 0, f.delayRequests(func(request *http.Request) time.Duration {
			if request.Method == http.MethodPost {
				return answerDelay
			}
			return 0
		}))
		f.sendUntilAcknowledged(box, slices.Concat(newPayments(0, 0, 1), newPayments(4, 1, 1)))
		time.Sleep(time.Second)
		f.requireNoError(box.Submit(f.t.Context(), newPayments(0, 2, 1)))
		time.Sleep(10 * time.Millisecond)
		startTime := time.Now()
		f.sendUntilAcknowledged(box, newPayments(4, 3, 1))
		if wait := time.Since(startTime); wait > answerDelay+50*time.Millisecond {
			f.t.Errorf("wait=%s, expected at most 50 ms more than one answer's %s", wait, answerDelay)
		}
	})
}

func TestSteadilySlowerNodeIsLeftUntilItIsFastAgain(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var delay atomic.Int64
		nodes := f.newSlowPool(&delay)
		f.openWith(f.newPath(), outbox.Options{Nodes: nodes, Members: []uint64{0}})
		f.streamSegments()
		for _, phase := range []struct {
			delay           time.Duration
			isFirstExpected bool
		}{{100 * time.Millisecond, true}, {180 * time.Millisecond, false}, {0, true}} {
			delay.Store(int64(phase.delay))
			time.Sleep(12 * time.Second)
			for range 8 { // Twice the interval at which a pool returns to its first node.
				if isFirst := nodes.GetCurrent().URL() == f.Nodes[0].URL(); isFirst != phase.isFirstExpected {
					f.t.Fatalf("delay=%s: uses_first_node=%t, expected %t", phase.delay, isFirst, phase.isFirstExpected)
				}
				time.Sleep(time.Second)
			}
		}
	})
}
