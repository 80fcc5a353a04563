// Package credential issues what admits a node, a signer or a bank's software to a network:
// the credentials of spec/network.md, API tokens and the API's TLS certificates.
package credential

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const tokenSecretBytes = 32

// Issuer signs one member's credentials for one chain.
type Issuer struct {
	Member      uint64
	Key         ed25519.PrivateKey
	GenesisRoot types.Root
	// ExpiryTime is in Unix seconds.
	ExpiryTime uint64
}

// Issue signs a credential for subject.
func (i Issuer) Issue(role uint8, subject [32]byte, serial uint64) types.SignedCredential {
	credential := types.Credential{Member: i.Member, Role: role, Subject: subject, Serial: serial, ExpiryTime: i.ExpiryTime}
	return types.SignedCredential{Credential: credential, Signature: types.SignEd(i.Key, credential, i.GenesisRoot)}
}

// IssueToken returns a new API token (API-AUTH-1), which is a secret.
func (i Issuer) IssueToken(serial uint64) string {
	var secret [tokenSecretBytes]byte
	_, _ = rand.Read(secret[:]) // crypto/rand.Read never returns an error.
	signed := i.Issue(types.RoleAPIToken, sha256.Sum256(secret[:]), serial)
	return hex.EncodeToString(append(ssz.MarshalUnchecked(signed), secret[:]...))
}

// HasSigned reports whether signed is by the issuer's key.
func (i Issuer) HasSigned(signed types.SignedCredential) bool {
	return types.VerifyEd(ed25519.GetPublicKey(i.Key), signed.Credential, i.GenesisRoot, signed.Signature)
}

// newSerial returns a random serial, so that an issuer needs no counter. It has 53 bits, which any
// JSON reader keeps exact.
func newSerial() uint64 {
	var random [8]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	return binary.LittleEndian.Uint64(random[:]) >> 11
}

// GetRoleName returns node, signer or token.
func GetRoleName(role uint8) string {
	if name, isKnown := map[uint8]string{types.RoleNode: "node", types.RoleSigner: "signer", types.RoleAPIToken: "token"}[role]; isKnown {
		return name
	}
	return fmt.Sprintf("role %d", role)
}
