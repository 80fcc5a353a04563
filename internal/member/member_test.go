package member

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newNodeOptions(client, host string, port int) NodeOptions {
	return NodeOptions{Specs: []NodeSpec{{client, host, port}}, ValidatorCount: 2, Stake: 32, AllowsFewerClients: true}
}

// newConfigureOptions returns options for credentials that last a year from dayCount days after the Unix epoch.
func newConfigureOptions(network *networkdir.Network, core *types.StateCore, dayCount int) ConfigureOptions {
	now := time.Unix(0, 0).AddDate(0, 0, dayCount)
	return ConfigureOptions{Network: network, Finalized: core, Head: core, Now: now, ExpiryTime: uint64(now.AddDate(1, 0, 0).Unix())}
}

func createMember(t *testing.T, name, client string) *Directory {
	directory, err := Create(filepath.Join(t.TempDir(), name), Options{Name: name, AccountCount: 1, Nodes: newNodeOptions(client, name+".example", 9000)})
	requireNoError(t, err)
	return directory
}

func assembleNetwork(t *testing.T, members ...*Directory) (*networkdir.Network, *types.StateCore) {
	var paths []string
	for _, member := range members {
		paths = append(paths, member.GetContributionPath())
	}
	contributions, err := genesis.ReadContributions(paths)
	requireNoError(t, err)
	config, _ := types.LoadPreset("small")
	config.Currency = [3]byte{'E', 'U', 'R'}
	parameters := types.Genesis{Config: config}
	parameters.SetProtocolVersion(types.LatestVersion)
	assembly, err := genesis.Assemble(parameters, contributions)
	requireNoError(t, err)
	network, err := assembly.Write(filepath.Join(t.TempDir(), "network"))
	requireNoError(t, err)
	_, origin, err := network.BuildGenesis()
	requireNoError(t, err)
	return network, &origin.State.Core
}

func TestConfigureWritesARunnableNode(t *testing.T) {
	alder, birch := createMember(t, "alder", "heron"), createMember(t, "birch", "coot")
	network, core := assembleNetwork(t, alder, birch)
	requireNoError(t, birch.AddNodes(newNodeOptions("teal", "birch.example", 9003)))
	configuration, err := birch.Configure(newConfigureOptions(network, core, 0))
	requireNoError(t, err)
	if configuration.Member != 1 || *configuration.Nodes[0].GroupID != 1 || !configuration.Nodes[1].IsGroupUnregistered {
		t.Fatalf("configuration=%+v, expected member 1 with group 1 and an unregistered group", configuration)
	}
	signer, err := signerconfig.ReadFile(filepath.Join(birch.GetNodePath(0), nodeconfig.SignerFileName))
	requireNoError(t, err)
	requireNoError(t, signer.Validate())
	requireNoError(t, signer.CheckTrust(false))
	if len(signer.Nodes) != 2 || signer.Nodes[0].Client != "coot" || signer.Nodes[1].Client != "teal" {
		t.Errorf("nodes=%+v, expected its own node and its member's other node", signer.Nodes)
	}
	signingKey, err := keys.ReadKeystore(signer.Keystore, signer.PasswordFile)
	requireNoError(t, err)
	if signingKey.PublicKey() != core.Groups[1].PublicKey {
		t.Error("the keystore does not hold the key of group 1")
	}
	signerKey, err := keys.ReadEd25519File(signer.SignerKey)
	requireNoError(t, err)
	credentials, err := keys.ReadCredentialFile(signer.Credential)
	requireNoError(t, err)
	requireNoError(t, credential.Verify(credentials[0],
		credential.Holder{Role: types.RoleSigner, Subject: ed25519.GetPublicKey(signerKey)}, 0, core, network.GenesisRoot))

	// A second run keeps the operator's edits and the credentials, whose serials were noted.
	nodeFile := filepath.Join(birch.GetNodePath(0), nodeconfig.NodeFileName)
	requireNoError(t, os.WriteFile(nodeFile, []byte("edited"), 0o644))
	_, err = birch.Configure(newConfigureOptions(network, core, 1))
	requireNoError(t, err)
	content, _ := os.ReadFile(nodeFile)
	if later, _ := keys.ReadCredentialFile(signer.Credential); string(content) != "edited" || len(later) != 1 || later[0] != credentials[0] {
		t.Errorf("node.yaml=%q and credentials=%+v, expected both unchanged", content, later)
	}

	otherNetwork, otherCore := assembleNetwork(t, birch)
	if _, err := birch.Configure(newConfigureOptions(otherNetwork, otherCore, 0)); err == nil {
		t.Error("Configure switched a node to another genesis, expected an error")
	}
	if _, err := alder.Configure(newConfigureOptions(otherNetwork, otherCore, 0)); err == nil {
		t.Error("Configure accepted a key that no member has, expected an error")
	}
}

