package credential

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	credentialrules "puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readCredentials(t *testing.T, paths ...string) (all []types.SignedCredential) {
	for _, path := range paths {
		credentials, err := ReadFile(path)
		requireNoError(t, err)
		all = append(all, credentials...)
	}
	return all
}

// writeMemberFiles returns a token's and a node credential's path, with a state in which issuer's key is registered.
func writeMemberFiles(t *testing.T, issuer Issuer) ([]string, *types.StateCore) {
	directory := t.TempDir()
	requireNoError(t, os.Mkdir(filepath.Join(directory, "nodes"), 0o700))
	requireNoError(t, issuer.WriteToken(filepath.Join(directory, "api.token")))
	requireNoError(t, issuer.Install(filepath.Join(directory, "nodes", "node.credential"), types.RoleNode, [32]byte{7}))
	paths, err := FindFiles([]string{directory, filepath.Join(directory, "api.token")})
	requireNoError(t, err)
	core := &types.StateCore{Members: make([]types.Member, issuer.Member+1)}
	core.Members[issuer.Member].PublicKey = keys.GetPublicKey(issuer.Key)
	return paths, core
}

func TestRenewReplacesEveryCredential(t *testing.T) {
	issuer := newTestIssuer(1)
	paths, core := writeMemberFiles(t, issuer)
	previousToken := readCredentials(t, paths...)[0].Credential
	issuer.ExpiryTime = 200
	_, err := issuer.Renew(paths, core)
	requireNoError(t, err)
	renewed := readCredentials(t, paths...)
	token, node := renewed[0].Credential, renewed[1].Credential
	if len(renewed) != 2 || token.ExpiryTime != 200 || token.Subject == previousToken.Subject || node.ExpiryTime != 200 || node.Subject != [32]byte{7} {
		t.Errorf("credentials=%+v, expected a new token secret and the same node key, both until 200", renewed)
	}
}

func TestRenewWithTheNextKeyKeepsWhatWorksNow(t *testing.T) {
	current, next := newTestIssuer(1), newTestIssuer(2)
	paths, core := writeMemberFiles(t, current)
	writtenPaths, err := next.Renew(paths, core)
	requireNoError(t, err)
	for index, path := range paths {
		if !current.HasSigned(readCredentials(t, path)[0]) || !slices.ContainsFunc(readCredentials(t, writtenPaths[index]), next.HasSigned) {
			t.Errorf("expected the current key's credential in %s, and the next key's in %s", path, writtenPaths[index])
		}
	}
}

func TestRenewChangesNothingIfAFileIsNotValid(t *testing.T) {
	issuer := newTestIssuer(1)
	otherMember := issuer
	otherMember.Member = 2
	for expected, author := range map[string]Issuer{"is revoked": issuer, "with a signature by": newTestIssuer(2), "member=2": otherMember} {
		paths, core := writeMemberFiles(t, issuer)
		requireNoError(t, os.Remove(paths[1]))
		requireNoError(t, author.Install(paths[1], types.RoleNode, [32]byte{8}))
		before := readCredentials(t, paths...)
		core.Revocations = []types.Revocation{{Member: issuer.Member, Serial: before[1].Credential.Serial}}
		_, err := issuer.Renew(paths, core)
		if err == nil || !strings.Contains(err.Error(), expected) || !slices.Equal(before, readCredentials(t, paths...)) {
			t.Errorf("error=%v, expected %q and unchanged files", err, expected)
		}
	}
}

// appendCredential adds a line to a node's credential file, as an operator does by hand.
func appendCredential(t *testing.T, issuer Issuer, path string, serial uint64) {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, fmt.Appendf(content, "%x\n", ssz.MarshalUnchecked(issuer.Issue(types.RoleNode, [32]byte{7}, serial))), 0o600))
}

func TestRenewRefusesARevokedCredentialOnAnyLine(t *testing.T) {
	issuer := newTestIssuer(1)
	paths, core := writeMemberFiles(t, issuer)
	appendCredential(t, issuer, paths[1], 77)
	core.Revocations = []types.Revocation{{Member: issuer.Member, Serial: 77}}
	if _, err := issuer.Renew(paths, core); err == nil || !strings.Contains(err.Error(), "serial=77 is revoked") {
		t.Errorf("error=%v, expected the second line's revocation", err)
	}
}

func TestJitterSpreadsOnlyProcessCredentials(t *testing.T) {
	issuer := newTestIssuer(1)
	issuer.ExpiryJitterSeconds = 3
	expiryTimes := map[uint64]bool{}
	for range 200 {
		expiryTimes[issuer.Issue(types.RoleSigner, [32]byte{}, 1).Credential.ExpiryTime] = true
		if token, _ := parseToken(issuer.IssueToken(1)); token.Credential.ExpiryTime != issuer.ExpiryTime {
			t.Fatalf("token expiry=%d, expected %d", token.Credential.ExpiryTime, issuer.ExpiryTime)
		}
	}
	if actual := slices.Sorted(maps.Keys(expiryTimes)); !slices.Equal(actual, []uint64{97, 98, 99, 100}) {
		t.Errorf("expiry times=%v, expected 97 to 100", actual)
	}
}

