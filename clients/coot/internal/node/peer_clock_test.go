package node

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// retentionFixture is a node with a retention of 16 slots, and its environment.
type retentionFixture struct {
	peerlessEnvironment
	t            *testing.T
	network      *testchain.Network
	disk         *memstore.Store
	core         *core
	tip          *testchain.Tip
	hasBootNodes bool
	// peerOffsets has, for each member with a live peer, its clock minus the node's, in slots.
	peerOffsets []float64
}

func newRetentionFixture(t *testing.T, peerOffsets []float64) *retentionFixture {
	network := testchain.New(t, 1, 1)
	f := &retentionFixture{t: t, network: network, disk: new(memstore.Store), tip: network.Genesis, hasBootNodes: true, peerOffsets: peerOffsets}
	f.core = newTestCore(t, network, f.disk)
	return f
}

func (f *retentionFixture) HasBootNodes() bool                  { return f.hasBootNodes }
func (*retentionFixture) HasAddressBook() bool                  { return false }
func (*retentionFixture) ListSilentStatuses() []wire.PeerStatus { return nil }

func (f *retentionFixture) ListStatuses() (statuses []wire.PeerStatus) {
	for member, offset := range f.peerOffsets {
		peerTime := f.network.Clock.Now().Add(time.Duration(offset) * f.network.GetDuration(1))
		statuses = append(statuses, wire.PeerStatus{Status: types.Status{ClockMs: uint64(peerTime.UnixMilli())}, Member: uint64(member), ReceivedAt: f.network.Clock.Elapsed()})
	}
	return statuses
}

func (f *retentionFixture) restartWithRetention() {
	options := f.core.coreOptions
	f.disk = f.disk.CopyDurable()
	options.environment, options.chainOptions.Store, options.chainOptions.RetainEpochs = f, f.disk, 2
	var err error
	if f.core, err = newCore(options); err != nil {
		f.t.Fatal(err)
	}
	f.core.runTick()
}

func (f *retentionFixture) importBlocksUpTo(lastSlot uint64) {
	for f.tip.Header.Slot < lastSlot {
		f.tip = f.network.ExtendCertified(f.tip)
		f.network.Import(f.core.chain, f.tip)
	}
}

func (f *retentionFixture) expectPrunedAt(slot uint64, expected bool) {
	f.t.Helper()
	f.importBlocksUpTo(slot)
	if earliestSlot := f.core.chain.GetView().Earliest.Header.Slot; (earliestSlot > 0) != expected {
		f.t.Fatalf("NODE-STORE-5: earliest_slot=%d at slot=%d, expected is_pruned=%t", earliestSlot, slot, expected)
	}
}

func TestSlowClockThatIsCorrectedAtARestartDoesNotShortenRetention(t *testing.T) {
	const slowSlot, trueSlot = 14, 100
	for name, test := range map[string]struct {
		peerOffsets      []float64
		isRetentionAdded bool
	}{
		"peers with correct clocks":  {peerOffsets: []float64{0, trueSlot - slowSlot, trueSlot - slowSlot}},
		"no live peer":               {},
		"first start with retention": {isRetentionAdded: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRetentionFixture(t, test.peerOffsets)
			f.network.Clock.Set(f.network.GetSlotStart(slowSlot))
			if !test.isRetentionAdded {
				f.restartWithRetention()
			}
			f.importBlocksUpTo(slowSlot)
			f.restartWithRetention()
			f.network.Clock.StepTo(f.network.GetSlotStart(trueSlot))
			f.peerOffsets = []float64{0, 0, 0}
			f.restartWithRetention()
			f.expectPrunedAt(trueSlot+16, false)
			f.restartWithRetention()
			f.expectPrunedAt(trueSlot+24, true)
		})
	}
}

func TestPruningNeedsNeitherPeersNorCorrectPeerClocks(t *testing.T) {
	for name, peerOffsets := range map[string][]float64{"no configured peer": nil, "one member ahead": {0, 0, 14_400}, "all members behind": {-60, -60}} {
		t.Run(name, func(t *testing.T) {
			f := newRetentionFixture(t, peerOffsets)
			f.hasBootNodes = peerOffsets != nil
			f.network.Clock.Set(f.network.GetSlotStart(100))
			f.restartWithRetention()
			f.expectPrunedAt(116, false)
			f.expectPrunedAt(124, true)
		})
	}
}
