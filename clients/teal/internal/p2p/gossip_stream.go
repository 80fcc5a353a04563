package p2p

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pubsubpb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// The limits of GOSSIP-6 on RPCs. Those of one member's peers wait for the last two.
const (
	// A decoded field takes up to 200 bytes.
	maxRPCFields          = 8192
	maxRPCFieldsPerSecond = 4 * maxRPCFields
	maxUnhandledRPCBytes  = 4 * maxGossipMessageBytes
)

// maxGossipStreamsPerPeer leaves room for replaced streams, whose handlers wait for each other in gossipsub.
const maxGossipStreamsPerPeer = 2 * maxConnectionsPerPeer

// rpcReadTimeout is how long a peer may send no byte of an RPC that it has begun, which holds its member's unhandledBytes.
const rpcReadTimeout = 10 * time.Second

// rpcLimits bounds the RPCs that one member's peers make gossipsub decode.
type rpcLimits struct {
	unhandledBytes *semaphore.Weighted
	fields         *rate.Limiter
	// decoder is held from the decoding of an RPC until gossipsub takes it from the queue that all peers share.
	decoder *semaphore.Weighted
}

// waitForRPCLimits returns the limits of a peer's member once the peer is authenticated (NET-SESSION-3).
func (h *Host) waitForRPCLimits(ctx context.Context, current *peer) (*rpcLimits, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for current.state != peerAuthenticated && ctx.Err() == nil {
		stateChanged := current.stateChanged
		h.mutex.Unlock()
		select {
		case <-stateChanged:
		case <-ctx.Done():
		}
		h.mutex.Lock()
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	member := current.getMember()
	if h.rpcLimits[member] == nil {
		h.rpcLimits[member] = &rpcLimits{
			unhandledBytes: semaphore.NewWeighted(maxUnhandledRPCBytes), fields: rate.NewLimiter(maxRPCFieldsPerSecond, maxRPCFieldsPerSecond),
			decoder: semaphore.NewWeighted(1),
		}
	}
	return h.rpcLimits[member], nil
}

// gossipHost is what gossipsub sees of the host: only authenticated peers, and only RPCs within rpcLimits.
type gossipHost struct {
	host.Host
	port *Host
}

func (g gossipHost) SetStreamHandler(id protocol.ID, handle network.StreamHandler) {
	g.Host.SetStreamHandler(id, func(stream network.Stream) {
		defer func() { _ = stream.Reset() }()
		current := g.port.attachConnection(stream.Conn())
		if current == nil {
			return
		}
		streamCount := current.gossipStreamCount.Add(1)
		defer current.gossipStreamCount.Add(-1)
		if streamCount > maxGossipStreamsPerPeer {
			return
		}
		ctx, cancel := context.WithCancel(current.ctx)
		defer cancel()
		if _, err := g.port.waitForRPCLimits(ctx, current); err != nil {
			return
		}
		reader := &rpcStream{Stream: stream, port: g.port, peer: current, ctx: ctx, cancel: cancel}
		defer reader.releaseRPC()
		handle(reader)
	})
}

// NewStream never dials. Gossipsub is configured with one protocol.
func (g gossipHost) NewStream(ctx context.Context, id libp2ppeer.ID, protocols ...protocol.ID) (network.Stream, error) {
	return g.port.openPeerStream(ctx, id, protocols[0])
}

// startGossipWith makes gossipsub open its stream to a peer. It waits for the event with which identify would end.
func (h *Host) startGossipWith(id libp2ppeer.ID) {
	// Emit fails only after the emitter's Close.
	_ = h.gossip.peerEmitter.Emit(event.EvtPeerIdentificationCompleted{Peer: id, Protocols: []protocol.ID{pubsub.GossipSubID_v12}})
}

// rpcStream reads and checks each whole RPC before gossipsub sees its first byte. One goroutine reads it.
type rpcStream struct {
	network.Stream
	port   *Host
	peer   *peer
	ctx    context.Context
	cancel context.CancelFunc

	// unread is the rest of the current RPC, which holds heldBytes and the decoder of heldLimits.
	unread     bytes.Reader
	heldLimits *rpcLimits
	heldBytes  int64
}

// Reset also ends a wait for the limits. Gossipsub calls it when the peer opens another stream.
func (s *rpcStream) Reset() error {
	s.cancel()
	return s.Stream.Reset()
}

func (s *rpcStream) Read(buffer []byte) (int, error) {
	for s.unread.Len() == 0 {
		if s.heldLimits != nil { // Gossipsub reads on only once it has queued the previous RPC.
			select {
			case <-s.peer.inspectedRPCs:
			case <-s.ctx.Done():
			}
			s.releaseRPC()
		}
		if err := s.readRPC(); err != nil {
			s.cancel() // Gossipsub repeats a failed read, which must not continue within an RPC.
			return 0, err
		}
	}
	return s.unread.Read(buffer)
}

// ReadByte reads from the peer, for the length prefix.
func (s *rpcStream) ReadByte() (byte, error) {
	var buffer [1]byte
	_, err := io.ReadFull(s.Stream, buffer[:])
	return buffer[0], err
}

func (s *rpcStream) releaseRPC() {
	if s.heldLimits != nil {
		s.heldLimits.unhandledBytes.Release(s.heldBytes)
		s.heldLimits.decoder.Release(1)
	}
	s.heldLimits = nil
	s.unread.Reset(nil)
}

// readRPC fills unread, unless the RPC is empty or is dropped.
func (s *rpcStream) readRPC() error {
	if err := s.ctx.Err(); err != nil {
		return err
	}
	size, err := binary.ReadUvarint(s)
	if err != nil {
		return err
	}
	if size > maxGossipMessageBytes {
		return fmt.Errorf("an RPC has size=%d, expected at most %d (GOSSIP-2)", size, maxGossipMessageBytes)
	}
	limits, err := s.port.waitForRPCLimits(s.ctx, s.peer)
	if err == nil {
		err = limits.unhandledBytes.Acquire(s.ctx, int64(size))
	}
	if err != nil {
		return err
	}
	encoded := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+size), size)
	rpc, hasDecoder := encoded[len(encoded):][:size], false
	if err = s.readPayload(rpc); err == nil {
		hasDecoder, err = limits.acquireDecoder(s.ctx, rpc)
	}
	if !hasDecoder {
		limits.unhandledBytes.Release(int64(size))
		return err
	}
	s.heldLimits, s.heldBytes = limits, int64(size)
	s.unread.Reset(encoded[:len(encoded)+len(rpc)])
	return nil
}

