package dashboard

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// unreadyTransport refuses the headers, as a node with TLS does while it is not ready (API-AUTH-2).
type unreadyTransport struct{ http.RoundTripper }

func (u unreadyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.Contains(request.URL.Path, "/headers") {
		return u.RoundTripper.RoundTrip(request)
	}
	body := io.NopCloser(strings.NewReader(`{"code":503,"error":"syncing"}`))
	return &http.Response{StatusCode: http.StatusServiceUnavailable, ContentLength: -1, Body: body, Request: request}, nil
}

// pollWithUnreadyNode extends main by blockCount blocks, and returns the page for its node and an unready node of other.
func pollWithUnreadyNode(t *testing.T, main, other *sdktest.Network, blockCount int) string {
	for range blockCount {
		main.AddBlock()
	}
	main.FinalizeHead()
	other.FinalizeHead()
	other.Nodes[0].SetBehavior(sdktest.Behavior{IsSyncing: true})
	unready, err := sdk.NewClient(other.Nodes[0].URL(), sdk.Options{Transport: unreadyTransport{identityTransport{other}}})
	expectEqual(t, "error", err, nil)
	network, err := main.WriteDirectory(t.TempDir())
	expectEqual(t, "error", err, nil)
	inventory := Inventory{Nodes: []Node{{Name: "ready", Client: newPolledClient(t, main)}, {Name: "unready", Client: unready}}}
	d, now := New(network, func() (Inventory, error) { return inventory, nil }, nil), main.Config.SlotStartMs(main.GetFinalizedPosition().GetSlot())
	expectEqual(t, "poll error", d.Poll(t.Context(), func() time.Time { return time.UnixMilli(now) }), nil)
	return fetchPage(d, "localhost", "").Body.String()
}

// Bug 1446. The unready node has finalized the second segment of slot 1.
func TestConflictWithANodeThatServesOnlyPositions(t *testing.T) {
	for _, blockCount := range []int{2, windowSlots + 8} {
		for _, hasConflict := range []bool{false, true} {
			main, other := sdktest.NewNetwork(1, 1), sdktest.NewNetwork(1, 1)
			other.AddBlock()
			other.AddSegment()
			main.AddBlock()
			if !hasConflict {
				main.AddSegment()
			}
			page := pollWithUnreadyNode(t, main, other, blockCount)
			expectEqual(t, "the page has a conflict", strings.Contains(page, "Finalized roots conflict"), hasConflict)
			expectEqual(t, "the unready node is not compared", strings.Contains(page, "1 not compared"), !hasConflict)
		}
	}
}

// Bug 1446, the open part: node/syncing has no finalized root.
func TestConflictAtTheSamePositionWithANodeThatServesOnlyPositions(t *testing.T) {
	main, other := sdktest.NewNetwork(1, 1), sdktest.NewNetwork(1, 1)
	main.AddBlock()
	other.RotateAccountKey(1)
	isReported := strings.Contains(pollWithUnreadyNode(t, main, other, 2), "Finalized roots conflict")
	knownbugs.ExpectFailure(t, !isReported, "two finalized blocks of slot 1: is_reported=%t", isReported)
}
