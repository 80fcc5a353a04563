// Package sdktest is an in-process network for testing a bank's software. Its blocks,
// signatures and finality proofs are real, from the reference implementation. It has no
// consensus: the test adds blocks, finalizes them and injects failures. Its clock follows its proofs.
//
// Its nodes serve the endpoints that packages sdk and outbox use for payments.
package sdktest

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/archive"
)

// The genesis of every Network. Account i belongs to member i mod MemberCount.
const (
	MemberCount    = 4
	AccountCount   = 16
	InitialBalance = 1_000_000
)

// Network is one chain that all its nodes see. It is safe for concurrent use.
type Network struct {
	consensus.Chain
	Genesis *types.Genesis
	Nodes   []*Node
	// Archive is the sdk.Options.Archive of NewPool.
	Archive *archive.Archive

	mutex          *sync.Mutex // Also guards the nodes.
	builder        *builder.Builder
	chain          []consensus.Snapshot // From the genesis to the head.
	finalizedIndex int
	lastSlot       uint64
	records        []types.FinalizedRecord
	handoffs       []types.FinalizedRecord
	clock          networkClock
}

// Options describes a Network. The zero value is one node of the latest protocol version, with slots of one second.
type Options struct {
	Seed            uint64
	NodeCount       int
	ProtocolVersion uint64
	SlotDuration    time.Duration
	// SlotsPerEpoch, unless zero, gives each epoch one checkpoint, and makes Finalize give epoch proofs. Only a call
	// of Finalize that directly follows the certificate of a block in a checkpoint slot then gives a proof as real nodes do.
	SlotsPerEpoch uint64
	// GenesisTime, unless zero, replaces a fixed date. See FollowClock.
	GenesisTime time.Time
}

// New returns a network at its genesis. From version 3 a slot can have 16 segments.
func New(options Options) *Network {
	const segmentCount = 16
	layout := builder.NewSmallLayout()
	layout.ProtocolVersion = cmp.Or(options.ProtocolVersion, types.LatestVersion)
	layout.MemberCount, layout.Balances = MemberCount, slices.Repeat([]uint64{InitialBalance}, AccountCount)
	config := &layout.Config
	config.SlotDurationMs = uint64(cmp.Or(options.SlotDuration, time.Second).Milliseconds())
	config.SlotsPerEpoch, config.SlotsPerCheckpoint = cmp.Or(options.SlotsPerEpoch, config.SlotsPerEpoch), max(options.SlotsPerEpoch, 1)
	config.MaxTransfersPerBlock = 10_000
	config.Currency, config.CurrencyDecimals = [3]byte([]byte("EUR")), 2
	if !options.GenesisTime.IsZero() {
		config.GenesisTime = uint64(options.GenesisTime.Unix())
	}
	layout.SegmentIntervalMs = max(config.SlotDurationMs/segmentCount, 1)
	b := builder.New(options.Seed, layout)
	n := &Network{Chain: b.Chain, Genesis: b.Genesis, mutex: new(sync.Mutex), builder: b, chain: []consensus.Snapshot{b.Origin}}
	for index := range max(options.NodeCount, 1) {
		n.Nodes = append(n.Nodes, newNode(n, index))
	}
	return n
}

// NewNetwork is New with a seed and a count of nodes.
func NewNetwork(seed uint64, nodeCount int) *Network {
	return New(Options{Seed: seed, NodeCount: nodeCount})
}

// NewNetworkWithSlotDuration is New with Options.SlotDuration.
func NewNetworkWithSlotDuration(slotDuration time.Duration) *Network {
	return New(Options{Seed: 1, SlotDuration: slotDuration})
}

// NewEpochNetwork is New with Options.ProtocolVersion and Options.SlotsPerEpoch.
func NewEpochNetwork(protocolVersion, slotsPerEpoch uint64) *Network {
	return New(Options{Seed: 1, ProtocolVersion: protocolVersion, SlotsPerEpoch: slotsPerEpoch})
}

// WriteDirectory writes the network directory to path.
func (n *Network) WriteDirectory(path string) (*sdk.Network, error) {
	return networkdir.Create(path, n.Genesis, nil)
}

func (n *Network) lock() (unlock func()) {
	n.mutex.Lock()
	return n.mutex.Unlock
}

func (n *Network) getHead() consensus.Snapshot { return n.chain[len(n.chain)-1] }

func (n *Network) getFinalized() consensus.Snapshot { return n.chain[n.finalizedIndex] }

