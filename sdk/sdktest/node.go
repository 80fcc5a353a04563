package sdktest

import (
	"maps"
	"net/http"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Behavior is a node's failures. The zero value is a healthy node.
type Behavior struct {
	// IsDown fails every request. The node keeps its transfers but does not forward them.
	IsDown bool
	// IsPaused makes every request hang until it times out, and stops events.
	IsPaused bool
	// IsSyncing answers only for finalized data.
	IsSyncing bool
	// IsRateLimited answers every submission with 429.
	IsRateLimited bool
	// LosesResponses processes a submission and then fails the request.
	LosesResponses bool
	// WithholdsTransfers acknowledges transfers but never forwards them.
	WithholdsTransfers bool
	// LosesRaces has a sender's transfers included only if no other node holds any of that sender.
	LosesRaces bool
	// PoolSize, unless zero, limits each sender's queue (SUBMIT-9).
	PoolSize int
	// EarliestSlot is where its history starts.
	EarliestSlot uint64
	// GapFromSlot keeps the blocks before it in spite of EarliestSlot, as a node does that was restored from a backup.
	GapFromSlot uint64
	// IsBackfilling reports that it will fetch the blocks before EarliestSlot. Otherwise it has pruned them.
	IsBackfilling bool
	// IsPartitioned reports that it reaches only a quarter of the stake. See also Network.GetSlotAt.
	IsPartitioned bool
	// IsFrozen keeps serving the chain as it was when this was set, as a node does that has lost its peers.
	IsFrozen bool
	// AlterResponse may replace the body of a successful response.
	AlterResponse func(path string, body []byte) []byte
}

func (b *Behavior) lacksSlot(slot uint64) bool { return b.GapFromSlot <= slot && slot < b.EarliestSlot }

// Node is one node. It is an http.Handler; Network.NewPool reaches it without sockets.
type Node struct {
	network     *Network
	index       int
	router      *http.ServeMux
	behavior    Behavior
	held        map[uint64][]heldTransfer // By sender, in order of arrival.
	subscribers map[chan []byte]bool
	frozen      *Node // It serves the requests while Behavior.IsFrozen is set.
}

type heldTransfer struct {
	types.SignedTransfer
	id  types.TransferID
	key types.EdKey // The one under which it was verified.
}

// hasID compares the nonce first, because every submission visits its sender's whole queue.
func (h *heldTransfer) hasID(id *types.TransferID) bool {
	return h.Transfer.Nonce == id.Nonce() && h.id == *id
}

func newNode(network *Network, index int) *Node {
	node := &Node{network: network, index: index, held: map[uint64][]heldTransfer{}, subscribers: map[chan []byte]bool{}}
	node.router = node.newRouter()
	return node
}

// SetBehavior replaces the node's failures.
func (n *Node) SetBehavior(behavior Behavior) {
	defer n.network.lock()()
	if behavior.IsFrozen != n.behavior.IsFrozen {
		n.frozen = nil
		if behavior.IsFrozen {
			network := *n.network
			network.chain = slices.Clone(network.chain)
			n.frozen = newNode(&network, n.index)
		}
	}
	n.behavior = behavior
	if n.frozen != nil {
		n.frozen.behavior = behavior
	}
	if behavior.IsDown {
		for subscriber := range n.subscribers {
			close(subscriber)
		}
		clear(n.subscribers)
	}
}

func (n *Node) getBehavior() Behavior {
	defer n.network.lock()()
	return n.behavior
}

// Wipe loses the transfers that the node has acknowledged.
func (n *Node) Wipe() {
	defer n.network.lock()()
	clear(n.held)
}

func (n *Node) dropFinalizedTransfers() {
	accounts := n.network.chain[n.network.finalizedIndex].State.Accounts
	for sender := range maps.Keys(n.held) {
		n.held[sender] = slices.DeleteFunc(n.held[sender], func(h heldTransfer) bool { return h.id.Nonce() < accounts[sender].Nonce })
	}
}

// walkQueue passes the held transfers that continue the head state to visit, and returns the account as it is after them.
func (n *Node) walkQueue(sender uint64, visit func(*heldTransfer)) types.Account {
	end, held := n.network.getHead().State.Accounts[sender], n.held[sender]
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for index := range held {
			if h := &held[index]; h.Transfer.Nonce == end.Nonce && h.Transfer.PreviousHash == end.PreviousHash && h.key == end.PublicKey {
				end.Nonce, end.PreviousHash, hasAdvanced = end.Nonce+1, h.id.NextPreviousHash(), true
				visit(h)
			}
		}
	}
	return end
}

