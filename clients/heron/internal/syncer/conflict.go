package syncer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/readiness"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const conflictErrorIntervalSlots = 8

// compareRecentRoots is step 1 of SYNC-JUMP-4, on the states of the finalized block and of the anchor.
func compareRecentRoots(finalized *types.StateCore, finalizedRoot types.Root, anchor *types.StateCore) (isConflict, isConclusive bool) {
	const rootCount = types.RecentRootCount
	slot := finalized.Position.GetSlot()
	if slot == 0 || anchor.Position.IsAtOrBefore(finalized.Position) { // An anchor that is not above the finalized block is never adopted.
		return false, true
	}
	distance := anchor.Position.GetSlot() - slot
	if distance >= 1 && distance <= rootCount && anchor.RecentRoots[slot%rootCount] == finalizedRoot {
		return false, true
	}
	if !finalized.Position.IsSegment() {
		return distance <= rootCount, distance <= rootCount
	}
	// A later segment of the slot may have taken the finalized block's entry, but not that of the slot before.
	isConflict = distance < rootCount && anchor.RecentRoots[(slot-1)%rootCount] != finalized.RecentRoots[(slot-1)%rootCount]
	return isConflict, isConflict
}

// checkAnchorAncestry keeps the node from leaving its finalized chain for a conflicting one (SYNC-JUMP-4).
func (s *server) checkAnchorAncestry(anchor *types.StateCore) error {
	view := s.chain.GetView()
	finalized := view.Finalized
	isConflict, isConclusive := compareRecentRoots(&view.FinalizedState.Core, finalized.Root, anchor)
	isPruned := false
	s.machine.editPeerState(s.peer.Key, func(peer *peerState) { isPruned = peer.status.EarliestSlot > finalized.Header.GetSlot() })
	switch {
	case isConclusive:
	case isPruned:
		isConflict = s.isMissingFromOneThird(finalized)
	default:
		_, err := s.fetchBlock(finalized.Root)
		if !errors.Is(err, wire.ErrUnavailable) {
			return err
		}
		isConflict = true
	}
	if !isConflict {
		return s.ctx.Err() // A cancelled request tests nothing.
	}
	cause := chain.NewConflictError("the anchor", finalized)
	if !isConclusive {
		cause = fmt.Errorf("%w; the peers may instead have a damaged copy of that block", cause)
	}
	s.machine.logConflict(s.peer, cause)
	s.machine.editPeerState(s.peer.Key, func(peer *peerState) { peer.anchorRetryAt = s.machine.getNow() + s.machine.config.Slots(1) })
	return fmt.Errorf("SYNC-JUMP-4: the anchor at position=%d does not descend from the finalized block at %d", anchor.Position, finalized.Header.Position)
}

// isMissingFromOneThird reports whether members with more than a third of the stake answer unavailable for
// finalized (SYNC-JUMP-4 step 3). It cancels the requests that can no longer change the result.
func (s *server) isMissingFromOneThird(finalized *store.Entry) bool {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	committee := s.chain.GetView().HeadState.Committee
	totalStake := committee.GetTotalStake()
	var mutex sync.Mutex
	var unavailableStake, pendingStake uint64
	var workers []func()
	for _, peer := range s.machine.selectHistoryPeers(finalized.Header.GetSlot()) {
		stake := committee.GetMemberStake(peer.Member)
		pendingStake += stake
		workers = append(workers, func() {
			_, err := (&server{Fetcher: s.Fetcher, ctx: ctx, peer: peer}).fetchBlock(finalized.Root)
			mutex.Lock()
			defer mutex.Unlock()
			pendingStake -= stake
			if errors.Is(err, wire.ErrUnavailable) {
				unavailableStake += stake
			}
			if IsAboveOneThird(unavailableStake, totalStake) || !IsAboveOneThird(unavailableStake+pendingStake, totalStake) {
				cancel()
			}
		})
	}
	if IsAboveOneThird(pendingStake, totalStake) {
		s.setWaiting(true, false)
		s.network.RunParallel(workers)
		s.setWaiting(false, true)
	}
	return IsAboveOneThird(unavailableStake, totalStake)
}

// selectHistoryPeers returns, for each member, the live peer with the highest horizon among those whose history
// covers slot and whose horizon is above this node's. Excluded peers count, since a refused anchor excludes its server.
func (s *Scheduler) selectHistoryPeers(slot uint64) (peers []Peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	livePeers, horizon := s.listLivePeers(), s.Chain.GetView().Horizon
	slices.SortFunc(livePeers, func(a, b *peerState) int {
		return cmp.Or(b.status.FinalizedHorizon.Compare(a.status.FinalizedHorizon), slices.Compare(a.Key[:], b.Key[:]))
	})
	var isSelected readiness.MemberSet
	for _, peer := range livePeers {
		if !isSelected[peer.Member] && peer.status.EarliestSlot <= slot && peer.status.FinalizedHorizon.IsAfter(horizon) {
			isSelected[peer.Member] = true
			peers = append(peers, peer.Peer)
		}
	}
	return peers
}

// isAnchorRequestDelayed reports whether the peer served a conflicting anchor less than a slot ago.
func (s *Scheduler) isAnchorRequestDelayed(target Peer) (isDelayed bool) {
	s.editPeerState(target.Key, func(peer *peerState) { isDelayed = s.getNow() < peer.anchorRetryAt })
	return isDelayed
}

func (s *Scheduler) logConflict(peer Peer, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getNow() >= s.nextConflictErrorAt {
		s.nextConflictErrorAt = s.getNow() + s.config.Slots(conflictErrorIntervalSlots)
		s.Chain.Logger.Error("refusing a peer's anchor", "peer", types.FormatHex(peer.Key[:]), "member", peer.Member, "error", cause)
	}
}
