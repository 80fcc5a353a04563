package sdk_test

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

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
