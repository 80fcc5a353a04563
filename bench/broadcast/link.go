package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
)

const (
	siteCount = 3
	// byteDuration is the serialization time of one byte at 1 Gbit/s.
	byteDuration = 8 * time.Nanosecond
	// burstDuration is how far a link may run ahead of its rate, which saves a timer for each record.
	burstDuration = 2 * time.Millisecond
	// A segment header has the departure time (8 bytes), the length (4) and the sender's site (1).
	segmentHeaderBytes = 13
)

func getOneWayDelay(firstSite, secondSite int) time.Duration {
	if firstSite == secondSite {
		return 0
	}
	return 40 * time.Millisecond
}

// rateLimiter is one direction of a node's link, which all its connections share.
type rateLimiter struct {
	mutex  sync.Mutex
	idleAt time.Time
}

// transmit waits for the link, and returns the time at which byteCount bytes have passed it.
func (r *rateLimiter) transmit(byteCount int) time.Time {
	r.mutex.Lock()
	if now := time.Now(); r.idleAt.Before(now) {
		r.idleAt = now
	}
	r.idleAt = r.idleAt.Add(time.Duration(byteCount) * byteDuration)
	end := r.idleAt
	r.mutex.Unlock()
	if wait := time.Until(end); wait > burstDuration {
		time.Sleep(wait - burstDuration/2)
	}
	return end
}

// shapedTransport adds delay and rate limits below TLS, so that yamux's flow control sees them.
type shapedTransport struct {
	sec.SecureTransport
	site            int
	egress, ingress rateLimiter
}

func (t *shapedTransport) SecureInbound(ctx context.Context, conn net.Conn, id peer.ID) (sec.SecureConn, error) {
	return t.SecureTransport.SecureInbound(ctx, t.wrapConn(conn), id)
}

func (t *shapedTransport) SecureOutbound(ctx context.Context, conn net.Conn, id peer.ID) (sec.SecureConn, error) {
	return t.SecureTransport.SecureOutbound(ctx, t.wrapConn(conn), id)
}

func (t *shapedTransport) wrapConn(conn net.Conn) net.Conn {
	return &shapedConn{Conn: conn, transport: t, reader: bufio.NewReader(conn)}
}

// shapedConn stamps each write with its departure time, and delays the read until its arrival time.
// The bytes in flight wait in the kernel's socket buffers.
type shapedConn struct {
	net.Conn
	transport      *shapedTransport
	reader         *bufio.Reader
	remainingBytes int
}

func (c *shapedConn) Write(data []byte) (int, error) {
	header := make([]byte, segmentHeaderBytes)
	binary.LittleEndian.PutUint64(header, uint64(c.transport.egress.transmit(len(data)).UnixNano()))
	binary.LittleEndian.PutUint32(header[8:], uint32(len(data)))
	header[12] = byte(c.transport.site)
	if _, err := (&net.Buffers{header, data}).WriteTo(c.Conn); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *shapedConn) Read(buffer []byte) (int, error) {
	for c.remainingBytes == 0 {
		var header [segmentHeaderBytes]byte
		if _, err := io.ReadFull(c.reader, header[:]); err != nil {
			return 0, err
		}
		departure := time.Unix(0, int64(binary.LittleEndian.Uint64(header[:])))
		c.remainingBytes = int(binary.LittleEndian.Uint32(header[8:]))
		time.Sleep(time.Until(departure.Add(getOneWayDelay(int(header[12]), c.transport.site))))
		c.transport.ingress.transmit(c.remainingBytes)
	}
	count, err := c.reader.Read(buffer[:min(len(buffer), c.remainingBytes)])
	c.remainingBytes -= count
	return count, err
}
