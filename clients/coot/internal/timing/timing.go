// Package timing is the table of the node's timers that scale with the chain's configuration. Each value is a number of slots.
// Distances between slot numbers, such as the ages of messages, stay beside their rules.
package timing

import "time"

// SegmentTimer times a step on the path of one block, so it runs up to N times in a slot. The specification still gives these
// as fractions of a slot. They have their own type and conversion, Config.GetSegmentDuration, so that they can follow the segment interval together.
type SegmentTimer float64

// SlotTimer times the schedule or the upkeep of peers and data, and does not depend on the number of segments. Config.GetDuration converts it.
type SlotTimer float64

// StreamTimer is a duration of segments.md. Chain.GetStreamDuration shrinks it in proportion to a segment interval below StreamInterval.
type StreamTimer time.Duration

// Streaming.
const (
	// StreamInterval is the segment interval for which the next four are given.
	StreamInterval = 375 * time.Millisecond
	// ImportingStatusInterval separates two SegmentStatus frames with an importing position (SEGMENT-STATUS-1).
	ImportingStatusInterval = StreamTimer(250 * time.Millisecond)
	// AssemblyActivity is how long an assembly counts as importing after its start or its latest part.
	AssemblyActivity = StreamTimer(500 * time.Millisecond)
	// ParentCertificateOffset ends a builder's wait for the certificate of the previous slot's last segment (SEGMENT-PARENT-1).
	ParentCertificateOffset = StreamTimer(500 * time.Millisecond)
	// SubmissionYield is the longest wait of a submission for imports (NET-PRIORITY-1).
	SubmissionYield = StreamTimer(250 * time.Millisecond)
	// StreamBatchInterval separates two forwarded batches, and two verifications of them (SEGMENT-FORWARD-1).
	StreamBatchInterval = 25 * time.Millisecond
)

// Slot is the period of whatever a rule does once in each slot.
const Slot SlotTimer = 1

// The path of one block.
const (
	// GridTick is the unit of the delays in a vote round (grid.md).
	GridTick SegmentTimer = 1.0 / 120
	// AnswerInterval separates two batches of answers to one attempt (POLL-ANSWER-1).
	AnswerInterval = GridTick / 5
	// GossipDelay is what a ready node gives gossip and the grid before it fetches, at most half the segment interval (SYNC-FETCH-3).
	GossipDelay SegmentTimer = 1.0 / 6
	// ParentWait is how long a gossiped block waits for its parent's assembly and import.
	ParentWait SegmentTimer = 1.0 / 3
	// SelectionTimeout is how long a build waits for the pool.
	SelectionTimeout SegmentTimer = 1.0 / 3
	// ConfirmParentTimeout is how long a confirmation waits for the parent to arrive (SERVE-5).
	ConfirmParentTimeout SegmentTimer = 1.0 / 12
	// ConfirmImportTimeout is how long it then waits for the parent's import.
	ConfirmImportTimeout SegmentTimer = 2
	// ConfirmPartTimeout is how long it waits for each further part.
	ConfirmPartTimeout SegmentTimer = 1.0 / 6
	// HaveInterval separates two announcements of an incomplete assembly. It is half the limit of PART-HAVE-1, because timers fire late.
	HaveInterval SegmentTimer = 1.0 / 480
	// DeliveryTimeout is how long a peer may deliver none of the requested parts.
	DeliveryTimeout SegmentTimer = 1.0 / 6
	// PartTimeout ends the request for one part.
	PartTimeout SegmentTimer = 1.0 / 3
	// SlowPeerPartTimeout replaces it for a peer of a slow member.
	SlowPeerPartTimeout SegmentTimer = 1.0 / 24
	// SyncFallback without progress of an assembly lets sync fetch its block (PART-SYNC-1).
	SyncFallback SegmentTimer = 1.0 / 3
	// StatusInterval separates two statuses, of which each new head causes one (NET-STATUS-1).
	StatusInterval SegmentTimer = 1.0 / 15
	// ForwardingInterval separates two batches from ForwardingLateOffset on.
	ForwardingInterval SegmentTimer = 1.0 / 240
)

