package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/roundtrip"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// A block of up to maxDoublePushTransfers goes to two links of each member, and a larger one to one.
	maxDoublePushTransfers = 2048
	// maxRunningPushes of one member wait for their validation or import. Sync fetches what is dropped.
	maxRunningPushes = 4
)

// ownPush is a block of this node's signer that has no certificate yet.
type ownPush struct {
	root    types.Root
	slot    uint64
	encoded []byte

	// mutex guards receivers. It is taken before the lock of the links.
	mutex     sync.Mutex
	receivers []grid.Origin
}

// pushState is what SEGMENT-PUSH-1 keeps between blocks. It is safe for concurrent use.
type pushState struct {
	// runningCounts has each member's pushed blocks that are being handled.
	runningCounts [types.MaxMembers]atomic.Int32
	// gossipedSlot is the latest in which a push of this node led to no certificate in time.
	gossipedSlot atomic.Uint64
	// largeBlock is the latest block for the import queue whose manifest may still arrive, or nil.
	largeBlock atomic.Pointer[types.Block]
	// uncertified is the latest own push, or nil.
	uncertified atomic.Pointer[ownPush]

	// mutex guards the fields below. initialRoot is the latest initial segment while it has no certificate, and otherwise zero.
	mutex                       sync.Mutex
	initialRoot                 types.Root
	importedAt, certificateTime time.Duration
}

func (s *pushState) noteInitialImport(root types.Root, now time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.initialRoot, s.importedAt = root, now
}

func (s *pushState) noteCertificate(root types.Root, now time.Duration) {
	if pushed := s.uncertified.Load(); pushed != nil && pushed.root == root {
		s.uncertified.CompareAndSwap(pushed, nil)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if root == s.initialRoot {
		s.initialRoot, s.certificateTime = types.Root{}, now-s.importedAt
	}
}

func (s *pushState) getCertificateTime() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.certificateTime
}

// getCertificateTimeout returns max(I, 1.5 * t) of SEGMENT-PUSH-1 and POLL-ECHO-1.
func (n *core) getCertificateTimeout() time.Duration {
	certificateTime := n.pushes.getCertificateTime()
	if certificateTime > n.network.GetDuration(timing.Slot) {
		certificateTime = 0 // It has measured an outage or a pause.
	}
	return max(n.chain.GetSegmentInterval(), certificateTime*3/2)
}

func (n *core) isPushed(block *types.Block) bool {
	return n.chain.GetSegmentLimit() > 1 && len(block.Body.Transfers) <= gossip.MaxPushedTransfers &&
		direct.FitsFrame(direct.KindPushedBlock, block.CountBytes())
}

// probeLinks pings all foreign links for a block that the node has built. The near ones answer while it is confirmed (SEGMENT-PROBE-1).
func (n *core) probeLinks(block *types.Block) {
	if !n.isPushed(block) {
		return
	}
	links := slices.DeleteFunc(slices.Clone(n.ListLinks()), func(link grid.Origin) bool { return link.Member == n.member })
	frame := wire.NewFrame(direct.KindPing, n.prober.StartProbe(block.Root, links))
	for _, link := range links {
		n.SendLinkFrame(link.Key, frame)
	}
}

// startRepair pushes a block again to the members whose receivers have not answered its probe in time. repair may be nil.
func (n *core) startRepair(repair *roundtrip.Repair) {
	// A probe that has measured an outage or a pause gives a timeout past the slot of its segment.
	if repair == nil || repair.EndsAt-repair.DueAt > n.network.GetDuration(timing.Slot) {
		return
	}
	n.StartJob(func() {
		if wait := repair.DueAt - n.clock.Elapsed(); wait > 0 {
			n.clock.Wait(n.ctx.Done(), wait)
		}
		for {
			answered := n.prober.Answered.SubscribeOnce()
			receivers, isComplete := n.prober.TakeReceivers(repair)
			for _, link := range receivers {
				n.SendLinkFrame(link.Key, wire.Frame{Kind: direct.KindPushedBlock, Payload: repair.Encoded})
			}
			if wait := repair.EndsAt - n.clock.Elapsed(); isComplete || wait <= 0 || !n.clock.Wait(answered, wait) {
				return
			}
		}
	})
}

// pushOwnBlock validates a signer's block, and pushes it if isSource. It reports whether the block must be gossiped too.
func (n *core) pushOwnBlock(block *types.Block, isSource bool) (needsGossip bool) {
	defer n.startEffect(n.validator.ValidateOwnBlock(gossip.TopicPush, block).Effect)
	needsGossip = block.Header.Position.IsInitial() || block.Header.Position.IsViewChange() // The first segment of a view may follow a failure.
	if !isSource || !n.validator.HasAcceptedBlock(block.Root) {
		return needsGossip
	}
	foreignCount := 2
	if len(block.Body.Transfers) > maxDoublePushTransfers {
		foreignCount = 1
	}
	pushed := &ownPush{root: block.Root, slot: block.Header.GetSlot(), encoded: block.Encode()}
	pushed.mutex.Lock()
	n.pushes.uncertified.Store(pushed)
	receivers, sentCounts := n.pushBlock(pushed.encoded, foreignCount)
	pushed.receivers = slices.Clip(receivers)
	pushed.mutex.Unlock()
	n.startRepair(n.prober.NotePush(block.Root, pushed.encoded, receivers))
	for index, member := range n.chain.GetView().HeadState.Members {
		needsGossip = needsGossip || member.IsActive && uint64(index) != n.member && sentCounts[uint64(index)] == 0
	}
	if needsGossip || n.pushes.gossipedSlot.Load() == block.Header.GetSlot() {
		return true
	}
	n.StartJob(func() { n.gossipUnlessCertified(block) })
	return false
}

