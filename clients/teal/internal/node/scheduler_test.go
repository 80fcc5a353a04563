package node

import (
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// importCertified imports blockCount certified blocks of 5 transfers, and returns the first.
func (f *fixture) importCertified(t *testing.T, blockCount int) *types.SignedBlock {
	random, blocks := rand.New(rand.NewPCG(1, 2)), make([]*types.SignedBlock, blockCount)
	for index := range blocks {
		blocks[index] = f.builder.ExtendRandomly(random, 1, 5, true)
		testchain.Check(t, f.Chain.UpdateChain(func(tree *chain.Chain) error { return tree.Import(blocks[index], f.GetTimeMs()) }))
	}
	return blocks[0]
}

func TestHeldTransfersAreKeptUntilThePinIsEstablished(t *testing.T) {
	const closedVolumeRecords = 2 << 20 / heldlog.RecordSize
	f := newFixture(t, 10)
	transfer := f.importCertified(t, 10).Body.Transfers.Get(0)
	for range closedVolumeRecords {
		f.heldLog.Append(transfer, &types.EdKey{})
	}
	testchain.Check(t, f.heldLog.Sync())
	for _, isPinned := range []bool{false, true} {
		f.Chain.withLock(func() {
			f.Chain.isPinned = isPinned
			newScheduler(f.Node).compactHeldTransfers()
		})
		if isHeld := f.heldLog.MayContain(map[types.SenderNonce]bool{transfer.GetSenderNonce(): true}); isHeld == isPinned {
			t.Errorf("isPinned=%t: isHeld=%t, expected %t (HOLD-2, SYNC-PIN-1)", isPinned, isHeld, !isPinned)
		}
	}
}

func TestChunkRequestWritesADeferredCheckpoint(t *testing.T) {
	f := newFixture(t, 20)
	f.importCertified(t, 20)
	checkpoint := f.snapshot.Load().Checkpoint
	if chunk, err := f.ReadCheckpointChunk(checkpoint.StateRoot, 0); err != nil || len(chunk) == 0 || checkpoint.Position.IsZero() {
		t.Errorf("checkpoint slot=%d: chunk size=%d, error=%v, expected a chunk of a state after genesis", checkpoint.Position, len(chunk), err)
	}
}
