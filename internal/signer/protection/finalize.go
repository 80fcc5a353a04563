package protection

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// hasAncestor is false for a vote that is neither for the parent nor in RecentRoots, since nothing then shows the relation.
func (b *Block) hasAncestor(vote types.FinalizeVote) bool {
	root, isKnown := b.findRecentRoot(vote.Position.GetSlot())
	return vote.BlockRoot == b.ParentRoot || isKnown && root == vote.BlockRoot
}

func (s *State) addOpenVote(block *Block) {
	s.Open = slices.DeleteFunc(s.Open, func(vote types.FinalizeVote) bool { return !block.hasAncestor(vote) })
	s.Open = append(s.Open, types.FinalizeVote{Position: block.Rank.Position, BlockRoot: block.Root, SetsRoot: block.SetsRoot})
}

// RecordEarlyLock raises the lock to a certified block if that has the latest vote, and reports
// whether it did. The caller must persist s.Record before it releases the finalize vote.
func (s *State) RecordEarlyLock(certified BlockID) bool {
	isOpen := len(s.Open) > 0 && s.Open[len(s.Open)-1].BlockRoot == certified.Root
	if certified != s.LastVote || !certified.Position.IsAfter(s.LockPosition) || !isOpen {
		return false
	}
	s.LockPosition = certified.Position
	return true
}

// TakeLockedVote removes and returns the open vote at the lock's position, whose finalize vote is safe:
// no earlier vote contradicts it, because it is open, and no later one can, because of the lock.
func (s *State) TakeLockedVote() (types.FinalizeVote, bool) {
	index := slices.IndexFunc(s.Open, func(vote types.FinalizeVote) bool { return vote.Position == s.LockPosition })
	if index < 0 {
		return types.FinalizeVote{}, false
	}
	vote := s.Open[index]
	s.Open = slices.Delete(s.Open, index, index+1)
	return vote, true
}
