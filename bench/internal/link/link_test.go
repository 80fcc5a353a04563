package link

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestReservationsQueueAndAnIdleLinkGivesNoCredit(t *testing.T) {
	var shared direction
	for _, step := range [][2]int64{{10, 12}, {11, 14}, {100, 102}} {
		if sentAt := shared.reserveBytes(time.Unix(step[0], 0), 2000, 1000); sentAt.Unix() != step[1] {
			t.Errorf("now=%d: sentAt=%d, expected %d", step[0], sentAt.Unix(), step[1])
		}
	}
}

func TestRelayDeliversEveryByteAndNeverEarly(t *testing.T) {
	expected := strings.Repeat("0123456789", 10_000)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, expected) }))
	defer server.Close()
	link := &Link{BytesPerSecond: 1e6, RoundTrip: 50 * time.Millisecond}
	address, err := link.StartRelay(t.Context(), server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	startedAt := time.Now()
	response, err := http.Get("http://" + address)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if elapsed := time.Since(startedAt); err != nil || string(body) != expected || elapsed < 200*time.Millisecond {
		t.Errorf("byte_count=%d elapsed=%s err=%v, expected %d bytes after two round trips and 100 ms of transmission", len(body), elapsed, err, len(expected))
	}
}
