package syncer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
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
	status   wire.Status
	headRoot types.Root
	// orphan is a block with an unknown parent that the peer gossiped, or nil.
	orphan *types.BlockHeader
	// certificate is the peer's loose certificate, if this node lacks its block.
	certificate *types.Certificate
	// resumeRoot is the last block of a fetch from this peer that ended early, or zero (SYNC-FETCH-2).
	resumeRoot types.Root
}

type peerState struct {
	Peer
	announcement
	// receivedAt is when the status arrived, announcedAt when its head or horizon first did.
	receivedAt, announcedAt time.Duration
	// isStale is set if the status arrived before the latest pause or clock step (SYNC-ROUND-4).
	isStale bool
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

type exclusion struct {
	quotaID        Peer
	client         string
	until          time.Duration
	hasInvalidData bool
}

// RecordStatus records a peer's status. It reports whether NextTask may have a new result.
func (m *Machine) RecordStatus(sender Peer, status *wire.Status) bool {
	headRoot := status.Head.Root()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.detectClockGap()
	now, peer := m.getNow(), m.peers[sender.Key]
	if peer == nil || peer.isStale || !m.isRecent(peer) || peer.Peer != sender || status.FinalizedHorizon > peer.status.FinalizedHorizon {
		m.period.isPassDue = true
	}
	if !sender.IsUnverified && (peer == nil || peer.IsUnverified || !m.isRecent(peer)) {
		m.newLivePeerCount++
	}
	if peer == nil {
		peer = new(peerState)
		m.peers[sender.Key] = peer
	}
	if peer.headRoot != headRoot || peer.status.FinalizedHorizon != status.FinalizedHorizon {
		// A peer whose announcements keep changing does not delay the fetch for ever.
		if peer.isAttempted || !m.requiresFetch(&peer.announcement) {
			peer.announcedAt = now
		}
	}
	if peer.resumeRoot != (types.Root{}) && !m.requiresFetch(&peer.announcement) {
		peer.resumeRoot = types.Root{}
	}
	peer.Peer, peer.status, peer.headRoot, peer.receivedAt = sender, *status, headRoot, now
	peer.isStale, peer.isAttempted = false, false
	if status.IsReady {
		m.isEstablished[sender.Key] = true
	}
	if slices.Contains(m.period.lastCompleted, peer) && m.requiresFetch(&peer.announcement) {
		m.period.isPassDue = true
	}
	if slices.Contains(m.period.lastAged, peer) && m.isFresh(status) {
		m.period.isPassDue = true
	}
	if !m.period.hasStatus {
		m.period.hasStatus, m.period.firstStatusAt = true, now
	}
	return m.state.RunsPasses() || m.requiresFetch(&peer.announcement) || needsHandoffs(m.Chain)
}

// RecordSynced handles a peer's Synced frame (NET-STATUS-4).
func (m *Machine) RecordSynced(key types.EdKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isEstablished[key] = true
}

func (m *Machine) editPeer(key types.EdKey, edit func(*peerState)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if peer := m.peers[key]; peer != nil {
		edit(peer)
	}
}

// RecordOrphan asks for the chain of a peer that gossiped a block with an unknown parent (SYNC-HOLD-1).
func (m *Machine) RecordOrphan(key types.EdKey, header types.BlockHeader) {
	m.editPeer(key, func(peer *peerState) { peer.orphan = &header })
}

// RecordCertificate handles a peer's loose certificate (NET-STATUS-3). An error calls for the peer's ban.
func (m *Machine) RecordCertificate(key types.EdKey, certificate *types.Certificate) error {
	err := addLooseCertificate(m.Chain, certificate)
	if err == nil && needsCertifiedBlock(m.Chain, certificate) {
		m.editPeer(key, func(peer *peerState) { peer.certificate = certificate })
	}
	return err
}

// RemovePeer forgets a disconnected peer.
func (m *Machine) RemovePeer(key types.EdKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.peers, key)
	delete(m.isEstablished, key)
}

