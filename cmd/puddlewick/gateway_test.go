package main

import (
	"crypto/ed25519"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/sdk"
)

func TestGatewayRefusesUnsafeOptions(t *testing.T) {
	f := newBankFixture(t)
	line := "gateway --listen 127.0.0.1:0 --caller-token-file "
	line += f.writeFile(strings.Repeat("a", 32))
	f.requireFailure(line, "--member")
	f.requireFailure(line+" --member 1", "--member=1, expected 0")
	f.requireFailure(line+" --member 0 --max-requests 0", "--max-requests=0")
	f.requireFailure(line+" --member 1 --mapping "+f.writeFile("identifier,account,currency\nAAAADEFF,0,USD\n"), "other currencies")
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

func TestOnlyUsableTokenChangesExpiry(t *testing.T) {
	const initialExpiry, renewedExpiry = 1_900_000_000, 2_000_000_000
	issueToken := func(expiryTime, serial uint64) string {
		return credential.Issuer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ExpiryTime: expiryTime}.IssueToken(serial)
	}
	renewedToken, refusedToken := issueToken(renewedExpiry, 2), issueToken(renewedExpiry, 3)
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") == "Bearer "+refusedToken {
			writer.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer node.Close()
	path := filepath.Join(t.TempDir(), "api.token")
	writeError := os.WriteFile(path, []byte(issueToken(initialExpiry, 1)), 0o600)
	options, readError := sdk.ReadOptions(path, "")
	client, clientError := sdk.NewClient(node.URL, options)
	getExpiry, watchError := watchTokenExpiry(t.Context(), path, func() *sdk.Client { return client })
	if err := errors.Join(writeError, readError, clientError, watchError); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		name, token string
		mode        os.FileMode
		expected    int64
	}{
		{"world-readable", renewedToken, 0o644, initialExpiry},
		{"accepted", renewedToken, 0o600, renewedExpiry},
		{"refused", refusedToken, 0o600, initialExpiry},
		{"malformed", "not a token", 0o600, initialExpiry},
	} {
		if err := errors.Join(os.WriteFile(path, []byte(test.token), 0o600), os.Chmod(path, test.mode)); err != nil {
			t.Fatal(err)
		}
		if expiry := getExpiry().Unix(); expiry != test.expected {
			t.Errorf("%s token: expiry=%d, expected %d", test.name, expiry, test.expected)
		}
	}
}
