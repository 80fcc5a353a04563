package chain

import (
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Event is one of the event types of this package.
type Event interface{ isEvent() }

// ImportEvent reports a block that entered the tree, with parts of its post-state.
type ImportEvent struct {
	Entry       *Entry
	Block       *types.SignedBlock
	RecentRoots types.RecentRoots
	Committee   *committee.Committee
	// Signers has the ascending group ids of the block's signers if it is its slot's first, or is nil (STF-CERT-7).
	Signers []uint64
	// ParentCommittee is the committee of its certificates.
	ParentCommittee *committee.Committee
}

// HeadEvent reports a new head. Ancestor is the latest common ancestor, or nil after a checkpoint sync.
type HeadEvent struct {
	Old, New, Ancestor *Entry
	IsEpochTransition  bool
}

// IsReorg reports whether the new head is known not to descend from the old one.
func (e HeadEvent) IsReorg() bool { return e.Ancestor != nil && e.Ancestor != e.Old }

// FailureEvent reports a correctly signed block that failed the transition (FC-DIVERGE-1).
type FailureEvent struct{ Failure *Failure }

func (ImportEvent) isEvent()  {}
func (HeadEvent) isEvent()    {}
func (FailureEvent) isEvent() {}

// TakeEvents returns the events since the previous call, oldest first.
func (c *Chain) TakeEvents() []Event {
	events := c.events
	c.events = nil
	return events
}
