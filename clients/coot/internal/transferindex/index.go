// Package transferindex finds the blocks that have a sender's nonce. It is a log-structured merge tree over
// the block log, on all branches: a reorg changes nothing here, and whatever a crash loses is indexed again.
package transferindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// The runs in memory are written to one file at the latest when they reach either limit.
	flushRunCount = 64
	flushBytes    = 1 << 20
	// mergeRunCount files of similar size are merged into one.
	mergeRunCount = 4
	// runFormat names a file by the log positions that it covers.
	runFormat = "%016x-%016x.run"
	// trailerBytes at the start of a file's last page hold its entry count.
	trailerBytes = 8
)

// Log is the block log as the index needs it.
type Log interface {
	// Sync makes all indexed blocks durable.
	Sync() error
	// GetLiveness returns a function that reports whether the block at a location still exists.
	GetLiveness() func(location uint64) bool
}

// Index is safe for concurrent use, except that one goroutine adds and one compacts.
type Index struct {
	directory string
	log       Log
	// flushMutex serializes flushes.
	flushMutex sync.Mutex

	mutex         sync.RWMutex
	files, recent []*sortedRun
	recentBytes   int
}

// Open opens or creates an index. Files that are damaged or reach past logEnd are deleted, with their successors.
func Open(directory string, log Log, logEnd uint64) (*Index, error) {
	names, err := pagefile.OpenDirectory(directory)
	if err != nil {
		return nil, err
	}
	index := &Index{directory: directory, log: log}
	// Of the files with one start, a merge's output sorts last and covers its leftover inputs.
	for position, name := range names {
		isReplaced := position+1 < len(names) && len(name) > 16 && name[:16] == names[position+1][:min(16, len(names[position+1]))]
		current := &sortedRun{}
		_, err := fmt.Sscanf(name, runFormat, &current.start, &current.end)
		if err == nil && !isReplaced && current.start == index.GetEnd() && current.end <= logEnd && index.openRun(current) == nil {
			index.files = append(index.files, current)
		} else if err := os.Remove(filepath.Join(directory, name)); err != nil {
			return nil, err
		}
	}
	return index, nil
}

func (x *Index) getPath(current *sortedRun) string {
	return filepath.Join(x.directory, fmt.Sprintf(runFormat, current.start, current.end))
}

func (x *Index) openRun(current *sortedRun) (err error) {
	current.file, err = os.Open(x.getPath(current))
	if err != nil {
		return err
	}
	var trailer [trailerBytes]byte
	info, err := current.file.Stat()
	if err == nil {
		_, err = pagefile.NewReader(current.file).ReadAt(trailer[:], max(0, info.Size()/pagefile.PageBytes-1)*pagefile.PayloadBytes)
	}
	entryCount := binary.LittleEndian.Uint64(trailer[:])
	if err == nil && (entryCount > uint64(info.Size()) || (pagefile.CountPages(int64(entryCount)*entryBytes)+1)*pagefile.PageBytes != info.Size()) {
		err = fmt.Errorf("%s has %d bytes for %d entries: %w", current.file.Name(), info.Size(), entryCount, pagefile.ErrDamaged)
	}
	if err != nil {
		return errors.Join(err, current.file.Close())
	}
	current.entryCount = int(entryCount)
	return nil
}

// GetEnd returns the log position from which blocks must be added after Open.
func (x *Index) GetEnd() uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if len(x.files) == 0 {
		return 0
	}
	return x.files[len(x.files)-1].end
}

// GetUsage reports the runs in memory.
func (x *Index) GetUsage(maxTransfersPerBlock uint64) limits.Usage {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return limits.Usage{Name: "transfer_index", Bytes: x.recentBytes, LimitBytes: 2*flushBytes + entryBytes*int(maxTransfersPerBlock)}
}

// SortPositions returns a block's position table: the transfers' positions, ordered by sender and then by position.
func SortPositions(transfers []types.SignedTransfer) []uint32 {
	keys := make([]uint64, len(transfers))
	for position := range transfers {
		keys[position] = transfers[position].Transfer.GetSender()<<32 | uint64(position)
	}
	slices.Sort(keys)
	positions := make([]uint32, len(keys))
	for index, key := range keys {
		positions[index] = uint32(key)
	}
	return positions
}

