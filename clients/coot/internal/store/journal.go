package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/recordlog"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	journalVolumeBytes = 4 << 20
	// flushRowCount rows in memory start a flush. A commit waits for one at maxJournalRowCount.
	flushRowCount      = 2048
	maxJournalRowCount = 4 * flushRowCount
	// journalRowBytes estimates a row in memory.
	journalRowBytes = 512
)

// journalRecord is one commit.
type journalRecord struct {
	Number uint64
	Rows   []journalRow `ssz-max:"4294967296"`
}

type journalRow struct {
	IsDeleted bool
	Key       []byte `ssz-max:"1024"`
	Value     []byte `ssz-max:"1073741824"`
}

// journalLayers has the committed rows that the database may lack. Each list is sorted by key, and immutable.
type journalLayers struct{ recent, flushing []chain.Row }

// journalReader is the chain.Table that the journal's rows and the database form together.
type journalReader struct {
	base   *table
	layers *atomic.Pointer[journalLayers]
}

func (r journalReader) getOverlay() *chain.Overlay {
	layers := r.layers.Load()
	return chain.NewOverlay(chain.NewOverlay(r.base, layers.flushing), layers.recent)
}

func (r journalReader) Get(key []byte) []byte { return r.getOverlay().Get(key) }

func (r journalReader) FindNext(key []byte, direction chain.Direction) chain.Row {
	return r.getOverlay().FindNext(key, direction)
}

func (r journalReader) NewTableReader(fail func(error)) chain.Table {
	return journalReader{r.base.newReader(fail), r.layers}
}

// journal is the table's write-ahead log. A commit costs one fsync of it and one of the watermark, where a transaction of the database
// costs a third and rewrites a path of pages. A flush moves the rows of many commits into the database, off the path of votes.
type journal struct {
	journalReader
	log *recordlog.Log
	// watermark repeats commitCount apart from the log and the database, where a lost commit would look like a torn write (NODE-STORE-3).
	watermark *pagefile.Watermark
	// flushSignal is notified when a flush is due.
	flushSignal limits.Signal

	// flushMutex serializes flushes, and is taken before commitMutex.
	flushMutex sync.Mutex
	// commitMutex guards commitCount, and the writes of log, watermark and layers.
	commitMutex sync.Mutex
	commitCount uint64
}

// openJournal opens the table of a directory, and restores the commits that its database lacks.
func openJournal(directory string, isRequired bool, fail func(error)) (*journal, error) {
	base, err := openTable(directory, isRequired, fail)
	if err != nil {
		return nil, err
	}
	j := &journal{journalReader: journalReader{base, new(atomic.Pointer[journalLayers])}, flushSignal: limits.NewSignal(), commitCount: base.commitCount}
	j.layers.Store(new(journalLayers))
	j.watermark, err = pagefile.OpenWatermark(filepath.Join(directory, watermarkName))
	if err != nil {
		return nil, errors.Join(err, base.database.Close())
	}
	j.log, err = recordlog.Open(filepath.Join(directory, "journal"), journalVolumeBytes, 0)
	if err != nil {
		return nil, errors.Join(err, base.database.Close(), j.watermark.Close())
	}
	err = j.log.Scan(0, math.MaxUint64, j.restoreCommit)
	if expected := j.watermark.GetValue(); err == nil && j.commitCount < expected {
		err = fmt.Errorf("the table and the journal in %s have commit_count=%d, expected at least %d: %w", directory, j.commitCount, expected, pagefile.ErrDamaged)
	}
	if err == nil {
		err = j.watermark.WriteValue(j.commitCount) // The recovered commits will be reported.
	}
	if err != nil {
		return nil, errors.Join(err, j.closeJournal())
	}
	return j, nil
}

