// Package nodeconfig reads and writes the files that configure a node and its signer, and names
// the files of a node directory. Devnets, deployments and real members share that layout.
package nodeconfig

import (
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/networkdir"
)

// The files of a node directory.
const (
	NodeFileName             = "node.yaml"
	NodeKeyFileName          = "node.key"
	NodeCredentialFileName   = "node.credential"
	SignerFileName           = "signer.yaml"
	SignerKeyFileName        = "signer.key"
	SignerCredentialFileName = "signer.credential"
	KeystoreFileName         = "group.json"
	PasswordFileName         = "group.password"
	CertificateFileName      = "api-cert.pem"
	CertificateKeyFileName   = "api-key.pem"
)

// Node is the part of a node's configuration file (NODE-FLAGS-1) that the tools write or check.
type Node struct {
	NetworkDirectory string                   `yaml:"network-dir"`
	DataDirectory    string                   `yaml:"datadir"`
	NodeKey          string                   `yaml:"node-key"`
	Credential       string                   `yaml:"credential"`
	ListenAddress    string                   `yaml:"listen-address,omitempty"`
	AdvertiseAddress string                   `yaml:"advertise-address,omitempty"`
	PeerPort         int                      `yaml:"port"`
	DirectPort       int                      `yaml:"direct-port"`
	BootNodes        []networkdir.NodeAddress `yaml:"boot-nodes,omitempty"`
	HTTPAddress      string                   `yaml:"http-address,omitempty"`
	HTTPPort         int                      `yaml:"http-port"`
	TLSCertificate   string                   `yaml:"http-tls-cert,omitempty"`
	TLSKey           string                   `yaml:"http-tls-key,omitempty"`
	RetainEpochs     uint64                   `yaml:"retain-epochs,omitempty"`
}

// NewNode returns a configuration with the standard file names and the default ports.
func NewNode(networkPath, dataPath string) Node {
	return Node{
		NetworkDirectory: networkPath, DataDirectory: dataPath, NodeKey: NodeKeyFileName, Credential: NodeCredentialFileName,
		PeerPort: 9000, DirectPort: 9001, HTTPPort: 5052,
	}
}

// NewSigner returns a configuration with the standard file names, for the member of nodes[0], the
// signer's own node. It requires two clients unless nodes has only one (SIGNER-AGREE-1).
func NewSigner(networkPath, dataPath string, groupID uint64, nodes []signerconfig.Node) signerconfig.File {
	return signerconfig.File{
		FormatVersion: signerconfig.FormatVersion, Member: nodes[0].Member,
		NetworkDirectory: networkPath, DataDirectory: dataPath, GroupID: &groupID,
		Keystore: KeystoreFileName, PasswordFile: PasswordFileName, SignerKey: SignerKeyFileName, Credential: SignerCredentialFileName,
		RequiredClients: signerconfig.GetMinRequiredClients(nodes), Nodes: nodes,
	}
}

// WriteNode writes node.yaml in nodePath without an fsync, for a network that can be generated again.
func WriteNode(nodePath string, config Node) error {
	return writeYAML(filepath.Join(nodePath, NodeFileName), config, os.WriteFile)
}

// WriteSigner writes signer.yaml in nodePath, like WriteNode.
func WriteSigner(nodePath string, config signerconfig.File) error {
	return writeYAML(filepath.Join(nodePath, SignerFileName), config, os.WriteFile)
}

// WriteDurableFile atomically writes a configuration file that survives a power loss.
func WriteDurableFile[Config Node | signerconfig.File](path string, config Config) error {
	return writeYAML(path, config, durable.WriteFile)
}

func writeYAML(path string, value any, writeFile func(string, []byte, os.FileMode) error) error {
	content, err := yaml.Marshal(value)
	if err != nil {
		return err
	}
	return writeFile(path, content, 0o644)
}
