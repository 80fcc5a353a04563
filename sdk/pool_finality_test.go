package sdk_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

func TestStallIsConfirmedOnlyByStatusesAfterTheRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		advanceSlots(network, 3)
		time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(99))))
		network.Nodes[0].SetBehavior(sdktest.Behavior{LastStatusTime: time.Now()})
		time.Sleep(100 * time.Millisecond)
		pool, coverage := network.NewPool(0, network), sdk.Coverage{RequestTime: time.Now(), FinalizedSlot: 2}
		err := pool.RetryInconclusive(t.Context(), func() error { return pool.CheckAbsence(t.Context(), coverage) })
		if !errors.Is(err, sdk.ErrInconclusive) || pool.IsCurrent(coverage.FinalizedSlot, coverage.RequestTime) {
			t.Errorf("error=%v, expected ErrInconclusive and a false IsCurrent", err)
		}
		network.Nodes[0].SetBehavior(sdktest.Behavior{LastStatusTime: coverage.RequestTime})
		requireNoError(t, pool.CheckAbsence(t.Context(), coverage))
	})
}

func TestNodeWithASteadyLagIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lagSlots = 12
		network, lagging := sdktest.NewNetwork(1, 2), sdktest.NewNetwork(1, 1)
		advanceSlots(lagging, 2)
		advanceSlots(network, 2+lagSlots)
		time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(2 + lagSlots))))
		pool := network.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
			if strings.HasPrefix(request.URL.String(), network.Nodes[0].URL()) {
				return lagging.RoundTrip(request)
			}
			return network.RoundTrip(request)
		}))
		defer network.RunSlots(func(int) {
			network.Advance()
			lagging.Advance()
		})()
		defer pool.Watch(func(sdk.Event) {})()
		time.Sleep(4 * time.Second)
		if actual, expected := pool.GetCurrent().URL(), network.Nodes[1].URL(); actual != expected {
			t.Errorf("current node=%s, expected %s", actual, expected)
		}
	})
}

func TestStallIsConfirmedOverASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		advanceSlots(network, 3)
		time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(99))))
		checkAbsence := func(requestDelay time.Duration) error {
			return network.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
				if err := sdk.Sleep(request.Context(), requestDelay); err != nil {
					return nil, err
				}
				return network.RoundTrip(request)
			})).CheckAbsence(t.Context(), sdk.Coverage{RequestTime: time.Now(), FinalizedSlot: 2})
		}
		requireNoError(t, checkAbsence(450*time.Millisecond))
		if err := checkAbsence(time.Minute); !errors.Is(err, sdk.ErrInconclusive) || !strings.Contains(err.Error(), "timeout") {
			t.Errorf("error=%v, expected ErrInconclusive that names the timeout", err)
		}
	})
}

func TestStallIsConfirmedWithThreeQuartersOfTheSignersStopped(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		advanceSlots(network, 3)
		network.Nodes[0].SetBehavior(sdktest.Behavior{LacksVotes: true})
		time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(99))))
		err = network.NewPool(0, network).CheckAbsence(t.Context(), sdk.Coverage{RequestTime: time.Now(), FinalizedSlot: 2})
	})
	knownbugs.ExpectFailure(t, errors.Is(err, sdk.ErrInconclusive), "error=%v, expected nil from a node that reaches every member", err)
}
