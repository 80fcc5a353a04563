package keyloader

import (
	"crypto"
	"crypto/ed25519"
	"encoding/asn1"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/miekg/pkcs11"
)

// Constants of PKCS#11 3.0, which the library does not define.
const (
	keyTypeEdwards = 0x40   // CKK_EC_EDWARDS
	mechanismEdDSA = 0x1057 // CKM_EDDSA
)

// moduleMutex serializes C_Initialize and C_Login, whose state belongs to the whole process.
var moduleMutex sync.Mutex

// deviceKey is an Ed25519 key in a PKCS#11 token. It keeps one session until the process exits.
type deviceKey struct {
	location  deviceLocation
	module    *pkcs11.Ctx
	publicKey ed25519.PublicKey

	mutex      sync.Mutex           // Guards the fields below. A session runs one operation at a time.
	session    pkcs11.SessionHandle // Zero if there is none.
	privateKey pkcs11.ObjectHandle
	pinError   error // It ends all further logins, because a few wrong PINs lock a token.
}

func openDeviceKey(uri string) (crypto.Signer, error) {
	location, err := parseDeviceURI(uri)
	if err != nil {
		return nil, err
	}
	key := &deviceKey{location: location, module: pkcs11.New(location.modulePath)}
	if key.module == nil {
		return nil, fmt.Errorf("module-path=%q cannot be loaded, expected a PKCS#11 library", location.modulePath)
	}
	err = key.openSession()
	if err == nil {
		key.publicKey, err = key.readPublicKey()
	}
	if err != nil {
		key.closeSession()
		return nil, err
	}
	return key, nil
}

// Public implements crypto.Signer.
func (k *deviceKey) Public() crypto.PublicKey { return k.publicKey }

// Sign implements crypto.Signer. It retries once in a new session, since a device ends its sessions when it restarts.
func (k *deviceKey) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if options.HashFunc() != 0 {
		return nil, fmt.Errorf("hash=%s, expected an unhashed message", options.HashFunc())
	}
	k.mutex.Lock()
	signature, err := k.signInSession(message)
	if err != nil {
		signature, err = k.signInSession(message)
	}
	k.mutex.Unlock()
	if err != nil {
		return nil, fmt.Errorf("sign with PKCS#11 key %#x: %w", []byte(k.publicKey), err)
	}
	if !ed25519.Verify(k.publicKey, message, signature) {
		return nil, fmt.Errorf("the PKCS#11 signature is invalid for public key %#x, expected the two objects of one key pair", []byte(k.publicKey))
	}
	return signature, nil
}

func (k *deviceKey) signInSession(message []byte) (signature []byte, err error) {
	if k.session == 0 {
		err = k.openSession()
	}
	if err == nil {
		err = k.module.SignInit(k.session, []*pkcs11.Mechanism{pkcs11.NewMechanism(mechanismEdDSA, nil)}, k.privateKey)
	}
	if err == nil {
		signature, err = k.module.Sign(k.session, message)
	}
	if err != nil {
		k.closeSession()
	}
	return signature, err
}

func (k *deviceKey) openSession() error {
	if k.pinError != nil {
		return k.pinError
	}
	moduleMutex.Lock()
	defer moduleMutex.Unlock()
	err := k.module.Initialize()
	if err != nil && !errors.Is(err, pkcs11.Error(pkcs11.CKR_CRYPTOKI_ALREADY_INITIALIZED)) {
		return fmt.Errorf("initialize %s: %w", k.location.modulePath, err)
	}
	slot, err := k.findSlot()
	if err != nil {
		return err
	}
	k.session, err = k.module.OpenSession(slot, pkcs11.CKF_SERIAL_SESSION)
	if err != nil {
		return fmt.Errorf("open a session: %w", err)
	}
	err = k.module.Login(k.session, pkcs11.CKU_USER, k.location.pin)
	if errors.Is(err, pkcs11.Error(pkcs11.CKR_PIN_INCORRECT)) {
		k.pinError = err
	}
	if err != nil && !errors.Is(err, pkcs11.Error(pkcs11.CKR_USER_ALREADY_LOGGED_IN)) {
		return fmt.Errorf("log in to the token: %w", err)
	}
	k.privateKey, err = k.findObject(pkcs11.CKO_PRIVATE_KEY, "private")
	return err
}

func (k *deviceKey) closeSession() {
	if k.session != 0 {
		_ = k.module.CloseSession(k.session) // It fails if the device has closed the session already.
		k.session = 0
	}
}

func (k *deviceKey) findSlot() (uint, error) {
	slots, err := k.module.GetSlotList(true)
	if err != nil {
		return 0, fmt.Errorf("list the tokens: %w", err)
	}
	label, serial := k.location.tokenLabel, k.location.tokenSerial
	var matches []uint
	for _, slot := range slots {
		token, err := k.module.GetTokenInfo(slot)
		if err == nil && (label == "" || label == token.Label) && (serial == "" || serial == token.SerialNumber) {
			matches = append(matches, slot)
		}
	}
	if len(matches) != 1 {
		return 0, fmt.Errorf("%d tokens match token=%q serial=%q, expected 1", len(matches), label, serial)
	}
	return matches[0], nil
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

func (k *deviceKey) readPublicKey() (ed25519.PublicKey, error) {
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