// isVersion3Finalized includes a version 3 genesis.
func (n *Network) isVersion3Finalized() bool {
	return n.getFinalized().State.Core.Shape >= types.LedgerShape
}

// GetFinalizedChain returns the finalized blocks with their states, the genesis first.
func (n *Network) GetFinalizedChain() []consensus.Snapshot {
	defer n.lock()()
	return slices.Clone(n.chain[:n.finalizedIndex+1])
}

// GetFinalizedPosition returns the position of the finalized block.
func (n *Network) GetFinalizedPosition() types.Position {
	defer n.lock()()
	return n.getFinalized().Block.Header.Position
}

// GetKey implements sdk.Keys with every key of the network.
func (n *Network) GetKey(_ uint64, publicKey types.EdKey) (crypto.Signer, error) {
	defer n.lock()()
	return n.builder.Keys.GetEdKey(publicKey), nil
}

// GetAccountKey returns the key that an account has in the head state.
func (n *Network) GetAccountKey(account uint64) ed25519.PrivateKey {
	defer n.lock()()
	return n.builder.Keys.GetEdKey(n.getHead().State.Accounts[account].PublicKey)
}

// AddBlock adds a block in the next slot, with the transfers that the running nodes hold.
func (n *Network) AddBlock() {
	defer n.lock()()
	n.extendChain(n.collectTransfers())
}

// AddSegment is AddBlock for a further segment in the head's slot and view. The head must have version 3.
func (n *Network) AddSegment() {
	defer n.lock()()
	n.extendSlot(n.getHead().Block.Header.Position.GetSuccessor())
}

// AddViewChange is AddSegment for the first segment of the slot's next backup proposer.
func (n *Network) AddViewChange() {
	defer n.lock()()
	head := n.getHead().Block.Header.Position
	n.extendSlot(types.NewSegmentPosition(head.GetSlot(), head.GetView()+1, 1))
}

// SkipToSlot leaves the slots before slot empty, so that the next block is in it.
func (n *Network) SkipToSlot(slot uint64) {
	defer n.lock()()
	n.lastSlot = max(n.lastSlot+1, slot) - 1
}

// AddEmptyBlock adds a block without transfers.
func (n *Network) AddEmptyBlock() {
	defer n.lock()()
	n.extendChain(nil)
}

// Reorganize replaces the unfinalized blocks with an empty one.
func (n *Network) Reorganize() {
	defer n.lock()()
	n.chain = n.chain[:n.finalizedIndex+1]
	n.extendChain(nil)
}

// Finalize finalizes the head's parent or, with Options.SlotsPerEpoch, that block's checkpoint.
func (n *Network) Finalize() {
	defer n.lock()()
	parentIndex := len(n.chain) - 2
	if parentIndex <= n.finalizedIndex {
		return
	}
	if parent := n.chain[parentIndex]; parent.Block.Header.Position.IsSegment() && n.Config.SlotsPerCheckpoint == 1 {
		n.finalizeBlock(parentIndex) // An epoch proof would finalize only the last segment before the parent's slot.
		return
	}
	record := n.buildRecord()
	if sourceIndex := n.findBlock(record.SourceHeader.Root().String()); sourceIndex > n.finalizedIndex {
		n.adoptRecord(sourceIndex, record)
	}
}

// FinalizeHead finalizes the head with a block proof.
func (n *Network) FinalizeHead() {
	defer n.lock()()
	if len(n.chain)-1 > n.finalizedIndex {
		n.finalizeBlock(len(n.chain) - 1)
	}
}

func (n *Network) finalizeBlock(index int) {
	n.adoptRecord(index, n.builder.BuildBlockRecord(n.chain[index], builder.GetGroupIDs(n.chain[index].State.Core.Sets)))
}

func (n *Network) adoptRecord(finalizedIndex int, record types.FinalizedRecord) {
	n.finalizedIndex, n.records = finalizedIndex, append(n.records, record)
	header := n.chain[n.finalizedIndex].Block.Header
	n.clock.advanceTo(record.Proof.GetLastClosedSlot(n.Config))
	for _, node := range n.Nodes {
		node.dropFinalizedTransfers()
		node.publishEvent(sdk.TopicFinalizedBlock, header)
	}
}

// Advance is AddBlock followed by Finalize: one slot of a healthy network.
func (n *Network) Advance() {
	n.AddBlock()
	n.Finalize()
}

