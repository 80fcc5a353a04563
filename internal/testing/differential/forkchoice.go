package differential

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/forkchoice"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

// maxHistoryBlocks keeps a case within the 64 blocks that a node may not forget, mutants included.
const maxHistoryBlocks = 25

// history generates fork-choice steps. It stays inside what the specification
// determines: no two finality proofs conflict, no message names sets that only
// some nodes remember (FC-SETS-1), and a history ends before a step that leavesSpecification.
type history struct {
	*network
	run   *vectors.ForkChoiceRun
	store *forkchoice.Store
	nowMs int64
	// built holds every block but the genesis block, delivered or not, valid or not.
	built, withheld []snapshot
	// seenSets holds the sets roots that a node may have computed or verified.
	seenSets map[types.Root]bool
	// finalizable is the horizon and the source of the highest proof that was signed.
	finalizable types.Justified
	// published holds the gossip steps so far.
	published                       []vectors.Step
	isOver                          bool
	forkRate, failureRate, holdRate int
}

func (g *generator) generateForkChoice() vectors.Case {
	n := g.newNetwork()
	run := vectors.StartForkChoice(n.encodeGenesis())
	h := &history{
		network: n, run: run, store: run.Store, nowMs: n.Config.SlotStartMs(0), seenSets: map[types.Root]bool{}, finalizable: types.Justified{Root: n.GenesisRoot},
		forkRate: sample.Choose(g.Random, 2, 4, 10), failureRate: sample.Choose(g.Random, 6, 20, 1000), holdRate: sample.Choose(g.Random, 4, 10, 100),
	}
	n.mayFinalize, n.gapRate, n.transferRate = h.mayFinalize, 2*n.gapRate, 2*n.transferRate
	actions := []func(){h.addBlock, h.addBlock, h.addBlock, h.addBlock, h.addBlock, h.deliverEarlierBlock, h.advanceClock, h.proposeBlock}
	for _, action := range []func(){h.addRecord, h.announceBranch, h.announceBranch, h.overfillOperationPool, h.addCertificate, h.addCertificate,
		h.addCertificate, h.addBlockProof, h.publishPreviews, h.publishRoutes, h.publishOperations, h.publishEvidence, h.publishAgain} {
		if g.OneIn(2) {
			actions = append(actions, action)
		}
	}
	h.addBlock()
	for stepCount := 15 + g.IntN(50); len(run.Input.Steps) < stepCount && !h.isOver && len(h.built) < maxHistoryBlocks; {
		sample.Choose(g.Random, actions...)()
	}
	g.events["steps"] += uint64(len(run.Input.Steps))
	return vectors.AssembleCase(g.name, run.Input, run.GetOutput(), run.Failures)
}

// leavesSpecification reports whether correct nodes may differ after the last step: the node returns to syncing,
// lacks the next slot's version, or has finalized against its highest certificate, which takes a faulty third.
func (h *history) leavesSpecification(previousHighest types.Position) bool {
	highest, _ := h.store.GetHighestCertificate()
	hasLostHighest := highest.Data.Position.IsBefore(previousHighest) && !getPosition(h.store.GetFinalized()).IsAfter(previousHighest)
	lacksVersion := h.store.GetHead().State.Core.GetVersion(h.store.GetClockSlot()+1) > types.LatestVersion
	return h.store.GetRecoveryCount() > 0 || hasLostHighest || lacksVersion
}

func (h *history) applyStep(step vectors.Step) {
	if h.isOver {
		return
	}
	head, horizon, wasDiverged := h.store.GetHead(), h.store.GetFinalizedHorizon(), h.store.IsDiverged()
	highest, _ := h.store.GetHighestCertificate()
	h.run.ApplyStep(step)
	h.isOver = h.leavesSpecification(highest.Data.Position)
	if h.isOver {
		h.run.DropLastStep()
		return
	}
	for _, block := range h.store.GetTree() {
		h.Remember(block.Block, block.State)
		h.seenSets[block.Block.Header.SetsRoot] = true
	}
	h.countIf(h.getCheckpoint(h.store.GetHead().Block.Root(), getPosition(head)) != head.Block.Root(), "reorgs")
	h.countIf(h.store.GetFinalizedHorizon().IsAfter(horizon), "finalizations")
	h.countIf(h.store.IsDiverged() && !wasDiverged, "nodes_diverged")
}

