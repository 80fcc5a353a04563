package api

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/node"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxHeaderCount     = 1024
	defaultHeaderCount = 64
	offsetBytes        = 4
	maxChunkBytes      = types.ChunkElements * types.ValidatorSize
	// headerBytes covers a signed header and its encoding.
	headerBytes = 2 * 288
)

func (c *call) getHeader() error {
	block, err := c.resolveID(false)
	if err != nil {
		return err
	}
	header := &block.Header
	message := object{
		"slot": jsontext.Uint(header.GetSlot()), "position": jsontext.Uint(header.Position.Encoded),
		"proposer_index": jsontext.Uint(header.Proposer), "parent_root": jsontext.FormatRoot(header.ParentRoot),
		"state_root": jsontext.FormatRoot(header.StateRoot), "body_root": jsontext.FormatRoot(header.BodyRoot), "height": jsontext.Uint(header.Height),
		"justified_slot": jsontext.Uint(header.GetJustifiedSlot()), "justified_position": jsontext.Uint(header.JustifiedPosition.Encoded),
		"sets_root":         jsontext.FormatRoot(header.SetsRoot),
		"recent_roots_root": jsontext.FormatRoot(header.RecentRootsRoot),
	}
	return c.writeJSON(withFinality(object{
		"root": jsontext.FormatRoot(block.root), "canonical": block.isCanonical,
		"header": object{"message": message, "signature": jsontext.Bytes(block.Signature[:])},
	}, block.isFinalized))
}

func (c *call) getStateRoot() error {
	block, err := c.resolveID(true)
	if err != nil {
		return err
	}
	return c.writeJSON(withFinality(object{"root": jsontext.FormatRoot(block.Header.StateRoot)}, block.isFinalized))
}

func (c *call) getFinalityCheckpoints() error {
	block, err := c.resolveID(true)
	if err := cmp.Or(err, c.requirePin()); err != nil {
		return err
	}
	entry := map[string]*chain.Entry{"head": c.snapshot.GetHead(), "finalized": c.snapshot.GetFinalized()}[c.request.PathValue("id")]
	if entry == nil {
		return failNotFound("id=%q, expected head or finalized", c.request.PathValue("id"))
	}
	var finalizedRoot types.Root
	if c.snapshot.FinalizedEpoch > 0 {
		finalizedRoot = c.snapshot.Checkpoint.ComputeRoot()
	}
	finalized := object{"epoch": jsontext.Uint(c.snapshot.FinalizedEpoch), "root": jsontext.FormatRoot(finalizedRoot)}
	justified := object{"epoch": jsontext.Uint(c.node.Network.GetEpoch(entry.Justified.Position.GetSlot())), "root": jsontext.FormatRoot(entry.Justified.Root)}
	return c.writeJSON(withFinality(object{"previous_justified": finalized, "current_justified": justified, "finalized": finalized}, block.isFinalized))
}

func (c *call) getCheckpoint() (err error) {
	_, horizon := c.snapshot.GetReportedFinality()
	epoch := c.node.Network.GetEpoch(horizon.GetSlot())
	if c.request.PathValue("epoch") != "finalized" {
		epoch, err = c.parsePathUint("epoch")
		if err != nil {
			return err
		}
	}
	if finalizedEpoch := c.node.Network.GetEpoch(horizon.GetSlot()); epoch > finalizedEpoch {
		return failNotFound("epoch=%d, expected at most the finalized epoch %d", epoch, finalizedEpoch)
	}
	header, err := c.snapshot.GetCheckpoint(epoch)
	if err != nil {
		return err
	}
	return c.writeJSON(withFinality(object{
		"epoch": jsontext.Uint(epoch), "slot": jsontext.Uint(header.GetSlot()), "position": jsontext.Uint(header.Position.Encoded),
		"block_root": jsontext.FormatRoot(header.ComputeRoot()), "state_root": jsontext.FormatRoot(header.StateRoot),
	}, true))
}

// readChain runs read under the node's lock, with the call's snapshot brought up to date.
func (c *call) readChain(read func(*chain.Chain) error) (err error) {
	c.node.Chain.ReadChain(func(tree *chain.Chain, snapshot *node.Snapshot) {
		c.snapshot = snapshot
		err = read(tree)
	})
	return err
}

