package main

import (
	"crypto/ed25519"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/credential"
)

func TestGatewayRefusesUnsafeOptions(t *testing.T) {
	f := newBankFixture(t)
	line := "gateway --listen 127.0.0.1:0 --caller-token-file "
	line += f.writeFile(strings.Repeat("a", 32))
	f.requireFailure(line, "--member")
	f.requireFailure(line+" --member 1", "--member=1, expected 0")
	f.requireFailure(line+" --member 0 --max-requests 0", "--max-requests=0")
}

func TestTokenExpiryIsReadFromTokenFile(t *testing.T) {
	f := newBankFixture(t)
	issuer := credential.Issuer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ExpiryTime: 1_900_000_000}
	expiry, err := readTokenExpiry(f.writeFile(issuer.IssueToken(1) + "\n"))
	if err != nil || uint64(expiry.Unix()) != issuer.ExpiryTime {
		t.Errorf("expiry=%d error=%v, expected %d", expiry.Unix(), err, issuer.ExpiryTime)
	}
	_, err = readTokenExpiry(f.writeFile("not a token"))
	if err == nil {
		t.Error("error=nil for a malformed token, expected an error")
	}
}
