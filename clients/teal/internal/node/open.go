package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"runtime"
	"strconv"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/addressbook"
	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/events"
	"puddlewick.example/puddlewick/clients/teal/internal/faults"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// Names of the node's settings in the store.
const (
	settingSynced = "synced"
	settingPin    = "pin"
)

// Open loads or creates the store and opens the direct port. Run starts the node.
func Open(ctx context.Context, parameters Parameters) (*Node, error) {
	n := newNode(parameters)
	directory, err := options.ReadNetworkDirectory(n.Options.NetworkDirectory)
	if err != nil {
		return nil, err
	}
	bootEntries := n.Options.BootNodes
	if bootEntries == nil {
		bootEntries = directory.BootNodes
	}
	bootNodes, bootErr := options.ParseBootNodes(bootEntries)
	_, credentialErr := options.ReadCredentials(n.Options.CredentialFile)
	key, keyErr := options.ReadNodeKey(n.Options.NodeKeyFile)
	n.pin, err = n.Options.GetPin()
	if err := cmp.Or(bootErr, keyErr, credentialErr, err); err != nil {
		return nil, err
	}
	n.privateKey, n.Key = key, types.EdKey(key[ed25519.SeedSize:])
	n.store, err = store.Open(n.Options.DataDirectory)
	if err != nil {
		return nil, err
	}
	for _, step := range []func() error{
		func() error { return n.Chain.openChain(directory) }, n.Chain.openPool, n.Chain.loadSyncSettings, n.reloadCredentials,
		func() error { return n.openPorts(bootNodes) }, func() error { return n.Chain.loadBundle(ctx) },
	} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	n.Chain.withLockAndPublish(n.Chain.checkPin)
	return n, nil
}

func newNode(parameters Parameters) *Node {
	n, permitCount := &Node{Parameters: parameters}, (runtime.GOMAXPROCS(0)+coresPerPermit-1)/coresPerPermit
	n.Identity, n.Chain, n.Gossip = &Identity{node: n, refusingMembers: map[uint64]bool{}}, &ChainService{node: n}, &GossipService{node: n}
	n.Transfers = &TransferService{n, make(chan struct{}, permitCount), make(chan struct{}, permitCount),
		lru.New[types.Root, []types.Root](partRootCacheBlocks), history.NewMissVerifier(), make(chan struct{}, 1)}
	n.imports = &importQueue{node: n, finished: make(chan struct{})}
	n.signers = &signerService{node: n, requestCounts: map[quotaKey]int{}, bannedUntil: map[types.EdKey]time.Time{}}
	n.roundTrips = &roundTripService{node: n, wake: make(chan struct{}, 1)}
	n.forwarding = &forwardingService{node: n, lastAcceptedSlot: -types.MaxSlot}
	n.candidates = &candidateService{node: n, unverified: map[uint64]*unverifiedTransfers{}, counts: map[memberSlot]*forwardedCounts{}}
	n.segments, n.segmentStatus, n.segmentLinks = &segmentService{node: n}, &segmentStatusService{node: n}, newSegmentLinkService(n)
	n.omissions, n.duplicates = &omissionCounter{node: n}, &duplicateDetector{node: n}
	n.polls, n.echoes = &pollService{node: n, attempts: map[backupSlot][]*keptAttempt{}}, &echoService{node: n}
	n.clocks = &clockService{node: n, reports: map[*grid.Origin]clockReport{}}
	n.proposals, n.previews, n.Metrics = &proposalService{node: n}, &previewService{node: n}, newMetrics(n)
	return n
}

func (c *ChainService) setNetwork(identity *store.Identity) (chain.Parameters, error) {
	n := c.node
	n.Network = types.NewNetwork(identity.Config, identity.Header.ComputeRoot())
	n.verifier, n.Events = committee.NewVerifier(n.Network), events.NewBroker(n.Network)
	n.damageLogLimiter.Interval = n.Network.GetDuration(int64(n.Network.SlotsPerEpoch))
	if n.Network.IsDevelopment {
		n.Logger.Warn("this is a development network: its keys are public")
	} else if faults.IsEnabled {
		return chain.Parameters{}, errors.New("this test build runs only on a network whose is_development is true")
	}
	return chain.Parameters{
		Verifier: n.verifier, GenesisSet: identity.Set, Store: n.store, ComputeRoot: n.Faults.ComputeRoot,
		IsTransferVerified: func(transfer *types.TransferRecord, key *types.EdKey) bool { return c.pool.IsVerified(transfer, key) },
	}, nil
}

