package direct

import (
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/service"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// maxQueuedFrames is the limit of SERVE-8.
	maxQueuedFrames = 64
	// maxRequestsPerSlot is the limit of SERVE-5, for builds and for confirmations.
	maxRequestsPerSlot = 4
	maxKeptBlocks      = 2 * maxRequestsPerSlot
	// keptBlockSlots frees a kept block once a signature for it is no longer to be expected.
	keptBlockSlots = 8
	maxQueuedJobs  = 4
)

type frame struct {
	kind    byte
	payload []byte
}

// slotQuota counts requests in one clock slot.
type slotQuota struct {
	slot  int64
	count int
}

func (q *slotQuota) take(slot int64) bool {
	if q.slot != slot {
		*q = slotQuota{slot: slot}
	}
	q.count++
	return q.count <= maxRequestsPerSlot
}

// signerSession is one signer's connection. Its reader handles votes and routes itself, and
// queues the slow requests for a second goroutine, so that they do not delay votes.
type signerSession struct {
	*connection
	hub        *SignerHub
	groupID    uint64
	isAttached bool
	output     chan frame
	jobs       chan func()
	// reported belongs to the hub's goroutine; the quotas belong to the reader.
	reported              reportedStatus
	builds, confirmations slotQuota

	mutex sync.Mutex
	// kept holds the blocks that were built or confirmed for the latest slot (SERVE-6).
	kept []*types.Block
}

func (h *SignerHub) serve(c *connection) error {
	s := &signerSession{connection: c, hub: h, output: make(chan frame, maxQueuedFrames), jobs: make(chan func(), maxQueuedJobs)}
	isClosed := make(chan struct{})
	defer func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.signers, s)
		close(s.jobs)
		close(isClosed)
	}()
	go s.writeFrames(isClosed)
	go func() {
		for job := range s.jobs {
			job()
		}
	}()
	return c.readFrames(0, s.handleFrame)
}

// send never blocks (SERVE-8).
func (s *signerSession) send(kind byte, payload []byte) {
	select {
	case s.output <- frame{kind, payload}:
	default:
		s.close()
	}
}

func (s *signerSession) writeFrames(isClosed <-chan struct{}) {
	for {
		select {
		case <-isClosed:
			return
		case queued := <-s.output:
			if s.write(queued.kind, queued.payload) != nil {
				s.close()
				return
			}
		}
	}
}

func (s *signerSession) handleFrame(kind byte, payload []byte) error {
	if s.isAttached == (kind == wire.KindAttach) {
		return newWrongKindError(kind)
	}
	switch kind {
	case wire.KindAttach:
		return ssz.DecodeThen(payload, s.attach)
	case wire.KindSubmitVote:
		return ssz.DecodeThen(payload, func(vote *types.SignedVote) error {
			s.submit("vote", func() error { return s.Core.SubmitVote(vote, s) })
			s.Signals.Votes.Notify()
			return nil
		})
	case wire.KindSubmitRoute:
		return ssz.DecodeThen(payload, func(*wire.SignedRoute) error {
			s.submit("route", func() error { return s.Core.Submit(gossip.TopicRoute, payload, s) })
			return nil
		})
	case wire.KindBuildRequest:
		return ssz.DecodeThen(payload, func(request *wire.BuildRequest) error {
			isAllowed := s.builds.take(s.Core.Chain.GetClockSlot())
			s.jobs <- func() { s.buildBlock(request.Slot, isAllowed) }
			return nil
		})
	case wire.KindConfirmRequest:
		return ssz.DecodeThen(payload, func(request *wire.ConfirmRequest) error {
			isAllowed := s.confirmations.take(s.Core.Chain.GetClockSlot())
			s.jobs <- func() { s.confirmBlock(types.NewBlock(&request.Block, nil), isAllowed) }
			return nil
		})
	case wire.KindPublishHeader:
		return ssz.DecodeThen(payload, func(header *types.SignedBlockHeader) error {
			s.jobs <- func() { s.publishKeptBlock(header) }
			return nil
		})
	case wire.KindPublishBlock:
		block, err := types.DecodeBlock(payload)
		if err == nil {
			s.jobs <- func() { s.publishBlock(block) }
		}
		return err
	}
	return newWrongKindError(kind)
}

