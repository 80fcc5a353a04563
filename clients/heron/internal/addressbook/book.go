// Package addressbook holds where other nodes listen (NET-PEERS-1). Its limits count members, so
// that no member can displace another's entries.
package addressbook

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"sort"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/digest"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	maxOwnConfirmed           = 256
	maxConfirmedPerMember     = 64
	maxUnconfirmedPerReporter = 256
	maxUnconfirmed            = 2048
)

// SavedEntry is an entry as the store keeps it.
type SavedEntry struct {
	Entry wire.PeerEntry
	// IsConfirmed is set if the entry came from the node itself or its member. Otherwise Reporter is the member that sent it.
	IsConfirmed bool
	Reporter    uint64
}

type entryID struct {
	member uint64
	key    types.EdKey
}

func getID(entry *wire.PeerEntry) entryID { return entryID{entry.Member, entry.PublicKey} }

type record struct {
	SavedEntry
	// rank orders a member's nodes differently for each node, which spreads the links (GRID-LINK-1).
	rank [32]byte
	// sequence is higher for a record that was confirmed or added later.
	sequence uint64
	// failureSequence is higher for a record whose dial failed later, and 0 if none did.
	failureSequence uint64
}

// Book is safe for concurrent use.
type Book struct {
	// Changed follows each change of an entry.
	Changed wake.Signal

	ownKey    types.EdKey
	ownMember uint64

	mutex sync.Mutex
	// byID is keyed by member too, so that one member cannot overwrite another's entry. It lists
	// one confirmed record, or at most one from each reporter.
	byID map[entryID][]*record
	// byMember lists the confirmed records first, and then by rank.
	byMember   [types.MaxMembers][]*record
	byReporter [types.MaxMembers][]*record
	sequence   uint64
	isDirty    bool
}

// New returns a book with the entries that TakeChanges returned in an earlier process.
func New(ownKey types.EdKey, ownMember uint64, saved []SavedEntry) *Book {
	b := &Book{ownKey: ownKey, ownMember: ownMember, byID: map[entryID][]*record{}}
	for _, entry := range saved {
		b.addEntry(entry)
	}
	b.isDirty = false
	return b
}

// AddFromHello adds the entry of an authenticated node, which replaces every other with its key.
func (b *Book) AddFromHello(entry wire.PeerEntry) {
	b.mutex.Lock()
	for member := range uint64(types.MaxMembers) {
		for _, other := range slices.Clone(b.byID[entryID{member, entry.PublicKey}]) {
			if member != entry.Member {
				b.removeRecord(other)
			}
		}
	}
	b.mutex.Unlock()
	b.AddFromMember(entry)
}

// AddFromMember adds an entry that its own member has listed.
func (b *Book) AddFromMember(entry wire.PeerEntry) {
	b.addEntry(SavedEntry{Entry: entry, IsConfirmed: true})
}

// AddUnconfirmed adds an entry of a peers response from a node of reporter.
func (b *Book) AddUnconfirmed(entry wire.PeerEntry, reporter uint64) {
	b.addEntry(SavedEntry{Entry: entry, Reporter: reporter % types.MaxMembers})
}

