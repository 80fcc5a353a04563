package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/events"
	"puddlewick.example/puddlewick/clients/teal/internal/faults"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// Names of the node's settings in the store.
const (
	settingSynced = "synced"
	settingPin    = "pin"
	settingPeers  = "peers"
)

const (
	minPoolTransfers = 200_000
	maxBundleBytes   = 4 << 30 // An SSZ offset has 32 bits.
	bundleTimeout    = 30 * time.Minute
)

type savedPeers struct {
	Records []wire.PeerRecord `max:"65536"`
}

// Open loads or creates the store and opens the direct port. Run starts the node.
func Open(ctx context.Context, parameters Parameters) (*Node, error) {
	n := &Node{Parameters: parameters, signers: map[*signerSession]struct{}{}, signerSubnets: map[uint64]int64{}}
	n.submissionSemaphore, n.statusSemaphore = make(chan struct{}, runtime.GOMAXPROCS(0)), make(chan struct{}, runtime.GOMAXPROCS(0))
	directory, err := options.ReadNetworkDirectory(n.Options.NetworkDirectory)
	if err != nil {
		return nil, err
	}
	bootEntries := n.Options.BootNodes
	if bootEntries == nil {
		bootEntries = directory.BootNodes
	}
	bootNodes, bootErr := options.ParseBootNodes(bootEntries)
	credentials, credentialErr := options.ReadCredentials(n.Options.CredentialFile)
	key, err := options.ReadNodeKey(n.Options.NodeKeyFile)
	if err := cmp.Or(bootErr, err, credentialErr); err != nil {
		return nil, err
	}
	n.Key = types.EdKey(key[ed25519.SeedSize:])
	n.store, err = store.Open(n.Options.DataDirectory)
	if err != nil {
		return nil, err
	}
	for _, step := range []func() error{
		func() error { return n.openChain(directory) }, func() error { return n.loadBundle(ctx) }, n.openPool, n.loadSyncSettings,
	} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	n.gossip = gossip.NewValidator(n.chain)
	n.gossip.Aggregation = &gossip.AggregationPolicy{GetMode: n.Faults.GetAggregatorMode}
	n.batcher.verifier, n.Events, n.checkedCore = n.verifier, events.NewBroker(n.Network), n.chain.GetHeadState().Core
	n.chain.TakeEvents()
	n.publishSnapshot()
	n.selectCredential(credentials)
	return n, n.openPorts(key, bootNodes)
}

func (n *Node) setNetwork(identity *store.Identity) (chain.Parameters, error) {
	n.Network = types.NewNetwork(identity.Config, identity.Header.ComputeRoot())
	n.verifier = committee.NewVerifier(n.Network)
	if n.Network.IsDevelopment {
		n.Logger.Warn("this is a development network: its keys are public")
	} else if faults.IsEnabled {
		return chain.Parameters{}, errors.New("this test build runs only on a network whose is_development is true")
	}
	return chain.Parameters{
		Verifier: n.verifier, GenesisSet: identity.Set, Store: n.store, ComputeRoot: n.Faults.ComputeRoot,
		IsTransferVerified: func(transfer *types.TransferRecord, key *types.EdKey) bool { return n.pool.IsVerified(transfer, key) },
	}, nil
}

// openChain implements NODE-GENESIS-1.
func (n *Node) openChain(directory *options.NetworkDirectory) error {
	if identity := n.store.GetIdentity(); identity != nil {
		if err := directory.CheckRoot("the store", identity.Header.ComputeRoot()); err != nil {
			return err
		}
		parameters, err := n.setNetwork(identity)
		if err != nil {
			return err
		}
		n.chain, err = chain.Restore(parameters, n.store)
		if err != nil {
			return fmt.Errorf("restore the chain in datadir=%s (NODE-STORE-3; to resync, delete everything there except the directory held): %w", n.Options.DataDirectory, err)
		}
		return nil
	}
	config, genesisState, block, err := directory.BuildGenesis(n.Faults.ComputeRoot)
	if err != nil {
		return err
	}
	if err := directory.CheckRoot("genesis.ssz", block.Header.ComputeRoot()); err != nil {
		return err
	}
	identity := &store.Identity{Config: config, Header: block.Header, Set: genesisState.Core.Sets.Active}
	parameters, err := n.setNetwork(identity)
	if err != nil {
		return err
	}
	if err := n.store.SetIdentity(identity); err != nil {
		return err
	}
	n.chain, err = chain.NewAtGenesis(parameters, genesisState, block)
	return err
}

