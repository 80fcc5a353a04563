package core

import (
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// maxRequestsPerSlot is the limit of SERVE-5, for builds and for confirmations.
	maxRequestsPerSlot = 4
	maxKeptBlocks      = 2 * maxRequestsPerSlot
	// keptBlockSlots frees a kept block once a signature for it is no longer to be expected.
	keptBlockSlots = 8
)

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

// Signer is one signer's connection.
type Signer struct {
	core       *Core
	send       func(kind byte, payload []byte)
	groupID    uint64
	isAttached bool
	// isSubnetDeferred is true from an attachment to a diverged node until the node is ready
	// (GOSSIP-3). After the attachment, SignerHub.mutex guards it.
	isSubnetDeferred bool
	// reported belongs to SignerHub.Update, and the quotas to HandleFrame.
	reported              reportedStatus
	builds, confirmations slotQuota

	mutex sync.Mutex
	// kept holds the blocks that were built or confirmed for the latest slot (SERVE-6).
	kept []*types.Block
}

// Job is the slow part of a signer's request. A signer's jobs run in order, apart from
// HandleFrame, so that they do not delay its votes.
type Job struct {
	// GetWait returns the time until the job is due, or at most 0 if it is. An import may shorten it.
	GetWait func() time.Duration
	Run     func()
}

// Connect starts a signer's connection. send must not block.
func (h *SignerHub) Connect(send func(kind byte, payload []byte)) *Signer {
	return &Signer{core: h.core, send: send}
}

// Disconnect ends the connection.
func (s *Signer) Disconnect() {
	h := &s.core.Signers
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.signers = slices.DeleteFunc(h.signers, func(other *Signer) bool { return other == s })
}

// HandleFrame handles a frame of signer.md, and may return a job. An error ends the connection.
func (s *Signer) HandleFrame(kind byte, payload []byte) (job *Job, err error) {
	c := s.core
	if s.isAttached == (kind == wire.KindAttach) {
		return nil, wire.NewWrongKindError(kind)
	}
	switch kind {
	case wire.KindAttach:
		err = ssz.DecodeThen(payload, s.attach)
	case wire.KindSubmitVote:
		err = ssz.DecodeThen(payload, func(vote *types.SignedVote) error {
			s.submit("vote", func() error { return c.SubmitVote(vote, s) })
			return nil
		})
	case wire.KindSubmitRoute:
		err = ssz.DecodeThen(payload, func(*wire.SignedRoute) error {
			s.submit("route", func() error { return c.Submit(gossip.TopicRoute, payload, s) })
			return nil
		})
	case wire.KindBuildRequest:
		err = ssz.DecodeThen(payload, func(request *wire.BuildRequest) error {
			job = s.newBuildJob(request.Slot)
			return nil
		})
	case wire.KindConfirmRequest:
		err = ssz.DecodeThen(payload, func(request *wire.ConfirmRequest) error {
			job = s.newConfirmJob(types.NewBlock(&request.Block, nil))
			return nil
		})
	case wire.KindPublishHeader:
		err = ssz.DecodeThen(payload, func(signed *types.SignedBlockHeader) error {
			job = s.newPublishJob(signed.Header.Slot, func() *types.Block { return s.signKeptBlock(signed) })
			return nil
		})
	case wire.KindPublishBlock:
		var block *types.Block
		block, err = types.DecodeBlock(payload)
		if err == nil {
			job = s.newPublishJob(block.Header.Slot, func() *types.Block { return block })
		}
	default:
		err = wire.NewWrongKindError(kind)
	}
	return job, err
}

func (s *Signer) attach(request *wire.Attach) error {
	s.groupID, s.isAttached = request.GroupID, true
	s.isSubnetDeferred = s.core.Sync.GetState() == syncer.Diverged
	s.core.Chain.Logger.Info("a signer attached", "group", s.groupID)
	h := &s.core.Signers
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.signers = append(h.signers, s)
	return nil
}

// submit runs publish if the node is ready (SERVE-1), and reports whether it succeeded.
func (s *Signer) submit(messageName string, publish func() error) bool {
	if !s.core.IsReady() {
		return false
	}
	err := publish()
	if err != nil {
		s.core.Chain.Logger.Debug("a signer's message was not published", "message", messageName, "group", s.groupID, "error", err)
	}
	return err == nil
}

func (s *Signer) keepBlock(block *types.Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(kept *types.Block) bool { return kept.Header.Slot < block.Header.Slot || kept.Root == block.Root })
	s.kept = append(slices.Delete(s.kept, 0, max(0, len(s.kept)+1-maxKeptBlocks)), block)
}

func (s *Signer) dropOldBlocks(clockSlot int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(kept *types.Block) bool { return types.IsOlder(kept.Header.Slot, clockSlot, keptBlockSlots) })
}

func (s *Signer) signKeptBlock(signed *types.SignedBlockHeader) *types.Block {
	root := signed.Header.Root()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.kept, func(kept *types.Block) bool { return kept.Root == root }); index >= 0 {
		return s.kept[index].WithSignature(signed.Signature)
	}
	return nil
}

func (s *Signer) countKeptBlocks() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.kept)
}

// newBuildJob implements SERVE-4.
func (s *Signer) newBuildJob(slot uint64) *Job {
	isAllowed := s.builds.take(s.core.Chain.GetClockSlot())
	return &Job{GetWait: func() time.Duration { return 0 }, Run: func() {
		response := wire.BuildResponse{Slot: slot}
		if isAllowed {
			if block := s.core.buildBlock(slot, s.groupID); block != nil {
				s.keepBlock(block)
				response.Blocks = []types.SignedBlock{block.SignedBlock}
			}
		}
		s.send(wire.KindBuildResponse, ssz.Marshal(&response))
	}}
}

// newConfirmJob implements SERVE-5.
func (s *Signer) newConfirmJob(block *types.Block) *Job {
	c := s.core
	isAllowed, deadline := s.confirmations.take(c.Chain.GetClockSlot()), c.Chain.Clock.Monotonic()+c.Config.Slots(1)/12
	return &Job{
		GetWait: func() time.Duration {
			if !isAllowed || !c.IsReady() || c.Chain.FindInTree(block.Header.ParentRoot) != nil {
				return 0
			}
			return deadline - c.Chain.Clock.Monotonic()
		},
		Run: func() {
			response := wire.ConfirmResponse{BlockRoot: block.Root, Verdict: wire.VerdictCannotTell}
			if isAllowed {
				response.Verdict = c.confirmBlock(block)
			}
			if response.Verdict == wire.VerdictConfirmed {
				s.keepBlock(block)
			}
			s.send(wire.KindConfirmResponse, ssz.Marshal(&response))
		},
	}
}

// newPublishJob implements SERVE-6. getBlock may return nil.
func (s *Signer) newPublishJob(slot uint64, getBlock func() *types.Block) *Job {
	c := s.core
	return &Job{
		GetWait: func() time.Duration {
			if slot >= types.MaxSlot || int64(slot) != c.Chain.GetClockSlot()+1 {
				return 0
			}
			return time.Duration(c.Config.SlotStartMs(int64(slot))-types.ClockToleranceMs-c.Chain.Clock.NowMs()) * time.Millisecond
		},
		Run: func() {
			if block := getBlock(); block != nil && s.submit("block", func() error { return c.submitBlock(block) }) {
				c.ImportAccepted(block)
			}
		},
	}
}
