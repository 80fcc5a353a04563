// Package member manages the directory in which a member of a real network keeps its keys:
//
//	member.key           signs governance operations and credentials; can stay offline
//	contribution.json    the public part of everything here
//	accounts/N.key       the keys of its genesis accounts, in the contribution's order
//	nodes/N/             one node with its signer; self-contained once it is configured
package member

import (
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/internal/durable"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/keys/keyloader"
	"puddlewick.example/puddlewick/protocol/types"
)

// The files of a member directory.
const (
	KeyFileName          = "member.key"
	ContributionFileName = "contribution.json"
)

// maxAccountCount bounds the key files of one call. Later accounts are opened through governance.
const maxAccountCount = 100_000

// NodeSpec says which client a node runs and where. It uses PeerPort and the next two ports.
type NodeSpec struct {
	Client, Host string
	PeerPort     int
}

// ParseNodeSpec parses CLIENT@HOST:PORT.
func ParseNodeSpec(text string) (NodeSpec, error) {
	const maxPeerPort = 65536 - nodeconfig.PortsPerNode
	client, address, _ := strings.Cut(text, "@")
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.Atoi(portText)
	if splitErr != nil || portErr != nil || port < 1 || port > maxPeerPort {
		return NodeSpec{}, fmt.Errorf("node=%q, expected CLIENT@HOST:PORT with a port in 1..%d, such as heron@node1.bank.example:9000", text, maxPeerPort)
	}
	return NodeSpec{Client: client, Host: host, PeerPort: port}, errors.Join(genesis.CheckClientName(client), nodeconfig.CheckHost(host))
}

// NodeOptions describes new nodes. Each gets a key group of ValidatorCount validators, or none if that is 0.
type NodeOptions struct {
	Specs          []NodeSpec
	ValidatorCount int
	Stake          uint64
	// AllowsFewerClients permits key groups in a member with fewer than genesis.ExpectedClientCount clients.
	AllowsFewerClients bool
}

// Options describes a new member. Each account starts with InitialBalance minor units.
type Options struct {
	Name           string
	AccountCount   int
	InitialBalance uint64
	Nodes          NodeOptions
	// MemberKeyPath and AccountKeyPaths, if set, are key files to copy instead of generating keys. The latter replaces AccountCount.
	MemberKeyPath   string
	AccountKeyPaths []string
}

// Directory is an opened member directory.
type Directory struct {
	Path         string
	Key          crypto.Signer
	Contribution *genesis.Contribution
	// UnlistedPaths are the directories to which AddNodes has moved the keys of an interrupted call.
	UnlistedPaths []string
}

// GenerateKeyFile writes a new random Ed25519 key to path, which must not exist.
func GenerateKeyFile(path string) (ed25519.PrivateKey, error) {
	key := ed25519.NewKeyFromSeed(generateSeed())
	return key, keys.WriteEd25519File(path, key, keys.Durable)
}

func generateSeed() (seed [32]byte) {
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return seed
}

// Create writes every key of a new member in path, which must not exist.
func Create(path string, options Options) (directory *Directory, err error) {
	directory = &Directory{Path: path, Contribution: &genesis.Contribution{Name: options.Name, Accounts: []genesis.Account{}, Nodes: []genesis.Node{}}}
	if _, err := genesis.EncodeName(options.Name); err != nil {
		return nil, err
	}
	if options.AccountCount < 0 || options.AccountCount > maxAccountCount {
		return nil, fmt.Errorf("accounts=%d, expected 0 to %d", options.AccountCount, maxAccountCount)
	}
	if err := directory.checkNewNodes(options.Nodes); err != nil {
		return nil, err
	}
	existingKeys, err := openExistingKeys(append([]string{options.MemberKeyPath}, options.AccountKeyPaths...))
	if err != nil {
		return nil, err
	}
	accountKeyPaths := options.AccountKeyPaths
	if len(accountKeyPaths) == 0 {
		accountKeyPaths = make([]string, options.AccountCount)
	}
	if err := durable.CreateDirectory(path); err != nil {
		return nil, fmt.Errorf("create the member directory: %w", err)
	}
	if err := durable.CreateDirectory(filepath.Dir(directory.GetAccountKeyPath(0))); err != nil {
		return nil, err
	}
	directory.Key, err = existingKeys[options.MemberKeyPath].writeOrGenerate(filepath.Join(path, KeyFileName))
	if err != nil {
		return nil, err
	}
	for index, keyPath := range accountKeyPaths {
		key, err := existingKeys[keyPath].writeOrGenerate(directory.GetAccountKeyPath(index))
		if err != nil {
			return nil, err
		}
		directory.Contribution.Accounts = append(directory.Contribution.Accounts, genesis.Account{PublicKey: keys.GetPublicKey(key), Balance: options.InitialBalance})
	}
	return directory, directory.generateNodes(options.Nodes)
}

// Open reads a member directory.
func Open(path string) (*Directory, error) {
	directory := &Directory{Path: path}
	var err error
	directory.Key, err = keyloader.Open(filepath.Join(path, KeyFileName))
	if err != nil {
		return nil, err
	}
	directory.Contribution, err = genesis.ReadContribution(directory.GetContributionPath())
	return directory, err
}

// GetContributionPath returns the path of the public file.
func (d *Directory) GetContributionPath() string { return filepath.Join(d.Path, ContributionFileName) }

