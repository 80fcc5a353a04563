package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/types"
)

// Create writes a new network into path, which must be empty or absent, and starts nothing. The
// genesis time is fixed here, so call StartAll next. On failure it removes what it wrote.
func Create(ctx context.Context, path string, options Options, runOptions RunOptions) (*Network, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	directory := &devnetdir.Directory{Path: path, Manifest: devnetdir.Manifest{
		FormatVersion: devnetdir.FormatVersion, Seed: options.Seed, MemberCount: options.MemberCount,
		ValidatorCount: options.ValidatorCount, AccountCount: options.AccountCount, InitialBalance: options.InitialBalance,
		Clients: options.Clients, UsesFaultBuilds: options.UsesFaultBuilds, IsDeployment: len(options.Placements) > 0,
		AdvertisedHost: options.AdvertisedHost,
	}}
	if err := planNodes(directory, options); err != nil {
		return nil, err
	}
	if !directory.IsDeployment {
		if err := runOptions.checkMachine(directory, options.GetConfig(), directory.Nodes); err != nil {
			return nil, err
		}
	}
	if err := claimDirectory(directory); err != nil {
		return nil, err
	}
	if err := writeNetwork(ctx, directory, options); err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory.GetNetworkPath()), os.RemoveAll(filepath.Dir(directory.GetNodePath(0))))
	}
	return Open(path, runOptions)
}

// claimDirectory fails unless the directory is empty, and for all but one of several concurrent callers.
func claimDirectory(directory *devnetdir.Directory) error {
	if err := os.MkdirAll(directory.Path, 0o755); err != nil {
		return err
	}
	entries, err := os.ReadDir(directory.Path)
	if err != nil {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("directory %s contains %s, expected an empty directory for a new network", directory.Path, entries[0].Name())
	}
	return os.Mkdir(directory.GetNetworkPath(), 0o755)
}

func planNodes(directory *devnetdir.Directory, options Options) (err error) {
	placements := options.Placements
	if len(placements) == 0 {
		placements, err = PlaceOnLoopback(options.NodeCount)
		if err != nil {
			return err
		}
	}
	bootNodes := options.chooseBootNodes()
	for index, placement := range placements {
		node := planNode(directory, index, placement)
		node.GroupID, node.IsBootNode = new(uint64(index)), bootNodes[index]
		if !node.IsBootNode {
			node.RetainEpochs = options.getRetainEpochs()
		}
		directory.Nodes = append(directory.Nodes, node)
	}
	return nil
}

// planNode returns the manifest entry of a node without stake.
func planNode(directory *devnetdir.Directory, index int, placement Placement) devnetdir.Node {
	node := devnetdir.Node{
		Index: index, Client: directory.Clients[index%len(directory.Clients)], Member: uint64(index) % directory.MemberCount,
		PublicKey: ed25519.GetPublicKey(directory.Seed.DeriveProcessKey(index, devnetdir.NodeProcess)),
		Host:      placement.Host, Site: placement.Site,
		PeerPort: placement.FirstPort, DirectPort: placement.FirstPort + 1, HTTPPort: placement.FirstPort + 2,
	}
	node.APIURL = "http://" + node.GetAddress(node.HTTPPort)
	if directory.IsDeployment {
		node.APIURL = "https://" + node.GetAddress(node.HTTPPort)
	}
	return node
}

func writeNetwork(ctx context.Context, directory *devnetdir.Directory, options Options) error {
	genesis, signingKeys, err := deriveGenesis(ctx, options)
	if err != nil {
		return err
	}
	delay := options.GenesisDelay
	if delay == 0 {
		delay = estimateStartupTime(options) + 2*options.SlotDuration
	}
	genesis.Config.GenesisTime = uint64(time.Now().Add(delay).Unix()) + 1

	var bootNodes []networkdir.NodeAddress
	for _, node := range directory.Nodes {
		if node.IsBootNode {
			bootNodes = append(bootNodes, getPeerAddress(directory, node))
		}
	}
	directory.Network, err = networkdir.Create(directory.GetNetworkPath(), genesis, bootNodes)
	if err != nil {
		return err
	}
	directory.Network.CacheDirectory = directory.Path
	index, err := directory.Network.OpenGenesisIndex() // The first bank command then finds it.
	if err != nil {
		return err
	}
	defer index.Close()
	directory.GenesisTime, directory.GenesisRoot = genesis.Config.GenesisTime, directory.Network.GenesisRoot
	err = parallel.Run(ctx, len(directory.Nodes), func(index int) error {
		if err := writeNodeFiles(directory, index, nil); err != nil {
			return err
		}
		return writeSignerFiles(directory, index, signingKeys[index])
	})
	if err != nil {
		return err
	}
	return WriteManifest(directory)
}

// deriveGenesis returns the genesis without its time, and each group's signing key.
func deriveGenesis(ctx context.Context, options Options) (*types.Genesis, []*bls.SecretKey, error) {
	groupCount := options.NodeCount
	genesis, err := options.NewGenesis()
	if err != nil {
		return nil, nil, err
	}
	genesis.Members = make([]types.GenesisMember, options.MemberCount)
	genesis.Groups = make([]types.GenesisGroup, groupCount)
	genesis.Accounts = make([]types.GenesisAccount, options.AccountCount)
	for index := range genesis.Members {
		genesis.Members[index].PublicKey = ed25519.GetPublicKey(options.Seed.DeriveMemberKey(uint64(index)))
		copy(genesis.Members[index].Name[:], fmt.Sprintf("Bank %d", index))
	}

	signingKeys, validatorKeys := make([]*bls.SecretKey, groupCount), make([][]*bls.SecretKey, groupCount)
	err = parallel.Run(ctx, groupCount, func(index int) error {
		size := getGroupSize(options.ValidatorCount, groupCount, index)
		group, err := options.Seed.DeriveGroup(index, size)
		if err != nil {
			return err
		}
		signingKeys[index], validatorKeys[index] = group.SigningKey, group.ValidatorKeys
		genesis.Groups[index] = types.GenesisGroup{Member: uint64(index) % options.MemberCount, PublicKey: group.SigningKey.PublicKey(), ValidatorCount: uint64(size)}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}

	secretKeys := slices.Concat(validatorKeys...)
	genesis.Validators = make([]types.GenesisValidator, len(secretKeys))
	err = parallel.Run(ctx, len(secretKeys), func(index int) error {
		genesis.Validators[index] = types.GenesisValidator{PublicKey: secretKeys[index].PublicKey(), Stake: validatorStake}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return genesis, signingKeys, parallel.Run(ctx, len(genesis.Accounts), func(index int) error {
		publicKey := ed25519.GetPublicKey(options.Seed.DeriveAccountKey(uint64(index)))
		genesis.Accounts[index] = types.GenesisAccount{PublicKey: publicKey, Balance: options.InitialBalance, Member: uint64(index) % options.MemberCount}
		return nil
	})
}
