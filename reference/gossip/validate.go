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
	maxRouteLeadSlots         = 8
	maxRoutesPerSlot          = 8
	maxOperationsPerAuthority = 4
	maxOperationsPerSlot      = 2
	maxPreviewsPerSlot        = 16
)

func (n *Node) validateBlock(block *types.SignedBlock) Verdict {
	if count := len(block.Body.Transfers); count > types.TransfersPerPart {
		return rejectMessage("GOSSIP-BLOCK-6", rule.TooManyTransfers, "transfer count=%d, expected at most %d", count, types.TransfersPerPart)
	}
	verdict := n.validateHeader(n.blocks, block, ssz.HashTreeRoot(&block.Body))
	if verdict.Cause != nil {
		return verdict
	}
	n.blocks.addHeader(block.Header)
	if _, isInTree := n.Store.FindBlock(block.Root()); !isInTree {
		parent, _ := n.Store.FindBlock(block.Header.ParentRoot)
		// The block is accepted even if it fails the rest of the transition (FC-DIVERGE-1).
		_ = n.Store.ImportCorrectlySignedBlock(parent, block)
	}
	return verdict
}

func (n *Node) validateManifest(manifest *types.BlockManifest) Verdict {
	body, count, limit := &manifest.Block.Body, manifest.TransferCount, uint64(types.MaxTransfers)
	if count < 1 || count > limit {
		return rejectMessage("GOSSIP-MANIFEST-1", rule.MalformedManifest, "transfer_count=%d, expected 1 to %d", count, limit)
	}
	partCount := (count + types.TransfersPerPart - 1) / types.TransfersPerPart
	if len(body.Transfers) > 0 || uint64(len(body.Results)) != count || uint64(len(manifest.PartRoots)) != partCount {
		return rejectMessage("GOSSIP-MANIFEST-1", rule.MalformedManifest, "%d transfers, %d results and %d part roots, expected 0, %d and %d",
			len(body.Transfers), len(body.Results), len(manifest.PartRoots), count, partCount)
	}
	verdict := n.validateHeader(n.manifests, &manifest.Block, manifest.ComputeBodyRoot())
	if verdict.Cause != nil {
		return verdict
	}
	parent, _ := n.Store.FindBlock(manifest.Block.Header.ParentRoot)
	if room := parent.State.Core.GetTransferRoom(n.Store.Config, manifest.Block.Header.Position.GetSlot()); count > room {
		return rejectMessage("GOSSIP-MANIFEST-3", rule.TooManyTransfers, "transfer_count=%d, expected at most %d", count, room)
	}
	n.manifests.addHeader(manifest.Block.Header)
	return verdict
}

// acceptedHeaders holds the headers that one topic has accepted, by slot and proposer.
type acceptedHeaders map[slotAndGroup][]types.BlockHeader

func (a acceptedHeaders) addHeader(header types.BlockHeader) {
	key := slotAndGroup{header.Position.GetSlot(), header.Proposer}
	a[key] = append(a[key], header)
}

// isDuplicate lets one equivocation through for each slot and proposer, which is enough for evidence (GOSSIP-BLOCK-3).
func (a acceptedHeaders) isDuplicate(header types.BlockHeader) bool {
	accepted, isTaken := a[slotAndGroup{header.Position.GetSlot(), header.Proposer}], map[types.Position]bool{}
	for _, other := range accepted {
		isTaken[other.Position] = true
	}
	hasEquivocation := len(isTaken) < len(accepted)
	return slices.Contains(accepted, header) || isTaken[header.Position] && hasEquivocation
}

// isStaleViewChange reports whether header is a view change that the head has overtaken (GOSSIP-BLOCK-7).
func isStaleViewChange(header, head types.BlockHeader) bool {
	rank := header.Rank()
	rank.Position = head.Position
	return header.Position.GetView() > 0 && header.Position.GetNumber() == 1 && rank.Compare(head.Rank()) < 0
}

