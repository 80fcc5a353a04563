package p2p

import (
	"context"
	"encoding/binary"
	"maps"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-yamux/v5"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// maxOwnerBufferBytes bounds the streams and unread bytes of one member, and of all unverified peers.
	maxOwnerBufferBytes = 32 << 20
	// maxUnauthenticatedBufferBytes is for all other connections. It has room for five streams on each of maxPendingPeers.
	maxUnauthenticatedBufferBytes = 48 << 20
	// The owners are compared with their limit after each bufferCheckBytes.
	bufferCheckBytes = 1 << 20
	// streamBytes is charged for a stream and its goroutine, and frameOverheadBytes for each buffered frame.
	streamBytes        = 8 << 10
	frameOverheadBytes = 64
	// The owners that are no member.
	unverifiedOwner, unauthenticatedOwner = types.MaxMembers, types.MaxMembers + 1
)

// The layout of a yamux frame's header.
const (
	yamuxHeaderBytes = 12
	yamuxTypeData    = 0
	yamuxTypeWindow  = 1
	yamuxFlagSYN     = 1
)

// bufferBudget limits what yamux holds for streams that nobody reads (NET-TRANSPORT-3). Windows cannot: they must be large,
// and a member's nodes have hundreds of streams. Past an owner's limit, its largest connection is closed. It is safe for concurrent use.
type bufferBudget struct {
	peers                      *Network
	totalBytes, uncheckedBytes atomic.Int64

	// mutex is taken before the network's lock and that of a connection.
	mutex       sync.Mutex
	connections map[*meteredConnection]bool
}

func newBufferBudget(peers *Network) *bufferBudget {
	return &bufferBudget{peers: peers, connections: map[*meteredConnection]bool{}}
}

func (b *bufferBudget) meterConnection(connection net.Conn, id peer.ID, isInbound bool) *meteredConnection {
	metered := &meteredConnection{Conn: connection, budget: b, id: id, isPending: isInbound, streams: map[uint32]*streamUsage{}}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.connections[metered] = true
	return metered
}

func (n *Network) getBufferOwner(id peer.ID) uint64 {
	defer n.lock()()
	switch current := n.peers[id]; {
	case current != nil && current.member < types.MaxMembers:
		return current.member
	case current != nil && (current.state == sessionUnverified || current.state == sessionProbed):
		return unverifiedOwner
	}
	return unauthenticatedOwner
}

