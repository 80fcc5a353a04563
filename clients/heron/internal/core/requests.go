package core

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// maxBlockResponseBytes ends a block response early (REQ-LIMIT-1).
const maxBlockResponseBytes = 4 << 20

// SendFunc writes one data frame of a response.
type SendFunc func(length int, payload io.Reader) error

func (send SendFunc) sendValue(value any) error {
	data := ssz.Marshal(value)
	return send(len(data), bytes.NewReader(data))
}

func newInvalidRequestError(format string, arguments ...any) error {
	return rule.NewError("REQ-LIMIT-1", rule.CodeInvalidRequest, format, arguments...)
}

func serveDecoded[Request any](payload []byte, send SendFunc, serve func(*Request, SendFunc) error) error {
	request, err := ssz.Decode[Request](payload)
	if err != nil {
		return newInvalidRequestError("%v", err)
	}
	return serve(request, send)
}

func sendIfPresent[T any](value *T, send SendFunc) error {
	if value == nil {
		return wire.ErrUnavailable
	}
	return send.sendValue(value)
}

// ServeRequest answers every request but "peers". It returns wire.ErrUnavailable, an error with
// the code invalid_request, send's error, or a server error.
func (c *Core) ServeRequest(kind byte, payload []byte, send SendFunc) error {
	switch kind {
	case wire.RequestBlocksAfter, wire.RequestCertifiedBlocksAfter:
		return serveDecoded(payload, send, func(request *wire.BlocksAfterRequest, send SendFunc) error {
			return c.serveBlocksAfter(request, kind == wire.RequestCertifiedBlocksAfter, send)
		})
	case wire.RequestAncestors:
		return serveDecoded(payload, send, c.serveAncestors)
	case wire.RequestChunks:
		return serveDecoded(payload, send, c.serveChunks)
	case wire.RequestRecordAt:
		return serveDecoded(payload, send, func(request *wire.RecordAtRequest, send SendFunc) error {
			var record *types.FinalizedRecord
			c.Chain.ReadForPeer(func(reader *chain.Reader, _ *chain.View) { record = reader.FindServedRecord(request.Position) })
			return sendIfPresent(record, send)
		})
	case wire.RequestHandoffs:
		return serveDecoded(payload, send, func(request *wire.HandoffsRequest, send SendFunc) error {
			return send.sendValue(c.Chain.Sets.ListHandoffs(request.FirstSetNumber))
		})
	}
	switch view := c.Chain.GetView(); {
	case len(payload) > 0:
	case kind == wire.RequestRecord && view.IsPinPending:
		return wire.ErrUnavailable
	case kind == wire.RequestRecord:
		return sendIfPresent(view.Record, send)
	case kind == wire.RequestAnchor:
		return sendIfPresent(c.Chain.Archive.BuildAnchor(), send)
	case kind == wire.RequestTime:
		return send.sendValue(&wire.Time{TimeMs: uint64(max(c.GetTimeMs(), 0))})
	case kind == wire.RequestRoutes:
		routes := c.Gossip.Routes.List()
		for _, route := range routes[:min(len(routes), wire.MaxRoutesPerRequest)] {
			if err := send.sendValue(route); err != nil {
				return err
			}
		}
		return nil
	}
	return newInvalidRequestError("kind=%d with a payload of %d bytes is not a request", kind, len(payload))
}

func checkBlockCount(count uint64) error {
	if count < 1 || count > wire.MaxBlocksPerRequest {
		return newInvalidRequestError("count=%d, expected 1..%d", count, wire.MaxBlocksPerRequest)
	}
	return nil
}

// sendBlocks returns wire.ErrUnavailable if it cannot send the first block.
func (c *Core) sendBlocks(entries []*store.Entry, send SendFunc) error {
	sentBytes := 0
	for _, entry := range entries {
		block, err := c.Chain.Store.OpenBlock(entry)
		if err != nil {
			if c.Chain.Store.GetEntry(entry.Root) != nil { // It may just have been pruned.
				c.Chain.LogServingFailure(err)
			}
			break
		}
		if err := send(int(entry.Length), block); err != nil {
			return err
		}
		sentBytes += int(entry.Length)
		if sentBytes >= maxBlockResponseBytes {
			break
		}
	}
	if sentBytes == 0 {
		return wire.ErrUnavailable
	}
	return nil
}

// serveBlocksAfter serves the head's chain (REQ-BLOCKS-1) or the highest certificate's (REQ-BLOCKS-3).
func (c *Core) serveBlocksAfter(request *wire.BlocksAfterRequest, isCertifiedChain bool, send SendFunc) error {
	if err := checkBlockCount(request.Count); err != nil {
		return err
	}
	var entries []*store.Entry
	isFound := false
	c.Chain.ReadForPeer(func(reader *chain.Reader, view *chain.View) {
		if !isCertifiedChain {
			entries, isFound = reader.ListBranch(view.Head, request.Locator, int(request.Count))
		} else if view.Highest != nil {
			entries, isFound = reader.ListBranch(reader.Store.GetEntry(view.Highest.Data.BlockRoot), request.Locator, int(request.Count))
		}
	})
	if isFound && len(entries) == 0 {
		return nil
	}
	return c.sendBlocks(entries, send)
}

// serveAncestors sends up to request.Count blocks, from request.Root backward and without genesis (REQ-BLOCKS-2).
func (c *Core) serveAncestors(request *wire.AncestorsRequest, send SendFunc) error {
	if err := checkBlockCount(request.Count); err != nil {
		return err
	}
	var entries []*store.Entry
	c.Chain.ReadForPeer(func(reader *chain.Reader, _ *chain.View) {
		for entry := reader.Store.GetEntry(request.Root); entry != nil && entry.Header.GetSlot() > 0 && uint64(len(entries)) < request.Count; {
			entries, entry = append(entries, entry), reader.Store.GetEntry(entry.Header.ParentRoot)
		}
	})
	return c.sendBlocks(entries, send)
}

func (c *Core) openCheckpointState(stateRoot types.Root) state.Source {
	if chunks := c.Fetcher.FindDownload(stateRoot); chunks != nil {
		return chunks
	}
	for _, checkpoint := range c.Chain.ListCheckpoints(c.Chain.GetView()) {
		if checkpoint.Header.StateRoot == stateRoot {
			return c.Chain.States.OpenStateForPeer(checkpoint)
		}
	}
	return nil
}

// serveChunks sends the requested chunks of a checkpoint's state, or returns wire.ErrUnavailable (REQ-CHUNKS-1).
func (c *Core) serveChunks(request *wire.ChunksRequest, send SendFunc) error {
	source := c.openCheckpointState(request.StateRoot)
	if source == nil {
		return wire.ErrUnavailable
	}
	defer source.Close()
	for _, index := range request.Indices {
		if count := state.CountChunks(source.GetManifest()); index >= uint64(count) {
			return newInvalidRequestError("chunk index=%d, expected below %d", index, count)
		}
	}
	for _, index := range request.Indices {
		data, err := source.ReadChunk(int(index))
		if err != nil {
			return fmt.Errorf("%w: %w", wire.ErrUnavailable, err)
		}
		if err := send(len(data), bytes.NewReader(data)); err != nil {
			return err
		}
	}
	return nil
}

// GetResponseKind returns the frame kind that reports an error of ServeRequest.
func GetResponseKind(err error) byte {
	switch {
	case errors.Is(err, wire.ErrUnavailable):
		return wire.ResponseUnavailable
	case rule.GetCode(err) == rule.CodeInvalidRequest:
		return wire.ResponseInvalidRequest
	}
	return wire.ResponseServerError
}
