// Package metrics declares the Prometheus metrics of NODE-METRICS-1.
package metrics

import (
	"net/http"
	"time"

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
	SentGridFrames, ReceivedGridFrames, GridVerifications   prometheus.Counter
	ViewChanges, FullSlots                                  prometheus.Counter
	ImportSeconds, SlotSegments, TransferFinalitySeconds    prometheus.Histogram
	// OmittingSlots has the labels member and name.
	OmittingSlots *prometheus.CounterVec

	registry           *prometheus.Registry
	gossipMessages     *prometheus.CounterVec
	certificateSeconds *prometheus.HistogramVec
}

// Sample is a value that is read for each scrape.
type Sample struct {
	Name, Help string
	Labels     map[string]string
	Value      float64
	IsCounter  bool
}

// New registers the counters.
func New() *Metrics {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	gridFrames := factory.NewCounterVec(prometheus.CounterOpts{Name: "puddlewick_grid_frames_total", Help: "Frames of kinds 18 to 22."}, []string{"direction"})
	m := &Metrics{
		SentGridFrames:     gridFrames.WithLabelValues("sent"),
		ReceivedGridFrames: gridFrames.WithLabelValues("received"),
		GridVerifications:  newCounter("puddlewick_grid_verifications_total", "Pairing checks of the grid."),
		certificateSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "puddlewick_certificate_seconds", Help: "Time from a round's first own vote to its first certificate.",
			Buckets: []float64{0.05, 0.1, 0.15, 0.2, 0.25, 0.35, 0.5, 0.75, 1, 2, 4, 8},
		}, []string{"round"}),
		registry:           registry,
		Reorgs:             newCounter("beacon_reorgs_total", "Head changes to a non-descendant."),
		ImportedBlocks:     newCounter("puddlewick_imported_blocks_total", "Imported blocks."),
		ImportedTransfers:  newCounter("puddlewick_imported_transfers_total", "Transfers in imported blocks."),
		FailedBlocks:       newCounter("puddlewick_failed_blocks_total", "Correctly signed blocks that failed the transition."),
		ReceivedBlockBytes: newCounter("puddlewick_received_block_bytes_total", "Block bytes from gossip and sync, duplicates included."),
		ImportedBlockBytes: newCounter("puddlewick_imported_block_bytes_total", "Bytes of imported blocks."),
		BannedPeers:        newCounter("puddlewick_banned_peers_total", "Peers banned under NET-SCORE-1."),
		ViewChanges:        newCounter("puddlewick_view_changes_total", "Finalized view changes."),
		FullSlots:          newCounter("puddlewick_full_slots_total", "Finalized slots that reached the block limit."),
		OmittingSlots: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "puddlewick_omitting_slots_total", Help: "Slots in which a member's proposer left out a transfer of this node for four segment intervals.",
		}, []string{"member", "name"}),
		SlotSegments: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "puddlewick_slot_segments", Help: "Segments of each closed slot that has a block.", Buckets: []float64{1, 2, 4, 8, 12, 16, 31},
		}),
		TransferFinalitySeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "puddlewick_transfer_finality_seconds", Help: "Time from an acknowledged transfer's first submission until it is finalized.",
			Buckets: []float64{0.1, 0.25, 0.5, 0.75, 1, 1.5, 2, 3, 5, 7.5, 10, 20, 60, 300},
		}),
		ImportSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "puddlewick_block_import_seconds", Help: "Duration of the transition and its signature checks.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
		gossipMessages: factory.NewCounterVec(prometheus.CounterOpts{Name: "puddlewick_gossip_messages_total", Help: "Gossip messages by outcome."},
			[]string{"topic", "result"}),
	}
	m.certificateSeconds.WithLabelValues("block")
	m.certificateSeconds.WithLabelValues("finalize")
	for _, topic := range gossip.ListTopics() {
		for _, result := range []string{"accept", "ignore", "reject", "duplicate", "dropped"} {
			m.gossipMessages.WithLabelValues(topic, result)
		}
	}
	return m
}

// CountGossip counts a message on the topic with that name.
func (m *Metrics) CountGossip(topic, result string) {
	m.gossipMessages.WithLabelValues(topic, result).Inc()
}

// ObserveCertificate records the duration of a round.
func (m *Metrics) ObserveCertificate(isFinalize bool, latency time.Duration) {
	round := "block"
	if isFinalize {
		round = "finalize"
	}
	m.certificateSeconds.WithLabelValues(round).Observe(latency.Seconds())
}

// NewHandler returns the handler of /metrics, which calls read for each scrape. Call it once.
func (m *Metrics) NewHandler(read func() ([]Sample, []limits.Usage)) http.Handler {
	m.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector(), gaugeCollector(read))
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{DisableCompression: true})
}

// gaugeCollector is an unchecked collector: it describes its metrics as it collects them.
type gaugeCollector func() ([]Sample, []limits.Usage)

func (gaugeCollector) Describe(chan<- *prometheus.Desc) {}

func (read gaugeCollector) Collect(output chan<- prometheus.Metric) {
	samples, usages := read()
	for _, sample := range samples {
		valueType := prometheus.GaugeValue
		if sample.IsCounter {
			valueType = prometheus.CounterValue
		}
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(sample.Name, sample.Help, nil, sample.Labels), valueType, sample.Value)
	}
	size := prometheus.NewDesc("puddlewick_memory_bytes", "Estimated size of a collection in memory.", []string{"name"}, nil)
	limit := prometheus.NewDesc("puddlewick_memory_limit_bytes", "Limit of a collection in memory.", []string{"name"}, nil)
	for _, usage := range usages {
		output <- prometheus.MustNewConstMetric(size, prometheus.GaugeValue, float64(usage.Bytes), usage.Name)
		output <- prometheus.MustNewConstMetric(limit, prometheus.GaugeValue, float64(usage.LimitBytes), usage.Name)
	}
}
