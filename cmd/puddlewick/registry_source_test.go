package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/internal/member"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// operatorFixture runs commands with the manual's $ONLINE.
type operatorFixture struct {
	sdktest.Bank
	t         *testing.T
	network   *sdktest.Network
	core      *types.StateCore
	directory string
}

func newOperatorFixture(t *testing.T) *operatorFixture {
	return newOperatorFixtureAt(t, types.LatestVersion)
}

func newOperatorFixtureAt(t *testing.T, protocolVersion uint64) *operatorFixture {
	t.Parallel()
	network := sdktest.New(sdktest.Options{Seed: 1, NodeCount: 1, ProtocolVersion: protocolVersion})
	for range 2 * network.Config.SlotsPerEpoch {
		network.Advance()
	}
	f := &operatorFixture{network.ServeBank(t), t, network, &network.GetFinalizedChain()[0].State.Core, t.TempDir()}
	key, err := member.GenerateKeyFile(filepath.Join(f.directory, "member.key"))
	f.requireNoError(err)
	network.ApplyOperation(0, types.AdmitMember{PublicKey: keys.GetPublicKey(key), Name: [32]byte{'e', 'l', 'm'}})
	network.Advance()
	return f
}

func (f *operatorFixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// tryCommand replaces DIR in line by the fixture's directory.
func (f *operatorFixture) tryCommand(line string) error {
	return f.tryOfflineCommand(line + " --node " + f.NodeURLs[0])
}

func (f *operatorFixture) tryOfflineCommand(line string) error {
	root := newRootCommand()
	root.SetArgs(append(strings.Fields(strings.ReplaceAll(line, "DIR", f.directory)), "--network-dir", f.NetworkPath))
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	return root.ExecuteContext(withNetworkClock(f.t.Context(), f.network))
}

func (f *operatorFixture) expectFailure(line, expected string) {
	f.t.Helper()
	if err := f.tryCommand(line); err == nil || !strings.Contains(err.Error(), expected) {
		f.t.Errorf("%s: error=%v, expected %q", line, err, expected)
	}
}

// Bug 905.
func TestOperatorCommandsMarkAStateThatMayBeOld(t *testing.T) {
	for name, test := range map[string]struct {
		line          string
		hasOutputFile bool
	}{
		"issue":  {"credential issue token --member-key DIR/member.key --output DIR/output", true},
		"export": {"checkpoint export --output DIR/output", true},
		"status": {"governance status", false},
		"draft":  {"governance create issue --account 1 --amount 5 --output DIR/output", true},
		"list":   {"account list --member 0", false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newOperatorFixture(t)
			f.network.SetStalled(true)
			err := f.tryCommand(test.line)
			if getExitStatus(err) != exitNotCurrent || !strings.Contains(err.Error(), "finalized slot=17 (2027-01-15T08:00:17Z)") {
				t.Errorf("error=%v, expected exit status %d and the finalized slot", err, exitNotCurrent)
			}
			if err := os.Remove(filepath.Join(f.directory, "output")); (err == nil) != test.hasOutputFile {
				t.Errorf("removing the output gave error=%v, expected hasOutputFile=%t", err, test.hasOutputFile)
			}
			f.network.SetStalled(false)
			f.requireNoError(f.tryCommand(test.line))
		})
	}
}

func TestOperationFromAStateThatMayBeOldIsNotSubmitted(t *testing.T) {
	f := newOperatorFixture(t)
	f.network.SetStalled(true)
	err := f.tryCommand("governance create issue --account 1 --amount 5 --member-key DIR/member.key --submit")
	if getExitStatus(err) != exitFailure || !errors.Is(err, sdk.ErrNotCurrent) {
		t.Errorf("error=%v, expected a failure with ErrNotCurrent", err)
	}
}

