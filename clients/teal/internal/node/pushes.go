package node

import (
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

var errPushIgnored = gossip.Ignore("SEGMENT-PUSH-1", types.CodeDuplicate, "the block was accepted before, or the node is not ready")

// gossipFallback decides when a pushed segment is gossiped after all (SEGMENT-PUSH-1). The ChainService's lock guards it.
type gossipFallback struct {
	initialRoot       types.Root
	initialImportedAt time.Time
	// certificateDelay is the time from the import of the latest certified initial segment to its certificate.
	certificateDelay time.Duration
	// gossipedSlot is the latest slot in which a pushed segment got no certificate in time.
	gossipedSlot uint64
}

func (f *gossipFallback) noteImport(entry *chain.Entry) {
	if entry.Header.Position.IsInitial() {
		f.initialRoot, f.initialImportedAt = entry.Root, time.Now()
	}
}

func (f *gossipFallback) noteCertificate(data *types.VoteData, slotDuration time.Duration) {
	if data.BlockRoot == f.initialRoot {
		f.initialRoot, f.certificateDelay = types.Root{}, time.Since(f.initialImportedAt)
		if f.certificateDelay > slotDuration { // An outage or a pause says nothing about the next segment.
			f.certificateDelay = 0
		}
	}
}

// getCertificateTimeout returns how long after its import a pushed segment should have a certificate. It requires the ChainService's lock.
func (s *segmentLinkService) getCertificateTimeout() time.Duration {
	return max(s.node.getSegmentInterval(), s.fallback.certificateDelay*3/2)
}

// scheduleGossip gossips block unless it gets a certificate in time: a member may have missed the push.
func (s *segmentLinkService) scheduleGossip(block *types.SignedBlock) {
	n := s.node
	time.AfterFunc(s.getCertificateTimeout(), func() {
		n.Chain.ReadChain(func(tree *chain.Chain, _ *Snapshot) {
			if entry := tree.GetEntry(block.Header.ComputeRoot()); entry != nil && entry != tree.GetFinalized() && !tree.HasCertificate(entry.GetVoteData()) {
				s.fallback.gossipedSlot = block.Header.GetSlot()
				n.Gossip.gossipBlock(block)
			}
		})
	})
}

// pushBuilt pushes a signer's validated segment unless this node has only confirmed it. It reports whether one with a
// number above 1 must also be gossiped (SEGMENT-PUSH-1).
func (s *segmentLinkService) pushBuilt(block *types.SignedBlock) (needsGossip bool) {
	position, copyCount := block.Header.Position, pushLinksPerMember
	if !s.builtRoots.Contains(block.Header.ComputeRoot()) {
		return false
	}
	if block.Body.Transfers.Len() > maxDoublyPushedTransfers {
		copyCount = 1
	}
	s.sendPush(block, copyCount)
	if position.GetNumber() == 1 || position.GetSlot() == s.fallback.gossipedSlot || !s.hasLinksToAllMembers() {
		return true
	}
	s.scheduleGossip(block)
	return false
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

// sendPush sends block to the own links, and to foreignCount links of each foreign member, every first copy before any second.
func (s *segmentLinkService) sendPush(block *types.SignedBlock, foreignCount int) {
	ownMember, frame := s.node.GetHello().GetMember(), wire.EncodeFrame(wire.KindPushedSegment, block)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var first, further []*segmentLink
	receivers := map[uint64][]*segmentLink{}
	for _, index := range slices.Sorted(maps.Keys(s.members)) {
		if member := s.members[index]; index == ownMember {
			first = append(first, member.links...)
		} else if foreignCount > 0 {
			receivers[index] = member.rankLinks()[:min(len(member.links), foreignCount)]
			first, further = append(first, receivers[index][0]), append(further, receivers[index][1:]...)
		}
	}
	for _, link := range append(first, further...) {
		link.origin.Endpoint.SendFrame(frame)
	}
	if foreignCount > 0 {
		s.notePush(block.Header.ComputeRoot(), frame, receivers)
	}
}

func (n *Node) isPushable(block *types.SignedBlock) bool {
	return n.GetSegmentLimit() > 1 && block.Header.Position.IsSegment() && block.Body.Transfers.Len() <= gossip.MaxPushedTransfers &&
		ssz.Measure(block) < wire.PushFrameLimit // The limit includes the frame's kind.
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
	block, err := types.Decode[types.SignedBlock](payload)
	if err != nil {
		return err
	}
	n.Gossip.waitForParent(&block.Header)
	s.validationMutex.Lock()
	defer s.validationMutex.Unlock()
	if s.acceptedRoots.Contains(block.Header.ComputeRoot()) {
		return nil
	}
	n.Gossip.cacheSignatures(block)
	block.Body.GetRoot() // Hashes the transfers without the ChainService's lock.
	n.Chain.withLockAndPublish(func() {
		err = s.acceptPush(block, origin.Entry.Member != n.GetHello().GetMember())
		n.Gossip.queueValidated(block, err)
		if err != nil && origin.Entry.Member != n.GetHello().GetMember() {
			n.Chain.orphans.markPushed(&block.Header)
		}
	})
	return err
}

// acceptPush validates a pushed block, and passes one from a foreign link on. It requires the ChainService's lock.
func (s *segmentLinkService) acceptPush(block *types.SignedBlock, isForeign bool) error {
	n, root := s.node, block.Header.ComputeRoot()
	if !n.Chain.isReady() || s.acceptedRoots.Contains(root) {
		return errPushIgnored
	}
	err := n.Chain.validator.ValidatePushed(block, n.GetTimeMs())
	n.exitUnlessRejection(err)
	if err == nil && isForeign && n.GetSegmentLimit() > 1 {
		s.acceptedRoots.Add(root, struct{}{})
		s.sendPush(block, 0)
	}
	n.Gossip.publishEvidence(n.Chain.validator.TakeDiscoveredEvidence()...)
	return err
}
