package p2p

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const partsProtocol protocol.ID = "/" + wire.Prefix + "parts"

// The values of PART-STREAM-1 and PART-VERIFY-1.
const (
	maxPartSetsPerSlot = 2048
)

var partBuffers = sync.Pool{New: func() any { return new([wire.PartFrameLimit]byte) }}

// writePartSets sends a peer's due requests and haves in one write.
func (n *Network) writePartSets(current *remote, stream io.Writer) error {
	var frames bytes.Buffer // Its writes never fail.
	requests, haves := n.Exchange.TakePartSets(current.parts)
	for _, request := range requests {
		_ = wire.WriteFrame(&frames, wire.KindPartRequest, types.Encode(&request))
	}
	for _, have := range haves {
		_ = wire.WriteFrame(&frames, wire.KindPartHave, types.Encode(&have))
	}
	_, err := frames.WriteTo(stream)
	return err
}

func (n *Network) handlePartSet(current *remote, kind uint8, payload []byte) error {
	set, err := wire.Decode[types.PartSet](payload)
	if err != nil {
		return err
	}
	unlock := n.lock()
	frameCount := current.partSetCounter.incrementCount(n.getClockSlot())
	unlock()
	if frameCount == maxPartSetsPerSlot+1 {
		n.penalizePeer(current, minorPenalty, fmt.Errorf("PART-VERIFY-1: more than %d PartSet frames in one slot", maxPartSetsPerSlot))
	}
	if kind == wire.KindPartHave {
		n.Exchange.HandleHave(current.parts, set)
	} else if !n.Node.IsWithholding() {
		n.Exchange.HandleRequest(current.parts, set)
	}
	return nil
}

// writeParts serves one peer until it has disconnected. After a failed write, the next part opens a new stream.
func (n *Network) writeParts(current *remote) {
	var stream network.Stream
	for {
		select {
		case <-current.closing:
			return
		case <-current.parts.PartSignal:
		}
		for part := n.Exchange.TakePart(current.parts); part != nil; part = n.Exchange.TakePart(current.parts) {
			var err error
			stream, err = n.writePart(current, stream, part)
			if err != nil {
				n.Logger.Debug("cannot send a part", "peer", current.key, "error", err)
			}
		}
	}
}

// writePart opens a stream if stream is nil, and returns the stream for the next part.
func (n *Network) writePart(current *remote, stream network.Stream, part *types.EncodedPart) (_ network.Stream, err error) {
	if stream == nil {
		stream, err = n.openStream(n.ctx, current, partsProtocol, idleReaderTimeout)
		if err != nil {
			return nil, err
		}
	}
	_ = stream.SetWriteDeadline(time.Now().Add(idleReaderTimeout))
	if err := wire.WriteFrame(stream, wire.KindPart, part.EncodePrefix(), part.Transfers); err != nil {
		return nil, errors.Join(err, stream.Reset())
	}
	return stream, nil
}

// readParts implements the receiving side of PART-STREAM-1.
func (n *Network) readParts(stream network.Stream) {
	defer func() { _ = stream.Reset() }()
	current := n.attachConnection(stream.Conn())
	if current == nil {
		return
	}
	var err error
	<-current.settled
	for err == nil && n.isAuthenticated(current.id) {
		err = n.readPart(current, stream)
	}
	if errors.Is(err, wire.ErrInvalid) {
		n.penalizePeer(current, banPenalty, err)
	}
}

func (n *Network) readPart(current *remote, stream io.Reader) error {
	kind, payloadLength, err := wire.ReadFramePrefix(stream, func(kind uint8) int {
		if kind == wire.KindPart {
			return wire.PartFrameLimit
		}
		return wire.DefaultFrameLimit
	})
	if err != nil {
		return err
	}
	buffer := partBuffers.Get().(*[wire.PartFrameLimit]byte)
	defer partBuffers.Put(buffer)
	if _, err := io.ReadFull(stream, buffer[:payloadLength]); err != nil || kind != wire.KindPart {
		return err
	}
	n.Node.CountReceivedBlockBytes(payloadLength)
	part, err := types.ViewPart(buffer[:payloadLength])
	if err != nil {
		return wire.MarkInvalid(err)
	}
	completed, err := n.Exchange.HandlePart(current.parts, part)
	for _, block := range completed {
		n.Node.HandleAssembledBlock(block)
	}
	return wire.MarkInvalid(err)
}
