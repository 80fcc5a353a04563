package direct

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of GRID-LINK-1, GRID-LINK-2 and GRID-BAN-1.
const (
	maxOwnLinks            = 256
	maxOwnBackoffSlots     = 8
	maxForeignBackoffSlots = 32
	linkBanSlots           = 256
	// A member with throttlingBanCount banned keys gets one new link in each epoch.
	throttlingBanCount     = 2
	maxUnconfirmedOwnDials = 8
	// A foreign member may open maxNewLinks links in newLinkWindowSlots, since each link has quotas of its own.
	maxNewLinks        = 32
	newLinkWindowSlots = 8
	// maxPolicyEntries bounds the backoffs, and the bans, that ever new keys can cause.
	maxPolicyEntries = 8192
)

type backoff struct {
	slotCount int
	until     time.Time
	isActive  bool
	isRefusal bool
}

type linkBan struct {
	member uint64
	client string
	until  time.Time
}

// linkPolicy decides which nodes may get links. It does no I/O and is not safe for concurrent use.
type linkPolicy struct {
	config     *types.Config
	ownMember  uint64
	backoffs   map[grid.Origin]backoff
	bans       map[types.EdKey]linkBan
	lastLinkAt [types.MaxMembers]time.Time
	acceptedAt [types.MaxMembers][]time.Time
}

func newLinkPolicy(config *types.Config, ownMember uint64) *linkPolicy {
	return &linkPolicy{config: config, ownMember: ownMember, backoffs: map[grid.Origin]backoff{}, bans: map[types.EdKey]linkBan{}}
}

// evictIfFull deletes an arbitrary entry of a full map.
func evictIfFull[K comparable, V any](entries map[K]V) {
	for key := range entries {
		if len(entries) < maxPolicyEntries {
			return
		}
		delete(entries, key)
	}
}

// recordFailure follows a failed dial or a lost link. With isRefusal, the longest backoff applies at once.
func (p *linkPolicy) recordFailure(node grid.Origin, isRefusal bool, now time.Time) {
	slotCount := min(max(2*p.backoffs[node].slotCount, 1), maxForeignBackoffSlots)
	switch {
	case isRefusal:
		slotCount = maxForeignBackoffSlots
	case node.Member == p.ownMember:
		slotCount = min(slotCount, maxOwnBackoffSlots)
	}
	evictIfFull(p.backoffs)
	p.backoffs[node] = backoff{slotCount, now.Add(p.config.Slots(slotCount)), true, isRefusal}
}

// recordLink ends a node's backoff, but not its doubling. It reports whether the node had failed since its last link.
func (p *linkPolicy) recordLink(node grid.Origin, now time.Time) (hadFailed bool) {
	p.lastLinkAt[node.Member] = now
	previous, hasBackoff := p.backoffs[node]
	if hasBackoff {
		p.backoffs[node] = backoff{slotCount: previous.slotCount, until: now}
	}
	return previous.isActive
}

func (p *linkPolicy) resetBackoff(node grid.Origin) { delete(p.backoffs, node) }

func (p *linkPolicy) isBackingOff(entry *wire.PeerEntry, now time.Time) bool {
	return now.Before(p.backoffs[getEntryOrigin(entry)].until)
}

// hasRefused reports whether the node's backoff also applies while its member has no link.
func (p *linkPolicy) hasRefused(entry *wire.PeerEntry, now time.Time) bool {
	return p.isBackingOff(entry, now) && p.backoffs[getEntryOrigin(entry)].isRefusal
}

func (p *linkPolicy) banNode(node grid.Origin, client string, now time.Time) {
	evictIfFull(p.bans)
	p.bans[node.Key] = linkBan{node.Member, client, now.Add(p.config.Slots(linkBanSlots))}
}

func (p *linkPolicy) isBanned(key types.EdKey, now time.Time) bool {
	return now.Before(p.bans[key].until)
}

// isThrottled keeps a member from replacing each banned key with a new one at once.
func (p *linkPolicy) isThrottled(member uint64, client string, now time.Time) bool {
	var bannedClients []string
	for _, ban := range p.bans {
		if ban.member == member && now.Before(ban.until) {
			bannedClients = append(bannedClients, ban.client)
		}
	}
	return member != p.ownMember && wire.ExtendsPenalty(bannedClients, throttlingBanCount, client) &&
		now.Sub(p.lastLinkAt[member]) < p.config.Slots(int(p.config.SlotsPerEpoch))
}

// dropExpired forgets the nodes that have not been tried for a long time.
func (p *linkPolicy) dropExpired(now time.Time) {
	maps.DeleteFunc(p.backoffs, func(_ grid.Origin, b backoff) bool { return now.Sub(b.until) > p.config.Slots(maxForeignBackoffSlots) })
	maps.DeleteFunc(p.bans, func(_ types.EdKey, ban linkBan) bool { return now.After(ban.until) })
}

// selectNodes implements GRID-LINK-1 for one member's entries in their order. Two nodes of
// different clients keep a foreign member reachable when one client has a bug.
func (p *linkPolicy) selectNodes(entries []*wire.PeerEntry, now time.Time) []*wire.PeerEntry {
	available := slices.DeleteFunc(slices.Clone(entries), func(entry *wire.PeerEntry) bool { return p.isBackingOff(entry, now) })
	if len(available) <= 2 || available[0].Member == p.ownMember {
		return available[:min(len(available), maxOwnLinks)]
	}
	otherClientIndex := slices.IndexFunc(available, func(entry *wire.PeerEntry) bool { return !bytes.Equal(entry.Client, available[0].Client) })
	return []*wire.PeerEntry{available[0], available[max(otherClientIndex, 1)]}
}

func getEntryOrigin(entry *wire.PeerEntry) grid.Origin {
	return grid.Origin{Key: entry.PublicKey, Member: entry.Member}
}

// admitNewLink reports whether a foreign member may open a further link now, and then counts it.
func (p *linkPolicy) admitNewLink(member uint64, now time.Time) bool {
	recent := slices.DeleteFunc(p.acceptedAt[member], func(at time.Time) bool { return now.Sub(at) >= p.config.Slots(newLinkWindowSlots) })
	p.acceptedAt[member] = recent
	if len(recent) == maxNewLinks {
		return false
	}
	p.acceptedAt[member] = append(recent, now)
	return true
}
