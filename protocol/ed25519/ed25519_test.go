package ed25519

import (
	"encoding/hex"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/internal/publicvectors"
)

func TestPublicVectors(t *testing.T) {
	for line := range strings.Lines(string(publicvectors.ReadFile(t, publicvectors.GetPath(t, "ed25519/sign.input")))) {
		var fields [4][]byte
		for index, text := range strings.Split(line, ":")[:4] {
			fields[index], _ = hex.DecodeString(text)
		}
		key, message, expected := NewKeyFromSeed([32]byte(fields[0])), fields[2], Signature(fields[3])
		if signature := Sign(key, message); signature != expected {
			t.Fatalf("signature=%s, expected %s", signature, expected)
		}
		if !Verify(PublicKey(fields[1]), message, expected) || Verify(GetPublicKey(key), append(message, 0), expected) {
			t.Fatalf("signature=%s: expected it to verify only for its message", expected)
		}
	}
}

func TestVerifyAcceptsSmallOrderPoints(t *testing.T) {
	// The zero encoding is a point of order 4; the cofactored equation holds with S=0.
	if !Verify(PublicKey{}, []byte("message"), Signature{}) {
		t.Error("expected ZIP-215 to accept a small-order key and R with S=0")
	}
}
