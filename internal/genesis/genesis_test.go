package genesis

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
)

const testSeed devnetdir.Seed = "not the default"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newValidators(t testing.TB, seed devnetdir.Seed, index int) []types.NewValidator {
	group, err := seed.DeriveGroup(index, 2)
	requireNoError(t, err)
	return ProveValidators(group, 32)
}

func newContribution(t testing.TB, index int, name string) *Contribution {
	contribution := &Contribution{
		Name: name, Accounts: []Account{{PublicKey: ed25519.GetPublicKey(testSeed.DeriveAccountKey(uint64(index))), Balance: 100}},
		Nodes: []Node{{
			Client: "heron", PublicKey: ed25519.GetPublicKey(testSeed.DeriveProcessKey(index, devnetdir.NodeProcess)), Validators: newValidators(t, testSeed, index),
			PeerAddress: fmt.Sprintf("n%d.example:9000", index), DirectAddress: fmt.Sprintf("n%d.example:9001", index),
		}},
	}
	requireNoError(t, contribution.Sign(testSeed.DeriveMemberKey(uint64(index))))
	return contribution
}

func newConfig() types.Config {
	config, _ := types.LoadPreset("small")
	config.Currency = [3]byte{'C', 'H', 'F'}
	return config
}

func newParameters(version uint64) types.Genesis {
	parameters := types.Genesis{Config: newConfig()}
	parameters.SetProtocolVersion(version)
	return parameters
}

func writeNetwork(t *testing.T, contributions ...*Contribution) *networkdir.Network {
	assembly, err := Assemble(newParameters(types.LatestVersion), contributions)
	requireNoError(t, err)
	network, err := assembly.Write(filepath.Join(t.TempDir(), "network"))
	requireNoError(t, err)
	return network
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected %q", err, expected)
	}
}

func TestAssemblyIgnoresTheOrderOfContributions(t *testing.T) {
	alder, birch := newContribution(t, 0, "Alder"), newContribution(t, 1, "Birch")
	network := writeNetwork(t, birch, alder)
	if other := writeNetwork(t, alder, birch); other.GenesisRoot != network.GenesisRoot || network.Config.IsDevelopment {
		t.Fatalf("roots=%s and %s, expected one root of a real network", network.GenesisRoot, other.GenesisRoot)
	}
	assembly, err := Verify(network)
	requireNoError(t, err)
	requireNoError(t, assembly.CheckIncluded(birch))
	expectError(t, assembly.CheckIncluded(newContribution(t, 1, "Renamed")), "lacks this contribution")
	if summary := assembly.Summarize(); summary.TotalStake != 128 || summary.Members[1].Name != "Birch" || summary.Members[1].FirstAccount != 1 {
		t.Errorf("summary=%+v, expected Birch as member 1 with account 1", summary)
	}
}

func TestVerifyAcceptsEachProtocolVersion(t *testing.T) {
	for _, version := range []uint64{types.Version1, types.Version2, types.Version3} {
		assembly, err := Assemble(newParameters(version), []*Contribution{newContribution(t, 0, "Alder")})
		requireNoError(t, err)
		network, err := assembly.Write(filepath.Join(t.TempDir(), "network"))
		requireNoError(t, err)
		verified, err := Verify(network)
		requireNoError(t, err)
		if actual := verified.Genesis.GetProtocolVersion(); actual != version {
			t.Errorf("protocol version=%d, expected %d", actual, version)
		}
	}
}

// Bug 340.
func TestVerifyRefusesANewNetworkOfVersion1(t *testing.T) {
	parameters := newParameters(types.Version1)
	parameters.Config.GenesisTime = uint64(time.Now().Add(time.Hour).Unix())
	assembly, err := Assemble(parameters, []*Contribution{newContribution(t, 0, "Alder")})
	requireNoError(t, err)
	network, err := assembly.Write(filepath.Join(t.TempDir(), "network"))
	requireNoError(t, err)
	if _, err := Verify(network); err == nil || !strings.Contains(err.Error(), "protocol_version=1") {
		t.Errorf("error=%v, expected a refusal of protocol_version=1", err)
	}
}