func readBundle(ctx context.Context, location string) ([]byte, error) {
	if !options.IsURL(location) {
		return os.ReadFile(location)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Timeout: bundleTimeout}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status=%d, expected 200", response.StatusCode)
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, maxBundleBytes))
}

// loadBundle implements SYNC-BUNDLE-1.
func (n *Node) loadBundle(ctx context.Context) error {
	if n.Options.CheckpointBundle == "" {
		return nil
	}
	data, err := readBundle(ctx, n.Options.CheckpointBundle)
	if err == nil {
		err = n.adoptBundle(data)
	}
	if err != nil {
		return fmt.Errorf("load checkpoint-bundle: %w", err)
	}
	return nil
}

func (n *Node) adoptBundle(data []byte) error {
	bundle, err := types.Decode[types.CheckpointBundle](data)
	if err != nil || bundle.Anchor.GetAnchorHeader().Slot <= n.chain.GetHead().Header.Slot {
		return err
	}
	sets := proof.NewSetHistory(n.verifier, n.chain.GenesisSet)
	chunks, err := sets.VerifyBundle(bundle)
	if err != nil {
		return err
	}
	if err := n.chain.AddHandoffs(bundle.Handoffs.Records...); err != nil {
		return err
	}
	_, err = n.chain.Jump(&bundle.Anchor.Record, &bundle.Block, state.NewFromChunks(&bundle.Anchor.Manifest, chunks))
	return err
}

func (n *Node) openPool() (err error) {
	n.heldLog, err = heldlog.Open(filepath.Join(n.Options.DataDirectory, "held"))
	if err != nil {
		return err
	}
	n.pool = pool.New(n.Network, n.heldLog, cmp.Or(n.Options.PoolTransfers, max(minPoolTransfers, 4*int(n.Network.MaxTransfersPerBlock))))
	return n.pool.Reload(n.chain.GetHeadState())
}

// loadSetting returns the zero value for a setting that was never stored.
func loadSetting[T any](n *Node, name string) (value T, err error) {
	stored, err := store.GetSetting[T](n.store, name)
	if err == nil {
		return *stored, nil
	} else if errors.Is(err, chain.ErrNotFound) {
		return value, nil
	}
	return value, fmt.Errorf("read the setting %q: %w", name, err)
}

func (n *Node) loadSyncSettings() (err error) {
	n.machine = syncer.Machine{SlotDuration: n.Network.GetDuration(1), LastTickSlot: n.GetClockSlot()}
	n.machine.HasSynced, err = loadSetting[bool](n, settingSynced)
	if err != nil {
		return err
	}
	n.pin, err = n.Options.GetPin()
	if err != nil {
		return err
	}
	established, err := loadSetting[options.Pin](n, settingPin)
	n.isPinned = n.pin == nil || *n.pin == established && established.Root != (types.Root{})
	if err != nil {
		return err
	}
	if n.Options.AssumeSynced || n.GetClockSlot() < 0 {
		return n.recordSynced()
	}
	return nil
}

func (n *Node) recordSynced() error {
	n.machine.HasSynced = true
	if err := n.store.PutSetting(settingSynced, &n.machine.HasSynced); err != nil {
		return err
	}
	return n.store.Sync()
}

func joinAddress(host string, port uint16) string {
	return net.JoinHostPort(strings.Trim(host, "[]"), strconv.Itoa(int(port)))
}

func (n *Node) openPorts(key ed25519.PrivateKey, bootNodes []wire.PeerRecord) error {
	known, err := loadSetting[savedPeers](n, settingPeers)
	if err != nil {
		return err
	}
	n.Metrics = newMetrics(n)
	n.Ports, err = n.OpenPorts(n, key, bootNodes, known.Records)
	if err != nil {
		return err
	}
	n.Syncer = syncer.New(n, n.Host, n.store, n.verifier, n.Logger)
	n.forwarding = forwarding{unverified: map[uint64]types.Transfers{}, receivedCounts: map[senderSlot]int{}, lastAcceptedSlot: -types.MaxSlot}
	n.runLocked(n.checkPin)
	return nil
}

func (n *Node) saveAddressBook() {
	if records := n.Host.TakeChangedBook(); records != nil {
		n.CheckFatal(n.store.PutSetting(settingPeers, &savedPeers{records}))
	}
}