// readPayload fills rpc. After rpcReadTimeout it closes the connection, because gossipsub replaces a reset stream
// only a few times, and the peer would then stay connected without gossip.
func (s *rpcStream) readPayload(rpc []byte) error {
	defer func() { _ = s.SetReadDeadline(time.Time{}) }()
	err := wire.ReadPayload(idleTimeoutReader{s.Stream}, rpc)
	if os.IsTimeout(err) {
		s.port.Logger.Debug("a peer stopped within a gossip RPC", "peer", fmt.Sprintf("%#x", s.peer.key), "timeout", rpcReadTimeout)
		_ = s.Conn().Close()
	}
	return err
}

// idleTimeoutReader gives each read rpcReadTimeout.
type idleTimeoutReader struct{ stream network.Stream }

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	_ = r.stream.SetReadDeadline(time.Now().Add(rpcReadTimeout))
	return r.stream.Read(buffer)
}

// acquireDecoder waits until the encoded rpc may be decoded. It returns false for one that is empty or has too many fields.
func (l *rpcLimits) acquireDecoder(ctx context.Context, rpc []byte) (hasDecoder bool, err error) {
	fieldCount := countFields(rpc, new(pubsubpb.RPC).ProtoReflect().Descriptor(), maxRPCFields)
	if err := l.fields.WaitN(ctx, 1+fieldCount); err != nil || len(rpc) == 0 || fieldCount > maxRPCFields {
		return false, err
	}
	err = l.decoder.Acquire(ctx, 1)
	return err == nil, err
}

// countFields returns the number of fields at every depth of an encoded message, or limit+1 if there are more than
// limit. It stops at a malformed field, as the decoder does.
func countFields(encoded []byte, schema protoreflect.MessageDescriptor, limit int) (count int) {
	for len(encoded) > 0 && count <= limit {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break
		}
		count++
		if field := schema.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tagSize:])
			count += countFields(value, field.Message(), limit-count)
		}
		encoded = encoded[size:]
	}
	return count
}
