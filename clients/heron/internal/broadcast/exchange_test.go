package broadcast

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const slotDuration = 6 * time.Second

var firstPeer, secondPeer = types.EdKey{1}, types.EdKey{2}

type testExchange struct {
	*Exchange
	clock     *types.ManualClock
	knownRoot types.Root
}

func newTestExchange(seed uint64, peers ...types.EdKey) *testExchange {
	e := &testExchange{clock: new(types.ManualClock)}
	e.Exchange = NewExchange(Options{
		Config: &types.Config{SlotDurationMs: 6000, MaxTransfersPerBlock: 30_000}, Clock: e.clock,
		Random: rand.New(rand.NewPCG(seed, 0)), IsKnown: func(root types.Root) bool { return root == e.knownRoot },
		IsQueued: func(types.Root) bool { return false },
	})
	for _, key := range peers {
		e.AddPeer(key, uint64(key[0]))
		e.RecordStatus(key, &wire.Status{IsReady: true})
	}
	return e
}

// submitPart returns the block that the part completes, if any.
func (e *testExchange) submitPart(key types.EdKey, part *wire.BlockPart) (*types.Block, error) {
	err := e.HandlePart(key, part)
	return cmp.Or(e.TakeCompleted()...), err
}

// makeBlock returns a block whose last part has 7 transfers. Blocks of one slot differ by variant.
func makeBlock(slot, variant uint64, partCount int) *types.Block {
	signed := &types.SignedBlock{Header: types.BlockHeader{Position: types.NewPlainPosition(slot)},
		Body: types.BlockBody{BlockEvidence: make([]types.BlockEvidence, 1)}}
	for index := range uint64((partCount-1)*types.PartTransfers + 7) {
		signed.Body.Transfers = append(signed.Body.Transfers,
			types.SignedTransfer{Transfer: types.Transfer{Nonce: index, Amount: variant}, Signature: types.EdSignature{1}})
		signed.Body.Results = append(signed.Body.Results, uint8(index%5))
	}
	signed.Header.BodyRoot = ssz.Root(&signed.Body)
	return types.NewBlock(signed, nil)
}

// makeSet returns the parts in indices, or all parts if there are none.
func makeSet(block *types.Block, indices ...int) *wire.PartSet {
	set := &wire.PartSet{BlockRoot: block.Root, Parts: ssz.NewBitlist(len(block.GetPartRoots()))}
	for index := range set.Parts.Len() {
		if len(indices) == 0 || slices.Contains(indices, index) {
			set.Parts.Set(index)
		}
	}
	return set
}

func makePart(block *types.Block, index int) *wire.BlockPart {
	return &wire.BlockPart{BlockRoot: block.Root, Index: uint64(index), Transfers: slices.Clone(types.GetPart(block.Body.Transfers, index))}
}

// expectFrames schedules, takes a peer's frames and returns the parts in those of kind.
func (e *testExchange) expectFrames(t *testing.T, key types.EdKey, kind byte, expectedCount int) (indices []int) {
	t.Helper()
	if slices.Contains(e.Schedule().FramePeers, key) {
		for _, frame := range e.TakeFrames(key) {
			if frame.Kind == kind {
				indices = slices.AppendSeq(indices, frame.Set.Parts.Indices())
			}
		}
	}
	if len(indices) != expectedCount {
		t.Fatalf("frames of kind=%d for peer %d have parts=%v, expected %d parts", kind, key[0], indices, expectedCount)
	}
	return indices
}

func (e *testExchange) expectWait(t *testing.T, expected time.Duration) {
	t.Helper()
	if wait := e.Schedule().Wait; wait != expected {
		t.Fatalf("wait=%s, expected %s", wait, expected)
	}
	e.clock.Advance(expected)
}

func (e *testExchange) deliverPart(t *testing.T, key types.EdKey, part *wire.BlockPart) *types.Block {
	t.Helper()
	block, err := e.submitPart(key, part)
	if err != nil {
		t.Fatal(err)
	}
	return block
}