// Offsets from the start of a slot.
const (
	// TickInterval puts a tick at the start and at two thirds of each slot.
	TickInterval SlotTimer = 1.0 / 3
	// RecollectionOffset is when the next proposer's nodes collect the votes again (GRID-PROPOSER-1).
	RecollectionOffset SlotTimer = 5.0 / 6
	// AttendanceOffset is when they verify the sum of the answers, so that the build need not (GRID-PROPOSER-2).
	AttendanceOffset SlotTimer = 0.98
	// PreviewInterval separates two previews (PART-PREVIEW-1).
	PreviewInterval SlotTimer = 1.0 / 12
	// PreviewBlockOffset ends the previews' wait for the slot's block.
	PreviewBlockOffset SlotTimer = 0.5
	// PreviewImportOffset ends the time in which a preview counts as an importing block (SEGMENT-STATUS-1).
	PreviewImportOffset SlotTimer = 1.0 / 3
	// StreamPreviewOffset starts a streaming node's previews, as does StreamSilence without a new head (SEGMENT-PREVIEW-1).
	StreamPreviewOffset SlotTimer = 11.0 / 12
	StreamSilence       SlotTimer = 1.0 / 3
	// BuildAssemblyOffset ends a builder's wait for a block of which it has only the manifest (FC-BUILD-4).
	BuildAssemblyOffset SlotTimer = 1.0 / 6
	// BuildImportOffset ends its wait for a block that is complete or certified.
	BuildImportOffset SlotTimer = 1
	// MaxProposerWait bounds a proposer's waits after a clock step.
	MaxProposerWait SlotTimer = 2
	// PollOffset ends a poll of the votes (GRID-ABSENT-1).
	PollOffset SlotTimer = 0.5
	// ResendOffset ends the forwarder's wait for the slot's block (FORWARD-3).
	ResendOffset SlotTimer = 0.5
	// ForwardingLateOffset is when transfers are no longer collected into large batches, a little before FORWARD-3 requires it.
	ForwardingLateOffset SlotTimer = 0.82
	// ReserveOffset is when the reserve for small senders shrinks.
	ReserveOffset SlotTimer = 5.0 / 6
	// EarliestDiskOffset and LatestDiskOffset bound the start of disk maintenance, which follows the votes for the slot's initial block.
	EarliestDiskOffset SlotTimer = 0.55
	LatestDiskOffset   SlotTimer = 0.85
)

// Forwarding and the direct port.
const (
	// RecentAcceptance is how long a node dials ahead after its last acceptance (FORWARD-2).
	RecentAcceptance SlotTimer = 32
	// ForwardingRedial separates two dials of a proposer's node.
	ForwardingRedial SlotTimer = 1.0 / 6
	// ForwardingAcknowledgementTimeout has a floor in seconds.
	ForwardingAcknowledgementTimeout SlotTimer = 0.5
	// RouteRequestInterval separates two requests for a missing route (FORWARD-1).
	RouteRequestInterval SlotTimer = 0.5
	// BatchRead is how long a large batch that is still arriving delays the others.
	BatchRead SlotTimer = 1.0 / 60
	// DirectSilence closes a forwarding connection.
	DirectSilence SlotTimer = 8
)

// Signers.
const (
	// SignerBan is how long a signer's key is refused after a violation (GRID-BAN-1).
	SignerBan SlotTimer = 8
	// FenceInterval separates two evaluations of SERVE-12 while a signer waits.
	FenceInterval SlotTimer = 1.0 / 6
	// SignerStatusLifetime is how long a SignerStatus backs the node (SYNC-BACKING-1).
	SignerStatusLifetime SlotTimer = 2
	// HandoverTimeout is how long a stopping node waits for the signature of a block that it has built.
	HandoverTimeout SlotTimer = 1.0 / 4
	// MaxSegmentRequest bounds the timeout of a SegmentRequest (SEGMENT-BUILD-1).
	MaxSegmentRequest SlotTimer = 2
	// TimeRequestTimeout is that of REQ-TIME-2.
	TimeRequestTimeout SlotTimer = 32
	// SignerDialInterval lets NET-PEERS-8 dial in each slot, however early its timer fires.
	SignerDialInterval SlotTimer = 0.5
)

// Assemblies.
const (
	// AssemblyLifetime and IdleAssemblyLifetime are those of PART-ASSEMBLE-2.
	AssemblyLifetime     SlotTimer = 2
	IdleAssemblyLifetime SlotTimer = 0.5
	// SlowSupplier is how long a member stays slow after a timeout for parts.
	SlowSupplier SlotTimer = 8
)

