package transferindex

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"os"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
)

const entryBytes = 28

// Entry says that one block has Count consecutive transfers of one sender.
type Entry struct {
	Sender, Count uint32
	FirstNonce    uint64
	// Location is the block's position in the block log.
	Location uint64
	// TableIndex is where the sender's transfers start in the block's position table.
	TableIndex uint32
}

// HasNonce reports whether the entry covers a nonce that is at least FirstNonce.
func (e *Entry) HasNonce(nonce uint64) bool { return nonce-e.FirstNonce < uint64(e.Count) }

func (e *Entry) compareKey(sender uint32, nonce uint64) int {
	return cmp.Or(cmp.Compare(e.Sender, sender), cmp.Compare(e.FirstNonce, nonce))
}

func (e *Entry) appendTo(output []byte) []byte {
	output = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(output, e.Sender), e.Count)
	output = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(output, e.FirstNonce), e.Location)
	return binary.LittleEndian.AppendUint32(output, e.TableIndex)
}

func decodeEntry(input []byte) Entry {
	order := binary.LittleEndian
	return Entry{order.Uint32(input), order.Uint32(input[4:]), order.Uint64(input[8:]), order.Uint64(input[16:]), order.Uint32(input[24:])}
}

// sortedRun is an immutable list of entries sorted by sender and nonce. It covers the blocks at positions in [start, end).
type sortedRun struct {
	start, end uint64
	entryCount int
	// A run is either in memory or in a file.
	memory io.ReaderAt
	file   *os.File
}

func (r *sortedRun) newReader() io.ReaderAt {
	if r.file != nil {
		return pagefile.NewReader(r.file)
	}
	return r.memory
}

// cursor iterates over sorted entries. It returns io.EOF at their end.
type cursor func() (Entry, error)

func (r *sortedRun) newCursor() cursor {
	length := r.entryCount * entryBytes
	reader := bufio.NewReaderSize(io.NewSectionReader(r.newReader(), 0, int64(length)), min(length, 16<<10))
	buffer := make([]byte, entryBytes)
	return func() (Entry, error) {
		_, err := io.ReadFull(reader, buffer)
		return decodeEntry(buffer), err
	}
}

// mergeRuns returns a cursor over the entries of one or more runs, through a binary tree of two-way merges.
func mergeRuns(runs []*sortedRun) cursor {
	if len(runs) == 1 {
		return runs[0].newCursor()
	}
	cursors := [2]cursor{mergeRuns(runs[:len(runs)/2]), mergeRuns(runs[len(runs)/2:])}
	var heads [2]Entry
	var errs [2]error
	for side := range cursors {
		heads[side], errs[side] = cursors[side]()
	}
	return func() (Entry, error) {
		side := 0
		switch {
		case errs[0] == nil && errs[1] == nil:
			if heads[1].compareKey(heads[0].Sender, heads[0].FirstNonce) < 0 {
				side = 1
			}
		case errors.Is(errs[0], io.EOF), errs[0] == nil && !errors.Is(errs[1], io.EOF):
			side = 1
		}
		entry, err := heads[side], errs[side]
		if err == nil {
			heads[side], errs[side] = cursors[side]()
		}
		return entry, err
	}
}
