package sdk_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

const streamedSlotCount, streamedSegmentCount = 2, 6

// readStreamedSlots reads a feed with one payment in each segment, through a node that applies alter to each slot's segments.
func readStreamedSlots(t *testing.T, alter func(*types.Segments)) (items []sdk.FeedItem, blockRequestCount int64, err error) {
	network := sdktest.NewNetwork(1, 1)
	for index := range streamedSlotCount * streamedSegmentCount {
		submitTransfers(t, network, network.Nodes[0].NewClient(), 1)
		if index%streamedSegmentCount == 0 {
			network.AddBlock()
		} else {
			network.AddSegment()
		}
	}
	network.FinalizeHead()
	network.Nodes[0].SetBehavior(sdktest.Behavior{AlterResponse: func(path string, body []byte) []byte {
		var segments types.Segments
		if !strings.HasSuffix(path, "/segments") || ssz.Unmarshal(body, &segments) != nil {
			return body
		}
		alter(&segments)
		return ssz.MarshalUnchecked(&segments)
	}})
	var requestCount atomic.Int64
	pool := network.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
		if strings.HasPrefix(request.URL.Path, "/puddlewick/v1/blocks/") {
			requestCount.Add(1)
		}
		return network.RoundTrip(request)
	}))
	page, err := pool.GetFeedPage(t.Context(), 1, sdk.Cursor{}, sdk.MaxBatchSize)
	return page.Items, requestCount.Load(), err
}

func TestSegmentsOfASlotShareOneRequest(t *testing.T) {
	items, requestCount, err := readStreamedSlots(t, func(*types.Segments) {})
	if err != nil || len(items) != streamedSlotCount*streamedSegmentCount || requestCount != streamedSlotCount {
		t.Errorf("%d items after %d requests and error=%v, expected every payment after one request for each slot", len(items), requestCount, err)
	}
}

func TestSegmentOmittedFromItsSlotIsRequestedAlone(t *testing.T) {
	items, _, err := readStreamedSlots(t, func(segments *types.Segments) { segments.Blocks = segments.Blocks[1:] })
	if err != nil || len(items) != streamedSlotCount*streamedSegmentCount {
		t.Errorf("%d items and error=%v, expected every payment", len(items), err)
	}
}

func TestChangedSegmentOfASlotIsRefused(t *testing.T) {
	_, _, err := readStreamedSlots(t, func(segments *types.Segments) { segments.Blocks[2].Body.Transfers[0].Transfer.Amount++ })
	if err == nil || !strings.Contains(err.Error(), "root(body)") {
		t.Errorf("error=%v, expected one that names the body's root", err)
	}
}
