package p2p

import (
	"crypto/ed25519"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/p2p/net/swarm"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// startRejectingListener returns the key and address of a peer that counts and closes each connection.
func startRejectingListener(t *testing.T, connectionCount *atomic.Int64) (types.EdKey, string) {
	key, _, err := ed25519.GenerateKey(nil)
	testchain.Check(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testchain.Check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			connectionCount.Add(1)
			_ = connection.Close()
		}
	}()
	return types.EdKey(key), listener.Addr().String()
}

// libp2p calls InterceptAddrDial, and so GetHello, after it has found a transport for the address. Closing
// the swarm there removes that transport, which a forced direct dial then dereferences.
func TestDialFailsWithoutPanicIfTheHostClosesMeanwhile(t *testing.T) {
	key, address := startRejectingListener(t, new(atomic.Int64))
	handler := new(testHandler)
	handler.hello.PeerAddress = []byte(address) // Only a host with a loopback address dials one.
	var host *Host
	handler.onGetHello = func() { _ = host.host.Network().Close() }
	host = startHost(t, time.Hour, handler)
	if err := host.dialAddresses(key, []string{address}); !errors.Is(err, swarm.ErrSwarmClosed) {
		t.Errorf("error=%v, expected %v", err, swarm.ErrSwarmClosed)
	}
}

func TestRedialIgnoresTheBackoffOfLibp2p(t *testing.T) {
	var connectionCount atomic.Int64
	key, address := startRejectingListener(t, &connectionCount)
	handler := new(testHandler)
	handler.hello.PeerAddress = []byte(address)
	host := startHost(t, time.Hour, handler)
	for expected := int64(1); expected <= 2; expected++ {
		err := host.dialAddresses(key, []string{address})
		if actual := connectionCount.Load(); actual != expected {
			t.Fatalf("connection_count=%d after error=%v, expected %d", actual, err, expected)
		}
	}
}
