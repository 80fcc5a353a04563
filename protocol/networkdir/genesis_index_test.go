package networkdir

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"reflect"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/types"
)

// cachedAccountCount exceeds minCachedGenesisSize, and leaves the last chunk incomplete.
const cachedAccountCount = 6*types.ChunkElements + 5

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createCachedNetwork(t testing.TB, version uint64) *Network {
	config, _ := types.LoadPreset("small")
	genesis := &types.Genesis{Config: config, Groups: []types.GenesisGroup{{ValidatorCount: 1}}, Validators: []types.GenesisValidator{{Stake: 1}}}
	for member := range byte(3) {
		genesis.Members = append(genesis.Members, types.GenesisMember{PublicKey: ed25519.GetPublicKey(ed25519.NewKeyFromSeed([32]byte{member}))})
	}
	for index := range uint64(cachedAccountCount) {
		genesis.Accounts = append(genesis.Accounts, types.GenesisAccount{PublicKey: genesis.Members[0].PublicKey, Balance: index, Member: index % 3})
	}
	genesis.SetProtocolVersion(version)
	network, err := Create(t.TempDir(), genesis, nil)
	requireNoError(t, err)
	network.CacheDirectory = t.TempDir()
	return network
}

func openIndex(t testing.TB, network *Network) *GenesisIndex {
	index, err := network.OpenGenesisIndex()
	requireNoError(t, err)
	t.Cleanup(func() { index.Close() })
	return index
}

// flipBit changes one bit of a file. A negative offset counts from its end.
func flipBit(t *testing.T, path string, offset int) {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	content[(offset+len(content))%len(content)] ^= 1
	requireNoError(t, os.WriteFile(path, content, 0o644))
}

func TestIndexDescribesTheGenesisState(t *testing.T) {
	for _, version := range []uint64{types.Version1, types.Version2, types.Version3} {
		network := createCachedNetwork(t, version)
		_, origin, err := network.BuildGenesis()
		requireNoError(t, err)
		expected, _ := proofs.SplitState(origin.State)
		for _, index := range []*GenesisIndex{openIndex(t, network), openIndex(t, network)} { // The second is from the cache.
			chunk, err := index.ReadAccountChunk(6)
			if err != nil || !slices.Equal(chunk, origin.State.Accounts[6*types.ChunkElements:]) ||
				!slices.Equal(index.Manifest.AccountChunkRoots, expected.AccountChunkRoots) {
				t.Errorf("version=%d: last chunk=%v and error=%v, expected the accounts and chunk roots of the genesis state", version, chunk, err)
			}
			if !slices.EqualFunc(index.AccountMembers, origin.State.Accounts,
				func(member uint8, account types.Account) bool { return uint64(member) == account.Member }) {
				t.Errorf("version=%d: the members differ from those of the genesis state", version)
			}
		}
	}
}

func TestChangedAccountIsRefusedWithAndWithoutTheCache(t *testing.T) {
	network := createCachedNetwork(t, types.Version3)
	openIndex(t, network)
	flipBit(t, network.getGenesisPath(), -8) // The last account's member.
	if _, err := openIndex(t, network).ReadAccountChunk(6); !errors.Is(err, ErrWrongGenesis) {
		t.Errorf("with the cache: error=%v, expected ErrWrongGenesis", err)
	}
	network.CacheDirectory = t.TempDir()
	if _, err := network.OpenGenesisIndex(); !errors.Is(err, ErrWrongGenesis) {
		t.Errorf("without the cache: error=%v, expected ErrWrongGenesis", err)
	}
}

func TestChangedConfigIsRefusedWithTheCache(t *testing.T) {
	network := createCachedNetwork(t, types.Version3)
	openIndex(t, network)
	network.Config.GenesisTime++
	if _, err := network.OpenGenesisIndex(); !errors.Is(err, ErrWrongGenesis) {
		t.Errorf("error=%v, expected ErrWrongGenesis", err)
	}
}

func TestUnusableCacheIsComputedAgain(t *testing.T) {
	network := createCachedNetwork(t, types.Version3)
	expected := openIndex(t, network)
	path := network.getIndexPath(expected.GenesisFile)
	foreign := *expected
	foreign.Manifest.Core.TotalSupply++
	for name, damage := range map[string]func(){
		"member":        func() { flipBit(t, path, checksumSize+1) },
		"truncated":     func() { requireNoError(t, os.Truncate(path, 3)) },
		"another chain": func() { requireNoError(t, os.WriteFile(path, foreign.encodeIndex(), 0o644)) },
		"not writable":  func() { network.CacheDirectory = network.getGenesisPath() },
	} {
		directory := network.CacheDirectory
		damage()
		if index := openIndex(t, network); !reflect.DeepEqual(index.encodeIndex(), expected.encodeIndex()) {
			t.Errorf("%s: the index differs from the first one", name)
		}
		network.CacheDirectory = directory
	}
}

func FuzzDecodeIndex(f *testing.F) {
	file := &GenesisFile{accountCount: 2}
	f.Add((&GenesisIndex{AccountMembers: []uint8{0, 1}, Manifest: types.StateManifest{AccountCount: 2}}).encodeIndex()[checksumSize:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		content := append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(payload)), payload...)
		if index := decodeIndex(file, content); index != nil && !slices.Equal(index.encodeIndex(), content) {
			t.Errorf("content=%x, expected it to survive a round trip", content)
		}
	})
}
