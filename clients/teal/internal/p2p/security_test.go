package p2p

import (
	"bytes"
	"crypto/x509"
	"io"
	"testing"
	"time"

	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

type bufferedConnection struct {
	sec.SecureConn
	unread *bytes.Buffer
}

func (c bufferedConnection) Read(buffer []byte) (int, error) { return c.unread.Read(buffer) }
func (bufferedConnection) RemotePeer() libp2ppeer.ID         { return "remote" }

func TestOnlyAcceptedPeerIsReadPastTheByteLimit(t *testing.T) {
	const offeredBytes = 4 * maxUnauthenticatedBytes
	for state, expected := range map[peerState]int64{peerClosing: maxUnauthenticatedBytes, peerUnverified: offeredBytes, peerAuthenticated: offeredBytes} {
		remote := &peer{state: state, decided: make(chan struct{})}
		close(remote.decided)
		transport := securityTransport{host: &Host{peers: map[libp2ppeer.ID]*peer{"remote": remote}}}
		unread := bytes.NewBuffer(make([]byte, offeredBytes))
		connection, _ := transport.meterConnection(bufferedConnection{unread: unread}, nil)
		if actual, err := io.CopyN(io.Discard, connection, offeredBytes); actual != expected {
			t.Errorf("state=%d: read_bytes=%d with error=%v, expected %d", state, actual, err, expected)
		}
		if unread.Len() > 0 {
			t.Errorf("state=%d: reading ended %d bytes before the peer closed, expected 0", state, unread.Len())
		}
	}
}

func TestCertificateDatesDoNotDependOnTheClock(t *testing.T) {
	host := startHost(t, time.Hour, &testHandler{})
	transport, err := host.newSecurityTransport(host.host.Peerstore().PrivKey(host.host.ID()))
	testchain.Check(t, err)
	config, _ := transport.identity.ConfigForPeer("")
	certificate, err := x509.ParseCertificate(config.Certificates[0].Certificate[0])
	testchain.Check(t, err)
	if certificate.NotBefore.Year() != 1970 || certificate.NotAfter.Year() != 9999 {
		t.Errorf("validity=%s to %s, expected 1970 to 9999", certificate.NotBefore, certificate.NotAfter)
	}
}
