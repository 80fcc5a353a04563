// Package api serves the HTTP API of api.md.
package api

import (
	"cmp"
	"context"
	"log/slog"
	"mime"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/p2p"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The timeouts of API-LIMIT-1 and API-LIMIT-2, and this client's own.
const (
	headerTimeout = 10 * time.Second
	bodyTimeout   = 30 * time.Second
	writeTimeout  = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	// lingerTimeout lets a client read a refusal before its unread body resets the connection.
	lingerTimeout = 500 * time.Millisecond
)

const (
	mediaJSON = "application/json"
	mediaSSZ  = "application/octet-stream"
)

type object = map[string]any

// Options are the settings and dependencies of a Server.
type Options struct {
	Identity *wire.Identity
	Chain    *chain.Chain
	Pool     *pool.Pool
	Syncer   *syncer.Syncer
	Network  *p2p.Network
	Events   *Events
	Metrics  http.Handler
	Logger   *slog.Logger
	// RequiresToken is true with TLS (API-AUTH-1).
	RequiresToken bool
	// TokenMembers is --http-members.
	TokenMembers []uint64
	// TransfersPerSecond is --http-rate-limit.
	TransfersPerSecond int
	// NoteAcceptance is called after a submission.
	NoteAcceptance func()
	// SubmitOperation validates an operation as gossip, keeps it and publishes it.
	SubmitOperation func(encoded []byte, root types.Root) error

	// YieldToImports delays a submission briefly while a large block waits for its import.
	YieldToImports func()
	// IsStopping reports whether the node is about to exit, and so might not forward a transfer.
	IsStopping func() bool
	// GetDuplicateAddress returns an empty string unless another process uses the node key (NET-KEY-1).
	GetDuplicateAddress func() string
	// IsRefusedAsRemoved is the condition of API-AUTH-3.
	IsRefusedAsRemoved func() bool

	GetPeerClockMs   func() uint64
	ListAbsentGroups func() []types.SetEntry
}

// Server is safe for concurrent use.
type Server struct {
	Options
	limits *requestLimits
}

// NewServer returns a server that does not listen yet.
func NewServer(options Options) *Server { return &Server{options, newRequestLimits(&options)} }

// call is one request in progress.
type call struct {
	*Server
	*http.Request
	writer http.ResponseWriter
	// member is the token's, if tokens are required.
	member                uint64
	query                 url.Values
	hasStarted, hasWorker bool
	// readyPeriod is the period of the syncer in which requireReady passed, or zero if the answer does not depend on readiness.
	readyPeriod time.Duration
}

type route struct {
	method, pattern, mediaType string
	handle                     func(*call) error
}

func listRoutes() []route {
	const standard, own = "/eth/v1/", "/puddlewick/v1/"
	return []route{
		{"GET", healthPath, "", (*call).getHealth},
		{"GET", standard + "node/version", "", (*call).getVersion},
		{"GET", standard + "node/syncing", "", (*call).getSyncStatus},
		{"GET", standard + "node/identity", "", (*call).getIdentity},
		{"GET", standard + "node/peers", "", (*call).getPeers},
		{"GET", standard + "node/peer_count", "", (*call).getPeerCount},
		{"GET", standard + "beacon/genesis", "", (*call).getGenesis},
		{"GET", standard + "beacon/headers/{id}", "", (*call).getHeader},
		{"GET", standard + "beacon/states/{id}/root", "", (*call).getStateRoot},
		{"GET", standard + "beacon/states/{id}/finality_checkpoints", "", (*call).getFinalityCheckpoints},
		{"GET", eventsPath, "", (*call).streamEvents},
		{"GET", own + "config", "", (*call).getConfig},
		{"GET", own + "protocol", "", (*call).getProtocol},
		{"GET", own + "participation", "", (*call).getParticipation},
		{"GET", own + "checkpoints/{epoch}", "", (*call).getCheckpoint},
		{"GET", own + "accounts/{index}", "", (*call).getAccount},
		{"GET", own + "accounts/{index}/queue", mediaSSZ, (*call).getQueue},
		{"GET", own + "blocks/{id}", mediaSSZ, (*call).getBlock},
		{"GET", own + "blocks/{id}/segments", mediaSSZ, (*call).getSegments},
		{"GET", own + "blocks/{id}/manifest", mediaSSZ, (*call).getBlockManifest},
		{"GET", own + "blocks/{id}/parts/{index}", mediaSSZ, (*call).getBlockPart},
		{"GET", own + "headers", mediaSSZ, (*call).getHeaders},
		{"GET", own + "states/{id}", mediaSSZ, (*call).getState},
		{"GET", own + "states/{id}/manifest", mediaSSZ, (*call).getManifest},
		{"GET", own + "states/{id}/chunks/{index}", mediaSSZ, (*call).getChunk},
		{"GET", own + "finality_proofs/{slot}", mediaSSZ, (*call).getFinalityProof},
		{"GET", own + "handoffs", mediaSSZ, (*call).getHandoffs},
		{"GET", own + "anchor", mediaSSZ, (*call).getAnchor},
		{"POST", own + "transfers", "", (*call).submitTransfers},
		{"POST", own + "transfers/status", "", (*call).getStatuses},
		{"GET", own + "transfers/{id}", "", (*call).getStatus},
		{"GET", own + "members/{member}/transfers", "", (*call).getFeed},
		{"POST", own + "operations", "", (*call).submitOperation},
		{"GET", "/metrics", "", (*call).getMetrics},
	}
}

// NewHTTPServer returns a server with the API's handler and timeouts.
func (s *Server) NewHTTPServer() *http.Server {
	mux := http.NewServeMux()
	for _, current := range append(listRoutes(), route{pattern: "/"}) {
		mux.HandleFunc(current.pattern, func(writer http.ResponseWriter, request *http.Request) {
			c := &call{Server: s, Request: request, writer: writer}
			if err := c.dispatchRoute(&current); err != nil {
				c.writeError(cmp.Or(c.confirmReady(), err))
			}
		})
	}
	return &http.Server{
		Handler: mux, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: 16 << 10,
		ConnState: s.limits.trackConnection,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
		ErrorLog: slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
	}
}

func (c *call) dispatchRoute(current *route) error {
	controller := http.NewResponseController(c.writer)
	_ = controller.SetWriteDeadline(time.Now().Add(bodyTimeout + writeTimeout))
	if c.ContentLength != 0 {
		_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout))
	}
	err := c.checkAuthorization()
	if err != nil || current.pattern == healthPath && c.ContentLength != 0 {
		// net/http would otherwise wait for the body before it answers (API-LIMIT-2).
		c.writer.Header().Set("Connection", "close")
		_ = controller.SetReadDeadline(time.Now().Add(lingerTimeout))
	}
	if err == nil {
		c.query, err = parseQuery(c.URL.RawQuery)
	}
	if err != nil {
		return err
	}
	if current.handle == nil {
		return newNotFoundError("path=%q is not an endpoint", c.URL.Path)
	}
	methods := []string{current.method}
	if current.method == http.MethodGet && current.pattern != eventsPath {
		methods = append(methods, http.MethodHead)
	}
	if !slices.Contains(methods, c.Method) {
		c.writer.Header().Set("Allow", strings.Join(methods, ", "))
		return newError(http.StatusMethodNotAllowed, types.CodeMethodNotAllowed, "method=%q, expected %s", c.Method, current.method)
	}
	accept := strings.Join(c.Header.Values("Accept"), ",")
	if current.mediaType != "" && !isAcceptable(accept, current.mediaType) {
		return newError(http.StatusNotAcceptable, types.CodeNotAcceptable, "Accept=%q, expected one that allows %s", accept, current.mediaType)
	}
	switch current.pattern {
	case healthPath:
		return current.handle(c)
	case eventsPath:
		return c.runCounted(c.limits.eventStreams, current.handle)
	}
	return c.runCounted(c.limits.requests, func(c *call) error {
		if current.mediaType == mediaSSZ {
			if err := c.acquireWorker(); err != nil {
				return err
			}
		}
		return current.handle(c)
	})
}

