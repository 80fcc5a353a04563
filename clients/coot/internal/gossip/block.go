package gossip

import (
	"cmp"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// committeesPerSlot bounds the schedules of one slot: each known set has its own.
const committeesPerSlot = 18

// MaxPushedTransfers limits a block in frame 26 (SEGMENT-PUSH-1).
const MaxPushedTransfers = 12 * types.PartTransfers

type acceptedHeader struct {
	types.SignedBlockHeader
	root  types.Root
	topic string
	// isEquivocation says that the topic had accepted another header of this position and proposer.
	isEquivocation bool
}

type headerPool = lockedList[*acceptedHeader]

// ValidateOwnBlock validates a signer's block for a topic. It neither imports nor assembles it.
func (v *Validator) ValidateOwnBlock(topic string, block *types.Block) Result {
	return v.acceptHeader(topic, &block.SignedBlock, func() types.Root { return block.ActualBodyRoot })
}

// ValidatePushedBlock validates frame 26 as on the topic block (SEGMENT-PUSH-1).
func (v *Validator) ValidatePushedBlock(data []byte) Result {
	signed, err := types.ViewBlock(data)
	if err != nil {
		return rejectMessage(err)
	}
	return v.validateBlock(TopicPush, signed, func() *types.Block { return types.NewBlock(signed, data) })
}

// validateBlock calls hashBlock only after the cheap checks and the signature.
func (v *Validator) validateBlock(topic string, signed *types.SignedBlock, hashBlock func() *types.Block) Result {
	limit := types.PartTransfers
	if topic == TopicPush {
		limit = MaxPushedTransfers
	}
	if len(signed.Body.Transfers) > limit {
		return rejectMessage(types.Reject("GOSSIP-BLOCK-6", types.CodeTooManyTransfers, "transfer_count=%d, expected at most %d", len(signed.Body.Transfers), limit))
	}
	getBlock := sync.OnceValue(hashBlock)
	result := v.acceptHeader(topic, signed, func() types.Root { return getBlock().ActualBodyRoot })
	if result.Verdict == Accept {
		importBlock, submitEvidence := v.host.QueueImport(getBlock()), result.Effect
		result.Effect = func() {
			importBlock()
			if submitEvidence != nil {
				submitEvidence()
			}
		}
	}
	return result
}

func (v *Validator) validateManifest(manifest *types.BlockManifest) Result {
	if manifest.TransferCount == 0 {
		return rejectMessage(types.Reject("GOSSIP-MANIFEST-1", types.CodeMalformedManifest, "transfer_count=0, expected at least 1"))
	}
	if err := manifest.CheckForm(); err != nil {
		return rejectMessage(err)
	}
	result := v.acceptHeader(TopicManifest, &manifest.Block, manifest.ComputeBodyRoot)
	if result.Verdict == Accept {
		v.host.HandleManifest(manifest)
	}
	return result
}

// findConflictingHeader applies GOSSIP-BLOCK-3, and sets isEquivocation. It returns the first other header
// of that position and proposer that either topic has accepted, if any.
func (h *acceptedHeader) findConflictingHeader(earlier []*acceptedHeader) (conflicting *types.SignedBlockHeader, err error) {
	hasEquivocated := false
	for _, accepted := range earlier {
		if accepted.Header.GetSlot() != h.Header.GetSlot() || accepted.Header.Proposer != h.Header.Proposer {
			continue
		}
		isSameTopic, isSamePosition := accepted.topic == h.topic, accepted.Header.Position == h.Header.Position
		if isSameTopic && accepted.root == h.root {
			return nil, types.Reject("GOSSIP-BLOCK-3", types.CodeDuplicate, "root=%s was accepted", h.root)
		}
		hasEquivocated = hasEquivocated || isSameTopic && accepted.isEquivocation
		h.isEquivocation = h.isEquivocation || isSameTopic && isSamePosition
		if conflicting == nil && isSamePosition && accepted.root != h.root {
			conflicting = new(accepted.SignedBlockHeader)
		}
	}
	// One pair is evidence, and more would let a proposer double the imports at each of its positions.
	if h.isEquivocation && hasEquivocated {
		return nil, types.Reject("GOSSIP-BLOCK-3", types.CodeDuplicate, "proposer=%d already has a second header in slot=%d", h.Header.Proposer, h.Header.GetSlot())
	}
	return conflicting, nil
}

// acceptHeader runs the checks that blocks and manifests share. The effect of its result submits the evidence, if there is any.
func (v *Validator) acceptHeader(topic string, signed *types.SignedBlock, computeBodyRoot func() types.Root) Result {
	header := &signed.Header
	if err := v.checkBlockSlot(header.GetSlot()); err != nil {
		return ignoreMessage(err)
	}
	if finalized := v.chain.GetView().Finalized.Header.Position; !header.Position.IsAfter(finalized) {
		return ignoreMessage(types.Reject("GOSSIP-BLOCK-2", types.CodeOldSlot, "position=%d, expected after the finalized %d", header.Position, finalized))
	}
	accepted := acceptedHeader{signed.GetSignedHeader(), types.ComputeRoot(header), topic, false}
	var conflicting *types.SignedBlockHeader
	checkNew := func(earlier []*acceptedHeader) (err error) {
		conflicting, err = accepted.findConflictingHeader(earlier)
		return err
	}
	if err := checkNew(v.headers.listItems()); err != nil {
		return ignoreMessage(err)
	}
	if err := checkViewChange(header, &v.chain.GetView().Head.Header); err != nil {
		return ignoreMessage(err)
	}
	if result := v.checkAgainstParent(&accepted, signed, computeBodyRoot); result.Verdict != Accept {
		return result
	}
	if err := v.headers.appendIf(&accepted, checkNew); err != nil {
		return ignoreMessage(err)
	}
	if conflicting == nil {
		return Result{Verdict: Accept}
	}
	evidence := types.Encode(&types.BlockEvidence{First: *conflicting, Second: accepted.SignedBlockHeader})
	return Result{Verdict: Accept, Effect: func() { v.host.SubmitMessage(TopicBlockEvidence, evidence) }}
}

func (v *Validator) checkAgainstParent(accepted *acceptedHeader, signed *types.SignedBlock, computeBodyRoot func() types.Root) Result {
	parentRoot := signed.Header.ParentRoot
	v.host.WaitForImport(parentRoot)
	parent := v.chain.Tree.GetTreeEntry(parentRoot)
	if parent == nil {
		result := ignoreMessage(types.Reject("GOSSIP-BLOCK-4", types.CodeUnknownParent, "parent_root=%s is not in the tree", parentRoot))
		if !v.chain.TestFailedDescendant(signed, accepted.root) {
			result.MissingParent = &parentRoot
		}
		return result
	}

	schedule := v.chain.States.GetSchedule(parentRoot)
	if schedule == nil {
		return ignoreMessage(types.Reject("GOSSIP-BLOCK-5", types.CodeUnknownSets, "the schedule of parent_root=%s is not in memory", parentRoot))
	}
	err := v.chain.Processor.CheckSignedHeader(&parent.Header, schedule, signed)
	if types.GetCode(err) == types.CodeUnsupportedVersion {
		return ignoreMessage(err)
	}
	if err == nil {
		err = transition.CheckBodyForm(&types.Block{SignedBlock: *signed, ActualBodyRoot: computeBodyRoot()})
	}
	if err != nil {
		return rejectMessage(err)
	}
	transferCount, limit := len(signed.Body.Results), schedule.GetTransferLimit(signed.Header.Position)
	if accepted.topic == TopicManifest && transferCount > limit {
		return rejectMessage(types.Reject("GOSSIP-MANIFEST-3", types.CodeTooManyTransfers, "transfer_count=%d, expected at most %d", transferCount, limit))
	}
	return Result{Verdict: Accept}
}

// checkViewChange refuses a backup's segment on a block that the chain has already passed (GOSSIP-BLOCK-7).
func checkViewChange(header, head *types.BlockHeader) error {
	if header.Position.IsViewChange() && cmp.Or(header.JustifiedPosition.Compare(head.JustifiedPosition), cmp.Compare(header.Height, head.Height)) < 0 {
		return types.Reject("GOSSIP-BLOCK-7", types.CodeStaleViewChange, "justified_position=%d height=%d, expected at least the head's %d and %d",
			header.JustifiedPosition, header.Height, head.JustifiedPosition, head.Height)
	}
	return nil
}

// HasAcceptedBlock reports whether either topic, or a push, has accepted a block.
func (v *Validator) HasAcceptedBlock(root types.Root) bool {
	return slices.ContainsFunc(v.headers.listItems(), func(accepted *acceptedHeader) bool { return accepted.root == root })
}

// HasGossipedBlock is HasAcceptedBlock without the pushes.
func (v *Validator) HasGossipedBlock(root types.Root) bool {
	return slices.ContainsFunc(v.headers.listItems(), func(accepted *acceptedHeader) bool { return accepted.root == root && accepted.topic != TopicPush })
}

// HasAcceptedBody is HasAcceptedBlock without the manifests.
func (v *Validator) HasAcceptedBody(root types.Root) bool {
	return slices.ContainsFunc(v.headers.listItems(), func(accepted *acceptedHeader) bool { return accepted.root == root && accepted.topic != TopicManifest })
}
