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

// ClockSurvey is what the live peers say about the time. Each member counts once, by its stake.
type ClockSurvey struct {
	PeerClockMs int64
	// NeedsMoreMembers is set while the node has to dial every member that it has no live peer of (NET-PEERS-6).
	NeedsMoreMembers bool
	// NeedsSamples is set while the node keeps the peers that it has dialled for that reason.
	NeedsSamples bool
	// IsUnanimous is set if no member's clock is far from the node's.
	IsUnanimous bool
	// isQuorumSampled is set if the sampled members hold two thirds of the stake.
	isQuorumSampled bool
}

// SurveyClocks never waits for more samples.
func (m *Machine) SurveyClocks() ClockSurvey {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ownMs, committee, byMember := m.Chain.Clock.NowMs(), m.Chain.GetView().HeadState.Committee, map[uint64][]clockSample{}
	isFar := func(clockMs int64) bool {
		return max(clockMs-ownMs, ownMs-clockMs) > maxClockDifferenceSlots*int64(m.config.SlotDurationMs)
	}
	for _, peer := range m.listLivePeers() {
		clockMs := int64(min(peer.status.ClockMs, 1<<62)) + (m.getNow() - peer.receivedAt).Milliseconds()
		byMember[peer.Member] = append(byMember[peer.Member], clockSample{clockMs, 1})
	}
	var samples []clockSample
	var sampledStake uint64
	for member, peerSamples := range byMember {
		samples = append(samples, clockSample{computeMedian(peerSamples, ownMs), committee.GetMemberStake(member)})
		sampledStake += committee.GetMemberStake(member)
	}
	peerClockMs := computeMedian(samples, ownMs)
	isReady, aheadStake := m.state == Ready, m.findMembers(m.isAhead).sumStakes(committee)
	isBehind := m.behindMajority.updateCondition(isReady && 2*aheadStake > sampledStake, m.getNow(), m.config.Slots(1))
	needsClockStake := isReady && types.IsOlder(m.Chain.GetView().Head.Header.Slot, m.config.SlotAt(ownMs), maxUnsampledHeadAgeSlots) && m.HasSigner()
	needsSamples := isFar(peerClockMs) || m.period.isStakeUnmet || isBehind || needsClockStake
	isQuorumSampled := state.IsTwoThirds(sampledStake, committee.GetTotalStake())
	return ClockSurvey{
		isQuorumSampled:  isQuorumSampled,
		NeedsSamples:     needsSamples,
		PeerClockMs:      peerClockMs,
		NeedsMoreMembers: !isQuorumSampled && needsSamples,
		IsUnanimous:      !slices.ContainsFunc(samples, func(sample clockSample) bool { return isFar(sample.clockMs) }),
	}
}

// GetPeerClock implements chain.Hooks.GetPeerClock. A node whose clock is far behind stays syncing, but
// dials members until it has sampled a quorum (NET-PEERS-6).
func (m *Machine) GetPeerClock() (clockMs int64, isConfirmed bool) {
	isReady := m.RefreshState() == Ready
	survey := m.SurveyClocks()
	if survey.NeedsMoreMembers { // One member may decide the median, and must not postpone pruning.
		return m.Chain.Clock.NowMs(), !m.ArePeersConfigured()
	}
	return survey.PeerClockMs, isReady || survey.isQuorumSampled || !m.ArePeersConfigured()
}