func TestConfigureRemovesForeignNodesFromAnOldSignerFile(t *testing.T) {
	alder, birch := createMember(t, "alder", "heron"), createMember(t, "birch", "coot")
	network, core := assembleNetwork(t, alder, birch)
	old := nodeconfig.NewSigner("network", "moved-data", 1, []signerconfig.Node{
		{Client: "coot", Address: "birch.example:9001", PublicKey: birch.Contribution.Nodes[0].PublicKey},
		{Client: "heron", Address: "alder.example:9001", PublicKey: alder.Contribution.Nodes[0].PublicKey},
	})
	old.FormatVersion = 0
	requireNoError(t, nodeconfig.WriteSigner(birch.GetNodePath(0), old))
	_, err := birch.Configure(newConfigureOptions(network, core, 0))
	requireNoError(t, err)
	signer, err := signerconfig.ReadFile(filepath.Join(birch.GetNodePath(0), nodeconfig.SignerFileName))
	requireNoError(t, err)
	requireNoError(t, signer.Validate())
	requireNoError(t, signer.CheckTrust(false))
	if len(signer.Nodes) != 1 || *signer.Member != 1 || filepath.Base(signer.DataDirectory) != "moved-data" || signer.MetricsPort != 19000 {
		t.Errorf("signer=%+v, expected only member 1's node with the same datadir, and metrics", signer)
	}
}

func TestRestrictSignerFileKeepsTheOperatorsEdits(t *testing.T) {
	path, member := filepath.Join(t.TempDir(), nodeconfig.SignerFileName), uint64(3)
	requireNoError(t, nodeconfig.WriteSigner(filepath.Dir(path), nodeconfig.NewSigner("network", "data", 0, []signerconfig.Node{
		{Client: "heron", Address: "private:1", PublicKey: types.EdKey{2}}, {Client: "coot", Address: "foreign:1", PublicKey: types.EdKey{3}},
	})))
	const edit = "# audited\nsignature-log: log\n"
	content, _ := os.ReadFile(path)
	requireNoError(t, os.WriteFile(path, append(content, edit...), 0o644))
	expected := nodeconfig.NewSigner("network", "data", 0, []signerconfig.Node{
		{Client: "heron", Address: "other:1", PublicKey: types.EdKey{1}, Member: &member},
		{Client: "heron", Address: "public:1", PublicKey: types.EdKey{2}, Member: &member},
	})
	for _, isRewriteExpected := range []bool{true, false} {
		if isRewritten, err := new(configurator).restrictSignerFile(path, expected); err != nil || isRewritten != isRewriteExpected {
			t.Fatalf("isRewritten=%t and error=%v, expected %t", isRewritten, err, isRewriteExpected)
		}
	}
	file, err := signerconfig.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, file.Validate())
	requireNoError(t, file.CheckTrust(false))
	content, _ = os.ReadFile(path)
	if *file.Member != member || file.RequiredClients != 1 || len(file.Nodes) != 2 ||
		file.Nodes[0].Address != "private:1" || !strings.Contains(string(content), edit) {
		t.Errorf("expected two own nodes, the edited address first, and the comment in:\n%s", content)
	}
}

