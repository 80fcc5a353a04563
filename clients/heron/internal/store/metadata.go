package store

import (
	"cmp"

	"puddlewick.example/puddlewick/clients/heron/internal/addressbook"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Network is what a node needs of the genesis after its first start.
type Network struct {
	Config        types.Config
	GenesisHeader types.BlockHeader
	GenesisSet    []types.SetEntry `limit:"32768"`
}

// Finality names the finalized block and the start of the history without gaps.
type Finality struct {
	Root         types.Root
	Horizon      uint64
	EarliestRoot types.Root
}

// Pin is a trusted checkpoint (SYNC-PIN-1).
type Pin struct {
	Root  types.Root
	Epoch uint64
}

type addressBook struct {
	Entries []addressbook.SavedEntry `limit:"32768"`
}

// GetNetwork returns nil for an empty store.
func (s *Store) GetNetwork() *Network { return load[Network](s, []byte{keyNetwork}) }

// PutNetwork marks the store as initialized.
func (b *Batch) PutNetwork(network *Network) { b.put([]byte{keyNetwork}, network) }

// GetFinality returns nil for an empty store.
func (s *Store) GetFinality() *Finality { return load[Finality](s, []byte{keyFinality}) }

// PutFinality replaces the finalized block.
func (b *Batch) PutFinality(finality *Finality) { b.put([]byte{keyFinality}, finality) }

// GetAnchorRecord returns the record of the latest checkpoint sync, or nil.
func (s *Store) GetAnchorRecord() *types.FinalizedRecord {
	return load[types.FinalizedRecord](s, []byte{keyAnchorRecord})
}

// PutAnchorRecord stores the record of a checkpoint sync (SYNC-JUMP-3).
func (b *Batch) PutAnchorRecord(record *types.FinalizedRecord) {
	b.put([]byte{keyAnchorRecord}, record)
}

// GetPin returns the pin that was last established, or nil.
func (s *Store) GetPin() *Pin { return load[Pin](s, []byte{keyPin}) }

// PutPin records that a pin is established.
func (b *Batch) PutPin(pin *Pin) { b.put([]byte{keyPin}, pin) }

// WasSynced reports whether MarkSynced was ever called (SYNC-ROUND-2).
func (s *Store) WasSynced() bool { return load[bool](s, []byte{keyWasSynced}) != nil }

// MarkSynced durably records that the node has been synced.
func (s *Store) MarkSynced() {
	if !s.WasSynced() {
		s.Write(func(batch *Batch) { batch.put([]byte{keyWasSynced}, new(true)) })
		s.Sync()
	}
}

// GetAddressBook returns the saved entries.
func (s *Store) GetAddressBook() []addressbook.SavedEntry {
	return cmp.Or(load[addressBook](s, []byte{keyAddressBook}), new(addressBook)).Entries
}

// SaveAddressBook durably replaces the saved entries.
func (s *Store) SaveAddressBook(entries []addressbook.SavedEntry) {
	s.Write(func(batch *Batch) { batch.put([]byte{keyAddressBook}, &addressBook{entries}) })
	s.Sync()
}

// PutRecord stores an adopted record (NODE-STORE-5).
func (b *Batch) PutRecord(record *types.FinalizedRecord, horizon uint64) {
	b.put(makeKey(prefixRecord, record.SourceHeader.Slot, horizon), record)
}

// GetRecord returns the record that was adopted for a source block and horizon, or nil.
func (s *Store) GetRecord(sourceBlockSlot, horizon uint64) *types.FinalizedRecord {
	return load[types.FinalizedRecord](s, makeKey(prefixRecord, sourceBlockSlot, horizon))
}

// FindRecord returns the first adopted record whose source block's slot is at least slot, or nil.
func (s *Store) FindRecord(slot uint64) (record *types.FinalizedRecord) {
	s.scan(makeKey(prefixRecord, slot), func(_, value []byte) bool {
		record = decodeValue[types.FinalizedRecord](s, value)
		return false
	})
	return record
}

// DeleteRecords deletes the records whose source block has slot.
func (b *Batch) DeleteRecords(slot uint64) {
	end := string(makeKey(prefixRecord, slot+1))
	b.store.scan(makeKey(prefixRecord, slot), func(key, _ []byte) bool {
		if string(key) >= end {
			return false
		}
		b.delete(key)
		return true
	})
}

// GetHandoff returns the handoff from setNumber, or nil.
func (s *Store) GetHandoff(setNumber uint64) *types.FinalizedRecord {
	return load[types.FinalizedRecord](s, makeKey(prefixHandoff, setNumber))
}

// PutHandoff stores a verified handoff.
func (b *Batch) PutHandoff(record *types.FinalizedRecord) {
	b.put(makeKey(prefixHandoff, record.SetNumber), record)
}

// GetHighestCertificate returns the certificate that was last the highest (FC-CERT-2), or nil.
func (s *Store) GetHighestCertificate() *types.Certificate {
	return load[types.Certificate](s, []byte{keyCertificate})
}

// PutHighestCertificate replaces the highest certificate.
func (b *Batch) PutHighestCertificate(certificate *types.Certificate) {
	b.put([]byte{keyCertificate}, certificate)
}

// migrateAddressBook turns the records of format version 1 into unconfirmed entries.
func (b *Batch) migrateAddressBook() {
	type version1Book struct {
		Records []struct {
			PublicKey   types.EdKey
			Member      uint64
			PeerAddress []byte `limit:"128"`
		} `limit:"2048"`
	}
	old := load[version1Book](b.store, []byte{keyVersion1Book})
	if old == nil {
		return
	}
	var book addressBook
	for _, record := range old.Records {
		entry := wire.PeerEntry{PublicKey: record.PublicKey, Member: record.Member, PeerAddress: record.PeerAddress}
		book.Entries = append(book.Entries, addressbook.SavedEntry{Entry: entry, Reporter: record.Member})
	}
	b.put([]byte{keyAddressBook}, &book)
	b.delete([]byte{keyVersion1Book})
}
