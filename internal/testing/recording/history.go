// Package recording defines the recording of a scenario: what banks sent and got back, what every
// node's API said, every released signature, the finalized blocks and the injected faults.
// A Writer produces a history directory and Load reads one. Times are Unix milliseconds on the
// recorder's clock, except in a Signature.
package recording

import (
	"iter"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// FormatVersion is the version of the history directory.
const FormatVersion = 1

// The entries of a history directory.
const (
	manifestFile       = "manifest.json"
	genesisFile        = "genesis.ssz"
	finalStateFile     = "final_state.ssz"
	eventsFile         = "events.jsonl.gz"
	submissionsFile    = "submissions.jsonl.gz"
	answersFile        = "answers.jsonl.gz"
	blockDirectory     = "blocks"
	signatureDirectory = "signatures"
)

// History is a loaded history directory. Submissions, answers and blocks stay on disk.
type History struct {
	Manifest Manifest
	Genesis  *types.Genesis
	// Events are in ascending TimeMs.
	Events      []Event
	Submissions iter.Seq2[Submission, error]
	Answers     iter.Seq2[Answer, error]
	Signatures  []Signature
	// Headers has the header of each block that ReadBlock returns.
	Headers   map[types.Root]types.BlockHeader
	ReadBlock func(root types.Root) (*types.SignedBlock, error)
	// FinalState is the last finalized state, as a node served it; nil if it is missing.
	FinalState *types.State
	// Defects describes each part of the directory that is missing or unreadable.
	Defects []string
}

// Manifest describes a run.
type Manifest struct {
	FormatVersion int    `json:"format_version"`
	Name          string `json:"name"`
	// IsComplete is false until the run has ended without an interruption or an error.
	IsComplete bool `json:"is_complete"`
	// IsExternal is true for a network that the recorder did not start. Its faults are declared, not observed.
	IsExternal bool `json:"is_external"`
	// ClockToleranceMs bounds the difference between a signer's clock and the recorder's.
	ClockToleranceMs int64 `json:"clock_tolerance_ms"`
	// BaseSlot is the chain's slot that the scenario calls slot 0.
	BaseSlot  uint64 `json:"base_slot"`
	SlotCount uint64 `json:"slot_count"`
	// DrainedMs is when the load and the faults had ended. EndMs is when the nodes were last observed.
	DrainedMs    int64         `json:"drained_ms"`
	EndMs        int64         `json:"end_ms"`
	Nodes        []Node        `json:"nodes"`
	Faults       []Fault       `json:"faults"`
	Expectations []Expectation `json:"expectations"`
	// BankProblems lists the wrong answers that the load generator found by itself.
	BankProblems []string `json:"bank_problems"`
	// Feeds has the feeds that banks read, and ForgedResponseCount counts the answers to banks that a fault changed.
	Feeds               []Feed `json:"feeds,omitempty"`
	ForgedResponseCount int64  `json:"forged_response_count,omitzero"`
	// CoreCount is the number of cores that the nodes share, or 0 for an external network.
	CoreCount int `json:"core_count,omitzero"`
	// MachineCPUMs has, by slot, the CPU time that the whole machine had used when it began.
	MachineCPUMs []int64 `json:"machine_cpu_ms,omitempty"`
	// RowCount is the number of transfers in the trace. The other counts are of the records written.
	RowCount    int `json:"row_count"`
	EventCount  int `json:"event_count"`
	AnswerCount int `json:"answer_count"`
}

// Node describes the node whose index is its position in Manifest.Nodes.
type Node struct {
	Client string `json:"client"`
	// PublicKey is the node key, as signature logs name it.
	PublicKey string `json:"public_key"`
	// GroupID is the group of the node's signer, or nil for a node without stake.
	GroupID *uint64 `json:"group_id"`
	// SignerNodes has the indices of the nodes that its signer uses. It is empty if the signer uses all.
	SignerNodes []int `json:"signer_nodes,omitempty"`
	// RetainEpochs is 0 for a node that prunes nothing.
	RetainEpochs uint64 `json:"retain_epochs,omitzero"`
	// AddedMs is when the recorder began to observe the node.
	AddedMs  int64 `json:"added_ms"`
	IsJoiner bool  `json:"is_joiner"`
}

// Expectation bounds a measure over the scenario's slots FromSlot..ToSlot. ToSlot 0 means the last slot.
type Expectation struct {
	Measure   string  `json:"measure"`
	IsMinimum bool    `json:"is_minimum"`
	Limit     float64 `json:"limit"`
	FromSlot  uint64  `json:"from_slot"`
	ToSlot    uint64  `json:"to_slot"`
}

// Fault is a fault as it was applied. EndMs is 0 if it outlasted the run.
type Fault struct {
	Action   Action  `json:"action"`
	Nodes    []int   `json:"nodes"`
	Process  Process `json:"process"`
	OffsetMs int64   `json:"offset_ms,omitempty"`
	StartMs  int64   `json:"start_ms"`
	EndMs    int64   `json:"end_ms"`
	// PeerDelayMs is what a delay adds on the peer port, in each direction.
	PeerDelayMs int64 `json:"peer_delay_ms,omitempty"`
}

// Affects reports whether the fault applies to that process of that node.
func (f Fault) Affects(node int, process Process) bool {
	return f.Process.Includes(process) && slices.Contains(f.Nodes, node)
}

// Overlaps reports whether the fault was in effect at some time in fromMs..toMs.
func (f Fault) Overlaps(fromMs, toMs int64) bool {
	return f.StartMs <= toMs && (f.EndMs == 0 || fromMs <= f.EndMs)
}

// Process selects a node's processes.
type Process string

// The values of Process.
const (
	ProcessNode   Process = "node"
	ProcessSigner Process = "signer"
	ProcessBoth   Process = "both"
)

// Includes reports whether p selects the single process other.
func (p Process) Includes(other Process) bool { return p == other || p == ProcessBoth }

// Action is a kind of fault. docs/implementer/scenario-reference.md describes each.
type Action string

// The values of Action.
const (
	Kill                Action = "kill"
	Pause               Action = "pause"
	Wipe                Action = "wipe"
	Rollback            Action = "rollback"
	Partition           Action = "partition"
	ClockSkew           Action = "clock_skew"
	Join                Action = "join"
	Equivocate          Action = "equivocate"
	Diverge             Action = "diverge"
	Restart             Action = "restart"
	SilentAggregator    Action = "silent_aggregator"
	DishonestAggregator Action = "dishonest_aggregator"
	WithholdBlocks      Action = "withhold_blocks"
	Censor              Action = "censor"
	CrashAfterRecord    Action = "crash_after_record"
	FullDisk            Action = "full_disk"
	CorruptStore        Action = "corrupt_store"
	TruncateStore       Action = "truncate_store"
	ChangeSet           Action = "change_set"
	ForgingAggregator   Action = "forging_aggregator"
	LieToSigners        Action = "lie_to_signers"
	LieToPeers          Action = "lie_to_peers"
	LieToBanks          Action = "lie_to_banks"
	CrashAfterLock      Action = "crash_after_lock"
	CPUSpike            Action = "cpu_spike"
	CPULoad             Action = "cpu_load"
	Delay               Action = "delay"
	ScheduleUpgrade     Action = "schedule_upgrade"
	DelayVotes          Action = "delay_votes"
	RefuseInbound       Action = "refuse_inbound"
	DuplicateSigner     Action = "duplicate_signer"
)

// GetDataLossActions returns the actions after which a process may lack data that it had synced to disk.
func GetDataLossActions() []Action { return []Action{Wipe, Rollback, CorruptStore, TruncateStore} }

// HasOpenFault reports whether a fault that has not ended applies to a node. Both sides of
// an open partition count as affected, because either may be the one without a quorum.
func (m *Manifest) HasOpenFault(node int) bool {
	return slices.ContainsFunc(m.Faults, func(fault Fault) bool {
		return fault.EndMs == 0 && (fault.Action == Partition || fault.Affects(node, ProcessNode))
	})
}
