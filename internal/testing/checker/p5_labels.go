package checker

import (
	"cmp"
	"net/http"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// checkFinalityLabels checks P5 in two independent ways. By the signature logs, a quorum had signed a
// proof before any node called a block finalized. By the faults, no block made during a stall is
// called finalized before the stall ends.
func (a *audit) checkFinalityLabels() {
	a.findProofTimes()
	a.stalls = a.findStalls()
	for claim := range a.getFinalityClaims {
		a.checkFinalityLabel(claim.Node, claim.TimeMs, claim.Slot, claim.height)
	}
	for _, stall := range a.stalls {
		for _, event := range a.Events {
			a.markExercised(P5, event.HeadStatus == http.StatusOK && event.TimeMs < stall.toMs && a.config.SlotStartMs(event.Slot) > stall.fromMs)
		}
	}
}

// checkFinalityLabel tests that a node was entitled at timeMs to call a block finalized. height is -1 off the finalized chain.
func (a *audit) checkFinalityLabel(node int, timeMs int64, slot uint64, height int) {
	a.countObservation(P5)
	if height > 0 && a.proofTimes[height] > timeMs {
		a.addViolation(P5, "%s calls slot=%d finalized before two thirds of the stake had signed a proof for it", a.describeNode(node, timeMs), slot)
		return
	}
	for _, stall := range a.stalls {
		// The times of a declared fault are too rough for this test.
		if !a.Manifest.IsExternal && timeMs < stall.toMs && a.config.SlotStartMs(slot) > stall.fromMs+a.slotMs {
			a.addViolation(P5, "%s calls slot=%d finalized, although more than a third of the stake has been unreachable since time_ms=%d",
				a.describeNode(node, timeMs), slot, stall.fromMs)
		}
	}
}

// findProofTimes fills proofTimes from the logged commit votes.
func (a *audit) findProofTimes() {
	a.proofTimes = newTimes(len(a.finalized))
	nodes := a.getGroupNodes()
	for vote, signatures := range a.votes {
		if !vote.Commit {
			continue
		}
		// The source can be a descendant of the last block that any node was seen to finalize.
		height, ok := a.heightOfRoot[vote.Data.Source.Root]
		if !ok {
			last := a.finalized[len(a.finalized)-1]
			height = len(a.finalized) - 1
			if a.getAncestor(vote.Data.Source.Root, last.header.Position) != last.root {
				continue
			}
		}
		sets, ok := a.setsByRoot[vote.Data.SetsRoot]
		if !ok {
			// An unfinalized block changed the sets. Its quorums still hold two thirds of the newest finalized set.
			sets = a.setsByRoot[a.finalized[height].header.SetsRoot]
			if len(sets.Pending) > 0 {
				sets.Active, sets.Pending = sets.Pending, nil
			}
		}
		getTime := func(signature *recording.Signature) int64 {
			return a.getSigningTime(nodes[signature.GroupID], signature).fromMs
		}
		a.proofTimes[height] = min(a.proofTimes[height], findQuorumTime(signatures, sets, getTime))
	}
	propagateToAncestors(a.proofTimes)
}

// findQuorumTime sorts signatures by time, and returns when their groups first were a quorum, or never.
func findQuorumTime(signatures []*recording.Signature, sets types.Sets, getTime func(*recording.Signature) int64) int64 {
	slices.SortFunc(signatures, func(x, y *recording.Signature) int { return cmp.Compare(getTime(x), getTime(y)) })
	count := sort.Search(len(signatures), func(last int) bool {
		signers := consensus.Signers{}
		for _, signature := range signatures[:last+1] {
			signers[signature.GroupID] = true
		}
		return signers.AreQuorum(sets)
	})
	if count == len(signatures) {
		return never
	}
	return getTime(signatures[count])
}
