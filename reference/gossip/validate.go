package gossip

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

const (
	// maxMessagesPerSlot is how many blocks or votes of one group are forwarded for a slot: enough for evidence.
	maxMessagesPerSlot        = 2
	maxRouteLeadSlots         = 8
	maxRoutesPerSlot          = 8
	maxOperationsPerAuthority = 4
)

func (n *Node) validateBlock(block *types.SignedBlock) Verdict {
	verdict := n.validateHeader(n.blocks, block, ssz.HashTreeRoot(&block.Body))
	if _, isInTree := n.Store.FindBlock(block.Root()); verdict.Cause == nil && !isInTree {
		parent, _ := n.Store.FindBlock(block.Header.ParentRoot)
		// The block is accepted even if it fails the rest of the transition (FC-DIVERGE-1).
		_ = n.Store.ImportCorrectlySignedBlock(parent, block)
	}
	return verdict
}

func (n *Node) validateManifest(manifest *types.BlockManifest) Verdict {
	body, count, limit := &manifest.Block.Body, manifest.TransferCount, n.Store.Config.MaxTransfersPerBlock
	if count < 1 || count > limit {
		return reject("GOSSIP-MANIFEST-1", rule.MalformedManifest, "transfer_count=%d, expected 1 to %d", count, limit)
	}
	partCount := (count + types.TransfersPerPart - 1) / types.TransfersPerPart
	if len(body.Transfers) > 0 || uint64(len(body.Results)) != count || uint64(len(manifest.PartRoots)) != partCount {
		return reject("GOSSIP-MANIFEST-1", rule.MalformedManifest, "%d transfers, %d results and %d part roots, expected 0, %d and %d",
			len(body.Transfers), len(body.Results), len(manifest.PartRoots), count, partCount)
	}
	return n.validateHeader(n.manifests, &manifest.Block, manifest.ComputeBodyRoot()) // GOSSIP-MANIFEST-2
}

// validateHeader implements GOSSIP-BLOCK-1 to GOSSIP-BLOCK-5, and adds an accepted root to the topic's acceptedRoots.
func (n *Node) validateHeader(acceptedRoots map[slotAndGroup][]types.Root, block *types.SignedBlock, bodyRoot types.Root) Verdict {
	store, header, root := n.Store, block.Header, block.Root()
	if store.IsFutureSlot(header.Slot) {
		return ignore("GOSSIP-BLOCK-1", rule.FutureSlot, "slot=%d, clock_slot=%d", header.Slot, store.GetClockSlot())
	}
	if finalizedSlot := store.GetFinalized().Block.Header.Slot; header.Slot <= finalizedSlot || store.IsOldSlot(header.Slot) {
		return ignore("GOSSIP-BLOCK-2", rule.OldSlot, "slot=%d, finalized slot=%d, clock_slot=%d", header.Slot, finalizedSlot, store.GetClockSlot())
	}
	key := slotAndGroup{header.Slot, header.Proposer}
	if accepted := acceptedRoots[key]; slices.Contains(accepted, root) || len(accepted) >= maxMessagesPerSlot {
		return ignore("GOSSIP-BLOCK-3", rule.Duplicate, "block=%s or two others were accepted for slot=%d and proposer=%d", root, header.Slot, header.Proposer)
	}
	parent, found := store.FindBlock(header.ParentRoot)
	if !found {
		store.RecordFollower(block)
		return ignore("GOSSIP-BLOCK-4", rule.UnknownParent, "parent_root=%s is not in the tree", header.ParentRoot)
	}
	if err := transition.CheckSignedHeader(store.Chain, parent, block.SignedHeader(), bodyRoot); err != nil {
		return Verdict{Cause: cite("GOSSIP-BLOCK-5", err), IsRejected: true}
	}
	acceptedRoots[key] = append(acceptedRoots[key], root)
	return Verdict{}
}

// checkVoteData implements the first three rules of the vote and aggregate topics, whose ids start with rulePrefix.
func (n *Node) checkVoteData(rulePrefix string, data types.VoteData) (types.Sets, Verdict) {
	if n.Store.IsFutureSlot(data.Slot) {
		return types.Sets{}, ignore(rulePrefix+"-1", rule.FutureSlot, "data.slot=%d, clock_slot=%d", data.Slot, n.Store.GetClockSlot())
	}
	if n.Store.IsOldSlot(data.Slot) {
		return types.Sets{}, ignore(rulePrefix+"-2", rule.OldSlot, "data.slot=%d, clock_slot=%d", data.Slot, n.Store.GetClockSlot())
	}
	sets, found := n.Store.FindSets(data.SetsRoot)
	if !found {
		return types.Sets{}, ignore(rulePrefix+"-3", rule.UnknownSets, "sets_root=%s is unknown", data.SetsRoot)
	}
	return sets, Verdict{}
}

// GetSubnet returns the subnet of a group (GOSSIP-3).
func GetSubnet(config types.Config, entry types.SetEntry) uint64 {
	return entry.Member % config.VoteSubnetCount
}