func TestConfigureFollowsAReplacedNodeKey(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	options := newConfigureOptions(network, core, 0)
	_, err := alder.Configure(options)
	requireNoError(t, err)
	getPath := func(name string) string { return filepath.Join(alder.GetNodePath(0), name) }
	requireNoError(t, os.Remove(getPath(nodeconfig.NodeKeyFileName)))
	newKey, err := GenerateKeyFile(getPath(nodeconfig.NodeKeyFileName))
	requireNoError(t, err)
	if _, err := alder.Configure(options); err == nil || !strings.Contains(err.Error(), "subject=") {
		t.Errorf("error=%v, expected the previous key's credential to be named", err)
	}

	requireNoError(t, os.Remove(getPath(nodeconfig.NodeCredentialFileName)))
	requireNoError(t, os.Remove(getPath(nodeconfig.SignerFileName)))
	_, err = alder.Configure(options)
	requireNoError(t, err)
	signer, err := signerconfig.ReadFile(getPath(nodeconfig.SignerFileName))
	requireNoError(t, err)
	if expected := ed25519.GetPublicKey(newKey); signer.Nodes[0].PublicKey != expected {
		t.Errorf("the signer trusts public-key=%s, expected the new key %s", signer.Nodes[0].PublicKey, expected)
	}
}

func TestConfigureNeverListsAReplacedNodeKey(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	requireNoError(t, alder.AddNodes(newNodeOptions("coot", "alder.example", 9003)))
	options := newConfigureOptions(network, core, 0)
	signerPath := filepath.Join(alder.GetNodePath(0), nodeconfig.SignerFileName)
	keyPath := filepath.Join(alder.GetNodePath(1), nodeconfig.NodeKeyFileName)
	credentialPath := filepath.Join(alder.GetNodePath(1), nodeconfig.NodeCredentialFileName)
	expectWarnings := func(expectedCount int) {
		t.Helper()
		configuration, err := alder.Configure(options)
		requireNoError(t, err)
		if warnings := configuration.Nodes[0].Warnings; len(warnings) != expectedCount {
			t.Errorf("warnings=%q, expected %d", warnings, expectedCount)
		}
	}
	expectRefusal := func() {
		t.Helper()
		requireNoError(t, os.Rename(signerPath, signerPath+".saved"))
		if _, err := alder.Configure(options); err == nil || !strings.Contains(err.Error(), alder.GetNodePath(1)) || isPresent(signerPath) {
			t.Errorf("error=%v, expected a refusal that names node 1 and writes no signer.yaml", err)
		}
		requireNoError(t, os.Rename(signerPath+".saved", signerPath))
	}
	expectWarnings(0)

	// The key was replaced on its host, and the member directory still has the revoked one.
	credentials, err := keys.ReadCredentialFile(credentialPath)
	requireNoError(t, err)
	core.Revocations = []types.Revocation{{Serial: credentials[0].Credential.Serial}}
	expectRefusal()
	expectWarnings(1)

	// Only the contribution names a key. An existing signer.yaml needs none, and still lists the revoked one.
	requireNoError(t, os.Remove(keyPath))
	requireNoError(t, os.Remove(credentialPath))
	expectRefusal()
	expectWarnings(1)

	// The new key has moved to its host, and its credential has stayed.
	newKey, err := GenerateKeyFile(keyPath)
	requireNoError(t, err)
	expectWarnings(1)
	requireNoError(t, os.Remove(keyPath))
	requireNoError(t, os.Remove(signerPath))
	expectWarnings(0)
	signer, err := signerconfig.ReadFile(signerPath)
	requireNoError(t, err)
	if expected := ed25519.GetPublicKey(newKey); signer.Nodes[1].PublicKey != expected {
		t.Errorf("the signer trusts public-key=%s, expected the new key %s", signer.Nodes[1].PublicKey, expected)
	}
}

