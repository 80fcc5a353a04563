package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/proof"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// extendSegments imports a slot's block of segmentCount segments, each with a payment of the sender under a new reference.
func (f *fixture) extendSegments(tip *testchain.Tip, sender *testchain.Sender, segmentCount int) (blocks []*testchain.Tip) {
	for index := range segmentCount {
		payment := sender.SignPayment(1, 1, types.Reference{1, byte(tip.Header.Height), byte(tip.Header.Height >> 8)}, 7, 0)
		if index == 0 {
			tip = f.ExtendCertified(tip, payment)
		} else {
			tip = f.ExtendSegment(tip, payment)
		}
		f.ImportBlocks(f.chain, tip)
		blocks = append(blocks, tip)
	}
	return blocks
}

func TestEachSegmentOfASlotStaysCanonicalAndIndexed(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 64, testchain.UseVersion3), chain.Options{})
	sender := f.NewSender(2)
	blocks := f.extendSegments(f.Genesis, sender, 3)
	// The proposer's fourth segment loses to a backup's view change, which gets a certified child.
	orphanedSender := *sender
	orphaned := f.ExtendSegment(blocks[2], orphanedSender.SignTransfer(3, 9))
	body := types.BlockBody{Certificates: []types.Certificate{f.CertifyBlock(blocks[2])}, Transfers: []types.SignedTransfer{sender.SignTransfer(4, 1)}}
	viewChange := f.ExtendAt(blocks[2], types.NewSegmentPosition(1, 2, 1), body)
	f.ImportBlocks(f.chain, orphaned, viewChange)
	blocks = slices.Concat(blocks, []*testchain.Tip{viewChange}, f.extendSegments(viewChange, sender, 16))
	for range 2 {
		f.expectHead(getLast(blocks))
		f.expectTransfers(blocks)
		entries, err := f.chain.Tree.ListBlocks(types.NewSlotPosition(1), types.LastPosition, 64)
		if err != nil || !slices.EqualFunc(entries, blocks, func(entry *chain.Entry, block *testchain.Tip) bool { return entry.Root == block.Root }) {
			t.Fatalf("block_count=%d error=%v, expected the %d segments in order", len(entries), err, len(blocks))
		}
		f.closeStore()
		mustSucceed(t, os.RemoveAll(filepath.Join(f.directory, "chain", "index")))
		f.openStore()
	}
}

func TestReferenceIsADuplicateExactlyOnTheBranchThatHasIt(t *testing.T) {
	f, reference := newFixture(t, testchain.New(t, 8, 64, testchain.UseVersion3), chain.Options{}), types.Reference{9}
	// Accounts 0 and 4 have one member.
	pay := func(parent *testchain.Tip, slot, account uint64, expected uint8) *testchain.Tip {
		t.Helper()
		block := f.ExtendChain(parent, slot, types.BlockBody{Transfers: []types.SignedTransfer{f.NewSender(account).SignPayment(1, 1, reference, account+1, 0)}})
		if block.Body.Results[0] != expected {
			t.Fatalf("STF-LEDGER-2: slot=%d result=%d, expected %d", slot, block.Body.Results[0], expected)
		}
		f.ImportBlocks(f.chain, block)
		return block
	}
	paid := pay(f.Genesis, 1, 0, types.ResultSettled)
	pay(f.Genesis, 2, 4, types.ResultSettled)
	f.restartNode()
	pay(paid, 3, 1, types.ResultSettled) // Another member has its own window.
	pay(paid, 4, 4, types.ResultDuplicate)
}

