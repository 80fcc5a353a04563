package node

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxPingAnswersPerSlot = 8
	// A member is pinged in each slot until it has minRoundTripSamples, and then at pingIntervalSlots.
	minRoundTripSamples = 2
	maxRoundTripSamples = 4
	pingIntervalSlots   = 4
	roundTripMargin     = 10 * time.Millisecond
	pushLinksPerMember  = 2
	// maxQueuedPushes bounds a link's segments that wait for validation. Gossip delivers a dropped one.
	maxQueuedPushes  = 4
	recentBlockRoots = 256
)

type sentPing struct {
	sequence uint64
	sentAt   time.Time
}

// segmentLink is the state of one link for SEGMENT-PING-1 and SEGMENT-PUSH-1.
type segmentLink struct {
	origin      *grid.Origin
	openPings   []sentPing
	answerSlot  int64
	answerCount int
	// queuedPushes has the payloads of frame 26. The first is being validated.
	queuedPushes [][]byte
}

func (l *segmentLink) isSelected() bool {
	selectable, isSelectable := l.origin.Endpoint.(interface{ IsSelected() bool })
	return isSelectable && selectable.IsSelected()
}

// linkedMember is a member with at least one link.
type linkedMember struct {
	links     []*segmentLink
	samples   []time.Duration
	pingCount int
}

// segmentLinkService measures round trips and pushes segments on the vote grid's links.
type segmentLinkService struct {
	node *Node
	// acceptedRoots has the blocks that passed validation by gossip or by a push, and builtRoots those that this node built or
	// got in frame 43.
	acceptedRoots, builtRoots *lru.Cache[types.Root, struct{}]

	mutex    sync.Mutex // Guards the fields below, and every segmentLink.
	members  map[uint64]*linkedMember
	sequence uint64
}

func newSegmentLinkService(n *Node) *segmentLinkService {
	return &segmentLinkService{
		node: n, members: map[uint64]*linkedMember{},
		acceptedRoots: lru.New[types.Root, struct{}](recentBlockRoots), builtRoots: lru.New[types.Root, struct{}](recentBlockRoots),
	}
}

func (s *segmentLinkService) openLink(origin *grid.Origin) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	member := cmp.Or(s.members[origin.Entry.Member], &linkedMember{})
	member.links = append(member.links, &segmentLink{origin: origin})
	s.members[origin.Entry.Member] = member
}

func (s *segmentLinkService) closeLink(origin *grid.Origin) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if member := s.members[origin.Entry.Member]; member != nil {
		member.links = slices.DeleteFunc(member.links, func(link *segmentLink) bool { return link.origin == origin })
	}
	maps.DeleteFunc(s.members, func(_ uint64, member *linkedMember) bool { return len(member.links) == 0 })
}

func (s *segmentLinkService) banLink(origin *grid.Origin, cause error) {
	s.node.Votes.performAction(grid.Ban{Origin: origin, Cause: cause})
}

// handleFrame takes a frame of kind 26, 27 or 28. It does not block.
func (s *segmentLinkService) handleFrame(origin *grid.Origin, kind uint8, payload []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	member := cmp.Or(s.members[origin.Entry.Member], &linkedMember{})
	index := slices.IndexFunc(member.links, func(link *segmentLink) bool { return link.origin == origin })
	if index < 0 {
		return
	}
	link := member.links[index]
	if kind == wire.KindPushedSegment {
		s.queuePush(link, payload)
		return
	}
	switch ping, err := types.Decode[wire.Ping](payload); {
	case err != nil:
		s.banLink(origin, err)
	case kind == wire.KindPing:
		link.answerPing(ping, s.node.GetClockSlot())
	default:
		if isOutlier := member.addSample(link, ping); isOutlier {
			time.AfterFunc(s.node.getSlotDuration(pingRepeatDelay), func() { s.sendPing(origin.Entry.Member) })
		}
	}
}

