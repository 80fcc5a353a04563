package syncer

import (
	"cmp"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Peer identifies the sender of a status.
type Peer struct {
	Key    types.EdKey
	Member uint64
	// Client is the name in the peer's Hello, without the version.
	Client string
	// IsUnverified is set if the head state is too old to check the peer's credential (NET-SESSION-4).
	IsUnverified bool
}

// getQuotaID returns equal values for peers that share their quotas: those of one member.
func (p Peer) getQuotaID() Peer {
	if p.IsUnverified {
		return p
	}
	return Peer{Member: p.Member}
}

// announcement is what a peer claims to have.
type announcement struct {
	senderKey types.EdKey
	status    wire.Status
	headRoot  types.Root
	// orphan is a block with an unknown parent that the peer gossiped, or nil.
	orphan *types.BlockHeader
	// certificate is the peer's unincluded certificate, if this node lacks its block.
	certificate *types.Certificate
	// resumeRoot is the last block of a fetch from this peer that ended early, or zero (SYNC-FETCH-2).
	resumeRoot types.Root
}

type peerState struct {
	Peer
	announcement
	// receivedAt is when the status arrived, announcedAt when its head or horizon first did.
	receivedAt, announcedAt time.Duration
	// clockGapCount is the period's when the status arrived. One from before a pause or a clock step completes no pass (SYNC-ROUND-4).
	clockGapCount uint64
	// isAttempted is set once a ready node has acted on this status.
	isAttempted bool
	// lastEmptyFetchAt is when the peer's latest task ended, if it delivered nothing; otherwise 0.
	lastEmptyFetchAt time.Duration
	// emptyPassExpiry is when the latest pass in which it delivered nothing stops counting.
	emptyPassExpiry time.Duration
	// lacksRecordAt is set once the peer has answered record_at with invalid_request (SYNC-BACKFILL-2).
	lacksRecordAt bool
	// A peer that lacksPin is not asked for it again before pinRetryAt (SYNC-PIN-2).
	lacksPin   bool
	pinRetryAt time.Duration
	// A peer whose anchor conflicts is not asked for one again before anchorRetryAt (SYNC-JUMP-4).
	anchorRetryAt time.Duration
}

func (s *Scheduler) recordStatus(sender Peer, status *wire.Status, headRoot types.Root) (hasWork bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.followPeriod()
	now, peer := s.getNow(), s.peers[sender.Key]
	if peer == nil || peer.clockGapCount != s.period.clockGapCount || !s.isLive(peer.receivedAt) || peer.Peer != sender ||
		status.FinalizedHorizon.IsAfter(peer.status.FinalizedHorizon) {
		s.period.isPassDue = true
	}
	if !sender.IsUnverified && (peer == nil || peer.IsUnverified || !s.isLive(peer.receivedAt)) {
		s.newLivePeerCount++
	}
	if peer == nil {
		peer = &peerState{announcement: announcement{senderKey: sender.Key}}
		s.peers[sender.Key] = peer
	}
	if peer.headRoot != headRoot || peer.status.FinalizedHorizon != status.FinalizedHorizon {
		// A peer whose announcements keep changing does not delay the fetch for ever.
		if peer.isAttempted || !s.requiresFetch(&peer.announcement) {
			peer.announcedAt = now
		}
	}
	if peer.resumeRoot != (types.Root{}) && !s.requiresFetch(&peer.announcement) {
		peer.resumeRoot = types.Root{}
	}
	peer.Peer, peer.status, peer.headRoot, peer.receivedAt = sender, *status, headRoot, now
	peer.clockGapCount, peer.isAttempted = s.period.clockGapCount, false
	if slices.Contains(s.period.lastCompleted, peer) && s.requiresFetch(&peer.announcement) {
		s.period.isPassDue = true
	}
	if slices.Contains(s.period.lastAged, peer) && s.isFresh(status) {
		s.period.isPassDue = true
	}
	if !s.period.hasStatus {
		s.period.hasStatus, s.period.firstStatusAt = true, now
	}
	return s.period.state.RunsPasses() || s.requiresFetch(&peer.announcement) || s.isFutureFetchDue(&peer.announcement) || needsHandoffs(s.Chain)
}

func (s *Scheduler) editPeerState(key types.EdKey, edit func(*peerState)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if peer := s.peers[key]; peer != nil {
		edit(peer)
	}
}

// RecordOrphan asks for the chain of a peer that gossiped a block with an unknown parent (SYNC-HOLD-1).
func (s *Scheduler) RecordOrphan(key types.EdKey, header types.BlockHeader) {
	s.editPeerState(key, func(peer *peerState) { peer.orphan = &header })
}

// RecordCertificate handles a peer's unincluded certificate (NET-STATUS-3). An error calls for the peer's ban.
func (s *Scheduler) RecordCertificate(key types.EdKey, certificate *types.Certificate) error {
	err := addUnincludedCertificate(s.Chain, certificate)
	if err == nil && needsCertifiedBlock(s.Chain, certificate) {
		s.editPeerState(key, func(peer *peerState) { peer.certificate = certificate })
	}
	return err
}

func (s *Scheduler) removePeer(key types.EdKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.peers, key)
}

func (s *Scheduler) listLivePeers() (peers []*peerState) {
	for _, peer := range s.peers {
		if !peer.IsUnverified && s.isLive(peer.receivedAt) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// listUsablePeers returns the live and unverified peers that take part in passes, best head first.
func (s *Scheduler) listUsablePeers() []*peerState {
	var usable, reusable []*peerState
	for _, peer := range s.peers {
		switch isExcluded, hasInvalidData := s.reputation.getExclusion(peer.Peer); {
		case !s.isLive(peer.receivedAt) || hasInvalidData:
		case isExcluded:
			reusable = append(reusable, peer)
		default:
			usable = append(usable, peer)
		}
	}
	// Other joiners with nothing to offer do not count as peers that are left.
	hasServer := slices.ContainsFunc(usable, func(peer *peerState) bool { return peer.status.IsReady || s.requiresFetch(&peer.announcement) })
	if horizon, isWaiting := getWaitingHorizon(s.Chain); isWaiting {
		hasServer = slices.ContainsFunc(usable, func(peer *peerState) bool { return peer.status.FinalizedHorizon.IsAtOrAfter(horizon) })
	}
	if !hasServer || isEndedByPeers(s.monitor.GetSyncingReason()) {
		usable = append(usable, reusable...)
	}
	slices.SortFunc(usable, func(a, b *peerState) int {
		switch slowness := s.reputation.compareSlowness(a.Peer, b.Peer); {
		case slowness != 0:
			return slowness
		case a.status.Head.Outranks(&b.status.Head):
			return -1
		case b.status.Head.Outranks(&a.status.Head):
			return 1
		}
		// The order of arrival spreads joiners over equal servers.
		return cmp.Or(cmp.Compare(b.receivedAt, a.receivedAt), slices.Compare(a.Key[:], b.Key[:]))
	})
	return usable
}

// ListPeers returns the usable peers whose status satisfies isSuitable and whose member is not keeping a slow fetch waiting, best head first.
func (s *Scheduler) ListPeers(isSuitable func(*wire.Status) bool) (peers []Peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, peer := range s.listUsablePeers() {
		if task := s.findRunningTask(peer.Peer); isSuitable(&peer.status) && (task == nil || !task.isSlow || !task.isWaiting) {
			peers = append(peers, peer.Peer)
		}
	}
	return peers
}
