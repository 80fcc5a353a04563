package api

import (
	"bufio"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/faults"
	"puddlewick.example/puddlewick/clients/teal/internal/node"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

func startServer(t *testing.T) *Server {
	builder := testchain.New(t, 4, 1, 8)
	served, err := node.Open(t.Context(), node.Parameters{
		Options: builder.WriteOptions(t.TempDir()), Faults: new(faults.Injector), Logger: slog.New(slog.DiscardHandler), OpenPorts: node.OpenSockets,
		Clock: func() int64 { return builder.Verifier.GetSlotStartMs(0) }, Exit: func(err error) { panic(err) },
	})
	testchain.Check(t, err)
	server, err := Listen(served)
	testchain.Check(t, err)
	go func() { _ = server.Serve() }()
	t.Cleanup(func() { testchain.Check(t, errors.Join(server.Close(), served.Close())) })
	return server
}

// sendText opens a connection that stays open until the test ends.
func sendText(t *testing.T, server *Server, text string) net.Conn {
	connection, err := net.Dial("tcp", server.listener.Addr().String())
	testchain.Check(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = connection.Write([]byte(text))
	testchain.Check(t, err)
	return connection
}

func expectStatus(t *testing.T, server *Server, request string, expected int) {
	t.Helper()
	var status int
	_, err := fmt.Fscanf(bufio.NewReader(sendText(t, server, request)), "HTTP/1.1 %d", &status)
	if err != nil || status != expected {
		t.Fatalf("%.40q: status=%d, error=%v, expected %d", request, status, err, expected)
	}
}

func TestHealthAnswersBesideEventStreamsAndIdleConnections(t *testing.T) {
	const suffix = " HTTP/1.1\r\nHost: localhost\r\n\r\n"
	server := startServer(t)
	for range maxEventStreams {
		expectStatus(t, server, "GET "+eventsPath+"?topics=head"+suffix, http.StatusOK)
	}
	expectStatus(t, server, "GET "+eventsPath+"?topics=head"+suffix, http.StatusTooManyRequests)
	for range maxConnections - maxEventStreams + 10 {
		sendText(t, server, "")
	}
	expectStatus(t, server, "GET "+healthPath+suffix, http.StatusPartialContent)
}

func TestStalledUploadsDoNotKeepOutASmallRequest(t *testing.T) {
	const header = "POST /puddlewick/v1/transfers/status HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
	server := startServer(t)
	for range 16 {
		sendText(t, server, fmt.Sprintf(header, maxBodyBytes))
	}
	expectStatus(t, server, fmt.Sprintf(header, 3)+"[1]", http.StatusOK)
}
