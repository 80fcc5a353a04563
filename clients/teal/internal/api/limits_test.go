package api

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/faults"
	"puddlewick.example/puddlewick/clients/teal/internal/node"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func startServer(t *testing.T) *Server { return startServerAt(t, testchain.New(t, 4, 1, 8), 0) }

func startServerAt(t *testing.T, builder *testchain.Builder, clockSlot int64) *Server {
	served, err := node.Open(t.Context(), node.Parameters{
		Options: builder.WriteOptions(t.TempDir()), Faults: new(faults.Injector), Logger: slog.New(slog.DiscardHandler), OpenPorts: node.OpenSockets,
		Clock: func() int64 { return builder.Verifier.GetSlotStartMs(clockSlot) }, Exit: func(err error) { panic(err) },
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

func readStatus(connection net.Conn) (status int, err error) {
	const responseTimeout = 2 * time.Second
	_ = connection.SetReadDeadline(time.Now().Add(responseTimeout))
	_, err = fmt.Fscanf(bufio.NewReader(connection), "HTTP/1.1 %d", &status)
	return status, err
}

func expectStatus(t *testing.T, server *Server, request string, expected int) {
	t.Helper()
	status, err := readStatus(sendText(t, server, request))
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

const uploadHeader = "POST /puddlewick/v1/transfers/status HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n"

func formatUpload(bodyBytes int) string {
	return fmt.Sprintf(uploadHeader, bodyBytes) + "\r\n[1]" + strings.Repeat(" ", bodyBytes-len("[1]"))
}

func TestStalledUploadsAreChargedForReceivedBytes(t *testing.T) {
	server := startServer(t)
	for declaredBytes, uploadCount := range map[int]int{maxBodyBytes: 20, 60_000: 200} {
		for range uploadCount {
			// The status 100 shows that the handler has begun to read the body.
			expectStatus(t, server, fmt.Sprintf(uploadHeader, declaredBytes)+"Expect: 100-continue\r\n\r\n"+strings.Repeat(" ", 1000), http.StatusContinue)
		}
	}
	for _, bodyBytes := range []int{3, initialBodyBytes, smallBodyBytes, smallBodyBytes + 1, maxBodyBytes} {
		expectStatus(t, server, formatUpload(bodyBytes), http.StatusOK)
	}
}

func TestExhaustedBodyBudgetRejectsOnlyLargeUploads(t *testing.T) {
	server := startServer(t)
	holder := &call{Server: server, request: &http.Request{RemoteAddr: "127.0.0.1:1"}}
	testchain.Check(t, holder.attachBodyBudgets().large.Acquire(t.Context(), largeBodyBudgetBytes))
	upload := formatUpload(2 * smallBodyBytes)
	expectStatus(t, server, upload, http.StatusTooManyRequests)
	expectStatus(t, server, upload[:len(upload)-1], http.StatusTooManyRequests)
	expectStatus(t, server, formatUpload(smallBodyBytes), http.StatusOK)
}

func TestStalledReadersDoNotDelayOtherResponses(t *testing.T) {
	const request, feedPageBytes = "GET /response/%d HTTP/1.1\r\nHost: localhost\r\n\r\n", maxBatchItems * inclusionBytes
	server := startServer(t)
	server.addRoute("/response/{size}", func(c *call) error {
		size, _ := c.parsePathUint("size")
		err := c.reserveResponse(int(size))
		if err != nil {
			return err
		}
		return c.writeSSZ(make([]byte, size), true)
	})
	for range memberResponseBudgetBytes / feedPageBytes {
		expectStatus(t, server, fmt.Sprintf(request, feedPageBytes), http.StatusOK)
	}
	for range 150 {
		sendText(t, server, fmt.Sprintf(request, feedPageBytes))
	}
	expectStatus(t, server, fmt.Sprintf(request, defaultFeedItems*inclusionBytes), http.StatusOK)
	expectStatus(t, server, fmt.Sprintf(request, feedPageBytes), http.StatusTooManyRequests)
}

func TestExhaustedAnswerBudgetRejectsStatusQueries(t *testing.T) {
	server := startServer(t)
	body := fmt.Sprintf(`["%#x"]`, types.TransferID{})
	request := fmt.Sprintf(uploadHeader, len(body)) + "\r\n" + body
	testchain.Check(t, server.answerBudget.Acquire(t.Context(), answerBudgetBytes))
	expectStatus(t, server, request, http.StatusTooManyRequests)
	server.answerBudget.Release(answerBytes)
	expectStatus(t, server, request, http.StatusOK)
}

func TestMalformedItemsNeedTheAnswerBudget(t *testing.T) {
	server := startServer(t)
	testchain.Check(t, server.answerBudget.Acquire(t.Context(), answerBudgetBytes))
	expectStatus(t, server, formatUpload(3), http.StatusTooManyRequests)
}

func TestUploadsOfOtherSourcesBlockOnlyAtTheOverallBudget(t *testing.T) {
	server := startServer(t)
	for index, expected := range []int{http.StatusOK, http.StatusOK, http.StatusOK, http.StatusTooManyRequests} {
		holder := &call{Server: server, request: &http.Request{RemoteAddr: fmt.Sprintf("192.0.2.%d:1", index)}}
		testchain.Check(t, holder.reserveBodyGrowth(0, largeBodyBudgetBytes))
		expectStatus(t, server, formatUpload(2*smallBodyBytes), expected)
	}
}

func TestRunningRequestsDoNotExcludeANewOne(t *testing.T) {
	server := startServer(t)
	for range maxConnections {
		expectStatus(t, server, fmt.Sprintf(uploadHeader, maxBodyBytes)+"Expect: 100-continue\r\n\r\n", http.StatusContinue)
	}
	expectStatus(t, server, formatUpload(3), http.StatusOK)
}

func TestOneSourceCannotHoldEveryStateCopy(t *testing.T) {
	const request = "GET /puddlewick/v1/states/finalized HTTP/1.1\r\nHost: localhost\r\nAccept: " + mediaSSZ + "\r\n\r\n"
	server := startServer(t)
	// A call keeps its reservations until releaseBudgets, as that of a slow reader does.
	startDownload := func(remoteAddress string) (*call, error) {
		download := &call{Server: server, writer: pacedWriter{httptest.NewRecorder()},
			request: &http.Request{RemoteAddr: remoteAddress}, snapshot: server.node.EvaluateSnapshot()}
		download.request.SetPathValue("id", "finalized")
		return download, download.getState()
	}
	var downloads []*call
	for _, test := range []struct {
		remoteAddress string
		isAccepted    bool
	}{{"192.0.2.1:1", true}, {"192.0.2.1:2", true}, {"192.0.2.1:3", false}, {"192.0.2.2:1", true}} {
		download, err := startDownload(test.remoteAddress)
		if (err == nil) != test.isAccepted {
			t.Fatalf("remoteAddress=%s: error=%v, expected isAccepted=%t", test.remoteAddress, err, test.isAccepted)
		}
		downloads = append(downloads, download)
	}
	for _, download := range downloads {
		download.releaseBudgets()
	}
	for _, remoteAddress := range []string{"192.0.2.1:4", "192.0.2.2:1", "192.0.2.2:2"} {
		_, err := startDownload(remoteAddress)
		testchain.Check(t, err)
	}
	expectStatus(t, server, request, http.StatusTooManyRequests)
}

func TestSlowReadersExhaustOnlyTheBudgetsOfTheirSource(t *testing.T) {
	const largeResponseBytes = 4 * smallResponseBytes
	for name, test := range map[string]struct {
		reserve func(*call) error
		// sourceCallCount reservations fit in the budget of one source.
		sourceCallCount int
	}{
		"small responses": {func(c *call) error { return c.reserveResponse(smallResponseBytes) }, memberSmallResponseBudgetBytes / smallResponseBytes},
		"large responses": {func(c *call) error { return c.reserveResponse(largeResponseBytes) }, memberResponseBudgetBytes / largeResponseBytes},
		"batch answers": {
			func(c *call) error { return c.reserveAnswers(maxBatchItems, func() int { return maxBatchItems }) },
			answerBudgetBytes / 2 / (maxBatchItems * answerBytes),
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := startServer(t)
			var calls []*call
			// A call keeps its reservations until releaseBudgets, as that of a slow reader does.
			reserveUntilRejected := func(host string) (acceptedCount int) {
				for ; acceptedCount <= test.sourceCallCount; acceptedCount++ {
					reader := &call{Server: server, request: &http.Request{RemoteAddr: fmt.Sprintf("%s:%d", host, acceptedCount+1)}}
					calls = append(calls, reader)
					if test.reserve(reader) != nil {
						break
					}
				}
				return acceptedCount
			}
			expectFullBudget := func(host string) {
				t.Helper()
				if acceptedCount := reserveUntilRejected(host); acceptedCount != test.sourceCallCount {
					t.Fatalf("source %s: acceptedCount=%d, expected %d", host, acceptedCount, test.sourceCallCount)
				}
			}
			expectFullBudget("192.0.2.1")
			expectFullBudget("192.0.2.2")
			// The remainders of two sources' budgets can add up to one reservation.
			if acceptedCount := reserveUntilRejected("192.0.2.3"); acceptedCount > 1 {
				t.Fatalf("acceptedCount=%d with the overall budget exhausted, expected at most 1", acceptedCount)
			}
			for _, reader := range calls {
				reader.releaseBudgets()
			}
			if ownerCount := len(server.ownerBodyBudgets); ownerCount != 0 {
				t.Fatalf("ownerCount=%d after all calls ended, expected 0", ownerCount)
			}
			expectFullBudget("192.0.2.3")
		})
	}
}

func TestStalledUploadsOfOneSourceEvictOnlyEachOther(t *testing.T) {
	const stalledUpload = "POST /puddlewick/v1/transfers/status HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 5\r\n\r\n"
	server := startServer(t)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	other, err := dialer.DialContext(t.Context(), "tcp", server.listener.Addr().String())
	if err != nil {
		t.Skipf("this system has no second loopback address: %v", err)
	}
	defer other.Close()
	_, err = io.WriteString(other, stalledUpload)
	testchain.Check(t, err)
	for range maxConnections + 50 {
		sendText(t, server, stalledUpload)
	}
	expectStatus(t, server, stalledUpload+`["a"]`, http.StatusOK)
	_, err = io.WriteString(other, `["a"]`)
	testchain.Check(t, err)
	if status, err := readStatus(other); status != http.StatusOK {
		t.Errorf("the other source's upload has status=%d and error=%v, expected 200", status, err)
	}
}

// No handler runs here, as on an overloaded processor, so nothing else reports the evicted uploads' connections as closed.
func TestEvictedUploadsLeaveRoomForIdleConnections(t *testing.T) {
	server := startServer(t)
	idle, _ := net.Pipe()
	server.trackConnection(idle, http.StateIdle)
	for range maxConnections + 50 {
		connection, _ := net.Pipe()
		ctx := addConnectionToContext(t.Context(), connection)
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/puddlewick/v1/transfers", strings.NewReader("[]"))
		server.trackConnection(connection, http.StateActive)
		testchain.Check(t, (&call{Server: server, writer: pacedWriter{httptest.NewRecorder()}, request: request}).admitRequest())
	}
	if err := idle.SetDeadline(time.Time{}); err != nil {
		t.Errorf("the idle connection has error=%v, expected it to be open", err)
	}
}
