package gateway

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func tryReadTokens(t *testing.T, content string) (CallerTokens, error) {
	path := filepath.Join(t.TempDir(), "tokens")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return ReadCallerTokens(path, true)
}

func readTokens(t *testing.T, content string) CallerTokens {
	tokens, err := tryReadTokens(t, content)
	requireNoError(t, err)
	return tokens
}

func TestScopesFollowTheToken(t *testing.T) {
	for content, expected := range map[string]scopeSet{
		"secret": allScopes, "secret read": scopeRead, "secret\tRead, receive\r\n": scopeRead | scopeReceive,
		"secret pay,read\nsecret read pay": scopeRead | scopePay,
		// None of these may leave a token with all scopes.
		"secret raed": 0, "secret ,": 0, "secret # read": 0, "secret read\nsecret": 0,
		"secret,read": 0, "secret:read,receive": 0, "secret\nread": 0, "read secret": 0,
	} {
		tokens, err := tryReadTokens(t, content)
		if actual := tokens[sha256.Sum256([]byte("secret"))]; actual != expected ||
			(err == nil) != (expected != 0) || err != nil && strings.Contains(err.Error(), "secret") {
			t.Errorf("content=%q: scopes=%s error=%v, expected %s", content, actual, err, expected)
		}
	}
}

func FuzzParseScopes(f *testing.F) {
	f.Add("read, pay,receive")
	f.Fuzz(func(t *testing.T, text string) {
		scopes, err := parseScopes(strings.Fields(text))
		if err == nil && strings.TrimSpace(text) != "" && (scopes&scopePay != 0) != strings.Contains(strings.ToLower(text), "pay") {
			t.Errorf("text=%q gives scopes=%s", text, scopes)
		}
	})
}
