package outbox_test

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// stallingBank is an outbox whose first node can stall, on a chain with a segment every 200 ms. Each method starts and ends directly after one.
type stallingBank struct {
	*fixture
	nodes *sdk.Pool
	box   *outbox.Outbox
	// Until resumeTime, the first node neither reads a request for which isAffected returns true, nor sends a byte of its response.
	resumeTime atomic.Pointer[time.Time]
	// submitDelay applies to every node.
	submitDelay atomic.Int64
	// getOtherDelay, unless nil, delays the requests to the other nodes.
	getOtherDelay atomic.Pointer[func(*http.Request) time.Duration]
	// The transfers that were submitted to the first node, and to others.
	firstCount, hedgedCount atomic.Int64
	paymentCount            int
}

func isAnyRequest(*http.Request) bool { return true }

func isSubmission(request *http.Request) bool { return request.URL.Path == "/puddlewick/v1/transfers" }

func newStallingBank(f *fixture, isAffected func(*http.Request) bool) *stallingBank {
	const signedTransferBytes = 128
	b := &stallingBank{fixture: f}
	b.resumeTime.Store(new(time.Now()))
	getStallDuration := func() time.Duration { return time.Until(*b.resumeTime.Load()) }
	b.nodes = f.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		if isSubmission(request) {
			counter := &b.hedgedCount
			if f.isForFirstNode(request) {
				counter = &b.firstCount
			}
			counter.Add(request.ContentLength / signedTransferBytes)
			time.Sleep(time.Duration(b.submitDelay.Load()))
		}
		if getDelay := b.getOtherDelay.Load(); getDelay != nil && !f.isForFirstNode(request) {
			if err := sdk.Sleep(request.Context(), (*getDelay)(request)); err != nil {
				return nil, err
			}
		}
		if !f.isForFirstNode(request) || !isAffected(request) {
			return f.RoundTrip(request)
		}
		if err := sdk.Sleep(request.Context(), getStallDuration()); err != nil {
			return nil, err
		}
		response, err := f.RoundTrip(request)
		if err == nil {
			response.Body = delayedBody{response.Body, getStallDuration}
		}
		return response, err
	}))
	b.box = f.openWith(f.newPath(), outbox.Options{Nodes: b.nodes})
	f.streamSegments()
	for range 8 {
		b.paySteadily(1, 0)
	}
	return b
}

// paySteadily starts count payments of one account at interval, and returns the longest wait.
func (b *stallingBank) paySteadily(count int, interval time.Duration) (maxWait time.Duration) {
	var calls sync.WaitGroup
	waits := make([]time.Duration, count)
	for index := range count {
		number := b.paymentCount + index
		time.Sleep(interval)
		calls.Go(func() { waits[index] = b.timePayment(b.box, number) })
	}
	calls.Wait()
	b.paymentCount += count
	for _, wait := range waits {
		maxWait = max(maxWait, wait)
	}
	return maxWait
}

func (b *stallingBank) requireFirstNode() {
	b.t.Helper()
	if url := b.nodes.GetCurrent().URL(); url != b.Nodes[0].URL() {
		b.t.Errorf("node=%s, expected the first one", url)
	}
}

func TestStalledNodeDelaysNoPaymentByMoreThanTheHedgeDelay(t *testing.T) {
	for name, isAffected := range map[string]func(*http.Request) bool{
		"everything":  isAnyRequest,
		"submissions": isSubmission,
		"proofs":      func(request *http.Request) bool { return strings.Contains(request.URL.Path, "finality") },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				b := newStallingBank(f, isAffected)
				for range 3 {
					b.resumeTime.Store(new(time.Now().Add(500 * time.Millisecond)))
					if wait := b.paySteadily(40, 17*time.Millisecond); wait > 260*time.Millisecond {
						f.t.Errorf("wait=%s, expected at most a segment interval and 60 ms", wait)
					}
				}
				b.requireFirstNode()
			})
		})
	}
}

func TestTransferThatAStalledNodeHasAcknowledgedIsHedged(t *testing.T) {
	runFixture(t, func(f *fixture) {
		b := newStallingBank(f, isAnyRequest)
		f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
		time.AfterFunc(20*time.Millisecond, func() { b.resumeTime.Store(new(time.Now().Add(600 * time.Millisecond))) })
		if wait := b.paySteadily(1, 0); wait > 420*time.Millisecond {
			f.t.Errorf("wait=%s, expected the segment after the first that the node has not reported", wait)
		}
	})
}

func TestSecondNodeThatWithholdsHedgedTransfersLosesNone(t *testing.T) {
	runFixture(t, func(f *fixture) {
		b := newStallingBank(f, isSubmission)
		f.Nodes[1].SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
		b.resumeTime.Store(new(time.Now().Add(300 * time.Millisecond)))
		if wait := b.paySteadily(10, 17*time.Millisecond); wait > 420*time.Millisecond || b.hedgedCount.Load() != 10 {
			f.t.Errorf("wait=%s with hedged_count=%d, expected the first segment after the stall, and 10", wait, b.hedgedCount.Load())
		}
		b.requireFirstNode()
	})
}

// measureStalledWaits returns each payment's wait while the first node stalls for 250 ms in each 730, and the others' requests take getDelay.
func measureStalledWaits(t *testing.T, getDelay func(*http.Request) time.Duration) []time.Duration {
	waits := make([]time.Duration, 150)
	runFixture(t, func(f *fixture) {
		b := newStallingBank(f, func(request *http.Request) bool { return !isSubmission(request) })
		b.getOtherDelay.Store(&getDelay)
		f.runEvery(730*time.Millisecond, func() { b.resumeTime.Store(new(time.Now().Add(251 * time.Millisecond))) })
		var calls sync.WaitGroup
		for index := range waits {
			time.Sleep(67*time.Millisecond + time.Microsecond) // No payment starts at the instant of a segment.
			calls.Go(func() { waits[index] = b.timePayment(b.box, b.paymentCount+index) })
		}
		calls.Wait()
	})
	return waits
}

func TestSlowSecondNodeDelaysNoResult(t *testing.T) {
	limits := measureStalledWaits(t, func(*http.Request) time.Duration { return time.Hour })
	for _, delay := range []time.Duration{30 * time.Millisecond, 120 * time.Millisecond, 400 * time.Millisecond, 900 * time.Millisecond} {
		for _, proofDelay := range []time.Duration{0, delay} {
			waits := measureStalledWaits(t, func(request *http.Request) time.Duration {
				if strings.Contains(request.URL.Path, "finality") {
					return proofDelay
				}
				return delay
			})
			for index, wait := range waits {
				if wait > limits[index] {
					t.Errorf("delay=%s proof_delay=%s: payment %d has wait=%s, expected at most the first node's %s", delay, proofDelay, index, wait, limits[index])
					break
				}
			}
		}
	}
}

func TestHedgingAddsLittleLoad(t *testing.T) {
	for _, test := range []struct {
		name           string
		submitDelay    time.Duration
		maxHedgedShare float64
	}{{"healthy", 20 * time.Millisecond, 0}, {"every node is slow", 150 * time.Millisecond, 0.5}} {
		t.Run(test.name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				b := newStallingBank(f, isAnyRequest)
				b.submitDelay.Store(int64(test.submitDelay))
				b.paySteadily(300, 17*time.Millisecond)
				if hedged, first := b.hedgedCount.Load(), b.firstCount.Load(); float64(hedged) > test.maxHedgedShare*float64(first) {
					f.t.Errorf("hedged_count=%d of %d, expected a share of at most %g", hedged, first, test.maxHedgedShare)
				}
			})
		})
	}
}
