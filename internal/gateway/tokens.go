package gateway

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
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
)

// CallerTokens are the SHA-256 hashes of the valid tokens. The time to compare hashes reveals nothing about a token.
type CallerTokens [][sha256.Size]byte

// ReadCallerTokens reads one token from each line that does not start with #. Unless isDevelopment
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
	for index, line := range strings.Split(string(content), "\n") {
		token := gatewayapi.ParseTokenLine(line)
		if token == "" {
			continue
		}
		if markupPattern.MatchString(token) {
			return nil, fmt.Errorf("%s: line %d looks like a comment or a separator, expected # at its start, or a token as from `openssl rand -hex 32`", path, index+1)
		}
		if !tokenPattern.MatchString(token) || !isDevelopment && len(token) < minTokenLength {
			return nil, fmt.Errorf("%s: line %d is not a caller token, expected at least %d ASCII characters without spaces, as from `openssl rand -hex 32`", path, index+1, minTokenLength)
		}
		tokens = append(tokens, sha256.Sum256([]byte(token)))
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("%s is empty or has only comments, expected a caller token", path)
	}
	return tokens, nil
}

func (t CallerTokens) isAuthorized(request *http.Request) bool {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	return strings.EqualFold(scheme, "Bearer") && slices.Contains(t, sha256.Sum256([]byte(token)))
}
