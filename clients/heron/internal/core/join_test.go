package core

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// extendWithTransfers returns slotCount slots of segmentCount segments after parent. Each has transferCount transfers of random senders.
func extendWithTransfers(network *fixture.Network, parent *fixture.Node, slotCount, segmentCount, transferCount int) (blocks []*fixture.Node) {
	random, latest := rand.New(rand.NewPCG(1, 2)), map[uint64]*types.SignedTransfer{}
	for index := range slotCount * segmentCount {
		proposal := transition.Proposal{Certificates: []*types.Certificate{network.MakeCertificate(parent)}}
		for range transferCount {
			sender := random.Uint64N(uint64(parent.State.Accounts.Len()))
			latest[sender] = &network.MakeTransfers(sender, latest[sender], 1, 1)[0]
			proposal.Transfers = append(proposal.Transfers, *latest[sender])
		}
		if index%segmentCount == 0 {
			parent = network.ProposeBlock(parent, parent.Header.GetSlot()+1, proposal)
		} else {
			parent = network.ProposeAt(parent, parent.Header.Position.GetSuccessor(), proposal)
		}
		blocks = append(blocks, parent)
	}
	return blocks
}

func newFinalizedServer(t testing.TB, network *fixture.Network, blocks []*fixture.Node) *testNode {
	server, last := newTestNode(t, network, chain.Options{}, blocks), blocks[len(blocks)-1]
	server.Chain.AddCertificate(network.MakeBlockProof(last), last.State.Committee)
	return server
}

// SYNC-JUMP-2, step 5: a root does not cover the signature, so a batch of final blocks must still find a wrong one.
func TestJoinerRefusesAWrongSignatureAmongFinalSegments(t *testing.T) {
	network := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 4, AccountCount: 8, Version: 3})
	blocks := extendWithTransfers(network, network.Genesis, 11, fixture.SegmentLimit, 2)
	correct, faulty := newFinalizedServer(t, network, blocks), newFinalizedServer(t, network, blocks)
	// The sum of the two signatures stays right.
	first, second := blocks[len(blocks)-7], blocks[len(blocks)-6]
	faulty.editFrame = func(data []byte) []byte {
		if block, err := types.DecodeBlock(data); err == nil && block.Root == first.Root {
			return first.WithSignature(second.Signature).GetEncoding()
		} else if err == nil && block.Root == second.Root {
			return second.WithSignature(first.Signature).GetEncoding()
		}
		return data
	}
	joiner := newTestNode(t, network, chain.Options{}, nil, faulty, correct)
	joiner.runSlots(1)
	joiner.checkStateAndHead(t, syncer.Ready, blocks[len(blocks)-1])
	stored, err := joiner.Chain.Store.ReadBlock(joiner.Chain.Store.GetEntry(first.Root))
	fixture.CheckError(t, err)
	if stored.Signature != first.Signature || !slices.Equal(joiner.banned, []types.EdKey{{0}}) {
		t.Fatalf("has_right_signature=%t with %d bans, expected true and a ban of the faulty server", stored.Signature == first.Signature, len(joiner.banned))
	}
}

// BenchmarkCatchUp times a node that replays 30 slots of 16 segments of 125 transfers, with its store on disk: after a
// checkpoint sync, and after an outage.
func BenchmarkCatchUp(b *testing.B) {
	config := fixture.NewConfig()
	config.SlotDurationMs, config.SlotsPerEpoch, config.SlotsPerCheckpoint, config.MaxTransfersPerBlock = 6000, 32, 32, 10_000
	network := fixture.NewNetworkOf(b, config, fixture.Shape{MemberCount: 8, GroupCount: 16, AccountCount: 100_000, Version: 3, SegmentIntervalMs: 375})
	blocks := network.ExtendChain(network.Genesis, 32, true)
	blocks = append(blocks, extendWithTransfers(network, blocks[31], 30, 16, 125)...)
	server := newFinalizedServer(b, network, blocks)
	for name, known := range map[string][]*fixture.Node{"join": nil, "outage": blocks[:32]} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				n := &testNode{network: network, peers: []*testNode{server}}
				n.Core = New(Options{Chain: network.OpenChainIn(b, vfs.Default, b.TempDir(), chain.Options{StartJob: func(job func()) { go job() }}),
					Environment: n})
				fixture.ImportBlocks(b, n.Chain, known...)
				b.StartTimer()
				n.runSlots(1)
				n.checkStateAndHead(b, syncer.Ready, blocks[len(blocks)-1])
			}
		})
	}
}
