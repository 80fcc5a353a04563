package gossip

import (
	"maps"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const maxBlockAgeSlots = 32

type acceptedHeader struct {
	topic  string
	root   types.Root
	signed types.SignedBlockHeader
}

// BlockFilter remembers the headers that were accepted on the block and manifest topics, by slot.
type BlockFilter struct {
	chain    *chain.Chain
	mutex    sync.Mutex
	accepted map[uint64][]acceptedHeader
}

// IsAccepted reports whether a block of slot with root was accepted with its transfers.
func (f *BlockFilter) IsAccepted(slot uint64, root types.Root) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.ContainsFunc(f.accepted[slot], func(header acceptedHeader) bool { return header.root == root && header.topic != TopicManifest })
}

// IsGossiped reports whether a block of slot with root was accepted on a topic of gossipsub.
func (f *BlockFilter) IsGossiped(slot uint64, root types.Root) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.ContainsFunc(f.accepted[slot], func(header acceptedHeader) bool { return header.root == root && header.topic != TopicPush })
}

// IsAcceptedAfter reports whether a block with root was accepted for a position after finalized.
func (f *BlockFilter) IsAcceptedAfter(root types.Root, finalized types.Position) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, headers := range f.accepted {
		if slices.ContainsFunc(headers, func(header acceptedHeader) bool {
			return header.root == root && header.signed.Header.Position.IsAfter(finalized)
		}) {
			return true
		}
	}
	return false
}

// checkNew implements GOSSIP-BLOCK-3 for one topic: one equivocation in a slot is enough for evidence, so a proposer
// gets no more. It returns the proposer's first other header at the block's position, on either topic, if any.
func (f *BlockFilter) checkNew(topic string, block *types.Block) (other *types.SignedBlockHeader, err error) {
	var positions []types.Position
	hasEquivocated := false
	for _, header := range f.accepted[block.Header.GetSlot()] {
		position := header.signed.Header.Position
		if header.signed.Header.Proposer != block.Header.Proposer {
			continue
		}
		if header.topic == topic {
			if header.root == block.Root {
				return nil, rule.NewError("GOSSIP-BLOCK-3", rule.CodeDuplicate, "block %s was accepted", block.Root)
			}
			hasEquivocated = hasEquivocated || slices.Contains(positions, position)
			positions = append(positions, position)
		}
		if other == nil && position == block.Header.Position && header.root != block.Root {
			other = &header.signed
		}
	}
	if hasEquivocated && slices.Contains(positions, block.Header.Position) {
		return nil, rule.NewError("GOSSIP-BLOCK-3", rule.CodeDuplicate, "proposer=%d already has a second block in slot=%d", block.Header.Proposer,
			block.Header.GetSlot())
	}
	return other, nil
}

// checkViewChange ignores a backup's segment on a block that the head has passed (GOSSIP-BLOCK-7).
func (f *BlockFilter) checkViewChange(header *types.BlockHeader) error {
	rank, headRank := header.GetRank(), f.chain.GetView().Head.Header.GetRank()
	headRank.Position = rank.Position
	if header.Position.IsViewChange() && headRank.Outranks(rank) {
		return rule.NewError("GOSSIP-BLOCK-7", rule.CodeStaleViewChange,
			"the view change has the justified position=%d and height=%d, expected at least the head's %d and %d",
			rank.JustifiedPosition, rank.Height, headRank.JustifiedPosition, headRank.Height)
	}
	return nil
}

// addBlock implements GOSSIP-BLOCK-1 to GOSSIP-BLOCK-5 and GOSSIP-BLOCK-7. It returns evidence for a second header.
func (f *BlockFilter) addBlock(topic string, block *types.Block) (*types.BlockEvidence, error) {
	slot, clockSlot := block.Header.GetSlot(), f.chain.GetClockSlot()
	if f.chain.Rules.Config.IsFuture(slot, f.chain.Clock.NowMs()) {
		return nil, rule.NewError("GOSSIP-BLOCK-1", rule.CodeFutureSlot, "slot=%d, expected at most clock_slot=%d", slot, clockSlot)
	}
	if finalized := f.chain.GetView().Finalized.Header.Position; block.Header.Position.IsAtOrBefore(finalized) ||
		types.IsOlder(slot, clockSlot, maxBlockAgeSlots) {
		return nil, rule.NewError("GOSSIP-BLOCK-2", rule.CodeOldSlot, "position=%d, expected above %d and at least slot %d",
			block.Header.Position, finalized, clockSlot-maxBlockAgeSlots)
	}
	f.mutex.Lock()
	_, err := f.checkNew(topic, block)
	f.mutex.Unlock()
	if err == nil {
		err = f.checkViewChange(&block.Header)
	}
	if err == nil {
		err = f.checkHeader(topic, block)
	}
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	other, err := f.checkNew(topic, block)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(f.accepted, func(slot uint64, _ []acceptedHeader) bool { return types.IsOlder(slot, clockSlot, maxBlockAgeSlots) })
	f.accepted[slot] = append(f.accepted[slot], acceptedHeader{topic, block.Root, block.GetSignedHeader()})
	if other == nil {
		return nil, nil
	}
	return &types.BlockEvidence{First: *other, Second: block.GetSignedHeader()}, nil
}

func (f *BlockFilter) checkHeader(topic string, block *types.Block) error {
	parent := f.chain.FindInTree(block.Header.ParentRoot)
	if parent == nil {
		f.chain.RecordFailedDescendant(block)
		return rule.NewError("GOSSIP-BLOCK-4", rule.CodeUnknownParent, "parent_root=%s is not in the tree", block.Header.ParentRoot)
	}
	schedule := f.chain.States.FindSchedule(parent)
	if schedule == nil {
		return rule.NewError("GOSSIP-BLOCK-5", rule.CodeUnknownSets, "the parent's sets_root=%s is unknown", parent.Header.SetsRoot)
	}
	if err := f.chain.Rules.CheckHeader(schedule, block, transition.Options{}); rule.GetCode(err) == rule.CodeUnsupportedVersion {
		return err
	} else if err != nil {
		return rule.Reject(err)
	}
	if count, limit := len(block.Body.Results), schedule.GetTransferRoom(&f.chain.Rules.Config, block.Header.Position); topic == TopicManifest &&
		count > limit {
		return rule.Reject(rule.NewError("GOSSIP-MANIFEST-3", rule.CodeTooManyTransfers, "transfer_count=%d, expected at most %d", count, limit))
	}
	return nil
}

func (f *BlockFilter) getUsage() bounded.Usage {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	const headerBytes = 512
	headerCount := 0
	for _, headers := range f.accepted {
		headerCount += len(headers)
	}
	return bounded.NewUsage("accepted_headers", headerCount, 3*(maxBlockAgeSlots+6)*f.chain.GetSegmentLimit(), headerBytes)
}
