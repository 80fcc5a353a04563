package p2p

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The limits of GOSSIP-6 on RPCs.
const (
	maxRPCFields = 8192
	// decodedFieldBytes is above the size of the largest decoded field, a pb.Message.
	decodedFieldBytes = 256
	// maxMemberRPCBytes bounds one member's RPCs from their length prefix until gossipsub handles them.
	maxMemberRPCBytes = 16 << 20
	// rpcReadTimeout frees the share of a peer that has stopped within an RPC. It is gossipsub's own write timeout.
	rpcReadTimeout = 30 * time.Second
)

// rpcGate is the host that gossipsub sees. Its streams deliver only the RPCs of authenticated peers that are
// within the limits of GOSSIP-6, because gossipsub decodes and queues an RPC before any of its hooks runs.
type rpcGate struct {
	host.Host
	peers       *Network
	memberBytes [types.MaxMembers]*semaphore.Weighted

	mutex sync.Mutex
	// unhandled has each peer's RPCs that gossipsub has got, in order.
	unhandled map[peer.ID][]*rpcReservation
}

type rpcReservation struct {
	member    uint64
	byteCount int64
}

func newRPCGate(n *Network) *rpcGate {
	gate := &rpcGate{Host: n.host, peers: n, unhandled: map[peer.ID][]*rpcReservation{}}
	for member := range gate.memberBytes {
		gate.memberBytes[member] = semaphore.NewWeighted(maxMemberRPCBytes)
	}
	return gate
}

func (g *rpcGate) SetStreamHandler(name protocol.ID, handle network.StreamHandler) {
	g.Host.SetStreamHandler(name, func(stream network.Stream) {
		ctx, cancel := context.WithCancel(g.peers.ctx)
		reader := &rpcReader{Stream: stream, gate: g, sender: g.peers.attachConnection(stream.Conn()),
			ctx: ctx, cancel: cancel, input: bufio.NewReaderSize(stream, 512)}
		defer func() { _ = reader.Reset() }()
		// gossipsub queues an event for each stream, so it learns of none before the authentication.
		if _, err := reader.waitForMember(); err != nil {
			return
		}
		handle(reader)
		if reader.delivered != nil { // gossipsub could not decode it.
			g.releaseRPC(reader.sender.id, reader.delivered)
		}
	})
}

// releaseRPC frees the share of one of a peer's RPCs, or of its oldest if reserved is nil.
func (g *rpcGate) releaseRPC(id peer.ID, reserved *rpcReservation) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	queue := g.unhandled[id]
	index := slices.IndexFunc(queue, func(queued *rpcReservation) bool { return reserved == nil || queued == reserved })
	if index < 0 {
		return
	}
	g.memberBytes[queue[index].member].Release(queue[index].byteCount)
	g.unhandled[id] = slices.Delete(queue, index, index+1)
	if len(queue) == 1 {
		delete(g.unhandled, id)
	}
}

// rpcReader is a peer's gossip stream. Reset may be called during Read, and ends its waits.
type rpcReader struct {
	network.Stream
	gate *rpcGate
	// sender is nil if the connection has closed.
	sender *remote
	ctx    context.Context
	cancel context.CancelFunc
	input  *bufio.Reader
	// output is the rest of the current RPC. delivered is its share, until gossipsub reads on and so has queued it.
	output    bytes.Reader
	delivered *rpcReservation
}

func (r *rpcReader) Reset() error {
	r.cancel()
	return r.Stream.Reset()
}

func (r *rpcReader) Read(buffer []byte) (int, error) {
	for r.output.Len() == 0 {
		r.delivered = nil
		r.output.Reset(nil)
		if err := r.readRPC(); err != nil {
			return 0, err
		}
	}
	return r.output.Read(buffer)
}

// waitForMember returns once the sender is authenticated (NET-SESSION-3).
func (r *rpcReader) waitForMember() (member uint64, err error) {
	for r.sender != nil {
		changed := r.sender.stateChanged.SubscribeOnce()
		unlock := r.gate.peers.lock()
		state, member := r.sender.state, r.sender.member
		unlock()
		if state == sessionAuthenticated {
			return member, nil
		} else if state == sessionClosing {
			break
		}
		select {
		case <-changed:
		case <-r.ctx.Done():
			return 0, r.ctx.Err()
		}
	}
	return 0, errors.New("the peer has disconnected")
}

// reserveRPC waits for the member's share. It charges the encoded and the decoded RPC, with as many fields as can fit.
func (r *rpcReader) reserveRPC(length int) (*rpcReservation, error) {
	member, err := r.waitForMember()
	if err != nil {
		return nil, err
	}
	reserved := &rpcReservation{member, int64(2*length + min(length/2, maxRPCFields)*decodedFieldBytes)}
	if r.gate.memberBytes[member].TryAcquire(reserved.byteCount) {
		return reserved, nil
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	go func() {
		select {
		case <-r.sender.closing:
			cancel()
		case <-ctx.Done():
		}
	}()
	return reserved, r.gate.memberBytes[member].Acquire(ctx, reserved.byteCount)
}

// readRPC sets output to the next RPC with its prefix, or leaves it empty if that RPC is dropped.
func (r *rpcReader) readRPC() error {
	length, err := binary.ReadUvarint(r.input)
	if err != nil || length == 0 {
		return err
	}
	if length > maxMessageBytes {
		return fmt.Errorf("GOSSIP-2: rpc_length=%d, expected at most %d", length, maxMessageBytes)
	}
	reserved, err := r.reserveRPC(int(length))
	if err != nil {
		return err
	}
	prefix := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+length), length)
	frame, fieldCount := prefix[:len(prefix)+int(length)], 0
	_ = r.SetReadDeadline(time.Now().Add(rpcReadTimeout))
	_, err = io.ReadFull(r.input, frame[len(prefix):])
	_ = r.SetReadDeadline(time.Time{})
	if err == nil {
		fieldCount, err = countFields(frame[len(prefix):], (*pb.RPC)(nil).ProtoReflect().Descriptor(), maxRPCFields)
	}
	if err != nil || fieldCount > maxRPCFields {
		r.gate.memberBytes[reserved.member].Release(reserved.byteCount)
		return err
	}
	r.output.Reset(frame)
	r.delivered = reserved
	r.gate.mutex.Lock()
	defer r.gate.mutex.Unlock()
	r.gate.unhandled[r.sender.id] = append(r.gate.unhandled[r.sender.id], reserved)
	return nil
}

// countFields counts the protobuf fields of a message at every depth, and stops past limit.
func countFields(encoded []byte, schema protoreflect.MessageDescriptor, limit int) (fieldCount int, err error) {
	for len(encoded) > 0 && fieldCount <= limit {
		number, wireType, tagLength := protowire.ConsumeTag(encoded)
		if tagLength < 0 || wireType == protowire.StartGroupType {
			return 0, errors.New("the RPC has an invalid tag or a group")
		}
		valueLength := protowire.ConsumeFieldValue(number, wireType, encoded[tagLength:])
		if valueLength < 0 {
			return 0, protowire.ParseError(valueLength)
		}
		fieldCount++
		if field := schema.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			nested, _ := protowire.ConsumeBytes(encoded[tagLength:])
			nestedCount, err := countFields(nested, field.Message(), limit-fieldCount)
			if err != nil {
				return 0, err
			}
			fieldCount += nestedCount
		}
		encoded = encoded[tagLength+valueLength:]
	}
	return fieldCount, nil
}
