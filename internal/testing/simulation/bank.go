package simulation

import (
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

const newTransferPercent = 30

// bank sends the transfers of the account that has its node's index. It never repeats an acknowledged
// transfer unless the node's disk was replaced, so each one is final only if the node kept it (HOLD-2).
type bank struct {
	node              *nodeMachine
	transfers         []types.SignedTransfer
	acknowledgedCount int
}

func (b *bank) getFinalizedNonce() int {
	return int(b.node.world.history.finalized.State.Accounts[b.node.index].Nonce)
}

func (b *bank) submitTransfers() {
	w, n := b.node.world, b.node.current
	// No signer prefers the last node, so its transfers are included only if the client forwards them.
	if n == nil || n.isPaused || n.index >= groupCount && !w.network.hasForwardedTransfers {
		return
	}
	if w.nowMs < w.plan.endMs && b.acknowledgedCount == len(b.transfers) && w.drawPercent(newTransferPercent) {
		b.signTransfer()
	}
	b.acknowledgedCount = max(b.acknowledgedCount, b.getFinalizedNonce())
	for nonce := b.acknowledgedCount; nonce < len(b.transfers) && nonce == b.acknowledgedCount; nonce++ {
		recordAcknowledgement := func() {
			w.writeTrace("%s acknowledges nonce=%d", n.name, nonce)
			b.acknowledgedCount = max(b.acknowledgedCount, nonce+1)
		}
		n.callAdapter(func() {
			n.adapter.SubmitTransfer(ssz.MarshalUnchecked(&b.transfers[nonce]), func() { n.host.queueOutput(recordAcknowledgement) })
		})
		if b.acknowledgedCount > nonce {
			n.checkService("acknowledged a transfer")
		}
	}
}

func (b *bank) submitNewTransfer() {
	b.signTransfer()
	b.submitTransfers()
}

func (b *bank) signTransfer() {
	w, origin := b.node.world, b.node.world.chain.Origin.State
	transfer := builder.NewTransfer(uint64(b.node.index), w.random.Uint64N(uint64(len(origin.Accounts))), w.random.Uint64N(400))
	if count := len(b.transfers); count > 0 {
		transfer.Nonce, transfer.PreviousHash = uint64(count), b.transfers[count-1].Transfer.ID().NextPreviousHash()
	}
	b.transfers = append(b.transfers, w.chain.SignTransfer(origin, transfer))
}
