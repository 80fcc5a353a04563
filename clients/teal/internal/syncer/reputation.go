package syncer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	exclusionSlots = 32
	// maxExcludedPeers is the number of excluded peers at which all of a member's are.
	maxExcludedPeers = 2
)

var errNoDelivery = errors.New("it called for a fetch and delivered nothing in two passes")

// errPinMismatch excludes a peer without a penalty, because the operator's pin may be wrong.
var errPinMismatch = errors.New("its record contradicts --wss-checkpoint")

// quotaOwner is the unit of a quota: a member, or by itself an unverified peer (NET-SESSION-4).
type quotaOwner struct {
	member uint64
	key    types.EdKey
}

func getQuotaOwner(status *wire.PeerStatus) quotaOwner {
	if status.IsLive {
		return quotaOwner{member: status.Member}
	}
	return quotaOwner{key: status.Key}
}

type exclusion struct {
	quotaOwner         quotaOwner
	client             string
	until              time.Time
	hasSentInvalidData bool
}

// reputation records which peers are worth fetching from. It is safe for concurrent use.
type reputation struct {
	clock        Clock
	slotDuration time.Duration

	mutex                   sync.Mutex
	exclusions              map[types.EdKey]exclusion
	isSlow                  map[quotaOwner]bool
	slowUntil, surplusUntil map[quotaOwner]time.Time
	// pausedUntil delays the next fetch from a peer whose chain this node cannot import.
	pausedUntil map[types.EdKey]time.Time
}

func newReputation(clock Clock, slotDuration time.Duration) *reputation {
	return &reputation{
		clock: clock, slotDuration: slotDuration, exclusions: map[types.EdKey]exclusion{}, isSlow: map[quotaOwner]bool{},
		slowUntil: map[quotaOwner]time.Time{}, surplusUntil: map[quotaOwner]time.Time{}, pausedUntil: map[types.EdKey]time.Time{},
	}
}

func (r *reputation) excludePeer(status *wire.PeerStatus, hasSentInvalidData bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.exclusions[status.Key] = exclusion{getQuotaOwner(status), status.Client, r.clock.Now().Add(exclusionSlots * r.slotDuration), hasSentInvalidData}
}

// readmitSlowPeers ends the exclusions that were not for invalid data.
func (r *reputation) readmitSlowPeers() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.exclusions, func(_ types.EdKey, current exclusion) bool { return !current.hasSentInvalidData })
}

// selectUsable returns the statuses of the peers that are not excluded (SYNC-ROUND-3).
func (r *reputation) selectUsable(statuses []wire.PeerStatus) []wire.PeerStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.clock.Now()
	maps.DeleteFunc(r.exclusions, func(_ types.EdKey, current exclusion) bool { return now.After(current.until) })
	for _, expiries := range []map[quotaOwner]time.Time{r.slowUntil, r.surplusUntil} {
		maps.DeleteFunc(expiries, func(_ quotaOwner, until time.Time) bool { return now.After(until) })
	}
	maps.DeleteFunc(r.pausedUntil, func(_ types.EdKey, until time.Time) bool { return now.After(until) })
	if len(r.exclusions) == 0 {
		return statuses
	}
	clients := map[quotaOwner][]string{}
	for _, current := range r.exclusions {
		clients[current.quotaOwner] = append(clients[current.quotaOwner], current.client)
	}
	return slices.DeleteFunc(slices.Clone(statuses), func(status wire.PeerStatus) bool {
		_, isExcluded := r.exclusions[status.Key]
		return isExcluded || wire.IsPenaltyExtended(clients[getQuotaOwner(&status)], maxExcludedPeers, status.Client)
	})
}

func (r *reputation) setSlow(status *wire.PeerStatus, isSlow bool) {
	if isSlow {
		r.demoteMember(status)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.isSlow, getQuotaOwner(status))
	if isSlow {
		r.isSlow[getQuotaOwner(status)] = true
	}
}

// demoteMember makes wasSlow true for exclusionSlots, unless it already is.
func (r *reputation) demoteMember(status *wire.PeerStatus) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.slowUntil[getQuotaOwner(status)] = cmp.Or(r.slowUntil[getQuotaOwner(status)], r.clock.Now().Add(exclusionSlots*r.slotDuration))
}

func (r *reputation) wasSlow(status *wire.PeerStatus) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.clock.Now().Before(r.slowUntil[getQuotaOwner(status)])
}

// mayFetch is false while the peer's member has a slow fetch, or the peer is paused.
func (r *reputation) mayFetch(status *wire.PeerStatus) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return !r.isSlow[getQuotaOwner(status)] && !r.clock.Now().Before(r.pausedUntil[status.Key])
}

func (r *reputation) pausePeer(status *wire.PeerStatus) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pausedUntil[status.Key] = r.clock.Now().Add(r.slotDuration)
}

func (r *reputation) noteSurplus(status *wire.PeerStatus) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.surplusUntil[getQuotaOwner(status)] = r.clock.Now().Add(exclusionSlots * r.slotDuration)
}

func (r *reputation) hasSentSurplus(status *wire.PeerStatus) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.clock.Now().Before(r.surplusUntil[getQuotaOwner(status)])
}

// listUsable returns the statuses of the peers that are not excluded, best head first and slow members last.
func (s *Syncer) listUsable() []wire.PeerStatus {
	statuses := s.reputation.selectUsable(s.peers.ListStatuses())
	if len(statuses) == 0 {
		s.reputation.readmitSlowPeers()
		statuses = s.reputation.selectUsable(s.peers.ListStatuses())
	}
	slices.SortStableFunc(statuses, func(a, b wire.PeerStatus) int { return b.Head.CompareRank(&a.Head) })
	var slow []wire.PeerStatus
	timely := statuses[:0]
	for _, status := range statuses {
		if s.reputation.wasSlow(&status) {
			slow = append(slow, status)
		} else {
			timely = append(timely, status)
		}
	}
	return append(timely, slow...)
}

// unpenalizedCodes cost a peer no score (NET-SCORE-1).
var unpenalizedCodes = []types.Code{
	types.CodeUnknownSet, types.CodeRetiredSet, types.CodeFutureSlot, types.CodeFinalizedSlot, types.CodeUnknownParent, types.CodeUnsupportedVersion,
}

// handleFailure excludes and penalizes a peer as the error of its fetch deserves. err may be nil.
func (s *Syncer) handleFailure(status *wire.PeerStatus, err error) {
	isInvalid := types.IsRejection(err) && !slices.Contains(unpenalizedCodes, types.GetCode(err))
	switch {
	case isInvalid || errors.Is(err, wire.ErrTimeout) || errors.Is(err, errNoDelivery) || errors.Is(err, errPinMismatch):
		s.logger.Warn("peer is excluded from sync passes (SYNC-ROUND-3)", "peer", fmt.Sprintf("%#x", status.Key), "cause", err)
		s.reputation.excludePeer(status, isInvalid)
	case err != nil:
		s.logger.Debug("a request failed", "peer", fmt.Sprintf("%#x", status.Key), "error", err)
	}
	if isInvalid {
		s.peers.PenalizePeer(status.Key, wire.PenaltyInvalid, err)
	}
}
