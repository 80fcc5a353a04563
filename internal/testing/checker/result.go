package checker

import (
	"math"
	"slices"
	"strconv"

	"puddlewick.example/puddlewick/internal/testing/recording"
)

// The names of the checks.
const (
	P1           = "P1"
	P2           = "P2"
	P3           = "P3"
	P4           = "P4"
	P5           = "P5"
	Recording    = "recording"
	Replay       = "replay"
	Transfers    = "transfers"
	Conservation = "conservation"
	Processes    = "processes"
	Expectations = "expectations"
)

// maxListedViolations bounds the violations that one check lists; it counts all.
const maxListedViolations = 20

// Result is the verdict on a history, and the content of report.json.
type Result struct {
	FormatVersion int    `json:"format_version"`
	Name          string `json:"name"`
	IsPassed      bool   `json:"passed"`
	// Promises is true for a promise if the recording is complete and shows no violation of it.
	Promises  map[string]bool `json:"promises"`
	Exercised map[string]bool `json:"exercised"`
	Transfers struct {
		Submitted  int `json:"submitted"`
		Settled    int `json:"settled"`
		Rejected   int `json:"rejected"`
		Expired    int `json:"expired"`
		Unresolved int `json:"unresolved"`
	} `json:"transfers"`
	Latencies
	// Phases has the latencies of each phase, if the load has several.
	Phases      map[string]Latencies      `json:"phases,omitempty"`
	JoinSeconds []Number                  `json:"join_seconds"`
	Clients     map[string]*ClientFigures `json:"clients"`
	// Stages summarizes Segments. That and SlowTransfers have their own files.
	Stages        []StageLatency     `json:"stages"`
	Segments      []SegmentTimeline  `json:"-"`
	SlowTransfers []TransferTimeline `json:"-"`
	// Measures has every measure over the whole run.
	Measures     map[string]Number    `json:"measures"`
	Stalls       []Stall              `json:"stalls"`
	Expectations []ExpectationOutcome `json:"expectations"`
	Checks       []*CheckOutcome      `json:"checks"`
}

// CheckOutcome is the outcome of one check.
type CheckOutcome struct {
	Name             string   `json:"name"`
	Description      string   `json:"description"`
	IsExercised      bool     `json:"exercised"`
	ObservationCount int      `json:"observation_count"`
	ViolationCount   int      `json:"violation_count"`
	Violations       []string `json:"violations"`
}

// ExpectationOutcome is an expectation with the measured value.
type ExpectationOutcome struct {
	Description string `json:"description"`
	Value       Number `json:"value"`
	IsMet       bool   `json:"met"`
	// FinalityLatency is that of the window's transfers, for a measure of latency.
	FinalityLatency *Latency `json:"finality_latency_seconds,omitempty"`
	// Clients has each client's value of a measure whose Value is the highest of them.
	Clients map[string]Number `json:"clients,omitempty"`
	// LiveHeaps is set for memory_ratio, by client.
	LiveHeaps map[string]LiveHeap `json:"live_heaps,omitempty"`
}

// LiveHeap compares the highest live heap of a client's nodes in a period with that before it. It
// shows growth that the garbage collector's minimum heap hides from the anonymous memory.
type LiveHeap struct {
	EarlierPeakMiB Number `json:"earlier_peak_mib"`
	PeakMiB        Number `json:"peak_mib"`
	Ratio          Number `json:"ratio"`
}

// Latencies has both latencies of a set of transfers.
type Latencies struct {
	FinalityLatency  Latency `json:"finality_latency_seconds"`
	InclusionLatency Latency `json:"inclusion_latency_seconds"`
}

// Latency summarizes durations in seconds from the intended submit time.
type Latency struct {
	P50 Number `json:"p50"`
	P99 Number `json:"p99"`
	Max Number `json:"max"`
}

// ClientFigures is the cost of one node of a client with its signer: the mean CPU time and the highest peaks.
type ClientFigures struct {
	CPUMsPerSlot         Number `json:"cpu_ms_per_slot"`
	CPUMsPerSegment      Number `json:"cpu_ms_per_segment"`
	PeakRSSMiB           Number `json:"peak_rss_mib"`
	PeakAnonymousMiB     Number `json:"peak_anonymous_mib"`
	DiskBytesPerTransfer Number `json:"disk_bytes_per_transfer"`
	BlockCopies          Number `json:"block_copies"`
	// Timeline has one sample for each slot of the scenario, from slot 0.
	Timeline []Sample `json:"-"`
}

