package conformance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc64"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/sdk"
)

// A test network has 4 members and 6 groups of equal stake, of which 4 are a quorum. Group g is member
// g mod 3's and account a is member a mod 4's. The node is member 0's, so groups 0 and 3 are its own.
const (
	slotDuration         = time.Second
	slotsPerEpoch        = 8
	initialBalance       = 1_000_000
	maxTransfersPerBlock = 64
	// signingAccountCount is the number of accounts that have a key of their own.
	signingAccountCount = 16
	unstakedMember      = 3
)

// networkOptions describes a test network. Its zero value is a development network of the latest
// version with 16 accounts and a checkpoint in every slot.
type networkOptions struct {
	// clockSlot is the current slot. The slots before it can be filled with blocks without waiting.
	clockSlot          int64
	accountCount       int
	slotsPerCheckpoint uint64
	// slotDuration (whole seconds) and maxTransfersPerBlock default to the constants of these names.
	slotDuration         time.Duration
	maxTransfersPerBlock uint64
	protocolVersion      uint64
	segmentIntervalMs    uint64
	isProduction         bool
	// extraGroupCount adds groups of the same stake, and extraMemberCount members without stake.
	extraGroupCount, extraMemberCount int
}

// createNetwork writes the network directory of a chain that has no block yet.
func (h *harness) createNetwork(options networkOptions) {
	layout := builder.NewSmallLayout()
	layout.Balances = slices.Repeat([]uint64{initialBalance}, signingAccountCount)
	layout.ProtocolVersion = cmp.Or(options.protocolVersion, types.LatestVersion)
	layout.SegmentIntervalMs = options.segmentIntervalMs
	layout.Stakes = append(layout.Stakes, slices.Repeat(layout.Stakes[:1], options.extraGroupCount)...)
	duration := cmp.Or(options.slotDuration, slotDuration)
	layout.Config = types.Config{
		GenesisTime: uint64(time.Now().Unix() - options.clockSlot*int64(duration.Seconds())), SlotDurationMs: uint64(duration.Milliseconds()),
		SlotsPerEpoch: slotsPerEpoch, SlotsPerCheckpoint: max(options.slotsPerCheckpoint, 1),
		MaxTransfersPerBlock: cmp.Or(options.maxTransfersPerBlock, maxTransfersPerBlock),
		VoteSubnetCount:      2, Currency: [3]byte{'E', 'U', 'R'}, CurrencyDecimals: 2, IsDevelopment: !options.isProduction,
	}
	keys := builder.NewKeyring(crc64.Checksum([]byte(h.name), crc64.MakeTable(crc64.ISO)))
	genesis := keys.NewGenesis(layout)
	for index := signingAccountCount; index < options.accountCount; index++ {
		genesis.Accounts = append(genesis.Accounts, types.GenesisAccount{PublicKey: genesis.Accounts[0].PublicKey, Balance: uint64(index)})
	}
	for range options.extraMemberCount {
		genesis.Members = append(genesis.Members, types.GenesisMember{PublicKey: keys.NewEdKey()})
	}
	h.Builder = builder.NewForGenesis(keys, genesis)
	h.chain = testpeer.NewChain(h.Builder)
	requireValue(networkdir.Create(h.getNetworkDirectory(), h.Genesis, nil))(h)
}

// buildForeignChain returns the builder of a chain whose genesis differs only in one balance.
func (h *harness) buildForeignChain() *builder.Builder {
	genesis := ssz.Clone(h.Genesis)
	genesis.Accounts[0].Balance++
	return builder.NewForGenesis(h.Keys, genesis)
}

func (h *harness) getNetworkDirectory() string { return filepath.Join(h.directory, "network") }

// startReadyNode starts a node on a chain with three blocks, and waits until it is ready.
// The head is spareSlots behind the clock, so the case can add that many blocks without waiting.
func (h *harness) startReadyNode(spareSlots int64, flags ...string) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3 + spareSlots}, flags...)
}

// startReadyNodeOn is startReadyNode on any network whose clockSlot is at least 3.
func (h *harness) startReadyNodeOn(options networkOptions, flags ...string) {
	h.createNetwork(options)
	h.extendBy(3)
	h.joinNetwork(append(flags, "--assume-synced")...)
	h.waitUntilSynced()
}

// joinNetwork starts a node whose boot node is a correct server.
func (h *harness) joinNetwork(flags ...string) { h.joinThrough(nil, flags...) }

// joinThrough starts a node whose boot node's responses pass through intercept.
func (h *harness) joinThrough(intercept testpeer.Interceptor, flags ...string) {
	options := h.newPeerOptions()
	options.Intercept = intercept
	h.peer = h.startServer(options)
	h.node = h.newNode(h.peer)
	h.node.startProcess(flags...)
}

