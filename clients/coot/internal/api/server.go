// Package api serves the HTTP API of api.md.
package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"mime"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/p2p"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// The limits of API-LIMIT-1, and this client's own.
const (
	headerTimeout = 10 * time.Second
	bodyTimeout   = 30 * time.Second
	writeTimeout  = 30 * time.Second
	idleTimeout   = 2 * time.Minute
	// MaxConnections is the limit that the caller puts on the listener.
	MaxConnections  = 2048
	maxRunningFeeds = 4
	maxStateStreams = 4
)

const (
	mediaJSON = "application/json"
	mediaSSZ  = "application/octet-stream"
)

type object = map[string]any

// Server has the API's dependencies. It is safe for concurrent use once they are set.
type Server struct {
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
	// TransfersPerSecond is --http-rate-limit.
	TransfersPerSecond int
	// NoteAcceptance is called after a submission.
	NoteAcceptance func()
	// SubmitOperation validates an operation as gossip, keeps it and publishes it.
	SubmitOperation func(encoded []byte, root types.Root) error

	// feedSlots and stateSlots limit the requests that each hold a decoded block or a whole state.
	feedSlots, stateSlots chan struct{}
	// bulkQueryMutex lets one large status query at a time hold its working memory. It is never held during network I/O.
	bulkQueryMutex sync.Mutex
	// limiterMutex guards the rest; bodyBytes may be read without it.
	limiterMutex    sync.Mutex
	limiters        [types.MaxMembers]*rate.Limiter
	memberBodyBytes [types.MaxMembers]int64
	bodyBytes       atomic.Int64
}

// apiError is an error of API-ERROR-1.
type apiError struct {
	Code       int    `json:"code"`
	Identifier string `json:"error"`
	Message    string `json:"message"`
}

func (e *apiError) Error() string { return e.Message }

func newError(code int, identifier, format string, arguments ...any) error {
	return &apiError{code, identifier, fmt.Sprintf(format, arguments...)}
}

func newMalformedError(format string, arguments ...any) error {
	return newError(http.StatusBadRequest, "malformed_request", format, arguments...)
}

func newNotFoundError(format string, arguments ...any) error {
	return newError(http.StatusNotFound, "not_found", format, arguments...)
}

// call is one request in progress.
type call struct {
	*Server
	*http.Request
	writer http.ResponseWriter
	// member is the token's, if tokens are required.
	member     uint64
	hasStarted bool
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
		{"GET", standard + "events", "", (*call).streamEvents},
		{"GET", own + "config", "", (*call).getConfig},
		{"GET", own + "checkpoints/{epoch}", "", (*call).getCheckpoint},
		{"GET", own + "accounts/{index}", "", (*call).getAccount},
		{"GET", own + "blocks/{id}", mediaSSZ, (*call).getBlock},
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
	s.feedSlots, s.stateSlots = make(chan struct{}, maxRunningFeeds), make(chan struct{}, maxStateStreams)
	mux := http.NewServeMux()
	for _, current := range append(listRoutes(), route{pattern: "/"}) {
		mux.HandleFunc(current.pattern, func(writer http.ResponseWriter, request *http.Request) {
			c := &call{Server: s, Request: request, writer: writer}
			if err := c.dispatch(&current); err != nil {
				c.writeError(err)
			}
		})
	}
	return &http.Server{
		Handler: mux, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
	}
}

func (c *call) dispatch(current *route) error {
	controller := http.NewResponseController(c.writer)
	_ = controller.SetWriteDeadline(time.Now().Add(bodyTimeout + writeTimeout))
	if c.ContentLength != 0 {
		_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout))
	}
	if err := c.authorize(); err != nil {
		return err
	}
	if current.handle == nil {
		return newNotFoundError("path=%q is not an endpoint", c.URL.Path)
	}
	if c.Method != current.method {
		c.writer.Header().Set("Allow", current.method)
		return newError(http.StatusMethodNotAllowed, "method_not_allowed", "method=%q, expected %s", c.Method, current.method)
	}
	if accept := strings.Join(c.Header.Values("Accept"), ","); current.mediaType != "" && !isAcceptable(accept, current.mediaType) {
		return newError(http.StatusNotAcceptable, "not_acceptable", "Accept=%q, expected one that allows %s", accept, current.mediaType)
	}
	return current.handle(c)
}

