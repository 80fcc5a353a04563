package serve

import (
	"errors"
	"io"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// damagedStore fails every read of a block beyond its header.
type damagedStore struct {
	memstore.Store
	hasFailed bool
}

type damagedReader struct{ io.ReaderAt }

func (r damagedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if int(offset)+len(buffer) > types.BlockHeaderBytes {
		return 0, pagefile.ErrDamaged
	}
	return r.ReaderAt.ReadAt(buffer, offset)
}

func (s *damagedStore) UseBlock(location uint64, use func(*io.SectionReader) error) error {
	return s.Store.UseBlock(location, func(block *io.SectionReader) error {
		return use(io.NewSectionReader(damagedReader{block}, 0, block.Size()))
	})
}

func (s *damagedStore) Fail(error) { s.hasFailed = true }

func TestDamagedFinalizedBlockIsUnavailableToAPeer(t *testing.T) {
	network, disk := testchain.New(t, 1, 1), new(damagedStore)
	server, tip := Server{Chain: network.OpenChain(disk, chain.Options{})}, network.Genesis
	for range 4 {
		tip = network.ExtendCertified(tip)
		network.ImportBlocks(server.Chain, tip)
	}
	frameCount := 0
	requestBlock := func(root types.Root) error {
		return server.Serve(wire.RequestAncestors, types.Encode(&types.AncestorsRequest{Root: root, Count: 1}), func(payload wire.Payload) error {
			frameCount++
			_, err := io.ReadAll(payload)
			return err
		})
	}
	if err := requestBlock(server.Chain.GetView().Finalized.Root); !errors.Is(err, wire.ErrUnavailable) || frameCount > 0 || disk.hasFailed {
		t.Fatalf("NODE-STORE-3: error=%v frame_count=%d has_failed=%t, expected only unavailable", err, frameCount, disk.hasFailed)
	}
	if err := server.Chain.Tree.UseEncodedBlock(server.Chain.GetView().Head, func(block *io.SectionReader) error {
		_, err := io.ReadAll(block)
		return err
	}); !disk.hasFailed {
		t.Fatalf("NODE-STORE-3: error=%v for the node's own read of a damaged block, expected a fatal error", err)
	}
}
