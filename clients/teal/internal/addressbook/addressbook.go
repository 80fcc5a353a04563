// Package addressbook keeps what a node has heard of other nodes (NET-PEERS-1). Its quotas are for
// each member, so that no member can push out the others' entries.
package addressbook

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxOwnConfirmed     = 256
	maxForeignConfirmed = 64
	maxFromReporter     = 256
	maxUnconfirmed      = 2048
	maxRequesterEntries = 64
	entryBytes          = 512
	// savedReporter stands for the reporters of the unconfirmed entries that were read at start-up.
	savedReporter = types.MaxMembers
)

// Entry is an entry of the book. It is immutable.
type Entry struct {
	wire.PeerEntry
	IsConfirmed bool

	reporter  uint64
	sequence  uint64
	linkOrder [sha256.Size]byte
}

// Saved is the stored form of a book.
type Saved struct {
	Confirmed   []wire.PeerEntry `max:"65536"`
	Unconfirmed []wire.PeerEntry `max:"65536"`
}

// Book is safe for concurrent use. It calls nothing while it holds its mutex.
type Book struct {
	ownKey    types.EdKey
	ownMember uint64

	mutex sync.Mutex
	// entries has for each node either its confirmed entry, or one from each reporter by ascending reporter.
	entries  map[wire.PeerID][]*Entry
	sequence uint64
	// version rises with each change of the contents.
	version uint64
}

// New returns a book with the saved entries.
func New(ownKey types.EdKey, ownMember uint64, saved Saved) *Book {
	b := &Book{ownKey: ownKey, ownMember: ownMember, entries: map[wire.PeerID][]*Entry{}}
	for _, entry := range saved.Confirmed {
		b.confirmEntry(entry)
	}
	b.AddUnconfirmed(savedReporter, saved.Unconfirmed)
	return b
}

func (b *Book) isUsable(entry *wire.PeerEntry) bool {
	return len(entry.PeerAddress) > 0 && entry.PublicKey != b.ownKey && entry.Member < types.MaxMembers
}

// putEntry stores an entry and reports whether that changed the contents.
func (b *Book) putEntry(entry wire.PeerEntry, isConfirmed bool, reporter uint64) bool {
	b.sequence++
	added := &Entry{entry, isConfirmed, reporter, b.sequence, merkle.HashBytes(slices.Concat(b.ownKey[:], entry.PublicKey[:]))}
	reports, hasChanged := []*Entry{added}, true
	for _, old := range b.entries[entry.GetID()] {
		if !isConfirmed && old.reporter != reporter {
			reports = append(reports, old)
		} else if old.IsConfirmed == isConfirmed && reflect.DeepEqual(old.PeerEntry, entry) {
			hasChanged = false
		}
	}
	slices.SortFunc(reports, func(a, b *Entry) int { return cmp.Compare(a.reporter, b.reporter) })
	b.entries[entry.GetID()] = reports
	if hasChanged {
		b.version++
	}
	return hasChanged
}

func (b *Book) deleteEntry(entry *Entry) {
	id := entry.GetID()
	b.entries[id] = slices.DeleteFunc(b.entries[id], func(other *Entry) bool { return other == entry })
	if len(b.entries[id]) == 0 {
		delete(b.entries, id)
	}
}

// AddFromHello confirms the entry of an authenticated node, whatever the book had for its key. It returns the
// confirmed entry that it replaces if that has another direct address, and otherwise nil (NET-KEY-1).
func (b *Book) AddFromHello(entry wire.PeerEntry) (replaced *wire.PeerEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if old := b.entries[entry.GetID()]; len(old) > 0 && old[0].IsConfirmed && !bytes.Equal(old[0].DirectAddress, entry.DirectAddress) {
		replaced = &old[0].PeerEntry
	}
	maps.DeleteFunc(b.entries, func(id wire.PeerID, _ []*Entry) bool { return id.Key == entry.PublicKey && id.Member != entry.Member })
	b.confirmEntry(entry)
	return replaced
}

// AddFromLink confirms those of a LinkState's entries that are of the link's member.
func (b *Book) AddFromLink(member uint64, entries []wire.PeerEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, entry := range entries {
		if entry.Member == member {
			b.confirmEntry(entry)
		}
	}
}

func (b *Book) confirmEntry(entry wire.PeerEntry) {
	if !b.isUsable(&entry) {
		return
	}
	hasChanged := b.putEntry(entry, true, entry.Member)
	if !hasChanged {
		return
	}
	limit := maxForeignConfirmed
	if entry.Member == b.ownMember {
		limit = maxOwnConfirmed
	}
	if siblings := b.selectEntries(func(other *Entry) bool { return other.IsConfirmed && other.Member == entry.Member }); len(siblings) > limit {
		b.deleteEntry(slices.MinFunc(siblings, func(a, b *Entry) int { return cmp.Compare(a.sequence, b.sequence) }))
	}
}

