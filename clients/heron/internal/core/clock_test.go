package core

import (
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// SERVE-11: member 1 has half of the stake, and nothing is certified.
func TestNodeWithAClockAheadOfItsPeersNeitherBuildsNorOffers(t *testing.T) {
	network := newVersion2Network(t, 16)
	blocks := network.Extend(network.Genesis, 12, false)
	n := newTestNode(t, network, chain.Options{}, blocks[:11])
	n.runSlots(1)
	groupID := blocks[11].State.GetSchedule().GetProposer(network.Genesis.Root, 13)
	signer := attachSigner(t, n, groupID%fixture.MemberCount, groupID)
	n.Signers.Update()
	fixture.Import(t, n.Chain, blocks[11])
	for _, lagSlots := range []int{9, 8} {
		status := n.BuildStatus()
		status.ClockMs -= uint64(n.Config.Slots(lagSlots).Milliseconds())
		n.Sync.RecordStatus(syncer.Peer{Key: types.EdKey{1}, Member: 1}, status)
		clear(signer.received)
		n.Signers.Update()
		hasBuilt := len(call[wire.BuildResponse](signer, wire.KindBuildRequest, &wire.BuildRequest{Slot: 13}).Proposals) > 0
		if hasOffered, expected := signer.received[wire.KindOffer] != nil, lagSlots == 8; hasOffered != expected || hasBuilt != expected {
			t.Fatalf("lag of %d slots: has_offered=%t and has_built=%t, expected %t", lagSlots, hasOffered, hasBuilt, expected)
		}
	}
}
