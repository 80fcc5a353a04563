// Package addressbook has the nodes that this one can dial, within limits for each member (NET-PEERS-1).
package addressbook

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"math/rand/v2"
	"reflect"
	"slices"
	"sort"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxOwnEntries         = 256
	maxForeignEntries     = 64
	maxEntriesPerReporter = 256
	maxUnconfirmedEntries = 2048
	// A sample has at most maxSampleEntries, of which maxRequesterEntries are of the requester's member (REQ-PEERS-1).
	maxSampleEntries    = 256
	maxRequesterEntries = 64
	entryBytes          = 400
)

// Entry is a hint: a dial authenticates the key and the member. Its exported fields never change.
type Entry struct {
	types.PeerEntry
	// IsConfirmed says that it comes from that node or from another of its member.
	IsConfirmed bool

	rank     [sha256.Size]byte
	reporter uint64
	// confirmation orders the entries by their latest confirmation.
	confirmation uint64
}

// Book is safe for concurrent use. It calls nothing while it holds its lock.
type Book struct {
	ownKey    types.EdKey
	ownMember uint64
	// signals are notified of a new or changed entry.
	signals []limits.Signal

	saveMutex sync.Mutex

	mutex sync.Mutex
	// byMember has confirmed entries first, and is then sorted by rank. A node has one confirmed entry, or an unconfirmed one for each reporter.
	byMember [types.MaxMembers][]*Entry
	// ordered caches the results of ListMember. A change sets a list to nil, so that readers need no copy.
	ordered           [types.MaxMembers][]*Entry
	byReporter        map[uint64][]*Entry
	confirmationCount uint64
	isDirty           bool
}

// New returns an empty book.
func New(ownKey types.EdKey, ownMember uint64, signals ...limits.Signal) *Book {
	return &Book{ownKey: ownKey, ownMember: ownMember, signals: signals, byReporter: map[uint64][]*Entry{}}
}

// ListMember returns a member's entries in the order of GRID-LINK-1: confirmed ones first, then the others from their reporters in rotation.
// Several unconfirmed entries may have one key. The result is read-only.
func (b *Book) ListMember(member uint64) []*Entry {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.ordered[member] == nil {
		b.ordered[member] = interleaveReporters(b.byMember[member])
	}
	return b.ordered[member]
}

// interleaveReporters returns the confirmed entries, then the first of each reporter, then the second of each, and so on.
func interleaveReporters(entries []*Entry) []*Entry {
	confirmed := listConfirmed(entries)
	rounds, entryCounts := [][]*Entry{confirmed}, map[uint64]int{}
	for _, entry := range entries[len(confirmed):] {
		entryCounts[entry.reporter]++
		round := entryCounts[entry.reporter]
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], entry)
	}
	return slices.Concat(rounds...)
}

func (b *Book) isAcceptable(entry *types.PeerEntry) bool {
	return len(entry.PeerAddress) > 0 && len(entry.DirectAddress) > 0 && entry.PublicKey != b.ownKey && entry.Member < types.MaxMembers
}

func (b *Book) findEntry(member uint64, key types.EdKey) *Entry {
	for _, entry := range b.byMember[member] {
		if entry.PublicKey == key {
			return entry
		}
	}
	return nil
}

// removeKey removes the entries of all reporters.
func (b *Book) removeKey(member uint64, key types.EdKey) {
	for entry := b.findEntry(member, key); entry != nil; entry = b.findEntry(member, key) {
		b.removeEntry(entry)
	}
}

func (b *Book) removeEntry(removed *Entry) {
	isRemoved := func(entry *Entry) bool { return entry == removed }
	b.byMember[removed.Member], b.ordered[removed.Member] = slices.DeleteFunc(b.byMember[removed.Member], isRemoved), nil
	b.byReporter[removed.reporter] = slices.DeleteFunc(b.byReporter[removed.reporter], isRemoved)
	if len(b.byReporter[removed.reporter]) == 0 {
		delete(b.byReporter, removed.reporter)
	}
}

func (b *Book) insertEntry(added *Entry) {
	added.rank = merkle.HashBytes(slices.Concat(b.ownKey[:], added.PublicKey[:]))
	entries := b.byMember[added.Member]
	index := sort.Search(len(entries), func(index int) bool {
		if entries[index].IsConfirmed != added.IsConfirmed {
			return added.IsConfirmed
		}
		return bytes.Compare(entries[index].rank[:], added.rank[:]) > 0
	})
	b.byMember[added.Member], b.ordered[added.Member] = slices.Insert(entries, index, added), nil
	for _, signal := range b.signals {
		signal.Notify()
	}
}

// hasSameContent accepts a nil entry.
func (e *Entry) hasSameContent(other *types.PeerEntry) bool {
	return e != nil && bytes.Equal(e.Client, other.Client) && bytes.Equal(e.PeerAddress, other.PeerAddress) && bytes.Equal(e.DirectAddress, other.DirectAddress)
}

