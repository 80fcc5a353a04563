// Package softhsm creates a SoftHSM token in a test's temporary directory.
package softhsm

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/miekg/pkcs11"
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
	// storeDirectory has the library's files.
	storeDirectory string
}

// CreateToken sets SOFTHSM2_CONF for the test and its child processes. It needs the softhsm2 package.
func CreateToken(t testing.TB) *Token {
	token := &Token{t, t.TempDir(), t.TempDir()}
	t.Setenv("SOFTHSM2_CONF", token.writeFile("softhsm2.conf", []byte("directories.tokendir = "+token.storeDirectory+"\n")))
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

// Detach makes the token absent until attach is called.
func (token *Token) Detach() (attach func()) {
	detachedPath := filepath.Join(token.directory, "detached")
	err := errors.Join(os.Rename(token.storeDirectory, detachedPath), os.Mkdir(token.storeDirectory, 0o700))
	if err != nil {
		token.t.Fatal(err)
	}
	return func() {
		err := errors.Join(os.Remove(token.storeDirectory), os.Rename(detachedPath, token.storeDirectory))
		if err != nil {
			token.t.Fatal(err)
		}
	}
}

// ChangePIN also ends all sessions, of which this process must have one. It leaves the previous PIN in the pin-source file.
func (token *Token) ChangePIN(newPIN string) {
	token.runInSession(func(module *pkcs11.Ctx, session pkcs11.SessionHandle) error {
		return module.SetPIN(session, pin, newPIN)
	})
}

// ReplacePrivateKey stores the private key of ImportKey again with attribute. It ends all sessions as ChangePIN does.
func (token *Token) ReplacePrivateKey(label string, key ed25519.PrivateKey, attribute *pkcs11.Attribute) {
	token.runInSession(func(module *pkcs11.Ctx, session pkcs11.SessionHandle) error {
		template := []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_CLASS, pkcs11.CKO_PRIVATE_KEY), pkcs11.NewAttribute(pkcs11.CKA_LABEL, label)}
		initError := module.FindObjectsInit(session, template)
		objects, _, err := module.FindObjects(session, 1)
		if err := errors.Join(initError, err, module.FindObjectsFinal(session)); err != nil {
			return err
		}
		curveAndType, err := module.GetAttributeValue(session, objects[0],
			[]*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_PARAMS, nil), pkcs11.NewAttribute(pkcs11.CKA_KEY_TYPE, nil)})
		template = append(template, pkcs11.NewAttribute(pkcs11.CKA_TOKEN, true), pkcs11.NewAttribute(pkcs11.CKA_VALUE, key.Seed()), attribute)
		_, createError := module.CreateObject(session, append(template, curveAndType...))
		return errors.Join(err, createError, module.DestroyObject(session, objects[0]))
	})
}

func (token *Token) runInSession(operation func(*pkcs11.Ctx, pkcs11.SessionHandle) error) {
	module := pkcs11.New(modulePath)
	defer module.Destroy()
	slots, err := module.GetSlotList(true)
	if err != nil {
		token.t.Fatal(err)
	}
	session, err := module.OpenSession(slots[0], pkcs11.CKF_SERIAL_SESSION|pkcs11.CKF_RW_SESSION)
	err = errors.Join(err, operation(module, session), module.CloseAllSessions(slots[0]))
	if err != nil {
		token.t.Fatal(err)
	}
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
