// Package api is the HTTP API (api.md).
package api

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/p2p"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/service"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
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
	// writeTimeout applies to each write of a response, not to the whole.
	writeTimeout    = 30 * time.Second
	maxCachedTokens = 256
	healthPath      = "/eth/v1/node/health"
)

// Server serves the API and /metrics.
type Server struct {
	*service.Context
	Events    *EventHub
	network   *p2p.Network
	mux       *http.ServeMux
	bodies    byteBudget
	submitter submitter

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
	member *uint64
}

// handler returns an error, whose rejection code selects the status, only before it has written.
type handler func(r *request) error

// New returns a server that is not listening yet.
func New(shared *service.Context, network *p2p.Network) *Server {
	s := &Server{
		Context: shared, Events: newEventHub(shared), network: network, mux: http.NewServeMux(),
		tokens: bounded.NewMap[wire.SignedCredential, *wire.CredentialChecker](maxCachedTokens), limiters: map[uint64]*rate.Limiter{},
	}
	s.submitter.process = func(transfers []types.SignedTransfer) []pool.Status { return s.Core.Pool.Submit(transfers) }
	s.submitter.window = min(shared.Identity.Chain.Rules.Config.Slots(1)/100, maxGroupWindow)
	metricsHandler := shared.Metrics.NewHandler()
	routes := map[string]handler{
		"GET /metrics": func(r *request) error {
			metricsHandler.ServeHTTP(r.writer, r.Request)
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
		"GET /eth/v1/events":                                  s.Events.subscribe,
		"GET /puddlewick/v1/config":                           s.getConfig,
		"GET /puddlewick/v1/checkpoints/{id}":                 s.getCheckpoint,
		"GET /puddlewick/v1/accounts/{index}":                 s.getAccount,
		"GET /puddlewick/v1/blocks/{id}":                      requireSSZ(s.getBlock),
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
		s.mux.Handle(path, s.adapt(func(r *request) error {
			if r.Method != method && (r.Method != http.MethodHead || method != http.MethodGet) {
				r.writer.Header().Set("Allow", method)
				return newError(rule.CodeMethodNotAllowed, "method=%s, expected %s", r.Method, method)
			}
			return handle(r)
		}))
	}
	s.mux.Handle("/", s.adapt(func(r *request) error {
		return newError(rule.CodeNotFound, "path=%.200q is not an endpoint", r.URL.Path)
	}))
	return s
}

// Start listens, and serves in the background until the process ends.
func (s *Server) Start(onError func(error)) error {
	listener, err := net.Listen("tcp", config.JoinAddress(s.Flags.HTTPAddress, s.Flags.HTTPPort))
	if err != nil {
		return fmt.Errorf("listen on --http-port=%d: %w", s.Flags.HTTPPort, err)
	}
	s.Logger.Info("serving the API", "address", listener.Addr().String())
	if s.Flags.HTTPCertPath != "" {
		certificate, err := tls.LoadX509KeyPair(s.Flags.HTTPCertPath, s.Flags.HTTPKeyPath)
		if err != nil {
			return fmt.Errorf("--http-tls-cert and --http-tls-key: %w", err)
		}
		listener = tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12})
	}
	server := &http.Server{
		Handler: s.mux, ReadHeaderTimeout: headerTimeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
		ErrorLog: slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
	}
	go func() { onError(fmt.Errorf("serve the API: %w", server.Serve(listener))) }()
	return nil
}

func (s *Server) adapt(handle handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		r := &request{Request: httpRequest, writer: writer}
		if r.ContentLength != 0 {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(bodyTimeout))
		}
		r.extendWriteDeadline()
		err := s.authenticate(r)
		if err == nil {
			err = handle(r)
		}
		if err != nil {
			r.writeError(getErrorStatus(err), err)
		}
	}
}

// authenticate implements API-AUTH-1.
func (s *Server) authenticate(r *request) error {
	if s.Flags.HTTPCertPath == "" {
		host, _, err := net.SplitHostPort(r.Host)
		if err != nil {
			host = strings.Trim(r.Host, "[]")
		}
		if !config.IsLoopback(host) {
			return newError(rule.CodeUnauthorized, "Host=%.100q, expected localhost or a loopback address", r.Host)
		}
		return nil
	}
	if r.URL.Path == healthPath {
		return nil
	}
	scheme, text, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	token, err := config.DecodeHex(text, wire.SignedCredentialBytes+32)
	if err != nil || !strings.EqualFold(scheme, "Bearer") {
		return newError(rule.CodeUnauthorized, "expected the header Authorization: Bearer and a token of 306 hex digits")
	}
	return ssz.DecodeThen(token[:wire.SignedCredentialBytes], func(signed *wire.SignedCredential) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		checker, isCached := s.tokens.Get(*signed)
		if !isCached {
			checker = &wire.CredentialChecker{Signed: *signed, Role: wire.RoleToken}
		}
		checker.Subject = sha256.Sum256(token[wire.SignedCredentialBytes:])
		if err := s.Identity.Check(checker); err != nil {
			return newError(rule.CodeUnauthorized, "the token fails with %s", rule.GetCode(err))
		}
		s.tokens.Put(*signed, checker)
		r.member = &signed.Credential.Member
		return nil
	})
}

