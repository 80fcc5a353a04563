//go:build powerloss && linux

package promises

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	requestInterval = 50 * time.Millisecond
	batchSize       = 3
	// firstNodeSender is the account that sends through node 0. The gateway's accounts are below it.
	firstNodeSender  = 100
	paymentRecipient = 1
)

// history has what the nodes and the gateway have told their clients.
type history struct {
	mutex sync.Mutex
	// finalizedBlocks has each block that any node has reported as finalized, and finalizedPositions each node's highest.
	finalizedBlocks    map[types.Root]types.Position
	finalizedPositions [nodeCount]types.Position
	// acknowledgedTransfers and acceptedPayments are never sent again. A payment's value is the gateway's answer.
	acknowledgedTransfers []types.TransferID
	acceptedPayments      map[sdk.UETR]gatewayapi.Payment
}

func (h *history) recordFinalizedBlock(nodeIndex int, event sdk.Event) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.finalizedBlocks[event.Block] = event.Position
	h.finalizedPositions[nodeIndex] = types.MaxPosition(h.finalizedPositions[nodeIndex], event.Position)
}

func (h *history) getFinalizedPosition(nodeIndex int) types.Position {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.finalizedPositions[nodeIndex]
}

// startLoad runs the clients until stop is called or the test ends.
func (n *network) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(n.Context())
	var clients sync.WaitGroup
	for index := range nodeCount {
		clients.Go(func() { n.followFinality(ctx, index) })
		clients.Go(func() { n.sendTransfers(ctx, index) })
	}
	for index, wait := range []gatewayapi.Wait{gatewayapi.WaitAcknowledged, gatewayapi.WaitAcknowledged, gatewayapi.WaitFinalized, gatewayapi.WaitFinalized} {
		clients.Go(func() { n.sendPayments(ctx, uint64(index*memberCount), wait) })
	}
	stop = func() {
		cancel()
		clients.Wait()
	}
	n.Cleanup(stop)
	return stop
}

func (n *network) followFinality(ctx context.Context, nodeIndex int) {
	for sdk.Sleep(ctx, requestInterval) == nil {
		stream, err := n.Clients[nodeIndex].SubscribeEvents(ctx, sdk.TopicFinalizedBlock)
		if err != nil {
			continue
		}
		for event, err := stream.Next(); err == nil; event, err = stream.Next() {
			n.history.recordFinalizedBlock(nodeIndex, event)
		}
		stream.Close()
	}
}

// sendTransfers uses one node and one account, and repeats only what the node has not acknowledged.
func (n *network) sendTransfers(ctx context.Context, nodeIndex int) {
	directory := n.Network.GetDirectory()
	next := types.Transfer{Sender: uint64(firstNodeSender + nodeIndex), Recipient: firstNodeSender, Amount: 1, ExpirySlot: math.MaxUint64}
	key := directory.Seed.DeriveAccountKey(next.Sender)
	var batch []types.SignedTransfer
	for sdk.Sleep(ctx, rand.N(2*requestInterval)) == nil {
		for len(batch) < batchSize {
			batch = append(batch, sdk.SignTransfer(key, next, directory.GenesisRoot))
			next.Nonce, next.PreviousHash = next.Nonce+1, next.ID().NextPreviousHash()
		}
		statuses, _ := n.Clients[nodeIndex].SubmitTransfers(ctx, batch) // A failed request acknowledges nothing.
		for _, status := range statuses {
			if status.Status == "" {
				n.Errorf("node=%d refused nonce=%d with error=%s and expected_nonce=%d, although it has acknowledged every earlier transfer",
					nodeIndex, batch[0].Transfer.Nonce, status.Code, status.ExpectedNonce)
				return
			}
			n.history.mutex.Lock()
			n.history.acknowledgedTransfers = append(n.history.acknowledgedTransfers, status.ID)
			n.history.mutex.Unlock()
			batch = batch[1:]
		}
	}
}

// sendPayments repeats each payment until the gateway accepts it.
func (n *network) sendPayments(ctx context.Context, sender uint64, wait gatewayapi.Wait) {
	uetr := sdk.NewUETR()
	for sdk.Sleep(ctx, requestInterval) == nil {
		payment, err := n.gateway.PutPayment(ctx, uetr, gatewayapi.Order{Sender: sender, Recipient: paymentRecipient, Amount: 1}, wait)
		if err == nil {
			n.history.mutex.Lock()
			n.history.acceptedPayments[uetr] = payment
			n.history.mutex.Unlock()
			uetr = sdk.NewUETR()
		}
	}
}