func TestContributionOfAFormerKeyIsNotAdmitted(t *testing.T) {
	f := newOperatorFixture(t)
	former, err := member.Create(filepath.Join(f.directory, "elm"), member.Options{Name: "Elm", Nodes: member.NodeOptions{Stake: 1}})
	f.requireNoError(err)
	f.expectFailure("governance create change-set --add DIR/elm/contribution.json --output DIR/change.json", "`member configure`")
	f.expectFailure("governance create admit-member DIR/elm/contribution.json --output DIR/draft.json", "member 4 already has")

	file, err := governance.NewFile(f.network.GenesisRoot, f.core,
		types.AdmitMember{PublicKey: former.Contribution.PublicKey, Name: [32]byte{'E', 'l', 'm'}}, 0, 1000)
	f.requireNoError(err)
	f.requireNoError(file.Write(filepath.Join(f.directory, "admit.json")))
	f.expectFailure("governance sign DIR/admit.json --yes --member-key DIR/member.key", "member 4 already has")

	f.network.ApplyOperation(0, types.RemoveMember{Member: 4})
	f.network.Advance()
	f.requireNoError(f.tryCommand("governance sign DIR/admit.json --yes --member-key DIR/member.key --member 0"))
}

func TestSerialOfAKeyIsRevokedOnlyOnRequest(t *testing.T) {
	f := newOperatorFixture(t)
	key, err := member.GenerateKeyFile(filepath.Join(f.directory, "node.key"))
	f.requireNoError(err)
	f.requireNoError(f.tryCommand("credential issue node --member-key DIR/member.key --output DIR/node.credential --public-key " +
		keys.GetPublicKey(key).String()))
	credentials, err := keys.ReadCredentialFile(filepath.Join(f.directory, "node.credential"))
	f.requireNoError(err)
	line := fmt.Sprintf("credential revoke %d --member-key DIR/member.key --output DIR/revoke.json", credentials[0].Credential.Serial)
	f.expectFailure(line, "--revoke-key")
	f.expectFailure(line+" --skip-checksum", "--revoke-key")
	f.requireNoError(f.tryCommand(strings.Replace(line, "revoke.json", "key.json", 1) + " --revoke-key"))
}

func TestNextKeySignsOnlyItsOwnMembersRotation(t *testing.T) {
	f := newOperatorFixture(t)
	key, err := member.GenerateKeyFile(filepath.Join(f.directory, "next.key"))
	f.requireNoError(err)
	file, err := governance.NewFile(f.network.GenesisRoot, f.core, types.RotateMemberKey{Member: 0, PublicKey: keys.GetPublicKey(key)}, 0, 1000)
	f.requireNoError(err)
	f.requireNoError(file.Write(filepath.Join(f.directory, "rotate.json")))
	const line = "governance sign DIR/rotate.json --yes --member-key DIR/next.key"
	f.expectFailure(line, "replaces the key of member 0")
	f.expectFailure(line+" --member 1", "replaces the key of member 0")
	f.requireNoError(f.tryCommand(line + " --member 0"))
}

func TestDraftRefusesAMemberIndexThatIsNotFinalized(t *testing.T) {
	f := newOperatorFixture(t)
	nodes := member.NodeOptions{Specs: []member.NodeSpec{{Client: "heron", Host: "fir.example", PeerPort: 9000}},
		ValidatorCount: 1, Stake: 1, AllowsFewerClients: true}
	fir, err := member.Create(filepath.Join(f.directory, "fir"), member.Options{Name: "Fir", Nodes: nodes})
	f.requireNoError(err)
	f.network.ApplyOperation(0, types.AdmitMember{PublicKey: fir.Contribution.PublicKey, Name: [32]byte{'F', 'i', 'r'}})
	lines := []string{
		"governance create remove-member 5 --output DIR/remove.json",
		"governance create change-set --add DIR/fir/contribution.json --output DIR/change.json",
		"governance create rotate-member-key 5 --output DIR/rotate.json --public-key " + fir.Contribution.Nodes[0].PublicKey.String(),
	}
	for _, line := range lines {
		expected := "member=5 is not finalized"
		if strings.Contains(line, "change-set") { // It names the member by its key, which only the finalized state may resolve.
			expected = "wait until that is finalized"
		}
		f.expectFailure(line, expected)
	}
	f.network.Advance()
	for _, line := range lines {
		f.requireNoError(f.tryCommand(line))
	}
}

