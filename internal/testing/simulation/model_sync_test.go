package simulation

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// The kinds of request and response that the model uses.
const (
	kindBlocksAfter = 2
	kindRecord      = 4
	kindUnavailable = 2
)

// modelSync is a simplified form of spec/sync.md that fetches continuously instead of in rounds.
type modelSync struct {
	state SyncState
	peers [maxNodeCount]*modelPeer
	// firstStatusMs is the monotonic time of the first status of this period of syncing, or 0.
	firstStatusMs int64
}

type modelPeer struct {
	status        *types.Status
	arrivalMs     int64
	isFetching    bool
	isEstablished bool
	retryMs       int64
	// lastFetched is the last block that this peer sent.
	lastFetched types.Root
}

func formatSortable(number uint64) string { return fmt.Sprintf("%020d", number) }

func (m *model) getMonotonicMs() int64 { return m.host.GetMonotonicTime().Milliseconds() }

func (m *model) isLive(peer *modelPeer) bool {
	return peer != nil && peer.status != nil && m.getMonotonicMs() < peer.arrivalMs+liveSlots*slotMs
}

func (m *model) isWithinAge(peer *modelPeer, ageSlots int64) bool {
	if !m.isLive(peer) {
		return false
	}
	ageMs := m.host.GetUnixMs() - int64(peer.status.ClockMs)
	return max(ageMs, -ageMs) <= ageSlots*slotMs
}

func (m *model) isCurrent(peer *modelPeer) bool { return m.isWithinAge(peer, 5) }

func (m *model) getNodeClock() *direct.NodeClock {
	members := []uint64{m.environment.Peers[m.environment.Index].Member}
	for index, peer := range m.peers {
		if m.isCurrent(peer) {
			members = append(members, m.environment.Peers[index].Member)
		}
	}
	stake, totalStake := sumMemberStake(&m.store.GetHead().State.Core, members)
	return &direct.NodeClock{ClockMs: uint64(m.host.GetUnixMs()), ClockStake: stake, TotalStake: totalStake}
}

func (m *model) getPeerClockMs() int64 {
	var clocks []int64
	for _, peer := range m.peers {
		if m.isLive(peer) {
			clocks = append(clocks, int64(peer.status.ClockMs)+m.getMonotonicMs()-peer.arrivalMs)
		}
	}
	if len(clocks)%2 == 0 {
		clocks = append(clocks, m.host.GetUnixMs())
	}
	slices.Sort(clocks)
	return clocks[len(clocks)/2]
}

func (m *model) markSynced() {
	m.disk.Write("synced", nil)
	m.disk.Sync("synced")
}

func (m *model) returnToSyncing() { m.state, m.firstStatusMs = Syncing, 0 }

// checkLivePeers would also notice a pause, by the age of the statuses, and so hide the defect that ignores one.
func (m *model) checkLivePeers() {
	if m.state == Ready && !slices.ContainsFunc(m.peers[:], m.isCurrent) && m.defect != "stays ready without peers" && m.defect != "ignores pauses" {
		m.returnToSyncing()
	}
}

func (m *model) broadcastStatus() {
	for peer := range m.peers {
		m.sendStatus(peer)
	}
}

func (m *model) sendStatus(peer int) {
	if _, hasSynced := m.disk.Read("synced"); hasSynced {
		m.host.SendSynced(peer)
	}
	m.host.SendStatus(peer, ssz.MarshalUnchecked(&types.Status{
		ClockMs: uint64(m.host.GetUnixMs()), Head: m.getHead(), FinalizedHorizon: m.store.GetFinalizedHorizon(), IsReady: m.state == Ready,
	}))
	m.sendUnincludedCertificate(peer)
}

func (m *model) HandlePeerConnected(peer int) {
	m.peers[peer] = &modelPeer{}
	m.sendStatus(peer)
}

func (m *model) HandlePeerDisconnected(peer int) { m.peers[peer] = nil }

func (m *model) HandleSynced(peer int) { m.peers[peer].isEstablished = true }

func (m *model) HandleStatus(peer int, status []byte) {
	m.setClock()
	m.peers[peer].status, m.peers[peer].arrivalMs = mustDecode[types.Status](status), m.getMonotonicMs()
	if m.firstStatusMs == 0 {
		m.firstStatusMs = m.getMonotonicMs()
	}
	m.announceChanges()
}

