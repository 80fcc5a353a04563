package addressbook

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The book is a page file with a length and an SSZ value. A store of format 1 has version1FileName instead.
const (
	fileName         = "address_book"
	version1FileName = "peers"
)

type bookFile struct {
	Entries []types.PeerEntry `ssz-max:"32768"`
}

type version1File struct {
	Records []struct {
		PublicKey   types.EdKey
		Member      uint64
		PeerAddress []byte `ssz-max:"128"`
	} `ssz-max:"4096"`
}

func readFile(path string, target any) error {
	encoded, err := pagefile.ReadSized(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return types.DecodeInto(target, encoded)
}

// Load adds the entries that were saved in a data directory. Those of format 1 lack a direct address, so they count as unconfirmed.
func (b *Book) Load(directory string) error {
	var saved bookFile
	var migrated version1File
	err := errors.Join(readFile(filepath.Join(directory, fileName), &saved), readFile(filepath.Join(directory, version1FileName), &migrated))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, entry := range saved.Entries {
		if b.isAcceptable(&entry) {
			b.confirmEntry(entry)
		}
	}
	for _, record := range migrated.Records {
		if record.Member < types.MaxMembers {
			b.addUnconfirmed(record.Member, types.PeerEntry{PublicKey: record.PublicKey, Member: record.Member, PeerAddress: record.PeerAddress})
		}
	}
	b.isDirty = false
	return err
}

// Save writes the confirmed entries if they have changed.
func (b *Book) Save(directory string) error {
	b.saveMutex.Lock()
	defer b.saveMutex.Unlock()
	b.mutex.Lock()
	isDirty := b.isDirty
	b.isDirty = false
	b.mutex.Unlock()
	if !isDirty {
		return nil
	}
	var saved bookFile
	for member := range uint64(types.MaxMembers) {
		for _, entry := range listConfirmed(b.ListMember(member)) {
			saved.Entries = append(saved.Entries, entry.PeerEntry)
		}
	}
	return pagefile.Create(filepath.Join(directory, fileName), func(writer io.Writer) error {
		_, err := writer.Write(pagefile.PrefixSize(types.Encode(&saved)))
		return err
	})
}