func TestTokenSerialAfterARotationIsRevokedOnlyOnRequest(t *testing.T) {
	f := newOperatorFixture(t)
	key, err := member.GenerateKeyFile(filepath.Join(f.directory, "next.key"))
	f.requireNoError(err)
	f.requireNoError(f.tryCommand("credential issue token --member 1 --member-key DIR/next.key --output DIR/api.token"))
	tokens, err := credential.ReadFile(filepath.Join(f.directory, "api.token"))
	f.requireNoError(err)
	line := fmt.Sprintf("credential revoke %d --member 1 --output DIR/", tokens[0].Credential.Serial)
	f.requireNoError(f.tryCommand(line + "before.json"))
	f.network.ApplyOperation(0, types.RotateMemberKey{Member: 1, PublicKey: keys.GetPublicKey(key)})
	f.network.Advance()
	f.expectFailure(line+"after.json", "--revoke-successor")
	f.requireNoError(f.tryCommand(line + "after.json --revoke-successor"))
	f.requireNoError(f.tryCommand("credential revoke DIR/api.token --member 1 --output DIR/file.json"))
}

// Serial 77 stands for a credential of version 0.2.0, which only its file ties to a key.
func TestIssueRefusesAKeyThatMayBeRevoked(t *testing.T) {
	f := newOperatorFixture(t)
	memberKey, err := member.GenerateKeyFile(filepath.Join(f.directory, "next.key"))
	f.requireNoError(err)
	nodeKey, err := member.GenerateKeyFile(filepath.Join(f.directory, "node.key"))
	f.requireNoError(err)
	f.network.ApplyOperation(1, types.RevokeCredential{Serial: 77})
	f.network.ApplyOperation(0, types.RotateMemberKey{Member: 1, PublicKey: keys.GetPublicKey(memberKey)})
	f.network.Advance()
	line := "credential issue node --member-key DIR/next.key --output DIR/node.credential --public-key " + keys.GetPublicKey(nodeKey).String()
	f.expectFailure(line, "--never-revoked")
	f.requireNoError(f.tryCommand(line + " --never-revoked"))
	f.requireNoError(f.tryCommand(line)) // The file now has a credential for the key.
}

func TestAccountsOfARemovedMemberAreListedOnAPartitionedNode(t *testing.T) {
	f := newOperatorFixture(t)
	f.network.ApplyOperation(0, types.RemoveMember{Member: 4})
	f.network.Advance()
	f.network.Nodes[0].SetBehavior(sdktest.Behavior{IsPartitioned: true})
	f.requireNoError(f.tryCommand("account list --member 4"))
}

func TestWaitForInclusionRefusesAPartitionedNode(t *testing.T) {
	f := newOperatorFixture(t)
	f.requireNoError(f.tryCommand("governance create issue --account 1 --amount 5 --output DIR/issue.json"))
	const line = "governance submit DIR/issue.json --wait included"
	f.expectFailure(line, "approval")
	f.network.Nodes[0].SetBehavior(sdktest.Behavior{IsPartitioned: true})
	f.expectFailure(line, "may be outdated")
}

// From version 3 the draft's nonce names that operation, so no wait is needed.
func TestSupplyChangeIsNotDraftedAfterAnUnfinalizedOperation(t *testing.T) {
	f := newOperatorFixtureAt(t, types.Version2)
	f.network.ApplyOperation(0, types.Issue{Account: 1, Amount: 5})
	f.expectFailure("governance create redeem --account 1 --amount 1 --output DIR/redeem.json", "nonce=1 is not finalized")
	const line = "governance create issue --account 1 --amount 1 --output DIR/"
	f.expectFailure(line+"early.json", "nonce=1 is not finalized")
	f.requireNoError(f.tryCommand(line + "ahead.json --nonce 2"))
	f.network.Advance()
	f.requireNoError(f.tryCommand(line + "late.json"))
}
