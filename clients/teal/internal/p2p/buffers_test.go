package p2p

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"reflect"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
	libp2pyamux "github.com/libp2p/go-libp2p/p2p/muxer/yamux"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func TestStreamsOfOneSourceDisplaceOnlyItsOwnConnections(t *testing.T) {
	limits := newBufferLimits()
	openAccount := func(index int, source string, streamCount uint32) *bufferAccount {
		account := limits.openAccount(libp2ppeer.ID(rune(index)), netip.MustParsePrefix(source), io.NopCloser(nil))
		for id := range streamCount {
			account.openStream(id)
		}
		return account
	}
	largest := openAccount(0, "192.0.2.1/32", maxStreamsPerPeer)
	for index := range 1024 {
		openAccount(1+index, "192.0.2.2/32", 8)
	}
	if charged := limits.unauthenticated.chargedBytes; charged > maxUnauthenticatedBufferBytes || largest.group == nil {
		t.Errorf("charged_bytes=%d and is_open=%t for the other source, expected at most %d and true", charged, largest.group != nil, maxUnauthenticatedBufferBytes)
	}
}

func TestChargesEndWithTheirRequestsAndConnections(t *testing.T) {
	server := startHost(t, time.Hour, new(testHandler))
	client := startHost(t, time.Hour, new(testHandler), server)
	for range 4 * maxStreamsPerPeer {
		testchain.Check(t, client.Request(t.Context(), server.ownKey, wire.RequestPeers, nil, func([]byte) error { return nil }))
	}
	getCharge := func(node *Host) int {
		node.buffers.mutex.Lock()
		defer node.buffers.mutex.Unlock()
		return node.buffers.members[0].chargedBytes + node.buffers.unauthenticated.chargedBytes
	}
	testchain.WaitUntil(t, "only the session and gossip streams are charged", func() bool {
		return getCharge(server) == 4*streamOverheadBytes && getCharge(client) == 4*streamOverheadBytes
	})
	testchain.Check(t, client.Close())
	testchain.WaitUntil(t, "nothing is charged", func() bool { return getCharge(server) == 0 })
}

func TestResetStreamIsCollectedWhileItsHandlerStillHasIt(t *testing.T) {
	local, remote := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, remote) }()
	session, err := libp2pyamux.DefaultTransport.NewConn(local, false, nil)
	testchain.Check(t, err)
	defer session.Close()
	inner, err := session.OpenStream(t.Context())
	testchain.Check(t, err)
	var isCollected atomic.Bool
	runtime.AddCleanup((*byte)(reflect.ValueOf(inner).UnsafePointer()), func(struct{}) { isCollected.Store(true) }, struct{}{})
	stream, err := meteredSession{account: newBufferLimits().openAccount("", netip.Prefix{}, local)}.meterStream(inner, nil)
	testchain.Check(t, err)
	testchain.Check(t, stream.Reset())
	testchain.WaitUntil(t, "yamux's stream is collected", func() bool {
		runtime.GC()
		return isCollected.Load()
	})
	if _, err := stream.Read(nil); !errors.Is(err, network.ErrReset) {
		t.Errorf("a later read has error=%v, expected %v", err, network.ErrReset)
	}
}
