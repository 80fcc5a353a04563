package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The limits of API-LIMIT-2. Running requests and event streams together stay below maxConnections, so a new connection always finds an idle one to replace.
const (
	maxConnections     = 2048
	maxEventStreams    = 1024
	maxRunningRequests = 960
	// connectionBytes estimates a connection's buffers and goroutine.
	connectionBytes = 24 << 10

	// The bodies of running requests are counted as they arrive, so idle senders hold none.
	maxTotalBodyBytes  = 32 << 20
	maxMemberBodyBytes = 2 * maxBodyBytes
	// Without tokens, each source has this limit.
	maxSourceBodyBytes = maxTotalBodyBytes
	// A response is written in pieces of writePieceBytes. One that is longer and is in memory as a whole counts toward maxResponseBytes.
	writePieceBytes  = 32 << 10
	maxResponseBytes = 24 << 20

	// maxWorkers requests at a time compute a large response, and maxSubmittedTransfers are in the pool's checks.
	maxWorkers            = 2
	maxSubmittedTransfers = maxBatchItems
	// maxStateStreams each retain a whole state.
	maxStateStreams = 4
)

// requestLimits bounds the API's memory. No caller can use up a budget, except that of event streams without tokens.
type requestLimits struct {
	connections                       *limits.IdleSet[net.Conn]
	requests, eventStreams, responses *limits.Budget[budgetKey]
	bodies, stateStreams              *limits.Budget[budgetKey]
	workerSlots, stateSlots           chan struct{}
	submissions                       *semaphore.Weighted
	rates                             [types.MaxMembers]*rate.Limiter
}

func newRequestLimits(options *Options) *requestLimits {
	newBudget := limits.NewBudget[budgetKey]
	requestLimit, streamLimit := limits.FitToDescriptors(maxRunningRequests), limits.FitToDescriptors(maxEventStreams)
	created := &requestLimits{
		connections: limits.NewIdleSet[net.Conn](limits.FitToDescriptors(maxConnections)),
		requests:    newBudget(requestLimit, requestLimit*3/4), eventStreams: newBudget(streamLimit, streamLimit*3/4),
		bodies: newBudget(maxTotalBodyBytes, maxMemberBodyBytes), responses: newBudget(maxResponseBytes, maxResponseBytes*3/4),
		stateStreams: newBudget(requestLimit, maxStateStreams*3/4), // It includes those that wait for stateSlots.
		workerSlots:  make(chan struct{}, maxWorkers), stateSlots: make(chan struct{}, maxStateStreams), submissions: semaphore.NewWeighted(maxSubmittedTransfers),
	}
	if !options.RequiresToken {
		created.eventStreams = newBudget(streamLimit, streamLimit)
		created.bodies = newBudget(4*maxSourceBodyBytes, maxSourceBodyBytes)
	}
	for member := range created.rates {
		created.rates[member] = rate.NewLimiter(rate.Limit(options.TransfersPerSecond), max(2*options.TransfersPerSecond, maxBatchItems))
	}
	return created
}

// budgetKey is the token's member or, without tokens, the request's source.
type budgetKey struct {
	member uint64
	source netip.Prefix
}

func (c *call) getBudgetKey() budgetKey {
	if c.RequiresToken {
		return budgetKey{member: c.member}
	}
	return budgetKey{source: limits.ParseSource(c.RemoteAddr)}
}

type connectionKey struct{}

func (l *requestLimits) trackConnection(connection net.Conn, connectionState http.ConnState) {
	transport := connection
	if secured, isSecured := connection.(*tls.Conn); isSecured {
		transport = secured.NetConn() // Closing the TLS layer may block.
	}
	switch connectionState {
	case http.StateNew:
		l.connections.Add(connection, transport)
	case http.StateClosed, http.StateHijacked:
		l.connections.Remove(connection)
	}
}

func newRateLimitedError(format string, arguments ...any) error {
	return newError(http.StatusTooManyRequests, types.CodeRateLimited, format, arguments...)
}

// runCounted runs a handler within a budget of requests, during which its connection is not idle.
func (c *call) runCounted(budget *limits.Budget[budgetKey], handle func(*call) error) error {
	key := c.getBudgetKey()
	if !budget.TryAcquire(key, 1) {
		return newRateLimitedError("too many requests of this kind are running")
	}
	defer budget.Release(key, 1)
	connection, _ := c.Context().Value(connectionKey{}).(net.Conn)
	defer c.limits.connections.Protect(connection)()
	defer c.releaseWorker()
	return handle(c)
}

// acquireWorker waits for a turn to compute a large response. The turn ends at the next write, so a slow reader never holds one.
func (c *call) acquireWorker() error {
	if c.hasWorker {
		return nil
	}
	if _, err := limits.Acquire(c.Context(), c.limits.workerSlots); err != nil {
		return newRateLimitedError("the request was cancelled while it waited for others")
	}
	c.hasWorker = true
	return nil
}

func (c *call) releaseWorker() {
	if c.hasWorker {
		c.hasWorker = false
		<-c.limits.workerSlots
	}
}

// GetUsage reports the connections, bodies, responses and event queues.
func (s *Server) GetUsage() []limits.Usage {
	return []limits.Usage{
		s.limits.connections.GetUsage("idle_api_connections", connectionBytes), s.limits.requests.GetUsage("running_requests", connectionBytes+2*writePieceBytes),
		s.limits.bodies.GetUsage("request_bodies", 1), s.limits.responses.GetUsage("responses", 1), s.Events.getUsage(),
	}
}
