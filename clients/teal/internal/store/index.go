package store

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// The sender index has one row for each sender and stored block, on any branch, so a row is a hint
// that the reader checks against the head's chain. Rows are buffered and inserted in sorted batches
// into the newest bucket, which keeps the pages that one batch touches independent of the history.
const (
	flushRows       = 32 << 10
	maxBufferedRows = 4 * flushRows
	// emptyBlockRows is what a block adds to the buffer's weight besides its rows. It bounds the
	// number of blocks that a restart reads again.
	emptyBlockRows   = flushRows / 128
	bucketRows       = 256 << 10
	rowsPerStatement = 64
	rowsPerLock      = 16 * rowsPerStatement
	indexRowBytes    = 24
)

type indexRow struct {
	lastNonce     uint64
	position      types.Position
	sender, count uint32
}

func compareRows(a, b indexRow) int {
	if a.sender != b.sender {
		return cmp.Compare(a.sender, b.sender)
	}
	return cmp.Compare(a.lastNonce, b.lastNonce)
}

type indexBuffer struct {
	blocks             [][]indexRow // Each block's rows, ascending by sender.
	weight, flushCount int
	// jitterRows advances the first flush, so that nodes with the same blocks flush in different slots.
	jitterRows int
}

// addBlock takes the result of sortBySender.
func (b *indexBuffer) addBlock(block *types.SignedBlock, keys []uint64) {
	transfers := block.Body.Transfers
	var rows []indexRow
	for _, key := range keys {
		if len(rows) == 0 || rows[len(rows)-1].sender != uint32(key>>32) {
			rows = append(rows, indexRow{position: block.Header.Position, sender: uint32(key >> 32)})
		}
		row := &rows[len(rows)-1]
		row.lastNonce, row.count = transfers.Get(int(uint32(key))).GetNonce(), row.count+1
	}
	b.blocks, b.weight = append(b.blocks, slices.Clone(rows)), b.weight+len(rows)+emptyBlockRows
}

// loadIndexBuffer indexes the blocks that were stored after the last flush. It skips a damaged one,
// whose transfers then count as unavailable.
func (s *Store) loadIndexBuffer() error {
	lastID, err := getSetting[uint64](s, "indexed_id")
	if errors.Is(err, chain.ErrNotFound) {
		lastID = new(uint64)
	} else if err != nil {
		return err
	}
	entries, err := querySealed[blockEntry](s.database, "SELECT entry FROM blocks WHERE id > ?", *lastID)
	for _, entry := range entries {
		var block types.SignedBlock
		if data, err := s.files.Read(entry.Location); err == nil && ssz.Decode(data, &block) == nil {
			s.index.addBlock(&block, sortBySender(block.Body.Transfers))
		} else if err != nil && !durable.IsLost(err) {
			return err
		}
	}
	return err
}

// FlushIndex inserts the buffered rows if there are enough. It takes the mutex for a few at a time, since a whole flush
// would delay a segment's import and its commits.
func (s *Store) FlushIndex() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.flushIndex(flushRows-s.index.jitterRows, func(work func()) {
		s.mutex.Unlock()
		defer s.mutex.Lock()
		work()
	})
}

// MeasureIndexBuffer returns the bytes of the buffered rows, and their limit.
func (s *Store) MeasureIndexBuffer() (size, limit int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index.weight * indexRowBytes, maxBufferedRows * indexRowBytes
}