func listConfirmed(entries []*Entry) []*Entry {
	return entries[:sort.Search(len(entries), func(index int) bool { return !entries[index].IsConfirmed })]
}

// AddHello replaces whatever the book has for an authenticated node.
// It returns the confirmed entry that this has replaced if that had another direct address (NET-KEY-1), and otherwise nil.
func (b *Book) AddHello(hello *types.Hello) (replaced *types.PeerEntry) {
	entry := hello.GetPeerEntry()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if existing := b.findEntry(entry.Member, entry.PublicKey); existing != nil &&
		existing.IsConfirmed && !bytes.Equal(existing.DirectAddress, entry.DirectAddress) {
		replaced = new(existing.PeerEntry)
	}
	for member := range uint64(types.MaxMembers) {
		if member != entry.Member {
			b.removeKey(member, entry.PublicKey)
		}
	}
	if b.isAcceptable(&entry) {
		b.confirmEntry(entry)
	}
	return replaced
}

// AddConfirmed keeps those of entries that are of the member that has listed them.
func (b *Book) AddConfirmed(member uint64, entries []types.PeerEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, entry := range entries {
		if entry.Member == member && b.isAcceptable(&entry) {
			b.confirmEntry(entry)
		}
	}
}

func (b *Book) confirmEntry(entry types.PeerEntry) {
	b.confirmationCount++
	existing := b.findEntry(entry.Member, entry.PublicKey)
	if existing.hasSameContent(&entry) && existing.IsConfirmed {
		existing.confirmation = b.confirmationCount
		return
	}
	b.removeKey(entry.Member, entry.PublicKey)
	limit := maxForeignEntries
	if entry.Member == b.ownMember {
		limit = maxOwnEntries
	}
	if confirmed := listConfirmed(b.byMember[entry.Member]); len(confirmed) == limit {
		b.removeEntry(slices.MinFunc(confirmed, func(left, right *Entry) int { return cmp.Compare(left.confirmation, right.confirmation) }))
	}
	b.insertEntry(&Entry{PeerEntry: entry, IsConfirmed: true, confirmation: b.confirmationCount})
	b.isDirty = true
}

// AddReported keeps the entries of a peers response from a member as unconfirmed.
func (b *Book) AddReported(reporter uint64, entries []types.PeerEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, entry := range entries {
		if b.isAcceptable(&entry) {
			b.addUnconfirmed(reporter, entry)
		}
	}
}

func (b *Book) addUnconfirmed(reporter uint64, entry types.PeerEntry) {
	for _, existing := range b.byMember[entry.Member] {
		if existing.PublicKey != entry.PublicKey || !existing.IsConfirmed && existing.reporter != reporter {
			continue
		}
		if existing.IsConfirmed || existing.hasSameContent(&entry) {
			return
		}
		b.removeEntry(existing)
		break
	}
	largest, totalCount := b.byReporter[reporter], 0
	for _, reported := range b.byReporter {
		totalCount += len(reported)
		if len(reported) > len(largest) {
			largest = reported
		}
	}
	if len(b.byReporter[reporter]) == maxEntriesPerReporter || totalCount == maxUnconfirmedEntries {
		b.removeEntry(largest[rand.IntN(len(largest))])
	}
	added := &Entry{PeerEntry: entry, reporter: reporter}
	b.byReporter[reporter] = append(b.byReporter[reporter], added)
	b.insertEntry(added)
}

// SampleEntries returns confirmed entries of the requester's member, and then of each other member in rotation (REQ-PEERS-1).
func (b *Book) SampleEntries(requesterMember uint64, requesterKey types.EdKey) *types.PeerEntries {
	var sample types.PeerEntries
	var others [][]*Entry
	for _, member := range rand.Perm(types.MaxMembers) {
		entries := slices.DeleteFunc(slices.Clone(listConfirmed(b.ListMember(uint64(member)))), func(entry *Entry) bool { return entry.PublicKey == requesterKey })
		rand.Shuffle(len(entries), reflect.Swapper(entries))
		if uint64(member) != requesterMember {
			others = append(others, entries)
			continue
		}
		for _, entry := range entries[:min(len(entries), maxRequesterEntries)] {
			sample.Entries = append(sample.Entries, entry.PeerEntry)
		}
	}
	for index := range maxOwnEntries {
		for _, entries := range others {
			if index < len(entries) && len(sample.Entries) < maxSampleEntries {
				sample.Entries = append(sample.Entries, entries[index].PeerEntry)
			}
		}
	}
	return &sample
}

// CountEntries returns the size of the book.
func (b *Book) CountEntries() (count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, entries := range &b.byMember {
		count += len(entries)
	}
	return count
}

// GetUsage reports the book of a network with that many members.
func (b *Book) GetUsage(memberCount int) limits.Usage {
	return limits.CountUsage("address_book", b.CountEntries(), maxOwnEntries+memberCount*maxForeignEntries+maxUnconfirmedEntries, entryBytes)
}
