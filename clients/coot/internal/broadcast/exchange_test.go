package broadcast

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

var testConfig = types.Config{SlotDurationMs: 6000, MaxTransfersPerBlock: 30_000}

// newBlock returns a block whose last part has one transfer.
func newBlock(slot uint64, partCount int) *types.Block {
	signed := &types.SignedBlock{Header: types.BlockHeader{Position: types.NewSlotPosition(slot)}}
	for index := range (partCount-1)*types.PartTransfers + 1 {
		signed.Body.Transfers = append(signed.Body.Transfers,
			types.SignedTransfer{Transfer: types.Transfer{Amount: slot, Nonce: uint64(index)}, Signature: types.EdSignature{63: 1}})
		signed.Body.Results = append(signed.Body.Results, byte(index%5))
	}
	signed.Header.BodyRoot = types.ComputeRoot(&signed.Body)
	return types.NewBlock(signed, nil)
}

// fixture is an exchange with one block and 6-second slots.
type fixture struct {
	*Exchange
	t     *testing.T
	clock *clock.Manual
	block *types.Block
}

func newFixture(t *testing.T, partCount int) *fixture {
	manual := clock.NewManual(time.Unix(0, 0))
	return &fixture{New(&testConfig, manual, rand.New(rand.NewPCG(1, 2))), t, manual, newBlock(1, partCount)}
}

func (f *fixture) startAssembly() { f.StartAssembly(types.NewManifest(f.block)) }

func (f *fixture) advanceClock(duration time.Duration) time.Duration {
	f.clock.Set(f.clock.Now().Add(duration))
	return f.Step()
}

// makeSet returns a set of these indices, or of all if there is none.
func (f *fixture) makeSet(indices ...int) *types.PartSet {
	parts := types.NewBits(len(f.block.Body.Transfers)/types.PartTransfers + 1)
	for index := range parts.Len() {
		if len(indices) == 0 || slices.Contains(indices, index) {
			parts.Set(index)
		}
	}
	return &types.PartSet{BlockRoot: f.block.Root, Parts: parts}
}

func (f *fixture) connectPeer(keyNumber byte) *Peer {
	peer := NewPeer(types.EdKey{keyNumber})
	f.AddPeer(peer, uint64(keyNumber))
	f.HandleStatus(peer, &types.Status{IsReady: true})
	return peer
}

func (f *fixture) connectSource(keyNumber byte, indices ...int) *Peer {
	peer := f.connectPeer(keyNumber)
	f.HandleHave(peer, f.makeSet(indices...))
	return peer
}

func (f *fixture) expectRequests(peer *Peer, expectedCount int) (indices []int) {
	f.t.Helper()
	requests, _ := f.TakePartSets(peer)
	for _, request := range requests {
		indices = slices.AppendSeq(indices, request.Parts.All)
	}
	if len(indices) != expectedCount {
		f.t.Fatalf("peer=%d was asked for parts=%d, expected %d parts", peer.key[0], indices, expectedCount)
	}
	return indices
}

func (f *fixture) expectHave(peer *Peer, expected ...int) {
	f.t.Helper()
	var indices []int
	_, haves := f.TakePartSets(peer)
	for _, have := range haves {
		indices = slices.AppendSeq(indices, have.Parts.All)
	}
	if !slices.Equal(indices, expected) {
		f.t.Fatalf("PART-HAVE-1: peer=%d was announced parts=%d, expected %d", peer.key[0], indices, expected)
	}
}

func (f *fixture) makePart(index int) *types.EncodedPart {
	transfers := types.SliceTransfers(f.block.EncodedBody)
	parts := slices.Collect(slices.Chunk(transfers, types.PartTransfers*types.SignedTransferBytes))
	return &types.EncodedPart{BlockRoot: f.block.Root, Index: uint64(index), Transfers: slices.Clone(parts[index])}
}

func (f *fixture) deliverParts(peer *Peer, indices ...int) (completed *types.Block) {
	f.t.Helper()
	for _, index := range indices {
		blocks, err := f.HandlePart(peer, f.makePart(index))
		if err != nil {
			f.t.Fatal(err)
		}
		if len(blocks) > 0 {
			completed = blocks[0]
		}
	}
	return completed
}

func (f *fixture) expectBlock(actual *types.Block) {
	f.t.Helper()
	if actual == nil || actual.Root != f.block.Root || actual.ActualBodyRoot != f.block.Header.BodyRoot || !bytes.Equal(actual.Encode(), f.block.Encode()) ||
		!bytes.Equal(types.Encode(&actual.SignedBlock), f.block.Encode()) || !slices.Equal(actual.TransferHashes, f.block.TransferHashes) {
		f.t.Fatalf("PART-ASSEMBLE-1: is_complete=%t, expected a block identical to the published one", actual != nil)
	}
}

