package member

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
)

// networkDirectoryName is a node directory's own copy of the network directory.
const networkDirectoryName = "network"

// ConfigureOptions is the input of Configure.
type ConfigureOptions struct {
	Network *networkdir.Network
	// Finalized gives the member's index. Head gives its group ids, because the set change that
	// registers them may need their own votes to be finalized. Both may be the genesis state.
	Finalized, Head *types.StateCore
	// MayLackRevocations is true if those are the genesis state although the network has started.
	MayLackRevocations bool
	Now                time.Time
	// ExpiryTime and ExpiryJitterSeconds apply to new credentials, as in credential.Issuer.
	ExpiryTime, ExpiryJitterSeconds uint64
}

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
	// IsNodeKeyMissing and IsSignerKeyMissing are true for a process that has moved to another host.
	IsNodeKeyMissing   bool     `json:"is_node_key_missing"`
	IsSignerKeyMissing bool     `json:"is_signer_key_missing"`
	Warnings           []string `json:"warnings,omitempty"`
}

func (n *ConfiguredNode) addWarning(format string, arguments ...any) {
	n.Warnings = append(n.Warnings, fmt.Sprintf(format, arguments...))
}

// configurator holds what the nodes of one Configure call share.
type configurator struct {
	ConfigureOptions
	issuer credential.Issuer
	// specs and nodeKeys have this member's nodes.
	specs    []NodeSpec
	nodeKeys nodeKeys
}

// Configure makes each node directory that has its keys runnable: it adds the network's files,
// credentials, node.yaml and signer.yaml. It can be run again after a change: it replaces only
// credentials that are due for renewal, and a signer.yaml that the signer would refuse for its nodes.
func (d *Directory) Configure(options ConfigureOptions) (Configuration, error) {
	publicKey := keys.GetPublicKey(d.Key)
	member, isMember := governance.FindMember(options.Finalized, publicKey)
	if !isMember {
		return Configuration{}, fmt.Errorf("no active member has the key %s at slot %d; "+
			"a member that was admitted later needs --node or --checkpoint-bundle to find its index", publicKey, options.Finalized.Position.GetSlot())
	}
	specs, err := d.listNodeSpecs()
	if err != nil {
		return Configuration{}, err
	}
	c := configurator{ConfigureOptions: options, specs: specs, issuer: credential.Issuer{
		Member: member, Key: d.Key, GenesisRoot: options.Network.GenesisRoot, ExpiryTime: options.ExpiryTime, ExpiryJitterSeconds: options.ExpiryJitterSeconds,
	}}
	c.nodeKeys, err = d.readNodeKeys(c.issuer, options)
	if err != nil {
		return Configuration{}, err
	}

	configuration := Configuration{Member: member, Nodes: []ConfiguredNode{}}
	for index, node := range d.Contribution.Nodes {
		result := ConfiguredNode{Path: d.GetNodePath(index), Client: node.Client}
		err := c.configureNode(&result, specs[index])
		if err == nil && len(node.Validators) > 0 {
			err = c.configureSigner(&result, index, node.Validators, d.getMovedSignerPath(index))
		}
		if err != nil {
			return Configuration{}, fmt.Errorf("configure %s: %w", result.Path, err)
		}
		configuration.Nodes = append(configuration.Nodes, result)
	}
	if d.Contribution.PublicKey != publicKey { // The member's key was rotated.
		return configuration, d.updateContribution(d.writeContribution)
	}
	return configuration, nil
}

func (c *configurator) configureNode(result *ConfiguredNode, spec NodeSpec) error {
	networkPath, keyPath := filepath.Join(result.Path, networkDirectoryName), filepath.Join(result.Path, nodeconfig.NodeKeyFileName)
	earlier, err := networkdir.Open(networkPath)
	if err == nil && earlier.GenesisRoot != c.Network.GenesisRoot {
		return fmt.Errorf("it is configured for genesis_root=%s, expected %s; if that network never started, delete network/, *.credential and *.yaml there",
			earlier.GenesisRoot, c.Network.GenesisRoot)
	}
	if !isPresent(keyPath) {
		result.IsNodeKeyMissing = true
		return nil
	}
	nodeKey, err := genesis.ReadKeyFile(keyPath, c.Network.Config)
	if err != nil {
		return err
	}
	err = genesis.CopyNetwork(c.Network, networkPath)
	if err != nil {
		return err
	}
	err = c.ensureCredential(result, nodeconfig.NodeCredentialFileName, nodeconfig.NodeFileName, types.RoleNode, keys.GetPublicKey(nodeKey))
	if err != nil || hasContent(filepath.Join(result.Path, nodeconfig.NodeFileName)) {
		return err
	}
	config := nodeconfig.NewNode(networkDirectoryName, "node-data")
	config.ListenAddress, config.AdvertiseAddress = nodeconfig.ChooseListenAddress(spec.Host), spec.Host
	config.PeerPort, config.DirectPort, config.HTTPPort = spec.PeerPort, spec.PeerPort+1, spec.PeerPort+2
	return nodeconfig.WriteDurableFile(filepath.Join(result.Path, nodeconfig.NodeFileName), config)
}

// ensureCredential only warns of a revoked key, so that the member's other nodes are still configured.
func (c *configurator) ensureCredential(result *ConfiguredNode, fileName, configFileName string, role uint8, subject types.EdKey) error {
	path := filepath.Join(result.Path, fileName)
	err := c.issuer.CheckKey(path, subject, c.Head)
	if errors.Is(err, credential.ErrKeyRevoked) {
		result.addWarning("%v", err)
		return nil
	}
	if err != nil {
		return err
	}
	if mayHaveBeenRevoked(path, configFileName, c.issuer, c.Head) {
		result.addWarning("%s was not written: %v", fileName, errCredentialDeleted)
		return nil
	}
	shouldKeep := func(signed types.SignedCredential) bool {
		isDue := credential.GetExpiryTime(signed.Credential).Sub(c.Now) < credential.RenewalPeriod
		return c.issuer.HasSigned(signed) && signed.Credential.Subject == subject && !isDue
	}
	existing, err := keys.ReadCredentialFile(path)
	if err != nil || !slices.ContainsFunc(existing, shouldKeep) {
		if err := c.issuer.Install(path, role, subject); err != nil {
			return err
		}
	}
	return os.RemoveAll(path + unissuedSuffix)
}

func isPresent(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// hasContent is isPresent, but false for an empty file, which a power loss can leave.
func hasContent(path string) bool {
	info, err := os.Lstat(path)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return info.Size() > 0
}
