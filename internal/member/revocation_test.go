package member

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	credentialrules "puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestConfigureIssuesNothingForRevokedKey(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	_, err := alder.Configure(newConfigureOptions(network, core, 0))
	requireNoError(t, err)
	path := filepath.Join(alder.GetNodePath(0), nodeconfig.NodeCredentialFileName)
	credentials, err := keys.ReadCredentialFile(path)
	requireNoError(t, err)
	core.Revocations = []types.Revocation{{Serial: credentials[0].Credential.Serial}}
	requireNoError(t, os.Remove(path))
	configuration, err := alder.Configure(newConfigureOptions(network, core, 1))
	requireNoError(t, err)
	if warnings := strings.Join(configuration.Nodes[0].Warnings, "\n"); isPresent(path) || !strings.Contains(warnings, "replace the key") {
		t.Errorf("has credential=%v warnings=%q, expected none and the remediation", isPresent(path), warnings)
	}
}

func TestOfflineConfigurePinsNoKeyOfARunningNetwork(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	options := newConfigureOptions(network, core, 1)
	options.MayLackRevocations = true
	_, err := alder.Configure(options)
	requireNoError(t, err)
	path := filepath.Join(alder.GetNodePath(0), nodeconfig.SignerFileName)
	requireNoError(t, os.Remove(path))
	if _, err := alder.Configure(options); err == nil || !strings.Contains(err.Error(), "--node") || isPresent(path) {
		t.Fatalf("error=%v has signer.yaml=%v, expected a refusal that names --node", err, isPresent(path))
	}
	options.MayLackRevocations = false
	if _, err := alder.Configure(options); err != nil || !isPresent(path) {
		t.Errorf("error=%v has signer.yaml=%v, expected the file", err, isPresent(path))
	}
}

func TestOfflineConfigureUpgradesAnOldSignerFile(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	options := newConfigureOptions(network, core, 1)
	options.MayLackRevocations = true
	_, err := alder.Configure(options)
	requireNoError(t, err)
	path := filepath.Join(alder.GetNodePath(0), nodeconfig.SignerFileName)
	signer, err := signerconfig.ReadFile(path)
	requireNoError(t, err)
	signer.FormatVersion, signer.Member, signer.Nodes[0].Member = 0, nil, nil
	requireNoError(t, nodeconfig.WriteSigner(alder.GetNodePath(0), *signer))
	_, err = alder.Configure(options)
	requireNoError(t, err)
	signer, err = signerconfig.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, signer.CheckTrust(false))
}

// Version 0.2.0 gave each credential a random serial, so the chain does not show whose key is revoked.
func TestConfigureDoesNotReplaceADeletedCredentialThatMayBeRevoked(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	options := newConfigureOptions(network, core, 0)
	core.Revocations = []types.Revocation{{Serial: 77}}
	_, err := alder.Configure(options)
	requireNoError(t, err)
	for _, name := range []string{nodeconfig.SignerCredentialFileName, nodeconfig.NodeCredentialFileName} {
		path := filepath.Join(alder.GetNodePath(0), name)
		requireNoError(t, os.Remove(path))
		configuration, err := alder.Configure(options)
		requireNoError(t, err)
		if warnings := strings.Join(configuration.Nodes[0].Warnings, "\n"); isPresent(path) || !strings.Contains(warnings, name) {
			t.Errorf("%s: has credential=%v warnings=%q, expected none and a warning", name, isPresent(path), warnings)
		}
	}
	requireNoError(t, os.Remove(filepath.Join(alder.GetNodePath(0), nodeconfig.SignerFileName)))
	if _, err := alder.Configure(options); err == nil || !strings.Contains(err.Error(), "credential issue") {
		t.Errorf("error=%v, expected a refusal to list that node, with the remediation", err)
	}
}

