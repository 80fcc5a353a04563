package dashboard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

// participationSlots is the number of complete slots whose certificates count.
const participationSlots = 16

type stakeView struct {
	StakeByClient, StakeByMember []*stakeRow
	Participation                figure
	GroupCount                   int
	IsChangePending              bool
}

// stakeRow is the key groups of one client or one member.
type stakeRow struct {
	Name              string
	stake, totalStake uint64
	// votedPercent sums, over the certificates, the percentage of this row's stake that signed.
	votedPercent                 float64
	certificateCount             int
	ProposedCount, AssignedCount int
}

// GetPercent returns the share of the active set's stake.
func (r *stakeRow) GetPercent() float64 { return getPercent(r.stake, r.totalStake) }

// GetMargin returns the percentage points from the share up to one third.
func (r *stakeRow) GetMargin() float64 {
	return 100 * (float64(r.totalStake) - 3*float64(r.stake)) / (3 * float64(r.totalStake))
}

// IsBlocking reports whether the rest of the set is not a quorum (SET-2).
func (r *stakeRow) IsBlocking() bool { return 3*r.stake > r.totalStake }

// FormatVotes returns the mean share of the row's stake in the recent certificates.
func (r *stakeRow) FormatVotes() string {
	if r.certificateCount == 0 {
		return missingValue
	}
	return fmt.Sprintf("%.0f%%", r.votedPercent/float64(r.certificateCount))
}

// IsMissingBlocks reports whether under half of the row's slots have a block.
func (r *stakeRow) IsMissingBlocks() bool { return 2*r.ProposedCount < r.AssignedCount }

func buildStakeView(o *observation, canonical branch) stakeView {
	v := stakeView{Participation: figure{ID: "participation", Label: "Participation", Value: missingValue}}
	if o.core == nil || len(o.core.Sets.Active) == 0 {
		return v
	}
	sets := o.core.Sets
	v.GroupCount, v.IsChangePending = len(sets.Active), len(sets.Pending) > 0
	total, clients, members, rowsByGroup := &stakeRow{}, map[string]*stakeRow{}, map[uint64]*stakeRow{}, map[uint64][]*stakeRow{}
	getClientName := o.newClientLookup()
	for _, entry := range sets.Active {
		clientName := getClientName(entry)
		clients[clientName] = cmp.Or(clients[clientName], &stakeRow{Name: clientName})
		members[entry.Member] = cmp.Or(members[entry.Member], &stakeRow{Name: getMemberName(o.core, entry.Member)})
		rowsByGroup[entry.GroupID] = []*stakeRow{total, clients[clientName], members[entry.Member]}
		for _, row := range rowsByGroup[entry.GroupID] {
			row.stake += entry.Stake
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
	certificateCount := countVotes(o, canonical, rowsByGroup)
	for _, row := range slices.Concat(v.StakeByClient, v.StakeByMember, []*stakeRow{total}) {
		row.totalStake, row.certificateCount = total.stake, certificateCount
	}
	v.Participation.Value, v.Participation.Detail = total.FormatVotes(), fmt.Sprintf("last certificate for slot %d", o.core.Justified.Slot)
	if certificateCount > 0 {
		v.Participation.Unit, v.Participation.Detail = "of stake", "mean of "+formatQuantity(certificateCount, "certificate")
	}
	if o.isStalled() {
		v.Participation.Level = levelBad
	}
	return v
}

// countProposals covers the slots since the sets last changed, because earlier ones had other proposers (SET-3).
func countProposals(o *observation, canonical branch, rowsByGroup map[uint64][]*stakeRow) {
	firstSlot, endSlot := o.getCompleteSlots(canonical)
	setsRoot := ssz.HashTreeRoot(&o.core.Sets)
	for slot, known := range canonical.blocksBySlot {
		if known.SetsRoot != setsRoot {
			firstSlot = max(firstSlot, slot+1)
		}
	}
	for slot := firstSlot; slot < endSlot; slot++ {
		known, proposer := canonical.blocksBySlot[slot], o.network.GetChain().GetProposer(o.core, slot)
		if known != nil {
			proposer = known.Proposer
		}
		for _, row := range rowsByGroup[proposer] {
			if row.AssignedCount++; known != nil {
				row.ProposedCount++
			}
		}
	}
}

// countVotes covers the recent certificates of the current sets, and returns their number.
func countVotes(o *observation, canonical branch, rowsByGroup map[uint64][]*stakeRow) (certificateCount int) {
	_, endSlot := o.getCompleteSlots(canonical)
	setsRoot, committee := ssz.HashTreeRoot(&o.core.Sets), consensus.GetCommittee(o.core.Sets)
	for slot, known := range canonical.blocksBySlot {
		for _, certificate := range known.certificates {
			if slot+participationSlots < endSlot || certificate.Data.SetsRoot != setsRoot || transition.CheckCertificateBits(committee, certificate) != nil {
				continue
			}
			certificateCount++
			signers := consensus.GetSigners(committee, certificate.Commit, certificate.Plain)
			for _, entry := range o.core.Sets.Active {
				for _, row := range rowsByGroup[entry.GroupID] {
					if signers[entry.GroupID] {
						row.votedPercent += getPercent(entry.Stake, row.stake)
					}
				}
			}
		}
	}
	return certificateCount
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

func getMemberName(core *types.StateCore, member uint64) string {
	if member >= uint64(len(core.Members)) {
		return fmt.Sprint(member)
	}
	return fmt.Sprintf("%d · %s", member, genesis.DecodeName(core.Members[member].Name))
}

// GetMemberColumns splits the members into two columns.
func (v stakeView) GetMemberColumns() [][]*stakeRow {
	return slices.Collect(slices.Chunk(v.StakeByMember, max((len(v.StakeByMember)+1)/2, 1)))
}
