// Package transition implements the block transition of transition.md. It does no I/O.
package transition

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

// Processor applies blocks of one network. It is safe for concurrent use once its fields are set.
type Processor struct {
	*verify.Verifier
	// ComputeStateRoot is state.State.ComputeRoot, except in a build with fault injection.
	ComputeStateRoot func(*state.State) types.Root
	// DropVerified, if set, removes the checks that this node has already seen succeed. checks[i] belongs to transfers[i].
	DropVerified func(transfers []types.SignedTransfer, checks []verify.TransferCheck) []verify.TransferCheck
}

// NewProcessor returns a processor that verifies every signature.
func NewProcessor(network *types.Network) *Processor {
	return &Processor{Verifier: verify.New(network), ComputeStateRoot: (*state.State).ComputeRoot}
}

// run is one transition in progress.
type run struct {
	*state.Draft
	processor *Processor
	// isTrusted skips the signature checks, for content that this node has verified before.
	isTrusted bool
	// signers has the certificate's signers, as entries of signerCommittee; it is nil without a certificate.
	signers         types.Bits
	signerCommittee *state.Committee
	// isAnySetLive waives the signer condition of GOV-SET-7.
	isAnySetLive bool
}

// CheckProposer implements STF-HEADER-2 and STF-HEADER-3.
func (p *Processor) CheckProposer(parentSlot uint64, committee *state.Committee, header *types.BlockHeader) (*types.SetEntry, error) {
	if header.Slot <= parentSlot || header.Slot >= types.MaxSlot {
		return nil, types.Reject("STF-HEADER-2", "wrong_slot", "slot=%d, expected above the parent's %d and below 2^40", header.Slot, parentSlot)
	}
	proposer := committee.GetProposer(p.GenesisRoot, header.Slot)
	if header.Proposer != proposer.GroupID {
		return nil, types.Reject("STF-HEADER-3", "wrong_proposer", "proposer=%d at slot=%d, expected %d", header.Proposer, header.Slot, proposer.GroupID)
	}
	return proposer, nil
}

// CheckSignedHeader implements STF-HEADER-2 to STF-HEADER-4.
func (p *Processor) CheckSignedHeader(parentSlot uint64, committee *state.Committee, block *types.SignedBlock) error {
	proposer, err := p.CheckProposer(parentSlot, committee, &block.Header)
	if err == nil && !p.VerifyGroupSignature(proposer.PublicKey, p.GetHeaderSigningRoot(&block.Header), block.Signature) {
		return types.Reject("STF-HEADER-4", "bad_block_signature", "the signature at slot=%d does not verify for group=%d", block.Header.Slot, proposer.GroupID)
	}
	return err
}

// CheckBodyRoot implements STF-HEADER-5.
func CheckBodyRoot(block *types.Block) error {
	if block.Header.BodyRoot != block.ActualBodyRoot {
		return types.Reject("STF-HEADER-5", "wrong_body_root", "body_root=%s, expected %s", block.Header.BodyRoot, block.ActualBodyRoot)
	}
	return nil
}

// CheckCorrectlySigned implements STF-HEADER-1 to STF-HEADER-5.
func (p *Processor) CheckCorrectlySigned(parentRoot types.Root, parent *state.State, block *types.Block) error {
	if block.Header.ParentRoot != parentRoot {
		return types.Reject("STF-HEADER-1", "wrong_parent", "parent_root=%s, expected %s", block.Header.ParentRoot, parentRoot)
	}
	if err := p.CheckSignedHeader(parent.Slot, parent.Committee, &block.SignedBlock); err != nil {
		return err
	}
	return CheckBodyRoot(block)
}

// ApplyBody runs the transition from STF-SLOT-1 on. With an error, the state is the one at the point of failure.
func (p *Processor) ApplyBody(parent *state.State, block *types.Block) (*state.State, error) {
	return p.apply(parent, block, false)
}

// Replay is ApplyBody without signature checks, for a block from this node's own store.
func (p *Processor) Replay(parent *state.State, block *types.Block) (*state.State, error) {
	return p.apply(parent, block, true)
}

