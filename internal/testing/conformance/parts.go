package conformance

import (
	"fmt"
	"io"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	maxPartsPerBlock = 10
	// An assembly expires, so these cases need slots that outlast any scheduling delay. They never wait for a whole slot.
	longSlotDuration = time.Minute
	// mediumSlotDuration is for the cases that wait for a timeout.
	mediumSlotDuration = 18 * time.Second
)

// startBroadcastNode starts a ready node whose head is two slots behind the clock, on a network with large blocks.
func (h *harness) startBroadcastNode(duration time.Duration) {
	h.startReadyNodeOn(networkOptions{clockSlot: 5, slotDuration: duration, maxTransfersPerBlock: maxPartsPerBlock * types.TransfersPerPart})
}

// splitBlock is a valid child of the head, which no server announces.
type splitBlock struct {
	root     types.Root
	chain    *testpeer.Chain
	manifest *types.BlockManifest
	parts    []types.BlockPart
	indices  []int // of all parts
}

// buildSplitBlock returns a block whose last part has two transfers.
func (h *harness) buildSplitBlock(partCount int) (b splitBlock) {
	b.chain = h.chain.ExtendCertified(h.getHeadSlot()+1, types.BlockBody{Transfers: h.buildTransfers(1, (partCount-1)*types.TransfersPerPart+2)})
	b.manifest, b.parts = types.SplitBlock(b.chain.GetHead().Block)
	b.root = b.manifest.Block.Root()
	for index := range partCount {
		b.indices = append(b.indices, index)
	}
	return b
}

func (b splitBlock) buildPartSet(indices ...int) *types.PartSet {
	set := &types.PartSet{BlockRoot: b.root, Parts: make([]ssz.Bit, len(b.parts))}
	for _, index := range indices {
		set.Parts[index] = true
	}
	return set
}

// listIndices returns the indices of the block's parts in sets, in order and with duplicates.
func (b splitBlock) listIndices(sets ...types.PartSet) (indices []int) {
	for _, set := range sets {
		for index, isSet := range set.Parts {
			if bool(isSet) && set.BlockRoot == b.root && len(set.Parts) == len(b.parts) {
				indices = append(indices, index)
			}
		}
	}
	return indices
}

func (h *harness) waitForImport(b splitBlock) {
	h.chain = b.chain
	h.waitUntilSynced()
}

// partPeer is a peer that exchanges the parts of one block only when the case says so.
type partPeer struct {
	*testpeer.Peer
	h      *harness
	block  splitBlock
	stream io.Writer
}

func (h *harness) connectPartPeer(b splitBlock, topics ...string) partPeer {
	return h.wrapPartPeer(b, h.connectPeer(topics...))
}

func (h *harness) wrapPartPeer(b splitBlock, peer *testpeer.Peer) partPeer {
	return partPeer{peer, h, b, requireValue(peer.OpenParts())(h)}
}

func (p partPeer) sendPartSet(kind uint8, set *types.PartSet) {
	p.h.requireNoError(p.WriteSession(testpeer.NewFrame(kind, set).Encode()), "send a PartSet")
}

func (p partPeer) announceParts(indices ...int) {
	p.sendPartSet(testpeer.KindHave, p.block.buildPartSet(indices...))
}

func (p partPeer) requestParts(indices ...int) {
	p.sendPartSet(testpeer.KindPartRequest, p.block.buildPartSet(indices...))
}

func encodePart(part types.BlockPart) []byte {
	return testpeer.NewFrame(testpeer.KindPart, &part).Encode()
}

func (p partPeer) sendPart(part types.BlockPart) { requireValue(p.stream.Write(encodePart(part)))(p.h) }

func (p partPeer) getRequestedIndices() []int {
	return p.block.listIndices(p.Observe().PartRequests...)
}

// waitForRequests waits until the node has requested at least count parts in all, and returns their indices in order.
func (p partPeer) waitForRequests(count int) []int {
	p.h.waitUntil(fmt.Sprintf("PART-REQUEST-1: the node requests %d announced parts", count), func() bool { return len(p.getRequestedIndices()) >= count })
	return p.getRequestedIndices()
}

// serveRequests waits for the node's requests from number start to end, exclusive, and answers them.
func (p partPeer) serveRequests(start, end int) {
	for number := start; number < end; number++ {
		p.sendPart(p.block.parts[p.waitForRequests(number + 1)[number]])
	}
}

func (p partPeer) waitForHave(indices ...int) {
	p.h.waitUntilNoError("PART-HAVE-1: the node announces its verified parts", func() error {
		haves := p.Observe().Haves
		return compareValues("indices in the latest have", p.block.listIndices(haves[max(0, len(haves)-1):]...), indices)
	})
}

// waitForParts waits until the node has sent as many parts as there are indices, and expects exactly those.
func (p partPeer) waitForParts(indices ...int) {
	p.h.waitUntil("PART-SERVE-1: the node serves the requested parts", func() bool { return len(p.Observe().Parts) >= len(indices) })
	var actual []int
	for _, part := range p.Observe().Parts {
		p.h.requireTrue(slices.Contains(indices, int(part.Index)), "PART-SERVE-1: the node sent part index=%d, expected one of %v", part.Index, indices)
		expectSameRoot(p.h, "PART-ROOT-1: served part", &part, &p.block.parts[part.Index])
		actual = append(actual, int(part.Index))
	}
	slices.Sort(actual)
	expectEqual(p.h, "PART-SERVE-1: indices of the served parts", actual, indices)
}
