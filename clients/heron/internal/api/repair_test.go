package api

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
)

// zeroBlock overwrites the canonical block at slot, which must be in the first segment.
func (s *testServer) zeroBlock(slot uint64) {
	database := s.Core.Chain.Store
	segment, err := database.FS.OpenReadWrite("/node/blocks/000000000000", vfs.WriteCategoryUnspecified)
	fixture.Check(s.t, err)
	entry := database.GetCanonical(slot)
	_, err = segment.WriteAt(make([]byte, entry.Length), int64(entry.Offset))
	fixture.Check(s.t, errors.Join(err, segment.Close()))
}

func (s *testServer) getBlockStatusCode(slot uint64) int {
	recorder := httptest.NewRecorder()
	s.mux.ServeHTTP(recorder, s.newRequest("GET", fmt.Sprintf("/puddlewick/v1/blocks/%d", slot), "member", ""))
	return recorder.Code
}

// NODE-STORE-3 step 3 forbids a lasting 500. This is an expected failure: each case skips while
// the 500 lasts, and fails on any other status and on a fatal error.
func TestDamagedRecentBlockThatNoPeerServesStopsGiving500(t *testing.T) {
	const (
		stallSlots  = 64
		instruction = "if known bug 326 is fixed, replace the skip with an assertion and update the README"
	)
	// The finalized snapshots are at slots 8 and 16, and the finalized block is at slot 19.
	for name, slot := range map[string]uint64{"between the snapshots": 10, "after both snapshots": 17, "unfinalized": 20} {
		t.Run(name, func(t *testing.T) {
			s := newTestServer(t)
			s.Logger = s.Core.Chain.Logger
			blocks := s.network.Extend(s.network.Genesis, 21, true)
			fixture.Import(t, s.Core.Chain, blocks...)
			s.becomeReady()
			if status := s.getBlockStatusCode(slot); status != http.StatusOK {
				t.Fatalf("status=%d before the damage, expected 200", status)
			}
			s.zeroBlock(slot)
			defer func() {
				if fatalError := recover(); fatalError != nil {
					t.Fatalf("fatal error=%v, expected none; %s\n%s", fatalError, instruction, debug.Stack())
				}
			}()
			for elapsedSlots := range stallSlots {
				if status := s.getBlockStatusCode(slot); status != http.StatusInternalServerError {
					t.Fatalf("status=%d after %d slots, expected 500; %s", status, elapsedSlots, instruction)
				}
				s.Core.Fetcher.RepairBlocks(t.Context(), elapsedSlots)
				s.network.Clock.Advance(s.network.Rules.Config.Slots(1))
				s.becomeReady()
			}
			intact := blocks[slot-1].Block
			fixture.Check(t, s.Core.Chain.Archive.RepairBlock(intact.Root, intact))
			if status := s.getBlockStatusCode(slot); status != http.StatusOK {
				t.Fatalf("status=%d after the repair with an intact copy, expected 200", status)
			}
			t.Skipf("known bug 326: the damaged block at slot=%d gave status=500 for %d slots with finalized slot=%d",
				slot, stallSlots, s.Core.Chain.GetView().Finalized.Header.Slot)
		})
	}
}
