package api

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
)

func newMemberRequest(t *testing.T, shared *budgets, member uint64, body io.Reader) *request {
	r := &request{Request: httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", body),
		writer: httptest.NewRecorder(), member: &member, budgets: shared}
	r.Header.Set("Content-Type", mediaSSZ)
	return r
}

func TestOneMembersUploadsDoNotLimitAnothers(t *testing.T) {
	shared, body := new(budgets), make([]byte, maxBodyBytes)
	upload := func(member uint64, whileOpen func() error) error {
		return (&Server{connections: newConnectionTable(maxConnections)}).withBody(newMemberRequest(t, shared, member, bytes.NewReader(body)),
			[]string{mediaSSZ}, func(string, []byte) error { return whileOpen() })
	}
	var fillBudget func() error
	fillBudget = func() error {
		if err := upload(1, fillBudget); rule.GetCode(err) != rule.CodeRateLimited {
			return err
		}
		if err := upload(2, func() error { return nil }); err != nil {
			t.Errorf("member 2 got error=%v while member 1 was at its limit", err)
		}
		return nil
	}
	if err := fillBudget(); err != nil || shared.getUsage(1)[0].Bytes != 0 {
		t.Fatalf("error=%v with usage=%+v, expected none", err, shared.getUsage(1))
	}
}

func TestResponsePastTheBudgetWaitsAndThenGets429(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := new(budgets)
		respond := func(r *request) error { return r.reserveResponseBytes(maxResponseBytes / 2) }
		stuck, waiting, other := newMemberRequest(t, shared, 1, nil), newMemberRequest(t, shared, 1, nil), newMemberRequest(t, shared, 2, nil)
		if err := errors.Join(stuck.handleWithinBudget(respond), other.handleWithinBudget(respond)); err != nil {
			t.Fatalf("error=%v, expected room for two members", err)
		}
		if err := waiting.handleWithinBudget(respond); rule.GetCode(err) != rule.CodeRateLimited {
			t.Fatalf("error=%v, expected rate_limited", err)
		}
		time.AfterFunc(writeTimeout, stuck.releaseResponseBytes)
		if err := waiting.handleWithinBudget(respond); err != nil {
			t.Fatalf("error=%v, expected a response once the stuck reader is gone", err)
		}
	})
}

type fakeConnection struct {
	net.Conn
	port     int
	isClosed bool
}

func (c *fakeConnection) RemoteAddr() net.Addr { return &net.TCPAddr{Port: c.port} }

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestFullConnectionTableClosesIdleThenActiveConnectionsButNoStream(t *testing.T) {
	table := newConnectionTable(3)
	var connections []*fakeConnection
	for port, expectedClosed := range [][]int{nil, nil, nil, {2}, {1, 2}} {
		connections = append(connections, &fakeConnection{port: port})
		table.updateState(connections[port], http.StateNew)
		if port != 2 {
			table.markActive(connections[port].RemoteAddr().String())
		}
		isStream := table.startStream(connections[port].RemoteAddr().String())
		for _, c := range connections {
			if c.isClosed != slices.Contains(expectedClosed, c.port) || isStream != (port == 0) {
				t.Fatalf("connection %d has is_stream=%t and connection %d is_closed=%t, expected closed=%v", port, isStream, c.port, c.isClosed,
					expectedClosed)
			}
		}
	}
}

// API-LIMIT-2: each upload stays open during the next, and a source sends them until one is refused.
func TestUploadsWithoutTokensAreLimitedForEachSourceAndOverall(t *testing.T) {
	s, body := &Server{connections: newConnectionTable(maxConnections)}, make([]byte, maxBodyBytes-1)
	var acceptedCounts [5]int
	var sendUpload func(sourceIndex int)
	sendUpload = func(sourceIndex int) {
		upload, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/", bytes.NewReader(body)), httptest.NewRecorder()
		upload.RemoteAddr = fmt.Sprintf("127.0.0.%d:%d", sourceIndex+1, acceptedCounts[sourceIndex]+1)
		upload.Header.Set("Content-Type", mediaSSZ)
		s.adaptHandler(func(r *request) error {
			return s.withBody(r, []string{mediaSSZ}, func(string, []byte) error {
				acceptedCounts[sourceIndex]++
				sendUpload(sourceIndex)
				return nil
			})
		})(recorder, upload)
		if recorder.Code == http.StatusTooManyRequests && sourceIndex+1 < len(acceptedCounts) {
			sendUpload(sourceIndex + 1)
		}
	}
	sendUpload(0)
	if expected := [5]int{4, 4, 4, 4, 0}; acceptedCounts != expected || s.budgets.getUsage(1)[0].Bytes != 0 {
		t.Fatalf("accepted counts=%v with usage=%+v, expected %v with none", acceptedCounts, s.budgets.getUsage(1), expected)
	}
}