// completePush sends the latest own block on a link that has opened since its push, unless that foreign member has a copy.
// A node tells its signers that it is ready before it has links or a gossip mesh (SERVE-1), so its first proposal can precede both.
func (n *core) completePush(link grid.Origin) {
	pushed := n.pushes.uncertified.Load()
	if pushed == nil {
		return
	}
	pushed.mutex.Lock()
	defer pushed.mutex.Unlock()
	hasCopy := func(receiver grid.Origin) bool {
		return receiver == link || receiver.Member == link.Member && link.Member != n.member
	}
	if !slices.ContainsFunc(pushed.receivers, hasCopy) {
		pushed.receivers = append(pushed.receivers, link)
		n.SendLinkFrame(link.Key, wire.Frame{Kind: direct.KindPushedBlock, Payload: pushed.encoded})
	}
}

// expirePush forgets an own block of an earlier slot.
func (n *core) expirePush() {
	if pushed := n.pushes.uncertified.Load(); pushed != nil && int64(pushed.slot) < n.getClockSlot() {
		n.pushes.uncertified.CompareAndSwap(pushed, nil)
	}
}

// gossipUnlessCertified covers the pushes that a member has missed despite the probe.
func (n *core) gossipUnlessCertified(block *types.Block) {
	entry := &chain.Entry{Header: block.Header, Root: block.Root}
	n.clock.Wait(n.ctx.Done(), n.getCertificateTimeout())
	if n.ctx.Err() == nil && n.chain.FindCertificate(entry) == nil {
		n.pushes.gossipedSlot.Store(block.Header.GetSlot())
		n.gossipOwnBlock(block)
	}
}

// pushBlock sends a block to the own member's links, and to foreignCount links of each other member. It returns those, and each member's number of copies.
func (n *core) pushBlock(encoded []byte, foreignCount int) (receivers []grid.Origin, sentCounts map[uint64]int) {
	sentCounts = map[uint64]int{}
	links, frame := n.prober.SortLinks(n.ListLinks()), wire.Frame{Kind: direct.KindPushedBlock, Payload: encoded}
	sendCopies := func(matches func(member uint64) bool) {
		links = slices.DeleteFunc(links, func(link grid.Origin) bool {
			if !matches(link.Member) {
				return false
			}
			sentCounts[link.Member]++
			receivers = append(receivers, link)
			n.SendLinkFrame(link.Key, frame)
			return true
		})
	}
	// Other members come first, because their copies have one more hop to go.
	sendCopies(func(member uint64) bool { return member != n.member && sentCounts[member] < min(1, foreignCount) })
	sendCopies(func(member uint64) bool { return member == n.member })
	sendCopies(func(member uint64) bool { return sentCounts[member] < foreignCount })
	return receivers, sentCounts
}

// fetchMissedPush waits for a block whose child was pushed. Otherwise each further segment of the slot would arrive before its parent.
func (n *core) fetchMissedPush(origin grid.Origin, root types.Root) {
	peers := slices.DeleteFunc(n.ListStatuses(), func(peer wire.PeerStatus) bool { return !peer.IsLive() || !peer.IsReady })
	if len(peers) == 0 {
		return
	}
	// The link's node may be no peer, and then any other has probably had the push.
	index := max(0, slices.IndexFunc(peers, func(peer wire.PeerStatus) bool { return peer.Key == origin.Key }))
	n.syncer.NoteMissingParent(peers[index].Key, root)
	n.WaitForParent(root, n.network.GetSegmentDuration(timing.GossipDelay))
}

func (n *core) handlePush(origin grid.Origin, payload []byte) {
	header, err := wire.Decode[types.BlockHeader](payload[:min(len(payload), types.BlockHeaderBytes)])
	if err != nil {
		n.BanLink(origin, err)
		return
	}
	if root := types.ComputeRoot(header); n.validator.HasAcceptedBody(root) || n.validator.HasAcceptedBlock(root) && n.chain.IsKnown(root) {
		return
	}
	runningCount := &n.pushes.runningCounts[origin.Member%types.MaxMembers]
	if runningCount.Add(1) > maxRunningPushes {
		runningCount.Add(-1)
		return
	}
	n.StartJob(func() {
		defer runningCount.Add(-1)
		n.CountReceivedBlockBytes(len(payload))
		result := n.validator.ValidatePushedBlock(payload)
		if result.MissingParent != nil {
			n.fetchMissedPush(origin, *result.MissingParent)
			result = n.validator.ValidatePushedBlock(payload)
		}
		if result.Verdict == gossip.Reject {
			n.BanLink(origin, result.Cause)
		} else if result.Verdict == gossip.Accept && origin.Member != n.member {
			n.pushBlock(payload, 0)
		}
		if result.Effect != nil {
			result.Effect()
		}
	})
}