// The revocation stands for a node credential of version 0.2.0, whose random serial only the deleted file tied to the key.
func TestConfigureDoesNotAdmitARevokedKeyAfterItsConfigurationIsDeleted(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	options := newConfigureOptions(network, core, 0)
	_, err := alder.Configure(options)
	requireNoError(t, err)
	core.Revocations = []types.Revocation{{Serial: 77}}
	credentialPath := filepath.Join(alder.GetNodePath(0), nodeconfig.NodeCredentialFileName)
	requireNoError(t, os.Remove(credentialPath))
	if _, err := alder.Configure(options); err != nil || isPresent(credentialPath) {
		t.Fatalf("with node.yaml: error=%v has credential=%t, expected neither", err, isPresent(credentialPath))
	}
	requireNoError(t, os.Remove(filepath.Join(alder.GetNodePath(0), nodeconfig.NodeFileName)))
	_, err = alder.Configure(options)
	if isPresent(credentialPath) {
		t.Errorf("without node.yaml: error=%v and a credential, expected no credential", err)
	}
}

func TestConfigureChecksAMovedSigner(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	_, err := alder.Configure(newConfigureOptions(network, core, 0))
	requireNoError(t, err)
	nodePath, signerPath := alder.GetNodePath(0), filepath.Join(alder.Path, "signers", "0")
	for _, name := range []string{nodeconfig.NodeCredentialFileName, nodeconfig.SignerCredentialFileName} {
		credentials, err := keys.ReadCredentialFile(filepath.Join(nodePath, name))
		requireNoError(t, err)
		core.Revocations = append(core.Revocations, types.Revocation{Serial: credentials[0].Credential.Serial})
	}
	requireNoError(t, os.MkdirAll(signerPath, 0o700))
	for _, name := range []string{nodeconfig.SignerKeyFileName, nodeconfig.SignerCredentialFileName, nodeconfig.SignerFileName} {
		requireNoError(t, os.Rename(filepath.Join(nodePath, name), filepath.Join(signerPath, name)))
	}
	configuration, err := alder.Configure(newConfigureOptions(network, core, 1))
	requireNoError(t, err)
	warnings := strings.Join(configuration.Nodes[0].Warnings, "\n")
	for _, expected := range []string{signerPath + ": signer.yaml lists", filepath.Join(signerPath, nodeconfig.SignerCredentialFileName)} {
		if !strings.Contains(warnings, expected) {
			t.Errorf("warnings=%q, expected %q", warnings, expected)
		}
	}
	if isPresent(filepath.Join(nodePath, nodeconfig.SignerFileName)) {
		t.Errorf("%s has signer.yaml, expected none", nodePath)
	}
}

// replaceNodeKey gives the node at index a new key and credential, and returns that key.
func replaceNodeKey(t *testing.T, directory *Directory, index int, options ConfigureOptions) types.EdKey {
	t.Helper()
	keyPath := filepath.Join(directory.GetNodePath(index), nodeconfig.NodeKeyFileName)
	requireNoError(t, os.Remove(keyPath))
	requireNoError(t, os.Remove(filepath.Join(directory.GetNodePath(index), nodeconfig.NodeCredentialFileName)))
	key, err := GenerateKeyFile(keyPath)
	requireNoError(t, err)
	_, err = directory.Configure(options)
	requireNoError(t, err)
	return keys.GetPublicKey(key)
}

func TestConfigureNamesEachReplacedNodeKey(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		alder := createMember(t, "alder", "heron")
		network, core := assembleNetwork(t, alder)
		options, signerPath := newConfigureOptions(network, core, 0), filepath.Join(alder.GetNodePath(0), nodeconfig.SignerFileName)
		_, err := alder.Configure(options)
		requireNoError(t, err)
		requireNoError(t, os.Remove(signerPath))
		secondKey := replaceNodeKey(t, alder, 0, options)
		replaceNodeKey(t, alder, 0, options)
		if isRevoked { // The entry has a private address, which no node of the directory has.
			core.Revocations = []types.Revocation{{Serial: credentialrules.GetKeySerial(0, secondKey, network.GenesisRoot)}}
			content, err := os.ReadFile(signerPath)
			requireNoError(t, err)
			requireNoError(t, os.WriteFile(signerPath, []byte(strings.ReplaceAll(string(content), "alder.example", "private.example")), 0o600))
		}
		configuration, err := alder.Configure(options)
		requireNoError(t, err)
		if warnings := strings.Join(configuration.Nodes[0].Warnings, "\n"); !strings.Contains(warnings, secondKey.String()) {
			t.Errorf("is_revoked=%t: warnings=%q, expected public-key=%s", isRevoked, warnings, secondKey)
		}
	}
}
