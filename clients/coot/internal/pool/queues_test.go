package pool_test

import (
	"strings"
	"testing"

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
	onDisk := f.NewSender(4).Sign(1, 1)
	f.expectSubmission("pending", onDisk)
	tip := f.Extend(f.Genesis, 1, types.BlockBody{Operations: rotations})
	f.Import(f.chain, tip)
	f.pool.Maintain()
	f.importBlock(tip, 2)
	f.expectSelection(onDisk)
}
