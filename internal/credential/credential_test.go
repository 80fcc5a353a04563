package credential

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/types"
)

func newTestIssuer(seed byte) Issuer {
	return Issuer{Member: 3, Key: ed25519.NewKeyFromSeed([32]byte{seed}), GenesisRoot: types.Root{9}, ExpiryTime: 100}
}

func TestInstallRenewsItsOwnCredentialAndKeepsTheOtherKeys(t *testing.T) {
	path, current, next := filepath.Join(t.TempDir(), "node.credential"), newTestIssuer(1), newTestIssuer(2)
	renewed := current
	renewed.ExpiryTime = 200
	for _, issuer := range []Issuer{current, next, renewed} {
		if err := issuer.Install(path, types.RoleNode, [32]byte{7}); err != nil {
			t.Fatal(err)
		}
	}
	if current.Install(path, types.RoleNode, [32]byte{8}) == nil || current.Install(path, types.RoleSigner, [32]byte{7}) == nil {
		t.Error("Install replaced the credential of another subject or role, expected an error")
	}
	credentials, err := ReadFile(path)
	if err != nil || len(credentials) != 2 || !next.HasSigned(credentials[1]) || credentials[0].Credential.ExpiryTime != 200 {
		t.Errorf("credentials=%+v and error=%v, expected the renewed one and the next key's", credentials, err)
	}
}

func TestSecretsArePrivateAndNeverReplaced(t *testing.T) {
	directory := t.TempDir()
	tokenPath, certificatePath, keyPath := filepath.Join(directory, "token"), filepath.Join(directory, "cert"), filepath.Join(directory, "key")
	ensureCertificate := func(host string) error {
		return EnsureCertificate(certificatePath, keyPath, host, time.Now().Add(time.Hour))
	}
	if err := errors.Join(newTestIssuer(1).WriteToken(tokenPath), ensureCertificate("a.example"), ensureCertificate("a.example")); err != nil {
		t.Fatal(err)
	}
	if err := newTestIssuer(1).WriteToken(tokenPath); !errors.Is(err, fs.ErrExist) {
		t.Errorf("error=%v, expected fs.ErrExist", err)
	}
	if ensureCertificate("b.example") == nil {
		t.Error("the certificate of a.example was accepted for b.example, expected an error")
	}
	for _, path := range []string{tokenPath, keyPath} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: info=%v and error=%v, expected mode 0600", path, info, err)
		}
	}
}

func TestCertificatesForOneHostHaveDistinctSubjects(t *testing.T) {
	subjects := map[string]bool{}
	for range 2 {
		certificate, err := NewCertificate("a.example", time.Now().Add(time.Hour))
		requireNoError(t, err)
		pair, err := tls.X509KeyPair(certificate.CertificatePEM, certificate.KeyPEM)
		requireNoError(t, err)
		subjects[pair.Leaf.Subject.String()] = true
	}
	if len(subjects) != 2 {
		t.Errorf("subjects=%v, expected two", subjects)
	}
}

func FuzzParseToken(f *testing.F) {
	f.Add(newTestIssuer(1).IssueToken(5))
	f.Fuzz(func(t *testing.T, text string) {
		if _, isToken := parseToken(text); isToken && len(text) < 2*(121+tokenSecretBytes) {
			t.Errorf("accepted a token of %d characters, expected a credential and a secret", len(text))
		}
	})
}
