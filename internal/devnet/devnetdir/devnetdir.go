// Package devnetdir opens the directory of a development network or of a test deployment: its
// manifest, its layout and its deterministic keys. It starts no process; package devnet does.
package devnetdir

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
)

// FormatVersion is the version of devnet.json and of the layout.
const FormatVersion = 1

// The entries of a devnet directory.
const (
	ManifestFileName     = "devnet.json"
	NetworkDirectoryName = "network"
	authorityFileName    = "api-ca.pem"
)

// Manifest is devnet.json.
type Manifest struct {
	FormatVersion int        `json:"format_version"`
	GenesisTime   uint64     `json:"genesis_time"`
	GenesisRoot   types.Root `json:"genesis_root"`
	Seed          Seed       `json:"seed"`
	// The counts and the balance are those of the genesis.
	MemberCount    uint64   `json:"member_count"`
	ValidatorCount uint64   `json:"validator_count"`
	AccountCount   uint64   `json:"account_count"`
	InitialBalance uint64   `json:"initial_balance"`
	Clients        []string `json:"clients"`
	// UsesFaultBuilds selects the programs of spec/faults.md.
	UsesFaultBuilds bool `json:"uses_fault_builds"`
	// IsDeployment is true if the nodes run on other hosts, with TLS and tokens on the API.
	IsDeployment bool `json:"is_deployment"`
	// Host is set in the directory of one host of a deployment. Only that host's nodes run there.
	Host string `json:"host,omitempty"`
	// AdvertisedHost, if not empty, is the host of a relay through which the nodes dial each other.
	AdvertisedHost string `json:"advertised_host,omitempty"`
	// DataDirectory and LogDirectory replace the subdirectories data and logs.
	DataDirectory string `json:"data_directory,omitempty"`
	LogDirectory  string `json:"log_directory,omitempty"`
	// Nodes has node i at index i.
	Nodes []Node `json:"nodes"`
}

// Node is a node and, if it has stake, its signer. A pid is nil once the process was stopped.
type Node struct {
	Index     int    `json:"index"`
	Client    string `json:"client"`
	Member    uint64 `json:"member"`
	APIURL    string `json:"api_url"`
	Datadir   string `json:"datadir"`
	PID       *int   `json:"pid"`
	SignerPID *int   `json:"signer_pid"`
	// GroupID is nil for a node without a signer.
	GroupID    *uint64     `json:"group_id"`
	PublicKey  types.EdKey `json:"public_key"`
	Host       string      `json:"host"`
	Site       string      `json:"site,omitempty"`
	PeerPort   int         `json:"peer_port"`
	DirectPort int         `json:"direct_port"`
	HTTPPort   int         `json:"http_port"`
	IsBootNode bool        `json:"is_boot_node"`
	// RetainEpochs is 0 for a node that keeps all history.
	RetainEpochs uint64 `json:"retain_epochs"`
}

// GetAddress returns host:port for one of the node's ports.
func (n Node) GetAddress(port int) string { return net.JoinHostPort(n.Host, strconv.Itoa(port)) }

// Directory is a devnet directory with its manifest as it was when it was opened.
type Directory struct {
	// Path is absolute.
	Path    string
	Network *networkdir.Network
	Manifest
}

// Open reads a devnet directory. The error wraps fs.ErrNotExist if path holds no devnet.
func Open(path string) (*Directory, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	directory := &Directory{Path: path}
	content, err := os.ReadFile(directory.GetManifestPath())
	if err != nil {
		return nil, fmt.Errorf("no devnet in %s (create one with `puddlewick devnet up --dir DIR`): %w", path, err)
	}
	directory.Manifest, err = parseManifest(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", directory.GetManifestPath(), err)
	}
	directory.Network, err = networkdir.Open(directory.GetNetworkPath())
	if err != nil {
		return nil, err
	}
	directory.Network.CacheDirectory = path
	return directory, nil
}

// Clone returns a copy whose nodes can be changed.
func (d *Directory) Clone() *Directory {
	clone := *d
	clone.Nodes = slices.Clone(d.Nodes)
	return &clone
}

func parseManifest(content []byte) (manifest Manifest, err error) {
	if err := json.Unmarshal(content, &manifest); err != nil {
		return manifest, err
	}
	if manifest.FormatVersion != FormatVersion {
		return manifest, fmt.Errorf("format_version=%d, expected %d", manifest.FormatVersion, FormatVersion)
	}
	if len(manifest.Nodes) == 0 || len(manifest.Clients) == 0 || manifest.MemberCount == 0 {
		return manifest, fmt.Errorf("%d nodes, %d clients and member_count=%d, expected at least 1 of each",
			len(manifest.Nodes), len(manifest.Clients), manifest.MemberCount)
	}
	for index, node := range manifest.Nodes {
		if node.Index != index {
			return manifest, fmt.Errorf("nodes[%d].index=%d, expected %d", index, node.Index, index)
		}
	}
	return manifest, nil
}

// GetAccountMember returns the member that owns a genesis account.
func (m *Manifest) GetAccountMember(account uint64) uint64 { return account % m.MemberCount }

// GetMemberNodes returns every node in the order in which a member tries them: its own, then the
// others, starting at a different one for each member.
func (m *Manifest) GetMemberNodes(member uint64) []Node {
	var ownNodes, otherNodes []Node
	for offset := range uint64(len(m.Nodes)) {
		if node := m.Nodes[(member+offset)%uint64(len(m.Nodes))]; node.Member == member {
			ownNodes = append(ownNodes, node)
		} else {
			otherNodes = append(otherNodes, node)
		}
	}
	return append(ownNodes, otherNodes...)
}

// IsLocal reports whether node is started from this directory, rather than on another host.
func (m *Manifest) IsLocal(node Node) bool { return !m.IsDeployment || node.Host == m.Host }