func (n *Network) buildRecord() types.FinalizedRecord {
	return n.builder.BuildRecord(n.getHead(), builder.GetGroupIDs(n.getHead().State.Core.Sets))
}

func (n *Network) extendChain(transfers []types.SignedTransfer, operations ...types.SignedOperation) {
	parent, body := n.getHead(), types.BlockBody{Transfers: transfers, Operations: operations}
	n.recordHandoff()
	n.lastSlot = max(n.lastSlot, parent.Block.Header.Position.GetSlot()) + 1
	if n.lastSlot-parent.Block.Header.Position.GetSlot() > types.MaxCertificateAge {
		n.chain = append(n.chain, n.builder.Extend(parent, n.lastSlot, body))
		n.extendChain(nil) // Finalize needs a head that certifies its parent.
		return
	}
	n.appendBlock(n.builder.ExtendCertified(parent, n.lastSlot, body))
}

func (n *Network) extendSlot(position types.Position) {
	parent, transfers := n.getHead(), n.collectTransfers()
	n.recordHandoff()
	room := parent.State.Core.GetTransferRoom(n.Config, position.GetSlot())
	n.appendBlock(n.builder.ExtendAt(parent, position, types.BlockBody{Transfers: transfers[:min(uint64(len(transfers)), room)]}))
}

// recordHandoff keeps the record with which the head's set hands over, before a child can promote the pending set.
func (n *Network) recordHandoff() {
	if sets := n.getHead().State.Core.Sets; len(sets.Pending) > 0 && sets.SetNumber == uint64(len(n.handoffs)) {
		if record := n.buildRecord(); proofs.IsHandoff(&record) {
			n.handoffs = append(n.handoffs, record)
		}
	}
}

func (n *Network) appendBlock(snapshot consensus.Snapshot) {
	if _, err := transition.ApplyBlock(n.Chain, n.getHead(), snapshot.Block); err != nil {
		panic(fmt.Errorf("sdktest built an invalid block: %w", err))
	}
	n.chain = append(n.chain, snapshot)
	for _, node := range n.Nodes {
		node.publishEvent(sdk.TopicHead, snapshot.Block.Header)
	}
}

// collectTransfers takes each sender's queue from one node. Which node rotates with the slot.
func (n *Network) collectTransfers() (transfers []types.SignedTransfer) {
	takenBySender := map[uint64][]types.SignedTransfer{}
	for offset := range 2 * len(n.Nodes) {
		node, isSecondPass := n.Nodes[(offset+int(n.lastSlot))%len(n.Nodes)], offset >= len(n.Nodes)
		if node.behavior.LosesRaces != isSecondPass || node.behavior.IsDown || node.behavior.WithholdsTransfers {
			continue
		}
		for _, sender := range slices.Sorted(maps.Keys(node.held)) {
			// A later node's queue counts only if it continues what is taken (FORWARD-5).
			queue, count := node.getQueue(sender), len(takenBySender[sender])
			if len(queue) > count && (count == 0 || queue[count-1].Transfer == takenBySender[sender][count-1].Transfer) {
				transfers, takenBySender[sender] = append(transfers, queue[count:]...), queue
			}
		}
	}
	return transfers[:min(len(transfers), int(n.Config.MaxTransfersPerBlock))]
}

// findTransfer returns the block index and the transfer index of a sender's nonce on the head's chain.
func (n *Network) findTransfer(sender, nonce uint64) (blockIndex, transferIndex int, exists bool) {
	blockIndex = slices.IndexFunc(n.chain, func(s consensus.Snapshot) bool {
		return sender < uint64(len(s.State.Accounts)) && s.State.Accounts[sender].Nonce > nonce
	})
	if blockIndex < 0 {
		return 0, 0, false
	}
	return blockIndex, slices.IndexFunc(n.chain[blockIndex].Block.Body.Transfers, func(t types.SignedTransfer) bool {
		return t.Transfer.Sender == sender && t.Transfer.Nonce == nonce
	}), true
}

func (n *Network) describeTransfer(blockIndex, transferIndex int) sdk.FeedItem {
	block := n.chain[blockIndex].Block
	item := sdk.NewFeedItem(block.Body.Transfers[transferIndex].Transfer, block.Header, uint64(transferIndex), block.Body.Results[transferIndex])
	if blockIndex > n.finalizedIndex {
		item.Status, item.Reason, item.Finalized = sdk.StatusIncluded, "", false
	}
	return item
}
