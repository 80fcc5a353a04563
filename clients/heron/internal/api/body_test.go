package api

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
)

// API-LIMIT-1: on a connection that stays open, net/http sends the refusal only after it has read more of the body.
func TestOversizedBodyClosesConnection(t *testing.T) {
	for bodyBytes, expected := range map[int]string{maxBodyBytes: "", maxBodyBytes + 1: "close"} {
		chunked := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(make([]byte, bodyBytes)))
		chunked.ContentLength = -1
		chunked.Header.Set("Content-Type", mediaSSZ)
		recorder := httptest.NewRecorder()
		err := (&Server{connections: newConnectionTable(maxConnections)}).withBody(&request{Request: chunked, writer: recorder,
			budgets: new(budgets)}, []string{mediaSSZ}, func(string, []byte) error { return nil })
		if actual := recorder.Header().Get("Connection"); actual != expected || (err == nil) != (expected == "") {
			t.Errorf("body of %d bytes: Connection=%q with error=%v, expected %q", bodyBytes, actual, err, expected)
		}
	}
}
