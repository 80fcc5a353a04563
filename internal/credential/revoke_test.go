package credential

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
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

func TestRevocationTakesNoSerialOfAnotherKeyFromAFile(t *testing.T) {
	issuer, forger := newTestIssuer(1), newTestIssuer(2)
	otherKeySerial, otherTokenSerial := issuer.deriveSerial([32]byte{8}), issuer.generateSerial()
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
			core.Revocations = []types.Revocation{{Member: issuer.Member, Serial: readCredentials(t, path)[0].Credential.Serial}}
			content, _ := os.ReadFile(path + target.suffix) // A successor's file does not exist yet.
			must(t, os.WriteFile(path+target.suffix, fmt.Appendf(content, "%x\n", ssz.MarshalUnchecked(line)), 0o600))
			if serial, err := ReadSerialToRevoke(path, issuer.Member, issuer.GenesisRoot, core); err == nil {
				t.Errorf("%s in %s: serial=%d, expected an error", name, path+target.suffix, serial)
			}
		}
	}
}

func TestForgedKeySerialDoesNotBlockARevocation(t *testing.T) {
	issuer := newTestIssuer(1)
	paths, core := writeMemberFiles(t, issuer)
	appendCredential(t, newTestIssuer(2), paths[1], issuer.deriveSerial([32]byte{8}))
	if serial, err := ReadSerialToRevoke(paths[1], issuer.Member, issuer.GenesisRoot, core); err != nil || serial != issuer.deriveSerial([32]byte{7}) {
		t.Errorf("serial=%d and error=%v, expected the serial of the file's own key", serial, err)
	}
}

// Serial 77 stands for a credential of version 0.2.0.
func TestRevocationCoversARandomSerialAfterARenewal(t *testing.T) {
	issuer := newTestIssuer(1)
	paths, core := writeMemberFiles(t, issuer)
	must(t, os.Truncate(paths[1], 0))
	appendCredential(t, issuer, paths[1], 77)
	_, err := issuer.Renew(paths, core)
	must(t, err)
	writtenPaths, err := issuer.Renew(paths, core)
	if !slices.Contains(writtenPaths, paths[1]+supersededSuffix) {
		t.Errorf("written paths=%q and error=%v, expected the superseded file among them", writtenPaths, err)
	}
	expectSerials := func(nowSeconds int64, expected ...uint64) {
		t.Helper()
		serials, err := ListSerialsToRevoke(paths[1], issuer.Member, issuer.GenesisRoot, core, time.Unix(nowSeconds, 0))
		if !slices.Equal(serials, expected) || errors.Is(err, ErrAlreadyRevoked) != (len(expected) == 0) {
			t.Errorf("serials=%v and error=%v, expected %v", serials, err, expected)
		}
	}
	keySerial := issuer.deriveSerial([32]byte{7})
	expectSerials(99, keySerial, 77)
	expectSerials(101, keySerial)
	core.Revocations = []types.Revocation{{Member: issuer.Member, Serial: keySerial}}
	expectSerials(99, 77)
	core.Revocations = append(core.Revocations, types.Revocation{Member: issuer.Member, Serial: 77})
	expectSerials(99)

	// The superseded credential is not one of a replacement key.
	core.Revocations = nil
	must(t, os.Remove(paths[1]))
	must(t, issuer.Install(paths[1], types.RoleNode, [32]byte{8}))
	expectSerials(99, issuer.deriveSerial([32]byte{8}))
}

func TestRenewalOfARandomSerialSharesTheSerialOfTheNextKey(t *testing.T) {
	current, next := newTestIssuer(1), newTestIssuer(2)
	paths, core := writeMemberFiles(t, current)
	must(t, os.Truncate(paths[1], 0))
	appendCredential(t, current, paths[1], 77)
	for _, issuer := range []Issuer{current, next} {
		_, err := issuer.Renew(paths, core)
		must(t, err)
	}
	expected := current.deriveSerial([32]byte{7})
	for _, signed := range readCredentials(t, paths[1]) {
		if signed.Credential.Serial != expected {
			t.Errorf("serial=%d, expected the derived serial %d", signed.Credential.Serial, expected)
		}
	}
	core.Members[next.Member].PublicKey = keys.GetPublicKey(next.Key)
	if serials, err := ListSerialsToRevoke(paths[1], next.Member, next.GenesisRoot, core, time.Unix(0, 0), keys.GetPublicKey(current.Key)); !slices.Equal(serials, []uint64{expected}) {
		t.Errorf("serials=%v and error=%v, expected only %d after the rotation", serials, err, expected)
	}
}

func TestRevocationOfAnOldCopyCoversItsRenewal(t *testing.T) {
	issuer := newTestIssuer(1)
	paths, core := writeMemberFiles(t, issuer)
	must(t, os.Truncate(paths[1], 0))
	appendCredential(t, issuer, paths[1], 77)
	serials, err := ListSerialsToRevoke(paths[1], issuer.Member, issuer.GenesisRoot, core, time.Unix(99, 0))
	if expected := []uint64{77, issuer.deriveSerial([32]byte{7})}; !slices.Equal(serials, expected) {
		t.Errorf("serials=%v and error=%v, expected %v", serials, err, expected)
	}

	_, err = issuer.Renew(paths, core)
	must(t, err)
	core.Revocations = []types.Revocation{{Member: issuer.Member, Serial: 77}}
	if _, err := issuer.Renew(paths, core); !errors.Is(err, ErrKeyRevoked) {
		t.Errorf("renewal with a revoked superseded serial: error=%v, expected ErrKeyRevoked", err)
	}
}

// Bug 834. Serials 77 and 78 stand for credentials of version 0.2.0, by the current and the next key.
func TestRevocationListsSupersededSuccessor(t *testing.T) {
	current, next := newTestIssuer(1), newTestIssuer(2)
	keySerial := current.deriveSerial([32]byte{7})
	for name, issuers := range map[string][]Issuer{"next": {next}, "current": {current}, "both": {current, next}} {
		t.Run("renewed by "+name, func(t *testing.T) {
			paths, core := writeMemberFiles(t, current)
			must(t, os.Truncate(paths[1], 0))
			appendCredential(t, current, paths[1], 77)
			appendCredential(t, next, paths[1], 78)
			for _, issuer := range issuers {
				must(t, issuer.Install(paths[1], types.RoleNode, [32]byte{7}))
			}
			listSerials := func() ([]uint64, error) {
				return ListSerialsToRevoke(paths[1], current.Member, current.GenesisRoot, core, time.Unix(0, 0))
			}
			for remaining := []uint64{77, keySerial, 78}; len(remaining) > 0; remaining = remaining[1:] {
				serials, err := listSerials()
				_, listed, _ := strings.Cut(fmt.Sprint(err), "serials=")
				fields := strings.Fields(strings.NewReplacer("[", " ", "]", " ").Replace(listed))
				for _, serial := range remaining {
					if !slices.Contains(fields, strconv.FormatUint(serial, 10)) {
						t.Errorf("serials=%v and error=%v, expected an error that lists serial=%d", serials, err, serial)
					}
				}
				core.Revocations = append(core.Revocations, types.Revocation{Member: current.Member, Serial: remaining[0]})
			}
			if _, err := listSerials(); !errors.Is(err, ErrAlreadyRevoked) {
				t.Errorf("error=%v, expected ErrAlreadyRevoked", err)
			}
		})
	}
}
