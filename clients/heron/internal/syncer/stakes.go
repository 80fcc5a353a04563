package syncer

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of NET-STATUS-5.
const (
	maxFreshAgeSlots   = 2
	maxCurrentAgeSlots = 5
	minAheadBlocks     = 3
)

// IsAboveOneThird reports whether stake overlaps every quorum of totalStake.
func IsAboveOneThird(stake, totalStake uint64) bool { return stake > totalStake/3 }

// isAgeWithin reports whether status was written within slotCount slots of nowMs, in either
// direction. The time of its arrival would hide its wait in a queue.
func (m *Machine) isAgeWithin(status *wire.Status, nowMs, slotCount int64) bool {
	clockMs := int64(min(status.ClockMs, 1<<62))
	return max(clockMs-nowMs, nowMs-clockMs) <= slotCount*int64(m.config.SlotDurationMs)
}

func (m *Machine) isFresh(status *wire.Status) bool {
	return m.isAgeWithin(status, m.Chain.Clock.NowMs(), maxFreshAgeSlots)
}

// wasHeadRecent reports whether blocks were being made when status was written, by its sender's clock (SYNC-ROUND-6).
func (m *Machine) wasHeadRecent(status *wire.Status) bool {
	const maxDistanceSlots = 4
	clockSlot, headSlot := m.config.SlotAt(int64(min(status.ClockMs, 1<<62))), int64(min(status.Head.Slot, 1<<62))
	return max(clockSlot-headSlot, headSlot-clockSlot) <= maxDistanceSlots
}

func (m *Machine) isCurrent(peer *peerState, nowMs int64) bool {
	return !peer.IsUnverified && m.isRecent(peer) && m.isAgeWithin(&peer.status, nowMs, maxCurrentAgeSlots)
}

func (m *Machine) isAhead(peer *peerState) bool {
	head, status := &m.Chain.GetView().Head.Header, &peer.status
	isFar := status.Head.Height >= head.Height+minAheadBlocks && status.Head.Outranks(head) || status.FinalizedHorizon >= head.Slot+minAheadBlocks
	if !isFar {
		return false
	}
	nowMs := m.Chain.Clock.NowMs()
	return m.requiresFetch(&peer.announcement) || m.isCurrent(peer, nowMs) && m.config.IsFuture(status.Head.Slot, nowMs)
}

// memberSet marks members by index.
type memberSet [types.MaxMembers]bool

// findMembers returns the members with an authenticated peer, live or not, that satisfies isCounted.
func (m *Machine) findMembers(isCounted func(*peerState) bool) (members memberSet) {
	for _, peer := range m.peers {
		if !peer.IsUnverified && !members[peer.Member] && isCounted(peer) {
			members[peer.Member] = true
		}
	}
	return members
}

func (s memberSet) sumStakes(committee *state.Committee) (stake uint64) {
	for member, isPresent := range s {
		if isPresent {
			stake += committee.GetMemberStake(uint64(member))
		}
	}
	return stake
}

// StakeSurvey holds the stakes of NET-STATUS-5, measured against the clock reading ClockMs.
type StakeSurvey struct {
	wire.NodeClock
	ReachedStake uint64
	// IsReached marks the members that count toward ReachedStake.
	IsReached memberSet
}

// SurveyStakes leaves out the peers with omittedKeys.
func (m *Machine) SurveyStakes(omittedKeys ...types.EdKey) StakeSurvey {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.surveyStakes(omittedKeys)
}

func (m *Machine) surveyStakes(omittedKeys []types.EdKey) StakeSurvey {
	nowMs, committee := m.Chain.Clock.NowMs(), m.Chain.GetView().HeadState.Committee
	reached := m.findMembers(func(peer *peerState) bool { return m.isReached(peer, nowMs) && !slices.Contains(omittedKeys, peer.Key) })
	reached[m.Member] = true
	return StakeSurvey{
		NodeClock:    wire.NodeClock{ClockMs: uint64(max(nowMs, 0)), ClockStake: m.computeClockStake(nowMs, committee), TotalStake: committee.GetTotalStake()},
		ReachedStake: reached.sumStakes(committee), IsReached: reached,
	}
}

