package syncer

import (
	"cmp"
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxClockDifferenceSlots is the disagreement from which a node asks more members (NET-PEERS-6).
const maxClockDifferenceSlots = 2

// maxUnsampledHeadAgeSlots is the age of the head above which a signer may need the clock stake (NET-PEERS-6).
const maxUnsampledHeadAgeSlots = 16

type clockSample struct {
	clockMs int64
	weight  uint64
}

// computeMedian returns the weighted median that is nearest to ownMs (NET-STATUS-2).
func computeMedian(samples []clockSample, ownMs int64) int64 {
	slices.SortFunc(samples, func(a, b clockSample) int { return cmp.Compare(a.clockMs, b.clockMs) })
	var total, sum uint64
	for _, sample := range samples {
		total += sample.weight
	}
	lowMs := int64(math.MaxInt64)
	for _, sample := range samples {
		sum += sample.weight
		if 2*sum >= total {
			lowMs = min(lowMs, sample.clockMs)
		}
		if 2*sum > total {
			return min(max(ownMs, lowMs), sample.clockMs)
		}
	}
	return ownMs
}

// computePeerClock adds to the median the mean of the middle half of the differences from it, each clamped to
// maxDifferenceMs. If half of the clocks are off, the median alone would differ between nodes (NET-STATUS-2).
func computePeerClock(samples []clockSample, ownMs, maxDifferenceMs int64) int64 {
	centerMs := computeMedian(samples, ownMs) // It sorts the samples.
	var total, passed, weightedSum float64
	for _, sample := range samples {
		total += float64(sample.weight)
	}
	if total == 0 {
		return centerMs
	}
	for _, sample := range samples {
		start := passed
		passed += float64(sample.weight)
		keptWeight := max(0, min(passed, total*3/4)-max(start, total/4))
		weightedSum += keptWeight * float64(min(max(sample.clockMs-centerMs, -maxDifferenceMs), maxDifferenceMs))
	}
	return centerMs + int64(math.Round(weightedSum/(total/2)))
}

// ClockSurvey is what the live peers say about the time. Each member counts once, by its stake.
type ClockSurvey struct {
	PeerClockMs int64
	// NeedsMoreMembers is set while the node has to dial every member that it has no live peer of (NET-PEERS-6).
	NeedsMoreMembers bool
	// NeedsSamples is set while the node keeps the peers that it has dialled for that reason.
	NeedsSamples bool
	// IsUnanimous is set if no member's clock is far from the node's.
	IsUnanimous bool
	// NeedsBackedPeers is set while the node is syncing for a reason of stake.
	NeedsBackedPeers bool
}

// SurveyClocks never waits for more samples.
func (m *Monitor) SurveyClocks() ClockSurvey {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view, byMember := m.buildView(nil), map[uint64][]clockSample{}
	ownMs := view.NowMs
	isFar := func(clockMs int64) bool {
		return max(clockMs-ownMs, ownMs-clockMs) > maxClockDifferenceSlots*int64(m.config.SlotDurationMs)
	}
	for _, peer := range m.peers {
		if m.isLivePeer(peer) {
			byMember[peer.Member] = append(byMember[peer.Member], clockSample{m.estimateClockMs(peer), 1})
		}
	}
	var samples []clockSample
	var sampledStake uint64
	for member, peerSamples := range byMember {
		samples = append(samples, clockSample{computeMedian(peerSamples, ownMs), view.Stakes[member]})
		sampledStake += view.Stakes[member]
	}
	peerClockMs := computePeerClock(samples, ownMs, int64(m.config.SlotDurationMs)/6)
	m.behindMajority.recordCondition(view.IsReady && 2*view.GetStake(view.IsAhead) > sampledStake, m.getNow())
	isBehind := m.behindMajority.getDuration(m.getNow()) >= m.config.Slots(1)
	needsClockStake := view.IsReady && types.IsOlder(view.Head.Position.GetSlot(), m.config.SlotAt(ownMs), maxUnsampledHeadAgeSlots) && m.HasSigner()
	needsSamples := isFar(peerClockMs) || isEndedByPeers(m.reason) || isBehind || needsClockStake
	return ClockSurvey{
		NeedsSamples:     needsSamples,
		PeerClockMs:      peerClockMs,
		NeedsMoreMembers: needsSamples && !state.IsTwoThirds(sampledStake, view.GetTotalStake()),
		NeedsBackedPeers: m.reason.IsOfStake(),
		IsUnanimous:      !slices.ContainsFunc(samples, func(sample clockSample) bool { return isFar(sample.clockMs) }),
	}
}

// estimateClockMs advances the clock in a peer's latest status by the time since its arrival (NET-STATUS-2).
func (m *Monitor) estimateClockMs(peer *monitoredPeer) int64 {
	return getClockMs(peer.status) + (m.getNow() - peer.receivedAt).Milliseconds()
}

// GetPeerClockMs returns the clock of one peer, if that is live.
func (m *Monitor) GetPeerClockMs(key types.EdKey) (clockMs int64, isLive bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if peer := m.peers[key]; peer != nil && m.isLivePeer(peer) {
		return m.estimateClockMs(peer), true
	}
	return 0, false
}
