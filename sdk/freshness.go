package sdk

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// SlotClock returns the slot at an instant of the system clock. It is negative before the genesis.
type SlotClock func(time.Time) int64

// Freshness says when an answer is true: in the state after one finalized block.
type Freshness struct {
	FinalizedSlot     uint64         `json:"finalized_slot,string"`
	FinalizedPosition types.Position `json:"finalized_position"`
	// FinalizedTime is the start of FinalizedSlot.
	FinalizedTime time.Time `json:"finalized_time"`
	// CompleteUntil is the time up to which the answer is proved to have every block that became final.
	CompleteUntil time.Time `json:"complete_until"`
	// IsCurrent reports that no later block was finalized when the request began, by this machine's clock. Otherwise the answer may be outdated.
	IsCurrent bool `json:"is_current"`
}

// FormatFinality names the finalized slot and its time. It is not String, which the types that embed Freshness would inherit.
func (f Freshness) FormatFinality() string {
	return fmt.Sprintf("finalized slot=%d (%s)", f.FinalizedSlot, f.FinalizedTime.Format(time.RFC3339))
}

var errClockBehind = errors.New("this machine's clock is behind the chain; correct it")

// freshnessInput has all that decides whether a proof is current.
type freshnessInput struct {
	// closedSlot is the last slot up to which the reader has every block.
	closedSlot             int64
	requestSlot, clockSlot int64
	// The slots before version1EndSlot are proved to have protocol version 1, which finalizes only checkpoints.
	version1EndSlot    int64
	slotsPerCheckpoint int64
}

// decideFreshness returns nil if no block after closedSlot can have been finalized during requestSlot.
// No node's statement can replace the proof: the stake that a stall leaves overlaps a quorum only in groups that may be faulty.
func decideFreshness(input freshnessInput) error {
	requiredSlot := input.requestSlot
	if 0 <= requiredSlot && requiredSlot < input.version1EndSlot {
		requiredSlot -= requiredSlot % input.slotsPerCheckpoint
	}
	switch {
	case input.closedSlot > input.clockSlot:
		return fmt.Errorf("the finality proof covers slot=%d, expected at most the clock's slot=%d; %w", input.closedSlot, input.clockSlot, errClockBehind)
	case input.closedSlot < requiredSlot:
		return fmt.Errorf("the latest finality proof covers slot=%d, expected slot=%d; wait for finality, or add a node that is current",
			input.closedSlot, requiredSlot)
	}
	return nil
}

// freshnessChecker collects the input of decideFreshness from verified proofs and a clock. It is safe for concurrent use.
type freshnessChecker struct {
	config types.Config

	mutex sync.Mutex
	clock SlotClock // Nil for the system clock.
	// emptyRange is from the latest verified proof that closes more slots than its block's position implies.
	emptyRange       provedRange
	highestPosition  types.Position // Of any verified proof, or from AddProvedPosition.
	version1EndSlot  int64
	hasVersion1Ended bool
}

// provedRange says that the finalized chain has no block after source up to the end of closedSlot.
type provedRange struct {
	source     types.Position
	closedSlot uint64
}

func newProvedRange(config types.Config, record *types.FinalizedRecord) provedRange {
	return provedRange{record.SourceHeader.Position, record.Proof.GetLastClosedSlot(config)}
}

// getImpliedClosedSlot returns the last slot that any proof of the block at position closes. A segment may not be its slot's last.
func getImpliedClosedSlot(position types.Position) uint64 {
	if position.IsSegment() {
		return max(position.GetSlot(), 1) - 1
	}
	return position.GetSlot()
}

// GetClosedSlot returns the last slot whose blocks are all at or before the proved block at position (PROOF-CLOSED-1).
func (v *Verifier) GetClosedSlot(position types.Position) uint64 {
	return v.freshness.getClosedSlot(position)
}

// SetClock replaces the system clock in every decision on whether a proof is current. Nil restores it. Package sdktest uses this.
func (v *Verifier) SetClock(clock SlotClock) {
	v.freshness.mutex.Lock()
	defer v.freshness.mutex.Unlock()
	v.freshness.clock = clock
}

