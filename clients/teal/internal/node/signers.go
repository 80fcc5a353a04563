package node

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxRequestsPerSegment  = 4
	maxOfferAgeSlots       = 4
	proposalLookaheadSlots = 4
	keptBlockLifetimeSlots = 8
	// minDialableTestSlots gives foreign nodes the time to dial a node that has become ready.
	minDialableTestSlots = 2
)

type quotaKey struct {
	groupID   uint64
	kind      uint8
	clockSlot int64
}

// signerService tracks the attached signers, their quotas and their unsigned blocks, and tells them
// about the chain. The methods that send require the ChainService's lock, which orders the frames.
type signerService struct {
	node *Node
	// wasBacked is the result of isBacked at the last call of announceBacking.
	wasBacked atomic.Bool

	mutex         sync.Mutex // Guards the fields below.
	sessions      []*signerSession
	requestCounts map[quotaKey]int
	bannedUntil   map[types.EdKey]time.Time
}

func (s *signerService) listSessions() []*signerSession {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.sessions)
}

func (s *signerService) hasGroup(groupID uint64) bool {
	return slices.ContainsFunc(s.listSessions(), func(session *signerSession) bool { return session.origin.GroupID == groupID })
}

func (s *signerService) isQuorum(voters *committee.Committee) bool {
	bits := ssz.NewBitlist(len(voters.Entries))
	for _, session := range s.listSessions() {
		if index, found := voters.FindIndex(session.origin.GroupID); found {
			bits.Set(index)
		}
	}
	return voters.IsQuorum(bits)
}

func (s *signerService) attachSession(session *signerSession) {
	s.mutex.Lock()
	s.sessions = append(s.sessions, session)
	s.mutex.Unlock()
	s.sendStatus(session)
	if session.wasReady {
		s.offerHead(session)
	}
	s.announceBacking()
	s.node.roundTrips.addSigner(session)
}

func (s *signerService) detachSession(session *signerSession) {
	s.node.roundTrips.removeSigners(session)
	defer s.announceBacking()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sessions = slices.DeleteFunc(s.sessions, func(other *signerSession) bool { return other == session })
}

func (s *signerService) takeQuota(key quotaKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestCounts[key]++
	return s.requestCounts[key] <= maxRequestsPerSegment*s.node.GetSegmentLimit()
}

func (s *signerService) banKey(key types.EdKey, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bannedUntil[key] = time.Now().Add(duration)
}

func (s *signerService) isBanned(key types.EdKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Now().Before(s.bannedUntil[key])
}

func (s *signerService) keepBlock(session *signerSession, block *types.SignedBlock) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(session.kept) > 0 && session.kept[0].Header.GetSlot() > block.Header.GetSlot() {
		return // A later slot's build or confirmation finished first.
	}
	isReplaced := func(other *types.SignedBlock) bool {
		return other.Header.GetSlot() != block.Header.GetSlot() || other.Header == block.Header
	}
	session.kept = append(slices.DeleteFunc(session.kept, isReplaced), block)
}

// findKeptBlock returns the unsigned block with root, or nil.
func (s *signerService) findKeptBlock(root types.Root) *types.SignedBlock {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, session := range s.sessions {
		for _, block := range session.kept {
			if block.Header.ComputeRoot() == root {
				return block
			}
		}
	}
	return nil
}

// signKeptBlock returns a copy of the kept block with that header and signature, or nil.
func (s *signerService) signKeptBlock(signed types.SignedBlockHeader) *types.SignedBlock {
	if block := s.findKeptBlock(signed.Header.ComputeRoot()); block != nil {
		return &types.SignedBlock{Header: signed.Header, Signature: signed.Signature, Body: block.Body}
	}
	return nil
}

func (s *signerService) releaseBlocks(isObsolete func(*types.SignedBlock) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, session := range s.sessions {
		session.kept = slices.DeleteFunc(session.kept, isObsolete)
	}
}

