package options

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const maxNetworkFormatVersion = 2

// DecodeHex decodes hex with an optional 0x prefix and surrounding white space. Its error does not
// quote the text, which may be a secret.
func DecodeHex(text string) ([]byte, error) {
	data, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"))
	if err != nil {
		return nil, errors.New("the text is not an even number of hex digits")
	}
	return data, nil
}

// readSecretFile reads the file of a flag, which only its owner may write, and only its owner or one named user may read.
func readSecretFile(flagName, path string) ([]byte, error) {
	information, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", flagName, err)
	}
	if mode := information.Mode().Perm(); mode&0o026 != 0 || mode&0o040 != 0 && !hasSingleUserACL(path) {
		return nil, fmt.Errorf("%s=%s has mode=%#o, expected no read or write permission for group or others (chmod 600)", flagName, path, mode)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", flagName, err)
	}
	return data, nil
}

// ReadTLSCertificate reads the API's certificate with its key.
func (o *Options) ReadTLSCertificate() (tls.Certificate, error) {
	key, keyErr := readSecretFile("http-tls-key", o.TLSKeyFile)
	certificate, err := os.ReadFile(o.TLSCertificateFile)
	if err := cmp.Or(keyErr, err); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// ReadNodeKey reads a key file that only its owner can access.
func ReadNodeKey(path string) (ed25519.PrivateKey, error) {
	text, err := readSecretFile("node-key", path)
	if err != nil {
		return nil, err
	}
	seed, err := DecodeHex(string(text))
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("node-key=%s does not contain 64 hex digits", path)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// ReadCredentials reads a credential file with at least one credential.
func ReadCredentials(path string) (credentials []wire.SignedCredential, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read credential: %w", err)
	}
	for index, line := range strings.Fields(string(text)) {
		var credential *wire.SignedCredential
		data, err := DecodeHex(line)
		if err == nil {
			credential, err = types.Decode[wire.SignedCredential](data)
		}
		if err != nil {
			return nil, fmt.Errorf("credential=%s, entry %d: %w", path, index+1, err)
		}
		credentials = append(credentials, *credential)
	}
	if len(credentials) == 0 {
		return nil, fmt.Errorf("credential=%s is empty, expected at least one credential", path)
	}
	return credentials, nil
}

// ParseBootNodes parses entries of the form 0x<public key>@host:port.
func ParseBootNodes(entries []string) ([]wire.PeerEntry, error) {
	records := make([]wire.PeerEntry, len(entries))
	for index, entry := range entries {
		keyText, address, _ := strings.Cut(strings.TrimSpace(entry), "@")
		if _, _, err := net.SplitHostPort(address); err != nil || len(address) > 128 ||
			jsontext.ParseFixed(strings.ToLower(keyText), records[index].PublicKey[:]) != nil {
			return nil, fmt.Errorf("boot node %q, expected 0x<64 hex digits>@host:port", entry)
		}
		records[index].PeerAddress = []byte(address)
	}
	return records, nil
}

// NetworkDirectory is a parsed network.yaml.
type NetworkDirectory struct {
	Path        string
	GenesisRoot types.Root
	BootNodes   []string
}

// ReadNetworkDirectory reads network.yaml in path.
func ReadNetworkDirectory(path string) (*NetworkDirectory, error) {
	var file struct {
		FormatVersion int      `yaml:"format_version"`
		GenesisRoot   string   `yaml:"genesis_root"`
		BootNodes     []string `yaml:"boot_nodes"`
	}
	filePath := filepath.Join(path, "network.yaml")
	data, err := os.ReadFile(filePath)
	if err == nil {
		err = yaml.Unmarshal(data, &file)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", filePath, err)
	}
	if file.FormatVersion < 1 || file.FormatVersion > maxNetworkFormatVersion {
		return nil, fmt.Errorf("%s has format_version=%d, expected 1..%d (NODE-GENESIS-1)", filePath, file.FormatVersion, maxNetworkFormatVersion)
	}
	directory := &NetworkDirectory{Path: path, BootNodes: file.BootNodes}
	if err := jsontext.ParseFixed(strings.ToLower(file.GenesisRoot), directory.GenesisRoot[:]); err != nil {
		return nil, fmt.Errorf("%s: genesis_root: %w", filePath, err)
	}
	return directory, nil
}

// BuildGenesis computes the genesis state and block from genesis.ssz.
func (d *NetworkDirectory) BuildGenesis(computeRoot state.RootFunc) (types.Config, *state.State, *types.SignedBlock, error) {
	path := filepath.Join(d.Path, "genesis.ssz")
	data, err := os.ReadFile(path)
	if err != nil {
		return types.Config{}, nil, nil, err
	}
	genesis, err := types.Decode[types.Genesis](data)
	if err != nil {
		return types.Config{}, nil, nil, fmt.Errorf("read %s: %w", path, err)
	}
	genesisState, block, err := state.BuildGenesis(genesis)
	if err != nil {
		return types.Config{}, nil, nil, fmt.Errorf("check %s: %w", path, err)
	}
	block.Header.StateRoot = computeRoot(genesisState)
	return genesis.Config, genesisState, block, nil
}

// CheckRoot detects a mismatch with the network directory for the genesis root that origin names (NODE-GENESIS-1).
func (d *NetworkDirectory) CheckRoot(origin string, root types.Root) error {
	if root != d.GenesisRoot {
		return fmt.Errorf("%s has genesis_root=%#x, expected %#x from network.yaml (NODE-GENESIS-1)", origin, root, d.GenesisRoot)
	}
	return nil
}