func (b *Book) addEntry(added SavedEntry) {
	entry := &added.Entry
	if len(entry.PeerAddress) == 0 || entry.PublicKey == b.ownKey || entry.Member >= types.MaxMembers {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sequence++
	var failureSequence uint64
	for _, old := range slices.Clone(b.byID[getID(entry)]) {
		switch {
		case old.IsConfirmed && !added.IsConfirmed:
			return
		case reflect.DeepEqual(old.SavedEntry, added):
			old.sequence = b.sequence
			return
		case added.IsConfirmed || old.Reporter == added.Reporter:
			failureSequence = old.failureSequence // A new false address gains no priority.
			b.removeRecord(old)
		}
	}
	if evicted := b.chooseEviction(&added); evicted != nil {
		b.removeRecord(evicted)
	}
	b.insertRecord(&record{added, digest.Sum(slices.Concat(b.ownKey[:], entry.PublicKey[:])), b.sequence, failureSequence})
	b.isDirty = true
	b.Changed.Notify()
}

// chooseEviction returns the record that has to make room for added, or nil.
func (b *Book) chooseEviction(added *SavedEntry) *record {
	if added.IsConfirmed {
		confirmed, limit := b.listConfirmed(added.Entry.Member), maxConfirmedPerMember
		if added.Entry.Member == b.ownMember {
			limit = maxOwnConfirmed
		}
		if len(confirmed) < limit {
			return nil
		}
		return slices.MinFunc(confirmed, func(a, b *record) int { return cmp.Compare(a.sequence, b.sequence) })
	}
	largest, totalCount := b.byReporter[added.Reporter], 0
	isReporterFull := len(largest) >= maxUnconfirmedPerReporter
	for _, reported := range b.byReporter {
		totalCount += len(reported)
		if len(reported) > len(largest) {
			largest = reported
		}
	}
	if !isReporterFull && totalCount < maxUnconfirmed {
		return nil
	}
	return largest[rand.IntN(len(largest))]
}

func (b *Book) listConfirmed(member uint64) []*record {
	records := b.byMember[member]
	return records[:sort.Search(len(records), func(i int) bool { return !records[i].IsConfirmed })]
}

func (b *Book) insertRecord(added *record) {
	records := b.byMember[added.Entry.Member]
	index := sort.Search(len(records), func(i int) bool {
		if records[i].IsConfirmed != added.IsConfirmed {
			return added.IsConfirmed
		}
		return bytes.Compare(added.rank[:], records[i].rank[:]) < 0
	})
	id := getID(&added.Entry)
	b.byID[id], b.byMember[added.Entry.Member] = append(b.byID[id], added), slices.Insert(records, index, added)
	if !added.IsConfirmed {
		b.byReporter[added.Reporter] = append(b.byReporter[added.Reporter], added)
	}
}

func (b *Book) removeRecord(removed *record) {
	isRemoved := func(other *record) bool { return other == removed }
	id := getID(&removed.Entry)
	b.byID[id] = slices.DeleteFunc(b.byID[id], isRemoved)
	if len(b.byID[id]) == 0 {
		delete(b.byID, id)
	}
	b.byMember[removed.Entry.Member] = slices.DeleteFunc(b.byMember[removed.Entry.Member], isRemoved)
	b.byReporter[removed.Reporter] = slices.DeleteFunc(b.byReporter[removed.Reporter], isRemoved)
}

// GetLength returns the number of entries.
func (b *Book) GetLength() (length int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, records := range b.byMember {
		length += len(records)
	}
	return length
}

// BuildResponse answers a peers request: the requester's own member first, since it links to all of those (REQ-PEERS-1).
func (b *Book) BuildResponse(requesterKey types.EdKey, requesterMember uint64) *wire.PeerEntries {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	response := new(wire.PeerEntries)
	appendRecords := func(records ...*record) {
		for _, r := range records {
			if len(response.Entries) < wire.MaxPeerEntries && r.Entry.PublicKey != requesterKey {
				response.Entries = append(response.Entries, r.Entry)
			}
		}
	}
	var others [][]*record
	for _, member := range rand.Perm(types.MaxMembers) {
		records := slices.Clone(b.listConfirmed(uint64(member)))
		rand.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
		if uint64(member) == requesterMember {
			appendRecords(records[:min(len(records), maxConfirmedPerMember)]...)
		} else if len(records) > 0 {
			others = append(others, records)
		}
	}
	for index := range maxOwnConfirmed {
		for _, records := range others {
			if index < len(records) {
				appendRecords(records[index])
			}
		}
	}
	return response
}

// TakeChanges returns all entries, oldest first, or nil if none has changed since the last call.
func (b *Book) TakeChanges() (entries []SavedEntry) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isDirty {
		return nil
	}
	b.isDirty = false
	for _, r := range slices.SortedFunc(slices.Values(slices.Concat(b.byMember[:]...)), func(a, b *record) int { return cmp.Compare(a.sequence, b.sequence) }) {
		entries = append(entries, r.SavedEntry)
	}
	return entries
}

// GetUsage reports the book's memory for a consortium of memberCount members.
func (b *Book) GetUsage(memberCount int) bounded.Usage {
	return bounded.NewUsage("address_book", b.GetLength(), maxOwnConfirmed+memberCount*maxConfirmedPerMember+maxUnconfirmed, 512)
}

// FindConfirmed returns a confirmed entry with key, or nil.
func (b *Book) FindConfirmed(key types.EdKey) *wire.PeerEntry {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for member := range uint64(types.MaxMembers) {
		if found := b.byID[entryID{member, key}]; len(found) > 0 && found[0].IsConfirmed {
			return &found[0].Entry
		}
	}
	return nil
}
