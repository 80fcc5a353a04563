package credential

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"time"

	"puddlewick.example/puddlewick/internal/durable"
)

// Certificate is a self-signed TLS server certificate and its key, both in PEM. A client trusts the
// certificate itself, so there is no authority key to protect.
type Certificate struct{ CertificatePEM, KeyPEM []byte }

// NewCertificate returns a certificate for host, a DNS name or an IP address, and for loopback.
func NewCertificate(host string, notAfter time.Time) (Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Certificate{}, err
	}
	template := &x509.Certificate{
		// Of several certificates with one subject in a CA file, OpenSSL trusts only the first.
		Subject:   pkix.Name{CommonName: host, SerialNumber: rand.Text()},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: notAfter,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	if address := net.ParseIP(host); address != nil {
		template.IPAddresses = append(template.IPAddresses, address)
	} else {
		template.DNSNames = append(template.DNSNames, host)
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return Certificate{}, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return Certificate{
		CertificatePEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		KeyPEM:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	}, err
}

// EnsureCertificate writes a new certificate and key for host. If the certificate exists, it only
// checks that it is for host and has not expired, because clients have pinned it.
func EnsureCertificate(certificatePath, keyPath, host string, notAfter time.Time) error {
	if _, err := os.Lstat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		certificate, err := NewCertificate(host, notAfter)
		if err != nil {
			return err
		}
		if err := writeSecret(keyPath, certificate.KeyPEM); err != nil {
			return err
		}
		return durable.UpdateFile(certificatePath, certificate.CertificatePEM, 0o644)
	}
	pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err == nil {
		err = pair.Leaf.VerifyHostname(host)
	}
	if err == nil && time.Now().After(pair.Leaf.NotAfter) {
		err = fmt.Errorf("it expired at %s", pair.Leaf.NotAfter.Format(time.RFC3339))
	}
	if err != nil {
		return fmt.Errorf("the existing %s cannot be used; delete it and %s for a new one: %w", certificatePath, keyPath, err)
	}
	return nil
}
