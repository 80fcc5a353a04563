package node

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	// A link gets basePingAnswers in a slot, and probeAnswersPerSegment for each possible segment.
	basePingAnswers        = 8
	probeAnswersPerSegment = 2
	// A member is pinged in each slot until it has minRoundTripSamples, and then at pingIntervalSlots.
	minRoundTripSamples = 2
	maxRoundTripSamples = 4
	pingIntervalSlots   = 4
	maxOpenPings        = 2
	roundTripMargin     = 10 * time.Millisecond
	pushLinksPerMember  = 2
	// A larger segment goes to one link of each member.
	maxDoublyPushedTransfers = 2048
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
	answerSlot  int64
	answerCount int
	// probeSequence is that of the latest probe that it has answered, or 0, and probeRoundTrip that answer's delay.
	probeSequence  uint64
	probeRoundTrip time.Duration
	// queuedPushes has the payloads of frame 26. The first is being validated.
	queuedPushes [][]byte
}

func (l *segmentLink) isSelected() bool {
	selectable, isSelectable := l.origin.Endpoint.(interface{ IsSelected() bool })
	return isSelectable && selectable.IsSelected()
}

// linkedMember is a member with at least one link.
type linkedMember struct {
	links []*segmentLink
	// pinged is the link that samples are from, or nil. The member's nearest link would hide the delay to its other sites.
	pinged    *segmentLink
	openPings []sentPing
	samples   []time.Duration
}

// segmentLinkService measures round trips and pushes segments on the vote grid's links.
type segmentLinkService struct {
	node *Node
	// acceptedRoots has the blocks that passed validation by gossip or by a push, and builtRoots those that this node built or
	// got in frame 43.
	acceptedRoots, builtRoots *lru.Cache[types.Root, struct{}]
	// validationMutex keeps the copies of one segment, which arrive together, from being hashed in parallel.
	validationMutex sync.Mutex
	fallback        gossipFallback

	mutex    sync.Mutex // Guards the fields below, and every segmentLink.
	members  map[uint64]*linkedMember
	probes   []*linkProbe // Oldest first.
	sequence uint64
	random   *rand.Rand
}

func newSegmentLinkService(n *Node) *segmentLinkService {
	return &segmentLinkService{
		node: n, members: map[uint64]*linkedMember{}, random: rand.New(rand.NewPCG(n.Seed, 1)),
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
		if member.pinged != nil && member.pinged.origin == origin {
			member.pinged, member.samples = nil, nil
		}
	}
	maps.DeleteFunc(s.members, func(_ uint64, member *linkedMember) bool { return len(member.links) == 0 })
}

// sendToLinks sends frame on all own links, or on all foreign ones.
func (s *segmentLinkService) sendToLinks(frame []byte, isOwn bool) {
	ownMember := s.node.GetHello().GetMember()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range slices.Sorted(maps.Keys(s.members)) {
		for _, link := range s.members[index].links {
			if (index == ownMember) == isOwn {
				link.origin.Endpoint.SendFrame(frame)
			}
		}
	}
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
		link.answerPing(ping, s.node.GetClockSlot(), basePingAnswers+probeAnswersPerSegment*s.node.GetSegmentLimit())
	default:
		s.noteProbeAnswer(link, ping)
		if isOutlier := member.addSample(link, ping); isOutlier {
			time.AfterFunc(s.node.getSlotDuration(pingRepeatDelay), func() { s.sendPing(origin.Entry.Member) })
		}
	}
}

func (l *segmentLink) answerPing(ping *wire.Ping, clockSlot int64, maxCount int) {
	if l.answerSlot != clockSlot {
		l.answerSlot, l.answerCount = clockSlot, 0
	}
	l.answerCount++
	if l.answerCount <= maxCount {
		l.origin.Endpoint.SendFrame(wire.EncodeFrame(wire.KindPingAnswer, ping))
	}
}

// addSample reports whether the sample suggests that the route has become longer (SEGMENT-PING-1).
func (m *linkedMember) addSample(link *segmentLink, answer *wire.Ping) (isOutlier bool) {
	index := slices.IndexFunc(m.openPings, func(ping sentPing) bool { return ping.sequence == answer.Sequence })
	if index < 0 || link != m.pinged {
		return false
	}
	sample := time.Since(m.openPings[index].sentAt)
	m.samples, m.openPings = append(m.samples[max(0, len(m.samples)+1-maxRoundTripSamples):], sample), m.openPings[index+1:]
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
		delay := n.getSlotDuration(slotEnd-initialSegmentEnd) * time.Duration(2*order+1) / time.Duration(2*len(due))
		time.AfterFunc(n.getSlotDuration(initialSegmentEnd)+delay, func() { s.sendPing(member) })
	}
}

func (s *segmentLinkService) sendPing(memberIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	member := s.members[memberIndex]
	if member == nil || s.node.GetSegmentLimit() == 1 {
		return
	}
	if member.pinged == nil || len(member.openPings) == maxOpenPings {
		member.pinged, member.openPings, member.samples = member.links[s.random.IntN(len(member.links))], nil, nil
	}
	s.sequence++
	member.openPings = append(member.openPings, sentPing{s.sequence, time.Now()})
	member.pinged.origin.Endpoint.SendFrame(wire.EncodeFrame(wire.KindPing, &wire.Ping{Sequence: s.sequence}))
}

// hasLinksToQuorum reports whether the own member and those with a link have two thirds of the stake.
func (s *segmentLinkService) hasLinksToQuorum() bool {
	schedule, ownMember := s.node.snapshot.Load().HeadSchedule, s.node.GetHello().GetMember()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var linkedStake, totalStake uint64
	for _, index := range schedule.ListStakedMembers() {
		totalStake += schedule.GetMemberStake(index)
		if index == ownMember || s.members[index] != nil {
			linkedStake += schedule.GetMemberStake(index)
		}
	}
	return linkedStake >= totalStake-totalStake/3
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
