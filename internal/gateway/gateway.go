// Package gateway serves an outbox and a member's incoming payments over HTTP (docs/bank/gateway.md).
// It has no state of its own, so the outbox's guarantees hold for any number of gateways.
package gateway

import (
	"cmp"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/internal/gateway/balances"
	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/gateway/instant"
	"puddlewick.example/puddlewick/internal/gateway/peer"
	"puddlewick.example/puddlewick/internal/gateway/policy"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

// Options configures a Gateway. Only Mapping, APITokenExpiry and CheckMember are optional.
type Options struct {
	Config   types.Config
	Currency paymentfile.Currency
	// Outbox must deliver its whole queue and follow Members.
	Outbox  *outbox.Outbox
	Nodes   *sdk.Pool
	Members []uint64
	Mapping *paymentfile.Mapping
	Tokens  CallerTokens
	Limits  Limits
	Logger  *slog.Logger
	// SettlementTimeZone and EnvelopeElements are optional. A request's parameters replace the first and extend the second.
	SettlementTimeZone *time.Location
	EnvelopeElements   []string
	// APITokenExpiry returns when nodes start to refuse the token of Nodes. It is nil without a token.
	APITokenExpiry func() time.Time
	// CheckMember returns an error while Members may name another bank. It must not block.
	CheckMember func() error
	// Peers reaches other members' gateways, and Policy limits new payments. Both are optional.
	Peers  *peer.Endpoint
	Policy *policy.File
	// BalanceFloors, by account and in minor units, are exported for an alert.
	BalanceFloors map[uint64]uint64
	// InstantTimeout, unless zero, replaces instant.MaxTimeout.
	InstantTimeout time.Duration
}

// Gateway is an http.Handler.
type Gateway struct {
	Options
	router           *http.ServeMux
	instant          *instant.Service
	metrics          *metrics
	balances         *balances.Tracker
	monitor          outageMonitor
	responses        responseQueue
	errorLogThrottle rate.Sometimes

	requestPermits, largeFilePermits, filePaymentPermits, feedPermits, fundsPermit *semaphore.Weighted
}

// route is one operation of the OpenAPI file. handle returns an error only before it has written anything.
type route struct {
	method, path string
	// scopes has those of which a token needs one.
	scopes scopeSet
	// parameters are the valid query parameters. Ignoring a misspelt dry_run would pay a file.
	parameters []string
	handle     func(http.ResponseWriter, *http.Request) error
}

func (g *Gateway) listRoutes() []route {
	return []route{
		{http.MethodPut, "/v1/payments/{uetr}", scopePay, []string{"wait"}, g.putPayment},
		{http.MethodGet, "/v1/payments/{uetr}", scopeRead, []string{"wait", "sender"}, g.getPayment},
		{http.MethodDelete, "/v1/payments/{uetr}", scopePay, []string{"sender"}, g.deletePayment},
		{http.MethodPost, "/v1/payment-files", scopePay, fileParameters, g.postPaymentFile},
		{http.MethodGet, "/v1/incoming", scopeRead, []string{"cursor", "limit", "wait", "format", "member"}, g.listCredits},
		{http.MethodGet, "/v1/incoming/{uetr}", scopeRead, nil, g.getIncomingPayments},
		{http.MethodPost, "/v1/matches", scopeReceive, []string{"parties", "envelope_element"}, g.matchMessage},
		{http.MethodGet, "/v1/accounts/{index}", scopeRead, []string{"wait"}, g.getAccount},
		{http.MethodGet, "/v1/position", scopeRead, []string{"wait", "member"}, g.getPosition},
		{http.MethodGet, "/v1/receipts/{uetr}", scopeRead, []string{"sender"}, g.getReceipt},
		{http.MethodPost, "/v1/instant-payments", scopePay, []string{"envelope_element", "clearing_system"}, g.postInstantPayment},
		{http.MethodPut, "/v1/incoming/{uetr}/returns/{number}", scopePay, []string{"sender", "clearing_system"}, g.putReturn},
		{http.MethodGet, "/v1/inbox", scopeReceive, []string{"limit", "member"}, g.pollInbox},
		{http.MethodPut, "/v1/inbox/{id}", scopeReceive, nil, g.putDecision},
		{http.MethodPost, "/v1/instant-outcomes", scopeReceive, nil, g.postInstantOutcome},
		{http.MethodPost, "/v1/messages", scopePay | scopeReceive, []string{"member", "from_member"}, g.postMessage},
		{http.MethodGet, "/v1/health", scopeRead, nil, g.getHealth},
		{http.MethodGet, metricsPath, scopeRead, nil, g.metrics.serveMetrics},
	}
}

// New returns a gateway. It starts nothing.
func New(options Options) *Gateway {
	g := &Gateway{
		Options: options, router: http.NewServeMux(), instant: newInstantService(options), metrics: newMetrics(options),
		errorLogThrottle:   rate.Sometimes{Interval: time.Second},
		requestPermits:     semaphore.NewWeighted(options.Limits.RequestCount),
		largeFilePermits:   semaphore.NewWeighted(maxLargeFileCount),
		filePaymentPermits: semaphore.NewWeighted(paymentfile.MaxRowCount),
		feedPermits:        semaphore.NewWeighted(maxFeedReaderCount),
		fundsPermit:        semaphore.NewWeighted(1),
		balances: balances.NewTracker(balances.Options{
			Config: options.Config, Nodes: options.Nodes, Members: options.Members, TimeZone: cmp.Or(options.SettlementTimeZone, time.UTC), Logger: options.Logger,
			IsEager: len(options.BalanceFloors) > 0,
		}),
	}
	g.metrics.registerer.MustRegister(balanceCollector{g.balances, options.BalanceFloors, g.requireCheckedMember})
	g.monitor.setOutage(nil)
	methodsByPath := map[string][]string{}
	for _, r := range g.listRoutes() {
		methodsByPath[r.path] = append(methodsByPath[r.path], r.method)
		g.router.HandleFunc(r.method+" "+r.path, func(writer http.ResponseWriter, request *http.Request) { g.serveRoute(r, writer, request) })
	}
	for path, methods := range methodsByPath {
		allowed := strings.Join(methods, ", ")
		g.router.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Allow", allowed)
			g.writeError(writer, gatewayapi.NewError(gatewayapi.ErrMethodNotAllowed, "method=%.20q, expected %s", request.Method, allowed))
		})
	}
	g.router.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		g.writeError(writer, gatewayapi.NewError(gatewayapi.ErrNotFound, "path=%.100q is not an endpoint", request.URL.Path))
	})
	return g
}

