package gossip

import (
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// committeesPerSlot bounds the proposers of one slot: each known set has one.
const committeesPerSlot = 18

type acceptedBlock struct {
	types.SignedBlockHeader
	root types.Root
}

// ValidateBlock is Validate for a block that is already hashed.
func (v *Validator) ValidateBlock(block *types.Block) Result {
	return v.validateBlock(&block.SignedBlock, func() *types.Block { return block })
}

// findRival implements GOSSIP-BLOCK-3 and returns the other accepted header of that slot and proposer, if any.
func (v *Validator) findRival(header *types.BlockHeader, root types.Root) (rival *types.SignedBlockHeader, err error) {
	for _, accepted := range v.blocks[header.Slot] {
		if accepted.Header.Proposer != header.Proposer {
			continue
		}
		if accepted.root == root || rival != nil {
			return nil, types.Reject("GOSSIP-BLOCK-3", "duplicate", "root=%s or two others were accepted for slot=%d", root, header.Slot)
		}
		rival = &accepted.SignedBlockHeader
	}
	return rival, nil
}

// validateBlock calls hashBlock only after the cheap checks and the signature.
func (v *Validator) validateBlock(signed *types.SignedBlock, hashBlock func() *types.Block) Result {
	header, root := &signed.Header, types.ComputeRoot(&signed.Header)
	if err := v.checkSlot("GOSSIP-BLOCK", header.Slot); err != nil {
		return ignore(err)
	}
	if finalizedSlot := v.chain.GetView().Finalized.Header.Slot; header.Slot <= finalizedSlot {
		return ignore(types.Reject("GOSSIP-BLOCK-2", "old_slot", "slot=%d, expected above the finalized %d", header.Slot, finalizedSlot))
	}
	unlock := v.lock()
	_, err := v.findRival(header, root)
	unlock()
	if err != nil {
		return ignore(err)
	}
	v.host.WaitForImport(header.ParentRoot)
	parent := v.chain.GetTreeEntry(header.ParentRoot)
	if parent == nil {
		result := ignore(types.Reject("GOSSIP-BLOCK-4", "unknown_parent", "parent_root=%s is not in the tree", header.ParentRoot))
		if !v.chain.TestFollower(signed, root) {
			result.MissingParent = &header.ParentRoot
		}
		return result
	}
	committee := v.chain.GetCommittee(parent.Header.SetsRoot)
	if committee == nil {
		return ignore(types.Reject("GOSSIP-BLOCK-5", "unknown_sets", "sets_root=%s is not known", parent.Header.SetsRoot))
	}
	if err := v.chain.CheckSignedHeader(parent.Header.Slot, committee, signed); err != nil {
		return reject(err)
	}
	block := hashBlock()
	if err := transition.CheckBodyRoot(block); err != nil {
		return reject(err)
	}

	unlock = v.lock()
	rival, err := v.findRival(header, root)
	if err == nil {
		v.blocks[header.Slot] = append(v.blocks[header.Slot], acceptedBlock{signed.GetSignedHeader(), root})
	}
	unlock()
	if err != nil {
		return ignore(err)
	}
	importBlock := v.host.ImportBlock(block)
	return Result{Verdict: Accept, Effect: func() {
		importBlock()
		if rival != nil {
			v.host.Submit(TopicBlockEvidence, types.Encode(&types.BlockEvidence{First: *rival, Second: block.GetSignedHeader()}))
		}
	}}
}
