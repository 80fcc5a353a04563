package syncer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// gossipDelaySlots is the time that a ready node gives gossip (SYNC-FETCH-3).
	gossipDelaySlots = 1.0 / 6
	maxFollowerReads = 64
	maxLocatorLength = 64
)

// fetchState belongs to the goroutine that calls Step.
type fetchState struct {
	// dueAt has, for each peer whose status calls for a fetch, the monotonic time at which a ready node starts it.
	dueAt map[types.EdKey]time.Duration
	// followersReadAt is when a fetch last met a failed block or a follower.
	followersReadAt time.Duration
	handoffsAskedAt time.Duration
	// lastImported has the root of the last block that a fetch imported, so that the next need not repeat a side branch.
	lastImported []types.Root
	// importCount counts imported blocks and states.
	importCount int
}

func (s *Syncer) needsRecord(peer *wire.PeerStatus) bool {
	view := s.Chain.GetView()
	return peer.FinalizedBoundary > s.Chain.GetBoundaryOf(view) &&
		(view.Waiting == nil || peer.FinalizedBoundary > s.Chain.Network.GetBoundary(view.Waiting.Proof.Data.Source.Slot))
}

// isUnusableHead reports whether a head is in the future, failed or a follower. The genesis block never is, even before its slot.
func (s *Syncer) isUnusableHead(head *types.BlockHeader) bool {
	return head.Slot > 0 && s.Chain.Network.IsFuture(head.Slot, s.Clock.Now()) || s.Chain.Failures.FindFailure(types.ComputeRoot(head)) != nil
}

// needsBlocks implements the conditions of SYNC-FETCH-2.
func (s *Syncer) needsBlocks(peer *wire.PeerStatus) bool {
	view := s.Chain.GetView()
	if waiting := view.Waiting; waiting != nil && peer.FinalizedBoundary >= s.Chain.Network.GetBoundary(waiting.Proof.Data.Source.Slot) &&
		s.Chain.Failures.FindFailure(waiting.Proof.Data.Source.Root) == nil {
		return true
	}
	return types.CompareRank(&peer.Head, &view.Head.Header) > 0 && !s.isUnusableHead(&peer.Head) && s.Chain.Tree.GetEntry(types.ComputeRoot(&peer.Head)) == nil
}

func (s *Syncer) needsFetch(peer *wire.PeerStatus) bool {
	return s.needsRecord(peer) || s.needsBlocks(peer)
}

// NoteMissingParent asks for a peer's chain, because it has sent a block with an unknown parent (SYNC-HOLD-1).
func (s *Syncer) NoteMissingParent(peer types.EdKey, parentRoot types.Root) {
	defer s.lock()()
	s.missingParents[peer] = parentRoot
}

// stepFetches implements SYNC-FETCH-3 for a ready or diverged node.
func (s *Syncer) stepFetches(ctx context.Context) (wait time.Duration) {
	unlock := s.lock()
	missingParents := maps.Clone(s.missingParents)
	clear(s.missingParents)
	unlock()
	peers, previous, delay := s.listPeers(), s.fetches.dueAt, s.Chain.Network.GetDuration(gossipDelaySlots)
	s.fetches.dueAt, wait = map[types.EdKey]time.Duration{}, s.Chain.Network.GetDuration(1)
	for _, peer := range peers {
		dueAt, wasNeeded := previous[peer.Key]
		parent, hasOrphan := missingParents[peer.Key]
		lacksParent := func() bool {
			return hasOrphan && s.Chain.Tree.GetEntry(parent) == nil && s.Chain.Failures.FindFailure(parent) == nil
		}
		if !lacksParent() && !s.needsFetch(&peer) {
			continue
		}
		if now := s.Clock.Elapsed(); !wasNeeded && !lacksParent() {
			dueAt = now + delay
		} else if dueAt <= now && (s.IsArriving(types.ComputeRoot(&peer.Head)) || s.IsArriving(peer.Head.ParentRoot) || hasOrphan && s.IsArriving(parent)) {
			dueAt = now + delay
		} else if dueAt <= now {
			s.fetchRecord(ctx, &peer)
			_ = s.fetchChain(ctx, &peer, func() bool { return lacksParent() || s.needsBlocks(&peer) })
			if !lacksParent() && !s.needsFetch(&peer) {
				continue
			}
			dueAt = s.Clock.Elapsed() + 3*delay
		}
		s.fetches.dueAt[peer.Key] = dueAt
		wait = min(wait, max(0, dueAt-s.Clock.Elapsed()))
	}
	s.repairHandoffs(ctx, peers)
	return wait
}

