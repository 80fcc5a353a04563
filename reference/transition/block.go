// Package transition is the executable form of spec/transition.md:
// the state transition. It has no caches and does no I/O.
// Every rejection is a *rule.Error.
package transition

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// blockTransition is one run of the state transition on a copy of the parent state.
type blockTransition struct {
	consensus.Chain
	state   *types.State
	core    *types.StateCore
	block   *types.SignedBlock
	signers consensus.Signers
	// isProposal is true in CompleteBlock: results are written instead of compared, and signatures are not verified.
	isProposal bool
	// isPooledOperation is true in CheckPooledOperation, where there is no block and so no signer.
	isPooledOperation bool
}

func newBlockTransition(chain consensus.Chain, parent consensus.Snapshot, block *types.SignedBlock) *blockTransition {
	state := ssz.Clone(parent.State)
	return &blockTransition{Chain: chain, state: state, core: &state.Core, block: block}
}

// ApplyBlock runs the state transition. It reads only the header of parent.Block.
func ApplyBlock(chain consensus.Chain, parent consensus.Snapshot, block *types.SignedBlock) (consensus.Snapshot, error) {
	if err := CheckCorrectlySigned(chain, parent, block); err != nil {
		return consensus.Snapshot{}, err
	}
	return ApplyCorrectlySignedBlock(chain, parent, block)
}

// ApplyCorrectlySignedBlock runs the state transition of a block that passed CheckCorrectlySigned.
func ApplyCorrectlySignedBlock(chain consensus.Chain, parent consensus.Snapshot, block *types.SignedBlock) (consensus.Snapshot, error) {
	t := newBlockTransition(chain, parent, block)
	if err := t.processBody(); err != nil {
		return consensus.Snapshot{}, err
	}
	if err := t.checkCommitments(); err != nil {
		return consensus.Snapshot{}, err
	}
	return consensus.Snapshot{Block: block, State: t.state}, nil
}

// CompleteBlock fills in the results and the header of a block on parent, given
// its slot and the rest of its body. It verifies no signature and signs nothing.
// If the body breaks a rule, it returns that error and the state at the point
// of failure, and still fills in the header, so that tests can sign invalid blocks.
func CompleteBlock(chain consensus.Chain, parent consensus.Snapshot, block *types.SignedBlock) (consensus.Snapshot, error) {
	block.Header.ParentRoot = parent.Block.Root()
	block.Header.Proposer = chain.GetProposer(parent.State.Core.Sets.Active, block.Header.Slot)
	block.Body.Results = make([]uint8, len(block.Body.Transfers))
	t := newBlockTransition(chain, parent, block)
	t.isProposal = true
	err := checkSlot(parent, block.Header)
	if err == nil {
		err = t.processBody()
	}
	consensus.SetCommitments(block, t.state)
	return consensus.Snapshot{Block: block, State: t.state}, err
}

// CheckCorrectlySigned implements STF-HEADER-1 to STF-HEADER-5.
func CheckCorrectlySigned(chain consensus.Chain, parent consensus.Snapshot, block *types.SignedBlock) error {
	return CheckSignedHeader(chain, parent, block.SignedHeader(), ssz.HashTreeRoot(&block.Body))
}

// CheckSignedHeader is CheckCorrectlySigned for a block whose body has the root bodyRoot.
func CheckSignedHeader(chain consensus.Chain, parent consensus.Snapshot, signed types.SignedBlockHeader, bodyRoot types.Root) error {
	header := signed.Header
	if parentRoot := parent.Block.Root(); header.ParentRoot != parentRoot {
		return rule.Errorf("STF-HEADER-1", "wrong_parent", "parent_root=%s, expected %s", header.ParentRoot, parentRoot)
	}
	if err := checkSlot(parent, header); err != nil {
		return err
	}
	if proposer := chain.GetProposer(parent.State.Core.Sets.Active, header.Slot); header.Proposer != proposer {
		return rule.Errorf("STF-HEADER-3", "wrong_proposer", "proposer=%d, expected %d", header.Proposer, proposer)
	}
	if !types.VerifyBLS(parent.State.Core.Groups[header.Proposer].PublicKey, header, chain.GenesisRoot, signed.Signature) {
		return rule.Errorf("STF-HEADER-4", "bad_block_signature", "the signature does not verify under the key of group=%d", header.Proposer)
	}
	if header.BodyRoot != bodyRoot {
		return rule.Errorf("STF-HEADER-5", "wrong_body_root", "body_root=%s, expected %s", header.BodyRoot, bodyRoot)
	}
	return nil
}

