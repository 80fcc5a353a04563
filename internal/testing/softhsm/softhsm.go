// Package softhsm creates a SoftHSM token in a test's temporary directory.
package softhsm

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const (
	modulePath = "/usr/lib/softhsm/libsofthsm2.so"
	tokenLabel = "bank"
	pin        = "123456"
)

// Token is an initialized token.
type Token struct {
	t         testing.TB
	directory string
}

// CreateToken sets SOFTHSM2_CONF for the test and its child processes. It needs the softhsm2 package.
func CreateToken(t testing.TB) *Token {
	token := &Token{t, t.TempDir()}
	t.Setenv("SOFTHSM2_CONF", token.writeFile("softhsm2.conf", []byte("directories.tokendir = "+t.TempDir()+"\n")))
	token.runUtility("--init-token", "--free", "--label", tokenLabel, "--so-pin", pin)
	return token
}

// ImportKey stores key in the token, and returns its PKCS#11 URI.
func (token *Token) ImportKey(label string, key ed25519.PrivateKey) string {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		token.t.Fatal(err)
	}
	keyPath := token.writeFile("key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}))
	token.runUtility("--import", keyPath, "--token", tokenLabel, "--label", label, "--id", hex.EncodeToString([]byte(label)))
	pinPath := token.writeFile("pin", []byte(pin+"\n"))
	return fmt.Sprintf("pkcs11:token=%s;object=%s?module-path=%s&pin-source=%s", tokenLabel, label, modulePath, pinPath)
}

func (token *Token) writeFile(name string, content []byte) string {
	path := filepath.Join(token.directory, name)
	err := os.WriteFile(path, content, 0o600)
	if err != nil {
		token.t.Fatal(err)
	}
	return path
}

func (token *Token) runUtility(arguments ...string) {
	output, err := exec.Command("softhsm2-util", append(arguments, "--pin", pin)...).CombinedOutput()
	if err != nil {
		token.t.Fatalf("softhsm2-util %q: %v\n%s", arguments, err, output)
	}
}
