package differential

import (
	"math"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/sample"
)

// chooseAccount favours the first and the last accounts, so that senders repeat in a large ledger.
func (n *network) chooseAccount(state *types.State) uint64 {
	count := len(state.Accounts)
	index := n.chooseIndex(min(count, 8))
	if index < uint64(count) && n.OneIn(3) {
		return sample.Choose(n.Random, uint64(count-1)-index, uint64(n.IntN(count)))
	}
	return index
}

func (n *network) chooseAccounts(state *types.State) (accounts []uint64) {
	for range sample.Choose(n.Random, 0, 1, 3, 8) {
		accounts = append(accounts, n.chooseAccount(state))
	}
	return accounts
}

// chooseAmount returns an amount around the balance of account, or any other.
func (n *network) chooseAmount(state *types.State, account uint64) uint64 {
	var balance uint64
	if account < uint64(len(state.Accounts)) {
		balance = state.Accounts[account].Balance
	}
	return sample.Choose(n.Random, balance, balance+1, balance/2, balance/3, n.Uint64N(20), n.Uint64N(20), n.NewEdgeUint())
}

func (n *network) chooseExpiry(slot uint64) uint64 {
	if n.OneIn(5) {
		return sample.Choose(n.Random, slot-1, slot, slot, slot+1, slot+2)
	}
	return math.MaxUint64
}

func (n *network) newTransfers(state *types.State, position types.Position) []types.SignedTransfer {
	if len(state.Accounts) == 0 && !n.OneIn(10) {
		return nil
	}
	slot := position.GetSlot()
	count := sample.Choose(n.Random, 1, 2, 4, 1+n.Uint64N(40))
	if n.hasLargeBlocks && n.OneIn(4) {
		count += sample.LargeBatchSize
	}
	fillingCount := n.chooseFillingCount(state)
	count = min(max(count, fillingCount), state.Core.GetTransferRoom(n.Config, slot)+uint64(n.IntN(8)/7))
	isLarge := count >= sample.LargeBatchSize
	n.countIf(isLarge, "large_blocks")
	transfers := make([]types.Transfer, count)
	for index := range transfers {
		sender := n.chooseAccount(state)
		if len(state.Accounts) > 0 && (isLarge || !n.OneIn(8)) {
			sender %= uint64(len(state.Accounts))
		}
		if n.fillsWindow && (fillingCount > 0 || !n.OneIn(4)) {
			sender = 0
		}
		transfer := types.Transfer{Sender: sender, Recipient: n.chooseAccount(state), Amount: n.chooseAmount(state, sender), ExpirySlot: n.chooseExpiry(slot)}
		n.FillBytes(transfer.Reference[:])
		if fillingCount == 0 && n.OneIn(3) {
			transfer.Reference = n.chooseRepeatedReference(state, sender)
		}
		if position.IsSegment() || n.OneIn(200) {
			transfer.Writer, transfer.CheckedHeight = sample.Choose[uint32](n.Random, 0, 1, 1, 2, math.MaxUint32), n.chooseCheckedHeight(state)
		}
		transfers[index] = transfer
	}
	return n.ChainTransfers(state, transfers...)
}

// chooseFillingCount returns the number of transfers that nearly fill account 0's window, or 0 if this block has ordinary ones.
// The first entries are ordinary, so that those which leave the window first have several writers and heights.
func (n *network) chooseFillingCount(state *types.State) uint64 {
	if !n.fillsWindow {
		return 0
	}
	const margin = 16
	count := state.Core.Ledgers[state.Accounts[0].Member].ReferenceCount
	if state.Core.Height < 3 || count+margin > types.ReferenceWindow {
		return 0
	}
	return types.ReferenceWindow - count - n.Uint64N(margin)
}

// chooseRepeatedReference returns zero, one of a few that all branches and members use, or one that is about to leave the sender's window.
func (n *network) chooseRepeatedReference(state *types.State, sender uint64) [16]byte {
	if state.Core.Shape < types.LedgerShape || sender >= uint64(len(state.Accounts)) || n.OneIn(2) {
		return [16]byte{15: byte(n.IntN(12))}
	}
	member := state.Accounts[sender].Member
	index := state.Core.Ledgers[member].ReferenceCount + n.Uint64N(12) - 4
	return state.GetWindow(member)[index%types.ReferenceWindow].GetReference()
}

// chooseCheckedHeight favours the first heights, since those are the ones that a window evicts.
func (n *network) chooseCheckedHeight(state *types.State) uint32 {
	return sample.Choose(n.Random, n.Uint32N(5), n.Uint32N(5), uint32(state.Core.Height), math.MaxUint32)
}
