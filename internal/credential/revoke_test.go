package credential

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
)

func TestRevocationCoversPreparedRotation(t *testing.T) {
	current, next := newTestIssuer(1), newTestIssuer(2)
	paths, core := writeMemberFiles(t, current)
	writtenPaths, err := next.Renew(paths, core)
	must(t, err)
	for _, path := range paths {
		serial, err := ReadSerialToRevoke(path, current.Member, current.GenesisRoot, core)
		must(t, err)
		core.Revocations = append(core.Revocations, types.Revocation{Member: current.Member, Serial: serial})
	}
	for _, signed := range readCredentials(t, append(paths, writtenPaths...)...) {
		if !IsRevoked(signed.Credential, core) {
			t.Errorf("credential=%+v, expected it to be revoked", signed.Credential)
		}
	}
}

// Version 0.2.0 gave the next key's credential a serial of its own.
func TestRevocationRefusesFileWithSecondSerial(t *testing.T) {
	current, next := newTestIssuer(1), newTestIssuer(2)
	paths, core := writeMemberFiles(t, current)
	appendCredential(t, next, paths[1], next.generateSerial())
	if _, err := ReadSerialToRevoke(paths[1], current.Member, current.GenesisRoot, core); err == nil || !strings.Contains(err.Error(), "revoke each") {
		t.Errorf("error=%v, expected a refusal that lists both serials", err)
	}
}