// validateHeader applies GOSSIP-BLOCK-1 to GOSSIP-BLOCK-5 and GOSSIP-BLOCK-7.
func (n *Node) validateHeader(accepted acceptedHeaders, block *types.SignedBlock, bodyRoot types.Root) Verdict {
	store, header, slot := n.Store, block.Header, block.Header.Position.GetSlot()
	if store.IsFutureSlot(slot) {
		return ignoreMessage("GOSSIP-BLOCK-1", rule.FutureSlot, "slot=%d, clock_slot=%d", slot, store.GetClockSlot())
	}
	if finalized := store.GetFinalized().Block.Header.Position; !header.Position.IsAfter(finalized) || store.IsOldSlot(slot) {
		return ignoreMessage("GOSSIP-BLOCK-2", rule.OldSlot, "position=%d, finalized position=%d, clock_slot=%d", header.Position, finalized, store.GetClockSlot())
	}
	if accepted.isDuplicate(header) {
		return ignoreMessage("GOSSIP-BLOCK-3", rule.Duplicate, "block=%s or another equivocation was accepted for slot=%d and proposer=%d", block.Root(), slot,
			header.Proposer)
	}
	if head := store.GetHead().Block.Header; isStaleViewChange(header, head) {
		return ignoreMessage("GOSSIP-BLOCK-7", rule.StaleViewChange, "(justified_slot, height)=(%d, %d), expected at least the head's (%d, %d)",
			header.JustifiedPosition, header.Height, head.JustifiedPosition, head.Height)
	}
	parent, found := store.FindBlock(header.ParentRoot)
	if !found {
		store.NoteUnknownParent(block)
		return ignoreMessage("GOSSIP-BLOCK-4", rule.UnknownParent, "parent_root=%s is not in the tree", header.ParentRoot)
	}
	if err := transition.CheckSignedHeader(store.Chain, parent, block, bodyRoot); err != nil {
		_, code := rule.Identify(err)
		return Verdict{Cause: citeRule("GOSSIP-BLOCK-5", err), IsRejected: code != rule.UnsupportedVersion}
	}
	return Verdict{}
}

func (n *Node) validateRoute(signed *types.SignedRoute) Verdict {
	route, clockSlot, core := signed.Route, n.Store.GetClockSlot(), &n.Store.GetHead().State.Core
	if route.Slot < clockSlot || route.Slot > clockSlot+maxRouteLeadSlots {
		return ignoreMessage("GOSSIP-ROUTE-1", rule.WrongRouteSlot, "slot=%d, expected %d to %d", route.Slot, clockSlot, clockSlot+maxRouteLeadSlots)
	}
	if proposers := n.Store.GetPossibleProposers(core, route.Slot); !slices.Contains(proposers, route.GroupID) {
		return ignoreMessage("GOSSIP-ROUTE-2", rule.WrongProposer, "group_id=%d, expected one of %v", route.GroupID, proposers)
	}
	key := slotAndGroup{route.Slot, route.GroupID}
	if accepted := n.routes[key]; len(accepted) >= maxRoutesPerSlot || len(accepted) > 0 && route.Sequence <= accepted[len(accepted)-1].Sequence {
		return ignoreMessage("GOSSIP-ROUTE-3", rule.Duplicate, "sequence=%d after %d routes up to sequence=%d",
			route.Sequence, len(accepted), accepted[len(accepted)-1].Sequence)
	}
	if len(route.Nodes) == 0 || !types.VerifyBLS(core.Groups[route.GroupID].PublicKey, route, n.Store.GenesisRoot, signed.Signature) {
		verdict := rejectMessage("GOSSIP-ROUTE-4", rule.BadRoute, "node count=%d, expected at least 1 and a signature by group=%d", len(route.Nodes), route.GroupID)
		verdict.IsRejected = route.GroupID < uint64(len(n.Store.GetFinalized().State.Core.Groups))
		return verdict
	}
	n.routes[key] = append(n.routes[key], route)
	return Verdict{}
}

func (n *Node) validatePreview(signed *types.SignedPreview) Verdict {
	preview, clockSlot, core := signed.Preview, n.Store.GetClockSlot(), &n.Store.GetHead().State.Core
	if preview.Sequence >= maxPreviewsPerSlot || len(preview.PartRoots) == 0 {
		return rejectMessage("GOSSIP-PREVIEW-1", rule.Malformed, "sequence=%d with %d part roots, expected below %d and at least 1",
			preview.Sequence, len(preview.PartRoots), maxPreviewsPerSlot)
	}
	if preview.Slot < clockSlot || preview.Slot > clockSlot+1 || preview.Slot <= core.Position.GetSlot() {
		return ignoreMessage("GOSSIP-PREVIEW-2", rule.WrongRouteSlot, "slot=%d, expected %d or the next, above the head's slot=%d", preview.Slot, clockSlot,
			core.Position.GetSlot())
	}
	routes := n.routes[slotAndGroup{preview.Slot, n.Store.GetProposer(core, preview.Slot)}]
	isSigner := func(node types.RouteNode) bool { return node.PublicKey == signed.PublicKey }
	if len(routes) == 0 || !slices.ContainsFunc(routes[len(routes)-1].Nodes, isSigner) {
		return ignoreMessage("GOSSIP-PREVIEW-3", rule.WrongProposer, "public_key=%s, expected a node of the proposer's route", signed.PublicKey)
	}
	partCount, isRepeated := len(preview.PartRoots), false
	for _, accepted := range n.previews[preview.Slot] {
		partCount += len(accepted.PartRoots)
		isRepeated = isRepeated || accepted.Sequence == preview.Sequence
	}
	if isRepeated || uint64(partCount)*types.TransfersPerPart > core.GetBlockLimit(n.Store.Config) {
		return ignoreMessage("GOSSIP-PREVIEW-4", rule.Duplicate, "sequence=%d and %d parts in all, expected a new sequence within the block limit",
			preview.Sequence, partCount)
	}
	if !types.VerifyEd(signed.PublicKey, preview, n.Store.GenesisRoot, signed.Signature) {
		return rejectMessage("GOSSIP-PREVIEW-5", rule.BadPreview, "the signature does not verify under public_key=%s", signed.PublicKey)
	}
	n.previews[preview.Slot] = append(n.previews[preview.Slot], preview)
	return Verdict{}
}

