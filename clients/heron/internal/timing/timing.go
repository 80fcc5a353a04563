// Package timing is the table of every timer that is a fraction of a slot or of a segment interval.
// Limits of whole slots are constants beside their rules.
package timing

import (
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// unitsPerSlot is a multiple of every denominator below.
const unitsPerSlot = 12_000

const slot = unitsPerSlot

// TicksPerSlot ticks drive the node's loops. They hit each SlotOffset that a loop waits for.
const TicksPerSlot = 6

// SlotOffset is a time within each slot.
type SlotOffset int64

// The times within a slot.
const (
	// RouteRequestStart is when a forwarder stops waiting for gossip to bring the next route (FORWARD-1).
	RouteRequestStart SlotOffset = slot / 6
	// PreviewExpiry is when a preview stops counting as an import (SEGMENT-STATUS-1).
	PreviewExpiry SlotOffset = slot / 3
	// OwnClockRelay and ForeignClockRelay are when a stalled node sends signers' clocks on its links (GRID-CLOCK-1).
	OwnClockRelay     SlotOffset = slot / 3
	ForeignClockRelay SlotOffset = 2 * slot / 3
	// BlockOverdue is when the work for the next slot stops waiting for this slot's block (FORWARD-3, PART-PREVIEW-1).
	BlockOverdue SlotOffset = slot / 2
	// PollEnd ends a poll of absent groups (GRID-ABSENT-1).
	PollEnd SlotOffset = slot / 2
	// MaintenanceStart follows the usual time of a block's proof.
	MaintenanceStart SlotOffset = slot / 2
	// IdleStatus is when a node sends the slot's status if nothing has changed (NET-STATUS-1).
	IdleStatus SlotOffset = 2 * slot / 3
	// SumRequest is when the next proposer's node collects late votes (GRID-PROPOSER-1).
	SumRequest SlotOffset = 5 * slot / 6
	// SumCollection is when their answers have arrived, so that verifying them need not delay the build.
	SumCollection SlotOffset = 7 * slot / 8
	// LateForwarding releases most of the room that bulk transfers have left to others (FORWARD-3).
	LateForwarding SlotOffset = 5 * slot / 6
	// StreamingPreviewStart is when a streaming node starts its previews (SEGMENT-PREVIEW-1).
	StreamingPreviewStart SlotOffset = 11 * slot / 12
)

// SlotTimer paces work that happens a number of times in each slot, however many segments that has.
type SlotTimer int64

// The slot timers.
const (
	// ReadinessCache is the lifetime of an evaluation of readiness, whose deadlines are whole slots.
	ReadinessCache SlotTimer = slot / 1000
	// LateFlushInterval paces the batches at the end of a slot; FORWARD-3 requires at most a 120th.
	LateFlushInterval SlotTimer = slot / 150
	// StatusInterval paces the statuses that follow head changes (NET-STATUS-1).
	StatusInterval SlotTimer = slot / 16
	// PreviewInterval is a step of PART-PREVIEW-1.
	PreviewInterval SlotTimer = slot / 12
	// Redial follows a failed dial of a proposer's node, or of the last peer.
	Redial SlotTimer = slot / 6
	// BatchPermitLease bounds how long a slow sender keeps a permit from the others.
	BatchPermitLease SlotTimer = slot / 6
	// FetchFrame is the wait for one frame that makes a fetch slow (SYNC-FETCH-3).
	FetchFrame SlotTimer = slot / 6
	// ImportPriority is how long a response to a peer waits for the node's own import.
	ImportPriority SlotTimer = slot / 6
	// RouteRequestInterval separates the requests for a missing route (FORWARD-1).
	RouteRequestInterval SlotTimer = slot / 3
	// HeadIdle without a new head lets a streaming node start its previews early (SEGMENT-PREVIEW-1).
	HeadIdle SlotTimer = slot / 3
	// MaintenanceSpread separates the maintenance of nodes that share a disk.
	MaintenanceSpread SlotTimer = slot / 3
	// LinkDial is the timeout of a link's dial, and LinkReselection the wait before another node is tried (GRID-LINK-1).
	LinkDial        SlotTimer = slot / 2
	LinkReselection SlotTimer = slot / 2
	// FenceDialInterval is short enough that each slot's start is due (NET-PEERS-8).
	FenceDialInterval SlotTimer = slot / 2
	// AssemblyIdle is how long a complete assembly stays after its last use (PART-ASSEMBLE-2).
	AssemblyIdle SlotTimer = slot / 2
	// CredentialRedial follows a peer's refusal, if the node has another credential to present.
	CredentialRedial SlotTimer = 5 * slot / 4
)

// BlockTimer is a wait on the path of every block, and so of every segment. The specification still measures these in slots.
type BlockTimer int64

// The block timers.
const (
	// HaveDelay leaves half of the limit of PART-HAVE-1 to a late timer.
	HaveDelay BlockTimer = slot / 480
	// GridTick is the unit of the timers of grid.md.
	GridTick BlockTimer = slot / 120
	// AnswerInterval, a fifth of a tick, separates the frames with one attempt's answers (POLL-ANSWER-1).
	AnswerInterval BlockTimer = GridTick / 5
	// SlowPeerPart, PartIdle and Part are the timeouts of PART-REQUEST-2.
	SlowPeerPart BlockTimer = slot / 24
	PartIdle     BlockTimer = slot / 6
	Part         BlockTimer = slot / 3
	// ConfirmationParent and ConfirmationPart are the waits of SERVE-5.
	ConfirmationParent BlockTimer = slot / 12
	ConfirmationPart   BlockTimer = slot / 6
	// BuildAssemblyWait is how long into its slot a builder waits for a parent's parts (FC-BUILD-4).
	BuildAssemblyWait BlockTimer = slot / 6
	// BuildLinkWait is how long a build waits for the links of a node that has just become ready.
	BuildLinkWait BlockTimer = slot / 6
	// AssemblyProgress is how long sync leaves a block to an assembly that gains no part (PART-SYNC-1).
	AssemblyProgress BlockTimer = slot / 3
	// ParentImport is how long the validation of a gossiped block waits for its parent's import.
	ParentImport BlockTimer = slot / 3
)

// SegmentTimer is the shorter of a share of the segment interval and a share of the slot.
type SegmentTimer struct{ intervalUnits, slotUnits int64 }

// GossipDelivery is how long a ready node leaves an announced head or horizon to gossip and the grid (SYNC-FETCH-3).
var GossipDelivery = SegmentTimer{intervalUnits: unitsPerSlot / 2, slotUnits: slot / 6}

func getDuration(config *types.Config, units int64) time.Duration {
	return config.Slots(1) * time.Duration(units) / unitsPerSlot
}

// Get returns the time from the slot's start.
func (t SlotOffset) Get(config *types.Config) time.Duration { return getDuration(config, int64(t)) }

// Get returns the timer's duration.
func (t SlotTimer) Get(config *types.Config) time.Duration { return getDuration(config, int64(t)) }

// Get returns the timer's duration.
func (t BlockTimer) Get(config *types.Config) time.Duration { return getDuration(config, int64(t)) }

// Get returns the timer's duration while a slot has up to segmentLimit segments.
func (t SegmentTimer) Get(config *types.Config, segmentLimit int) time.Duration {
	return min(getDuration(config, t.intervalUnits)/time.Duration(segmentLimit), getDuration(config, t.slotUnits))
}