// ServeHTTP implements http.Handler.
func (g *Gateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.ContentLength != 0 {
		setReadTimeout(writer, transferTimeout) // net/http reads a body that the handler has refused.
	}
	scopes := g.Tokens.getScopes(request)
	if scopes == 0 {
		writer.Header().Set("WWW-Authenticate", "Bearer")
		writer.Header().Set("Connection", "close") // Only callers may keep a connection.
		if request.ProtoMajor == 2 {
			request.Body.Close() // Only callers may fill the receive window. In HTTP/1, Close would wait for the body.
		}
		g.writeError(writer, gatewayapi.NewError(gatewayapi.ErrUnauthorized, "expected Authorization: Bearer with the caller token"))
		return
	}
	writer.Header().Set("Cache-Control", "no-store")
	g.router.ServeHTTP(writer, withScopes(request, scopes))
}

// requireCheckedMember guards every answer that depends on Members.
func (g *Gateway) requireCheckedMember() error {
	if g.CheckMember == nil {
		return nil
	}
	if err := g.CheckMember(); err != nil {
		return gatewayapi.NewError(gatewayapi.ErrUnavailable, "%v", err)
	}
	return nil
}

func (g *Gateway) serveRoute(r route, writer http.ResponseWriter, request *http.Request) {
	if err := requireScope(request, r.scopes); err != nil {
		g.writeError(writer, err)
		return
	}
	if r.path != metricsPath { // An overloaded gateway must still be observable.
		isAdmitted := g.requestPermits.TryAcquire(1)
		if !isAdmitted {
			g.writeError(writer, gatewayapi.NewError(gatewayapi.ErrRateLimited, "%d requests are in progress, which is the limit", g.Limits.RequestCount))
			return
		}
		defer g.requestPermits.Release(1)
	}
	g.metrics.activeRequests.Inc()
	defer g.metrics.finishRequest(request, time.Now())
	err := r.checkParameters(request)
	if err == nil {
		err = r.handle(writer, request)
	}
	if err != nil {
		g.writeError(writer, classifyError(err))
	}
}

func (r route) checkParameters(request *http.Request) error {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "query: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(r.parameters, name) {
			return gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "query parameter=%.40q, expected one of %q", name, r.parameters)
		}
		if len(values) > 1 && !slices.Contains(repeatableParameters, name) {
			return gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "query parameter %s is repeated, expected it once", name)
		}
	}
	return nil
}
