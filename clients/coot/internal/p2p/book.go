package p2p

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxBookEntries   = 2048
	maxSampleRecords = 128
	// unknownMember marks a boot node that has not said Hello yet.
	unknownMember = types.MaxMembers
	// firstStatusTime is how long the first entry of an empty book waits to count, so that its status can arrive.
	firstStatusTime = time.Second
)

type bookEntry struct {
	types.PeerRecord
	isBootNode bool
	// isConfirmed says that the record comes from the peer itself, so that no third party's hint replaces it.
	isConfirmed bool
	// retryAt and fullUntil are monotonic times before which the address is not dialled.
	retryAt, fullUntil time.Duration
}

// addressBook implements NET-PEERS-1. Network.mutex guards it.
type addressBook struct {
	ownKey  types.EdKey
	entries []*bookEntry
	byKey   map[types.EdKey]*bookEntry
	// configuredAt is the monotonic time from which peers count as configured, if there is an entry.
	configuredAt time.Duration
	isDirty      bool
}

// bookFile is stored as a page file with a 4-byte length before it.
type bookFile struct {
	Records []types.PeerRecord `ssz-max:"4096"`
}

func loadAddressBook(options Options, ownKey types.EdKey) *addressBook {
	book := &addressBook{ownKey: ownKey, byKey: map[types.EdKey]*bookEntry{}}
	for _, record := range options.BootNodes {
		record.Member = unknownMember
		if entry := book.add(record, true, 0); entry != nil {
			entry.isBootNode = true
		}
	}
	encoded, err := pagefile.ReadSized(options.BookPath)
	saved := new(bookFile)
	if err == nil {
		err = types.DecodeInto(saved, encoded)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		options.Logger.Warn("ignoring a damaged address book", "error", err)
	}
	for _, record := range saved.Records {
		book.add(record, false, 0)
	}
	book.configuredAt, book.isDirty = 0, false
	return book
}

// add returns the entry, or nil for a record that the book does not take.
func (b *addressBook) add(record types.PeerRecord, isConfirmed bool, now time.Duration) *bookEntry {
	if _, err := ToMultiaddr(string(record.PeerAddress)); err != nil || record.PublicKey == b.ownKey {
		return nil
	}
	entry := b.byKey[record.PublicKey]
	if entry == nil {
		entry = &bookEntry{PeerRecord: record}
		if len(b.entries) == 0 {
			b.configuredAt = now + firstStatusTime
		}
		if index := rand.IntN(maxBookEntries); len(b.entries) < maxBookEntries {
			b.entries = append(b.entries, entry)
		} else if evicted := b.entries[index]; !evicted.isBootNode {
			delete(b.byKey, evicted.PublicKey)
			b.entries[index] = entry
		} else {
			return nil
		}
		b.byKey[record.PublicKey], b.isDirty = entry, true
	}
	if entry.isBootNode {
		record.PeerAddress = entry.PeerAddress
	}
	isChange := entry.Member != record.Member || !slices.Equal(entry.PeerAddress, record.PeerAddress)
	if isChange && (isConfirmed || !entry.isConfirmed || entry.Member == unknownMember) {
		entry.PeerRecord, b.isDirty = record, true
	}
	entry.isConfirmed = entry.isConfirmed || isConfirmed
	return entry
}

// sample returns up to count random entries that match.
func (b *addressBook) sample(count int, matches func(*bookEntry) bool) (chosen []*bookEntry) {
	if count <= 0 {
		return nil
	}
	for _, index := range rand.Perm(len(b.entries)) {
		if matches(b.entries[index]) {
			if chosen = append(chosen, b.entries[index]); len(chosen) == count {
				break
			}
		}
	}
	return chosen
}

func (n *Network) isInSubnet(member, subnet uint64) bool {
	return member != unknownMember && n.config.GetSubnet(member) == subnet
}

// sampleRecords implements REQ-PEERS-1.
func (n *Network) sampleRecords(requester *remote) *types.PeerRecords {
	defer n.lock()()
	subnet := n.config.GetSubnet(requester.hello.Credential.Credential.Member)
	isOffered := func(entry *bookEntry) bool { return entry.Member != unknownMember && entry.PublicKey != requester.key }
	chosen := n.book.sample(maxSampleRecords/2, func(entry *bookEntry) bool { return isOffered(entry) && n.isInSubnet(entry.Member, subnet) })
	chosen = append(chosen, n.book.sample(maxSampleRecords-len(chosen), func(entry *bookEntry) bool { return isOffered(entry) && !n.isInSubnet(entry.Member, subnet) })...)
	var sample types.PeerRecords
	for _, entry := range chosen {
		sample.Records = append(sample.Records, entry.PeerRecord)
	}
	return &sample
}

// IsConfigured implements the last sentence of SYNC-ROUND-2.
func (n *Network) IsConfigured() bool {
	defer n.lock()()
	return len(n.book.entries) > 0 && n.getElapsed() >= n.book.configuredAt
}

// saveBook writes the book if it has changed. The book is a hint, so a failure is only logged.
func (n *Network) saveBook() {
	n.saveMutex.Lock()
	defer n.saveMutex.Unlock()
	var saved bookFile
	unlock := n.lock()
	for _, entry := range n.book.entries {
		if n.book.isDirty && entry.Member != unknownMember {
			saved.Records = append(saved.Records, entry.PeerRecord)
		}
	}
	n.book.isDirty = false
	unlock()
	if len(saved.Records) == 0 {
		return
	}
	err := pagefile.Create(n.BookPath, func(writer io.Writer) error {
		_, err := writer.Write(pagefile.PrefixSize(types.Encode(&saved)))
		return err
	})
	if err != nil {
		n.Logger.Warn("cannot save the address book", "error", err)
	}
}