func (m *model) advanceSync() {
	var vouchingMembers []uint64
	pendingCount, hasCompletedPeer := 0, false
	for index, peer := range m.peers {
		if !m.isLive(peer) {
			continue
		}
		switch head := peer.status.Head; {
		case head.Outranks(m.getHead()) && !m.store.IsFutureSlot(head.Position.GetSlot()):
			m.sendRequest(index, Frame{Kind: kindBlocksAfter, Payload: ssz.MarshalUnchecked(&types.BlocksAfterRequest{Count: 8, Locator: m.buildLocator(peer)})})
			pendingCount++
		case peer.status.FinalizedHorizon.IsAfter(m.store.GetFinalizedHorizon()):
			m.sendRequest(index, Frame{Kind: kindRecord})
			pendingCount++
		case !m.store.IsFutureSlot(head.Position.GetSlot()):
			hasCompletedPeer = true
			if peer.isEstablished && m.isWithinAge(peer, freshSlots) {
				vouchingMembers = append(vouchingMembers, m.environment.Peers[index].Member)
			}
		}
	}
	if m.state == Ready || m.firstStatusMs == 0 || !slices.ContainsFunc(m.peers[:], m.isCurrent) {
		return
	}
	_, hasSynced := m.disk.Read("synced")
	isNearClock := int64(m.getHead().Position.GetSlot()) >= m.getClockSlot()-2
	hasWaited := m.getMonotonicMs() >= m.firstStatusMs+slotMs || m.defect == "does not wait a slot"
	isCertified := isNearClock && int64(max(m.store.GetFinalizedHorizon().GetSlot(), 1)) >= m.getClockSlot()-1
	if hasSynced {
		vouchingMembers = append(vouchingMembers, m.environment.Peers[m.environment.Index].Member)
	}
	isVouchedFor := hasWaited && (exceedsThirdOfStake(&m.store.GetHead().State.Core, vouchingMembers) || m.defect == "does not count stake")
	isCaughtUp := isNearClock || hasSynced && pendingCount == 0 && m.defect != "needs a recent block"
	if m.defect == "is ready after any status" || hasCompletedPeer && (isCertified || isVouchedFor && isCaughtUp) {
		m.state = Ready
		m.markSynced()
	}
}

func (m *model) buildLocator(peer *modelPeer) []types.Root {
	return []types.Root{peer.lastFetched, m.getHead().Root(), m.store.GetFinalized().Block.Root()}
}

func (m *model) sendRequest(index int, request Frame) {
	peer := m.peers[index]
	if m.getMonotonicMs() < peer.retryMs || slices.ContainsFunc(m.peers[:], func(other *modelPeer) bool { return other != nil && other.isFetching }) {
		return
	}
	peer.isFetching = true
	m.host.SendRequest(index, request, func(frames []Frame, err error) {
		m.setClock()
		peer.isFetching = false
		if err != nil && m.defect == "bans after a timeout" {
			m.host.BanPeer(index, err)
		}
		if len(frames) == 0 || !m.applyResponse(peer, request.Kind, frames) {
			peer.retryMs, peer.lastFetched = m.getMonotonicMs()+slotMs, types.Root{}
		}
		m.announceChanges()
	})
}

// applyResponse reports whether all frames were usable.
func (m *model) applyResponse(peer *modelPeer, kind uint8, frames []Frame) bool {
	if kind == kindRecord {
		before := m.store.GetFinalizedHorizon()
		return m.addRecord(frames[0].Payload) == nil && m.store.GetFinalizedHorizon().IsAfter(before)
	}
	for _, frame := range frames {
		var signed types.SignedBlock
		if ssz.Unmarshal(frame.Payload, &signed) != nil {
			return false
		}
		if _, isKnown := m.blocks[signed.Root()]; !isKnown && m.importBlock(&signed) != nil {
			return false
		}
		peer.lastFetched = signed.Root()
	}
	return true
}

func (m *model) HandleRequest(_ int, request Frame, respond func([]Frame)) {
	if request.Kind == kindRecord {
		respond([]Frame{{Payload: m.encodeRecord()}})
		return
	}
	// roots is the head's chain, newest first.
	roots := []types.Root{m.view.HeadRoot}
	for roots[len(roots)-1] != m.store.GenesisRoot {
		roots = append(roots, m.blocks[roots[len(roots)-1]].Block.Header.ParentRoot)
	}
	decoded := mustDecode[types.BlocksAfterRequest](request.Payload)
	for _, root := range decoded.Locator {
		if index := slices.Index(roots, root); index >= 0 {
			var frames []Frame
			for index--; index >= 0 && uint64(len(frames)) < decoded.Count; index-- {
				frames = append(frames, Frame{Payload: ssz.MarshalUnchecked(m.blocks[roots[index]].Block)})
			}
			respond(frames)
			return
		}
	}
	respond([]Frame{{Kind: kindUnavailable}})
}
