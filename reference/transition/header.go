package transition

import (
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// CheckCorrectlySigned checks that the expected proposer signed this header and body, so that any later failure is the proposer's.
func CheckCorrectlySigned(chain consensus.Chain, parent consensus.Snapshot, block *types.SignedBlock) error {
	return CheckSignedHeader(chain, parent, block, ssz.HashTreeRoot(&block.Body))
}

// CheckSignedHeader is CheckCorrectlySigned for a block, perhaps without its transfers, whose complete body has the root bodyRoot.
func CheckSignedHeader(chain consensus.Chain, parent consensus.Snapshot, block *types.SignedBlock, bodyRoot types.Root) error {
	header, core := block.Header, &parent.State.Core
	if parentRoot := parent.Block.Root(); header.ParentRoot != parentRoot {
		return rule.Errorf("STF-HEADER-1", rule.WrongParent, "parent_root=%s, expected %s", header.ParentRoot, parentRoot)
	}
	if err := checkPosition(chain.Config, core, header.Position); err != nil {
		return err
	}
	if err := CheckVersion(core, header.Position.GetSlot()); err != nil {
		return err
	}
	if proposer := chain.GetExpectedProposer(core, parent.Block.Header.Proposer, header.Position); header.Proposer != proposer {
		return rule.Errorf("STF-HEADER-3", rule.WrongProposer, "proposer=%d, expected %d", header.Proposer, proposer)
	}
	if !types.VerifyBLS(core.Groups[header.Proposer].PublicKey, header, chain.GenesisRoot, block.Signature) {
		return rule.Errorf("STF-HEADER-4", rule.BadBlockSignature, "the signature does not verify under the key of group=%d", header.Proposer)
	}
	if header.BodyRoot != bodyRoot {
		return rule.Errorf("STF-HEADER-5", rule.WrongBodyRoot, "body_root=%s, expected %s", header.BodyRoot, bodyRoot)
	}
	if count := len(block.Body.Certificates); count > 1 && !header.Position.IsSegment() {
		return rule.Errorf("STF-HEADER-6", rule.TooManyCertificates, "certificate count=%d, expected at most 1 before version 3", count)
	}
	return nil
}

// checkPosition implements STF-HEADER-2. After it, a position is a segment's exactly if the block's version is at least 3.
func checkPosition(config types.Config, parent *types.StateCore, position types.Position) error {
	reject := func(expectation string) error {
		return rule.Errorf("STF-HEADER-2", rule.WrongSlot, "position=%d (slot=%d, view=%d, number=%d) after position=%d, expected %s",
			position, position.GetSlot(), position.GetView(), position.GetNumber(), parent.Position, expectation)
	}
	slot, segmentLimit := position.GetSlot(), parent.GetSegmentLimit(config)
	isFirst := slot > parent.Position.GetSlot()
	continuesView := !isFirst && position.GetView() == parent.Position.GetView()
	switch {
	case position.Encode() >= types.MaxSlot || !position.IsAfter(parent.Position):
		return reject("a later position below 2^40")
	case position.IsSegment() != (parent.GetVersion(slot) >= types.Version3):
		return reject("a plain slot before version 3, and a segment's position from then on")
	case !position.IsSegment():
		return nil
	case slot == 0:
		return reject("a slot of at least 1")
	case isFirst && position.GetView() > 0 && segmentLimit == 1:
		return reject("view=0, since the segment limit is 1")
	case !isFirst && parent.SlotSegmentCount >= segmentLimit:
		return reject("a later slot, since this one has reached the segment limit")
	case continuesView && position != parent.Position.GetSuccessor():
		return reject("the next number")
	case !continuesView && position.GetNumber() != 1:
		return reject("number=1 in a new slot or view")
	}
	return nil
}