// enforceLimits is cheap unless all owners together are above the limit of one.
func (b *bufferBudget) enforceLimits() {
	if b.totalBytes.Load() <= maxOwnerBufferBytes || b.uncheckedBytes.Load() < bufferCheckBytes {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.uncheckedBytes.Swap(0) < bufferCheckBytes {
		return
	}
	sizes, ownerBytes := map[*meteredConnection]int{}, map[uint64]int{}
	for connection := range b.connections {
		sizes[connection] = connection.getChargedBytes()
	}
	for _, connection := range slices.SortedFunc(maps.Keys(sizes), func(left, right *meteredConnection) int { return sizes[left] - sizes[right] }) {
		owner := b.peers.getBufferOwner(connection.id)
		ownerBytes[owner] += sizes[connection]
		limitBytes := maxOwnerBufferBytes
		if owner == unauthenticatedOwner {
			limitBytes = maxUnauthenticatedBufferBytes
		}
		if ownerBytes[owner] > limitBytes {
			connection.releaseAll()
			go connection.Close()
		}
	}
}

// streamUsage has the bytes that yamux has received for a stream and that have not been read, and their charge.
type streamUsage struct{ unreadBytes, bufferBytes int }

// meteredConnection follows the frames that yamux reads, since yamux does not report its buffers.
type meteredConnection struct {
	net.Conn
	budget *bufferBudget
	id     peer.ID

	mutex sync.Mutex
	// streams is nil once the connection is closed. A stream counts until this node closes it, because its handler holds its buffer.
	streams      map[uint32]*streamUsage
	chargedBytes int
	// pendingBytes have arrived before authentication. They stay charged until then, because their readers may hold them.
	pendingBytes int

	// These belong to the reading goroutine.
	isPending    bool
	header       []byte
	payloadBytes int
}

func (c *meteredConnection) lock() (unlock func()) {
	c.mutex.Lock()
	return c.mutex.Unlock
}

func (c *meteredConnection) addCharge(byteCount int) {
	c.chargedBytes += byteCount
	c.budget.totalBytes.Add(int64(byteCount))
	c.budget.uncheckedBytes.Add(int64(max(byteCount, 0)))
}

func (c *meteredConnection) getChargedBytes() int {
	defer c.lock()()
	return c.chargedBytes
}

func (c *meteredConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.isPending = c.isPending && !c.budget.peers.hasAuthenticated(c.id)
	if !c.chargeFrames(buffer[:count]) {
		return 0, net.ErrClosed
	}
	c.budget.enforceLimits()
	return count, err
}

func (c *meteredConnection) chargeFrames(data []byte) (isOpen bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.streams == nil {
		return false
	}
	if c.isPending {
		c.pendingBytes += len(data)
		c.addCharge(len(data))
	} else if c.pendingBytes > 0 {
		c.addCharge(-c.pendingBytes)
		c.pendingBytes = 0
	}
	for len(data) > 0 {
		skippedCount := min(c.payloadBytes, len(data))
		headerEnd := min(skippedCount+yamuxHeaderBytes-len(c.header), len(data))
		c.payloadBytes, c.header, data = c.payloadBytes-skippedCount, append(c.header, data[skippedCount:headerEnd]...), data[headerEnd:]
		if len(c.header) == yamuxHeaderBytes {
			c.chargeHeader(c.header)
			c.header = c.header[:0]
		}
	}
	return true
}

// chargeHeader charges a whole payload, which yamux allocates at once.
func (c *meteredConnection) chargeHeader(header []byte) {
	frameType, flags, streamID := header[1], binary.BigEndian.Uint16(header[2:]), binary.BigEndian.Uint32(header[4:])
	if frameType <= yamuxTypeWindow && flags&yamuxFlagSYN != 0 {
		c.addStream(streamID)
	}
	if frameType != yamuxTypeData {
		return
	}
	c.payloadBytes = int(binary.BigEndian.Uint32(header[8:]))
	if usage := c.streams[streamID]; usage != nil && c.payloadBytes > 0 {
		usage.unreadBytes += c.payloadBytes
		usage.bufferBytes += c.payloadBytes + frameOverheadBytes
		c.addCharge(c.payloadBytes + frameOverheadBytes)
	}
}

// addStream needs the lock. The charge of a reused streamID's earlier stream is never released.
func (c *meteredConnection) addStream(streamID uint32) {
	if c.streams != nil {
		c.streams[streamID] = new(streamUsage)
		c.addCharge(streamBytes)
	}
}

func (c *meteredConnection) releaseBytes(streamID uint32, readCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if usage := c.streams[streamID]; usage != nil && usage.unreadBytes > 0 {
		readCount = min(readCount, usage.unreadBytes)
		releasedBytes := usage.bufferBytes * readCount / usage.unreadBytes
		usage.unreadBytes, usage.bufferBytes = usage.unreadBytes-readCount, usage.bufferBytes-releasedBytes
		c.addCharge(-releasedBytes)
	}
}

func (c *meteredConnection) releaseStream(streamID uint32) {
	defer c.lock()()
	if usage := c.streams[streamID]; usage != nil {
		delete(c.streams, streamID)
		c.addCharge(-usage.bufferBytes - streamBytes)
	}
}

func (c *meteredConnection) releaseAll() {
	defer c.lock()()
	c.streams = nil
	c.addCharge(-c.chargedBytes)
}

func (c *meteredConnection) Close() error {
	c.releaseAll()
	c.budget.mutex.Lock()
	delete(c.budget.connections, c)
	c.budget.mutex.Unlock()
	return c.Conn.Close()
}

// meteredSession tells its connection what the streams' readers have taken.
type meteredSession struct {
	network.MuxedConn
	connection *meteredConnection
}

// getStreamID undoes the conversion with which libp2p's adapter hides yamux's stream.
func getStreamID(stream network.MuxedStream) uint32 {
	return reflect.ValueOf(stream).Convert(reflect.TypeFor[*yamux.Stream]()).Interface().(*yamux.Stream).StreamID()
}

func (s meteredSession) OpenStream(ctx context.Context) (network.MuxedStream, error) {
	stream, err := s.MuxedConn.OpenStream(ctx)
	if err != nil {
		return nil, err
	}
	metered := &meteredStream{stream, s.connection, getStreamID(stream)}
	defer s.connection.lock()()
	s.connection.addStream(metered.id)
	return metered, nil
}

func (s meteredSession) AcceptStream() (network.MuxedStream, error) {
	stream, err := s.MuxedConn.AcceptStream()
	if err != nil {
		return nil, err
	}
	return &meteredStream{stream, s.connection, getStreamID(stream)}, nil
}

type meteredStream struct {
	network.MuxedStream
	connection *meteredConnection
	id         uint32
}

func (s *meteredStream) Read(buffer []byte) (int, error) {
	count, err := s.MuxedStream.Read(buffer)
	s.connection.releaseBytes(s.id, count)
	return count, err
}

func (s *meteredStream) Close() error {
	defer s.connection.releaseStream(s.id)
	return s.MuxedStream.Close()
}

func (s *meteredStream) Reset() error { return s.ResetWithError(0) }

func (s *meteredStream) ResetWithError(code network.StreamErrorCode) error {
	defer s.connection.releaseStream(s.id)
	return s.MuxedStream.ResetWithError(code)
}
