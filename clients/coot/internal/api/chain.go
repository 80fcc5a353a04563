package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/serve"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const maxHeaderCount = 1024

// resolved is the block that an id names.
type resolved struct {
	*chain.Entry
	isCanonical, isFinalized bool
	// isSlot says that the id is a slot, of which this is the last block.
	isSlot bool
	// view is the one in which the id was resolved.
	view *chain.View
}

// resolveID finds the block (API-ID-1, API-READY-1) for the path's id. findRoot looks up a block root or a state root.
func (c *call) resolveID(allowsJustified bool, findRoot func(types.Root) *chain.Entry) (*resolved, error) {
	// Readiness is read before the view, so that a ready answer never comes from an older one.
	id, notReadyErr := c.PathValue("id"), c.requireReady()
	view := c.Chain.GetView()
	var entry *chain.Entry
	var err error
	var root types.Root
	isSlot, isOpenSlot := false, false
	needsReady := id == "head" || id == "justified" && allowsJustified
	switch {
	case id == "head":
		entry = view.Head
	case id == "finalized":
		entry = view.Finalized
	case id == "genesis" || needsReady && view.HeadState.Height == 0:
		entry = c.Chain.Tree.GetEntry(c.Chain.Network.GenesisRoot)
	case needsReady:
		entry = c.Chain.Tree.GetEntry(view.HeadState.Justified.Root)
		if entry == nil {
			err = chain.ErrHistoryUnavailable
		}
	case strings.HasPrefix(id, "0x"):
		if err := root.UnmarshalText([]byte(id)); err != nil {
			return nil, newMalformedError("id=%.80q: %v", id, err)
		}
		entry = findRoot(root)
		needsReady = entry == nil
	default:
		number, parseErr := parseNumber("id", id)
		if parseErr != nil {
			return nil, parseErr
		}
		position := types.Position{Encoded: number}
		entry, err = c.findBlockAt(position)
		isSlot = !position.IsSegment()
		isOpenSlot = isSlot && number > view.GetClosedSlot()
		needsReady = position.IsAfter(view.Finalized.Header.Position) || isOpenSlot
	}
	found := &resolved{Entry: entry, isSlot: isSlot, view: view}
	if entry != nil {
		found.isCanonical, found.isFinalized = c.Chain.Tree.ClassifyEntry(entry)
		found.isFinalized = found.isFinalized && !isOpenSlot
		if !found.isCanonical && c.Chain.Tree.GetEntry(entry.Root) == nil {
			return c.resolveID(allowsJustified, findRoot) // It was deleted after the lookup, and may have been finalized.
		}
	}
	// A node that has not established its pin is never ready.
	isHidden := !c.Chain.IsPinEstablished() && (entry == nil || entry.Header.Height > 0)
	if !needsReady && !isHidden && (entry == nil || found.isFinalized) {
		c.readyPeriod = 0
	} else if notReadyErr != nil {
		return nil, notReadyErr
	}
	if err == nil && entry == nil {
		err = newNotFoundError("no block or state has id=%s", id)
	}
	return found, err
}

// findBlockAt returns the head's chain's segment at a position, or the last block of a plain slot, or nil (API-ID-2).
func (c *call) findBlockAt(position types.Position) (*chain.Entry, error) {
	last := position
	if !position.IsSegment() {
		last = types.NewSegmentPosition(position.GetSlot(), types.MaxView, types.MaxSegmentsPerSlot)
	}
	entry, err := c.Chain.Tree.GetAncestorAt(last)
	if err != nil || entry.Header.GetSlot() != position.GetSlot() || position.IsSegment() && entry.Header.Position != position {
		return nil, err
	}
	return entry, nil
}

// resolveBlockID leaves out the view, whose states a slow download would retain.
func (c *call) resolveBlockID() (*resolved, error) {
	block, err := c.resolveID(false, c.Chain.Tree.GetEntry)
	if block != nil {
		block.view = nil
	}
	return block, err
}

func (c *call) resolveStateID() (*resolved, error) {
	return c.resolveID(true, c.Chain.Tree.FindByStateRoot)
}

func (c *call) getHeader() error {
	block, err := c.resolveBlockID()
	if err != nil {
		return err
	}
	message := &block.Header
	header := object{"signature": block.Signature, "message": object{
		"slot": formatNumber(message.GetSlot()), "position": message.Position, "proposer_index": formatNumber(message.Proposer),
		"parent_root": message.ParentRoot, "state_root": message.StateRoot, "body_root": message.BodyRoot, "height": formatNumber(message.Height),
		"justified_slot": formatNumber(message.JustifiedPosition.GetSlot()), "justified_position": message.JustifiedPosition,
		"sets_root": message.SetsRoot, "recent_roots_root": message.RecentRootsRoot,
	}}
	return c.writeFlaggedData(object{"root": block.Root, "canonical": block.isCanonical, "header": header}, block.isFinalized)
}

