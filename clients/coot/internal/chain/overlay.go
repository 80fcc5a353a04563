package chain

import (
	"bytes"
	"slices"
)

// Row is a key with its value. A nil Value deletes the key.
type Row struct{ Key, Value []byte }

// Overlay is a Table with changes in memory on top of another. It is not safe for concurrent writes.
type Overlay struct {
	// base may be nil.
	base Table
	// rows is sorted by key.
	rows []Row
}

// NewOverlay retains rows, which must be sorted by key and distinct.
func NewOverlay(base Table, rows []Row) *Overlay { return &Overlay{base, rows} }

func (o *Overlay) searchKey(key []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(o.rows, key, func(row Row, key []byte) int { return bytes.Compare(row.Key, key) })
}

// Clone returns an overlay that later writes to o do not change.
func (o *Overlay) Clone() Overlay { return Overlay{o.base, slices.Clone(o.rows)} }

// Put retains key and value.
func (o *Overlay) Put(key, value []byte) {
	index, isFound := o.searchKey(key)
	if !isFound {
		o.rows = slices.Insert(o.rows, index, Row{Key: key})
	}
	o.rows[index].Value = value
}

// Delete hides a key.
func (o *Overlay) Delete(key []byte) { o.Put(key, nil) }

// Get implements Table.
func (o *Overlay) Get(key []byte) []byte {
	if index, isFound := o.searchKey(key); isFound {
		return o.rows[index].Value
	}
	if o.base == nil {
		return nil
	}
	return o.base.Get(key)
}

// FindNext implements Table.
func (o *Overlay) FindNext(key []byte, direction Direction) Row {
	for {
		var next Row
		if o.base != nil {
			next = o.base.FindNext(key, direction)
		}
		index, isFound := o.searchKey(key)
		if isFound || direction == Descending {
			index += int(direction)
		}
		isDeleted := false
		for ; index >= 0 && index < len(o.rows); index += int(direction) {
			row := o.rows[index]
			if next.Key != nil && bytes.Compare(row.Key, next.Key) == int(direction) {
				break
			}
			if row.Value != nil {
				return row
			}
			isDeleted = bytes.Equal(row.Key, next.Key)
		}
		if !isDeleted {
			return next
		}
		key = next.Key
	}
}

// findNearest is FindNext that includes key.
func (o *Overlay) findNearest(key []byte, direction Direction) Row {
	if value := o.Get(key); value != nil {
		return Row{key, value}
	}
	return o.FindNext(key, direction)
}
