package node

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func TestRoundTripCoversTwoThirdsOfTheStake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		for index, expectedMs := range []uint64{0, 41, 41} {
			member := uint64(index + 1)
			origin, link := f.openLink(member, byte(member))
			f.segmentLinks.sendPing(member)
			ping := expectCount(t, "pings", takeMessages[wire.Ping](t, link, wire.KindPing), 1)[0]
			f.Votes.HandleLinkFrame(origin, wire.KindPingAnswer, ssz.Encode(&wire.Ping{Sequence: ping.Sequence + 1}))
			time.Sleep(time.Duration(member)*20*time.Millisecond + time.Microsecond)
			f.Votes.HandleLinkFrame(origin, wire.KindPingAnswer, ssz.Encode(ping))
			if actual := f.segmentLinks.getRoundTripMs(); actual != expectedMs {
				t.Errorf("member_count=%d: round_trip_ms=%d, expected %d", member+1, actual, expectedMs)
			}
			maxAnswers := 8 + 2*f.GetSegmentLimit()
			for range 2 * maxAnswers {
				f.Votes.HandleLinkFrame(origin, wire.KindPing, ssz.Encode(ping))
			}
			expectCount(t, "answers", takeMessages[wire.Ping](t, link, wire.KindPingAnswer), maxAnswers)
		}
	})
}

func TestLongerRouteShowsWithinASlotOfItsFirstSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		origin, link := f.openLink(1, 1)
		answerPing := func(delay time.Duration) {
			t.Helper()
			ping := expectCount(t, "pings", takeMessages[wire.Ping](t, link, wire.KindPing), 1)[0]
			time.Sleep(delay)
			f.Votes.HandleLinkFrame(origin, wire.KindPingAnswer, ssz.Encode(ping))
			time.Sleep(f.getSlotDuration(pingRepeatDelay))
		}
		f.segmentLinks.sendPing(1)
		answerPing(time.Millisecond)
		f.segmentLinks.sendPing(1)
		for range maxRoundTripSamples {
			answerPing(40 * time.Millisecond)
		}
		expectCount(t, "pings after the round trip has risen", takeMessages[wire.Ping](t, link, wire.KindPing), 0)
	})
}

func TestPushedSegmentIsRelayedOnceAndStillAcceptedByGossip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 2000)
		ownOrigin, own := f.openLink(0, 1)
		foreignOrigin, foreign := f.openLink(1, 2)
		push := func(origin *grid.Origin, block *types.SignedBlock, expectedRelayCount int) {
			t.Helper()
			f.Votes.HandleLinkFrame(origin, wire.KindPushedSegment, ssz.Encode(block))
			expectCount(t, "pushes to the own link", takeMessages[types.SignedBlock](t, own, wire.KindPushedSegment), expectedRelayCount)
			expectCount(t, "pushes to the foreign link", takeMessages[types.SignedBlock](t, foreign, wire.KindPushedSegment), 0)
		}
		block := f.builder.ExtendSlot(nil)
		push(foreignOrigin, block, 1)
		push(foreignOrigin, block, 0)
		testchain.Check(t, f.Gossip.ValidateGossip(gossip.TopicBlock, ssz.Encode(block)))
		block = f.builder.ExtendSlot(nil)
		push(ownOrigin, block, 0)
		if head := f.EvaluateSnapshot().GetHead().Header; head != block.Header {
			t.Fatalf("head position=%d, expected the pushed %d", head.Position, block.Header.Position)
		}
		foreign.expectKinds(t)
		push(foreignOrigin, f.builder.ExtendSlot(f.builder.SignSequence(rand.New(rand.NewPCG(1, 2)), slices.Repeat([]uint64{1}, types.PartTransfers+1)...)), 1)
		forged := *f.builder.ExtendSlot(nil)
		forged.Signature = block.Signature
		push(foreignOrigin, &forged, 0)
		foreign.expectKinds(t, wire.KindGoodbye)
		push(foreignOrigin, f.builder.Block, 1)
		parent := f.builder.ExtendSlot(nil)
		push(foreignOrigin, f.builder.ExtendSlot(nil), 0)
		push(ownOrigin, parent, 1) // Its child is accepted now.
	})
}

// gossipRecorder counts the messages that the node publishes.
type gossipRecorder struct {
	idlePorts
	count *atomic.Int64
}

func (r gossipRecorder) Publish(string, []byte) error {
	r.count.Add(1)
	return nil
}