func (h *harness) getClockSlot() uint64 {
	if h.Builder == nil {
		return 0
	}
	return uint64(max(0, h.Config.SlotAt(time.Now().UnixMilli())))
}

func (h *harness) getHeadSlot() uint64 { return h.chain.GetHead().Block.Header.Position.GetSlot() }

func (h *harness) getSegmentLimit() int { return int(h.getState().Core.GetSegmentLimit(h.Config)) }

func (h *harness) getState() *types.State { return h.chain.GetHead().State }

func (h *harness) waitForSlot(slot uint64) {
	h.requireNoError(sdk.Sleep(h.ctx, time.Until(time.UnixMilli(h.Config.SlotStartMs(slot)))), "wait for a slot")
}

// waitForNewSlot returns the first slot that is above the head's and not in the past, once it has started.
func (h *harness) waitForNewSlot() uint64 {
	slot := max(h.getClockSlot(), h.getHeadSlot()+1)
	h.waitForSlot(slot)
	return slot
}

// setChain makes the servers announce chain, once the slot of its head has started.
func (h *harness) setChain(chain *testpeer.Chain) consensus.Snapshot {
	h.waitForSlot(chain.GetHead().Block.Header.Position.GetSlot())
	h.chain = chain
	for _, server := range h.servers {
		server.SetChain(chain)
	}
	return chain.GetHead()
}

// extendAt adds an empty block that certifies its parent, and so finalizes the block before that.
func (h *harness) extendAt(slot uint64) consensus.Snapshot {
	return h.setChain(h.chain.ExtendCertified(slot, types.BlockBody{}))
}

// extendWith adds a block with body in the slot after the head's.
func (h *harness) extendWith(body types.BlockBody) consensus.Snapshot {
	return h.setChain(h.chain.ExtendCertified(h.getHeadSlot()+1, body))
}

// extendBy adds count empty blocks in the slots after the head's, and announces only the last.
func (h *harness) extendBy(count int) {
	h.setChain(buildBlocks(h.chain, count, (*testpeer.Chain).ExtendCertified))
}

// buildBlocks returns chain followed by count empty blocks in consecutive slots.
func buildBlocks(chain *testpeer.Chain, count int, extend func(*testpeer.Chain, uint64, types.BlockBody) *testpeer.Chain) *testpeer.Chain {
	for range count {
		chain = extend(chain, chain.GetHead().Block.Header.Position.GetSlot()+1, types.BlockBody{})
	}
	return chain
}

// finalizeHead finalizes the current head, and waits for the node.
func (h *harness) finalizeHead() {
	h.extendUntilFinalized()
	h.waitUntilSynced()
}

// extendUntilFinalized adds the blocks that finalize the current head. An epoch proof of version 3 finalizes
// only what precedes its source's slot, and so takes one block more.
func (h *harness) extendUntilFinalized() {
	if h.chain.GetHead().Block.Header.Position.IsSegment() {
		h.extendBy(3)
	} else {
		h.extendBy(2)
	}
}

// waitUntilSynced waits until the node is ready and has the chain's current head and finalized block, or later ones.
func (h *harness) waitUntilSynced() {
	target := h.chain
	isSyncingJustified := sync.OnceValue(h.isSyncingJustified) // The wait itself must not justify it.
	h.waitUntilNoError("the node follows the chain", func() error {
		status, err := h.node.GetSyncStatus(h.ctx)
		if err == nil && status.State == sdk.NodeSyncing && isSyncingJustified() {
			h.ensureVoucher()
		}
		if err != nil || status.State != sdk.NodeReady {
			return errors.Join(err, fmt.Errorf("status=%+v, expected ready", status))
		}
		h.node.wasReady = true
		return errors.Join(h.checkHasReached(sdk.Head, target.GetHead()), h.checkHasReached(sdk.Finalized, target.GetFinalized()))
	})
	h.node.syncedTime = time.Now()
}

// isSyncingJustified reports whether, since the node was last synced, it has restarted or a timeout of
// SYNC-RETURN-1 can have expired, as on a busy machine. Those take 4 slots, from up to a slot earlier.
func (h *harness) isSyncingJustified() bool {
	return h.node.syncedTime.IsZero() || time.Since(h.node.syncedTime) > 3*time.Duration(h.Config.SlotDurationMs)*time.Millisecond
}

// ensureVoucher lets a node that was ready before return although its head is old: its own member
// has only a third of the stake. The voucher has no blocks, and waits until the node has reached a server.
func (h *harness) ensureVoucher() {
	if h.node.wasReady && !h.node.hasVoucher && !h.controlsVouchers && !h.isPlaying && slices.ContainsFunc(h.servers, (*testpeer.Peer).IsConnected) {
		h.node.hasVoucher = true
		h.connectVoucher()
	}
}

