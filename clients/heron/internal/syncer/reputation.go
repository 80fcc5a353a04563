package syncer

import (
	"errors"
	"maps"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// penaltySlots is the duration of each penalty.
const penaltySlots = 32

// Reputation holds the penalties that fetches have earned peers and their members. They outlast a connection.
type Reputation struct {
	*environment
	mutex      sync.Mutex
	exclusions map[types.EdKey]exclusion
	// surplusLimitedUntil is when each member's fetches may import surplus blocks again (SYNC-FETCH-6).
	surplusLimitedUntil map[Peer]time.Duration
	// slowUntil is when each member that had a slow fetch stops being asked last (SYNC-FETCH-3).
	slowUntil map[Peer]time.Duration
}

type exclusion struct {
	quotaID        Peer
	client         string
	until          time.Duration
	hasInvalidData bool
}

func newReputation(shared *environment) *Reputation {
	return &Reputation{
		environment: shared, exclusions: map[types.EdKey]exclusion{}, surplusLimitedUntil: map[Peer]time.Duration{}, slowUntil: map[Peer]time.Duration{},
	}
}

func (r *Reputation) getPenaltyEnd() time.Duration { return r.getNow() + r.config.Slots(penaltySlots) }

func (r *Reputation) dropExpired() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.getNow()
	maps.DeleteFunc(r.exclusions, func(_ types.EdKey, excluded exclusion) bool { return now >= excluded.until })
	maps.DeleteFunc(r.slowUntil, func(_ Peer, until time.Duration) bool { return now >= until })
	maps.DeleteFunc(r.surplusLimitedUntil, func(_ Peer, until time.Duration) bool { return now >= until })
}

// ExcludePeer leaves a peer out of the passes (SYNC-ROUND-3).
func (r *Reputation) ExcludePeer(peer Peer, cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, wasExcluded := r.exclusions[peer.Key]
	if !wasExcluded {
		r.Chain.Logger.Warn("excluding a peer from sync", "rule", "SYNC-ROUND-3", "peer", types.FormatHex(peer.Key[:]), "member", peer.Member, "error", cause)
	}
	r.exclusions[peer.Key] = exclusion{peer.getQuotaID(), peer.Client, r.getPenaltyEnd(), previous.hasInvalidData || errors.Is(cause, rule.ErrReject)}
}

// getExclusion also covers the other peers of a member with two excluded ones, since it can issue new keys.
func (r *Reputation) getExclusion(peer Peer) (isExcluded, hasInvalidData bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if excluded, isListed := r.exclusions[peer.Key]; isListed {
		return true, excluded.hasInvalidData
	}
	var excludedClients []string
	for _, excluded := range r.exclusions {
		if excluded.quotaID == peer.getQuotaID() {
			excludedClients = append(excludedClients, excluded.client)
		}
	}
	return wire.ExtendsPenalty(excludedClients, 2, peer.Client), false
}

func (r *Reputation) penalizeMember(penalties map[Peer]time.Duration, peer Peer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	penalties[peer.getQuotaID()] = r.getPenaltyEnd()
}

func (r *Reputation) isMemberPenalized(penalties map[Peer]time.Duration, peer Peer) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getNow() < penalties[peer.getQuotaID()]
}

func (r *Reputation) markSlow(peer Peer)     { r.penalizeMember(r.slowUntil, peer) }
func (r *Reputation) wasSlow(peer Peer) bool { return r.isMemberPenalized(r.slowUntil, peer) }
func (r *Reputation) limitSurplus(peer Peer) { r.penalizeMember(r.surplusLimitedUntil, peer) }
func (r *Reputation) isSurplusLimited(peer Peer) bool {
	return r.isMemberPenalized(r.surplusLimitedUntil, peer)
}

// compareSlowness orders the peers of members that were slow last.
func (r *Reputation) compareSlowness(a, b Peer) int {
	switch isSlow := r.wasSlow(a); {
	case isSlow == r.wasSlow(b):
		return 0
	case isSlow:
		return 1
	}
	return -1
}
