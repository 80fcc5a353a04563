package forkchoice

import (
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

// The rules that a vector can express are tested by the cases of reference/vectors/generate.

func TestDivergenceEndsWhenFinalityExcludesTheFailedBlock(t *testing.T) {
	b := builder.New(1, builder.NewSmallLayout())
	store := NewStore(b.Chain, b.Origin)
	store.SetClock(b.Config.SlotStartMs(6))
	meant := b.Extend(b.Origin, 1, types.BlockBody{})
	failed := b.Remember(b.Alter(meant.Block, func(block *types.SignedBlock) { block.Header.StateRoot[0] ^= 1 }), meant.State)
	if store.ImportBlock(failed.Block) == nil {
		t.Fatal("expected the block to fail")
	}
	store.CacheCertificate(meant.State.Core.Sets, b.CertifyAll(failed))
	tip := b.Origin
	for _, slot := range []uint64{4, 5, 6} {
		if !store.IsDiverged() {
			t.Fatalf("FC-DIVERGE-2: expected a diverged node before slot=%d", slot)
		}
		tip = b.ExtendCertified(tip, slot, types.BlockBody{})
		if err := store.ImportBlock(tip.Block); err != nil {
			t.Fatal(err)
		}
	}
	if store.IsDiverged() || store.GetRecoveryCount() != 1 {
		t.Errorf("FC-DIVERGE-3: is_diverged=%t with recovery count=%d, expected false and 1", store.IsDiverged(), store.GetRecoveryCount())
	}
}
