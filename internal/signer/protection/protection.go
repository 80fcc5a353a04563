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
	LockSlot      uint64
}

// Merge raises each field of r to at least other's.
func (r *Record) Merge(other Record) {
	r.LastBlockSlot = max(r.LastBlockSlot, other.LastBlockSlot)
	r.LastVoteSlot = max(r.LastVoteSlot, other.LastVoteSlot)
	r.LockSlot = max(r.LockSlot, other.LockSlot)
}

// Block is what the voting rule reads of a block. Rank.JustifiedSlot is its vote's source.slot.
type Block struct {
	Rank        types.Rank
	Root        types.Root
	SetsRoot    types.Root
	RecentRoots *[types.RecentRootCount]types.Root
}

// FindCheckpoint returns the root of the block's latest ancestor at or before boundary(slot). It
// returns false if that boundary is older than RecentRoots.
func (b *Block) FindCheckpoint(slot, slotsPerCheckpoint uint64) (types.Root, bool) {
	boundary := slot - slot%slotsPerCheckpoint
	switch {
	case boundary >= b.Rank.Position.Unreviewed():
		return b.Root, true
	case b.Rank.Position.Unreviewed()-boundary > types.RecentRootCount:
		return types.Root{}, false
	default:
		return b.RecentRoots[boundary%types.RecentRootCount], true
	}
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
	// Open has the unsigned finalize vote of each block that this process voted for and that all its
	// later votes descend from. It is in ascending order of slot, and has at most 65 entries.
	Open []types.FinalizeVote
}

// NewState returns the state of a process that starts from record.
func NewState(record Record) State { return State{VoteState: VoteState{Record: record}} }

// VoteState is the part of State that decides a vote and its commit bit.
type VoteState struct {
	Record
	// LastRank is zero before the first vote; every block that has vote data outranks that.
	LastRank      types.Rank
	LastTarget    types.Root
	HasLastTarget bool
	BreakSlot     uint64
}

// CheckVote reports whether a vote for a block of this rank is allowed (SIGNER-VOTE-1).
func (s *State) CheckVote(rank types.Rank) Refusal {
	switch {
	case rank.Position.Unreviewed() <= s.LastVoteSlot:
		return SlotNotAboveLastVote
	case rank.JustifiedPosition.Unreviewed() < s.LockSlot:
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
	if refusal := s.CheckVote(block.Rank); refusal != Allowed {
		return false, refusal
	}
	checkpoint, isKnown := block.FindCheckpoint(s.LastVoteSlot, slotsPerCheckpoint)
	if !isKnown || !s.HasLastTarget || checkpoint != s.LastTarget {
		s.BreakSlot = s.LastVoteSlot
	}
	s.LastVoteSlot, s.LockSlot, s.LastRank = block.Rank.Position.Unreviewed(), block.Rank.JustifiedPosition.Unreviewed(), block.Rank
	s.LastTarget, s.HasLastTarget = block.FindCheckpoint(block.Rank.Position.Unreviewed(), slotsPerCheckpoint)
	s.addOpenVote(block)
	return block.Rank.JustifiedPosition.Unreviewed() >= s.BreakSlot, Allowed
}

// RecordBlock records a block signature and reports whether it is allowed (SIGNER-BLOCK-3). The
// caller must persist s.Record before it releases the signature.
func (s *State) RecordBlock(slot uint64) bool {
	if slot <= s.LastBlockSlot {
		return false
	}
	s.LastBlockSlot = slot
	return true
}
