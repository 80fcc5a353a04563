package syncer

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/readiness"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// monitoredPeer is what a Monitor knows of a connected peer. Its flags may precede its first status.
type monitoredPeer struct {
	Peer
	// status is nil until the first one arrives.
	status   *wire.Status
	headRoot types.Root
	// failedHead is the latest head of this peer toward which it has served a failed block. That proves nothing about
	// the same head from another peer, since a faulty one can announce any head.
	failedHead                types.Root
	receivedAt                time.Duration
	isEstablished, isUnbacked bool
}

func (p *monitoredPeer) hasReport() bool { return p.status != nil && !p.IsUnverified }

// getClockMs keeps the arithmetic on a peer's clock from overflowing.
func getClockMs(status *wire.Status) int64 { return int64(min(status.ClockMs, 1<<62)) }

func (m *Monitor) editPeer(key types.EdKey, edit func(*monitoredPeer)) {
	m.lockForChange()
	defer m.mutex.Unlock()
	if m.peers[key] == nil {
		m.peers[key] = new(monitoredPeer)
	}
	edit(m.peers[key])
}

func (m *Monitor) recordStatus(sender Peer, status *wire.Status, headRoot types.Root) {
	m.editPeer(sender.Key, func(peer *monitoredPeer) {
		if !sender.IsUnverified && !m.isLivePeer(peer) {
			m.OnLivePeer()
		}
		peer.Peer, peer.status, peer.headRoot, peer.receivedAt = sender, new(*status), headRoot, m.getNow()
		peer.isEstablished = peer.isEstablished || status.IsReady
	})
}

// RecordSynced handles a peer's Synced frame (NET-STATUS-4).
func (m *Monitor) RecordSynced(key types.EdKey) {
	m.editPeer(key, func(peer *monitoredPeer) { peer.isEstablished = true })
}

func (m *Monitor) removePeer(key types.EdKey) {
	m.lockForChange()
	defer m.mutex.Unlock()
	delete(m.peers, key)
}

func (m *Monitor) setFailedHead(key types.EdKey, root types.Root) {
	m.lockForChange()
	defer m.mutex.Unlock()
	if peer := m.peers[key]; peer != nil {
		peer.failedHead = root
	}
}

// isFailedHead reports whether the chain of an announced head is known to have a failed block.
func (m *Monitor) isFailedHead(a *announcement) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getHeadState(m.peers[a.senderKey], a.headRoot) == readiness.HeadFailed
}

// getHeadState never says HeadKnown, which would take a read of the store. That value matters only
// for a head that outranks the node's own, and no block of the tree does.
func (m *Monitor) getHeadState(sender *monitoredPeer, root types.Root) readiness.HeadState {
	if sender != nil && root == sender.failedHead || m.Chain.Failures.IsFailedOrDescendant(root) {
		return readiness.HeadFailed
	}
	return readiness.HeadUnknown
}

func (m *Monitor) isLivePeer(peer *monitoredPeer) bool {
	return peer.hasReport() && m.isLive(peer.receivedAt)
}

// IsLive reports whether an authenticated peer has sent a status in the last four slots (NET-STATUS-1).
func (m *Monitor) IsLive(key types.EdKey) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peers[key] != nil && m.isLivePeer(m.peers[key])
}

// ListLivePeers returns the live peers in the order of their keys.
func (m *Monitor) ListLivePeers() (peers []Peer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.peers {
		if m.isLivePeer(peer) {
			peers = append(peers, peer.Peer)
		}
	}
	slices.SortFunc(peers, func(a, b Peer) int { return slices.Compare(a.Key[:], b.Key[:]) })
	return peers
}

func (m *Monitor) buildReport(sender *monitoredPeer, status *wire.Status, headRoot types.Root) readiness.Report {
	return readiness.Report{
		ClockMs: getClockMs(status), Head: status.Head.GetRank(), FinalizedHorizon: status.FinalizedHorizon,
		IsReady: status.IsReady, HeadState: m.getHeadState(sender, headRoot),
	}
}

// buildView returns the input of readiness.Decide without its flags of the pass, and without the peers with omittedKeys.
func (m *Monitor) buildView(passStatuses map[types.EdKey]*announcement, omittedKeys ...types.EdKey) *readiness.View {
	chainView := m.Chain.GetView()
	view := &readiness.View{
		Config: m.config, NowMs: m.Chain.Clock.NowMs(), IsReady: m.state == Ready, Head: chainView.Head.Header.GetRank(),
		FinalizedHorizon: chainView.Horizon, MissingCertificate: m.certificates.getMissingPosition(),
		Member: m.Member, Stakes: chainView.HeadState.Committee.ListMemberStakes(), Peers: make([]readiness.Peer, 0, len(m.peers)),
		IsBacked: m.IsBacked(), ArePeersConfigured: m.ArePeersConfigured(), IsPinEstablished: !chainView.IsPinPending,
		HasMarker: m.HasSyncedMarker(), IsAssumedSynced: m.isAssumedSynced,
	}
	if chainView.Waiting != nil {
		view.WaitingHorizon = m.Chain.GetHorizon(chainView.Waiting)
	}
	for key, peer := range m.peers {
		if !peer.hasReport() || slices.Contains(omittedKeys, key) {
			continue
		}
		added := readiness.Peer{
			Member: peer.Member, Client: peer.Client, IsLive: m.isLive(peer.receivedAt), IsEstablished: peer.isEstablished, IsBacked: !peer.isUnbacked,
			Latest: m.buildReport(peer, peer.status, peer.headRoot),
		}
		if announced := passStatuses[key]; announced != nil {
			added.Pass = new(m.buildReport(peer, &announced.status, announced.headRoot))
		}
		view.Peers = append(view.Peers, added)
	}
	return view
}