// repairHandoffs implements the last sentence of PROOF-HANDOFF-2.
func (s *Syncer) repairHandoffs(ctx context.Context, peers []wire.PeerStatus) {
	view, now := s.Chain.GetView(), s.Clock.Elapsed()
	if view.Record != nil && view.Record.SetNumber > view.Sets.CountHandoffs() && len(peers) > 0 && now >= s.fetches.handoffsAskedAt+s.Chain.Network.GetDuration(1) {
		s.fetches.handoffsAskedAt = now
		s.fetchHandoffs(ctx, peers[int(now/time.Millisecond)%len(peers)].Key, view.Record.SetNumber)
	}
}

// fetchHandoffs requests handoffs until the chain has the set, or the peer has no more.
func (s *Syncer) fetchHandoffs(ctx context.Context, peer types.EdKey, setNumber uint64) {
	for first := s.Chain.GetView().Sets.CountHandoffs(); first < setNumber; {
		s.setProgress("handoffs", first, setNumber)
		err := requestOne(ctx, s, peer, wire.RequestHandoffs, &types.HandoffsRequest{FirstSetNumber: first}, func(handoffs *types.Handoffs) error {
			return wire.MarkInvalid(s.Chain.HandleHandoffs(handoffs.Records))
		})
		previous := first
		if first = s.Chain.GetView().Sets.CountHandoffs(); err != nil || first == previous {
			return
		}
	}
}

// verifyWithSet fetches the handoffs that a record needs, and then runs its verification.
func (s *Syncer) verifyWithSet(ctx context.Context, peer types.EdKey, record *types.FinalizedRecord, verify func() error) error {
	s.fetchHandoffs(ctx, peer, record.SetNumber)
	if err := verify(); types.GetCode(err) != "unknown_set" {
		return wire.MarkInvalid(err)
	}
	return fmt.Errorf("%w: the handoffs before set_number=%d", wire.ErrUnavailable, record.SetNumber)
}

// fetchRecord implements SYNC-FETCH-1.
func (s *Syncer) fetchRecord(ctx context.Context, peer *wire.PeerStatus) {
	if s.needsRecord(peer) {
		_ = requestOne(ctx, s, peer.Key, wire.RequestRecord, nil, func(record *types.FinalizedRecord) error {
			return s.verifyWithSet(ctx, peer.Key, record, func() error { return s.Chain.HandleRecord(record) })
		})
	}
}

// chainFetch is one run of SYNC-FETCH-2.
type chainFetch struct {
	*Syncer
	peer *wire.PeerStatus
	// parents has the roots that the next block may have as its parent.
	parents  []types.Root
	last     []types.Root
	lastSlot uint64
	// frameCount counts the current response's blocks.
	frameCount, followerCount int
	// deadline is the monotonic time by which the peer must send a new block. This node's own processing postpones it.
	deadline time.Duration
	// initialHeadSlot is the head's slot at the start. A later block is new, even if gossip has delivered it meanwhile.
	initialHeadSlot uint64
	canContinue     bool
}

