package api

import (
	"cmp"
	"math"
	"net/http"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func (s *Server) getHeader(r *request) error {
	block, err := s.resolveBlock(r, false)
	if err != nil {
		return err
	}
	header := &block.Header
	message := object{
		"proposer_index": formatNumber(header.Proposer), "parent_root": header.ParentRoot,
		"state_root": header.StateRoot, "body_root": header.BodyRoot, "height": formatNumber(header.Height),
		"sets_root": header.SetsRoot, "recent_roots_root": header.RecentRootsRoot,
	}
	addPosition(message, "", header.Position)
	addPosition(message, "justified_", header.JustifiedPosition)
	return r.writeFinalizable(object{
		"root": block.Root, "canonical": block.isCanonical, "header": object{"message": message, "signature": types.FormatHex(block.Signature[:])},
	}, block.isFinalized)
}

func (s *Server) getStateRoot(r *request) error {
	block, err := s.resolveBlock(r, true)
	if err != nil {
		return err
	}
	return r.writeFinalizable(object{"root": block.Header.StateRoot}, block.isFinalized)
}

func (s *Server) getFinalityCheckpoints(r *request) error {
	block, err := s.resolveBlock(r, true)
	if err != nil {
		return err
	}
	view := block.view
	postState := map[string]*state.State{"head": view.HeadState, "finalized": view.FinalizedState}[r.PathValue("id")]
	if postState == nil {
		return newError(rule.CodeNotFound, "id=%s, expected head or finalized", r.PathValue("id"))
	}
	finalized := object{"epoch": "0", "root": types.Root{}}
	if epoch := s.Core.Chain.GetFinalizedEpoch(view); epoch > 0 {
		finalized = object{"epoch": formatNumber(epoch), "root": view.Checkpoint.Root}
	}
	justified := postState.Core.Justified
	return r.writeFinalizable(object{
		"previous_justified": finalized, "finalized": finalized,
		"current_justified": object{"epoch": formatNumber(s.Core.Config.GetEpoch(justified.Position.GetSlot())), "root": justified.Root},
	}, block.isFinalized)
}

func (s *Server) getCheckpoint(r *request) (err error) {
	view := s.Core.Chain.GetView()
	finalizedEpoch := s.Core.Chain.GetFinalizedEpoch(view)
	epoch, checkpoint := finalizedEpoch, view.Checkpoint
	if id := r.PathValue("id"); id != "finalized" {
		epoch, err = parseNumber("epoch", id)
		if err != nil {
			return err
		}
	}
	switch {
	case epoch > finalizedEpoch:
		return newError(rule.CodeNotFound, "epoch=%d is not finalized", epoch)
	case epoch > 0 && view.IsPinPending:
		return checkPin(view)
	case epoch < finalizedEpoch:
		checkpoint = s.Core.Chain.FindCheckpoint(view, epoch)
		if checkpoint == nil {
			return newHistoryError(epoch * s.Core.Config.SlotsPerEpoch)
		}
	}
	fields := object{"epoch": formatNumber(epoch), "block_root": checkpoint.Root, "state_root": checkpoint.Header.StateRoot}
	return r.writeFinalizable(addPosition(fields, "", checkpoint.Header.Position), true)
}

func (s *Server) getAccount(r *request) error {
	index, err := parseNumber("index", r.PathValue("index"))
	stateName, notReady, view := r.URL.Query().Get("state"), s.checkReady(), s.Core.Chain.GetView()
	source := view.FinalizedState
	switch stateName {
	case "head":
		source, err = view.HeadState, cmp.Or(err, notReady)
	case "", "finalized":
		err = cmp.Or(err, checkPin(view))
	default:
		err = newError(rule.CodeMalformedRequest, "state=%.80q, expected head or finalized", stateName)
	}
	if err != nil {
		return err
	}
	account := source.GetAccount(index)
	if account == nil {
		return newError(rule.CodeNotFound, "index=%d, expected below %d", index, source.Accounts.Len())
	}
	fields := object{
		"index": formatNumber(index), "member": formatNumber(account.Member), "public_key": types.FormatHex(account.PublicKey[:]),
		"balance": formatNumber(account.Balance), "nonce": formatNumber(account.Nonce),
		"previous_hash": types.FormatHex(account.PreviousHash[:]), "height": formatNumber(source.Core.Height),
	}
	return r.writeFinalizable(addPosition(fields, "", source.Core.Position), source.Core.Position == view.Finalized.Header.Position)
}

// listChainFrom returns up to count consecutive blocks of the head's chain in first..last,
// where last is a block's position. It fails rather than skip history that the node lacks.
func (s *Server) listChainFrom(first, last types.Position, count int) ([]*store.Entry, error) {
	if first.IsAfter(last) {
		return nil, nil
	}
	start := s.Core.Chain.FindBlockAtOrBefore(first)
	if initial := types.NewSegmentPosition(first.GetSlot(), 0, 1); start == nil && first.IsBefore(initial) { // The history may begin with this slot.
		start = s.Core.Chain.Store.GetCanonical(initial)
	}
	if start == nil {
		return nil, newHistoryError(first.GetSlot())
	}
	var entries []*store.Entry
	for _, entry := range append([]*store.Entry{start}, s.Core.Chain.ListChain(start, count)...) {
		if position := entry.Header.Position; position.IsAtOrAfter(first) && position.IsAtOrBefore(last) && len(entries) < count {
			entries = append(entries, entry)
		}
	}
	if len(entries) == 0 || entries[len(entries)-1].Header.Position.IsZero() && !last.IsZero() && count > 1 {
		return nil, newHistoryError(max(first.GetSlot(), 1))
	}
	return entries, nil
}

func (s *Server) getHeaders(r *request) error {
	firstEncoding, slotErr := r.parseQueryNumber("from_slot", 0, 0, math.MaxUint64)
	count, err := r.parseQueryNumber("count", 64, 1, 1024)
	err = cmp.Or(slotErr, err)
	if err != nil {
		return err
	}
	first := types.DecodePosition(firstEncoding)
	var response wire.Headers
	notReady, isFinalized := s.checkReady(), false
	s.Core.Chain.Read(func(view *chain.View) {
		notReady = cmp.Or(notReady, s.checkReady())
		last := view.Finalized
		if notReady == nil {
			last = view.Head
		} else if first.IsAfter(last.Header.Position) {
			err = notReady
			return
		}
		var entries []*store.Entry
		entries, err = s.listChainFrom(first, last.Header.Position, int(count))
		if length := len(entries); length > 0 && length < int(count) && entries[length-1].Root != last.Root {
			err = newHistoryError(entries[length-1].Header.Position.GetSuccessor().GetSlot())
		}
		err = cmp.Or(checkPin(view), err)
		for _, entry := range entries {
			response.Headers = append(response.Headers, types.SignedBlockHeader{Header: entry.Header, Signature: entry.Signature})
			isFinalized = entry.Header.Position.IsAtOrBefore(view.Finalized.Header.Position)
		}
	})
	if err != nil {
		return err
	}
	return r.writeSSZ(ssz.Marshal(&response), isFinalized)
}

func (s *Server) withState(r *request, use func(source state.Source, isFinalized bool) error) error {
	block, err := s.resolveBlock(r, true)
	if err != nil {
		return err
	}
	var source state.Source
	switch block.Root {
	case block.view.Head.Root:
		source = block.view.HeadState.GetChunks()
	case block.view.Finalized.Root:
		source = block.view.FinalizedState.GetChunks()
	default:
		source = s.openState(block)
		if source == nil && block.isCanonical && block.Header.Position.IsBefore(block.view.Finalized.Header.Position) {
			return newError(rule.CodeHistoryUnavailable, "this node does not keep the state of the finalized block %s", block.Root)
		} else if source == nil {
			return newError(rule.CodeNotFound, "this node does not keep the state of block %s", block.Root)
		}
	}
	if _, isInMemory := source.(*state.Chunks); !isInMemory {
		_ = source.Close() // Its files are read-only.
		source = transientState{s.Core.Chain, block.Entry, source.GetManifest()}
	}
	return use(source, block.isFinalized)
}

// transientState opens a snapshot for each chunk, so that a slow reader holds no descriptor (NET-TRANSPORT-1).
type transientState struct {
	chain    *chain.Chain
	entry    *store.Entry
	manifest *types.StateManifest
}

func (t transientState) GetManifest() *types.StateManifest { return t.manifest }
func (transientState) Close() error                        { return nil }

func (t transientState) ReadChunk(index int) ([]byte, error) {
	source := t.chain.States.OpenState(t.entry)
	if source == nil {
		return nil, newError(rule.CodeHistoryUnavailable, "this node no longer keeps the state of block %s", t.entry.Root)
	}
	defer source.Close()
	return source.ReadChunk(index)
}

// openState returns nil if the node does not keep the post-state of block.
func (s *Server) openState(block resolvedBlock) state.Source {
	c := s.Core.Chain
	source := c.States.OpenState(block.Entry)
	if source == nil && slices.ContainsFunc(c.ListCheckpoints(block.view), func(entry *store.Entry) bool { return entry.Root == block.Root }) {
		c.Archive.SaveCheckpoints()
		source = c.States.OpenState(block.Entry)
	}
	return source
}

func (s *Server) getState(r *request) error {
	return s.withState(r, func(source state.Source, isFinalized bool) error {
		if err := r.reserveResponseBytes(2 * state.MaxChunkBytes); err != nil {
			return err
		}
		r.setSSZHeaders(isFinalized)
		if err := state.WriteEncoding(r, source); err != nil {
			panic(http.ErrAbortHandler) // A truncated state must not look complete.
		}
		return nil
	})
}

func (s *Server) getManifest(r *request) error {
	return s.withState(r, func(source state.Source, isFinalized bool) error {
		return r.writeSSZ(ssz.Marshal(source.GetManifest()), isFinalized)
	})
}

func (s *Server) getChunk(r *request) error {
	index, err := parseNumber("index", r.PathValue("index"))
	if err != nil {
		return err
	}
	return s.withState(r, func(source state.Source, isFinalized bool) error {
		if count := state.CountChunks(source.GetManifest()); index >= uint64(count) {
			return newError(rule.CodeNotFound, "chunk index=%d, expected below %d", index, count)
		}
		data, err := source.ReadChunk(int(index))
		if err != nil {
			return err
		}
		return r.writeSSZ(data, isFinalized)
	})
}

func (s *Server) getFinalityProof(r *request) error {
	view, id := s.Core.Chain.GetView(), r.PathValue("id")
	record, err := view.Record, checkPin(view)
	if id != "latest" {
		encoding, parseErr := parseNumber("position", id)
		record, err = s.Core.Chain.Archive.FindServedRecord(types.DecodePosition(encoding)), cmp.Or(parseErr, err)
	}
	if err == nil && record == nil {
		err = newError(rule.CodeNotFound, "this node has no finality proof for %s", id)
	}
	if err != nil {
		return err
	}
	return r.writeSSZ(ssz.Marshal(record), true)
}

func (s *Server) getHandoffs(r *request) error {
	first, err := r.parseQueryNumber("first_set_number", 0, 0, math.MaxUint64)
	err = cmp.Or(err, checkPin(s.Core.Chain.GetView()))
	if err != nil {
		return err
	}
	return r.writeSSZ(ssz.Marshal(s.Core.Chain.Sets.ListHandoffs(first)), true)
}

func (s *Server) getAnchor(r *request) error {
	anchor := s.Core.Chain.Archive.BuildAnchor()
	if anchor == nil {
		return newError(rule.CodeNotFound, "this node has no anchor: its finalized epoch is 0, or it has just joined")
	}
	return r.writeSSZ(ssz.Marshal(anchor), true)
}

func (s *Server) getAccountQueue(r *request) error {
	index, indexErr := parseNumber("index", r.PathValue("index"))
	firstNonce, nonceErr := r.parseQueryNumber("from_nonce", 0, 0, math.MaxUint64)
	if err := cmp.Or(indexErr, nonceErr, s.checkReady()); err != nil {
		return err
	}
	if head := s.Core.Chain.GetView().HeadState; !head.HasAccount(index) {
		return newError(rule.CodeNotFound, "index=%d, expected below %d", index, head.Accounts.Len())
	}
	transfers := s.Core.Pool.ListQueue(index, firstNonce, maxBatchItems)
	if err := s.checkReady(); err != nil {
		return err
	}
	return r.writeSSZ(ssz.AsBytes(transfers), false)
}
