// Package metrics declares the Prometheus metrics of NODE-METRICS-1.
package metrics

import (
	"net/http"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
)

// Metrics has the counters. Gauges are read when they are scraped.
type Metrics struct {
	Reorgs, ImportedBlocks, ImportedTransfers, FailedBlocks prometheus.Counter
	ReceivedBlockBytes, ImportedBlockBytes, BannedPeers     prometheus.Counter
	ImportSeconds                                           prometheus.Histogram

	registry       *prometheus.Registry
	gossipMessages *prometheus.CounterVec
}

// Gauge is one reading.
type Gauge struct {
	Name, Help string
	Value      float64
}

// New registers the metrics. read is called for each scrape.
func New(read func() ([]Gauge, []limits.Usage)) *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector(), gaugeCollector(read))
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &Metrics{
		registry:           registry,
		Reorgs:             newCounter("beacon_reorgs_total", "Head changes to a non-descendant."),
		ImportedBlocks:     newCounter("puddlewick_imported_blocks_total", "Imported blocks."),
		ImportedTransfers:  newCounter("puddlewick_imported_transfers_total", "Transfers in imported blocks."),
		FailedBlocks:       newCounter("puddlewick_failed_blocks_total", "Correctly signed blocks that failed the transition."),
		ReceivedBlockBytes: newCounter("puddlewick_received_block_bytes_total", "Block bytes from gossip and sync, duplicates included."),
		ImportedBlockBytes: newCounter("puddlewick_imported_block_bytes_total", "Bytes of imported blocks."),
		BannedPeers:        newCounter("puddlewick_banned_peers_total", "Peers banned under NET-SCORE-1."),
		ImportSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "puddlewick_block_import_seconds", Help: "Duration of the transition and its signature checks.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
		gossipMessages: factory.NewCounterVec(prometheus.CounterOpts{Name: "puddlewick_gossip_messages_total", Help: "Gossip messages by outcome."}, []string{"topic", "result"}),
	}
	for _, topic := range append(gossip.ListGlobalTopics(), "vote") {
		for _, result := range []string{"accept", "ignore", "reject", "duplicate", "dropped"} {
			m.gossipMessages.WithLabelValues(topic, result)
		}
	}
	return m
}

// CountGossip counts a message on the topic with that name.
func (m *Metrics) CountGossip(topic, result string) {
	if strings.HasPrefix(topic, "vote_") && topic != gossip.TopicVoteEvidence {
		topic = "vote"
	}
	m.gossipMessages.WithLabelValues(topic, result).Inc()
}

// NewHandler returns the handler of /metrics.
func (m *Metrics) NewHandler() http.Handler {
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{DisableCompression: true})
}

// gaugeCollector is an unchecked collector: it describes its metrics as it collects them.
type gaugeCollector func() ([]Gauge, []limits.Usage)

func (gaugeCollector) Describe(chan<- *prometheus.Desc) {}

func (read gaugeCollector) Collect(output chan<- prometheus.Metric) {
	gauges, usages := read()
	for _, gauge := range gauges {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(gauge.Name, gauge.Help, nil, nil), prometheus.GaugeValue, gauge.Value)
	}
	size := prometheus.NewDesc("puddlewick_memory_bytes", "Estimated size of a collection in memory.", []string{"name"}, nil)
	limit := prometheus.NewDesc("puddlewick_memory_limit_bytes", "Limit of a collection in memory.", []string{"name"}, nil)
	for _, usage := range usages {
		output <- prometheus.MustNewConstMetric(size, prometheus.GaugeValue, float64(usage.Bytes), usage.Name)
		output <- prometheus.MustNewConstMetric(limit, prometheus.GaugeValue, float64(usage.LimitBytes), usage.Name)
	}
}