// getCheckpoint returns the latest ancestor of root at or before position.
func (h *history) getCheckpoint(root types.Root, position types.Position) types.Root {
	for header := requireValue(h.GetHeader(root)); header.Position.IsAfter(position); header = requireValue(h.GetHeader(root)) {
		root = header.ParentRoot
	}
	return root
}

// mayFinalize allows commit votes for data only if its source agrees with every earlier such source.
func (h *history) mayFinalize(data types.VoteData) bool {
	lower, higher := h.finalizable, types.Justified{Position: types.FinalityProof{Data: data}.GetHorizon(h.Config), Root: data.Source.Root}
	if higher.Position.IsBefore(lower.Position) {
		lower, higher = higher, lower
	}
	if h.getCheckpoint(higher.Root, lower.Position) != lower.Root {
		return false
	}
	h.finalizable = higher
	return true
}

// isUnspecified reports whether only some correct nodes know the sets with this root.
func (h *history) isUnspecified(setsRoot types.Root) bool {
	_, isInTree := h.store.FindSets(setsRoot)
	return h.seenSets[setsRoot] && !isInTree
}

// chooseBlock returns a built block, usually a recent one.
func (h *history) chooseBlock() snapshot {
	return h.built[len(h.built)-1-h.IntN(min(len(h.built), sample.Choose(h.Random, 1, 1, 3, len(h.built))))]
}

func (h *history) setClock(nowMs int64) {
	if nowMs > h.nowMs {
		h.nowMs = nowMs
		h.applyStep(vectors.Step{ClockMs: new(vectors.Uint(nowMs))})
	}
}

func (h *history) advanceClock() {
	offsetMs := sample.Choose[int64](h.Random, 0, 0, -1, -types.ClockToleranceMs, -types.ClockToleranceMs-1)
	h.setClock(h.Config.SlotStartMs(h.store.GetClockSlot()+h.chooseGap()) + offsetMs)
}

// buildBlock returns a valid block or, at the failure rate, a correctly signed one with a wrong state root.
func (h *history) buildBlock(parent snapshot, position types.Position) (child snapshot) {
	if h.OneIn(h.failureRate) {
		child, _ = h.TryExtendAt(parent, position, h.newBody(parent, position))
	}
	// A block at an invalid position has no post-state on which others could be built.
	if child.State != nil && child.State.Core.Position == position {
		child = h.Remember(h.Alter(child.Block, func(b *types.SignedBlock) { b.Header.StateRoot[0] ^= 1 }), child.State)
	} else {
		child = h.extendValidly(parent, position)
	}
	h.built = append(h.built, child)
	return child
}

// announceBranch acts like a peer that is ahead: records arrive before the blocks that they finalize.
func (h *history) announceBranch() {
	branch := []snapshot{sample.Choose(h.Random, h.store.GetHead(), h.store.GetHead(), h.store.GetFinalized())}
	for range 2 + h.IntN(5) {
		tip := branch[len(branch)-1]
		slot := getPosition(tip).GetSlot() + max(h.chooseGap(), 1+h.Uint64N(h.Config.SlotsPerCheckpoint))
		branch = append(branch, h.buildBlock(tip, h.choosePosition(tip, slot)))
	}
	h.setClock(h.Config.SlotStartMs(branch[len(branch)-1].Block.Header.Position.GetSlot()))
	for _, block := range branch[1:] {
		if !h.OneIn(4) {
			h.addRecordFor(block)
		}
	}
	for _, block := range branch[1:] {
		h.deliverBlock(block)
	}
}

func (h *history) addBlock() {
	parent := h.store.GetHead()
	if len(h.built) > 0 && h.OneIn(h.forkRate) {
		parent = sample.Choose(h.Random, sample.Choose(h.Random, h.store.GetTree()...), h.chooseBlock())
	} else if len(h.built) > 0 && h.OneIn(3) {
		parent = h.built[len(h.built)-1]
	}
	slot := h.chooseSlot(parent)
	if !h.OneIn(4) {
		slot = max(slot, h.store.GetClockSlot())
	}

	child := h.buildBlock(parent, h.choosePosition(parent, slot))
	slot = getPosition(child).GetSlot()
	if h.store.IsFutureSlot(slot) && !h.OneIn(12) {
		h.setClock(h.Config.SlotStartMs(slot))
	}
	if h.OneIn(h.holdRate) {
		h.withheld = append(h.withheld, child)
		return
	}
	if h.OneIn(8) {
		// The signature or the body root no longer matches, so the copy is not the proposer's block.
		forged := ssz.Clone(child.Block)
		h.MutateValue(sample.Choose[any](h.Random, forged, &forged.Header.Proposer, &forged.Signature))
		h.deliverBlock(snapshot{Block: forged, State: child.State})
	}
	h.deliverBlock(child)
	if _, found := h.store.FindBlock(child.Block.Root()); !found {
		h.withheld = append(h.withheld, child)
	}
}

