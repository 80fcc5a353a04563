package api

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestBlockThatIsBeingPrunedIsFinalizedOrUnavailable(t *testing.T) {
	const blockCount, lastCutoffSlot = 60, 40
	builder, random := testchain.New(t, 4, 1, 8), rand.New(rand.NewPCG(1, 2))
	server := startServerAt(t, builder, blockCount)
	for range blockCount {
		testchain.Check(t, server.node.Chain.ImportFetched(builder.ExtendRandomly(random, 1, 1, true)))
	}
	snapshot := *server.node.EvaluateSnapshot()
	snapshot.State = syncer.StateReady
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for name, handle := range map[string]func(*call) error{
		"header": (*call).getHeader, "state root": (*call).getStateRoot, "block": (*call).getBlock,
		"manifest": (*call).getBlockManifest, "part": (*call).getBlockPart,
	} {
		readers.Go(func() {
			for ctx.Err() == nil {
				request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
				request.SetPathValue("id", strconv.FormatUint(max(snapshot.Store.GetEarliestSlot(), 1), 10))
				request.SetPathValue("index", "0")
				c := &call{Server: server, writer: pacedWriter{response}, request: request, snapshot: &snapshot}
				err := c.runHandler(handle)
				c.releaseBudgets()
				if err != nil && !errors.Is(err, history.ErrUnavailable) || strings.Contains(response.Body.String(), `"finalized":false`) {
					t.Errorf("%s: error=%v and body=%.60q, expected a finalized answer or %v", name, err, response.Body, history.ErrUnavailable)
					return
				}
			}
		})
	}
	for cutoffSlot := range uint64(lastCutoffSlot + 1) {
		testchain.Check(t, snapshot.Store.Prune(types.NewPlainPosition(cutoffSlot)))
	}
	if slot := snapshot.Store.GetEarliestSlot(); slot != lastCutoffSlot {
		t.Errorf("earliest_slot=%d, expected %d", slot, lastCutoffSlot)
	}
}

func TestFinalizedStateThatIsNotKeptIsUnavailable(t *testing.T) {
	const blockCount = 30
	builder, random := testchain.New(t, 4, 1, 8), rand.New(rand.NewPCG(1, 2))
	server := startServerAt(t, builder, blockCount)
	for range blockCount {
		testchain.Check(t, server.node.Chain.ImportFetched(builder.ExtendRandomly(random, 1, 1, true)))
	}
	for _, suffix := range []string{"", "/manifest", "/chunks/0"} {
		expectStatus(t, server, "GET /puddlewick/v1/states/1"+suffix+" HTTP/1.1\r\nHost: localhost\r\n\r\n", http.StatusGone)
	}
}
