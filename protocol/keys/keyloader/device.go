package keyloader

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"encoding/asn1"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/miekg/pkcs11"
)

// Constants of PKCS#11 3.0, which the library does not define.
const (
	keyTypeEdwards = 0x40   // CKK_EC_EDWARDS
	mechanismEdDSA = 0x1057 // CKM_EDDSA
)

// deviceKey is an Ed25519 key in a PKCS#11 token. It keeps one session until the process exits.
type deviceKey struct {
	location  deviceLocation
	module    *deviceModule
	publicKey ed25519.PublicKey

	mutex      sync.Mutex           // Guards the fields below. A session runs one operation at a time.
	session    pkcs11.SessionHandle // Zero if there is none.
	token      pkcs11.TokenInfo
	privateKey pkcs11.ObjectHandle
	// needsPINForEachSignature is the CKA_ALWAYS_AUTHENTICATE of privateKey.
	needsPINForEachSignature bool
	generation               uint64 // That of module when session was opened.
}

func openDeviceKey(uri string) (crypto.Signer, error) {
	location, err := parseDeviceURI(uri)
	if err != nil {
		return nil, err
	}
	module, err := loadModule(location.modulePath)
	if err != nil {
		return nil, err
	}
	key := &deviceKey{location: location, module: module}
	key.publicKey, err = key.runOperation(key.readPublicKey)
	if err != nil {
		return nil, err
	}
	return key, nil
}

// Public implements crypto.Signer.
func (k *deviceKey) Public() crypto.PublicKey { return k.publicKey }

// Sign implements crypto.Signer.
func (k *deviceKey) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if options.HashFunc() != 0 {
		return nil, fmt.Errorf("hash=%s, expected an unhashed message", options.HashFunc())
	}
	signature, err := k.runOperation(func() ([]byte, error) { return k.signInSession(message) })
	if err != nil {
		return nil, fmt.Errorf("sign with PKCS#11 key %#x: %w", []byte(k.publicKey), err)
	}
	if !ed25519.Verify(k.publicKey, message, signature) {
		return nil, fmt.Errorf("the PKCS#11 signature is invalid for public key %#x, expected the two objects of one key pair", []byte(k.publicKey))
	}
	return signature, nil
}

func (k *deviceKey) signInSession(message []byte) ([]byte, error) {
	err := k.module.SignInit(k.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdDSA, nil)}, k.privateKey)
	if err == nil && k.needsPINForEachSignature {
		err = k.module.authorizeSignature(k.session, k.token, &k.location)
	}
	if err != nil {
		return nil, err
	}
	return k.module.Sign(k.session, message)
}

// runOperation retries in a new session, since a device ends its sessions when it restarts,
// and after a reset of the library if the token is unreachable.
func (k *deviceKey) runOperation(operation func() ([]byte, error)) ([]byte, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	hadSession := k.session != 0
	result, err := k.runInSession(operation)
	if err != nil && hadSession {
		result, err = k.runInSession(operation)
	}
	if _, isUnreachable := errors.AsType[unreachableTokenError](err); isUnreachable {
		k.module.resetLibrary()
		result, err = k.runInSession(operation)
	}
	return result, err
}

func (k *deviceKey) runInSession(operation func() ([]byte, error)) (result []byte, err error) {
	_ = k.module.callPermits.Acquire(context.Background(), 1) // It fails only if its context ends.
	defer k.module.callPermits.Release(1)
	if k.session == 0 || k.generation != k.module.generation {
		err = k.openSession()
	}
	if err == nil {
		result, err = operation()
	}
	if err != nil {
		k.closeSession()
	}
	return result, err
}

func (k *deviceKey) openSession() (err error) {
	k.generation = k.module.generation
	k.session, k.token, err = k.module.openSession(&k.location)
	if err == nil {
		k.privateKey, err = k.findObject(pkcs11.CKO_PRIVATE_KEY, "private")
	}
	if err != nil {
		return err
	}
	// A device before PKCS#11 2.20 lacks the attribute.
	attributes, err := k.module.GetAttributeValue(k.session, k.privateKey, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_ALWAYS_AUTHENTICATE, nil)})
	k.needsPINForEachSignature = err == nil && slices.Equal(attributes[0].Value, []byte{1})
	return nil
}

func (k *deviceKey) closeSession() {
	if k.session != 0 {
		_ = k.module.CloseSession(k.session) // It fails if the device has closed the session already.
		k.session = 0
	}
}

func (k *deviceKey) findObject(class uint, className string) (pkcs11.ObjectHandle, error) {
	template := []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_CLASS, class), pkcs11.NewAttribute(pkcs11.CKA_KEY_TYPE, keyTypeEdwards)}
	err := k.module.FindObjectsInit(k.session, append(template, k.location.keyAttributes...))
	if err != nil {
		return 0, fmt.Errorf("find the %s key: %w", className, err)
	}
	objects, _, err := k.module.FindObjects(k.session, 2)
	err = errors.Join(err, k.module.FindObjectsFinal(k.session))
	if err != nil {
		return 0, fmt.Errorf("find the %s key: %w", className, err)
	}
	if len(objects) != 1 {
		return 0, fmt.Errorf("%d %s Ed25519 keys match the URI's object and id, expected 1", len(objects), className)
	}
	return objects[0], nil
}

func (k *deviceKey) readPublicKey() ([]byte, error) {
	object, err := k.findObject(pkcs11.CKO_PUBLIC_KEY, "public")
	if err != nil {
		return nil, err
	}
	attributes, err := k.module.GetAttributeValue(k.session, object, []*pkcs11.Attribute{pkcs11.NewAttribute(pkcs11.CKA_EC_POINT, nil)})
	if err != nil {
		return nil, fmt.Errorf("read CKA_EC_POINT: %w", err)
	}
	// Devices return either the 32 bytes or a DER OCTET STRING of them.
	point := attributes[0].Value
	if len(point) != ed25519.PublicKeySize {
		_, err = asn1.Unmarshal(attributes[0].Value, &point)
	}
	if err != nil || len(point) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("CKA_EC_POINT has %d bytes, expected an Ed25519 key", len(attributes[0].Value))
	}
	return point, nil
}
