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

// These limits bound the memory that slow or numerous callers can occupy (API-LIMIT-2).
const (
	maxConnections  = 2048
	maxEventStreams = 1024
	// One member, or without tokens one source, can start a second download during a slow one, and leaves a copy to the rest.
	maxMemberStateCopies = 2
	maxStateCopies       = maxMemberStateCopies + 1
	responseBudgetBytes  = 16 << 20
	// The stalled readers of one member, or without tokens of one source, leave the other half to the rest.
	memberResponseBudgetBytes = responseBudgetBytes / 2
	// Responses up to smallResponseBytes have separate budgets, so that they never queue behind large ones.
	smallResponseBytes             = 256 << 10
	smallResponseBudgetBytes       = 8 << 20
	memberSmallResponseBudgetBytes = smallResponseBudgetBytes / 2
	// Unsent answers to batches share answerBudgetBytes. One member, or without tokens one source, gets half of that.
	answerBudgetBytes = 256 << 20
	answerBytes       = 300
	// Each member, or without tokens each source, has one budget for bodies above smallBodyBytes and another for the rest, so that its
	// stalled uploads do not keep out its ordinary requests.
	largeBodyBudgetBytes = 4 * maxBodyBytes
	smallBodyBudgetBytes = maxBodyBytes
	smallBodyBytes       = 64 << 10
	// Without tokens, all sources together get the budgets of totalBodyBudgetFactor sources.
	totalBodyBudgetFactor = 4
	// initialBodyBytes of each body need no budget, because maxConnections bounds their sum.
	initialBodyBytes = 4 << 10
	// longSearchBudgetItems bounds the submissions of one member, or without tokens of one source, that wait for a long
	// search for predecessors. minLongSearchItems covers a request's fixed memory, and maxLongSearchItems lets the largest
	// batch in beside small ones.
	longSearchBudgetItems = 16384
	minLongSearchItems    = longSearchBudgetItems / 64
	maxLongSearchItems    = longSearchBudgetItems / 4
	// reservationTimeout absorbs a burst, and is short enough for the caller to retry at another node.
	reservationTimeout = 500 * time.Millisecond

	// A reader must take a piece within slowReaderTimeout. The kernel reports progress only when a share of
	// the socket's buffer is free, so that buffer is small too.
	slowReaderTimeout  = 10 * time.Second
	responsePieceBytes = 32 << 10
	socketBufferBytes  = 256 << 10
)

// memberLimits are the quotas of the tokens of one member.
type memberLimits struct {
	transfers *rate.Limiter
}

func (c *call) ensureMemberLimits() *memberLimits {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.memberLimits[c.member] == nil {
		limit := c.node.Options.HTTPRateLimit
		c.memberLimits[c.member] = &memberLimits{rate.NewLimiter(rate.Limit(limit), max(2*limit, maxBatchItems))}
	}
	return c.memberLimits[c.member]
}

// reserveBudget takes amount from budget until the call ends.
func (c *call) reserveBudget(budget *semaphore.Weighted, amount int64) error {
	ctx, cancel := context.WithTimeout(c.request.Context(), reservationTimeout)
	defer cancel()
	err := budget.Acquire(ctx, amount)
	if err != nil {
		return newHTTPError(http.StatusTooManyRequests, types.CodeRateLimited, "too many such requests are in progress (API-LIMIT-2)")
	}
	c.releases = append(c.releases, func() { budget.Release(amount) })
	return nil
}

// reserveResponse must precede the allocation of a response of up to size bytes.
func (c *call) reserveResponse(size int) error {
	amount := int64(min(size, memberResponseBudgetBytes))
	limits := c.attachBodyBudgets()
	memberBudget, totalBudget := limits.largeResponses, c.responseBudget
	if size <= smallResponseBytes {
		memberBudget, totalBudget = limits.smallResponses, c.smallResponseBudget
	}
	err := c.reserveBudget(memberBudget, amount)
	if err != nil {
		return err
	}
	return c.reserveBudget(totalBudget, amount)
}

// reserveStateCopy must precede the encoding of a whole state. One member, or without tokens one source, gets
// at most maxMemberStateCopies.
func (c *call) reserveStateCopy() error {
	err := c.reserveBudget(c.attachBodyBudgets().stateCopies, 1)
	if err != nil {
		return err
	}
	return c.reserveBudget(c.stateCopies, 1)
}

// reserveLongSearch must precede a submission of itemCount transfers for which NeedsLongSearch is true.
func (c *call) reserveLongSearch(itemCount int) error {
	return c.reserveBudget(c.attachBodyBudgets().longSearches, int64(min(max(itemCount, minLongSearchItems), maxLongSearchItems)))
}

// reserveAnswers reserves the answers to a batch of at most maxItemCount items, malformed ones included. It then
// calls parse, and keeps the reservation for the number of items that parse returns.
func (c *call) reserveAnswers(maxItemCount int, parse func() (itemCount int)) error {
	budgets, firstIndex := []*semaphore.Weighted{c.attachBodyBudgets().answers, c.answerBudget}, len(c.releases)
	reservedBytes := int64(min(maxItemCount, maxBatchItems) * answerBytes)
	for _, budget := range budgets {
		if err := c.reserveBudget(budget, reservedBytes); err != nil {
			return err
		}
	}
	keptBytes := min(int64(parse()*answerBytes), reservedBytes)
	for index, budget := range budgets {
		budget.Release(reservedBytes - keptBytes)
		c.releases[firstIndex+index] = func() { budget.Release(keptBytes) }
	}
	return nil
}

func (c *call) releaseBudgets() {
	releaseAll(c.releases)
	c.detachBodyBudgets()
}

func releaseAll(releases []func()) {
	for _, release := range releases {
		release()
	}
}

// connectionKey is the context key of a request's net.Conn.
type connectionKey struct{}

func addConnectionToContext(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// getSocket returns the connection below TLS, because closing TLS itself may block.
func getSocket(connection net.Conn) net.Conn {
	if secured, isSecured := connection.(interface{ NetConn() net.Conn }); isSecured {
		return secured.NetConn()
	}
	return connection
}

// trackConnection closes the longest idle connection when there are too many. Only admitRequest makes one active.
func (s *Server) trackConnection(connection net.Conn, connectionState http.ConnState) {
	switch connectionState {
	case http.StateClosed, http.StateHijacked:
		s.connections.Remove(connection)
		return
	case http.StateNew:
		_ = getSocket(connection).(interface{ SetWriteBuffer(bytes int) error }).SetWriteBuffer(socketBufferBytes)
	}
	s.connections.Put(connection, getSocket(connection), false)
}

// admitRequest authenticates the caller. Only a request that passes protects its connection, and has its body
// waited for (API-LIMIT-2).
func (c *call) admitRequest() error {
	err, timeout, hasBody := c.authenticateCaller(), bodyTimeout, c.request.ContentLength != 0
	c.isReadingBody.Store(hasBody)
	isProtected := c.request.URL.Path != healthPath
	// An event stream has its own limit, unless it declares a body, for which it could wait after a refusal.
	if err == nil && isProtected && (c.request.URL.Path != eventsPath || hasBody) {
		err = c.running.addCall(c, c.ownerRequestLimit)
	}
	if err == nil && isProtected {
		c.connections.Put(c.getConnection(), getSocket(c.getConnection()), true)
	} else if err != nil || hasBody {
		c.writer.Header().Set("Connection", "close")
		timeout = discardedBodyTimeout
	}
	if hasBody {
		_ = http.NewResponseController(c.writer).SetReadDeadline(time.Now().Add(timeout))
	}
	return err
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
