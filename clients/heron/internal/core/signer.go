package core

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	maxKeptBlocks = 2 * maxRequestsPerSlot
	// keptBlockSlots frees a kept block once a signature for it is no longer to be expected.
	keptBlockSlots = 7
)

// SignerConnection is the transport of one signer. Neither method may block.
type SignerConnection interface {
	// Send sends frames in one write.
	Send(frames ...wire.Frame)
	// Refuse ends the connection for a bad credential.
	Refuse(cause error)
}

// Signer is one signer's connection.
type Signer struct {
	Origin     grid.Origin
	core       *Core
	connection SignerConnection
	groupID    uint64
	isAttached bool
	// report is nil until the signer sends a SignerStatus.
	report atomic.Pointer[signerReport]
	// clocks is nil until the signer sends a SignerClock.
	clocks atomic.Pointer[clockReport]
	// The reported fields belong to SignerHub.UpdateSigners.
	reported             reportedStatus
	reportedCertificate  *chain.HighestCertificate
	reportedSegments     sentSegmentStatus
	isReportedUndialable bool
	// confirmation is the one that waits for parts, or nil.
	confirmation atomic.Pointer[partialBlock]
	// openSegmentJob is the SegmentRequest that has no answer yet, or nil.
	openSegmentJob atomic.Pointer[segmentJob]
	// builtRoot is the latest block that was built for this signer, or nil.
	builtRoot atomic.Pointer[types.Root]

	mutex sync.Mutex
	// kept holds the blocks that were built or confirmed for the latest slot (SERVE-6).
	kept []*types.Block
}

// ConnectSigner starts the connection of an authenticated signer. A signer trusts its nodes, so
// it may use only its own member's (SERVE-10).
func (h *SignerHub) ConnectSigner(key types.EdKey, member uint64, connection SignerConnection) (*Signer, error) {
	if member != h.core.Member && !h.core.Config.IsDevelopment {
		return nil, rule.NewError("SERVE-10", rule.CodeWrongMember, "the signer has member=%d, expected the node's %d", member, h.core.Member)
	}
	return &Signer{Origin: grid.Origin{Key: key, Member: member, SignerID: h.connectionCount.Add(1)}, core: h.core, connection: connection}, nil
}

// Disconnect ends the connection.
func (s *Signer) Disconnect() {
	s.core.Votes.AccessPool(func(pool *grid.Pool) { pool.DetachSigner(s.Origin) })
	s.core.Fence.removeSigner(s)
	s.replaceSegmentJob(nil)
	h := s.core.Signers
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.signers = slices.DeleteFunc(h.signers, func(other *Signer) bool { return other == s })
}

// checkGroup passes a group that is not registered yet, so that a new one can connect beforehand.
func (s *Signer) checkGroup() error {
	if groups := s.core.Chain.GetView().HeadState.Core.Groups; s.groupID < uint64(len(groups)) && groups[s.groupID].Member != s.Origin.Member {
		return rule.NewError("SERVE-10", rule.CodeWrongMember, "group=%d has member=%d, expected the credential's %d",
			s.groupID, groups[s.groupID].Member, s.Origin.Member)
	}
	return nil
}

