package pool

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// contestedHead is a view change that is the head and has no certificate (SEGMENT-FORWARD-1).
type contestedHead struct {
	root types.Root
	// parent is the state before it.
	parent *state.State
	// held lists its transfers that this node holds. They have left the queues, and were last forwarded for forwardedSlot.
	held          []types.SignedTransfer
	forwardedSlot uint64
}

// getIncludedState returns the state whose nonces end the life of a candidate.
func (p *Pool) getIncludedState() *state.State {
	if p.contested != nil {
		return p.contested.parent
	}
	return p.view.HeadState
}

// followContestedHead reports whether it has changed the result of getIncludedState. A faulty backup
// could otherwise take transfers away from the proposer, with a segment for which nobody votes.
func (p *Pool) followContestedHead(view *chain.View) (isChanged bool) {
	isContested := view.IsHeadContested() && !p.isHeadFrozen
	if isContested && p.contested != nil && p.contested.root == view.Head.Root {
		return false
	}
	isChanged, p.contested = p.contested != nil, nil
	if !isContested {
		return isChanged
	}
	parent := p.chain.States.FindParentState(view.Head)
	if parent == nil {
		return isChanged
	}
	p.contested = &contestedHead{root: view.Head.Root, parent: parent}
	if block, err := p.chain.Store.ReadBlock(view.Head); err == nil { // The store reports a damaged block.
		p.keepHeldTransfers(block)
	}
	return true
}

// keepHeldTransfers keeps the contested head's held transfers for forwarding, and as candidates for this node's builder.
func (p *Pool) keepHeldTransfers(block *types.Block) {
	l := p.newLookup()
	defer l.close()
	bySender := map[uint64][]candidate{}
	for index, hash := range block.GetTransferHashes() {
		included := entry{block.Body.Transfers[index], hash}
		sender := included.Transfer.GetSender()
		if held := l.findHeld(included.getID()); held != nil && !p.isStale(held, p.contested.parent.Accounts.GetKey(int(sender))) {
			p.contested.held = append(p.contested.held, included.SignedTransfer)
			bySender[sender] = append(bySender[sender], candidate{included, p.chain.GetCurrentSlot() + 1})
		}
	}
	for sender, added := range bySender {
		p.candidates.addCandidates(added, p.contested.parent.GetAccount(sender))
	}
}

// appendContested appends the contested head's held transfers that sent lacks, once in each slot.
func (p *Pool) appendContested(sent []types.SignedTransfer, slot uint64) []types.SignedTransfer {
	if p.contested == nil || p.contested.forwardedSlot == slot {
		return sent
	}
	p.contested.forwardedSlot = slot
	isSent := make(map[types.EdSignature]bool, len(sent))
	for index := range sent {
		isSent[sent[index].Signature] = true
	}
	for _, transfer := range p.contested.held {
		if !isSent[transfer.Signature] {
			sent = append(sent, transfer)
		}
	}
	return sent
}

// DropIncluded returns transfers without those whose nonce the head has passed. It does not modify transfers.
func (p *Pool) DropIncluded(transfers []types.SignedTransfer) []types.SignedTransfer {
	var included *state.State
	p.runLocked(func(*chain.View) { included = p.getIncludedState() })
	return slices.DeleteFunc(slices.Clone(transfers), func(signed types.SignedTransfer) bool {
		account := included.GetAccount(signed.Transfer.GetSender())
		return account != nil && signed.Transfer.Nonce < account.Nonce
	})
}
