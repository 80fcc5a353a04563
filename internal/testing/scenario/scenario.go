// Package scenario runs a network under load and faults and records its history
// (docs/operator/scenarios.md). Package checker judges the history.
package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/internal/testing/traffic"
)

// Scenario is a validated scenario file.
type Scenario struct {
	Name string
	// Text is the content of the file.
	Text      []byte
	Network   devnet.Options
	SlotCount uint64
	// SiteRoundTripMs is the round trip between nodes of different sites, or 0 for a network without sites.
	SiteRoundTripMs int64
	// TracePath and Load are the alternative sources of transfers. Both may be empty.
	TracePath string
	Load      *traffic.Profile
	// IsResubmissionEnabled lets banks send an acknowledged transfer again.
	IsResubmissionEnabled bool
	// ComparesStates makes the recorder download every node's state at every epoch checkpoint.
	ComparesStates bool
	// Faults are in ascending Slot.
	Faults       []Fault
	Expectations []recording.Expectation
}

// Fault is one entry of a scenario's faults.
type Fault struct {
	Action                            recording.Action
	Slot, DurationSlots, SnapshotSlot uint64
	Nodes                             []int
	Process                           recording.Process
	OffsetMs                          int64
	Count, BootNodeCount              int
	Member, Epoch                     uint64
	// SelectsProposer is true if Nodes is determined only when the fault starts. View is then 0, or the backup's view.
	SelectsProposer bool
	View            uint64
	// AfterMs is the time within Slot at which the fault starts, and EndAfterMs that within Slot + DurationSlots at which it ends.
	AfterMs, EndAfterMs int64
	Share               float64
	DelayMs             int64
	Port                Port
}

// Overrides replace values of a scenario file. A zero field replaces nothing.
type Overrides struct {
	// NodeCount also scales the count of each join.
	NodeCount          int
	SlotDuration       time.Duration
	SlotsPerCheckpoint uint64
	ProtocolVersion    uint64
	Clients            []string
	// MemberCount also reduces the member of each fault modulo the count.
	MemberCount uint64
	// AccountCount is that of a network that is already running.
	AccountCount uint64
}

// openSource returns the scenario's transfers and their number. It lengthens a scenario that ends before its trace.
func (s *Scenario) openSource() (source traffic.Source, rowCount int, err error) {
	var rows []traffic.Row
	switch {
	case s.Load != nil:
		source, err = traffic.Generate(*s.Load)
	case s.TracePath != "":
		rows, err = traffic.ReadFile(s.TracePath, s.Network.AccountCount, paymentfile.DecimalUnspecified)
		fallthrough
	default:
		source = slices.Values(rows)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("transfers of scenario %s: %w", s.Name, err)
	}
	for row := range source {
		rowCount++
		s.SlotCount = max(s.SlotCount, uint64(row.Offset/s.Network.SlotDuration)+1)
	}
	return source, rowCount, nil
}

// buildRecord returns the history's record of the fault.
func (f Fault) buildRecord(startMs int64) recording.Fault {
	record := recording.Fault{Action: f.Action, Nodes: f.Nodes, Process: f.Process, OffsetMs: f.OffsetMs, StartMs: startMs}
	if f.Port == PortPeer || f.Port == PortBoth {
		record.PeerDelayMs = f.DelayMs
	}
	return record
}

// listOmittedNodes returns the nodes that are down from the start.
func (s *Scenario) listOmittedNodes() (nodes []int) {
	for _, fault := range s.Faults {
		if fault.Action == recording.Kill && fault.Slot == 0 {
			nodes = append(nodes, fault.Nodes...)
		}
	}
	return nodes
}

// listFaultTimes returns 0 and each later time within slot at which a fault starts or ends, ascending.
func (s *Scenario) listFaultTimes(slot uint64) []int64 {
	timesMs := []int64{0}
	for _, fault := range s.Faults {
		if fault.Slot == slot {
			timesMs = append(timesMs, fault.AfterMs)
		}
		if fault.Slot+fault.DurationSlots == slot {
			timesMs = append(timesMs, fault.EndAfterMs)
		}
	}
	slices.Sort(timesMs)
	return slices.Compact(timesMs)
}

// hasEnded reports whether the fault is over at afterMs within slot.
func (f Fault) hasEnded(slot uint64, afterMs int64) bool {
	return cmp.Or(cmp.Compare(f.Slot+f.DurationSlots, slot), cmp.Compare(f.EndAfterMs, afterMs)) <= 0
}

// isPermanent reports whether a fault lasts so long that the run does not wait for its end.
func (s *Scenario) isPermanent(fault Fault) bool {
	return fault.Slot+fault.DurationSlots > s.SlotCount+recoverySlots
}

// hasFaultToEnd reports whether a fault that is not permanent ends in slot or later.
func (s *Scenario) hasFaultToEnd(slot uint64) bool {
	return slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Slot+fault.DurationSlots >= slot && !s.isPermanent(fault) })
}

// String describes the fault in a progress line.
func (f Fault) String() string {
	text := string(f.Action)
	if len(f.Nodes) > 0 {
		text += fmt.Sprintf(" node_count=%d process=%s", len(f.Nodes), f.Process)
	}
	if f.Count > 0 {
		text += fmt.Sprintf(" count=%d", f.Count)
	}
	if f.SelectsProposer {
		text += fmt.Sprintf(" view=%d proposer_node=%v", f.View, f.Nodes)
	}
	if f.AfterMs > 0 || f.EndAfterMs > 0 {
		return text + fmt.Sprintf(" after_ms=%d end_slot=%d end_after_ms=%d", f.AfterMs, f.Slot+f.DurationSlots, f.EndAfterMs)
	}
	if f.DurationSlots > 0 {
		text += fmt.Sprintf(" duration_slots=%d", f.DurationSlots)
	}
	return text
}
