package config

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// maxBundleBytes is the reach of SSZ's 32-bit offsets.
	maxBundleBytes = 1 << 32
	// SignedCredentialBytes is the encoded size of a SignedCredential.
	SignedCredentialBytes = 121
)

func readYAML(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	err = decoder.Decode(target)
	for err == nil {
		var further any
		err = decoder.Decode(&further)
		if further != nil {
			err = errors.New("a second YAML document, expected one")
		}
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// parseLenientHex is types.ParseHex with an optional prefix and surrounding white space. Its error does not quote text, which may be a secret.
func parseLenientHex(target []byte, text string) error {
	if types.ParseHex(target, []byte("0x"+strings.TrimPrefix(strings.ToLower(strings.TrimSpace(text)), "0x"))) != nil {
		return fmt.Errorf("expected %d hex digits", 2*len(target))
	}
	return nil
}

// NetworkFile is network.yaml.
type NetworkFile struct {
	FormatVersion uint64     `yaml:"format_version"`
	GenesisRoot   types.Root `yaml:"genesis_root"`
	BootNodes     []string   `yaml:"boot_nodes"`
	directory     string
}

// ReadNetworkFile reads network.yaml of a network directory.
func ReadNetworkFile(directory string) (*NetworkFile, error) {
	network, path := &NetworkFile{directory: directory}, filepath.Join(directory, "network.yaml")
	if err := readYAML(path, network); err != nil {
		return nil, err
	}
	if network.FormatVersion != 1 && network.FormatVersion != 2 {
		return nil, fmt.Errorf("NODE-GENESIS-1: %s has format_version=%d, expected 1 or 2", path, network.FormatVersion)
	}
	return network, nil
}

// Genesis is a computed genesis.
type Genesis struct {
	Config types.Config
	Header types.BlockHeader
	Root   types.Root
	State  *state.State
}

// ComputeGenesis computes the genesis from genesis.ssz. If its root is not the pinned one, it returns it with an error (NODE-GENESIS-1).
func (n *NetworkFile) ComputeGenesis(computeStateRoot func(*state.State) types.Root) (*Genesis, error) {
	path := filepath.Join(n.directory, "genesis.ssz")
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	input, err := types.Decode[types.Genesis](encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	genesisState, block, err := state.NewGenesis(input)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	genesis := &Genesis{Config: input.Config, Header: block.Header, State: genesisState}
	genesis.Header.StateRoot = computeStateRoot(genesisState)
	genesis.Root = types.ComputeRoot(&genesis.Header)
	if genesis.Root != n.GenesisRoot {
		err = fmt.Errorf("NODE-GENESIS-1: %s has genesis_root=%s, expected the pinned %s", path, genesis.Root, n.GenesisRoot)
	}
	return genesis, err
}

// readSecretFile refuses a file that its group or others can read or write. flagName is for the error.
func readSecretFile(flagName, path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o026 != 0 || mode&0o040 != 0 && !isGrantedToOneUser(readAccessList(path)) {
		return nil, fmt.Errorf("%s=%s has mode %#o, expected no read or write permission for its group or others (chmod 600)", flagName, path, mode)
	}
	return os.ReadFile(path)
}

// isGrantedToOneUser reports whether a POSIX ACL gives nothing to the owning group, and names one user and no group, as that of
// systemd's LoadCredential= does. The group bits of such a file's mode are the ACL's mask.
func isGrantedToOneUser(accessList []byte) bool {
	const version, headerBytes, entryBytes = 2, 4, 8
	const tagOwner, tagUser, tagOwningGroup, tagMask, tagOthers = 0x01, 0x02, 0x04, 0x10, 0x20
	expectedTags := []uint16{tagOwner, tagUser, tagOwningGroup, tagMask, tagOthers}
	if len(accessList) != headerBytes+len(expectedTags)*entryBytes || binary.LittleEndian.Uint32(accessList) != version {
		return false
	}
	for index, tag := range expectedTags {
		entry := accessList[headerBytes+index*entryBytes:]
		if binary.LittleEndian.Uint16(entry) != tag || tag == tagOwningGroup && binary.LittleEndian.Uint16(entry[2:]) != 0 {
			return false
		}
	}
	return true
}

// ReadNodeKey refuses a file that its group or others can read or write.
func ReadNodeKey(path string) (ed25519.PrivateKey, error) {
	content, err := readSecretFile("node-key", path)
	if err != nil {
		return nil, err
	}
	seed := make([]byte, ed25519.SeedSize)
	if err := parseLenientHex(seed, string(content)); err != nil {
		return nil, fmt.Errorf("node-key=%s: %w", path, err)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// ReadTLSCertificate refuses a key file that its group or others can read or write.
func ReadTLSCertificate(certificatePath, keyPath string) (tls.Certificate, error) {
	key, keyErr := readSecretFile("http-tls-key", keyPath)
	certificate, certificateErr := os.ReadFile(certificatePath)
	if err := errors.Join(keyErr, certificateErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// ReadCredentials returns at least one credential, or an error.
func ReadCredentials(path string) (credentials []types.SignedCredential, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for index, line := range strings.Fields(string(content)) {
		var encoded [SignedCredentialBytes]byte
		var signed types.SignedCredential
		if err := errors.Join(parseLenientHex(encoded[:], line), types.DecodeInto(&signed, encoded[:])); err != nil {
			return nil, fmt.Errorf("credential=%s, entry %d: %w", path, index+1, err)
		}
		if index > 0 && signed.Credential.Member != credentials[0].Credential.Member {
			return nil, fmt.Errorf("credential=%s, entry %d: member=%d, expected %d as in entry 1",
				path, index+1, signed.Credential.Member, credentials[0].Credential.Member)
		}
		credentials = append(credentials, signed)
	}
	if len(credentials) == 0 {
		return nil, fmt.Errorf("credential=%s is empty", path)
	}
	return credentials, nil
}

// RedactLocation returns a path unchanged, and a URL without its user information, query and fragment, which may be secrets.
func RedactLocation(location string) string {
	if !strings.Contains(location, "://") {
		return location
	}
	parsed, err := url.Parse(location)
	if err != nil {
		return "a malformed URL"
	}
	return (&url.URL{Scheme: parsed.Scheme, Host: parsed.Host, Path: parsed.Path}).String()
}

// ReadBundle reads a file or downloads a URL. Its error does not repeat the location.
// A download ends after idleTimeout without progress (SYNC-BUNDLE-1).
func ReadBundle(ctx context.Context, location string, idleTimeout time.Duration) ([]byte, error) {
	encoded, err := readLocation(ctx, location, idleTimeout)
	if urlErr, isURLError := errors.AsType[*url.Error](err); isURLError {
		return nil, urlErr.Err
	}
	if pathErr, isPathError := errors.AsType[*os.PathError](err); isPathError {
		return nil, pathErr.Err
	}
	return encoded, err
}

func readLocation(ctx context.Context, location string, idleTimeout time.Duration) ([]byte, error) {
	if !IsURL(location) {
		return os.ReadFile(location)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(idleTimeout, func() { cancel(fmt.Errorf("less than %d bytes arrived in %s", limits.MinProgressBytes, idleTimeout)) })
	defer timer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return nil, errors.New("the URL does not parse") // The cause may quote a part of it.
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status=%d, expected 200", response.StatusCode)
	}
	return io.ReadAll(limits.NewProgressReader(http.MaxBytesReader(nil, response.Body, maxBundleBytes), func() { timer.Reset(idleTimeout) }))
}
