package member

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/keys"
)

func TestCreateCopiesExistingKeysAfterCheckingThem(t *testing.T) {
	root := t.TempDir()
	memberPath, accountPath, path := filepath.Join(root, "member.key"), filepath.Join(root, "account.key"), filepath.Join(root, "alder")
	memberKey, err := GenerateKeyFile(memberPath)
	requireNoError(t, err)
	accountKey, err := GenerateKeyFile(accountPath)
	requireNoError(t, err)
	options := Options{Name: "alder", AccountCount: 3, MemberKeyPath: memberPath, Nodes: newNodeOptions("heron", "alder.example", 9000)}
	for invalidPath, expected := range map[string]string{memberPath: "expected a different key", accountPath + ".missing": "no such file"} {
		options.AccountKeyPaths = []string{accountPath, invalidPath}
		if _, err := Create(path, options); !strings.Contains(fmt.Sprint(err), expected) || isPresent(path) {
			t.Fatalf("error=%v, expected %q and no directory", err, expected)
		}
	}

	options.AccountKeyPaths = []string{accountPath}
	_, err = Create(path, options)
	requireNoError(t, err)
	requireNoError(t, os.Remove(memberPath))
	directory, err := Open(path)
	requireNoError(t, err)
	copied, err := keys.ReadEd25519File(directory.GetAccountKeyPath(0))
	requireNoError(t, err)
	contribution := directory.Contribution
	if contribution.PublicKey != keys.GetPublicKey(memberKey) || len(contribution.Accounts) != 1 ||
		contribution.Accounts[0].PublicKey != keys.GetPublicKey(accountKey) || !copied.Equal(accountKey) {
		t.Errorf("contribution=%+v, expected the existing keys", contribution)
	}
}
