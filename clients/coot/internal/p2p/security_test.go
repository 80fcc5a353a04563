package p2p

import (
	"crypto/tls"
	"strings"
	"testing"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	manet "github.com/multiformats/go-multiaddr/net"
	"github.com/multiformats/go-multistream"

	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestCertificateDatesDoNotDependOnTheClock(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	server := startNode(t, testchain.New(t, 1, 1), 0).network.host
	key, err := crypto.UnmarshalEd25519PrivateKey(testchain.GetKey(1))
	requireSuccess(err)
	identity, err := libp2ptls.NewIdentity(key)
	requireSuccess(err)
	connection, err := manet.Dial(server.Network().ListenAddresses()[0])
	requireSuccess(err)
	defer connection.Close()
	requireSuccess(multistream.SelectProtoOrFail(libp2ptls.ID, connection))
	config, _ := identity.ConfigForPeer(server.ID())
	client := tls.Client(connection, config)
	requireSuccess(client.HandshakeContext(t.Context()))
	if certificate := client.ConnectionState().PeerCertificates[0]; certificate.NotBefore.Year() != 1970 || certificate.NotAfter.Year() != 9999 {
		t.Fatalf("NET-TRANSPORT-1: not_before=%s not_after=%s, expected 1970 and 9999", certificate.NotBefore, certificate.NotAfter)
	}
}

func TestDialRefusesAnotherKey(t *testing.T) {
	genesis := testchain.New(t, 1, 1)
	address, err := manet.ToNetAddr(startNode(t, genesis, 0).network.host.Network().ListenAddresses()[0])
	if err == nil {
		dialer := startNode(t, genesis, 1).network
		dialer.Identity.DirectAddress = "127.0.0.1:1" // Otherwise it dials no loopback address.
		err = dialer.dialPeer(&types.PeerEntry{PublicKey: testchain.GetPublicKey(2), PeerAddress: []byte(address.String())})
	}
	if err == nil || !strings.Contains(err.Error(), "peer id mismatch") {
		t.Fatalf("error=%v, expected a peer id mismatch", err)
	}
}

// libp2p's dial worker uses the result of TransportForDialing without a check for nil.
func TestStopKeepsTheTransportOfARunningDial(t *testing.T) {
	peers := startNode(t, testchain.New(t, 1, 1), 0).network
	address := peers.host.Network().ListenAddresses()[0]
	peers.Stop()
	if connections, isSwarm := peers.host.Network().(*swarm.Swarm); !isSwarm || connections.TransportForDialing(address) == nil {
		t.Fatal("transport=nil, expected TCP")
	}
}
