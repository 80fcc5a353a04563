package api

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// zeroBlock overwrites the canonical block at slot, which must be in the first block file.
func (s *testServer) zeroBlock(slot uint64) {
	database := s.Core.Chain.Store
	file, err := database.FS.OpenReadWrite("/node/blocks/000000000000", vfs.WriteCategoryUnspecified)
	fixture.CheckError(s.t, err)
	entry := database.GetCanonical(types.NewPlainPosition(slot))
	_, err = file.WriteAt(make([]byte, entry.Length), int64(entry.Offset))
	fixture.CheckError(s.t, errors.Join(err, file.Close()))
}

func (s *testServer) getBlockStatusCode(slot uint64) int {
	recorder := httptest.NewRecorder()
	s.mux.ServeHTTP(recorder, s.newRequest("GET", fmt.Sprintf("/puddlewick/v1/blocks/%d", slot), "member", ""))
	return recorder.Code
}

func (s *testServer) checkBlockStatusCode(slot uint64, expectedStatus int) {
	s.t.Helper()
	if status := s.getBlockStatusCode(slot); status != expectedStatus {
		s.t.Fatalf("status=%d for slot=%d, expected %d", status, slot, expectedStatus)
	}
}

// NODE-STORE-3 step 3 forbids a lasting 500, also while finality stalls.
func TestDamagedRecentBlockThatNoPeerServesStopsGiving500(t *testing.T) {
	const stallSlots, repairTimeoutSlots = 64, 8
	// The finalized snapshots are at slots 8 and 16, and the finalized block is at slot 19.
	for name, slot := range map[string]uint64{"between the snapshots": 10, "checkpoint": 16, "after both snapshots": 17, "finalized": 19, "unfinalized": 20} {
		t.Run(name, func(t *testing.T) {
			s := newTestServer(t)
			s.Logger = s.Core.Chain.Logger
			blocks := s.network.ExtendChain(s.network.Genesis, 21, true)
			fixture.ImportBlocks(t, s.Core.Chain, blocks...)
			s.becomeReady()
			s.checkBlockStatusCode(slot, http.StatusOK)
			checkpointSnapshots := s.Core.Chain.Store.ListSnapshots()
			s.zeroBlock(slot)
			s.checkBlockStatusCode(slot, http.StatusInternalServerError)
			for elapsedSlots := range stallSlots {
				s.Core.Fetcher.RepairBlocks(t.Context(), elapsedSlots)
				s.Core.Chain.Archive.MaintainStorage()
				if elapsedSlots >= repairTimeoutSlots {
					s.checkBlockStatusCode(slot, http.StatusGone)
				}
				s.network.Clock.Advance(s.network.Rules.Config.Slots(1))
				s.becomeReady()
			}
			for _, id := range checkpointSnapshots {
				if !slices.Contains(s.Core.Chain.Store.ListSnapshots(), id) {
					t.Fatalf("the snapshot at slot=%d was deleted, expected it to stay (REQ-CHUNKS-2)", id.Position)
				}
			}
			if slot <= s.Core.Chain.GetView().Finalized.Header.GetSlot() { // A restart discards an unfinalized block.
				_, err := chain.Open(s.Core.Chain.Options, nil)
				fixture.CheckError(t, err)
			}
			if count := len(s.Core.Chain.Store.ListDamagedBlocks()); count != 1 {
				t.Fatalf("damaged block count=%d, expected 1 whose repair continues", count)
			}
			intact := blocks[slot-1].Block
			fixture.CheckError(t, s.Core.Chain.Archive.RepairBlock(intact.Root, intact))
			s.checkBlockStatusCode(slot, http.StatusOK)
		})
	}
}