func TestSerialChecksumDetectsMistakes(t *testing.T) {
	root := types.Root{9}
	if serial := newTestIssuer(1).generateSerial(); !credentialrules.HasValidChecksum(serial, 3, root) || serial >= 1<<53 {
		t.Errorf("serial=%d, expected 53 bits with a valid checksum", serial)
	}
	serial := credentialrules.GetKeySerial(3, [32]byte{7}, root)
	if credentialrules.IsKeySerial(serial, 2, root) || credentialrules.IsKeySerial(serial, 3, types.Root{}) {
		t.Error("the serial passes for another member or chain, expected a checksum failure")
	}
	for digitValue := uint64(1); digitValue < serial; digitValue *= 10 {
		if credentialrules.IsKeySerial(serial+digitValue, 3, root) {
			t.Errorf("serial=%d passes, expected a checksum failure", serial+digitValue)
		}
	}
}

func TestRenewalDuringARotationKeepsTheOrderOfLines(t *testing.T) {
	current, next := newTestIssuer(1), newTestIssuer(2)
	paths, core := writeMemberFiles(t, current)
	current.ExpiryTime = 200
	for _, issuer := range []Issuer{next, current} {
		_, err := issuer.Renew(paths[1:], core)
		requireNoError(t, err)
	}
	lines := readCredentials(t, paths[1])
	if len(lines) != 2 || !current.HasSigned(lines[0]) || lines[0].Credential.ExpiryTime != 200 || !next.HasSigned(lines[1]) {
		t.Errorf("credentials=%+v, expected the renewed one and then the next key's", lines)
	}
}

func TestRenewedTokenIsReadableOnlyByItsOwner(t *testing.T) {
	issuer := newTestIssuer(1)
	paths, core := writeMemberFiles(t, issuer)
	requireNoError(t, os.Chmod(paths[0], 0o644))
	_, err := issuer.Renew(paths, core)
	requireNoError(t, err)
	info, err := os.Stat(paths[0])
	requireNoError(t, err)
	if info.Mode().Perm() != 0o600 {
		t.Errorf("mode=%04o, expected 0600", info.Mode().Perm())
	}
}

func TestRenewWritesTheTargetOfASymbolicLink(t *testing.T) {
	issuer := newTestIssuer(1)
	paths, core := writeMemberFiles(t, issuer)
	issuer.ExpiryTime = 200
	for _, path := range paths {
		linkPath := filepath.Join(t.TempDir(), "link")
		requireNoError(t, os.Symlink(path, linkPath))
		_, err := issuer.Renew([]string{linkPath}, core)
		requireNoError(t, err)
		_, err = os.Readlink(linkPath)
		if expiryTime := readCredentials(t, path)[0].Credential.ExpiryTime; err != nil || expiryTime != 200 {
			t.Errorf("%s: expiry_time=%d and readlink error=%v, expected 200 and a link", path, expiryTime, err)
		}
	}
}

func TestSuccessorTokenOverwritesNoLinkTarget(t *testing.T) {
	paths, core := writeMemberFiles(t, newTestIssuer(1))
	keyPath := filepath.Join(t.TempDir(), "member.key")
	requireNoError(t, os.WriteFile(keyPath, []byte("secret"), 0o600))
	requireNoError(t, os.Symlink(keyPath, paths[0]+nextTokenSuffix))
	_, err := newTestIssuer(2).Renew(paths, core)
	requireNoError(t, err)
	if content, err := os.ReadFile(keyPath); err != nil || string(content) != "secret" {
		t.Errorf("content=%.20q and error=%v, expected the link's target to be unchanged", content, err)
	}
}

func TestRenewAcceptsASuccessorThatWasCopiedOverItsToken(t *testing.T) {
	next := newTestIssuer(2)
	paths, core := writeMemberFiles(t, newTestIssuer(1))
	writtenPaths, err := next.Renew(paths, core)
	requireNoError(t, err)
	successor, err := os.ReadFile(writtenPaths[0])
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(paths[0], successor, 0o600))
	core.Members[next.Member].PublicKey = keys.GetPublicKey(next.Key)
	_, err = next.Renew(paths, core)
	requireNoError(t, err)
}

func TestSuccessorHasTheOwnerOfItsToken(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing a file's owner requires uid=0")
	}
	const tokenUID, directoryUID = 54320, 54321
	paths, core := writeMemberFiles(t, newTestIssuer(1))
	linkPath := filepath.Join(filepath.Dir(paths[1]), "link.token")
	requireNoError(t, os.Symlink(paths[0], linkPath))
	requireNoError(t, os.Chown(paths[0], tokenUID, -1))
	requireNoError(t, os.Chown(filepath.Dir(linkPath), directoryUID, -1))
	_, err := newTestIssuer(2).Renew([]string{linkPath}, core)
	requireNoError(t, err)
	var status syscall.Stat_t
	requireNoError(t, syscall.Stat(linkPath+nextTokenSuffix, &status))
	if status.Uid != tokenUID {
		t.Errorf("successor uid=%d, expected the token's uid=%d", status.Uid, tokenUID)
	}
}

func TestSuccessorTakesNoSerialFromAnUnverifiedLine(t *testing.T) {
	paths, core := writeMemberFiles(t, newTestIssuer(1))
	unverified := newTestIssuer(3).Issue(types.RoleAPIToken, [32]byte{}, 77)
	requireNoError(t, writeCredentials(paths[0], []types.SignedCredential{unverified, readCredentials(t, paths[0])[0]}))
	if writtenPaths, err := newTestIssuer(2).Renew(paths, core); err == nil {
		t.Errorf("successor serial=%d, expected an error", readCredentials(t, writtenPaths[0])[0].Credential.Serial)
	}
}
