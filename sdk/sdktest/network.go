// Package sdktest is an in-process network for testing a bank's software. Its blocks,
// signatures and finality proofs are real, from the reference implementation. It has no
// consensus: the test adds blocks, finalizes them and injects failures. Its clock follows its proofs.
//
// Its nodes serve the endpoints that packages sdk and outbox use for payments.
package sdktest

import (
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

	mutex          sync.Mutex // Also guards the nodes.
	builder        *builder.Builder
	chain          []consensus.Snapshot // From the genesis to the head.
	finalizedIndex int
	lastSlot       uint64
	records        []types.FinalizedRecord
	handoffs       []types.FinalizedRecord
	clock          networkClock
}

// NewNetwork returns a network at its genesis, with slots of one second, that finalizes single blocks.
func NewNetwork(seed uint64, nodeCount int) *Network {
	return buildNetwork(seed, nodeCount, newLayout())
}

// NewNetworkWithSlotDuration returns a network of one node whose slots last for slotDuration.
func NewNetworkWithSlotDuration(slotDuration time.Duration) *Network {
	layout := newLayout()
	layout.Config.SlotDurationMs = uint64(slotDuration.Milliseconds())
	return buildNetwork(1, 1, layout)
}

// NewEpochNetwork returns a network of one node, with one checkpoint in each epoch. Only
// a call of Finalize that directly follows a checkpoint's child gives a proof as real nodes do.
func NewEpochNetwork(protocolVersion, slotsPerEpoch uint64) *Network {
	layout := newLayout()
	layout.ProtocolVersion, layout.Config.SlotsPerEpoch, layout.Config.SlotsPerCheckpoint = protocolVersion, slotsPerEpoch, slotsPerEpoch
	return buildNetwork(1, 1, layout)
}

func newLayout() builder.Layout {
	layout := builder.NewSmallLayout()
	layout.MemberCount, layout.Balances = MemberCount, slices.Repeat([]uint64{InitialBalance}, AccountCount)
	layout.Config.SlotsPerCheckpoint, layout.Config.MaxTransfersPerBlock = 1, 10_000
	layout.Config.Currency, layout.Config.CurrencyDecimals = [3]byte([]byte("EUR")), 2
	return layout
}

func buildNetwork(seed uint64, nodeCount int, layout builder.Layout) *Network {
	b := builder.New(seed, layout)
	n := &Network{Chain: b.Chain, Genesis: b.Genesis, builder: b, chain: []consensus.Snapshot{b.Origin}}
	for index := range nodeCount {
		n.Nodes = append(n.Nodes, newNode(n, index))
	}
	return n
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

// AddBlock adds a block with the transfers that the running nodes hold.
func (n *Network) AddBlock() {
	defer n.lock()()
	n.extendChain(n.collectTransfers())
}

// AddEmptyBlock adds a block without transfers.
func (n *Network) AddEmptyBlock() {
	defer n.lock()()
	n.extendChain(nil)
}

// ApplyOperation adds a block without transfers, in which member or the consortium approves payload.
func (n *Network) ApplyOperation(member uint64, payload types.Payload) {
	defer n.lock()()
	n.extendChain(nil, n.builder.BuildOperation(n.getHead().State, member, payload))
}

// RotateAccountKey applies the operation that gives account a new key.
func (n *Network) RotateAccountKey(account uint64) {
	n.mutex.Lock()
	publicKey := n.builder.Keys.NewEdKey()
	n.mutex.Unlock()
	n.ApplyOperation(account%MemberCount, types.RotateAccountKey{Account: account, PublicKey: publicKey})
}

// ReplaceGroup starts a set change that replaces the first active group. It takes effect after a few blocks.
func (n *Network) ReplaceGroup() {
	n.mutex.Lock()
	sets := n.getHead().State.Core.Sets
	change := types.ChangeSet{SetNumber: sets.SetNumber, Removed: []uint64{sets.Active[0].GroupID}, Added: []types.NewGroup{n.builder.Keys.NewGroup(0, 10)}}
	n.mutex.Unlock()
	n.ApplyOperation(0, change)
}

// Reorganize replaces the unfinalized blocks with an empty one.
func (n *Network) Reorganize() {
	defer n.lock()()
	n.chain = n.chain[:n.finalizedIndex+1]
	n.extendChain(nil)
}

// Finalize finalizes the head's parent.
func (n *Network) Finalize() {
	defer n.lock()()
	if len(n.chain)-2 > n.finalizedIndex {
		n.adoptRecord(len(n.chain)-2, n.buildRecord())
	}
}

// FinalizeHead finalizes the head with a block proof.
func (n *Network) FinalizeHead() {
	defer n.lock()()
	if head := n.getHead(); len(n.chain)-1 > n.finalizedIndex {
		n.adoptRecord(len(n.chain)-1, n.builder.BuildBlockRecord(head, builder.GetGroupIDs(head.State.Core.Sets)))
	}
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
	if sets := parent.State.Core.Sets; len(sets.Pending) > 0 && sets.SetNumber == uint64(len(n.handoffs)) {
		if record := n.buildRecord(); proofs.IsHandoff(&record) {
			n.handoffs = append(n.handoffs, record)
		}
	}
	n.lastSlot = max(n.lastSlot, parent.Block.Header.Position.GetSlot()) + 1
	if n.lastSlot-parent.Block.Header.Position.GetSlot() > types.MaxCertificateAge {
		n.chain = append(n.chain, n.builder.Extend(parent, n.lastSlot, body))
		n.extendChain(nil) // Finalize needs a head that certifies its parent.
		return
	}
	n.chain = append(n.chain, n.builder.ExtendCertified(parent, n.lastSlot, body))
	if _, err := transition.ApplyBlock(n.Chain, parent, n.getHead().Block); err != nil {
		panic(fmt.Errorf("sdktest built an invalid block: %w", err))
	}
	for _, node := range n.Nodes {
		node.publishEvent(sdk.TopicHead, n.getHead().Block.Header)
	}
}

// collectTransfers takes each sender's queue from one node. Which node rotates with the slot.
func (n *Network) collectTransfers() (transfers []types.SignedTransfer) {
	isSenderTaken := map[uint64]bool{}
	for offset := range 2 * len(n.Nodes) {
		node, isSecondPass := n.Nodes[(offset+int(n.lastSlot))%len(n.Nodes)], offset >= len(n.Nodes)
		if node.behavior.LosesRaces != isSecondPass || node.behavior.IsDown || node.behavior.WithholdsTransfers {
			continue
		}
		for _, sender := range slices.Sorted(maps.Keys(node.held)) {
			if queue := node.getQueue(sender); !isSenderTaken[sender] && len(queue) > 0 {
				transfers, isSenderTaken[sender] = append(transfers, queue...), true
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