func (l *segmentLink) answerPing(ping *wire.Ping, clockSlot int64) {
	if l.answerSlot != clockSlot {
		l.answerSlot, l.answerCount = clockSlot, 0
	}
	l.answerCount++
	if l.answerCount <= maxPingAnswersPerSlot {
		l.origin.Endpoint.SendFrame(wire.EncodeFrame(wire.KindPingAnswer, ping))
	}
}

// appendBounded appends value, and drops the oldest elements beyond maxRoundTripSamples.
func appendBounded[T any](list []T, value T) []T {
	return append(list[max(0, len(list)+1-maxRoundTripSamples):], value)
}

// addSample reports whether the sample suggests that the route has become longer (SEGMENT-PING-1).
func (m *linkedMember) addSample(link *segmentLink, answer *wire.Ping) (isOutlier bool) {
	index := slices.IndexFunc(link.openPings, func(ping sentPing) bool { return ping.sequence == answer.Sequence })
	if index < 0 {
		return false
	}
	sample := time.Since(link.openPings[index].sentAt)
	m.samples, link.openPings = appendBounded(m.samples, sample), link.openPings[index+1:]
	return sample > 2*slices.Min(m.samples)+roundTripMargin
}

// schedulePings spreads the pings of a slot over its duration.
func (s *segmentLinkService) schedulePings(slot int64) {
	n, schedule := s.node, s.node.snapshot.Load().HeadSchedule
	if schedule.SegmentLimit == 1 {
		return
	}
	ownMember := n.GetHello().GetMember()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	due := slices.DeleteFunc(slices.Clone(schedule.ListStakedMembers()), func(index uint64) bool {
		member := s.members[index]
		return index == ownMember || member != nil && len(member.samples) >= minRoundTripSamples && (slot+int64(index))%pingIntervalSlots != 0
	})
	for order, member := range due {
		// The half step avoids the slot's start, where the initial segment's work would lengthen the sample.
		time.AfterFunc(n.Network.GetDuration(int64(2*order+1))/time.Duration(2*len(due)), func() { s.sendPing(member) })
	}
}

func (s *segmentLinkService) sendPing(memberIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	member := s.members[memberIndex]
	if member == nil || s.node.GetSegmentLimit() == 1 {
		return
	}
	link := member.links[member.pingCount%len(member.links)]
	member.pingCount++
	s.sequence++
	link.openPings = appendBounded(link.openPings, sentPing{s.sequence, time.Now()})
	link.origin.Endpoint.SendFrame(wire.EncodeFrame(wire.KindPing, &wire.Ping{Sequence: s.sequence}))
}

// getRoundTripMs returns round_trip_ms.
func (s *segmentLinkService) getRoundTripMs() uint64 {
	schedule, ownMember := s.node.snapshot.Load().HeadSchedule, s.node.GetHello().GetMember()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stakes, totalStake := map[time.Duration]uint64{}, uint64(0)
	for _, index := range schedule.ListStakedMembers() {
		stake := schedule.GetMemberStake(index)
		totalStake += stake
		if member := s.members[index]; index == ownMember {
			stakes[0] += stake
		} else if member != nil && len(member.samples) > 0 {
			stakes[slices.Min(member.samples)] += stake
		}
	}
	var reachedStake uint64
	for _, roundTrip := range slices.Sorted(maps.Keys(stakes)) {
		reachedStake += stakes[roundTrip]
		if reachedStake >= totalStake-totalStake/3 {
			return uint64((roundTrip + time.Millisecond - 1).Milliseconds())
		}
	}
	return 0
}

