package doctor

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

func checkFinality(observed observation) Finding {
	message := fmt.Sprintf("the finalized block is at slot %d, %d slots ago", observed.FinalizedSlot, observed.GetDelaySlots())
	finality := observed.EvaluateFinality()
	if finality == health.Timely {
		return newFinding("finality", Passed, "", "%s", message)
	}
	if proposers := observed.ListMissingProposers(); len(proposers) > 0 {
		message += "; no block came from " + health.FormatMembers(observed.core, proposers...)
	}
	const syncAdvice = "The node is not ready, so the network may be further. See the sync check."
	switch {
	case finality == health.Unknown:
		return newFinding("finality", Warning, syncAdvice, "%s", message)
	case observed.Head == nil:
		return newFinding("finality", Failure, syncAdvice, "%s", message)
	case finality == health.Late:
		return newFinding("finality", Warning,
			"Transfers take longer than a slot. If that lasts, check the votes, the clocks and the links between the sites.", "late: %s", message)
	}
	return newFinding("finality", Failure, "Follow the stall runbook. Transfers wait until two thirds of the stake vote.", "stalled: %s%s",
		message, describePendingSet(observed.core))
}

// describePendingSet names the members whose new groups a certificate may need. It is empty if no set is pending.
func describePendingSet(core *types.StateCore) string {
	if len(core.Sets.Pending) == 0 {
		return ""
	}
	var members []uint64
	for _, entry := range core.Sets.Pending {
		if _, isActive := consensus.FindEntry(core.Sets.Active, entry.GroupID); !isActive && !slices.Contains(members, entry.Member) {
			members = append(members, entry.Member)
		}
	}
	description := "; finality also needs two thirds of the pending set"
	if len(members) > 0 {
		description += ", which adds groups of " + health.FormatMembers(core, members...)
	}
	return description
}

func checkVotes(observed observation) Finding {
	voting := observed.Voting
	if observed.votingErr != nil {
		return newFinding("votes", Warning, "Run this command again, or install a newer client.", "the node does not report who votes: %v", observed.votingErr)
	}
	if len(voting.AbsentGroups) == 0 {
		if observed.EvaluateFinality() == health.Stalled {
			return newFinding("votes", Warning, "Without a recent block there is nothing to vote for. Check the signers' logs.",
				"no group is known to be absent, although finality has stalled")
		}
		return newFinding("votes", Passed, "", "none of the %d groups is absent", len(consensus.GetCommittee(observed.core.Sets)))
	}
	absentMembers := voting.ListAbsentMembers()
	margin := fmt.Sprintf("%.1f points above two thirds", voting.GetMarginPercent())
	severity, advice := Warning, "Tell those members to check their signers."
	switch {
	case !voting.HasQuorum():
		severity, margin = Failure, "less than two thirds"
	case voting.IsMarginLow():
		margin = "only " + margin
		advice += " Postpone restarts: over half of the margin is lost."
	}
	if slices.Contains(absentMembers, observed.node.Member) {
		severity, advice = Failure, fmt.Sprintf("Your own groups %v are among them. Run `puddlewick doctor` in their signers' directories.",
			listOwnAbsentGroups(observed))
	}
	return newFinding("votes", severity, advice, "%.1f%% of the stake votes, %s; %d of %d groups are absent, of %s",
		voting.GetPercent(), margin, len(voting.AbsentGroups), len(consensus.GetCommittee(observed.core.Sets)), health.FormatMembers(observed.core, absentMembers...))
}

func listOwnAbsentGroups(observed observation) (groupIDs []uint64) {
	for _, group := range observed.Voting.AbsentGroups {
		if group.Member == observed.node.Member {
			groupIDs = append(groupIDs, group.GroupID)
		}
	}
	return groupIDs
}

