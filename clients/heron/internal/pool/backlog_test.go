package pool

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func TestForwardLimitFollowsTheShareOfFullBlocks(t *testing.T) {
	for _, test := range []struct {
		inclusions           []inclusion
		blockLimit, expected int
	}{
		{[]inclusion{{true, 10}, {false, 10}}, 10_000, 10_000},
		{[]inclusion{{true, 10}, {true, 10}}, 10_000, 1024},
		{[]inclusion{{true, 10}, {true, 10}}, 32_000, 2000},
		{[]inclusion{{true, 10}, {false, 3000}, {true, 10}}, 10_000, 6000},
		{[]inclusion{{true, 9000}, {true, 10}}, 10_000, 10_000},
		{[]inclusion{{true, 1}, {true, 1}}, 16, 16},
	} {
		var history backlogHistory
		copy(history.inclusions[:], test.inclusions)
		if actual, buildLimit := history.computeLimits(test.blockLimit); actual != test.expected || buildLimit != test.blockLimit {
			t.Errorf("forward_limit=%d and build_limit=%d for %+v", actual, buildLimit, test)
		}
	}
}

// FORWARD-3, step 7: blocks that leave out a backlog lower the limits, and each block that takes all doubles them.
func TestLimitsFallWhileBlocksLeaveOutABacklog(t *testing.T) {
	config := fixture.NewConfig()
	config.MaxTransfersPerBlock = 2000
	network := fixture.NewNetwork(t, config, 8)
	p, own := New(network.OpenChain(t, vfs.NewMem(), chain.Options{}), 0), network.MakeTransfers(1, nil, 1900, 1)
	p.Submit(own)
	var forwardedCounts, builtCounts []int
	importAndCount := func(blocks ...*fixture.Node) *fixture.Node {
		fixture.ImportBlocks(t, p.chain, blocks...)
		slot := p.chain.GetCurrentSlot() + 1
		p.ReceiveBatch(0, &wire.TransferBatch{Slot: slot, Transfers: network.MakeTransfers(2, nil, 10, 1)})
		built, _ := p.SelectTransfers(Selection{Prefix: NewPrefix(p.chain.GetView().HeadState), Slot: slot, Limit: 2000})
		forwardedCounts = append(forwardedCounts, len(p.AppendUnsent(nil, ForwardRequest{Slot: slot, IsResendDue: true})))
		builtCounts = append(builtCounts, len(built))
		return blocks[len(blocks)-1]
	}
	empty := importAndCount(network.ExtendChain(network.Genesis, 3, false)...)
	empty = importAndCount(network.ExtendChain(empty, 1, false)...)
	importAndCount(network.ExtendChain(empty, 1, false, own[:256]...)...)
	importAndCount(network.ExtendChain(empty, 2, false)...) // An orphaned block counts for nothing.
	if !slices.Equal(forwardedCounts, []int{1900, 256, 512, 256}) || !slices.Equal(builtCounts, []int{1910, 266, 522, 266}) {
		t.Fatalf("forwarded counts=%v and built counts=%v, expected 1900, 256, 512 and 256, and 10 candidates more", forwardedCounts, builtCounts)
	}
}
