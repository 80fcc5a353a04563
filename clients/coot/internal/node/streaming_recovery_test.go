package node

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/roundtrip"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestFailedForwardingConnectionIsRedialledWithinTwoIntervals(t *testing.T) {
	f := newStreamingFixture(t, 16)
	logs, limit := f.addRoutes(), 2*f.core.chain.GetSegmentInterval()
	f.submitTransfers(signTransfers(f.NewSender(0), 1))
	f.expectForwarded("first dial", logs, [5]int{1, 1, 1, 1, 0})
	for _, log := range logs {
		log.isClosed = true
	}
	const failureDelay = 100 * time.Millisecond
	f.clock.advanceTime(failureDelay)
	for elapsed := failureDelay; logs[1].isClosed; {
		wait := f.core.forwarder.Step()
		if elapsed += wait; logs[1].isClosed && (wait <= 0 || elapsed > limit) {
			t.Fatalf("SEGMENT-FORWARD-1: wait=%s elapsed=%s, expected a dial within %s", wait, elapsed, limit)
		}
		if logs[1].isClosed {
			f.clock.advanceTime(wait)
		}
	}
	f.expectForwarded("second dial", logs, [5]int{1, 1, 1, 1, 0})
}

func TestOrphanedTransferIsForwardedAgainInTheSameSlot(t *testing.T) {
	for name, runsBetweenImports := range map[string]bool{"forwarder sees the inclusion": true, "two imports between its steps": false} {
		f := newStreamingFixture(t, 16)
		logs, transfers := f.addRoutes(), signTransfers(f.NewSender(0), 1)
		parent := f.importInitial(f.Genesis, 1)
		f.submitTransfers(transfers)
		f.expectForwarded(name+": accepted", logs, [5]int{1, 1, 1, 1, 0})
		f.ImportBlocks(f.core.chain, f.ExtendSegment(parent, transfers...))
		f.clock.advanceTime(f.core.chain.GetSegmentInterval())
		if runsBetweenImports {
			f.expectForwarded(name+": included", logs, [5]int{})
		}
		viewChange := f.ExtendAt(parent, types.NewSegmentPosition(1, 1, 1), types.BlockBody{Certificates: []types.Certificate{f.CertifyBlock(parent)}})
		f.ImportBlocks(f.core.chain, viewChange)
		if head := f.core.chain.GetView().Head; head.Root != viewChange.Root {
			t.Fatalf("head_position=%d, expected the view change", head.Header.Position)
		}
		f.expectForwarded(name+": orphaned", logs, [5]int{1, 1, 1, 1, 0})
	}
}

func TestUncertifiedOwnBlockIsPushedToLinksThatOpenLater(t *testing.T) {
	f := newStreamingFixture(t, 16)
	expectPushes := func(name string, expected ...int) {
		t.Helper()
		if counts := f.takePushCounts(); !slices.Equal(counts, expected) {
			t.Errorf("SEGMENT-PUSH-1: %s: counts=%v, expected %v", name, counts, expected)
		}
	}
	f.openLinks(1)
	first := f.ExtendChain(f.Genesis, 1, types.BlockBody{})
	f.core.SubmitBlock(first.Block, true)
	expectPushes("open link", 1)
	f.openLinks(1, 2, 2, 0, 0)
	f.core.HandleLinkState(f.links[4], 2)
	expectPushes("new links", 0, 0, 1, 0, 1, 1)
	f.deliverCertificate(f.CertifyBlock(first))
	f.openLinks(3)
	expectPushes("certified block", make([]int, 7)...)
}

func TestCertificateAfterAnOutageIsNoSample(t *testing.T) {
	f := newStreamingFixture(t, 16)
	tip := f.importInitial(f.Genesis, 1)
	f.clock.advanceTime(f.GetDuration(1) + time.Millisecond)
	f.deliverCertificate(f.CertifyBlock(tip))
	if actual, expected := f.core.getCertificateTimeout(), f.core.chain.GetSegmentInterval(); actual != expected {
		t.Errorf("SEGMENT-PUSH-1: certificate_timeout=%s, expected %s", actual, expected)
	}
}