// Sample describes the nodes of one client in one slot.
type Sample struct {
	ReadyCount Number
	// HeadSlot and FinalizedSlot are medians over the nodes that answered.
	HeadSlot, FinalizedSlot Number
	// FinalityP99Seconds is over the transfers of that slot that this client's nodes acknowledged.
	FinalityP99Seconds Number
	AnonymousMiB       Number
}

// Stall is a period in which no quorum of the stake could communicate. Slots are the scenario's.
type Stall struct {
	FromSlot Number `json:"from_slot"`
	ToSlot   Number `json:"to_slot"`
	// CatchUpSlots runs from the end of the fault until two thirds of the stake has ready nodes.
	CatchUpSlots Number `json:"catch_up_slots"`
	// ResumeSlots runs from then until a block made after the stall began is reported as finalized.
	ResumeSlots Number `json:"resume_slots"`
	// BacklogSeconds runs from the end of the fault until every earlier transfer has its final result.
	BacklogSeconds Number               `json:"backlog_seconds"`
	Clients        map[string]StallCost `json:"clients"`
}

// StallCost is the cost of one node of a client with its signer in a stall.
type StallCost struct {
	// The CPU times are those of the first and the last quarter of the stall.
	EarlyCPUMsPerSlot Number `json:"early_cpu_ms_per_slot"`
	LateCPUMsPerSlot  Number `json:"late_cpu_ms_per_slot"`
	// The peaks are those before the stall, and from its start to the end of the recording.
	HealthyPeakMiB Number   `json:"healthy_peak_anonymous_mib"`
	PeakMiB        Number   `json:"peak_anonymous_mib"`
	MemoryRatio    Number   `json:"memory_ratio"`
	LiveHeap       LiveHeap `json:"live_heap"`
}

// Number is a figure that may be infinite (it never happened) or NaN (it was not measured). Both are null in JSON.
type Number float64

// IsFinite reports whether n is neither infinite nor NaN.
func (n Number) IsFinite() bool { return !math.IsInf(float64(n), 0) && !math.IsNaN(float64(n)) }

// String formats n with at most three decimals.
func (n Number) String() string {
	switch {
	case math.IsNaN(float64(n)):
		return "not measured"
	case !n.IsFinite():
		return "infinite"
	}
	return strconv.FormatFloat(math.Round(float64(n)*1000)/1000, 'f', -1, 64)
}

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if !n.IsFinite() {
		return []byte("null"), nil
	}
	return []byte(n.String()), nil
}

func newResult(recorded *recording.History) *Result {
	result := &Result{FormatVersion: 1, Name: recorded.Manifest.Name, JoinSeconds: []Number{}, Stalls: []Stall{}, Expectations: []ExpectationOutcome{}}
	for _, check := range [][2]string{
		{P1, "A finalized block is never reverted or lost"},
		{P2, "Every client reports identical state roots"},
		{P3, "No validator signs conflicting blocks or votes"},
		{P4, "A node votes and answers head queries only once it has caught up"},
		{P5, "Finality is delayed, not faked"},
		{Transfers, "Every transfer has exactly one final result"},
		{Conservation, "Money is conserved"},
		{Replay, "The reference accepts the finalized chain and its proofs"},
		{Processes, "No process crashes, and every node recovers"},
		{Recording, "The recording is complete"},
		{Expectations, "The scenario's expectations are met"},
	} {
		result.Checks = append(result.Checks, &CheckOutcome{Name: check[0], Description: check[1], Violations: []string{}})
	}
	return result
}

// GetCheck returns the outcome of the named check.
func (r *Result) GetCheck(name string) *CheckOutcome {
	return r.Checks[slices.IndexFunc(r.Checks, func(check *CheckOutcome) bool { return check.Name == name })]
}

func (r *Result) computeSummary() {
	r.IsPassed = !slices.ContainsFunc(r.Checks, func(check *CheckOutcome) bool { return check.ViolationCount > 0 })
	r.Promises, r.Exercised = map[string]bool{}, map[string]bool{}
	for _, name := range []string{P1, P2, P3, P4, P5} {
		r.Promises[name] = r.GetCheck(name).ViolationCount == 0 && r.GetCheck(Recording).ViolationCount == 0
		r.Exercised[name] = r.GetCheck(name).IsExercised
	}
}