func TestConfigureRaisesRequiredClientsWhenItAddsAClient(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	old := nodeconfig.NewSigner("network", "data", 0,
		[]signerconfig.Node{{Client: "heron", Address: "alder.example:9001", PublicKey: alder.Contribution.Nodes[0].PublicKey}})
	old.FormatVersion = 0
	requireNoError(t, nodeconfig.WriteSigner(alder.GetNodePath(0), old))
	requireNoError(t, alder.AddNodes(newNodeOptions("teal", "alder.example", 9003)))
	_, err := alder.Configure(newConfigureOptions(network, core, 0))
	requireNoError(t, err)
	signer, err := signerconfig.ReadFile(filepath.Join(alder.GetNodePath(0), nodeconfig.SignerFileName))
	requireNoError(t, err)
	if len(signer.Nodes) != 2 || signer.RequiredClients != 2 {
		t.Errorf("SIGNER-AGREE-1: required-clients=%d with %d nodes, expected 2 and 2", signer.RequiredClients, len(signer.Nodes))
	}
}

func TestStakeNeedsThreeClients(t *testing.T) {
	path := filepath.Join(t.TempDir(), "alder")
	options := Options{Name: "alder", Nodes: NodeOptions{Specs: []NodeSpec{{"heron", "a.example", 9000},
		{"coot", "b.example", 9000}, {"coot", "c.example", 9000}}, ValidatorCount: 1, Stake: 1}}
	if _, err := Create(path, options); err == nil || isPresent(path) {
		t.Fatalf("error=%v, expected a refusal of two clients that writes nothing", err)
	}
	options.Nodes.ValidatorCount = 0
	directory, err := Create(path, options)
	requireNoError(t, err)
	requireNoError(t, directory.AddNodes(NodeOptions{Specs: []NodeSpec{{"teal", "d.example", 9000}}, ValidatorCount: 1, Stake: 1}))
}

func TestConfigureUsesAGroupThatOnlyTheHeadHas(t *testing.T) {
	alder, birch := createMember(t, "alder", "heron"), createMember(t, "birch", "coot")
	network, head := assembleNetwork(t, alder, birch)
	options := newConfigureOptions(network, head, 0)
	options.Finalized = &types.StateCore{Members: head.Members, Groups: head.Groups[:1]}
	configuration, err := birch.Configure(options)
	requireNoError(t, err)
	if node := configuration.Nodes[0]; len(node.Warnings) != 1 || !isPresent(filepath.Join(node.Path, nodeconfig.SignerFileName)) {
		t.Errorf("node=%+v, expected signer.yaml and a warning", node)
	}
	slices.Reverse(head.Groups) // A reorg has given the group another id.
	if _, err := birch.Configure(options); err == nil || !strings.Contains(err.Error(), "group-id=1, expected 0") {
		t.Errorf("error=%v, expected the outdated group-id to be named", err)
	}
}

func TestConfigureSkipsMovedProcesses(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	requireNoError(t, alder.AddNodes(newNodeOptions("coot", "alder.example", 9003)))
	network, core := assembleNetwork(t, alder)
	requireNoError(t, os.RemoveAll(alder.GetNodePath(0)))
	requireNoError(t, os.Remove(filepath.Join(alder.GetNodePath(1), nodeconfig.SignerKeyFileName)))
	configuration, err := alder.Configure(newConfigureOptions(network, core, 0))
	requireNoError(t, err)
	moved, remaining := configuration.Nodes[0], configuration.Nodes[1]
	if !moved.IsNodeKeyMissing || isPresent(moved.Path) {
		t.Errorf("node=%+v, expected its directory not to be recreated", moved)
	}
	if remaining.IsNodeKeyMissing || !remaining.IsSignerKeyMissing || isPresent(filepath.Join(remaining.Path, nodeconfig.SignerFileName)) {
		t.Errorf("node=%+v, expected a node without signer.yaml", remaining)
	}
}

func TestConfigureRenewsExpiringCredentialsUnlessRevoked(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	configureAndRead := func(dayCount int) types.Credential {
		_, err := alder.Configure(newConfigureOptions(network, core, dayCount))
		requireNoError(t, err)
		credentials, err := keys.ReadCredentialFile(filepath.Join(alder.GetNodePath(0), nodeconfig.NodeCredentialFileName))
		requireNoError(t, err)
		return credentials[0].Credential
	}
	first, renewed := configureAndRead(0), configureAndRead(340)
	core.Revocations = []types.Revocation{{Serial: renewed.Serial}}
	if last := configureAndRead(800); renewed.ExpiryTime <= first.ExpiryTime || last != renewed {
		t.Errorf("credentials=%+v, %+v and %+v, expected exactly one renewal", first, renewed, last)
	}
}

