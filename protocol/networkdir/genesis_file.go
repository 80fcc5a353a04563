package networkdir

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// genesisPrefix is the fixed part of an encoded Genesis in the base shape.
type genesisPrefix struct {
	Config           types.Config `json:"config"`
	MembersOffset    uint32       `json:"members"`
	GroupsOffset     uint32       `json:"groups"`
	ValidatorsOffset uint32       `json:"validators"`
	AccountsOffset   uint32       `json:"accounts"`
}

var genesisAccountSize = getEncodedSize(new(types.GenesisAccount))

// GenesisFile reads parts of genesis.ssz, which may have hundreds of megabytes. It checks none against the pinned root.
// It is safe for concurrent use.
type GenesisFile struct {
	file         *os.File
	prefix       genesisPrefix
	accountCount uint64
}

// OpenGenesisFile opens genesis.ssz in a network directory. The garbage collector closes it unless the caller does.
func OpenGenesisFile(directory string) (*GenesisFile, error) {
	file, err := os.Open(filepath.Join(directory, GenesisFileName))
	if err != nil {
		return nil, err
	}
	f := &GenesisFile{file: file}
	if err := f.readLayout(); err != nil {
		_ = file.Close() // Nothing was written.
		return nil, err
	}
	return f, nil
}

// Close closes the file.
func (f *GenesisFile) Close() error { return f.file.Close() }

func (f *GenesisFile) readLayout() error {
	info, err := f.file.Stat()
	if err != nil {
		return err
	}
	if err := f.readValueAt(0, getEncodedSize(&f.prefix), &f.prefix); err != nil {
		return err
	}
	// Each later shape has one more field between the prefix and the first list (SSZ-4).
	baseSize, firstOffset := getEncodedSize(&f.prefix), int64(f.prefix.MembersOffset)
	if fieldSize := getEncodedSize(new(uint64)); firstOffset != baseSize && firstOffset != baseSize+fieldSize && firstOffset != baseSize+2*fieldSize {
		return fmt.Errorf("%s: SSZ-2: first offset=%d, expected %d, %d or %d", f.file.Name(), firstOffset, baseSize, baseSize+fieldSize, baseSize+2*fieldSize)
	}
	accountsSize := info.Size() - int64(f.prefix.AccountsOffset)
	if accountsSize < 0 || accountsSize%genesisAccountSize != 0 || accountsSize/genesisAccountSize > types.MaxAccounts {
		return fmt.Errorf("%s: SSZ-2: the accounts have %d bytes, expected up to %d of %d bytes", f.file.Name(), accountsSize, types.MaxAccounts, genesisAccountSize)
	}
	f.accountCount = uint64(accountsSize / genesisAccountSize)
	return nil
}

// ReadGroupKey returns a group's key, or nil if the group was added after the genesis.
func (f *GenesisFile) ReadGroupKey(groupID uint64) (*types.BLSKey, error) {
	var group types.GenesisGroup
	groupSize := getEncodedSize(&group)
	offset := uint64(f.prefix.GroupsOffset) + groupID*uint64(groupSize)
	if offset >= uint64(f.prefix.ValidatorsOffset) {
		return nil, nil
	}
	if err := f.readValueAt(int64(offset), groupSize, &group); err != nil {
		return nil, err
	}
	return &group.PublicKey, nil
}

// ReadAccounts returns the accounts of the genesis state from fromIndex to before endIndex.
func (f *GenesisFile) ReadAccounts(fromIndex, endIndex uint64) ([]types.Account, error) {
	encoded, err := f.readBytesAt(int64(f.prefix.AccountsOffset)+int64(fromIndex)*genesisAccountSize, int64(endIndex-fromIndex)*genesisAccountSize)
	if err != nil {
		return nil, err
	}
	accounts := make([]types.Account, endIndex-fromIndex)
	for index := range accounts {
		var account types.GenesisAccount
		account.DecodeSSZ(encoded[int64(index)*genesisAccountSize:][:genesisAccountSize])
		accounts[index] = types.Account{PublicKey: account.PublicKey, Balance: account.Balance, Member: account.Member}
	}
	return accounts, nil
}

// readWithoutAccounts relies on the accounts being the last list.
func (f *GenesisFile) readWithoutAccounts() (*types.Genesis, error) {
	var genesis types.Genesis
	return &genesis, f.readValueAt(0, int64(f.prefix.AccountsOffset), &genesis)
}

func (f *GenesisFile) getSize() int64 {
	return int64(f.prefix.AccountsOffset) + int64(f.accountCount)*genesisAccountSize
}

func (f *GenesisFile) readValueAt(offset, size int64, value any) error {
	encoded, err := f.readBytesAt(offset, size)
	if err != nil {
		return err
	}
	if err := ssz.UnmarshalAny(encoded, value); err != nil {
		return fmt.Errorf("%s: %w", f.file.Name(), err)
	}
	return nil
}

func (f *GenesisFile) readBytesAt(offset, size int64) ([]byte, error) {
	content := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(f.file, offset, size), content); err != nil {
		return nil, fmt.Errorf("%s: read %d bytes at offset=%d: %w", f.file.Name(), size, offset, err)
	}
	return content, nil
}

func getEncodedSize(fixedSizeValue any) int64 {
	sszType, _ := ssz.Inspect(fixedSizeValue)
	return int64(sszType.Size)
}