func (c *call) getStateRoot() error {
	block, err := c.resolveStateID()
	if err != nil {
		return err
	}
	return c.writeFlaggedData(object{"root": block.Header.StateRoot}, block.isFinalized)
}

func (c *call) getFinalityCheckpoints() error {
	block, err := c.resolveStateID()
	if err != nil {
		return err
	}
	view := block.view
	post := map[string]*state.State{"head": view.HeadState, "finalized": view.FinalizedState}[c.PathValue("id")]
	if post == nil {
		return newNotFoundError("id=%s, expected head or finalized", c.PathValue("id"))
	}
	finalized := object{"epoch": "0", "root": types.Root{}}
	if _, source := c.Chain.GetReportedFinality(view); c.Chain.Network.GetEpoch(source.GetSlot()) > 0 {
		finalized = object{"epoch": formatNumber(c.Chain.Network.GetEpoch(source.GetSlot())), "root": view.Checkpoint.Root}
	}
	justified := object{"epoch": formatNumber(c.Chain.Network.GetEpoch(post.Justified.Position.GetSlot())), "root": post.Justified.Root}
	return c.writeFlaggedData(object{"previous_justified": finalized, "current_justified": justified, "finalized": finalized}, block.isFinalized)
}

func (c *call) getCheckpoint() (err error) {
	_, source := c.Chain.GetReportedFinality(c.Chain.GetView())
	finalizedEpoch := c.Chain.Network.GetEpoch(source.GetSlot())
	epoch := finalizedEpoch
	text := c.PathValue("epoch")
	if text != "finalized" {
		epoch, err = parseNumber("epoch", text)
		if err != nil {
			return err
		}
	}
	if epoch > finalizedEpoch {
		return newNotFoundError("epoch=%d, expected at most the finalized %d", epoch, finalizedEpoch)
	}
	checkpoint, err := c.Chain.Tree.GetCheckpoint(epoch)
	if err != nil {
		return err
	}
	return c.writeFlaggedData(object{
		"epoch": formatNumber(epoch), "slot": formatNumber(checkpoint.Header.GetSlot()), "position": checkpoint.Header.Position,
		"block_root": checkpoint.Root, "state_root": checkpoint.Header.StateRoot,
	}, true)
}

func (c *call) getAccount() error {
	index, err := parseNumber("index", c.PathValue("index"))
	query := c.query
	isHead := query.Get("state") == "head"
	if err == nil && isHead {
		err = c.requireReady()
	} else if err == nil && query.Has("state") && query.Get("state") != "finalized" {
		err = newMalformedError("state=%.80q, expected finalized or head", query.Get("state"))
	}
	view, pinErr := c.getFinalizedView()
	err = errors.Join(err, pinErr)
	if err != nil {
		return err
	}
	post := view.FinalizedState
	if isHead {
		post = view.HeadState
	}
	account := post.Accounts.Get(index)
	if account == nil {
		return newNotFoundError("index=%d, expected below %d", index, post.Accounts.Len())
	}
	return c.writeFlaggedData(object{
		"index": formatNumber(index), "member": formatNumber(account.Member), "public_key": account.PublicKey, "balance": formatNumber(account.Balance),
		"nonce": formatNumber(account.Nonce), "previous_hash": account.PreviousHash, "slot": formatNumber(post.Position.GetSlot()),
		"position": post.Position, "height": formatNumber(post.Height),
	}, post.Position == view.FinalizedState.Position)
}

func (c *call) getQueue() error {
	sender, indexErr := parseNumber("index", c.PathValue("index"))
	firstNonce, nonceErr := c.getQueryNumber("from_nonce", 0, 0, math.MaxUint64)
	if err := cmp.Or(indexErr, nonceErr, c.requireReady()); err != nil {
		return err
	}
	if accountCount := c.Chain.GetView().HeadState.Accounts.Len(); sender >= accountCount {
		return newNotFoundError("index=%d, expected below %d", sender, accountCount)
	}
	return c.writeSSZ(types.ViewEncoding(c.Pool.ListQueue(sender, firstNonce, maxBatchItems)), false)
}

