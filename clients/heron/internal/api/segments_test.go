package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// segmentsTest has slot 1 with one segment, and slot 2 with three, of which the second is finalized.
type segmentsTest struct {
	*testServer
	blocks []*fixture.Node
}

func newSegmentsTest(t *testing.T) segmentsTest {
	network := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 4, AccountCount: 4, Version: 3})
	transfers := network.MakeTransfers(1, nil, 3, 5)
	blocks := network.ExtendChain(network.Genesis, 1, true)
	blocks = append(blocks, network.ExtendChain(blocks[0], 1, true, transfers[0])...)
	blocks = append(blocks, network.ContinueSlot(blocks[1], transfers[1]))
	blocks = append(blocks, network.ContinueSlot(blocks[2], transfers[2]))
	s := segmentsTest{newTestServerOf(t, network), blocks}
	fixture.ImportBlocks(t, s.Core.Chain, blocks...)
	s.finalizeBlock(blocks[2])
	s.becomeReady()
	return s
}

func (s segmentsTest) finalizeBlock(block *fixture.Node) {
	s.Core.Chain.AddCertificate(s.network.MakeBlockProof(block), block.State.Committee)
}

func (s segmentsTest) getResponse(target string, expectedStatus int) *httptest.ResponseRecorder {
	s.t.Helper()
	recorder := httptest.NewRecorder()
	s.mux.ServeHTTP(recorder, s.newRequest("GET", "/puddlewick/v1/"+target, "member", ""))
	if recorder.Code != expectedStatus {
		s.t.Fatalf("GET %s: status=%d with body=%.200q, expected %d", target, recorder.Code, recorder.Body, expectedStatus)
	}
	return recorder
}

// API-ID-2.
func TestSlotIsServedWholeAndIsFinalizedOnlyWhenClosed(t *testing.T) {
	s := newSegmentsTest(t)
	s.getResponse("blocks/1", http.StatusOK)
	s.getResponse(fmt.Sprintf("blocks/%d", s.blocks[2].Header.Position), http.StatusOK)
	s.getResponse(fmt.Sprintf("blocks/%d/segments", s.blocks[2].Header.Position), http.StatusBadRequest)
	s.getResponse("blocks/3/segments", http.StatusNotFound)
	for _, target := range []string{"blocks/2", "blocks/2/manifest", "blocks/2/parts/0"} {
		s.getResponse(target, http.StatusConflict)
	}
	expected := ssz.Marshal(&wire.Segments{Blocks: []types.SignedBlock{s.blocks[1].SignedBlock, s.blocks[2].SignedBlock, s.blocks[3].SignedBlock}})
	next := s.network.ExtendChain(s.blocks[3], 1, false)[0]
	fixture.ImportBlocks(t, s.Core.Chain, next)
	for _, finalized := range []*fixture.Node{s.blocks[3], next} {
		s.finalizeBlock(finalized)
		response := s.getResponse("blocks/2/segments", http.StatusOK)
		if label := response.Header().Get("Puddlewick-Finalized"); !bytes.Equal(response.Body.Bytes(), expected) || label != fmt.Sprint(finalized == next) {
			t.Fatalf("finalized=%s with %d bytes at horizon=%d, expected the three segments", label, response.Body.Len(), finalized.Header.Position)
		}
	}
}

// API-FEED-1.
func TestFeedContinuesInsideASlotAndRefusesForeignCursors(t *testing.T) {
	s := newSegmentsTest(t)
	var page struct {
		Data       []struct{ Nonce string }
		NextCursor string `json:"next_cursor"`
	}
	for _, expected := range []string{"[{0} {1}]", "[{2}]", "[]"} {
		fixture.CheckError(t, json.Unmarshal(s.getResponse("members/1/transfers?cursor="+page.NextCursor, http.StatusOK).Body.Bytes(), &page))
		if nonces := fmt.Sprint(page.Data); nonces != expected || !strings.HasSuffix(page.NextCursor, s.getCursorSuffix()) {
			t.Fatalf("nonces=%s with next_cursor=%s, expected %s and the chain's suffix", nonces, page.NextCursor, expected)
		}
		s.finalizeBlock(s.blocks[3])
	}
	for _, foreign := range []string{"0-0-0011223344556677", "1000-0", "2-1", fmt.Sprintf("%d-2", s.blocks[1].Header.Position)} {
		s.getResponse("members/1/transfers?cursor="+foreign, http.StatusBadRequest)
	}
}

// API-LIMIT-2.
func TestFeedRequestWithoutRoomReadsNoBlock(t *testing.T) {
	network := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 4, AccountCount: 4, Version: 3})
	blocks := network.ExtendChain(network.Genesis, 1, true)
	for transfers := range slices.Chunk(network.MakeTransfers(1, nil, 96, 1), 16) {
		blocks = append(blocks, network.ExtendChain(blocks[len(blocks)-1], 1, true, transfers...)...)
	}
	s := segmentsTest{newTestServerOf(t, network), blocks}
	fixture.ImportBlocks(t, s.Core.Chain, blocks...)
	s.finalizeBlock(blocks[len(blocks)-1])
	s.budgets.responses.usedBytes.Store(maxResponseBytes)
	r := &request{Request: s.newRequest("GET", "/", "member", ""), budgets: &s.budgets}
	r.SetPathValue("index", "1")
	err := s.getFeed(r)
	if _, isFull := errors.AsType[responseBudgetError](err); !isFull || s.Server.blocks.getUsage(0).Bytes > 0 {
		t.Fatalf("error=%v with block summaries=%+v, expected no room and no summary", err, s.Server.blocks.getUsage(0))
	}
}
