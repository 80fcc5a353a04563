// Package credential checks the credentials of spec/network.md.
package credential

import (
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
)

// Holder is the role that the verifier expects and the subject that the transport authenticated.
type Holder struct {
	Role    uint8
	Subject [32]byte
}

// Verify implements CRED-1 to CRED-5 against the members and revocations of core. nowMs is Unix milliseconds.
func Verify(signed types.SignedCredential, holder Holder, nowMs uint64, core *types.StateCore, genesisRoot types.Root) error {
	credential := signed.Credential
	if credential.Role != holder.Role || credential.Subject != holder.Subject {
		return rule.Errorf("CRED-1", rule.WrongSubject, "role=%d and subject=%#x, expected %d and %#x",
			credential.Role, credential.Subject, holder.Role, holder.Subject)
	}
	if nowMs/1000 > credential.ExpiryTime {
		return rule.Errorf("CRED-2", rule.CredentialExpired, "expiry_time=%d, expected at least %d", credential.ExpiryTime, nowMs/1000)
	}
	if credential.Member >= uint64(len(core.Members)) || !core.Members[credential.Member].IsActive {
		return rule.Errorf("CRED-3", rule.UnknownMember, "member=%d, expected an active member", credential.Member)
	}
	key := core.Members[credential.Member].PublicKey
	if !ed25519.IsStrongKey(key) || !types.VerifyEd(key, credential, genesisRoot, signed.Signature) {
		return rule.Errorf("CRED-4", rule.BadCredentialSignature, "the key of member=%d is weak, or the signature does not verify under it", credential.Member)
	}
	if IsRevoked(credential, core, genesisRoot) {
		return rule.Errorf("CRED-5", rule.CredentialRevoked, "serial=%d of member=%d, or its key, is revoked", credential.Serial, credential.Member)
	}
	return nil
}
