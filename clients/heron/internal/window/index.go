package window

import (
	"hash/maphash"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// cellCount keeps the table at most half full.
	cellCount  = 2 * types.WindowLength
	pageLength = 128
	pageCount  = cellCount / pageLength
	// A cell is 0 if it is empty. Otherwise it has the upper bits of the hash, and ringIndex + 1 below them.
	ringIndexBits = 13
	ringIndexMask = 1<<ringIndexBits - 1
)

// seed is secret, since a member that could choose colliding references would make each lookup a scan.
var seed = maphash.MakeSeed()

// hashReference returns a cell without its ring index.
func hashReference(reference types.Reference) uint32 {
	return uint32(maphash.Comparable(seed, reference)) &^ ringIndexMask
}

// getHome returns the first cell that is probed for a hash. A cell includes its own, so a removal reads no entry.
func getHome(cell uint32) int { return int(cell>>ringIndexBits) % cellCount }

// index maps references to ring indices by linear probing, in copy-on-write pages.
type index struct {
	pages [pageCount]*[pageLength]uint32
	// ownedPages has a bit for each page that belongs to this version alone.
	ownedPages uint64
}

func newIndex() (empty index) {
	page := new([pageLength]uint32)
	for pageIndex := range empty.pages {
		empty.pages[pageIndex] = page
	}
	return empty
}

func (x *index) freezePages() { x.ownedPages = 0 }

func (x *index) getCell(cellIndex int) uint32 {
	return x.pages[cellIndex/pageLength][cellIndex%pageLength]
}

func (x *index) setCell(cellIndex int, cell uint32) {
	pageIndex := cellIndex / pageLength
	if x.ownedPages&(1<<pageIndex) == 0 {
		x.pages[pageIndex] = new(*x.pages[pageIndex])
		x.ownedPages |= 1 << pageIndex
	}
	x.pages[pageIndex][cellIndex%pageLength] = cell
}

func getNext(cellIndex int) int { return (cellIndex + 1) & (cellCount - 1) }

// hasMatch reports whether isMatch is true for one of the ring indices that were inserted with hash.
func (x *index) hasMatch(hash uint32, isMatch func(ringIndex int) bool) bool {
	for cellIndex := getHome(hash); x.getCell(cellIndex) != 0; cellIndex = getNext(cellIndex) {
		if cell := x.getCell(cellIndex); cell&^ringIndexMask == hash && isMatch(int(cell&ringIndexMask)-1) {
			return true
		}
	}
	return false
}

// findCell returns the index of the first cell with value from the home of hash on.
func (x *index) findCell(hash, value uint32) int {
	cellIndex := getHome(hash)
	for x.getCell(cellIndex) != value {
		cellIndex = getNext(cellIndex)
	}
	return cellIndex
}

func (x *index) insertCell(hash uint32, ringIndex int) {
	x.setCell(x.findCell(hash, 0), hash|uint32(ringIndex+1))
}

// removeCell reverses insert. It moves later cells back instead of leaving a tombstone, of which a ring would make one for each transfer.
func (x *index) removeCell(hash uint32, ringIndex int) {
	hole := x.findCell(hash, hash|uint32(ringIndex+1))
	for cellIndex := getNext(hole); x.getCell(cellIndex) != 0; cellIndex = getNext(cellIndex) {
		cell := x.getCell(cellIndex)
		if (cellIndex-getHome(cell))&(cellCount-1) >= (cellIndex-hole)&(cellCount-1) {
			x.setCell(hole, cell)
			hole = cellIndex
		}
	}
	x.setCell(hole, 0)
}