func TestSegmentIsGossipedOnlyIfAMemberHasNoLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, gossipCount := newStreamingFixture(t, 100), new(atomic.Int64)
		f.Host = gossipRecorder{count: gossipCount}
		_, link := f.openLink(1, 1)
		publish := func(isBuilt bool, expectedPushCount, expectedGossipCount int) {
			t.Helper()
			block := f.builder.ExtendSlot(nil)
			gossipCount.Store(0)
			if isBuilt {
				f.segmentLinks.builtRoots.Add(block.Header.ComputeRoot(), struct{}{})
			}
			f.Chain.withLockAndPublish(func() { f.Gossip.publishBlock(block) })
			expectCount(t, "pushes", takeMessages[types.SignedBlock](t, link, wire.KindPushedSegment), expectedPushCount)
			if int(gossipCount.Load()) != expectedGossipCount || f.EvaluateSnapshot().GetHead().Header != block.Header {
				t.Fatalf("gossip_count=%d, expected %d and an import", gossipCount.Load(), expectedGossipCount)
			}
		}
		publish(true, 1, 1)
		publish(false, 0, 0)
		f.openLink(2, 2)
		f.openLink(3, 3)
		for _, isCertified := range []bool{true, false} {
			publish(true, 1, 0)
			if isCertified {
				f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
			}
			time.Sleep(f.getSegmentInterval())
			synctest.Wait()
			if (gossipCount.Load() == 0) != isCertified {
				t.Fatalf("is_certified=%t: gossip_count=%d after an interval", isCertified, gossipCount.Load())
			}
		}
		publish(true, 1, 1)
	})
}

// stalePeerPorts is servingPorts with a status from before the server's latest blocks.
type stalePeerPorts struct {
	servingPorts
	statuses []wire.PeerStatus
}

func (p stalePeerPorts) ListStatuses() []wire.PeerStatus { return slices.Clone(p.statuses) }

func TestMissedSegmentIsFetchedWithoutAStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, server := newStreamingFixture(t, 100), newStreamingFixture(t, 100)
		f.setPeerPort(stalePeerPorts{servingPorts{server: server}, servingPorts{server: server}.ListStatuses()})
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		go f.Syncer.Run(ctx)
		origin, _ := f.openLink(1, 1)
		for name, revealMiss := range map[string]func(){
			"certificate": func() { f.Chain.addCertificate(&server.builder.CertifyBlock()[0]) },
			"child": func() {
				child := server.builder.ExtendSlot(nil)
				f.Votes.HandleLinkFrame(origin, wire.KindPushedSegment, ssz.Encode(child))
				testchain.Check(t, server.Chain.ImportFetched(child))
			},
		} {
			testchain.Check(t, server.Chain.ImportFetched(server.builder.ExtendSlot(nil)))
			revealMiss()
			time.Sleep(f.getSegmentInterval() / 2)
			synctest.Wait()
			if actual, expected := f.EvaluateSnapshot().GetHead().Header, server.builder.Block.Header; actual != expected {
				t.Fatalf("after the %s: head position=%d, expected %d", name, actual.Position, expected.Position)
			}
		}
	})
}

func TestSegmentIsPushedOnlyIfItFitsTheFrame(t *testing.T) {
	f := newStreamingFixture(t, gossip.MaxPushedTransfers)
	block := &types.SignedBlock{Header: f.builder.Block.Header, Body: types.BlockBody{
		Transfers: make(types.Transfers, gossip.MaxPushedTransfers*types.TransferSize), Results: make([]byte, gossip.MaxPushedTransfers),
		Operations: make([]types.SignedOperation, 4),
	}}
	for index := range 3 {
		block.Body.Operations[index].Operation.Payload = make([]byte, 128<<10)
	}
	spareBytes := wire.PushFrameLimit - 1 - ssz.Measure(block)
	for payloadSize, expected := range map[int]bool{spareBytes: true, spareBytes + 1: false} {
		block.Body.Operations[3].Operation.Payload = make([]byte, payloadSize)
		_, _, err := wire.ReadFrame(bytes.NewReader(wire.EncodeFrame(wire.KindPushedSegment, block)), wire.GetDirectLimit)
		if actual := f.isPushable(block); actual != expected || (err == nil) != expected {
			t.Errorf("size=%d: is_pushable=%t and the receiver's error=%v, expected %t from both", ssz.Measure(block), actual, err, expected)
		}
	}
}

func TestOutageDoesNotLengthenTheWaitForAPushedSegmentsCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		time.Sleep(f.Network.GetDuration(1) + time.Millisecond)
		f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
		if actual := f.segmentLinks.getCertificateTimeout(); actual != f.getSegmentInterval() {
			t.Errorf("timeout=%s, expected the segment interval", actual)
		}
	})
}
