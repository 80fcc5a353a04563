package credential

import (
	"os"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// Serial 77 stands for a credential of version 0.2.0.
func TestRevocationOfACopyCoversARandomSerial(t *testing.T) {
	issuer := newTestIssuer(1)
	paths, core := writeMemberFiles(t, issuer)
	must(t, os.Truncate(paths[1], 0))
	appendCredential(t, issuer, paths[1], 77)
	_, err := issuer.Renew(paths, core)
	must(t, err)
	must(t, os.Remove(paths[1]+supersededSuffix))
	serials, err := ListSerialsToRevoke(paths[1], issuer.Member, issuer.GenesisRoot, core, time.Unix(99, 0))
	knownbugs.ExpectFailure(t, err == nil && !slices.Contains(serials, 77), "serials=%v, expected 77 among them or an error", serials)
}

// Bug 836, for a retired key that is not in the genesis, which the caller therefore cannot supply.
func TestRevocationIgnoresCredentialOfUnknownRetiredKey(t *testing.T) {
	retired, current := newTestIssuer(1), newTestIssuer(2)
	paths, core := writeMemberFiles(t, retired)
	must(t, os.Truncate(paths[1], 0))
	appendCredential(t, retired, paths[1], 77)
	_, err := current.Renew(paths, core)
	must(t, err)
	core.Members[current.Member].PublicKey = keys.GetPublicKey(current.Key)
	_, err = ListSerialsToRevoke(paths[1], current.Member, current.GenesisRoot, core, time.Unix(0, 0))
	knownbugs.ExpectFailure(t, err != nil, "error=%v, expected the derived serial", err)
}
