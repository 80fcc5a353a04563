package peer

import (
	"net/http"
	"strings"
	"testing"
)

// HTTP/2 leaves Request.TLS nil for that scheme.
func TestRequestWithTheSchemeHTTPIsAuthenticatedByItsConnection(t *testing.T) {
	client, server := startGateway(t, DefaultRate, 0), startGateway(t, DefaultRate, 1)
	client.checkStatus(server, 1, "a", http.StatusOK, "{0 1} a")
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://gateway/", strings.NewReader("b"))
	requireNoError(t, err)
	response, err := client.getConnection(Route{0, 1, server.url}).client.RoundTrip(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("status=%d, expected %d", response.StatusCode, http.StatusOK)
	}
}
