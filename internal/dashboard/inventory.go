package dashboard

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// FollowDevnet returns a reader of a devnet's or a deployment's manifest, which notices added nodes.
// It fails if the manifest no longer has genesisRoot.
func FollowDevnet(path string, genesisRoot types.Root) func() (Inventory, error) {
	clientsByURL := map[string]*sdk.Client{}
	return func() (Inventory, error) {
		inventory := Inventory{HostsByGroupID: map[uint64]Host{}}
		directory, err := devnetdir.Open(path)
		if err != nil {
			return inventory, err
		}
		if directory.GenesisRoot != genesisRoot {
			return inventory, fmt.Errorf("%s has a new network with genesis_root=%s, expected %s; restart the dashboard",
				path, abbreviateRoot(directory.GenesisRoot), abbreviateRoot(genesisRoot))
		}
		for _, node := range directory.Nodes {
			if clientsByURL[node.APIURL] == nil {
				clientsByURL[node.APIURL], err = directory.NewClient(node)
				if err != nil {
					return inventory, fmt.Errorf("node %d: %w", node.Index, err)
				}
			}
			inventory.Nodes = append(inventory.Nodes, Node{fmt.Sprintf("node %d", node.Index), node.Client, &node.Member, clientsByURL[node.APIURL]})
			if node.GroupID != nil {
				inventory.HostsByGroupID[*node.GroupID] = Host{node.PublicKey, node.Client}
			}
		}
		return inventory, nil
	}
}

// NewInventory lists the nodes at nodeURLs, and takes the key groups' hosts from contributions. A later contribution wins.
func NewInventory(nodeURLs []string, options sdk.Options, contributions []*genesis.Contribution) (Inventory, error) {
	inventory := Inventory{HostsByGroupKey: map[types.BLSKey]Host{}}
	for _, nodeURL := range nodeURLs {
		client, err := sdk.NewClient(nodeURL, options)
		if err != nil {
			return inventory, err
		}
		if !slices.ContainsFunc(inventory.Nodes, func(node Node) bool { return node.Name == client.URL() }) {
			inventory.Nodes = append(inventory.Nodes, Node{Name: client.URL(), Client: client})
		}
	}
	for _, contribution := range contributions {
		for index, node := range contribution.Nodes {
			if len(node.Validators) == 0 {
				continue
			}
			groupKey, _, err := genesis.SumValidators(node.Validators)
			if err != nil {
				return inventory, fmt.Errorf("member %q: nodes[%d]: %w", contribution.Name, index, err)
			}
			inventory.HostsByGroupKey[groupKey] = Host{node.PublicKey, node.Client}
		}
	}
	return inventory, nil
}
