// Package networkdir reads and writes the network directory of spec/node.md: genesis.ssz and the
// network.yaml that pins it.
package networkdir

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"
	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// The files of a network directory.
const (
	GenesisFileName = "genesis.ssz"
	PinFileName     = "network.yaml"
)

// The values of format_version. A program that cannot decode an extended Genesis refuses the second by name.
const (
	baseFormatVersion     = 1
	extendedFormatVersion = 2
)

// Network is an opened network directory.
type Network struct {
	Path        string
	GenesisRoot types.Root
	BootNodes   []NodeAddress
	// Config is the start of genesis.ssz. Only BuildGenesis and OpenGenesisIndex check it against GenesisRoot.
	Config types.Config
	// CacheDirectory keeps the result of OpenGenesisIndex, and is as trusted as GenesisRoot.
	// By default it is "puddlewick" in os.UserCacheDir.
	CacheDirectory string
}

// pinFile is network.yaml.
type pinFile struct {
	FormatVersion int           `yaml:"format_version"`
	GenesisRoot   quotedRoot    `yaml:"genesis_root"`
	BootNodes     []NodeAddress `yaml:"boot_nodes"`
}

// quotedRoot is written in quotes, because YAML 1.2 reads a bare 0x value as an integer.
type quotedRoot struct{ types.Root }

func (r quotedRoot) MarshalYAML() (any, error) {
	return &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Value: r.String()}, nil
}

// Open reads network.yaml and the configuration. Its cost does not depend on the size of the genesis.
func Open(path string) (*Network, error) {
	pinPath := filepath.Join(path, PinFileName)
	content, err := os.ReadFile(pinPath)
	if err != nil {
		return nil, fmt.Errorf("open network directory: %w", err)
	}
	var pin pinFile
	if err := yaml.Unmarshal(content, &pin); err != nil {
		return nil, fmt.Errorf("%s: %w", pinPath, err)
	}
	if pin.FormatVersion != baseFormatVersion && pin.FormatVersion != extendedFormatVersion {
		return nil, fmt.Errorf("%s: format_version=%d, expected %d or %d", pinPath, pin.FormatVersion, baseFormatVersion, extendedFormatVersion)
	}
	if pin.GenesisRoot.Root == (types.Root{}) {
		return nil, fmt.Errorf("%s: genesis_root is missing", pinPath)
	}
	network := &Network{Path: path, GenesisRoot: pin.GenesisRoot.Root, BootNodes: pin.BootNodes}
	network.Config, err = readConfig(network.getGenesisPath())
	if err != nil {
		return nil, fmt.Errorf("read the configuration in %s: %w", network.getGenesisPath(), err)
	}
	return network, nil
}

// readConfig decodes the first field of a Genesis, which has a fixed size.
func readConfig(genesisPath string) (config types.Config, err error) {
	file, err := os.Open(genesisPath)
	if err != nil {
		return config, err
	}
	defer file.Close()
	encoded := ssz.MarshalUnchecked(config)
	if _, err := io.ReadFull(file, encoded); err != nil {
		return config, err
	}
	if err := ssz.Unmarshal(encoded, &config); err != nil {
		return config, err
	}
	return config, consensus.CheckConfig(config)
}

// Create computes the genesis root and writes a network directory at path.
func Create(path string, genesis *types.Genesis, bootNodes []NodeAddress) (*Network, error) {
	chain, _, err := consensus.BuildGenesis(genesis)
	if err != nil {
		return nil, err
	}
	network := &Network{Path: path, GenesisRoot: chain.GenesisRoot, BootNodes: bootNodes, Config: genesis.Config}
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, err
	}
	if err := writeFile(path, GenesisFileName, ssz.MarshalUnchecked(genesis)); err != nil {
		return nil, err
	}
	if genesis.Shape >= types.ExtendedShape {
		return network, network.writePinFile(extendedFormatVersion)
	}
	return network, network.writePinFile(baseFormatVersion)
}

func (n *Network) writePinFile(formatVersion int) error {
	content, err := yaml.Marshal(pinFile{FormatVersion: formatVersion, GenesisRoot: quotedRoot{n.GenesisRoot}, BootNodes: n.BootNodes})
	if err != nil {
		return err
	}
	return writeFile(n.Path, PinFileName, content)
}

// writeFile atomically replaces a file. It also makes directory durable, which may have just been created.
func writeFile(directory, name string, content []byte) error {
	if err := renameio.WriteFile(filepath.Join(directory, name), content, 0o644, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return errors.Join(keys.SyncDirectory(directory), keys.SyncDirectory(filepath.Join(directory, "..")))
}

// CopyTo copies genesis.ssz and network.yaml into the directory path, which it creates if need be.
func (n *Network) CopyTo(path string) error {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return err
	}
	for _, name := range []string{GenesisFileName, PinFileName} {
		content, err := os.ReadFile(filepath.Join(n.Path, name))
		if err != nil {
			return err
		}
		if err := writeFile(path, name, content); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) getGenesisPath() string { return filepath.Join(n.Path, GenesisFileName) }

// GetChain returns the configuration and the pinned root.
func (n *Network) GetChain() consensus.Chain {
	return consensus.Chain{Config: n.Config, GenesisRoot: n.GenesisRoot}
}

// ReadGenesis decodes genesis.ssz without computing its root.
func (n *Network) ReadGenesis() (*types.Genesis, error) {
	content, err := os.ReadFile(n.getGenesisPath())
	if err != nil {
		return nil, err
	}
	var genesis types.Genesis
	if err := ssz.Unmarshal(content, &genesis); err != nil {
		return nil, fmt.Errorf("%s: %w", n.getGenesisPath(), err)
	}
	return &genesis, nil
}

// BuildGenesis returns the genesis with its block and state. It fails unless the root is the pinned one (NODE-GENESIS-1).
func (n *Network) BuildGenesis() (*types.Genesis, consensus.Snapshot, error) {
	genesis, err := n.ReadGenesis()
	if err != nil {
		return nil, consensus.Snapshot{}, err
	}
	chain, snapshot, err := consensus.BuildGenesis(genesis)
	if err == nil {
		err = n.checkRoot(chain.GenesisRoot)
	}
	if err != nil {
		return nil, consensus.Snapshot{}, fmt.Errorf("%s: %w", n.getGenesisPath(), err)
	}
	return genesis, snapshot, nil
}

func (n *Network) checkRoot(genesisRoot types.Root) error {
	if genesisRoot != n.GenesisRoot {
		return fmt.Errorf("%w: genesis_root=%s, expected %s from %s", ErrWrongGenesis, genesisRoot, n.GenesisRoot, PinFileName)
	}
	return nil
}

// NodeAddress is a node's key and one of its ports. Its text form is 0x<public key>@host:port.
type NodeAddress struct {
	PublicKey types.EdKey
	Address   string
}

// String returns the text form.
func (a NodeAddress) String() string { return a.PublicKey.String() + "@" + a.Address }

// MarshalText implements encoding.TextMarshaler.
func (a NodeAddress) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *NodeAddress) UnmarshalText(text []byte) error {
	key, address, _ := strings.Cut(string(text), "@")
	if err := errors.Join(a.PublicKey.UnmarshalText([]byte(key)), CheckAddress(address)); err != nil {
		return fmt.Errorf("node address=%q, expected 0x<public key>@host:port: %w", text, err)
	}
	a.Address = address
	return nil
}

// CheckAddress checks that address is host:port with a port in 1..65535.
func CheckAddress(address string) error {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 || host == "" {
		return fmt.Errorf("address=%q, expected a host and a port in 1..65535", address)
	}
	return nil
}
