package syncer

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// pairingPeers answers one request with blocks, two at a time, and waits for delay before each pair.
type pairingPeers struct {
	fixedStatusPeers
	blocks []*types.SignedBlock
	delay  time.Duration
}

func (*pairingPeers) PenalizePeer(types.EdKey, int, error) {}

func (p *pairingPeers) Request(_ context.Context, _ types.EdKey, _ uint8, _ any, receive func([]byte) error) error {
	blocks := p.blocks
	p.blocks = nil
	for index, block := range blocks {
		if index%2 == 0 {
			time.Sleep(p.delay)
		}
		if err := receive(ssz.Encode(block)); err != nil {
			return err
		}
	}
	return nil
}

func fetchAllBlocks(t *testing.T, node Node, peers *pairingPeers, builder *testchain.Builder) error {
	syncer := New(node, peers, SystemClock{}, nil, builder.Verifier, slog.New(slog.DiscardHandler))
	defer syncer.fetches.Wait()
	return syncer.runFetch(t.Context(), &wire.PeerStatus{Key: types.EdKey{1}}, func(f *fetch) error {
		return f.fetchChain(wire.RequestBlocksAfter, types.GetMaxPosition(), func() bool { return true })
	})
}

func TestBatchIsImportedUpToItsFirstInvalidSignature(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const validCount = maxBatchBlocks + 3
		builder, peers := testchain.New(t, 4, 1, 8), new(pairingPeers)
		node := &importingNode{passRecorder: passRecorder{tree: newGenesisChain(t, builder.Fork())}}
		for range validCount + 3 {
			peers.blocks = append(peers.blocks, builder.Extend(1, state.Candidates{Certificates: builder.CertifyBlock()}, nil))
		}
		peers.blocks[validCount].Signature = peers.blocks[0].Signature
		err := fetchAllBlocks(t, node, peers, builder)
		if height := node.tree.GetHead().Header.Height; types.GetCode(err) != types.CodeBadBlockSignature || height != validCount {
			t.Errorf("error=%v and height=%d, expected a bad signature and %d", err, height, validCount)
		}
	})
}

func TestKnownBlocksInABatchDoNotHideASlowPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		builder, peers := testchain.New(t, 4, 1, 8), &pairingPeers{delay: minSlowFetchTimeout / 2}
		node := &duplicateRejectingNode{passRecorder{tree: newGenesisChain(t, builder.Fork())}}
		for range 20 {
			peers.blocks = append(peers.blocks, builder.Extend(1, state.Candidates{}, nil))
		}
		if err := fetchAllBlocks(t, node, peers, builder); !errors.Is(err, errSlow) {
			t.Errorf("error=%v, expected %v", err, errSlow)
		}
	})
}

// slowDuplicateRejectingNode takes 3/10 of a slow timeout to reject a known block.
type slowDuplicateRejectingNode struct{ duplicateRejectingNode }

func (n *slowDuplicateRejectingNode) ImportFetched(block *types.SignedBlock) error {
	time.Sleep(minSlowFetchTimeout * 3 / 10)
	return n.duplicateRejectingNode.ImportFetched(block)
}

func TestKnownBlocksThatAreBeingImportedAtEachTimeoutDoNotHideASlowPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		builder, peers := testchain.New(t, 4, 1, 8), &pairingPeers{delay: minSlowFetchTimeout * 2 / 5}
		node := &slowDuplicateRejectingNode{duplicateRejectingNode{passRecorder{tree: newGenesisChain(t, builder.Fork())}}}
		for range 20 {
			peers.blocks = append(peers.blocks, builder.Extend(1, state.Candidates{}, nil))
		}
		if err := fetchAllBlocks(t, node, peers, builder); !errors.Is(err, errSlow) {
			t.Errorf("error=%v, expected %v", err, errSlow)
		}
	})
}
