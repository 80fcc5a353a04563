package p2p

import (
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// maxPartStreamsPerPeer leaves room for streams that the peer has reset and whose readers still run.
const maxPartStreamsPerPeer = 4

type partBuffer = [wire.PartFrameLimit]byte

// partBuffers lends a buffer for one frame, so that an idle stream holds none.
var partBuffers = sync.Pool{New: func() any { return new(partBuffer) }}

// sendParts writes a peer's queued parts until none is left (PART-SERVE-1).
func (h *Host) sendParts(current *peer) {
	for {
		var part *wire.BlockPart
		h.mutex.Lock()
		if current.state == peerAuthenticated {
			part = h.exchange.TakePart(current.key, time.Now())
		}
		connection := current.primary
		current.isSendingParts = part != nil
		h.mutex.Unlock()
		if part == nil {
			return
		}
		// A stream that was closed while it was idle fails at once; the part then goes on a new one.
		if wasOpen := current.partStream != nil; !h.writePart(current, connection, part) && wasOpen {
			h.writePart(current, connection, part)
		}
	}
}

// writePart reports whether the stream took the start of the frame. It resets a stream that fails.
func (h *Host) writePart(current *peer, connection network.Conn, part *wire.BlockPart) (hasStarted bool) {
	if current.partStream == nil {
		stream, err := h.openStream(connection, partsProtocol)
		if err != nil {
			return false
		}
		current.partStream = stream
	}
	prefix := ssz.Encode(&wire.BlockPart{BlockRoot: part.BlockRoot, Index: part.Index})
	hasStarted = h.writePaced(current.partStream, wire.NewFrameHead(wire.KindBlockPart, prefix, len(part.Transfers)), nil) == nil
	if !hasStarted || h.writePaced(current.partStream, part.Transfers, nil) != nil {
		_ = current.partStream.Reset()
		current.partStream = nil
	}
	return hasStarted
}

// readParts reads one inbound stream of PART-STREAM-1.
func (h *Host) readParts(stream network.Stream) {
	defer func() { _ = stream.Reset() }()
	current := h.attachConnection(stream.Conn())
	if current == nil {
		return
	}
	streamCount := current.partStreamCount.Add(1)
	defer current.partStreamCount.Add(-1)
	if streamCount > maxPartStreamsPerPeer || !h.waitForAuthentication(current) {
		return
	}
	var err error
	for err == nil {
		err = h.readPart(current, stream)
	}
	if types.IsRejection(err) {
		h.PenalizePeer(current.key, wire.PenaltyInvalid, err)
	}
}

func (h *Host) readPart(current *peer, stream network.Stream) error {
	kind, size, err := wire.ReadFrameHeader(stream, wire.GetPartStreamLimit)
	if err != nil {
		return err
	}
	buffer := partBuffers.Get().(*partBuffer)
	defer partBuffers.Put(buffer)
	if err := wire.ReadPayload(stream, buffer[:size]); err != nil || kind != wire.KindBlockPart {
		return err
	}
	h.Handler.CountPart(size)
	part, err := types.Decode[wire.BlockPart](buffer[:size])
	if err != nil {
		return err
	}
	return h.receivePart(current, part)
}

// receivePart verifies a peer's part and adds it to its assembly (PART-VERIFY-1). It hashes the part without the mutex.
func (h *Host) receivePart(current *peer, part *wire.BlockPart) error {
	h.mutex.Lock()
	manifest, isAuthenticated := h.exchange.FindManifest(current.key, part), current.state == peerAuthenticated
	h.mutex.Unlock()
	if manifest == nil || !isAuthenticated {
		return nil
	}
	hashes, err := manifest.VerifyPart(int(part.Index), part.Transfers)
	if err != nil {
		return err
	}
	var previewed types.Transfers
	h.updateExchange(func() { previewed = h.exchange.AddPart(current.key, part, hashes, time.Now()) })
	if previewed != nil {
		h.Handler.HandlePreviewPart(manifest.PartRoots[part.Index], previewed, hashes)
	}
	return nil
}
