package dashboard

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/protocol/types"
)

// marginResolution is the last digit of a margin, in percentage points.
const marginResolution = 0.1

type stakeView struct {
	StakeByClient, StakeByMember []*stakeRow
	GroupCount                   int
	IsChangePending              bool
}

// stakeRow is the key groups of one client or one member.
type stakeRow struct {
	Name              string
	stake, totalStake uint64
	absentStake       uint64
	// hasVoting is false if absentStake is unknown.
	hasVoting                    bool
	isClient                     bool
	ProposedCount, AssignedCount int
}

// GetPercent returns the share of the active set's stake.
func (r *stakeRow) GetPercent() float64 { return health.GetPercent(r.stake, r.totalStake) }

// GetMargin returns the percentage points from the share up to one third.
func (r *stakeRow) GetMargin() float64 {
	return 100 * (float64(r.totalStake) - 3*float64(r.stake)) / (3 * float64(r.totalStake))
}

// FormatMargin rounds GetMargin to a tenth, and gives zero no sign.
func (r *stakeRow) FormatMargin() string {
	if r.isUnknownClient() {
		return missingValue
	}
	if math.Abs(r.GetMargin()) < marginResolution/2 {
		return "0.0"
	}
	return fmt.Sprintf("%+.1f", r.GetMargin())
}

// IsConcentrated is IsBlocking, except that three clients whose stakes differ only by a remainder are not.
func (r *stakeRow) IsConcentrated() bool {
	return r.IsBlocking() && !r.isUnknownClient() && (!r.isClient || r.GetMargin() <= -marginResolution/2)
}

// isUnknownClient reports whether the row's groups may run any number of clients.
func (r *stakeRow) isUnknownClient() bool { return r.isClient && r.Name == unknownClient }

// IsBlocking reports whether the rest of the set is not a quorum (SET-2).
func (r *stakeRow) IsBlocking() bool { return 3*r.stake > r.totalStake }

// FormatVotes returns the share of the row's stake that votes.
func (r *stakeRow) FormatVotes() string {
	if !r.hasVoting {
		return missingValue
	}
	return fmt.Sprintf("%.0f%%", math.Floor(health.GetPercent(r.stake-r.absentStake, r.stake)))
}

// HasAbsentGroup reports whether one of the row's groups does not vote.
func (r *stakeRow) HasAbsentGroup() bool { return r.absentStake > 0 }

func buildStakeView(o *observation, canonical branch) (v stakeView) {
	if o.core == nil || len(o.core.Sets.Active) == 0 {
		return v
	}
	sets := o.core.Sets
	v.GroupCount, v.IsChangePending = len(sets.Active), len(sets.Pending) > 0
	total, clients, members, rowsByGroup := &stakeRow{}, map[string]*stakeRow{}, map[uint64]*stakeRow{}, map[uint64][]*stakeRow{}
	getClientName := o.newClientLookup()
	for _, entry := range sets.Active {
		clientName := getClientName(entry)
		clients[clientName] = cmp.Or(clients[clientName], &stakeRow{Name: clientName, isClient: true})
		members[entry.Member] = cmp.Or(members[entry.Member], &stakeRow{Name: formatMember(o.core, entry.Member)})
		rowsByGroup[entry.GroupID] = []*stakeRow{total, clients[clientName], members[entry.Member]}
		isAbsent := o.voting != nil && o.voting.IsGroupAbsent(entry.GroupID)
		for _, row := range rowsByGroup[entry.GroupID] {
			row.stake += entry.Stake
			if isAbsent {
				row.absentStake += entry.Stake
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(clients)) {
		v.StakeByClient = append(v.StakeByClient, clients[name])
	}
	for _, member := range slices.Sorted(maps.Keys(members)) {
		v.StakeByMember = append(v.StakeByMember, members[member])
	}
	slices.SortStableFunc(v.StakeByMember, func(first, second *stakeRow) int { return cmp.Compare(second.stake, first.stake) })

	countProposals(o, canonical, rowsByGroup)
	for _, row := range slices.Concat(v.StakeByClient, v.StakeByMember) {
		row.totalStake, row.hasVoting = total.stake, o.voting != nil
	}
	return v
}

// countProposals counts a slot without an initial segment as missed, unless its proposer is unknown.
func countProposals(o *observation, canonical branch, rowsByGroup map[uint64][]*stakeRow) {
	firstSlot, endSlot := o.getCompleteSlots(canonical)
	var parent *block
	for slot := firstSlot; slot < endSlot; slot++ {
		known := canonical.blocksBySlot[slot]
		switch {
		case known != nil && known.first.Position.IsInitial():
			for _, row := range rowsByGroup[known.first.Proposer] {
				row.AssignedCount++
				row.ProposedCount++
			}
		case parent != nil && slot-parent.Position.GetSlot() <= uint64(len(parent.nextProposers)):
			for _, row := range rowsByGroup[parent.nextProposers[slot-parent.Position.GetSlot()-1]] {
				row.AssignedCount++
			}
		}
		if known != nil {
			parent = known.last
		}
	}
}

// newClientLookup prefers what a group's node reports to what the inventory says.
func (o *observation) newClientLookup() func(types.SetEntry) string {
	namesByNodeKey := map[types.EdKey]string{}
	for _, node := range o.nodes {
		if node.publicKey != (types.EdKey{}) {
			namesByNodeKey[node.publicKey] = node.ClientName
		}
	}
	return func(entry types.SetEntry) string {
		host := cmp.Or(o.inventory.HostsByGroupID[entry.GroupID], o.inventory.HostsByGroupKey[entry.PublicKey])
		return cmp.Or(namesByNodeKey[host.NodeKey], host.ClientName, unknownClient)
	}
}

// GetMemberColumns splits the members into two columns.
func (v stakeView) GetMemberColumns() [][]*stakeRow {
	return slices.Collect(slices.Chunk(v.StakeByMember, max((len(v.StakeByMember)+1)/2, 1)))
}