// Links.
const (
	// LinkDialTimeout and LinkAcknowledgementTimeout have floors in seconds.
	LinkDialTimeout            SlotTimer = 0.5
	LinkAcknowledgementTimeout SlotTimer = 2
	// MaxOwnBackoff and the next three are those of GRID-LINK-2.
	MaxOwnBackoff     SlotTimer = 8
	MaxForeignBackoff SlotTimer = 32
	StableLink        SlotTimer = 4
	SilenceInterval   SlotTimer = 4
	// StableSelection passes before a new selection replaces working links.
	StableSelection SlotTimer = 2
	// ChurnWindow is the period in which a member's new links are counted.
	ChurnWindow SlotTimer = 8
	// SumRefusal and SumCaution follow an invalid unverified sum, on its receiver and on its sender (SEGMENT-SUM-2, SEGMENT-SUM-1).
	SumRefusal SlotTimer = 32
	SumCaution SlotTimer = 64
	// PingRepeat follows an unusually long round trip (SEGMENT-PING-1).
	PingRepeat SlotTimer = 0.25
	// LinkBan is that of GRID-BAN-1.
	LinkBan SlotTimer = 256
)

// Peers.
const (
	// PeerLiveness is how long a peer is live after a status (NET-STATUS-1).
	PeerLiveness SlotTimer = 4
	// SessionSilence without a status ends a session; NET-SESSION-4 asks for at least 64.
	SessionSilence SlotTimer = 96
	// RequestTimeout is that of REQ-LIMIT-3.
	RequestTimeout SlotTimer = 2
	// FirstPeerRedial separates the dials of a node without a live peer.
	FirstPeerRedial SlotTimer = 1.0 / 8
	// FullPeerBackoff is how long a node is not dialled after it had too many peers (NET-PEERS-3).
	FullPeerBackoff SlotTimer = 32
	// Departure is how long a removed member's nodes are still served (CRED-6).
	Departure SlotTimer = 8
	// ProbeInterval separates two probes of one key (NET-SESSION-5).
	ProbeInterval SlotTimer = 8
	// MaxClockDistance is the difference past which clocks disagree (NET-PEERS-6).
	MaxClockDistance SlotTimer = 2
	// SampleDialInterval separates its dials of unsampled members.
	SampleDialInterval SlotTimer = 2
	// BookSaveInterval limits the fsyncs of an address book that keeps changing.
	BookSaveInterval SlotTimer = 4
)

// Sync.
const (
	// SlowFetch without a frame makes a fetch slow (SYNC-FETCH-3).
	SlowFetch SlotTimer = 1.0 / 6
	// SlowMember is how long its member is then asked last.
	SlowMember SlotTimer = 32
	// SurplusRefusal is how long a member's surplus blocks are refused (SYNC-FETCH-6).
	SurplusRefusal SlotTimer = 32
	// Exclusion keeps a peer out of passes (SYNC-ROUND-3).
	Exclusion SlotTimer = 32
	// ResumePointLifetime outlasts the exclusion that follows a timeout.
	ResumePointLifetime SlotTimer = 2 * Exclusion
	// ProofTimeout is the time to catch up with a proof or certificate (SYNC-RETURN-1).
	ProofTimeout SlotTimer = 4
	// ReadinessInterval is how long the readers of the sync state share one evaluation of SYNC-READY-3.
	ReadinessInterval SlotTimer = 1.0 / 12
	// BackfillDelay after becoming ready is left to the links' handshakes, and to the peers' other joiners.
	BackfillDelay SlotTimer = 3
	// RecordRetry separates the starts of two traversals of the history (SYNC-BACKFILL-2).
	RecordRetry SlotTimer = 16
	// PinRetry and PinLogInterval are those of SYNC-PIN-2.
	PinRetry       SlotTimer = 8
	PinLogInterval SlotTimer = 32
	// ConflictLogInterval separates two errors about conflicting anchors (SYNC-JUMP-4).
	ConflictLogInterval SlotTimer = 8
	// DeadBranch without a new block lets a side branch be deleted (NODE-STORE-4).
	DeadBranch SlotTimer = 64
)
