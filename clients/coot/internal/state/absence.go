package state

import (
	"math/bits"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// AbsentShare is the stake of one set that is not voting, and the set's whole stake.
type AbsentShare struct{ AbsentStake, TotalStake uint64 }

// ComputeAbsentShare returns the share of the weaker set (GRID-ABSENT-1). absent must be in ascending order of group id.
func (c *Committee) ComputeAbsentShare(absent []types.SetEntry) AbsentShare {
	sumStakes := func(set []types.SetEntry) (share AbsentShare) {
		for _, entry := range set {
			share.TotalStake += entry.Stake
			if _, isAbsent := FindEntry(absent, entry.GroupID); isAbsent {
				share.AbsentStake += entry.Stake
			}
		}
		return share
	}
	active, pending := sumStakes(c.Active), sumStakes(c.Pending)
	activeHigh, activeLow := bits.Mul64(active.AbsentStake, pending.TotalStake)
	pendingHigh, pendingLow := bits.Mul64(pending.AbsentStake, active.TotalStake)
	if pendingHigh > activeHigh || pendingHigh == activeHigh && pendingLow > activeLow {
		return pending
	}
	return active
}

// GetVotingRatio returns the share of the stake that is not absent.
func (s AbsentShare) GetVotingRatio() float64 {
	return float64(s.TotalStake-s.AbsentStake) / float64(s.TotalStake)
}

// PreventsQuorum reports whether the stake that is not absent is below two thirds.
func (s AbsentShare) PreventsQuorum() bool {
	return !isTwoThirds(s.TotalStake-s.AbsentStake, s.TotalStake)
}