// pushBuilt pushes a signer's validated segment unless this node has only confirmed it. It reports whether the block
// must also be gossiped (SEGMENT-PUSH-1).
func (s *segmentLinkService) pushBuilt(block *types.SignedBlock) (needsGossip bool) {
	root, position := block.Header.ComputeRoot(), block.Header.Position
	if s.node.GetSegmentLimit() == 1 || !position.IsSegment() {
		return true
	}
	if !s.builtRoots.Contains(root) {
		return position.IsInitial()
	}
	s.builtRoots.Remove(root)
	s.sendPush(wire.EncodeFrame(wire.KindPushedSegment, block), pushLinksPerMember)
	return position.IsInitial() || !s.hasLinksToAllMembers()
}

func (s *segmentLinkService) hasLinksToAllMembers() bool {
	members, ownMember := s.node.snapshot.Load().HeadCore.Members, s.node.GetHello().GetMember()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, member := range members {
		if member.IsActive && uint64(index) != ownMember && s.members[uint64(index)] == nil {
			return false
		}
	}
	return true
}

// sendPush sends frame to the own links, and to foreignCount links of each foreign member.
func (s *segmentLinkService) sendPush(frame []byte, foreignCount int) {
	ownMember := s.node.GetHello().GetMember()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range slices.Sorted(maps.Keys(s.members)) {
		links := s.members[index].links
		if index != ownMember {
			selected := slices.DeleteFunc(slices.Clone(links), func(link *segmentLink) bool { return !link.isSelected() })
			others := slices.DeleteFunc(slices.Clone(links), func(link *segmentLink) bool { return slices.Contains(selected, link) })
			links = append(selected, others...)[:min(len(links), foreignCount)]
		}
		for _, link := range links {
			link.origin.Endpoint.SendFrame(frame)
		}
	}
}

// isAccepted reports whether the encoded block starts with the header of an accepted one.
func (s *segmentLinkService) isAccepted(payload []byte) bool {
	header, err := types.Decode[types.BlockHeader](payload[:min(len(payload), ssz.Measure(&types.BlockHeader{}))])
	return err == nil && s.acceptedRoots.Contains(header.ComputeRoot())
}

// queuePush leaves the validation to another goroutine, so that the link's votes do not wait for the ChainService's lock.
func (s *segmentLinkService) queuePush(link *segmentLink, payload []byte) {
	s.node.Metrics.CountPart(len(payload))
	if len(link.queuedPushes) == maxQueuedPushes || s.isAccepted(payload) {
		return
	}
	link.queuedPushes = append(link.queuedPushes, payload)
	if len(link.queuedPushes) > 1 {
		return
	}
	go func() {
		for isQueued := true; isQueued; payload, isQueued = s.finishPush(link) {
			if err := s.receivePush(link.origin, payload); err != nil && !gossip.IsIgnored(err) {
				s.banLink(link.origin, err)
			}
		}
	}()
}

// finishPush removes the link's first payload and returns the next.
func (s *segmentLinkService) finishPush(link *segmentLink) (next []byte, isQueued bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	link.queuedPushes = slices.Delete(link.queuedPushes, 0, 1)
	if len(link.queuedPushes) == 0 {
		return nil, false
	}
	return link.queuedPushes[0], true
}

func (s *segmentLinkService) receivePush(origin *grid.Origin, payload []byte) error {
	n := s.node
	message, err := gossip.Decode(gossip.TopicBlock, payload)
	if err != nil {
		return err
	}
	block := message.(*types.SignedBlock)
	n.Gossip.prepareValidation(block)
	n.Chain.withLockAndPublish(func() {
		if !n.Chain.isReady() || s.isAccepted(payload) {
			return
		}
		err = n.Chain.validator.ValidatePushed(block, n.GetTimeMs())
		n.exitUnlessRejection(err)
		if err == nil && origin.Entry.Member != n.GetHello().GetMember() && n.GetSegmentLimit() > 1 {
			s.sendPush(wire.NewFrame(wire.KindPushedSegment, payload), 0)
		}
		n.Gossip.queueValidated(block, err)
		n.Gossip.publishEvidence(n.Chain.validator.TakeDiscoveredEvidence()...)
	})
	return err
}
