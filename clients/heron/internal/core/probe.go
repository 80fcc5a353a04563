package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// probeTimeoutMargin is the fixed part of a probe's timeout (SEGMENT-PROBE-1).
	probeTimeoutMargin = 50 * time.Millisecond
	// maxProbes bounds the probes that await answers, and so the segments that are kept for a repair.
	maxProbes = 8
)

// probe is one ping on every foreign link, for a segment that this node has built (SEGMENT-PROBE-1). LinkSet.mutex guards it.
type probe struct {
	sequence uint64
	root     types.Root
	sentAt   time.Duration
	// missingCount further answers make half of the probed links. timeout is 0 until then.
	missingCount int
	timeout      time.Duration
	// push is the segment's frame, and recipients holds the links that got it for each member that may still need a repair.
	push       wire.Frame
	recipients map[uint64][]*link
}

// probeLinks precedes the answer to a build.
func (s *LinkSet) probeLinks(block *types.Block) {
	c := s.core
	keys := s.listLinks(func(member uint64) bool { return member != c.Member })
	if !c.isPushed(block) || len(keys) == 0 {
		return
	}
	s.mutex.Lock()
	s.pingSequence++
	added := &probe{sequence: s.pingSequence, root: block.Root, sentAt: c.Chain.Clock.Monotonic(), missingCount: (len(keys) + 1) / 2}
	s.probes = append(slices.Delete(s.probes, 0, max(0, len(s.probes)+1-maxProbes)), added)
	s.mutex.Unlock()
	s.sendFrame(keys, wire.NewFrame(wire.KindPing, &wire.Ping{Sequence: added.sequence}))
}

// recordProbeAnswer reports whether sequence is that of a probe that l had not answered. The caller holds s.mutex.
func (s *LinkSet) recordProbeAnswer(l *link, sequence uint64) bool {
	index := slices.IndexFunc(s.probes, func(p *probe) bool { return p.sequence == sequence })
	if index < 0 || sequence <= l.probeSequence {
		return false
	}
	p := s.probes[index]
	l.probeSequence, l.probeRoundTrip = sequence, s.core.Chain.Clock.Monotonic()-p.sentAt
	p.missingCount--
	if p.missingCount == 0 {
		p.timeout = min(probeTimeoutMargin+2*l.probeRoundTrip, s.core.Config.Slots(1))
	}
	if len(p.recipients) > 0 && p.timeout > 0 && (p.missingCount == 0 || l.probeRoundTrip >= p.timeout) {
		s.core.Signals.Pushes.Notify()
	}
	return true
}

// orderLinks implements step 2 of SEGMENT-PROBE-1. The caller holds s.mutex.
func (s *LinkSet) orderLinks(links []*link) []*link {
	getSelectionRank := func(l *link) int {
		if s.selected[l.key] {
			return 0
		}
		return 1
	}
	return slices.SortedStableFunc(slices.Values(links), func(a, b *link) int {
		return cmp.Or(cmp.Compare(b.probeSequence, a.probeSequence), cmp.Compare(a.probeRoundTrip, b.probeRoundTrip),
			cmp.Compare(getSelectionRank(a), getSelectionRank(b)))
	})
}

// trackPush gives a pushed segment to its latest probe, if it has one. The caller holds s.mutex.
func (s *LinkSet) trackPush(root types.Root, push wire.Frame, recipients map[uint64][]*link) {
	for _, p := range slices.Backward(s.probes) {
		if p.root == root {
			p.push, p.recipients = push, recipients
			s.core.Signals.Pushes.Notify()
			return
		}
	}
}

// RepairPushes implements step 3 of SEGMENT-PROBE-1. It follows Signals.Pushes, and returns the time until it is due again, or 0.
func (s *LinkSet) RepairPushes() (wait time.Duration) {
	type repair struct {
		keys []types.EdKey
		push wire.Frame
	}
	var repairs []repair
	s.mutex.Lock()
	for _, p := range s.probes {
		push := p.push
		keys, probeWait := s.takeRepairs(p)
		repairs = append(repairs, repair{keys, push})
		if probeWait > 0 && (wait == 0 || probeWait < wait) {
			wait = probeWait
		}
	}
	s.mutex.Unlock()
	for _, r := range repairs {
		s.sendFrame(r.keys, r.push)
	}
	return wait
}

// takeRepairs returns the links that get p's segment now, and the time until p's next deadline, or 0. The caller holds s.mutex.
func (s *LinkSet) takeRepairs(p *probe) (keys []types.EdKey, wait time.Duration) {
	age, lifetime := s.core.Chain.Clock.Monotonic()-p.sentAt, cmp.Or(2*p.timeout, s.core.Config.Slots(1))
	hasAnswered := func(l *link) bool { return l.probeSequence >= p.sequence }
	for _, id := range slices.Sorted(maps.Keys(p.recipients)) {
		if member := s.members[id]; member == nil || slices.ContainsFunc(p.recipients[id], hasAnswered) {
			delete(p.recipients, id)
		} else if p.timeout > 0 && age >= p.timeout && slices.ContainsFunc(member.links, hasAnswered) {
			keys = append(keys, s.orderLinks(member.links)[0].key)
			delete(p.recipients, id)
		}
	}
	switch {
	case len(p.recipients) == 0 || age >= lifetime:
		p.push, p.recipients = wire.Frame{}, nil
		return keys, 0
	case age < p.timeout:
		return keys, p.timeout - age
	}
	return keys, lifetime - age
}
