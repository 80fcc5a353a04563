package signer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"puddlewick.example/puddlewick/internal/signer/core"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// The port has no authentication, so these limits keep its clients from using up the signer's descriptors and memory.
	maxMonitorConnections = 16
	maxMonitorHeaderBytes = 8 << 10
	monitorIOTimeout      = 10 * time.Second
	statusTimeout         = 3 * time.Second
)

// monitor serves /metrics and /health.
type monitor struct {
	config      *signerconfig.File
	genesisRoot types.Root
	dialer      *dialer
	// statusRequests goes to the event loop, which answers on each channel without blocking.
	statusRequests chan<- chan core.Status
}

// startServer returns once the port is open. The caller closes the server.
func (m *monitor) startServer() (*http.Server, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(cmp.Or(m.config.MetricsAddress, "127.0.0.1"), strconv.Itoa(m.config.MetricsPort)))
	if err != nil {
		return nil, fmt.Errorf("open metrics-port: %w", err)
	}
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", m.newHandler(m.writeMetrics))
	routes.Handle("GET /health", m.newHandler(m.writeHealth))
	server := &http.Server{Handler: routes, ReadTimeout: monitorIOTimeout, WriteTimeout: monitorIOTimeout, MaxHeaderBytes: maxMonitorHeaderBytes}
	go func() { _ = server.Serve(netutil.LimitListener(listener, maxMonitorConnections)) }() // It ends with Close.
	return server, nil
}

// newHandler asks the event loop for each request, so that a loop that is blocked on the disk shows.
func (m *monitor) newHandler(respond func(http.ResponseWriter, *http.Request, core.Status)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		answer := make(chan core.Status, 1)
		select {
		case m.statusRequests <- answer:
			respond(writer, request, <-answer)
		case <-time.After(statusTimeout):
			m.writeHealth(writer, request, core.Status{Problem: fmt.Sprintf("the event loop has been blocked for %s; check the disk", statusTimeout)})
		}
	}
}

func (m *monitor) writeHealth(writer http.ResponseWriter, _ *http.Request, status core.Status) {
	writer.Header().Set("Content-Type", "application/json")
	body := signerconfig.Health{
		Status: "ok", Reason: status.Problem, GenesisRoot: m.genesisRoot, GroupID: m.config.GroupID,
		UsableClients: status.UsableClientCount, RequiredClients: m.config.RequiredClients, HighestVersion: types.LatestVersion,
	}
	if status.Problem != "" {
		body.Status = "not_voting"
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(writer).Encode(body) // It fails only if the client has gone.
}

func (m *monitor) writeMetrics(writer http.ResponseWriter, request *http.Request, status core.Status) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(sample{
		Status: status, requiredClientCount: m.config.RequiredClients, credentialExpiryTime: m.dialer.readExpiryTime(),
		labels: prometheus.Labels{"group_id": fmt.Sprint(*m.config.GroupID), "member": fmt.Sprint(m.dialer.member)},
	})
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(writer, request)
}
