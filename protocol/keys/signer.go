package keys

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
)

// GetPublicKey returns the public half of an Ed25519 signer. For any other algorithm it returns
// the zero key, which is valid for no account or member.
func GetPublicKey(signer crypto.Signer) types.EdKey {
	publicKey, _ := signer.Public().(ed25519.PublicKey)
	if len(publicKey) != ed25519.PublicKeySize {
		return types.EdKey{}
	}
	return types.EdKey(publicKey)
}

// SignMessage is types.SignEd for a key that may be in a device, and may therefore fail.
func SignMessage(signer crypto.Signer, message types.Signable, genesisRoot types.Root) (types.EdSignature, error) {
	signingRoot := types.ComputeSigningRoot(message, genesisRoot)
	signature, err := signer.Sign(rand.Reader, signingRoot[:], crypto.Hash(0))
	if err != nil {
		return types.EdSignature{}, err
	}
	if len(signature) != ed25519.SignatureSize {
		return types.EdSignature{}, fmt.Errorf("signature length=%d bytes, expected %d for Ed25519", len(signature), ed25519.SignatureSize)
	}
	return types.EdSignature(signature), nil
}
