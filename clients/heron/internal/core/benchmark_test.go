package core

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// BenchmarkEmptySegment times a node's fixed work for a segment among 40 members and 600 groups: the import with
// its fsyncs, its own signer's two votes, both certificates from a link, and the signer's frames. The store is on disk.
func BenchmarkEmptySegment(b *testing.B) {
	const warmUpCount, timedCount = 4, 32
	config := fixture.NewConfig()
	config.SlotsPerEpoch = 32
	network := fixture.NewNetworkOf(b, config, fixture.Shape{MemberCount: 40, GroupCount: 600, AccountCount: 1000, Version: 3})
	blocks := network.ExtendInSegments(network.Genesis, (warmUpCount+timedCount)/fixture.SegmentLimit, fixture.SegmentLimit)
	type round struct{ vote, certificate []byte }
	rounds := make([][]round, len(blocks))
	for index, block := range blocks {
		for _, certificate := range []*types.Certificate{network.MakeCertificate(block), network.MakeBlockProof(block)} {
			toPoints := func(aggregate *types.Aggregate) wire.PointAggregate {
				return wire.PointAggregate{Bits: aggregate.Bits, Signature: types.BLSPoint(bls.ParseSignature(&aggregate.Signature).Serialize())}
			}
			rounds[index] = append(rounds[index], round{
				ssz.Marshal(&wire.SubmittedVote{Vote: *network.MakeVote(certificate.Data, 0), IsCarrier: true}),
				ssz.Marshal(&wire.PointCertificate{Data: certificate.Data, Commit: toPoints(&certificate.Commit), Plain: toPoints(&certificate.Plain)}),
			})
		}
	}
	link := grid.Origin{Key: types.EdKey{1}, Member: 1}
	for b.Loop() {
		b.StopTimer()
		network.Clock.UnixMs = config.SlotStartMs(1)
		n := new(testNode)
		n.Core = New(Options{Chain: network.OpenChainIn(b, vfs.Default, b.TempDir(), chain.Options{StartJob: func(job func()) { go job() }}), Environment: n})
		n.runTasks()
		signer := attachSigner(b, n, 0, 0)
		n.Votes.AccessPool(func(pool *grid.Pool) { pool.OpenLink(link, 1) })
		for index, block := range blocks {
			if index == warmUpCount {
				b.StartTimer()
			}
			network.Clock.UnixMs = config.SlotStartMs(int64(block.Header.GetSlot()))
			n.Sync.Tick()
			message, err := n.ValidateGossip(link.Key, gossip.TopicBlock, block.GetEncoding())
			fixture.CheckError(b, err)
			n.ImportAccepted(message.Block)
			n.FollowHead()
			for _, r := range rounds[index] {
				n.Votes.ApplyResults()
				n.Signers.UpdateSigners()
				_, err := signer.HandleFrame(wire.KindSubmitVote, r.vote)
				fixture.CheckError(b, err)
				n.Votes.AccessPool(func(pool *grid.Pool) {
					err = pool.HandleFrame(link.Key, wire.Frame{Kind: wire.KindCertificate, Payload: r.certificate})
				})
				fixture.CheckError(b, err)
			}
			n.Votes.ApplyResults()
			if n.Chain.GetView().Finalized.Root != block.Root || !n.IsReady() {
				b.Fatalf("position=%d is not finalized by a ready node", block.Header.Position)
			}
		}
	}
	b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*timedCount), "ms/segment")
}
