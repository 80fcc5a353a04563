package p2p

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	banPenalty       = 100
	banSlots         = 32
	maxBansPerMember = 4
)

// penalty is the score of NET-SCORE-1, stored as the time at which it will have fallen to zero.
type penalty struct {
	zeroAt, bannedUntil time.Time
	// member is nil unless the peer was authenticated.
	member *uint64
	client string
}

func (h *Host) countPeers(matches func(*peer) bool) (count int) {
	for _, current := range h.peers {
		if matches(current) {
			count++
		}
	}
	return count
}

// findPeer returns the connected peer with key, or nil.
func (h *Host) findPeer(key types.EdKey) *peer { return h.peers[toPeerID(key)] }

// frameCounter counts a peer's frames of one kind in windows of one slot.
type frameCounter struct {
	windowStart time.Time
	count       int
}

// countFrame adds a frame and returns the count of the current window.
func (c *frameCounter) countFrame(now time.Time, slotDuration time.Duration) int {
	if now.Sub(c.windowStart) >= slotDuration {
		*c = frameCounter{windowStart: now}
	}
	c.count++
	return c.count
}

func (h *Host) hasRecentStatus(current *peer) bool {
	return current.isAccepted() && current.status.IsRecent(h.slotDuration)
}

func (h *Host) isLive(current *peer) bool {
	return current.state == peerAuthenticated && h.hasRecentStatus(current)
}

// findMember returns the member of an authenticated peer.
func (h *Host) findMember(id libp2ppeer.ID) (member uint64, isAuthenticated bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if current := h.peers[id]; current != nil && current.state == peerAuthenticated {
		return current.getMember(), true
	}
	return 0, false
}

// ListStatuses returns the statuses of the live peers and the unverified peers, in random order.
func (h *Host) ListStatuses() []wire.PeerStatus {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	statuses, peers := wire.NewStatusList(len(h.peers)), slices.AppendSeq(make([]*peer, 0, len(h.peers)), maps.Values(h.peers))
	shuffleItems(peers)
	for _, current := range peers {
		if h.hasRecentStatus(current) {
			current.status.IsLive = current.state == peerAuthenticated
			statuses = append(statuses, current.status)
		}
	}
	return statuses
}

// ListSilentStatuses returns the last statuses of the authenticated peers that are no longer live.
func (h *Host) ListSilentStatuses() (statuses []wire.PeerStatus) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, current := range h.peers {
		if current.state == peerAuthenticated && !h.isLive(current) && !current.status.ReceivedAt.IsZero() {
			current.status.IsLive = false
			statuses = append(statuses, current.status)
		}
	}
	return statuses
}

func shuffleItems[T any](items []T) {
	rand.Shuffle(len(items), func(a, b int) { items[a], items[b] = items[b], items[a] })
}

// CountLivePeers returns the number of live peers.
func (h *Host) CountLivePeers() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.countPeers(h.isLive)
}

// PeerSummary describes an authenticated peer.
type PeerSummary struct {
	ID, Address, Client string
	Member              uint64
	IsOutbound          bool
	HighestVersion      types.Version
}

// ListPeers returns the authenticated peers.
func (h *Host) ListPeers() (summaries []PeerSummary) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(h.peers)) {
		if current := h.peers[id]; current.state == peerAuthenticated {
			summaries = append(summaries, PeerSummary{id.String(), current.address, string(current.hello.Client),
				current.getMember(), current.isOutbound, current.hello.HighestVersion})
		}
	}
	return summaries
}

// PenalizePeer charges amount to a peer's score, which may ban it (NET-SCORE-1).
func (h *Host) PenalizePeer(key types.EdKey, amount int, cause error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.addPenalty(key, amount, cause)
}

func (h *Host) addPenalty(key types.EdKey, amount int, cause error) {
	now, score := time.Now(), h.penalties[key]
	if score == nil {
		score = new(penalty)
		h.penalties[key] = score
	}
	if current := h.findPeer(key); current != nil && current.state == peerAuthenticated {
		score.member, score.client = new(current.getMember()), current.status.Client
	}
	if now.Before(score.bannedUntil) {
		return
	}
	if score.zeroAt.Before(now) {
		score.zeroAt = now
	}
	// The penalty falls in whole steps, so a partly elapsed slot has not lowered it yet.
	score.zeroAt = score.zeroAt.Add(time.Duration(amount) * h.slotDuration)
	if score.zeroAt.Sub(now) <= (banPenalty-1)*h.slotDuration {
		h.Logger.Debug("peer is penalized", "peer", formatKey(key), "cause", cause)
		return
	}
	score.bannedUntil = now.Add(banSlots * h.slotDuration)
	h.bannedCount++
	h.Logger.Warn("peer is banned (NET-SCORE-1)", "peer", formatKey(key), "cause", cause)
	if current := h.findPeer(key); current != nil {
		h.closeWithGoodbye(current, wire.NewGoodbye(wire.ReasonProtocolViolation, cause.Error()))
	}
}

func (h *Host) isRefused(key types.EdKey) bool {
	score := h.penalties[key]
	return score != nil && time.Now().Before(score.bannedUntil) || h.Handler.IsBlocked(key)
}

// CountBans returns the number of bans since the start.
func (h *Host) CountBans() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.bannedCount
}

func (h *Host) listBannedClients(member uint64) (clients []string) {
	for _, score := range h.penalties {
		if score.member != nil && *score.member == member && time.Now().Before(score.bannedUntil) {
			clients = append(clients, score.client)
		}
	}
	return clients
}
