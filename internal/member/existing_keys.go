package member

import (
	"crypto"
	"crypto/rand"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/keys/keyloader"
	"puddlewick.example/puddlewick/protocol/types"
)

// keyProbe is not 32 bytes long, so its signature is valid for no message of the protocol.
const keyProbe = "puddlewick/1/key-probe"

// existingKey is an opened key file in any form of package keyloader.
type existingKey struct {
	signer  crypto.Signer
	content []byte
}

// openExistingKeys returns the keys by path. Each must sign, because money in a genesis account
// whose key cannot sign needs a key rotation, and a member key that cannot needs a vote.
func openExistingKeys(paths []string) (map[string]existingKey, error) {
	keyByPath, pathByPublicKey := map[string]existingKey{}, map[types.EdKey]string{}
	for _, path := range slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return path == "" }) {
		signer, err := keyloader.Open(path)
		if err != nil {
			return nil, err
		}
		if _, err := signer.Sign(rand.Reader, []byte(keyProbe), crypto.Hash(0)); err != nil {
			return nil, fmt.Errorf("sign with the key of %s: %w", path, err)
		}
		publicKey := keys.GetPublicKey(signer)
		if earlier, isRepeated := pathByPublicKey[publicKey]; isRepeated {
			return nil, fmt.Errorf("%s and %s have public_key=%s, expected a different key for the member and for each account", earlier, path, publicKey)
		}
		content, err := keys.ReadSecretFile(path)
		if err != nil {
			return nil, err
		}
		keyByPath[path], pathByPublicKey[publicKey] = existingKey{signer, content}, path
	}
	return keyByPath, nil
}

// writeOrGenerate copies the key's file to path. For the zero value it generates a key there.
func (k existingKey) writeOrGenerate(path string) (crypto.Signer, error) {
	if k.signer == nil {
		return GenerateKeyFile(path)
	}
	return k.signer, durable.WriteFile(path, k.content, 0o600)
}