func TestEveryNodeReceivesEachPartOnce(t *testing.T) {
	const nodeCount, partCount = 8, 20
	block, nodes := makeBlock(1, 0, partCount), make([]*testExchange, nodeCount)
	getKey := func(index int) types.EdKey { return types.EdKey{byte((index + nodeCount) % nodeCount)} }
	for index := range nodes {
		nodes[index] = newTestExchange(uint64(index), getKey(index-2), getKey(index-1), getKey(index+1), getKey(index+2))
		if index > 0 {
			nodes[index].AddManifest(block.BuildManifest())
		}
	}
	nodes[0].AddBlock(block)
	sentCount, completeCount := 0, 0
	for step := range 40 * nodeCount {
		sender := nodes[step%nodeCount]
		sender.clock.Advance(10 * time.Millisecond)
		work := sender.Schedule()
		for _, key := range work.FramePeers {
			for _, frame := range sender.TakeFrames(key) {
				if frame.Kind == wire.KindHave {
					nodes[key[0]].HandleHave(getKey(step), &frame.Set)
				} else {
					nodes[key[0]].HandleRequest(getKey(step), &frame.Set)
				}
			}
		}
		for _, key := range work.PartPeers {
			for part := sender.TakePart(key); part != nil; part = sender.TakePart(key) {
				sentCount++
				assembled := nodes[key[0]].deliverPart(t, getKey(step), part)
				if assembled != nil && bytes.Equal(assembled.GetEncoding(), block.GetEncoding()) &&
					bytes.Equal(ssz.Marshal(&assembled.SignedBlock), block.GetEncoding()) &&
					slices.Equal(assembled.GetTransferHashes(), block.GetTransferHashes()) {
					completeCount++
				}
			}
		}
	}
	if completeCount != nodeCount-1 || sentCount != completeCount*partCount {
		t.Fatalf("%d nodes assembled the block from %d parts, expected %d nodes and %d parts each", completeCount, sentCount, nodeCount-1, partCount)
	}
}

func TestHaveBeforeManifestIsKeptForEightRoots(t *testing.T) {
	for laterCount, expectedCount := range map[uint64]int{7: 2, 8: 0} {
		e, block := newTestExchange(0, firstPeer), makeBlock(1, 0, 2)
		e.HandleHave(firstPeer, makeSet(block))
		for variant := range laterCount {
			e.HandleHave(firstPeer, makeSet(makeBlock(2, variant, 1)))
		}
		e.AddManifest(block.BuildManifest())
		e.expectFrames(t, firstPeer, wire.KindPartRequest, expectedCount)
	}
}

func TestHavesAreBatchedAndSkipPeersThatNeedNone(t *testing.T) {
	syncingPeer, currentPeer := types.EdKey{3}, types.EdKey{4}
	e, block := newTestExchange(0, firstPeer, secondPeer, syncingPeer, currentPeer), makeBlock(1, 0, 3)
	e.RecordStatus(syncingPeer, new(wire.Status))
	e.RecordStatus(currentPeer, &wire.Status{IsReady: true, Head: block.Header})
	e.AddManifest(block.BuildManifest())
	e.HandleHave(firstPeer, &wire.PartSet{BlockRoot: block.Root, Parts: ssz.Bitlist{0b11111}})
	e.expectFrames(t, firstPeer, wire.KindPartRequest, 0)
	e.HandleHave(firstPeer, makeSet(block))
	e.expectFrames(t, firstPeer, wire.KindPartRequest, 3)
	e.deliverPart(t, firstPeer, makePart(block, 0))
	e.deliverPart(t, firstPeer, makePart(block, 1))
	e.expectFrames(t, secondPeer, wire.KindHave, 0)
	e.expectWait(t, slotDuration/480)
	e.expectFrames(t, secondPeer, wire.KindHave, 2)
	e.expectFrames(t, secondPeer, wire.KindHave, 0)
	e.deliverPart(t, firstPeer, makePart(block, 2))
	e.expectFrames(t, secondPeer, wire.KindHave, 3)
	for _, key := range []types.EdKey{firstPeer, syncingPeer, currentPeer} {
		e.expectFrames(t, key, wire.KindHave, 0)
	}
}