func TestBlockAboveThePushFrameLimitIsNotPushed(t *testing.T) {
	const frameLimit = 2 << 20
	f := newStreamingFixture(t, 16)
	for frameLength, expected := range map[int]bool{frameLimit: true, frameLimit + 1: false} {
		block := *f.ExtendChain(f.Genesis, 1, types.BlockBody{}).Block
		block.EncodedBody = make([]byte, frameLength-1-types.BodyOffset)
		if actual := f.core.isPushed(&block); actual != expected {
			t.Errorf("SEGMENT-PUSH-1: is_pushed=%t with frame_length=%d, expected %t", actual, frameLength, expected)
		}
	}
}

// acceptRoute delivers a route of the slot's proposer whose only node has keyNumber.
func (f *streamingFixture) acceptRoute(slot, keyNumber uint64) *types.Route {
	node := types.RouteNode{PublicKey: testchain.GetPublicKey(keyNumber), DirectAddress: []byte("192.0.2.1:1")}
	route := f.SignRoute(types.Route{Slot: slot, GroupID: f.core.chain.GetHeadSchedule().GetProposer(slot).GroupID, Nodes: []types.RouteNode{node}})
	f.core.ValidateGossip(types.EdKey{}, gossip.TopicRoute, types.Encode(route))
	return &route.Route
}

// acceptPreview delivers a preview of the node with keyNumber, and the route that it needs.
func (f *streamingFixture) acceptPreview(slot, keyNumber uint64) {
	node := f.acceptRoute(slot, keyNumber).Nodes[0]
	signed := &types.SignedPreview{Preview: types.Preview{Slot: slot, PartRoots: []types.Root{{1}}}, PublicKey: node.PublicKey}
	signingRoot := f.core.network.Domains.Preview.GetSigningRoot(types.ComputeRoot(&signed.Preview))
	signed.Signature = types.EdSignature(ed25519.Sign(ed25519.PrivateKey(testchain.GetKey(keyNumber)), signingRoot[:]))
	f.core.ValidateGossip(types.EdKey{}, gossip.TopicPreview, types.Encode(signed))
}

func TestPreviewCountsAsImportingForAThirdOfItsSlot(t *testing.T) {
	f := newStreamingFixture(t, 16_384)
	f.importInitial(f.Genesis, 1)
	f.acceptPreview(2, 99)
	third := f.GetDuration(1) / 3
	for offset, expected := range map[time.Duration]types.Position{third - time.Millisecond: types.NewSegmentPosition(2, 0, 1), third + time.Millisecond: {}} {
		f.clock.Set(f.GetSlotStart(2).Add(offset))
		if actual, _ := f.core.FindImportingPosition(); actual != expected {
			t.Errorf("SEGMENT-STATUS-1: importing_position=%d at offset=%s, expected %d", actual, offset, expected)
		}
	}
}

func TestNoPreviewFollowsTwoSlotsWithoutABlock(t *testing.T) {
	for clockSlot, expectedCount := range map[uint64]int{2: 1, 3: 0} {
		f := newStreamingFixture(t, 16_384)
		f.importInitial(f.Genesis, 1)
		offset := f.GetDuration(0.95)
		f.clock.Set(f.GetSlotStart(int64(clockSlot)).Add(offset))
		f.attachSigner(f.acceptRoute(clockSlot+1, 1).GroupID)
		f.submitTransfers(signTransfers(f.NewSender(0), minPreviewParts*types.PartTransfers))
		f.core.proposer.publishPreview(clockSlot+1, offset)
		if f.publishedCount != expectedCount {
			t.Errorf("PART-PREVIEW-1: published_count=%d at clock_slot=%d with head_slot=1, expected %d", f.publishedCount, clockSlot, expectedCount)
		}
	}
}

func TestProbeThatSpansAnOutageStartsNoRepair(t *testing.T) {
	f := newStreamingFixture(t, 16)
	f.defersJobs = true
	for timeout, expectedCount := range map[time.Duration]int{f.GetDuration(1): 1, f.GetDuration(1) + 1: 0} {
		f.deferredJobs = nil
		f.core.startRepair(&roundtrip.Repair{DueAt: timeout, EndsAt: 2 * timeout})
		if len(f.deferredJobs) != expectedCount {
			t.Errorf("SEGMENT-PROBE-1: job_count=%d with timeout=%s, expected %d", len(f.deferredJobs), timeout, expectedCount)
		}
	}
}
