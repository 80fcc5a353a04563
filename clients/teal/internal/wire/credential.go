package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Roles of a credential.
const (
	RoleNode = 1 + iota
	RoleSigner
	RoleToken
)

// Credential is a member's statement that a key may take a role.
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

// IsExpired reports whether nowMs, in whole seconds, is after ExpiryTime (CRED-2).
func (c *Credential) IsExpired(nowMs int64) bool { return uint64(max(nowMs, 0)/1000) > c.ExpiryTime }

// ComputeKeySerial returns the serial whose revocation covers every credential of this member for this subject (CRED-5).
func (c *Credential) ComputeKeySerial(genesisRoot types.Root) uint64 {
	subjectDigest := merkle.HashBytes(c.Subject[:])
	subjectBits := binary.BigEndian.Uint64(subjectDigest[:]) >> 27
	checkDigest := merkle.HashBytes(fmt.Appendf(nil, "%#x/%d/%d", genesisRoot, c.Member, subjectBits))
	return subjectBits<<16 | uint64(binary.BigEndian.Uint16(checkDigest[:])^0x5a5a)
}

// IsRevoked reports whether revocations have the credential's own serial or its key serial (CRED-5).
func (c *Credential) IsRevoked(genesisRoot types.Root, revocations []types.Revocation) bool {
	return slices.Contains(revocations, types.Revocation{Member: c.Member, Serial: c.Serial}) ||
		slices.Contains(revocations, types.Revocation{Member: c.Member, Serial: c.ComputeKeySerial(genesisRoot)})
}

// CheckCredential validates a signed credential for role and subject against the head state's core (CRED-1 to CRED-5).
func CheckCredential(network *types.Network, core *types.StateCore, signed *SignedCredential, role uint8, subject [32]byte, nowMs int64) error {
	credential := &signed.Credential
	switch message := network.CredentialDomain.ComputeSigningRoot(credential); {
	case credential.Role != role || credential.Subject != subject:
		return types.Reject("CRED-1", types.CodeWrongSubject, "role=%d and subject=%#x, expected %d and %#x", credential.Role, credential.Subject, role, subject)
	case credential.IsExpired(nowMs):
		return types.Reject("CRED-2", types.CodeCredentialExpired, "expiry_time=%d, expected at least %d", credential.ExpiryTime, nowMs/1000)
	case !core.IsActiveMember(credential.Member):
		return types.Reject("CRED-3", types.CodeUnknownMember, "member=%d does not exist or is not active", credential.Member)
	case edverify.HasSmallOrder(&core.Members[credential.Member].PublicKey) ||
		!edverify.Verify(&core.Members[credential.Member].PublicKey, message[:], &signed.Signature):
		return types.Reject("CRED-4", types.CodeBadCredentialSignature, "the signature does not verify under the key of member=%d", credential.Member)
	case credential.IsRevoked(network.GenesisRoot, core.Revocations):
		return types.Reject("CRED-5", types.CodeCredentialRevoked, "serial=%d of member=%d, or its key, is revoked", credential.Serial, credential.Member)
	}
	return nil
}

// CheckNetwork compares a peer's network parameters with this node's (NET-SESSION-2): it returns a Goodbye that names the
// first difference, or nil.
func CheckNetwork(network *types.Network, hello *Hello) *Goodbye {
	own, other := &network.Config, &hello.Config
	for _, field := range []struct {
		name       string
		other, own any
	}{
		{"genesis_time", other.GenesisTime, own.GenesisTime},
		{"slot_duration_ms", other.SlotDurationMs, own.SlotDurationMs},
		{"slots_per_epoch", other.SlotsPerEpoch, own.SlotsPerEpoch},
		{"slots_per_checkpoint", other.SlotsPerCheckpoint, own.SlotsPerCheckpoint},
		{"max_transfers_per_block", other.MaxTransfersPerBlock, own.MaxTransfersPerBlock},
		{"vote_subnet_count", other.VoteSubnetCount, own.VoteSubnetCount},
		{"currency", fmt.Sprintf("%+q", other.Currency[:]), fmt.Sprintf("%+q", own.Currency[:])},
		{"currency_decimals", other.CurrencyDecimals, own.CurrencyDecimals},
		{"is_development", other.IsDevelopment, own.IsDevelopment},
		{"genesis_root", fmt.Sprintf("%#x", hello.GenesisRoot), fmt.Sprintf("%#x", network.GenesisRoot)},
	} {
		if field.other != field.own {
			return NewGoodbye(ReasonWrongNetwork, fmt.Sprintf("%s=%v, expected %v", field.name, field.other, field.own))
		}
	}
	return nil
}
