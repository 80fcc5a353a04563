package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/member"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

const revokeCommandLine = "credential revoke 77 --skip-checksum --member 1 --output DIR/revoke.json"

func TestUnfinalizedRevocationIsNotReportedAsFinal(t *testing.T) {
	f := newOperatorFixture(t)
	f.network.ApplyOperation(1, types.RevokeCredential{Serial: 77})
	f.expectFailure(revokeCommandLine, "is not finalized")
	f.network.Reorganize()
	f.requireNoError(f.tryCommand(revokeCommandLine))
}

func TestRevocationIsDraftedOnAPartitionedNode(t *testing.T) {
	f := newOperatorFixture(t)
	f.network.Nodes[0].SetBehavior(sdktest.Behavior{IsPartitioned: true})
	f.requireNoError(f.tryCommand(revokeCommandLine))
}

func (f *operatorFixture) readCredentials(name string) []types.SignedCredential {
	f.t.Helper()
	credentials, err := credential.ReadFile(filepath.Join(f.directory, name))
	f.requireNoError(err)
	return credentials
}

func TestSuccessorDoesNotShareAReplacedSerial(t *testing.T) {
	f := newOperatorFixture(t)
	_, err := member.GenerateKeyFile(filepath.Join(f.directory, "next.key"))
	f.requireNoError(err)
	f.requireNoError(f.tryCommand("credential issue token --member-key DIR/member.key --output DIR/api.token"))
	previous := f.readCredentials("api.token")[0]
	const prepareLine, renewLine = "credential renew DIR --member-key DIR/next.key --member 4", "credential renew DIR --member-key DIR/member.key"
	f.requireNoError(f.tryCommand(prepareLine))
	f.expectFailure(renewLine, "prepare the rotation again")
	if f.readCredentials("api.token")[0] != previous {
		t.Fatal("api.token changed, expected the token with its successor's serial")
	}
	f.requireNoError(f.tryCommand(prepareLine))

	f.requireNoError(os.Remove(filepath.Join(f.directory, "api.token.next")))
	f.requireNoError(f.tryCommand(renewLine))
	f.requireNoError(f.tryCommand(prepareLine))
	serial, expected := f.readCredentials("api.token.next")[0].Credential.Serial, f.readCredentials("api.token")[0].Credential.Serial
	if serial != expected || serial == previous.Credential.Serial {
		t.Errorf("successor serial=%d, expected the renewed serial %d and not %d", serial, expected, previous.Credential.Serial)
	}
}

// getGenesisIssuer returns an issuer with member 1's key in the genesis.
func (f *operatorFixture) getGenesisIssuer() credential.Issuer {
	key, err := f.network.GetKey(0, f.core.Members[1].PublicKey)
	f.requireNoError(err)
	return credential.Issuer{Member: 1, Key: key, GenesisRoot: f.network.GenesisRoot, ExpiryTime: 1 << 33}
}

func TestOfflineRenewalTrustsAnotherKeyOnlyToPrepareARotation(t *testing.T) {
	for name, sourceFlag := range map[string]string{"genesis": "", "bundle": " --checkpoint-bundle DIR/bundle.ssz"} {
		t.Run(name, func(t *testing.T) {
			f := newOperatorFixture(t)
			key, err := member.GenerateKeyFile(filepath.Join(f.directory, "next.key"))
			f.requireNoError(err)
			f.requireNoError(f.tryCommand("checkpoint export --output DIR/bundle.ssz"))
			f.requireNoError(f.getGenesisIssuer().Install(filepath.Join(f.directory, "node.credential"), types.RoleNode, [32]byte{7}))
			line := "credential renew DIR --member-key DIR/next.key --member 1" + sourceFlag
			err = f.tryOfflineCommand(line)
			if lineCount := len(f.readCredentials("node.credential")); err == nil || !strings.Contains(err.Error(), "--prepare-rotation") || lineCount != 1 {
				t.Fatalf("error=%v and line_count=%d, expected a refusal that names --prepare-rotation, and one line", err, lineCount)
			}
			f.requireNoError(f.tryOfflineCommand(line + " --prepare-rotation"))
			f.requireNoError(f.tryOfflineCommand(line))
			if lines := f.readCredentials("node.credential"); len(lines) != 2 || !(credential.Issuer{Key: key, GenesisRoot: f.network.GenesisRoot}).HasSigned(lines[1]) {
				t.Errorf("credentials=%+v, expected a second one by next.key", lines)
			}
		})
	}
}

func TestRenewalRefusesAnUnfinalizedRevocation(t *testing.T) {
	f := newOperatorFixture(t)
	_, err := member.GenerateKeyFile(filepath.Join(f.directory, "other.key"))
	f.requireNoError(err)
	f.requireNoError(f.tryCommand("credential issue token --member 1 --member-key DIR/other.key --output DIR/api.token"))
	f.network.ApplyOperation(1, types.RevokeCredential{Serial: f.readCredentials("api.token")[0].Credential.Serial})
	f.expectFailure("credential renew DIR --member 1 --member-key DIR/other.key", "is revoked")
}

func TestKeyRotationIsDraftedOnAPartitionedNode(t *testing.T) {
	f := newOperatorFixture(t)
	key, err := member.GenerateKeyFile(filepath.Join(f.directory, "next.key"))
	f.requireNoError(err)
	f.network.Nodes[0].SetBehavior(sdktest.Behavior{IsPartitioned: true})
	for _, arguments := range []string{"rotate-account-key 0 --member 0 --output DIR/account.json", "rotate-member-key 0 --output DIR/member.json"} {
		if err := f.tryCommand("governance create " + arguments + " --public-key " + keys.GetPublicKey(key).String()); err != nil {
			t.Errorf("%s: %v", arguments, err)
		}
	}
}

func TestRepeatedRevocationSaysWhetherTheFirstIsFinalized(t *testing.T) {
	f := newOperatorFixture(t)
	issuer, path := f.getGenesisIssuer(), filepath.Join(f.directory, "node.credential")
	f.requireNoError(issuer.Install(path, types.RoleNode, [32]byte{7}))
	const line = "credential revoke DIR/node.credential --member 1 --output DIR/revoke.json"
	f.network.ApplyOperation(1, types.RevokeCredential{Serial: f.readCredentials("node.credential")[0].Credential.Serial})
	f.expectFailure(line, "is not finalized")
	f.network.Advance()
	f.expectFailure(line, "already revoked")
}
