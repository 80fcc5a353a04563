package credential

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	credentialrules "puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

// ErrKeyRevoked reports a node or signer key for which no credential may be issued.
var ErrKeyRevoked = errors.New("a new credential would admit that key again, so replace the key and delete its credential file")

// CheckKey returns ErrKeyRevoked if core has revoked subject's key serial, or a credential for it in the
// file at path, whichever of the member's keys signed that. The file need not exist.
func (i Issuer) CheckKey(path string, subject [32]byte, core *types.StateCore) error {
	existing, err := keys.ReadCredentialFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	serials := []uint64{i.getKeySerial(subject)}
	for _, signed := range existing {
		if signed.Credential.Subject == subject {
			serials = append(serials, signed.Credential.Serial)
		}
	}
	for _, serial := range serials {
		if credentialrules.IsSerialRevoked(i.Member, serial, core) {
			return fmt.Errorf("%s: serial=%d is revoked; %w", path, serial, ErrKeyRevoked)
		}
	}
	return nil
}

// ReadSerialToRevoke returns the serial whose revocation covers a file: the key serial of a node's or signer's
// credential, or the serial that a token shares with its successor. member must exist in core.
// The file may come from a compromised host, so only lines that the member has signed select the serial.
func ReadSerialToRevoke(path string, member uint64, genesisRoot types.Root, core *types.StateCore) (uint64, error) {
	verified, err := readVerified(path, member, genesisRoot, core.Members[member].PublicKey)
	if err != nil {
		return 0, err
	}
	holder := verified[0]
	if slices.ContainsFunc(verified, func(line types.Credential) bool { return line.Subject != holder.Subject }) {
		return 0, fmt.Errorf("%s has credentials for several keys, expected one key; use the member directory's copy of the file", path)
	}
	if holder.Role != types.RoleAPIToken {
		return credentialrules.GetKeySerial(member, holder.Subject, genesisRoot), nil
	}
	successors, err := ReadFile(path + nextTokenSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	for _, successor := range successors {
		if serial := successor.Credential.Serial; serial != holder.Serial && !credentialrules.IsSerialRevoked(member, serial, core) {
			return 0, fmt.Errorf(
				"%s has serial=%d, and its unverified successor serial=%d, expected one; revoke each by its serial, with --token and --revoke-successor, "+
					"but the second only if the member directory's copy of %s has it too", path, holder.Serial, serial, path+nextTokenSuffix)
		}
	}
	return holder.Serial, nil
}

// MayBeRevoked reports whether one of core's revocations may be for subject although CheckKey passes,
// because the file at path has no credential of the member for that key.
func (i Issuer) MayBeRevoked(path string, subject [32]byte, core *types.StateCore) bool {
	verified, err := readVerified(path, i.Member, i.GenesisRoot, i.listMemberKeys(core)...)
	return i.HasUnattributedRevocation(core) && (err != nil || verified[0].Subject != subject)
}

// HasUnattributedRevocation reports whether the member has revoked a serial that is not a key serial.
// It is a token's, or that of a key's credential by an earlier version, which CheckKey finds only in its file.
func (i Issuer) HasUnattributedRevocation(core *types.StateCore) bool {
	return slices.ContainsFunc(core.Revocations, func(revocation types.Revocation) bool {
		return revocation.Member == i.Member && !credentialrules.IsKeySerial(revocation.Serial, i.Member, i.GenesisRoot)
	})
}
