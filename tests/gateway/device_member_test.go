//go:build interop

package gateway_test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/testing/softhsm"
	"puddlewick.example/puddlewick/tests/shell"
)

func TestMemberKeysStayInTheDevice(t *testing.T) {
	s, token := shell.New(t), softhsm.CreateToken(t)
	for _, name := range []string{"member", "account"} {
		_, key, err := ed25519.GenerateKey(nil)
		s.Must(err)
		s.Must(os.WriteFile(filepath.Join(s.Directory, name+".uri"), []byte(token.ImportKey(name, key)), 0o600))
	}
	const line = "member init --dir alder --name alder heron@127.0.0.1:9000 coot@127.0.0.1:9010 teal@127.0.0.1:9020 --account-key account.uri --member-key "
	s.ExpectFailure(line+"pkcs11:token=bank", "expected a key file")
	s.Run(line + "member.uri")
	s.Run("genesis assemble --output network --currency EUR --genesis-time " + time.Now().Add(time.Hour).Format(time.RFC3339) + " alder/contribution.json")
	s.Run("member configure --dir alder --network-dir network")
	for path, source := range map[string]string{"alder/member.key": "member.uri", "alder/accounts/0.key": "account.uri"} {
		publicKey := strings.TrimSpace(s.Run(fmt.Sprint("keys show ", source)))
		if s.ReadFile(path) != s.ReadFile(source) || !strings.Contains(s.ReadFile("alder/contribution.json"), publicKey) {
			t.Errorf("%s is not the URI of public_key=%s, or the contribution lacks that key", path, publicKey)
		}
	}
}
