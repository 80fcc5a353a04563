// Package serve answers the requests of network.md from the chain. It has no network of its own.
package serve

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// maxBlockResponseBytes is where a block response may stop (REQ-LIMIT-1).
	maxBlockResponseBytes = 4 << 20
	// MaxHandoffsBytes is the room for records in one frame.
	MaxHandoffsBytes = wire.LargeFrameLimit - 8
)

// Server is safe for concurrent use.
type Server struct {
	Chain *chain.Chain
	Clock clock.Clock
	// ListRoutes returns the routes for the current and later slots.
	ListRoutes func() []*types.SignedRoute
	// OpenCheckpointSync returns the chunks of an unfinished checkpoint sync to that state, or nil.
	OpenCheckpointSync func(stateRoot types.Root) state.Source
}

func sendEncoded(send wire.Send, value any) error { return send(bytes.NewReader(types.Encode(value))) }

func serveDecoded[Request any](payload []byte, send wire.Send, serve func(*Request, wire.Send) error) error {
	request, err := types.Decode[Request](payload)
	if err != nil {
		return fmt.Errorf("%w: %w", wire.ErrInvalidRequest, err)
	}
	return serve(request, send)
}

// Serve answers any request except peers. An error wraps wire.ErrInvalidRequest or wire.ErrUnavailable, or is a server error.
func (s *Server) Serve(kind uint8, payload []byte, send wire.Send) error {
	err := s.Chain.ServePeer(func(reader chain.PeerReader) error { return handler{s, reader}.serveRequest(kind, payload, send) })
	if errors.Is(err, chain.ErrHistoryUnavailable) {
		return fmt.Errorf("%w: %w", wire.ErrUnavailable, err)
	}
	return err
}

// handler answers one request. All its reads of the store go through reader.
type handler struct {
	*Server
	reader chain.PeerReader
}

func (s handler) serveRequest(kind uint8, payload []byte, send wire.Send) (err error) {
	switch {
	case kind == wire.RequestBlocksAfter:
		err = serveDecoded(payload, send, s.makeBlockServer(s.reader.Tree.ListBlocksAfter))
	case kind == wire.RequestCertifiedBlocksAfter:
		err = serveDecoded(payload, send, s.makeBlockServer(s.reader.Tree.ListCertifiedBlocksAfter))
	case kind == wire.RequestAncestors:
		err = serveDecoded(payload, send, s.serveAncestors)
	case kind == wire.RequestHandoffs:
		err = serveDecoded(payload, send, s.serveHandoffs)
	case kind == wire.RequestRecordAt:
		err = serveDecoded(payload, send, s.serveRecordAt)
	case kind == wire.RequestChunks:
		err = serveDecoded(payload, send, s.serveChunks)
	case kind == wire.RequestRecord && len(payload) == 0:
		err = s.serveRecord(send)
	case kind == wire.RequestAnchor && len(payload) == 0:
		err = s.serveAnchor(send)
	case kind == wire.RequestRoutes && len(payload) == 0:
		err = s.serveRoutes(send)
	case kind == wire.RequestTime && len(payload) == 0:
		err = sendEncoded(send, &types.Time{TimeMs: s.reader.Tree.ComputeTimeMs(s.Clock)})
	default:
		err = fmt.Errorf("%w: kind=%d with %d bytes is not a request", wire.ErrInvalidRequest, kind, len(payload))
	}
	return err
}

func checkCount(count uint64) error {
	if count == 0 || count > wire.MaxRequestCount {
		return fmt.Errorf("%w: count=%d, expected 1..%d", wire.ErrInvalidRequest, count, wire.MaxRequestCount)
	}
	return nil
}

func (s handler) sendBlocks(entries []*chain.Entry, send wire.Send) error {
	var sentBytes int64
	for _, entry := range entries {
		err := s.reader.ServeEncodedBlock(entry, func(block *io.SectionReader) error {
			sentBytes += block.Size()
			return send(block)
		})
		if err != nil || sentBytes >= maxBlockResponseBytes {
			return err
		}
	}
	return nil
}

// makeBlockServer serves the blocks that follow a locator on one chain (REQ-BLOCKS-1, REQ-BLOCKS-3).
func (s handler) makeBlockServer(listBlocks func(locator []types.Root, limit int) ([]*chain.Entry, error)) func(*types.BlocksAfterRequest, wire.Send) error {
	return func(request *types.BlocksAfterRequest, send wire.Send) error {
		if err := checkCount(request.Count); err != nil {
			return err
		}
		entries, err := listBlocks(request.Locator, int(request.Count))
		if err != nil {
			return err
		}
		return s.sendBlocks(entries, send)
	}
}

