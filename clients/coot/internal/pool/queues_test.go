package pool_test

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// HOLD-2: a transfer on disk is loaded when the transfers in memory become stale, although no block includes any of them.
func TestOverflowIsLoadedAfterQueuesBecomeStale(t *testing.T) {
	f := newFixture(t, 1000)
	var rotations []types.SignedOperation
	for sender := range uint64(2) {
		f.expectSubmission(strings.TrimSpace(strings.Repeat("pending ", 8)), signMany(f.NewSender(sender), 8)...)
		rotations = append(rotations, f.SignKeyRotation(sender, 99+sender))
	}
	onDisk := f.NewSender(4).SignTransfer(1, 1)
	f.expectSubmission("pending", onDisk)
	tip := f.ExtendChain(f.Genesis, 1, types.BlockBody{Operations: rotations})
	f.ImportBlocks(f.chain, tip)
	f.pool.DropObsolete()
	f.importBlock(tip, 2)
	f.expectSelection(onDisk)
}

func TestBacklogKeepsNoEntryForASenderWithoutAQueue(t *testing.T) {
	f := newFixture(t, 1000)
	included := f.NewSender(1).SignTransfer(0, 1)
	f.expectSubmission(strings.TrimSpace(strings.Repeat("pending ", 17)), append(signMany(f.NewSender(0), 16), included)...)
	f.importBlock(f.Genesis, 1, included)
	f.expectSubmission("pending", f.NewSender(2).SignTransfer(0, 1))
	f.takeUnsent(pool.ForwardingWindow{Slot: 2, IsResendDue: true})
	if senderCount := f.pool.CountUnsentSenders(); senderCount != 1 {
		t.Fatalf("NODE-MEMORY-1: sender_count=%d, expected only the one with unsent transfers", senderCount)
	}
}
