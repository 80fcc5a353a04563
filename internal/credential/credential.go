// Package credential issues what admits a node, a signer or a bank's software to a network:
// the credentials of spec/network.md, API tokens and the API's TLS certificates.
package credential

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	credentialrules "puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// RenewalPeriod is the time before its expiry in which a credential is due for renewal.
	RenewalPeriod = 30 * 24 * time.Hour

	tokenSecretBytes = 32
)

// Issuer signs one member's credentials for one chain.
type Issuer struct {
	Member      uint64
	Key         crypto.Signer
	GenesisRoot types.Root
	// ExpiryTime is in Unix seconds.
	ExpiryTime uint64
	// ExpiryJitterSeconds bounds a random time by which each node or signer credential expires
	// earlier, so that a missed renewal stops one process at a time and not the network.
	ExpiryJitterSeconds uint64
}

func (i Issuer) generateSerial() uint64 {
	return credentialrules.GenerateSerial(i.Member, i.GenesisRoot)
}

func (i Issuer) getKeySerial(subject [32]byte) uint64 {
	return credentialrules.GetKeySerial(i.Member, subject, i.GenesisRoot)
}

func (i Issuer) signCredential(role uint8, subject [32]byte, serial uint64) (types.SignedCredential, error) {
	credential := types.Credential{Member: i.Member, Role: role, Subject: subject, Serial: serial, ExpiryTime: i.ExpiryTime}
	// Only a gateway exports its token's expiry. With the full lifetime, the nodes' alert precedes that of any other token.
	if role != types.RoleAPIToken {
		credential.ExpiryTime -= mathrand.Uint64N(i.ExpiryJitterSeconds + 1)
	}
	signature, err := keys.SignMessage(i.Key, credential, i.GenesisRoot)
	return types.SignedCredential{Credential: credential, Signature: signature}, err
}

// signToken returns a new API token (API-AUTH-1), which is a secret.
func (i Issuer) signToken(serial uint64) (string, error) {
	var secret [tokenSecretBytes]byte
	_, _ = rand.Read(secret[:]) // crypto/rand.Read never returns an error.
	signed, err := i.signCredential(types.RoleAPIToken, sha256.Sum256(secret[:]), serial)
	return hex.EncodeToString(append(ssz.MarshalUnchecked(signed), secret[:]...)), err
}

// Issue returns a credential with a chosen serial, for development networks. It panics if Key
// fails to sign, which a key in memory never does.
func (i Issuer) Issue(role uint8, subject [32]byte, serial uint64) types.SignedCredential {
	return panicOnError(i.signCredential(role, subject, serial))
}

// IssueToken is Issue for an API token.
func (i Issuer) IssueToken(serial uint64) string { return panicOnError(i.signToken(serial)) }

func panicOnError[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// HasSigned reports whether signed is by the issuer's key.
func (i Issuer) HasSigned(signed types.SignedCredential) bool {
	return types.VerifyEd(keys.GetPublicKey(i.Key), signed.Credential, i.GenesisRoot, signed.Signature)
}

// GetExpiryTime returns a credential's expiry time in UTC, limited to what time.Time represents.
func GetExpiryTime(credential types.Credential) time.Time {
	return time.Unix(int64(min(credential.ExpiryTime, types.MaxSlot)), 0).UTC()
}

// GetRoleName returns node, signer, token or gateway.
func GetRoleName(role uint8) string {
	switch role {
	case types.RoleNode:
		return "node"
	case types.RoleSigner:
		return "signer"
	case types.RoleAPIToken:
		return "token"
	case types.RoleGateway:
		return "gateway"
	}
	return fmt.Sprintf("role %d", role)
}
