package gateway

import (
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// Bugs 763 and 1036 remain for an accepted gap: a queued payment of an account with transfers in it can never be sent.
func TestUnsendablePaymentFailsTheHealthCheck(t *testing.T) {
	t.Parallel()
	var status int
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		time.Sleep(time.Until(time.Unix(int64(network.Config.GenesisTime), 0)))
		t.Cleanup(network.RunSlots(func(int) { network.Advance() }))
		f := newFixture(t, network, 0, defaultLimits)
		f.settleOrder(1, 0, 1, 10)
		requireNoError(t, f.Outbox.Close())
		time.Sleep(30 * time.Second)
		network.Nodes[0].SetBehavior(sdktest.Behavior{EarliestSlot: 20})

		options := f.Options
		options.Nodes = newSingleNodePool(t, network)
		box, err := outbox.Open(filepath.Join(t.TempDir(), "outbox.db"), outbox.Options{
			Config: network.Config, Nodes: options.Nodes, Keys: network, Members: options.Members, DeliverAll: true, AllowHistoryGap: true,
		})
		requireNoError(t, err)
		defer box.Close()
		options.Outbox = box
		f.Gateway = New(options)
		f.checkResponse("PUT /v1/payments/"+formatUETR(2)+"?wait=finalized", formatOrder(0, 1, 10), http.StatusGone)
		time.Sleep(30 * time.Second)
		if queuedCount := box.GetStatistics().QueuedCount; queuedCount != 1 {
			t.Fatalf("queuedCount=%d, expected 1", queuedCount)
		}
		status, _, _ = f.getAnswer("GET /v1/health")
	})
	knownbugs.ExpectFailure(t, status == http.StatusOK, "status=%d, expected 503", status)
}
