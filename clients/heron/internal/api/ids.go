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
	// isBySlot is set if the id is a plain slot, which names that slot's last block.
	isBySlot bool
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
			block.isCanonical = s.Core.Chain.Store.IsCanonical(block.Root, block.Header.Position)
			number, parseErr := parseNumber("id", id)
			block.isBySlot = parseErr == nil && !types.DecodePosition(number).IsSegment()
			isLast := !block.isBySlot || block.Header.GetSlot() <= view.GetClosedSlot()
			block.isFinalized = block.isCanonical && isLast && block.Header.Position.IsAtOrBefore(view.Finalized.Header.Position)
		}
	})
	notReady = cmp.Or(notReady, s.checkReady())
	switch {
	case err != nil:
	case block.Entry == nil:
		err = cmp.Or(notReady, newError(rule.CodeNotFound, "id=%s names no block that this node has", id))
	case !block.isFinalized || id == "head" || id == "justified":
		err = notReady
	case block.Header.GetSlot() > 0:
		err = checkPin(block.view)
	}
	return block, err
}

// resolveWholeBlock is resolveBlock for the endpoints that give a block's content. They never give one of a slot's segments as its block (API-ID-2).
func (s *Server) resolveWholeBlock(r *request) (resolvedBlock, error) {
	block, err := s.resolveBlock(r, false)
	if err != nil || !block.isBySlot {
		return block, err
	}
	slot := block.Header.GetSlot()
	switch segments, isWhole := s.Core.Chain.ListSlotSegments(block.Entry); {
	case len(segments) > 1 || block.Header.Position.GetNumber() > 1:
		return block, newError(rule.CodeMultipleSegments, "slot=%d has several segments; request blocks/%d/segments, or a segment by its position", slot, slot)
	case !isWhole:
		return block, newHistoryError(slot)
	}
	return block, nil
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
		return database.GetCanonical(types.Position{}), nil
	case id == "justified" && isStateID:
		justified := view.HeadState.Core.Justified
		if entry := database.GetEntry(cmp.Or(justified.Root, s.Core.Chain.Rules.GenesisRoot)); entry != nil || notReady != nil {
			return entry, notReady
		}
		return nil, newHistoryError(justified.Position.GetSlot())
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
	number, err := parseNumber("id", id)
	if err != nil {
		return nil, err
	}
	return s.findByNumber(view, types.DecodePosition(number))
}

// findByNumber returns the segment at a position, or the last block of a plain slot (API-ID-2).
func (s *Server) findByNumber(view *chain.View, position types.Position) (*store.Entry, error) {
	slot, bound := position.GetSlot(), position
	if !position.IsSegment() {
		bound = types.NewSlotEnd(slot)
	}
	switch entry := s.Core.Chain.FindBlockAtOrBefore(bound); {
	case entry == nil:
		return nil, newHistoryError(slot)
	case entry.Header.Position == position || !position.IsSegment() && entry.Header.GetSlot() == slot:
		return entry, nil
	case position.IsAfter(view.Finalized.Header.Position):
		return nil, nil
	}
	return nil, cmp.Or(checkPin(view), newError(rule.CodeNotFound, "id=%d names no block of the finalized chain", position))
}

func (s *Server) findByStateRoot(view *chain.View, stateRoot types.Root) (found *store.Entry) {
	for _, entry := range append(s.Core.Chain.ListCheckpoints(view), view.Head, s.Core.Chain.Store.GetCanonical(types.Position{})) {
		if entry.Header.StateRoot == stateRoot {
			return entry
		}
	}
	s.Core.Chain.Store.ScanCanonical(view.Checkpoint.Header.Position, func(entry *store.Entry) bool {
		if entry.Header.StateRoot == stateRoot {
			found = entry
		}
		return found == nil
	})
	return found
}