func (n *Node) getQueue(sender uint64) (transfers []types.SignedTransfer) {
	n.walkQueue(sender, func(h *heldTransfer) { transfers = append(transfers, h.SignedTransfer) })
	return transfers
}

func refuseTransfer(id types.TransferID, code sdk.Code) sdk.TransferStatus {
	isRetryable := slices.Contains([]sdk.Code{sdk.ErrPoolFull, sdk.ErrNonceGap, sdk.ErrHistoryUnavailable, sdk.ErrSyncing}, code)
	return sdk.TransferStatus{ID: id, Code: code, Message: string(code), Retryable: isRetryable}
}

// findHeld returns the index of id among its sender's held transfers, or -1.
func (n *Node) findHeld(id types.TransferID) int {
	held := n.held[id.Sender()]
	for index := len(held) - 1; index >= 0; index-- {
		if held[index].hasID(&id) {
			return index
		}
	}
	return -1
}

// getStatus follows STATUS-1, except that it marks no held transfer as superseded.
func (n *Node) getStatus(id types.TransferID) sdk.TransferStatus {
	if blockIndex, transferIndex, exists := n.network.findTransfer(id.Sender(), id.Nonce()); exists {
		status := n.network.describeTransfer(blockIndex, transferIndex).TransferStatus
		switch {
		case status.Finalized && n.behavior.lacksSlot(status.BlockSlot):
			return refuseTransfer(id, sdk.ErrHistoryUnavailable)
		case status.Finalized && status.ID != id:
			return sdk.TransferStatus{ID: id, Status: sdk.StatusRejected, Reason: sdk.ReasonSuperseded, Finalized: true}
		case status.ID == id && (status.Finalized || !n.behavior.IsSyncing):
			return status
		}
	}
	if n.behavior.IsSyncing {
		return refuseTransfer(id, sdk.ErrSyncing)
	}
	if index := n.findHeld(id); index >= 0 {
		status := sdk.TransferStatus{ID: id, Status: sdk.StatusPending}
		if n.held[id.Sender()][index].key != n.network.getHead().State.Accounts[id.Sender()].PublicKey {
			status.Code = sdk.ErrStaleKey
		}
		return status
	}
	return refuseTransfer(id, sdk.ErrTransferNotFound)
}

func (n *Node) submitTransfer(signed types.SignedTransfer) sdk.TransferStatus {
	transfer, id, accounts := signed.Transfer, signed.Transfer.ID(), n.network.getHead().State.Accounts
	if !n.network.isVersion3Finalized() { // Until then both words are read whole (SIGN-WORDS-1).
		transfer.Sender, transfer.Recipient = transfer.GetAccounts(types.Position{})
		transfer.Writer, transfer.CheckedHeight = 0, 0
	}
	if transfer.Sender >= uint64(len(accounts)) {
		return refuseTransfer(id, sdk.ErrUnknownSender)
	}
	status := n.getStatus(id)
	if status.Reason == sdk.ReasonSuperseded {
		return refuseTransfer(id, sdk.ErrNonceReused)
	}
	if status.Finalized || status.Code == sdk.ErrHistoryUnavailable {
		return status
	}
	queueLength, isKnown := 0, status.Status == sdk.StatusIncluded
	end := n.walkQueue(transfer.Sender, func(h *heldTransfer) { queueLength, isKnown = queueLength+1, isKnown || h.hasID(&id) })
	switch {
	case !types.VerifyEd(end.PublicKey, transfer, n.network.GenesisRoot, signed.Signature):
		return refuseTransfer(id, sdk.ErrBadSignature)
	case isKnown:
	case transfer.Nonce < end.Nonce:
		return refuseTransfer(id, sdk.ErrNonceConflict)
	case transfer.Recipient >= uint64(len(accounts)):
		return refuseTransfer(id, sdk.ErrUnknownRecipient)
	case transfer.Nonce > end.Nonce:
		status = refuseTransfer(id, sdk.ErrNonceGap)
		status.ExpectedNonce = end.Nonce
		return status
	case transfer.PreviousHash != end.PreviousHash:
		return refuseTransfer(id, sdk.ErrWrongPreviousHash)
	case n.behavior.PoolSize > 0 && queueLength >= n.behavior.PoolSize:
		return refuseTransfer(id, sdk.ErrPoolFull)
	}
	if index := n.findHeld(id); index >= 0 {
		n.held[transfer.Sender] = slices.Delete(n.held[transfer.Sender], index, index+1)
	}
	n.held[transfer.Sender] = append(n.held[transfer.Sender], heldTransfer{signed, id, end.PublicKey})
	return n.getStatus(id)
}
