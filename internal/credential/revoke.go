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

// ErrAlreadyRevoked reports a file that has no serial left to revoke.
var ErrAlreadyRevoked = errors.New("already revoked")

// serialListError reports a file whose serials the operator must revoke individually.
type serialListError struct {
	path                       string
	serials, unverifiedSerials []uint64
}

func (e serialListError) Error() string {
	const instruction = "revoke each by its serial, with --revoke-key and --revoke-successor"
	if len(e.unverifiedSerials) == 0 {
		return fmt.Sprintf("%s has serials=%v, with those for another key of the member, expected one; %s", e.path, e.serials, instruction)
	}
	return fmt.Sprintf("%s has unrevoked serials=%v, and unverified_serials=%v that the member's current key did not sign; %s, but an unverified one only if the member directory's copy of the file, or of its %s file, has it too",
		e.path, e.serials, e.unverifiedSerials, instruction, supersededSuffix)
}

// CheckKey returns ErrKeyRevoked if core has revoked a credential for subject: one with the derived
// serial, or one in the file at path or superseded there, whichever of the member's keys signed it. The file need not exist.
func (i Issuer) CheckKey(path string, subject [32]byte, core *types.StateCore) error {
	existing, err := keys.ReadCredentialFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	superseded, err := readSuperseded(path)
	if err != nil {
		return err
	}
	derived := types.SignedCredential{Credential: types.Credential{Member: i.Member, Subject: subject, Serial: i.deriveSerial(subject)}}
	for _, signed := range append(slices.Concat(existing, superseded), derived) {
		if signed.Credential.Subject == subject && IsRevoked(signed.Credential, core) {
			return fmt.Errorf("%s: serial=%d is revoked; %w", path, signed.Credential.Serial, ErrKeyRevoked)
		}
	}
	return nil
}

// ReadSerialToRevoke returns the serial whose revocation leaves a file, and a token's successor, without
// a credential that is valid now or after a rotation of the member's key. member must exist in core.
// The file may come from a compromised host, so the serial is one that the member has signed for that key or token.
// Lines by retiredKeys, which are former keys of the member, are invalid and ignored.
func ReadSerialToRevoke(path string, member uint64, genesisRoot types.Root, core *types.StateCore, retiredKeys ...types.EdKey) (uint64, error) {
	verified, err := readVerified(path, member, genesisRoot, core.Members[member].PublicKey)
	if err != nil {
		return 0, err
	}
	credentials, err := ReadFile(path)
	if err != nil {
		return 0, err
	}
	holder := verified[0]
	if slices.ContainsFunc(verified, func(line types.Credential) bool { return line.Subject != holder.Subject }) {
		return 0, fmt.Errorf("%s has credentials for several keys, expected one key; use the member directory's copy of the file", path)
	}
	if holder.Role == types.RoleAPIToken {
		successors, err := ReadFile(path + nextTokenSuffix)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		credentials = append(credentials, successors...)
	}
	keySerial := Issuer{Member: member, GenesisRoot: genesisRoot}.deriveSerial(holder.Subject)
	var serials, unverifiedSerials []uint64
	for _, signed := range credentials {
		switch line := signed.Credential; {
		case IsRevoked(line, core) || slices.Contains(serials, line.Serial) || isSignedByAny(signed, genesisRoot, retiredKeys...):
		case line.Serial == keySerial || slices.ContainsFunc(verified, func(other types.Credential) bool { return other.Serial == line.Serial }):
			serials = append(serials, line.Serial)
		case !IsKeySerial(line.Serial, member, genesisRoot): // No version gives a credential the serial of another key.
			unverifiedSerials = append(unverifiedSerials, line.Serial)
		}
	}
	switch {
	case len(unverifiedSerials) > 0 || len(serials) > 1:
		return 0, serialListError{path: path, serials: serials, unverifiedSerials: unverifiedSerials}
	case len(serials) == 0:
		return 0, fmt.Errorf("%s: serial=%d is %w", path, holder.Serial, ErrAlreadyRevoked)
	}
	return serials[0], nil
}

// MayBeRevoked reports whether one of core's revocations may be for subject although CheckKey passes,
// because the file at path has no credential of the member for that key.
func (i Issuer) MayBeRevoked(path string, subject [32]byte, core *types.StateCore) bool {
	verified, err := readVerified(path, i.Member, i.GenesisRoot, i.listMemberKeys(core)...)
	return i.HasUnattributedRevocation(core) && (err != nil || verified[0].Subject != subject)
}

// HasUnattributedRevocation reports whether the member has revoked a serial that is not derived from a
// key. It is a token's, or that of a key's credential by an earlier version, which CheckKey finds only in its file.
func (i Issuer) HasUnattributedRevocation(core *types.StateCore) bool {
	return slices.ContainsFunc(core.Revocations, func(revocation types.Revocation) bool {
		return revocation.Member == i.Member && !IsKeySerial(revocation.Serial, i.Member, i.GenesisRoot)
	})
}
