package member

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
)

// networkDirectoryName is a node directory's own copy of the network directory.
const networkDirectoryName = "network"

// Configuration is the outcome of Configure.
type Configuration struct {
	Member uint64           `json:"member"`
	Nodes  []ConfiguredNode `json:"nodes"`
}

// ConfiguredNode is one node directory.
type ConfiguredNode struct {
	Path   string `json:"path"`
	Client string `json:"client"`
	// GroupID is nil if the node has no key group or the group is not registered; then it has no signer.yaml.
	GroupID *uint64 `json:"group_id"`
	// IsGroupUnregistered is true if a set change has yet to register the node's key group.
	IsGroupUnregistered bool `json:"is_group_unregistered"`
}

// configurator holds what the nodes of one Configure call share.
type configurator struct {
	network *networkdir.Network
	core    *types.StateCore
	issuer  credential.Issuer
	// candidates has this member's nodes.
	candidates []nodeconfig.Candidate
}

// Configure makes each node directory runnable: it adds the network's files, credentials that
// expire at expiryTime, node.yaml and signer.yaml. It finds the member's index and its group ids
// in core, the genesis state or a finalized one. It keeps the configuration files that exist and
// the credentials that the member's current key has signed, so it can be run again after a change.
// Only a signer.yaml that the signer would refuse for its nodes is rewritten.
func (d *Directory) Configure(network *networkdir.Network, core *types.StateCore, expiryTime uint64) (Configuration, error) {
	publicKey := ed25519.GetPublicKey(d.Key)
	member, isMember := governance.FindMember(core, publicKey)
	if !isMember {
		return Configuration{}, fmt.Errorf("no active member has the key %s at slot %d; a member that was admitted later needs --node to find its index", publicKey, core.Slot)
	}
	specs, err := d.listNodeSpecs()
	if err != nil {
		return Configuration{}, err
	}
	c := configurator{network: network, core: core, issuer: credential.Issuer{Member: member, Key: d.Key, GenesisRoot: network.GenesisRoot, ExpiryTime: expiryTime}}
	for _, node := range d.Contribution.Nodes {
		c.candidates = append(c.candidates, nodeconfig.Candidate{Member: member, Node: signerconfig.Node{Client: node.Client, Address: node.DirectAddress, PublicKey: node.PublicKey}})
	}

	configuration := Configuration{Member: member, Nodes: []ConfiguredNode{}}
	for position, node := range d.Contribution.Nodes {
		result := ConfiguredNode{Path: d.GetNodePath(position), Client: node.Client}
		err := c.configureNode(result.Path, specs[position], node.PublicKey)
		if err == nil && len(node.Validators) > 0 {
			result.GroupID, err = c.configureSigner(result.Path, position, node.Validators)
			result.IsGroupUnregistered = result.GroupID == nil
		}
		if err != nil {
			return Configuration{}, fmt.Errorf("configure %s: %w", result.Path, err)
		}
		configuration.Nodes = append(configuration.Nodes, result)
	}
	return configuration, nil
}

func (c *configurator) configureNode(nodePath string, spec NodeSpec, publicKey types.EdKey) error {
	networkPath := filepath.Join(nodePath, networkDirectoryName)
	if earlier, err := networkdir.Open(networkPath); err == nil && earlier.GenesisRoot != c.network.GenesisRoot {
		return fmt.Errorf("it is configured for genesis_root=%s, expected %s; if that network never started, delete network/, *.credential and *.yaml there", earlier.GenesisRoot, c.network.GenesisRoot)
	}
	if err := c.network.CopyTo(networkPath); err != nil {
		return err
	}
	if err := c.ensureCredential(filepath.Join(nodePath, nodeconfig.NodeCredentialFileName), types.RoleNode, publicKey); err != nil {
		return err
	}
	if isPresent(filepath.Join(nodePath, nodeconfig.NodeFileName)) {
		return nil
	}
	config := nodeconfig.NewNode(networkDirectoryName, "node-data")
	config.ListenAddress, config.AdvertiseAddress = nodeconfig.ChooseListenAddress(spec.Host), spec.Host
	config.PeerPort, config.DirectPort, config.HTTPPort = spec.PeerPort, spec.PeerPort+1, spec.PeerPort+2
	return nodeconfig.WriteNode(nodePath, config)
}

// configureSigner returns nil if the group is not registered.
func (c *configurator) configureSigner(nodePath string, position int, validators []types.NewValidator) (*uint64, error) {
	groupKey, _, err := genesis.SumValidators(validators)
	if err != nil {
		return nil, err
	}
	groupID, isRegistered := governance.FindGroup(c.core, groupKey)
	if !isRegistered {
		return nil, nil
	}
	signerKey, err := genesis.ReadKeyFile(filepath.Join(nodePath, nodeconfig.SignerKeyFileName), c.network.Config)
	if err != nil {
		return nil, err
	}
	if err := c.ensureCredential(filepath.Join(nodePath, nodeconfig.SignerCredentialFileName), types.RoleSigner, ed25519.GetPublicKey(signerKey)); err != nil {
		return nil, err
	}
	nodes := nodeconfig.OrderFailover(c.candidates, position, nodeconfig.OwnNodes)
	if path := filepath.Join(nodePath, nodeconfig.SignerFileName); isPresent(path) {
		return &groupID, c.restrictSignerFile(path, nodes)
	}
	return &groupID, nodeconfig.WriteSigner(nodePath, nodeconfig.NewSigner(networkDirectoryName, "signer-data", groupID, nodes))
}

// restrictSignerFile rewrites a signer.yaml that may list other members' nodes, and keeps the
// previous content in signer.yaml.old.
func (c *configurator) restrictSignerFile(path string, ownNodes []signerconfig.Node) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	restricted, err := signerconfig.RestrictToMember(content, c.issuer.Member, ownNodes)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if restricted == nil {
		return nil
	}
	if err := renameio.WriteFile(path+".old", content, 0o644); err != nil {
		return err
	}
	return renameio.WriteFile(path, restricted, 0o644)
}

func (c *configurator) ensureCredential(path string, role uint8, subject types.EdKey) error {
	existing, err := keys.ReadCredentialFile(path)
	if err == nil && slices.ContainsFunc(existing, c.issuer.HasSigned) {
		return nil
	}
	return c.issuer.Install(path, role, subject)
}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
