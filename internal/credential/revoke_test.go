package credential

import (
	"errors"
	"fmt"
	"os"
	"testing"

	credentialrules "puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestRevocationCoversPreparedRotation(t *testing.T) {
	current, next := newTestIssuer(1), newTestIssuer(2)
	paths, core := writeMemberFiles(t, current)
	writtenPaths, err := next.Renew(paths, core)
	requireNoError(t, err)
	for _, path := range paths {
		serial, err := ReadSerialToRevoke(path, current.Member, current.GenesisRoot, core)
		requireNoError(t, err)
		core.Revocations = append(core.Revocations, types.Revocation{Member: current.Member, Serial: serial})
	}
	for _, signed := range readCredentials(t, append(paths, writtenPaths...)...) {
		if !credentialrules.IsRevoked(signed.Credential, core, current.GenesisRoot) {
			t.Errorf("credential=%+v, expected it to be revoked", signed.Credential)
		}
	}
}

func TestRevocationTakesNoSerialOfAnotherKeyFromAFile(t *testing.T) {
	issuer, forger := newTestIssuer(1), newTestIssuer(2)
	otherKeySerial, otherTokenSerial := issuer.getKeySerial([32]byte{8}), issuer.generateSerial()
	for name, line := range map[string]types.SignedCredential{
		"forged key serial":   forger.Issue(types.RoleNode, [32]byte{7}, otherKeySerial),
		"forged token serial": forger.Issue(types.RoleNode, [32]byte{7}, otherTokenSerial),
		"copied credential":   issuer.Issue(types.RoleNode, [32]byte{8}, otherKeySerial),
	} {
		for _, target := range []struct {
			pathIndex int
			suffix    string
		}{{0, nextTokenSuffix}, {1, nextTokenSuffix}, {1, ""}} {
			paths, core := writeMemberFiles(t, issuer)
			path := paths[target.pathIndex]
			ownSerial := readCredentials(t, path)[0].Credential.Serial
			content, _ := os.ReadFile(path + target.suffix) // A successor's file does not exist yet.
			requireNoError(t, os.WriteFile(path+target.suffix, fmt.Appendf(content, "%x\n", ssz.MarshalUnchecked(line)), 0o600))
			if serial, err := ReadSerialToRevoke(path, issuer.Member, issuer.GenesisRoot, core); err == nil && serial != ownSerial {
				t.Errorf("%s in %s: serial=%d, expected %d or an error", name, path+target.suffix, serial, ownSerial)
			}
		}
	}
}

// Bugs 663 and 836. Serials 77 and 78 stand for credentials of version 0.2.0, by a retired key and by the current one.
// The renewal erases 78 from the file, but a copy of it may still exist.
func TestRevocationCoversEveryCredentialOfTheKey(t *testing.T) {
	retired, current := newTestIssuer(1), newTestIssuer(2)
	paths, core := writeMemberFiles(t, current)
	requireNoError(t, os.Truncate(paths[1], 0))
	appendCredential(t, retired, paths[1], 77)
	appendCredential(t, current, paths[1], 78)
	credentials := readCredentials(t, paths[1])
	_, err := current.Renew(paths, core)
	requireNoError(t, err)
	credentials = append(credentials, readCredentials(t, paths[1])...)

	serial, err := ReadSerialToRevoke(paths[1], current.Member, current.GenesisRoot, core)
	requireNoError(t, err)
	core.Revocations = []types.Revocation{{Member: current.Member, Serial: serial}}
	for _, signed := range credentials {
		if !credentialrules.IsRevoked(signed.Credential, core, current.GenesisRoot) {
			t.Errorf("serial=%d is valid after the revocation of serial=%d, expected it to be revoked", signed.Credential.Serial, serial)
		}
	}
	if other := current.Issue(types.RoleNode, [32]byte{8}, 77); credentialrules.IsRevoked(other.Credential, core, current.GenesisRoot) {
		t.Errorf("the credential of public_key=%x is revoked, expected only that of the file's key", other.Credential.Subject)
	}
	if _, err := current.Renew(paths, core); !errors.Is(err, ErrKeyRevoked) {
		t.Errorf("renewal: error=%v, expected ErrKeyRevoked", err)
	}
}

// Version 0.2.0 gave a token's successor a serial of its own.
func TestRevocationRefusesATokenWhoseSuccessorHasAnotherSerial(t *testing.T) {
	current, next := newTestIssuer(1), newTestIssuer(2)
	paths, core := writeMemberFiles(t, current)
	requireNoError(t, next.WriteToken(paths[0]+nextTokenSuffix))
	if serial, err := ReadSerialToRevoke(paths[0], current.Member, current.GenesisRoot, core); err == nil {
		t.Errorf("serial=%d, expected a refusal that lists both serials", serial)
	}
}
