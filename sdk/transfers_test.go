package sdk_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Bug 1571. After a graceful close, the kernel would go on retransmitting the request.
func TestCancelledSubmissionResetsItsConnection(t *testing.T) {
	for _, hasTLS := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		readErrors := make(chan error, 1)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			socket, _, err := http.NewResponseController(writer).Hijack()
			cancel()
			if err == nil {
				defer socket.Close()
				if hasTLS {
					socket = socket.(*tls.Conn).NetConn()
				}
				_, err = io.Copy(io.Discard, socket)
			}
			readErrors <- err
		}))
		options := sdk.Options{RootCAs: x509.NewCertPool()}
		if hasTLS {
			server.StartTLS()
			options.RootCAs.AddCert(server.Certificate())
		} else {
			server.Start()
		}
		t.Cleanup(server.Close)
		client, err := sdk.NewClient(server.URL, options)
		requireNoError(t, err)
		if _, err := client.SubmitTransfers(ctx, []types.SignedTransfer{{}}); !errors.Is(err, context.Canceled) {
			t.Fatalf("has_tls=%t: error=%v, expected %v", hasTLS, err, context.Canceled)
		}
		if err := <-readErrors; !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("has_tls=%t: the server read error=%v, expected %v", hasTLS, err, syscall.ECONNRESET)
		}
	}
}