// openChain loads the stored chain, or creates it in an empty store (NODE-GENESIS-1).
func (c *ChainService) openChain(directory *options.NetworkDirectory) error {
	n, identity := c.node, c.node.store.GetIdentity()
	if identity == nil {
		return c.createChain(directory)
	}
	if err := directory.CheckRoot("the store", identity.Header.ComputeRoot()); err != nil {
		return err
	}
	parameters, err := c.setNetwork(identity)
	if err != nil {
		return err
	}
	c.chain, err = chain.Restore(parameters, n.store)
	// A failed system call, such as a write to a full disk, says nothing about the stored data.
	if err != nil && !store.IsSystemError(err) && !errors.Is(err, durable.ErrDamaged) {
		err = fmt.Errorf("%w: %w", durable.ErrDamaged, err)
	}
	if err != nil {
		return fmt.Errorf("restore the chain: %w", err)
	}
	if count := n.store.CountDamagedBlocks(); count > 0 {
		n.Logger.Error("damaged unfinalized blocks are discarded with their descendants, and sync fetches them again (NODE-STORE-3)", "block_count", count)
	}
	return nil
}

func (c *ChainService) createChain(directory *options.NetworkDirectory) error {
	config, genesisState, block, err := directory.BuildGenesis(c.node.Faults.ComputeRoot)
	if err != nil {
		return err
	}
	if err := directory.CheckRoot("genesis.ssz", block.Header.ComputeRoot()); err != nil {
		return err
	}
	identity := &store.Identity{Config: config, Header: block.Header, Set: genesisState.Core.Sets.Active}
	parameters, err := c.setNetwork(identity)
	if err != nil {
		return err
	}
	if err := c.node.store.SetIdentity(identity); err != nil {
		return err
	}
	c.chain, err = chain.NewAtGenesis(parameters, genesisState, block)
	return err
}

func (c *ChainService) openPool() error {
	n := c.node
	if err := n.openHeldLog(); err != nil {
		return err
	}
	c.chain.TakeEvents()
	c.validator, c.pool = gossip.NewValidator(c.chain), pool.New(n.Network, n.heldLog, n.Options.PoolTransfers)
	return cmp.Or(c.validator.PoolStoredEvidence(n.store.GetBlock), c.pool.Reload(c.chain.GetHeadState()))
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

func (c *ChainService) loadSyncSettings() error {
	n := c.node
	hasSynced, syncedErr := loadSetting[bool](n, settingSynced)
	established, pinErr := loadSetting[options.Pin](n, settingPin)
	if err := cmp.Or(syncedErr, pinErr, n.store.SetRetainEpochs(n.Options.RetainEpochs)); err != nil {
		return err
	}
	c.assumesSynced = n.Options.AssumeSynced
	n.monitor.SlotDuration = n.Network.GetDuration(1)
	c.isPinned = n.pin == nil || *n.pin == established && established.Root != (types.Root{})
	c.publishSnapshot()
	n.hasSyncedMarker.Store(hasSynced)
	if nowMs := n.GetTimeMs(); n.Network.GetSlotAt(nowMs) < 0 {
		n.earlyStart.Store(&clockReading{time.Now(), nowMs})
	}
	if n.Options.AssumeSynced {
		return c.writeSyncedMarker()
	}
	return nil
}

func joinAddress(host string, port uint16) string {
	return net.JoinHostPort(host, strconv.Itoa(int(port)))
}

func (n *Node) openPorts(bootNodes []wire.PeerEntry) error {
	saved, err := loadSetting[addressbook.Saved](n, store.SettingAddressBook)
	if err != nil {
		return err
	}
	member := n.GetHello().GetMember()
	n.book, n.Votes = addressbook.New(n.Key, member, saved), newVoteService(n)
	n.Ports, err = n.OpenPorts(n, bootNodes)
	if err != nil {
		return err
	}
	n.Syncer = syncer.New(n.Chain, n.Host, syncer.SystemClock{}, n.store, n.verifier, n.Logger)
	return nil
}

func (n *Node) saveAddressBook() error {
	return n.store.PutSetting(store.SettingAddressBook, new(n.book.ExportEntries()))
}
