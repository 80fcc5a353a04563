package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestHeadersDuringABackfillAreCompleteOrUnavailable(t *testing.T) {
	const anchorSlot, roundCount, readerCount = 8, 300, 8
	network := testchain.New(t, 1, 1)
	server, tips := newTestServer(t, network), []*testchain.Tip{network.Genesis}
	var ancestors []*types.Block
	for slot := range anchorSlot + 2 {
		tips = append(tips, network.ExtendCertified(tips[slot]))
		network.ImportBlocks(server.Chain, tips[slot+1])
	}
	for _, tip := range slices.Backward(tips[1:anchorSlot]) {
		ancestors = append(ancestors, tip.Block)
	}
	anchor, anchorErr := server.Chain.GetAnchor()
	handler := server.NewHTTPServer().Handler
	readUntilAvailable := func(noteFirstResponse func()) {
		for {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/puddlewick/v1/headers?from_slot=0", nil))
			noteFirstResponse()
			if response.Code == http.StatusGone {
				continue
			}
			if page, err := types.Decode[types.Headers](response.Body.Bytes()); err != nil || len(page.Headers) != anchorSlot+1 {
				t.Errorf("status=%d body_bytes=%d error=%v, expected 410 or %d headers", response.Code, response.Body.Len(), err, anchorSlot+1)
			}
			return
		}
	}
	for range roundCount {
		server.Chain = network.OpenChain(new(memstore.Store), chain.Options{})
		if err := errors.Join(anchorErr, server.Chain.ApplyAnchor(anchor, tips[anchorSlot].Block, tips[anchorSlot].State)); err != nil {
			t.Fatal(err)
		}
		var started, readers sync.WaitGroup
		started.Add(readerCount)
		for range readerCount {
			readers.Go(func() { readUntilAvailable(sync.OnceFunc(started.Done)) })
		}
		started.Wait()
		if err := server.Chain.AddAncestors(ancestors...); err != nil {
			t.Fatal(err)
		}
		readers.Wait()
	}
}

func TestStateThatIsNoLongerKeptIsGone(t *testing.T) {
	network := testchain.New(t, 1, 1)
	server, tip := newTestServer(t, network), network.Genesis
	for range 30 {
		tip = network.ExtendCertified(tip)
		network.ImportBlocks(server.Chain, tip)
	}
	for _, path := range []string{"states/1", "states/1/manifest", "states/1/chunks/0"} {
		response := httptest.NewRecorder()
		server.NewHTTPServer().Handler.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/puddlewick/v1/"+path, nil))
		if response.Code != http.StatusGone {
			t.Errorf("path=%s status=%d, expected 410", path, response.Code)
		}
	}
}
