package node

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

type publicationRecorder struct {
	idlePorts
	record func()
}

func (r publicationRecorder) Publish(string, []byte) error {
	r.record()
	return nil
}

func TestPooledOperationIsPublishedEvery16Slots(t *testing.T) {
	f := newFixture(t, 1)
	var slots []int64
	f.Host = publicationRecorder{record: func() { slots = append(slots, f.GetClockSlot()) }}
	f.becomeReady()
	testchain.Check(t, f.Gossip.SubmitOperation(new(f.signSetChange())))
	for range 40 {
		newScheduler(f.Node).startSlot(f.clockSlot.Add(1))
	}
	if expected := []int64{1, 17, 33}; !slices.Equal(slots, expected) {
		t.Errorf("publication slots=%d, expected %d (GOSSIP-OPERATION-5)", slots, expected)
	}
}

func TestOperationApprovedAgainReplacesItsInvalidCopy(t *testing.T) {
	f := newFixture(t, 1)
	f.becomeReady()
	testchain.Check(t, f.Gossip.SubmitOperation(new(f.builder.SignOperation(types.KindRevokeCredential, 1, &types.RevokeCredential{Serial: 7}))))
	rotation := f.builder.SignOperation(types.KindRotateMemberKey, 0, &types.RotateMemberKey{Member: 1, PublicKey: f.builder.NewKey("next")})
	testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{Operations: []types.SignedOperation{rotation}}, nil)))
	renewed := f.builder.SignOperation(types.KindRevokeCredential, 1, &types.RevokeCredential{Serial: 7})
	testchain.Check(t, f.Gossip.SubmitOperation(&renewed))
	if pooled := f.Chain.validator.GetCandidates(2).Operations; len(pooled) != 1 || !slices.Equal(pooled[0].Approvals, renewed.Approvals) {
		t.Errorf("pooled operations=%d, expected only the one with the new approval", len(pooled))
	}
}
