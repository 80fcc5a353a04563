package grid

import (
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// Instant is the time of an event.
type Instant struct {
	Monotonic time.Time
	UnixMs    int64
}

// Endpoint performs the actions that concern one origin. The pool never calls it. SendFrame does not block.
type Endpoint interface {
	SendFrame(frame []byte)
	Ban(cause error)
	ReplaceSilent()
}

// Origin is a link or an attached signer. The caller sets the exported fields before OriginOpened.
type Origin struct {
	Endpoint Endpoint
	// Entry identifies the other side. For a signer only its key and member are set.
	Entry    wire.PeerEntry
	IsSigner bool
	// GroupID is a signer's attached group.
	GroupID uint64
	// Period is the collector period that a link announced last, and SentPeriod the one that it was sent.
	Period, SentPeriod uint64

	isClosed, isWithdrawn, hasValidVote bool
	frameCount                          int  // In the current slot.
	hasSentSum, hasRefusal              bool // In the current slot.
	isNear                              bool // Among the third of the foreign links with the shortest round trips.
	silentSlotCount                     int
	sentGroupIDs, receivedGroupIDs      []uint64 // Of the latest Attendance frames.
}

// Event is an input of a Pool.
type Event interface{ applyTo(*Pool) }

// OriginOpened adds a link or a signer.
type OriginOpened struct{ Origin *Origin }

// OriginClosed removes a link or a signer.
type OriginClosed struct{ Origin *Origin }

// FrameReceived is a link's frame of kind 17 to 23, 29 or 30. The pool keeps no reference to Payload.
type FrameReceived struct {
	Origin  *Origin
	Kind    uint8
	Payload []byte
}

// VoteSubmitted is a signer's vote.
type VoteSubmitted struct {
	Origin *Origin
	Vote   *wire.SubmittedVote
}

// ChainChanged has all that the pool knows of the chain. It must be the first event.
type ChainChanged struct {
	IsReady      bool
	Head         types.VoteData
	HeadSchedule *committee.Schedule
	// FinalizedPosition is that of the finalized block.
	FinalizedPosition, FinalizedHorizon types.Position
	// HasBlock reports whether the block of data is in the tree. It must not block, and may be nil or miss a side branch.
	HasBlock func(data *types.VoteData) bool
	// FindCommittee returns nil if the sets of data are unknown or retired. It must not block.
	FindCommittee func(data *types.VoteData) *committee.Committee
}

// BlockImported starts the requests for a block's certificate.
type BlockImported struct{ Data types.VoteData }

// VotersObserved has the ascending signers of the certificate in a new head.
type VotersObserved struct {
	BlockSlot uint64 // Of the certified block.
	GroupIDs  []uint64
	// Committee has the groups that could have signed.
	Committee *committee.Committee
}

// SumsNeeded asks all links for their sums, for a proposal (GRID-PROPOSER-1).
type SumsNeeded struct{ Data types.VoteData }

// ProposalStarted collects the claims of a round again. It gives a Recollected action if they are a quorum.
type ProposalStarted struct{ Data types.VoteData }

// SlotStarted is due at the start of each slot.
type SlotStarted struct{}

// TimerExpired is due at the time of GetDeadline.
type TimerExpired struct{}

// Action is an output of a Pool: one of the types below.
type Action interface{ isAction() }

// Send asks to send an encoded frame, which other actions may share.
type Send struct {
	Origin *Origin
	Frame  []byte
}

// Ban asks to close an origin and to refuse its key (GRID-BAN-1). The pool has already removed it.
type Ban struct {
	Origin *Origin
	Cause  error
}

// LogInvalidVote reports an own link's vote that does not verify.
type LogInvalidVote struct {
	Origin *Origin
	Cause  error
}

// Drop reports a message that was discarded at no cost to its origin.
type Drop struct{ Code types.Code }

// ReplaceSilent reports a foreign link that sends no sums (GRID-LINK-2).
type ReplaceSilent struct{ Origin *Origin }

// Certified has a verified certificate or block proof.
type Certified struct {
	Certificate *types.Certificate
	// FirstVoteAt is the arrival of the first own vote. It is zero without one, and for a round's second certificate.
	FirstVoteAt time.Time
}

// Recollected has the verified certificate that a proposal should include.
type Recollected struct{ Certificate *types.Certificate }

// EvidenceFound has two verified votes of one group for one position.
type EvidenceFound struct{ Evidence *types.VoteEvidence }

func (Send) isAction()           {}
func (Ban) isAction()            {}
func (LogInvalidVote) isAction() {}
func (Drop) isAction()           {}
func (ReplaceSilent) isAction()  {}
func (Certified) isAction()      {}
func (Recollected) isAction()    {}
func (EvidenceFound) isAction()  {}
