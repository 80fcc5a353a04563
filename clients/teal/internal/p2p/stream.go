package p2p

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multistream"
	"golang.org/x/time/rate"
)

// negotiatingStream names its protocol with its first write, and checks the answer at its first read.
type negotiatingStream struct {
	network.Stream
	negotiator io.ReadWriter
}

func (s negotiatingStream) Read(buffer []byte) (int, error) { return s.negotiator.Read(buffer) }

func (s negotiatingStream) Write(data []byte) (int, error) { return s.negotiator.Write(data) }

// openStream opens a stream without the round trip of protocol negotiation.
func (h *Host) openStream(connection network.Conn, protocolID protocol.ID) (network.Stream, error) {
	stream, err := connection.NewStream(h.ctx)
	if err != nil {
		return nil, err
	}
	return selectProtocol(stream, protocolID)
}

// openPeerStream is openStream on the connection that libp2p prefers. It does not dial.
func (h *Host) openPeerStream(ctx context.Context, id libp2ppeer.ID, protocolID protocol.ID) (network.Stream, error) {
	stream, err := h.host.Network().NewStream(network.WithNoDial(ctx, "only the dialer dials"), id)
	if err != nil {
		return nil, err
	}
	return selectProtocol(stream, protocolID)
}

func selectProtocol(stream network.Stream, protocolID protocol.ID) (network.Stream, error) {
	return negotiatingStream{stream, multistream.NewMSSelect(stream, protocolID)}, stream.SetProtocol(protocolID)
}

// writePaced writes data in pieces, and gives up on a reader that takes none for slowReaderTimeout.
// limiter may be nil.
func (h *Host) writePaced(stream network.Stream, data []byte, limiter *rate.Limiter) error {
	pieceSize := maxWriteBytes
	if limiter != nil {
		pieceSize = limiter.Burst()
	}
	for piece := range slices.Chunk(data, pieceSize) {
		if limiter != nil {
			if err := limiter.WaitN(h.ctx, len(piece)); err != nil {
				return err
			}
		}
		_ = stream.SetWriteDeadline(time.Now().Add(slowReaderTimeout))
		if _, err := stream.Write(piece); err != nil {
			return err
		}
	}
	return stream.SetWriteDeadline(time.Time{})
}

// waitForAuthentication waits for the peer's Hello (NET-SESSION-3) and reports whether it passed.
func (h *Host) waitForAuthentication(current *peer) bool {
	<-current.decided
	_, isAuthenticated := h.findMember(current.id)
	return isAuthenticated
}

// waitUntilServed is waitForAuthentication that also admits a departing peer.
func (h *Host) waitUntilServed(current *peer) bool {
	<-current.decided
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return current.isServed()
}
