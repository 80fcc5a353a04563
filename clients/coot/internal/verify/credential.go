package verify

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/edbatch"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// CredentialHolder is a credential with the role and subject that it must have. It is not safe for concurrent use.
type CredentialHolder struct {
	Signed  types.SignedCredential
	Role    uint8
	Subject [32]byte
	// AllowsInactive lets the node's own member fetch a closing statement after its removal (API-AUTH-1).
	AllowsInactive bool
	// verifiedVersion is the state's credentials version at the last success, so that a repeated check is cheap.
	verifiedVersion [2]types.Root
}

// CheckCredential verifies a credential against the member registry of head (CRED-1 to CRED-5).
func (h *CredentialHolder) CheckCredential(network *types.Network, head *state.State, now time.Time) error {
	credential := &h.Signed.Credential
	if credential.Role != h.Role || credential.Subject != h.Subject {
		return types.Reject("CRED-1", types.CodeWrongSubject, "role=%d subject=%#x, expected role=%d subject=%#x",
			credential.Role, credential.Subject, h.Role, h.Subject)
	}
	if uint64(now.Unix()) > credential.ExpiryTime {
		return types.Reject("CRED-2", types.CodeCredentialExpired, "expiry_time=%d, expected at least %d", credential.ExpiryTime, now.Unix())
	}
	if h.verifiedVersion == head.GetCredentialsVersion() {
		return nil
	}
	if credential.Member >= uint64(len(head.Members)) || !h.AllowsInactive && !head.IsActiveMember(credential.Member) {
		return types.Reject("CRED-3", types.CodeUnknownMember, "member=%d is not an active member", credential.Member)
	}
	signingRoot := network.Domains.Credential.GetSigningRoot(types.ComputeRoot(credential))
	key := head.Members[credential.Member].PublicKey
	if edbatch.HasSmallOrder(key) || !edbatch.Verify(key, signingRoot[:], h.Signed.Signature) {
		return types.Reject("CRED-4", types.CodeBadCredentialSignature, "the signature does not verify under the key of member=%d", credential.Member)
	}
	if slices.Contains(head.Revocations, types.Revocation{Member: credential.Member, Serial: credential.Serial}) {
		return types.Reject("CRED-5", types.CodeCredentialRevoked, "member=%d revoked serial=%d", credential.Member, credential.Serial)
	}
	keySerial := ComputeKeySerial(network.GenesisRoot, credential.Member, credential.Subject)
	if slices.Contains(head.Revocations, types.Revocation{Member: credential.Member, Serial: keySerial}) {
		return types.Reject("CRED-5", types.CodeCredentialRevoked, "member=%d revoked serial=%d, which covers every credential of this key",
			credential.Member, keySerial)
	}
	h.verifiedVersion = head.GetCredentialsVersion()
	return nil
}

// ComputeKeySerial returns the serial whose revocation covers all of a member's credentials for a subject (CRED-5).
func ComputeKeySerial(genesisRoot types.Root, member uint64, subject [32]byte) uint64 {
	const discardedBits, checkBits, checkMask = 27, 16, 0x5a5a
	subjectDigest := sha256.Sum256(subject[:])
	keyBits := binary.BigEndian.Uint64(subjectDigest[:]) >> discardedBits
	textDigest := sha256.Sum256(fmt.Appendf(nil, "%s/%d/%d", genesisRoot, member, keyBits))
	return keyBits<<checkBits | uint64(binary.BigEndian.Uint16(textDigest[:])^checkMask)
}
