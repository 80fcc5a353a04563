// Package node connects the other packages into a running node, and owns its goroutines.
package node

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"time"
	"weak"

	"golang.org/x/net/netutil"

	"puddlewick.example/puddlewick/clients/coot/internal/api"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/config"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/faults"
	"puddlewick.example/puddlewick/clients/coot/internal/forwarder"
	"puddlewick.example/puddlewick/clients/coot/internal/heaplimit"
	"puddlewick.example/puddlewick/clients/coot/internal/metrics"
	"puddlewick.example/puddlewick/clients/coot/internal/p2p"
	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/store"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// maxRunningEffects of accepted messages may wait for an import. Past that, validation waits.
	maxRunningEffects = 256
	chunkRequestCount = 8
)

// Options are what the program gives a node.
type Options struct {
	Settings *config.Settings
	Faults   *faults.Injector
	// Client is name/version.
	Client string
	// Exit ends the process after a fatal error.
	Exit func(error)
}

// node is the core with its disk, ports and API.
type node struct {
	*core
	Options

	store     *store.Store
	identity  *wire.Identity
	network   *p2p.Network
	direct    *direct.Server
	forwarder *forwarder.Forwarder
	api       *api.Server
}

// Run runs a node until ctx ends. It leaves the store as a crash would, which loses nothing.
func Run(ctx context.Context, options Options) (err error) {
	n := &node{Options: options, core: newCore(ctx, options.Faults.WrapClock(clock.NewSystem()), options.Faults)}
	if n.logger, err = n.Settings.NewLogger(); err != nil {
		return err
	}
	networkFile, err := config.ReadNetworkFile(n.Settings.NetworkDirectory)
	if err != nil {
		return err
	}
	for _, start := range []func(*config.NetworkFile) error{n.readIdentity, n.openChain, n.connectParts, n.applyCheckpointFlags} {
		if err := start(networkFile); err != nil {
			return err
		}
	}
	if err := n.listen(); err != nil {
		return err
	}
	view := n.chain.GetView()
	n.logger.Info("started", "version", n.Client, "public_key", n.identity.GetPublicKey(), "genesis_root", n.chain.Network.GenesisRoot,
		"head_slot", view.Head.Header.Slot, "finalized_slot", view.Finalized.Header.Slot)
	n.startLoops()
	debug.FreeOSMemory()
	<-ctx.Done()
	n.logger.Info("stopping")
	return n.network.Close()
}

func (n *node) readIdentity(*config.NetworkFile) (err error) {
	settings := n.Settings
	n.identity = &wire.Identity{
		Clock: n.clock, Client: n.Client, IsBlocked: n.Faults.IsBlocked,
		PeerAddress: config.JoinAddress(settings.AdvertiseAddress, settings.Port), DirectAddress: config.JoinAddress(settings.AdvertiseAddress, settings.DirectPort),
		ReadCredentials: func() ([]types.SignedCredential, error) { return config.ReadCredentials(settings.CredentialFile) },
	}
	if n.identity.PrivateKey, err = config.ReadNodeKey(settings.NodeKeyFile); err == nil {
		_, err = n.identity.ReadCredentials()
	}
	return err
}

// openChain implements NODE-GENESIS-1 and restores the chain.
func (n *node) openChain(networkFile *config.NetworkFile) error {
	pin, err := config.ParsePin(n.Settings.PinnedCheckpoint)
	if err != nil {
		return err
	}
	if n.store, err = store.Open(n.Settings.DataDirectory, n.Exit); err != nil {
		return err
	}
	var genesis *config.Genesis
	// Concurrent users share one genesis state, and it does not stay in memory without them.
	var genesisMutex sync.Mutex
	var genesisState weak.Pointer[state.State]
	origin := chain.ReadOrigin(n.store)
	if origin == nil {
		if genesis, err = networkFile.ComputeGenesis(n.Faults.ComputeStateRoot); err != nil {
			return err
		}
		origin, genesisState = chain.Initialize(n.store, genesis.Config, &genesis.Header, genesis.State), weak.Make(genesis.State)
	}
	if root := types.ComputeRoot(&origin.Header); root != networkFile.GenesisRoot {
		return fmt.Errorf("NODE-GENESIS-1: the store has genesis_root=%s, expected the pinned %s", root, networkFile.GenesisRoot)
	}
	if err := n.Faults.CheckNetwork(&origin.Config); err != nil {
		return err
	}
	heaplimit.Start(origin.Config.MaxTransfersPerBlock)
	processor := n.newProcessor(types.NewNetwork(origin.Config, networkFile.GenesisRoot))
	n.chain, err = chain.Open(chain.Options{
		Processor: processor, Observer: n.core, Store: n.store, Clock: n.clock, Logger: n.logger, RetainEpochs: n.Settings.RetainEpochs, Pin: pin,
		LoadGenesis: func() (*state.State, error) {
			genesisMutex.Lock()
			defer genesisMutex.Unlock()
			if cached := genesisState.Value(); cached != nil {
				return cached, nil
			}
			computed, err := networkFile.ComputeGenesis((*state.State).ComputeRoot)
			if err != nil {
				return nil, err
			}
			genesisState = weak.Make(computed.State)
			return computed.State, nil
		},
	})
	runtime.KeepAlive(genesis)
	return n.store.ExplainDamage(err)
}

func (n *node) applyCheckpointFlags(*config.NetworkFile) error {
	if err := n.applyBundle(); err != nil {
		return fmt.Errorf("--checkpoint-bundle=%s: %w", n.Settings.CheckpointBundle, err)
	}
	return n.chain.CheckPin()
}

