package gatewayapi

import (
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"runtime/debug"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/sdk"
)

func TestClientSendsFirstTokenOfFile(t *testing.T) {
	client, err := NewClient("http://127.0.0.1:1", sdk.Options{Token: "#retired\r\n\r\n first\r\nsecond"})
	if err != nil || client.token != "first" {
		t.Errorf("client=%+v error=%v, expected the token \"first\"", client, err)
	}
}

func TestClientUsesHTTP2OfXNet(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	client, err := NewClient(server.URL, sdk.Options{RootCAs: roots})
	if err != nil {
		t.Fatal(err)
	}
	var stack string
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { stack = string(debug.Stack()) }})
	_, err = client.GetPayment(ctx, sdk.NewUETR(), "")
	if !strings.Contains(stack, "golang.org/x/net/http2.") {
		t.Errorf("error=%v stack=%s, expected a request by golang.org/x/net/http2", err, stack)
	}
}
