package dashboard

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/internal/health"
)

type verdict struct {
	Level         level
	Title, Detail string
}

// upgradeView is a scheduled upgrade with the nodes that lack it.
type upgradeView struct {
	Version                     uint64
	Epoch                       string
	SurveyedCount, LackingCount int
	Members                     []upgradeRow
}

// upgradeRow is one member's nodes that lack the version.
type upgradeRow struct {
	MemberName string
	Nodes      health.Survey
}

// buildUpgradeView returns nil unless an upgrade is scheduled.
func buildUpgradeView(o *observation) *upgradeView {
	protocol := o.getProtocol()
	if !protocol.IsUpgradeScheduled() {
		return nil
	}
	lacking := o.survey.SelectLacking(protocol.ScheduledVersion)
	result := &upgradeView{Version: protocol.ScheduledVersion, Epoch: governance.FormatEpoch(o.network.Config, protocol.ScheduledEpoch),
		SurveyedCount: len(o.survey), LackingCount: len(lacking)}
	for _, member := range lacking.ListMembers() {
		nodes := slices.DeleteFunc(slices.Clone(lacking), func(node health.NodeVersion) bool { return node.Member != member })
		result.Members = append(result.Members, upgradeRow{formatMember(o.core, member), nodes})
	}
	return result
}

func (o *observation) isStalled() bool {
	return o.finalized != nil && o.getHealth().EvaluateFinality() == health.Stalled
}

// isQuorumAbsent reports whether the groups whose votes do not arrive could finalize by themselves.
func (o *observation) isQuorumAbsent() bool {
	return o.voting != nil && o.voting.AbsentStake > 0 && 3*o.voting.AbsentStake >= 2*o.voting.TotalStake
}

// getSearchWarning is empty unless the network may have finalized blocks that no polled node has.
func (o *observation) getSearchWarning() string {
	if o.head == nil || o.isIsolated(o.head) || o.isQuorumAbsent() {
		return "This may be out of date: the dashboard's nodes do not hear from most of the stake, which may have finalized later blocks."
	}
	return ""
}

// evaluateNetwork returns the most serious finding.
func evaluateNetwork(o *observation, v *view) verdict {
	const conflictTitle, conflictDetail = "Finalized roots conflict",
		"Nodes have finalized different chains. Stop booking payments, and follow the root mismatch runbook."
	switch {
	case v.ConflictCount > 0:
		return verdict{levelBad, conflictTitle, conflictDetail}
	case len(o.unresolvedNodes) > 0:
		names := strings.Join(slices.Sorted(maps.Keys(o.unresolvedNodes)), ", ")
		return verdict{levelBad, conflictTitle, fmt.Sprintf("%s These nodes can no longer be compared: %.240s.", conflictDetail, names)}
	case !slices.ContainsFunc(o.nodes, func(node nodeState) bool { return node.err == nil }):
		return verdict{levelBad, "No node answers", "The list of nodes below has each error."}
	case o.finalized == nil || o.head == nil:
		return verdict{levelBad, "No node is ready", "The network may be further than these nodes. The list below has each one's state."}
	}
	observed := o.getHealth()
	age := fmt.Sprintf("The finalized block is %s old.", o.formatSlots(observed.GetDelaySlots()))
	switch {
	case o.isIsolated(o.head):
		return verdict{levelBad, "Nodes are isolated",
			fmt.Sprintf("They reach only %.1f%% of the stake. "+
				"%s Either they are cut off and the network finalizes without them, or the other members' nodes are down. Check their peers with `doctor`.",
				health.GetPercent(o.head.ReachedStake, o.head.TotalStake), age)}
	case o.isStalled() && o.isQuorumAbsent():
		return verdict{levelBad, "Finality has stalled", o.describeAbsence() + age +
			" If these nodes are cut off, the network may finalize without them: compare with another member's node, then see the stall runbook."}
	case o.isStalled():
		return verdict{levelBad, "Finality has stalled", o.describeAbsence() + age + " Transfers wait until two thirds of the stake vote; see the stall runbook."}
	case v.DivergedCount > 0:
		return verdict{levelWarning, "Nodes have diverged",
			o.describeAbsence() + "Nodes reject a block that the network has certified; see the root mismatch runbook."}
	case observed.Voting.IsMarginLow():
		return verdict{levelWarning, "Finality is at risk", o.describeAbsence() + "Finality stalls below two thirds, so postpone restarts."}
	case len(observed.Voting.AbsentGroups) > 0:
		return verdict{levelWarning, "Groups are not voting", o.describeAbsence()}
	case observed.EvaluateFinality() == health.Late:
		return verdict{levelWarning, "Finality is late", o.describeAbsence() + age}
	case v.blockUse.isBacklogged:
		return verdict{levelWarning, "Blocks are full", "Transfers wait for later slots. If this lasts, the consortium can raise the block limit."}
	case v.OutdatedCount > 0 || v.Upgrade != nil && v.Upgrade.LackingCount > 0:
		return verdict{levelWarning, "Nodes need an upgrade",
			fmt.Sprintf("They lack protocol version %d; see the upgrade runbook.", o.getProtocol().GetRequiredVersion())}
	case v.UnreachableCount > 0:
		return verdict{levelWarning, "Nodes do not answer",
			fmt.Sprintf("%d of %d are unreachable. Finality continues, but their signers have less failover.", v.UnreachableCount, len(o.nodes))}
	case o.clockSlot < 0:
		return verdict{levelGood, "Waiting for genesis", "The chain starts in " + o.formatSlots(-o.clockSlot) + "."}
	case v.IsolatedCount+v.BehindCount > 0:
		return verdict{levelWarning, "Nodes do not follow the chain",
			fmt.Sprintf("%d of %d are isolated or behind. Check their peers with `doctor`.", v.IsolatedCount+v.BehindCount, len(o.nodes))}
	case o.finalized.FinalizedSlot == 0:
		return verdict{levelGood, "Starting", "The first finalized block is not due yet."}
	}
	return verdict{levelGood, "Finalizing", "No node reports a conflicting root."}
}

// describeAbsence names the members whose votes or blocks are missing. Unless it is empty, it ends with a space.
func (o *observation) describeAbsence() string {
	observed := o.getHealth()
	absentMembers, missingProposers := observed.Voting.ListAbsentMembers(), observed.ListMissingProposers()
	switch {
	case o.core != nil && len(absentMembers) > 0:
		return fmt.Sprintf("%.1f%% of the stake votes. Votes are missing from %s. ", observed.Voting.GetPercent(), health.FormatMembers(o.core, absentMembers...))
	case len(missingProposers) > 0:
		return fmt.Sprintf("No block came from %s. ", health.FormatMembers(o.core, missingProposers...))
	}
	return ""
}
