package gateway

import (
	"encoding/json"
	"fmt"
	"sync"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// The first gateway fails with payments that are final, included and pending. Its callers repeat
// them in reverse order, among new ones, at a gateway with an empty disk.
func TestFailoverCostsAtMostTwoSlots(t *testing.T) {
	const paymentCount, paymentsPerSlot = 35, 10
	for _, standbyNode := range []int{0, 1} {
		t.Run(fmt.Sprint("standby uses node ", standbyNode), func(t *testing.T) {
			runOnNodes(t, 2, func(t *testing.T, network *sdktest.Network) {
				first := newFixture(t, network, 0, defaultLimits)
				for number := range paymentCount {
					first.checkResponse("PUT /v1/payments/"+formatUETR(2*number), formatOrder(0, 1, 5), 200)
					time.Sleep(time.Second / paymentsPerSlot)
				}
				requireNoError(t, first.Outbox.Close())
				nextSlot := uint64(network.Config.SlotAt(time.Now().UnixMilli())) + 1
				standby := newFixtureOnNode(t, network, standbyNode, 0, defaultLimits)
				var group sync.WaitGroup
				for number := 2*paymentCount - 1; number >= 0; number-- {
					group.Go(func() {
						response := standby.checkResponse("PUT /v1/payments/"+formatUETR(number)+"?wait=finalized", formatOrder(0, 1, 5), 200, "settled")
						var body gatewayapi.Response[gatewayapi.Payment]
						err := json.Unmarshal(response.Body.Bytes(), &body)
						if slot := body.Data.GetStatus().BlockSlot; err != nil || slot > nextSlot+2 {
							t.Errorf("payment %d: block_slot=%d error=%v, expected at most %d", number, slot, err, nextSlot+2)
						}
					})
					time.Sleep(time.Millisecond)
				}
				group.Wait()
				checkTransferCount(t, network, 0, 2*paymentCount)
			})
		})
	}
}
