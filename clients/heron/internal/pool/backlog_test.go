package pool

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// FORWARD-3, step 7: in a backlog the limit follows what the heads of this clock slot and the last have included.
func TestForwardLimitFollowsInclusionInABacklog(t *testing.T) {
	config := fixture.NewConfig()
	config.MaxTransfersPerBlock = 2000
	network := fixture.NewNetwork(t, config, 8)
	p, own := New(network.OpenChain(t, vfs.NewMem(), chain.Options{}), 0), network.MakeTransfers(1, nil, 1900, 1)
	p.Submit(own)
	var sent []types.SignedTransfer
	var forwardedCounts, builtCounts []int
	importAndCount := func(blocks ...*fixture.Node) *fixture.Node {
		fixture.ImportBlocks(t, p.chain, blocks...)
		slot := p.chain.GetCurrentSlot() + 1
		if slot != p.forwardSlot {
			sent = nil
		}
		built, _ := p.SelectTransfers(Selection{Prefix: NewPrefix(p.chain.GetView().HeadState), Slot: slot, Limit: 2000})
		sent = p.AppendUnsent(sent, ForwardRequest{Slot: slot, IsResendDue: true})
		forwardedCounts, builtCounts = append(forwardedCounts, len(sent)), append(builtCounts, len(built))
		return blocks[len(blocks)-1]
	}
	empty := network.Genesis
	for range 4 {
		empty = importAndCount(network.ExtendChain(empty, 1, false)...)
	}
	head := importAndCount(network.ExtendChain(empty, 1, false, own[:300]...)...)
	importAndCount(network.ExtendChain(head, 1, false)...)
	importAndCount(network.ExtendChain(empty, 3, false)...) // The reorg returns the 300.
	if !slices.Equal(forwardedCounts, []int{1900, 1900, 1900, 256, 600, 300, 256}) || !slices.Equal(builtCounts, []int{1900, 1900, 1900, 1900, 1600, 1600, 1900}) {
		t.Fatalf("forwarded counts=%v and built counts=%v, expected 1900 three times, 256, 600, 300 and 256, and the whole queue", forwardedCounts, builtCounts)
	}
	if count := len(New(p.chain, 0).AppendUnsent(nil, ForwardRequest{Slot: p.forwardSlot, IsResendDue: true})); count != 1900 {
		t.Fatalf("forwarded count=%d after a restart, expected 1900", count)
	}
}

// FORWARD-3, step 7: slots without a new head neither start nor end a backlog, unless there is a build limit.
func TestBacklogHistoryKeepsOlderSlotsWhileProposersAreAbsent(t *testing.T) {
	var history backlogHistory
	var limits []int
	for slot := range uint64(historySlots) {
		history.followClock(slot+1, 10_000, false)
		history.recordHead(700)
	}
	for _, slot := range []uint64{5, 6, 20} {
		history.followClock(slot, 10_000, false)
		limits = append(limits, history.computeLimit(8192))
	}
	history.followClock(21, 10_000, true)
	if limits = append(limits, history.computeLimit(8192)); !slices.Equal(limits, []int{700, 700, 700, 256}) {
		t.Fatalf("limits=%v, expected 700 three times, and 256 under a build limit", limits)
	}
}

func TestReorgShowsNoBacklogBeforeThreeSlotsHaveCounted(t *testing.T) {
	var history backlogHistory
	history.followClock(9, 0, false)
	history.recordHead(-500)
	if limit := history.computeLimit(8192); limit != 8192 {
		t.Fatalf("limit=%d, expected the block limit 8192", limit)
	}
}