func checkProtocol(observed observation) Finding {
	protocol := health.GetProtocol(observed.Chain.Config, observed.core, observed.ClockSlot)
	message := fmt.Sprintf("version %d; no upgrade is scheduled", protocol.Version)
	if protocol.IsUpgradeScheduled() {
		message = fmt.Sprintf("version %d; version %d is scheduled for %s",
			protocol.Version, protocol.ScheduledVersion, governance.FormatEpoch(observed.Chain.Config, protocol.ScheduledEpoch))
	}
	if observed.node.HighestVersion < protocol.GetRequiredVersion() {
		return newFinding("protocol", Failure, "Install a newer client and signer, and restart them.", "%s; this node implements only version %d",
			message, observed.node.HighestVersion)
	}
	if protocol.Version == types.Version1 && !observed.Chain.Config.IsDevelopment {
		return newFinding("protocol", Failure, "Have the consortium schedule an upgrade, and rotate any such key until then.",
			"%s; in version 1 a faulty proposer can spend from an account with a small-order key", message)
	}
	lacking := observed.peers.SelectLacking(protocol.GetRequiredVersion())
	if len(lacking) > 0 {
		return newFinding("protocol", Warning, "Tell those members; `puddlewick governance status` lists the nodes.", "%s; %d of %d peers lack version %d, of %s",
			message, len(lacking), len(observed.peers), protocol.GetRequiredVersion(), health.FormatMembers(observed.core, lacking.ListMembers()...))
	}
	return newFinding("protocol", Passed, "", "%s", message)
}

func getClientName(node health.NodeVersion) string {
	name, _, _ := strings.Cut(node.Client, "/")
	return name
}

// checkConcentration takes the peers as a sample of the network, because the chain does not record clients.
func checkConcentration(peers health.Survey) Finding {
	countByClient := map[string]int{}
	for _, peer := range peers {
		countByClient[getClientName(peer)]++
	}
	var shares []string
	highestCount := 0
	for _, name := range slices.Sorted(maps.Keys(countByClient)) {
		shares = append(shares, fmt.Sprintf("%d %q", countByClient[name], name))
		highestCount = max(highestCount, countByClient[name])
	}
	if 3*highestCount > 2*len(peers) {
		return newFinding("clients", Warning, "Run all three clients in similar numbers, so that a bug in one stops nothing.",
			"one client runs over two thirds of the peers: %s", strings.Join(shares, ", "))
	}
	return newFinding("clients", Passed, "", "the peers run %s", strings.Join(shares, ", "))
}

// checkMemberClients counts a member's clients in its contributions and among the observed nodes.
// It matches a contribution by name, because the member's key may have been rotated.
func checkMemberClients(observed observation, contributions []*genesis.Contribution) Finding {
	const check = "member clients"
	clientsByName := map[string][]string{}
	for _, contribution := range contributions {
		clientsByName[contribution.Name] = append(clientsByName[contribution.Name], contribution.ListClients()...)
	}
	stakeByMember, totalStake := governance.SumStakeByMember(observed.core)
	var lackingMembers []uint64
	var lackingStake, sufficientStake uint64
	for _, member := range slices.Sorted(maps.Keys(stakeByMember)) {
		clients, hasContribution := clientsByName[governance.GetMemberName(observed.core, member)]
		for _, node := range append(health.Survey{observed.node}, observed.peers...) {
			if node.Member == member {
				clients = append(clients, getClientName(node))
			}
		}
		slices.Sort(clients)
		if len(slices.Compact(clients)) >= genesis.ExpectedClientCount {
			sufficientStake += stakeByMember[member]
		} else if hasContribution {
			lackingStake += stakeByMember[member]
			lackingMembers = append(lackingMembers, member)
		}
	}
	if len(lackingMembers) > 0 {
		return newFinding(check, Warning,
			"A bug in one client can stop or mislead their signers. If they have added nodes, pass their current files as --contribution.",
			"%.1f%% of the stake has fewer than three clients: %s", health.GetPercent(lackingStake, totalStake), health.FormatMembers(observed.core, lackingMembers...))
	}
	return newFinding(check, Passed, "", "%.1f%% of the stake is known to have three clients, and none to have fewer",
		health.GetPercent(sufficientStake, totalStake))
}
