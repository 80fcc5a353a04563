package grid

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func TestCertificateGoesToTwoNearLinksAndRoundTripsAreReadOnceASlot(t *testing.T) {
	const linkCount, sampleCount = 30, 100
	f, readCount := newFixture(t), 0
	f.handleEvent(OriginOpened{&Origin{Period: 1}})
	for index := range byte(linkCount - 1) {
		f.handleEvent(OriginOpened{&Origin{Entry: wire.PeerEntry{Member: 3, PublicKey: types.EdKey{linkCount - 1 - index}}, Period: 1}})
	}
	f.GetRoundTrip = func(link *Origin) time.Duration { // It is unknown for f.foreign.
		readCount++
		return time.Duration(link.Entry.PublicKey[0])
	}
	for slotCount := 1; slotCount <= 2; slotCount++ {
		farTotal := 0
		for range sampleCount {
			targets, farCount := map[*Origin]bool{}, 0
			for _, target := range f.selectCertificateTargets(&round{level: levelComplete}, f.own) {
				targets[target] = true
				if roundTrip := target.Entry.PublicKey[0]; roundTrip == 0 || roundTrip > linkCount/3 {
					farCount++
				}
			}
			if len(targets) != certificateFanout || farCount > 1 {
				t.Fatalf("target_count=%d and far_count=%d, expected %d and at most 1", len(targets), farCount, certificateFanout)
			}
			farTotal += farCount
		}
		if farTotal < sampleCount/2 || readCount != slotCount*linkCount {
			t.Errorf("far_total=%d and read_count=%d, expected at least %d and exactly %d", farTotal, readCount, sampleCount/2, slotCount*linkCount)
		}
		f.skipSlots(1)
	}
}
