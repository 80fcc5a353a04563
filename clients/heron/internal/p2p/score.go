package p2p

import (
	"maps"
	"math"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Penalties of NET-SCORE-1.
const (
	minorPenalty = 10
	banPenalty   = 100
	banSlots     = 32
	// A member with maxBannedKeys gets no new peer, since it can issue any number of keys.
	maxBannedKeys = 4
	// maxScores bounds the keys with a penalty. Past it, only a ban starts an entry.
	maxScores = 8192
	// unknownMember stands for a peer that is not authenticated.
	unknownMember = math.MaxUint64
)

type score struct {
	member  uint64
	client  string
	penalty int
	// decayedAt is the time up to which the penalty has been lowered.
	decayedAt   time.Time
	bannedUntil time.Time
}

// scoreTable holds the penalties of authenticated peers, by node key.
type scoreTable struct {
	slotDuration time.Duration
	mutex        sync.Mutex
	entries      map[types.EdKey]*score
}

// addPenalty reports whether the penalty starts a ban.
func (t *scoreTable) addPenalty(key types.EdKey, member uint64, client string, penalty int, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.entries, func(_ types.EdKey, entry *score) bool {
		slotCount := now.Sub(entry.decayedAt) / t.slotDuration
		entry.penalty, entry.decayedAt = max(0, entry.penalty-int(slotCount)), entry.decayedAt.Add(slotCount*t.slotDuration)
		return entry.penalty == 0 && !now.Before(entry.bannedUntil)
	})
	entry := t.entries[key]
	if entry == nil && len(t.entries) >= maxScores && penalty < banPenalty {
		return false
	}
	if entry == nil {
		entry = &score{member: member, client: client, decayedAt: now}
		t.entries[key] = entry
	}
	if now.Before(entry.bannedUntil) {
		return false
	}
	entry.penalty = min(entry.penalty+penalty, banPenalty)
	if entry.penalty == banPenalty {
		entry.bannedUntil = now.Add(banSlots * t.slotDuration)
	}
	return entry.penalty == banPenalty
}

func (t *scoreTable) getUsage() bounded.Usage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return bounded.NewUsage("peer_scores", len(t.entries), maxScores+maxBannedKeys*types.MaxMembers, 128)
}

func (t *scoreTable) isBanned(key types.EdKey, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[key]
	return entry != nil && now.Before(entry.bannedUntil)
}

func (t *scoreTable) isMemberRefused(member uint64, client string, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var bannedClients []string
	for _, entry := range t.entries {
		if entry.member == member && now.Before(entry.bannedUntil) {
			bannedClients = append(bannedClients, entry.client)
		}
	}
	return wire.ExtendsPenalty(bannedClients, maxBannedKeys, client)
}

func (n *Network) isRefused(key types.EdKey) bool {
	return n.scores.isBanned(key, time.Now()) || n.Faults.IsBlocked(key)
}

func (n *Network) penalizePeer(key types.EdKey, penalty int, cause error) {
	n.Logger.Debug("penalizing a peer", "peer", types.FormatHex(key[:]), "penalty", penalty, "error", cause)
	member, client := uint64(unknownMember), ""
	if s := n.findSession(key); s != nil && s.getInfo().trust == trustAuthenticated {
		member, client = s.getInfo().member, s.getInfo().clientName
	}
	isNewlyBanned := n.scores.addPenalty(key, member, client, penalty, time.Now())
	if !isNewlyBanned {
		return
	}
	n.Logger.Warn("banning a peer", "rule", "NET-SCORE-1", "peer", types.FormatHex(key[:]), "error", cause)
	n.Metrics.BannedPeers.Inc()
	if s := n.findSession(key); s != nil {
		go n.sendGoodbye(s, &wire.Goodbye{Reason: wire.ReasonViolation, Message: wire.TruncateText(cause.Error())})
	}
}

// Ban implements syncer.Network.
func (n *Network) Ban(key types.EdKey, cause error) { n.penalizePeer(key, banPenalty, cause) }
