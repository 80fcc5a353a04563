package transition

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// CheckCorrectlySigned runs the checks after which any failure is the proposer's fault and not the sender's (STF-HEADER-1 to STF-HEADER-6).
func (p *Processor) CheckCorrectlySigned(parent *types.BlockHeader, parentState *state.State, block *types.Block) error {
	if parentRoot := types.ComputeRoot(parent); block.Header.ParentRoot != parentRoot {
		return types.Reject("STF-HEADER-1", types.CodeWrongParent, "parent_root=%s, expected %s", block.Header.ParentRoot, parentRoot)
	}
	if err := p.CheckSignedHeader(parent, parentState.GetSchedule(p.Network), &block.SignedBlock); err != nil {
		return err
	}
	return CheckBodyForm(block)
}

// CheckSignedHeader is CheckProposer followed by the check of the proposer's signature.
func (p *Processor) CheckSignedHeader(parent *types.BlockHeader, schedule *state.Schedule, block *types.SignedBlock) error {
	if err := CheckProposer(parent, schedule, &block.Header); err != nil {
		return err
	}
	return p.checkHeaderSignature(schedule.GetGroupKey(block.Header.Proposer), block, schedule.Committee)
}

// CheckProposer checks a header's position, version and proposer against its parent and that block's schedule.
func CheckProposer(parent *types.BlockHeader, schedule *state.Schedule, header *types.BlockHeader) error {
	if !schedule.IsNextPosition(header.Position) {
		return rejectPosition(parent, header)
	}
	if version := schedule.Upgrade.GetVersion(header.GetSlot()); version > types.HighestVersion {
		return types.Reject("STF-VERSION-2", types.CodeUnsupportedVersion, "version=%d at slot=%d, expected at most %d",
			version, header.GetSlot(), types.HighestVersion)
	}
	if expected := schedule.GetChildProposer(parent, header.Position); header.Proposer != expected {
		return types.Reject("STF-HEADER-3", types.CodeWrongProposer, "proposer=%d at position=%d, expected %d", header.Proposer, header.Position, expected)
	}
	return nil
}

func rejectPosition(parent, header *types.BlockHeader) error {
	return types.Reject("STF-HEADER-2", types.CodeWrongSlot, "position=%d cannot follow the parent's %d", header.Position, parent.Position)
}

// CheckDrawnSigner is the part of CheckSignedHeader that needs only the parent's committee: a group that the schedule could name has signed.
func (p *Processor) CheckDrawnSigner(parent *types.BlockHeader, committee *state.Committee, block *types.SignedBlock) error {
	header := &block.Header
	if !header.Position.IsAfter(parent.Position) || header.Position.Encoded >= types.MaxSlot {
		return rejectPosition(parent, header)
	}
	isCandidate := header.Proposer == parent.Proposer
	if !header.Position.IsInSameView(parent.Position) {
		draws := slices.Collect(committee.DrawGroups(p.GenesisRoot, header.GetSlot()+header.Position.GetView()))
		isCandidate = slices.ContainsFunc(draws, func(entry *types.SetEntry) bool { return entry.GroupID == header.Proposer })
	}
	if !isCandidate {
		return types.Reject("STF-HEADER-3", types.CodeWrongProposer, "proposer=%d cannot propose at position=%d", header.Proposer, header.Position)
	}
	index, isInCommittee := state.FindEntry(committee.Entries, header.Proposer)
	if !isInCommittee {
		return nil // It has left the sets within this view, and only the parent's state has its key.
	}
	return p.checkHeaderSignature(committee.Entries[index].PublicKey, block, nil)
}

func (p *Processor) checkHeaderSignature(key types.BLSKey, block *types.SignedBlock, committee *state.Committee) error {
	header := &block.Header
	if !p.VerifyHeader(key, block, committee) {
		return types.Reject("STF-HEADER-4", types.CodeBadBlockSignature, "the signature at position=%d does not verify for group=%d",
			header.Position, header.Proposer)
	}
	return nil
}

// CheckBodyForm requires the body that the header commits to, with as many certificates as its version allows (STF-HEADER-5, STF-HEADER-6).
func CheckBodyForm(block *types.Block) error {
	if block.Header.BodyRoot != block.ActualBodyRoot {
		return types.Reject("STF-HEADER-5", types.CodeWrongBodyRoot, "body_root=%s, expected %s", block.Header.BodyRoot, block.ActualBodyRoot)
	}
	if certificateCount := len(block.Body.Certificates); certificateCount > 1 && !block.Header.Position.IsSegment() {
		return types.Reject("STF-HEADER-6", types.CodeTooManyCertificates, "certificate_count=%d before version 3, expected at most 1", certificateCount)
	}
	return nil
}
