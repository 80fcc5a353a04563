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
		byMember[peer.Member] = append(byMember[peer.Member], clockSample{m.getPeerClockMs(peer), 1})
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
	isStalled := types.IsOlder(m.Chain.GetView().Head.Header.JustifiedSlot, m.config.SlotAt(ownMs), StallSlots)
	needsLaggingStake := isStalled && slices.ContainsFunc(m.listLivePeers(), m.isLagging) && m.HasSigner()
	needsSamples := isFar(peerClockMs) || m.period.isStakeUnmet || isBehind || needsClockStake || needsLaggingStake
	return ClockSurvey{
		NeedsSamples:     needsSamples,
		PeerClockMs:      peerClockMs,
		NeedsMoreMembers: !state.IsTwoThirds(sampledStake, committee.GetTotalStake()) && needsSamples,
		IsUnanimous:      !slices.ContainsFunc(samples, func(sample clockSample) bool { return isFar(sample.clockMs) }),
	}
}

// getPeerClockMs implements the first sentence of NET-STATUS-2.
func (m *Machine) getPeerClockMs(peer *peerState) int64 {
	return int64(min(peer.status.ClockMs, 1<<62)) + (m.getNow() - peer.receivedAt).Milliseconds()
}

// maxClockLeadSlots is the limit of SERVE-11 for a peer's lag and for the age of the justified slot, and the interval of its warning.
const maxClockLeadSlots = 8

func (m *Machine) isLagging(peer *peerState) bool {
	return m.Chain.Clock.NowMs()-m.getPeerClockMs(peer) > m.config.Slots(maxClockLeadSlots).Milliseconds()
}

// IsClockAhead reports whether the node must build and offer nothing, since a signer would take
// those blocks for a confirmation of a wrong clock (SERVE-11).
func (m *Machine) IsClockAhead() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isClockAhead()
}

func (m *Machine) isClockAhead() bool {
	view := m.Chain.GetView()
	if !types.IsOlder(view.Head.Header.JustifiedSlot, m.Chain.GetClockSlot(), maxClockLeadSlots) {
		return false
	}
	totalStake := view.HeadState.Committee.GetTotalStake()
	twoFifths := totalStake/5*2 + (totalStake%5*2+4)/5 // Rounded up, without overflow.
	return m.sumStakeShares(view.HeadState.Committee, 0, m.isLagging) >= twoFifths
}

func (m *Machine) warnIfClockIsAhead() {
	if m.getNow() >= m.nextClockWarningAt && m.isClockAhead() {
		m.nextClockWarningAt = m.getNow() + m.config.Slots(maxClockLeadSlots)
		m.Chain.Logger.Warn("the node's clock is ahead of its peers, so it builds and offers no block; correct the clock", "rule", "SERVE-11", "clock_slot", m.Chain.GetClockSlot())
	}
}
