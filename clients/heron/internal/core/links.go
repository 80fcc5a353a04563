package core

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// maxTwicePushedTransfers is the size up to which two links of each foreign member get a segment (SEGMENT-PUSH-1).
const maxTwicePushedTransfers = 2048

// LinkSet passes the links' frames to their handlers, and pings and pushes over the links.
type LinkSet struct {
	core *Core
	// ownRelaySlot and foreignRelaySlot are the latest clock slots in which RelayClocks has sent a frame.
	ownRelaySlot, foreignRelaySlot atomic.Int64
	// isUnreachable is set while no foreign node has dialled a link.
	isUnreachable atomic.Bool
	// isStarting is the argument of SetStarting.
	isStarting atomic.Bool

	// mutex guards the fields below, and those of each link. No other lock is taken under it.
	mutex sync.Mutex
	// members holds each member that has a link.
	members map[uint64]*linkedMember
	// selected holds the nodes that GRID-LINK-1 selects.
	selected     map[types.EdKey]bool
	pingSequence uint64
	// probes is ordered by age.
	probes []*probe
	random *rand.Rand
}

type linkedMember struct {
	// links is ordered by age.
	links []*link
	pingState
}

type link struct {
	key types.EdKey
	// pingSequence is that of the unanswered ping, or 0.
	pingSequence uint64
	pingedAt     time.Duration
	answers      bounded.SlotCounter
	clocks       *clockReport
	// probeSequence is that of the latest probe that the link has answered, after probeRoundTrip, or 0.
	probeSequence  uint64
	probeRoundTrip time.Duration
}

