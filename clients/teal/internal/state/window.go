package state

import (
	"hash/maphash"
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// With twice as many buckets as entries, most lookups of a new reference read no entry.
const (
	windowBuckets    = 2 * types.WindowEntries
	windowIndexBytes = 2 * (windowBuckets + types.WindowEntries)
)

// windowIndex is a chained hash table of one window's nonzero references. A link is an entry's offset in the window
// plus 1, or 0 at the end of a chain. Members choose their references, so the seed is secret (STF-LEDGER-2).
type windowIndex struct {
	seed  maphash.Seed
	heads [windowBuckets]uint16
	next  [types.WindowEntries]uint16
}

func (w *windowIndex) getHead(reference types.Reference) *uint16 {
	return &w.heads[maphash.Comparable(w.seed, reference)%windowBuckets]
}

func (w *windowIndex) insertEntry(reference types.Reference, offset uint64) {
	if reference != (types.Reference{}) {
		head := w.getHead(reference)
		w.next[offset], *head = *head, uint16(offset+1)
	}
}

func (w *windowIndex) removeEntry(reference types.Reference, offset uint64) {
	if reference == (types.Reference{}) {
		return
	}
	link := w.getHead(reference)
	for *link != uint16(offset+1) {
		link = &w.next[*link-1]
	}
	*link = w.next[offset]
}

func (s *State) getReferenceEntry(index uint64) *types.ReferenceEntry {
	return (*types.ReferenceEntry)(s.references.getRecord(index, nil))
}

// setReferenceEntry is the only writer of single entries, so that the indices follow imports and reverts alike.
func (s *State) setReferenceEntry(index uint64, entry *types.ReferenceEntry) {
	stored := (*types.ReferenceEntry)(s.references.editRecord(index))
	if member := index / types.WindowEntries; member < uint64(len(s.windowIndices)) && s.windowIndices[member] != nil {
		s.windowIndices[member].removeEntry(stored.GetReference(), index%types.WindowEntries)
		s.windowIndices[member].insertEntry(entry.GetReference(), index%types.WindowEntries)
	}
	*stored = *entry
}

// resizeWindows gives the state one window for each of its ledgers. New windows are empty.
func (s *State) resizeWindows() {
	count := len(s.Core.Ledgers)
	s.references.resizeRecords(uint64(count) * types.WindowEntries)
	s.windowIndices = slices.Delete(s.windowIndices, min(count, len(s.windowIndices)), len(s.windowIndices))
}

func (s *State) ensureWindowIndex(member uint64) *windowIndex {
	for member >= uint64(len(s.windowIndices)) {
		s.windowIndices = append(s.windowIndices, nil)
	}
	if s.windowIndices[member] == nil {
		index := &windowIndex{seed: maphash.MakeSeed()}
		for offset := range uint64(types.WindowEntries) {
			index.insertEntry(s.getReferenceEntry(member*types.WindowEntries+offset).GetReference(), offset)
		}
		s.windowIndices[member] = index
	}
	return s.windowIndices[member]
}

func (s *State) hasReference(member uint64, reference types.Reference) bool {
	index := s.ensureWindowIndex(member)
	for link := *index.getHead(reference); link != 0; link = index.next[link-1] {
		if s.getReferenceEntry(member*types.WindowEntries+uint64(link-1)).GetReference() == reference {
			return true
		}
	}
	return false
}

// adoptLedgers gives an extended state the ledger shape (STF-EXTEND-2).
func (s *State) adoptLedgers(segmentIntervalMs uint64) {
	s.Core.HasLedgers, s.Core.SegmentIntervalMs = true, segmentIntervalMs
	s.Core.Ledgers = make([]types.Ledger, len(s.Core.Members))
	s.resizeWindows()
}

// checkReference returns the result with which a member's transfer is ignored, if it is (STF-LEDGER-2).
func (s *State) checkReference(member uint64, reference types.Reference, parties *types.Parties) (result uint8, isIgnored bool) {
	switch {
	case !bool(s.Core.HasLedgers) || reference == types.Reference{}:
		return 0, false
	case s.hasReference(member, reference):
		return types.ResultDuplicate, true
	}
	return types.ResultUnchecked, parties.CheckedHeight < s.Core.Ledgers[member].GetRequiredHeight(parties.Writer)
}

// recordReference replaces the oldest entry of a member's window (STF-LEDGER-2).
func (t *transition) recordReference(member uint64, reference types.Reference, writer uint64) {
	ledger := &t.Core.Ledgers[member]
	index := member*types.WindowEntries + ledger.ReferenceCount%types.WindowEntries
	evicted := t.getReferenceEntry(index)
	// Once a block has replaced the whole window, it evicts only its own entries, which a revert does not need.
	if t.recordedCounts[member] < types.WindowEntries {
		t.recordedCounts[member]++
		t.undo.appendEviction(index, evicted)
	}
	if evicted.GetWriter() != ledger.EvictedWriter {
		ledger.OtherHeight = ledger.EvictedHeight
	}
	ledger.EvictedWriter, ledger.EvictedHeight = evicted.GetWriter(), evicted.GetHeight()
	ledger.ReferenceCount++
	entry := types.NewReferenceEntry(reference, uint32(writer), uint32(min(t.Core.Height, math.MaxUint32)))
	t.setReferenceEntry(index, &entry)
}

// ledgerRootCache has the ledgers that were hashed last, and their roots. Most segments change few of them.
type ledgerRootCache struct {
	ledgers []types.Ledger
	roots   []types.Root
}

func (c *ledgerRootCache) computeListRoot(ledgers []types.Ledger) types.Root {
	for index := range ledgers {
		if index == len(c.ledgers) {
			c.ledgers, c.roots = append(c.ledgers, ledgers[index]), append(c.roots, ssz.ComputeRoot(&ledgers[index]))
		} else if !c.ledgers[index].IsEqual(&ledgers[index]) {
			c.ledgers[index], c.roots[index] = ledgers[index], ssz.ComputeRoot(&ledgers[index])
		}
	}
	root := merkle.ComputeRoot(slices.Clone(c.roots[:len(ledgers)]), merkle.GetDepth(types.MaxMembers))
	return merkle.MixLength(root, len(ledgers))
}
