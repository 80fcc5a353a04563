package api

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	maxCachedPartRoots = 64
	maxCachedManifests = 8
)

// blockSummary lets the API serve a block's manifest, parts and feed items without reading the whole block for each.
type blockSummary struct {
	// manifest is nil until it is requested, if it would take hashing the block.
	manifest      []byte
	results       []uint8
	partChecksums []uint32
	// feedMembers holds the members in whose feeds each transfer is. It is nil if the block was not finalized yet.
	feedMembers [][2]uint8
}

// summaryCache is safe for concurrent use.
type summaryCache struct {
	mutex sync.Mutex
	// partRoots holds what recent imports have computed anyway.
	partRoots *bounded.Map[types.Root, []ssz.Hash]
	summaries *bounded.Map[types.Root, *blockSummary]
}

func newSummaryCache() *summaryCache {
	return &summaryCache{partRoots: bounded.NewMap[types.Root, []ssz.Hash](maxCachedPartRoots),
		summaries: bounded.NewMap[types.Root, *blockSummary](maxCachedManifests)}
}

func (c *summaryCache) addPartRoots(block *types.Block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.partRoots.Put(block.Root, block.GetPartRoots())
}

func (c *summaryCache) getUsage(blockLimit int) bounded.Usage {
	const bytesPerTransfer = 4 // Its result in the manifest and in results, and its two feed members.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.summaries.GetUsage("block_summaries", 2048+bytesPerTransfer*blockLimit)
}

func (c *summaryCache) findSummary(root types.Root) (*blockSummary, []ssz.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	summary, _ := c.summaries.Get(root)
	partRoots, _ := c.partRoots.Get(root)
	return summary, partRoots
}

// describeReadError tells a block that was just pruned, or that no peer serves, from one under repair. nil stays nil.
func (s *Server) describeReadError(entry *store.Entry, err error) error {
	if err != nil && s.Core.Chain.Store.GetEntry(entry.Root) == nil {
		return newHistoryError(entry.Header.GetSlot())
	} else if err != nil && s.Core.Chain.Store.IsBlockUnavailable(entry.Root) {
		return newError(rule.CodeHistoryUnavailable, "this node's copy of the block at slot=%d is damaged, and no peer serves it", entry.Header.GetSlot())
	} else if err != nil {
		s.Logger.Error("cannot read a stored block; if it is damaged, the node fetches it from a peer", "rule", "NODE-STORE-3", "error", err)
	}
	return err
}

func (s *Server) getBlock(r *request) error {
	block, err := s.resolveWholeBlock(r)
	if err != nil {
		return err
	}
	return s.streamBlocks(r, nil, []*store.Entry{block.Entry}, block.isFinalized)
}

// getSegments gives a slot's block as wire.Segments.
func (s *Server) getSegments(r *request) error {
	const offsetBytes = 4
	if number, err := parseNumber("slot", r.PathValue("id")); err != nil || types.DecodePosition(number).IsSegment() {
		return newError(rule.CodeMalformedRequest, "slot=%.80q, expected a decimal integer below 2^39", r.PathValue("id"))
	}
	last, err := s.resolveBlock(r, false)
	if err != nil {
		return err
	}
	segments, isWhole := s.Core.Chain.ListSlotSegments(last.Entry)
	if !isWhole {
		return newHistoryError(last.Header.GetSlot())
	}
	offsets, offset := binary.LittleEndian.AppendUint32(nil, offsetBytes), uint64(offsetBytes*len(segments))
	for _, segment := range segments {
		offsets = binary.LittleEndian.AppendUint32(offsets, uint32(offset))
		offset += segment.Length
	}
	return s.streamBlocks(r, offsets, segments, last.isFinalized)
}

// streamBlocks writes prefix and the blocks' encodings. It checks all blocks first, so that damage gets an error status.
func (s *Server) streamBlocks(r *request, prefix []byte, entries []*store.Entry, isFinalized bool) error {
	length := uint64(len(prefix))
	for _, entry := range entries {
		length += entry.Length
	}
	if err := r.reserveResponseBytes(min(int(length), writeChunkBytes)); err != nil {
		return err
	}
	readers := []io.Reader{bytes.NewReader(prefix)}
	for _, entry := range entries {
		reader, err := s.Core.Chain.Store.OpenBlock(entry)
		if err != nil {
			return s.describeReadError(entry, err)
		}
		readers = append(readers, reader)
	}
	r.setSSZHeaders(isFinalized)
	r.writer.Header().Set("Content-Length", formatNumber(length))
	if _, err := io.Copy(r, io.MultiReader(readers...)); err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (s *Server) getBlockManifest(r *request) error {
	block, err := s.resolveWholeBlock(r)
	if err != nil {
		return err
	}
	summary, err := s.findBlockSummary(block)
	if err != nil {
		return err
	}
	return r.writeSSZ(summary.manifest, block.isFinalized)
}

func (s *Server) getBlockPart(r *request) error {
	index, indexErr := parseNumber("index", r.PathValue("index"))
	block, err := s.resolveWholeBlock(r)
	if err := cmp.Or(indexErr, err); err != nil {
		return err
	}
	if count := types.CountParts(int(block.TransferCount)); index >= uint64(count) {
		return newError(rule.CodeNotFound, "part index=%d, expected below %d", index, count)
	}
	summary, err := s.findBlockSummary(block)
	if err != nil {
		return err
	}
	parts := s.Core.Chain.Store.NewPartReader(block.Entry, summary.partChecksums)
	transfers, err := parts.ReadPart(index)
	parts.Close() // The client may read slowly.
	if err != nil {
		return s.describeReadError(block.Entry, err)
	}
	return r.writeSSZ(ssz.Marshal(&wire.BlockPart{BlockRoot: block.Root, Index: index, Transfers: transfers}), block.isFinalized)
}

func (s *Server) findBlockSummary(block resolvedBlock) (*blockSummary, error) {
	if summary, _ := s.blocks.findSummary(block.Root); summary != nil && summary.manifest != nil {
		return summary, nil
	}
	s.blockReads <- struct{}{}
	defer func() { <-s.blockReads }()
	if block.isFinalized {
		return s.loadBlockSummary(block.Entry, block.view.FinalizedState, true)
	}
	summary, err := s.loadBlockSummary(block.Entry, nil, true)
	return summary, cmp.Or(err, s.checkReady())
}

// loadBlockSummary runs with one of s.blockReads. finalized is set for a finalized block.
func (s *Server) loadBlockSummary(entry *store.Entry, finalized *state.State, needsManifest bool) (*blockSummary, error) {
	summary, partRoots := s.blocks.findSummary(entry.Root)
	if summary != nil && (finalized == nil || summary.feedMembers != nil) && (!needsManifest || summary.manifest != nil) {
		return summary, nil
	}
	block, err := s.Core.Chain.Store.ReadBlock(entry)
	if err != nil {
		return nil, s.describeReadError(entry, err)
	}
	summary = &blockSummary{results: slices.Clone(block.Body.Results), partChecksums: store.ComputePartChecksums(block)}
	if partRoots != nil {
		block = block.WithPartRoots(partRoots)
	}
	if partRoots != nil || needsManifest {
		summary.manifest = ssz.Marshal(block.BuildManifest())
	}
	if finalized != nil {
		summary.feedMembers = listFeedMembers(finalized, block)
	}
	s.blocks.mutex.Lock()
	defer s.blocks.mutex.Unlock()
	s.blocks.summaries.Put(entry.Root, summary)
	return summary, nil
}
