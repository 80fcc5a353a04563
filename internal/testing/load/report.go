package load

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/sdk"
)

// maxProblemCount is the number of wrong answers after which a run stops.
const maxProblemCount = 100

// Seconds is a latency. It is infinite for a transfer without a result, and then null in JSON.
type Seconds float64

// MarshalJSON implements json.Marshaler.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(s), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(s))
}

// Percentiles summarizes latencies from the intended submit time.
type Percentiles struct {
	P50 Seconds `json:"p50"`
	P99 Seconds `json:"p99"`
	Max Seconds `json:"max"`
}

func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %.2f s, p99 %.2f s, max %.2f s", p.P50, p.P99, p.Max)
}

// Latencies has both latencies of a set of transfers. Inclusion is in the block that was finalized.
type Latencies struct {
	Inclusion Percentiles `json:"inclusion_latency_seconds"`
	Finality  Percentiles `json:"finality_latency_seconds"`
}

// Counts counts transfers by their result.
type Counts struct {
	Submitted  uint64 `json:"submitted"`
	Settled    uint64 `json:"settled"`
	Rejected   uint64 `json:"rejected"`
	Expired    uint64 `json:"expired"`
	Unresolved uint64 `json:"unresolved"`
}

// Report is the outcome of a run.
type Report struct {
	Transfers Counts `json:"transfers"`
	Latencies
	// Phases has the latencies of each phase, if the load has several.
	Phases map[string]Latencies `json:"phases,omitempty"`
	// OfferedPerSecond is the rows over the last row's offset. IncludedPerSecond is the
	// finalized transfers over the time from the start to the last inclusion.
	OfferedPerSecond  float64 `json:"offered_per_second"`
	IncludedPerSecond float64 `json:"included_per_second"`
	// MaxSigningDelay is the longest time from a row's intended time to its first submission.
	// It is the generator's own share of the latencies.
	MaxSigningDelay Seconds `json:"max_signing_delay_seconds"`
	ResentCount     uint64  `json:"resent_count"`
	FailoverCount   uint64  `json:"failover_count"`
	// BackpressureCount counts the requests that met pool_full or rate_limited.
	BackpressureCount uint64 `json:"backpressure_count"`
	// CheckedStatusCount final statuses were compared with their blocks.
	CheckedStatusCount uint64 `json:"checked_status_count"`
	// BalanceChecks lists the nodes whose finalized accounts were compared with the replay.
	BalanceChecks []BalanceCheck `json:"balance_checks"`
	// Problems lists wrong answers.
	Problems []string `json:"problems"`
}

// BalanceCheck is a comparison of every account of one node.
type BalanceCheck struct {
	Node   int    `json:"node"`
	Client string `json:"client"`
	Slot   uint64 `json:"slot"`
}

// Err returns an error if a result is wrong or missing, or if no balances were checked.
func (r *Report) Err() error {
	switch {
	case len(r.Problems) > 0:
		return fmt.Errorf("%d wrong answers:\n%s", len(r.Problems), strings.Join(r.Problems[:min(len(r.Problems), 10)], "\n"))
	case r.Transfers.Unresolved > 0:
		return fmt.Errorf("%d of %d transfers have no final result", r.Transfers.Unresolved, r.Transfers.Submitted)
	case len(r.BalanceChecks) == 0:
		return fmt.Errorf("no node served its finalized state, so the balances after %d transfers are unchecked", r.Transfers.Submitted)
	}
	return nil
}

// histogram counts latencies by whole milliseconds, rounded up. Its size follows
// the longest latency, not the number of transfers.
type histogram []uint32

func (h *histogram) addLatency(latency time.Duration) {
	index := int((max(latency, 0) + time.Millisecond - 1) / time.Millisecond)
	if index >= len(*h) {
		*h = append(*h, make([]uint32, index+1-len(*h))...)
	}
	(*h)[index]++
}

// getPercentiles uses the nearest rank among totalCount samples. Those that h lacks are infinite.
func (h histogram) getPercentiles(totalCount uint64) Percentiles {
	getPercentile := func(percent uint64) Seconds {
		rank, cumulative := (totalCount*percent+99)/100, uint64(0)
		if rank == 0 {
			return 0
		}
		for milliseconds, count := range h {
			cumulative += uint64(count)
			if cumulative >= rank {
				return Seconds(milliseconds) / 1000
			}
		}
		return Seconds(math.Inf(1))
	}
	return Percentiles{getPercentile(50), getPercentile(99), getPercentile(100)}
}

type latencySamples struct {
	rowCount            uint64
	inclusion, finality histogram
}

func (s *latencySamples) summarizeSamples() Latencies {
	return Latencies{s.inclusion.getPercentiles(s.rowCount), s.finality.getPercentiles(s.rowCount)}
}

// statistics accumulates the report. Its mutex guards every field, and is never held while another is taken.
type statistics struct {
	mutex    sync.Mutex
	report   Report
	progress Progress
	overall  latencySamples
	phases   [traffic.PhaseCount]latencySamples
	// recent has the finality of the results since the last call of TakeRecentFinality.
	recent        latencySamples
	lastOffset    time.Duration
	lastInclusion time.Duration
	// resultBlocks has every block in which a bank has a result.
	resultBlocks map[sdk.BlockID]bool
}

func (s *statistics) applyChange(change func(*statistics)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(s)
}

func (s *statistics) getProgress() (progress Progress) {
	s.applyChange(func(s *statistics) { progress = s.progress })
	return progress
}

func (s *statistics) addRow(row traffic.Row) {
	s.progress.Submitted++
	s.overall.rowCount++
	s.phases[row.Phase].rowCount++
	s.lastOffset = row.Offset
}

func (s *statistics) addInclusion(e entry) {
	s.overall.inclusion.addLatency(e.includedAt - e.offset)
	s.phases[e.phase].inclusion.addLatency(e.includedAt - e.offset)
}

func (s *statistics) addResult(e entry, result *sdk.TransferStatus, finalizedAt time.Duration) {
	s.progress.Finalized++
	s.resultBlocks[sdk.BlockID{Position: result.BlockPosition, Root: result.BlockRoot}] = true
	switch result.Status {
	case sdk.StatusSettled:
		s.report.Transfers.Settled++
	case sdk.StatusExpired:
		s.report.Transfers.Expired++
	default:
		s.report.Transfers.Rejected++
	}
	s.addInclusion(e)
	s.recent.rowCount++
	s.recent.finality.addLatency(finalizedAt - e.offset)
	s.overall.finality.addLatency(finalizedAt - e.offset)
	s.phases[e.phase].finality.addLatency(finalizedAt - e.offset)
	s.lastInclusion = max(s.lastInclusion, e.includedAt)
}

func (s *statistics) buildReport() *Report {
	report := s.report
	report.Transfers.Submitted = s.progress.Submitted
	report.Transfers.Unresolved = s.progress.Submitted - s.progress.Finalized
	report.Latencies = s.overall.summarizeSamples()
	if s.phases[traffic.PhaseSteady].rowCount != s.overall.rowCount {
		report.Phases = map[string]Latencies{}
		for phase := range traffic.PhaseCount {
			if samples := &s.phases[phase]; samples.rowCount > 0 {
				report.Phases[phase.String()] = samples.summarizeSamples()
			}
		}
	}
	report.OfferedPerSecond = float64(s.progress.Submitted) / max(s.lastOffset, time.Second).Seconds()
	report.IncludedPerSecond = float64(s.progress.Finalized) / max(s.lastInclusion, time.Second).Seconds()
	return &report
}
