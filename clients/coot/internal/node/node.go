// Package node connects the other packages into a running node, and owns its goroutines.
package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/addressbook"
	"puddlewick.example/puddlewick/clients/coot/internal/api"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/config"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/faults"
	"puddlewick.example/puddlewick/clients/coot/internal/forwarder"
	"puddlewick.example/puddlewick/clients/coot/internal/heaplimit"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/links"
	"puddlewick.example/puddlewick/clients/coot/internal/p2p"
	"puddlewick.example/puddlewick/clients/coot/internal/proof"
	"puddlewick.example/puddlewick/clients/coot/internal/rawsocket"
	"puddlewick.example/puddlewick/clients/coot/internal/store"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// Options are what the program gives a node.
type Options struct {
	Settings *config.Settings
	Faults   *faults.Injector
	Logger   *slog.Logger
	// Client is name/version.
	Client string
	// Exit ends the process after a fatal error.
	Exit func(error)
}

// node is a core's environment in a real process: its disk, ports and API.
type node struct {
	options  Options
	settings *config.Settings
	ctx      context.Context
	logger   *slog.Logger

	core       *core
	store      *store.Store
	identity   *wire.Identity
	peers      *p2p.Network
	links      *links.Manager
	direct     *direct.Server
	dialer     *forwarder.Dialer
	api        *api.Server
	httpServer *http.Server
	linkSignal limits.Signal
	warnings   warningState
}

// Run runs a node until ctx ends. It leaves the store as a crash would, which loses nothing.
func Run(ctx context.Context, options Options) error {
	heaplimit.AdviseHugePages()
	logger := options.Logger
	networkFile, err := config.ReadNetworkFile(options.Settings.NetworkDirectory)
	if err != nil {
		return err
	}
	// Once the node has started, its context outlasts ctx by the handover.
	nodeContext, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	detach := context.AfterFunc(ctx, stop)
	n := &node{options: options, settings: options.Settings, ctx: nodeContext, logger: logger, linkSignal: limits.NewSignal()}
	if err := n.openCore(networkFile); err != nil {
		return err
	}
	if err := n.createPorts(networkFile); err != nil {
		return err
	}
	err = n.applyBundle()
	if errors.Is(ctx.Err(), context.Canceled) {
		return nil // A signal during the download is no failure.
	}
	if err != nil {
		return fmt.Errorf("--checkpoint-bundle=%s: %w", config.RedactLocation(n.settings.CheckpointBundle), err)
	}
	if err := n.core.chain.CheckPin(); err != nil {
		return err
	}
	if err := n.startListeners(); err != nil {
		return err
	}
	view := n.core.chain.GetView()
	logger.Info("started", "version", options.Client, "public_key", n.identity.GetPublicKey(), "genesis_root", networkFile.GenesisRoot,
		"head_slot", view.Head.Header.GetSlot(), "finalized_slot", view.Finalized.Header.GetSlot())
	n.startLoops()
	heaplimit.Start(n.core.isSteadilyStreaming, &n.core.importedTransfers)
	detach()
	<-ctx.Done()
	logger.Info("stopping")
	n.core.handOver()
	_ = n.httpServer.Close() // Once the tasks have ended, the API would report a state that no longer matches the subscriptions.
	stop()
	n.links.CloseAll(wire.NewGoodbye(types.GoodbyeShutdown, "shutdown"))
	n.peers.Stop()
	return nil
}

func (n *node) openCore(networkFile *config.NetworkFile) error {
	settings, injector := n.settings, n.options.Faults
	privateKey, keyErr := config.ReadNodeKey(settings.NodeKeyFile)
	credentials, credentialsErr := config.ReadCredentials(settings.CredentialFile)
	pin, pinErr := config.ParsePin(settings.PinnedCheckpoint)
	err := cmp.Or(keyErr, credentialsErr, pinErr)
	if err == nil {
		n.store, err = store.Open(settings.DataDirectory, n.Exit)
	}
	if err != nil {
		return err
	}
	genesis := &genesisLoader{networkFile: networkFile}
	origin, computed, err := genesis.readOrigin(n.store, injector)
	if err != nil {
		return err
	}
	defer runtime.KeepAlive(computed)
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Documented never to fail.
	n.core, err = newCore(coreOptions{
		environment: n, ctx: n.ctx, clock: injector.WrapClock(clock.NewSystem()), logger: n.logger, faults: injector, seed: seed,
		privateKey: privateKey, member: credentials[len(credentials)-1].Credential.Member,
		network:      types.NewNetwork(origin.Config, networkFile.GenesisRoot),
		chainOptions: chain.Options{Store: n.store, RetainEpochs: settings.RetainEpochs, Pin: pin, LoadGenesis: genesis.loadState},
		heldLog:      n.store.Held, chunks: n.store.Chunks, poolLimit: int(settings.PoolTransfers), assumesSynced: settings.AssumeSynced,
	})
	return n.store.ExplainDamage(err)
}

