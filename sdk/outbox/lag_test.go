package outbox_test

import (
	"context"
	"errors"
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
		box := f.open(f.newPath(), 0)
		f.streamSegments()
		f.timePayment(box, 0)
		f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
		if wait := f.timePayment(box, 1); wait > maxOmittedWait {
			f.t.Errorf("wait=%s, expected at most %s", wait, maxOmittedWait)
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
			box := f.open(f.newPath(), 0)
			f.streamSegments()
			f.timePayment(box, 0)
			for _, node := range f.Nodes[:13] {
				node.SetBehavior(sdktest.Behavior{IsPaused: true})
			}
			if isNewOutbox {
				box = f.open(f.newPath(), 0)
			}
			if wait := f.timePayment(box, 1); wait > maxLaggingWait {
				f.t.Errorf("is_new_outbox=%t: wait=%s, expected at most %s", isNewOutbox, wait, maxLaggingWait)
			}
		})
	}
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
			if wait := f.timePayment(box, 10*round+9); wait > maxOmittedWait+200*time.Millisecond {
				f.t.Errorf("round=%d: wait=%s, expected at most the watchdog's 1.35 s and a segment", round, wait)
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
