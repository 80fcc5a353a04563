package core

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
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
			own := network.Extend(network.Genesis, 6, true)
			fork := network.Propose(own[1], testCase.firstSlot, transition.Proposal{Transfers: network.MakeTransfers(1, nil, 1, 5)})
			archive := newTestNode(t, network, chain.Options{}, append([]*fixture.Node{own[0], own[1], fork}, network.Extend(fork, testCase.blockCount, true)...))
			n := newTestNode(t, network, chain.Options{}, own, archive)
			if testCase.isPruned {
				n.peers[0] = newTestNode(t, network, chain.Options{}, nil, archive)
				n.peers[0].runSlots(1)
				n.runSlots(3)
				n.peers[0].backfill()
				n.runSlots(1)
				defer func() {
					if fatalError := fmt.Sprint(recover()); !strings.Contains(fatalError, expectedMessage) || !n.Chain.Store.IsCanonical(own[3].Root, 4) {
						t.Fatalf("fatal error=%s, expected %q with the old history intact", fatalError, expectedMessage)
					}
				}()
				n.backfill()
				return
			}
			var output strings.Builder
			n.Chain.Logger = slog.New(slog.NewTextHandler(&output, nil))
			n.runSlots(3)
			if finalized := n.Chain.GetView().Finalized; finalized.Root != own[3].Root || strings.Count(output.String(), expectedMessage) != 1 {
				t.Fatalf("finalized slot=%d with log=%q, expected 4 with one error", finalized.Header.Slot, output.String())
			}
		})
	}
}
