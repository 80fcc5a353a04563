package protection

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// hasAncestor is false for a vote that is older than RecentRoots, since nothing then shows the relation.
func (b *Block) hasAncestor(vote types.FinalizeVote) bool {
	return b.Rank.Position.Unreviewed()-vote.Position.Unreviewed() <= types.RecentRootCount && b.RecentRoots[vote.Position.Unreviewed()%types.RecentRootCount] == vote.BlockRoot
}

func (s *State) addOpenVote(block *Block) {
	s.Open = slices.DeleteFunc(s.Open, func(vote types.FinalizeVote) bool { return !block.hasAncestor(vote) })
	s.Open = append(s.Open, types.FinalizeVote{Position: block.Rank.Position, BlockRoot: block.Root, SetsRoot: block.SetsRoot})
}

// RecordEarlyLock raises the lock to a certified block if that has the latest vote, and reports
// whether it did. The caller must persist s.Record before it releases the finalize vote.
func (s *State) RecordEarlyLock(slot uint64, blockRoot types.Root) bool {
	if slot != s.LastVoteSlot || slot <= s.LockSlot || len(s.Open) == 0 {
		return false
	}
	latest := s.Open[len(s.Open)-1]
	if latest.Position.Unreviewed() != slot || latest.BlockRoot != blockRoot {
		return false
	}
	s.LockSlot = slot
	return true
}

// TakeLockedVote removes and returns the open vote at the lock's slot, whose finalize vote is safe:
// no earlier vote contradicts it, because it is open, and no later one can, because of the lock.
func (s *State) TakeLockedVote() (types.FinalizeVote, bool) {
	index := slices.IndexFunc(s.Open, func(vote types.FinalizeVote) bool { return vote.Position.Unreviewed() == s.LockSlot })
	if index < 0 {
		return types.FinalizeVote{}, false
	}
	vote := s.Open[index]
	s.Open = slices.Delete(s.Open, index, index+1)
	return vote, true
}
