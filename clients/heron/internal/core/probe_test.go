package core

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// SEGMENT-PROBE-1. Members 1, 2 and 3 have three links each.
func TestPushFollowsTheProbesAndIsRepairedOnce(t *testing.T) {
	s := newStreamTest(t, 16)
	for member := range byte(3) {
		for index := range byte(3) {
			s.Links.OpenLink(newOrigin(member+1, index), 1)
		}
	}
	s.Links.SetSelected(map[types.EdKey]bool{{12}: true})
	var ping []byte
	answer := func(delay time.Duration, keyBytes ...byte) {
		s.advanceClock(delay)
		for _, keyByte := range keyBytes {
			_, err := s.Links.HandleFrame(newOrigin(keyByte/10, keyByte%10), wire.Frame{Kind: wire.KindPong, Payload: ping})
			fixture.CheckError(t, err)
		}
	}
	checkRepairs := func(expectedWait time.Duration, expectedKeys ...byte) {
		t.Helper()
		checkEqual(t, "wait", []time.Duration{s.Links.RepairPushes()}, expectedWait)
		checkEqual(t, "repaired links", s.takeLinkKeys(wire.KindPush), expectedKeys...)
	}
	parent, transfers := s.first, s.network.MakeTransfers(1, nil, 2, 5)
	build := func(transfer types.SignedTransfer) {
		s.certifyBlock(parent)
		s.submitTransfers(transfer)
		s.linkFrames = nil
		s.takeProposal(s.requestSegment(parent, 0, 1000))
		ping, parent = s.linkFrames[0].Payload, s.network.ContinueSlot(parent, transfer)
		checkEqual(t, "probed links", s.takeLinkKeys(wire.KindPing), 10, 11, 12, 20, 21, 22, 30, 31, 32)
	}
	publish := func() {
		parent.Block = s.signer.findKeptBlock(*s.signer.builtRoot.Load())
		parent.Block = parent.WithSignature(fixture.SignAsGroup(parent.Header.Proposer, s.Chain.Rules.Domains.Block.ComputeMessage(parent.Root)))
		s.signer.submitFrame(wire.KindPublishHeader, new(parent.GetSignedHeader())).Run()
	}

	build(transfers[0])
	answer(time.Millisecond, 21)
	publish()
	checkEqual(t, "pushed links", s.takeLinkKeys(wire.KindPush), 12, 21, 30, 10, 20, 31)
	answer(9*time.Millisecond, 11, 20, 22)
	checkRepairs(s.Config.Slots(1) - 10*time.Millisecond) // Four of nine links set no timeout.
	answer(10*time.Millisecond, 10)
	checkRepairs(70 * time.Millisecond)
	answer(70 * time.Millisecond)
	checkRepairs(90 * time.Millisecond)
	answer(10*time.Millisecond, 32)
	checkRepairs(0, 32)
	checkRepairs(0)

	build(transfers[1])
	answer(time.Millisecond, 22)
	publish()
	checkEqual(t, "links by their answers", s.takeLinkKeys(wire.KindPush), 11, 22, 32, 10, 21, 30)
	answer(time.Millisecond, 12, 20, 21, 32)
	checkRepairs(52 * time.Millisecond)
	answer(52 * time.Millisecond)
	checkRepairs(0, 12)
	checkEqual(t, "round trip from probes", []uint64{s.Links.GetRoundTripMs()}, 0)
}
