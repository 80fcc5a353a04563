package verify

import (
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

// Check verifies a credential against the member registry of head (CRED-1 to CRED-5).
func (h *CredentialHolder) Check(network *types.Network, head *state.State, now time.Time) error {
	credential := &h.Signed.Credential
	if credential.Role != h.Role || credential.Subject != h.Subject {
		return types.Reject("CRED-1", types.CodeWrongSubject, "role=%d subject=%#x, expected role=%d subject=%#x", credential.Role, credential.Subject, h.Role, h.Subject)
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
	h.verifiedVersion = head.GetCredentialsVersion()
	return nil
}