// API-LIMIT-2 step 1: the first source's response stays open during the second's.
func TestOneSourcesResponsesDoNotLimitAnothers(t *testing.T) {
	s := &Server{connections: newConnectionTable(2)}
	respond := func(remoteAddress string, whileOpen func()) {
		query := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/", nil)
		query.RemoteAddr = remoteAddress
		s.adaptHandler(func(r *request) error {
			if err := r.reserveResponseBytes(maxResponseBytes); err != nil {
				t.Errorf("error=%v for address=%s, expected room for two sources", err, remoteAddress)
			}
			whileOpen()
			return nil
		})(httptest.NewRecorder(), query)
	}
	respond("127.0.0.1:1", func() { respond("127.0.0.2:1", func() {}) })
}

// API-LIMIT-2: the first download is blocked in a write during the second.
func TestSlowStateDownloadDoesNotBlockItsMembersNextOne(t *testing.T) {
	const target = "/puddlewick/v1/states/head"
	s := newTestServer(t)
	s.becomeReady()
	writeCount := 0
	writer := hookedWriter{httptest.NewRecorder(), func() {
		writeCount++
		s.checkStatus(http.MethodGet, target, "member", http.StatusOK)
	}}
	s.mux.ServeHTTP(writer, s.newRequest(http.MethodGet, target, "member", ""))
	if writer.Code != http.StatusOK || writeCount == 0 {
		t.Fatalf("status=%d after %d writes, expected 200 after at least 1", writer.Code, writeCount)
	}
}

// Bug 801: one source opens more uploads than the node has connections, and sends no body.
func TestStalledUploadsLeaveRoomForOtherRequests(t *testing.T) {
	const connectionLimit = 32
	s := newTestServer(t)
	s.becomeReady()
	s.CertificatePath, s.connections = "", newConnectionTable(connectionLimit)
	server := httptest.NewUnstartedServer(s.mux)
	server.Config.ConnState = s.connections.updateState
	server.Start()
	t.Cleanup(server.Close)
	startUpload := func() net.Conn {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		fixture.CheckError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprint(connection, "POST /puddlewick/v1/transfers HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n",
			"Content-Length: 4\r\nExpect: 100-continue\r\n\r\n")
		fixture.CheckError(t, err)
		fixture.CheckError(t, connection.SetDeadline(time.Now().Add(bodyTimeout/2)))
		return connection
	}
	readStatusCode := func(connection net.Conn) int {
		response, err := http.ReadResponse(bufio.NewReaderSize(iotest.OneByteReader(connection), 16), nil)
		fixture.CheckError(t, err)
		fixture.CheckError(t, response.Body.Close())
		return response.StatusCode
	}
	finishUpload := func(connection net.Conn) {
		_, err := connection.Write([]byte("[{}]"))
		fixture.CheckError(t, err)
		if code := readStatusCode(connection); code != http.StatusOK {
			t.Fatalf("status=%d for a complete upload, expected 200", code)
		}
	}
	first := startUpload()
	readStatusCode(first) // 100 Continue shows that the handler is reading.
	var stalled []net.Conn
	for range 2 * connectionLimit {
		stalled = append(stalled, startUpload())
		readStatusCode(stalled[len(stalled)-1])
	}
	for _, hurried := range stalled[connectionLimit/slowUploadsDivisor:] {
		_, _ = io.Copy(io.Discard, hurried) // The node closes it.
	}
	finishUpload(first)
	later := startUpload()
	readStatusCode(later)
	finishUpload(later)
}