func (n *Node) validateOperation(signed *types.SignedOperation) Verdict {
	operation, root := signed.Operation, ssz.HashTreeRoot(&signed.Operation)
	if _, err := consensus.DecodePayload(operation); err != nil {
		return Verdict{Cause: citeRule("GOSSIP-OPERATION-1", err), IsRejected: true}
	}
	checkNow := func(candidate types.SignedOperation) error {
		return transition.CheckPooledOperation(n.Store.Chain, n.Store.GetHead().State, n.Store.GetClockSlot()+1, candidate)
	}
	hasSameRoot := func(pooled types.SignedOperation) bool { return ssz.HashTreeRoot(&pooled.Operation) == root }
	if index := slices.IndexFunc(n.operations, hasSameRoot); index >= 0 {
		// A key rotation can invalidate the pooled approvals, which must not keep out new ones.
		if pooled := n.operations[index]; slices.Equal(pooled.Approvals, signed.Approvals) || checkNow(pooled) == nil {
			return ignoreMessage("GOSSIP-OPERATION-2", rule.Duplicate, "operation=%s is pooled", root)
		}
	}
	key := slotAndAuthority{n.Store.GetClockSlot(), getAuthority(operation)}
	if n.operationCounts[key] >= maxOperationsPerSlot {
		return ignoreMessage("GOSSIP-OPERATION-4", rule.RateLimited, "%d operations of this authority were accepted in slot=%d", maxOperationsPerSlot, key.slot)
	}
	if err := checkNow(*signed); err != nil {
		return Verdict{Cause: citeRule("GOSSIP-OPERATION-3", err)}
	}
	n.operations = slices.DeleteFunc(n.operations, hasSameRoot)
	var sameAuthority []int
	for index, pooled := range n.operations {
		if getAuthority(pooled.Operation) == getAuthority(operation) {
			sameAuthority = append(sameAuthority, index)
		}
	}
	if len(sameAuthority) == maxOperationsPerAuthority {
		n.operations = slices.Delete(n.operations, sameAuthority[0], sameAuthority[0]+1)
	}
	n.operationCounts[key]++
	n.operations = append(n.operations, *signed)
	return Verdict{}
}

// PruneOperations drops the pooled operations that have expired or whose nonce the head has passed.
// Call it after changing the clock or the head through n.Store.
func (n *Node) PruneOperations() {
	n.operations = slices.DeleteFunc(n.operations, func(pooled types.SignedOperation) bool {
		return n.Store.GetClockSlot()+1 > pooled.Operation.ExpirySlot || transition.IsNonceUsed(&n.Store.GetHead().State.Core, pooled.Operation)
	})
}

func (n *Node) validateEvidence(evidence transition.Evidence) Verdict {
	groups := n.Store.GetHead().State.Core.Groups
	if err := evidence.CheckConflict(); err != nil {
		return Verdict{Cause: citeRule("GOSSIP-EVIDENCE-1", err), IsRejected: true}
	}
	if err := evidence.CheckOffender(groups); err != nil {
		return Verdict{Cause: citeRule("GOSSIP-EVIDENCE-2", err)}
	}
	if n.accused[evidence.GetOffender()] {
		return ignoreMessage("GOSSIP-EVIDENCE-3", rule.Duplicate, "evidence against group=%d is pooled", evidence.GetOffender())
	}
	if err := evidence.CheckSignatures(groups, n.Store.GenesisRoot); err != nil {
		return Verdict{Cause: citeRule("GOSSIP-EVIDENCE-4", err)}
	}
	n.accused[evidence.GetOffender()] = true
	return Verdict{}
}
