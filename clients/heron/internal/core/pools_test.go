package core

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func TestOperationWithNewApprovalsReplacesItsInvalidCopy(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 2)
	n := newTestNode(t, network, chain.Options{}, nil)
	operation := types.Operation{Kind: types.KindRevokeCredential, Member: 1, ExpirySlot: 9, Payload: ssz.Marshal(&types.RevokeCredential{Serial: 1})}
	fixture.CheckError(t, n.Gossip.Operations.Add(network.SignOperation(operation, "member", 1)))
	rotation := types.Operation{Kind: types.KindRotateMemberKey, ExpirySlot: 9,
		Payload: ssz.Marshal(&types.RotateMemberKey{Member: 1, PublicKey: network.GetPublicKey("rotated", 1)})}
	fixture.ImportBlocks(t, n.Chain, network.ProposeBlock(network.Genesis, 1,
		transition.Proposal{Operations: []*types.SignedOperation{network.SignOperation(rotation, "member", 0, 1)}}))
	resigned := network.SignOperation(operation, "rotated", 1)
	fixture.CheckError(t, n.Gossip.Operations.Add(resigned))
	if pooled := n.Gossip.Operations.List(2); !slices.Equal(pooled, []*types.SignedOperation{resigned}) {
		t.Fatalf("%d operations are pooled, expected only the copy with the new approval", len(pooled))
	}
}

func TestEvidenceInAnUnfinalizedBlockIsPooledOnImportAndAtStartUp(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 2)
	first := network.ProposeBlock(network.Genesis, 1, transition.Proposal{})
	second := network.ProposeBlock(network.Genesis, 1, transition.Proposal{Transfers: network.MakeTransfers(1, nil, 1, 5)})
	evidence := []types.BlockEvidence{{First: first.GetSignedHeader(), Second: second.GetSignedHeader()}}
	n := newTestNode(t, network, chain.Options{}, []*fixture.Node{network.ProposeBlock(network.Genesis, 2, transition.Proposal{BlockEvidence: evidence})})
	for name, validator := range map[string]*gossip.Validator{"import": n.Gossip, "start-up": gossip.NewValidator(n.Chain)} {
		var proposal transition.Proposal
		validator.Evidence.AddTo(&proposal)
		if !slices.Equal(proposal.BlockEvidence, evidence) {
			t.Errorf("%s: evidence count=%d, expected the block's one item", name, len(proposal.BlockEvidence))
		}
	}
}
