package pool

import (
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Prefix is the full parts with which a block on one parent state is going to begin (PART-PREVIEW-2).
type Prefix struct {
	parent *state.State
	parts  []prefixPart
	// continuations holds what follows the parts, for their senders.
	continuations map[uint64]continuation
}

type prefixPart struct {
	transfers []types.SignedTransfer
	hashes    []ssz.Hash
	root      ssz.Hash
}

// NewPrefix returns the empty prefix of a block on parent.
func NewPrefix(parent *state.State) *Prefix {
	return &Prefix{parent: parent, continuations: map[uint64]continuation{}}
}

// CountTransfers returns the prefix's length.
func (p *Prefix) CountTransfers() int { return len(p.parts) * types.PartTransfers }

func (p *Prefix) getNext(sender uint64, account *types.Account) continuation {
	if next, isInPrefix := p.continuations[sender]; isInPrefix {
		return next
	}
	return getAccountContinuation(account)
}

// Append adds full parts that SelectTransfers has returned for this prefix.
func (p *Prefix) Append(parts *types.Block) {
	for index, root := range parts.GetPartRoots() {
		p.appendPart(prefixPart{types.GetPart(parts.Body.Transfers, index), types.GetPart(parts.GetTransferHashes(), index), root})
	}
}

func (p *Prefix) appendPart(part prefixPart) {
	p.parts = append(p.parts, part)
	for index := range part.transfers {
		// A sender's transfers are adjacent, and only the last one matters.
		if transfer := &part.transfers[index].Transfer; index+1 == len(part.transfers) || part.transfers[index+1].Transfer.GetSender() != transfer.GetSender() {
			p.continuations[transfer.GetSender()] = getTransferContinuation(transfer).getNext((*types.Root)(&part.hashes[index]))
		}
	}
}

// Rebase returns the parts before the first that is invalid on parent.
func (p *Prefix) Rebase(parent *state.State) *Prefix {
	if parent == p.parent {
		return p
	}
	rebased := NewPrefix(parent)
	for _, part := range p.parts {
		if !rebased.isContinuedBy(part, p.parent) {
			break
		}
		rebased.appendPart(part)
	}
	return rebased
}

// isContinuedBy reports whether a part whose signatures verify under the keys of verified can follow p.
func (p *Prefix) isContinuedBy(part prefixPart, verified *state.State) bool {
	for index := range part.transfers {
		transfer := &part.transfers[index].Transfer
		if index > 0 && part.transfers[index-1].Transfer.GetSender() == transfer.GetSender() {
			continue
		}
		account := p.parent.GetAccount(transfer.GetSender())
		if account == nil || account.PublicKey != verified.GetAccount(transfer.GetSender()).PublicKey ||
			p.getNext(transfer.GetSender(), account) != getTransferContinuation(transfer) {
			return false
		}
	}
	return true
}

// FillProposal gives a proposal the prefix, followed by a result of SelectTransfers.
func (p *Prefix) FillProposal(proposal *transition.Proposal, transfers []types.SignedTransfer, hashes []ssz.Hash) {
	if len(p.parts) == 0 {
		proposal.Transfers, proposal.TransferHashes = transfers, hashes
		return
	}
	count := p.CountTransfers() + len(transfers)
	proposal.Transfers, proposal.TransferHashes = make([]types.SignedTransfer, 0, count), make([]ssz.Hash, 0, count)
	for _, part := range p.parts {
		proposal.Transfers, proposal.TransferHashes = append(proposal.Transfers, part.transfers...), append(proposal.TransferHashes, part.hashes...)
		proposal.PartRoots = append(proposal.PartRoots, part.root)
	}
	proposal.Transfers, proposal.TransferHashes = append(proposal.Transfers, transfers...), append(proposal.TransferHashes, hashes...)
}
