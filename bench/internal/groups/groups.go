// Package groups stands in for the key groups of a devnet that have no signer. It proposes through the
// nodes, and gives each node what a full network would: a signed vote of every group in its subnet, and
// one aggregate for each subnet. It keeps no signing record, and assumes a chain without forks.
package groups

import (
	"context"
	"log"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/sdk"
)

// routeLeadSlots is how long before a slot its route is published.
const routeLeadSlots = 2

// Emulator holds the keys of every group. Group i has a real signer if node i exists.
type Emulator struct {
	consensus.Chain
	nodes     []devnetdir.Node
	committee []types.SetEntry // Indexed by group id, like groupKeys.
	groupKeys []*bls.SecretKey
	subnets   []subnet
	identity  *direct.Identity
	// peers[i] gossips to node i.
	peers []*testpeer.Peer
}

// Connect connects to the running nodes of directory, until ctx ends.
func Connect(ctx context.Context, directory *devnetdir.Directory) (*Emulator, error) {
	_, origin, err := directory.Network.BuildGenesis()
	if err != nil {
		return nil, err
	}
	e := &Emulator{Chain: directory.Network.GetChain(), nodes: directory.Nodes, committee: origin.State.Core.Sets.Active}
	e.groupKeys = make([]*bls.SecretKey, len(e.committee))
	err = parallel.Run(ctx, len(e.committee), func(index int) error {
		group, err := directory.Seed.DeriveGroup(index, int(origin.State.Core.Groups[index].ValidatorCount))
		if err == nil {
			e.groupKeys[index] = group.SigningKey
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := e.buildSubnets(); err != nil {
		return nil, err
	}
	if e.identity, err = direct.NewIdentity(newHello(directory, 0, types.RoleSigner)); err != nil {
		return nil, err
	}
	for _, node := range e.nodes {
		key, hello := newHello(directory, 1+node.Index, types.RoleNode)
		peer, err := testpeer.Start(ctx, testpeer.NewChain(&builder.Builder{Chain: e.Chain, Origin: origin}), testpeer.Options{Key: key, Hello: (*types.Hello)(&hello)})
		if err != nil {
			return nil, err
		}
		peer.Mute()
		peer.Address.Address = "" // It gossips to the node that connected last, so the others must not discover it (NET-PEERS-1).
		if err := peer.Connect(networkdir.NodeAddress{PublicKey: node.PublicKey, Address: node.GetAddress(node.PeerPort)}); err != nil {
			return nil, err
		}
		e.peers = append(e.peers, peer)
	}
	return e, nil
}

// newHello returns the identity with that index. Its key and serial are beyond those of any devnet's node.
func newHello(directory *devnetdir.Directory, index int, role uint8) (ed25519.PrivateKey, direct.Hello) {
	serial := 1<<20 + index
	key := directory.Seed.DeriveProcessKey(serial, devnetdir.NodeProcess)
	return key, direct.Hello{
		GenesisRoot: directory.GenesisRoot, Config: directory.Network.Config, Client: []byte("bench/0"),
		Credential: devnet.NewIssuer(directory, 0).Issue(role, ed25519.GetPublicKey(key), uint64(serial)),
	}
}

// Run proposes and votes until ctx ends. A slot that fails is logged, and shows in the measurements as missed.
func (e *Emulator) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for slot := uint64(max(e.Config.SlotAt(time.Now().UnixMilli()), 0)) + 1; ; slot++ {
		start := time.UnixMilli(e.Config.SlotStartMs(slot))
		if sdk.Sleep(ctx, time.Until(start)-routeLeadSlots*e.getSlotDuration()) != nil {
			return
		}
		goroutines.Go(func() {
			slotContext, cancel := context.WithDeadline(ctx, start.Add(e.getSlotDuration()))
			defer cancel()
			data, err := e.obtainBlock(slotContext, slot)
			if err == nil {
				err = e.publishVotes(slotContext, types.Vote{Data: data, Commit: true})
			}
			if err != nil && ctx.Err() == nil {
				log.Printf("emulate the groups in slot=%d: %v", slot, err)
			}
		})
	}
}

func (e *Emulator) getSlotDuration() time.Duration {
	return time.Duration(e.Config.SlotDurationMs) * time.Millisecond
}

func (e *Emulator) hasSigner(groupID uint64) bool { return groupID < uint64(len(e.nodes)) }
