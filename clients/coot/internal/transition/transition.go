// Package transition implements the block transition of transition.md. It does no I/O.
package transition

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// From minConcurrentChecks signatures on, the state is hashed during their verification, which is then worth waking a thread.
const minConcurrentChecks = 512

// Processor applies blocks of one network. It is safe for concurrent use.
type Processor struct {
	*verify.Verifier
	// ComputeStateRoot is state.State.ComputeRoot, except in a build with fault injection.
	ComputeStateRoot func(*state.State) types.Root
	// DropVerified, if set, removes the checks that this node has already seen succeed. checks[i] belongs to the block's transfer i.
	DropVerified func(block *types.Block, checks []verify.TransferCheck) []verify.TransferCheck
}

// NewProcessor returns a processor that verifies every signature.
func NewProcessor(network *types.Network) *Processor {
	return &Processor{Verifier: verify.New(network), ComputeStateRoot: (*state.State).ComputeRoot}
}

// execution is one transition in progress.
type execution struct {
	*state.Draft
	processor  *Processor
	version    uint64
	parentRoot types.Root
	// parentCheckpoint is what a certificate of the parent justifies. A long gap overwrites its entry of recent_roots.
	parentCheckpoint types.Justified
	// isFirst says that the parent is of an earlier slot, as it always is before version 3.
	isFirst bool
	// appliesPolicy adds version 2's restrictions to what this node pools and proposes in version 1 (FC-POLICY-1).
	appliesPolicy bool
	// isTrusted skips the signature checks, for content that this node has verified before.
	isTrusted bool
	// transferChecks are the signatures that remain to be verified once all transfers have been executed.
	transferChecks []verify.TransferCheck
	// signers has the signers of both certificates, as entries of signerCommittee; it is nil without a certificate.
	signers         types.Bits
	signerCommittee *state.Committee
	// isAnySetLive waives the signer condition of GOV-SET-7.
	isAnySetLive bool
}

// ApplyBody runs the transition from STF-SLOT-1 on. With an error, the state is the one at the point of failure.
func (p *Processor) ApplyBody(parent *state.State, block *types.Block) (*state.State, error) {
	return p.applyBlock(parent.Edit(), block, false, p.ComputeStateRoot)
}

// ApplyFinalBodies is ApplyBody without signature checks, for one or more consecutive blocks that a verified finality proof covers (SYNC-JUMP-2).
// It copies and hashes each changed account once for all of them, and so applies STF-POST-1 and STF-POST-2 only to the last.
// With an error in an earlier block, the state is nil.
func (p *Processor) ApplyFinalBodies(parent *state.State, blocks ...*types.Block) (*state.State, error) {
	draft, last := parent.Edit(), len(blocks)-1
	for _, block := range blocks[:last] {
		if err := p.applyTrustedBody(draft, block); err != nil {
			return nil, err
		}
	}
	return p.applyBlock(draft, blocks[last], true, p.ComputeStateRoot)
}

func (p *Processor) applyTrustedBody(draft *state.Draft, block *types.Block) error {
	return p.startExecution(draft, block.Header.ParentRoot, block.Header.Position, true).applyBody(block)
}

// ReplayBlock is ApplyBody without signature checks, for a block from this node's own store.
func (p *Processor) ReplayBlock(parent *state.State, block *types.Block) (*state.State, error) {
	return p.applyBlock(parent.Edit(), block, true, (*state.State).ComputeRoot)
}

// ReplayChain is ReplayBlock for one or more consecutive blocks, which readBlock provides. It copies and hashes each changed
// account once for all of them, and so checks only the last state root. An error does not tell which block is wrong.
func (p *Processor) ReplayChain(parent *state.State, blockCount int, readBlock func(index int) (*types.Block, error)) (*state.State, error) {
	draft := parent.Edit()
	var expected types.Root
	for index := range blockCount {
		block, err := readBlock(index)
		if err == nil {
			err = p.applyTrustedBody(draft, block)
		}
		if err != nil {
			return nil, err
		}
		expected = block.Header.StateRoot
	}
	post := draft.Commit()
	if actual := post.ComputeRoot(); actual != expected {
		return nil, types.Reject("STF-POST-2", types.CodeWrongStateRoot, "state_root=%s, expected %s", expected, actual)
	}
	return post, nil
}

