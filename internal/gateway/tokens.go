package gateway

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/keys"
)

// minTokenLength is 128 bits in hex.
const minTokenLength = 32

var (
	tokenPattern = regexp.MustCompile(`^[[:graph:]]+$`)
	// markupPattern matches separator lines and the comments of other formats. As tokens, they could be guessed.
	markupPattern = regexp.MustCompile(`^(//|;|[[:punct:]]+$)`)
	// scopePattern matches scopes that no space separates from their token, which would have all scopes, or that stand alone.
	scopePattern = regexp.MustCompile(`(?i)(^|[,;:=])(read|pay|receive),?$`)
)

// CallerTokens has the scopes of each valid token by its SHA-256 hash. The time to compare hashes reveals nothing about a token.
type CallerTokens map[[sha256.Size]byte]scopeSet

// NewCallerTokens returns one token with all scopes.
func NewCallerTokens(token string) CallerTokens {
	return CallerTokens{sha256.Sum256([]byte(token)): allScopes}
}

// ReadCallerTokens reads one token and its scopes from each line that does not start with #. Unless isDevelopment
// is set, it refuses short tokens and a file that others can read.
func ReadCallerTokens(path string, isDevelopment bool) (tokens CallerTokens, err error) {
	readFile := keys.ReadSecretFile
	if isDevelopment {
		readFile = os.ReadFile
	}
	content, err := readFile(path)
	if err != nil {
		return nil, fmt.Errorf("read caller tokens: %w", err)
	}
	tokens = CallerTokens{}
	for index, line := range strings.Split(string(content), "\n") {
		token, scopeWords := gatewayapi.ParseTokenLine(line)
		if token == "" {
			continue
		}
		if markupPattern.MatchString(token) {
			return nil, fmt.Errorf("%s: line %d looks like a comment or a separator, expected # at its start, or a token as from `openssl rand -hex 32`", path, index+1)
		}
		if scopePattern.MatchString(token) {
			return nil, fmt.Errorf("%s: line %d has a scope in its first word, expected TOKEN, a space and then the scopes", path, index+1)
		}
		if !tokenPattern.MatchString(token) || !isDevelopment && len(token) < minTokenLength {
			return nil, fmt.Errorf("%s: line %d is not a caller token, expected at least %d ASCII characters without spaces, as from `openssl rand -hex 32`",
				path, index+1, minTokenLength)
		}
		scopes, err := parseScopes(scopeWords)
		if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, index+1, err)
		}
		hash := sha256.Sum256([]byte(token))
		if previous, exists := tokens[hash]; exists && previous != scopes {
			return nil, fmt.Errorf("%s: line %d has scopes=%s, but an earlier line has the same token with scopes=%s", path, index+1, scopes, previous)
		}
		tokens[hash] = scopes
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("%s is empty or has only comments, expected a caller token", path)
	}
	return tokens, nil
}

// getScopes returns none for a request without a valid token.
func (t CallerTokens) getScopes(request *http.Request) scopeSet {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return 0
	}
	return t[sha256.Sum256([]byte(token))]
}
