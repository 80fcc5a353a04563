package node

import (
	"log/slog"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestSyncLogNamesThePinUntilItsEpochIsFinalized(t *testing.T) {
	network, pin := testchain.New(t, 8, 8), &chain.Pin{Root: types.Root{7}, Epoch: 1}
	blockChain, tip := network.OpenChain(new(memstore.Store), chain.Options{Pin: pin}), network.Genesis
	for range 12 {
		tip = network.ExtendCertified(tip)
		network.ImportBlocks(blockChain, tip)
		var output strings.Builder
		logSyncProgress(slog.New(slog.NewTextHandler(&output, nil)), blockChain, syncer.Progress{Phase: "blocks"}, 0, false)
		// The block of slot 10 finalizes slot 8.
		if expected := tip.Header.GetSlot() < 10; strings.Contains(output.String(), `not finalized yet" wss_checkpoint=`+pin.String()) != expected {
			t.Fatalf("log=%q, expected names_pin=%t", output.String(), expected)
		}
	}
}

func TestSyncLogNamesAPrunedPin(t *testing.T) {
	blockChain := testchain.New(t, 1, 1).OpenChain(new(memstore.Store), chain.Options{Pin: &chain.Pin{Epoch: 1}})
	var output strings.Builder
	logSyncProgress(slog.New(slog.NewTextHandler(&output, nil)), blockChain, syncer.Progress{Phase: "connecting"}, 0, true)
	if !strings.Contains(output.String(), "have pruned the block") || strings.Contains(output.String(), "not finalized yet") {
		t.Fatalf("log=%q, expected the pruned pin as the only reason", output.String())
	}
}
