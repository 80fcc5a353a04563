package node

import (
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestUncertifiedHeadIsAnnouncedAfterTheCertificateTimeout(t *testing.T) {
	for _, certificateIntervals := range []time.Duration{0, 2} {
		f := newStreamingFixture(t, 16)
		interval := f.core.chain.GetSegmentInterval()
		timeout := max(interval, certificateIntervals*interval*3/2)
		expectAnnounced := func(name string, delay time.Duration, expected ...types.Root) {
			t.Helper()
			f.clock.advanceTime(delay)
			f.core.announceUncertifiedHead()
			if !slices.Equal(f.announcedRoots, expected) {
				t.Errorf("SEGMENT-STATUS-2: %s: timeout=%s roots=%v, expected %v", name, timeout, f.announcedRoots, expected)
			}
			f.announcedRoots = nil
		}
		tip := f.importInitial(f.Genesis, 1)
		expectAnnounced("initial segment", certificateIntervals*interval)
		f.deliverCertificate(f.CertifyBlock(tip))
		importSegment := func() {
			tip = f.ExtendSegment(tip)
			f.ImportBlocks(f.core.chain, tip)
		}
		importSegment()
		f.deliverCertificate(f.CertifyBlock(tip))
		expectAnnounced("certified head", timeout)
		importSegment()
		expectAnnounced("before the timeout", timeout-time.Millisecond)
		importSegment()
		if wait := f.core.announceUncertifiedHead(); wait != timeout {
			t.Errorf("wait=%s, expected %s", wait, timeout)
		}
		expectAnnounced("timeout of the previous head", time.Millisecond)
		expectAnnounced("timeout of the head", timeout-time.Millisecond, tip.Root)
		expectAnnounced("after the announcement", timeout)
	}
}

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