// limitRate applies --http-rate-limit to a token's member.
func (s *Server) limitRate(r *request, transferCount int) error {
	if r.member == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limit := int(s.Flags.HTTPRateLimit)
	if s.limiters[*r.member] == nil {
		s.limiters[*r.member] = rate.NewLimiter(rate.Limit(limit), max(2*limit, maxBatchItems))
	}
	if !s.limiters[*r.member].AllowN(time.Now(), transferCount) {
		return newError(rule.CodeRateLimited, "member=%d exceeds %d transfers a second", *r.member, limit)
	}
	return nil
}

// checkReady implements API-READY-1. Call it before reading the view that the answer uses.
func (s *Server) checkReady() error {
	if state := s.Core.Sync.GetState(); state != syncer.Ready {
		return newError(rule.Code(state.String()), "the node is %s and answers only for finalized data", state)
	}
	return nil
}

// GetUsage reports the API's buffers.
func (s *Server) GetUsage() []bounded.Usage {
	return []bounded.Usage{s.bodies.getUsage(), s.Events.getUsage()}
}

func newError(code rule.Code, format string, arguments ...any) error {
	return rule.NewError("API-ERROR-1", code, format, arguments...)
}

var errorStatuses = map[rule.Code]int{
	rule.CodeMalformedRequest: 400, rule.CodeUnauthorized: 401, rule.CodeNotFound: 404, rule.CodeTransferNotFound: 404, rule.CodeMethodNotAllowed: 405,
	rule.CodeNotAcceptable: 406, rule.CodeHistoryUnavailable: 410, rule.CodeBatchTooLarge: 413, rule.CodeUnsupportedMediaType: 415,
	rule.CodeRateLimited: 429, rule.CodeSyncing: 503, rule.CodeDiverged: 503,
}

func getErrorStatus(err error) int {
	if status, isKnown := errorStatuses[rule.GetCode(err)]; isKnown {
		return status
	}
	return http.StatusInternalServerError
}

// writeError implements API-ERROR-1.
func (r *request) writeError(status int, err error) {
	body := object{"code": status, "error": "internal_error", "message": err.Error()}
	if rejection := rule.GetError(err); status != http.StatusInternalServerError {
		body["error"], body["message"] = rejection.Code, rejection.Detail
	}
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		r.writer.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		r.writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	r.writeJSON(status, body)
}

// object is a JSON object of a response.
type object = map[string]any

func formatNumber(value uint64) string { return strconv.FormatUint(value, 10) }

func parseNumber(name, text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newError(rule.CodeMalformedRequest, "%s=%.80q, expected a decimal integer below 2^64", name, text)
	}
	return value, nil
}

// parseQueryNumber returns a query parameter in low..high, or defaultValue if it is absent.
func (r *request) parseQueryNumber(name string, defaultValue, low, high uint64) (uint64, error) {
	query := r.URL.Query()
	if !query.Has(name) {
		return defaultValue, nil
	}
	value, err := parseNumber(name, query.Get(name))
	if err == nil && (value < low || value > high) {
		err = newError(rule.CodeMalformedRequest, "%s=%d, expected %d..%d", name, value, low, high)
	}
	return value, err
}

func (r *request) extendWriteDeadline() {
	_ = http.NewResponseController(r.writer).SetWriteDeadline(time.Now().Add(writeTimeout))
}

// Write writes a part of the body.
func (r *request) Write(data []byte) (int, error) {
	r.extendWriteDeadline()
	return r.writer.Write(data)
}

func (r *request) writeBody(status int, contentType string, body []byte) {
	r.writer.Header().Set("Content-Type", contentType)
	r.writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	r.writer.WriteHeader(status)
	_, _ = r.Write(body) // Nothing can be done for a client that has gone.
}

func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic("api: encode a response: " + err.Error())
	}
	return data
}

func (r *request) writeJSON(status int, body any) { r.writeBody(status, mediaJSON, encodeJSON(body)) }

func (r *request) writeData(data any) error {
	r.writeJSON(http.StatusOK, object{"data": data})
	return nil
}

// writeFinalizable writes a response that api.md marks with a dagger.
func (r *request) writeFinalizable(data any, isFinalized bool) error {
	r.writeJSON(http.StatusOK, object{"data": data, "finalized": isFinalized, "execution_optimistic": false})
	return nil
}
