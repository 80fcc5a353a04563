package testpeer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// maxBlockCount is the highest count of a request (REQ-LIMIT-1).
	maxBlockCount = 64
	pieceBytes    = 32 << 10
)

// NewUnavailableResponse returns the response of a server that lacks the data.
func NewUnavailableResponse() []Frame { return []Frame{{ResponseUnavailable, []byte("unavailable")}} }

// OpenRequest opens a request stream and writes data to it. The caller closes or resets it.
func (p *Peer) OpenRequest(data []byte) (network.Stream, error) {
	stream, err := p.openStreamOnAnyConnection(requestProtocol)
	if err != nil {
		return nil, err
	}
	if _, err := stream.Write(data); err != nil {
		_ = stream.Reset()
		return nil, err
	}
	return stream, nil
}

// Request sends one request, and returns the frames that arrive until the stream or ctx ends.
func (p *Peer) Request(ctx context.Context, request Frame) (response []Frame, err error) {
	stream, err := p.OpenRequest(request.Encode())
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Reset() })()
	_ = stream.CloseWrite() // If the stream has failed, so does the read.
	for {
		frame, err := readFrame(stream)
		if errors.Is(err, io.EOF) {
			return response, nil
		} else if err != nil {
			return response, errors.Join(err, ctx.Err())
		}
		response = append(response, frame)
	}
}

func (p *Peer) serveRequest(stream network.Stream) {
	defer stream.Close()
	request, err := readFrame(stream)
	if err != nil {
		return
	}
	p.recordObservation(func(o *Observations) { o.Requests = append(o.Requests, request) })
	response, err := p.chain.Load().BuildResponse(request)
	if err != nil {
		p.recordViolation("REQ-LIMIT-1: the node sent an invalid request of kind=%d: %w", request.Kind, err)
		response = []Frame{{ResponseInvalidRequest, []byte("invalid request")}}
	}
	if p.options.Intercept != nil {
		response = p.options.Intercept(p.ctx, request, response)
	}
	for _, frame := range response {
		delay := p.options.FrameDelay
		for piece := range slices.Chunk(frame.Encode(), pieceBytes) {
			select {
			case <-time.After(delay):
			case <-p.ctx.Done():
				return
			}
			if _, err := stream.Write(piece); err != nil {
				return
			}
			delay = p.options.PieceDelay
		}
	}
}

// BuildResponse returns what a correct node with this chain, no other peer and no route answers.
// It fails for an invalid request.
func (c *Chain) BuildResponse(request Frame) ([]Frame, error) {
	switch request.Kind {
	case RequestPeers:
		return []Frame{NewFrame(ResponseData, &types.PeerEntries{})}, nil
	case RequestBlocksAfter:
		return serveDecoded(request, c.serveBlocksAfter)
	case RequestAncestors:
		return serveDecoded(request, c.serveAncestors)
	case RequestRecord:
		if c.Record == nil {
			return NewUnavailableResponse(), nil
		}
		return []Frame{NewFrame(ResponseData, c.Record)}, nil
	case RequestHandoffs:
		return serveDecoded(request, c.serveHandoffs)
	case RequestAnchor:
		if bundle := c.BuildBundle(); bundle != nil {
			return []Frame{NewFrame(ResponseData, &bundle.Anchor)}, nil
		}
		return NewUnavailableResponse(), nil
	case RequestChunks:
		return serveDecoded(request, c.serveChunks)
	case RequestRoutes:
		return nil, nil
	case RequestCertifiedBlocksAfter:
		if c.Unincluded == nil {
			return NewUnavailableResponse(), nil
		}
		return serveDecoded(request, c.Unincluded.Chain.serveBlocksAfter)
	case RequestRecordAt:
		return serveDecoded(request, c.serveRecordAt)
	case RequestTime:
		headStartMs := c.builder.Config.SlotStartMs(c.GetHead().Block.Header.Position.GetSlot())
		if len(c.Blocks) == 1 {
			headStartMs = 0
		}
		return []Frame{NewFrame(ResponseData, &types.Time{TimeMs: uint64(max(time.Now().UnixMilli(), headStartMs))})}, nil
	}
	return nil, fmt.Errorf("kind=%d, expected 1 to %d", request.Kind, RequestTime)
}

func serveDecoded[T any](frame Frame, serve func(T) ([]Frame, error)) ([]Frame, error) {
	var request T
	if err := ssz.Unmarshal(frame.Payload, &request); err != nil {
		return nil, err
	}
	return serve(request)
}

func encodeBlocks(blocks []consensus.Snapshot, count uint64) (response []Frame, err error) {
	if count < 1 || count > maxBlockCount {
		return nil, fmt.Errorf("count=%d, expected 1 to %d", count, maxBlockCount)
	}
	for _, snapshot := range blocks[:min(int(count), len(blocks))] {
		response = append(response, NewFrame(ResponseData, snapshot.Block))
	}
	return response, nil
}

func (c *Chain) serveBlocksAfter(request types.BlocksAfterRequest) ([]Frame, error) {
	for _, root := range request.Locator {
		if index := c.FindBlock(root); index >= 0 {
			return encodeBlocks(c.Blocks[index+1:], request.Count)
		}
	}
	return NewUnavailableResponse(), nil
}

func (c *Chain) serveAncestors(request types.AncestorsRequest) ([]Frame, error) {
	index := c.FindBlock(request.Root)
	if index < 1 {
		return NewUnavailableResponse(), nil
	}
	blocks := slices.Clone(c.Blocks[1 : index+1])
	slices.Reverse(blocks)
	return encodeBlocks(blocks, request.Count)
}

func (c *Chain) serveHandoffs(request types.HandoffsRequest) ([]Frame, error) {
	records := c.Handoffs.Records[min(request.FirstSetNumber, uint64(len(c.Handoffs.Records))):]
	return []Frame{NewFrame(ResponseData, &types.Handoffs{Records: records})}, nil
}

func (c *Chain) serveRecordAt(request types.RecordAtRequest) ([]Frame, error) {
	for _, record := range c.adoptedRecords {
		if !record.SourceHeader.Position.IsBefore(request.Position) {
			return []Frame{NewFrame(ResponseData, record)}, nil
		}
	}
	return NewUnavailableResponse(), nil
}

func (c *Chain) serveChunks(request types.ChunksRequest) (response []Frame, err error) {
	blockIndex := slices.IndexFunc(c.Blocks, func(s consensus.Snapshot) bool { return s.Block.Header.StateRoot == request.StateRoot })
	if blockIndex < 0 {
		return NewUnavailableResponse(), nil
	}
	_, chunks := proofs.SplitState(c.Blocks[blockIndex].State)
	for _, index := range request.Indices {
		if index >= uint64(len(chunks)) {
			return nil, fmt.Errorf("chunk index=%d, expected below %d", index, len(chunks))
		}
		response = append(response, Frame{ResponseData, chunks[index]})
	}
	return response, nil
}