// serveAncestors sends the requested block and then its ancestors, newest first (REQ-BLOCKS-2).
func (s handler) serveAncestors(request *types.AncestorsRequest, send wire.Send) error {
	if err := checkCount(request.Count); err != nil {
		return err
	}
	var entries []*chain.Entry
	for entry := s.reader.Tree.GetEntry(request.Root); entry != nil && entry.Header.Height > 0 && len(entries) < int(request.Count); {
		entries, entry = append(entries, entry), s.reader.Tree.GetEntry(entry.Header.ParentRoot)
	}
	if len(entries) == 0 {
		return fmt.Errorf("%w: block root=%s", wire.ErrUnavailable, request.Root)
	}
	return s.sendBlocks(entries, send)
}

// serveRecord sends the proof of the finalized block (REQ-RECORD-1).
func (s handler) serveRecord(send wire.Send) error {
	record := s.Chain.GetView().Record
	if record == nil || !s.Chain.IsPinEstablished() {
		return fmt.Errorf("%w: no finalized record", wire.ErrUnavailable)
	}
	return sendEncoded(send, record)
}

// serveRecordAt sends the first record whose source block is at or after a position (REQ-RECORD-2).
func (s handler) serveRecordAt(request *types.RecordAtRequest, send wire.Send) error {
	encoded := s.reader.Tree.FindRecord(request.Position)
	if encoded == nil || !s.Chain.IsPinEstablished() {
		return fmt.Errorf("%w: no finalized record for position=%d", wire.ErrUnavailable, request.Position)
	}
	return send(bytes.NewReader(encoded))
}

// serveHandoffs sends the records that lead from one validator set to the next (REQ-HANDOFFS-1).
func (s handler) serveHandoffs(request *types.HandoffsRequest, send wire.Send) error {
	return sendEncoded(send, s.reader.Tree.ListHandoffs(request.FirstSetNumber, MaxHandoffsBytes))
}

// serveAnchor sends what a peer needs to verify the checkpoint state's chunks (REQ-ANCHOR-1).
func (s handler) serveAnchor(send wire.Send) error {
	anchor, err := s.reader.GetAnchor()
	if anchor == nil {
		return errors.Join(err, fmt.Errorf("%w: no anchor", wire.ErrUnavailable))
	}
	return sendEncoded(send, anchor)
}

// serveChunks sends chunks of a stored state, or of the one being downloaded (REQ-CHUNKS-1, REQ-CHUNKS-2).
func (s handler) serveChunks(request *types.ChunksRequest, send wire.Send) (err error) {
	source := s.OpenCheckpointSync(request.StateRoot)
	for _, checkpoint := range s.reader.Tree.GetServedCheckpoints() {
		if checkpoint.Header.StateRoot == request.StateRoot {
			source, err = s.reader.OpenSnapshot(checkpoint)
		}
	}
	if source == nil || err != nil {
		return errors.Join(err, fmt.Errorf("%w: state_root=%s", wire.ErrUnavailable, request.StateRoot))
	}
	chunkCount := uint64(state.CountManifestChunks(source.GetManifest()))
	if slices.ContainsFunc(request.Indices, func(index uint64) bool { return index >= chunkCount }) {
		return fmt.Errorf("%w: indices=%d, expected below %d", wire.ErrInvalidRequest, request.Indices, chunkCount)
	}
	var chunk []byte
	for _, index := range request.Indices {
		chunk, err = source.AppendChunk(chunk[:0], int(index))
		if err != nil {
			return fmt.Errorf("%w: chunk %d: %w", wire.ErrUnavailable, index, err)
		}
		if err := send(bytes.NewReader(chunk)); err != nil {
			return err
		}
	}
	return nil
}

// serveRoutes sends the routes that a new peer has missed in gossip (REQ-ROUTES-1).
func (s handler) serveRoutes(send wire.Send) error {
	routes := s.ListRoutes()
	for _, route := range routes[:min(len(routes), wire.MaxRouteCount)] {
		if err := sendEncoded(send, route); err != nil {
			return err
		}
	}
	return nil
}
