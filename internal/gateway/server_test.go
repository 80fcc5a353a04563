package gateway

import (
	"context"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestEveryRouteIsDocumentedAndNeedsToken(t *testing.T) {
	f, document := newFixture(t, sdktest.NewNetwork(1, 1), 0, defaultLimits), loadOpenAPI(t)
	operationCount := 0
	for _, item := range document.Paths.Map() {
		operationCount += len(item.Operations())
	}
	if operationCount != len(f.listRoutes()) {
		t.Errorf("the OpenAPI file has %d operations, expected %d", operationCount, len(f.listRoutes()))
	}
	for _, r := range f.listRoutes() {
		var documented []string
		for _, parameter := range document.Paths.Value(r.path).GetOperation(r.method).Parameters {
			if parameter.Value.In == "query" {
				documented = append(documented, parameter.Value.Name)
			}
		}
		if !slices.Equal(documented, r.parameters) {
			t.Errorf("%s %s has the documented parameters %q, expected %q", r.method, r.path, documented, r.parameters)
		}
		for _, authorization := range []string{"", "Bearer ", "Bearer other", "Basic " + callerToken} {
			request, response := httptest.NewRequest(r.method, r.path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", authorization)
			f.ServeHTTP(response, request)
			if response.Code != 401 {
				t.Errorf("%s %s with Authorization=%q: status=%d, expected 401", r.method, r.path, authorization, response.Code)
			}
		}
	}
}

func TestPlainHTTPNeedsLoopback(t *testing.T) {
	// The port is invalid, so nothing is bound even if the check fails.
	for _, address := range []string{":99999", "0.0.0.0:99999", "[::]:99999"} {
		_, err := Listen(address, "", "", DefaultLimits)
		if err == nil || !strings.Contains(err.Error(), "expected TLS") {
			t.Errorf("address=%s: error=%v, expected a demand for TLS", address, err)
		}
	}
}

func TestRealNetworkNeedsLongPrivateTokens(t *testing.T) {
	token := strings.Repeat("a", minTokenLength)
	for _, test := range []struct {
		content       string
		mode          os.FileMode
		isDevelopment bool
		expectedCount int
	}{
		{token + "\r\n\nb" + token, 0o600, false, 2}, {token, 0o640, false, 0}, {token[1:], 0o600, false, 0}, {"short", 0o644, true, 1}, {"\n", 0o600, true, 0},
		{"#" + token + "\n" + token, 0o600, false, 1}, {" # a comment\n" + token, 0o600, false, 1}, {strings.Repeat("#", 40), 0o600, false, 0},
		{"//" + token, 0o600, false, 0}, {";" + token, 0o600, false, 0}, {token + "\n" + strings.Repeat("-", 40), 0o600, false, 0},
	} {
		path := filepath.Join(t.TempDir(), "token")
		requireNoError(t, errors.Join(os.WriteFile(path, []byte(test.content), 0o600), os.Chmod(path, test.mode)))
		tokens, err := ReadCallerTokens(path, test.isDevelopment)
		if len(tokens) != test.expectedCount || (err != nil) != (test.expectedCount == 0) {
			t.Errorf("%+v: token count=%d error=%v", test, len(tokens), err)
		}
	}
}

func TestClientPaysOverSocketUntilShutdown(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	network.Nodes[0].AdvanceOnSubmission()
	f := newFixture(t, network, 0, defaultLimits)
	listener, err := Listen("127.0.0.1:0", "", "", DefaultLimits)
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	serverError := make(chan error, 1)
	go func() { serverError <- f.Serve(ctx, listener) }()
	client, err := gatewayapi.NewClient("http://"+listener.Addr().String(), sdk.Options{Token: callerToken})
	requireNoError(t, err)

	uetr, order := sdk.NewUETR(), gatewayapi.Order{Sender: 0, Recipient: 1, Amount: 5}
	_, err = client.GetPayment(t.Context(), uetr, "")
	if !errors.Is(err, gatewayapi.ErrPaymentNotFound) {
		t.Fatalf("error=%v, expected payment_not_found", err)
	}
	payment, err := client.PutPayment(t.Context(), uetr, order, gatewayapi.WaitFinalized)
	if status := payment.GetStatus(); err != nil || status.Status != sdk.StatusSettled || status.BlockSlot != 1 {
		t.Fatalf("status=%+v error=%v, expected settled in slot 1", status, err)
	}

	network.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true, AlterResponse: func(path string, body []byte) []byte {
		if path == "/puddlewick/v1/transfers" {
			cancel()
		}
		return body
	}})
	_, err = client.PutPayment(t.Context(), sdk.NewUETR(), order, gatewayapi.WaitFinalized)
	if !errors.Is(err, gatewayapi.ErrUnavailable) {
		t.Errorf("error=%v during a shutdown, expected unavailable", err)
	}
	requireNoError(t, <-serverError)
}

func TestTokenExpiryMetricExistsOnlyWithToken(t *testing.T) {
	const name = "puddlewick_gateway_api_token_expiry_timestamp_seconds"
	f := newFixture(t, sdktest.NewNetwork(1, 1), 0, defaultLimits)
	if strings.Contains(f.checkResponse("GET /metrics", "", 200).Body.String(), name) {
		t.Errorf("%s is exported without a token, expected no series", name)
	}
	f.APITokenExpiry = func() time.Time { return time.Unix(1_900_000_000, 0) }
	f.Gateway = New(f.Options)
	f.checkResponse("GET /metrics", "", 200, name+" 1.9e+09")
}

func TestListenRefusesAReadableTLSKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tls.key")
	requireNoError(t, errors.Join(os.WriteFile(path, []byte("key"), 0o600), os.Chmod(path, 0o644)))
	if _, err := Listen("127.0.0.1:0", path, path, DefaultLimits); err == nil || !strings.Contains(err.Error(), "mode") {
		t.Errorf("error=%v, expected a refusal of the file's mode", err)
	}
}
