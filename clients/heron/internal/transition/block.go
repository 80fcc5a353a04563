package transition

import (
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Options selects the signatures that a transition may take as verified.
type Options struct {
	// IsUnsigned skips STF-HEADER-4, for a block that is not signed yet.
	IsUnsigned bool
	// IsReplay skips STF-HEADER-4, STF-CERT-4 to STF-CERT-6 and STF-TRANSFER-7, for a stored
	// block that has passed them before.
	IsReplay bool
	// IsFinal skips STF-CERT-4 to STF-CERT-6 and STF-TRANSFER-7, for an ancestor of a verified proof's source (SYNC-JUMP-2).
	IsFinal bool
	// ListUnverified returns the indices of the transfers that are not known to verify under
	// their sender's key in parent. If it is nil, all are verified.
	ListUnverified func(parent *state.State, block *types.Block) []int
}

// execution is one block's transition in progress.
type execution struct {
	rules         *Rules
	state         *state.State
	version       types.Version
	slot          uint64
	isFirstInSlot bool
	parent        *state.State
	parentRoot    types.Root
	// isPolicyApplied adds the restrictions on what this node pools and proposes (FC-POLICY-1).
	isPolicyApplied bool
	// signerIDs holds the group ids of the block's signers.
	signerIDs map[uint64]bool
	// isPoolCheck relaxes GOV-SET-1 and GOV-SET-7, which depend on the block's certificate (GOSSIP-OPERATION-3).
	isPoolCheck bool
}

// CheckHeader implements STF-HEADER-2 to STF-HEADER-6 and STF-VERSION-2, which need only the parent's schedule.
func (r *Rules) CheckHeader(schedule *state.Schedule, block *types.Block, options Options) error {
	header := &block.Header
	if !schedule.IsNextPosition(&r.Config, header.Position) {
		return rule.NewError("STF-HEADER-2", rule.CodeWrongSlot, "position=%d cannot follow the parent's %d, with %d of %d segments in its slot",
			header.Position, schedule.Position, schedule.SlotSegmentCount, schedule.GetSegmentLimit(&r.Config))
	}
	version := schedule.GetVersion(header.GetSlot())
	if version > types.HighestVersion {
		return rule.NewError("STF-VERSION-2", rule.CodeUnsupportedVersion, "slot=%d has version=%d, expected at most %d", header.GetSlot(), version,
			types.HighestVersion)
	}
	if expected := schedule.GetSegmentProposer(r.GenesisRoot, header.Position); header.Proposer != expected {
		return rule.NewError("STF-HEADER-3", rule.CodeWrongProposer, "proposer=%d, expected %d for position=%d", header.Proposer, expected, header.Position)
	}
	key := &schedule.ProposerKey
	if index, isInCommittee := schedule.Committee.FindGroup(header.Proposer); isInCommittee {
		key = &schedule.Committee.Entries[index].PublicKey
	}
	message := r.Domains.Block.ComputeMessage(block.Root)
	if !options.IsUnsigned && !options.IsReplay &&
		!r.verifyWithCertificates(schedule.Committee, header.Proposer, key, message, &block.Signature, block.Body.Certificates) {
		return rule.NewError("STF-HEADER-4", rule.CodeBadBlockSignature, "the signature of block %s does not verify for proposer=%d", block.Root,
			header.Proposer)
	}
	if bodyRoot := block.GetBodyRoot(); header.BodyRoot != bodyRoot {
		return rule.NewError("STF-HEADER-5", rule.CodeWrongBodyRoot, "body_root=%s, expected %s", header.BodyRoot, bodyRoot)
	}
	if count := len(block.Body.Certificates); count > 1 && !version.HasSegments() {
		return rule.NewError("STF-HEADER-6", rule.CodeTooManyCertificates, "certificate count=%d, expected at most 1 in version=%d", count, version)
	}
	return nil
}

// ApplyBlock runs the transition on a copy of parent and returns the committed post-state. With an
// error, the state is nil unless the block is correctly signed; then it is the state at the
// point of failure (FC-DIVERGE-2).
func (r *Rules) ApplyBlock(parentRoot types.Root, parent *state.State, block *types.Block, options Options) (*state.State, error) {
	if block.Header.ParentRoot != parentRoot {
		return nil, rule.NewError("STF-HEADER-1", rule.CodeWrongParent, "parent_root=%s, expected %s", block.Header.ParentRoot, parentRoot)
	}
	if err := r.CheckHeader(parent.GetSchedule(), block, options); err != nil {
		return nil, err
	}
	e := r.startExecution(parentRoot, parent, block.Header.Position)
	e.state.Proposer = block.Header.Proposer
	err := e.processBody(block, options)
	computed := block.Header
	e.fillHeader(&computed, options.IsReplay)
	if err != nil {
		return e.state, err
	}
	stateRoot := computed.StateRoot
	computed.StateRoot = block.Header.StateRoot
	if computed != block.Header {
		return e.state, rule.NewError("STF-POST-1", rule.CodeWrongHeaderSummary, "header=%+v, expected %+v", block.Header, computed)
	}
	if stateRoot != block.Header.StateRoot {
		return e.state, rule.NewError("STF-POST-2", rule.CodeWrongStateRoot, "state_root=%s, expected %s", block.Header.StateRoot, stateRoot)
	}
	return e.state, nil
}

// newExecution clones parent, in the shape of a block at position.
func (r *Rules) newExecution(parent *state.State, position types.Position) *execution {
	e := &execution{rules: r, state: parent.Clone(), slot: position.GetSlot(), isFirstInSlot: position.IsFirstInSlot(parent.Core.Position), parent: parent}
	e.version = parent.GetParameters().GetVersion(e.slot)
	if e.version.HasLedgers() && !parent.HasLedgers() {
		e.state.AdoptLedgers(r.Config.SlotDurationMs)
	}
	e.state.Core.Position = position
	return e
}

// startExecution clones parent and advances the clone to position (STF-SLOT-1).
func (r *Rules) startExecution(parentRoot types.Root, parent *state.State, position types.Position) *execution {
	e := r.newExecution(parent, position)
	e.parentRoot = parentRoot
	core := &e.state.Core
	if core.Height == 0 {
		core.Justified.Root = parentRoot
	}
	// FC-CERT-3 also asks about a slot below the parent's, which adds no root.
	for t := max(parent.Core.Position.GetSlot(), e.slot-min(e.slot, types.RecentRootCount)); t < e.slot; t++ {
		core.RecentRoots[t%types.RecentRootCount] = parentRoot
	}
	core.Height++
	if e.version.HasSegments() {
		if e.isFirstInSlot {
			core.SlotSegmentCount, core.SlotTransferCount = 0, 0
		}
		core.SlotSegmentCount++
	}
	return e
}

func (e *execution) fillHeader(header *types.BlockHeader, isReplay bool) {
	e.state.FillHeader(header)
	if e.rules.DistortStateRoot != nil && !isReplay {
		header.StateRoot = e.rules.DistortStateRoot(e.state, header.StateRoot)
	}
}

func (e *execution) processBody(block *types.Block, options Options) error {
	body, isBodyTrusted := &block.Body, options.IsReplay || options.IsFinal
	if err := e.checkCertificates(body, isBodyTrusted); err != nil {
		return err
	}
	e.applyCertificates(body)
	for i := range body.BlockEvidence {
		if err := e.processEvidence(e.rules.NewBlockConflict(&body.BlockEvidence[i])); err != nil {
			return err
		}
	}
	for i := range body.VoteEvidence {
		if err := e.processEvidence(e.rules.NewVoteConflict(&body.VoteEvidence[i])); err != nil {
			return err
		}
	}
	if err := e.processTransfers(body, block.GetTransferHashes()); err != nil {
		return err
	}
	e.state.Accounts.Commit() // The changed pages are still in the processor's cache, which the signatures overwrite.
	if !isBodyTrusted {
		if err := e.verifyTransfers(block, options); err != nil {
			return err
		}
	}
	for i := range body.Operations {
		if err := e.processOperation(&body.Operations[i]); err != nil {
			return err
		}
	}
	e.removeConvictedGroups()
	return nil
}
