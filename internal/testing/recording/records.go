package recording

import (
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
)

// Kind is the kind of an Event.
type Kind string

// The values of Kind, with the fields that each sets besides Node and TimeMs.
const (
	// KindProbe is a poll of the sync status and the head: StartMs, State, FinalizedSlot, FinalizedSegment, HeadStatus,
	// SubscriptionCount (only while syncing), and Slot, Root, StateRoot and IsFinalized if HeadStatus is 200.
	KindProbe Kind = "probe"
	// KindImport is a block event: Slot and Root.
	KindImport Kind = "import"
	// KindHead is a head event: Slot, Root and StateRoot.
	KindHead Kind = "head"
	// KindFinalized is the node's finalized block, from an event or a query: Slot, Root, StateRoot, and StartMs for a query.
	KindFinalized Kind = "finalized"
	// KindCheckpoint is a finalized epoch checkpoint: Epoch, Slot, Root and StateRoot.
	KindCheckpoint Kind = "checkpoint"
	// KindStateDigest is the SHA-256 of a checkpoint's downloaded state: Epoch, StateRoot and Digest.
	KindStateDigest Kind = "state_digest"
	// KindRecord is a finalized record that the node served: Data is its SSZ encoding.
	KindRecord Kind = "record"
	// KindStart is the start of a process: Process.
	KindStart Kind = "start"
	// KindExit is an exit that the runner did not cause: Process, ExitCode (-1 for a signal), Message and IsExpected.
	KindExit Kind = "exit"
	// KindUsage is the node and its signer in one slot: Slot, CPUMs, and the peaks RSSBytes and AnonymousBytes.
	KindUsage Kind = "usage"
	// KindCounters is the increase of the node's counters since StartMs, and its live heap: the last group of fields.
	KindCounters Kind = "counters"
	// KindDisk is the space that the node's store occupies at the end: DiskBytes.
	KindDisk Kind = "disk"
)

// The values of Event.State.
const (
	StateReady           = "ready"
	StateSyncing         = "syncing"
	StateDiverged        = "diverged"
	StateUpgradeRequired = "upgrade_required"
	StateUnreachable     = "unreachable"
)

// Event is one observation of a node.
type Event struct {
	Kind Kind `json:"kind"`
	Node int  `json:"node"`
	// TimeMs is when the answer arrived, and StartMs when the request was sent.
	TimeMs            int64  `json:"time_ms"`
	StartMs           int64  `json:"start_ms,omitzero"`
	State             string `json:"state,omitzero"`
	HeadStatus        int    `json:"head_status,omitzero"`
	SubscriptionCount int    `json:"subscription_count,omitzero"`
	FinalizedSlot     uint64 `json:"finalized_slot,omitzero"`
	// FinalizedSegment is the position of the finalized block if that is a segment. Other blocks are identified by Root.
	FinalizedSegment types.Position `json:"finalized_segment,omitzero"`
	Epoch            uint64         `json:"epoch,omitzero"`
	Slot             uint64         `json:"slot,omitzero"`
	Root             types.Root     `json:"root,omitzero"`
	StateRoot        types.Root     `json:"state_root,omitzero"`
	Digest           types.Root     `json:"digest,omitzero"`
	IsFinalized      bool           `json:"is_finalized,omitzero"`
	Data             []byte         `json:"data,omitzero"`
	Process          Process        `json:"process,omitzero"`
	ExitCode         int            `json:"exit_code,omitzero"`
	Message          string         `json:"message,omitzero"`
	IsExpected       bool           `json:"is_expected,omitzero"`
	CPUMs            float64        `json:"cpu_ms,omitzero"`
	RSSBytes         uint64         `json:"rss_bytes,omitzero"`
	AnonymousBytes   uint64         `json:"anonymous_bytes,omitzero"`
	DiskBytes        uint64         `json:"disk_bytes,omitzero"`

	ReceivedBlockBytes float64 `json:"received_block_bytes,omitzero"`
	ImportedBlockBytes float64 `json:"imported_block_bytes,omitzero"`
	BannedPeerCount    float64 `json:"banned_peer_count,omitzero"`
	BannedLinkCount    float64 `json:"banned_link_count,omitzero"`
	// GridFrameCount covers both directions.
	GridFrameCount        float64 `json:"grid_frame_count,omitzero"`
	GridVerificationCount float64 `json:"grid_verification_count,omitzero"`
	// CertificateCount covers block rounds, and FastCertificateCount those of at most 350 ms.
	CertificateCount     float64 `json:"certificate_count,omitzero"`
	FastCertificateCount float64 `json:"fast_certificate_count,omitzero"`
	LiveHeapBytes        float64 `json:"live_heap_bytes,omitzero"`
}

// GetFinalizedPosition returns the position of a probe's finalized block.
func (e Event) GetFinalizedPosition() types.Position {
	if e.FinalizedSegment.IsSegment() {
		return e.FinalizedSegment
	}
	return types.NewPlainPosition(e.FinalizedSlot)
}

// Submission is one transfer that a bank signed.
type Submission struct {
	ID         types.TransferID `json:"id"`
	Recipient  uint64           `json:"recipient"`
	Amount     uint64           `json:"amount"`
	IntendedMs int64            `json:"intended_ms"`
	Phase      traffic.Phase    `json:"phase,omitzero"`
	// Row is the trace's row, counted from 1, or 0 in a recording of an earlier release.
	Row uint64 `json:"row,omitzero"`
}

// Answer is what a node told a bank about a transfer: a status (STATUS-1) or an error code.
type Answer struct {
	ID   types.TransferID `json:"id"`
	Node int              `json:"node"`
	// TimeMs is when the answer arrived, and StartMs when the request was sent. An answer from an event has no StartMs.
	TimeMs  int64 `json:"time_ms"`
	StartMs int64 `json:"start_ms,omitzero"`
	// IsSubmission is true for the answer to a submission, and false for that to a query.
	IsSubmission bool `json:"is_submission,omitzero"`
	// IsProved is true for a final result that the bank's own code verified, while it used that node.
	IsProved    bool       `json:"is_proved,omitzero"`
	Status      string     `json:"status,omitzero"`
	Reason      string     `json:"reason,omitzero"`
	Error       string     `json:"error,omitzero"`
	IsFinalized bool       `json:"is_finalized,omitzero"`
	BlockSlot   uint64     `json:"block_slot,omitzero"`
	BlockRoot   types.Root `json:"block_root,omitzero"`
}