func (n *Node) validateVote(subnet uint64, signed *types.SignedVote) Verdict {
	sets, verdict := n.checkVoteData("GOSSIP-VOTE", signed.Vote.Data)
	if verdict.Cause != nil {
		return verdict
	}
	committee := consensus.GetCommittee(sets)
	index, found := consensus.FindEntry(committee, signed.GroupID)
	if !found || GetSubnet(n.Store.Config, committee[index]) != subnet {
		return reject("GOSSIP-VOTE-4", rule.WrongSubnet, "group=%d, expected a committee entry of subnet=%d", signed.GroupID, subnet)
	}
	key := slotAndGroup{signed.Vote.Data.Slot, signed.GroupID}
	if accepted := n.votes[key]; slices.Contains(accepted, signed.Vote) || len(accepted) >= maxMessagesPerSlot {
		return ignore("GOSSIP-VOTE-5", rule.Duplicate, "this vote or two others were accepted for slot=%d and group=%d", key.slot, key.groupID)
	}
	if !types.VerifyBLS(committee[index].PublicKey, signed.Vote, n.Store.GenesisRoot, signed.Signature) {
		return reject("GOSSIP-VOTE-6", rule.BadVoteSignature, "the signature does not verify under the key of group=%d", signed.GroupID)
	}
	n.votes[key] = append(n.votes[key], signed.Vote)
	return Verdict{}
}

func (n *Node) validateRoute(signed *types.SignedRoute) Verdict {
	route, clockSlot, core := signed.Route, n.Store.GetClockSlot(), &n.Store.GetHead().State.Core
	if route.Slot < clockSlot || route.Slot > clockSlot+maxRouteLeadSlots {
		return ignore("GOSSIP-ROUTE-1", rule.WrongRouteSlot, "slot=%d, expected %d to %d", route.Slot, clockSlot, clockSlot+maxRouteLeadSlots)
	}
	if proposer := n.Store.GetProposer(core, route.Slot); route.GroupID != proposer {
		return ignore("GOSSIP-ROUTE-2", rule.WrongProposer, "group_id=%d, expected %d", route.GroupID, proposer)
	}
	key := slotAndGroup{route.Slot, route.GroupID}
	if accepted := n.routes[key]; len(accepted) >= maxRoutesPerSlot || len(accepted) > 0 && route.Sequence <= slices.Max(accepted) {
		return ignore("GOSSIP-ROUTE-3", rule.Duplicate, "sequence=%d, accepted sequences=%v", route.Sequence, accepted)
	}
	if len(route.Nodes) == 0 || !types.VerifyBLS(core.Groups[route.GroupID].PublicKey, route, n.Store.GenesisRoot, signed.Signature) {
		verdict := reject("GOSSIP-ROUTE-4", rule.BadRoute, "node count=%d, expected at least 1 and a signature by group=%d", len(route.Nodes), route.GroupID)
		verdict.IsRejected = route.GroupID < uint64(len(n.Store.GetFinalized().State.Core.Groups))
		return verdict
	}
	n.routes[key] = append(n.routes[key], route.Sequence)
	return Verdict{}
}

func (n *Node) validateOperation(signed *types.SignedOperation) Verdict {
	operation, root := signed.Operation, ssz.HashTreeRoot(&signed.Operation)
	if _, err := consensus.DecodePayload(operation); err != nil {
		return Verdict{Cause: cite("GOSSIP-OPERATION-1", err), IsRejected: true}
	}
	var sameAuthority []int
	for index, held := range n.operations {
		if ssz.HashTreeRoot(&held) == root {
			return ignore("GOSSIP-OPERATION-2", rule.Duplicate, "operation=%s is held", root)
		}
		if types.IsConsortiumKind(held.Kind) == types.IsConsortiumKind(operation.Kind) && held.Member == operation.Member {
			sameAuthority = append(sameAuthority, index)
		}
	}
	if err := transition.CheckPooledOperation(n.Store.Chain, n.Store.GetHead().State, n.Store.GetClockSlot()+1, *signed); err != nil {
		return Verdict{Cause: cite("GOSSIP-OPERATION-3", err)}
	}
	if len(sameAuthority) == maxOperationsPerAuthority {
		n.operations = slices.Delete(n.operations, sameAuthority[0], sameAuthority[0]+1)
	}
	n.operations = append(n.operations, operation)
	return Verdict{}
}

// PruneOperations drops the held operations that have expired or whose nonce the head has passed.
// Call it after changing the clock or the head through n.Store.
func (n *Node) PruneOperations() {
	n.operations = slices.DeleteFunc(n.operations, func(held types.Operation) bool {
		return n.Store.GetClockSlot()+1 > held.ExpirySlot || transition.IsNonceUsed(&n.Store.GetHead().State.Core, held)
	})
}

func (n *Node) validateEvidence(evidence transition.Evidence) Verdict {
	groups := n.Store.GetHead().State.Core.Groups
	if err := evidence.CheckConflict(); err != nil {
		return Verdict{Cause: cite("GOSSIP-EVIDENCE-1", err), IsRejected: true}
	}
	if err := evidence.CheckOffender(groups); err != nil {
		return Verdict{Cause: cite("GOSSIP-EVIDENCE-2", err)}
	}
	if n.accused[evidence.GetOffender()] {
		return ignore("GOSSIP-EVIDENCE-3", rule.Duplicate, "evidence against group=%d is held", evidence.GetOffender())
	}
	if err := evidence.CheckSignatures(groups, n.Store.GenesisRoot); err != nil {
		return Verdict{Cause: cite("GOSSIP-EVIDENCE-4", err)}
	}
	n.accused[evidence.GetOffender()] = true
	return Verdict{}
}
