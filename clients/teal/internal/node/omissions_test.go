package node

import (
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func (f *fixture) countOmittingSlots(t *testing.T) (count float64) {
	families, err := f.Metrics.Registry.Gather()
	testchain.Check(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == "puddlewick_omitting_slots_total" {
				count += metric.GetCounter().GetValue()
			}
		}
	}
	return count
}

func TestOmittingSlotCountsOnceAfterFourIntervalsWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		timeout := omissionIntervals * f.getSegmentInterval()
		importAfter := func(delay time.Duration, transfers types.Transfers, expected float64) {
			t.Helper()
			time.Sleep(delay)
			testchain.Check(t, f.Chain.ImportFetched(f.builder.ExtendSlot(transfers)))
			if count := f.countOmittingSlots(t); count != expected {
				t.Fatalf("omitting_slots=%v, expected %v", count, expected)
			}
		}
		time.Sleep(timeout)
		f.submitTransfers(t, 1, 1)
		first, err := f.Transfers.ReadQueue(1, 0, 1)
		testchain.Check(t, err)
		importAfter(timeout-time.Millisecond, nil, 0)
		importAfter(time.Millisecond, first, 0)
		importAfter(timeout-time.Millisecond, nil, 0)
		importAfter(time.Millisecond, nil, 1)
		importAfter(timeout, nil, 1)
	})
}

func TestDefaultPeerLimitFollowsTheMemberCount(t *testing.T) {
	f := newFixture(t, 0, testchain.UseGroups(60, 60))
	if limit := f.getMaxPeers(); limit != 60 {
		t.Errorf("max_peers=%d by default, expected 60", limit)
	}
	f.Options.HasMaxPeers = true
	if limit := f.getMaxPeers(); limit != f.Options.MaxPeers {
		t.Errorf("max_peers=%d, expected the option's %d", limit, f.Options.MaxPeers)
	}
}