func checkSlot(parent consensus.Snapshot, header types.BlockHeader) error {
	if parentSlot := parent.Block.Header.Slot; header.Slot <= parentSlot || header.Slot >= types.MaxSlot {
		return rule.Errorf("STF-HEADER-2", "wrong_slot", "slot=%d, expected above the parent's slot=%d and below 2^40", header.Slot, parentSlot)
	}
	return nil
}

// processBody runs STF-SLOT-1 and steps 2 to 6.
func (t *blockTransition) processBody() error {
	body := &t.block.Body
	advanceSlot(t.core, t.block.Header.ParentRoot, t.block.Header.Slot)
	for _, certificate := range body.Certificates {
		if err := t.processCertificate(certificate); err != nil {
			return err
		}
	}
	for index, evidence := range body.BlockEvidence {
		if err := t.processEvidence(DescribeBlockEvidence(evidence)); err != nil {
			return fmt.Errorf("block_evidence[%d]: %w", index, err)
		}
	}
	for index, evidence := range body.VoteEvidence {
		if err := t.processEvidence(DescribeVoteEvidence(evidence)); err != nil {
			return fmt.Errorf("vote_evidence[%d]: %w", index, err)
		}
	}
	if err := t.processTransfers(); err != nil {
		return err
	}
	for index, operation := range body.Operations {
		if err := t.processOperation(operation); err != nil {
			return fmt.Errorf("operations[%d]: %w", index, err)
		}
	}
	t.removeConvictedGroups()
	return nil
}

// advanceSlot implements STF-SLOT-1. On entry, core.Slot is the parent's slot.
func advanceSlot(core *types.StateCore, parentRoot types.Root, slot uint64) {
	if core.Height == 0 {
		core.Justified.Root = parentRoot
	}
	for pastSlot := max(core.Slot, slot-min(slot, types.RecentRootCount)); pastSlot < slot; pastSlot++ {
		core.RecentRoots[pastSlot%types.RecentRootCount] = parentRoot
	}
	core.Slot = slot
	core.Height++
}

// removeConvictedGroups implements STF-REMOVE-1.
func (t *blockTransition) removeConvictedGroups() {
	sets := &t.core.Sets
	remaining := slices.DeleteFunc(slices.Clone(sets.Active), func(entry types.SetEntry) bool { return t.core.Groups[entry.GroupID].IsConvicted })
	if len(sets.Pending) == 0 && len(remaining) > 0 && len(remaining) < len(sets.Active) && t.signers.HoldTwoThirds(remaining) {
		sets.Pending = remaining
		t.core.PendingSlot = t.core.Slot
	}
}

func (t *blockTransition) checkCommitments() error {
	header := t.block.Header
	expected := consensus.SummarizeState(header, t.state)
	if header.Height != expected.Height || header.JustifiedSlot != expected.JustifiedSlot || header.SetsRoot != expected.SetsRoot || header.RecentRootsRoot != expected.RecentRootsRoot {
		return rule.Errorf("STF-POST-1", "wrong_header_summary", "(height, justified_slot, sets_root, recent_roots_root)=(%d, %d, %s, %s), expected (%d, %d, %s, %s)",
			header.Height, header.JustifiedSlot, header.SetsRoot, header.RecentRootsRoot,
			expected.Height, expected.JustifiedSlot, expected.SetsRoot, expected.RecentRootsRoot)
	}
	if header.StateRoot != expected.StateRoot {
		return rule.Errorf("STF-POST-2", "wrong_state_root", "state_root=%s, expected %s", header.StateRoot, expected.StateRoot)
	}
	return nil
}
