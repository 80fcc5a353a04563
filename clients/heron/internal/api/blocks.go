package api

import (
	"cmp"
	"io"
	"net/http"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	maxCachedPartRoots = 64
	maxCachedManifests = 8
)

// blockSummary lets the API serve a block's manifest and parts without reading the whole block.
type blockSummary struct {
	manifest      []byte
	partChecksums []uint32
}

// manifestCache is safe for concurrent use.
type manifestCache struct {
	mutex sync.Mutex
	// partRoots holds what recent imports have computed anyway.
	partRoots *bounded.Map[types.Root, []ssz.Hash]
	summaries *bounded.Map[types.Root, *blockSummary]
}

func newManifestCache() *manifestCache {
	return &manifestCache{partRoots: bounded.NewMap[types.Root, []ssz.Hash](maxCachedPartRoots), summaries: bounded.NewMap[types.Root, *blockSummary](maxCachedManifests)}
}

func (c *manifestCache) addPartRoots(block *types.Block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.partRoots.Put(block.Root, block.GetPartRoots())
}

func (c *manifestCache) find(root types.Root) (*blockSummary, []ssz.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	summary, _ := c.summaries.Get(root)
	partRoots, _ := c.partRoots.Get(root)
	return summary, partRoots
}

func (s *Server) getBlockSummary(entry *store.Entry) (*blockSummary, error) {
	summary, partRoots := s.manifests.find(entry.Root)
	if summary != nil {
		return summary, nil
	}
	err := s.withBlock(entry, func(block *types.Block) {
		if partRoots != nil {
			block.GetPartRoots = func() []ssz.Hash { return partRoots }
		}
		summary = &blockSummary{ssz.Marshal(block.BuildManifest()), store.ComputePartChecksums(block)}
		s.manifests.mutex.Lock()
		defer s.manifests.mutex.Unlock()
		s.manifests.summaries.Put(entry.Root, summary)
	})
	return summary, err
}

// withBlock calls use with a whole block, which it must not keep.
func (s *Server) withBlock(entry *store.Entry, use func(*types.Block)) error {
	s.blockReads <- struct{}{}
	defer func() { <-s.blockReads }()
	block, err := s.Core.Chain.Store.ReadBlock(entry)
	if err == nil {
		use(block)
	}
	return s.describeReadError(entry, err)
}

// describeReadError tells a block that was just pruned from a damaged one. nil stays nil.
func (s *Server) describeReadError(entry *store.Entry, err error) error {
	if err != nil && s.Core.Chain.Store.GetEntry(entry.Root) == nil {
		return newHistoryError(entry.Header.Slot)
	} else if err != nil {
		s.Logger.Error("a stored block is damaged", "rule", "NODE-STORE-3", "error", err)
	}
	return err
}

func (s *Server) getBlock(r *request) error {
	block, err := s.resolveBlock(r, false)
	if err == nil {
		err = r.reserveResponseBytes(min(int(block.Length), writeChunkBytes))
	}
	if err != nil {
		return err
	}
	reader, err := s.Core.Chain.Store.OpenBlock(block.Entry)
	if err != nil {
		return s.describeReadError(block.Entry, err)
	}
	defer reader.Close()
	r.setSSZHeaders(block.isFinalized)
	r.writer.Header().Set("Content-Length", formatNumber(block.Length))
	if _, err := io.Copy(r, reader); err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

func (s *Server) getBlockManifest(r *request) error {
	block, err := s.resolveBlock(r, false)
	if err != nil {
		return err
	}
	summary, err := s.getBlockSummary(block.Entry)
	if err != nil {
		return err
	}
	return r.writeSSZ(summary.manifest, block.isFinalized)
}

func (s *Server) getBlockPart(r *request) error {
	index, indexErr := parseNumber("index", r.PathValue("index"))
	block, err := s.resolveBlock(r, false)
	if err := cmp.Or(indexErr, err); err != nil {
		return err
	}
	if count := types.CountParts(int(block.TransferCount)); index >= uint64(count) {
		return newError(rule.CodeNotFound, "part index=%d, expected below %d", index, count)
	}
	summary, err := s.getBlockSummary(block.Entry)
	if err != nil {
		return err
	}
	transfers, err := s.Core.Chain.Store.ReadPart(block.Entry, index, summary.partChecksums[index])
	if err != nil {
		return s.describeReadError(block.Entry, err)
	}
	return r.writeSSZ(ssz.Marshal(&wire.BlockPart{BlockRoot: block.Root, Index: index, Transfers: transfers}), block.isFinalized)
}
