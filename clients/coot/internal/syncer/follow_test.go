package syncer

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestAnnouncedChildSegmentIsFetchedWithinHalfAnInterval(t *testing.T) {
	network := testchain.New(t, 4, 1, testchain.UseVersion3)
	head := network.ExtendChain(network.Genesis, 1, types.BlockBody{})
	child := network.ExtendSegment(head)
	network.Clock.Set(network.GetSlotStart(1))
	peer := &repeatingPeer{frame: child.Encode()}
	peer.status.Member, peer.status.Head = 1, child.Header
	syncer := newSyncer(network, peer)
	network.ImportBlocks(syncer.Chain, head)
	wait := syncer.followPeers(t.Context())
	if limit := syncer.Chain.GetSegmentInterval() / 2; wait > limit {
		t.Fatalf("SYNC-FETCH-3: wait=%s, expected at most %s", wait, limit)
	}
	network.Clock.Set(network.Clock.Now().Add(wait.Round(time.Millisecond))) // The manual clock has a resolution of 1 ms.
	syncer.followPeers(t.Context())
	if actual := syncer.Chain.GetView().Head.Root; actual != child.Root {
		t.Errorf("SYNC-FETCH-2: head_root=%s, expected %s", actual, child.Root)
	}
}
