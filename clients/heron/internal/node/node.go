// Package node runs a core on real sockets, timers and files.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/pprof"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/addressbook"
	"puddlewick.example/puddlewick/clients/heron/internal/api"
	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/direct"
	"puddlewick.example/puddlewick/clients/heron/internal/faults"
	"puddlewick.example/puddlewick/clients/heron/internal/identity"
	"puddlewick.example/puddlewick/clients/heron/internal/metrics"
	"puddlewick.example/puddlewick/clients/heron/internal/p2p"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Options configures Run.
type Options struct {
	Flags  *config.Config
	Faults *faults.Injector
	Logger *slog.Logger
	// Client is "name/version".
	Client string
	// Fatal reports an unrecoverable error and ends the process.
	Fatal func(error)
}

// node connects a core to its ports, and implements core.Environment.
type node struct {
	core     *core.Core
	identity *identity.Identity
	logger   *slog.Logger
	faults   *faults.Injector
	metrics  *metrics.Metrics

	finality *metrics.FinalityRecorder
	*p2p.Network
	direct *direct.Server
	api    *api.Server

	// voteTimer is created stopped. The vote pool's lock serializes its changes.
	voteTimer *time.Timer
	collector *collectorTuner
}

// Run runs a node until ctx ends. The store is durable when it returns, and the caller then ends
// the process, which is what releases the store and the ports.
func Run(ctx context.Context, options Options) error {
	flags := options.Flags
	network, err := config.ReadNetwork(flags.NetworkDirectory)
	if err != nil {
		return err
	}
	if flags.BootNodes != nil {
		network.BootNodes = flags.BootNodes
	}
	bootNodes, err := config.ParseBootNodes(network.BootNodes)
	if err != nil {
		return err
	}
	if err := serveProfiles(flags.PprofPort); err != nil {
		return err
	}
	n, err := openNode(options, network)
	if err == nil {
		err = n.createPorts(flags, bootNodes)
	}
	if err == nil && flags.CheckpointBundle != "" {
		err = applyBundle(ctx, n.core, flags.CheckpointBundle)
	}
	// The peer port, the direct port and the loops outlast ctx by the handover.
	runContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	if err == nil {
		err = n.Listen(runContext)
	}
	if ctx.Err() != nil && (errors.Is(err, ctx.Err()) || errors.Is(err, context.Cause(ctx))) { // A signal has interrupted the start.
		return nil
	}
	if err != nil {
		return err
	}
	n.registerGauges()
	if err := n.api.Start(ctx, options.Fatal); err != nil {
		return err
	}
	view := n.core.Chain.GetView()
	n.logger.Info("started", "client", options.Client, "public_key", fmt.Sprintf("%#x", n.identity.PublicKey), "peer_address", n.identity.PeerAddress,
		"direct_address", n.identity.DirectAddress, "head_slot", view.Head.Header.GetSlot(), "finalized_slot", view.Finalized.Header.GetSlot())
	context.AfterFunc(ctx, func() {
		isHandedOver := wake.WaitUntil(&n.core.Signals.Chain, n.core.BeginHandover(), n.core.IsHandedOver)
		n.logger.Info("stopping", "is_handed_over", isHandedOver)
		stop()
	})
	n.startLoops(runContext)
	n.Run(runContext)
	n.core.Chain.Store.Sync()
	n.logger.Info("stopped")
	return nil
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

// openNode returns a node without ports.
func openNode(options Options, network *config.Network) (*node, error) {
	flags := options.Flags
	key, err := config.ReadNodeKey(flags.NodeKeyPath)
	if err != nil {
		return nil, err
	}
	n := &node{logger: options.Logger, faults: options.Faults, metrics: metrics.New(), collector: startCollectorTuner()}
	c, err := openChain(options, network, n.logger)
	if err != nil {
		return nil, err
	}
	n.identity, err = identity.New(identity.Options{
		Chain: c.Reader, PrivateKey: key, CredentialPath: flags.CredentialPath, Client: options.Client,
		AdvertiseHost: flags.AdvertiseAddress, DeniedMembers: flags.DeniedMembers,
	})
	if err != nil {
		return nil, err
	}
	n.finality = n.metrics.NewFinalityRecorder(c)
	n.core = core.New(core.Options{
		Chain: c, Environment: n, PublicKey: n.identity.PublicKey, Member: n.identity.Member, Sign: n.identity.Sign,
		PoolTransfers: int(flags.PoolTransfers), IsSyncAssumed: flags.IsSyncAssumed, Seed: rand.Uint64(), IsCensored: n.faults.IsCensored,
		OnAccepted: n.finality.RecordAccepted, OnOmission: n.reportOmission,
	})
	n.voteTimer = time.AfterFunc(math.MaxInt64, n.core.Votes.RunTimers)
	n.voteTimer.Stop()
	return n, nil
}

func (n *node) createPorts(flags *config.Config, bootNodes []wire.PeerEntry) (err error) {
	book := addressbook.New(n.identity.PublicKey, n.identity.Member, n.core.Chain.Store.GetAddressBook())
	n.Network, err = p2p.New(p2p.Options{
		Core: n.core, Identity: n.identity, Book: book, Logger: n.logger, Faults: n.faults, Metrics: n.metrics,
		ListenAddress: config.JoinAddress(flags.ListenAddress, flags.Port), TargetPeers: int(flags.TargetPeers),
		MaxPeers: int(flags.MaxPeers), ServeRate: flags.ServeRate,
		IsMaxPeersDefault: flags.IsMaxPeersDefault, OnDuplicateHint: func(address string) { n.direct.Duplicates.ProbeAddress(address) },
		BootNodes: slices.DeleteFunc(bootNodes, func(entry wire.PeerEntry) bool { return entry.PublicKey == n.identity.PublicKey }),
	})
	if err != nil {
		return err
	}
	n.api = api.New(api.Options{
		Core: n.core, Identity: n.identity, Logger: n.logger, MetricsHandler: n.metrics.NewHandler(), ListPeers: n.ListPeers,
		GetDuplicateAddress: func() string { return n.direct.Duplicates.GetAddress() },
		ListenAddress:       config.JoinAddress(flags.HTTPAddress, flags.HTTPPort), CertificatePath: flags.HTTPCertPath, KeyPath: flags.HTTPKeyPath,
		TokenMembers: flags.HTTPMembers, TransfersPerSecond: int(flags.HTTPRateLimit),
	})
	n.direct, err = direct.Listen(direct.Options{
		Core: n.core, Identity: n.identity, Book: book, Logger: n.logger, Faults: n.faults, Metrics: n.metrics,
		ListenAddress: config.JoinAddress(flags.ListenAddress, flags.DirectPort), RequestRoutes: n.RequestRoutes, OnLinkRecovered: n.HandleLinkRecovery,
	})
	return err
}
