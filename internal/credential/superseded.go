package credential

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

// supersededSuffix names the file with the replaced credentials whose serial is not derived from their
// key, as in version 0.2.0. They are valid until they expire, and nothing else records their serials.
const supersededSuffix = ".superseded"

// readSuperseded refuses a symbolic link, because the file may come from a compromised host and is written to.
func readSuperseded(credentialPath string) ([]types.SignedCredential, error) {
	path := credentialPath + supersededSuffix
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s has mode=%s, expected a regular file", path, info.Mode())
	}
	return keys.ReadCredentialFile(path)
}

// recordSuperseded keeps those of existing whose serial a renewal of the file at path would erase.
func (i Issuer) recordSuperseded(path string, existing []types.SignedCredential) error {
	replaced := slices.DeleteFunc(slices.Clone(existing), func(signed types.SignedCredential) bool {
		return !i.HasSigned(signed) || signed.Credential.Serial == i.deriveSerial(signed.Credential.Subject)
	})
	if len(replaced) == 0 {
		return nil
	}
	recorded, err := readSuperseded(path)
	if err != nil {
		return err
	}
	return writeCredentials(path+supersededSuffix, slices.Compact(append(recorded, replaced...)))
}

// ListSerialsToRevoke returns the result of ReadSerialToRevoke, followed by a key's derived serial and those of the
// superseded credentials for the same key that are valid in core at the time now. It returns at least one.
// If a line may be by the member's next key, which core does not have, the error lists all of these serials instead.
func ListSerialsToRevoke(path string, member uint64, genesisRoot types.Root, core *types.StateCore, now time.Time, retiredKeys ...types.EdKey) (serials []uint64, err error) {
	listErr := serialListError{path: path}
	serial, serialErr := ReadSerialToRevoke(path, member, genesisRoot, core, retiredKeys...)
	isListError := errors.As(serialErr, &listErr)
	switch {
	case serialErr == nil:
		serials = append(serials, serial)
	case isListError:
		serials = listErr.serials
	case !errors.Is(serialErr, ErrAlreadyRevoked):
		return nil, serialErr
	}
	memberKey := core.Members[member].PublicKey
	verified, err := readVerified(path, member, genesisRoot, memberKey)
	if err != nil {
		return nil, err
	}
	// Another copy of the file may have been renewed.
	renewal := types.Credential{Member: member, Serial: Issuer{Member: member, GenesisRoot: genesisRoot}.deriveSerial(verified[0].Subject)}
	if verified[0].Role != types.RoleAPIToken && !IsRevoked(renewal, core) && !slices.Contains(serials, renewal.Serial) {
		serials = append(serials, renewal.Serial)
	}
	superseded, err := readSuperseded(path)
	if err != nil {
		return nil, err
	}
	for _, signed := range superseded {
		switch line := signed.Credential; {
		case line.Member != member || line.Subject != verified[0].Subject || !GetExpiryTime(line).After(now) || IsRevoked(line, core):
		case slices.Contains(serials, line.Serial) || isSignedByAny(signed, genesisRoot, retiredKeys...):
		case isSignedByAny(signed, genesisRoot, memberKey):
			serials = append(serials, line.Serial)
		case !IsKeySerial(line.Serial, member, genesisRoot) && !slices.Contains(listErr.unverifiedSerials, line.Serial):
			listErr.unverifiedSerials = append(listErr.unverifiedSerials, line.Serial)
		}
	}
	if isListError || len(listErr.unverifiedSerials) > 0 {
		listErr.serials = serials
		return nil, listErr
	}
	if len(serials) == 0 {
		return nil, serialErr
	}
	return serials, nil
}
