package health

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// MaxEmptySlots is the longest normal gap between blocks. With 30% of the proposers down, a gap of 8 has a probability of 0.007%.
	MaxEmptySlots = 8
	// maxTimelyDelaySlots is the age that version 2's finalized block reaches after one missed slot.
	maxTimelyDelaySlots = 2
	// maxCertificateAgeSlots is the threshold at which a node logs a stall (NODE-WARN-1).
	maxCertificateAgeSlots = 16
)

// Finality is the progress of the finalized block.
type Finality int

const (
	// Timely is the normal delay of the protocol version.
	Timely Finality = iota
	// Late means that version 2's blocks are missing, or are not finalized within their slots.
	Late
	// Stalled means that epoch finality has stopped too.
	Stalled
	// Unknown means that the finalized block is not recent, and no node is ready to show whether that is normal.
	Unknown
)

// Observation is a network's progress at one time.
type Observation struct {
	Chain         consensus.Chain
	ClockSlot     int64
	FinalizedSlot uint64
	// Head is the head state, or nil if no node is ready.
	Head   *types.StateCore
	Voting Voting
}

// GetMaxFinalityDelaySlots returns the age of the finalized block above which finality has stalled.
func GetMaxFinalityDelaySlots(config types.Config) int64 {
	return int64(2*config.SlotsPerCheckpoint + MaxEmptySlots)
}

// GetDelaySlots returns the age of the finalized block.
func (o Observation) GetDelaySlots() int64 { return max(o.ClockSlot-int64(o.FinalizedSlot), 0) }

// EvaluateFinality reports a stall as soon as the votes show it, which is long before the finalized block's age does.
func (o Observation) EvaluateFinality() Finality {
	switch {
	case !o.Voting.HasQuorum() || o.GetDelaySlots() > GetMaxFinalityDelaySlots(o.Chain.Config):
		return Stalled
	case o.GetDelaySlots() <= maxTimelyDelaySlots:
		return Timely
	case o.Head == nil:
		return Unknown
	case o.ClockSlot-int64(o.Head.Justified.Position.GetSlot()) > maxCertificateAgeSlots:
		return Stalled
	case o.Head.GetVersion(uint64(o.ClockSlot)-maxTimelyDelaySlots) >= types.Version2:
		return Late
	}
	return Timely
}

// ListMissingProposers returns the members that were to propose in the complete slots after the
// head, as far as MaxEmptySlots. Without blocks there are no votes, so only this names anyone then.
func (o Observation) ListMissingProposers() (members []uint64) {
	if o.Head == nil {
		return nil
	}
	for slot := o.Head.Position.GetSlot() + 1; int64(slot) < o.ClockSlot && slot <= o.Head.Position.GetSlot()+MaxEmptySlots; slot++ {
		index, isActive := consensus.FindEntry(o.Head.Sets.Active, o.Chain.GetProposer(o.Head, slot))
		if isActive && !slices.Contains(members, o.Head.Sets.Active[index].Member) {
			members = append(members, o.Head.Sets.Active[index].Member)
		}
	}
	return members
}