func (s *signerSession) attach(request *wire.Attach) error {
	s.groupID, s.isAttached = request.GroupID, true
	s.hub.mutex.Lock()
	s.hub.signers[s] = true
	s.hub.mutex.Unlock()
	s.Logger.Info("a signer attached", "group", s.groupID)
	s.Signals.Signers.Notify()
	return nil
}

// submit runs publish if the node is ready (SERVE-1), and reports whether it succeeded.
func (s *signerSession) submit(messageName string, publish func() error) bool {
	if !s.Core.IsReady() {
		return false
	}
	err := publish()
	if err != nil {
		s.Logger.Debug("a signer's message was not published", "message", messageName, "group", s.groupID, "error", err)
	}
	return err == nil
}

func (s *signerSession) keepBlock(block *types.Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(kept *types.Block) bool { return kept.Header.Slot < block.Header.Slot || kept.Root == block.Root })
	s.kept = append(slices.Delete(s.kept, 0, max(0, len(s.kept)+1-maxKeptBlocks)), block)
}

func (s *signerSession) dropOldBlocks(clockSlot int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(kept *types.Block) bool { return types.IsOlder(kept.Header.Slot, clockSlot, keptBlockSlots) })
}

func (s *signerSession) findKeptBlock(root types.Root) *types.Block {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.kept, func(kept *types.Block) bool { return kept.Root == root }); index >= 0 {
		return s.kept[index]
	}
	return nil
}

func (s *signerSession) countKeptBlocks() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.kept)
}

// buildBlock implements SERVE-4.
func (s *signerSession) buildBlock(slot uint64, isAllowed bool) {
	response := wire.BuildResponse{Slot: slot}
	if isAllowed {
		if block := s.Core.BuildBlock(slot, s.groupID, s.Faults.IsCensored); block != nil {
			s.keepBlock(block)
			response.Blocks = []types.SignedBlock{block.SignedBlock}
		}
	}
	s.send(wire.KindBuildResponse, ssz.Marshal(&response))
}

// confirmBlock implements SERVE-5.
func (s *signerSession) confirmBlock(block *types.Block, isAllowed bool) {
	response := wire.ConfirmResponse{BlockRoot: block.Root, Verdict: wire.VerdictCannotTell}
	hasParent := func() bool { return s.Core.Chain.FindInTree(block.Header.ParentRoot) != nil }
	if isAllowed && s.Core.IsReady() && service.WaitUntil(&s.Signals.Chain, s.Core.Config.Slots(1)/12, hasParent) {
		if response.Verdict = s.Core.ConfirmBlock(block); response.Verdict == wire.VerdictConfirmed {
			s.keepBlock(block)
		}
	}
	s.send(wire.KindConfirmResponse, ssz.Marshal(&response))
}

func (s *signerSession) publishKeptBlock(header *types.SignedBlockHeader) {
	if unsigned := s.findKeptBlock(header.Header.Root()); unsigned != nil {
		s.publishBlock(unsigned.WithSignature(header.Signature))
	}
}

// publishBlock implements SERVE-6.
func (s *signerSession) publishBlock(block *types.Block) {
	if slot := block.Header.Slot; slot < types.MaxSlot && int64(slot) == s.Core.Chain.GetClockSlot()+1 {
		time.Sleep(time.Duration(s.Core.Config.SlotStartMs(int64(slot))-types.ClockToleranceMs-s.Core.Chain.Clock.NowMs()) * time.Millisecond)
	}
	if s.submit("block", func() error { return s.Core.SubmitBlock(block) }) {
		s.Core.ImportAccepted(block)
	}
}
