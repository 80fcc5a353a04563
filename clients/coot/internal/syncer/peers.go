package syncer

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	exclusionSlots = 32
	// maxExcludedPeers of a member exclude its others (NET-MEMBER-2).
	maxExcludedPeers = 2
)

// exclusion keeps a peer out of passes (SYNC-ROUND-3).
type exclusion struct {
	member             uint64
	client             string
	until              time.Duration
	hasSentInvalidData bool
}

// classifyPeers splits the live and unverified peers, best head first. With isLenient, it excludes only for invalid data,
// and lists the other excluded peers last, so that a false head does not take its member's only fetch.
func (s *Syncer) classifyPeers(isLenient bool) (usable, excluded []wire.PeerStatus) {
	all := s.Network.ListStatuses()
	defer s.lock()()
	now, excludedClients := s.Clock.Elapsed(), map[uint64][]string{}
	maps.DeleteFunc(s.slowUntil, func(_ uint64, until time.Duration) bool { return until <= now })
	maps.DeleteFunc(s.exclusions, func(_ types.EdKey, current exclusion) bool { return current.until <= now })
	slices.SortStableFunc(all, func(left, right wire.PeerStatus) int {
		return cmp.Or(
			cmp.Compare(min(s.exclusions[left.Key].until, 1), min(s.exclusions[right.Key].until, 1)),
			cmp.Compare(min(s.slowUntil[left.Member], 1), min(s.slowUntil[right.Member], 1)),
			types.CompareRank(&right.Head, &left.Head),
		)
	})
	applies := func(current exclusion) bool { return current.hasSentInvalidData || current.until > 0 && !isLenient }
	for _, current := range s.exclusions {
		if applies(current) {
			excludedClients[current.member] = append(excludedClients[current.member], current.client)
		}
	}
	for _, peer := range all {
		if applies(s.exclusions[peer.Key]) || wire.IsPenaltyExtended(excludedClients[peer.Member], maxExcludedPeers, peer.Client) {
			excluded = append(excluded, peer)
		} else {
			usable = append(usable, peer)
		}
	}
	return usable, excluded
}

// listPeers returns the peers to fetch from, best head first.
func (s *Syncer) listPeers() []wire.PeerStatus {
	usable, excluded := s.classifyPeers(s.lacksStake.Load())
	// While a proof is waiting, a peer without its source replaces no excluded one.
	isWaiting := s.Chain.GetView().Waiting != nil
	if len(excluded) > 0 && !slices.ContainsFunc(usable, func(peer wire.PeerStatus) bool { return !isWaiting || s.needsWaitingSource(&peer) }) {
		usable, _ = s.classifyPeers(true)
	}
	return usable
}

func (s *Syncer) isExcluded(key types.EdKey) bool {
	defer s.lock()()
	return s.exclusions[key].until > s.Clock.Elapsed()
}

func (s *Syncer) noteSlowMember(member uint64) {
	defer s.lock()()
	s.slowUntil[member] = s.Clock.Elapsed() + s.getDuration(exclusionSlots)
}

func (s *Syncer) isSlowMember(member uint64) bool {
	defer s.lock()()
	return s.slowUntil[member] > s.Clock.Elapsed()
}

func (s *Syncer) excludePeer(peer *wire.PeerStatus, hasSentInvalidData bool, cause error) {
	s.Logger.Warn("excluding a peer from sync (SYNC-ROUND-3)", "peer", peer.Key, "error", cause)
	defer s.lock()()
	hasSentInvalidData = hasSentInvalidData || s.exclusions[peer.Key].hasSentInvalidData
	s.exclusions[peer.Key] = exclusion{peer.Member, peer.Client, s.Clock.Elapsed() + s.getDuration(exclusionSlots), hasSentInvalidData}
}

// getPeriodStart returns the start of the current or last period of syncing, as of now.
func (s *Syncer) getPeriodStart() time.Duration {
	_, periodStart := s.GetPeriod()
	return periodStart
}
