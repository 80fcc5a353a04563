package p2p

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const maxBookRecords = 2048

type bookEntry struct {
	wire.PeerRecord
	isBootNode bool
	// isMemberKnown is false for a boot node that nobody has described yet.
	isMemberKnown bool
	hasFailed     bool
	// retryAt ends the wait after a dial; fullUntil ends the wait after "too many peers".
	retryAt, fullUntil time.Time
}

// addressBook implements NET-PEERS-1.
type addressBook struct {
	ownKey   types.EdKey
	bootKeys []types.EdKey
	mutex    sync.Mutex
	entries  []*bookEntry
	byKey    map[types.EdKey]*bookEntry
	isDirty  bool
}

func newAddressBook(ownKey types.EdKey, bootNodes, saved []wire.PeerRecord) *addressBook {
	b := &addressBook{ownKey: ownKey, byKey: map[types.EdKey]*bookEntry{}}
	for _, record := range bootNodes {
		if record.PublicKey != ownKey && b.byKey[record.PublicKey] == nil {
			b.insert(&bookEntry{PeerRecord: record, isBootNode: true})
			b.bootKeys = append(b.bootKeys, record.PublicKey)
		}
	}
	for _, record := range saved {
		b.add(record, false)
	}
	b.isDirty = false
	return b
}

func (b *addressBook) insert(entry *bookEntry) {
	b.byKey[entry.PublicKey] = entry
	if len(b.entries) < len(b.bootKeys)+maxBookRecords {
		b.entries = append(b.entries, entry)
		return
	}
	index := len(b.bootKeys) + rand.IntN(maxBookRecords)
	delete(b.byKey, b.entries[index].PublicKey)
	b.entries[index] = entry
}

// add notes a record. Hearsay replaces an address only after a dial to it has failed.
func (b *addressBook) add(record wire.PeerRecord, isFromHello bool) {
	if _, err := ToMultiaddr(string(record.PeerAddress)); err != nil || record.PublicKey == b.ownKey {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	entry := b.byKey[record.PublicKey]
	if entry == nil {
		b.insert(&bookEntry{PeerRecord: record, isMemberKnown: true})
		b.isDirty = true
		return
	}
	if entry.isBootNode {
		record.PeerAddress = entry.PeerAddress
	}
	if isFromHello || entry.hasFailed || !entry.isMemberKnown {
		b.isDirty = b.isDirty || entry.Member != record.Member || !slices.Equal(entry.PeerAddress, record.PeerAddress)
		entry.PeerRecord, entry.isMemberKnown, entry.hasFailed = record, true, entry.hasFailed && !isFromHello
	}
}

func (b *addressBook) edit(key types.EdKey, change func(*bookEntry)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if entry := b.byKey[key]; entry != nil {
		change(entry)
	}
}

// delayDial keeps the node from dialling key for duration. If isFull, a node without live peers dials anyway.
func (b *addressBook) delayDial(key types.EdKey, duration time.Duration, isFull bool) {
	b.edit(key, func(entry *bookEntry) {
		if isFull {
			entry.fullUntil = time.Now().Add(duration)
		} else {
			entry.retryAt = time.Now().Add(duration)
		}
	})
}

func (b *addressBook) getLength() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.entries)
}

// sample returns up to count random entries that satisfy isSuitable.
func (b *addressBook) sample(count int, isSuitable func(*bookEntry) bool) (records []wire.PeerRecord) {
	if count <= 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	suitableCount := 0
	for _, entry := range b.entries {
		if !isSuitable(entry) {
			continue
		}
		suitableCount++
		if len(records) < count {
			records = append(records, entry.PeerRecord)
		} else if index := rand.IntN(suitableCount); index < count {
			records[index] = entry.PeerRecord
		}
	}
	return records
}

// takeChanges returns the records to save, or nil if nothing has changed.
func (b *addressBook) takeChanges() []wire.PeerRecord {
	b.mutex.Lock()
	isDirty := b.isDirty
	b.isDirty = false
	b.mutex.Unlock()
	if !isDirty {
		return nil
	}
	return b.sample(maxBookRecords, func(entry *bookEntry) bool { return entry.isMemberKnown })
}

func (n *Network) saveAddressBook() {
	if records := n.book.takeChanges(); records != nil {
		n.Core.Chain.Store.SaveAddressBook(records)
	}
}
