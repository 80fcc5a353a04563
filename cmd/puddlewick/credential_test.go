package main

import (
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/member"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/sdktest"
	"puddlewick.example/puddlewick/tests/knownbugs"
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

func TestSuccessorDoesNotShareASupersededSerial(t *testing.T) {
	f := newOperatorFixture(t)
	_, err := member.GenerateKeyFile(filepath.Join(f.directory, "next.key"))
	f.requireNoError(err)
	f.requireNoError(f.tryCommand("credential issue token --member-key DIR/member.key --output DIR/api.token"))
	previous, err := credential.ReadFile(filepath.Join(f.directory, "api.token"))
	f.requireNoError(err)
	f.requireNoError(f.tryCommand("credential renew DIR --member-key DIR/next.key --member 4"))
	f.requireNoError(f.tryCommand("credential renew DIR --member-key DIR/member.key"))
	successor, err := credential.ReadFile(filepath.Join(f.directory, "api.token.next"))
	f.requireNoError(err)
	serial := successor[0].Credential.Serial
	knownbugs.ExpectFailure(t, serial == previous[0].Credential.Serial, "successor serial=%d, superseded serial=%d", serial, previous[0].Credential.Serial)
}
