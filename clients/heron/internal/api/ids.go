package api

import (
	"cmp"
	"strings"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// resolvedBlock is the block that an id names, and the view in which it does.
type resolvedBlock struct {
	*store.Entry
	view                     *chain.View
	isCanonical, isFinalized bool
}

func newHistoryError(slot uint64) error {
	return newError(rule.CodeHistoryUnavailable, "this node lacks the finalized history at slot=%d", slot)
}

// checkPin refuses finalized data beyond genesis until the pinned checkpoint is established (SYNC-PIN-1).
func checkPin(view *chain.View) error {
	if view.IsPinPending {
		return newError(rule.CodeSyncing, "the checkpoint of --wss-checkpoint is not established yet")
	}
	return nil
}

// resolveBlock implements API-ID-1 and API-READY-1 for the path's block id or state id.
func (s *Server) resolveBlock(r *request, isStateID bool) (block resolvedBlock, err error) {
	id, notReady := r.PathValue("id"), s.checkReady()
	s.Core.Chain.Read(func(view *chain.View) {
		block.view = view
		block.Entry, err = s.findBlock(view, id, isStateID, notReady)
		if block.Entry != nil {
			block.isCanonical = s.Core.Chain.Store.IsCanonical(block.Root, block.Header.Slot)
			block.isFinalized = block.isCanonical && block.Header.Slot <= view.Finalized.Header.Slot
		}
	})
	notReady = cmp.Or(notReady, s.checkReady())
	switch {
	case err != nil:
	case block.Entry == nil:
		err = cmp.Or(notReady, newError(rule.CodeNotFound, "id=%s names no block that this node has", id))
	case !block.isFinalized || id == "head" || id == "justified":
		err = notReady
	case block.Header.Slot > 0:
		err = checkPin(block.view)
	}
	return block, err
}

// findBlock returns nil without an error for a block that is not found but might be, were the node ready.
func (s *Server) findBlock(view *chain.View, id string, isStateID bool, notReady error) (*store.Entry, error) {
	database := s.Core.Chain.Store
	switch {
	case id == "head":
		return view.Head, notReady
	case id == "finalized":
		return view.Finalized, nil
	case id == "genesis":
		return database.GetCanonical(0), nil
	case id == "justified" && isStateID:
		justified := view.HeadState.Core.Justified
		if entry := database.GetEntry(cmp.Or(justified.Root, s.Core.Chain.Rules.GenesisRoot)); entry != nil || notReady != nil {
			return entry, notReady
		}
		return nil, newHistoryError(justified.Slot)
	case strings.HasPrefix(id, "0x"):
		var root types.Root
		if err := root.UnmarshalText([]byte(id)); err != nil {
			return nil, newError(rule.CodeMalformedRequest, "id: %v", err)
		}
		if isStateID {
			return s.findByStateRoot(view, root), nil
		}
		return database.GetEntry(root), nil
	}
	slot, err := parseNumber("id", id)
	if entry := database.GetCanonical(slot); err != nil || entry != nil || slot > view.Finalized.Header.Slot {
		return entry, err
	}
	if s.Core.Chain.FindBlockAtOrBefore(slot) == nil {
		return nil, newHistoryError(slot)
	}
	return nil, cmp.Or(checkPin(view), newError(rule.CodeNotFound, "slot=%d has no block", slot))
}

func (s *Server) findByStateRoot(view *chain.View, stateRoot types.Root) (found *store.Entry) {
	for _, entry := range append(s.Core.Chain.ListCheckpoints(view), view.Head, s.Core.Chain.Store.GetCanonical(0)) {
		if entry.Header.StateRoot == stateRoot {
			return entry
		}
	}
	s.Core.Chain.Store.ScanCanonical(view.Checkpoint.Header.Slot, func(entry *store.Entry) bool {
		if entry.Header.StateRoot == stateRoot {
			found = entry
		}
		return found == nil
	})
	return found
}
