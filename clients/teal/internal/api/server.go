// Package api implements the HTTP API of api.md.
package api

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"puddlewick.example/puddlewick/clients/teal/internal/connlimit"
	"puddlewick.example/puddlewick/clients/teal/internal/node"
	"puddlewick.example/puddlewick/clients/teal/internal/rawsocket"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	healthPath      = "/eth/v1/node/health"
	eventsPath      = "/eth/v1/events"
	mediaJSON       = "application/json"
	mediaSSZ        = "application/octet-stream"
	headerTimeout   = 10 * time.Second
	bodyTimeout     = 30 * time.Second
	idleTimeout     = 2 * time.Minute
	maxHeaderBytes  = 16 << 10
	credentialBytes = 121
	secretBytes     = 32
	// discardedBodyTimeout bounds the read of an unused body after the answer, which a reset could otherwise overtake.
	discardedBodyTimeout = 500 * time.Millisecond
)

type object = map[string]any

// call is one request with the node's snapshot of that moment.
type call struct {
	*Server
	writer   pacedWriter
	request  *http.Request
	snapshot *node.Snapshot
	// readySnapshot is the snapshot on whose readiness the answer depends, or nil.
	readySnapshot *node.Snapshot
	// canonicalRoot and canonicalPosition identify the path's block once it is known to be on the head's chain.
	canonicalRoot     types.Root
	canonicalPosition types.Position
	// member is the member of the request's token, if tokens are on.
	member   uint64
	query    url.Values
	releases []func()
	// isReadingBody is true until a declared body has arrived whole.
	isReadingBody atomic.Bool
	// bodyBudgets is nil until the call's first reservation from them.
	bodyBudgets *bodyBudgets
}

// Server serves one node's API.
type Server struct {
	node              *node.Node
	mux               *http.ServeMux
	server            *http.Server
	listener          net.Listener
	metrics           http.Handler
	hasTLS            bool
	connections       *connlimit.Set[net.Conn]
	running           runningRequests
	ownerRequestLimit int
	feedBlocks        *blockCache
	totalBodyBudgets  *bodyBudgets
	// blockReads has one permit for each core, for reading whole blocks into memory.
	responseBudget, smallResponseBudget, answerBudget *semaphore.Weighted
	stateCopies, eventStreams, blockReads             *semaphore.Weighted

	// open is read-locked by each handler, and locked for good by Close.
	open sync.RWMutex

	mutex            sync.Mutex
	memberLimits     map[uint64]*memberLimits
	ownerBodyBudgets map[bodyOwner]*bodyBudgets
}

// Listen opens the HTTP port. Serve starts to answer.
func Listen(served *node.Node) (*Server, error) {
	settings := served.Options
	s := &Server{
		node: served, mux: http.NewServeMux(), hasTLS: settings.TLSCertificateFile != "", memberLimits: map[uint64]*memberLimits{},
		metrics:     promhttp.HandlerFor(served.Metrics.Registry, promhttp.HandlerOpts{DisableCompression: true}),
		connections: connlimit.New[net.Conn](connlimit.ScaleLimit(maxConnections)), responseBudget: semaphore.NewWeighted(responseBudgetBytes),
		answerBudget:        semaphore.NewWeighted(answerBudgetBytes),
		smallResponseBudget: semaphore.NewWeighted(smallResponseBudgetBytes),
		stateCopies:         semaphore.NewWeighted(maxStateCopies), eventStreams: semaphore.NewWeighted(int64(connlimit.ScaleLimit(maxEventStreams))),
		ownerBodyBudgets: map[bodyOwner]*bodyBudgets{}, totalBodyBudgets: newBodyBudgets(totalBodyBudgetFactor),
		running: runningRequests{byOwner: map[bodyOwner][]*call{}}, ownerRequestLimit: getOwnerRequestLimit(),
		feedBlocks: newBlockCache(), blockReads: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0))),
	}
	s.server = &http.Server{
		Handler: s.mux, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(served.Logger.Handler(), slog.LevelDebug), ConnState: s.trackConnection, Protocols: new(http.Protocols),
		ConnContext: addConnectionToContext,
	}
	s.server.Protocols.SetHTTP1(true) // With HTTP/2, the limit on connections would not bound requests.
	if s.hasTLS {
		certificate, err := settings.ReadTLSCertificate()
		if err != nil {
			return nil, fmt.Errorf("read http-tls-cert and http-tls-key: %w", err)
		}
		s.server.TLSConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
	}
	s.addRoutes()
	var err error
	s.listener, err = net.Listen("tcp", net.JoinHostPort(settings.HTTPAddress, strconv.Itoa(int(settings.HTTPPort))))
	if err != nil {
		return nil, fmt.Errorf("listen on the HTTP port: %w", err)
	}
	return s, nil
}