func (m *Machine) isReached(peer *peerState, nowMs int64) bool {
	return m.isCurrent(peer, nowMs) && m.isEstablished[peer.Key] && !m.isAhead(peer)
}

// MaxReachedAgeMs is the reached_age_ms of a node that is not ready or reaches at most a third of the stake.
const MaxReachedAgeMs = math.MaxUint32

// ComputeReachedAgeMs returns the age of the statuses by which members with more than a third of
// the stake had finalized nothing above horizon (API-SYNC-1).
func (m *Machine) ComputeReachedAgeMs(horizon uint64) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, nowMs, committee := m.getNow(), m.Chain.Clock.NowMs(), m.Chain.GetView().HeadState.Committee
	memberAgesMs := map[uint64]int64{m.Member: 0}
	for _, peer := range m.peers {
		if !m.isReached(peer, nowMs) || peer.status.FinalizedHorizon > horizon {
			continue
		}
		elapsedMs := (now - peer.receivedAt + time.Millisecond - 1).Milliseconds()
		ageMs := max(elapsedMs, nowMs-int64(peer.status.ClockMs))
		if previousMs, isPresent := memberAgesMs[peer.Member]; !isPresent || ageMs < previousMs {
			memberAgesMs[peer.Member] = ageMs
		}
	}
	var stake uint64
	compareAges := func(a, b uint64) int { return cmp.Compare(memberAgesMs[a], memberAgesMs[b]) }
	for _, member := range slices.SortedFunc(maps.Keys(memberAgesMs), compareAges) {
		stake += committee.GetMemberStake(member)
		if IsAboveOneThird(stake, committee.GetTotalStake()) {
			return min(uint64(memberAgesMs[member]), MaxReachedAgeMs)
		}
	}
	return MaxReachedAgeMs
}

// computeClockStake weights each member's stake by the share of its live nodes, this one included, that are current.
func (m *Machine) computeClockStake(nowMs int64, committee *state.Committee) (stake uint64) {
	var liveCounts, currentCounts [types.MaxMembers]uint64
	liveCounts[m.Member], currentCounts[m.Member] = 1, 1
	for _, peer := range m.listLivePeers() {
		liveCounts[peer.Member]++
		if m.isCurrent(peer, nowMs) {
			currentCounts[peer.Member]++
		}
	}
	for member, currentCount := range currentCounts {
		if currentCount > 0 {
			high, low := bits.Mul64(committee.GetMemberStake(uint64(member)), currentCount)
			share, _ := bits.Div64(high, low, liveCounts[member])
			stake += share
		}
	}
	return stake
}

// peerFilter selects the peers whose announcements count.
type peerFilter func(*peerState) bool

// holdsWithoutAnyClient reports whether test is true of all peers, and also with any one client
// disregarded. Every member runs every client, so one client's bug speaks for all stake (SYNC-ROUND-5).
func (m *Machine) holdsWithoutAnyClient(test func(peerFilter) bool) bool {
	if !test(func(*peerState) bool { return true }) {
		return false
	}
	committee, isWitness := m.Chain.GetView().HeadState.Committee, map[string]bool{}
	witnessCount := 0
	for key, peer := range m.peers {
		if !isWitness[peer.Client] {
			isWitness[peer.Client] = !peer.IsUnverified && m.isRecent(peer) && m.isEstablished[key] && committee.GetMemberStake(peer.Member) > 0
			if isWitness[peer.Client] {
				witnessCount++
			}
		}
	}
	for client := range isWitness {
		hasOtherWitness := witnessCount > 1 || witnessCount == 1 && !isWitness[client]
		if hasOtherWitness && !test(func(peer *peerState) bool { return peer.Client != client }) {
			return false
		}
	}
	return true
}
