package node

import (
	"errors"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// maxBlockResponseBytes is the size after which a block response stops early (REQ-LIMIT-1).
const maxBlockResponseBytes = 4 << 20

// selectCredential presents the first credential that passes on the head state, or else the last.
func (n *Node) selectCredential(credentials []wire.SignedCredential) {
	var credential wire.SignedCredential
	var err error
	for _, credential = range credentials {
		err = n.CheckCredential(&credential, wire.RoleNode, n.Key)
		if err == nil {
			break
		}
	}
	if err != nil {
		n.Logger.Warn("no credential of this node passes on its head state", "error", err)
	}
	n.hello.Store(&wire.Hello{
		GenesisRoot: n.Network.GenesisRoot, Config: n.Network.Config, Credential: credential, Client: []byte(n.Client[:min(len(n.Client), 64)]),
		PeerAddress: []byte(joinAddress(n.Options.AdvertiseAddress, n.Options.Port)), DirectAddress: []byte(joinAddress(n.Options.AdvertiseAddress, n.Options.DirectPort)),
	})
}

// GetHello returns the node's Hello.
func (n *Node) GetHello() *wire.Hello { return n.hello.Load() }

// GetStatus implements p2p.Handler.
func (n *Node) GetStatus() *wire.Status {
	snapshot := n.snapshot.Load()
	_, boundary := snapshot.GetReportedFinality()
	return &wire.Status{
		ClockMs: uint64(n.GetTimeMs()), Head: snapshot.GetHead().Header, FinalizedBoundary: boundary,
		EarliestSlot: n.store.GetEarliestSlot(), IsReady: snapshot.State == syncer.StateReady,
	}
}

// IsSyncing implements p2p.Handler.
func (n *Node) IsSyncing() bool { return n.snapshot.Load().State == syncer.StateSyncing }

// CheckCredential checks a credential against the head state.
func (n *Node) CheckCredential(credential *wire.SignedCredential, role uint8, subject [32]byte) error {
	return wire.CheckCredential(n.Network, &n.snapshot.Load().HeadCore, credential, role, subject, n.GetTimeMs())
}

// HandleStatus implements p2p.Handler.
func (n *Node) HandleStatus() { n.Syncer.Wake() }

// responder answers one request from a snapshot.
type responder struct {
	*Node
	*Snapshot
	send func(payload []byte) error
}

func serveDecoded[T any](payload []byte, serve func(*T) error) error {
	request, err := types.Decode[T](payload)
	if err != nil {
		return err
	}
	return serve(request)
}

// ServeRequest implements p2p.Handler.
func (n *Node) ServeRequest(kind uint8, payload []byte, send func([]byte) error) (err error) {
	r := responder{n, n.snapshot.Load(), send}
	switch {
	case kind == wire.RequestBlocksAfter:
		err = serveDecoded(payload, r.serveBlocksAfter)
	case kind == wire.RequestAncestors:
		err = serveDecoded(payload, r.serveAncestors)
	case kind == wire.RequestHandoffs:
		err = serveDecoded(payload, r.serveHandoffs)
	case kind == wire.RequestChunks:
		err = serveDecoded(payload, r.serveChunks)
	case kind == wire.RequestRecord && len(payload) == 0:
		err = r.serveRecord()
	case kind == wire.RequestAnchor && len(payload) == 0:
		err = r.serveAnchor()
	case kind == wire.RequestRoutes && len(payload) == 0:
		err = r.serveRoutes()
	default:
		err = types.Reject("REQ-LIMIT-1", types.CodeInvalidRequest, "kind=%d with a payload of %d bytes is no request", kind, len(payload))
	}
	if errors.Is(err, chain.ErrNotFound) || errors.Is(err, history.ErrUnavailable) {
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

// sendBlocks sends the block with root and then those that getNext names, until that returns false.
// A block that is missing ends the response, and makes it unavailable if it is the first.
func (r responder) sendBlocks(root types.Root, getNext func(sent *types.BlockHeader, sentCount int) (types.Root, bool)) error {
	for sentCount, size, hasNext := 0, 0, true; hasNext && size < maxBlockResponseBytes; {
		header, data, err := r.store.GetEncodedBlock(root)
		if errors.Is(err, chain.ErrNotFound) && sentCount > 0 {
			break
		} else if err != nil {
			return err
		}
		if err := r.send(data); err != nil {
			return err
		}
		sentCount, size = sentCount+1, size+len(data)
		root, hasNext = getNext(header, sentCount)
	}
	return nil
}

func (r responder) findLocator(locator []types.Root) (*types.BlockHeader, error) {
	for _, root := range locator {
		signed, err := r.store.GetHeader(root)
		if errors.Is(err, chain.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		if isCanonical, err := r.IsCanonical(&signed.Header); isCanonical || err != nil {
			return &signed.Header, err
		}
	}
	return nil, chain.ErrNotFound
}

// serveBlocksAfter implements REQ-BLOCKS-1.
func (r responder) serveBlocksAfter(request *wire.BlocksAfterRequest) error {
	if err := checkBlockCount(request.Count); err != nil {
		return err
	}
	base, err := r.findLocator(request.Locator)
	if err != nil || *base == r.GetHead().Header {
		return err
	}
	headers, err := r.GetHeaders(base.Slot+1, types.MaxSlot, int(request.Count))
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

// serveAncestors implements REQ-BLOCKS-2.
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
	return r.send(ssz.Encode(r.Record))
}

func (r responder) serveAnchor() error {
	anchor, err := r.GetAnchor()
	if err != nil {
		return err
	}
	return r.send(ssz.Encode(anchor))
}

// serveHandoffs implements REQ-HANDOFFS-1.
func (r responder) serveHandoffs(request *wire.HandoffsRequest) error {
	records, size := r.Handoffs[min(request.FirstSetNumber, uint64(len(r.Handoffs))):], 16
	for index := range records {
		size += 4 + ssz.Measure(&records[index])
		if size > wire.ProofFrameLimit {
			records = records[:index]
			break
		}
	}
	return r.send(ssz.Encode(&types.Handoffs{Records: records}))
}

// serveChunks implements REQ-CHUNKS-1 and REQ-CHUNKS-2.
func (r responder) serveChunks(request *wire.ChunksRequest) error {
	manifest := r.store.GetManifest(request.StateRoot)
	getChunk := func(index int) ([]byte, error) { return r.store.GetChunk(request.StateRoot, index) }
	if manifest == nil {
		manifest = r.Syncer.GetDownloadManifest(request.StateRoot)
		getChunk = func(index int) ([]byte, error) {
			if chunk := r.store.GetDownloadedChunk(manifest, index); chunk != nil {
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
			err = r.send(chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// serveRoutes implements REQ-ROUTES-1.
func (r responder) serveRoutes() error {
	var routes []*wire.SignedRoute
	r.runLocked(func() { routes = r.gossip.GetRoutes(uint64(max(r.GetClockSlot(), 0))) })
	for _, route := range routes[:min(len(routes), maxRoutesPerResponse)] {
		if err := r.send(ssz.Encode(route)); err != nil {
			return err
		}
	}
	return nil
}
