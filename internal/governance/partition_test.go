package governance

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// Bug 833. The networks have one genesis. Node 0 serves minority, which never finalizes, and node 1 serves majority.
func TestSubmitFailsOverFromAPartitionedNode(t *testing.T) {
	submitIssue := func(firstNodeIndex int) (hasReachedMajority bool, err error) {
		majority, minority := newTestChain(), sdktest.NewNetwork(1, 2)
		majority.Network = sdktest.NewNetwork(1, 2)
		minority.Nodes[0].SetBehavior(sdktest.Behavior{IsPartitioned: true})
		file := majority.newIssueFile(t)
		synctest.Test(t, func(t *testing.T) {
			pool := majority.NewPool(firstNodeIndex, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
				network := majority.Network
				if strings.HasPrefix(request.URL.String(), minority.Nodes[0].URL()) {
					network = minority
				}
				if request.Method != http.MethodPost {
					return network.RoundTrip(request)
				}
				network.ApplyOperation(0, issuePayload)
				if network != minority {
					hasReachedMajority = true
					network.Advance()
				}
				return newAcknowledgement(file), nil
			}))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err = Submit(ctx, pool, majority.Config, file, sdk.Finalized)
		})
		return hasReachedMajority, err
	}
	for firstNodeIndex := range 2 {
		if hasReachedMajority, err := submitIssue(firstNodeIndex); !hasReachedMajority || err != nil {
			t.Errorf("first node=%d: hasReachedMajority=%t and error=%v, expected finalization through node 1", firstNodeIndex, hasReachedMajority, err)
		}
	}
}
