package keys

import (
	"bytes"
	"encoding/hex"
	"fmt"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// WriteCredentialFile creates path holding the credential's SSZ bytes in hex and a newline. It
// fails with fs.ErrExist instead of replacing a file.
func WriteCredentialFile(path string, credential types.SignedCredential, durability Durability) error {
	if err := createSecretFile(path, append(hex.AppendEncode(nil, ssz.MarshalUnchecked(&credential)), '\n'), durability); err != nil {
		return fmt.Errorf("write credential: %w", err)
	}
	return nil
}

// ReadCredentialFile returns the credentials of a file that has at least one, each on its own
// line. It does not verify their signatures.
func ReadCredentialFile(path string) ([]types.SignedCredential, error) {
	content, err := readSmallFile(path)
	if err != nil {
		return nil, fmt.Errorf("read credential: %w", err)
	}
	var credentials []types.SignedCredential
	for index, line := range bytes.Fields(content) {
		var credential types.SignedCredential
		encoded, err := decodeHexFile(line)
		if err == nil {
			err = ssz.Unmarshal(encoded, &credential)
		}
		if err != nil {
			return nil, fmt.Errorf("read credential %d of %s: %w", index+1, path, err)
		}
		credentials = append(credentials, credential)
	}
	if len(credentials) == 0 {
		return nil, fmt.Errorf("read credential %s: the file is empty, expected at least one line", path)
	}
	return credentials, nil
}