func (s *signerService) startSlot(clockSlot int64) {
	n := s.node
	if n.isReadyForSigners(n.loadSnapshot()) {
		n.clocks.sendSurvey(s.listSessions()...)
	}
	s.sendReachability()
	s.sendStatus(s.listSessions()...)
	s.announceBacking()
	s.releaseBlocks(func(block *types.SignedBlock) bool {
		return int64(block.Header.GetSlot()) < clockSlot-keptBlockLifetimeSlots || n.Chain.chain.GetEntry(block.Header.ComputeRoot()) != nil
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.requestCounts, func(key quotaKey, _ int) bool { return key.clockSlot != clockSlot })
	maps.DeleteFunc(s.bannedUntil, func(_ types.EdKey, until time.Time) bool { return time.Now().After(until) })
}

// sendReachability implements SERVE-14.
func (s *signerService) sendReachability() {
	n, snapshot := s.node, s.node.snapshot.Load()
	isUndialable := snapshot.IsReady() && time.Since(snapshot.StateSince) >= n.Network.GetDuration(minDialableTestSlots) && n.Links.HasOnlyOutboundForeignLinks()
	for _, session := range s.listSessions() {
		if session.wasToldUndialable != isUndialable {
			session.wasToldUndialable = isUndialable
			session.SendFrame(wire.EncodeFrame(wire.KindReachability, &wire.Reachability{IsDialable: !isUndialable}))
		}
	}
}

// reportChanges sends what SERVE-9, SERVE-1 and SERVE-2 ask for, in that order.
func (s *signerService) reportChanges(old, current *Snapshot, chainEvents []chain.Event) {
	var sessions []*signerSession
	for _, session := range s.listSessions() {
		if goodbye := session.checkGroup(current); goodbye != nil {
			session.SendGoodbye(goodbye)
		} else {
			sessions = append(sessions, session)
		}
	}
	if len(sessions) == 0 {
		return
	}
	if old.State != current.State {
		s.sendStatus(sessions...)
	}
	if !s.node.isReadyForSigners(current) {
		return
	}
	if !old.IsReady() {
		s.offerHead(sessions...)
		return
	}
	// One fsync comes first, so that all the frames share a write.
	s.node.ExitOnError(s.node.store.Sync())
	if old.HighestCertificate != current.HighestCertificate {
		s.sendCertified(sessions...)
	}
	if old.GetHead() != current.GetHead() {
		s.sendStatus(sessions...)
	}
	for _, event := range chainEvents {
		if imported, isImport := event.(chain.ImportEvent); isImport {
			s.offerBlock(sessions, imported.Entry, &imported.RecentRoots, imported.Committee)
		}
	}
}

// sendDurable sends a frame that permits a signer to sign, once the store would survive a power loss.
func (s *signerService) sendDurable(frame []byte, sessions ...*signerSession) {
	s.node.ExitOnError(s.node.store.Sync())
	for _, session := range sessions {
		session.SendFrame(frame)
	}
}

func (s *signerService) sendCertified(sessions ...*signerSession) {
	if highest := s.node.Chain.chain.GetHighestCertificate(); highest != nil {
		s.sendDurable(wire.EncodeFrame(wire.KindCertified, &wire.Certified{Position: highest.Data.Position, BlockRoot: highest.Data.BlockRoot}), sessions...)
	}
}

func (s *signerService) sendStatus(sessions ...*signerSession) {
	if len(sessions) == 0 {
		return
	}
	n, service := s.node, s.node.Chain
	for _, session := range sessions {
		if n.isReadyForSigners(n.snapshot.Load()) && !session.wasReady {
			s.sendCertified(session) // The signer's fence needs it (SIGNER-FENCE-1).
			n.segmentStatus.sendStatus(session)
			n.clocks.sendSurvey(session)
		}
	}
	// The state and the clock are read after the fsync of sendCertified (SYNC-RETURN-2).
	proposalSlots, snapshot, nowMs := s.listProposalSlots(), n.EvaluateSnapshot(), n.GetTimeMs()
	state := n.getSignerState(snapshot)
	if state != syncer.StateReady {
		clear(proposalSlots)
	}
	survey := n.SurveyPeers(snapshot, nowMs)
	clock := &wire.NodeClock{ClockMs: uint64(nowMs), ClockStake: survey.ClockStake, TotalStake: survey.TotalStake}
	status := wire.NodeStatus{
		State: uint8(state), PeerClockMs: uint64(n.GetPeerClockMs(nowMs)), Head: n.Faults.FilterSignerHeader(service.chain.GetHead().Header),
	}
	for _, session := range sessions {
		session.wasReady = state == syncer.StateReady
		status.ProposalSlots = slices.Compact(slices.Clone(proposalSlots[session.origin.GroupID]))
		session.SendFrame(wire.EncodeFrame(wire.KindNodeClock, clock))
		session.SendFrame(wire.EncodeFrame(wire.KindNodeStatus, &status))
	}
}

// listProposalSlots returns each group's coming slots, ascending and with repetitions.
func (s *signerService) listProposalSlots() map[uint64][]uint64 {
	n, tree := s.node, s.node.Chain.chain
	clockSlot, proposalSlots := n.GetClockSlot(), map[uint64][]uint64{}
	for slot := uint64(max(clockSlot, 1)); n.Chain.isReady() && slot <= uint64(max(clockSlot, 0))+proposalLookaheadSlots; slot++ {
		for _, parent := range slices.Compact([]*chain.Entry{tree.GetHead(), cmp.Or(tree.SelectParent(slot, n.GetTimeMs()), tree.GetHead())}) {
			schedule, err := tree.LoadSchedule(parent)
			n.ExitOnError(err)
			for _, groupID := range schedule.ListPossibleProposers(n.Network.GenesisRoot, slot) {
				proposalSlots[groupID] = append(proposalSlots[groupID], slot)
			}
		}
	}
	return proposalSlots
}

func (s *signerService) offerHead(sessions ...*signerSession) {
	tree := s.node.Chain.chain
	s.offerBlock(sessions, tree.GetHead(), &tree.GetHeadState().Core.RecentRoots, tree.GetHeadState().GetCommittee())
}

func (s *signerService) offerBlock(sessions []*signerSession, entry *chain.Entry, recentRoots *types.RecentRoots, voters *committee.Committee) {
	n := s.node
	sessions = slices.DeleteFunc(slices.Clone(sessions), func(session *signerSession) bool {
		_, isVoter := voters.FindIndex(session.origin.GroupID)
		return !isVoter
	})
	if len(sessions) == 0 || entry.Header.Height == 0 || n.Network.IsOlderThan(entry.Header.GetSlot(), maxOfferAgeSlots, n.GetTimeMs()) ||
		n.Chain.chain.GetEntry(entry.Root) == nil {
		return
	}
	s.sendDurable(n.Faults.EncodeOffer(wire.Offer{Header: entry.Header, Data: entry.GetVoteData(), RecentRoots: *recentRoots}), sessions...)
}
