package core

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// runUntilSlot advances the clock in steps that are no pause.
func (s *streamTest) runUntilSlot(slot int64) {
	for s.Chain.GetClockSlot() < slot {
		s.advanceClock(time.Second)
		s.runTasks()
		s.Signers.UpdateSigners()
	}
}

func (s *streamTest) receiveClocks(origin grid.Origin, clocks ...wire.GroupClock) {
	s.Links.OpenLink(origin, 1)
	_, err := s.Links.HandleFrame(origin, wire.NewFrame(wire.KindGroupClocks, &wire.GroupClocks{Clocks: clocks}))
	fixture.CheckError(s.t, err)
}

// relayClocks returns the clocks that the link with the first key byte keyByte gets now, and forgets all frames.
func (s *streamTest) relayClocks(keyByte byte) (clocks []wire.GroupClock) {
	s.linkFrames = nil
	s.Links.RelayClocks()
	for _, frame := range s.linkFrames {
		if frame.Kind == wire.KindGroupClocks && frame.key[0] == keyByte {
			message, err := ssz.Decode[wire.GroupClocks](frame.Payload)
			fixture.CheckError(s.t, err)
			clocks = append(clocks, message.Clocks...)
		}
	}
	return clocks
}

// GRID-CLOCK-1 and SERVE-13.
func TestStalledNodeRelaysAndSurveysSignerClocks(t *testing.T) {
	s := newStreamTest(t, 16)
	signer := attachSigner(t, s.testNode, 0, 0)
	s.Links.OpenLink(newOrigin(0, 1), 1)
	signer.submitFrame(wire.KindSignerClock, &wire.SignerClock{Slot: 1})
	s.advanceClock(2 * time.Second)
	checkEqual(t, "clocks without a stall", s.relayClocks(1))

	s.runUntilSlot(12)
	s.Config.IsDevelopment = false
	signer.submitFrame(wire.KindSignerClock, &wire.SignerClock{Slot: 12})
	s.receiveClocks(newOrigin(0, 1), wire.GroupClock{GroupID: 0, Slot: 11}, wire.GroupClock{GroupID: 5, Slot: 18})
	s.receiveClocks(newOrigin(1, 0), wire.GroupClock{GroupID: 1, Slot: 4}, wire.GroupClock{GroupID: 2, Slot: 13})
	s.receiveClocks(newOrigin(3, 0), wire.GroupClock{GroupID: 3, Slot: 5})
	checkEqual(t, "clocks at the slot's start", s.relayClocks(1))
	s.advanceClock(2 * time.Second)
	checkEqual(t, "clocks for an own link", s.relayClocks(1), wire.GroupClock{GroupID: 0, Slot: 12})
	s.advanceClock(2 * time.Second)
	checkEqual(t, "clocks for a foreign link", s.relayClocks(10), wire.GroupClock{GroupID: 0, Slot: 12}, wire.GroupClock{GroupID: 5, Slot: 18})
	checkEqual(t, "repeated clocks", s.relayClocks(10))

	s.signer = signer
	for _, step := range []struct {
		slot     int64
		expected wire.ClockSurvey
	}{{13, wire.ClockSurvey{CurrentStake: 2, LateStake: 1, TotalStake: 12}}, {15, wire.ClockSurvey{TotalStake: 12}}} {
		s.runUntilSlot(step.slot)
		if survey := takeFrame[wire.ClockSurvey](s, wire.KindClockSurvey); survey == nil || *survey != step.expected {
			t.Fatalf("survey=%+v in slot=%d, expected %+v", survey, step.slot, step.expected)
		}
	}
}

// SERVE-14.
func TestSignerLearnsThatNoForeignNodeDials(t *testing.T) {
	s := newStreamTest(t, 16)
	s.Signers.UpdateSigners()
	s.Links.OpenLink(newOrigin(1, 0), 1)
	s.Links.SetReachable(false)
	var frameSlots []int64
	var values []bool
	for slot := int64(2); slot <= 6; slot++ {
		s.runUntilSlot(slot)
		if message := takeFrame[wire.Reachability](s, wire.KindReachability); message != nil {
			frameSlots, values = append(frameSlots, slot), append(values, message.IsDialable)
		}
		s.Links.SetReachable(slot >= 4)
	}
	checkEqual(t, "slots with a frame", frameSlots, 3, 5)
	checkEqual(t, "is_dialable", values, false, true)
}

// SEGMENT-OMIT-1. The interval is 250 ms.
func TestSlotCountsOnceIfASendersNonceStopsForFourIntervals(t *testing.T) {
	s := newStreamTestWithInterval(t, 16, 250)
	var omissions []pool.Omission
	s.OnOmission = func(omission *pool.Omission) { omissions = append(omissions, *omission) }
	transfers, head := s.network.MakeTransfers(3, nil, 2, 5), s.first
	s.submitTransfers(transfers...)
	importSegment := func(delay time.Duration, includedCount int) {
		s.advanceClock(delay)
		head = s.network.ContinueSlot(head, transfers[:includedCount]...)
		fixture.ImportBlocks(t, s.Chain, head)
		s.FollowHead()
	}
	importSegment(999*time.Millisecond, 0)
	importSegment(time.Second, 1)
	importSegment(999*time.Millisecond, 0)
	checkEqual(t, "early omissions", omissions)
	importSegment(time.Millisecond, 0)
	importSegment(time.Second, 0)
	checkEqual(t, "omissions", omissions, pool.Omission{Slot: 1, Member: s.first.Header.Proposer, Sender: 3})
}
