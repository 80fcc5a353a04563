package node

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
)

func TestSyncLogNamesThePinUntilItsEpochIsFinalized(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 21, true)
	pin := &store.Pin{Root: blocks[7].Root, Epoch: 1}
	pinAttributes := fmt.Sprintf(` wait_reason="the epoch of --wss-checkpoint is not finalized yet on this node's chain" pin_root=%s pin_epoch=1`, pin.Root)
	for _, testCase := range []struct {
		pin                *store.Pin
		blockCount         int
		expectedAttributes string
	}{{nil, 0, ""}, {pin, 0, pinAttributes}, {pin, 8, pinAttributes}, {pin, 21, ""}} {
		opened := network.OpenChain(t, vfs.NewMem(), chain.Options{Pin: testCase.pin})
		fixture.ImportBlocks(t, opened, blocks[:testCase.blockCount]...)
		var output strings.Builder
		logSyncProgress(slog.New(slog.NewTextHandler(&output, nil)), opened, syncer.Progress{Phase: syncer.PhaseBlocks}, 3)
		if expectedSuffix := "peers=3" + testCase.expectedAttributes + "\n"; !strings.HasSuffix(output.String(), expectedSuffix) {
			t.Errorf("pin=%v, block_count=%d: log=%q, expected suffix %q", testCase.pin, testCase.blockCount, output.String(), expectedSuffix)
		}
	}
}

func TestSyncLogGivesAnUnavailablePinAsTheReason(t *testing.T) {
	opened := fixture.NewNetwork(t, fixture.NewConfig(), 1).OpenChain(t, vfs.NewMem(), chain.Options{Pin: &store.Pin{Epoch: 1}})
	var output strings.Builder
	logSyncProgress(slog.New(slog.NewTextHandler(&output, nil)), opened, syncer.Progress{IsPinUnavailable: true}, 3)
	if !strings.Contains(output.String(), "the peers have pruned") {
		t.Fatalf("log=%q, expected the pruned pin as the reason", output.String())
	}
}
