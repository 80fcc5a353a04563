package core

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// The source of the latest record is 40 segments into its epoch, and the finalized block is in the middle of its slot.
func TestCheckpointSyncWithALongAnchorEndsInsideASlot(t *testing.T) {
	config := fixture.NewConfig()
	config.SlotsPerEpoch = 16
	network := fixture.NewNetworkOf(t, config, fixture.Shape{MemberCount: 2, GroupCount: 4, AccountCount: 4, Version: 3})
	payment := network.MakeTransfers(1, nil, 1, 5)[0]
	payment.Transfer.Reference = types.Reference{1}
	payment.Signature = fixture.Sign(network.GetKey("account", 1), network.Rules.Domains.Transfer, &payment.Transfer)
	blocks := network.ExtendChain(network.Genesis, 1, false, payment)
	blocks = append(blocks, network.ExtendInSegments(blocks[0], 24, fixture.SegmentLimit)...)
	head, finalized := blocks[len(blocks)-1], blocks[len(blocks)-2]
	peer := newTestNode(t, network, chain.Options{}, blocks)
	peer.Chain.AddCertificate(network.MakeBlockProof(finalized), finalized.State.Committee)
	if count := len(peer.Chain.Archive.BuildAnchor().Headers); count != 39 {
		t.Fatalf("the anchor has %d headers, expected 39", count)
	}

	n := newTestNode(t, network, chain.Options{}, nil, peer)
	n.runSlots(1)
	n.checkStateAndHead(t, syncer.Ready, head)
	view := n.Chain.GetView()
	if view.Finalized.Root != finalized.Root || view.GetClosedSlot() != 24 || n.BuildStatus().EarliestSlot != 16 ||
		!view.HeadState.HasReference(1, types.Reference{1}) {
		t.Fatalf("finalized=%d with closed slot=%d and earliest_slot=%d, expected %d, 24, 16 and the payment's reference",
			view.Finalized.Header.Position, view.GetClosedSlot(), view.GetEarliestSlot(), finalized.Header.Position)
	}
	n.runBackfill()
	if status := n.Pool.GetStatuses([]types.TransferID{fixture.GetID(&payment)}, nil)[0]; status.Stage != pool.StageFinalized {
		t.Fatalf("status=%+v after the backfill, expected a finalized one", status)
	}
}

// SYNC-JUMP-4.1: the node's finalized block is no slot's last, so no recent root names it.
func TestAnchorIsComparedWithAFinalizedSegment(t *testing.T) {
	network := newVersion3Network(t)
	common := network.ExtendInSegments(network.Genesis, 2, 2)
	finalized := network.ContinueSlot(common[3])
	for name, test := range map[string]struct {
		fork       *fixture.Node
		isAccepted bool
	}{"descendant": {finalized, true}, "conflict in the slot": {common[3], false}, "conflict before the slot": {common[0], false}} {
		t.Run(name, func(t *testing.T) {
			blocks := slices.Concat(common, []*fixture.Node{finalized})
			n := newTestNode(t, network, chain.Options{}, blocks)
			n.Chain.AddCertificate(network.MakeBlockProof(finalized), finalized.State.Committee)
			other := append(blocks[:slices.Index(blocks, test.fork)+1], network.ContinueSlot(test.fork, network.MakeTransfers(1, nil, 1, 5)...))
			other = append(other, network.ExtendInSegments(other[len(other)-1], 90, 1)...)
			n.peers = []*testNode{newTestNode(t, network, chain.Options{}, other)}
			n.runSlots(2)
			if hasMoved := n.Chain.GetView().Finalized.Root != finalized.Root; hasMoved != test.isAccepted {
				t.Fatalf("has_moved=%t, expected %t", hasMoved, test.isAccepted)
			}
		})
	}
}

// GRID-PROPOSER-2: group 0 votes for the slot's first segment, and too late for its last.
func TestBuilderAddsAnAttendanceCertificateForASlowGroup(t *testing.T) {
	network := newVersion3Network(t)
	segments := network.ExtendInSegments(network.Genesis, 1, 2)
	n := newTestNode(t, network, chain.Options{}, segments)
	n.runTasks()
	for groupID := range uint64(fixture.GroupCount) {
		signer := attachSigner(t, n, groupID%fixture.MemberCount, groupID)
		for _, segment := range segments[:min(groupID+1, 2)] {
			signer.submitFrame(wire.KindSubmitVote,
				&wire.SubmittedVote{Vote: *network.MakeVote(segment.State.GetVoteData(segment.Root), groupID), IsCarrier: true})
		}
	}
	n.Votes.ApplyResults()
	block := n.Builder.buildInitialBlock(2, segments[1].State.GetSchedule().GetProposer(network.Rules.GenesisRoot, 2))
	postState, err := network.Rules.ApplyBlock(segments[1].Root, segments[1].State, block, transition.Options{IsUnsigned: true})
	fixture.CheckError(t, err)
	if certificates := block.Body.Certificates; len(certificates) != 2 || certificates[0].GetSigners().Has(0) || postState.Core.Missed[0] != 0 {
		t.Fatalf("the block has %d certificates and missed=%v, expected a second one that counts group 0", len(certificates), postState.Core.Missed)
	}
}