// AddUnconfirmed takes the entries that a node of reporter has listed.
func (b *Book) AddUnconfirmed(reporter uint64, entries []wire.PeerEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, entry := range entries {
		if old := b.entries[entry.GetID()]; b.isUsable(&entry) && (len(old) == 0 || !old[0].IsConfirmed) {
			b.putEntry(entry, false, reporter)
		}
	}
	unconfirmed := b.selectEntries(func(other *Entry) bool { return !other.IsConfirmed })
	var byReporter [savedReporter + 1][]*Entry
	for _, entry := range unconfirmed {
		byReporter[entry.reporter] = append(byReporter[entry.reporter], entry)
	}
	for total := len(unconfirmed); total > maxUnconfirmed || len(byReporter[reporter]) > maxFromReporter; total-- {
		largest := reporter
		for other := range byReporter {
			if len(byReporter[other]) > len(byReporter[largest]) {
				largest = uint64(other)
			}
		}
		b.deleteEntry(byReporter[largest][0])
		byReporter[largest] = byReporter[largest][1:]
	}
}

// selectEntries returns the selected entries in random order.
func (b *Book) selectEntries(isSelected func(*Entry) bool) (selected []*Entry) {
	for _, reports := range b.entries {
		for _, entry := range reports {
			if isSelected(entry) {
				selected = append(selected, entry)
			}
		}
	}
	rand.Shuffle(len(selected), func(i, j int) { selected[i], selected[j] = selected[j], selected[i] })
	return selected
}

// ListEntries returns all entries in random order.
func (b *Book) ListEntries() []*Entry {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.selectEntries(func(*Entry) bool { return true })
}

// ListLinkCandidates returns one entry for each node of each member, in the order of GRID-LINK-1.
func (b *Book) ListLinkCandidates() map[uint64][]*Entry {
	entries := slices.DeleteFunc(b.ListEntries(), func(entry *Entry) bool { return len(entry.DirectAddress) == 0 })
	slices.SortFunc(entries, func(a, b *Entry) int {
		return cmp.Or(bytes.Compare(a.linkOrder[:], b.linkOrder[:]), cmp.Compare(a.reporter, b.reporter))
	})
	// Rank 0 has the confirmed entries, and rank n each reporter's nth entry of each member.
	var ranks [maxFromReporter + 1][]*Entry
	reportCounts := map[[2]uint64]int{}
	for _, entry := range entries {
		rank := 0
		if key := [2]uint64{entry.reporter, entry.Member}; !entry.IsConfirmed {
			reportCounts[key]++
			rank = reportCounts[key]
		}
		ranks[rank] = append(ranks[rank], entry)
	}
	candidates, isListed := map[uint64][]*Entry{}, map[wire.PeerID]bool{}
	for _, entry := range slices.Concat(ranks[:]...) {
		if !isListed[entry.GetID()] {
			isListed[entry.GetID()] = true
			candidates[entry.Member] = append(candidates[entry.Member], entry)
		}
	}
	return candidates
}

// SelectLinkReport returns the entry by which to dial candidate after failureCount failures. The reported
// direct addresses rotate, so that a false one does not exclude another (NET-PEERS-1).
func (b *Book) SelectLinkReport(candidate *Entry, failureCount int) wire.PeerEntry {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var distinct []*Entry
	for _, report := range b.entries[candidate.GetID()] {
		isDuplicate := slices.ContainsFunc(distinct, func(other *Entry) bool { return bytes.Equal(other.DirectAddress, report.DirectAddress) })
		if len(report.DirectAddress) > 0 && !isDuplicate {
			distinct = append(distinct, report)
		}
	}
	if len(distinct) == 0 { // The book has replaced candidate.
		return candidate.PeerEntry
	}
	return distinct[failureCount%len(distinct)].PeerEntry
}

// SampleConfirmed returns the response of REQ-PEERS-1 for a node of requester.
func (b *Book) SampleConfirmed(requester uint64) *wire.PeerEntries {
	var ranks [maxOwnConfirmed + 1][]wire.PeerEntry
	counts := map[uint64]int{}
	for _, entry := range b.ListEntries() {
		if !entry.IsConfirmed {
			continue
		}
		counts[entry.Member]++
		if count := counts[entry.Member]; entry.Member != requester {
			ranks[count] = append(ranks[count], entry.PeerEntry)
		} else if count <= maxRequesterEntries {
			ranks[0] = append(ranks[0], entry.PeerEntry)
		}
	}
	entries := slices.Concat(ranks[:]...)
	return &wire.PeerEntries{Entries: entries[:min(len(entries), wire.MaxPeerEntries)]}
}

// GetVersion returns a number that changes whenever the contents do.
func (b *Book) GetVersion() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.version
}

// ExportEntries returns the stored form of the book.
func (b *Book) ExportEntries() (saved Saved) {
	for _, entry := range b.ListEntries() {
		if entry.IsConfirmed {
			saved.Confirmed = append(saved.Confirmed, entry.PeerEntry)
		} else {
			saved.Unconfirmed = append(saved.Unconfirmed, entry.PeerEntry)
		}
	}
	return saved
}

// CountEntries returns the number of entries.
func (b *Book) CountEntries() (count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, reports := range b.entries {
		count += len(reports)
	}
	return count
}

// Measure returns the approximate bytes of the book, and their limit.
func (b *Book) Measure() (size, limit int) {
	return b.CountEntries() * entryBytes, (maxOwnConfirmed + (types.MaxMembers-1)*maxForeignConfirmed + maxUnconfirmed) * entryBytes
}

// ListPeerAddresses returns the peer address of each entry with key.
func (b *Book) ListPeerAddresses(key types.EdKey) (addresses []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, entry := range b.selectEntries(func(entry *Entry) bool { return entry.PublicKey == key }) {
		addresses = append(addresses, string(entry.PeerAddress))
	}
	return addresses
}