// HandleFrame handles a frame of signer.md, and may return a job. An error ends the connection.
func (s *Signer) HandleFrame(kind byte, payload []byte) (job *Job, err error) {
	if s.isAttached == (kind == wire.KindAttach) {
		return nil, wire.NewWrongKindError(kind)
	}
	switch kind {
	case wire.KindAttach:
		return nil, ssz.DecodeThen(payload, s.attachGroup)
	case wire.KindSubmitVote:
		err = wire.DecodeOrReject(payload, s.submitVote)
	case wire.KindSubmitRoute:
		err = ssz.DecodeThen(payload, func(signed *wire.SignedRoute) error { return s.submitRoute(&signed.Route, payload) })
	case wire.KindSignerStatus:
		err = ssz.DecodeThen(payload, s.recordStatus)
	case wire.KindSignerClock:
		err = ssz.DecodeThen(payload, s.recordClock)
	case wire.KindPoll:
		err = s.core.Polls.handlePoll(s.Origin, s.groupID, payload)
	case wire.KindAnswers:
		err = s.core.Polls.handleAnswers(s.Origin, s.groupID, payload)
	case wire.KindBuildRequest:
		return decodeJob(payload, s.newBuildJob)
	case wire.KindSegmentRequest:
		return decodeJob(payload, s.newSegmentJob)
	case wire.KindConfirmRequest:
		return decodeJob(payload, s.newConfirmJob)
	case wire.KindPublishHeader:
		return decodeJob(payload, s.newHeaderJob)
	case wire.KindPublishBlock:
		return decodeJob(payload, s.newProposalJob)
	default:
		err = wire.NewWrongKindError(kind)
	}
	if errors.Is(err, rule.ErrReject) {
		s.core.Environment.BanOrigin(s.Origin, err)
		return nil, nil
	}
	return nil, err
}

func decodeJob[Request any](payload []byte, newJob func(*Request) *Job) (*Job, error) {
	request, err := ssz.Decode[Request](payload)
	if err != nil {
		return nil, err
	}
	return newJob(request), nil
}

func (s *Signer) attachGroup(request *wire.Attach) error {
	s.groupID = request.GroupID
	if err := s.checkGroup(); err != nil {
		s.connection.Refuse(err)
		return nil
	}
	s.isAttached = true
	s.core.Chain.Logger.Info("a signer attached", "group", s.groupID)
	s.core.Votes.AccessPool(func(pool *grid.Pool) { pool.AttachSigner(s.Origin, s.groupID) })
	s.core.Fence.addSigner(s)
	h := s.core.Signers
	h.mutex.Lock()
	h.signers = append(h.signers, s)
	h.mutex.Unlock()
	s.core.Signals.Signers.Notify()
	return nil
}

func (s *Signer) logDropped(messageName string, err error) {
	if err != nil {
		s.core.Chain.Logger.Debug("a signer's message was not published", "message", messageName, "group", s.groupID, "error", err)
	}
}

func (s *Signer) submitVote(vote *wire.SubmittedVote) error {
	if s.core.IsReady() {
		s.core.Votes.AccessPool(func(pool *grid.Pool) { s.logDropped("vote", pool.SubmitVote(s.Origin, vote)) })
	}
	return nil
}

func (s *Signer) submitRoute(route *wire.Route, encoding []byte) error {
	if route.GroupID != s.groupID {
		return rule.Reject(rule.NewError("SERVE-10", rule.CodeWrongMember, "the route is by group=%d, expected the attached %d", route.GroupID, s.groupID))
	}
	if s.core.IsReady() {
		s.logDropped("route", s.core.Submit(gossip.TopicRoute, encoding))
	}
	return nil
}

func (s *Signer) keepBlock(block *types.Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(kept *types.Block) bool {
		return kept.Header.GetSlot() < block.Header.GetSlot() || kept.Root == block.Root
	})
	s.kept = append(slices.Delete(s.kept, 0, max(0, len(s.kept)+1-maxKeptBlocks)), block)
}

func (s *Signer) dropObsoleteBlocks() {
	clockSlot, head := s.core.Chain.GetClockSlot(), s.core.Chain.GetView().Head
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(kept *types.Block) bool {
		isOvertaken := kept.Header.GetSlot()+1 < head.Header.GetSlot()
		return isOvertaken || types.IsOlder(kept.Header.GetSlot(), clockSlot, keptBlockSlots) || kept.Root != head.Root &&
			s.core.Chain.Store.GetEntry(kept.Root) != nil
	})
}

func (s *Signer) findKeptBlock(root types.Root) *types.Block {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.kept, func(kept *types.Block) bool { return kept.Root == root }); index >= 0 {
		return s.kept[index]
	}
	return nil
}

func (s *Signer) countKeptBytes() (byteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, kept := range s.kept {
		byteCount += ssz.GetSize(&kept.SignedBlock)
	}
	return byteCount
}
