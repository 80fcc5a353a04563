package syncer

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// abortingPeers records the locator of each request, answers with blocks once, and always ends in a timeout.
type abortingPeers struct {
	fixedStatusPeers
	blocks  []*types.SignedBlock
	locator []types.Root
}

func (p *abortingPeers) Request(_ context.Context, _ types.EdKey, _ uint8, request any, receive func([]byte) error) error {
	p.locator = request.(*wire.BlocksAfterRequest).Locator
	for _, block := range p.blocks {
		if err := receive(ssz.Encode(block)); err != nil {
			return err
		}
	}
	p.blocks = nil
	return wire.ErrTimeout
}

func TestNextFetchResumesAfterTheKnownBlocksOfAnAbortedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		builder := testchain.New(t, 4, 1, 8)
		headBranch, sideBranch := builder.Fork(), builder.Fork()
		tree := newGenesisChain(t, builder)
		node, peers := &duplicateRejectingNode{passRecorder{tree: tree}}, new(abortingPeers)
		for range 8 {
			testchain.Check(t, tree.Import(headBranch.Extend(1, state.Candidates{}, nil), node.GetTimeMs()))
		}
		for range 3 {
			block := sideBranch.Extend(2, state.Candidates{}, nil)
			testchain.Check(t, tree.Import(block, node.GetTimeMs()))
			peers.blocks = append(peers.blocks, block)
		}
		syncer := New(node, peers, SystemClock{}, nil, builder.Verifier, slog.New(slog.DiscardHandler))
		for _, step := range []struct {
			name          string
			key           types.EdKey
			expectedBlock *types.SignedBlock
		}{
			{"first fetch", types.EdKey{1}, headBranch.Block},
			{"another peer", types.EdKey{2}, headBranch.Block},
			{"resumed fetch", types.EdKey{1}, sideBranch.Block},
			{"after a fetch without blocks", types.EdKey{1}, headBranch.Block},
		} {
			err := syncer.runFetch(t.Context(), &wire.PeerStatus{Key: step.key}, func(f *fetch) error {
				if err := f.fetchChain(wire.RequestBlocksAfter, types.NewPlainPosition(27), func() bool { return true }); !errors.Is(err, wire.ErrTimeout) {
					t.Errorf("%s: error=%v, expected %v", step.name, err, wire.ErrTimeout)
				}
				return nil
			})
			testchain.Check(t, err)
			if expected := step.expectedBlock.Header.ComputeRoot(); peers.locator[0] != expected {
				t.Errorf("%s: locator[0]=%#x, expected %#x of slot=%d", step.name, peers.locator[0], expected, step.expectedBlock.Header.Position)
			}
		}
	})
}
