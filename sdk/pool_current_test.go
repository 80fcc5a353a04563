package sdk_test

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// newLaggingNetworks returns a chain whose account 1 gets 7 in slot 4, and its prefix without that payment.
func newLaggingNetworks(t *testing.T) (network, lagging *sdktest.Network) {
	network, lagging = sdktest.NewNetwork(1, 2), sdktest.NewNetwork(1, 2)
	advanceSlots(network, 3)
	advanceSlots(lagging, 3)
	submitTransfers(t, network, network.Nodes[0].NewClient(), 7)
	advanceSlots(network, 3)
	return network, lagging
}

// routeRequests sends the requests that isLagging selects to lagging.
func routeRequests(network, lagging *sdktest.Network, isLagging func(*http.Request) bool) http.RoundTripper {
	return sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		if isLagging(request) {
			return lagging.RoundTrip(request)
		}
		return network.RoundTrip(request)
	})
}

// Bug 905.
func TestOldAnswersSaySo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, lagging := newLaggingNetworks(t)
		pool := network.NewPool(0, lagging)
		position := lagging.GetFinalizedPosition()
		expected := sdk.Freshness{FinalizedSlot: 2, FinalizedPosition: position, FinalizedTime: time.UnixMilli(network.Config.SlotStartMs(2)).UTC()}
		expected.CompleteUntil = expected.FinalizedTime

		account, err := pool.GetAccount(t.Context(), 1)
		if !errors.Is(err, sdk.ErrNotCurrent) || account.Freshness != expected || account.Balance != sdktest.InitialBalance {
			t.Errorf("account=%+v and error=%v, expected ErrNotCurrent with the old balance and %+v", account, err, expected)
		}
		if _, err := pool.GetAccount(t.Context(), sdktest.AccountCount); !errors.Is(err, sdk.ErrInconclusive) || errors.Is(err, sdk.ErrNotFound) {
			t.Errorf("an unknown account gives error=%v, expected only ErrInconclusive", err)
		}
		var last sdk.FeedPage
		_, err = pool.ReadFeed(t.Context(), 1, sdk.Cursor{}, func(page sdk.FeedPage) error {
			last = page
			return nil
		})
		if !errors.Is(err, sdk.ErrNotCurrent) || !last.IsComplete || last.Freshness != expected {
			t.Errorf("page=%+v and error=%v, expected ErrNotCurrent and %+v", last, err, expected)
		}
	})
}

func TestCurrentNodeReplacesALaggingOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, lagging := newLaggingNetworks(t)
		transport := routeRequests(network, lagging, func(request *http.Request) bool {
			return strings.HasPrefix(request.URL.String(), network.Nodes[0].URL())
		})
		account, err := network.NewPool(0, transport).GetAccount(t.Context(), 1)
		if err != nil || !account.IsCurrent || account.Balance != sdktest.InitialBalance+7 {
			t.Errorf("account=%+v and error=%v, expected the current balance", account, err)
		}
		if _, err := network.NewPool(0, transport).GetAccount(t.Context(), sdktest.AccountCount); !errors.Is(err, sdk.ErrNotFound) {
			t.Errorf("an unknown account gives error=%v, expected ErrNotFound", err)
		}
		if items, _, err := readWholeFeed(t, network.NewPool(0, transport)); err != nil || len(items) != 1 {
			t.Errorf("items=%+v and error=%v, expected the payment", items, err)
		}
	})
}

func TestCurrentProofDoesNotValidateAnOldAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, lagging := newLaggingNetworks(t)
		var hasProved atomic.Bool
		pool := network.NewPool(0, routeRequests(network, lagging, func(request *http.Request) bool {
			isLagging := hasProved.Load()
			hasProved.CompareAndSwap(false, strings.HasSuffix(request.URL.Path, "/finality_proofs/latest"))
			return isLagging
		}))
		if account, err := pool.GetAccount(t.Context(), 1); !errors.Is(err, sdk.ErrInconclusive) || account.IsCurrent {
			t.Errorf("account=%+v and error=%v, expected ErrInconclusive", account, err)
		}
	})
}

func TestSlowClockGivesNoCurrentAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		advanceSlots(network, 30)
		sleepUntilSlot(network, 2)
		account, err := newSystemClockPool(network).GetAccount(t.Context(), 1)
		if !errors.Is(err, sdk.ErrNotCurrent) || !strings.Contains(err.Error(), "clock") {
			t.Errorf("account=%+v and error=%v, expected ErrNotCurrent that names the clock", account, err)
		}
	})
}

