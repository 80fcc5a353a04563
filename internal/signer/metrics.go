package signer

import (
	"github.com/prometheus/client_golang/prometheus"

	"puddlewick.example/puddlewick/internal/signer/core"
)

// sample is one reading of everything that the metrics report.
type sample struct {
	core.Status
	labels               prometheus.Labels
	requiredClientCount  int
	credentialExpiryTime uint64
}

// Describe sends nothing, which makes this an unchecked collector.
func (sample) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s sample) Collect(metrics chan<- prometheus.Metric) {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	addMetric := func(valueType prometheus.ValueType, name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("puddlewick_signer_"+name, help, nil, s.labels), valueType, value)
	}
	var health float64
	if s.Problem == "" {
		health = 1
	}
	addMetric(gauge, "healthy", "1 if /health answers 200.", health)
	addMetric(gauge, "clock_slot", "The slot by the signer's clock.", float64(s.ClockSlot))
	addMetric(gauge, "agreed_head_slot", "The slot of the best header that the required clients report, or 0.", float64(s.AgreedHeadSlot))
	addMetric(gauge, "block_round_seconds", "The longest of the last times from a block vote to its certificate.", float64(s.BlockRoundMs)/1000)
	addMetric(gauge, "pacing_delay_seconds", "The wait after a certificate before the next segment, which grows when CPU time is short.",
		float64(s.PacingDelayMs)/1000)
	addMetric(gauge, "lock_slot", "The lowest justified slot of a block that the signer votes for.", float64(s.LockSlot))
	addMetric(gauge, "usable_clients", "The number of clients with a usable node.", float64(s.UsableClientCount))
	addMetric(gauge, "required_clients", "The number of clients that must agree.", float64(s.requiredClientCount))
	addMetric(gauge, "last_vote_slot", "The slot of this process's latest block vote, or 0.", float64(s.Votes.LastSlot))
	addMetric(gauge, "last_finalize_vote_slot", "The slot of this process's latest finalize vote, or 0.", float64(s.FinalizeVotes.LastSlot))
	addMetric(gauge, "last_block_slot", "The slot of this process's latest block, or 0.", float64(s.Blocks.LastSlot))
	addMetric(counter, "votes_total", "Block votes that this process has signed.", float64(s.Votes.Count))
	addMetric(counter, "finalize_votes_total", "Finalize votes that this process has signed.", float64(s.FinalizeVotes.Count))
	addMetric(counter, "blocks_total", "Blocks that this process has signed.", float64(s.Blocks.Count))
	addMetric(gauge, "credential_expiry_timestamp_seconds",
		"The expiry of the credential that a node last accepted or of its renewal, or 0 if the file cannot be read.", float64(s.credentialExpiryTime))
}