func (c *call) getAccount() error {
	index, err := c.parsePathUint("index")
	if err != nil {
		return err
	}
	which := cmp.Or(c.query.Get("state"), "finalized")
	if which != "finalized" && which != "head" {
		return failMalformed("state=%q, expected finalized or head", which)
	}
	var account types.AccountRecord
	var position types.Position
	var height uint64
	if err := c.readChain(func(tree *chain.Chain) error {
		current, err := tree.GetFinalizedState(), c.requirePin()
		if which == "head" {
			current, err = tree.GetHeadState(), c.requireReady()
		}
		if found := current.GetAccount(index); found != nil {
			account, position, height = *found, current.Core.Position, current.Core.Height
			return err
		}
		return cmp.Or(err, failNotFound("account=%d, expected below %d in the %s state", index, current.GetAccountCount(), which))
	}); err != nil {
		return err
	}
	previousHash := account.GetPreviousHash()
	return c.writeJSON(withFinality(object{
		"index": jsontext.Uint(index), "member": jsontext.Uint(account.GetMember()), "public_key": jsontext.FormatRoot(*account.GetKey()),
		"balance": jsontext.Uint(account.GetBalance()), "nonce": jsontext.Uint(account.GetNonce()), "previous_hash": jsontext.Bytes(previousHash[:]),
		"slot": jsontext.Uint(position.GetSlot()), "position": jsontext.Uint(position.Encoded), "height": jsontext.Uint(height),
	}, c.snapshot.IsFinalized(position)))
}

func (c *call) getBlock() error {
	block, err := c.resolveBlock()
	if err != nil {
		return err
	}
	reader, err := c.snapshot.Store.OpenBlock(block.root)
	if err != nil {
		return err
	}
	return c.copySSZ(reader, reader.Size, block.isFinalized)
}

