package networkdir

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/types"
)

func createNetwork(t *testing.T) *Network { return createNetworkAt(t, types.Version2) }

func createNetworkAt(t *testing.T, version uint64) *Network {
	config, _ := types.LoadPreset("small")
	genesis := &types.Genesis{
		Config: config, Members: []types.GenesisMember{{PublicKey: ed25519.GetPublicKey(ed25519.NewKeyFromSeed([32]byte{}))}},
		Groups: []types.GenesisGroup{{ValidatorCount: 1}}, Validators: []types.GenesisValidator{{Stake: 1}},
	}
	genesis.SetProtocolVersion(version)
	network, err := Create(t.TempDir(), genesis, []NodeAddress{{types.EdKey{1}, "[2001:db8::1]:9000"}})
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func TestOpenReturnsWhatWasCreated(t *testing.T) {
	created := createNetwork(t)
	if opened, err := Open(created.Path); err != nil || !reflect.DeepEqual(opened, created) {
		t.Errorf("network=%+v and error=%v, expected %+v", opened, err, created)
	}
}

func TestFormatVersionFollowsTheShapeOfTheGenesis(t *testing.T) {
	for version, expected := range map[uint64]string{types.Version1: "format_version: 1\n", types.Version2: "format_version: 2\n"} {
		network := createNetworkAt(t, version)
		content, err := os.ReadFile(filepath.Join(network.Path, PinFileName))
		if err != nil || !strings.HasPrefix(string(content), expected) {
			t.Errorf("version=%d: content=%q and error=%v, expected %q", version, content, err, expected)
		}
		_, origin, err := network.BuildGenesis()
		if err != nil || origin.State.Core.GetVersion(0) != version {
			t.Errorf("version=%d: error=%v, expected a genesis state of that version", version, err)
		}
	}
}

func TestBuildGenesisChecksThePin(t *testing.T) {
	network := createNetwork(t)
	network.GenesisRoot[0]++
	if _, _, err := network.BuildGenesis(); err == nil || !strings.Contains(err.Error(), "NODE-GENESIS-1") {
		t.Errorf("error=%v, expected NODE-GENESIS-1", err)
	}
}

func TestOpenNamesTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		"format_version: 3": "format_version=3", "format_version: 1": "genesis_root is missing", "boot_nodes: [example:9000]": "0x<public key>@host:port",
	} {
		network := createNetwork(t)
		if err := os.WriteFile(filepath.Join(network.Path, PinFileName), []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(network.Path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content=%q: error=%v, expected %q", content, err, expected)
		}
	}
}

func FuzzNodeAddress(f *testing.F) {
	f.Add(NodeAddress{Address: "a.example:1"}.String())
	f.Fuzz(func(t *testing.T, text string) {
		var first, second NodeAddress
		if first.UnmarshalText([]byte(text)) == nil && (second.UnmarshalText([]byte(first.String())) != nil || first != second) {
			t.Errorf("address=%v, expected it to survive a round trip", first)
		}
	})
}
