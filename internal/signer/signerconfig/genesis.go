package signerconfig

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// genesisPrefix is the fixed part of an encoded Genesis.
type genesisPrefix struct {
	Config           types.Config `json:"config"`
	MembersOffset    uint32       `json:"members"`
	GroupsOffset     uint32       `json:"groups"`
	ValidatorsOffset uint32       `json:"validators"`
	AccountsOffset   uint32       `json:"accounts"`
}

// ReadGenesisGroupKey returns a group's key in the genesis, or nil if the group was added later.
// It reads two small ranges of genesis.ssz, which may have hundreds of megabytes.
func ReadGenesisGroupKey(networkDirectory string, groupID uint64) (*types.BLSKey, error) {
	genesis, err := os.Open(filepath.Join(networkDirectory, networkdir.GenesisFileName))
	if err != nil {
		return nil, err
	}
	defer genesis.Close()
	key, err := findGroupKey(genesis, groupID)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", genesis.Name(), err)
	}
	return key, nil
}

func findGroupKey(genesis io.ReaderAt, groupID uint64) (*types.BLSKey, error) {
	var prefix genesisPrefix
	if err := readValueAt(genesis, 0, &prefix); err != nil {
		return nil, err
	}
	// Each later shape has one more field between the prefix and the first list (SSZ-4).
	baseSize, firstOffset := getEncodedSize(&prefix), int(prefix.MembersOffset)
	if fieldSize := getEncodedSize(new(uint64)); firstOffset != baseSize && firstOffset != baseSize+fieldSize && firstOffset != baseSize+2*fieldSize {
		return nil, fmt.Errorf("SSZ-2: first offset=%d, expected %d, %d or %d", firstOffset, baseSize, baseSize+fieldSize, baseSize+2*fieldSize)
	}
	var group types.GenesisGroup
	offset := uint64(prefix.GroupsOffset) + groupID*uint64(getEncodedSize(&group))
	if offset >= uint64(prefix.ValidatorsOffset) {
		return nil, nil
	}
	if err := readValueAt(genesis, int64(offset), &group); err != nil {
		return nil, err
	}
	return &group.PublicKey, nil
}

func getEncodedSize(fixedSizeValue any) int {
	sszType, _ := ssz.Inspect(fixedSizeValue)
	return sszType.Size
}

func readValueAt[T any](reader io.ReaderAt, offset int64, fixedSizeValue *T) error {
	encoded := make([]byte, getEncodedSize(fixedSizeValue))
	if _, err := reader.ReadAt(encoded, offset); err != nil {
		return fmt.Errorf("read %d bytes at offset %d: %w", len(encoded), offset, err)
	}
	return ssz.Unmarshal(encoded, fixedSizeValue)
}
