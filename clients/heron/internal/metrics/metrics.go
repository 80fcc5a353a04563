// Package metrics exports a node's Prometheus metrics (NODE-METRICS-1).
package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
)

// Results of puddlewick_gossip_messages_total.
const (
	ResultAccept    = "accept"
	ResultIgnore    = "ignore"
	ResultReject    = "reject"
	ResultDuplicate = "duplicate"
	ResultDropped   = "dropped"
)

// Metrics holds the counters that the node's parts update.
type Metrics struct {
	Reorgs, ImportedBlocks, ImportedTransfers, FailedBlocks prometheus.Counter
	ReceivedBlockBytes, ImportedBlockBytes, BannedPeers     prometheus.Counter
	SentGridFrames, ReceivedGridFrames, BannedLinks         prometheus.Counter
	ImportSeconds                                           prometheus.Histogram
	// OmittingSlots has the labels member and name.
	OmittingSlots *prometheus.CounterVec

	registry                                *prometheus.Registry
	gridVerifications                       prometheus.Counter
	blockRoundSeconds, finalizeRoundSeconds prometheus.Observer
	gossipMessages                          *prometheus.CounterVec
}

// New returns the metrics of one node, in a registry of their own.
func New() *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gridFrames := factory.NewCounterVec(prometheus.CounterOpts{Name: "puddlewick_grid_frames_total", Help: "Votes, sums, certificates and requests on links."},
		[]string{"direction"})
	roundSeconds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "puddlewick_certificate_seconds", Help: "Time from a round's first own vote to its first certificate.",
		Buckets: []float64{0.05, 0.1, 0.15, 0.2, 0.25, 0.35, 0.5, 0.75, 1, 2, 4, 8},
	}, []string{"round"})
	m := &Metrics{
		SentGridFrames:       gridFrames.WithLabelValues("sent"),
		ReceivedGridFrames:   gridFrames.WithLabelValues("received"),
		BannedLinks:          newCounter("puddlewick_banned_links_total", "Links and signers that broke a rule of the grid."),
		gridVerifications:    newCounter("puddlewick_grid_verifications_total", "The grid's pairing checks."),
		blockRoundSeconds:    roundSeconds.WithLabelValues("block"),
		finalizeRoundSeconds: roundSeconds.WithLabelValues("finalize"),
		registry:             registry,
		Reorgs:               newCounter("beacon_reorgs_total", "Head changes to a non-descendant."),
		ImportedBlocks:       newCounter("puddlewick_imported_blocks_total", "Imported blocks."),
		ImportedTransfers:    newCounter("puddlewick_imported_transfers_total", "Transfers in imported blocks."),
		FailedBlocks:         newCounter("puddlewick_failed_blocks_total", "Correctly signed blocks that failed the transition."),
		ReceivedBlockBytes:   newCounter("puddlewick_received_block_bytes_total", "Block bytes received, duplicates included."),
		ImportedBlockBytes:   newCounter("puddlewick_imported_block_bytes_total", "Block bytes imported."),
		BannedPeers:          newCounter("puddlewick_banned_peers_total", "Peers whose penalty reached 100."),
		ImportSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "puddlewick_block_import_seconds", Help: "Time of the transition and its signature checks.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
		OmittingSlots: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "puddlewick_omitting_slots_total", Help: "Slots whose proposer kept sending segments without a queued transfer.",
		}, []string{"member", "name"}),
		gossipMessages: factory.NewCounterVec(prometheus.CounterOpts{Name: "puddlewick_gossip_messages_total", Help: "Gossip messages."},
			[]string{"topic", "result"}),
	}
	for _, topic := range gossip.ListTopics() {
		for _, result := range []string{ResultAccept, ResultIgnore, ResultReject, ResultDuplicate, ResultDropped} {
			m.gossipMessages.WithLabelValues(topic, result)
		}
	}
	return m
}

// CountGossip counts one message on the topic with that name.
func (m *Metrics) CountGossip(topic, result string) {
	m.gossipMessages.WithLabelValues(topic, result).Inc()
}

// AddGauge exports the result of getValue.
func (m *Metrics) AddGauge(name, help string, getValue func() float64) {
	m.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue))
}

// AddUsage exports the result of getUsage (NODE-MEMORY-1).
func (m *Metrics) AddUsage(getUsage func() []bounded.Usage) {
	size := prometheus.NewDesc("puddlewick_memory_bytes", "Estimated size of a cache, pool or queue.", []string{"name"}, nil)
	limit := prometheus.NewDesc("puddlewick_memory_limit_bytes", "Limit of a cache, pool or queue.", []string{"name"}, nil)
	m.registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		for _, usage := range getUsage() {
			output <- prometheus.MustNewConstMetric(size, prometheus.GaugeValue, float64(usage.Bytes), usage.Name)
			output <- prometheus.MustNewConstMetric(limit, prometheus.GaugeValue, float64(usage.LimitBytes), usage.Name)
		}
	}))
}

// NewHandler serves /metrics. It does not compress, because a gzip writer takes a megabyte.
func (m *Metrics) NewHandler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{DisableCompression: true})
}

// CountVoteActions counts the grid's pairing checks and times its certificates.
func (m *Metrics) CountVoteActions(actions *grid.Actions) {
	m.gridVerifications.Add(float64(actions.PairingCount))
	for _, result := range actions.Results {
		if result.HasLatency && result.Certificate.Data.IsFinalize() {
			m.finalizeRoundSeconds.Observe(result.Latency.Seconds())
		} else if result.HasLatency {
			m.blockRoundSeconds.Observe(result.Latency.Seconds())
		}
	}
}

// AddLabelledGauge exports the values that collect reports at each scrape.
func (m *Metrics) AddLabelledGauge(name, help string, labels []string, collect func(report func(value float64, labelValues ...string))) {
	description := prometheus.NewDesc(name, help, labels, nil)
	m.registry.MustRegister(prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
		collect(func(value float64, labelValues ...string) {
			output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labelValues...)
		})
	}))
}
