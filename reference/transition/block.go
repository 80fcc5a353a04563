// Package transition is the executable form of spec/transition.md:
// the state transition. It has no caches and does no I/O.
// Every rejection is a *rule.Error.
package transition

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// blockTransition is one run of the state transition on a copy of the parent state.
type blockTransition struct {
	consensus.Chain
	state      *types.State
	core       *types.StateCore
	block      *types.SignedBlock
	signers    consensus.Signers
	parentCore *types.StateCore
	version    uint64
	// isProposal is true in CompleteBlock: results are written instead of compared, and signatures are not verified.
	isProposal bool
	// isPooledOperation is true in CheckPooledOperation, where there is no block and so no signer.
	isPooledOperation bool
	// isReplay is true in Replay, which applies STF-CERT-6 and STF-TRANSFER-7 on other goroutines.
	isReplay bool
	// previousAccounts has, in Replay, the parent's value of each account that editAccount has returned.
	previousAccounts map[uint64]types.Account
	// referenceIndex is nil unless Replay keeps one from block to block.
	referenceIndex referenceIndex
}

func newBlockTransition(chain consensus.Chain, parent consensus.Snapshot, block *types.SignedBlock) *blockTransition {
	state := ssz.Clone(parent.State)
	version := state.Core.GetVersion(block.Header.Position.GetSlot())
	if version >= types.Version3 && state.Core.Shape < types.LedgerShape {
		state.AdoptLedgerShape(chain.Config.SlotDurationMs) // STF-EXTEND-2: one segment a slot, until the consortium sets an interval.
	}
	return &blockTransition{Chain: chain, state: state, core: &state.Core, block: block, parentCore: &parent.State.Core, version: version}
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
	if err := t.checkCommitments(ssz.HashTreeRoot(t.state)); err != nil {
		return consensus.Snapshot{}, err
	}
	return consensus.Snapshot{Block: block, State: t.state}, nil
}

// CompleteBlock fills in the results and the header of a block on parent, given
// its position and the rest of its body. It verifies no signature and signs nothing.
// If the body breaks a rule, it returns that error and the state at the point
// of failure, and still fills in the header, so that tests can sign invalid blocks.
func CompleteBlock(chain consensus.Chain, parent consensus.Snapshot, block *types.SignedBlock) (consensus.Snapshot, error) {
	block.Header.ParentRoot = parent.Block.Root()
	block.Header.Proposer = chain.GetExpectedProposer(&parent.State.Core, parent.Block.Header.Proposer, block.Header.Position)
	block.Body.Results = make([]uint8, len(block.Body.Transfers))
	t := newBlockTransition(chain, parent, block)
	t.isProposal = true
	err := checkPosition(chain.Config, &parent.State.Core, block.Header.Position)
	if err == nil {
		err = t.processBody()
	}
	consensus.SetCommitments(block, t.state)
	return consensus.Snapshot{Block: block, State: t.state}, err
}

// CheckVersion fails if this program lacks the version of a block at slot on parent (STF-VERSION-2).
func CheckVersion(parent *types.StateCore, slot uint64) error {
	if version := parent.GetVersion(slot); version > types.LatestVersion {
		return rule.Errorf("STF-VERSION-2", rule.UnsupportedVersion, "slot=%d has protocol version=%d, expected at most %d; install a newer program",
			slot, version, types.LatestVersion)
	}
	return nil
}

// refusesKey reports whether key is weak and weak keys are refused: in version 2, and by FC-POLICY-1.
func (t *blockTransition) refusesKey(key types.EdKey) bool {
	return (t.version >= types.Version2 || t.isPooledOperation) && !ed25519.IsStrongKey(key)
}

// isFirstInSlot reports whether the block's parent is of an earlier slot, as it always is before version 3.
func (t *blockTransition) isFirstInSlot() bool {
	return t.block.Header.Position.GetSlot() > t.parentCore.Position.GetSlot()
}

// processBody runs STF-SLOT-1 and steps 2 to 6.
func (t *blockTransition) processBody() error {
	body := &t.block.Body
	advancePosition(t.core, t.block.Header.ParentRoot, t.block.Header.Position)
	if err := t.processCertificates(); err != nil {
		return err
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

// advancePosition implements STF-SLOT-1. On entry, core.Position is the parent's.
func advancePosition(core *types.StateCore, parentRoot types.Root, position types.Position) {
	if core.Height == 0 {
		core.Justified.Root = parentRoot
	}
	parentSlot, slot := core.Position.GetSlot(), position.GetSlot()
	for pastSlot := max(parentSlot, slot-min(slot, types.RecentRootCount)); pastSlot < slot; pastSlot++ {
		core.RecentRoots[pastSlot%types.RecentRootCount] = parentRoot
	}
	core.Position = position
	core.Height++
	if slot > parentSlot {
		core.SlotSegmentCount, core.SlotTransferCount = 0, 0
	}
	if position.IsSegment() {
		core.SlotSegmentCount++
	}
}

// removeConvictedGroups makes the set without them pending, if this block's signers show that it is live (STF-REMOVE-1).
func (t *blockTransition) removeConvictedGroups() {
	sets := &t.core.Sets
	remaining := slices.DeleteFunc(slices.Clone(sets.Active), func(entry types.SetEntry) bool { return t.core.Groups[entry.GroupID].IsConvicted })
	if len(sets.Pending) == 0 && len(remaining) > 0 && len(remaining) < len(sets.Active) && t.signers.HoldTwoThirds(remaining) {
		sets.Pending = remaining
		t.core.PendingPosition = t.core.Position
	}
}

func (t *blockTransition) checkCommitments(stateRoot types.Root) error {
	header := t.block.Header
	expected := consensus.SummarizeState(header, t.state, stateRoot)
	if header.Height != expected.Height || header.JustifiedPosition != expected.JustifiedPosition || header.SetsRoot != expected.SetsRoot ||
		header.RecentRootsRoot != expected.RecentRootsRoot {
		return rule.Errorf("STF-POST-1", rule.WrongHeaderSummary,
			"(height, justified_slot, sets_root, recent_roots_root)=(%d, %d, %s, %s), expected (%d, %d, %s, %s)",
			header.Height, header.JustifiedPosition, header.SetsRoot, header.RecentRootsRoot,
			expected.Height, expected.JustifiedPosition, expected.SetsRoot, expected.RecentRootsRoot)
	}
	if header.StateRoot != expected.StateRoot {
		return rule.Errorf("STF-POST-2", rule.WrongStateRoot, "state_root=%s, expected %s", header.StateRoot, expected.StateRoot)
	}
	return nil
}
