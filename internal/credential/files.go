package credential

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// writeSecret atomically writes a file with mode 0600. It fails with fs.ErrExist instead of replacing one.
func writeSecret(path string, content []byte) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return &fs.PathError{Op: "write", Path: path, Err: cmp.Or(err, fs.ErrExist)}
	}
	return durable.UpdateFile(path, content, 0o600)
}

// WriteToken writes a new API token to path, which must not exist.
func (i Issuer) WriteToken(path string) error {
	token, err := i.signToken(i.generateSerial())
	if err != nil {
		return err
	}
	return writeSecret(path, []byte(token+"\n"))
}

// Install issues a credential into a node's or signer's credential file, which it
// creates if need be. It replaces the issuer's earlier credentials there and keeps those signed by
// another key, so that one under the member's next key can be installed before the rotation.
// Each key keeps its line, because the order is all that tells an operator which key is the older.
func (i Issuer) Install(path string, role uint8, subject [32]byte) error {
	existing, err := keys.ReadCredentialFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, earlier := range existing {
		if earlier.Credential.Role != role || earlier.Credential.Subject != subject {
			return fmt.Errorf("%s holds a credential with role=%d and subject=%#x, expected %d and %#x; it is not replaced",
				path, earlier.Credential.Role, earlier.Credential.Subject, role, subject)
		}
	}
	index := slices.IndexFunc(existing, i.HasSigned)
	if index < 0 {
		index = len(existing)
	}
	signed, err := i.signCredential(role, subject, i.getKeySerial(subject))
	if err != nil {
		return err
	}
	return writeCredentials(path, slices.Insert(slices.DeleteFunc(existing, i.HasSigned), index, signed))
}

func writeCredentials(path string, credentials []types.SignedCredential) error {
	var content []byte
	for _, line := range credentials {
		content = fmt.Appendf(content, "%x\n", ssz.MarshalUnchecked(line))
	}
	return durable.UpdateFile(path, content, 0o600)
}

// ReadFile returns the credentials in a credential file or a token file, without a token's secret.
func ReadFile(path string) ([]types.SignedCredential, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if signed, isToken := parseToken(string(content)); isToken {
		return []types.SignedCredential{signed}, nil
	}
	return keys.ReadCredentialFile(path)
}

// readVerified returns the credentials in a file that one of memberKeys has signed for member, at least one.
func readVerified(path string, member uint64, genesisRoot types.Root, memberKeys ...types.EdKey) (verified []types.Credential, err error) {
	credentials, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	for _, signed := range credentials {
		if signed.Credential.Member != member {
			return nil, fmt.Errorf("%s has a credential of member=%d, expected member=%d", path, signed.Credential.Member, member)
		}
		if isSignedByAny(signed, genesisRoot, memberKeys...) {
			verified = append(verified, signed.Credential)
		}
	}
	if len(verified) == 0 {
		return nil, fmt.Errorf("%s has no credential for this network with a signature by %s", path, slices.Compact(memberKeys))
	}
	return verified, nil
}

func isSignedByAny(signed types.SignedCredential, genesisRoot types.Root, memberKeys ...types.EdKey) bool {
	return slices.ContainsFunc(memberKeys, func(key types.EdKey) bool {
		return types.VerifyEd(key, signed.Credential, genesisRoot, signed.Signature)
	})
}

// GetTokenExpiry returns the zero time if token is not an API token.
func GetTokenExpiry(token string) time.Time {
	signed, isToken := parseToken(token)
	if !isToken {
		return time.Time{}
	}
	return GetExpiryTime(signed.Credential)
}

// GetTokenMember returns the member that has issued token, which it does not verify.
func GetTokenMember(token string) (member uint64, isToken bool) {
	signed, isToken := parseToken(token)
	return signed.Credential.Member, isToken
}

func parseToken(text string) (signed types.SignedCredential, isToken bool) {
	token, err := hex.DecodeString(strings.TrimPrefix(strings.TrimSpace(text), "0x"))
	if err != nil || len(token) < tokenSecretBytes {
		return signed, false
	}
	err = ssz.Unmarshal(token[:len(token)-tokenSecretBytes], &signed)
	return signed, err == nil
}
