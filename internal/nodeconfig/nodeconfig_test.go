package nodeconfig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/signer/signerconfig"
)

func TestFailoverSpreadsSignersEvenly(t *testing.T) {
	for nodeCount, maxSignerCount := range map[int]int{12: 3, 60: 5, 120: 3, 600: 3} {
		candidates := make([]Candidate, nodeCount)
		indexByAddress := map[string]int{}
		for index := range candidates {
			candidates[index] = Candidate{Member: uint64(index % 40), Node: signerconfig.Node{Client: fmt.Sprint(index % 3), Address: fmt.Sprint(index)}}
			indexByAddress[candidates[index].Address] = index
		}
		signerCounts := make([]int, nodeCount)
		scope, expectedCount := ChooseDevelopmentScope(candidates), nodeCount
		if nodeCount >= 120 {
			expectedCount = nodeCount / 40
		}
		for ownIndex, own := range candidates {
			nodes, isConnected := OrderFailover(candidates, ownIndex, scope), map[string]bool{}
			if len(nodes) != expectedCount || nodes[0].Address != own.Address {
				t.Fatalf("nodes=%d: signer %d has %d entries from %v, expected %d from its own node", nodeCount, ownIndex, len(nodes), nodes[0], expectedCount)
			}
			for _, node := range nodes {
				if scope == OwnNodes && *node.Member != own.Member {
					t.Errorf("nodes=%d: signer %d lists a node of member %d, expected %d", nodeCount, ownIndex, *node.Member, own.Member)
				}
				if !isConnected[node.Client] {
					isConnected[node.Client] = true
					signerCounts[indexByAddress[node.Address]]++
				}
			}
		}
		for index, count := range signerCounts {
			if count > maxSignerCount {
				t.Errorf("nodes=%d: node %d has %d signers, expected at most %d", nodeCount, index, count, maxSignerCount)
			}
		}
	}
}

func TestOneClientIsRequiredOnlyWhereOneIsDeployed(t *testing.T) {
	for expected, nodes := range map[int][]signerconfig.Node{1: {{Client: "a"}, {Client: "a"}}, 2: {{Client: "a"}, {Client: "b"}, {Client: "c"}}} {
		if actual := NewSigner("", "", 0, nodes).RequiredClients; actual != expected {
			t.Errorf("SIGNER-AGREE-1: required-clients=%d for %v, expected %d", actual, nodes, expected)
		}
	}
}

func TestEnableTLSKeepsTheOperatorsEdits(t *testing.T) {
	nodePath := t.TempDir()
	path := filepath.Join(nodePath, NodeFileName)
	if err := os.WriteFile(path, []byte("# tuned\nserve-rate: 5\nhttp-address: 127.0.0.1\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	if err := EnableTLS(nodePath, "::"); err != nil {
		t.Fatal(err)
	}
	content, _ := os.ReadFile(path)
	config, err := ReadNode(nodePath)
	if err != nil || !strings.HasPrefix(string(content), "# tuned\nserve-rate: 5\n") || config.GetLocalAPIURL() != "https://localhost:5052" ||
		config.TLSKey != filepath.Join(nodePath, CertificateKeyFileName) {
		t.Errorf("file=%q, configuration=%+v and error=%v, expected the edits and TLS", content, config, err)
	}
}

func TestEnableTLSDoesNotWidenAChosenAddress(t *testing.T) {
	for content, expected := range map[string]string{
		"http-address: 192.0.2.1\n": "192.0.2.1",
		"http-address: localhost\n": "0.0.0.0",
		"port: 9000\n":              "0.0.0.0",
	} {
		nodePath := t.TempDir()
		if err := errors.Join(os.WriteFile(filepath.Join(nodePath, NodeFileName), []byte(content), 0o644), EnableTLS(nodePath, "0.0.0.0")); err != nil {
			t.Fatal(err)
		}
		if config, err := ReadNode(nodePath); err != nil || config.HTTPAddress != expected {
			t.Errorf("content=%q gives http-address=%s and error=%v, expected %s", content, config.HTTPAddress, err, expected)
		}
	}
}

func TestCheckHost(t *testing.T) {
	for host, isValid := range map[string]bool{"node0": true, "a.example": true, "192.0.2.1": true,
		"2001:db8::1": true, "": false, "0.0.0.0": false, "..": false, "a/b": false, "a:9000": false} {
		if err := CheckHost(host); (err == nil) != isValid {
			t.Errorf("host=%q: error=%v, expected valid=%t", host, err, isValid)
		}
	}
}
