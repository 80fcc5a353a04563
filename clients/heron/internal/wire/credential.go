package wire

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/digest"
	"puddlewick.example/puddlewick/clients/heron/internal/edbatch"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Roles of a credential.
const (
	RoleNode uint8 = iota + 1
	RoleSigner
	RoleToken
)

// SignedCredentialBytes is the encoded size of a SignedCredential.
const SignedCredentialBytes = 121

// Credential admits a node, a signer or an API client on a member's authority.
type Credential struct {
	Member     uint64
	Role       uint8
	Subject    [32]byte
	Serial     uint64
	ExpiryTime uint64
}

// SignedCredential is a credential with its member's signature.
type SignedCredential struct {
	Credential Credential
	Signature  types.EdSignature
}

// CredentialChecker checks one credential repeatedly, and verifies its signature again only
// after the member's key has changed. It is not safe for concurrent use.
type CredentialChecker struct {
	Signed  SignedCredential
	Role    uint8
	Subject [32]byte
	// IsDenied is set for a member of --deny-members. With MayBeInactive, a removed member passes (API-AUTH-1).
	IsDenied, MayBeInactive bool
	verifiedKey             *types.EdKey
}

// Check implements CRED-1 to CRED-5 on the head state.
func (c *CredentialChecker) Check(domains *types.Domains, head *state.State, nowMs int64) error {
	credential := &c.Signed.Credential
	switch {
	case credential.Role != c.Role || credential.Subject != c.Subject:
		return rule.NewError("CRED-1", rule.CodeWrongSubject, "role=%d and subject=%#x, expected %d and %#x", credential.Role, credential.Subject, c.Role,
			c.Subject)
	case uint64(max(nowMs, 0)/1000) > credential.ExpiryTime:
		return rule.NewError("CRED-2", rule.CodeCredentialExpired, "expiry_time=%d, expected at least %d", credential.ExpiryTime, nowMs/1000)
	case c.IsDenied:
		return rule.NewError("CRED-3", rule.CodeUnknownMember, "member=%d is in --deny-members", credential.Member)
	case credential.Member >= uint64(len(head.Core.Members)) || !c.MayBeInactive && !head.IsActiveMember(credential.Member):
		return rule.NewError("CRED-3", rule.CodeUnknownMember, "member=%d, expected an existing, active member", credential.Member)
	}
	if key := head.Core.Members[credential.Member].PublicKey; c.verifiedKey == nil || *c.verifiedKey != key {
		if message := domains.Credential.ComputeMessage(ssz.Root(credential)); edbatch.IsSmallOrderKey(&key) ||
			!edbatch.Verify(&key, message[:], &c.Signed.Signature) {
			return rule.NewError("CRED-4", rule.CodeBadCredentialSignature, "the signature does not verify for member=%d", credential.Member)
		}
		c.verifiedKey = &key
	}
	return credential.CheckRevocation(domains.GenesisRoot, head.Core.Revocations)
}

// CheckRevocation implements CRED-5. A revocation of the key serial covers every credential of the subject.
func (c *Credential) CheckRevocation(genesisRoot types.Root, revocations []types.Revocation) error {
	getKeySerial := sync.OnceValue(func() uint64 { return ComputeKeySerial(genesisRoot, c.Member, c.Subject) })
	for _, revocation := range revocations {
		if revocation.Member == c.Member && (revocation.Serial == c.Serial || revocation.Serial == getKeySerial()) {
			return rule.NewError("CRED-5", rule.CodeCredentialRevoked, "member=%d has revoked serial=%d", c.Member, revocation.Serial)
		}
	}
	return nil
}

// ComputeKeySerial implements get_key_serial.
func ComputeKeySerial(genesisRoot types.Root, member uint64, subject [32]byte) uint64 {
	hash := digest.Sum(subject[:])
	keyBits := binary.BigEndian.Uint64(hash[:]) >> 27
	hash = digest.Sum(fmt.Appendf(nil, "%s/%d/%d", genesisRoot, member, keyBits))
	return keyBits<<16 | uint64(binary.BigEndian.Uint16(hash[:])^0x5a5a)
}

var wordBoundary = regexp.MustCompile(`([a-z])([A-Z])`)

// CheckSameNetwork implements the first part of NET-SESSION-2: it names the first difference.
func (h *Hello) CheckSameNetwork(remote *Hello) error {
	own, other := reflect.ValueOf(h.Config), reflect.ValueOf(remote.Config)
	for i := range own.NumField() {
		if !own.Field(i).Equal(other.Field(i)) {
			name, format := strings.ToLower(wordBoundary.ReplaceAllString(own.Type().Field(i).Name, "${1}_$2")), "%s=%v, expected %v"
			if name == "currency" {
				format = "%s=%q, expected %q"
			}
			return rule.NewError("NET-SESSION-2", rule.CodeWrongNetwork, format, name, other.Field(i).Interface(), own.Field(i).Interface())
		}
	}
	if h.GenesisRoot != remote.GenesisRoot {
		return rule.NewError("NET-SESSION-2", rule.CodeWrongNetwork, "genesis_root=%s, expected %s", remote.GenesisRoot, h.GenesisRoot)
	}
	return nil
}

// NewGoodbye returns the Goodbye for a failed CheckSameNetwork or credential check.
func NewGoodbye(cause error) *Goodbye {
	if code := rule.GetCode(cause); code != rule.CodeWrongNetwork {
		return &Goodbye{Reason: ReasonBadCredential, Message: []byte(code)}
	}
	return &Goodbye{Reason: ReasonWrongNetwork, Message: TruncateText(rule.GetError(cause).Detail)}
}
