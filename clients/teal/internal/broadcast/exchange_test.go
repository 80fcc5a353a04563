package broadcast

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const slotDuration = 6 * time.Second

var peerA, peerB = types.EdKey{1}, types.EdKey{2}

type testBlock struct {
	*types.SignedBlock
	root     types.Root
	manifest *types.BlockManifest
}

// newTestBlock returns a block of random transfers whose last part has one transfer.
func newTestBlock(slot uint64, partCount int) *testBlock {
	count := (partCount-1)*types.PartTransfers + 1
	block := &types.SignedBlock{Body: types.BlockBody{Transfers: make(types.Transfers, count*types.TransferSize), Results: make([]byte, count)}}
	_, _ = rand.NewChaCha8([32]byte{byte(slot), byte(partCount)}).Read(block.Body.Transfers)
	block.Header = types.BlockHeader{Position: types.NewPlainPosition(slot), BodyRoot: ssz.ComputeRoot(&block.Body)}
	return &testBlock{block, block.Header.ComputeRoot(), types.NewBlockManifest(block)}
}

func (b *testBlock) getFullSet() *wire.PartSet {
	set := &wire.PartSet{BlockRoot: b.root, Parts: ssz.NewBitlist(len(b.manifest.PartRoots))}
	for index := range b.manifest.PartRoots {
		set.Parts.Set(index)
	}
	return set
}

func (b *testBlock) getPart(index int) *wire.BlockPart {
	return &wire.BlockPart{BlockRoot: b.root, Index: uint64(index), Transfers: b.Body.Transfers.GetPart(index)}
}

type fixture struct {
	*Exchange
	t        *testing.T
	now      time.Time
	statuses []*wire.PeerStatus
	nextPoll time.Time
}

func newFixture(t *testing.T) *fixture {
	config := &types.Config{SlotDurationMs: uint64(slotDuration.Milliseconds()), MaxTransfersPerBlock: 20 * types.PartTransfers}
	return &fixture{Exchange: NewExchange(config, rand.New(rand.NewPCG(1, 1))), t: t, now: time.Unix(1000, 0)}
}

// expectParts polls, checks how many parts the frames of kind name for each peer, and returns them.
func (f *fixture) expectParts(kind uint8, countA, countB int) (indicesA, indicesB []int) {
	f.t.Helper()
	actions, indices := f.Poll(slices.Values(f.statuses), f.now), map[types.EdKey][]int{}
	for _, message := range actions.Messages {
		if message.Kind == kind {
			indices[message.Peer] = slices.AppendSeq(indices[message.Peer], message.Set.Parts.ListIndices())
		}
	}
	f.nextPoll = actions.NextPoll
	if len(indices[peerA]) != countA || len(indices[peerB]) != countB {
		f.t.Fatalf("frames of kind=%d name parts %v and %v, expected %d and %d parts", kind, indices[peerA], indices[peerB], countA, countB)
	}
	return indices[peerA], indices[peerB]
}

func (f *fixture) expectRequests(countA, countB int) (indicesA, indicesB []int) {
	f.t.Helper()
	return f.expectParts(wire.KindPartRequest, countA, countB)
}

func (f *fixture) advanceToNextPoll(expected time.Duration) {
	f.t.Helper()
	if delay := f.nextPoll.Sub(f.now); delay != expected {
		f.t.Fatalf("the next poll is after %v, expected %v", delay, expected)
	}
	f.now = f.nextPoll
}

func (f *fixture) startBlock(slot uint64, partCount int, announcers ...types.EdKey) *testBlock {
	block := newTestBlock(slot, partCount)
	f.StartAssembly(block.manifest, nil, f.now)
	for _, peer := range announcers {
		f.HandleHave(peer, uint64(peer[0]), block.getFullSet())
	}
	return block
}

func (f *fixture) deliverParts(peer types.EdKey, block *testBlock, indices ...int) (assembled *types.SignedBlock) {
	f.t.Helper()
	for _, index := range indices {
		hashes, err := block.manifest.VerifyPart(index, block.getPart(index).Transfers)
		if err != nil {
			f.t.Fatal(err)
		}
		f.AddPart(peer, block.getPart(index), hashes, f.now)
	}
	if len(f.completed) > 0 {
		assembled, f.completed = f.completed[0], nil
	}
	return assembled
}