// GetNodePath returns the directory of the contribution's node at index.
func (d *Directory) GetNodePath(index int) string {
	return filepath.Join(d.Path, "nodes", strconv.Itoa(index))
}

// getMovedSignerPath returns the directory of that node's signer after its move to another machine.
func (d *Directory) getMovedSignerPath(index int) string {
	return filepath.Join(d.Path, "signers", strconv.Itoa(index))
}

// GetAccountKeyPath returns the key file of the contribution's account at index.
func (d *Directory) GetAccountKeyPath(index int) string {
	return filepath.Join(d.Path, "accounts", fmt.Sprintf("%d.key", index))
}

func (d *Directory) checkNewNodes(options NodeOptions) error {
	if options.ValidatorCount < 0 || options.ValidatorCount > types.MaxValidators {
		return fmt.Errorf("validators=%d, expected 0 to %d", options.ValidatorCount, types.MaxValidators)
	}
	if options.Stake < 1 || options.Stake > types.MaxValidatorStake {
		return fmt.Errorf("stake=%d, expected 1 to 2^40", options.Stake)
	}
	specs, err := d.listNodeSpecs()
	if err != nil {
		return err
	}
	for _, spec := range options.Specs {
		if err := checkPorts(specs, spec); err != nil {
			return err
		}
		specs = append(specs, spec)
	}
	if len(options.Specs) == 0 || options.ValidatorCount == 0 || options.AllowsFewerClients {
		return nil
	}
	return checkClientCount(specs)
}

func checkPorts(others []NodeSpec, spec NodeSpec) error {
	for _, other := range others {
		if other.Host == spec.Host && max(spec.PeerPort-other.PeerPort, other.PeerPort-spec.PeerPort) < nodeconfig.PortsPerNode {
			return fmt.Errorf("host=%s has nodes at ports %d and %d, expected them %d apart, because each also uses the next two ports",
				spec.Host, other.PeerPort, spec.PeerPort, nodeconfig.PortsPerNode)
		}
	}
	return nil
}

func checkClientCount(specs []NodeSpec) error {
	clients := map[string]bool{}
	for _, spec := range specs {
		clients[spec.Client] = true
	}
	if len(clients) < genesis.ExpectedClientCount {
		return fmt.Errorf("clients=%v, expected %d different ones: a signer uses only its member's nodes, so a bug in one client could stop or mislead it; "+
			"add nodes, or --allow-fewer-clients",
			slices.Sorted(maps.Keys(clients)), genesis.ExpectedClientCount)
	}
	return nil
}

func (d *Directory) listNodeSpecs() (specs []NodeSpec, err error) {
	for _, node := range d.Contribution.Nodes {
		spec, err := ParseNodeSpec(node.Client + "@" + node.PeerAddress)
		if err != nil {
			return nil, err
		}
		specs = append(specs, spec)
	}
	return specs, nil
}

func (d *Directory) generateNodes(options NodeOptions) error {
	for _, spec := range options.Specs {
		node, err := generateNode(d.GetNodePath(len(d.Contribution.Nodes)), spec, options)
		if err != nil {
			return err
		}
		d.Contribution.Nodes = append(d.Contribution.Nodes, node)
	}
	return d.writeContribution()
}

// writeContribution signs the contribution with the current member key.
func (d *Directory) writeContribution() error {
	if err := d.Contribution.Sign(d.Key); err != nil {
		return err
	}
	return d.Contribution.Write(d.GetContributionPath())
}

// generateProcessKey writes a node's or signer's key, with the marker that it has had no credential.
func generateProcessKey(nodePath, keyFileName, credentialFileName string) (ed25519.PrivateKey, error) {
	key, err := GenerateKeyFile(filepath.Join(nodePath, keyFileName))
	if err != nil {
		return key, err
	}
	return key, durable.WriteFile(filepath.Join(nodePath, credentialFileName+unissuedSuffix), nil, 0o600)
}

// generateNode keeps only the sum of the validators' secret keys, which is all that a signer needs.
func generateNode(nodePath string, spec NodeSpec, options NodeOptions) (genesis.Node, error) {
	node := genesis.Node{Client: spec.Client, Validators: []types.NewValidator{}}
	node.PeerAddress, node.DirectAddress = spec.formatAddresses()
	if err := durable.EnsureDirectory(nodePath); err != nil {
		return node, err
	}
	nodeKey, err := generateProcessKey(nodePath, nodeconfig.NodeKeyFileName, nodeconfig.NodeCredentialFileName)
	node.PublicKey = ed25519.GetPublicKey(nodeKey)
	if err != nil || options.ValidatorCount == 0 {
		return node, err
	}
	if _, err := generateProcessKey(nodePath, nodeconfig.SignerKeyFileName, nodeconfig.SignerCredentialFileName); err != nil {
		return node, err
	}
	seed := generateSeed()
	group, err := keys.DeriveGroup(seed[:], 0, options.ValidatorCount)
	if err != nil {
		return node, err
	}
	node.Validators = genesis.ProveValidators(group, options.Stake)
	return node, keys.WriteKeystoreWithGeneratedPassword(filepath.Join(nodePath, nodeconfig.KeystoreFileName),
		filepath.Join(nodePath, nodeconfig.PasswordFileName), group.SigningKey, keys.Durable)
}
