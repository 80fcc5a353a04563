package core

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// SYNC-JUMP-4: the node has finalized slot 4, and its peer a chain that forks after slot 2.
func TestConflictingAnchorIsNotAdoptedSilently(t *testing.T) {
	const expectedMessage = "conflicts with the finalized block"
	for _, testCase := range []struct {
		name       string
		firstSlot  uint64
		blockCount int
		isPruned   bool
	}{{"recent_roots", 3, 18, false}, {"ancestors", 3, 72, false}, {"backfill", 3, 72, true}, {"backfill_skips_the_block", 5, 70, true}} {
		t.Run(testCase.name, func(t *testing.T) {
			network := fixture.NewNetwork(t, fixture.NewConfig(), 2)
			own := network.ExtendChain(network.Genesis, 6, true)
			fork := network.ProposeBlock(own[1], testCase.firstSlot, transition.Proposal{Transfers: network.MakeTransfers(1, nil, 1, 5)})
			archive := newTestNode(t, network, chain.Options{},
				append([]*fixture.Node{own[0], own[1], fork}, network.ExtendChain(fork, testCase.blockCount, true)...))
			n := newTestNode(t, network, chain.Options{}, own, archive)
			if testCase.isPruned {
				n.peers[0] = newTestNode(t, network, chain.Options{}, nil, archive)
				n.peers[0].runUntilSettled()
				n.runSlots(1)
				n.runUntilSettled()
				n.peers[0].runBackfill()
				n.runSlots(1)
				defer func() {
					if fatalError := fmt.Sprint(recover()); !strings.Contains(fatalError, expectedMessage) ||
						!n.Chain.Store.IsCanonical(own[3].Root, types.NewPlainPosition(4)) {
						t.Fatalf("fatal error=%s, expected %q with the old history intact", fatalError, expectedMessage)
					}
				}()
				n.runBackfill()
				return
			}
			var output strings.Builder
			n.Chain.Logger = slog.New(slog.NewTextHandler(&output, nil))
			n.runSlots(3)
			if finalized := n.Chain.GetView().Finalized; finalized.Root != own[3].Root || strings.Count(output.String(), expectedMessage) != 1 {
				t.Fatalf("finalized slot=%d with log=%q, expected 4 with one error", finalized.Header.Position, output.String())
			}
		})
	}
}

// SYNC-JUMP-4 step 3: the first peer has just synced, so only the other peers have the history at the node's finalized slot.
func TestPrunedServersAnchorIsTestedAgainstOtherMembers(t *testing.T) {
	for name, testCase := range map[string]struct {
		archiveCount                 int
		isConflict, expectsRejection bool
	}{
		"half of the stake lacks the block": {archiveCount: 1, isConflict: true, expectsRejection: true},
		"no peer has the history":           {isConflict: true},
		"the peers have the block":          {archiveCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			network := fixture.NewNetwork(t, fixture.NewConfig(), 2)
			ownBlocks := network.ExtendChain(network.Genesis, 6, true)
			peerBlocks := ownBlocks
			if testCase.isConflict {
				fork := network.ProposeBlock(ownBlocks[1], 3, transition.Proposal{Transfers: network.MakeTransfers(1, nil, 1, 5)})
				peerBlocks = []*fixture.Node{ownBlocks[0], ownBlocks[1], fork}
			}
			peerBlocks = slices.Concat(peerBlocks, network.ExtendChain(peerBlocks[len(peerBlocks)-1], 72, true))
			archive := newTestNode(t, network, chain.Options{}, peerBlocks)
			pruned := newTestNode(t, network, chain.Options{}, nil, archive)
			pruned.runSlots(1)
			archive.onRequest = func(kind byte, payload []byte) []byte {
				if kind == wire.RequestAnchor {
					return []byte{0} // An invalid request, so only pruned serves an anchor.
				}
				return payload
			}
			n := newTestNode(t, network, chain.Options{}, ownBlocks, pruned)
			n.peers = append(n.peers, slices.Repeat([]*testNode{archive}, testCase.archiveCount)...)
			var output strings.Builder
			n.Chain.Logger = slog.New(slog.NewTextHandler(&output, nil))
			n.runSlots(3)
			isRejected := n.Chain.GetView().Finalized.Root == ownBlocks[3].Root && strings.Contains(output.String(), "conflicts with the finalized block")
			if isRejected != testCase.expectsRejection || strings.Contains(output.String(), "checkpoint sync completed") == testCase.expectsRejection {
				t.Fatalf("is_rejected=%t with log=%q, expected %t", isRejected, output.String(), testCase.expectsRejection)
			}
			if isRejected && !strings.Contains(output.String(), "may instead have a damaged copy") {
				t.Fatalf("log=%q, expected it to name damage as another cause", output.String())
			}
		})
	}
}

// Each task of a pass tries every peer, so without a delay the request count is quadratic in the peer count.
func TestConflictingAnchorIsRequestedOncePerPeerAndSlot(t *testing.T) {
	const peerCount = 4
	network := fixture.NewNetwork(t, fixture.NewConfig(), 2)
	ownBlocks := network.ExtendChain(network.Genesis, 6, true)
	archive := newTestNode(t, network, chain.Options{}, network.ExtendChain(network.Genesis, 76, true, network.MakeTransfers(1, nil, 1, 5)...))
	requestCount := 0
	archive.onRequest = func(kind byte, payload []byte) []byte {
		if kind == wire.RequestAnchor {
			requestCount++
		}
		return payload
	}
	newTestNode(t, network, chain.Options{}, ownBlocks, slices.Repeat([]*testNode{archive}, peerCount)...).runSlots(1)
	if requestCount != peerCount {
		t.Fatalf("anchor request count=%d, expected %d", requestCount, peerCount)
	}
}
