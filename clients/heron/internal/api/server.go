// Package api is the HTTP API (api.md).
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/identity"
	"puddlewick.example/puddlewick/clients/heron/internal/p2p"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/socket"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of API-LIMIT-1.
const (
	maxBatchItems = 10_000
	maxBodyBytes  = 8 << 20
	headerTimeout = 10 * time.Second
	bodyTimeout   = 30 * time.Second
	// writeTimeout applies to each writeChunkBytes of a response, not to the whole.
	writeTimeout    = 10 * time.Second
	writeChunkBytes = 64 << 10
	maxCachedTokens = 256
	healthPath      = "/eth/v1/node/health"
	eventsPath      = "/eth/v1/events"
	// discardTimeout lets a refused client finish sending, since a close with unread data could discard the response.
	discardTimeout = time.Second
	// maxBodyParsers bounds the memory of parsed items that no budget covers yet (API-LIMIT-2).
	maxBodyParsers = 4
)

// Options configures New.
type Options struct {
	Core           *core.Core
	Identity       *identity.Identity
	Logger         *slog.Logger
	MetricsHandler http.Handler
	ListPeers      func() []p2p.PeerInfo
	// GetDuplicateAddress returns the address of another node with this node's key, or the empty string (NET-KEY-1).
	GetDuplicateAddress func() string
	// ListenAddress is host:port.
	ListenAddress string
	// CertificatePath and KeyPath switch on TLS and tokens.
	CertificatePath, KeyPath string
	// TokenMembers lists the foreign members whose tokens are accepted.
	TokenMembers       []uint
	TransfersPerSecond int
}

// Server serves the API and /metrics.
type Server struct {
	Options
	events      *eventHub
	blocks      *summaryCache
	mux         *http.ServeMux
	connections *connectionTable
	budgets     budgets
	// blockReads limits the requests that have a whole block in memory. None waits for a client meanwhile.
	blockReads  chan struct{}
	bodyParsers chan struct{}
	submitter   submitter

	mutex sync.Mutex
	// tokens holds the checkers of recently accepted tokens, which saves their signature checks.
	tokens   *bounded.Map[wire.SignedCredential, *wire.CredentialChecker]
	limiters map[uint64]*rate.Limiter
}

// request is one HTTP exchange.
type request struct {
	*http.Request
	writer http.ResponseWriter
	// member is the token's member; nil without TLS.
	member  *uint64
	budgets *budgets
	// sourceBudget replaces the member's budgets; nil with TLS.
	sourceBudget *sourceBudget
	// reservedBytes of the response budget are held until the request ends.
	reservedBytes int
	// expansionBytes of the body budget cover the parsed items.
	expansionBytes int
}

// handler returns an error, whose rejection code selects the status, only before it has written.
type handler func(r *request) error

// New returns a server that is not listening yet.
func New(options Options) *Server {
	connections := newConnectionTable(socket.FitDescriptorLimit(maxConnections, socket.APIShare))
	s := &Server{
		Options: options, events: newEventHub(options.Core, connections), blocks: newSummaryCache(), mux: http.NewServeMux(),
		connections: connections, blockReads: make(chan struct{}, maxBlockReads), bodyParsers: make(chan struct{}, maxBodyParsers),
		tokens: bounded.NewMap[wire.SignedCredential, *wire.CredentialChecker](maxCachedTokens), limiters: map[uint64]*rate.Limiter{},
	}
	s.submitter.yield = s.Core.Chain.YieldToTransition
	s.submitter.process = func(transfers []types.SignedTransfer) []pool.Status {
		return s.Core.Pool.SubmitIfReady(transfers, s.checkReady)
	}

	routes := map[string]handler{
		"GET /metrics": func(r *request) error {
			s.MetricsHandler.ServeHTTP(r.writer, r.Request)
			return nil
		},
		"GET " + healthPath:                                   s.getHealth,
		"GET /eth/v1/node/version":                            s.getVersion,
		"GET /eth/v1/node/syncing":                            s.getSyncing,
		"GET /eth/v1/node/identity":                           s.getIdentity,
		"GET /eth/v1/node/peers":                              s.getPeers,
		"GET /eth/v1/node/peer_count":                         s.getPeerCount,
		"GET /eth/v1/beacon/genesis":                          s.getGenesis,
		"GET /eth/v1/beacon/headers/{id}":                     s.getHeader,
		"GET /eth/v1/beacon/states/{id}/root":                 s.getStateRoot,
		"GET /eth/v1/beacon/states/{id}/finality_checkpoints": s.getFinalityCheckpoints,
		"GET " + eventsPath:                                   func(r *request) error { return s.events.streamEvents(r, s.authenticateCaller) },
		"GET /puddlewick/v1/protocol":                         s.getProtocol,
		"GET /puddlewick/v1/participation":                    s.getParticipation,
		"GET /puddlewick/v1/config":                           s.getConfig,
		"GET /puddlewick/v1/checkpoints/{id}":                 s.getCheckpoint,
		"GET /puddlewick/v1/accounts/{index}":                 s.getAccount,
		"GET /puddlewick/v1/blocks/{id}":                      requireSSZ(s.getBlock),
		"GET /puddlewick/v1/blocks/{id}/segments":             requireSSZ(s.getSegments),
		"GET /puddlewick/v1/blocks/{id}/manifest":             requireSSZ(s.getBlockManifest),
		"GET /puddlewick/v1/blocks/{id}/parts/{index}":        requireSSZ(s.getBlockPart),
		"GET /puddlewick/v1/accounts/{index}/queue":           requireSSZ(s.getAccountQueue),
		"GET /puddlewick/v1/headers":                          requireSSZ(s.getHeaders),
		"GET /puddlewick/v1/states/{id}":                      requireSSZ(s.getState),
		"GET /puddlewick/v1/states/{id}/manifest":             requireSSZ(s.getManifest),
		"GET /puddlewick/v1/states/{id}/chunks/{index}":       requireSSZ(s.getChunk),
		"GET /puddlewick/v1/finality_proofs/{id}":             requireSSZ(s.getFinalityProof),
		"GET /puddlewick/v1/handoffs":                         requireSSZ(s.getHandoffs),
		"GET /puddlewick/v1/anchor":                           requireSSZ(s.getAnchor),
		"POST /puddlewick/v1/transfers":                       s.postTransfers,
		"GET /puddlewick/v1/transfers/{id}":                   s.getTransfer,
		"POST /puddlewick/v1/transfers/status":                s.postStatusQuery,
		"GET /puddlewick/v1/members/{index}/transfers":        s.getFeed,
		"POST /puddlewick/v1/operations":                      s.postOperation,
	}
	for route, handle := range routes {
		method, path, _ := strings.Cut(route, " ")
		s.mux.Handle(path, s.adaptHandler(func(r *request) error {
			if r.Method != method && (r.Method != http.MethodHead || method != http.MethodGet || path == eventsPath) {
				r.writer.Header().Set("Allow", method)
				return newError(rule.CodeMethodNotAllowed, "method=%s, expected %s", r.Method, method)
			}
			if err := r.normalizeQuery(); err != nil {
				return err
			}
			return handle(r)
		}))
	}
	s.mux.Handle("/", s.adaptHandler(func(r *request) error {
		return cmp.Or(r.normalizeQuery(), newError(rule.CodeNotFound, "path=%.200q is not an endpoint", r.URL.Path))
	}))
	return s
}

