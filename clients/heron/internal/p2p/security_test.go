package p2p

import (
	"crypto/ed25519"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// A bubble's clock starts in the year 2000, so the certificate is made with a clock that is decades ahead.
func TestCertificateIsValidAfterTheClockIsSetBack(t *testing.T) {
	seed := make([]byte, ed25519.SeedSize)
	nodeKey := ed25519.NewKeyFromSeed(seed)
	key, err := crypto.UnmarshalEd25519PrivateKey(nodeKey)
	fixture.CheckError(t, err)
	id := ToPeerID(types.EdKey(nodeKey[ed25519.SeedSize:]))
	own, err := newSecurity(key, id)
	fixture.CheckError(t, err)
	synctest.Test(t, func(t *testing.T) {
		standard, err := libp2ptls.New(libp2ptls.ID, key, nil)
		fixture.CheckError(t, err)
		connect := func(client, server sec.SecureTransport, expectedPeer peer.ID) error {
			clientEnd, serverEnd := net.Pipe()
			defer clientEnd.Close()
			fixture.CheckError(t, clientEnd.SetDeadline(time.Now().Add(handshakeTimeout)))
			go func() { _, _ = server.SecureInbound(t.Context(), serverEnd, "") }()
			_, err := client.SecureOutbound(t.Context(), clientEnd, expectedPeer)
			return err
		}
		fixture.CheckError(t, connect(standard, own, id))
		fixture.CheckError(t, connect(own, standard, id))
		if connect(own, standard, ToPeerID(types.EdKey{1})) == nil {
			t.Fatal("error=nil for a server with another key, expected a refusal")
		}
	})
}
