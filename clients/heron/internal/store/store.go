// Package store keeps a node's data: indices in Pebble, blocks and held transfers in
// append-only block files, and states in snapshot files (journal/heron-store.md).
//
// The file system is a parameter, so tests run in memory and can drop unsynced writes. A failed
// write, or a read that Pebble cannot verify, ends the node through Options.Fatal (NODE-STORE-2).
package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// formatVersion 2 adds the held-transfer log and the states of protocol version 2. Version 3 adds
	// segments, and replaces the times of finalization with the index of records by their proofs.
	formatVersion   = 3
	memTableBytes   = 2 << 20
	blockCacheBytes = 2 << 20
	// maxMemTables counts the table being written and those being flushed.
	maxMemTables = 2
)

// The first byte of each Pebble key. Integers in keys are big-endian, and appendPosition encodes positions.
const (
	keyVersion         = 'v'
	keyNetwork         = 'n'
	keyFinality        = 'f'
	keyAnchorRecord    = 'j'
	keyWasSynced       = 's'
	keyAddressBook     = 'A'
	keyVersion1Book    = 'a'
	keySyncCount       = 'y'
	keyFreedSlot       = 'e'
	keyPin             = 'p'
	keyHeldLogStart    = 'l'
	keyBackfill        = 'B'
	keyCertificate     = 'q'
	prefixEntry        = 'b' // block root
	prefixParameters   = 'd' // block root
	prefixPosition     = 'g' // position, block root
	prefixTip          = 't' // block root
	prefixCanonical    = 'c' // position
	prefixRecord       = 'r' // source block's position, horizon
	prefixProofSlot    = 'u' // proof's block slot, then as prefixRecord
	prefixHandoff      = 'o' // set number
	prefixIndex        = 'i' // sender, its last nonce in the block
	prefixGeneration   = 'k' // end slot, then as prefixIndex
	prefixFinalization = 'z' // finalized epoch; only before format 3
	prefixGap          = 'x' // block root
	prefixHeld         = 'h' // transfer id
)

const (
	databaseDirectory = "index"
	blockDirectory    = "blocks"
	snapshotDirectory = "states"
	chunkDirectory    = "chunks"
	heldDirectory     = "held"
	divergedDirectory = "diverged"
)

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string
	// Fatal reports an unrecoverable error and does not return.
	Fatal func(error)
}

// Store is safe for concurrent use.
type Store struct {
	Options
	HeldLog HeldLog
	db      *pebble.DB
	// appendMutex serializes appends to block files.
	appendMutex     sync.Mutex
	syncs           syncCounter
	entries         entryCache
	generationSlots uint64
	wasSynced       atomic.Bool
	damaged         damageList
	manifestMarker  vfs.File
	logs            closedLogs
	// snapshotMutex keeps a snapshot from being deleted while its layers are opened or linked.
	snapshotMutex   sync.RWMutex
	snapshotBase    atomic.Pointer[snapshotBase]
	minLayeredBytes int
	// closers lists what Open has opened, in that order.
	closers []io.Closer
}

// pebbleLogger drops Pebble's messages, except the fatal ones. Background errors reach the event listener.
type pebbleLogger struct{ fatal func(error) }

func (pebbleLogger) Infof(string, ...any)  {}
func (pebbleLogger) Errorf(string, ...any) {}
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.fatal(fmt.Errorf("store: "+format, arguments...))
}

// Open locks and opens the store, and creates it if it is missing (NODE-STORE-1).
func Open(options Options) (*Store, error) {
	s := &Store{Options: options, minLayeredBytes: minLayeredBytes, entries: entryCache{entries: map[types.Root]*Entry{}}}
	for _, step := range []func() error{s.claimDirectory, s.openDatabase, s.migrateFormat, s.openSyncCounter} {
		if err := step(); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	if err := s.HeldLog.recoverFiles(s); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.wasSynced.Store(loadValue[bool](s, []byte{keyWasSynced}) != nil)
	return s, nil
}

func (s *Store) openDatabase() (err error) {
	for _, name := range []string{databaseDirectory, blockDirectory, snapshotDirectory, chunkDirectory, heldDirectory} {
		if err := s.FS.MkdirAll(s.getPath(name), 0o700); err != nil {
			return err
		}
	}
	if err := s.checkDatabaseFiles(); err != nil {
		return err
	}
	hasData := slices.ContainsFunc([]string{blockDirectory, snapshotDirectory, heldDirectory}, func(name string) bool { return len(s.listDirectory(name)) > 0 })
	pebbleOptions := &pebble.Options{
		FS: databaseFS{s.FS, s}, Logger: pebbleLogger{s.Fatal}, ErrorIfNotExists: hasData,
		// This format reports damage in all but the log's last block; syncCounter covers that.
		FormatMajorVersion: pebble.FormatWALSyncChunks,
		// Pebble charges the memtables to the cache.
		CacheSize:    blockCacheBytes + maxMemTables*memTableBytes,
		MemTableSize: memTableBytes, MemTableStopWritesThreshold: maxMemTables,
		L0CompactionThreshold: 8, L0StopWritesThreshold: 200, MaxOpenFiles: 256,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { s.checkError("run a background job", err) },
			// The default is fatal. The read that finds the damage returns the error too, and its caller decides.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
		},
	}
	// Keys start with the sender, so each compaction of L0 rewrites the whole base level. With the default
	// of 64 MiB, that cost triples during a stall of 600 slots (journal/heron-store.md).
	pebbleOptions.LBaseMaxBytes, pebbleOptions.Experimental.LevelMultiplier = 4<<20, 4
	pebbleOptions.Experimental.FileCacheShards = 1
	pebbleOptions.Experimental.ReadSamplingMultiplier = -1
	pebbleOptions.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	s.db, err = pebble.Open(s.getPath(databaseDirectory), pebbleOptions)
	if IsSystemError(err) {
		return fmt.Errorf("open the store in %s: %w", s.Directory, err)
	} else if err != nil {
		return s.NewDamageError(err)
	}
	s.closers = append(s.closers, s.db)
	return nil
}