// Start listens, and serves in the background until ctx ends. Requests that are running then may finish.
func (s *Server) Start(ctx context.Context, onError func(error)) error {
	listener, err := net.Listen("tcp", s.ListenAddress)
	if err != nil {
		return fmt.Errorf("--http-port: %w", err)
	}
	s.Logger.Info("serving the API", "address", listener.Addr().String())
	if s.CertificatePath != "" {
		certificate, err := config.ReadTLSCertificate(s.CertificatePath, s.KeyPath)
		if err != nil {
			return fmt.Errorf("--http-tls-cert and --http-tls-key: %w", err)
		}
		listener = tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12})
	}
	server := &http.Server{
		Handler: s.mux, ReadHeaderTimeout: headerTimeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		ConnState: s.connections.updateState,
		ErrorLog:  slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
	}
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			onError(fmt.Errorf("serve the API: %w", err))
		}
	}()
	context.AfterFunc(ctx, func() { _ = server.Shutdown(context.WithoutCancel(ctx)) }) // The process ends either way.
	return nil
}

func (s *Server) adaptHandler(handle handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		r := &request{Request: httpRequest, writer: writer, budgets: &s.budgets}
		if s.CertificatePath == "" {
			budget, releaseBudget := s.budgets.acquireSourceBudget(socket.ParseSource(r.RemoteAddr))
			defer releaseBudget()
			r.sourceBudget = budget
		}
		defer r.releaseResponseBytes()
		defer func() { r.getBodyBudget().releaseBytes(r.expansionBytes) }()
		if r.ContentLength != 0 {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(bodyTimeout))
		}
		r.extendWriteDeadline()
		err := s.authenticateCaller(r)
		if err == nil && r.URL.Path != healthPath && r.URL.Path != eventsPath {
			runningCount := r.getCounts().running.Add(1)
			defer r.getCounts().running.Add(-1)
			if limit := int64(s.connections.limit / runningRequestsDivisor); runningCount > limit {
				err = newError(rule.CodeRateLimited, "this member or source has %d requests in progress", limit)
			}
		}
		if err == nil && r.URL.Path != healthPath {
			s.connections.markActive(r.RemoteAddr)
		} else if r.ContentLength != 0 || rule.GetCode(err) == rule.CodeUnauthorized {
			// Otherwise net/http waits for the body before it responds (API-LIMIT-2).
			writer.Header().Set("Connection", "close")
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(discardTimeout))
		}
		if err == nil {
			err = r.handleWithinBudget(handle)
		}
		if err != nil {
			r.writeError(getErrorStatus(err), err)
		}
	}
}

// checkReady implements API-READY-1. Call it before reading the view that the answer uses, and again
// after any wait (SYNC-RETURN-2).
func (s *Server) checkReady() error {
	if state := s.Core.Sync.RefreshState(); state != syncer.Ready {
		return newError(rule.Code(state.String()), "the node is %s and answers only for finalized data", state)
	}
	return nil
}

// GetUsage reports the API's buffers.
func (s *Server) GetUsage() []bounded.Usage {
	budgetCount := 1 + len(s.TokenMembers)
	if s.CertificatePath == "" {
		budgetCount = overallBudgetFactor
	}
	return append(s.budgets.getUsage(budgetCount), s.events.getUsage(), s.blocks.getUsage(s.Core.Chain.GetBlockLimit()))
}

// HandleChainChange follows each change of the chain. It does not block.
func (s *Server) HandleChainChange(previous, current *chain.View, imported *chain.Import) {
	if imported != nil {
		s.blocks.addPartRoots(imported.Block)
	}
	s.events.publishChange(previous, current, imported)
}