// fetchChain imports a peer's chain while isNeeded holds and the peer makes progress.
func (s *Syncer) fetchChain(ctx context.Context, peer *wire.PeerStatus, isNeeded func() bool) error {
	if s.fetches.followersReadAt > 0 && s.Clock.Elapsed() < s.fetches.followersReadAt+s.Chain.Network.GetDuration(1) && s.Chain.Failures.FindFailure(peer.Head.ParentRoot) != nil {
		return nil
	}
	fetch := &chainFetch{Syncer: s, peer: peer, canContinue: true, initialHeadSlot: s.Chain.GetView().Head.Header.Slot}
	for fetch.restartTimeout(); fetch.canContinue && isNeeded(); {
		locator := slices.Concat(fetch.last, s.Chain.Failures.GetLatestFollowers(), s.listSideTip(), s.Chain.Tree.GetLocator())
		fetch.parents, fetch.canContinue, fetch.frameCount = locator[:min(len(locator), maxLocatorLength)], false, 0
		request := &types.BlocksAfterRequest{Count: wire.MaxRequestCount, Locator: fetch.parents}
		if err := s.request(ctx, peer.Key, wire.RequestBlocksAfter, request, fetch.handleBlock); err != nil {
			return err
		}
	}
	return nil
}

func (f *chainFetch) restartTimeout() {
	f.deadline = f.Clock.Elapsed() + wire.GetRequestTimeout(&f.Chain.Network.Config)
}

func (f *chainFetch) handleBlock(frame []byte) error {
	receivedAt := f.Clock.Elapsed()
	block, err := types.DecodeBlock(frame)
	if err != nil {
		return wire.MarkInvalid(err)
	}
	if !slices.Contains(f.parents, block.Header.ParentRoot) {
		return fmt.Errorf("%w: block at slot=%d has parent_root=%s, which was not asked for", wire.ErrInvalid, block.Header.Slot, block.Header.ParentRoot)
	}
	if f.frameCount++; f.frameCount > wire.MaxRequestCount {
		return fmt.Errorf("%w: more than the %d blocks that were asked for", wire.ErrInvalid, wire.MaxRequestCount)
	}
	// Slots must rise, or a peer could repeat known blocks for ever. An honest peer goes back only after a reorg.
	if f.canContinue = false; block.Header.Slot <= f.lastSlot {
		return wire.ErrStop
	}
	f.parents, f.last, f.lastSlot = []types.Root{block.Root}, []types.Root{block.Root}, block.Header.Slot
	if f.Chain.Failures.FindFailure(block.Root) == nil {
		err = f.Chain.Import(block)
	}
	_, isFailure := errors.AsType[*chain.Failure](err)
	switch code := types.GetCode(err); {
	case isFailure || f.Chain.Failures.FindFailure(block.Root) != nil:
		f.fetches.followersReadAt = f.Clock.Elapsed()
		f.followerCount++
		f.canContinue = f.followerCount <= maxFollowerReads
	case err == nil:
		f.fetches.importCount++
		f.fetches.lastImported = f.last
		f.setProgress("blocks", block.Header.Slot, min(f.peer.Head.Slot, uint64(max(0, f.getClockSlot()))))
		f.canContinue = true
	case code == "duplicate" || code == "finalized_slot":
		f.canContinue = f.Chain.Tree.GetEntry(block.Root) != nil
	case code != "future_slot" && code != "unknown_parent":
		return wire.MarkInvalid(err)
	}
	if !f.canContinue {
		return wire.ErrStop
	}
	if err == nil || block.Header.Slot > f.initialHeadSlot {
		f.restartTimeout()
	} else if receivedAt > f.deadline {
		return fmt.Errorf("%w: no new block in %s", wire.ErrTimeout, wire.GetRequestTimeout(&f.Chain.Network.Config))
	} else {
		f.deadline += f.Clock.Elapsed() - receivedAt
	}
	return nil
}

// listSideTip returns lastImported if it is on a side branch.
func (s *Syncer) listSideTip() []types.Root {
	return slices.DeleteFunc(slices.Clone(s.fetches.lastImported), func(root types.Root) bool {
		entry := s.Chain.Tree.GetTreeEntry(root)
		if entry == nil {
			return true
		}
		isCanonical, _ := s.Chain.Tree.ClassifyEntry(entry)
		return isCanonical
	})
}