func (c *call) getBlockManifest() error {
	block, err := c.resolveBlock()
	if err != nil {
		return err
	}
	if err := c.reserveResponse(c.snapshot.GetBlockLimit() + responsePieceBytes); err != nil {
		return err
	}
	var data []byte
	err = c.readBlocks(func() error {
		manifest, err := c.node.Transfers.GetManifest(block.root)
		if err == nil {
			data = ssz.Encode(manifest)
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.writeSSZ(data, block.isFinalized)
}

// readBlocks calls read, which may have one whole block in memory at a time, once a core is free for it.
func (c *call) readBlocks(read func() error) error {
	if err := c.blockReads.Acquire(c.request.Context(), 1); err != nil {
		return err
	}
	defer c.blockReads.Release(1)
	return read()
}

func (c *call) getBlockPart() error {
	index, indexErr := c.parsePathUint("index")
	block, err := c.resolveBlock()
	if err := cmp.Or(indexErr, err); err != nil {
		return err
	}
	if err := c.reserveResponse(wire.PartFrameLimit); err != nil {
		return err
	}
	transfers, err := c.node.Transfers.GetPart(block.root, index)
	if err != nil {
		return err
	}
	return c.writeSSZ(ssz.Encode(&wire.BlockPart{BlockRoot: block.root, Index: index, Transfers: transfers}), block.isFinalized)
}

func (c *call) getHeaders() error {
	encoded, firstErr := c.parseQueryUint("from_slot", 0, 0, math.MaxUint64)
	count, countErr := c.parseQueryUint("count", defaultHeaderCount, 1, maxHeaderCount)
	if err := cmp.Or(firstErr, countErr, c.requirePin()); err != nil {
		return err
	}
	first, last := types.Position{Encoded: encoded}, types.GetMaxPosition()
	if err := c.requireReady(); err != nil {
		last = c.snapshot.GetFinalized().Header.Position
		if first.IsAfter(last) {
			return err
		}
	}
	if err := c.reserveResponse(int(count) * headerBytes); err != nil {
		return err
	}
	headers, err := c.snapshot.GetHeaders(first, last, int(count))
	if err != nil {
		return err
	}
	if size := len(headers); size > 0 && size < int(count) && headers[size-1].Header.Position.IsBefore(c.snapshot.GetFinalized().Header.Position) {
		return history.ErrUnavailable // They stop at a gap.
	}
	return c.writeSSZ(ssz.Encode(&wire.Headers{Headers: headers}), len(headers) > 0 && c.snapshot.IsFinalized(headers[len(headers)-1].Header.Position))
}

// writeFromState answers with the bytes that fromMemory takes from the head's or the finalized
// state, or that fromDisk takes from a stored checkpoint state.
func (c *call) writeFromState(fromMemory func(*state.State, types.ChunkRoots) ([]byte, error),
	fromDisk func(types.Root, *types.StateManifest) ([]byte, error)) error {
	var block *resolvedBlock
	var data []byte
	isInMemory := true
	err := c.readChain(func(tree *chain.Chain) (err error) {
		switch block, err = c.resolveID(true); {
		case err != nil:
		case block.root == tree.GetHead().Root:
			data, err = fromMemory(tree.GetHeadState(), tree.GetHeadState().ComputeChunkRoots())
		case block.root == tree.GetFinalized().Root:
			data, err = fromMemory(tree.GetFinalizedState(), tree.GetFinalizedChunkRoots())
		default:
			isInMemory = false
		}
		return err
	})
	if err == nil && !isInMemory {
		manifest := c.snapshot.Store.GetManifest(block.Header.StateRoot)
		if _, err := strconv.ParseUint(c.request.PathValue("id"), 10, 64); manifest == nil && err == nil && c.snapshot.IsFinalized(block.Header.Position) {
			return newHTTPError(http.StatusGone, types.CodeHistoryUnavailable, "this node no longer has the state of position=%d", block.Header.Position)
		} else if manifest == nil {
			return failNotFound("this node does not keep the state of position=%d", block.Header.Position)
		}
		data, err = fromDisk(block.Header.StateRoot, manifest)
	}
	if err != nil {
		return err
	}
	return c.writeSSZ(data, block.isFinalized)
}

func (c *call) getState() error {
	if err := c.reserveStateCopy(); err != nil {
		return err
	}
	return c.writeFromState(func(current *state.State, roots types.ChunkRoots) ([]byte, error) {
		var buffer []byte
		return encodeState(types.NewStateManifest(&current.Core, &roots), func(index int) ([]byte, error) { return current.ReadChunk(index, &buffer), nil })
	}, func(stateRoot types.Root, manifest *types.StateManifest) ([]byte, error) {
		return encodeState(manifest, func(index int) ([]byte, error) { return c.node.ReadCheckpointChunk(stateRoot, index) })
	})
}

// encodeState returns the encoding of a manifest's state. It makes one copy of the records.
func encodeState(manifest *types.StateManifest, readChunk func(index int) ([]byte, error)) ([]byte, error) {
	data := ssz.Encode(&types.State{Core: manifest.Core, HasLedgers: manifest.HasLedgers})
	offset := len(data)
	for index, list := range manifest.GetLists() { // Their offsets follow that of the core.
		binary.LittleEndian.PutUint32(data[offsetBytes*(1+index):], uint32(offset))
		offset += list.GetDataSize()
	}
	data = slices.Grow(data, manifest.GetDataSize())
	for index := range manifest.GetChunkCount() {
		chunk, err := readChunk(index)
		if err != nil {
			return nil, err
		}
		data = append(data, chunk...)
	}
	return data, nil
}

func (c *call) getManifest() error {
	if err := c.reserveResponse(ssz.Measure(&c.snapshot.HeadCore)); err != nil {
		return err
	}
	return c.writeFromState(func(current *state.State, roots types.ChunkRoots) ([]byte, error) {
		return ssz.Encode(types.NewStateManifest(&current.Core, &roots)), nil
	}, func(_ types.Root, manifest *types.StateManifest) ([]byte, error) {
		return ssz.Encode(manifest), nil
	})
}

func (c *call) getChunk() error {
	index, err := c.parsePathUint("index")
	if err != nil {
		return err
	}
	if err := c.reserveResponse(maxChunkBytes); err != nil {
		return err
	}
	outOfRange := failNotFound("the state has no chunk with index=%d", index)
	return c.writeFromState(func(current *state.State, roots types.ChunkRoots) ([]byte, error) {
		if index >= uint64(len(roots.Validators)+len(roots.Accounts)+len(roots.References)) {
			return nil, outOfRange
		}
		return append([]byte(nil), current.ReadChunk(int(index), new([]byte))...), nil
	}, func(stateRoot types.Root, manifest *types.StateManifest) ([]byte, error) {
		if index >= uint64(manifest.GetChunkCount()) {
			return nil, outOfRange
		}
		return c.node.ReadCheckpointChunk(stateRoot, int(index))
	})
}

func (c *call) getFinalityProof() error {
	record := c.snapshot.Record
	if c.request.PathValue("slot") != "latest" {
		encoded, err := c.parsePathUint("slot")
		if err != nil {
			return err
		}
		record, err = c.snapshot.Store.GetRecord(types.Position{Encoded: encoded})
		if err != nil && !errors.Is(err, chain.ErrNotFound) {
			return err
		}
	}
	if record == nil || !c.snapshot.IsPinned {
		return chain.ErrNotFound
	}
	return c.encodeSSZ(record)
}

func (c *call) getHandoffs() error {
	first, err := c.parseQueryUint("first_set_number", 0, 0, math.MaxUint64)
	if err != nil {
		return err
	}
	var handoffs []types.FinalizedRecord
	if c.snapshot.IsPinned {
		handoffs = c.snapshot.Handoffs
	}
	return c.encodeSSZ(&types.Handoffs{Records: handoffs[min(first, uint64(len(handoffs))):]})
}

func (c *call) getAnchor() error {
	anchor, err := c.snapshot.GetAnchor()
	if err != nil {
		return err
	}
	return c.encodeSSZ(anchor)
}

// runHandler calls handle. Retention may delete the path's block between any two of its reads, which gives 410 (API-ID-1).
func (c *call) runHandler(handle func(*call) error) error {
	err := handle(c)
	if !errors.Is(err, chain.ErrNotFound) || c.canonicalRoot == (types.Root{}) {
		return err
	}
	return cmp.Or(c.node.EvaluateSnapshot().CheckRetained(c.canonicalRoot, c.canonicalPosition), err)
}
