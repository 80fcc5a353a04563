package p2p

import (
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/socket"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

type pipeConnection struct {
	sec.SecureConn
	pipe net.Conn
	key  types.EdKey
}

func (c pipeConnection) Read(output []byte) (int, error)  { return c.pipe.Read(output) }
func (c pipeConnection) Write(data []byte) (int, error)   { return c.pipe.Write(data) }
func (c pipeConnection) Close() error                     { return c.pipe.Close() }
func (c pipeConnection) SetWriteDeadline(time.Time) error { return nil }
func (c pipeConnection) RemotePeer() peer.ID              { return ToPeerID(c.key) }
func (pipeConnection) RemoteAddr() net.Addr               { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

// NET-TRANSPORT-3: nobody reads the streams of a flood, and each holds a window of 256 KiB.
func TestUnreadStreamsCloseOnlyTheLargestConnectionOfTheirAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, window := newTransportBudget(), make([]byte, 255<<10)
		connect := func(key byte) (remote, local network.MuxedConn) {
			remoteEnd, localEnd := net.Pipe()
			local, err := meteredMultiplexer{yamux.DefaultTransport, budget}.NewConn(pipeConnection{pipe: localEnd, key: types.EdKey{key}}, true, nil)
			fixture.CheckError(t, err)
			remote, err = yamux.DefaultTransport.NewConn(remoteEnd, false, nil)
			fixture.CheckError(t, err)
			return remote, local
		}
		sendWindows := func(remote network.MuxedConn, streamCount int) {
			for range streamCount {
				if stream, err := remote.OpenStream(t.Context()); err == nil {
					_, _ = stream.Write(window) // A flood's connection may be closed.
				}
			}
			synctest.Wait()
		}
		smallRemote, small := connect(0)
		memberRemote, member := connect(1)
		budget.setAccount(types.EdKey{1}, 3)
		sendWindows(smallRemote, 1)
		sendWindows(memberRemote, 60)
		var floods []network.MuxedConn
		for key := range byte(12) {
			remote, _ := connect(2 + key)
			sendWindows(remote, 40)
			floods = append(floods, remote)
		}
		isClosed := func(connection network.MuxedConn) bool { return connection.IsClosed() }
		if !slices.ContainsFunc(floods, isClosed) || small.IsClosed() || member.IsClosed() {
			t.Errorf("is_closed=%t and %t for the small and the member's connection, expected only some of the flood's", small.IsClosed(), member.IsClosed())
		}
		for _, connection := range append(floods, memberRemote) {
			_ = connection.Close()
		}
		stream, err := small.AcceptStream()
		fixture.CheckError(t, err)
		_, err = io.ReadFull(stream, window)
		fixture.CheckError(t, err)
		synctest.Wait()
		if byteCount := budget.getUsage(1).Bytes; byteCount != streamCostBytes {
			t.Errorf("usage=%d bytes, expected those of one empty stream", byteCount)
		}
		fixture.CheckError(t, stream.Reset())
		if byteCount := budget.getUsage(1).Bytes; byteCount != 0 {
			t.Errorf("usage=%d bytes without a stream, expected 0", byteCount)
		}
		sendWindows(smallRemote, 1)
		waiting, err := small.AcceptStream()
		fixture.CheckError(t, err)
		_ = small.Close()
		if stream.(streamHandle).entry.stream != nil || waiting.(streamHandle).entry.stream != nil {
			t.Error("a stream that is no longer charged keeps its buffer, expected it to be dropped")
		}
	})
}

// A peer may use a stream id again once its stream has ended.
func TestReleasedHandleDoesNotReachALaterStreamWithItsID(t *testing.T) {
	type unusedStream struct{ network.MuxedStream }
	budget := newTransportBudget()
	connection := budget.addConnection(types.EdKey{}, socket.ParseSource("192.0.2.1:1"), nil)
	entry, _ := connection.adoptStream(1, unusedStream{}, true)
	connection.releaseStream(entry)
	connection.adoptStream(1, unusedStream{}, true)
	released := streamHandle{connection, entry}
	if _, err := released.Read(make([]byte, 1)); !errors.Is(err, network.ErrReset) || released.Close() != nil || budget.getUsage(1).Bytes != streamCostBytes {
		t.Fatalf("error=%v with usage=%d bytes, expected a reset and the later stream's bytes", err, budget.getUsage(1).Bytes)
	}
}

func TestIncompleteSessionFrameIsCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Network{transportBudget: newTransportBudget()}
		reader, writer := io.Pipe()
		n.transportBudget.addConnection(types.EdKey{}, socket.ParseSource("192.0.2.1:1"), writer)
		go func() { _, _, _ = n.readSessionFrame(new(session), reader) }()
		_, err := writer.Write([]byte{1, 0x80, 0, 0, wire.KindHello})
		fixture.CheckError(t, err)
		synctest.Wait()
		chargedBytes := n.transportBudget.getUsage(1).Bytes
		fixture.CheckError(t, writer.Close())
		synctest.Wait()
		if remainingBytes := n.transportBudget.getUsage(1).Bytes; chargedBytes != 0x8000 || remainingBytes != 0 {
			t.Fatalf("usage=%d bytes during the frame and %d after it, expected 32768 and 0", chargedBytes, remainingBytes)
		}
	})
}
