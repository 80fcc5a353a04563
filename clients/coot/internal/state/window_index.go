package state

import (
	"hash/maphash"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// A link has an index of the window in its low bits, and above them a fingerprint of that entry's reference.
	linkIndexMask  = types.WindowEntries - 1
	linkPageLength = 128
	// A windowIndex has a link for each hash bucket, and then one for each entry.
	windowLinkCount = 2 * types.WindowEntries
)

// referenceSeed is secret, so that nobody can choose references that share a bucket.
var referenceSeed = maphash.MakeSeed()

// windowIndex finds references in one member's window. Each bucket links to its newest entry, and each entry to the bucket's
// previous one. An eviction changes no link: a search ends at the first link that does not lead to an older entry.
// The index is part of the immutable state and its pages are copied on write, so it needs no update after a reorg.
type windowIndex struct {
	pages [windowLinkCount / linkPageLength]*[linkPageLength]uint16
}

// hashReference returns a reference's bucket, and its fingerprint as the high bits of a link.
func hashReference(reference types.Reference) (bucket uint64, fingerprint uint16) {
	hash := uint16(maphash.Comparable(referenceSeed, reference))
	return uint64(hash & linkIndexMask), hash &^ linkIndexMask
}

func (x *windowIndex) getLink(linkIndex uint64) uint16 {
	if page := x.pages[linkIndex/linkPageLength]; page != nil {
		return page[linkIndex%linkPageLength]
	}
	return 0
}

// setLink first copies a page that x shares with base.
func (x *windowIndex) setLink(base *windowIndex, linkIndex uint64, link uint16) {
	pageIndex := linkIndex / linkPageLength
	if shared := base.pages[pageIndex]; x.pages[pageIndex] == shared {
		x.pages[pageIndex] = new([linkPageLength]uint16)
		if shared != nil {
			*x.pages[pageIndex] = *shared
		}
	}
	x.pages[pageIndex][linkIndex%linkPageLength] = link
}

// addEntry indexes the window's newest entry. base is the committed index of which x is a copy.
func (x *windowIndex) addEntry(base *windowIndex, entryIndex uint64, reference types.Reference) {
	bucket, fingerprint := hashReference(reference)
	x.setLink(base, types.WindowEntries+entryIndex, x.getLink(bucket))
	x.setLink(base, bucket, fingerprint|uint16(entryIndex))
}

// hasReference searches the window that starts at firstEntry of entries and has had referenceCount entries written.
func (x *windowIndex) hasReference(entries *merkle.List[types.WindowEntry], firstEntry, referenceCount uint64, reference types.Reference) bool {
	bucket, fingerprint := hashReference(reference)
	link := x.getLink(bucket)
	for minAge := uint64(0); ; {
		entryIndex := uint64(link & linkIndexMask)
		age := (referenceCount - 1 - entryIndex) % types.WindowEntries
		if age < minAge {
			return false
		}
		if link&^linkIndexMask == fingerprint && types.Reference(entries.Get(firstEntry + entryIndex)[:]) == reference {
			return true
		}
		link, minAge = x.getLink(types.WindowEntries+entryIndex), age+1
	}
}
