package node

import (
	"log/slog"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestSyncLogNamesAPinUntilItsEpochIsFinalized(t *testing.T) {
	n := &Node{Network: types.NewNetwork(types.Config{SlotDurationMs: 1000}, types.Root{}), pin: &options.Pin{Root: types.Root{0xab}, Epoch: 9}}
	n.Host, n.Clock = idlePorts{}, func() int64 { return 0 }
	pinText := `--wss-checkpoint (SYNC-PIN-1)" wss_checkpoint=0xab` + strings.Repeat("00", 31) + ":9"
	for finalizedEpoch, expected := range map[uint64]bool{8: true, 9: false} {
		var output strings.Builder
		n.Logger = slog.New(slog.NewTextHandler(&output, nil))
		snapshot := new(Snapshot)
		snapshot.View = &chain.View{Entries: []*chain.Entry{{}}, FinalizedEpoch: finalizedEpoch}
		n.logSyncing(snapshot, syncer.Progress{}, false)
		if strings.Contains(output.String(), pinText) != expected {
			t.Errorf("finalized_epoch=%d: line=%q, expected has_pin=%t", finalizedEpoch, output.String(), expected)
		}
	}
}