// ReplayChain is Replay for one or more consecutive blocks, which readBlock provides. It copies and hashes each changed
// account once for all of them, and so checks only the last state root. An error does not tell which block is wrong.
func (p *Processor) ReplayChain(parent *state.State, blockCount int, readBlock func(index int) (*types.Block, error)) (*state.State, error) {
	draft := parent.Edit()
	var expected types.Root
	for index := range blockCount {
		block, err := readBlock(index)
		if err == nil {
			err = p.startRun(draft, block.Header.ParentRoot, block.Header.Slot, true).applyBody(block)
		}
		if err != nil {
			return nil, err
		}
		expected = block.Header.StateRoot
	}
	post := draft.Commit()
	if actual := post.ComputeRoot(); actual != expected {
		return nil, types.Reject("STF-POST-2", "wrong_state_root", "state_root=%s, expected %s", expected, actual)
	}
	return post, nil
}

func (p *Processor) apply(parent *state.State, block *types.Block, isTrusted bool) (*state.State, error) {
	current := p.startRun(parent.Edit(), block.Header.ParentRoot, block.Header.Slot, isTrusted)
	err := current.applyBody(block)
	post := current.Commit()
	if err != nil {
		return post, err
	}
	expected := block.Header
	post.Summarize(&expected)
	stateRoot := expected.StateRoot
	if expected.StateRoot = block.Header.StateRoot; expected != block.Header {
		return post, types.Reject("STF-POST-1", "wrong_header_summary", "header=%+v, expected %+v", block.Header, expected)
	}
	if !isTrusted {
		stateRoot = p.ComputeStateRoot(post)
	}
	if stateRoot != block.Header.StateRoot {
		return post, types.Reject("STF-POST-2", "wrong_state_root", "state_root=%s, expected %s", block.Header.StateRoot, stateRoot)
	}
	return post, nil
}

// startRun implements STF-SLOT-1.
func (p *Processor) startRun(draft *state.Draft, parentRoot types.Root, slot uint64, isTrusted bool) *run {
	if draft.Height == 0 {
		draft.Justified.Root = parentRoot
	}
	for earlier := slot - min(slot-draft.Slot, types.RecentRootCount); earlier < slot; earlier++ {
		draft.RecentRoots[earlier%types.RecentRootCount] = parentRoot
	}
	draft.Slot = slot
	draft.Height++
	return &run{Draft: draft, processor: p, isTrusted: isTrusted}
}

func (r *run) applyBody(block *types.Block) error {
	body := &block.Body
	if err := applyEach(body.Certificates, r.applyCertificate); err != nil {
		return err
	}
	if err := applyEach(body.BlockEvidence, r.applyBlockEvidence); err != nil {
		return err
	}
	if err := applyEach(body.VoteEvidence, r.applyVoteEvidence); err != nil {
		return err
	}
	if err := r.applyTransfers(body, block.TransferHashes); err != nil {
		return err
	}
	if err := applyEach(body.Operations, r.applyOperation); err != nil {
		return err
	}
	r.removeConvicted()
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

// removeConvicted implements STF-REMOVE-1.
func (r *run) removeConvicted() {
	isConvicted := func(entry types.SetEntry) bool { return r.Groups[entry.GroupID].IsConvicted }
	if len(r.Sets.Pending) > 0 || !slices.ContainsFunc(r.Sets.Active, isConvicted) {
		return
	}
	if remaining := slices.DeleteFunc(slices.Clone(r.Sets.Active), isConvicted); r.isLiveSet(remaining) {
		r.setPending(remaining)
	}
}

// isLiveSet reports whether set is not empty and this block's signers hold two thirds of it.
func (r *run) isLiveSet(set []types.SetEntry) bool {
	return len(set) > 0 && r.signers != nil && state.HoldsTwoThirds(set, func(index int) bool {
		position, isFound := state.FindEntry(r.signerCommittee.Entries, set[index].GroupID)
		return isFound && r.signers.Has(position)
	})
}

func (r *run) setPending(pending []types.SetEntry) {
	r.SetSets(types.Sets{SetNumber: r.Sets.SetNumber, Active: r.Sets.Active, Pending: pending}, r.Slot)
}
