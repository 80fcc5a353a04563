package checker

import (
	"sort"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/types"
)

// eventGraceMs is how long a node's queries may lag behind its event stream.
const eventGraceMs = 250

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
			if !yield(finalityClaim{event, getOr(a.heightOfSlot, event.Slot, -1)}) {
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
	rises := make([][]finalityClaim, len(a.Manifest.Nodes))
	var drainedSlot uint64
	for claim := range a.getFinalityClaims {
		a.count(P1)
		if claim.height < 0 || a.finalized[claim.height].header.Slot != claim.Slot {
			a.fail(P1, "%s reports slot=%d root=%s as finalized in a %s, which is not on the finalized chain", a.describe(claim.Node, claim.TimeMs), claim.Slot, claim.Root, claim.Kind)
			continue
		}
		a.finalityTimes[claim.height] = min(a.finalityTimes[claim.height], claim.TimeMs)
		if claim.TimeMs <= a.Manifest.DrainedMs {
			drainedSlot = max(drainedSlot, claim.Slot)
		}
		rises[claim.Node] = a.checkProgress(rises[claim.Node], claim)
	}
	propagateToAncestors(a.finalityTimes)
	for node, last := range a.getLastProbes() {
		if last.State == recording.StateReady && last.FinalizedSlot < drainedSlot {
			a.fail(P1, "%s ends with finalized_slot=%d, expected at least %d", a.describe(node, last.TimeMs), last.FinalizedSlot, drainedSlot)
		}
	}
	for _, fault := range a.Manifest.Faults {
		a.markExercised(P1, len(a.finalized) > 1 && a.finalityTimes[1] < fault.StartMs)
	}
}

// checkProgress compares a probe's finalized slot with the highest claim that its node had made
// before the probe was sent. rises has the node's claims that exceeded all before them, and is returned with claim's effect.
func (a *audit) checkProgress(rises []finalityClaim, claim finalityClaim) []finalityClaim {
	if claim.Kind == recording.KindProbe && claim.Root == (types.Root{}) {
		count := sort.Search(len(rises), func(index int) bool { return rises[index].TimeMs+eventGraceMs >= claim.StartMs })
		if count > 0 && claim.height < rises[count-1].height {
			if previous := rises[count-1]; !a.hasLostData(claim.Node, recording.ProcessNode, previous.TimeMs-a.slotMs, claim.TimeMs) {
				a.fail(P1, "%s has finalized_slot=%d, after it reported %d at time_ms=%d (FC-FINAL-3)", a.describe(claim.Node, claim.TimeMs), claim.Slot, previous.Slot, previous.TimeMs)
			}
			rises = nil
		}
	}
	if len(rises) == 0 || claim.height > rises[len(rises)-1].height {
		rises = append(rises, claim)
	}
	return rises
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
