package store

import (
	"cmp"

	"puddlewick.example/puddlewick/clients/heron/internal/addressbook"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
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
	Horizon      types.Position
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
func (s *Store) GetNetwork() *Network { return loadValue[Network](s, []byte{keyNetwork}) }

// PutNetwork marks the store as initialized.
func (b *Batch) PutNetwork(network *Network) { b.putValue([]byte{keyNetwork}, network) }

// GetFinality returns nil for an empty store.
func (s *Store) GetFinality() *Finality { return loadValue[Finality](s, []byte{keyFinality}) }

// PutFinality replaces the finalized block.
func (b *Batch) PutFinality(finality *Finality) { b.putValue([]byte{keyFinality}, finality) }

// GetAnchorRecord returns the record of the latest checkpoint sync, or nil.
func (s *Store) GetAnchorRecord() *types.FinalizedRecord {
	return loadValue[types.FinalizedRecord](s, []byte{keyAnchorRecord})
}

// PutAnchorRecord stores the record of a checkpoint sync (SYNC-JUMP-3).
func (b *Batch) PutAnchorRecord(record *types.FinalizedRecord) {
	b.putValue([]byte{keyAnchorRecord}, record)
}

// GetPin returns the pin that was last established, or nil.
func (s *Store) GetPin() *Pin { return loadValue[Pin](s, []byte{keyPin}) }

// PutPin records that a pin is established.
func (b *Batch) PutPin(pin *Pin) { b.putValue([]byte{keyPin}, pin) }

// WasSynced reports whether MarkSynced was ever called (SYNC-MARKER-1). It does not read the disk.
func (s *Store) WasSynced() bool { return s.wasSynced.Load() }

// MarkSynced durably records that the node has been synced.
func (s *Store) MarkSynced() {
	if !s.WasSynced() {
		s.Write(func(batch *Batch) { batch.putValue([]byte{keyWasSynced}, new(true)) })
		s.Sync()
		s.wasSynced.Store(true)
	}
}

// GetAddressBook returns the saved entries.
func (s *Store) GetAddressBook() []addressbook.SavedEntry {
	return cmp.Or(loadValue[addressBook](s, []byte{keyAddressBook}), new(addressBook)).Entries
}

// SaveAddressBook durably replaces the saved entries.
func (s *Store) SaveAddressBook(entries []addressbook.SavedEntry) {
	s.Write(func(batch *Batch) { batch.putValue([]byte{keyAddressBook}, &addressBook{entries}) })
	s.Sync()
}

// GetHandoff returns the handoff from setNumber, or nil.
func (s *Store) GetHandoff(setNumber uint64) *types.FinalizedRecord {
	return loadValue[types.FinalizedRecord](s, makeKey(prefixHandoff, setNumber))
}

// PutHandoff stores a verified handoff.
func (b *Batch) PutHandoff(record *types.FinalizedRecord) {
	b.putValue(makeKey(prefixHandoff, record.SetNumber), record)
}

// GetHighestCertificate returns the certificate that was last the highest (FC-CERT-2), or nil.
func (s *Store) GetHighestCertificate() *types.Certificate {
	return loadValue[types.Certificate](s, []byte{keyCertificate})
}

// PutHighestCertificate replaces the highest certificate.
func (b *Batch) PutHighestCertificate(certificate *types.Certificate) {
	b.putValue([]byte{keyCertificate}, certificate)
}
