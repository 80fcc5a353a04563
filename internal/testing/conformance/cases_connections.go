package conformance

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// The limits of API-LIMIT-1, API-LIMIT-2 and NET-TRANSPORT-1.
const (
	bodyTimeout               = 30 * time.Second
	maxAPIConnections         = 2048
	maxEventStreams           = 1024
	maxUnauthenticatedSockets = 1024
)

var descriptorMutex sync.Mutex

// reserveDescriptors runs its callers' cases one at a time. The socket cases of three clients in one
// process would otherwise need over 20,000 descriptors together.
func (h *harness) reserveDescriptors() {
	descriptorMutex.Lock()
	h.cleanups = append(h.cleanups, descriptorMutex.Unlock)
}

func formatGet(path string) []byte {
	return fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path)
}

// openRequest sends a request on a new connection, which stays open, and returns the response's status.
func (h *harness) openRequest(description string, request []byte) (net.Conn, int) {
	socket := h.openSockets(h.node.httpAddress, 1, request)[0]
	h.requireNoError(socket.SetReadDeadline(time.Now().Add(h.options.Timeout)), "set a deadline")
	response, err := http.ReadResponse(bufio.NewReader(socket), nil) //nolint:bodyclose // The end of the case closes the socket.
	h.requireNoError(err, description)
	return socket, response.StatusCode
}

// expectEarlyStatus sends a request that never ends, and expects the node to answer it with expected.
func (h *harness) expectEarlyStatus(description string, request []byte, expected int) {
	_, status := h.openRequest(description, request)
	expectEqual(h, description+": status", status, expected)
}

func checkIdleConnections(h *harness) {
	h.reserveDescriptors()
	h.startReadyNode(0)
	watch := h.watchMemory()
	var sockets []net.Conn
	for range maxAPIConnections + 500 {
		socket, _ := h.openRequest("a request beside idle connections", formatGet("/eth/v1/node/health"))
		sockets = append(sockets, socket)
	}
	watch.expectKeepsFinalizing()
	expectClosed(h, "the longest idle connections", 0, sockets[:400]...)
}

func checkEventStreamLimit(h *harness) {
	h.startReadyNode(0)
	watch, statusCounts := h.watchMemory(), map[int]int{}
	for range maxEventStreams + 50 {
		_, status := h.openRequest("an event stream", formatGet(eventsPath+"?topics=head"))
		statusCounts[status]++
	}
	expectEqual(h, "event streams by status", statusCounts, map[int]int{http.StatusOK: maxEventStreams, http.StatusTooManyRequests: 50})
	watch.expectKeepsFinalizing()
	h.expectSubmission("beside the event streams", h.buildTransfers(1, 1), "pending")
}

// checkFeedReaders has 300 clients request a page of 5 MB and read nothing.
func checkFeedReaders(h *harness) {
	const itemCount = 10_000
	h.startReadyNodeOn(networkOptions{clockSlot: 6, maxTransfersPerBlock: itemCount})
	h.extendWith(types.BlockBody{Transfers: h.buildTransfers(1, itemCount)})
	h.finalizeHead()
	watch := h.watchMemory()
	h.openSockets(h.node.httpAddress, 300, formatGet(fmt.Sprint("/puddlewick/v1/members/1/transfers?limit=", itemCount)))
	for range 2 {
		watch.expectKeepsFinalizing()
	}
	h.expectSubmission("beside the feed readers", h.buildTransfers(2, 1), "pending")
}

func checkIdleSockets(h *harness) {
	h.startReadyNode(0)
	watch := h.watchMemory()
	sockets := h.openSockets(h.node.directAddress, maxUnauthenticatedSockets+100, nil)
	h.attachSigner(0)
	sockets = append(sockets, h.openSockets(h.node.peerAddress.Address, maxUnauthenticatedSockets+100, nil)...)
	h.connectMember(1)
	watch.expectKeepsFinalizing()
	expectClosed(h, "a socket without a handshake", 10*time.Second, sockets...)
}

func checkSocketsOfOneSource(h *harness) {
	h.reserveDescriptors()
	h.startReadyNode(0)
	for name, address := range map[string]string{"peer": h.node.peerAddress.Address, "direct": h.node.directAddress} {
		// On a slow machine the handshake timeout can end an attempt. A node that closes the oldest socket fails every attempt.
		h.waitUntilNoError("NET-TRANSPORT-2: the "+name+" port", func() error { return h.checkOtherSourceSurvives(address) })
	}
}

// checkOtherSourceSurvives opens a socket from a second loopback address, and then exceeds the limit from the first.
func (h *harness) checkOtherSourceSurvives(address string) error {
	const excessCount = 100
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	oldest := requireValue(dialer.DialContext(h.newTimeoutContext(), "tcp4", address))(h)
	defer oldest.Close()
	sockets := h.openSockets(address, maxUnauthenticatedSockets+excessCount, nil)
	expectClosed(h, "the oldest sockets of the source that has the most", 0, sockets[:excessCount/2]...)
	h.requireNoError(oldest.SetReadDeadline(time.Now().Add(slotDuration/2)), "set a deadline")
	_, err := io.Copy(io.Discard, oldest)
	for _, socket := range sockets {
		_ = socket.Close()
	}
	return compareValues("the other source's socket is open", os.IsTimeout(err), true)
}

// checkRequestsOfOneSource leaves more small uploads unfinished than the node keeps connections.
func checkRequestsOfOneSource(h *harness) {
	h.reserveDescriptors()
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: longSlotDuration})
	start := time.Now()
	h.openSockets(h.node.httpAddress, maxAPIConnections+100, h.formatPost("Content-Length: 2"))
	h.waitSlots(2)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	transport := &validatingTransport{h: h, base: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true, DisableCompression: true}}
	client := requireValue(sdk.NewClient("http://"+h.node.httpAddress, sdk.Options{Transport: transport, Timeout: h.options.Timeout}))(h)
	_, err := client.SubmitTransfers(h.ctx, h.buildTransfers(1, 1))
	h.requireNoError(err, "a submission from another source")
	h.expectTrue(time.Since(start) < bodyTimeout, "the submission ended after %s, expected it before the stalled uploads time out", time.Since(start))
}
