package credential

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

// ErrKeyRevoked reports a node or signer key for which no credential may be issued.
var ErrKeyRevoked = errors.New("a new credential would admit that key again, so replace the key and delete its credential file")

// CheckKey returns ErrKeyRevoked if core has revoked a credential for subject: one with the derived
// serial, or one in the file at path, whichever of the member's keys signed it. The file need not exist.
func (i Issuer) CheckKey(path string, subject [32]byte, core *types.StateCore) error {
	existing, err := keys.ReadCredentialFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	derived := types.SignedCredential{Credential: types.Credential{Member: i.Member, Subject: subject, Serial: i.deriveSerial(subject)}}
	for _, signed := range append(existing, derived) {
		if signed.Credential.Subject == subject && IsRevoked(signed.Credential, core) {
			return fmt.Errorf("%s: serial=%d is revoked; %w", path, signed.Credential.Serial, ErrKeyRevoked)
		}
	}
	return nil
}

// ReadSerialToRevoke returns the serial whose revocation leaves a file, and a token's successor, without
// a credential that is valid now or after a rotation of the member's key. member must exist in core.
func ReadSerialToRevoke(path string, member uint64, genesisRoot types.Root, core *types.StateCore) (uint64, error) {
	verified, err := readVerified(path, member, genesisRoot, core.Members[member].PublicKey)
	if err != nil {
		return 0, err
	}
	var serials []uint64
	for _, name := range []string{path, path + nextTokenSuffix} {
		credentials, err := ReadFile(name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		for _, signed := range credentials {
			if !IsRevoked(signed.Credential, core) && !slices.Contains(serials, signed.Credential.Serial) {
				serials = append(serials, signed.Credential.Serial)
			}
		}
	}
	switch len(serials) {
	case 0:
		return 0, fmt.Errorf("%s: serial=%d is already revoked", path, verified[0].Serial)
	case 1:
		return serials[0], nil
	default:
		return 0, fmt.Errorf("%s has serials=%v, with those for another key of the member, expected one; revoke each by its serial", path, serials)
	}
}

// HasUnattributedRevocation reports whether the member has revoked a serial that is not derived from a
// key. It is a token's, or that of a key's credential by an earlier version, which CheckKey finds only in its file.
func (i Issuer) HasUnattributedRevocation(core *types.StateCore) bool {
	return slices.ContainsFunc(core.Revocations, func(revocation types.Revocation) bool {
		return revocation.Member == i.Member && !IsKeySerial(revocation.Serial, i.Member, i.GenesisRoot)
	})
}
