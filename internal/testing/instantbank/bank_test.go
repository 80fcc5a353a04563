package instantbank

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
)

func TestResponseThatEndsAfterItsHeadersIsRepeated(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(gatewayapi.HeaderIsFinal, "true")
		writer.Header().Set("Content-Length", "4")
		if requestCount.Add(1) > 1 {
			_, _ = io.WriteString(writer, "body")
		}
	}))
	defer server.Close()
	outcome, err := Bank{GatewayURLs: []string{server.URL}, Client: server.Client()}.WaitForOutcome(t.Context(), "POST /", "")
	if err != nil || !outcome.IsFinal || requestCount.Load() != 2 {
		t.Errorf("outcome=%+v and error=%v after %d requests, expected the second response", outcome, err, requestCount.Load())
	}
}
