package member

import (
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// The revocation stands for a node credential of version 0.2.0, whose random serial only the deleted file tied to the key.
func TestConfigureDoesNotAdmitARevokedKeyAfterItsConfigurationIsDeleted(t *testing.T) {
	alder := createMember(t, "alder", "heron")
	network, core := assembleNetwork(t, alder)
	options := newConfigureOptions(network, core, 0)
	_, err := alder.Configure(options)
	must(t, err)
	core.Revocations = []types.Revocation{{Serial: 77}}
	credentialPath := filepath.Join(alder.GetNodePath(0), nodeconfig.NodeCredentialFileName)
	must(t, os.Remove(credentialPath))
	if _, err := alder.Configure(options); err != nil || isPresent(credentialPath) {
		t.Fatalf("with node.yaml: error=%v has credential=%t, expected neither", err, isPresent(credentialPath))
	}
	must(t, os.Remove(filepath.Join(alder.GetNodePath(0), nodeconfig.NodeFileName)))
	_, err = alder.Configure(options)
	hasCredential := isPresent(credentialPath)
	knownbugs.ExpectFailure(t, hasCredential, "without node.yaml: error=%v has credential=%t, expected no credential", err, hasCredential)
}
