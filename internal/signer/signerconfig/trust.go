package signerconfig

import (
	"errors"
	"fmt"
)

// CheckTrust refuses a file under which another member, or one of several clients, decides a vote.
// A signer believes its nodes, so either could make it sign anything. A development network is
// exempt, because one operator runs all of it.
func (f *File) CheckTrust(isDevelopment bool) error {
	if isDevelopment {
		return nil
	}
	if err := f.checkOwnNodes(); err != nil {
		return fmt.Errorf("SIGNER-NODES-2: %w: a signer uses only its own member's nodes; `puddlewick member configure` rewrites the file", err)
	}
	if minimum := GetMinRequiredClients(f.Nodes); f.RequiredClients < minimum {
		return fmt.Errorf("SIGNER-AGREE-1: required-clients=%d, expected at least %d for the %d different clients in nodes",
			f.RequiredClients, minimum, CountClients(f.Nodes))
	}
	return nil
}

func (f *File) checkOwnNodes() error {
	if f.FormatVersion != FormatVersion {
		return fmt.Errorf("format-version=%d, expected %d", max(f.FormatVersion, 1), FormatVersion)
	}
	if f.Member == nil {
		return errors.New("member is required")
	}
	for index, node := range f.Nodes {
		if node.Member == nil {
			return fmt.Errorf("nodes[%d]: member is required", index)
		}
		if *node.Member != *f.Member {
			return fmt.Errorf("nodes[%d]: member=%d, expected the signer's member %d", index, *node.Member, *f.Member)
		}
	}
	return nil
}

// CountClients returns the number of different clients among nodes.
func CountClients(nodes []Node) int {
	clients := map[string]bool{}
	for _, node := range nodes {
		clients[node.Client] = true
	}
	return len(clients)
}

// GetMinRequiredClients returns 2, or 1 if nodes has only one client (SIGNER-AGREE-1).
func GetMinRequiredClients(nodes []Node) int { return min(CountClients(nodes), defaultRequiredClients) }
