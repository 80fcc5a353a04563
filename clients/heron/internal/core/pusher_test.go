package core

import (
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// SEGMENT-PUSH-1: the frame's length includes its kind.
func TestSegmentIsPushedOnlyIfItFitsItsFrame(t *testing.T) {
	s := newStreamTest(t, 16)
	signed := &types.SignedBlock{Header: s.first.Header}
	signed.Body.Transfers, signed.Body.Results = make([]types.SignedTransfer, wire.MaxPushedTransfers), make([]uint8, wire.MaxPushedTransfers)
	signed.Body.Operations = make([]types.SignedOperation, 4)
	roomBytes := wire.PushFrameLimit - 1 - len(ssz.Marshal(signed))
	for excessBytes, isExpected := range []bool{true, false} {
		for index := range signed.Body.Operations {
			signed.Body.Operations[index].Operation.Payload = make([]byte, (roomBytes+excessBytes+index)/4)
		}
		block, err := types.DecodeBlock(ssz.Marshal(signed))
		fixture.CheckError(t, err)
		if s.isPushed(block) != isExpected {
			t.Fatalf("isPushed=%t for length=%d, expected %t", !isExpected, len(block.GetEncoding()), isExpected)
		}
	}
}

// SEGMENT-PUSH-1 step 6.
func TestCertificateAfterAnOutageDoesNotLengthenTheTimeout(t *testing.T) {
	s := newStreamTest(t, 16)
	s.advanceClock(s.Config.Slots(2))
	s.certifyBlock(s.first)
	if timeout := s.Pusher.getCertificateTimeout(); timeout != s.Chain.GetSegmentInterval() {
		t.Fatalf("timeout=%s, expected the segment interval", timeout)
	}
}
