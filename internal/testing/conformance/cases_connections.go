package conformance

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// The limits of API-LIMIT-2 and NET-TRANSPORT-1.
const (
	maxAPIConnections         = 2048
	maxEventStreams           = 1024
	maxUnauthenticatedSockets = 1024
)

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
