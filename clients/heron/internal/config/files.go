package config

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Network is network.yaml.
type Network struct {
	FormatVersion int        `yaml:"format_version"`
	GenesisRoot   types.Root `yaml:"genesis_root"`
	BootNodes     []string   `yaml:"boot_nodes"`
}

// ReadNetwork reads network.yaml (NODE-GENESIS-1).
func ReadNetwork(directory string) (*Network, error) {
	path, network := filepath.Join(directory, "network.yaml"), new(Network)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := decodeOneDocument(data, network); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if network.FormatVersion != 1 && network.FormatVersion != 2 {
		return nil, fmt.Errorf("NODE-GENESIS-1: %s has format_version=%d, expected 1 or 2", path, network.FormatVersion)
	}
	return network, nil
}

// ReadGenesis reads genesis.ssz.
func ReadGenesis(directory string) (*types.Genesis, error) {
	path := filepath.Join(directory, "genesis.ssz")
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	genesis, err := ssz.Decode[types.Genesis](data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// DecodeHex accepts an optional 0x prefix, either case and surrounding white space. Its error
// does not quote the text, which may be a secret.
func DecodeHex(text string, expectedBytes int) ([]byte, error) {
	data, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"))
	if err != nil || len(data) != expectedBytes {
		return nil, fmt.Errorf("expected %d hex digits", 2*expectedBytes)
	}
	return data, nil
}

// readSecretFile reads the file of a flag, unless others than its owner and one named user can read or write it.
func readSecretFile(flagName, path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	if mode := info.Mode().Perm(); mode&0o026 != 0 || mode&0o040 != 0 && !isGrantedToOneUser(path) {
		return nil, fmt.Errorf("%s %s has permissions %#o, expected that its group and others cannot read or write it (chmod 600)", flagName, path, mode)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	return content, nil
}

// ReadTLSCertificate reads the API's certificate and its private key file.
func ReadTLSCertificate(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, certificateErr := os.ReadFile(certificatePath)
	key, err := readSecretFile("--http-tls-key", keyPath)
	if err := cmp.Or(certificateErr, err); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// ReadNodeKey reads a key file that only its owner can read.
func ReadNodeKey(path string) (ed25519.PrivateKey, error) {
	text, err := readSecretFile("--node-key", path)
	if err != nil {
		return nil, err
	}
	seed, err := DecodeHex(string(text), ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("--node-key %s: %w", path, err)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// ReadCredentials reads a file with at least one credential.
func ReadCredentials(path string) ([]wire.SignedCredential, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("--credential: %w", err)
	}
	credentials, err := parseCredentials(string(text))
	if err != nil {
		return nil, fmt.Errorf("--credential %s: %w", path, err)
	}
	return credentials, nil
}

func parseCredentials(text string) ([]wire.SignedCredential, error) {
	lines := strings.Fields(text)
	credentials := make([]wire.SignedCredential, len(lines))
	for i, line := range lines {
		data, err := DecodeHex(line, wire.SignedCredentialBytes)
		if err == nil {
			err = ssz.Unmarshal(data, &credentials[i])
		}
		if err != nil {
			return nil, fmt.Errorf("credential %d: %w", i+1, err)
		}
	}
	if len(credentials) == 0 {
		return nil, fmt.Errorf("the file is empty, expected %d hex digits on each line", 2*wire.SignedCredentialBytes)
	}
	return credentials, nil
}

// ParseBootNodes parses entries of the form 0x<public key>@host:port.
func ParseBootNodes(entries []string) ([]wire.PeerEntry, error) {
	records := make([]wire.PeerEntry, len(entries))
	for i, entry := range entries {
		keyText, address, _ := strings.Cut(strings.TrimSpace(entry), "@")
		key, keyErr := DecodeHex(keyText, len(types.EdKey{}))
		host, port, _ := net.SplitHostPort(address)
		if _, portErr := strconv.ParseUint(port, 10, 16); keyErr != nil || portErr != nil || host == "" || len(address) > 128 {
			return nil, fmt.Errorf("boot node %q, expected 0x<public key>@host:port", entry)
		}
		records[i] = wire.PeerEntry{PublicKey: types.EdKey(key), PeerAddress: []byte(address)}
	}
	return records, nil
}
