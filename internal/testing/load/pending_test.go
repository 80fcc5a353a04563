package load

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// pendingGauge serves /metrics with the count that it returns.
type pendingGauge func() int

func (g pendingGauge) RoundTrip(*http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	fmt.Fprintf(recorder, "# TYPE puddlewick_pending_transfers gauge\npuddlewick_pending_transfers %d\n", g())
	return recorder.Result(), nil
}

// waitForGauge gives WaitForEarlierTransfers a node without metrics, and another bank's node with gauge.
func waitForGauge(network *sdktest.Network, gauge pendingGauge) error {
	client, err := sdk.NewClient("http://gauge.invalid", sdk.Options{Transport: gauge})
	if err != nil {
		return err
	}
	return WaitForEarlierTransfers(context.Background(),
		Options{Chain: network.Chain, BankNodes: [][]Node{{{API: network.Nodes[0].NewClient()}}, {{Index: 1, API: client}}}})
}

func TestPendingTransfersConflictOnlyWithoutTheWait(t *testing.T) {
	for _, isWaiting := range []bool{false, true} {
		report, _ := runLoad(t, advanceSlot, func(network *sdktest.Network, options *Options) {
			client := options.BankNodes[0][0].API
			transfer := sdk.SignTransfer(network.GetAccountKey(0), types.Transfer{Recipient: 1, Amount: 3, ExpirySlot: 9}, network.GenesisRoot)
			if _, err := client.SubmitTransfers(context.Background(), []types.SignedTransfer{transfer}); err != nil {
				t.Error(err)
			}
			if !isWaiting {
				return
			}
			defer network.RunSlots(func(slot int) {
				if slot > 3 {
					network.Advance()
				}
			})()
			err := waitForGauge(network, func() int {
				queue, _ := client.GetQueue(context.Background(), 0, 0) // A failure would end the wait, and so fail the test.
				return len(queue)
			})
			if err != nil {
				t.Error(err)
			}
		})
		if hasConflict := strings.Contains(strings.Join(report.Problems, "\n"), "nonce_conflict"); hasConflict == isWaiting || (report.Err() == nil) != isWaiting {
			t.Errorf("is_waiting=%t: problems=%q, expected nonce_conflict without the wait and none with it", isWaiting, report.Problems)
		}
	}
}

func TestDurationOfTheWaitForEarlierTransfers(t *testing.T) {
	for name, test := range map[string]struct {
		getCount          func(slot int) int
		expectedSlotCount int
		expectedError     string
	}{
		"idle network":   {func(int) int { return 0 }, 0, "<nil>"},
		"long backlog":   {func(slot int) int { return max(0, 100-slot) }, 101, "<nil>"},
		"another sender": {func(slot int) int { return 5 + slot%2 }, 1, "<nil>"},
		"no blocks":      {func(int) int { return 7 }, pendingTimeoutSlots, "node=1 has had 7 pending transfers"},
	} {
		synctest.Test(t, func(t *testing.T) {
			network, start := sdktest.NewNetwork(1, 1), time.Now()
			getSlot := func() int { return int(time.Since(start) / getSlotDuration(network.Config)) }
			err := waitForGauge(network, func() int { return test.getCount(getSlot()) })
			if getSlot() != test.expectedSlotCount || !strings.Contains(fmt.Sprint(err), test.expectedError) {
				t.Errorf("%s: error=%v after %d slots, expected %s after %d", name, err, getSlot(), test.expectedError, test.expectedSlotCount)
			}
		})
	}
}
