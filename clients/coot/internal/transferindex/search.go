package transferindex

import (
	"cmp"
	"io"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Match locates the transfer with the sender and nonce of ids[IDIndex].
type Match struct {
	IDIndex int
	// Location is the block's position in the block log, and TableIndex an index of its position table.
	Location   uint64
	TableIndex uint32
}

type query struct {
	sender  uint32
	nonce   uint64
	idIndex int
}

// FindTransfers returns a match for each of ids whose sender and nonce are in a block that isCanonical accepts.
// It makes one ascending pass over each run, newest run first.
func (x *Index) FindTransfers(ids []types.TransferID, isCanonical func(location uint64) bool) ([]Match, error) {
	queries, matches := make([]query, 0, len(ids)), make([]Match, 0, len(ids))
	for index, id := range ids {
		if id.Sender < types.MaxAccounts {
			queries = append(queries, query{uint32(id.Sender), id.Nonce, index})
		}
	}
	slices.SortFunc(queries, func(left, right query) int {
		return cmp.Or(cmp.Compare(left.sender, right.sender), cmp.Compare(left.nonce, right.nonce))
	})
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, current := range slices.Backward(slices.Concat(x.files, x.recent)) {
		if len(queries) == 0 {
			break
		}
		search := runSearch{sortedRun: current, reader: current.newReader()}
		queries = slices.DeleteFunc(queries, func(sought query) bool {
			entry, isFound := search.findEntry(sought, isCanonical)
			if isFound {
				matches = append(matches, Match{sought.idIndex, entry.Location, entry.TableIndex + uint32(sought.nonce-entry.FirstNonce)})
			}
			return isFound
		})
		if search.err != nil {
			return nil, search.err
		}
	}
	return matches, nil
}

// runSearch answers queries in ascending order from one run.
type runSearch struct {
	*sortedRun
	reader io.ReaderAt
	buffer [entryBytes]byte
	// err is the first read error. The results are meaningless if it is set.
	err error
	// boundary is the index of the first entry after the last query. next is that entry, and previous the one before it.
	boundary       int
	previous, next Entry
}

func (s *runSearch) readEntry(index int) Entry {
	if s.err == nil {
		_, s.err = s.reader.ReadAt(s.buffer[:], int64(index)*entryBytes)
	}
	return decodeEntry(s.buffer[:])
}

// advanceBoundary uses exponential search after the first query, so that nearby queries read the same page.
func (s *runSearch) advanceBoundary(sought query) {
	if s.boundary == s.entryCount || s.next.compareKey(sought.sender, sought.nonce) > 0 {
		return
	}
	isAfter := func(index int) bool {
		if index >= s.entryCount {
			return true
		}
		entry := s.readEntry(index)
		if entry.compareKey(sought.sender, sought.nonce) > 0 {
			s.next = entry
			return true
		}
		s.previous = entry
		return false
	}
	step := 1
	if s.boundary == 0 {
		step += s.entryCount
	}
	for ; !isAfter(s.boundary + step - 1); step *= 2 {
		s.boundary += step
	}
	s.boundary += sort.Search(step-1, func(offset int) bool { return isAfter(s.boundary + offset) })
}

// findEntry returns the canonical entry that has the nonce. It examines the sender's entries that start at or before it, latest first.
func (s *runSearch) findEntry(sought query, isCanonical func(location uint64) bool) (Entry, bool) {
	s.advanceBoundary(sought)
	for index, entry := s.boundary-1, s.previous; index >= 0; index-- {
		if index < s.boundary-1 {
			entry = s.readEntry(index)
		}
		if s.err != nil || entry.Sender != sought.sender {
			break
		}
		// A run in memory has one block, and so one entry for the sender.
		if s.file == nil && !entry.HasNonce(sought.nonce) {
			break
		}
		// Canonical entries do not overlap, so no earlier one has the nonce.
		if isCanonical(entry.Location) {
			return entry, entry.HasNonce(sought.nonce)
		}
	}
	return Entry{}, false
}
