package api

import (
	"context"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Limits of API-LIMIT-2.
const (
	maxConnections      = 2048
	maxEventStreams     = 1024
	maxStateCopies      = 2
	responseBudgetBytes = 16 << 20
	// The stalled readers of one member leave the other half to the rest.
	memberResponseBudgetBytes = responseBudgetBytes / 2
	// Each member has one budget for bodies above smallBodyBytes and another for the rest, so that its
	// stalled uploads do not keep out its ordinary requests.
	largeBodyBudgetBytes = 4 * maxBodyBytes
	smallBodyBudgetBytes = maxBodyBytes
	smallBodyBytes       = 64 << 10
	reservationTimeout   = 15 * time.Second

	// A reader must take a piece within slowReaderTimeout. The kernel reports progress only when a share of
	// the socket's buffer is free, so that buffer is small too.
	slowReaderTimeout  = 10 * time.Second
	responsePieceBytes = 32 << 10
	socketBufferBytes  = 256 << 10
)

// memberLimits are the quotas of the tokens of one member.
type memberLimits struct {
	transfers                           *rate.Limiter
	smallBodies, largeBodies, responses *semaphore.Weighted
}

func (c *call) getMemberLimits() *memberLimits {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.memberLimits[c.member] == nil {
		limit := c.node.Options.HTTPRateLimit
		c.memberLimits[c.member] = &memberLimits{
			rate.NewLimiter(rate.Limit(limit), max(2*limit, maxBatchItems)), semaphore.NewWeighted(smallBodyBudgetBytes), semaphore.NewWeighted(largeBodyBudgetBytes),
			semaphore.NewWeighted(memberResponseBudgetBytes),
		}
	}
	return c.memberLimits[c.member]
}

// reserveBudget takes amount from budget until the call ends.
func (c *call) reserveBudget(budget *semaphore.Weighted, amount int64) error {
	ctx, cancel := context.WithTimeout(c.request.Context(), reservationTimeout)
	defer cancel()
	if err := budget.Acquire(ctx, amount); err != nil {
		return fail(http.StatusTooManyRequests, types.CodeRateLimited, "too many such requests are in progress (API-LIMIT-2)")
	}
	c.releases = append(c.releases, func() { budget.Release(amount) })
	return nil
}

// reserveResponse must precede the allocation of a response of up to size bytes.
func (c *call) reserveResponse(size int) error {
	amount := int64(min(size, memberResponseBudgetBytes))
	if err := c.reserveBudget(c.getMemberLimits().responses, amount); err != nil {
		return err
	}
	return c.reserveBudget(c.responseBudget, amount)
}

func (c *call) releaseBudgets() {
	for _, release := range c.releases {
		release()
	}
}

// trackConnection closes the longest idle connection when there are too many.
func (s *Server) trackConnection(connection net.Conn, connectionState http.ConnState) {
	socket := connection
	if secured, isSecured := connection.(interface{ NetConn() net.Conn }); isSecured {
		socket = secured.NetConn() // Closing TLS itself may block.
	}
	switch connectionState {
	case http.StateClosed, http.StateHijacked:
		s.connections.Remove(connection)
		return
	case http.StateNew:
		_ = socket.(*net.TCPConn).SetWriteBuffer(socketBufferBytes)
	}
	s.connections.Put(connection, socket, connectionState == http.StateActive)
}

// pacedWriter disconnects a client that stops reading.
type pacedWriter struct{ http.ResponseWriter }

func (w pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w pacedWriter) extendDeadline() {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(slowReaderTimeout))
}

func (w pacedWriter) Write(data []byte) (total int, err error) {
	for piece := range slices.Chunk(data, responsePieceBytes) {
		w.extendDeadline()
		count, err := w.ResponseWriter.Write(piece)
		total += count
		if err != nil {
			return total, err
		}
	}
	return total, nil
}
