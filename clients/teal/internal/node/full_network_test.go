package node

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/bls"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	fullMemberCount = 40
	fullGroupCount  = 600
)

// discardingEndpoint is a link whose frames nobody reads.
type discardingEndpoint struct{ grid.Endpoint }

func (discardingEndpoint) SendFrame([]byte) {}

// recordedRound is what a node that is no collector receives in one round.
type recordedRound struct {
	votes       [][]byte
	certificate []byte
}

type recordedSegment struct {
	header types.BlockHeader
	block  []byte
	rounds [2]recordedRound
}

// recordRound returns the own member's votes for data, and a certificate that lacks 12 members from firstAbsent on.
func (f *fixture) recordRound(data types.VoteData, firstAbsent uint64) (round recordedRound) {
	for groupID := uint64(0); groupID < fullGroupCount; groupID += fullMemberCount {
		round.votes = append(round.votes, ssz.Encode(new(f.builder.SignPointVote(groupID, data))))
	}
	round.certificate = encodePointCertificate(new(f.certifyWithout(data, firstAbsent)))
	return round
}

// encodePointCertificate returns the payload of frame 20 for a certificate without plain votes.
func encodePointCertificate(certificate *types.Certificate) []byte {
	point, _ := bls.ParseSignature(certificate.Commit.Signature[:])
	return ssz.Encode(&wire.PointCertificate{
		Data: certificate.Data, Commit: wire.PointAggregate{Bits: certificate.Commit.Bits, Signature: wire.BLSPoint(point.Serialize())},
		Plain: wire.PointAggregate{Bits: certificate.Plain.Bits, Signature: wire.BLSPoint{0x40}},
	})
}

func (f *fixture) certifyWithout(data types.VoteData, firstAbsent uint64) types.Certificate {
	return f.builder.SumVotes(types.Vote{Data: data, Commit: true}, func(entry *types.SetEntry) bool { return (entry.Member+firstAbsent)%fullMemberCount >= 12 })
}

func (f *fixture) recordSegment(random *rand.Rand) *recordedSegment {
	builder, position := f.builder, f.builder.Block.Header.Position
	var candidates state.Candidates
	if position.IsSegment() {
		candidates.Certificates = append(candidates.Certificates, f.certifyWithout(builder.SignVote(0, true).Vote.Data, random.Uint64N(fullMemberCount)))
	}
	next := position.GetSuccessor()
	if !position.IsSegment() || position.GetNumber() == 8 {
		next = types.NewSegmentPosition(position.GetSlot()+1, 0, 1)
	}
	block := builder.ExtendAt(next, candidates, builder.SignSequence(random, builder.DrawSenders(random, 125)...))
	data := builder.SignVote(0, true).Vote.Data
	return &recordedSegment{block.Header, ssz.Encode(block), [...]recordedRound{
		f.recordRound(data, random.Uint64N(fullMemberCount)), f.recordRound(data.ToFinalize(), random.Uint64N(fullMemberCount)),
	}}
}

func readUsage(b *testing.B) (usage syscall.Rusage) {
	testchain.Check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage
}

// reportUsage adds the CPU time and the bytes written to the disk since start.
func reportUsage(b *testing.B, start syscall.Rusage) {
	const outputBlockBytes = 512
	end := readUsage(b)
	b.ReportMetric(float64(end.Utime.Nano()+end.Stime.Nano()-start.Utime.Nano()-start.Stime.Nano())/1e6/float64(b.N), "cpu-ms/op")
	b.ReportMetric(float64((end.Oublock-start.Oublock)*outputBlockBytes)/float64(b.N), "written-B/op")
}

// BenchmarkSegmentOfFullNetwork measures a node's work for a segment of 125 transfers among 600 groups of 40 members, without sockets.
func BenchmarkSegmentOfFullNetwork(b *testing.B) {
	f := openFixture(b, 1, testchain.New(b, 100_000, 32, 50_000, testchain.UseVersion3, testchain.UseGroups(fullGroupCount, fullMemberCount),
		func(genesis *types.Genesis) { genesis.Config.SlotsPerEpoch = 32 }))
	f.becomeReady()
	var links []*grid.Origin
	for index := range uint64(14 + 4*(fullMemberCount-1)) {
		entry := wire.PeerEntry{PublicKey: types.EdKey{byte(index)}, Member: (max(index, 13) - 10) / 4}
		links = append(links, &grid.Origin{Endpoint: discardingEndpoint{}, Entry: entry, Period: wire.MaxCollectorPeriod})
		f.Votes.OpenLink(links[index])
	}
	signer := newFrameRecorder(0)
	defer close(signer.inbound)
	go func() { _ = f.ServeSigner(signer) }()
	waitForFrame := func(kind uint8) {
		for frame := <-signer.frames; frame[wire.FrameHeaderSize-1] != kind; {
			frame = <-signer.frames
		}
	}
	waitForFrame(wire.KindNodeStatus)
	segments, random := make([]*recordedSegment, b.N), rand.New(rand.NewPCG(1, 2))
	for index := range segments {
		segments[index] = f.recordSegment(random)
	}
	b.ReportAllocs()
	b.ResetTimer()
	defer reportUsage(b, readUsage(b))
	for _, segment := range segments {
		f.clockSlot.Store(int64(segment.header.GetSlot()))
		f.lastTickSlot.Store(int64(segment.header.GetSlot()))
		f.Votes.HandleLinkFrame(links[14], wire.KindPushedSegment, segment.block)
		waitForFrame(wire.KindOffer)
		for index, answerKind := range []uint8{wire.KindCertified, wire.KindSegmentStatus} {
			for voteIndex, vote := range segment.rounds[index].votes {
				f.Votes.HandleLinkFrame(links[voteIndex%14], wire.KindPointVote, vote)
			}
			for _, link := range links[12:17] {
				f.Votes.HandleLinkFrame(link, wire.KindCertificate, segment.rounds[index].certificate)
			}
			waitForFrame(answerKind)
		}
	}
	if finalized := f.EvaluateSnapshot().GetFinalized().Header; finalized != f.builder.Block.Header {
		b.Fatalf("finalized position=%d, expected %d", finalized.Position, f.builder.Block.Header.Position)
	}
}
