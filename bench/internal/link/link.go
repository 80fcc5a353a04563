// Package link relays TCP connections on loopback over one emulated link, with a bandwidth
// and a round-trip time. It has no packet loss and no TCP slow start.
package link

import (
	"context"
	"net"
	"sync"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

const (
	segmentBytes = 16 << 10
	// maxQueueDelay is how far a connection reads ahead of the link. It absorbs the timers' inaccuracy.
	maxQueueDelay = 5 * time.Millisecond
	// maxSegmentsInFlight is above the bandwidth-delay product of 1 Gbit/s and 500 ms.
	maxSegmentsInFlight = 4096
)

// Link is shared by all its connections. Each direction has the whole bandwidth.
type Link struct {
	BytesPerSecond float64
	RoundTrip      time.Duration

	upload, download direction
}

type direction struct {
	mutex     sync.Mutex
	idleAt    time.Time
	byteCount int64
}

// reserveBytes returns when the link will have transmitted byteCount more bytes.
func (d *direction) reserveBytes(now time.Time, byteCount int, bytesPerSecond float64) time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.byteCount += int64(byteCount)
	d.idleAt = now.Add(max(d.idleAt.Sub(now), 0) + time.Duration(float64(byteCount)/bytesPerSecond*float64(time.Second)))
	return d.idleAt
}

// GetDownloadedBytes returns what the targets have sent.
func (l *Link) GetDownloadedBytes() int64 {
	l.download.mutex.Lock()
	defer l.download.mutex.Unlock()
	return l.download.byteCount
}

// StartRelay returns a loopback address whose connections reach targetAddress over the link, until ctx ends.
func (l *Link) StartRelay(ctx context.Context, targetAddress string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for dialer, err := listener.Accept(); err == nil; dialer, err = listener.Accept() {
			go l.relayConnection(ctx, dialer, targetAddress)
		}
	}()
	return listener.Addr().String(), nil
}

func (l *Link) relayConnection(ctx context.Context, dialer net.Conn, targetAddress string) {
	defer dialer.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_ = sdk.Sleep(ctx, l.RoundTrip) // The TCP handshake. DialContext tests ctx.
	target, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	defer target.Close()
	go func() { defer cancel(); l.copySegments(ctx, target, dialer, &l.upload) }()
	go func() { defer cancel(); l.copySegments(ctx, dialer, target, &l.download) }()
	<-ctx.Done()
}

func (l *Link) copySegments(ctx context.Context, destination, source net.Conn, shared *direction) {
	type segment struct {
		data      []byte
		arrivesAt time.Time
	}
	segments := make(chan segment, maxSegmentsInFlight)
	go func() {
		defer close(segments)
		for ctx.Err() == nil {
			data := make([]byte, segmentBytes)
			byteCount, err := source.Read(data)
			if err != nil {
				return
			}
			sentAt := shared.reserveBytes(time.Now(), byteCount, l.BytesPerSecond)
			select {
			case segments <- segment{data[:byteCount], sentAt.Add(l.RoundTrip / 2)}:
				time.Sleep(time.Until(sentAt) - maxQueueDelay)
			case <-ctx.Done():
			}
		}
	}()
	for next := range segments {
		time.Sleep(time.Until(next.arrivesAt))
		if _, err := destination.Write(next.data); err != nil {
			return
		}
	}
}
