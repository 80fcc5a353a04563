package node

import (
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/metrics"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// takePushCounts returns the number of pushed blocks on each link.
func (f *streamingFixture) takePushCounts() (counts []int) {
	for _, link := range f.links {
		counts = append(counts, len(takeMessages[types.SignedBlock](f.ensureLog(link.Key), direct.KindPushedBlock)))
	}
	return counts
}

func TestPushIsPassedOnOnceAndLeavesGossipItsCopy(t *testing.T) {
	f := newStreamingFixture(t, 16)
	f.openLinks(0, 0, 1, 1)
	first := f.ExtendChain(f.Genesis, 1, types.BlockBody{})
	second := f.ExtendSegment(first)
	for _, current := range []struct {
		block     *testchain.Tip
		linkIndex int
		expected  []int
	}{{first, 2, []int{1, 1, 0, 0}}, {first, 3, []int{0, 0, 0, 0}}, {second, 0, []int{0, 0, 0, 0}}} {
		f.core.HandleLinkFrame(f.links[current.linkIndex], direct.KindPushedBlock, current.block.Encode())
		if counts := f.takePushCounts(); !slices.Equal(counts, current.expected) || f.core.chain.GetView().Head.Root != current.block.Root {
			t.Errorf("SEGMENT-PUSH-1: link=%d: counts=%v, expected %v and an import", current.linkIndex, counts, current.expected)
		}
	}
	if result := f.core.ValidateGossip(types.EdKey{}, gossip.TopicBlock, second.Encode()); result.Verdict != gossip.Accept {
		t.Errorf("verdict=%s for a pushed block, expected gossip to relay it", result.Verdict)
	}
	if f.broadcastCount != 0 || f.singleStatusCount != 2 {
		t.Errorf("SEGMENT-STATUS-2: broadcast_count=%d single_count=%d, expected 0 and 2", f.broadcastCount, f.singleStatusCount)
	}
	forged := f.ExtendSegment(second).WithSignature(first.Signature)
	f.core.HandleLinkFrame(f.links[2], direct.KindPushedBlock, forged.Encode())
	f.core.HandleLinkFrame(f.links[3], direct.KindPushedBlock, []byte{1})
	if !slices.Equal(f.banned, f.links[2:]) || slices.Max(f.takePushCounts()) > 0 {
		t.Errorf("banned=%v, expected both senders of an invalid block and no relay", f.banned)
	}
}

func TestOnlyTheBuilderPushesAndGossipReachesTheRest(t *testing.T) {
	f := newStreamingFixture(t, 16)
	f.openLinks(0, 0, 0, 1, 1, 1, 2)
	expectSent := func(name string, block *testchain.Tip, expectedPushes []int, expectedPublished int) {
		t.Helper()
		if counts := f.takePushCounts(); !slices.Equal(counts, expectedPushes) || f.publishedCount != expectedPublished || !f.core.chain.IsKnown(block.Root) {
			t.Errorf("SEGMENT-PUSH-1: %s: counts=%v published_count=%d, expected %v, %d and an import",
				name, counts, f.publishedCount, expectedPushes, expectedPublished)
		}
		f.publishedCount = 0
	}
	tip := f.ExtendChain(f.Genesis, 1, types.BlockBody{})
	signer, sender := f.attachSigner(tip.Header.Proposer), f.NewSender(0)
	publishBuilt := func(isCertified bool) {
		transfers := signTransfers(sender, 1)
		f.submitTransfers(transfers)
		f.deliverCertificate(f.CertifyBlock(tip))
		signer.requestProposal(newSegmentRequest(tip, 0, 100))
		tip = f.ExtendSegment(tip, transfers...)
		f.clock.duringWait = nil
		if isCertified {
			f.clock.duringWait = func() { f.deliverCertificate(f.CertifyBlock(tip)) }
		}
		signer.sendFrame(wire.NewFrame(direct.KindPublishHeader, new(tip.GetSignedHeader())))()
	}
	f.core.SubmitBlock(tip.Block, false)
	expectSent("confirmed initial segment", tip, make([]int, 7), 1)
	publishBuilt(true)
	expectSent("member without a link", tip, []int{1, 1, 1, 1, 1, 0, 1}, 1)
	f.openLinks(3)
	expectSent("its first link", tip, []int{0, 0, 0, 0, 0, 0, 0, 1}, 0)
	publishBuilt(true)
	expectSent("all members", tip, []int{1, 1, 1, 1, 1, 0, 1, 1}, 0)
	publishBuilt(false)
	expectSent("no certificate in time", tip, []int{1, 1, 1, 1, 1, 0, 1, 1}, 1)
	publishBuilt(true)
	expectSent("rest of that slot", tip, []int{1, 1, 1, 1, 1, 0, 1, 1}, 1)
	tip = f.ExtendSegment(tip)
	f.core.SubmitBlock(tip.Block, false)
	expectSent("confirmed later segment", tip, make([]int, 8), 0)
}

func TestLargePushOvertakesItsManifest(t *testing.T) {
	f := newStreamingFixture(t, 16_384)
	f.openLinks(0, 1)
	transfers := signTransfers(f.NewSender(0), gossip.MaxPushedTransfers+1)
	f.core.HandleLinkFrame(f.links[1], direct.KindPushedBlock, f.ExtendChain(f.Genesis, 1, types.BlockBody{Transfers: transfers}).Encode())
	if len(f.banned) != 1 {
		t.Errorf("banned=%v, expected the sender of a push past the limit", f.banned)
	}
	block := f.ExtendChain(f.Genesis, 1, types.BlockBody{Transfers: transfers[:gossip.MaxPushedTransfers]})
	f.core.ValidateGossip(types.EdKey{}, gossip.TopicManifest, types.Encode(types.NewManifest(block.Block)))
	f.core.HandleLinkFrame(f.links[1], direct.KindPushedBlock, block.Encode())
	if counts := f.takePushCounts(); counts[0] != 1 || !f.core.chain.IsKnown(block.Root) || len(f.core.exchange.ListIncomplete()) > 0 {
		t.Errorf("SEGMENT-PUSH-1: counts=%v, expected a relay, an import and no incomplete assembly", counts)
	}
}

func TestPushWaitsForTheParentThatTheNodeMissed(t *testing.T) {
	f := newStreamingFixture(t, 16)
	f.openLinks(1)
	missed := f.ExtendChain(f.Genesis, 1, types.BlockBody{})
	child := f.ExtendSegment(missed)
	f.peers = []wire.PeerStatus{{Key: types.EdKey{'p'}, Member: 2, Status: types.Status{IsReady: true}}}
	f.clock.duringWait = func() { _ = f.core.ImportBlock(missed.Block) }
	f.core.HandleLinkFrame(f.links[0], direct.KindPushedBlock, child.Encode())
	if head := f.core.chain.GetView().Head; head.Root != child.Root {
		t.Errorf("head position=%d, expected the pushed %d", head.Header.Position, child.Header.Position)
	}
}

func TestRoundTripIsTheLeastRecentSample(t *testing.T) {
	f := newStreamingFixture(t, 16)
	f.openLinks(1, 1, 2)
	var linkIndices []int
	roundTripsMs, expectedMs := []time.Duration{30, 50, 60, 70, 80}, []uint64{30, 30, 30, 30, 50}
	for slot := int64(1); slot <= 14; slot++ {
		f.clock.Set(f.GetSlotStart(slot + 1).Add(-100 * time.Millisecond))
		f.core.sendPings()
		// Member 2 answers at once, so that member 1 completes two thirds of the stake.
		for _, ping := range takeMessages[types.Ping](f.ensureLog(f.links[2].Key), direct.KindPing) {
			f.core.HandleLinkFrame(f.links[2], direct.KindPingAnswer, types.Encode(ping))
		}
		for index, link := range f.links[:2] {
			for _, ping := range takeMessages[types.Ping](f.ensureLog(link.Key), direct.KindPing) {
				f.core.HandleLinkFrame(link, direct.KindPingAnswer, types.Encode(&types.Ping{Sequence: ping.Sequence + 1}))
				f.clock.advanceTime(roundTripsMs[len(linkIndices)] * time.Millisecond)
				f.core.HandleLinkFrame(link, direct.KindPingAnswer, types.Encode(ping))
				if actual, expected := f.core.GetRoundTripMs(), expectedMs[len(linkIndices)]; actual != expected {
					t.Errorf("SEGMENT-PING-1: slot=%d round_trip_ms=%d, expected %d", slot, actual, expected)
				}
				linkIndices = append(linkIndices, index)
			}
		}
	}
	if expected := slices.Repeat(linkIndices[:1], 5); !slices.Equal(linkIndices, expected) {
		t.Errorf("pinged links=%v, expected %v", linkIndices, expected)
	}
	silent, other := f.links[linkIndices[0]], f.links[1-linkIndices[0]]
	for slot := int64(15); len(f.ensureLog(other.Key).frames) == 0 && slot < 30; slot++ {
		f.clock.Set(f.GetSlotStart(slot + 1).Add(-100 * time.Millisecond))
		f.core.sendPings()
	}
	if pings := takeMessages[types.Ping](f.ensureLog(silent.Key), direct.KindPing); len(pings) != 2 || f.core.GetRoundTripMs() != 0 {
		t.Errorf("unanswered_count=%d round_trip_ms=%d, expected another link after 2 pings, without samples", len(pings), f.core.GetRoundTripMs())
	}
	for _, ping := range takeMessages[types.Ping](f.ensureLog(other.Key), direct.KindPing) {
		f.clock.advanceTime(time.Millisecond)
		f.core.HandleLinkFrame(other, direct.KindPingAnswer, types.Encode(ping))
	}
	for range 50 {
		f.core.HandleLinkFrame(f.links[0], direct.KindPing, types.Encode(&types.Ping{Sequence: 7}))
	}
	if answers := takeMessages[types.Ping](f.ensureLog(f.links[0].Key), direct.KindPingAnswer); len(answers) != 8+2*16 || answers[0].Sequence != 7 {
		t.Errorf("answer_count=%d, expected 40 with the ping's sequence", len(answers))
	}
	f.core.HandleLinkClosed(f.links[0])
	f.core.HandleLinkClosed(f.links[1])
	if actual := f.core.GetRoundTripMs(); actual != 0 {
		t.Errorf("round_trip_ms=%d without a link, expected 0", actual)
	}
}

func TestLongerRoundTripShowsWithinASlot(t *testing.T) {
	f := newStreamingFixture(t, 16)
	f.openLinks(1, 2)
	// answerPings runs the pings' task, and returns the time until its next run.
	answerPings := func(roundTrip time.Duration) time.Duration {
		f.core.sendPings()
		f.clock.advanceTime(roundTrip)
		for _, link := range f.links {
			for _, ping := range takeMessages[types.Ping](f.ensureLog(link.Key), direct.KindPing) {
				f.core.HandleLinkFrame(link, direct.KindPingAnswer, types.Encode(ping))
			}
		}
		return f.core.sendPings()
	}
	for f.core.getClockSlot() < 20 {
		f.clock.advanceTime(answerPings(time.Millisecond))
	}
	// Each member has its first longer sample within four slots.
	for f.core.getClockSlot() < 25 {
		f.clock.advanceTime(answerPings(80 * time.Millisecond))
	}
	if actual := f.core.GetRoundTripMs(); actual != 80 {
		t.Errorf("SEGMENT-PING-1: round_trip_ms=%d after five slots, expected 80", actual)
	}
}

// addRoutes gives the proposer of each slot in 1..5 a route with one node of its own, and returns those nodes' connections by slot.
func (f *streamingFixture) addRoutes() map[uint64]*frameLog {
	logs := map[uint64]*frameLog{}
	for slot := uint64(1); slot <= 5; slot++ {
		node := types.RouteNode{PublicKey: types.EdKey{0: 'r', 1: byte(slot)}, DirectAddress: []byte("127.0.0.1:1")}
		route := types.Route{Slot: slot, GroupID: f.core.chain.GetHeadSchedule().GetProposer(slot).GroupID, Nodes: []types.RouteNode{node}}
		if result := f.core.validator.ValidateRoute(f.SignRoute(route)); result.Verdict != gossip.Accept {
			f.t.Fatal(result.Cause)
		}
		logs[slot] = f.ensureLog(node.PublicKey)
	}
	return logs
}

// expectForwarded runs the forwarder, and compares the number of transfers that the route of each slot in 1..5 gets.
func (f *streamingFixture) expectForwarded(name string, logs map[uint64]*frameLog, expected [5]int) {
	f.t.Helper()
	f.core.forwarder.Step()
	var counts [5]int
	for slot, log := range logs {
		for _, batch := range takeMessages[types.TransferBatch](log, direct.KindTransferBatch) {
			counts[slot-1] += len(batch.Transfers)
		}
	}
	if counts != expected {
		f.t.Errorf("SEGMENT-FORWARD-1: %s: counts=%v, expected %v", name, counts, expected)
	}
}

func TestStreamingNodeForwardsAtOnceToProposersAndBackups(t *testing.T) {
	f := newStreamingFixture(t, 4096)
	logs, transfers := f.addRoutes(), signTransfers(f.NewSender(0), 1102)
	f.submitTransfers(transfers[:1])
	f.expectForwarded("first transfer", logs, [5]int{1, 1, 1, 1, 0})
	f.submitTransfers(transfers[1:2])
	f.expectForwarded("within 25 ms", logs, [5]int{})
	f.clock.advanceTime(timing.StreamBatchInterval)
	f.expectForwarded("after 25 ms", logs, [5]int{1, 0, 0, 0, 0})
	f.submitTransfers(transfers[2:3])
	f.clock.advanceTime(f.core.chain.GetSegmentInterval()/2 - timing.StreamBatchInterval + time.Millisecond)
	f.expectForwarded("after half an interval", logs, [5]int{1, 2, 2, 2, 0})
	f.submitTransfers(transfers[3:1100])
	f.expectForwarded("file", logs, [5]int{1097, 1097, 1021, 1021, 0})
	f.clock.Set(f.GetSlotStart(2).Add(-f.core.chain.GetSegmentInterval()))
	f.submitTransfers(transfers[1100:1101])
	f.expectForwarded("last interval", logs, [5]int{1, 1, 0, 0, 0})
	f.clock.advanceTime(timing.StreamBatchInterval)
	f.submitTransfers(transfers[1101:])
	f.expectForwarded("25 ms into the last interval", logs, [5]int{1, 1, 0, 0, 0})
	f.importInitial(f.Genesis, 1, transfers[:1000]...)
	f.clock.Set(f.GetSlotStart(2))
	f.expectForwarded("next slot", logs, [5]int{0, 0, 78, 78, 102})
}

func TestSubstituteOfAReturnedGroupStillGetsTransfers(t *testing.T) {
	const absentGroupID = 3
	f := newStreamingFixture(t, 16)
	tip := f.importInitial(f.Genesis, 1)
	for tip.State.Missed[absentGroupID] < types.MaxMissed ||
		f.Genesis.State.GetSchedule(f.Network.Network).GetProposer(tip.Header.GetSlot()+1).GroupID != absentGroupID {
		certificate := f.SignCertificate(tip.State.GetVoteData(tip.Root), 0, 1, 2)
		tip = f.ExtendChain(tip, tip.Header.GetSlot()+1, types.BlockBody{Certificates: []types.Certificate{certificate}})
		f.ImportBlocks(f.core.chain, tip)
	}
	// This segment's certificate has the absent group, so its post-state draws that group for the segment's own slot.
	tip = f.ExtendCertified(tip)
	node := types.RouteNode{PublicKey: types.EdKey{'r'}, DirectAddress: []byte("127.0.0.1:1")}
	route := types.Route{Slot: tip.Header.GetSlot(), GroupID: tip.Header.Proposer, Nodes: []types.RouteNode{node}}
	if result := f.core.validator.ValidateRoute(f.SignRoute(route)); result.Verdict != gossip.Accept {
		t.Fatal(result.Cause)
	}
	f.ImportBlocks(f.core.chain, tip)
	if drawn := f.core.chain.GetHeadSchedule().GetProposer(route.Slot).GroupID; drawn == route.GroupID {
		t.Fatalf("the head state draws group=%d, expected another than its proposer", drawn)
	}
	f.submitTransfers(signTransfers(f.NewSender(0), 1))
	f.expectForwarded("substitute", map[uint64]*frameLog{1: f.ensureLog(node.PublicKey)}, [5]int{1})
}

func TestTransfersOfAnUncertifiedViewChangeAreStillForwarded(t *testing.T) {
	f := newStreamingFixture(t, 16)
	logs, own := f.addRoutes(), signTransfers(f.NewSender(0), 2)
	f.submitTransfers(own)
	parent := f.importInitial(f.Genesis, 1)
	body := types.BlockBody{Certificates: []types.Certificate{f.CertifyBlock(parent)}, Transfers: append(signTransfers(f.NewSender(1), 1), own...)}
	viewChange := f.ExtendAt(parent, types.NewSegmentPosition(1, 1, 1), body)
	f.ImportBlocks(f.core.chain, viewChange)
	f.submitTransfers(signTransfers(f.NewSender(2), 1))
	f.expectForwarded("both proposers", logs, [5]int{3, 3, 3, 3, 0})
	f.clock.Set(f.GetSlotStart(2))
	f.expectForwarded("uncertified", logs, [5]int{0, 2, 2, 2, 3})
	f.deliverCertificate(f.CertifyBlock(viewChange))
	f.clock.Set(f.GetSlotStart(3))
	f.expectForwarded("certified", logs, [5]int{0, 0, 1, 1, 0})
}

func TestViewChangeProposerGetsTheQueuesAgainOnce(t *testing.T) {
	for name, isFirstSeenLater := range map[string]bool{"view change": false, "later segment": true} {
		t.Run(name, func(t *testing.T) {
			f := newStreamingFixture(t, 16)
			logs, own := f.addRoutes(), signTransfers(f.NewSender(0), 5)
			f.submitTransfers(own)
			f.expectForwarded("before the view change", logs, [5]int{5, 5, 5, 5, 0})
			parent := f.importInitial(f.Genesis, 1, own[0])
			body := types.BlockBody{Certificates: []types.Certificate{f.CertifyBlock(parent)}, Transfers: own[1:2]}
			tip, expectedCount := f.ExtendAt(parent, types.NewSegmentPosition(1, 1, 1), body), 4
			f.ImportBlocks(f.core.chain, tip)
			if isFirstSeenLater {
				tip, expectedCount = f.ExtendSegment(tip, own[2]), 2
				f.ImportBlocks(f.core.chain, tip)
			}
			f.expectForwarded("new view", logs, [5]int{0, expectedCount, 0, 0, 0})
			f.expectForwarded("same head", logs, [5]int{})
			f.ImportBlocks(f.core.chain, f.ExtendSegment(tip))
			f.expectForwarded("same view", logs, [5]int{})
		})
	}
}

func TestReceiverAcceptsTheTransfersOfAnOrphanedSegmentAgain(t *testing.T) {
	f := newStreamingFixture(t, 16)
	transfers := signTransfers(f.NewSender(0), 4)
	parent := f.importInitial(f.Genesis, 1)
	expectSelected := func(expected []types.SignedTransfer) {
		t.Helper()
		f.core.pool.VerifyCandidates()
		if actual := f.core.pool.SelectForBlock(new(pool.Selection), f.core.chain.GetView().HeadState, 1, 16, nil).Transfers; !slices.Equal(actual, expected) {
			t.Fatalf("FORWARD-4: selected=%v, expected %v", actual, expected)
		}
	}
	f.core.pool.AddCandidates(1, &types.TransferBatch{Slot: 2, Transfers: transfers})
	f.ImportBlocks(f.core.chain, f.ExtendSegment(parent, transfers[:2]...))
	expectSelected(transfers[2:])
	f.ImportBlocks(f.core.chain, f.ExtendAt(parent, types.NewSegmentPosition(1, 1, 1), types.BlockBody{Certificates: []types.Certificate{f.CertifyBlock(parent)}}))
	expectSelected(nil)
	f.core.pool.AddCandidates(1, &types.TransferBatch{Slot: 2, Transfers: transfers})
	if count := f.core.pool.CountSelectable(); count != len(transfers) {
		t.Errorf("selectable_count=%d, expected 4: a duplicate of a candidate must not be queued for verification", count)
	}
	expectSelected(transfers)
}

func TestFinalityMetricsCountSegmentsAndTransfers(t *testing.T) {
	f := newStreamingFixture(t, 2)
	transfers := signTransfers(f.NewSender(0), 2)
	f.submitTransfers(transfers)
	first := f.importInitial(f.Genesis, 1, transfers[0])
	f.clock.advanceTime(200 * time.Millisecond)
	f.deliverCertificate(f.FinalizeBlock(first))
	body := types.BlockBody{Certificates: []types.Certificate{f.CertifyBlock(first)}, Transfers: transfers[1:]}
	viewChange := f.ExtendAt(first, types.NewSegmentPosition(1, 1, 1), body)
	last := f.ExtendSegment(viewChange)
	f.ImportBlocks(f.core.chain, viewChange, last)
	f.deliverCertificate(f.FinalizeBlock(f.importInitial(last, 2)))

	scrape := f.scrapeMetrics()
	for _, expected := range []string{
		"slot_segments_sum 3", "slot_segments_count 1", "view_changes_total 1", "full_slots_total 1",
		`transfer_finality_seconds_bucket{le="0.1"} 0`, `transfer_finality_seconds_bucket{le="0.25"} 1`, "transfer_finality_seconds_count 2",
	} {
		if !strings.Contains(scrape, "puddlewick_"+expected+"\n") {
			t.Errorf("the metrics lack %q", expected)
		}
	}
	if !f.core.pool.Arrivals.IsEmpty() {
		t.Error("the times of finalized transfers are still in memory")
	}
}

func (f *streamingFixture) scrapeMetrics() string {
	if f.metricsHandler == nil {
		f.metricsHandler = f.core.metrics.NewHandler(func() ([]metrics.Sample, []limits.Usage) { return nil, nil })
	}
	scrape := httptest.NewRecorder()
	f.metricsHandler.ServeHTTP(scrape, httptest.NewRequest("GET", "/metrics", nil))
	return scrape.Body.String()
}
