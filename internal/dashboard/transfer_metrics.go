package dashboard

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// maxMetricsNodes are read in one poll, in rotation, because /metrics costs a node more than the rest of a poll.
	maxMetricsNodes = 64
	// latencyWindow is short, so that the figure is normal soon after a stall.
	latencyWindow = 15 * time.Second
)

// histogram has the number of transfers within each bound in seconds, including +Inf.
type histogram map[float64]uint64

func (h histogram) getCount() uint64 { return h[math.Inf(1)] }

// getQuantileBounds returns the bucket that holds a quantile. h must not be empty.
func (h histogram) getQuantileBounds(quantile float64) (lowerSeconds, upperSeconds float64) {
	for _, upperSeconds = range slices.Sorted(maps.Keys(h)) {
		if float64(h[upperSeconds]) >= quantile*float64(h.getCount()) {
			break
		}
		lowerSeconds = upperSeconds
	}
	return lowerSeconds, upperSeconds
}

// metricsReading is the part of a node's metrics that concerns transfers.
type metricsReading struct {
	startSeconds, pendingCount float64
	latencies                  histogram
}

// latencyIncrease is the transfers that one node finalized between two readings, the second at time.
type latencyIncrease struct {
	time      time.Time
	latencies histogram
	// previousFinalizedCount is transferMetrics.finalizedCount before that poll.
	previousFinalizedCount uint64
}

// transferSummary is what the nodes' metrics say about transfers.
type transferSummary struct {
	// latencies covers latencyWindow up to lastFinalityTime. It is empty until a transfer has become final.
	latencies        histogram
	lastFinalityTime time.Time
	// finalizedCount is the chain's transfers since the start of that window. A node times only those that its present process acknowledged.
	finalizedCount uint64
	// pendingCount is the sum over the nodeCount nodes that answer and have been read. A node counts only what it has acknowledged.
	pendingCount uint64
	nodeCount    int
}

// transferMetrics keeps the readings between polls.
type transferMetrics struct {
	readings  map[string]metricsReading // By node name.
	increases []latencyIncrease
	nextIndex int
	// finalizedCount is the transfers that the chain has finalized from the first poll up to countedPosition, which is nil before that poll.
	finalizedCount, previousFinalizedCount uint64
	countedPosition                        *types.Position
}

func (m *transferMetrics) countFinalizedTransfers(o *observation) {
	m.previousFinalizedCount = m.finalizedCount
	if o.finalized == nil {
		return
	}
	position := o.finalized.Finalized.Header.Position
	if m.countedPosition != nil {
		transferCount, _ := o.tree.countTransfersAfter(o.finalized.Finalized, *m.countedPosition)
		m.finalizedCount, position = m.finalizedCount+transferCount, types.MaxPosition(position, *m.countedPosition)
	}
	m.countedPosition = &position
}

// readNodes reads the next nodes in rotation. The increase of one that fails to answer counts at its next reading.
func (m *transferMetrics) readNodes(ctx context.Context, o *observation) {
	m.countFinalizedTransfers(o)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for range min(len(o.nodes), maxMetricsNodes) {
		m.nextIndex = (m.nextIndex + 1) % len(o.nodes)
		node := &o.nodes[m.nextIndex]
		if node.err != nil {
			continue
		}
		requests.Go(func() {
			if reading, err := fetchMetrics(ctx, node); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				m.addReading(node.Name, reading, o.time)
			}
		})
	}
	requests.Wait()
}

func fetchMetrics(ctx context.Context, node *nodeState) (metricsReading, error) {
	text, err := node.Client.GetMetrics(ctx)
	if err != nil {
		return metricsReading{}, err
	}
	return parseMetrics(text)
}

func parseMetrics(text []byte) (metricsReading, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	getGauge := func(name string) (value float64) {
		for _, metric := range families[name].GetMetric() {
			value += metric.GetGauge().GetValue()
		}
		return value
	}
	reading := metricsReading{getGauge("process_start_time_seconds"), getGauge("puddlewick_pending_transfers"), histogram{}}
	for _, metric := range families["puddlewick_transfer_finality_seconds"].GetMetric() {
		for _, bucket := range metric.GetHistogram().GetBucket() {
			reading.latencies[bucket.GetUpperBound()] = bucket.GetCumulativeCount()
		}
		reading.latencies[math.Inf(1)] = metric.GetHistogram().GetSampleCount()
	}
	return reading, err
}

// addReading takes a node's first reading only as a baseline, since its transfers may be days old.
func (m *transferMetrics) addReading(nodeName string, reading metricsReading, now time.Time) {
	if m.readings == nil {
		m.readings = map[string]metricsReading{}
	}
	previous, hasPrevious := m.readings[nodeName]
	m.readings[nodeName] = reading
	if previous.startSeconds != reading.startSeconds {
		previous.latencies = nil // The counts restart with the process.
	}
	increase := histogram{}
	for bound, count := range reading.latencies {
		increase[bound] = count - min(count, previous.latencies[bound])
	}
	if hasPrevious && increase.getCount() > 0 {
		m.increases = slices.DeleteFunc(m.increases, func(earlier latencyIncrease) bool { return now.Sub(earlier.time) >= latencyWindow })
		m.increases = append(m.increases, latencyIncrease{now, increase, m.previousFinalizedCount})
	}
}

func (m *transferMetrics) summarizeNodes(nodes []nodeState) transferSummary {
	summary := transferSummary{latencies: histogram{}, finalizedCount: m.finalizedCount}
	if len(m.increases) > 0 {
		summary.finalizedCount -= m.increases[0].previousFinalizedCount
	}
	for _, increase := range m.increases {
		summary.lastFinalityTime = increase.time
		for bound, count := range increase.latencies {
			summary.latencies[bound] += count
		}
	}
	for _, node := range nodes {
		if reading, isRead := m.readings[node.Name]; isRead && node.err == nil {
			summary.pendingCount += uint64(reading.pendingCount)
			summary.nodeCount++
		}
	}
	return summary
}
