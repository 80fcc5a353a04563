package protection

import (
	"testing"

	"puddlewick.example/puddlewick/internal/signer/signertest"
	"puddlewick.example/puddlewick/protocol/types"
)

const testSlotsPerCheckpoint = 4

func convertBlock(block *signertest.Block) *Block {
	return &Block{Rank: block.Header.Rank(), Root: block.Root, ParentRoot: block.Header.ParentRoot, RecentRoots: &block.NewOffer().RecentRoots}
}

func extendSegment(parent *signertest.Block, slot, view, number uint64) *signertest.Block {
	return parent.ExtendAt(types.NewSegmentPosition(slot, view, number), parent.Header.Position, 0)
}

func requireVote(t *testing.T, state *State, block *signertest.Block, expected Refusal) (commit bool) {
	t.Helper()
	commit, refusal := state.RecordVote(convertBlock(block), testSlotsPerCheckpoint)
	if refusal != expected {
		t.Fatalf("position=%d: refusal=%d, expected %d", block.Header.Position, refusal, expected)
	}
	return commit
}

func TestSignaturesOfOneSlotLieOnOneChain(t *testing.T) {
	first := extendSegment(signertest.NewGenesis(testSlotsPerCheckpoint), 5, 0, 1)
	second, sibling := extendSegment(first, 5, 0, 2), extendSegment(first, 5, 1, 1)
	third := extendSegment(second, 5, 0, 3)
	state := NewState(Record{})
	for _, step := range []struct {
		block     *signertest.Block
		isAllowed bool
	}{{first, true}, {first, false}, {third, false}, {second, true}, {sibling, false}, {extendSegment(sibling, 5, 1, 2), false}, {third, true}} {
		header := step.block.Header
		_, refusal := state.RecordVote(convertBlock(step.block), testSlotsPerCheckpoint)
		isSigned := state.RecordBlock(BlockID{header.Position, step.block.Root}, header.ParentRoot)
		if isVoted := refusal == Allowed; isVoted != step.isAllowed || isSigned != step.isAllowed {
			t.Fatalf("position=%d: isVoted=%t and isSigned=%t, expected %t", header.Position, isVoted, isSigned, step.isAllowed)
		}
	}

	restarted, fourth := NewState(state.Record), extendSegment(third, 5, 0, 4)
	requireVote(t, &restarted, fourth, SlotNotAboveLastVote)
	if restarted.RecordBlock(BlockID{fourth.Header.Position, fourth.Root}, third.Root) {
		t.Error("a restarted signer signs another segment in the slot of its record, expected a refusal")
	}
	if requireVote(t, &restarted, extendSegment(third, 6, 0, 1), Allowed) {
		t.Error("commit=true with a source in the record's slot, expected false: a later vote of that slot is unknown")
	}
}

// As integers, every position of a version 3 branch would pass the lock of a later version 2 block.
func TestLockComparesPositionsByOrder(t *testing.T) {
	segment := extendSegment(signertest.NewGenesis(testSlotsPerCheckpoint), 8, 0, 1)
	state := NewState(Record{LastVoteSlot: 10, LockPosition: types.NewPlainPosition(9)})
	requireVote(t, &state, extendSegment(segment, 11, 0, 1), SourceBelowLock)
	state.Merge(Record{LockPosition: segment.Header.Position})
	if state.LockPosition != types.NewPlainPosition(9) {
		t.Errorf("lock position=%d after a merge, expected 9", state.LockPosition)
	}
}

func TestCheckpointOfASegmentIsTheLastBlockBeforeItsBoundary(t *testing.T) {
	last := extendSegment(extendSegment(signertest.NewGenesis(testSlotsPerCheckpoint), 7, 0, 1), 7, 0, 2)
	atBoundary := extendSegment(last, 8, 0, 1)
	for slot, isExpected := range map[uint64]bool{9: true, 8 + 63: true, 8 + 64: false} {
		root, isKnown := convertBlock(extendSegment(atBoundary, slot, 0, 1)).FindCheckpoint(atBoundary.Header.Position, testSlotsPerCheckpoint)
		if isKnown != isExpected || isKnown && root != last.Root {
			t.Errorf("slot=%d: root=%s and isKnown=%t, expected %s and %t", slot, root, isKnown, last.Root, isExpected)
		}
	}
}

func TestVoteForTheNextSegmentReleasesItsParentsFinalizeVote(t *testing.T) {
	first := extendSegment(signertest.NewGenesis(testSlotsPerCheckpoint), 5, 0, 1)
	state := NewState(Record{})
	requireVote(t, &state, first, Allowed)
	requireVote(t, &state, extendSegment(first, 5, 0, 2), Allowed)
	if vote, isDue := state.TakeLockedVote(); !isDue || vote.BlockRoot != first.Root {
		t.Errorf("vote=%+v and isDue=%t, expected the finalize vote of root=%s", vote, isDue, first.Root)
	}
}
