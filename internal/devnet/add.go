package devnet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/parallel"
)

// extraBootNodeCount running nodes join a new node's boot nodes, in case the network's are down.
const extraBootNodeCount = 2

// AddNodes writes the files of count new nodes without stake and returns them, ready for Start.
func (n *Network) AddNodes(ctx context.Context, count int) ([]Target, error) {
	return n.AddNodesWithBootLimit(ctx, count, math.MaxInt)
}

// AddNodesWithBootLimit is AddNodes for nodes that know only the first bootNodeLimit of their boot nodes.
func (n *Network) AddNodesWithBootLimit(ctx context.Context, count, bootNodeLimit int) (targets []Target, err error) {
	err = n.updateDirectory(func(directory *devnetdir.Directory) error {
		firstIndex := len(directory.Nodes)
		if directory.IsDeployment {
			return errors.New("nodes cannot be added to a deployment")
		}
		if count < 1 || count > maxNodeCount-firstIndex {
			return fmt.Errorf("count=%d, expected 1 to %d", count, maxNodeCount-firstIndex)
		}
		placements, err := PlaceOnLoopback(count)
		if err != nil {
			return err
		}
		runningNodes := slices.DeleteFunc(slices.Clone(directory.Nodes), func(node devnetdir.Node) bool { return node.PID == nil || node.IsBootNode })
		for offset, placement := range placements {
			node := planNode(directory, firstIndex+offset, placement)
			node.RetainEpochs = getRetainEpochs(directory)
			directory.Nodes = append(directory.Nodes, node)
		}
		if err := n.options.checkMachine(directory, directory.Network.Config, directory.Nodes[firstIndex:]); err != nil {
			return err
		}
		targets = listTargets(directory.Nodes[firstIndex:]...)
		return parallel.Run(ctx, count, func(offset int) error {
			addresses := chooseBootAddresses(directory, runningNodes)
			return writeNodeFiles(directory, firstIndex+offset, addresses[:min(len(addresses), bootNodeLimit)])
		})
	})
	return targets, err
}

func getRetainEpochs(directory *devnetdir.Directory) (epochs uint64) {
	for _, node := range directory.Nodes {
		epochs = max(epochs, node.RetainEpochs)
	}
	return epochs
}

func chooseBootAddresses(directory *devnetdir.Directory, runningNodes []devnetdir.Node) []networkdir.NodeAddress {
	addresses := slices.Clone(directory.Network.BootNodes)
	for _, index := range rand.Perm(len(runningNodes))[:min(len(runningNodes), extraBootNodeCount)] {
		addresses = append(addresses, getPeerAddress(directory, runningNodes[index]))
	}
	return addresses
}

// AddSigner writes the files of a signer beside a node that has none and returns it, ready for Start.
func (n *Network) AddSigner(index int, groupID uint64, signingKey *bls.SecretKey) (Target, error) {
	return Target{index, devnetdir.SignerProcess}, n.updateDirectory(func(directory *devnetdir.Directory) error {
		if err := checkNodeWithoutSigner(directory, index); err != nil {
			return err
		}
		directory.Nodes[index].GroupID = &groupID
		return writeSignerFiles(directory, index, signingKey)
	})
}

func checkNodeWithoutSigner(directory *devnetdir.Directory, index int) error {
	if err := checkTarget(directory, Target{index, devnetdir.NodeProcess}); err != nil {
		return err
	}
	if existing := directory.Nodes[index].GroupID; existing != nil {
		return fmt.Errorf("node=%d already has the signer of group_id=%d", index, *existing)
	}
	return nil
}