func TestAnswersWaitForTheProofThatClosesTheirSlot(t *testing.T) {
	for name, getAccount := range map[string]func(*testing.T, *sdktest.Network) (sdk.Account, error){
		"account": func(t *testing.T, network *sdktest.Network) (sdk.Account, error) {
			return newSystemClockPool(network).GetAccount(t.Context(), 1)
		},
		"GetCurrentAccount": func(t *testing.T, network *sdktest.Network) (sdk.Account, error) {
			return newSystemClockPool(network).GetCurrentAccount(t.Context(), 1)
		},
		"unknown account": func(t *testing.T, network *sdktest.Network) (sdk.Account, error) {
			account, err := newSystemClockPool(network).GetAccount(t.Context(), sdktest.AccountCount)
			if !errors.Is(err, sdk.ErrNotFound) {
				t.Errorf("error=%v, expected ErrNotFound", err)
			}
			return account, nil
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := sdktest.New(sdktest.Options{GenesisTime: time.Now(), SlotDuration: 6 * time.Second})
			defer network.FollowClock()()
			time.Sleep(13 * time.Second)
			startTime := time.Now()
			account, err := getAccount(t, network)
			if elapsed := time.Since(startTime); err != nil || account.FinalizedSlot != 3 ||
				!account.CompleteUntil.Equal(startTime) || elapsed > 5*time.Second+sdk.PollInterval {
				t.Errorf("%s: account=%+v and error=%v after %s, expected slot 3 as soon as it is final", name, account, err, elapsed)
			}
		})
	}
}

// newOpenSlot returns two copies of a chain, a second into slot 2, whose initial segment is final. Node 0 of the pool serves lagging,
// and each request to node 1 takes delay.
func newOpenSlot(delay time.Duration) (network, lagging *sdktest.Network, pool *sdk.Pool) {
	options := sdktest.Options{GenesisTime: time.Now(), SlotDuration: 6 * time.Second, NodeCount: 2}
	network, lagging = sdktest.New(options), sdktest.New(options)
	for _, chain := range []*sdktest.Network{network, lagging} {
		chain.AddBlock()
		chain.AddBlock()
		chain.FinalizeHead()
	}
	time.Sleep(13 * time.Second)
	pool = network.NewPool(0, routeRequests(network, lagging, func(request *http.Request) bool {
		isLagging := strings.HasPrefix(request.URL.String(), network.Nodes[0].URL())
		if !isLagging {
			_ = sdk.Sleep(request.Context(), delay) // The request then fails by itself.
		}
		return isLagging
	}))
	pool.GetVerifier().SetClock(nil)
	return network, lagging, pool
}

// Nodes that are not asked may have finalized a further segment.
func TestProofInTheOpenSlotIsNotCurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, _, pool := newOpenSlot(0)
		account, accountError := pool.GetAccount(t.Context(), 1)
		if !errors.Is(accountError, sdk.ErrNotCurrent) || account.IsCurrent {
			t.Errorf("account=%+v and error=%v, expected ErrNotCurrent", account, accountError)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		_, _, pool := newOpenSlot(0)
		if _, _, err := readWholeFeed(t, pool); !errors.Is(err, sdk.ErrNotCurrent) {
			t.Errorf("the feed gives error=%v, expected ErrNotCurrent", err)
		}
	})
}

func TestSkippedProofWaitGivesAMarkedAnswerAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _, _ := newOpenSlot(0)
		pool, err := sdk.NewPool([]string{network.Nodes[0].URL()}, sdk.Options{Transport: network, Verifier: newVerifier(t, network), SkipsProofWait: true})
		requireNoError(t, err)
		startTime := time.Now()
		account, err := pool.GetAccount(t.Context(), 1)
		if elapsed := time.Since(startTime); elapsed > 0 || !errors.Is(err, sdk.ErrNotCurrent) || !account.CompleteUntil.Equal(startTime.Add(-time.Second)) {
			t.Errorf("account=%+v and error=%v after %s, expected ErrNotCurrent at once, complete until the slot's start", account, err, elapsed)
		}
		_, _, err = readWholeFeed(t, pool)
		if elapsed := time.Since(startTime); elapsed > 0 || !errors.Is(err, sdk.ErrNotCurrent) {
			t.Errorf("the feed gives error=%v after %s, expected ErrNotCurrent at once", err, elapsed)
		}
	})
}

func TestAnswerReachesTheHeadOfAnyNode(t *testing.T) {
	for name, readPayment := range map[string]func(*testing.T, *sdk.Pool) (bool, error){
		"account": func(t *testing.T, pool *sdk.Pool) (bool, error) {
			account, err := pool.GetAccount(t.Context(), 1)
			return account.Balance == sdktest.InitialBalance+7, err
		},
		"feed": func(t *testing.T, pool *sdk.Pool) (bool, error) {
			items, _, err := readWholeFeed(t, pool)
			return len(items) == 1, err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			network, _, pool := newOpenSlot(300 * time.Millisecond)
			submitTransfers(t, network, network.Nodes[1].NewClient(), 7)
			network.AddSegment()
			time.AfterFunc(time.Second, network.FinalizeHead)
			time.AfterFunc(5*time.Second, func() {
				network.AddBlock()
				network.FinalizeHead()
			})
			if hasPayment, err := readPayment(t, pool); err != nil || !hasPayment {
				t.Errorf("%s: error=%v and hasPayment=%t, expected the payment in the head of node 1", name, err, hasPayment)
			}
		})
	}
}

