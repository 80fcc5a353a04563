// Package protection holds the rules that decide whether a signature is safe: the watermarks, the
// lock, the commit bit, the finalize vote and the start-up fence.
// It performs no I/O and reads no clock. The signer and the model check in spec/model run
// this same code.
package protection

import (
	"puddlewick.example/puddlewick/protocol/types"
)

// Record is the state that must be on stable storage before a signature is released (SIGNER-RECORD-1).
type Record struct {
	LastBlockSlot uint64
	LastVoteSlot  uint64
	LockPosition  types.Position
}

// Merge raises each field of r to at least other's.
func (r *Record) Merge(other Record) {
	r.LastBlockSlot = max(r.LastBlockSlot, other.LastBlockSlot)
	r.LastVoteSlot = max(r.LastVoteSlot, other.LastVoteSlot)
	r.LockPosition = types.MaxPosition(r.LockPosition, other.LockPosition)
}

// BlockID identifies a block that this process has signed or voted for. The zero value stands for none.
type BlockID struct {
	Position types.Position
	Root     types.Root
}

// isContinuedBy reports whether the block at position with parentRoot is the next segment of this one's slot.
// Signing only such blocks keeps a group's signatures of one slot on one chain (P3).
func (id BlockID) isContinuedBy(position types.Position, parentRoot types.Root) bool {
	return id.Position.IsSegment() && position.GetSlot() == id.Position.GetSlot() && position.IsAfter(id.Position) && parentRoot == id.Root
}

// Block is what the voting rule reads of a block. Rank.JustifiedPosition is its vote's source.slot.
type Block struct {
	Rank        types.Rank
	Root        types.Root
	ParentRoot  types.Root
	SetsRoot    types.Root
	RecentRoots *[types.RecentRootCount]types.Root
}

// FindCheckpoint returns the root of the block's latest ancestor at or before the boundary of position, which
// is not after the block's. It returns false if RecentRoots does not reach that ancestor.
func (b *Block) FindCheckpoint(position types.Position, slotsPerCheckpoint uint64) (types.Root, bool) {
	slot := position.GetSlot() - position.GetSlot()%slotsPerCheckpoint
	if position.IsSegment() {
		slot = max(slot, 1) - 1 // The boundary precedes the segments of its slot.
	} else if b.Rank.Position == types.NewPlainPosition(slot) {
		return b.Root, true
	}
	return b.findRecentRoot(slot)
}

// findRecentRoot returns the root of the block's last ancestor of slot or an earlier one, if slot is one of the 64 before its own.
func (b *Block) findRecentRoot(slot uint64) (types.Root, bool) {
	ownSlot := b.Rank.Position.GetSlot()
	if slot >= ownSlot || ownSlot-slot > types.RecentRootCount {
		return types.Root{}, false
	}
	return b.RecentRoots[slot%types.RecentRootCount], true
}

// Refusal names the condition that forbids a vote.
type Refusal uint8

// The conditions of a vote, in order of precedence.
const (
	Allowed Refusal = iota
	SlotNotAboveLastVote
	SourceBelowLock
	RankNotAboveLastVote
)

// State is a signer's whole state. A restart keeps only Record.
type State struct {
	VoteState
	// LastBlock is the latest block that this process has signed.
	LastBlock BlockID
	// Open has the unsigned finalize vote of each block that this process voted for and that all its
	// later votes descend from. It is in ascending order of position, and has at most 66 entries.
	Open []types.FinalizeVote
}

// NewState returns the state of a process that starts from record.
func NewState(record Record) State { return State{VoteState: VoteState{Record: record}} }

// VoteState is the part of State that decides a vote and its commit bit.
type VoteState struct {
	Record
	// LastVote is the block of this process's latest vote.
	LastVote BlockID
	// LastRank is zero before the first vote; every block that has vote data outranks that.
	LastRank      types.Rank
	LastTarget    types.Root
	HasLastTarget bool
	BreakPosition types.Position
}

// CheckVote reports whether a vote for a block of this rank and parent is allowed (SIGNER-VOTE-1).
func (s *State) CheckVote(rank types.Rank, parentRoot types.Root) Refusal {
	slot := rank.Position.GetSlot()
	switch {
	case slot < s.LastVoteSlot || slot == s.LastVoteSlot && !s.LastVote.isContinuedBy(rank.Position, parentRoot):
		return SlotNotAboveLastVote
	case rank.JustifiedPosition.IsBefore(s.LockPosition):
		return SourceBelowLock
	case rank.Compare(s.LastRank) <= 0:
		return RankNotAboveLastVote
	default:
		return Allowed
	}
}

// RecordVote records a vote for block and returns its commit bit (SIGNER-VOTE-2). On a refusal s is
// unchanged. The caller must persist s.Record before it releases the signature.
func (s *State) RecordVote(block *Block, slotsPerCheckpoint uint64) (commit bool, refusal Refusal) {
	if refusal := s.CheckVote(block.Rank, block.ParentRoot); refusal != Allowed {
		return false, refusal
	}
	if s.LastVote != (BlockID{}) {
		checkpoint, isKnown := block.FindCheckpoint(s.LastVote.Position, slotsPerCheckpoint)
		if !isKnown || !s.HasLastTarget || checkpoint != s.LastTarget {
			s.BreakPosition = s.LastVote.Position
		}
	} else if s.LastVoteSlot > 0 {
		// An earlier process may have voted for any segment of that slot.
		s.BreakPosition = types.NewPlainPosition(s.LastVoteSlot + 1)
	}
	position := block.Rank.Position
	s.LastVoteSlot, s.LockPosition = position.GetSlot(), block.Rank.JustifiedPosition
	s.LastVote, s.LastRank = BlockID{position, block.Root}, block.Rank
	s.LastTarget, s.HasLastTarget = block.FindCheckpoint(position, slotsPerCheckpoint)
	s.addOpenVote(block)
	return !block.Rank.JustifiedPosition.IsBefore(s.BreakPosition), Allowed
}

// RecordBlock records the signature of block and reports whether it is allowed (SIGNER-BLOCK-3). The
// caller must persist s.Record before it releases the signature.
func (s *State) RecordBlock(block BlockID, parentRoot types.Root) bool {
	slot := block.Position.GetSlot()
	if slot < s.LastBlockSlot || slot == s.LastBlockSlot && !s.LastBlock.isContinuedBy(block.Position, parentRoot) {
		return false
	}
	s.LastBlockSlot, s.LastBlock = slot, block
	return true
}
