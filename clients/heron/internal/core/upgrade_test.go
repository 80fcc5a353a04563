package core

import (
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func TestNodeThatMissedThePostponementOfAnUpgradeSyncsFromACheckpoint(t *testing.T) {
	network := newVersion3Network(t)
	var blocks []*fixture.Node
	parent := network.Genesis
	for index, epoch := range []uint64{2, 100} {
		operation := types.Operation{Kind: types.KindScheduleUpgrade, Nonce: parent.State.Core.GovernanceNonce, ExpirySlot: 9}
		operation.Payload = ssz.Marshal(&types.ScheduleUpgrade{Version: uint64(types.HighestVersion + 1), Epoch: epoch})
		parent = network.ProposeBlock(parent, uint64(index+1),
			transition.Proposal{Operations: []*types.SignedOperation{network.SignOperation(operation, "member", 0, 1)}})
		blocks = append(blocks, parent)
	}
	blocks = append(blocks, network.ExtendChain(parent, 48, true)...)
	peer := newTestNode(t, network, chain.Options{RetainEpochs: 2}, blocks)
	network.Clock.Advance(peer.Config.Slots(16))
	peer.Chain.Archive.MaintainStorage()
	n := newTestNode(t, network, chain.Options{}, blocks[:1], peer)
	n.checkStateAndHead(t, syncer.UpgradeRequired, blocks[0])
	n.runSlots(3)
	n.checkStateAndHead(t, syncer.Syncing, blocks[49])
}

func newVersion3Network(t *testing.T) *fixture.Network {
	return fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 4, AccountCount: 4, Version: 3})
}
