package syncer

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// maxExcludedPeers of a member exclude its others (NET-MEMBER-2).
	maxExcludedPeers = 2
)

// memberMark is something that a member's peers have done recently.
type memberMark uint8

const (
	// markSlow has the member asked last (SYNC-FETCH-3).
	markSlow memberMark = iota
	// markSurplus refuses its further surplus blocks (SYNC-FETCH-6).
	markSurplus
	// markFutureFetch delays the next fetch toward its head in the future (SYNC-FETCH-2).
	markFutureFetch
)

var markLifetimes = [...]timing.SlotTimer{markSlow: timing.SlowMember, markSurplus: timing.SurplusRefusal, markFutureFetch: timing.Slot}

type markKey struct {
	member uint64
	mark   memberMark
}

// exclusion keeps a peer out of passes (SYNC-ROUND-3).
type exclusion struct {
	member             uint64
	client             string
	until              time.Duration
	hasSentInvalidData bool
}

// reputation remembers how peers have served, and so decides whom to ask. It is safe for concurrent use, and its times are monotonic.
type reputation struct {
	clock  clock.Clock
	config *types.Config

	mutex       sync.Mutex
	exclusions  map[types.EdKey]exclusion
	markedUntil map[markKey]time.Duration
	// pinRetryAt has the peers that lack the pin, with the time at which to ask each again (SYNC-PIN-2).
	pinRetryAt map[types.EdKey]time.Duration
}

func newReputation(timeSource clock.Clock, config *types.Config) *reputation {
	return &reputation{
		clock: timeSource, config: config,
		exclusions: map[types.EdKey]exclusion{}, markedUntil: map[markKey]time.Duration{}, pinRetryAt: map[types.EdKey]time.Duration{},
	}
}

func (r *reputation) lock() (unlock func()) {
	r.mutex.Lock()
	return r.mutex.Unlock
}

// classifyPeers sorts peers, best head first, and splits them. With isLenient, it excludes only for invalid data,
// and lists the other excluded peers last, so that a false head does not take its member's only fetch.
func (r *reputation) classifyPeers(peers []wire.PeerStatus, isLenient bool) (usable, excluded []wire.PeerStatus) {
	defer r.lock()()
	now, excludedClients := r.clock.Elapsed(), map[uint64][]string{}
	maps.DeleteFunc(r.markedUntil, func(_ markKey, until time.Duration) bool { return until <= now })
	maps.DeleteFunc(r.exclusions, func(_ types.EdKey, current exclusion) bool { return current.until <= now })
	slices.SortStableFunc(peers, func(left, right wire.PeerStatus) int {
		return cmp.Or(
			cmp.Compare(min(r.exclusions[left.Key].until, 1), min(r.exclusions[right.Key].until, 1)),
			cmp.Compare(min(r.markedUntil[markKey{left.Member, markSlow}], 1), min(r.markedUntil[markKey{right.Member, markSlow}], 1)),
			types.CompareRank(&right.Head, &left.Head),
		)
	})
	applies := func(current exclusion) bool { return current.hasSentInvalidData || current.until > 0 && !isLenient }
	for _, current := range r.exclusions {
		if applies(current) {
			excludedClients[current.member] = append(excludedClients[current.member], current.client)
		}
	}
	for _, peer := range peers {
		if applies(r.exclusions[peer.Key]) || wire.IsPenaltyExtended(excludedClients[peer.Member], maxExcludedPeers, peer.Client) {
			excluded = append(excluded, peer)
		} else {
			usable = append(usable, peer)
		}
	}
	return usable, excluded
}

func (r *reputation) addExclusion(peer *wire.PeerStatus, hasSentInvalidData bool) {
	defer r.lock()()
	hasSentInvalidData = hasSentInvalidData || r.exclusions[peer.Key].hasSentInvalidData
	r.exclusions[peer.Key] = exclusion{peer.Member, peer.Client, r.clock.Elapsed() + r.config.GetDuration(timing.Exclusion), hasSentInvalidData}
}

func (r *reputation) isExcluded(key types.EdKey) bool {
	defer r.lock()()
	return r.exclusions[key].until > r.clock.Elapsed()
}

func (r *reputation) markMember(member uint64, mark memberMark) {
	defer r.lock()()
	r.markedUntil[markKey{member, mark}] = r.clock.Elapsed() + r.config.GetDuration(markLifetimes[mark])
}

func (r *reputation) hasMark(member uint64, mark memberMark) bool {
	defer r.lock()()
	return r.markedUntil[markKey{member, mark}] > r.clock.Elapsed()
}

func (r *reputation) setLacksPin(key types.EdKey, lacksPin bool) {
	defer r.lock()()
	delete(r.pinRetryAt, key)
	if lacksPin {
		r.pinRetryAt[key] = r.clock.Elapsed() + r.config.GetDuration(timing.PinRetry)
	}
}

func (r *reputation) hasLackedPinRecently(key types.EdKey) bool {
	defer r.lock()()
	return r.clock.Elapsed() < r.pinRetryAt[key]
}

// listPeersWithoutPin also forgets those that are not connected and may be asked again.
func (r *reputation) listPeersWithoutPin(connected []wire.PeerStatus) []types.EdKey {
	defer r.lock()()
	maps.DeleteFunc(r.pinRetryAt, func(key types.EdKey, retryAt time.Duration) bool {
		return retryAt <= r.clock.Elapsed() && !slices.ContainsFunc(connected, func(peer wire.PeerStatus) bool { return peer.Key == key })
	})
	return slices.Collect(maps.Keys(r.pinRetryAt))
}
