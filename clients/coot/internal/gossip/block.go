package gossip

import (
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// committeesPerSlot bounds the proposers of one slot: each known set has one.
const committeesPerSlot = 18

type acceptedBlock struct {
	types.SignedBlockHeader
	root  types.Root
	topic string
}

// ValidateBlock is Validate for a block that is already hashed.
func (v *Validator) ValidateBlock(block *types.Block) Result {
	return v.validateBlock(&block.SignedBlock, func() *types.Block { return block })
}

// validateBlock calls hashBlock only after the cheap checks and the signature.
func (v *Validator) validateBlock(signed *types.SignedBlock, hashBlock func() *types.Block) Result {
	getBlock := sync.OnceValue(hashBlock)
	result := v.acceptHeader(TopicBlock, signed, types.ComputeRoot(&signed.Header), func() types.Root { return getBlock().ActualBodyRoot })
	if result.Verdict == Accept {
		importBlock, submitEvidence := v.host.ImportBlock(getBlock()), result.Effect
		result.Effect = func() {
			if importBlock(); submitEvidence != nil {
				submitEvidence()
			}
		}
	}
	return result
}

func (v *Validator) validateManifest(manifest *types.BlockManifest) Result {
	transferCount, partCount := manifest.TransferCount, uint64(len(manifest.PartRoots))
	if len(manifest.Block.Body.Transfers) > 0 || transferCount == 0 || transferCount > v.chain.Network.MaxTransfersPerBlock ||
		uint64(len(manifest.Block.Body.Results)) != transferCount || partCount != (transferCount+types.PartTransfers-1)/types.PartTransfers {
		return reject(types.Reject("GOSSIP-MANIFEST-1", "malformed_manifest", "transfer_count=%d with %d results, %d part roots and %d listed transfers, expected 1..%d, a result for each transfer, a root for each part and an empty list",
			transferCount, len(manifest.Block.Body.Results), partCount, len(manifest.Block.Body.Transfers), v.chain.Network.MaxTransfersPerBlock))
	}
	root := types.ComputeRoot(&manifest.Block.Header)
	result := v.acceptHeader(TopicManifest, &manifest.Block, root, manifest.ComputeBodyRoot) // GOSSIP-MANIFEST-2
	if result.Verdict == Accept {
		v.host.AssembleBlock(root, manifest)
	}
	return result
}

// findRival implements GOSSIP-BLOCK-3 and returns the first other header of that slot and proposer that either topic has accepted, if any.
func (v *Validator) findRival(topic string, header *types.BlockHeader, root types.Root) (rival *types.SignedBlockHeader, err error) {
	acceptedCount := 0
	for _, accepted := range v.blocks[header.Slot] {
		if accepted.Header.Proposer != header.Proposer {
			continue
		}
		if accepted.topic == topic {
			if acceptedCount++; accepted.root == root || acceptedCount == 2 {
				return nil, types.Reject("GOSSIP-BLOCK-3", "duplicate", "root=%s or two others were accepted for slot=%d", root, header.Slot)
			}
		}
		if rival == nil && accepted.root != root {
			rival = &accepted.SignedBlockHeader
		}
	}
	return rival, nil
}

// acceptHeader implements GOSSIP-BLOCK-1 to GOSSIP-BLOCK-5. The effect of its result submits the evidence, if there is any.
func (v *Validator) acceptHeader(topic string, signed *types.SignedBlock, root types.Root, computeBodyRoot func() types.Root) Result {
	header := &signed.Header
	if err := v.checkSlot("GOSSIP-BLOCK", header.Slot); err != nil {
		return ignore(err)
	}
	if finalizedSlot := v.chain.GetView().Finalized.Header.Slot; header.Slot <= finalizedSlot {
		return ignore(types.Reject("GOSSIP-BLOCK-2", "old_slot", "slot=%d, expected above the finalized %d", header.Slot, finalizedSlot))
	}
	unlock := v.lock()
	_, err := v.findRival(topic, header, root)
	unlock()
	if err != nil {
		return ignore(err)
	}
	v.host.WaitForImport(header.ParentRoot)
	parent := v.chain.Tree.GetTreeEntry(header.ParentRoot)
	if parent == nil {
		result := ignore(types.Reject("GOSSIP-BLOCK-4", "unknown_parent", "parent_root=%s is not in the tree", header.ParentRoot))
		if !v.chain.TestFollower(signed, root) {
			result.MissingParent = &header.ParentRoot
		}
		return result
	}
	committee := v.chain.States.GetCommittee(parent.Header.SetsRoot)
	if committee == nil {
		return ignore(types.Reject("GOSSIP-BLOCK-5", "unknown_sets", "sets_root=%s is not known", parent.Header.SetsRoot))
	}
	if err := v.chain.Processor.CheckSignedHeader(parent.Header.Slot, committee, signed); err != nil {
		return reject(err)
	}
	if err := transition.CheckBodyRoot(&types.Block{SignedBlock: *signed, ActualBodyRoot: computeBodyRoot()}); err != nil {
		return reject(err)
	}

	unlock = v.lock()
	rival, err := v.findRival(topic, header, root)
	if err == nil {
		v.blocks[header.Slot] = append(v.blocks[header.Slot], acceptedBlock{signed.GetSignedHeader(), root, topic})
	}
	unlock()
	if err != nil {
		return ignore(err)
	}
	if rival == nil {
		return Result{Verdict: Accept}
	}
	evidence := types.Encode(&types.BlockEvidence{First: *rival, Second: signed.GetSignedHeader()})
	return Result{Verdict: Accept, Effect: func() { v.host.Submit(TopicBlockEvidence, evidence) }}
}