func TestEachPartIsRequestedOnceWithinTheWindow(t *testing.T) {
	f := newFixture(t)
	block := f.startBlock(1, 20, peerA, peerB)
	fromA, fromB := f.expectRequests(8, 8)
	f.deliverParts(peerA, block, fromA...)
	fromA, _ = f.expectRequests(4, 0)
	if f.deliverParts(peerA, block, fromA...) != nil {
		t.Fatal("a block was returned with 8 parts missing")
	}
	assembled := f.deliverParts(peerB, block, fromB...)
	if !bytes.Equal(ssz.Encode(assembled), ssz.Encode(block.SignedBlock)) || assembled.Body.GetRoot() != block.Header.BodyRoot ||
		!slices.Equal(assembled.Body.GetTransferHashes(), block.Body.Transfers.ComputeHashes()) {
		t.Error("the assembled block, its body root or its transfer hashes differ from the original's")
	}
}

func TestHaveBeforeManifestIsKeptForEightRoots(t *testing.T) {
	f := newFixture(t)
	for slot := range uint64(9) {
		f.HandleHave(peerA, uint64(peerA[0]), newTestBlock(slot, 2).getFullSet())
	}
	f.startBlock(0, 2)
	f.expectRequests(0, 0)
	f.startBlock(1, 2)
	f.expectRequests(2, 0)
}

func TestWithholdingPeerTimesOutAndBecomesSlow(t *testing.T) {
	f := newFixture(t)
	block := f.startBlock(1, 2, peerA)
	f.expectRequests(2, 0)
	f.HandleHave(peerB, uint64(peerB[0]), block.getFullSet())
	f.expectRequests(0, 0)
	f.advanceToNextPoll(slotDuration / 6)
	f.expectRequests(0, 2)
	if f.deliverParts(peerA, block, 0, 1) == nil {
		t.Error("overdue parts were not used (PART-REQUEST-2)")
	}

	f.startBlock(2, 10, peerA, peerB)
	f.expectRequests(0, 8)

	block = f.startBlock(3, 2, peerA)
	f.expectRequests(2, 0)
	f.HandleHave(peerB, uint64(peerB[0]), block.getFullSet())
	f.advanceToNextPoll(slotDuration / 24)
	f.expectRequests(0, 2)
}

func TestPeerThatDeliversOnePartAtATimeTimesOut(t *testing.T) {
	f := newFixture(t)
	block := f.startBlock(1, 8, peerA)
	f.expectRequests(8, 0)
	f.HandleHave(peerB, uint64(peerB[0]), block.getFullSet())
	for index := range 2 {
		f.now = f.now.Add(slotDuration / 8)
		f.deliverParts(peerA, block, index)
		f.expectRequests(0, 0)
	}
	f.advanceToNextPoll(slotDuration/3 - slotDuration/4)
	f.expectRequests(0, 6)
}

func TestWrongPartIsRejectedAndRequestedElsewhere(t *testing.T) {
	f := newFixture(t)
	block := f.startBlock(1, 3, peerA)
	f.expectRequests(3, 0)
	for _, wrongIndex := range []int{1, 2} {
		if _, err := block.manifest.VerifyPart(0, block.getPart(wrongIndex).Transfers); types.GetCode(err) != types.CodeWrongPart {
			t.Errorf("part %d at index 0: error=%v, expected wrong_part", wrongIndex, err)
		}
	}
	f.RemovePeer(peerA)
	f.HandleHave(peerA, uint64(peerA[0]), block.getFullSet())
	f.HandleHave(peerB, uint64(peerB[0]), block.getFullSet())
	f.expectRequests(0, 3)
}

func TestUnexpectedPartsAndSetsAreDropped(t *testing.T) {
	f := newFixture(t)
	block := f.startBlock(1, 2, peerA)
	wrongLength := &wire.PartSet{BlockRoot: block.root, Parts: ssz.Bitlist{0b1111}}
	f.HandleHave(peerB, uint64(peerB[0]), wrongLength)
	f.expectRequests(2, 0)
	f.deliverParts(peerA, block, 0)
	if f.FindManifest(peerB, block.getPart(1)) != nil || f.FindManifest(peerA, block.getPart(0)) != nil ||
		f.FindManifest(peerA, &wire.BlockPart{BlockRoot: block.root, Index: 1 << 63}) != nil || f.HandleRequest(peerB, wrongLength) {
		t.Error("an unrequested, duplicate or out-of-range part, or a request of 3 bits, was not dropped")
	}
}

