package syncer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const conflictErrorIntervalSlots = 8

// compareRecentRoots is step 1 of SYNC-JUMP-4. isConclusive is false if the anchor is too far after finalized.
func compareRecentRoots(finalized *store.Entry, anchorSlot uint64, recentRoots []types.Root) (isConflict, isConclusive bool) {
	slot, rootCount := finalized.Header.Slot, uint64(len(recentRoots))
	if slot == 0 || anchorSlot <= slot { // An anchor that is not above the finalized block is never adopted.
		return false, true
	}
	isConclusive = anchorSlot <= slot+rootCount
	return isConclusive && recentRoots[slot%rootCount] != finalized.Root, isConclusive
}

// checkAnchorAncestry keeps the node from leaving its finalized chain for a conflicting one (SYNC-JUMP-4).
func (s *server) checkAnchorAncestry(anchorSlot uint64, recentRoots []types.Root) error {
	finalized := s.chain.GetView().Finalized
	isConflict, isConclusive := compareRecentRoots(finalized, anchorSlot, recentRoots)
	isPruned := false
	s.machine.editPeer(s.peer.Key, func(peer *peerState) { isPruned = peer.status.EarliestSlot > finalized.Header.Slot })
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
	s.machine.editPeer(s.peer.Key, func(peer *peerState) { peer.anchorRetryAt = s.machine.getNow() + s.machine.config.Slots(1) })
	return fmt.Errorf("SYNC-JUMP-4: the anchor at slot=%d does not descend from the finalized block at slot=%d", anchorSlot, finalized.Header.Slot)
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
	for _, peer := range s.machine.selectHistoryPeers(finalized.Header.Slot) {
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
		s.network.RunParallel(workers)
	}
	return IsAboveOneThird(unavailableStake, totalStake)
}

// selectHistoryPeers returns, for each member, the live peer with the highest horizon among those whose history
// covers slot and whose horizon is above this node's. Excluded peers count, since a refused anchor excludes its server.
func (m *Machine) selectHistoryPeers(slot uint64) (peers []Peer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	livePeers, horizon := m.listLivePeers(), m.Chain.GetView().Horizon
	slices.SortFunc(livePeers, func(a, b *peerState) int {
		return cmp.Or(cmp.Compare(b.status.FinalizedHorizon, a.status.FinalizedHorizon), slices.Compare(a.Key[:], b.Key[:]))
	})
	var isSelected memberSet
	for _, peer := range livePeers {
		if !isSelected[peer.Member] && peer.status.EarliestSlot <= slot && peer.status.FinalizedHorizon > horizon {
			isSelected[peer.Member] = true
			peers = append(peers, peer.Peer)
		}
	}
	return peers
}

// isAnchorRequestDelayed reports whether the peer served a conflicting anchor less than a slot ago.
func (m *Machine) isAnchorRequestDelayed(target Peer) (isDelayed bool) {
	m.editPeer(target.Key, func(peer *peerState) { isDelayed = m.getNow() < peer.anchorRetryAt })
	return isDelayed
}

func (m *Machine) logConflict(peer Peer, cause error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.getNow() >= m.nextConflictErrorAt {
		m.nextConflictErrorAt = m.getNow() + m.config.Slots(conflictErrorIntervalSlots)
		m.Chain.Logger.Error("refusing a peer's anchor", "peer", types.FormatHex(peer.Key[:]), "member", peer.Member, "error", cause)
	}
}