func (h *history) deliverEarlierBlock() {
	if len(h.withheld) == 0 || h.OneIn(4) {
		h.deliverBlock(h.chooseBlock())
		return
	}
	h.deliverBlock(h.withheld[0])
	h.withheld = h.withheld[1:]
}

func (h *history) deliverBlock(block snapshot) {
	_, hasParent := h.store.FindBlock(block.Block.Header.ParentRoot)
	if !hasParent && slices.ContainsFunc(block.Block.Body.Certificates, func(c types.Certificate) bool { return h.isUnspecified(c.Data.SetsRoot) }) {
		return
	}
	if hasParent {
		h.seenSets[ssz.HashTreeRoot(&block.State.Core.Sets)] = true
	}
	if len(block.Block.Body.Transfers) > 0 && h.OneIn(2) || h.OneIn(20) {
		h.publishManifest(block.Block)
	}
	data := vectors.Encode(block.Block)
	if h.OneIn(2) || h.store.IsOldSlot(block.Block.Header.Position.GetSlot()) && !h.OneIn(4) {
		h.applyStep(vectors.Step{Block: &data})
	} else {
		h.applyStep(vectors.Step{Topic: "block", Data: &data})
	}
}

func (h *history) addRecord() { h.addRecordFor(h.chooseBlock()) }

func (h *history) addRecordFor(target snapshot) {
	build := sample.Choose(h.Random, h.BuildRecord, h.BuildRecord, h.BuildBlockRecord)
	record := build(target, h.chooseSigners(target.State.Core.Sets))
	if h.mayFinalize(record.Proof.Data) {
		h.seenSets[record.Proof.Data.SetsRoot] = true
		h.applyStep(vectors.Step{Record: new(h.encodeMostlyValid(&record))})
	}
}

// deliverCertificate applies a certificate step, if the grid would deliver that certificate now.
func (h *history) deliverCertificate(certificate types.Certificate) {
	if slot := certificate.Data.GetBlockPosition().GetSlot(); h.store.IsFutureSlot(slot) || h.store.IsOldSlot(slot) || h.isUnspecified(certificate.Data.SetsRoot) {
		return
	}
	if h.OneIn(10) {
		h.MutateValue(&certificate.Commit)
	}
	h.countIf(certificate.Data.IsFinalize(), "block_proofs")
	h.applyStep(vectors.Step{Certificate: new(vectors.Encode(certificate))})
}

func (h *history) addCertificate() {
	target := h.chooseBlock()
	h.deliverCertificate(h.newCertificate(target))
	if h.OneIn(2) {
		h.applyStep(vectors.Step{Propose: new(vectors.Uint(target.Block.Header.Position.GetSlot() + sample.Choose[uint64](h.Random, 1, 2, 4, 5, 10, 33, 64)))})
	}
}

func (h *history) addBlockProof() {
	target := h.chooseBlock()
	proof := h.Finalize(target, h.chooseSigners(target.State.Core.Sets))
	if h.mayFinalize(proof.Data) {
		h.deliverCertificate(proof)
	}
}

func (h *history) proposeBlock() {
	slot := sample.Choose(h.Random, h.store.GetClockSlot(), h.store.GetHead().Block.Header.Position.GetSlot(),
		h.chooseBlock().Block.Header.Position.GetSlot()) + sample.Choose(h.Random, 0, 1, 1, h.chooseGap(), 32, 33)
	h.applyStep(vectors.Step{Propose: new(vectors.Uint(slot))})
}

func (h *history) encodeMostlyValid(pointer any) vectors.Bytes {
	if h.OneIn(6) {
		return h.encodeNearly(pointer, 100)
	}
	return vectors.Encode(pointer)
}