func (c *freshnessChecker) getSlotAt(instant time.Time) int64 {
	c.mutex.Lock()
	clock := c.clock
	c.mutex.Unlock()
	if clock == nil {
		return c.config.SlotAt(instant.UnixMilli())
	}
	return clock(instant)
}

func (c *freshnessChecker) addProof(proved provedRange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.highestPosition = types.MaxPosition(c.highestPosition, proved.source)
	if proved.closedSlot > max(getImpliedClosedSlot(proved.source), c.emptyRange.closedSlot) {
		c.emptyRange = proved
	}
}

func (c *freshnessChecker) limitHighestPosition(limit types.Position) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.highestPosition = types.MinPosition(c.highestPosition, limit)
}

// GetProvedPosition returns the highest position that the verifier knows to be finalized. No answer to a user may be older.
func (v *Verifier) GetProvedPosition() types.Position {
	v.freshness.mutex.Lock()
	defer v.freshness.mutex.Unlock()
	return v.freshness.highestPosition
}

// AddProvedPosition raises GetProvedPosition to that of a block which the caller has proved earlier, and stored.
func (v *Verifier) AddProvedPosition(position types.Position) {
	v.freshness.addProof(provedRange{source: position})
}

func (c *freshnessChecker) getFreshness(position types.Position, requestTime time.Time) Freshness {
	getSlotStart := func(slot uint64) time.Time { return time.UnixMilli(c.config.SlotStartMs(slot)).UTC() }
	freshness := Freshness{
		FinalizedSlot: position.GetSlot(), FinalizedPosition: position, FinalizedTime: getSlotStart(position.GetSlot()),
		CompleteUntil: getSlotStart(c.getClosedSlot(position) + 1), IsCurrent: c.checkCurrent(position, requestTime) == nil,
	}
	if freshness.IsCurrent {
		freshness.CompleteUntil = requestTime.UTC().Truncate(time.Millisecond)
	}
	return freshness
}

// checkCurrent is decideFreshness for a reader that has every block up to the finalized one at position.
func (c *freshnessChecker) checkCurrent(position types.Position, requestTime time.Time) error {
	input := freshnessInput{
		requestSlot: c.getSlotAt(requestTime), clockSlot: c.getSlotAt(time.Now()),
		closedSlot: int64(c.getClosedSlot(position)), slotsPerCheckpoint: int64(c.config.SlotsPerCheckpoint),
	}
	c.mutex.Lock()
	input.version1EndSlot = c.version1EndSlot
	c.mutex.Unlock()
	return decideFreshness(input)
}

// getClosedSlot includes the empty slots between a checkpoint's block and its boundary.
func (c *freshnessChecker) getClosedSlot(position types.Position) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if position == c.emptyRange.source {
		return c.emptyRange.closedSlot
	}
	return getImpliedClosedSlot(position)
}

// needsProtocolVersion reports whether the proof at position is current only if the chain has protocol version 1.
func (c *freshnessChecker) needsProtocolVersion(position types.Position, requestTime time.Time) bool {
	requestSlot, closedSlot := c.getSlotAt(requestTime), c.getClosedSlot(position)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isUnknown := !position.IsSegment() && !c.hasVersion1Ended && requestSlot >= c.version1EndSlot
	return isUnknown && requestSlot > int64(closedSlot) && c.config.Boundary(uint64(requestSlot)) == closedSlot
}

// addCheckpoint learns from a proved state until which slot the chain has protocol version 1.
func (c *freshnessChecker) addCheckpoint(state *CheckpointState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state.Core.GetVersion(state.Position.GetSlot()) != types.Version1 {
		c.hasVersion1Ended = true
		return
	}
	endSlot := (c.config.Epoch(state.Position.GetSlot()) + 2) * c.config.SlotsPerEpoch // No upgrade can be scheduled for an earlier slot (GOV-UPGRADE-2).
	if state.Core.GetVersion(endSlot) != types.Version1 {
		endSlot = state.Core.UpgradeSlot
	}
	c.version1EndSlot = max(c.version1EndSlot, int64(endSlot))
}
