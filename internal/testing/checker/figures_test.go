package checker

import (
	"net/http"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
)

// Bug 1365. One node's first probe of a slot precedes the slot's block.
func TestTimelineDoesNotDependOnTheProbePhase(t *testing.T) {
	history := &recording.History{Genesis: loadFixture(t).Genesis}
	history.Manifest.Nodes = []recording.Node{{Client: "heron"}}
	a := &audit{History: history, config: history.Genesis.Config, slotMs: int64(history.Genesis.Config.SlotDurationMs)}
	startMs := a.config.SlotStartMs(5)
	history.Manifest.EndMs = startMs + a.slotMs
	for index, slot := range []uint64{4, 5} {
		history.Events = append(history.Events, recording.Event{Kind: recording.KindProbe, State: recording.StateReady,
			TimeMs: startMs + int64(index)*a.slotMs/2, HeadStatus: http.StatusOK, Slot: slot, FinalizedSlot: slot})
	}
	if sample := a.measureClient("heron").Timeline[5]; sample.HeadSlot != 5 || sample.FinalizedSlot != 5 || sample.ReadyCount != 1 {
		t.Errorf("sample=%+v, expected one ready node with its head and finalized block in slot 5", sample)
	}
}