func TestEquivocatingBlocksAreAssembledSeparately(t *testing.T) {
	f := newFixture(t)
	first, second := f.startBlock(1, 2, peerA), f.startBlock(1, 3, peerB)
	fromA, fromB := f.expectRequests(2, 3)
	if f.deliverParts(peerB, second, fromB...).Header != second.Header || f.deliverParts(peerA, first, fromA...).Header != first.Header {
		t.Error("an assembled block has the other block's header")
	}
}

func TestAssemblyLimitAndExpiry(t *testing.T) {
	f := newFixture(t)
	blocks := []*testBlock{f.startBlock(6, 1), f.startBlock(5, 1), f.startBlock(5, 2), f.startBlock(7, 1), f.startBlock(5, 3), f.startBlock(8, 1)}
	for index, expected := range []bool{true, false, true, true, false, true} {
		if isKept := f.GetSyncDelay(blocks[index].root, f.now) == slotDuration/3; isKept != expected {
			t.Errorf("block %d: kept=%t, expected %t (PART-ASSEMBLE-2)", index, isKept, expected)
		}
	}
	f.expectRequests(0, 0)
	f.advanceToNextPoll(2 * slotDuration)
	f.expectRequests(0, 0)
	if size, _ := f.Measure(0); size != 0 || !f.nextPoll.IsZero() {
		t.Errorf("size=%d and next poll=%v after two slots, expected neither", size, f.nextPoll)
	}
}

func TestImportedBlockIsNotRequested(t *testing.T) {
	f := newFixture(t)
	f.StopRequests(f.startBlock(1, 2, peerA).root)
	f.expectRequests(0, 0)
}

func TestHaveIsDelayedUnlessComplete(t *testing.T) {
	f := newFixture(t)
	f.statuses = []*wire.PeerStatus{{Key: peerA, Status: wire.Status{IsReady: true}}, {Key: peerB, Status: wire.Status{IsReady: true}}}
	block := f.startBlock(1, 3, peerA)
	f.expectRequests(3, 0)
	f.deliverParts(peerA, block, 0, 1)
	f.expectParts(wire.KindHave, 0, 0)
	f.advanceToNextPoll(slotDuration / announceDelayDivisor)
	f.expectParts(wire.KindHave, 0, 2)
	f.deliverParts(peerA, block, 2)
	f.expectParts(wire.KindHave, 0, 3)
}

func TestPartIsServedOnceUntilTheAssemblyIsIdle(t *testing.T) {
	f, block := newFixture(t), newTestBlock(1, 2)
	f.StartAssembly(block.manifest, block.Body.Transfers, f.now)
	f.HandleRequest(peerA, block.getFullSet())
	f.HandleRequest(peerB, block.getFullSet())
	f.now = f.now.Add(time.Second)
	if part := f.TakePart(peerA, f.now); !bytes.Equal(ssz.Encode(part), ssz.Encode(block.getPart(0))) {
		t.Error("the served part differs from part 0")
	}
	f.RemovePeer(peerA)
	if f.HandleRequest(peerA, block.getFullSet()) {
		t.Error("parts were queued again after a reconnection (PART-SERVE-1)")
	}
	f.StopRequests(block.getFullSet().BlockRoot) // The block leaves the import queue.
	f.expectRequests(0, 0)
	f.advanceToNextPoll(slotDuration / 2)
	f.expectRequests(0, 0)
	if f.TakePart(peerB, f.now) != nil {
		t.Error("a part of a dropped assembly was served")
	}
}

func FuzzManifest(f *testing.F) {
	f.Add(ssz.Encode(newTestBlock(1, 1).manifest), ssz.Encode(newTestBlock(1, 1).getPart(0)))
	f.Fuzz(func(t *testing.T, encodedManifest, encodedPart []byte) {
		manifest, manifestErr := types.Decode[types.BlockManifest](encodedManifest)
		part, partErr := types.Decode[wire.BlockPart](encodedPart)
		if manifestErr != nil || partErr != nil || manifest.CheckForm(1) != nil {
			return
		}
		if hashes, err := manifest.VerifyPart(0, part.Transfers); err == nil {
			if body := &manifest.BuildBlock(part.Transfers, hashes).Body; body.GetRoot() != ssz.ComputeRoot(body) {
				t.Error("the body root from the part roots differs from the SSZ root (PART-ROOT-1)")
			}
		}
	})
}
