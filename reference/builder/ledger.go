package builder

import (
	"encoding/binary"
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// NewTransfer returns a transfer that never expires. ChainTransfers completes it.
func NewTransfer(sender, recipient, amount uint64) types.Transfer {
	return types.Transfer{Sender: sender, Recipient: recipient, Amount: amount, ExpirySlot: math.MaxUint64, Reference: getDefaultReference(sender, recipient)}
}

func getDefaultReference(sender, recipient uint64) [16]byte {
	return [16]byte{byte(sender), byte(recipient), 15: 1}
}

func getAccount(state *types.State, index uint64) types.Account {
	if index < uint64(len(state.Accounts)) {
		return state.Accounts[index]
	}
	return types.Account{}
}

// SignTransfer signs transfer, unchanged, with the key that state has for its sender.
func (b *Builder) SignTransfer(state *types.State, transfer types.Transfer) types.SignedTransfer {
	return types.SignedTransfer{Transfer: transfer, Signature: b.signEd(getAccount(state, transfer.Sender).PublicKey, transfer)}
}

// ChainTransfers sets the nonce and previous hash of each transfer so that, in order, they continue state, and signs them.
// Once version 3 is scheduled, it makes a reference that NewTransfer chose unique, so that the ledger does not ignore the transfer.
func (b *Builder) ChainTransfers(state *types.State, transfers ...types.Transfer) (signed []types.SignedTransfer) {
	senders := map[uint64]types.Account{}
	for _, transfer := range transfers {
		sender, ok := senders[transfer.Sender]
		if !ok {
			sender = getAccount(state, transfer.Sender)
		}
		transfer.Nonce, transfer.PreviousHash = sender.Nonce, sender.PreviousHash
		if state.Core.UpgradeVersion >= types.Version3 && transfer.Reference == getDefaultReference(transfer.Sender, transfer.Recipient) {
			binary.LittleEndian.PutUint32(transfer.Reference[2:], uint32(transfer.Sender))
			binary.LittleEndian.PutUint64(transfer.Reference[6:], transfer.Nonce)
		}
		senders[transfer.Sender] = types.Account{Nonce: sender.Nonce + 1, PreviousHash: transfer.ID().NextPreviousHash()}
		signed = append(signed, b.SignTransfer(state, transfer))
	}
	return signed
}

// NewOperation returns the next operation of an authority in state, which never expires. member is ignored for a consortium kind.
func NewOperation(state *types.State, member uint64, payload types.Payload) types.Operation {
	var nonce uint64
	if types.IsConsortiumKind(payload.Kind()) {
		member, nonce = 0, state.Core.GovernanceNonce
	} else if member < uint64(len(state.Core.Members)) {
		nonce = state.Core.Members[member].Nonce
	}
	return must(types.NewOperation(payload, member, nonce, math.MaxUint64))
}

// ApproveAs signs operation as each of members, in the given order.
func (b *Builder) ApproveAs(state *types.State, operation types.Operation, members ...uint64) types.SignedOperation {
	signed := types.SignedOperation{Operation: operation}
	for _, member := range members {
		signed.Approvals = append(signed.Approvals, types.Approval{Member: member, Signature: b.SignAsMember(state, member, operation)})
	}
	return signed
}

// Approve signs operation as its member or, for a consortium kind, as the first active members that suffice in every version that state has scheduled.
func (b *Builder) Approve(state *types.State, operation types.Operation) types.SignedOperation {
	if !types.IsConsortiumKind(operation.Kind) {
		return b.ApproveAs(state, operation, operation.Member)
	}
	var members []uint64
	for index, member := range state.Core.Members {
		if member.IsActive {
			members = append(members, uint64(index))
		}
	}
	count := (2*len(members) + 2) / 3
	for state.Core.Shape >= types.ExtendedShape && count < len(members) && !holdQuorumStake(state.Core.Sets, members[:count]) {
		count++
	}
	return b.ApproveAs(state, operation, members[:count]...)
}

func holdQuorumStake(sets types.Sets, members []uint64) bool {
	groups := consensus.Signers{}
	for _, entry := range consensus.GetCommittee(sets) {
		groups[entry.GroupID] = slices.Contains(members, entry.Member)
	}
	return groups.AreQuorum(sets)
}

// BuildOperation is NewOperation followed by Approve.
func (b *Builder) BuildOperation(state *types.State, member uint64, payload types.Payload) types.SignedOperation {
	return b.Approve(state, NewOperation(state, member, payload))
}
