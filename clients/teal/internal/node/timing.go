package node

import "time"

// A slotTimer is a fraction of a slot, in units of 1/slotUnits. It is a duration, or an offset from a slot's start.
type slotTimer int64

const slotUnits = 480

// Offsets from a slot's start.
const (
	slotStart         slotTimer = 0
	initialSegmentEnd slotTimer = slotUnits / 15      // No ping is sent before it, since that segment's work would lengthen the sample.
	assemblyDeadline  slotTimer = slotUnits / 6       // FC-BUILD-4
	previewedBlockEnd slotTimer = slotUnits / 3       // SEGMENT-STATUS-1
	ownClocksTime     slotTimer = slotUnits / 3       // GRID-CLOCK-1
	halfSlot          slotTimer = slotUnits / 2       // FORWARD-3, and maintenance
	idleStatusTime    slotTimer = slotUnits * 2 / 3   // NET-STATUS-1
	foreignClocksTime slotTimer = slotUnits * 2 / 3   // GRID-CLOCK-1
	forwardDeadline   slotTimer = slotUnits * 5 / 6   // FORWARD-3, GRID-PROPOSER-1, SEGMENT-SHARE-1
	streamingPreview  slotTimer = slotUnits * 11 / 12 // SEGMENT-PREVIEW-1
	attendanceTime    slotTimer = slotUnits * 47 / 48 // GRID-PROPOSER-2
	slotEnd           slotTimer = slotUnits
)

// Durations that follow the slot's.
const (
	lateForwardDelay     slotTimer = slotUnits / 120 // FORWARD-3
	previewInterval      slotTimer = slotUnits / 12  // PART-PREVIEW-1
	verificationDelay    slotTimer = slotUnits / 6   // FORWARD-4
	confirmParentTimeout slotTimer = slotUnits / 12  // SERVE-5
	confirmPartTimeout   slotTimer = slotUnits / 6   // PART-CONFIRM-1
	parentImportTimeout  slotTimer = slotUnits / 3   // How long validation waits for a block's parent.
	idleHeadPreviewDelay slotTimer = slotUnits / 3   // SEGMENT-PREVIEW-1
	pingRepeatDelay      slotTimer = slotUnits / 4   // SEGMENT-PING-1
	maxProbeTimeout      slotTimer = slotUnits       // SEGMENT-PROBE-1
	maxConfirmTimeout    slotTimer = slotUnits * 2   // For all parts of a proposal.
	maxSegmentTimeout    slotTimer = slotUnits * 2   // SEGMENT-BUILD-1
)

// A segmentTimer is a duration of segments.md for a segment interval of at least fullSegmentInterval. With a shorter
// interval it shrinks in proportion.
type segmentTimer time.Duration

const (
	fullSegmentInterval = 375 * time.Millisecond

	importingStatusInterval  = segmentTimer(250 * time.Millisecond) // SEGMENT-STATUS-1
	assemblyProgressTimeout  = segmentTimer(500 * time.Millisecond) // SEGMENT-STATUS-1
	parentCertificateTimeout = segmentTimer(500 * time.Millisecond) // SEGMENT-PARENT-1
	linkSetupTimeout         = segmentTimer(750 * time.Millisecond) // How long after becoming ready a build waits for links.
)

// Durations that follow neither the slot nor the segment interval.
const (
	streamingBatchInterval = 25 * time.Millisecond // SEGMENT-FORWARD-1
	linkPollInterval       = 5 * time.Millisecond
)

func (n *Node) getSlotDuration(timer slotTimer) time.Duration {
	return n.Network.GetDuration(int64(timer)) / slotUnits
}

// getTimeUntil returns how long it is until offset has passed in slot.
func (n *Node) getTimeUntil(slot int64, offset slotTimer) time.Duration {
	return time.Duration(n.Network.GetSlotStartMs(slot)+int64(offset)*int64(n.Network.SlotDurationMs)/slotUnits-n.GetTimeMs()) * time.Millisecond
}

// getSegmentInterval returns I of the head state.
func (n *Node) getSegmentInterval() time.Duration {
	return time.Duration(n.snapshot.Load().HeadCore.GetSegmentIntervalMs(&n.Network.Config)) * time.Millisecond
}

func (n *Node) getSegmentDuration(timer segmentTimer) time.Duration {
	return time.Duration(timer) * min(n.getSegmentInterval(), fullSegmentInterval) / fullSegmentInterval
}