// AddBlock indexes a valid block that occupies the log positions [location, end). It reports whether CompactRuns has work.
// If compaction has fallen behind, it writes the runs in memory itself.
func (x *Index) AddBlock(location, end uint64, transfers []types.SignedTransfer, positions []uint32) (needsCompaction bool, err error) {
	var encoded []byte
	for start := 0; start < len(positions); {
		first := &transfers[positions[start]].Transfer
		next := start + 1
		for next < len(positions) && transfers[positions[next]].Transfer.GetSender() == first.GetSender() {
			next++
		}
		entry := Entry{uint32(first.GetSender()), uint32(next - start), first.Nonce, location, uint32(start)}
		encoded, start = entry.appendTo(encoded), next
	}
	x.mutex.Lock()
	x.recent = append(x.recent, &sortedRun{start: location, end: end, entryCount: len(encoded) / entryBytes, memory: bytes.NewReader(slices.Clone(encoded))})
	x.recentBytes += len(encoded)
	fullness := x.getFullness()
	x.mutex.Unlock()
	if fullness >= 2 {
		err = x.flushRun()
	}
	return fullness >= 1, err
}

func (x *Index) getFullness() int { return max(len(x.recent)/flushRunCount, x.recentBytes/flushBytes) }

// writeRun merges inputs into a file that covers the log from start on.
func (x *Index) writeRun(start uint64, inputs []*sortedRun) (*sortedRun, error) {
	output, isLive := &sortedRun{start: start, end: inputs[len(inputs)-1].end}, x.log.GetLiveness()
	err := pagefile.Create(x.getPath(output), func(writer io.Writer) error {
		var entryCount int64
		var buffer []byte
		for next := mergeRuns(inputs); ; {
			entry, err := next()
			if errors.Is(err, io.EOF) {
				break
			}
			if err == nil && isLive(entry.Location) {
				entryCount++
				buffer = entry.appendTo(buffer[:0])
				_, err = writer.Write(buffer)
			}
			if err != nil {
				return err
			}
		}
		padding := make([]byte, pagefile.CountPages(entryCount*entryBytes)*pagefile.PayloadBytes-entryCount*entryBytes)
		_, err := writer.Write(binary.LittleEndian.AppendUint64(padding, uint64(entryCount)))
		return err
	})
	if err != nil {
		return nil, err
	}
	return output, x.openRun(output)
}

func (x *Index) flushRun() error {
	x.flushMutex.Lock()
	defer x.flushMutex.Unlock()
	x.mutex.RLock()
	inputs, inputBytes := x.recent, x.recentBytes
	x.mutex.RUnlock()
	if len(inputs) == 0 {
		return nil
	}
	if err := x.log.Sync(); err != nil {
		return err
	}
	output, err := x.writeRun(x.GetEnd(), inputs)
	if err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.files, x.recent, x.recentBytes = append(x.files, output), slices.Clone(x.recent[len(inputs):]), x.recentBytes-inputBytes
	return nil
}

// findMergeInputs returns the longest tail of the files whose first is no larger than a third of the rest together.
func (x *Index) findMergeInputs() (first int, inputs []*sortedRun) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	laterCount := 0
	for index := len(x.files) - 1; index >= 0; index-- {
		if len(x.files)-index >= mergeRunCount && x.files[index].entryCount*(mergeRunCount-1) <= laterCount {
			first, inputs = index, x.files[index:]
		}
		laterCount += x.files[index].entryCount
	}
	return first, slices.Clone(inputs)
}

// CompactRuns writes the runs in memory and merges files, so that their number is logarithmic in the history.
func (x *Index) CompactRuns() error {
	if err := x.flushRun(); err != nil {
		return err
	}
	first, inputs := x.findMergeInputs()
	if inputs == nil {
		return nil
	}
	output, err := x.writeRun(inputs[0].start, inputs)
	if err != nil {
		return err
	}
	x.mutex.Lock()
	x.files = slices.Replace(x.files, first, first+len(inputs), output)
	x.mutex.Unlock()
	for _, input := range inputs {
		err = errors.Join(err, input.file.Close(), os.Remove(input.file.Name()))
	}
	return err
}

// Close closes the files.
func (x *Index) Close() (err error) {
	for _, current := range x.files {
		err = errors.Join(err, current.file.Close())
	}
	return err
}
