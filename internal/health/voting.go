// Package health evaluates what nodes report about the whole network: who votes, whether finality
// advances, and who lacks a protocol version. `doctor`, `governance status` and the dashboard share
// it, and deploy/prometheus/alerts.yaml has the same thresholds.
package health

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Voting is one node's observation of who votes (GRID-ABSENT-1). In the zero value nobody is absent.
type Voting sdk.Participation

// GetPercent returns the share of the active stake that votes.
func (v Voting) GetPercent() float64 { return 100 - GetPercent(v.AbsentStake, v.TotalStake) }

// GetMarginPercent returns the share of the active stake that can still fail before finality stalls.
func (v Voting) GetMarginPercent() float64 {
	return 100 * (float64(v.TotalStake) - 3*float64(v.AbsentStake)) / (3 * float64(max(v.TotalStake, 1)))
}

// HasQuorum reports whether two thirds of the active stake vote.
func (v Voting) HasQuorum() bool { return 3*v.AbsentStake <= v.TotalStake }

// IsMarginLow reports whether more than half of the third that may be absent is.
func (v Voting) IsMarginLow() bool { return 6*v.AbsentStake > v.TotalStake }

// IsGroupAbsent reports whether a key group does not vote.
func (v Voting) IsGroupAbsent(groupID uint64) bool {
	return slices.ContainsFunc(v.AbsentGroups, func(group sdk.AbsentGroup) bool { return group.GroupID == groupID })
}

// ListAbsentMembers returns the members that have an absent group, by descending absent stake.
func (v Voting) ListAbsentMembers() []uint64 {
	stakeByMember := map[uint64]uint64{}
	for _, group := range v.AbsentGroups {
		stakeByMember[group.Member] += group.Stake
	}
	return slices.SortedFunc(maps.Keys(stakeByMember), func(first, second uint64) int {
		return cmp.Or(cmp.Compare(stakeByMember[second], stakeByMember[first]), cmp.Compare(first, second))
	})
}

// FormatMembers returns the members' names in quotes, because a name may hold any bytes.
func FormatMembers(core *types.StateCore, members ...uint64) string {
	names := make([]string, len(members))
	for index, member := range members {
		names[index] = strconv.Quote(governance.GetMemberName(core, member))
	}
	return strings.Join(names, ", ")
}

// GetPercent returns 0 if total is 0.
func GetPercent(part, total uint64) float64 { return 100 * float64(part) / float64(max(total, 1)) }
