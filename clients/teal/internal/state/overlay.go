package state

import (
	"bytes"
	"slices"
)

// NewOverlay returns a copy of s that stores only the records in which the two come to differ. s must
// not be an overlay. A change of s invalidates what was read from the overlay, and the two must not
// be used concurrently. s refers to the overlay until Release.
func (s *State) NewOverlay() *State {
	return s.deriveState((*table).newOverlay)
}

// NewOverlayWithTrees is NewOverlay for a copy that will compute roots. It also copies the upper
// levels of the Merkle trees.
func (s *State) NewOverlayWithTrees() *State {
	overlay := s.NewOverlay()
	for _, records := range overlay.getTables() {
		records.copyBaseTree()
	}
	return overlay
}

// CloneOverlay returns an overlay without trees that has the base and the contents of the overlay s.
func (s *State) CloneOverlay() *State {
	return s.deriveState((*table).cloneOverlay)
}

// Release detaches an overlay from its base. The overlay must not be used afterwards.
func (s *State) Release() {
	for _, records := range s.getTables() {
		records.detachOverlay()
	}
}

// Compact frees the records of an overlay that equal those of its base.
func (s *State) Compact() {
	for _, records := range s.getTables() {
		records.compactOverlay()
	}
}

// ResetTo makes an overlay without trees equal to its base again.
func (s *State) ResetTo(base *State) {
	s.Core, s.registryCache, s.windowIndices = base.Core, base.registryCache, nil
	for _, overlay := range s.getTables() {
		overlay.count, overlay.tree = overlay.base.count, nil
		overlay.overrides.deleteAll()
		overlay.ledgerOverrides.deleteAll()
	}
}

// Swap exchanges the contents of s and an overlay from NewOverlayWithTrees. It copies the records
// that differ and does not hash them.
func (s *State) Swap(overlay *State) {
	s.Core, overlay.Core = overlay.Core, s.Core
	s.registryCache, overlay.registryCache = overlay.registryCache, s.registryCache
	s.windowIndices, overlay.windowIndices = overlay.windowIndices, s.windowIndices
	for _, records := range overlay.getTables() {
		records.swapWithBase()
	}
}

func (t *table) newOverlay() *table {
	overlay := &table{ListFormat: t.ListFormat, hasLedgerFields: t.hasLedgerFields, minBaseHeight: t.minBaseHeight, count: t.count, base: t}
	t.overlays = append(t.overlays, overlay)
	return overlay
}

func (t *table) cloneOverlay() *table {
	clone := t.base.newOverlay()
	clone.count = t.count
	clone.overrides, clone.ledgerOverrides = t.overrides.cloneRecords(), t.ledgerOverrides.cloneRecords()
	return clone
}

func (t *table) copyBaseTree() {
	t.base.computeRoot()
	t.tree = t.base.tree.Clone(overlayBaseHeight)
}

func (t *table) detachOverlay() {
	t.base.overlays = slices.DeleteFunc(t.base.overlays, func(other *table) bool { return other == t })
}

// overrideRecord makes a record of an overlay independent of its base and returns it, or nil if the
// overlay has none at index. Every record that the base lacks has such an override.
func (t *table) overrideRecord(index uint64) []byte {
	record := t.overrides.findRecord(index)
	switch {
	case index >= t.count:
		return nil
	case record != nil:
		return record
	case index >= t.base.count:
		return t.overrides.addRecord(index, t.count, make([]byte, t.RecordSize))
	}
	return t.overrides.addRecord(index, t.count, t.getRecord(index, nil))
}

// overrideLedgerFields is overrideRecord for only the ledger fields of an account.
func (t *table) overrideLedgerFields(index uint64) []byte {
	if index >= t.count {
		return nil
	}
	if record := t.overrides.findRecord(index); record != nil {
		return getLedgerFields(record)
	}
	if fields := t.ledgerOverrides.findRecord(index); fields != nil {
		return fields
	}
	return t.ledgerOverrides.addRecord(index, t.count, getLedgerFields(t.base.getStored(index)))
}

func (t *table) compactOverlay() {
	t.ledgerOverrides.retainRecords(func(index uint64, fields []byte) bool {
		return index < t.count && t.overrides.findRecord(index) == nil && !bytes.Equal(fields, getLedgerFields(t.base.getStored(index)))
	})
	t.overrides.retainRecords(func(index uint64, record []byte) bool {
		return index < t.count && (index >= t.base.count || !bytes.Equal(record, t.base.getStored(index)))
	})
}

func (t *table) swapWithBase() {
	base, baseCount, overlayCount := t.base, t.base.count, t.count
	for _, version := range []*table{t, base} {
		version.resizeRecords(max(baseCount, overlayCount))
		version.computeRoot()
	}
	t.compactOverlay()
	t.overrides.swapRecords(base.editRecord)
	t.ledgerOverrides.swapRecords(base.editLedgerFields)
	base.tree.SwapUpperLevels(t.tree)
	t.resizeRecords(baseCount)
	base.resizeRecords(overlayCount)
}