// flushIndex requires the mutex, which withoutMutex may release while it calls work. The rows stay in the buffer until all
// are inserted, and a row that is inserted twice is harmless.
func (s *Store) flushIndex(minWeight int, withoutMutex func(work func())) error {
	flushed := s.index
	if flushed.weight < minWeight {
		return nil
	}
	lastIDs, err := queryColumn[uint64](s.database, "SELECT max(id) FROM blocks")
	if err != nil {
		return err
	}
	var rows []indexRow
	withoutMutex(func() {
		rows = slices.Concat(flushed.blocks...)
		slices.SortFunc(rows, compareRows)
	})
	for batch := range slices.Chunk(rows, rowsPerLock) {
		if err := s.insertIndexRows(batch); err != nil {
			return err
		}
		withoutMutex(runtime.Gosched)
		if s.index.flushCount != flushed.flushCount {
			break
		}
	}
	if s.index.flushCount != flushed.flushCount { // An import has filled the buffer and flushed all of it.
		return nil
	}
	s.index = indexBuffer{blocks: slices.Clone(s.index.blocks[len(flushed.blocks):]), weight: s.index.weight - flushed.weight, flushCount: flushed.flushCount + 1}
	return s.putSetting("indexed_id", &lastIDs[0])
}

func (s *Store) insertIndexRows(rows []indexRow) error {
	buckets, err := queryColumn[int64](s.database, "SELECT coalesce((SELECT bucket + (row_count >= ?) FROM buckets ORDER BY bucket DESC LIMIT 1), 0)", bucketRows)
	if err != nil {
		return err
	}
	query := "INSERT OR IGNORE INTO senders VALUES " + strings.Repeat(",(?1, ?, ?, ?, ?)", rowsPerStatement)[1:]
	var lastSlot uint64
	arguments := make([]any, 0, 1+4*rowsPerStatement)
	for batch := range slices.Chunk(rows, rowsPerStatement) {
		arguments = append(arguments[:0], buckets[0])
		for index := range rowsPerStatement {
			row := batch[min(index, len(batch)-1)] // A short batch repeats its last row.
			arguments = append(arguments, int64(row.sender), int64(row.lastNonce), int64(row.position.Encoded), int64(row.lastNonce+1-uint64(row.count)))
			lastSlot = max(lastSlot, row.position.GetSlot())
		}
		if err := s.database.executeStatement(query, arguments...); err != nil {
			return err
		}
	}
	return s.database.executeStatement("INSERT INTO buckets VALUES (?1, ?2, ?3) "+
		"ON CONFLICT DO UPDATE SET row_count = row_count + ?2, last_slot = max(last_slot, ?3)",
		buckets[0], len(rows), lastSlot)
}

// SearchIndex looks for the senderNonces in unresolved, newest rows first. For each part of the index
// it passes resolve the positions of the blocks that may have used some of them; resolve deletes the sender nonces that
// it finds from unresolved. Every nonce must be below 2^62.
func (s *Store) SearchIndex(unresolved map[types.SenderNonce]bool, resolve func(positions map[types.Position]bool) error) error {
	s.mutex.Lock()
	buffered := s.index.blocks
	buckets, err := queryColumn[int64](s.database, "SELECT bucket FROM buckets ORDER BY bucket DESC")
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	positions := map[types.Position]bool{}
	for _, rows := range buffered {
		for senderNonce := range unresolved {
			index, _ := slices.BinarySearchFunc(rows, indexRow{lastNonce: senderNonce.Nonce, sender: uint32(senderNonce.Sender)}, compareRows)
			if index < len(rows) && uint64(rows[index].sender) == senderNonce.Sender && rows[index].lastNonce-senderNonce.Nonce < uint64(rows[index].count) {
				positions[rows[index].position] = true
				break
			}
		}
	}
	for _, bucket := range buckets {
		if err := resolve(positions); err != nil || len(unresolved) == 0 {
			return err
		}
		clear(positions)
		for senderNonce := range unresolved {
			if err := s.searchBucket(bucket, senderNonce, positions); err != nil {
				return err
			}
		}
	}
	return resolve(positions)
}

func (s *Store) searchBucket(bucket int64, senderNonce types.SenderNonce, positions map[types.Position]bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var position types.Position
	return s.database.scanRows("SELECT position FROM senders WHERE bucket = ?1 AND sender = ?2 AND last_nonce BETWEEN ?3 AND ?3 + ?4 AND first_nonce <= ?3",
		[]any{bucket, senderNonce.Sender, senderNonce.Nonce, types.MaxTransfers}, func() error { positions[position] = true; return nil }, &position.Encoded)
}
