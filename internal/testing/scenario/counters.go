package scenario

import (
	"bytes"
	"context"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/sdk"
)

// counterIntervalSlots keeps the cost of serving /metrics out of a node's CPU time.
const counterIntervalSlots = 8

// fastCertificateSeconds is the bucket of puddlewick_certificate_seconds that counts as fast.
const fastCertificateSeconds = 0.35

// metricFamilies is one reading of a node's metrics, by name.
type metricFamilies map[string]*dto.MetricFamily

// sumValues adds a counter's or gauge's values over all labels.
func (f metricFamilies) sumValues(name string) (sum float64) {
	for _, metric := range f[name].GetMetric() {
		sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
	}
	return sum
}

// countCertificates returns the number of block rounds with a certificate, and of the fast ones.
func (f metricFamilies) countCertificates() (count, fastCount float64) {
	for _, metric := range f["puddlewick_certificate_seconds"].GetMetric() {
		if !slices.ContainsFunc(metric.GetLabel(), func(label *dto.LabelPair) bool { return label.GetValue() == "block" }) {
			continue
		}
		count = float64(metric.GetHistogram().GetSampleCount())
		for _, bucket := range metric.GetHistogram().GetBucket() {
			if bucket.GetUpperBound() <= fastCertificateSeconds {
				fastCount = float64(bucket.GetCumulativeCount())
			}
		}
	}
	return count, fastCount
}

// describeIncrease returns the event for the reading after previous. Counters restart with the process.
func (f metricFamilies) describeIncrease(previous metricFamilies) recording.Event {
	getIncrease := func(name string) float64 { return f.sumValues(name) - previous.sumValues(name) }
	if getIncrease("process_start_time_seconds") != 0 {
		previous = nil
	}
	count, fastCount := f.countCertificates()
	previousCount, previousFastCount := previous.countCertificates()
	return recording.Event{
		Kind:                  recording.KindCounters,
		ReceivedBlockBytes:    getIncrease("puddlewick_received_block_bytes_total"),
		ImportedBlockBytes:    getIncrease("puddlewick_imported_block_bytes_total"),
		BannedPeerCount:       getIncrease("puddlewick_banned_peers_total"),
		BannedLinkCount:       getIncrease("puddlewick_banned_links_total"),
		GridFrameCount:        getIncrease("puddlewick_grid_frames_total"),
		GridVerificationCount: getIncrease("puddlewick_grid_verifications_total"),
		CertificateCount:      count - previousCount,
		FastCertificateCount:  fastCount - previousFastCount,
		LiveHeapBytes:         f.sumValues("puddlewick_live_heap_bytes"),
	}
}

// runCounterQueries reads the counters at once, and then at an interval. Each node has its own phase.
func (o *observer) runCounterQueries(ctx context.Context) {
	interval := counterIntervalSlots * o.recorder.slotDuration
	o.queryCounters(ctx)
	for delay := interval * time.Duration(1+o.index*37%100) / 100; sdk.Sleep(ctx, delay) == nil; delay = interval {
		o.queryCounters(ctx)
	}
}

// queryCounters records the increase since the last reading. After a failure, the next reading includes it.
func (o *observer) queryCounters(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	sentMs := time.Now().UnixMilli()
	metrics, err := o.client.GetMetrics(ctx)
	if err != nil {
		return
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(metrics))
	if err != nil {
		return
	}
	if o.counters == nil && o.recorder.isExternal {
		o.counters = families // The counters include the time before the recording.
	}
	event := metricFamilies(families).describeIncrease(o.counters)
	event.StartMs = o.countersMs
	o.recordEvent(event)
	o.counters, o.countersMs = families, sentMs
}
