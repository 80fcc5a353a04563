package keys

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"unicode"

	"github.com/google/uuid"
	"golang.org/x/crypto/scrypt"
	"golang.org/x/text/unicode/norm"
)

// ErrWrongPassword reports that a keystore's checksum does not match the password.
var ErrWrongPassword = errors.New("checksum mismatch: the password is wrong or the keystore is corrupt")

const (
	keystoreVersion = 4
	derivedKeyBytes = 32

	// The limits on a keystore's KDF parameters are 4 and 64 times the costs that EIP-2335
	// suggests, so that a corrupt file gets an error instead of exhausting memory or time.
	maxScryptWork       = 4 * (1 << 18) * 8 // n * r * p; memory is at most 128 times this, 1 GiB
	maxPBKDF2Iterations = 64 * (1 << 18)
)

// hexBytes is a byte string in JSON as hex digits without a prefix.
type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// keystoreModule is one of the three steps of EIP-2335 decryption.
type keystoreModule[Params any] struct {
	Function string   `json:"function"`
	Params   Params   `json:"params"`
	Message  hexBytes `json:"message"`
}

type kdfParams struct {
	DKLen int      `json:"dklen"`
	N     int      `json:"n,omitempty"`
	R     int      `json:"r,omitempty"`
	P     int      `json:"p,omitempty"`
	C     int      `json:"c,omitempty"`
	PRF   string   `json:"prf,omitempty"`
	Salt  hexBytes `json:"salt"`
}

type kdfModule = keystoreModule[kdfParams]

type cipherParams struct {
	IV hexBytes `json:"iv"`
}

// keystore is an EIP-2335 file.
type keystore struct {
	Crypto struct {
		KDF      kdfModule                    `json:"kdf"`
		Checksum keystoreModule[struct{}]     `json:"checksum"`
		Cipher   keystoreModule[cipherParams] `json:"cipher"`
	} `json:"crypto"`
	Description string   `json:"description"`
	PublicKey   hexBytes `json:"pubkey"`
	Path        string   `json:"path"`
	UUID        string   `json:"uuid"`
	Version     int      `json:"version"`
}

// newChosenPasswordKDF returns the KDF for a password that a person chose: the PBKDF2 cost of
// EIP-2335. Its scrypt alternative needs 256 MiB, 25 times a signer's memory.
func newChosenPasswordKDF() kdfModule { return newPBKDF2(1 << 18) }

// newGeneratedPasswordKDF returns the KDF for a random 256-bit password, which no key stretching strengthens.
func newGeneratedPasswordKDF() kdfModule { return newPBKDF2(2) }

func newPBKDF2(iterationCount int) kdfModule {
	return kdfModule{Function: "pbkdf2", Params: kdfParams{
		DKLen: derivedKeyBytes, C: iterationCount, PRF: "hmac-sha256", Salt: generateRandomBytes(32),
	}}
}

func generateRandomBytes(count int) []byte {
	random := make([]byte, count)
	_, _ = rand.Read(random) // crypto/rand.Read never returns an error.
	return random
}

// normalizePassword applies NFKD and removes the C0, C1 and Delete control codes.
func normalizePassword(password string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return -1
		}
		return character
	}, norm.NFKD.String(password))
}

