package signer

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

// acceptance is a credential that a ready node has accepted, with all that the file had at that time.
type acceptance struct {
	credential types.SignedCredential
	file       []types.SignedCredential
}

// readExpiryTime returns when the signer loses its nodes unless the credential file changes. The signer
// cannot tell which line is by the member's current key, so it takes the earliest of those that may be.
func (d *dialer) readExpiryTime() uint64 {
	credentials, err := keys.ReadCredentialFile(d.credentialPath)
	if err != nil {
		return 0 // That raises the alert.
	}
	var expiryTimes, newExpiryTimes []uint64
	accepted := d.lastAcceptance.Load()
	for _, signed := range credentials {
		if accepted != nil && signed == accepted.credential {
			return signed.Credential.ExpiryTime
		}
		expiryTimes = append(expiryTimes, signed.Credential.ExpiryTime)
		if accepted != nil && !slices.Contains(accepted.file, signed) {
			newExpiryTimes = append(newExpiryTimes, signed.Credential.ExpiryTime)
		}
	}
	if len(newExpiryTimes) > 0 { // One of them has replaced the accepted line.
		return slices.Min(newExpiryTimes)
	}
	return slices.Min(expiryTimes)
}
