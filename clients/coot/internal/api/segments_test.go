package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// segmentFixture has slot 1 with three segments, each with a transfer, of which the second is the finalized block.
type segmentFixture struct {
	*testchain.Network
	t      *testing.T
	server *Server
	blocks []*testchain.Tip
}

func newSegmentFixture(t *testing.T) *segmentFixture {
	f := &segmentFixture{Network: testchain.New(t, 4, 16, testchain.UseVersion3), t: t}
	f.server = newTestServer(t, f.Network)
	f.server.Syncer.Step(t.Context())
	sender := f.NewSender(0)
	first := f.ExtendCertified(f.Genesis, sender.SignPayment(1, 5, types.Reference{1}, 7, 9))
	second := f.ExtendSegment(first, sender.SignPayment(1, 5, types.Reference{1}, 7, 9))
	f.blocks = []*testchain.Tip{first, second, f.ExtendSegment(second, sender.SignTransfer(1, 6))}
	f.ImportBlocks(f.server.Chain, f.blocks...)
	f.finalizeBlock(second)
	return f
}

func (f *segmentFixture) finalizeBlock(block *testchain.Tip) {
	f.server.Chain.HandleCertificate(new(f.FinalizeBlock(block)), block.State.Committee)
}

func (f *segmentFixture) sendGet(path string, expectedStatus int) *httptest.ResponseRecorder {
	f.t.Helper()
	recorder := httptest.NewRecorder()
	f.server.NewHTTPServer().Handler.ServeHTTP(recorder,
		httptest.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://localhost/puddlewick/v1/"+path, nil))
	if recorder.Code != expectedStatus {
		f.t.Fatalf("path=%s status=%d body=%.200s, expected %d", path, recorder.Code, recorder.Body, expectedStatus)
	}
	return recorder
}

func TestSlotWithSegmentsIsServedWholeAndFinalOnlyOnceClosed(t *testing.T) {
	f := newSegmentFixture(t)
	for _, path := range []string{"blocks/1", "blocks/1/manifest", "blocks/1/parts/0"} {
		f.sendGet(path, http.StatusConflict)
	}
	f.sendGet(fmt.Sprint("blocks/", f.blocks[1].Header.Position.Encoded), http.StatusOK)
	f.sendGet(fmt.Sprint("blocks/", f.blocks[1].Header.Position.Encoded, "/segments"), http.StatusBadRequest)
	expected := types.Encode(&types.Segments{Blocks: []types.SignedBlock{f.blocks[0].SignedBlock, f.blocks[1].SignedBlock, f.blocks[2].SignedBlock}})
	next := f.ExtendCertified(f.blocks[2])
	f.ImportBlocks(f.server.Chain, next)
	for _, finalized := range []*testchain.Tip{f.blocks[2], next} {
		f.finalizeBlock(finalized)
		response := f.sendGet("blocks/1/segments", http.StatusOK)
		if label := response.Header().Get("Puddlewick-Finalized"); label != fmt.Sprint(finalized == next) || !bytes.Equal(response.Body.Bytes(), expected) {
			t.Errorf("API-ID-2: finalized=%s with %d bytes at finalized_position=%d, expected all three segments", label, response.Body.Len(), finalized.Header.Position)
		}
	}
	f.sendGet("blocks/2", http.StatusOK)
}

func TestFeedContinuesInsideASlot(t *testing.T) {
	f, cursor := newSegmentFixture(t), "0-0"
	var items []string
	readPage := func() {
		var page struct {
			Data []struct {
				Sender, Writer, Status, Reason string
				CheckedHeight                  string `json:"checked_height"`
			}
			NextCursor string `json:"next_cursor"`
		}
		if err := json.Unmarshal(f.sendGet("members/0/transfers?cursor="+cursor, http.StatusOK).Body.Bytes(), &page); err != nil {
			t.Fatal(err)
		}
		items, cursor = append(items, fmt.Sprint(page.Data)), page.NextCursor
	}
	readPage()
	f.finalizeBlock(f.blocks[2])
	readPage()
	if expected := []string{"[{0 7 settled  9} {0 7 ignored duplicate 9}]", "[{0 0 settled  0}]"}; !slices.Equal(items, expected) {
		t.Errorf("API-FEED-1: pages=%q, expected %q", items, expected)
	}
	if body := f.sendGet("members/1/transfers", http.StatusOK).Body.String(); strings.Contains(body, "ignored") || strings.Count(body, "settled") != 2 {
		t.Errorf("API-FEED-1: the recipient's feed is %s, expected only the two settled transfers", body)
	}
}

// Bug 903: such a cursor would skip payments.
func TestCursorOfAnotherChainIsRefused(t *testing.T) {
	f := newSegmentFixture(t)
	first := f.blocks[0].Header.Position.Encoded
	for _, cursor := range []string{"0-0-0011223344556677", "3-0", "1-1", fmt.Sprint(first, "-2"), "18446744073709551615-0"} {
		f.sendGet("members/0/transfers?cursor="+cursor, http.StatusBadRequest)
	}
	for _, cursor := range []string{"2-0", fmt.Sprint(first, "-1"), fmt.Sprintf("0-0-%x", f.GenesisRoot[:8])} {
		f.sendGet("members/0/transfers?cursor="+cursor, http.StatusOK)
	}
}