func (j *journal) restoreCommit(_ recordlog.Position, reader *io.SectionReader) error {
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	record, err := types.Decode[journalRecord](encoded)
	if err != nil {
		return fmt.Errorf("the journal: %w: %w", err, pagefile.ErrDamaged)
	}
	if record.Number > j.commitCount+1 {
		return fmt.Errorf("the journal continues with commit %d, expected %d: %w", record.Number, j.commitCount+1, pagefile.ErrDamaged)
	}
	if record.Number > j.commitCount {
		j.applyRecord(record)
	}
	return nil
}

// applyRecord merges the next commit's rows into the recent ones.
func (j *journal) applyRecord(record *journalRecord) {
	layers := j.layers.Load()
	earlier, merged := layers.recent, make([]chain.Row, 0, len(layers.recent)+len(record.Rows))
	for _, row := range record.Rows {
		index, isReplaced := slices.BinarySearchFunc(earlier, row.Key, func(other chain.Row, key []byte) int { return bytes.Compare(other.Key, key) })
		added := chain.Row{Key: row.Key}
		if !row.IsDeleted {
			added.Value = append([]byte{}, row.Value...) // Not nil, also if it is empty.
		}
		merged = append(append(merged, earlier[:index]...), added)
		if isReplaced {
			index++
		}
		earlier = earlier[index:]
	}
	j.layers.Store(&journalLayers{append(merged, earlier...), layers.flushing})
	j.commitCount = record.Number
}

// commitRows returns once rows, whose keys are distinct, are durable and visible.
func (j *journal) commitRows(rows []chain.Row) {
	if len(j.layers.Load().recent) >= maxJournalRowCount {
		j.flushRows()
	}
	record := &journalRecord{Rows: make([]journalRow, len(rows))}
	for index, row := range rows {
		record.Rows[index] = journalRow{row.Value == nil, row.Key, row.Value}
	}
	slices.SortFunc(record.Rows, func(left, right journalRow) int { return bytes.Compare(left.Key, right.Key) })
	j.commitMutex.Lock()
	defer j.commitMutex.Unlock()
	record.Number = j.commitCount + 1
	_, appendErr := j.log.Append(types.Encode(record))
	_, syncErr := j.log.Sync()
	j.failOnError(cmp.Or(appendErr, syncErr))
	// The watermark must never be ahead of the log, so the two fsyncs cannot overlap.
	j.failOnError(j.watermark.WriteValue(record.Number))
	j.applyRecord(record)
	if len(j.layers.Load().recent) >= flushRowCount {
		j.flushSignal.Notify()
	}
}

// flushRows writes the committed rows to the database, and deletes them from the journal. Commits and reads go on meanwhile.
func (j *journal) flushRows() {
	j.flushMutex.Lock()
	defer j.flushMutex.Unlock()
	rows, commitCount, volumes := j.startFlush()
	if len(volumes) > 0 {
		j.base.writeRows(rows, commitCount)
	}
	j.commitMutex.Lock()
	j.layers.Store(&journalLayers{recent: j.layers.Load().recent})
	j.commitMutex.Unlock()
	for _, volume := range volumes {
		j.failOnError(j.log.DeleteVolume(volume))
	}
}

// startFlush returns the rows of the commits up to commitCount, and the volumes that have no later one.
func (j *journal) startFlush() (rows []chain.Row, commitCount uint64, volumes []uint32) {
	j.commitMutex.Lock()
	defer j.commitMutex.Unlock()
	j.failOnError(j.log.Rotate())
	rows, volumes = j.layers.Load().recent, j.log.ListVolumes()
	j.layers.Store(&journalLayers{flushing: rows})
	return rows, j.commitCount, volumes[:len(volumes)-1]
}

func (j *journal) failOnError(err error) {
	if err != nil {
		j.base.fail(err)
	}
}

func (j *journal) getUsage() limits.Usage {
	layers := j.layers.Load()
	return limits.CountUsage("table_journal", len(layers.recent)+len(layers.flushing), 2*maxJournalRowCount, journalRowBytes)
}

func (j *journal) closeJournal() error {
	return errors.Join(j.base.database.Close(), j.watermark.Close(), j.log.Close())
}