func TestHaveBeforeManifestAndOutstandingLimit(t *testing.T) {
	f := newFixture(t, 10)
	peer := f.connectSource(1)
	f.expectRequests(peer, 0)
	f.startAssembly()
	first := f.expectRequests(peer, 8)
	f.deliverParts(peer, first[0])
	second := f.expectRequests(peer, 1)
	f.deliverParts(peer, slices.Concat(first[1:], second)...)
	f.expectBlock(f.deliverParts(peer, f.expectRequests(peer, 1)...))
}

func TestRequestsAreBalancedAndMoveOnDisconnection(t *testing.T) {
	f := newFixture(t, 6)
	first, second := f.connectSource(1), f.connectSource(2)
	f.startAssembly()
	f.expectRequests(first, 3)
	f.deliverParts(second, f.expectRequests(second, 3)...)
	f.expectRequests(second, 0)
	f.RemovePeer(first)
	f.expectBlock(f.deliverParts(second, f.expectRequests(second, 3)...))
}

func TestWithholdingPeerTimesOutAndBecomesSlow(t *testing.T) {
	f := newFixture(t, 2)
	f.startAssembly()
	withholding, correct := f.connectSource(1), f.connectSource(2)
	f.expectRequests(withholding, 2)
	if wait := f.advanceClock(999 * time.Millisecond); wait != time.Millisecond {
		t.Fatalf("PART-REQUEST-2: wait=%s, expected 1ms", wait)
	}
	f.expectRequests(correct, 0)
	f.advanceClock(time.Millisecond)
	f.expectRequests(correct, 2)
	f.deliverParts(correct, 0)
	f.expectBlock(f.deliverParts(withholding, 1))
	if f.deliverParts(correct, 1) != nil {
		t.Fatal("a duplicate part completed the block again")
	}

	f.block = newBlock(2, 3)
	f.HandleHave(withholding, f.makeSet())
	f.HandleHave(correct, f.makeSet(0, 1))
	f.startAssembly()
	f.expectRequests(correct, 2)
	f.expectRequests(withholding, 1)
	f.HandleHave(correct, f.makeSet())
	f.expectRequests(correct, 0)
	f.advanceClock(250 * time.Millisecond)
	f.expectRequests(correct, 1)
	f.expectRequests(withholding, 0)

	f.advanceClock(48 * time.Second)
	f.block = newBlock(10, 2)
	f.HandleHave(withholding, f.makeSet())
	f.HandleHave(correct, f.makeSet())
	f.startAssembly()
	f.expectRequests(withholding, 1)
}

func TestPartTimesOutWhileOthersAreDelivered(t *testing.T) {
	f := newFixture(t, 5)
	f.startAssembly()
	delaying, correct := f.connectSource(1), f.connectSource(2)
	for index := range 2 {
		f.advanceClock(900 * time.Millisecond)
		f.deliverParts(delaying, index)
	}
	f.expectRequests(correct, 0)
	f.advanceClock(200 * time.Millisecond)
	f.expectRequests(correct, 3)
}

func TestWrongPartIsAnErrorOnlyIfRequested(t *testing.T) {
	for name, corrupt := range map[string]func(*types.EncodedPart){
		"signature": func(part *types.EncodedPart) { part.Transfers[127]++ },
		"amount":    func(part *types.EncodedPart) { part.Transfers[16]++ },
		"empty":     func(part *types.EncodedPart) { part.Transfers = nil },
		"index":     func(part *types.EncodedPart) { part.Index = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			f.startAssembly()
			faulty, correct, part := f.connectSource(1), f.connectSource(2), f.makePart(0)
			corrupt(part)
			if _, err := f.HandlePart(correct, part); err != nil {
				t.Fatalf("PART-VERIFY-1: unrequested part gives error=%v, expected nil", err)
			}
			if _, err := f.HandlePart(faulty, &types.EncodedPart{BlockRoot: part.BlockRoot, Index: 1 << 63}); err != nil {
				t.Fatalf("PART-VERIFY-1: index=2^63 gives error=%v, expected nil", err)
			}
			if _, err := f.HandlePart(faulty, part); err == nil {
				t.Fatal("PART-VERIFY-1: error=nil, expected an invalid part")
			}
			f.expectBlock(f.deliverParts(correct, f.expectRequests(correct, 3)...))
		})
	}
}