// startDownload returns an exchange that has requested parts from firstPeer, after which secondPeer announced them too.
func startDownload(t *testing.T, partCount int) (*testExchange, *types.Block) {
	e, block := newTestExchange(0, firstPeer, secondPeer), makeBlock(1, 0, partCount)
	e.AddManifest(block.BuildManifest())
	e.HandleHave(firstPeer, makeSet(block))
	requested := e.expectFrames(t, firstPeer, wire.KindPartRequest, min(partCount, maxOutstandingParts))
	e.HandleHave(secondPeer, makeSet(block, requested...))
	e.expectFrames(t, secondPeer, wire.KindPartRequest, 0)
	return e, block
}

func TestWithholdingPeerBecomesSlow(t *testing.T) {
	e, block := startDownload(t, 1)
	e.expectWait(t, slotDuration/6)
	e.expectFrames(t, secondPeer, wire.KindPartRequest, 1)
	if e.deliverPart(t, firstPeer, makePart(block, 0)) == nil || e.deliverPart(t, secondPeer, makePart(block, 0)) != nil {
		t.Fatal("expected the overdue part to complete the block, and its duplicate to be dropped")
	}
	next := makeBlock(2, 0, 3)
	e.AddManifest(next.BuildManifest())
	e.HandleHave(firstPeer, makeSet(next))
	e.HandleHave(secondPeer, makeSet(next, 0, 1))
	e.expectFrames(t, firstPeer, wire.KindPartRequest, 1)
	e.HandleHave(secondPeer, makeSet(next))
	e.expectFrames(t, secondPeer, wire.KindPartRequest, 2)
	e.expectWait(t, slotDuration/24)
	e.expectFrames(t, secondPeer, wire.KindPartRequest, 1)
}

func TestOverduePartsCountTowardTheLimit(t *testing.T) {
	e, _ := startDownload(t, 10)
	e.expectWait(t, slotDuration/6)
	e.expectFrames(t, firstPeer, wire.KindPartRequest, 0)
	e.expectFrames(t, secondPeer, wire.KindPartRequest, maxOutstandingParts)
}

func TestSlowDeliveriesTimeOutAfterAThirdOfASlot(t *testing.T) {
	e, block := startDownload(t, 5)
	for index := range 2 {
		e.clock.Advance(slotDuration / 8)
		e.deliverPart(t, firstPeer, makePart(block, index))
		e.expectFrames(t, secondPeer, wire.KindPartRequest, 0)
	}
	e.clock.Advance(slotDuration / 12)
	e.expectFrames(t, secondPeer, wire.KindPartRequest, 3)
}

func TestWrongPartIsRequestedElsewhere(t *testing.T) {
	for name, corrupt := range map[string]func(*wire.BlockPart){
		"amount":    func(part *wire.BlockPart) { part.Transfers[0].Transfer.Amount++ },
		"signature": func(part *wire.BlockPart) { part.Transfers[0].Signature[63]++ },
		"length":    func(part *wire.BlockPart) { part.Transfers = nil },
	} {
		e, block := startDownload(t, 2)
		part := makePart(block, 1)
		corrupt(part)
		e.deliverPart(t, secondPeer, part) // An unrequested part is dropped unchecked.
		e.deliverPart(t, firstPeer, &wire.BlockPart{BlockRoot: block.Root, Index: 1 << 63})
		if _, err := e.submitPart(firstPeer, part); rule.GetCode(err) != rule.CodeWrongPart {
			t.Fatalf("a wrong %s gave error=%v, expected wrong_part", name, err)
		}
		e.expectFrames(t, secondPeer, wire.KindPartRequest, 2)
	}
}

