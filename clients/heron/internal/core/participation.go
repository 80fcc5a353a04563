package core

import (
	"math/bits"

	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Participation says who is not voting (GRID-ABSENT-1).
type Participation struct {
	// TotalStake and AbsentStake are those of the weaker set. AbsentGroups covers both sets.
	TotalStake, AbsentStake uint64
	AbsentGroups            []types.SetEntry
	// Members is the registry in which the groups' members are.
	Members []types.Member
}

// GetVotingRatio returns the share of the stake that is not absent.
func (p *Participation) GetVotingRatio() float64 {
	return 1 - float64(p.AbsentStake)/float64(p.TotalStake)
}

// CountAbsentByMember counts the absent groups of each member that has one.
func (p *Participation) CountAbsentByMember() map[uint64]int {
	counts := map[uint64]int{}
	for _, entry := range p.AbsentGroups {
		counts[entry.Member]++
	}
	return counts
}

// GetParticipation describes the head's active and pending sets.
func (v *VoteService) GetParticipation() *Participation {
	head := v.core.Chain.GetView().HeadState
	p := &Participation{Members: head.Core.Members}
	v.AccessPool(func(pool *grid.Pool) { p.AbsentGroups = pool.ListAbsentGroups(head.Committee) })
	p.AbsentStake, p.TotalStake = p.sumStakes(head.Core.Sets.Active)
	pendingAbsentStake, pendingTotalStake := p.sumStakes(head.Core.Sets.Pending)
	// The shares are compared by their 128-bit cross products.
	activeHigh, activeLow := bits.Mul64(p.AbsentStake, pendingTotalStake)
	pendingHigh, pendingLow := bits.Mul64(pendingAbsentStake, p.TotalStake)
	if pendingHigh > activeHigh || pendingHigh == activeHigh && pendingLow > activeLow {
		p.AbsentStake, p.TotalStake = pendingAbsentStake, pendingTotalStake
	}
	return p
}

func (p *Participation) sumStakes(set []types.SetEntry) (absentStake, totalStake uint64) {
	for _, entry := range set {
		totalStake += entry.Stake
		if _, isAbsent := state.FindEntry(p.AbsentGroups, entry.GroupID); isAbsent {
			absentStake += entry.Stake
		}
	}
	return absentStake, totalStake
}