// OpenLink adds a link, or changes the collector period of one that is open.
func (s *LinkSet) OpenLink(origin grid.Origin, collectorPeriod uint64) {
	s.core.Votes.AccessPool(func(pool *grid.Pool) { pool.OpenLink(origin, collectorPeriod) })
	if s.isStarting.Load() {
		defer s.core.Signals.Jobs.Notify()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.members[origin.Member] == nil {
		s.members[origin.Member] = new(linkedMember)
	}
	if member := s.members[origin.Member]; s.findLink(origin) == nil {
		member.links = append(member.links, &link{key: origin.Key})
	}
}

// CloseLink removes a link.
func (s *LinkSet) CloseLink(origin grid.Origin) {
	s.core.Votes.AccessPool(func(pool *grid.Pool) { pool.CloseLink(origin.Key) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if member := s.members[origin.Member]; member != nil {
		member.links = slices.DeleteFunc(member.links, func(l *link) bool { return l.key == origin.Key })
		if member.pinged != nil && member.pinged.key == origin.Key {
			member.pinged, member.samples = nil, nil
		}
		if len(member.links) == 0 {
			delete(s.members, origin.Member)
		}
	}
}

// SetSelected names the nodes that GRID-LINK-1 selects. It keeps the map.
func (s *LinkSet) SetSelected(selected map[types.EdKey]bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.selected = selected
}

// SetReachable says whether a foreign node has dialled one of the links.
func (s *LinkSet) SetReachable(isReachable bool) { s.isUnreachable.Store(!isReachable) }

// hasOnlyOutboundLinks reports whether the node has a foreign link, and has dialled all of those itself (SERVE-14).
func (s *LinkSet) hasOnlyOutboundLinks() bool {
	return s.isUnreachable.Load() && len(s.listLinks(func(member uint64) bool { return member != s.core.Member })) > 0
}

func (s *LinkSet) findLink(origin grid.Origin) *link {
	if member := s.members[origin.Member]; member != nil {
		if index := slices.IndexFunc(member.links, func(l *link) bool { return l.key == origin.Key }); index >= 0 {
			return member.links[index]
		}
	}
	return nil
}

// HandleFrame takes a frame of grid.md, segments.md or polls.md. The caller imports the block, if there is one,
// with ImportAccepted. The error says why the frame was dropped; with rule.ErrReject, the link has been banned.
func (s *LinkSet) HandleFrame(origin grid.Origin, frame wire.Frame) (pushed *types.Block, err error) {
	votes := s.core.Votes
	if wire.IsGridKind(frame.Kind) {
		votes.AccessPool(func(pool *grid.Pool) { err = pool.HandleFrame(origin.Key, frame) })
		return nil, err
	}
	// A ping is timed and a failover waits for a poll, so they do not wait for the grid's lock, under which pairings run.
	switch frame.Kind {
	case wire.KindPing:
		err = wire.DecodeOrReject(frame.Payload, func(ping *wire.Ping) error { return s.answerPing(origin, ping) })
	case wire.KindPong:
		err = wire.DecodeOrReject(frame.Payload, func(pong *wire.Ping) error { return s.recordPong(origin, pong) })
	case wire.KindPoll:
		err = s.core.Polls.handlePoll(origin, 0, frame.Payload)
	case wire.KindAnswers:
		err = s.core.Polls.handleAnswers(origin, 0, frame.Payload)
	}
	var countErr error
	votes.AccessPool(func(pool *grid.Pool) { countErr = pool.CountFrame(origin.Key) })
	if countErr != nil {
		return nil, countErr
	}
	switch frame.Kind {
	case wire.KindPush:
		pushed, err = s.handlePush(origin, frame)
	case wire.KindGroupClocks:
		err = wire.DecodeOrReject(frame.Payload, func(clocks *wire.GroupClocks) error { return s.recordClocks(origin, clocks) })
	}
	if errors.Is(err, rule.ErrReject) {
		votes.AccessPool(func(pool *grid.Pool) { pool.BanIfViolation(origin, err) })
	}
	return pushed, err
}

// pushBlock implements step 1 of SEGMENT-PUSH-1. Foreign members come first, since they relay it.
// It reports whether each foreign member that has not been removed got a copy.
func (s *LinkSet) pushBlock(block *types.Block) (hasReachedAll bool) {
	push, recipients, copyCount := wire.Frame{Kind: wire.KindPush, Payload: block.GetEncoding()}, map[uint64][]*link{}, 2
	if len(block.Body.Transfers) > maxTwicePushedTransfers {
		copyCount = 1
	}
	var keysByRank [2][]types.EdKey
	hasReachedAll = true
	s.mutex.Lock()
	for id, registered := range s.core.Chain.GetView().HeadState.Core.Members {
		switch member := s.members[uint64(id)]; {
		case uint64(id) == s.core.Member:
		case member != nil:
			recipients[uint64(id)] = s.orderLinks(member.links)[:min(copyCount, len(member.links))]
			for rank, l := range recipients[uint64(id)] {
				keysByRank[rank] = append(keysByRank[rank], l.key)
			}
		case registered.IsActive:
			hasReachedAll = false
		}
	}
	s.trackPush(block.Root, push, recipients)
	s.mutex.Unlock()
	s.sendFrame(slices.Concat(keysByRank[0], s.listOwnLinks(), keysByRank[1]), push)
	return hasReachedAll
}

func (s *LinkSet) listOwnLinks() []types.EdKey {
	return s.listLinks(func(member uint64) bool { return member == s.core.Member })
}

func (s *LinkSet) listLinks(isSelected func(member uint64) bool) (keys []types.EdKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(s.members)) {
		for _, l := range s.members[id].links {
			if isSelected(id) {
				keys = append(keys, l.key)
			}
		}
	}
	return keys
}

func (s *LinkSet) sendFrame(keys []types.EdKey, frame wire.Frame) {
	for _, key := range keys {
		s.core.Environment.SendOnLink(key, frame)
	}
}

// handlePush implements steps 2 and 3 of SEGMENT-PUSH-1. Most copies end at their header.
func (s *LinkSet) handlePush(origin grid.Origin, frame wire.Frame) (*types.Block, error) {
	c := s.core
	header, err := ssz.Decode[types.BlockHeader](frame.Payload[:min(len(frame.Payload), ssz.GetSize(new(types.BlockHeader)))])
	if err != nil {
		return nil, rule.Reject(err)
	}
	if c.Gossip.Blocks.IsAccepted(header.GetSlot(), header.Root()) {
		return nil, nil
	}
	message, err := c.ValidateGossip(origin.Key, gossip.TopicPush, frame.Payload)
	if rule.GetCode(err) == rule.CodeUnknownParent && origin.Member != c.Member {
		c.orphans.markForRelay(message.Block.Root)
	}
	if rule.GetCode(err) == rule.CodeUnknownParent { // The parent's import may have ended during the verification.
		c.Signals.Head.Notify()
	}
	if err != nil {
		return nil, err
	}
	if origin.Member != c.Member {
		s.sendFrame(s.listOwnLinks(), frame)
	}
	return message.Block, nil
}

// relayOrphan does step 3 of SEGMENT-PUSH-1 for a pushed block that has overtaken its parent's import.
func (s *LinkSet) relayOrphan(block *types.Block) {
	message, err := s.core.Gossip.ValidateBlock(gossip.TopicPush, block)
	if err == nil {
		s.sendFrame(s.listOwnLinks(), wire.Frame{Kind: wire.KindPush, Payload: block.GetEncoding()})
		s.core.finishAccepted(gossip.TopicPush, &message)
	}
}