func TestKeysArePrivateAndNeverReplaced(t *testing.T) {
	directory := createMember(t, "alder", "heron")
	requireNoError(t, filepath.Walk(directory.Path, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Name() != ContributionFileName && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %s, expected no access for others", path, info.Mode())
		}
		return err
	}))
	if _, err := Create(directory.Path, Options{Name: "again", Nodes: NodeOptions{Stake: 1}}); err == nil {
		t.Error("Create succeeded on an existing directory, expected an error")
	}
	if directory.AddNodes(newNodeOptions("coot", "alder.example", 9002)) == nil {
		t.Error("AddNodes accepted overlapping ports, expected an error")
	}
	if reopened, err := Open(directory.Path); err != nil || keys.GetPublicKey(reopened.Key) != keys.GetPublicKey(directory.Key) ||
		len(reopened.Contribution.Nodes) != 1 {
		t.Errorf("error=%v, expected the original key and node", err)
	}
}

func FuzzParseNodeSpec(f *testing.F) {
	f.Add("heron@[2001:db8::1]:9000")
	f.Add("coot@a.example:65534")
	f.Fuzz(func(t *testing.T, text string) {
		if spec, err := ParseNodeSpec(text); err == nil && (spec.Client == "" || spec.Host == "" || spec.PeerPort < 1 || spec.PeerPort+2 > 65535) {
			t.Errorf("spec=%+v, expected a client, a host and three ports", spec)
		}
	})
}

func TestConfigureSignsTheContributionWithARotatedKey(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	alder.Key = ed25519.NewKeyFromSeed(generateSeed())
	core.Members[0].PublicKey = keys.GetPublicKey(alder.Key)
	_, err := alder.Configure(newConfigureOptions(network, core, 0))
	requireNoError(t, err)
	contribution, err := genesis.ReadContribution(alder.GetContributionPath())
	requireNoError(t, err)
	if contribution.PublicKey != core.Members[0].PublicKey {
		t.Errorf("public_key=%s, expected the current %s", contribution.PublicKey, core.Members[0].PublicKey)
	}
}

func TestConfigureRewritesFilesThatAPowerLossLeftEmpty(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	_, err := alder.Configure(newConfigureOptions(network, core, 0))
	requireNoError(t, err)
	for _, name := range []string{nodeconfig.NodeFileName, "network/contributions/000.json", nodeconfig.SignerFileName} {
		path := filepath.Join(alder.GetNodePath(0), name)
		expected, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, os.Truncate(path, 0))
		_, err = alder.Configure(newConfigureOptions(network, core, 0))
		requireNoError(t, err)
		if content, err := os.ReadFile(path); err != nil || !slices.Equal(content, expected) {
			t.Errorf("%s has %d bytes and error=%v, expected its %d bytes", name, len(content), err, len(expected))
		}
	}
}

func TestConfigureKeepsANodeThatWasAddedConcurrently(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	reopened, err := Open(alder.Path)
	requireNoError(t, err)
	requireNoError(t, reopened.AddNodes(NodeOptions{Specs: []NodeSpec{{Client: "teal", Host: "added.example",
		PeerPort: 9000}}, Stake: 1, AllowsFewerClients: true}))
	alder.Key = ed25519.NewKeyFromSeed(generateSeed())
	core.Members[0].PublicKey = keys.GetPublicKey(alder.Key)
	_, configureErr := alder.Configure(newConfigureOptions(network, core, 0))
	contribution, err := genesis.ReadContribution(alder.GetContributionPath())
	requireNoError(t, err)
	if configureErr == nil || len(contribution.Nodes) != 2 {
		t.Errorf("error=%v and node_count=%d, expected a refusal and 2", configureErr, len(contribution.Nodes))
	}
}
