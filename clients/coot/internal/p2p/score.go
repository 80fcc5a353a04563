package p2p

import (
	"cmp"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The values of NET-SCORE-1.
const (
	minorPenalty = 10
	banPenalty   = 100
	banSlots     = 32
	// maxBannedKeys of a foreign member stop its new peers.
	maxBannedKeys = 4
	maxScores     = 4096
)

// slotCounter counts a peer's frames of one kind in the current slot.
type slotCounter struct {
	slot  int64
	count int
}

func (c *slotCounter) incrementCount(slot int64) int { return c.addCount(slot, 1) }

func (c *slotCounter) addCount(slot int64, addedCount int) int {
	if slot != c.slot {
		*c = slotCounter{slot: slot}
	}
	c.count += addedCount
	return c.count
}

// memberCounters counts each member's events in the current slot. It is safe for concurrent use.
type memberCounters struct {
	mutex    sync.Mutex
	counters [types.MaxMembers]slotCounter
}

// addCount returns the member's count in slot, with addedCount.
func (c *memberCounters) addCount(member uint64, slot int64, addedCount int) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.counters[member].addCount(slot, addedCount)
}

type score struct {
	member  uint64
	client  string
	penalty int
	// decayedAt and bannedUntil are monotonic times.
	decayedAt, bannedUntil time.Duration
}

// scoreBoard keeps penalties by node key.
type scoreBoard struct {
	clock  clock.Clock
	slot   time.Duration
	mutex  sync.Mutex
	scores *lru.Cache[types.EdKey, score]
}

func newScoreBoard(timeSource clock.Clock, slot time.Duration) *scoreBoard {
	return &scoreBoard{clock: timeSource, slot: slot, scores: limits.NewCache[types.EdKey, score](maxScores)}
}

// addPenalty reports whether the penalty starts a ban.
func (b *scoreBoard) addPenalty(key types.EdKey, member uint64, client string, points int) (isNewBan bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := b.clock.Elapsed()
	current, _ := b.scores.Get(key)
	current.member, current.client = member, client
	slotCount := (now - current.decayedAt) / b.slot
	current.penalty, current.decayedAt = current.penalty-int(slotCount), current.decayedAt+slotCount*b.slot
	if current.penalty <= 0 {
		current.penalty, current.decayedAt = 0, now
	}
	current.penalty = min(current.penalty+points, banPenalty)
	isNewBan = current.penalty == banPenalty && current.bannedUntil <= now
	if isNewBan {
		current.bannedUntil = now + banSlots*b.slot
	}
	b.scores.Add(key, current)
	return isNewBan
}

func (b *scoreBoard) isBanned(key types.EdKey) bool {
	current, _ := b.scores.Peek(key)
	return current.bannedUntil > b.clock.Elapsed()
}

// refusesMember reports whether a foreign member has too many banned keys to be given a new peer that runs client, which is empty if unknown.
func (n *Network) refusesMember(member uint64, client string) bool {
	var bannedClients []string
	now := n.getElapsed()
	for _, current := range n.scores.scores.Values() {
		if current.member == member && current.bannedUntil > now {
			bannedClients = append(bannedClients, current.client)
		}
	}
	return wire.IsPenaltyExtended(bannedClients, maxBannedKeys, client) && member != n.Identity.GetMember()
}

// penalizePeer adds to a peer's penalty. The caller does not hold the lock.
func (n *Network) penalizePeer(current *remote, points int, cause error) {
	n.Logger.Debug("penalizing a peer", "peer", current.key, "points", points, "error", cause)
	defer n.lock()()
	// Keys without a credential are free, and their entries would evict the real bans.
	if !current.isOutbound && current.member >= types.MaxMembers {
		n.closeWithGoodbye(current, wire.NewGoodbye(types.GoodbyeProtocolViolation, cause.Error()))
		return
	}
	if n.scores.addPenalty(current.key, current.member, current.client, points) {
		n.Logger.Warn("banning a peer (NET-SCORE-1)", "peer", current.key, "error", cause)
		n.Node.CountBan()
		n.closeWithGoodbye(cmp.Or(n.peers[current.id], current), wire.NewGoodbye(types.GoodbyeProtocolViolation, cause.Error()))
	}
}
