package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/gateway"
	"puddlewick.example/puddlewick/internal/gateway/peer"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/keys/keyloader"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	peerDirectoryName = "gateways"
	// stallSlotCount slots after the proved state's, a whole slot has passed without finality, and the heads may have other revocations.
	stallSlotCount = 2
	// registryNodeTimeout ends before the endpoint's timeout, so that a node which withholds its state counts as failed.
	registryNodeTimeout = 5 * time.Second
)

// peerFlags connect a gateway to those of other members.
type peerFlags struct {
	address, keyPath, credentialPath, directoryPath string
	rate                                            uint64
}

func addPeerFlags(command *cobra.Command) *peerFlags {
	flags := &peerFlags{rate: peer.DefaultRate}
	command.Flags().StringVar(&flags.address, "peer-listen", "", "`HOST:PORT` for other members' gateways (default with --devnet: a free loopback port)")
	command.Flags().StringVar(&flags.keyPath, "peer-key", "", "`file` with the gateway's transport key")
	command.Flags().StringVar(&flags.credentialPath, "peer-credential", "", "`file` from \"credential issue gateway\" for that key")
	command.Flags().StringVar(&flags.directoryPath, "peer-directory", "",
		"`directory` with each bank's CSV file of member,url (default: gateways in --network-dir or --devnet)")
	addDecimalFlag(command, &flags.rate, "peer-rate", "`count` of requests a second above which one member's gateways get 429")
	return flags
}

// openEndpoint returns a nil endpoint for a gateway without peers. It needs Members, Nodes and Logger of gatewayOptions.
func (f *peerFlags) openEndpoint(c *connection, gatewayOptions gateway.Options) (endpoint *peer.Endpoint, closeEndpoint func(), err error) {
	if c.devnet == nil && cmp.Or(f.address, f.keyPath, f.credentialPath, f.directoryPath) == "" {
		return nil, func() {}, nil
	}
	if f.rate == 0 || f.rate > math.MaxInt32 {
		return nil, nil, fmt.Errorf("--peer-rate=%d, expected 1..%d", f.rate, math.MaxInt32)
	}
	nodes := gatewayOptions.Nodes
	options := peer.Options{
		GenesisRoot: c.network.GenesisRoot, Rate: int(f.rate), Logger: gatewayOptions.Logger,
		DirectoryPath: cmp.Or(f.directoryPath, filepath.Join(cmp.Or(c.devnetPath, c.networkPath), peerDirectoryName)),
		FetchRegistry: func(ctx context.Context) (*types.StateCore, error) { return fetchRegistry(ctx, nodes) },
		FetchHeads: func(ctx context.Context, position types.Position) ([]*types.StateCore, error) {
			if c.network.Config.SlotAt(time.Now().UnixMilli()) < int64(position.GetSlot())+stallSlotCount {
				return nil, nil
			}
			return fetchHeads(ctx, nodes)
		},
	}
	options.Identities, err = f.openIdentities(c, gatewayOptions.Members)
	if err != nil {
		return nil, nil, err
	}
	options.Listener, err = net.Listen("tcp", cmp.Or(f.address, "127.0.0.1:0"))
	if err != nil {
		return nil, nil, fmt.Errorf("--peer-listen: %w", err)
	}
	announcementPath := ""
	closeEndpoint = func() {
		options.Listener.Close()
		if announcementPath != "" {
			os.Remove(announcementPath)
		}
	}
	if c.devnet != nil && f.directoryPath == "" {
		announcementPath, err = peer.AnnounceGateway(options.DirectoryPath, options.Listener.Addr(), gatewayOptions.Members)
	}
	if err == nil {
		endpoint, err = peer.NewEndpoint(options)
	}
	if err != nil {
		closeEndpoint()
		return nil, nil, err
	}
	options.Logger.Info("accepting other gateways", "peer_listen", options.Listener.Addr())
	return endpoint, closeEndpoint, nil
}

func (f *peerFlags) openIdentities(c *connection, members []uint64) (identities []peer.Identity, err error) {
	switch {
	case c.devnet != nil && f.keyPath == "" && f.credentialPath == "":
		for _, member := range members {
			identities = append(identities, peer.IssueIdentity(devnet.NewIssuer(c.devnet, member)))
		}
		return identities, nil
	case f.keyPath == "" || f.credentialPath == "" || len(members) > 1 || c.devnet == nil && f.address == "":
		return nil, errors.New("--member, --peer-listen, --peer-key and --peer-credential are required together")
	}
	key, err := keyloader.Open(f.keyPath)
	readCredentials := func() ([]types.SignedCredential, error) { return keys.ReadCredentialFile(f.credentialPath) }
	return []peer.Identity{{Member: members[0], Key: key, ReadCredentials: readCredentials}}, err
}

func fetchRegistry(ctx context.Context, nodes *sdk.Pool) (*types.StateCore, error) {
	verifier := nodes.GetVerifier()
	return sdk.CallAt(ctx, nodes, verifier.GetProvedPosition(), func(client *sdk.Client) (*types.StateCore, types.Position, error) {
		ctx, cancel := context.WithTimeout(ctx, registryNodeTimeout)
		defer cancel()
		manifest, err := verifier.GetFinalizedManifest(ctx, client)
		if err != nil {
			return nil, types.Position{}, err
		}
		return &manifest.Core, manifest.Core.Position, nil
	})
}

func fetchHeads(ctx context.Context, nodes *sdk.Pool) ([]*types.StateCore, error) {
	heads := sdk.CallSample(ctx, nodes, func(ctx context.Context, client *sdk.Client) (types.StateCore, error) {
		manifest, err := client.GetManifest(ctx, sdk.Head)
		if err != nil {
			return types.StateCore{}, err
		}
		return manifest.Core, nil
	})
	if len(heads) == 0 {
		return nil, errors.New("finality has stalled, and no node has served its head state")
	}
	return heads, nil
}
