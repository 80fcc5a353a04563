package checker

import (
	"slices"
	"sort"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// checkFinalizeVotes tests what a finalize vote asserts: the group voted for that block, and never
// votes against it. logged is one group's log in its order, and checked is the part of it that no
// fault excuses, in the order of their positions.
func (a *audit) checkFinalizeVotes(node int, logged, checked []*recording.Signature) {
	logIndices, votedRoots := map[*recording.Signature]int{}, map[types.Root]bool{}
	for index, signature := range logged {
		logIndices[signature] = index
		if signature.IsBlockVote() {
			votedRoots[signature.Vote.Data.BlockRoot] = true
		}
	}
	blockVotes := slices.DeleteFunc(slices.Clone(checked), func(signature *recording.Signature) bool { return !signature.IsBlockVote() })
	for _, finalize := range checked {
		if !finalize.IsFinalizeVote() || !a.checkFinalizeTarget(node, finalize, votedRoots) {
			continue
		}
		firstIndex := sort.Search(len(blockVotes), func(index int) bool { return blockVotes[index].GetPosition().IsAfter(finalize.GetPosition()) })
		for _, vote := range blockVotes[firstIndex:] {
			if !vote.Vote.Data.Source.Position.IsBefore(finalize.GetPosition()) {
				break // checkConsecutiveVotes tests that the source does not decrease again.
			}
			a.checkVoteBelowFinalize(node, finalize, vote, logIndices[vote] > logIndices[finalize])
		}
	}
}

// checkFinalizeTarget reports whether the finalize vote is for a block that may have one.
func (a *audit) checkFinalizeTarget(node int, finalize *recording.Signature, votedRoots map[types.Root]bool) bool {
	root := finalize.Vote.Data.BlockRoot
	// The last version 1 block can get a finalize vote once a version 2 block exists, which may be a slot early.
	latestSlot := max(finalize.GetSlot(), uint64(max(a.config.SlotAt(a.getSigningTime(node, finalize).toMs)+1, 0)))
	// A signer that has had a false Certified from its required clients takes the chain to be at version 2 from then on.
	isFalseCertifiedAgreed := a.hasRequiredLyingClients(node, interval{0, a.getSigningTime(node, finalize).toMs})
	switch {
	case *finalize.Vote != types.NewFinalizeVote(a.signedHeaders[root]).Encode():
		a.addViolation(P3, "group=%d signed %+v, expected the finalize vote of a signed block (STF-VOTE-1)", finalize.GroupID, *finalize.Vote)
	case !votedRoots[root]:
		a.addViolation(P3, "group=%d signed a finalize vote for slot=%d root=%s without a block vote for it (SIGNER-FINALIZE-1)",
			finalize.GroupID, finalize.GetSlot(), root)
	case a.getVersion(latestSlot) < types.Version2 && !isFalseCertifiedAgreed:
		a.addViolation(P3, "group=%d signed a finalize vote for slot=%d in version 1 (SIGNER-FINALIZE-1)", finalize.GroupID, finalize.GetSlot())
	default:
		return true
	}
	return false
}

// checkVoteBelowFinalize tests a block vote whose position is above the finalize vote's and whose source is below it.
func (a *audit) checkVoteBelowFinalize(node int, finalize, vote *recording.Signature, isSignedLater bool) {
	if a.hasLostData(node, recording.ProcessSigner, a.getSigningTime(node, finalize).fromMs, a.getSigningTime(node, vote).toMs) {
		return
	}
	if isSignedLater {
		a.addViolation(P3, "group=%d voted in slot=%d with source.slot=%d after its finalize vote for slot=%d (SIGNER-LOCK-1)",
			vote.GroupID, vote.GetSlot(), vote.Vote.Data.Source.Position.GetSlot(), finalize.GetSlot())
	} else if a.getAncestor(vote.Vote.Data.BlockRoot, finalize.GetPosition()) != finalize.Vote.Data.BlockRoot {
		a.addViolation(P3, "group=%d signed a finalize vote for slot=%d after its vote in slot=%d for another branch (SIGNER-FINALIZE-1)",
			vote.GroupID, finalize.GetSlot(), vote.GetSlot())
	}
}
