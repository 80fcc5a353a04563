package checker

import (
	"cmp"
	"sort"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxQueryLagMs is how long a node's queries may lag behind its event stream.
const maxQueryLagMs = 250

// finalityClaim is an observation in which a node calls a block finalized.
type finalityClaim struct {
	recording.Event
	// height is the block's on the finalized chain, or -1 if it is not on it.
	height int
}

// getFinalityClaims yields every finality claim, in order of time.
func (a *audit) getFinalityClaims(yield func(finalityClaim) bool) {
	for _, event := range a.Events {
		switch {
		case event.Kind == recording.KindFinalized, event.Kind == recording.KindCheckpoint, event.IsFinalized:
			if !yield(finalityClaim{event, getOr(a.heightOfRoot, event.Root, -1)}) {
				return
			}
		}
		if event.Kind == recording.KindProbe && event.State != recording.StateUnreachable {
			event.Slot, event.Root = event.FinalizedSlot, types.Root{}
			if !yield(finalityClaim{event, getOr(a.heightOfPosition, event.GetFinalizedPosition(), -1)}) {
				return
			}
		}
	}
}

func getOr[K comparable, V any](values map[K]V, key K, fallback V) V {
	if value, ok := values[key]; ok {
		return value
	}
	return fallback
}

// checkDurability checks P1: every block that any node ever called finalized is on one chain, no
// node with an intact disk goes back on one (FC-FINAL-3, NODE-STORE-2), and at the end every node has them all.
func (a *audit) checkDurability() {
	a.finalityTimes = newTimes(len(a.finalized))
	a.nodeClaims = make([][]nodeClaim, len(a.Manifest.Nodes))
	progress := finalityProgress{map[int][]finalityClaim{}, map[claimSource][]finalityClaim{}}
	var drained types.Position
	for claim := range a.getFinalityClaims {
		a.countObservation(P1)
		if claim.height < 0 || a.finalized[claim.height].header.Position.GetSlot() != claim.Slot {
			a.addViolation(P1, "%s reports slot=%d root=%s as finalized in a %s, which is not on the finalized chain",
				a.describeNode(claim.Node, claim.TimeMs), claim.Slot, claim.Root, claim.Kind)
			continue
		}
		a.finalityTimes[claim.height] = min(a.finalityTimes[claim.height], claim.TimeMs)
		if claim.TimeMs <= a.Manifest.DrainedMs {
			drained = types.MaxPosition(drained, a.finalized[claim.height].header.Position)
		}
		a.checkProgress(progress, claim)
	}
	propagateToAncestors(a.finalityTimes)
	for node, last := range a.getLastProbes() {
		if last.State == recording.StateReady && last.GetFinalizedPosition().IsBefore(drained) {
			a.addViolation(P1, "%s ends with finalized_slot=%d at position=%d, expected at least position=%d",
				a.describeNode(node, last.TimeMs), last.FinalizedSlot, last.GetFinalizedPosition(), drained)
		}
	}
	for _, fault := range a.Manifest.Faults {
		a.markExercised(P1, len(a.finalized) > 1 && a.finalityTimes[1] < fault.StartMs)
	}
}

// nodeClaim is the compact form of a claim about a node's latest finalized block.
type nodeClaim struct {
	// startMs is when the request was sent, or timeMs for an event.
	startMs, timeMs int64
	slot            uint64
	height          int
}

// claimSource identifies a sequence of claims that arrive in the order in which the node made them.
type claimSource struct {
	node    int
	isQuery bool
}

// finalityProgress holds the claims that exceeded all before them.
type finalityProgress struct {
	byNode map[int][]finalityClaim
	// bySource has only KindFinalized. An event stream may lag behind the node's answers, so each source is compared with itself.
	bySource map[claimSource][]finalityClaim
}

// checkProgress tests that a claim about a node's latest finalized block is not below the node's earlier claims.
func (a *audit) checkProgress(progress finalityProgress, claim finalityClaim) {
	isStatus := claim.Kind == recording.KindProbe && claim.Root == (types.Root{})
	if isStatus {
		progress.byNode[claim.Node] = a.checkRegression(progress.byNode[claim.Node], claim, claim.StartMs)
	}
	progress.byNode[claim.Node] = appendMaximum(progress.byNode[claim.Node], claim)
	if claim.Kind == recording.KindFinalized {
		source := claimSource{claim.Node, claim.StartMs != 0}
		maxima := a.checkRegression(progress.bySource[source], claim, claim.TimeMs)
		progress.bySource[source] = appendMaximum(maxima, claim)
	}
	if isStatus || claim.Kind == recording.KindFinalized {
		a.nodeClaims[claim.Node] = append(a.nodeClaims[claim.Node], nodeClaim{cmp.Or(claim.StartMs, claim.TimeMs), claim.TimeMs, claim.Slot, claim.height})
	}
}

// checkRegression compares claim with the highest of maxima that arrived before requestMs. It returns maxima, or nil if claim is lower.
func (a *audit) checkRegression(maxima []finalityClaim, claim finalityClaim, requestMs int64) []finalityClaim {
	count := sort.Search(len(maxima), func(index int) bool { return maxima[index].TimeMs+maxQueryLagMs >= requestMs })
	if count == 0 || claim.height >= maxima[count-1].height {
		return maxima
	}
	if previous := maxima[count-1]; !a.hasLostData(claim.Node, recording.ProcessNode, previous.TimeMs-a.slotMs, claim.TimeMs) {
		a.addViolation(P1, "%s has finalized_slot=%d, after it reported %d at time_ms=%d (FC-FINAL-3)",
			a.describeNode(claim.Node, claim.TimeMs), claim.Slot, previous.Slot, previous.TimeMs)
	}
	return nil
}

func appendMaximum(maxima []finalityClaim, claim finalityClaim) []finalityClaim {
	if len(maxima) == 0 || claim.height > maxima[len(maxima)-1].height {
		return append(maxima, claim)
	}
	return maxima
}

// getPrecedingClaim returns the node's last claim before a request, unless the node may have lost data between that claim and answerMs.
func (a *audit) getPrecedingClaim(node int, requestMs, answerMs int64) (nodeClaim, bool) {
	claims := a.nodeClaims[node]
	count := sort.Search(len(claims), func(index int) bool { return claims[index].timeMs+maxQueryLagMs >= requestMs })
	if count == 0 {
		return nodeClaim{}, false
	}
	return claims[count-1], !a.hasLostData(node, recording.ProcessNode, claims[count-1].startMs-a.slotMs, answerMs)
}

func newTimes(count int) []int64 {
	times := make([]int64, count)
	for index := range times {
		times[index] = never
	}
	return times
}

// propagateToAncestors lowers the time of each height to the earliest of its descendants.
func propagateToAncestors(times []int64) {
	for height := len(times) - 2; height >= 0; height-- {
		times[height] = min(times[height], times[height+1])
	}
}