// vouchForPlayingChain lets a node that has caught up with a playing chain become ready. That chain has
// only epoch proofs, which are too old to need no vouchers (SYNC-READY-2). These have no history to serve.
func (h *harness) vouchForPlayingChain() {
	if h.node == nil || h.node.command == nil || h.node.hasExited() || h.node.hasVoucher || h.controlsVouchers {
		return
	}
	ctx, cancel := context.WithTimeout(h.ctx, slotDuration) // The node may be paused.
	defer cancel()
	status, err := h.node.GetSyncStatus(ctx)
	if err != nil || status.State != sdk.NodeSyncing || status.FinalizedSlot == 0 || status.HeadSlot+1 < h.getHeadSlot() {
		return
	}
	h.node.hasVoucher = true
	for _, member := range []uint64{1, 2} {
		options := h.newMemberOptions(member)
		options.EditStatus = func(status *types.Status) { status.EarliestSlot = math.MaxUint32 }
		h.connectExistingPeer(h.startPeer(h.newEmptyChain(), options))
	}
}

func (h *harness) checkHasReached(id sdk.ID, target consensus.Snapshot) error {
	header, err := h.node.GetHeader(h.ctx, id)
	if err == nil && h.chain.FindBlock(header.Root) < h.chain.FindBlock(target.Block.Root()) {
		return fmt.Errorf("%s has slot=%d root=%s, expected slot=%d root=%s",
			id, header.Header.Position.GetSlot(), header.Root, target.Block.Header.Position.GetSlot(), target.Block.Root())
	}
	return err
}

func (h *harness) newKey() ed25519.PrivateKey { return h.Keys.GetEdKey(h.Keys.NewEdKey()) }

// newCredential returns an unsigned credential of member 0 for key. Its serial is derived from the key.
func newCredential(role uint8, key ed25519.PrivateKey) types.Credential {
	subject := ed25519.GetPublicKey(key)
	return types.Credential{Role: role, Subject: subject, Serial: crc64.Checksum(subject[:], crc64.MakeTable(crc64.ISO)), ExpiryTime: math.MaxUint32}
}

func (h *harness) newHello(credential types.Credential) *types.Hello {
	return &types.Hello{GenesisRoot: h.GenesisRoot, Config: h.Config, Credential: h.SignCredential(h.Origin.State, credential),
		Client: []byte("testpeer/1"), HighestVersion: types.LatestVersion}
}

// newPeerOptions returns the options of a correct peer with a new key.
func (h *harness) newPeerOptions(topics ...string) testpeer.Options {
	return h.newMemberOptions(0, topics...)
}

// newMemberOptions is newPeerOptions for any member.
func (h *harness) newMemberOptions(member uint64, topics ...string) testpeer.Options {
	key := h.newKey()
	return testpeer.Options{Key: key, Hello: h.newMemberHello(member, types.RoleNode, key), Topics: topics}
}

func (h *harness) newMemberHello(member uint64, role uint8, key ed25519.PrivateKey) *types.Hello {
	credential := newCredential(role, key)
	credential.Member = member
	return h.newHello(credential)
}

// startPeer starts a peer that keeps announcing chain.
func (h *harness) startPeer(chain *testpeer.Chain, options testpeer.Options) *testpeer.Peer {
	peer := requireValue(testpeer.Start(h.ctx, chain, options))(h)
	h.cleanups = append(h.cleanups, func() {
		for _, violation := range peer.Observe().Violations {
			h.addFailure("%v", violation)
		}
	})
	return peer
}

// startServer starts a peer that follows h.chain.
func (h *harness) startServer(options testpeer.Options) *testpeer.Peer {
	peer := h.startPeer(h.chain, options)
	h.servers = append(h.servers, peer)
	return peer
}

// connectExistingPeer dials the node, and waits until it has authenticated peer and put it in its topics' meshes.
func (h *harness) connectExistingPeer(peer *testpeer.Peer, topics ...string) *testpeer.Peer {
	h.requireNoError(peer.Connect(h.node.peerAddress), "NET-TRANSPORT-1: dial the peer port")
	h.waitUntil("NET-STATUS-1: the node sends a status to a peer with a valid credential", func() bool {
		return len(peer.Observe().Statuses) > 0 && peer.WriteGossip(nil) == nil
	})
	for _, topic := range topics {
		h.waitUntil("GOSSIP-2: the node grafts a subscriber of "+topic, func() bool { return peer.Observe().Mesh[topic] })
	}
	return peer
}

// connectPeer connects a new correct peer that announces only the genesis block.
func (h *harness) connectPeer(topics ...string) *testpeer.Peer {
	return h.connectMember(0, topics...)
}

// connectMember is connectPeer for any member.
func (h *harness) connectMember(member uint64, topics ...string) *testpeer.Peer {
	return h.connectExistingPeer(h.startPeer(h.newEmptyChain(), h.newMemberOptions(member, topics...)), topics...)
}

func (h *harness) newEmptyChain() *testpeer.Chain { return testpeer.NewChain(h.Builder) }