// isAcceptable reports whether the most specific range of an Accept header that matches has a positive quality.
func isAcceptable(accept, mediaType string) bool {
	qualities := map[string]float64{}
	for element := range strings.SplitSeq(accept, ",") {
		mediaRange, parameters, _ := mime.ParseMediaType(element)
		quality, err := strconv.ParseFloat(parameters["q"], 64)
		qualities[mediaRange] = quality
		if err != nil {
			qualities[mediaRange] = 1
		}
	}
	mainType, _, _ := strings.Cut(mediaType, "/")
	for _, mediaRange := range []string{mediaType, mainType + "/*", "*/*"} {
		if quality, isListed := qualities[mediaRange]; isListed {
			return quality > 0
		}
	}
	return strings.TrimSpace(accept) == ""
}

// getNotReadyCode returns the sync state's name, or "" for a ready node.
func (s *Server) getNotReadyCode() types.Code {
	if current := s.Syncer.RefreshState(); current != syncer.Ready {
		return types.Code(current.String())
	}
	return ""
}

// requireReady refuses a request whose answer could be stale on a node that is not ready (API-READY-1).
// After it has passed, it fails once the node has returned to syncing, even if that is ready again.
func (c *call) requireReady() error {
	current, period := c.Syncer.RefreshPeriod()
	if current == syncer.Ready && c.readyPeriod != 0 && c.readyPeriod != period {
		current = syncer.Syncing
	}
	if current != syncer.Ready {
		return newError(http.StatusServiceUnavailable, types.Code(current.String()), "the node is %s, and answers for finalized data only", current)
	}
	c.readyPeriod = period
	return nil
}

// confirmReady repeats requireReady before the first byte of an answer that depends on it, because the request may have waited (SYNC-RETURN-2).
func (c *call) confirmReady() error {
	if c.hasStarted || c.readyPeriod == 0 {
		return nil
	}
	return c.requireReady()
}

// getFinalizedView returns the view if the node may report its finalized data (SYNC-PIN-1).
func (c *call) getFinalizedView() (*chain.View, error) {
	if !c.Chain.IsPinEstablished() {
		return nil, newError(http.StatusServiceUnavailable, types.CodeSyncing, "the node has not yet established --wss-checkpoint")
	}
	return c.Chain.GetView(), nil
}
