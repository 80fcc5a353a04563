package gateway

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
)

const metricsPath = "/metrics"

type metrics struct {
	handler         http.Handler
	registerer      prometheus.Registerer
	activeRequests  prometheus.Gauge
	requestDuration *prometheus.HistogramVec
	instantOutcomes *prometheus.CounterVec
	errors          *prometheus.CounterVec
}

func newMetrics(options Options) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registerer := prometheus.WrapRegistererWithPrefix("puddlewick_gateway_", registry)
	factory := promauto.With(registerer)
	getStatistics := options.Outbox.GetStatistics
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "queued_payments", Help: "Payments without a final result."},
		func() float64 { return float64(getStatistics().QueuedCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "finalized_payments_total", Help: "Queued payments that have got a final result."},
		func() float64 { return float64(getStatistics().DequeuedCount) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "finality_lag_slots", Help: "Slots from the last proved block to the clock."},
		func() float64 { return float64(getFinalityLag(options.Config, getStatistics())) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "resent_transfers_total", Help: "Transfers that were submitted again."},
		func() float64 { return float64(getStatistics().ResentCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "unchecked_transfers_total", Help: "Unchecked transfers, which were signed again."},
		func() float64 { return float64(getStatistics().UncheckedCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "node_backpressure_total", Help: "Submissions that a node deferred."},
		func() float64 { return float64(getStatistics().BackpressureCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "duplicate_payments_total",
		Help: "Settled transfers whose UETR another account of the member had settled."},
		func() float64 { return float64(getStatistics().DuplicateCount) })
	if options.APITokenExpiry != nil {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "api_token_expiry_timestamp_seconds",
			Help: "Expiry of the API token in use, or of a renewed one that the current node accepts."},
			func() float64 { return float64(options.APITokenExpiry().Unix()) })
	}
	if options.Peers != nil {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "peer_credential_expiry_timestamp_seconds", Help: "Expiry of --peer-credential."},
			func() float64 { return float64(options.Peers.GetCredentialExpiry().Unix()) })
	}
	if options.Policy != nil {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "policy_valid", Help: "0 while --policy is invalid, and new payments get 503."}, func() float64 {
			if options.Policy.GetError() != nil {
				return 0
			}
			return 1
		})
	}
	return &metrics{
		registerer:     registerer,
		handler:        promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		activeRequests: factory.NewGauge(prometheus.GaugeOpts{Name: "active_requests", Help: "Requests in progress."}),
		errors:         factory.NewCounterVec(prometheus.CounterOpts{Name: "errors_total", Help: "Error responses."}, []string{"error"}),
		instantOutcomes: factory.NewCounterVec(prometheus.CounterOpts{Name: "instant_outcomes_total",
			Help: "Reports on instant payments and returns, repeated ones included."},
			[]string{"side", "status"}),
		requestDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "request_seconds", Help: "Duration of requests, with the wait that they asked for.",
			Buckets: []float64{0.005, 0.02, 0.05, 0.2, 1, 3, 6, 7.5, 10, 15, 30, 120},
		}, []string{"route", "wait"}),
	}
}

func (m *metrics) finishRequest(request *http.Request, startedAt time.Time) {
	wait := request.URL.Query().Get("wait")
	if _, isValid := stageByWait[gatewayapi.Wait(wait)]; !isValid {
		wait = "" // A caller's text would create series without bound.
	}
	m.activeRequests.Dec()
	m.requestDuration.WithLabelValues(request.Pattern, wait).Observe(time.Since(startedAt).Seconds())
}

func (m *metrics) serveMetrics(writer http.ResponseWriter, request *http.Request) error {
	m.handler.ServeHTTP(writer, request)
	return nil
}
