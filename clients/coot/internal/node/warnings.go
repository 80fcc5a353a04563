package node

import (
	"maps"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The thresholds of NODE-WARN-1.
const (
	stallWarningSlots  = 16
	furtherMemberSlots = 4
	expiryWarningTime  = 30 * 24 * time.Hour
)

// warningState belongs to the task that calls logWarnings.
type warningState struct {
	absence, stall, expiry, upgrade repeatedWarning
	// absentMembers were named in the last warning about absent groups.
	absentMembers []string
}

// repeatedWarning is logged when its condition begins, and once an epoch while it lasts.
type repeatedWarning struct {
	isActive   bool
	loggedSlot int64
}

// takeDueWarning reports whether the warning is due.
func (w *repeatedWarning) takeDueWarning(isActive bool, slot, intervalSlots int64) bool {
	isDue := isActive && (!w.isActive || slot >= w.loggedSlot+intervalSlots || slot < w.loggedSlot)
	w.isActive = isActive
	if isDue {
		w.loggedSlot = slot
	}
	return isDue
}

// absence summarizes the groups that are not voting.
type absence struct {
	groupCounts map[uint64]int
	state.AbsentShare
}

func (n *core) summarizeAbsence(committee *state.Committee) absence {
	absent := n.votes.listAbsentGroups()
	summary := absence{map[uint64]int{}, committee.ComputeAbsentShare(absent)}
	for _, entry := range absent {
		summary.groupCounts[entry.Member]++
	}
	return summary
}

func getMemberName(head *state.State, member uint64) string {
	if member >= uint64(len(head.Members)) {
		return "" // The head has changed.
	}
	return strings.ToValidUTF8(types.GetName(head.Members[member].Name[:]), "\uFFFD")
}

// logWarnings runs once in each slot.
func (n *node) logWarnings() {
	view, network, warnings := n.core.chain.GetView(), n.core.network, &n.warnings
	head, isReady := view.HeadState, n.core.IsReady()
	slot, epochSlots := n.core.getClockSlot(), int64(network.SlotsPerEpoch)
	if warnings.upgrade.takeDueWarning(head.UpgradeVersion > types.HighestVersion, slot, epochSlots) {
		n.logger.Warn("an upgrade is scheduled to a protocol version that this program lacks",
			"version", head.UpgradeVersion, "epoch", network.GetEpoch(head.UpgradeSlot))
	}
	expiryTime := time.Unix(int64(min(n.identity.GetCredential().Credential.ExpiryTime, 1<<40)), 0).UTC()
	if warnings.expiry.takeDueWarning(isReady && expiryTime.Sub(n.core.clock.Now()) < expiryWarningTime, slot, epochSlots) {
		n.logger.Warn("the credential expires soon", "expiry_time", expiryTime)
	}

	summary := n.core.summarizeAbsence(head.Committee)
	var names []string
	intervalSlots := epochSlots
	for _, member := range slices.Sorted(maps.Keys(summary.groupCounts)) {
		names = append(names, getMemberName(head, member))
		if !slices.Contains(warnings.absentMembers, getMemberName(head, member)) {
			intervalSlots = min(epochSlots, furtherMemberSlots)
		}
	}
	attributes := []any{"members", strings.Join(names, ", "), "voting_stake_ratio", summary.GetVotingRatio()}
	if warnings.absence.takeDueWarning(isReady && len(names) > 0, slot, intervalSlots) {
		warnings.absentMembers = names
		n.logger.Warn("groups are not voting", attributes...)
	}
	isStalled := summary.PreventsQuorum() || int64(head.Justified.Position.GetSlot()) < slot-stallWarningSlots
	if warnings.stall.takeDueWarning(isReady && isStalled, slot, epochSlots) {
		n.logger.Warn("finality has stalled", append(attributes, "finalized_slot", view.Finalized.Header.GetSlot())...)
	}
}