func (c *call) getHeaders() error {
	from, slotErr := c.getQueryNumber("from_slot", 0, 0, math.MaxUint64)
	count, countErr := c.getQueryNumber("count", 64, 1, maxHeaderCount)
	if err := errors.Join(slotErr, countErr); err != nil {
		return err
	}
	notReadyErr, first, last := c.requireReady(), types.Position{Encoded: from}, types.LastPosition
	finalized, _ := c.Chain.GetReportedFinality(c.Chain.GetView())
	if notReadyErr != nil {
		last = finalized
		if first.IsAfter(finalized) {
			return notReadyErr
		}
	}
	entries, err := c.Chain.Tree.ListBlocksWithoutGap(first, last, int(count))
	if err != nil {
		return err
	}
	var list types.Headers
	for _, entry := range entries {
		list.Headers = append(list.Headers, types.SignedBlockHeader{Header: entry.Header, Signature: entry.Signature})
	}
	return c.writeSSZ(types.Encode(&list), len(entries) > 0 && !entries[len(entries)-1].Header.Position.IsAfter(finalized))
}

func (c *call) openState() (source state.Source, isFinalized bool, err error) {
	block, err := c.resolveStateID()
	if err != nil {
		return nil, false, err
	}
	switch block.Root {
	case block.view.Head.Root:
		source = block.view.HeadState
	case block.view.Finalized.Root:
		source = block.view.FinalizedState
	default:
		source, err = c.Chain.States.OpenState(block.Entry)
		_, numberErr := parseNumber("id", c.PathValue("id"))
		if err == nil && source == nil && numberErr == nil && !block.Header.Position.IsAfter(block.view.Finalized.Header.Position) {
			err = fmt.Errorf("the state at slot=%d: %w", block.Header.Position, chain.ErrHistoryUnavailable)
		} else if err == nil && source == nil {
			err = newNotFoundError("the state at slot=%d is not kept", block.Header.Position)
		}
	}
	return source, block.isFinalized, err
}

func (c *call) getState() error {
	c.releaseWorker()
	if !c.limits.stateStreams.TryAcquire(c.getBudgetKey(), 1) {
		return newRateLimitedError("too many states are being sent to this caller")
	}
	defer c.limits.stateStreams.Release(c.getBudgetKey(), 1)
	release, err := limits.Acquire(c.Context(), c.limits.stateSlots)
	if err != nil {
		return newRateLimitedError("%d other states are being sent", maxStateStreams)
	}
	defer release()
	source, isFinalized, err := c.openState()
	if err != nil {
		return err
	}
	c.setSSZHeaders(isFinalized)
	return state.WriteSSZ(c, source)
}

func (c *call) getManifest() error {
	source, isFinalized, err := c.openState()
	if err != nil {
		return err
	}
	return c.writeSSZ(types.Encode(source.GetManifest()), isFinalized)
}

func (c *call) getChunk() error {
	index, err := parseNumber("index", c.PathValue("index"))
	if err != nil {
		return err
	}
	source, isFinalized, err := c.openState()
	if err != nil {
		return err
	}
	if chunkCount := state.CountManifestChunks(source.GetManifest()); index >= uint64(chunkCount) {
		return newNotFoundError("index=%d, expected below %d", index, chunkCount)
	}
	chunk, err := source.AppendChunk(nil, int(index))
	if err != nil {
		return err
	}
	return c.writeSSZ(chunk, isFinalized)
}

func (c *call) getFinalityProof() error {
	view, err := c.getFinalizedView()
	if err != nil {
		return err
	}
	var encoded []byte
	text := c.PathValue("slot")
	if text != "latest" {
		slot, err := parseNumber("slot", text)
		if err != nil {
			return err
		}
		encoded = c.Chain.Tree.FindRecord(types.Position{Encoded: slot})
	} else if view.Record != nil {
		encoded = types.Encode(view.Record)
	}
	if encoded == nil {
		return newNotFoundError("no finalized record for slot=%s", c.PathValue("slot"))
	}
	return c.writeSSZ(encoded, true)
}

func (c *call) getHandoffs() error {
	first, err := c.getQueryNumber("first_set_number", 0, 0, math.MaxUint64)
	_, pinErr := c.getFinalizedView()
	err = errors.Join(err, pinErr)
	if err != nil {
		return err
	}
	return c.writeSSZ(types.Encode(c.Chain.Tree.ListHandoffs(first, serve.MaxHandoffsBytes)), true)
}

func (c *call) getAnchor() error {
	anchor, err := c.Chain.GetAnchor()
	if err != nil {
		return err
	}
	if anchor == nil {
		return newNotFoundError("the node has no finalized epoch after the first")
	}
	return c.writeSSZ(types.Encode(anchor), true)
}