// isAcceptable reports whether the most specific range of an Accept header that matches has a positive quality.
func isAcceptable(accept, mediaType string) bool {
	qualities := map[string]float64{}
	for element := range strings.SplitSeq(accept, ",") {
		mediaRange, parameters, _ := mime.ParseMediaType(element)
		quality, err := strconv.ParseFloat(parameters["q"], 64)
		if qualities[mediaRange] = quality; err != nil {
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

func (c *call) writeError(cause error) {
	failure, isKnown := errors.AsType[*apiError](cause)
	if c.hasStarted {
		c.Logger.Debug("a response was cut short", "path", c.URL.Path, "error", cause)
		panic(http.ErrAbortHandler) // The client must not take a partial body for a complete one.
	} else if errors.Is(cause, chain.ErrHistoryUnavailable) {
		failure = &apiError{http.StatusGone, "history_unavailable", cause.Error()}
	} else if !isKnown {
		c.Logger.Error("a request failed", "path", c.URL.Path, "error", cause)
		failure = &apiError{http.StatusInternalServerError, "internal_error", "the request failed; the node's log has the cause"}
	}
	if failure.Code == http.StatusTooManyRequests || failure.Code == http.StatusServiceUnavailable {
		c.writer.Header().Set("Retry-After", "1")
	}
	c.writer.Header().Set("Content-Type", mediaJSON)
	c.writer.WriteHeader(failure.Code)
	_ = json.NewEncoder(c.writer).Encode(failure)
}

// Write writes a part of a successful response. Each part has its own timeout, so a large body may take longer.
func (c *call) Write(data []byte) (int, error) {
	c.hasStarted = true
	_ = http.NewResponseController(c.writer).SetWriteDeadline(time.Now().Add(writeTimeout))
	return c.writer.Write(data)
}

func (c *call) writeBody(mediaType string, body []byte) error {
	c.writer.Header().Set("Content-Type", mediaType)
	c.writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, err := c.Write(body)
	return err
}

func (c *call) writeJSON(body any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	return c.writeBody(mediaJSON, encoded)
}

func (c *call) writeData(data any) error { return c.writeJSON(object{"data": data}) }

func (c *call) writeFlaggedData(data any, isFinalized bool) error {
	return c.writeJSON(object{"data": data, "finalized": isFinalized, "execution_optimistic": false})
}

func (c *call) setSSZHeaders(isFinalized bool) {
	c.writer.Header().Set("Content-Type", mediaSSZ)
	c.writer.Header().Set("Puddlewick-Finalized", strconv.FormatBool(isFinalized))
}

func (c *call) writeSSZ(encoded []byte, isFinalized bool) error {
	c.setSSZHeaders(isFinalized)
	return c.writeBody(mediaSSZ, encoded)
}

func formatNumber(value uint64) string { return strconv.FormatUint(value, 10) }

func parseNumber(name, text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newMalformedError("%s=%.80q, expected a decimal integer below 2^64", name, text)
	}
	return value, nil
}

// getQueryNumber returns a query parameter in minimum..maximum, or fallback if it is absent.
func (c *call) getQueryNumber(name string, fallback, minimum, maximum uint64) (uint64, error) {
	query := c.URL.Query()
	if !query.Has(name) {
		return fallback, nil
	}
	value, err := parseNumber(name, query.Get(name))
	if err == nil && (value < minimum || value > maximum) {
		err = newMalformedError("%s=%d, expected %d..%d", name, value, minimum, maximum)
	}
	return value, err
}

// getNotReadyCode returns "syncing", "diverged" or, for a ready node, "".
func (s *Server) getNotReadyCode() string {
	if current := s.Syncer.GetState(); current != syncer.Ready {
		return current.String()
	}
	return ""
}

// requireReady implements API-READY-1.
func (c *call) requireReady() error {
	if code := c.getNotReadyCode(); code != "" {
		return newError(http.StatusServiceUnavailable, code, "the node is %s, and answers for finalized data only", code)
	}
	return nil
}

// getFinalizedView returns the view if the node may report its finalized data (SYNC-PIN-1).
func (c *call) getFinalizedView() (*chain.View, error) {
	if !c.Chain.IsPinEstablished() {
		return nil, newError(http.StatusServiceUnavailable, "syncing", "the node has not yet established --wss-checkpoint")
	}
	return c.Chain.GetView(), nil
}

// GetUsage reports the request bodies and the event queues.
func (s *Server) GetUsage() []limits.Usage {
	return []limits.Usage{{Name: "request_bodies", Bytes: int(s.bodyBytes.Load()), LimitBytes: maxTotalBodyBytes}, s.Events.getUsage()}
}