func TestUnusableHavesAnnounceNothing(t *testing.T) {
	f := newFixture(t, 2)
	evicted, wrongLength := f.connectSource(1), f.connectPeer(2)
	f.HandleHave(wrongLength, &types.PartSet{BlockRoot: f.block.Root, Parts: types.Bits{0b1111}})
	for number := range byte(maxHavesPerPeer) {
		f.HandleHave(evicted, &types.PartSet{BlockRoot: types.Root{number}, Parts: types.NewBits(2)})
	}
	f.startAssembly()
	f.expectRequests(evicted, 0)
	f.expectRequests(wrongLength, 0)
	f.StopRequests(f.block.Root)
	f.expectRequests(f.connectSource(3), 0)
}

func TestAnnouncements(t *testing.T) {
	f := newFixture(t, 4)
	f.startAssembly()
	source, ready, syncing, upToDate := f.connectSource(1), f.connectPeer(2), f.connectPeer(3), f.connectPeer(4)
	f.HandleStatus(syncing, &types.Status{})
	f.HandleStatus(upToDate, &types.Status{IsReady: true, Head: f.block.Header})
	f.deliverParts(source, 0)
	f.expectHave(ready, 0)
	f.deliverParts(source, 1, 2)
	f.expectHave(ready)
	f.advanceClock(25 * time.Millisecond)
	f.expectHave(ready, 0, 1, 2)
	f.deliverParts(source, 3)
	f.expectHave(ready, 0, 1, 2, 3)
	for _, peer := range []*Peer{source, syncing, upToDate} {
		f.expectHave(peer)
	}
	f.HandleStatus(syncing, &types.Status{IsReady: true})
	f.expectHave(syncing, 0, 1, 2, 3)
}

func TestOnlyVerifiedPartsAreServedOncePerKey(t *testing.T) {
	f := newFixture(t, 2)
	expectServed := func(peer *Peer, expected *types.EncodedPart) {
		t.Helper()
		f.HandleRequest(peer, f.makeSet())
		if actual := f.TakePart(peer); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("PART-SERVE-1: has_part=%t, expected %t and equal content", actual != nil, expected != nil)
		}
	}
	f.startAssembly()
	f.deliverParts(f.connectSource(1), 1)
	peer := f.connectPeer(2)
	expectServed(peer, f.makePart(1))
	expectServed(peer, nil)
	f.HandleImport(f.block)
	expectServed(peer, f.makePart(0))
	f.RemovePeer(peer)
	expectServed(f.connectPeer(2), nil)
}

func TestEquivocatingBlocksHaveSeparateAssemblies(t *testing.T) {
	f := newFixture(t, 2)
	peer, blocks := f.connectPeer(1), []*types.Block{f.block, newBlock(1, 3)}
	for _, f.block = range blocks {
		f.startAssembly()
		f.HandleHave(peer, f.makeSet())
	}
	f.expectRequests(peer, 5)
	for _, f.block = range blocks {
		f.expectBlock(f.deliverParts(peer, slices.Collect(f.makeSet().Parts.All)...))
	}
}

func TestAssemblyLimitAndExpiry(t *testing.T) {
	f := newFixture(t, 1)
	expectSlots := func(expected ...uint64) {
		t.Helper()
		var slots []uint64
		for _, current := range f.assemblies {
			slots = append(slots, current.manifest.Block.Header.GetSlot())
		}
		if !slices.Equal(slots, expected) || f.GetUsage(1).Bytes != 0 {
			t.Fatalf("PART-ASSEMBLE-2: slots=%d usage=%+v, expected slots=%d and no bytes before the first part", slots, f.GetUsage(1), expected)
		}
	}
	for _, slot := range []uint64{3, 2, 5, 4, 6, 1} {
		f.block = newBlock(slot, 1)
		f.startAssembly()
	}
	expectSlots(3, 4, 5, 6)
	f.HandleImport(newBlock(4, 1))
	root := newBlock(5, 1).Root
	f.advanceClock(1999 * time.Millisecond)
	if !f.IsAssembling(root) {
		t.Fatal("PART-SYNC-1: is_assembling=false after 1999ms, expected true")
	}
	f.advanceClock(time.Millisecond)
	if f.IsAssembling(root) {
		t.Fatal("PART-SYNC-1: is_assembling=true after 2s, expected false")
	}
	f.advanceClock(time.Second)
	expectSlots(3, 5, 6)
	f.advanceClock(9 * time.Second)
	expectSlots()
}
