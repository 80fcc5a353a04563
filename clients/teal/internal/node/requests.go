package node

import (
	"cmp"
	"errors"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// maxBlockResponseBytes is the size after which a block response stops early (REQ-LIMIT-1).
const maxBlockResponseBytes = 4 << 20

// responder answers one request from a snapshot.
type responder struct {
	*Node
	*Snapshot
	send wire.ResponseWriter
}

func handleDecoded[T any](payload []byte, serve func(*T) error) error {
	request, err := types.Decode[T](payload)
	if err != nil {
		return err
	}
	return serve(request)
}

// ServeRequest implements p2p.Handler.
func (h peerHandler) ServeRequest(kind uint8, payload []byte, send wire.ResponseWriter) (err error) {
	r := responder{h.node, new(*h.node.snapshot.Load()), send}
	r.Store = r.Store.WithIsolatedReads()
	switch {
	case kind == wire.RequestCertifiedBlocksAfter:
		err = handleDecoded(payload, r.serveCertifiedBlocksAfter)
	case kind == wire.RequestBlocksAfter:
		err = handleDecoded(payload, r.serveBlocksAfter)
	case kind == wire.RequestAncestors:
		err = handleDecoded(payload, r.serveAncestors)
	case kind == wire.RequestHandoffs:
		err = handleDecoded(payload, r.serveHandoffs)
	case kind == wire.RequestRecordAt:
		err = handleDecoded(payload, r.serveRecordAt)
	case kind == wire.RequestChunks:
		err = handleDecoded(payload, r.serveChunks)
	case kind == wire.RequestRecord && len(payload) == 0:
		err = r.serveRecord()
	case kind == wire.RequestAnchor && len(payload) == 0:
		err = r.serveAnchor()
	case kind == wire.RequestRoutes && len(payload) == 0:
		err = r.serveRoutes()
	case kind == wire.RequestTime && len(payload) == 0:
		err = send.WriteBytes(ssz.Encode(&wire.Time{TimeMs: uint64(r.getChainTimeMs())}))
	default:
		err = types.Reject("REQ-LIMIT-1", types.CodeInvalidRequest, "kind=%d with a payload of %d bytes is no request", kind, len(payload))
	}
	if errors.Is(err, chain.ErrNotFound) || errors.Is(err, history.ErrUnavailable) {
		return wire.ErrUnavailable
	}
	if isDamage(err) { // The peer would repeat its request after each exit.
		r.damageLogLimiter.Do(func() {
			r.Logger.Error("chain data is damaged and unavailable to peers: restore a backup, or resync if another node has this history (NODE-STORE-3)",
				"kind", kind, "error", err)
		})
		return wire.ErrUnavailable
	}
	return err
}

func checkBlockCount(count uint64) error {
	if count < 1 || count > wire.MaxRequestBlocks {
		return types.Reject("REQ-LIMIT-1", types.CodeInvalidRequest, "count=%d, expected 1..%d", count, wire.MaxRequestBlocks)
	}
	return nil
}

// openBlock ends the process for a damaged unfinalized block, which a restart discards (NODE-STORE-3).
func (r responder) openBlock(root types.Root) (*store.BlockReader, error) {
	block, err := r.Store.OpenBlock(root)
	// The header is zero, and so counts as finalized, if the damage is in the database.
	if errors.Is(err, durable.ErrDamaged) && !r.snapshot.Load().IsFinalized(block.Header.Position) {
		r.Exit(err)
	}
	return block, err
}

// sendBlocks sends the block with root and then those that getNext names, until that returns false.
// A block that is missing ends the response, and makes it unavailable if it is the first.
func (r responder) sendBlocks(root types.Root, getNext func(sent *types.BlockHeader, sentCount int) (types.Root, bool)) error {
	for sentCount, size, hasNext := 0, 0, true; hasNext && size < maxBlockResponseBytes; {
		block, err := r.openBlock(root)
		if errors.Is(err, chain.ErrNotFound) && sentCount > 0 {
			break
		} else if err != nil {
			return err
		}
		if err := r.send(block, block.Size); err != nil {
			return err
		}
		sentCount, size = sentCount+1, size+block.Size
		root, hasNext = getNext(&block.Header, sentCount)
	}
	return nil
}

func (r responder) findLocator(locator []types.Root) (*types.BlockHeader, error) {
	for _, root := range locator {
		signed, err := r.Store.GetHeader(root)
		if errors.Is(err, chain.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		if isCanonical, err := r.IsCanonical(&signed.Header); isCanonical || err != nil && !errors.Is(err, history.ErrUnavailable) {
			return &signed.Header, err
		}
	}
	return nil, chain.ErrNotFound
}

// serveBlocksAfter sends the blocks that follow the first known locator root (REQ-BLOCKS-1).
func (r responder) serveBlocksAfter(request *wire.BlocksAfterRequest) error {
	if err := checkBlockCount(request.Count); err != nil {
		return err
	}
	base, err := r.findLocator(request.Locator)
	if err != nil || *base == r.GetHead().Header {
		return err
	}
	headers, err := r.GetHeaders(base.Position.GetSuccessor(), types.GetMaxPosition(), int(request.Count))
	if err != nil {
		return err
	}
	if len(headers) == 0 || headers[0].Header.ParentRoot != base.ComputeRoot() {
		return chain.ErrNotFound
	}
	return r.sendBlocks(headers[0].Header.ComputeRoot(), func(_ *types.BlockHeader, sentCount int) (types.Root, bool) {
		if sentCount == len(headers) {
			return types.Root{}, false
		}
		return headers[sentCount].Header.ComputeRoot(), true
	})
}

// serveCertifiedBlocksAfter answers from a view whose head is the highest certificate's block (REQ-BLOCKS-3).
func (r responder) serveCertifiedBlocksAfter(request *wire.BlocksAfterRequest) error {
	var view chain.View
	r.Chain.ReadChain(func(tree *chain.Chain, _ *Snapshot) { view.Entries = tree.ListCertifiedChain() })
	if view.Entries == nil {
		return cmp.Or(checkBlockCount(request.Count), chain.ErrNotFound)
	}
	r.Snapshot = &Snapshot{Reader: history.Reader{View: &view, Store: r.Store, Config: r.Config}}
	return r.serveBlocksAfter(request)
}

// serveAncestors sends a block and its ancestors (REQ-BLOCKS-2).
func (r responder) serveAncestors(request *wire.AncestorsRequest) error {
	if err := checkBlockCount(request.Count); err != nil {
		return err
	}
	if request.Root == r.Network.GenesisRoot {
		return chain.ErrNotFound
	}
	return r.sendBlocks(request.Root, func(sent *types.BlockHeader, sentCount int) (types.Root, bool) {
		return sent.ParentRoot, sent.Height > 1 && uint64(sentCount) < request.Count
	})
}

func (r responder) serveRecord() error {
	if r.Record == nil || !r.IsPinned {
		return chain.ErrNotFound
	}
	return r.send.WriteBytes(ssz.Encode(r.Record))
}

// serveRecordAt sends the record of finality_proofs/{position} (REQ-RECORD-2).
func (r responder) serveRecordAt(request *wire.RecordAtRequest) error {
	if !r.IsPinned {
		return chain.ErrNotFound
	}
	record, err := r.Store.GetRecord(request.Position)
	if err != nil {
		return err
	}
	return r.send.WriteBytes(ssz.Encode(record))
}

func (r responder) serveAnchor() error {
	anchor, err := r.GetAnchor()
	if err != nil {
		return err
	}
	return r.send.WriteBytes(ssz.Encode(anchor))
}

// serveHandoffs sends the handoff records from a set number on (REQ-HANDOFFS-1).
func (r responder) serveHandoffs(request *wire.HandoffsRequest) error {
	records, size := r.Handoffs[min(request.FirstSetNumber, uint64(len(r.Handoffs))):], 16
	for index := range records {
		size += 4 + ssz.Measure(&records[index])
		if size > wire.ProofFrameLimit {
			records = records[:index]
			break
		}
	}
	return r.send.WriteBytes(ssz.Encode(&types.Handoffs{Records: records}))
}

// serveChunks sends the requested chunks of a checkpoint state (REQ-CHUNKS-1 and REQ-CHUNKS-2).
func (r responder) serveChunks(request *wire.ChunksRequest) error {
	manifest := r.Store.GetManifest(request.StateRoot)
	getChunk := func(index int) ([]byte, error) {
		chunk, err := r.ReadCheckpointChunk(request.StateRoot, index)
		if errors.Is(err, durable.ErrDamaged) && r.Store.HasIntactCheckpoint() { // A restart then repairs the store.
			r.Exit(err)
		}
		return chunk, err
	}
	if manifest == nil {
		manifest = r.Syncer.GetDownloadManifest(request.StateRoot)
		getChunk = func(index int) ([]byte, error) {
			if chunk := r.Store.GetDownloadedChunk(manifest, index); chunk != nil {
				return chunk, nil
			}
			return nil, chain.ErrNotFound
		}
	}
	if manifest == nil {
		return chain.ErrNotFound
	}
	if count := uint64(manifest.GetChunkCount()); len(request.Indices) > 0 && slices.Max(request.Indices) >= count {
		return types.Reject("REQ-LIMIT-1", types.CodeInvalidRequest, "chunk index=%d, expected below %d", slices.Max(request.Indices), count)
	}
	for _, index := range request.Indices {
		chunk, err := getChunk(int(index))
		if err == nil {
			err = r.send.WriteBytes(chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// serveRoutes sends the kept routes (REQ-ROUTES-1).
func (r responder) serveRoutes() error {
	var routes []*wire.SignedRoute
	r.Chain.withLock(func() { routes = r.Chain.validator.GetRoutes(uint64(max(r.GetClockSlot(), 0))) })
	for _, route := range routes[:min(len(routes), maxRoutesPerResponse)] {
		if err := r.send.WriteBytes(ssz.Encode(route)); err != nil {
			return err
		}
	}
	return nil
}