func TestSummaryShowsStakeThatLacksClients(t *testing.T) {
	alder, birch, unstaked := newContribution(t, 0, "Alder"), newContribution(t, 1, "Birch"), &Contribution{Name: "Cedar"}
	alder.Nodes = append(alder.Nodes, Node{Client: "coot"}, Node{Client: "teal"})
	birch.Nodes = append(birch.Nodes, Node{Client: "coot"}, Node{Client: "heron"})
	warnings := (&Assembly{Contributions: []*Contribution{alder, birch, unstaked}}).Summarize().ListWarnings()
	if last := warnings[len(warnings)-1]; !strings.HasPrefix(last, "50.0% of the stake") || !strings.HasSuffix(last, `: "Birch".`) {
		t.Errorf("warnings=%q, expected only Birch's half of the stake to lack clients", warnings)
	}
}

func TestAssembleRefusesBadContributions(t *testing.T) {
	for _, testCase := range []struct {
		expected string
		change   func(changed, other *Contribution)
	}{
		{"bad_possession_proof", func(c, other *Contribution) {
			c.Nodes[0].Validators[1].PossessionProof = other.Nodes[0].Validators[1].PossessionProof
		}},
		{"duplicate_key", func(c, other *Contribution) { c.Nodes[0].Validators[1] = other.Nodes[0].Validators[1] }},
		{"name=alder", func(c, _ *Contribution) { c.Name = "ALDER" }},
		{"address=n0.example:9000", func(c, other *Contribution) { c.Nodes[0].DirectAddress = other.Nodes[0].PeerAddress }},
		{"GEN-SUPPLY-1", func(c, _ *Contribution) { c.Accounts[0].Balance = 1<<64 - 1 }},
		{"devnet key", func(c, _ *Contribution) { requireNoError(t, c.Sign(devnetdir.DefaultSeed.DeriveMemberKey(39))) }},
		{"weak key", func(c, _ *Contribution) { c.PublicKey = types.EdKey{} }},
		{"weak key", func(c, _ *Contribution) { c.Nodes[0].PublicKey = types.EdKey{1} }},
		{"weak key", func(c, _ *Contribution) { c.Accounts[0].PublicKey = types.EdKey{2} }}, // It does not decode.
		{"devnet key", func(c, _ *Contribution) {
			c.Accounts[0].PublicKey = ed25519.GetPublicKey(devnetdir.DefaultSeed.DeriveAccountKey(99_999))
		}},
		{"devnet key", func(c, _ *Contribution) { c.Nodes[0].Validators = newValidators(t, devnetdir.DefaultSeed, 599) }},
	} {
		other, changed := newContribution(t, 0, "Alder"), newContribution(t, 1, "Birch")
		testCase.change(changed, other)
		_, err := Assemble(newParameters(types.LatestVersion), []*Contribution{other, changed})
		expectError(t, err, testCase.expected)
	}
}

func TestVerifyDetectsAnAssemblerWhoAddsMoney(t *testing.T) {
	network := writeNetwork(t, newContribution(t, 0, "Alder"))
	genesis, err := network.ReadGenesis()
	requireNoError(t, err)
	genesis.Accounts[0].Balance++
	network, err = networkdir.Create(network.Path, genesis, nil)
	requireNoError(t, err)
	_, err = Verify(network)
	expectError(t, err, "differs from the genesis")

	path := filepath.Join(network.Path, contributionsDirectoryName, "000.json")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, bytes.Replace(content, []byte(`"100"`), []byte(`"101"`), 1), 0o644))
	_, err = Verify(network)
	expectError(t, err, "signature does not verify")
}

func TestCheckWithClientComparesThePrintedRoot(t *testing.T) {
	expectError(t, CheckWithClient(t.Context(), "echo", writeNetwork(t, newContribution(t, 0, "Alder"))), "echo computes genesis_root=")
}

func FuzzParseContribution(f *testing.F) {
	encoded, err := json.Marshal(newContribution(f, 0, "Alder"))
	requireNoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, content []byte) {
		if contribution, err := parseContribution(content); err == nil {
			if name, err := EncodeName(contribution.Name); err != nil || DecodeName(name) != contribution.Name {
				t.Errorf("name=%q, expected it to survive the state's encoding", contribution.Name)
			}
		}
	})
}
