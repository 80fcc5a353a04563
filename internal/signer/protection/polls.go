package protection

import (
	"cmp"

	"puddlewick.example/puddlewick/protocol/types"
)

// CompareAttempts orders attempts as spec/polls.md does. All parents of earlier slots are equal, since their children
// compete for the slot's first vote.
func CompareAttempts(a, b types.Attempt) int {
	getParentOrder := func(attempt types.Attempt) uint64 {
		if attempt.Parent.Position.GetSlot() < attempt.Slot {
			return 0
		}
		return attempt.Parent.Position.GetOrder()
	}
	return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(getParentOrder(a), getParentOrder(b)),
		cmp.Compare(a.Round, b.Round), cmp.Compare(a.View, b.View), cmp.Compare(a.GroupID, b.GroupID))
}

// IsAllowedByAnswer reports whether the signer of answer has voted for the block with this rank, root and parent, or
// its vote and its lock still let it (POLL-SELECT-1).
func IsAllowedByAnswer(answer types.Answer, rank types.Rank, root, parentRoot types.Root) bool {
	isNextVote := answer.Vote.Position.GetSlot() < rank.Position.GetSlot() || answer.Vote.Root == parentRoot
	return answer.Vote.Root == root || isNextVote && !rank.JustifiedPosition.IsBefore(answer.LockPosition)
}
