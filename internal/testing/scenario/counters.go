package scenario

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/internal/testing/load/usage"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/sdk"
)

// counterIntervalSlots keeps the cost of serving /metrics out of a node's CPU time.
const counterIntervalSlots = 8

// counterTotals is one reading of a node's counters. They restart from 0 when processStartSeconds changes.
type counterTotals struct {
	processStartSeconds, receivedBlockBytes, importedBlockBytes, bannedPeerCount float64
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
	previous, totals := o.counters, counterTotals{
		usage.FindMetric(metrics, "process_start_time_seconds"), usage.FindMetric(metrics, "puddlewick_received_block_bytes_total"),
		usage.FindMetric(metrics, "puddlewick_imported_block_bytes_total"), usage.FindMetric(metrics, "puddlewick_banned_peers_total"),
	}
	if totals.processStartSeconds != previous.processStartSeconds {
		previous = counterTotals{}
	}
	o.record(recording.Event{
		Kind: recording.KindCounters, StartMs: o.countersMs, BannedPeerCount: totals.bannedPeerCount - previous.bannedPeerCount,
		ReceivedBlockBytes: totals.receivedBlockBytes - previous.receivedBlockBytes, ImportedBlockBytes: totals.importedBlockBytes - previous.importedBlockBytes,
	})
	o.counters, o.countersMs = totals, sentMs
}
