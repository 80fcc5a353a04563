package networkdir

import (
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

var testGenesis = types.Genesis{
	Config:     types.Config{SlotDurationMs: 6000, SlotsPerCheckpoint: 32},
	Members:    make([]types.GenesisMember, 3),
	Groups:     []types.GenesisGroup{{PublicKey: types.BLSKey{1}}, {PublicKey: types.BLSKey{2}}},
	Validators: make([]types.GenesisValidator, 5),
	Accounts:   []types.GenesisAccount{{Balance: 7, Member: 2}},
}

func openEncodedGenesis(t *testing.T, encoded []byte) (*GenesisFile, error) {
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, GenesisFileName), encoded, 0o644))
	file, err := OpenGenesisFile(directory)
	if err == nil {
		t.Cleanup(func() { file.Close() })
	}
	return file, err
}

func TestReadGroupKey(t *testing.T) {
	for _, version := range []uint64{types.Version1, types.Version2, types.Version3} {
		genesis := testGenesis
		genesis.SetProtocolVersion(version)
		file, err := openEncodedGenesis(t, ssz.MarshalUnchecked(&genesis))
		requireNoError(t, err)
		if key, err := file.ReadGroupKey(1); err != nil || *key != (types.BLSKey{2}) {
			t.Errorf("version=%d: key=%v and error=%v, expected the key of group 1", version, key, err)
		}
		if key, err := file.ReadGroupKey(2); err != nil || key != nil {
			t.Errorf("version=%d: key=%v and error=%v, expected no key for a group that was added later", version, key, err)
		}
	}
}

func TestDamagedGenesisFileIsRefused(t *testing.T) {
	encoded := ssz.MarshalUnchecked(&testGenesis)
	for _, damaged := range [][]byte{encoded[:20], encoded[:300], encoded[1:], encoded[:len(encoded)-1]} {
		if _, err := openEncodedGenesis(t, damaged); err == nil {
			t.Errorf("a damaged genesis of %d bytes was accepted", len(damaged))
		}
	}
}

func FuzzGenesisFile(f *testing.F) {
	f.Add(ssz.MarshalUnchecked(&testGenesis), uint16(1))
	f.Fuzz(func(t *testing.T, encoded []byte, groupID uint16) {
		var key *types.BLSKey
		file, err := openEncodedGenesis(t, encoded)
		if err == nil {
			_, _ = buildIndex(file) // It must not panic.
			key, err = file.ReadGroupKey(uint64(groupID))
		}
		var genesis types.Genesis
		if ssz.Unmarshal(encoded, &genesis) != nil {
			return
		}
		if err != nil || file.accountCount != uint64(len(genesis.Accounts)) ||
			(key != nil) != (int(groupID) < len(genesis.Groups)) || key != nil && *key != genesis.Groups[groupID].PublicKey {
			t.Fatalf("key=%v and error=%v, expected the key and the account count of the fully decoded genesis", key, err)
		}
	})
}