// Serve answers requests until Close, and then returns nil.
func (s *Server) Serve() (err error) {
	listener := rawsocket.Listener{Listener: s.listener}
	if s.hasTLS {
		err = s.server.ServeTLS(listener, "", "")
	} else {
		err = s.server.Serve(listener)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// Close ends every connection and waits for the handlers.
func (s *Server) Close() error {
	err := s.server.Close()
	s.open.Lock()
	return err
}

func (s *Server) addRoutes() {
	for pattern, handle := range map[string]func(*call) error{
		"GET " + healthPath:                                   (*call).getHealth,
		"GET /eth/v1/node/version":                            (*call).getVersion,
		"GET /eth/v1/node/syncing":                            (*call).getSyncing,
		"GET /eth/v1/node/identity":                           (*call).getIdentity,
		"GET /eth/v1/node/peers":                              (*call).getPeers,
		"GET /eth/v1/node/peer_count":                         (*call).getPeerCount,
		"GET /eth/v1/beacon/genesis":                          (*call).getGenesis,
		"GET /eth/v1/beacon/headers/{id}":                     (*call).getHeader,
		"GET /eth/v1/beacon/states/{id}/root":                 (*call).getStateRoot,
		"GET /eth/v1/beacon/states/{id}/finality_checkpoints": (*call).getFinalityCheckpoints,
		"GET " + eventsPath:                                   (*call).streamEvents,
		"GET /puddlewick/v1/config":                           (*call).getConfig,
		"GET /puddlewick/v1/checkpoints/{epoch}":              (*call).getCheckpoint,
		"GET /puddlewick/v1/accounts/{index}":                 (*call).getAccount,
		"GET /puddlewick/v1/accounts/{index}/queue":           requireSSZ((*call).getQueue),
		"GET /puddlewick/v1/protocol":                         (*call).getProtocol,
		"GET /puddlewick/v1/participation":                    (*call).getParticipation,
		"GET /puddlewick/v1/blocks/{id}/manifest":             requireSSZ((*call).getBlockManifest),
		"GET /puddlewick/v1/blocks/{id}/parts/{index}":        requireSSZ((*call).getBlockPart),
		"GET /puddlewick/v1/blocks/{id}":                      requireSSZ((*call).getBlock),
		"GET /puddlewick/v1/blocks/{id}/segments":             requireSSZ((*call).getSegments),
		"GET /puddlewick/v1/headers":                          requireSSZ((*call).getHeaders),
		"GET /puddlewick/v1/states/{id}":                      requireSSZ((*call).getState),
		"GET /puddlewick/v1/states/{id}/manifest":             requireSSZ((*call).getManifest),
		"GET /puddlewick/v1/states/{id}/chunks/{index}":       requireSSZ((*call).getChunk),
		"GET /puddlewick/v1/finality_proofs/{slot}":           requireSSZ((*call).getFinalityProof),
		"GET /puddlewick/v1/handoffs":                         requireSSZ((*call).getHandoffs),
		"GET /puddlewick/v1/anchor":                           requireSSZ((*call).getAnchor),
		"POST /puddlewick/v1/transfers":                       (*call).postTransfers,
		"GET /puddlewick/v1/transfers/{id}":                   (*call).getTransfer,
		"POST /puddlewick/v1/transfers/status":                (*call).postStatuses,
		"GET /puddlewick/v1/members/{member}/transfers":       (*call).getFeed,
		"POST /puddlewick/v1/operations":                      (*call).postOperation,
		"GET /metrics":                                        func(c *call) error { s.metrics.ServeHTTP(c.writer, c.request); return nil },
	} {
		method, path, _ := strings.Cut(pattern, " ")
		s.addRoute(path, func(c *call) error {
			if c.request.Method != method && (method != http.MethodGet || path == eventsPath || c.request.Method != http.MethodHead) {
				c.writer.Header().Set("Allow", method)
				return newHTTPError(http.StatusMethodNotAllowed, types.CodeMethodNotAllowed, "method=%s, expected %s", c.request.Method, method)
			}
			return handle(c)
		})
	}
	s.addRoute("/", func(c *call) error { return failNotFound("path=%q is no endpoint", c.request.URL.Path) })
}

func (s *Server) addRoute(path string, handle func(*call) error) {
	s.mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
		s.open.RLock()
		defer s.open.RUnlock()
		paced := pacedWriter{writer}
		defer paced.extendDeadline() // For the server's final flush.
		c := &call{Server: s, writer: paced, request: request, snapshot: s.node.EvaluateSnapshot()}
		defer c.releaseBudgets()
		defer s.running.removeCall(c)
		err := cmp.Or(c.admitRequest(), c.parseQuery())
		if err == nil {
			err = c.runHandler(handle)
		}
		if err != nil {
			s.node.ExitOnDamage(err)
			c.writeError(cmp.Or(c.recheckReady(), err))
		}
	})
}

// requireReady fails unless the node may answer head queries (API-READY-1).
func (c *call) requireReady() error {
	if c.snapshot.IsReady() {
		c.readySnapshot = c.snapshot
	}
	return c.snapshot.CheckReady()
}

// recheckReady repeats a successful requireReady before the answer is written (SYNC-RETURN-2).
func (c *call) recheckReady() error {
	if c.readySnapshot == nil {
		return nil
	}
	return c.node.CheckStillReady(c.readySnapshot)
}

// requirePin checks that the trusted checkpoint is confirmed, for a request about finalized data (SYNC-PIN-1). A node that is not pinned is
// not ready.
func (c *call) requirePin() error {
	if c.snapshot.IsPinned {
		return nil
	}
	return c.requireReady()
}
