package core

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// maxRequestsPerSlot times the segment limit is the limit of SERVE-5, for builds and for confirmations.
const maxRequestsPerSlot = 4

// Job is the slow part of a signer's request. A signer's jobs run in order, apart from
// HandleFrame, so that they do not delay its votes.
type Job struct {
	// GetWait returns the time until the job is due, or at most 0 if it is. Signals.Jobs may change it.
	GetWait func() time.Duration
	Run     func()
	// IsConcurrent takes the job out of that order, since it may wait for slots. At most one such job of a signer waits.
	IsConcurrent bool
}

type requestQuota struct{ builds, confirmations bounded.SlotCounter }

func getBuildCounter(quota *requestQuota) *bounded.SlotCounter { return &quota.builds }

// isCurrentSlot reports whether slot is within one of clock_slot.
func (c *Core) isCurrentSlot(slot uint64) bool { return isWithinOneSlot(slot, c.Chain.GetClockSlot()) }

func isWithinOneSlot(slot uint64, clockSlot int64) bool {
	return slot < types.MaxSlot && max(int64(slot)-clockSlot, clockSlot-int64(slot)) <= 1
}

// admitRequest reports whether the signer may have a block of slot executed, and counts the request.
func (s *Signer) admitRequest(slot uint64, getCounter func(*requestQuota) *bounded.SlotCounter) bool {
	c, h, clockSlot := s.core, s.core.Signers, s.core.Chain.GetClockSlot()
	if !c.isCurrentSlot(slot) || c.getServingState() != syncer.Ready || s.groupID >= uint64(len(c.Chain.GetView().HeadState.Core.Groups)) {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.quotas[s.groupID] == nil {
		h.quotas[s.groupID] = new(requestQuota)
	}
	return getCounter(h.quotas[s.groupID]).Increment(clockSlot) <= maxRequestsPerSlot*c.Chain.GetSegmentLimit()
}

// newBuildJob implements SERVE-4. It answers a refused request at once, and returns nil.
func (s *Signer) newBuildJob(request *wire.BuildRequest) *Job {
	builder := s.core.Builder
	isAdmitted := s.admitRequest(request.Slot, getBuildCounter)
	if !isAdmitted {
		s.sendBuildResponse(request.Slot, nil)
		return nil
	}
	getParentWait, getLinkWait := builder.newParentWait(request.Slot), s.core.Links.newLinkWait()
	return &Job{
		GetWait: func() time.Duration { return max(getParentWait(), getLinkWait()) },
		Run:     func() { s.sendBuildResponse(request.Slot, builder.buildInitialBlock(request.Slot, s.groupID)) },
	}
}

// sendBuildResponse keeps and sends block, which may be nil. requested is a slot, or a segment's encoded position.
func (s *Signer) sendBuildResponse(requested uint64, block *types.Block) {
	response := &wire.BuildResponse{Slot: requested}
	if block != nil && s.core.IsReady() {
		s.core.Links.probeLinks(block)
		s.keepBlock(block)
		s.builtRoot.Store(new(block.Root))
		response.Proposals = []wire.Proposal{wire.NewProposal(block)}
	}
	s.connection.Send(wire.NewFrame(wire.KindBuildResponse, response))
}

// newConfirmJob implements SERVE-5. It answers a refused request at once, and returns nil.
func (s *Signer) newConfirmJob(request *wire.ConfirmRequest) *Job {
	c, header := s.core, &request.Proposal.Manifest.Block.Header
	respond := func(verdict uint8) {
		s.connection.Send(wire.NewFrame(wire.KindConfirmResponse, &wire.ConfirmResponse{BlockRoot: header.Root(), Verdict: verdict}))
	}
	isAdmitted := header.Proposer == s.groupID && s.admitRequest(header.GetSlot(),
		func(quota *requestQuota) *bounded.SlotCounter { return &quota.confirmations })
	if !isAdmitted {
		respond(wire.VerdictCannotTell)
		return nil
	}
	if !request.Proposal.Manifest.IsWellFormed() || request.Proposal.Manifest.BuildStub().GetBodyRoot() != header.BodyRoot {
		respond(wire.VerdictMismatch)
		return nil
	}
	parentDeadline := c.Chain.Clock.Monotonic() + timing.ConfirmationParent.Get(c.Config)
	getPartial := sync.OnceValue(func() *partialBlock {
		partial := c.newPartialBlock(&request.Proposal, request.Builder.PublicKey)
		s.confirmation.Store(partial)
		if missing := partial.listMissing(); missing.Count() > 0 {
			c.Environment.RequestBuilderParts(request.Builder, &wire.PartSet{BlockRoot: partial.block.Root, Parts: missing})
		}
		return partial
	})
	return &Job{
		GetWait: func() time.Duration {
			partsWait := getPartial().getWait(timing.ConfirmationPart.Get(c.Config))
			switch {
			case c.Chain.Queue.Contains(header.ParentRoot):
				return c.Config.Slots(1)
			case c.Chain.FindInTree(header.ParentRoot) == nil:
				return parentDeadline - c.Chain.Clock.Monotonic()
			}
			return partsWait
		},
		Run: func() {
			s.confirmation.Store(nil)
			respond(s.confirmBlock(getPartial()))
		},
	}
}

func (s *Signer) confirmBlock(partial *partialBlock) (verdict uint8) {
	c := s.core
	isComplete, err := partial.getResult()
	if !c.IsReady() || err == nil && !isComplete {
		return wire.VerdictCannotTell
	}
	if err == nil {
		err = c.Chain.Proposals.ConfirmBlock(partial.block)
	}
	switch code := rule.GetCode(err); {
	case err == nil:
		s.keepBlock(partial.block)
		return wire.VerdictConfirmed
	case code == rule.CodeUnknownParent || code == rule.CodeUnsupportedVersion:
		return wire.VerdictCannotTell
	}
	c.Chain.Logger.Warn("a block that a signer asked to confirm is invalid", "position", partial.block.Header.Position, "error", err)
	return wire.VerdictMismatch
}

// newHeaderJob joins a signature with a kept body (SERVE-6).
func (s *Signer) newHeaderJob(signed *types.SignedBlockHeader) *Job {
	root, builtRoot := signed.Header.Root(), s.builtRoot.Load()
	return s.newPublishJob(signed.Header.GetSlot(), builtRoot != nil && *builtRoot == root, func() *types.Block {
		if kept := s.findKeptBlock(root); kept != nil {
			return kept.WithSignature(signed.Signature)
		}
		return nil
	})
}

// newProposalJob publishes a block that this node has neither built nor confirmed.
func (s *Signer) newProposalJob(proposal *wire.Proposal) *Job {
	return s.newPublishJob(proposal.Manifest.Block.Header.GetSlot(), true, func() *types.Block {
		signed := proposal.Manifest.Block
		slices.SortFunc(proposal.Parts, func(a, b wire.BlockPart) int { return cmp.Compare(a.Index, b.Index) })
		for _, part := range proposal.Parts {
			signed.Body.Transfers = append(slices.Clip(signed.Body.Transfers), part.Transfers...)
		}
		return types.NewBlock(&signed, nil) // Gossip validation checks its body root.
	})
}

// newPublishJob waits until the block is no longer in the future. getBlock may return nil.
func (s *Signer) newPublishJob(slot uint64, isPusher bool, getBlock func() *types.Block) *Job {
	c := s.core
	return &Job{
		GetWait: func() time.Duration {
			if slot >= types.MaxSlot || int64(slot) != c.Chain.GetClockSlot()+1 {
				return 0
			}
			return c.getTimeUntilSlot(slot) - types.ClockToleranceMs*time.Millisecond
		},
		Run: func() {
			block := getBlock()
			if block == nil || !c.IsReady() {
				return
			}
			err := c.submitBlock(block, isPusher)
			s.logDropped("block", err)
			if err == nil {
				c.ImportAccepted(block)
			}
		},
	}
}