// Close releases the store. Nothing may use it concurrently or afterwards.
func (s *Store) Close() error {
	err := s.HeldLog.close()
	for _, closer := range slices.Backward(s.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}

func (s *Store) getPath(elements ...string) string {
	return s.FS.PathJoin(s.Directory, s.FS.PathJoin(elements...))
}

func (s *Store) checkError(operation string, err error) {
	if err != nil && pebble.IsCorruptionError(err) {
		s.Fatal(s.NewDamageError(err))
	} else if err != nil {
		s.Fatal(fmt.Errorf("store in %s: %s: %w", s.Directory, operation, err))
	}
}

// Batch collects writes that take effect atomically, and in order with other batches.
type Batch struct {
	store          *Store
	batch          *pebble.Batch
	hasEntryChange bool
}

// Write commits the batch that fill builds. It is durable after the next Sync.
func (s *Store) Write(fill func(batch *Batch)) {
	batch := s.db.NewBatch()
	filled := &Batch{store: s, batch: batch}
	fill(filled)
	if filled.hasEntryChange {
		s.entries.addWriters(1)
		defer s.entries.addWriters(-1)
	}
	s.checkError("commit a batch", errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
}

func (b *Batch) putBytes(key, value []byte)     { b.store.checkError("put", b.batch.Set(key, value, nil)) }
func (b *Batch) putValue(key []byte, value any) { b.putBytes(key, ssz.Marshal(value)) }
func (b *Batch) deleteKey(key []byte)           { b.store.checkError("delete", b.batch.Delete(key, nil)) }

func makeKey(prefix byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 49), prefix)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// appendPosition appends the slot and, unless it is 0, the offset in the slot. Keys thus sort by get_order,
// and those of plain slots are the same in all formats. A key continues with a zero byte or a root.
func appendPosition(key []byte, position types.Position) []byte {
	key = binary.BigEndian.AppendUint64(key, position.GetSlot())
	if offset := position.GetSlotOffset(); offset > 0 {
		key = append(key, offset)
	}
	return key
}

func makePositionKey(prefix byte, position types.Position) []byte {
	return appendPosition(makeKey(prefix), position)
}

func decodeValue[T any](s *Store, data []byte) *T {
	value, err := ssz.Decode[T](data)
	s.checkError("decode a value", err)
	return value
}

// loadValue returns nil for a missing key.
func loadValue[T any](s *Store, key []byte) *T {
	data, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	s.checkError("read a value", err)
	defer closer.Close()
	return decodeValue[T](s, data)
}

func (s *Store) newIterator(prefix byte) *pebble.Iterator {
	iterator, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	s.checkError("open an iterator", err)
	return iterator
}

// checkSeek passes on the result of a seek. A seek that failed is fatal, so that damage
// never looks like a missing key.
func (s *Store) checkSeek(iterator *pebble.Iterator, isValid bool) bool {
	if !isValid {
		s.checkError("iterate", iterator.Error())
	}
	return isValid
}

func (s *Store) getValue(iterator *pebble.Iterator) []byte {
	value, err := iterator.ValueAndErr()
	s.checkError("read a value", err)
	return value
}

// scanKeys visits the keys with start's prefix from start on, until visit returns false.
func (s *Store) scanKeys(start []byte, visit func(key, value []byte) bool) {
	iterator := s.newIterator(start[0])
	defer iterator.Close()
	for isValid := iterator.SeekGE(start); s.checkSeek(iterator, isValid) && visit(iterator.Key(), s.getValue(iterator)); {
		isValid = iterator.Next()
	}
}

// GetUsage reports Pebble's memory.
func (s *Store) GetUsage() []bounded.Usage {
	metrics := s.db.Metrics()
	return []bounded.Usage{{
		Name: "store", Bytes: int(metrics.MemTable.Size+metrics.MemTable.ZombieSize) + int(metrics.BlockCache.Size),
		LimitBytes: blockCacheBytes + (maxMemTables+1)*memTableBytes,
	}}
}