func deriveDecryptionKey(kdf kdfModule, password string) ([]byte, error) {
	params := kdf.Params
	if params.DKLen < derivedKeyBytes {
		return nil, fmt.Errorf("kdf.params.dklen=%d, expected at least %d", params.DKLen, derivedKeyBytes)
	}
	// Only the first 32 bytes are used, and in both KDFs they do not depend on dklen.
	switch kdf.Function {
	case "pbkdf2":
		if params.PRF != "hmac-sha256" {
			return nil, fmt.Errorf("kdf.params.prf=%q, expected \"hmac-sha256\"", params.PRF)
		}
		if params.C < 1 || params.C > maxPBKDF2Iterations {
			return nil, fmt.Errorf("kdf.params.c=%d, expected 1 to %d", params.C, maxPBKDF2Iterations)
		}
		return pbkdf2.Key(sha256.New, normalizePassword(password), params.Salt, params.C, derivedKeyBytes)
	case "scrypt":
		if params.N < 2 || params.R < 1 || params.P < 1 || params.N > maxScryptWork/params.R/params.P {
			return nil, fmt.Errorf("kdf.params n=%d r=%d p=%d, expected positive values with a product of at most %d",
				params.N, params.R, params.P, maxScryptWork)
		}
		return scrypt.Key([]byte(normalizePassword(password)), params.Salt, params.N, params.R, params.P, derivedKeyBytes)
	default:
		return nil, fmt.Errorf("kdf.function=%q, expected \"pbkdf2\" or \"scrypt\"", kdf.Function)
	}
}

func computeChecksum(decryptionKey, ciphertext []byte) []byte {
	checksum := sha256.Sum256(append(bytes.Clone(decryptionKey[16:32]), ciphertext...))
	return checksum[:]
}

// applyKeyStream encrypts or decrypts message with AES-128-CTR.
func applyKeyStream(decryptionKey, iv, message []byte) ([]byte, error) {
	if len(iv) != aes.BlockSize {
		return nil, fmt.Errorf("cipher.params.iv has %d bytes, expected %d", len(iv), aes.BlockSize)
	}
	block, err := aes.NewCipher(decryptionKey[:16])
	if err != nil {
		return nil, err
	}
	output := make([]byte, len(message))
	cipher.NewCTR(block, iv).XORKeyStream(output, message)
	return output, nil
}

// encryptKeystore returns the JSON of a keystore for secret.
func encryptKeystore(secret, publicKey []byte, description, password string, kdf kdfModule) ([]byte, error) {
	decryptionKey, err := deriveDecryptionKey(kdf, password)
	if err != nil {
		return nil, err
	}
	iv := generateRandomBytes(aes.BlockSize)
	ciphertext, err := applyKeyStream(decryptionKey, iv, secret)
	if err != nil {
		return nil, err
	}
	store := keystore{Description: description, PublicKey: publicKey, UUID: uuid.NewString(), Version: keystoreVersion}
	store.Crypto.KDF = kdf
	store.Crypto.Checksum = keystoreModule[struct{}]{Function: "sha256", Message: computeChecksum(decryptionKey, ciphertext)}
	store.Crypto.Cipher = keystoreModule[cipherParams]{Function: "aes-128-ctr", Params: cipherParams{IV: iv}, Message: ciphertext}
	content, err := json.MarshalIndent(store, "", "  ")
	return append(content, '\n'), err
}

// parseKeystore decodes a keystore and checks everything that needs no password.
func parseKeystore(content []byte) (*keystore, error) {
	var store keystore
	if err := json.Unmarshal(content, &store); err != nil {
		return nil, err
	}
	switch {
	case store.Version != keystoreVersion:
		return nil, fmt.Errorf("version=%d, expected %d", store.Version, keystoreVersion)
	case store.Crypto.Checksum.Function != "sha256":
		return nil, fmt.Errorf("checksum.function=%q, expected \"sha256\"", store.Crypto.Checksum.Function)
	case store.Crypto.Cipher.Function != "aes-128-ctr":
		return nil, fmt.Errorf("cipher.function=%q, expected \"aes-128-ctr\"", store.Crypto.Cipher.Function)
	}
	return &store, nil
}

func (k *keystore) decryptSecret(password string) ([]byte, error) {
	decryptionKey, err := deriveDecryptionKey(k.Crypto.KDF, password)
	if err != nil {
		return nil, err
	}
	ciphertext := k.Crypto.Cipher.Message
	if subtle.ConstantTimeCompare(computeChecksum(decryptionKey, ciphertext), k.Crypto.Checksum.Message) != 1 {
		return nil, ErrWrongPassword
	}
	return applyKeyStream(decryptionKey, k.Crypto.Cipher.Params.IV, ciphertext)
}