// applyBundle starts from --checkpoint-bundle. A store that is past genesis no longer depends on it (SYNC-BUNDLE-1).
func (n *node) applyBundle() error {
	if n.settings.CheckpointBundle == "" {
		return nil
	}
	view, location := n.core.chain.GetView(), config.RedactLocation(n.settings.CheckpointBundle)
	isOptional, idleTimeout := view.Head.Header.Height > 0, 60*time.Second
	if isOptional {
		idleTimeout = 5 * time.Second
	}
	n.logger.Info("reading the checkpoint bundle", "location", location)
	var bundle *proof.Bundle
	encoded, err := config.ReadBundle(n.ctx, n.settings.CheckpointBundle, idleTimeout)
	isUnreadable := err != nil
	if err == nil {
		bundle, err = view.Sets.VerifyBundle(n.core.chain.Processor.Verifier, encoded)
	}
	if isOptional && (isUnreadable || errors.Is(err, proof.ErrNotABundle)) {
		n.logger.Warn("cannot read the checkpoint bundle; continuing from the store", "location", location, "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	return n.core.syncer.ApplyBundle(bundle)
}

func (n *node) createPorts(networkFile *config.NetworkFile) error {
	settings, parts := n.settings, n.core
	bootNodes, err := settings.GetBootNodes(networkFile)
	if err != nil {
		return err
	}
	n.identity, err = wire.NewIdentity(wire.IdentityOptions{
		Chain: parts.chain, Clock: parts.clock, Logger: n.logger, PrivateKey: parts.privateKey, Client: n.options.Client,
		PeerAddress: config.JoinAddress(settings.AdvertiseAddress, settings.Port), DirectAddress: config.JoinAddress(settings.AdvertiseAddress, settings.DirectPort),
		DeniedMembers: settings.DeniedMembers, IsBlocked: parts.faults.IsBlocked,
		ReadCredentials: func() ([]types.SignedCredential, error) { return config.ReadCredentials(settings.CredentialFile) },
	})
	if err != nil {
		return err
	}
	endpoint, err := direct.NewEndpoint(n.identity)
	if err != nil {
		return err
	}
	dialSignal := limits.NewSignal()
	book := addressbook.New(parts.getPublicKey(), parts.member, dialSignal, n.linkSignal)
	if err := book.Load(settings.DataDirectory); err != nil {
		n.logger.Warn("ignoring a damaged address book", "error", err)
	}
	n.peers, err = p2p.New(p2p.Options{
		Identity: n.identity, Node: parts, Logger: n.logger, Book: book, DialSignal: dialSignal, Exchange: parts.exchange,
		ListenAddress: config.JoinAddress(settings.ListenAddress, settings.Port), BootNodes: bootNodes, DataDirectory: settings.DataDirectory,
		ProbeDuplicate: func(entry *types.PeerEntry) { endpoint.ProbeDuplicate(n.ctx, entry) },
		TargetPeers:    int(settings.TargetPeers), MaxPeers: int(settings.MaxPeers), IsMaxPeersFixed: settings.HasMaxPeers(),
		ServeBytesPerSecond: float64(settings.ServeRate),
	})
	if err != nil {
		return err
	}
	n.links = links.New(n.identity, endpoint, book, linkHandler{parts, n.peers}, n.linkSignal)
	n.direct = direct.NewServer(endpoint, book, n)
	n.dialer = &forwarder.Dialer{
		Endpoint: endpoint, Logger: n.logger, GetClockSlot: parts.getClockSlot, Signal: parts.forwardSignal, HandlePart: parts.signers.HandlePart,
		AcknowledgementTimeout: max(parts.network.GetDuration(timing.ForwardingAcknowledgementTimeout), 3*time.Second),
	}
	n.api = api.NewServer(api.Options{
		Identity: n.identity, Chain: parts.chain, Pool: parts.pool, Syncer: parts.syncer, Network: n.peers, Events: &parts.events,
		Metrics: parts.metrics.NewHandler(n.readSamples), Logger: n.logger,
		RequiresToken: settings.TLSCertificateFile != "", TokenMembers: settings.HTTPMembers, TransfersPerSecond: int(settings.HTTPRateLimit),
		YieldToImports: parts.yieldToImports, NoteAcceptance: parts.forwarder.NoteAcceptance, SubmitOperation: parts.submitOperation,
		GetPeerClockMs: parts.GetPeerClockMs, ListAbsentGroups: parts.votes.listAbsentGroups,
		IsRefusedAsRemoved: n.peers.IsRefusedAsRemoved, IsStopping: parts.isStopping.Load, GetDuplicateAddress: endpoint.GetDuplicateAddress,
	})
	return nil
}

// startListeners binds every port before it serves any, so that a failure leaves no peer or signer half connected.
func (n *node) startListeners() error {
	settings := n.settings
	directListener, err := net.Listen("tcp", config.JoinAddress(settings.ListenAddress, settings.DirectPort))
	if err != nil {
		return fmt.Errorf("--direct-port: %w", err)
	}
	httpListener, err := net.Listen("tcp", config.JoinAddress(settings.HTTPAddress, settings.HTTPPort))
	if err != nil {
		return fmt.Errorf("--http-port: %w", err)
	}
	httpListener = rawsocket.Listener{Listener: httpListener}
	if settings.TLSCertificateFile != "" {
		certificate, err := config.ReadTLSCertificate(settings.TLSCertificateFile, settings.TLSKeyFile)
		if err != nil {
			return fmt.Errorf("--http-tls-cert and --http-tls-key: %w", err)
		}
		httpListener = tls.NewListener(httpListener, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12})
	}
	if err := n.serveProfiles(); err != nil {
		return fmt.Errorf("--pprof-port: %w", err)
	}
	if err := n.peers.Start(); err != nil {
		return err
	}
	if n.core.network.IsDevelopment {
		n.logger.Warn("this is a development network: its keys are public")
	}
	go n.direct.Serve(directListener)
	n.httpServer = n.api.NewHTTPServer()
	go func() {
		if err := n.httpServer.Serve(httpListener); !errors.Is(err, http.ErrServerClosed) {
			n.Exit(fmt.Errorf("serve the API: %w", err))
		}
	}()
	return nil
}

func (n *node) serveProfiles() error {
	if n.settings.ProfilePort == 0 {
		return nil
	}
	listener, err := net.Listen("tcp", config.JoinAddress("127.0.0.1", n.settings.ProfilePort))
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
	go func() { n.logger.Warn("the profile server stopped", "error", server.Serve(listener)) }()
	return nil
}
