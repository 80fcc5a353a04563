package member

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestConfigureIssuesNothingForRevokedKey(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	_, err := alder.Configure(newConfigureOptions(network, core, 0))
	must(t, err)
	path := filepath.Join(alder.GetNodePath(0), nodeconfig.NodeCredentialFileName)
	credentials, err := keys.ReadCredentialFile(path)
	must(t, err)
	core.Revocations = []types.Revocation{{Serial: credentials[0].Credential.Serial}}
	must(t, os.Remove(path))
	configuration, err := alder.Configure(newConfigureOptions(network, core, 1))
	must(t, err)
	if warnings := strings.Join(configuration.Nodes[0].Warnings, "\n"); isPresent(path) || !strings.Contains(warnings, "replace the key") {
		t.Errorf("has credential=%v warnings=%q, expected none and the cure", isPresent(path), warnings)
	}
}

func TestOfflineConfigurePinsNoKeyOfARunningNetwork(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	options := newConfigureOptions(network, core, 1)
	options.MayLackRevocations = true
	_, err := alder.Configure(options)
	must(t, err)
	path := filepath.Join(alder.GetNodePath(0), nodeconfig.SignerFileName)
	must(t, os.Remove(path))
	if _, err := alder.Configure(options); err == nil || !strings.Contains(err.Error(), "--node") || isPresent(path) {
		t.Fatalf("error=%v has signer.yaml=%v, expected a refusal that names --node", err, isPresent(path))
	}
	options.MayLackRevocations = false
	if _, err := alder.Configure(options); err != nil || !isPresent(path) {
		t.Errorf("error=%v has signer.yaml=%v, expected the file", err, isPresent(path))
	}
}
