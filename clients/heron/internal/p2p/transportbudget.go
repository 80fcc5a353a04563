package p2p

import (
	"cmp"
	"io"
	"math/bits"
	"slices"
	"sync"

	"github.com/libp2p/go-libp2p/core/network"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/socket"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// maxAccountBytes exceeds the full windows of the 16 requests of a state's download.
	maxAccountBytes = 80 << 20
	// maxUnauthenticatedBytes holds three streams for each pending connection. Under a flood of closed connections,
	// their garbage makes the resident memory about three times as large (journal/heron-bounded-peers.md).
	maxUnauthenticatedBytes = 40 << 20
	// streamCostBytes covers a stream's structures and its handler's stack, and frameCostBytes a frame's entry in a buffer.
	streamCostBytes = 12 << 10
	frameCostBytes  = 64
)

// A connection's account is its peer's member, or one of these.
const (
	unauthenticatedAccount = types.MaxMembers + iota
	unverifiedAccount
	accountCount
)

// transportBudget limits the memory of yamux's streams for each account (NET-TRANSPORT-3). Past the limit it
// closes the largest connection of the account's largest source. It is safe for concurrent use.
type transportBudget struct {
	mutex        sync.Mutex
	connections  map[types.EdKey][]*connectionUsage
	accountBytes [accountCount]int64
}

// connectionUsage is guarded by its budget's mutex.
type connectionUsage struct {
	budget  *transportBudget
	key     types.EdKey
	source  socket.Source
	closer  io.Closer
	account uint64
	// streams is nil once the connection is released.
	streams       map[uint32]*streamUsage
	costBytes     int64
	acceptedCount int
}

type streamUsage struct {
	id uint32
	// bufferBytes is the memory that holds unreadBytes.
	unreadBytes, bufferBytes int64
	isAccepted               bool
	// stream is nil until it is accepted or opened, and again once it is released.
	stream network.MuxedStream
}

func newTransportBudget() *transportBudget {
	return &transportBudget{connections: map[types.EdKey][]*connectionUsage{}}
}

func (b *transportBudget) addConnection(key types.EdKey, source socket.Source, closer io.Closer) *connectionUsage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	c := &connectionUsage{budget: b, key: key, source: source, closer: closer, account: unauthenticatedAccount, streams: map[uint32]*streamUsage{}}
	b.connections[key] = append(b.connections[key], c)
	return c
}

// setAccount moves the present connections of key to account.
func (b *transportBudget) setAccount(key types.EdKey, account uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, c := range b.connections[key] {
		b.accountBytes[c.account] -= c.costBytes
		b.accountBytes[account] += c.costBytes
		c.account = account
	}
	b.enforceLimit(account)
}

// chargeBuffer charges the latest connection of key for a buffer of its reader, until release is called.
func (b *transportBudget) chargeBuffer(key types.EdKey, byteCount int) (release func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	connections := b.connections[key]
	if len(connections) == 0 {
		return func() {}
	}
	c := connections[len(connections)-1]
	c.addCost(int64(byteCount))
	b.enforceLimit(c.account)
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if c.streams != nil {
			c.addCost(-int64(byteCount))
		}
	}
}

func (b *transportBudget) enforceLimit(account uint64) {
	limitBytes := int64(maxAccountBytes)
	if account == unauthenticatedAccount {
		limitBytes = maxUnauthenticatedBytes
	}
	for b.accountBytes[account] > limitBytes {
		var candidates []*connectionUsage
		sourceBytes := map[socket.Source]int64{}
		for _, connections := range b.connections {
			for _, c := range connections {
				if c.account == account {
					candidates = append(candidates, c)
					sourceBytes[c.source] += c.costBytes
				}
			}
		}
		largest := slices.MaxFunc(candidates, func(x, y *connectionUsage) int {
			return cmp.Or(cmp.Compare(sourceBytes[x.source], sourceBytes[y.source]), cmp.Compare(x.costBytes, y.costBytes))
		})
		b.removeConnection(largest)
		go largest.closer.Close() // TLS writes an alert first.
	}
}

