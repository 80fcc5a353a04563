// Package memstore has a chain.Store and a pool.Log in memory, for the vector runner and for simulations.
package memstore

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

type storedBlock struct {
	*types.Block
	kind chain.BlockKind
}

// Store implements chain.Store. The zero value is an empty store.
type Store struct {
	mutex                       sync.Mutex
	table                       chain.Overlay
	blocks                      []storedBlock // A block's location is its index plus one.
	syncedCount, committedCount int
	snapshots                   map[chain.SnapshotID]state.Source
}

// CopyDurable returns what a power loss would leave.
func (s *Store) CopyDurable() *Store {
	defer s.lock()()
	return &Store{
		table: s.table.Clone(), snapshots: maps.Clone(s.snapshots),
		blocks: slices.Clone(s.blocks[:s.syncedCount]), syncedCount: s.syncedCount, committedCount: s.committedCount,
	}
}

func (s *Store) lock() (unlock func()) {
	s.mutex.Lock()
	return s.mutex.Unlock
}

func (s *Store) Get(key []byte) []byte {
	defer s.lock()()
	return s.table.Get(key)
}

func (s *Store) FindNext(key []byte, direction chain.Direction) chain.Row {
	defer s.lock()()
	return s.table.FindNext(key, direction)
}

func (s *Store) NewTableReader(func(error)) chain.Table { return s }

func (s *Store) Commit(rows []chain.Row) {
	defer s.lock()()
	for _, row := range rows {
		s.table.Put(row.Key, row.Value)
	}
	s.syncedCount, s.committedCount = len(s.blocks), len(s.blocks)
}

func (s *Store) AppendBlock(block *types.Block, kind chain.BlockKind) uint64 {
	defer s.lock()()
	s.blocks = append(s.blocks, storedBlock{block, kind})
	return uint64(len(s.blocks))
}

func (s *Store) SyncBlocks() {
	defer s.lock()()
	s.syncedCount = len(s.blocks)
}

func (s *Store) getBlocks() []storedBlock {
	defer s.lock()()
	return s.blocks
}

func (s *Store) VisitUncommittedBlocks(visit func(*types.SignedBlockHeader, uint64)) {
	for index, block := range s.getBlocks() {
		if header := block.GetSignedHeader(); index >= s.committedCount && block.kind == chain.KindImported {
			visit(&header, uint64(index+1))
		}
	}
}

func (s *Store) IsCheckedAtOpen(uint64) bool { return false }

func (s *Store) UseBlock(location uint64, use func(*io.SectionReader) error) error {
	encoded := s.getBlocks()[location-1].Encode()
	return use(io.NewSectionReader(bytes.NewReader(encoded), 0, int64(len(encoded))))
}

func (s *Store) FindTransfers(ids []types.TransferID, isCanonical func(position types.Position, location uint64) bool) ([]chain.TransferRecord, error) {
	records := make([]chain.TransferRecord, len(ids))
	for blockIndex, block := range s.getBlocks() {
		location := uint64(blockIndex + 1)
		for index, signed := range block.Body.Transfers {
			for idIndex, id := range ids {
				if signed.Transfer.GetSender() == id.Sender && signed.Transfer.Nonce == id.Nonce && isCanonical(block.Header.Position, location) {
					records[idIndex] = chain.TransferRecord{Signed: signed, Result: block.Body.Results[index], Index: index, Location: location}
				}
			}
		}
	}
	return records, nil
}

func (s *Store) FreeBlocks([]uint64, func(types.Root, uint64) bool) {}

func (s *Store) PruneBlocks(uint64) {}

func (s *Store) MaintainFiles() {}

func (s *Store) SyncSnapshots() {}

func (s *Store) Fail(err error) { panic(err) }

func (s *Store) SaveSnapshot(id chain.SnapshotID, source state.Source) {
	defer s.lock()()
	if s.snapshots == nil {
		s.snapshots = map[chain.SnapshotID]state.Source{}
	}
	s.snapshots[id] = source
}

func (s *Store) DeleteSnapshot(id chain.SnapshotID) {
	defer s.lock()()
	delete(s.snapshots, id)
}

func (s *Store) ListSnapshots() map[chain.SnapshotID]bool {
	defer s.lock()()
	listed := map[chain.SnapshotID]bool{}
	for id := range maps.Keys(s.snapshots) {
		listed[id] = true
	}
	return listed
}

func (*Store) NoteSnapshotState(chain.SnapshotID, *state.State) {}

func (s *Store) OpenSnapshot(id chain.SnapshotID) (state.Source, error) {
	defer s.lock()()
	if source := s.snapshots[id]; source != nil {
		return source, nil
	}
	return nil, fmt.Errorf("no snapshot of height=%d", id.Height)
}
