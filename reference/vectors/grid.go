package vectors

import (
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/grid"
)

// Collector is the input of the kind collector.
type Collector struct {
	NodeKey     types.EdKey `json:"node_key"`
	NodeCount   Uint        `json:"node_count"`
	MemberCount Uint        `json:"member_count"`
	Slots       []Uint      `json:"slots"`
}

// Kind implements Input.
func (Collector) Kind() string { return "collector" }

// Run implements Input.
func (in Collector) Run(*Failures) Object {
	period := types.ComputeCollectorPeriod(uint64(in.NodeCount), uint64(in.MemberCount))
	isCollector := make([]bool, len(in.Slots))
	for index, slot := range in.Slots {
		isCollector[index] = types.IsCollector(in.NodeKey, period, uint64(slot))
	}
	return Object{"collector_period": Uint(period), "is_collector": isCollector}
}

// GridStep is one step of a grid case. Exactly one of its forms is set.
type GridStep struct {
	ClockMs *Uint  `json:"clock_ms,omitempty"`
	Sets    *Bytes `json:"sets,omitempty"`
	Link    *Uint  `json:"link,omitempty"`
	Frame   Uint   `json:"frame,omitempty"`
	Data    *Bytes `json:"data,omitempty"`
}

// NewFrameStep returns the step in which a frame arrives on a link.
func NewFrameStep(link int, kind grid.FrameKind, data Bytes) GridStep {
	return GridStep{Link: new(Uint(link)), Frame: Uint(kind), Data: &data}
}

// Grid is the input of the kind grid.
type Grid struct {
	Genesis     Bytes      `json:"genesis"`
	Member      Uint       `json:"member"`
	LinkMembers []Uint     `json:"link_members"`
	Steps       []GridStep `json:"steps"`
}

// Kind implements Input.
func (Grid) Kind() string { return "grid" }

// Run implements Input.
func (in Grid) Run(failures *Failures) Object {
	var linkMembers []uint64
	for _, member := range in.LinkMembers {
		linkMembers = append(linkMembers, uint64(member))
	}
	run := StartGrid(in.Genesis, uint64(in.Member), linkMembers)
	for _, step := range in.Steps {
		run.ApplyStep(step)
	}
	*failures = run.Failures
	return run.GetOutput()
}

// GridRun runs a grid case one step at a time, so that a generator can build on each result.
type GridRun struct {
	Input    Grid
	Failures Failures
	// Node is for reading only.
	Node    *grid.Node
	outputs []Object
}

// StartGrid returns a run without steps.
func StartGrid(genesis Bytes, member uint64, linkMembers []uint64) *GridRun {
	chain, origin := requireGenesis(genesis)
	node := grid.NewNode(chain, member, linkMembers, origin.State.Core.GetSegmentLimit(chain.Config))
	node.AddSets(origin.State.Core.Sets)
	input := Grid{Genesis: genesis, Member: Uint(member), LinkMembers: ConvertUints(linkMembers), Steps: []GridStep{}}
	return &GridRun{Input: input, Node: node, outputs: []Object{}}
}

// ApplyStep appends step to the input and applies it.
func (r *GridRun) ApplyStep(step GridStep) (verdict grid.Verdict, results grid.Results) {
	switch {
	case step.ClockMs != nil:
		r.Node.SetClock(int64(*step.ClockMs))
	case step.Sets != nil:
		var sets types.Sets
		requireNoError(decodeValue(*step.Sets, &sets))
		r.Node.AddSets(sets)
	default:
		verdict = r.Node.HandleFrame(int(*step.Link), grid.FrameKind(step.Frame), *step.Data)
	}
	results = r.Node.TakeResults()
	r.Failures.Add(verdict.Cause)
	r.Input.Steps = append(r.Input.Steps, step)
	r.outputs = append(r.outputs, Object{
		"result":       verdict.String(),
		"banned_links": ConvertUints(r.Node.GetBannedLinks()),
		"certificates": formatEncodings(results.Certificates),
		"sums":         formatEncodings(results.Sums),
		"offenders":    ConvertUints(r.Node.GetOffenders()),
	})
	return verdict, results
}

func formatEncodings[T any](values []T) []string {
	encodings := make([]string, len(values))
	for index := range values {
		encodings[index] = ssz.FormatHex(Encode(&values[index]))
	}
	return encodings
}

// GetOutput returns the expected output for the steps so far.
func (r *GridRun) GetOutput() Object { return Object{"steps": r.outputs} }