func (p *Processor) applyBlock(draft *state.Draft, block *types.Block, isTrusted bool, computeStateRoot func(*state.State) types.Root) (*state.State, error) {
	current := p.startExecution(draft, block.Header.ParentRoot, block.Header.Position, isTrusted)
	err := current.applyBody(block)
	var post *state.State
	var signatureErr error
	tasks := []func(){func() { signatureErr = current.verifyTransfers(block) }, func() { post = current.Commit() }}
	if len(current.transferChecks) >= minConcurrentChecks {
		parallel.Run(len(tasks), func(index int) { tasks[index]() })
	} else {
		tasks[0]()
		tasks[1]()
	}
	// Any other error is from a later step.
	if err := cmp.Or(signatureErr, err); err != nil {
		return post, err
	}
	expected := block.Header
	post.FillHeader(&expected)
	expected.StateRoot = block.Header.StateRoot
	if expected != block.Header {
		return post, types.Reject("STF-POST-1", types.CodeWrongHeaderSummary, "header=%+v, expected %+v", block.Header, expected)
	}
	if stateRoot := computeStateRoot(post); stateRoot != block.Header.StateRoot {
		return post, types.Reject("STF-POST-2", types.CodeWrongStateRoot, "state_root=%s, expected %s", block.Header.StateRoot, stateRoot)
	}
	return post, nil
}

// startExecution advances a draft of the parent's state to a position (STF-SLOT-1).
func (p *Processor) startExecution(draft *state.Draft, parentRoot types.Root, position types.Position, isTrusted bool) *execution {
	slot, parentSlot := position.GetSlot(), draft.Position.GetSlot()
	started := &execution{
		Draft: draft, processor: p, isTrusted: isTrusted, version: draft.GetUpgrade().GetVersion(slot), isFirst: slot > parentSlot,
		parentRoot: parentRoot, parentCheckpoint: types.Justified{Position: draft.Position, Root: parentRoot},
	}
	if p.GetBoundary(draft.Position) != draft.Position {
		started.parentCheckpoint.Root = started.findCheckpointRoot(draft.Position)
	}
	started.adoptShape()
	if draft.Height == 0 {
		draft.Justified.Root = parentRoot
	}
	for earlier := max(parentSlot, slot-min(slot, types.RecentRootCount)); earlier < slot; earlier++ {
		draft.RecentRoots[earlier%types.RecentRootCount] = parentRoot
	}
	draft.Position = position
	draft.Height++
	if started.isFirst {
		draft.SlotSegmentCount, draft.SlotTransferCount = 0, 0
	}
	if started.version >= types.Version3 {
		draft.SlotSegmentCount++
	}
	return started
}

// adoptShape gives the state the ledger shape in a chain's first version 3 block (STF-EXTEND-2).
func (e *execution) adoptShape() {
	if e.version >= types.Version3 && e.Shape < types.ShapeLedger {
		e.AdoptLedgerShape(e.processor.SlotDurationMs)
	}
}

func (e *execution) refusesWeakKeys() bool { return e.version >= types.Version2 || e.appliesPolicy }

func (e *execution) applyBody(block *types.Block) error {
	body := &block.Body
	if err := e.applyCertificates(body); err != nil {
		return err
	}
	if err := applyEach(body.BlockEvidence, e.applyBlockEvidence); err != nil {
		return err
	}
	if err := applyEach(body.VoteEvidence, e.applyVoteEvidence); err != nil {
		return err
	}
	if err := e.applyTransfers(block); err != nil {
		return err
	}
	if err := applyEach(body.Operations, e.applyOperation); err != nil {
		return err
	}
	e.removeConvicted()
	return nil
}

func applyEach[T any](items []T, apply func(*T) error) error {
	for index := range items {
		if err := apply(&items[index]); err != nil {
			return err
		}
	}
	return nil
}

// removeConvicted starts a set change without the convicted groups, if the remaining ones are live (STF-REMOVE-1).
func (e *execution) removeConvicted() {
	isConvicted := func(entry types.SetEntry) bool { return e.Groups[entry.GroupID].IsConvicted }
	if len(e.Sets.Pending) > 0 || !slices.ContainsFunc(e.Sets.Active, isConvicted) {
		return
	}
	remaining := slices.DeleteFunc(slices.Clone(e.Sets.Active), isConvicted)
	if e.isLiveSet(remaining) {
		e.setPending(remaining)
	}
}

// isLiveSet reports whether set is not empty and this block's signers hold two thirds of it.
func (e *execution) isLiveSet(set []types.SetEntry) bool {
	return len(set) > 0 && e.signers != nil && state.HoldsTwoThirds(set, func(index int) bool {
		entryIndex, isFound := state.FindEntry(e.signerCommittee.Entries, set[index].GroupID)
		return isFound && e.signers.Has(entryIndex)
	})
}

func (e *execution) setPending(pending []types.SetEntry) {
	e.SetSets(types.Sets{SetNumber: e.Sets.SetNumber, Active: e.Sets.Active, Pending: pending}, e.Position)
}
