// Package node runs a core on real sockets, timers and files.
package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/api"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/direct"
	"puddlewick.example/puddlewick/clients/heron/internal/faults"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/metrics"
	"puddlewick.example/puddlewick/clients/heron/internal/p2p"
	"puddlewick.example/puddlewick/clients/heron/internal/service"
)

// Options configures Run.
type Options struct {
	Flags  *config.Config
	Faults *faults.Injector
	// Client is "name/version".
	Client string
	// Fatal reports an unrecoverable error and ends the process.
	Fatal func(error)
}

// node implements core.Environment; the peer port supplies the methods that use the network.
type node struct {
	*p2p.Network
	direct *direct.Server
	api    *api.Server
}

// Run runs a node until ctx ends. The store is durable when it returns, and the caller then ends
// the process, which is what releases the store and the ports.
func Run(ctx context.Context, options Options) error {
	n, err := assemble(ctx, options)
	if err != nil {
		return err
	}
	if err := n.Listen(ctx); err != nil {
		return err
	}
	n.registerGauges()
	if err := n.api.Start(options.Fatal); err != nil {
		return err
	}
	view := n.Core.Chain.GetView()
	n.Logger.Info("started", "client", options.Client, "public_key", fmt.Sprintf("%#x", n.Identity.PublicKey), "peer_address", n.Identity.PeerAddress,
		"direct_address", n.Identity.DirectAddress, "head_slot", view.Head.Header.Slot, "finalized_slot", view.Finalized.Header.Slot)
	if _, err := n.Identity.ChooseCredential(); err != nil {
		n.Logger.Warn("the node's own credential fails on its head state", "error", err)
	}
	n.startLoops(ctx)
	n.Run(ctx)
	n.Core.Chain.Store.Sync()
	n.Logger.Info("stopped")
	return nil
}

func assemble(ctx context.Context, options Options) (*node, error) {
	flags := options.Flags
	shared := &service.Context{Flags: flags, Logger: flags.NewLogger(), Faults: options.Faults, Metrics: metrics.New()}
	network, err := config.ReadNetwork(flags.NetworkDirectory)
	if err != nil {
		return nil, err
	}
	if flags.BootNodes != nil {
		network.BootNodes = flags.BootNodes
	}
	bootNodes, err := config.ParseBootNodes(network.BootNodes)
	if err != nil {
		return nil, err
	}
	shared.Identity, err = service.ReadIdentity(flags, options.Client)
	if err != nil {
		return nil, err
	}
	if err := serveProfiles(flags.PprofPort); err != nil {
		return nil, err
	}
	shared.Identity.Chain, err = openChain(options, network, shared.Logger)
	if err != nil {
		return nil, err
	}
	c, n := shared.Identity.Chain, new(node)
	if flags.CheckpointBundle != "" {
		if err := applyBundle(ctx, c, flags.CheckpointBundle); err != nil {
			return nil, err
		}
	}
	n.Network, err = p2p.New(shared, bootNodes)
	if err != nil {
		return nil, err
	}
	n.direct, err = direct.Listen(shared)
	if err != nil {
		return nil, err
	}
	n.api = api.New(shared, n.Network)
	poolTransfers := int(flags.PoolTransfers)
	if poolTransfers == 0 {
		poolTransfers = max(200_000, 4*int(c.Rules.Config.MaxTransfersPerBlock))
	}
	shared.Core = core.New(core.Options{Chain: c, Environment: n, PoolTransfers: poolTransfers, Seed: rand.Uint64(), IsCensored: options.Faults.IsCensored})
	return n, nil
}

func serveProfiles(port uint16) error {
	if port == 0 {
		return nil
	}
	listener, err := net.Listen("tcp", config.JoinAddress("127.0.0.1", port))
	if err != nil {
		return fmt.Errorf("listen on --pprof-port=%d: %w", port, err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	go func() { _ = (&http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}).Serve(listener) }()
	return nil
}

// OnChainChange implements core.Environment.
func (n *node) OnChainChange(previous, current *chain.View, imported *chain.Import) {
	if imported != nil {
		block := imported.Block
		n.Metrics.ImportedBlocks.Inc()
		n.Metrics.ImportedTransfers.Add(float64(len(block.Body.Transfers)))
		n.Metrics.ImportedBlockBytes.Add(float64(len(block.GetEncoding())))
		n.Metrics.ImportSeconds.Observe(imported.Duration.Seconds())
		log := n.Logger.Debug
		if n.Core.IsReady() {
			log = n.Logger.Info
		}
		log("imported a block", "slot", block.Header.Slot, "root", block.Root, "transfers", len(block.Body.Transfers),
			"duration", imported.Duration.Round(10*time.Microsecond), "justified_slot", block.Header.JustifiedSlot, "finalized_slot", current.Finalized.Header.Slot)
	}
	if current.ReorgCount != previous.ReorgCount && current.ForkSlot < previous.Head.Header.Slot {
		n.Metrics.Reorgs.Inc()
		n.Logger.Info("the head moved to another branch", "old_slot", previous.Head.Header.Slot, "new_slot", current.Head.Header.Slot, "fork_slot", current.ForkSlot)
	}
	n.api.Events.PublishChange(previous, current, imported)
	n.Signals.Chain.Notify()
}

// OnFailedBlock implements core.Environment.
func (n *node) OnFailedBlock() { n.Metrics.FailedBlocks.Inc() }

// OnStateChange implements core.Environment.
func (n *node) OnStateChange() { n.Signals.State.Notify() }

// OnMessage implements core.Environment.
func (n *node) OnMessage(topic string, message *gossip.Message) {
	switch {
	case message.Vote != nil:
		n.Faults.OnVote(n.Core, message.Vote)
		n.Signals.Votes.Notify()
	case topic == gossip.TopicManifest:
		n.ScheduleParts()
	case topic == gossip.TopicRoute:
		n.Signals.Routes.Notify()
	}
}
