package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	recordFormatVersion = 1
	sectorBytes         = 512
)

// Owner is the chain and the key that a record belongs to.
type Owner struct {
	GenesisRoot types.Root
	GroupKey    types.BLSKey
}

// recordFile is the record's encoding. The file is its SSZ bytes followed by their SHA-256, 144 bytes in all.
type recordFile struct {
	FormatVersion uint64         `json:"format_version"`
	GenesisRoot   types.Root     `json:"genesis_root"`
	GroupKey      types.BLSKey   `json:"group_key"`
	LastBlockSlot uint64         `json:"last_block_slot"`
	LastVoteSlot  uint64         `json:"last_vote_slot"`
	LockPosition  types.Position `json:"lock_slot"`
}

func encodeRecord(owner Owner, record protection.Record) []byte {
	return appendChecksum(ssz.MarshalUnchecked(&recordFile{
		FormatVersion: recordFormatVersion, GenesisRoot: owner.GenesisRoot, GroupKey: owner.GroupKey,
		LastBlockSlot: record.LastBlockSlot, LastVoteSlot: record.LastVoteSlot, LockPosition: record.LockPosition,
	}))
}

func appendChecksum(encoded []byte) []byte {
	checksum := sha256.Sum256(encoded)
	return append(bytes.Clone(encoded), checksum[:]...)
}

func decodeRecord(content []byte, owner Owner) (protection.Record, error) {
	encoded := content[:max(0, len(content)-sha256.Size)]
	if !bytes.Equal(appendChecksum(encoded), content) {
		return protection.Record{}, errors.New("the record is corrupt: its checksum does not match")
	}
	var version uint64
	versionErr := ssz.Unmarshal(encoded[:min(len(encoded), 8)], &version)
	if versionErr != nil || version != recordFormatVersion {
		return protection.Record{}, fmt.Errorf("format_version=%d, expected %d", version, recordFormatVersion)
	}
	var file recordFile
	if err := ssz.Unmarshal(encoded, &file); err != nil {
		return protection.Record{}, fmt.Errorf("the record is corrupt: %w", err)
	}
	if file.GenesisRoot != owner.GenesisRoot {
		return protection.Record{}, fmt.Errorf("the record has genesis_root=%s, expected %s", file.GenesisRoot, owner.GenesisRoot)
	}
	if file.GroupKey != owner.GroupKey {
		return protection.Record{}, fmt.Errorf("the record has group key %s, expected the keystore's %s", file.GroupKey, owner.GroupKey)
	}
	return protection.Record{LastBlockSlot: file.LastBlockSlot, LastVoteSlot: file.LastVoteSlot, LockPosition: file.LockPosition}, nil
}
