package node

import (
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func TestPushPrefersTheNearestLiveLinkAndIsRepairedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		var origins [4]*grid.Origin
		var links [4]*frameRecorder
		for index, member := range []uint64{1, 1, 1, 2} {
			origins[index], links[index] = f.openLink(member, byte(index))
		}
		var block *types.SignedBlock
		var ping *wire.Ping
		probeLinks := func() {
			block = f.builder.ExtendSlot(nil)
			f.segmentLinks.probeLinks(block)
			for _, link := range links {
				ping = expectCount(t, "probes", takeMessages[wire.Ping](t, link, wire.KindPing), 1)[0]
			}
		}
		answerAfter := func(delay time.Duration, index int) {
			time.Sleep(delay)
			f.Votes.HandleLinkFrame(origins[index], wire.KindPingAnswer, ssz.Encode(ping))
		}
		expectPushes := func(description string, expected [4]int) {
			t.Helper()
			for index, link := range links {
				expectCount(t, description, takeMessages[types.SignedBlock](t, link, wire.KindPushedSegment), expected[index])
			}
		}

		probeLinks()
		answerAfter(time.Millisecond, 2)
		answerAfter(time.Millisecond, 1)
		f.segmentLinks.sendPush(block, 1)
		time.Sleep(time.Second)
		expectPushes("the nearest link", [4]int{0, 0, 1, 1})

		probeLinks() // Link 2 is lost from here on.
		f.segmentLinks.sendPush(block, 1)
		expectPushes("before any answer", [4]int{0, 0, 1, 1})
		answerAfter(10*time.Millisecond, 3)
		answerAfter(30*time.Millisecond, 0)
		time.Sleep(89 * time.Millisecond)
		expectPushes("before the timeout of 130 ms", [4]int{})
		time.Sleep(time.Millisecond)
		expectPushes("at the timeout", [4]int{1, 0, 0, 0})
		answerAfter(time.Millisecond, 1)
		expectPushes("after the repair", [4]int{})

		probeLinks()
		f.segmentLinks.sendPush(block, 2)
		expectPushes("the links that answered the last probe", [4]int{1, 1, 0, 1})
		if roundTripMs := f.segmentLinks.getRoundTripMs(); roundTripMs != 0 {
			t.Errorf("round_trip_ms=%d, expected no sample from probes", roundTripMs)
		}
	})
}
