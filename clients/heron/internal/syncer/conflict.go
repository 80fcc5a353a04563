package syncer

import (
	"errors"
	"fmt"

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
	if !isConclusive && !isPruned {
		_, err := s.fetchBlock(finalized.Root)
		if !errors.Is(err, wire.ErrUnavailable) {
			return err
		}
		isConflict = true
	}
	if !isConflict {
		return nil
	}
	s.machine.logConflict(s.peer, finalized)
	return fmt.Errorf("SYNC-JUMP-4: the anchor at slot=%d does not descend from the finalized block at slot=%d", anchorSlot, finalized.Header.Slot)
}

func (m *Machine) logConflict(peer Peer, finalized *store.Entry) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.getNow() >= m.nextConflictErrorAt {
		m.nextConflictErrorAt = m.getNow() + m.config.Slots(conflictErrorIntervalSlots)
		m.Chain.Logger.Error("refusing a peer's anchor", "peer", types.FormatHex(peer.Key[:]), "member", peer.Member, "error", chain.NewConflictError("the anchor", finalized))
	}
}
