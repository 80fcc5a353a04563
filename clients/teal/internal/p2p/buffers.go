package p2p

import (
	"io"
	"math/bits"
	"net/netip"
	"sync"

	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
)

const (
	// maxMemberBufferBytes is above the responses that a syncing node has open to one member at once: 7 MiB of chunks, or a
	// window for each of a fetch, a slow fetch and the backfill.
	maxMemberBufferBytes          = 32 << 20
	maxUnauthenticatedBufferBytes = 32 << 20
	// streamOverheadBytes is charged for a stream and its goroutine, and frameOverheadBytes for each buffered frame.
	streamOverheadBytes = 12 << 10
	frameOverheadBytes  = 64
)

// bufferLimits bounds the streams and the unread bytes in yamux, for each member and for all other peers together. A
// window bounds only one stream, and a peer can fill that of every stream which the node is not reading. It is safe
// for concurrent use.
type bufferLimits struct {
	mutex           sync.Mutex
	accounts        map[libp2ppeer.ID]map[*bufferAccount]struct{}
	members         map[uint64]*bufferGroup
	unauthenticated bufferGroup
}

// bufferGroup is the connections that share a limit.
type bufferGroup struct{ limitBytes, chargedBytes int }

// bufferAccount is the charge of one connection. bufferLimits.mutex guards its mutable fields.
type bufferAccount struct {
	limits *bufferLimits
	peerID libp2ppeer.ID
	source netip.Prefix
	socket io.Closer

	// group and streams are nil once the account is closed.
	group        *bufferGroup
	streams      map[uint32]streamCharge
	chargedBytes int
}

// streamCharge is a stream's unread data, and the memory that it takes.
type streamCharge struct{ unreadBytes, chargedBytes int }

func newBufferLimits() *bufferLimits {
	return &bufferLimits{
		accounts: map[libp2ppeer.ID]map[*bufferAccount]struct{}{}, members: map[uint64]*bufferGroup{},
		unauthenticated: bufferGroup{limitBytes: maxUnauthenticatedBufferBytes},
	}
}

// openAccount adds an unauthenticated connection. socket is closed if the connection is evicted.
func (l *bufferLimits) openAccount(id libp2ppeer.ID, source netip.Prefix, socket io.Closer) *bufferAccount {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	account := &bufferAccount{limits: l, peerID: id, source: source, socket: socket, group: &l.unauthenticated, streams: map[uint32]streamCharge{}}
	if l.accounts[id] == nil {
		l.accounts[id] = map[*bufferAccount]struct{}{}
	}
	l.accounts[id][account] = struct{}{}
	return account
}

// assignMember moves the open connections of an authenticated peer to its member's group.
func (l *bufferLimits) assignMember(id libp2ppeer.ID, member uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.members[member] == nil {
		l.members[member] = &bufferGroup{limitBytes: maxMemberBufferBytes}
	}
	for account := range l.accounts[id] {
		account.group.chargedBytes -= account.chargedBytes
		account.group = l.members[member]
		account.group.chargedBytes += account.chargedBytes
	}
	l.evictExcess(l.members[member])
}

// evictExcess closes the largest connection of the source that has the most, until group is within its limit.
func (l *bufferLimits) evictExcess(group *bufferGroup) {
	for group.chargedBytes > group.limitBytes {
		sourceBytes, largest := map[netip.Prefix]int{}, map[netip.Prefix]*bufferAccount{}
		var largestSource netip.Prefix
		for _, accounts := range l.accounts {
			for account := range accounts {
				if account.group != group {
					continue
				}
				sourceBytes[account.source] += account.chargedBytes
				if other := largest[account.source]; other == nil || account.chargedBytes > other.chargedBytes {
					largest[account.source] = account
				}
				if sourceBytes[account.source] > sourceBytes[largestSource] {
					largestSource = account.source
				}
			}
		}
		evicted := largest[largestSource]
		evicted.closeLocked()
		go func() { _ = evicted.socket.Close() }()
	}
}

func (a *bufferAccount) addCharge(size int) {
	a.chargedBytes += size
	a.group.chargedBytes += size
	a.limits.evictExcess(a.group)
}

func (a *bufferAccount) openStream(id uint32) {
	a.limits.mutex.Lock()
	defer a.limits.mutex.Unlock()
	if _, isOpen := a.streams[id]; !isOpen && a.group != nil {
		a.streams[id] = streamCharge{}
		a.addCharge(streamOverheadBytes)
	}
}

// chargeFrame counts size bytes of data before yamux allocates their buffer, which it rounds up to a power of two. It
// reports whether the account is still open.
func (a *bufferAccount) chargeFrame(id uint32, size int) bool {
	a.limits.mutex.Lock()
	defer a.limits.mutex.Unlock()
	if stream, isOpen := a.streams[id]; isOpen && size > 0 {
		charge := 1<<bits.Len(uint(size-1)) + frameOverheadBytes
		a.streams[id] = streamCharge{stream.unreadBytes + size, stream.chargedBytes + charge}
		a.addCharge(charge)
	}
	return a.group != nil
}

// releaseBytes refunds the share of a stream's charge that size bytes have.
func (a *bufferAccount) releaseBytes(id uint32, size int) {
	a.limits.mutex.Lock()
	defer a.limits.mutex.Unlock()
	if stream := a.streams[id]; stream.unreadBytes > 0 {
		size = min(size, stream.unreadBytes)
		refund := stream.chargedBytes * size / stream.unreadBytes
		a.streams[id] = streamCharge{stream.unreadBytes - size, stream.chargedBytes - refund}
		a.addCharge(-refund)
	}
}

func (a *bufferAccount) closeStream(id uint32) {
	a.limits.mutex.Lock()
	defer a.limits.mutex.Unlock()
	if stream, isOpen := a.streams[id]; isOpen {
		delete(a.streams, id)
		a.addCharge(-stream.chargedBytes - streamOverheadBytes)
	}
}

func (a *bufferAccount) close() {
	a.limits.mutex.Lock()
	defer a.limits.mutex.Unlock()
	a.closeLocked()
}

func (a *bufferAccount) closeLocked() {
	if a.group == nil {
		return
	}
	a.group.chargedBytes -= a.chargedBytes
	a.group, a.streams = nil, nil
	delete(a.limits.accounts[a.peerID], a)
	if len(a.limits.accounts[a.peerID]) == 0 {
		delete(a.limits.accounts, a.peerID)
	}
}
