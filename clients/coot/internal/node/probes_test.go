package node

import (
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

func TestBuilderPushesToTheLinksThatAnswerAndRepairsOnce(t *testing.T) {
	f := newStreamingFixture(t, 16)
	f.openLinks(0, 1, 1, 1, 2, 2, 2, 3, 3, 3)
	tip := f.importInitial(f.Genesis, 1)
	signer, sender := f.attachSigner(tip.Header.Proposer), f.NewSender(0)
	var probe *types.Ping
	buildSegment := func() {
		transfers := signTransfers(sender, 1)
		f.submitTransfers(transfers)
		f.deliverCertificate(f.CertifyBlock(tip))
		signer.requestProposal(newSegmentRequest(tip, 0, 100))
		tip = f.ExtendSegment(tip, transfers...)
		for _, link := range f.links {
			pings := takeMessages[types.Ping](f.ensureLog(link.Key), direct.KindPing)
			if len(pings) != min(1, int(link.Member)) {
				t.Fatalf("SEGMENT-PROBE-1: member=%d has ping_count=%d, expected one on each foreign link", link.Member, len(pings))
			} else if len(pings) > 0 {
				probe = pings[0]
			}
		}
	}
	answerProbe := func(linkIndices ...int) {
		for _, index := range linkIndices {
			f.clock.advanceTime(time.Millisecond)
			f.core.HandleLinkFrame(f.links[index], direct.KindPingAnswer, types.Encode(probe))
		}
	}
	expectPushes := func(name string, expected ...int) {
		t.Helper()
		if counts := f.takePushCounts(); !slices.Equal(counts, expected) {
			t.Errorf("SEGMENT-PROBE-1: %s: counts=%v, expected %v", name, counts, expected)
		}
	}
	publishSegment := func() {
		f.defersJobs = true
		signer.sendFrame(wire.NewFrame(direct.KindPublishHeader, new(tip.GetSignedHeader())))()
		f.deferredJobs = nil // They are the timer of the gossip, and no repair yet.
	}

	buildSegment()
	answerProbe(3, 2, 6)
	publishSegment()
	expectPushes("nearest first", 1, 0, 1, 1, 1, 0, 1, 1, 1, 0)
	start := f.clock.Elapsed()
	answerProbe(1, 9)
	f.runDeferredJobs()
	expectPushes("repair of the member whose receivers are silent", 0, 0, 0, 0, 0, 0, 0, 0, 0, 1)
	f.expectElapsed("timeout", start, (50+2*5-3)*time.Millisecond)

	buildSegment()
	publishSegment()
	expectPushes("by the previous probe", 1, 0, 1, 1, 1, 0, 1, 1, 0, 1)
	answerProbe(1, 2, 3, 7, 9)
	jobs := f.deferredJobs
	f.clock.advanceTime(60 * time.Millisecond)
	f.clock.duringWait = func() { answerProbe(5, 5) }
	for _, job := range jobs {
		job()
	}
	expectPushes("answer within the second timeout", 0, 0, 0, 0, 0, 1, 0, 0, 0, 0)
	if actual := f.core.GetRoundTripMs(); actual != 0 {
		t.Errorf("round_trip_ms=%d, expected no samples from probes", actual)
	}
}
