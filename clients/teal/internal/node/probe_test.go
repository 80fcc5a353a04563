package node

import (
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func TestOnlyALaterRecordOfAProbeEndsReadiness(t *testing.T) {
	survivor, restored := newFixture(t, 1), newFixture(t, 4)
	ports := servingPorts{server: survivor}
	restored.setPeerPort(ports)
	restored.becomeReady()
	for _, blockCount := range []int{0, 4} {
		survivor.importBlocks(t, blockCount, true)
		hasPassed := newPeerHandler(restored.Node).ProbePeer(t.Context(), &wire.PeerStatus{Status: wire.Status{FinalizedHorizon: types.NewPlainPosition(2)}})
		if isReady := restored.EvaluateSnapshot().IsReady(); hasPassed != (blockCount > 0) || isReady == hasPassed {
			t.Errorf("block_count=%d: has_passed=%t and is_ready=%t, expected a pass and syncing only with blocks", blockCount, hasPassed, isReady)
		}
	}
}

func TestReadyNodeProbesOnlyPossiblyNewerCredentialsInAStall(t *testing.T) {
	f := newFixture(t, 0)
	f.Options.DeniedMembers = []uint64{9}
	f.becomeReady()
	for _, test := range []struct {
		clockSlot int64
		member    uint64
		code      types.Code
		expected  bool
	}{
		{4, 4, types.CodeUnknownMember, false},
		{5, 4, types.CodeUnknownMember, true},
		{5, 1, types.CodeBadCredentialSignature, true},
		{5, 1, types.CodeUnknownMember, false},
		{5, 4, types.CodeCredentialExpired, false},
		{5, 9, types.CodeUnknownMember, false},
	} {
		f.clockSlot.Store(test.clockSlot)
		if actual := newPeerHandler(f.Node).ShouldProbe(&wire.SignedCredential{Credential: wire.Credential{Member: test.member}},
			test.code); actual != test.expected {
			t.Errorf("%+v: should_probe=%t", test, actual)
		}
	}
}
