package peer

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxCredentialCount bounds the signatures that one certificate makes its verifier check. A key rotation needs two.
const maxCredentialCount = 4

// credentialExtensionID is below the enterprise number that RFC 5612 reserves for examples, as the module's path is.
var credentialExtensionID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 1, 1}

// credentialList is the value of the certificate's extension, in SSZ.
type credentialList []types.SignedCredential

func (credentialList) Limit() uint64 { return maxCredentialCount }

// Identity is the transport key with which a gateway acts for a member.
type Identity struct {
	Member uint64
	Key    crypto.Signer
	// ReadCredentials returns the lines of the credential file. It is called once a second.
	ReadCredentials func() ([]types.SignedCredential, error)
}

// certificate is immutable.
type certificate struct {
	tls.Certificate
	credentials credentialList
}

// reloadCertificates keeps the previous certificate of an identity whose credentials are invalid.
func (e *Endpoint) reloadCertificates() (err error) {
	for _, identity := range e.options.Identities {
		current := e.certificates[identity.Member]
		next, buildError := identity.buildCertificate(current.Load(), e.registry)
		if buildError == nil {
			current.Store(next)
		}
		err = errors.Join(err, buildError)
	}
	return err
}

// CheckCredential returns an error if other gateways would refuse this one's credential of member, or if it cannot check theirs.
// After a start it waits for the registry until ctx ends.
func (e *Endpoint) CheckCredential(ctx context.Context, member uint64) error {
	own := e.certificates[member]
	if own == nil {
		return fmt.Errorf("this gateway has no credential of member=%d", member)
	}
	if err := e.registry.waitUntilLoaded(ctx); err != nil {
		return err
	}
	err := e.registry.checkMember(own.Load().Leaf, member)
	if err != nil && !errors.Is(err, errNoRegistry) {
		return fmt.Errorf("this gateway's own --peer-credential is invalid: %w", err)
	}
	return err
}

// GetCredentialExpiry returns when the first of the gateway's members has no valid credential left.
func (e *Endpoint) GetCredentialExpiry() time.Time {
	var expiryTimes []time.Time
	for _, current := range e.certificates {
		credentials := current.Load().credentials
		expiryTimes = append(expiryTimes, credential.GetExpiryTime(credentials[e.registry.findCurrentLine(credentials)].Credential))
	}
	return slices.MinFunc(expiryTimes, time.Time.Compare)
}

// selectCredentials returns the lines that a certificate has room for: the current one, and the last ones, which a rotation appends.
func selectCredentials(lines credentialList, r *registry) credentialList {
	if len(lines) <= maxCredentialCount {
		return lines
	}
	firstIndex := len(lines) - maxCredentialCount
	return slices.Concat(credentialList{lines[min(firstIndex, r.findCurrentLine(lines))]}, lines[firstIndex+1:])
}

// buildCertificate returns previous, which may be nil, if the credentials to present have not changed.
func (i Identity) buildCertificate(previous *certificate, r *registry) (*certificate, error) {
	credentials, err := i.ReadCredentials()
	if err != nil {
		return nil, err
	}
	if len(credentials) == 0 {
		return nil, errors.New("--peer-credential has no line, expected a gateway credential")
	}
	publicKey := keys.GetPublicKey(i.Key)
	for _, signed := range credentials {
		if fields := signed.Credential; fields.Role != types.RoleGateway || fields.Member != i.Member || fields.Subject != publicKey {
			return nil, fmt.Errorf("--peer-credential has a %s credential of member=%d for key=%s, expected a gateway credential of member=%d for key=%s of --peer-key",
				credential.GetRoleName(fields.Role), fields.Member, types.EdKey(fields.Subject), i.Member, publicKey)
		}
	}
	credentials = selectCredentials(credentials, r)
	if previous != nil && slices.Equal(previous.credentials, credentials) {
		return previous, nil
	}
	return signCertificate(i.Key, credentials)
}

// signCertificate gives the certificate no name and no validity period: only its key and its extension are read.
func signCertificate(key crypto.Signer, credentials credentialList) (*certificate, error) {
	template := &x509.Certificate{ExtraExtensions: []pkix.Extension{{Id: credentialExtensionID, Value: ssz.MarshalUnchecked(credentials)}}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate with --peer-key: %w", err)
	}
	leaf, err := x509.ParseCertificate(encoded)
	return &certificate{tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, credentials}, err
}

// parseCertificate returns the key that TLS has authenticated, and the unverified credentials that it presents.
func parseCertificate(presented *x509.Certificate) (subject types.EdKey, credentials credentialList, err error) {
	publicKey, isEd25519 := presented.PublicKey.(ed25519.PublicKey)
	index := slices.IndexFunc(presented.Extensions, func(extension pkix.Extension) bool { return extension.Id.Equal(credentialExtensionID) })
	if !isEd25519 || index < 0 {
		return subject, nil, errors.New("the certificate is not a gateway's, expected an Ed25519 key and a credential extension")
	}
	err = ssz.Unmarshal(presented.Extensions[index].Value, &credentials)
	if err != nil || len(credentials) == 0 {
		return subject, nil, fmt.Errorf("the certificate's credential extension is malformed, expected 1 to %d credentials", maxCredentialCount)
	}
	return types.EdKey(publicKey), credentials, nil
}