func (b *transportBudget) removeConnection(c *connectionUsage) {
	c.addCost(-c.costBytes)
	for _, entry := range c.streams {
		entry.stream = nil
	}
	c.streams = nil
	b.connections[c.key] = slices.DeleteFunc(b.connections[c.key], func(other *connectionUsage) bool { return other == c })
	if len(b.connections[c.key]) == 0 {
		delete(b.connections, c.key)
	}
}

func (b *transportBudget) getUsage(memberCount int) bounded.Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	usage := bounded.Usage{Name: "peer_streams", LimitBytes: maxAccountBytes*(memberCount+1) + maxUnauthenticatedBytes}
	for _, byteCount := range b.accountBytes {
		usage.Bytes += int(byteCount)
	}
	return usage
}

func (c *connectionUsage) addCost(byteCount int64) {
	c.costBytes += byteCount
	c.budget.accountBytes[c.account] += byteCount
}

func (c *connectionUsage) addStream(id uint32) {
	if c.streams != nil && c.streams[id] == nil {
		c.streams[id] = &streamUsage{id: id}
		c.addCost(streamCostBytes)
	}
}

// chargeFrame reports whether the connection stays open. yamux discards the data of a stream that it does not have.
func (c *connectionUsage) chargeFrame(id uint32, isSYN bool, dataBytes int64) (isOpen bool) {
	c.budget.mutex.Lock()
	defer c.budget.mutex.Unlock()
	if isSYN && c.streams[id] != nil {
		return false
	} else if isSYN {
		c.addStream(id)
	}
	if stream := c.streams[id]; stream != nil && dataBytes > 0 {
		bufferBytes := 1<<bits.Len64(uint64(dataBytes-1)) + int64(frameCostBytes) // The buffer pool has powers of two.
		stream.unreadBytes += dataBytes
		stream.bufferBytes += bufferBytes
		c.addCost(bufferBytes)
	}
	c.budget.enforceLimit(c.account)
	return c.streams != nil
}

// adoptStream gives a stream to its entry. It returns nil if the connection is released. isAdmitted is false then,
// and for a peer's stream past maxStreamsPerConnection.
func (c *connectionUsage) adoptStream(id uint32, stream network.MuxedStream, isInbound bool) (entry *streamUsage, isAdmitted bool) {
	c.budget.mutex.Lock()
	defer c.budget.mutex.Unlock()
	c.addStream(id)
	entry = c.streams[id]
	if entry == nil {
		return nil, false
	}
	entry.stream, entry.isAccepted = stream, isInbound && c.acceptedCount < maxStreamsPerConnection
	if entry.isAccepted {
		c.acceptedCount++
	}
	return entry, entry.isAccepted || !isInbound
}

func (c *connectionUsage) findStream(entry *streamUsage) network.MuxedStream {
	c.budget.mutex.Lock()
	defer c.budget.mutex.Unlock()
	return entry.stream
}

func (c *connectionUsage) releaseBytes(entry *streamUsage, byteCount int64) {
	c.budget.mutex.Lock()
	defer c.budget.mutex.Unlock()
	if entry.stream != nil && entry.unreadBytes > 0 {
		byteCount = min(byteCount, entry.unreadBytes)
		bufferBytes := entry.bufferBytes * byteCount / entry.unreadBytes
		entry.unreadBytes -= byteCount
		entry.bufferBytes -= bufferBytes
		c.addCost(-bufferBytes)
	}
}

func (c *connectionUsage) releaseStream(entry *streamUsage) {
	c.budget.mutex.Lock()
	defer c.budget.mutex.Unlock()
	if entry.stream != nil {
		entry.stream = nil
		delete(c.streams, entry.id)
		c.addCost(-streamCostBytes - entry.bufferBytes)
		if entry.isAccepted {
			c.acceptedCount--
		}
	}
}

func (c *connectionUsage) releaseConnection() {
	c.budget.mutex.Lock()
	defer c.budget.mutex.Unlock()
	c.budget.removeConnection(c)
}