// applyBundle implements SYNC-BUNDLE-1.
func (n *node) applyBundle() error {
	if n.Settings.CheckpointBundle == "" {
		return nil
	}
	appliedFlag := fmt.Sprintf("bundle/%x", sha256.Sum256([]byte(n.Settings.CheckpointBundle)))
	encoded, err := config.ReadBundle(n.ctx, n.Settings.CheckpointBundle)
	if err != nil && n.chain.HasFlag(appliedFlag) {
		n.logger.Warn("cannot read the checkpoint bundle, which an earlier start has applied", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	bundle, err := n.chain.GetView().Sets.VerifyBundle(n.chain.Processor.Verifier, encoded)
	if err == nil {
		err = n.chain.HandleHandoffs(bundle.Handoffs.Records)
	}
	if err == nil {
		err = n.chain.Jump(&bundle.Anchor, bundle.AnchorBlock, bundle)
	}
	if err == nil {
		n.chain.SetFlag(appliedFlag)
	}
	return err
}

func (n *node) connectParts(networkFile *config.NetworkFile) error {
	settings := n.Settings
	bootNodes, err := settings.GetBootNodes(networkFile)
	if err != nil {
		return err
	}
	n.identity.Chain = n.chain
	if err := n.identity.RefreshCredential(); err != nil {
		return err
	}
	n.network, err = p2p.New(p2p.Options{
		Identity: n.identity, Node: n.core, Logger: n.logger, ListenAddress: config.JoinAddress(settings.ListenAddress, settings.Port),
		BootNodes: bootNodes, BookPath: filepath.Join(settings.DataDirectory, "peers"),
		TargetPeers: int(settings.TargetPeers), MaxPeers: int(settings.MaxPeers), ServeBytesPerSecond: float64(settings.ServeRate),
	})
	if err != nil {
		return err
	}
	n.metrics, n.peers, n.saveDivergence = metrics.New(n.readGauges), n.network, n.writeDivergence
	n.getOwnSubnet = n.identity.GetSubnet
	effectSlots := make(chan struct{}, maxRunningEffects)
	n.spawn = func(effect func()) {
		effectSlots <- struct{}{}
		go func() {
			effect()
			<-effectSlots
		}()
	}
	n.assemble(n.store.Held, settings.GetPoolLimit(&n.chain.Network.Config), syncer.Options{
		Chunks: n.store.Chunks, ChunkRequestCount: chunkRequestCount, AssumeSynced: settings.AssumeSynced,
	})
	n.network.Exchange = n.exchange
	transferBatcher := &parallel.Batcher[verify.TransferCheck]{Verify: n.chain.Processor.FindInvalidTransfers}
	n.pool.FindInvalid = transferBatcher.FindInvalid
	endpoint, err := direct.NewEndpoint(n.identity)
	if err != nil {
		return err
	}
	n.direct = &direct.Server{Endpoint: endpoint, Logger: n.logger, ServeSigner: n.signers.Serve, HandleBatch: n.pool.AddCandidates}
	n.forwarder = &forwarder.Forwarder{
		Identity: n.identity, Endpoint: endpoint, Pool: n.pool, Validator: n.validator, Logger: n.logger,
		RequestRoutes: func() { go n.requestRoutes() }, Signal: n.forwardSignal,
	}
	n.api = &api.Server{
		Identity: n.identity, Chain: n.chain, Pool: n.pool, Syncer: n.syncer, Network: n.network, Events: &n.events,
		Metrics: n.metrics.NewHandler(), Logger: n.logger, RequiresToken: settings.TLSCertificateFile != "", TransfersPerSecond: int(settings.HTTPRateLimit),
		NoteAcceptance: n.forwarder.NoteAcceptance, SubmitOperation: n.submitOperation,
	}
	return nil
}

// listen binds every port before it serves any, so that a failure leaves no peer or signer half connected.
func (n *node) listen() error {
	settings := n.Settings
	directListener, err := net.Listen("tcp", config.JoinAddress(settings.ListenAddress, settings.DirectPort))
	if err != nil {
		return fmt.Errorf("--direct-port: %w", err)
	}
	httpListener, err := net.Listen("tcp", config.JoinAddress(settings.HTTPAddress, settings.HTTPPort))
	if err != nil {
		return fmt.Errorf("--http-port: %w", err)
	}
	httpListener = netutil.LimitListener(httpListener, api.MaxConnections)
	if settings.TLSCertificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(settings.TLSCertificateFile, settings.TLSKeyFile)
		if err != nil {
			return fmt.Errorf("--http-tls-cert and --http-tls-key: %w", err)
		}
		httpListener = tls.NewListener(httpListener, &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12})
	}
	if err := n.serveProfiles(); err != nil {
		return fmt.Errorf("--pprof-port: %w", err)
	}
	if err := n.network.Start(); err != nil {
		return err
	}
	if n.chain.Network.IsDevelopment {
		n.logger.Warn("this is a development network: its keys are public")
	}
	go n.direct.Serve(directListener)
	go func() { n.Exit(fmt.Errorf("serve the API: %w", n.api.NewHTTPServer().Serve(httpListener))) }()
	return nil
}

func (n *node) serveProfiles() error {
	if n.Settings.ProfilePort == 0 {
		return nil
	}
	listener, err := net.Listen("tcp", config.JoinAddress("127.0.0.1", n.Settings.ProfilePort))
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
