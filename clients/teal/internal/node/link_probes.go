package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	probeTimeoutMargin = 50 * time.Millisecond
	// maxLinkProbes bounds the probes whose answers count, each of which may hold a pushed segment.
	maxLinkProbes = 4
)

// linkProbe is one ping on all foreign links, which shows the nearest live node of each member to the builder of a
// segment (SEGMENT-PROBE-1). segmentLinkService.mutex guards it.
type linkProbe struct {
	sequence               uint64
	blockRoot              types.Root
	sentAt                 time.Time
	linkCount, answerCount int
	// isOverdue is true from its timeout on, and isClosed after a second one.
	isOverdue, isClosed bool
	// frame is the pushed segment, and receivers has the links that got it, for each member that may still get a repair.
	frame     []byte
	receivers map[uint64][]*segmentLink
}

// probeLinks must precede the delivery of a built block to the signer.
func (s *segmentLinkService) probeLinks(block *types.SignedBlock) {
	if !s.node.isPushable(block) {
		return
	}
	ownMember, probe := s.node.GetHello().GetMember(), &linkProbe{blockRoot: block.Header.ComputeRoot(), sentAt: time.Now()}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sequence++
	probe.sequence = s.sequence
	frame := wire.EncodeFrame(wire.KindPing, &wire.Ping{Sequence: probe.sequence})
	for _, index := range slices.Sorted(maps.Keys(s.members)) {
		for _, link := range s.members[index].links {
			if index != ownMember {
				link.origin.Endpoint.SendFrame(frame)
				probe.linkCount++
			}
		}
	}
	s.probes = append(slices.Delete(s.probes, 0, max(0, len(s.probes)+1-maxLinkProbes)), probe)
}

// noteProbeAnswer requires the mutex, like the functions below.
func (s *segmentLinkService) noteProbeAnswer(link *segmentLink, answer *wire.Ping) {
	index := slices.IndexFunc(s.probes, func(probe *linkProbe) bool { return probe.sequence == answer.Sequence })
	if index < 0 || answer.Sequence <= link.probeSequence {
		return
	}
	probe := s.probes[index]
	link.probeSequence, link.probeRoundTrip = probe.sequence, time.Since(probe.sentAt)
	probe.answerCount++
	if probe.answerCount == (probe.linkCount+1)/2 {
		s.startProbeTimers(probe, min(probeTimeoutMargin+2*link.probeRoundTrip, s.node.getSlotDuration(maxProbeTimeout)))
	}
	if probe.isOverdue {
		s.repairPush(probe, link.origin.Entry.Member)
	}
}

func (s *segmentLinkService) startProbeTimers(probe *linkProbe, timeout time.Duration) {
	time.AfterFunc(time.Until(probe.sentAt.Add(timeout)), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		probe.isOverdue = true
		for _, member := range slices.Sorted(maps.Keys(probe.receivers)) {
			s.repairPush(probe, member)
		}
	})
	time.AfterFunc(time.Until(probe.sentAt.Add(2*timeout)), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		probe.isClosed, probe.frame, probe.receivers = true, nil, nil
	})
}

// notePush lets the latest probe for a block repair its push.
func (s *segmentLinkService) notePush(blockRoot types.Root, frame []byte, receivers map[uint64][]*segmentLink) {
	for _, probe := range slices.Backward(s.probes) {
		if probe.blockRoot == blockRoot && !probe.isClosed {
			probe.frame, probe.receivers = frame, receivers
			return
		}
	}
}

// repairPush sends the segment to a member's first link that has answered, unless one that got it has.
func (s *segmentLinkService) repairPush(probe *linkProbe, memberIndex uint64) {
	hasAnswered := func(link *segmentLink) bool { return link.probeSequence >= probe.sequence }
	receivers, member := probe.receivers[memberIndex], s.members[memberIndex]
	if len(receivers) == 0 || member == nil || slices.ContainsFunc(receivers, hasAnswered) {
		return
	}
	if first := member.rankLinks()[0]; hasAnswered(first) {
		first.origin.Endpoint.SendFrame(probe.frame)
		delete(probe.receivers, memberIndex)
	}
}

// rankLinks returns the member's links in the order in which they get a push.
func (m *linkedMember) rankLinks() []*segmentLink {
	return slices.SortedStableFunc(slices.Values(m.links), func(a, b *segmentLink) int {
		return cmp.Or(cmp.Compare(b.probeSequence, a.probeSequence), cmp.Compare(a.probeRoundTrip, b.probeRoundTrip),
			cmp.Compare(toFloat(b.isSelected()), toFloat(a.isSelected())))
	})
}