func TestAnswerIsNotOlderThanAVerifiedProof(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _, pool := newOpenSlot(0)
		network.AddSegment()
		network.FinalizeHead()
		_, err := pool.GetVerifier().GetFinalizedHeader(t.Context(), network.Nodes[1].NewClient())
		requireNoError(t, err)
		network.Nodes[1].SetBehavior(sdktest.Behavior{IsDown: true})
		if account, err := pool.GetAccount(t.Context(), 1); !errors.Is(err, sdk.ErrInconclusive) || account.Finalized {
			t.Errorf("account=%+v and error=%v, expected only ErrInconclusive", account, err)
		}
	})
}

func TestFinalizedStateIsProved(t *testing.T) {
	network, lagging := newLaggingNetworks(t)
	client, verifier := network.Nodes[0].NewClient(), newVerifier(t, network)
	manifest, err := verifier.GetFinalizedManifest(t.Context(), client)
	requireNoError(t, err)
	// The node dates an old state, and one with a changed registry, at its latest proof.
	old, err := lagging.Nodes[0].NewClient().GetManifest(t.Context(), sdk.Finalized)
	requireNoError(t, err)
	old.Core.Position, manifest.Core.Members[0].IsActive = manifest.Core.Position, false
	for _, forged := range []*types.StateManifest{old, manifest} {
		network.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
			if path == "/puddlewick/v1/states/finalized/manifest" {
				return ssz.MarshalUnchecked(forged)
			}
			return body
		}})
		if _, err := verifier.GetFinalizedManifest(t.Context(), client); err == nil || !strings.Contains(err.Error(), "has root=") {
			t.Errorf("error=%v, expected one that names the state root", err)
		}
	}
}

// Bug 1533. Node 0 lacks the data, and proves a further segment for each call. Node 1 is always a segment behind it.
func TestNodeThatLacksTheDataDoesNotOutdateACurrentAnswer(t *testing.T) {
	for _, cause := range []sdk.Code{sdk.ErrHistoryUnavailable, sdk.ErrNotFound, sdk.ErrTransferNotFound} {
		synctest.Test(t, func(t *testing.T) {
			network := sdktest.NewNetwork(1, 2)
			advanceSlots(network, 3)
			pool := network.NewPool(0, network)
			_, freshness, err := sdk.CallCurrent(t.Context(), pool, func(client *sdk.Client) (struct{}, types.Position, error) {
				lacksData := client.URL() == network.Nodes[0].URL()
				if lacksData {
					network.Nodes[1].SetBehavior(sdktest.Behavior{})
					network.Nodes[1].SetBehavior(sdktest.Behavior{IsFrozen: true})
					network.Advance()
				}
				header, err := pool.GetVerifier().GetFinalizedHeader(t.Context(), client)
				if lacksData {
					err = cause
				}
				return struct{}{}, header.Position, err
			})
			if err != nil || !freshness.IsCurrent {
				t.Errorf("cause=%s: freshness=%+v and error=%v, expected the current answer of node 1", cause, freshness, err)
			}
		})
	}
}

// Bug 1573. Only node 1 has the data. It advances by one block in every two thirds of the proof timeout.
func TestCurrentAnswerWaitsForANodeThatAdvances(t *testing.T) {
	for _, test := range []struct {
		name                      string
		lag, step                 uint64
		expectedError             error
		expectedProofTimeoutCount int
	}{
		{"slow", 2, 1, nil, 1}, {"frozen", 2, 0, sdk.ErrInconclusive, 1}, {"far behind", 9, 1, sdk.ErrInconclusive, 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := sdktest.NewNetwork(1, 2)
			advanceSlots(network, 12)
			pool, chain, startTime := network.NewPool(0, network), network.GetFinalizedChain(), time.Now()
			_, freshness, err := sdk.CallCurrent(t.Context(), pool, func(client *sdk.Client) (struct{}, types.Position, error) {
				if client.URL() == network.Nodes[0].URL() {
					return struct{}{}, types.Position{}, sdk.ErrHistoryUnavailable
				}
				progress := test.step * uint64(time.Since(startTime)/(pool.GetProofTimeout()*2/3))
				return struct{}{}, chain[len(chain)-1-int(test.lag-min(progress, test.lag))].Block.Header.Position, nil
			})
			count := int(time.Since(startTime) / pool.GetProofTimeout())
			if !errors.Is(err, test.expectedError) || freshness.IsCurrent != (err == nil) || count != test.expectedProofTimeoutCount {
				t.Errorf("%s: freshness=%+v and error=%v after %d proof timeouts, expected error=%v after %d",
					test.name, freshness, err, count, test.expectedError, test.expectedProofTimeoutCount)
			}
		})
	}
}