func TestCheckpointSyncOverSegmentsRestoresTheWindows(t *testing.T) {
	network := testchain.New(t, 8, 64, testchain.UseVersion3)
	server, joiner, sender := newFixture(t, network, chain.Options{}), newFixture(t, network, chain.Options{}), network.NewSender(0)
	blocks := []*testchain.Tip{network.Genesis}
	for range 11 {
		blocks = append(blocks, server.extendSegments(getLast(blocks), sender, 12)...)
	}
	server.store.MaintainFiles() // The chunks then come from the file.
	anchor, err := server.chain.GetAnchor()
	mustSucceed(t, err)
	anchor, err = types.Decode[types.CheckpointAnchor](types.Encode(anchor))
	mustSucceed(t, errors.Join(err, proof.VerifyAnchorHeaders(&network.Config, anchor)))
	const anchorHeight = 7 * 12 // The last segment before epoch 1.
	if len(anchor.Headers) <= 32 || *anchor.GetAnchorHeader() != blocks[anchorHeight].Header {
		t.Fatalf("FC-FINAL-4: header_count=%d anchor_position=%d, expected over 32 and 7/0/12", len(anchor.Headers), anchor.GetAnchorHeader().Position)
	}
	chunks, err := server.chain.States.OpenSnapshot(server.chain.GetView().Checkpoint)
	mustSucceed(t, err)
	mustSucceed(t, state.VisitChunks(chunks, func(index int, chunk []byte) error { return state.VerifyChunk(&anchor.Manifest, index, chunk) }))
	mustSucceed(t, joiner.chain.ApplyAnchor(anchor, blocks[anchorHeight].Block, chunks))
	if view := joiner.chain.GetView(); view.GetEarliestSlot() != 8 || view.GetClosedSlot() != 7 {
		t.Fatalf("earliest_slot=%d closed_slot=%d, expected 8 and 7", view.GetEarliestSlot(), view.GetClosedSlot())
	}
	joiner.restartNode()
	repeated := network.ExtendCertified(getLast(blocks), network.NewSender(4).SignPayment(1, 1, blocks[1].Body.Transfers[0].Transfer.Reference, 8, 0))
	network.ImportBlocks(joiner.chain, append(blocks[anchorHeight+1:], repeated)...)
	if result := repeated.Body.Results[0]; result != types.ResultDuplicate {
		t.Fatalf("STF-LEDGER-2: result=%d for a reference from before the anchor, expected duplicate", result)
	}
}

func TestSegmentsCauseNoFurtherSnapshots(t *testing.T) {
	network := testchain.New(t, 8, 64, testchain.UseVersion3)
	f, sender := &fixture{Network: network, t: t}, network.NewSender(0)
	disk, tip := new(memstore.Store), network.Genesis
	f.chain = network.OpenChain(disk, chain.Options{})
	for range 7 {
		tip = getLast(f.extendSegments(tip, sender, 16))
	}
	if snapshots := disk.ListSnapshots(); len(snapshots) > 0 {
		t.Fatalf("NODE-STORE-4: snapshots=%v within the first epoch, expected none", snapshots)
	}
}

func TestAnchorIsTestedAgainstAFinalizedSegment(t *testing.T) {
	network := testchain.New(t, 8, 64, testchain.UseVersion3)
	common := network.ExtendCertified(network.Genesis)
	finalized := network.ExtendCertified(common)
	view := &chain.View{Finalized: &chain.Entry{Header: finalized.Header, Root: finalized.Root}, FinalizedState: finalized.State}
	for name, test := range map[string]struct {
		parent                *testchain.Tip
		isDecided, isConflict bool
	}{
		"the slot's last segment": {finalized, true, false},
		"an earlier segment":      {network.ExtendSegment(finalized), false, false},
		"a fork before the slot":  {network.Genesis, true, true},
	} {
		block := network.ExtendChain(test.parent, 7, types.BlockBody{})
		isDecided, err := view.CheckAnchorAncestry(&types.CheckpointAnchor{Headers: []types.BlockHeader{block.Header}, Manifest: *block.State.GetManifest()})
		if isDecided != test.isDecided || errors.Is(err, chain.ErrFinalizedConflict) != test.isConflict {
			t.Errorf("SYNC-JUMP-4: %s: is_decided=%t error=%v, expected %t and is_conflict=%t", name, isDecided, err, test.isDecided, test.isConflict)
		}
	}
}
