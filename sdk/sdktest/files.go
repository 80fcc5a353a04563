package sdktest

import (
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/protocol/keys"
)

// Bank is what a program needs to use a Network over sockets.
type Bank struct {
	NetworkPath string
	// KeyPath is a directory with the keys of member 0's accounts.
	KeyPath    string
	OutboxPath string
	NodeURLs   []string
}

// ServeBank writes the files of member 0, and serves each node on a loopback port until the test ends.
func (n *Network) ServeBank(t testing.TB) Bank {
	t.Helper()
	directory := t.TempDir()
	bank := Bank{NetworkPath: filepath.Join(directory, "network"), KeyPath: filepath.Join(directory, "keys"), OutboxPath: filepath.Join(directory, "outbox.db")}
	_, err := n.WriteDirectory(bank.NetworkPath)
	if err == nil {
		err = os.Mkdir(bank.KeyPath, 0o700)
	}
	for account := uint64(0); account < AccountCount && err == nil; account += MemberCount {
		err = keys.WriteEd25519File(filepath.Join(bank.KeyPath, fmt.Sprintf("%d.key", account)), n.GetAccountKey(account), keys.Unsynced)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range n.Nodes {
		server := httptest.NewServer(node)
		t.Cleanup(server.Close)
		bank.NodeURLs = append(bank.NodeURLs, server.URL)
	}
	return bank
}

// AdvanceOnSubmission makes the node finalize whatever it has accepted before it answers
// the submission, so that a test needs no clock.
func (n *Node) AdvanceOnSubmission() {
	n.SetBehavior(Behavior{AlterResponse: func(path string, body []byte) []byte {
		if path == "/puddlewick/v1/transfers" {
			n.network.Advance()
			n.network.Advance()
		}
		return body
	}})
}