func TestOnlyVerifiedPartsAreServedAndOnlyOnce(t *testing.T) {
	e, block := startDownload(t, 2)
	e.deliverPart(t, firstPeer, makePart(block, 1))
	unauthenticatedPeer := types.EdKey{9}
	e.HandleRequest(unauthenticatedPeer, makeSet(block))
	e.HandleRequest(secondPeer, makeSet(block))
	if part := e.TakePart(secondPeer); part == nil || part.Index != 1 || e.TakePart(secondPeer) != nil || e.TakePart(unauthenticatedPeer) != nil {
		t.Fatal("expected part 1 alone, for the authenticated peer alone")
	}
	e.RemovePeer(secondPeer)
	e.AddPeer(secondPeer, uint64(secondPeer[0]))
	e.HandleRequest(secondPeer, makeSet(block))
	if e.TakePart(secondPeer) != nil {
		t.Fatal("a part was served again after a reconnection")
	}
}

func TestKnownBlockIsNotRequested(t *testing.T) {
	e, block := startDownload(t, 2)
	e.knownRoot = block.Root
	e.RemovePeer(firstPeer)
	e.expectFrames(t, secondPeer, wire.KindPartRequest, 0)
}

func TestCompleteAssemblyRequiresTheSameBlock(t *testing.T) {
	e, block := startDownload(t, 2)
	otherBody := types.NewBlock(&types.SignedBlock{Header: block.Header, Body: makeBlock(1, 1, 2).Body}, nil)
	if e.CompleteAssembly(otherBody) || e.CompleteAssembly(block.WithSignature(types.BLSSignature{1})) || !e.CompleteAssembly(block) ||
		e.CompleteAssembly(block) {
		t.Fatal("expected only the block with the manifest's body and signature to complete the assembly, once")
	}
}

// PART-ASSEMBLE-2: the two blocks of slot 2 are an equivocation.
func TestAssembliesAreLimitedAndExpire(t *testing.T) {
	e := newTestExchange(0)
	blocks := []*types.Block{makeBlock(3, 0, 1), makeBlock(2, 0, 1), makeBlock(2, 1, 1), makeBlock(4, 0, 1), makeBlock(2, 2, 1), makeBlock(5, 0, 1)}
	for _, block := range blocks[:5] {
		e.AddManifest(block.BuildManifest())
	}
	e.AddBlock(blocks[5])
	for index, isExpected := range []bool{true, false, true, true, false, true} {
		if isKept := e.GetFetchDelay(blocks[index].Root) == slotDuration/3; isKept != isExpected {
			t.Fatalf("block %d has is_kept=%t, expected %t", index, isKept, isExpected)
		}
	}
	assemblyBytes := e.GetUsage(30_000).Bytes / maxAssemblies
	e.clock.Advance(slotDuration / 2)
	e.Schedule()
	if usage := e.GetUsage(30_000); assemblyBytes == 0 || usage.Bytes != 3*assemblyBytes {
		t.Fatalf("bytes=%d, expected three incomplete assemblies of %d", usage.Bytes, assemblyBytes)
	}
	e.clock.Advance(3 * slotDuration / 2)
	e.Schedule()
	if e.GetUsage(30_000).Bytes != 0 {
		t.Fatalf("bytes=%d after two slots, expected 0", e.GetUsage(30_000).Bytes)
	}
}

func FuzzFrames(f *testing.F) {
	block := makeBlock(1, 0, 1)
	f.Add(ssz.Marshal(makeSet(block)), ssz.Marshal(makePart(block, 0)))
	f.Fuzz(func(t *testing.T, setPayload, partPayload []byte) {
		e, _ := startDownload(t, 1)
		if set, err := ssz.Decode[wire.PartSet](setPayload); err == nil {
			e.HandleHave(firstPeer, set)
			e.HandleRequest(firstPeer, set)
			e.Schedule()
		}
		if part, err := ssz.Decode[wire.BlockPart](partPayload); err == nil {
			if assembled, _ := e.submitPart(firstPeer, part); assembled != nil && !bytes.Equal(assembled.GetEncoding(), block.GetEncoding()) {
				t.Fatalf("part=%x completed another block", partPayload)
			}
		}
	})
}