// ExcludePeer leaves a peer out of the passes (SYNC-ROUND-3).
func (m *Machine) ExcludePeer(peer Peer, cause error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.excludePeer(peer, cause)
}

func (m *Machine) excludePeer(peer Peer, cause error) {
	previous, wasExcluded := m.exclusions[peer.Key]
	if !wasExcluded {
		m.Chain.Logger.Warn("excluding a peer from sync", "rule", "SYNC-ROUND-3", "peer", types.FormatHex(peer.Key[:]), "member", peer.Member, "error", cause)
	}
	m.exclusions[peer.Key] = exclusion{peer.getQuotaID(), peer.Client, m.getNow() + m.config.Slots(exclusionSlots), previous.hasInvalidData || errors.Is(cause, rule.ErrReject)}
}

// isExcluded also covers the other peers of a member with two excluded ones, since it can issue new keys.
func (m *Machine) isExcluded(peer *peerState) bool {
	var excludedClients []string
	for key, excluded := range m.exclusions {
		if key == peer.Key {
			return true
		}
		if excluded.quotaID == peer.getQuotaID() {
			excludedClients = append(excludedClients, excluded.client)
		}
	}
	return wire.ExtendsPenalty(excludedClients, 2, peer.Client)
}

func (m *Machine) isRecent(peer *peerState) bool {
	return m.getNow()-peer.receivedAt <= m.config.Slots(wire.LivenessSlots)
}

func (m *Machine) listLivePeers() (peers []*peerState) {
	for _, peer := range m.peers {
		if !peer.IsUnverified && m.isRecent(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// ListLiveKeys returns the keys of the live peers, ascending.
func (m *Machine) ListLiveKeys() (keys []types.EdKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.listLivePeers() {
		keys = append(keys, peer.Key)
	}
	slices.SortFunc(keys, func(a, b types.EdKey) int { return slices.Compare(a[:], b[:]) })
	return keys
}

// listUsablePeers returns the live and unverified peers that take part in passes, best head first.
func (m *Machine) listUsablePeers() []*peerState {
	var usable, reusable []*peerState
	for key, peer := range m.peers {
		switch {
		case !m.isRecent(peer) || m.exclusions[key].hasInvalidData:
		case m.isExcluded(peer):
			reusable = append(reusable, peer)
		default:
			usable = append(usable, peer)
		}
	}
	// Other joiners with nothing to offer do not count as peers that are left.
	hasServer := slices.ContainsFunc(usable, func(peer *peerState) bool { return peer.status.IsReady || m.requiresFetch(&peer.announcement) })
	if horizon, isWaiting := getWaitingHorizon(m.Chain); isWaiting {
		hasServer = slices.ContainsFunc(usable, func(peer *peerState) bool { return peer.status.FinalizedHorizon >= horizon })
	}
	if !hasServer || m.period.isStakeUnmet {
		usable = append(usable, reusable...)
	}
	slices.SortFunc(usable, func(a, b *peerState) int {
		switch slowness := m.compareSlowness(a, b); {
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
func (m *Machine) ListPeers(isSuitable func(*wire.Status) bool) (peers []Peer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.listUsablePeers() {
		if task := m.findRunningTask(peer.Peer); isSuitable(&peer.status) && (task == nil || !task.isSlow || !task.isWaiting) {
			peers = append(peers, peer.Peer)
		}
	}
	return peers
}

// IsLive reports whether an authenticated peer has sent a status in the last four slots (NET-STATUS-1).
func (m *Machine) IsLive(key types.EdKey) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer := m.peers[key]
	return peer != nil && !peer.IsUnverified && m.isRecent(peer)
}

// sumMemberStakes counts each member of peers once.
func (m *Machine) sumMemberStakes(peers []*peerState, isCounted func(*peerState) bool) (stake uint64) {
	committee, counted := m.Chain.GetView().HeadState.Committee, map[uint64]bool{}
	for _, peer := range peers {
		if !counted[peer.Member] && isCounted(peer) {
			counted[peer.Member] = true
			stake += committee.GetMemberStake(peer.Member)
		}
	}
	return stake
}
