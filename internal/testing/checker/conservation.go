package checker

import (
	"math/bits"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// ledger recomputes the balances from the genesis, the transfers' results and the operations,
// without the reference's transition.
type ledger struct {
	audit      *audit
	balances   []uint64
	supply     uint64
	isCompared bool
}

func newLedger(a *audit, genesis *types.State) *ledger {
	result := &ledger{audit: a}
	for _, account := range genesis.Accounts {
		result.balances = append(result.balances, account.Balance)
		result.supply += account.Balance
	}
	return result
}

func (l *ledger) applyBlock(block *types.SignedBlock) {
	for index, signed := range block.Body.Transfers {
		if transfer := signed.Transfer; block.Body.Results[index] == types.ResultSettled {
			l.balances[transfer.Sender] -= transfer.Amount
			l.balances[transfer.Recipient] += transfer.Amount
			l.audit.markExercised(Conservation, true)
		}
	}
	for _, signed := range block.Body.Operations {
		payload, _ := consensus.DecodePayload(signed.Operation) // The reference has accepted the block.
		switch payload := payload.(type) {
		case *types.Issue:
			l.balances[payload.Account] += payload.Amount
			l.supply += payload.Amount
		case *types.Redeem:
			l.balances[payload.Account] -= payload.Amount
			l.supply -= payload.Amount
		case *types.OpenAccounts:
			l.balances = append(l.balances, make([]uint64, len(payload.PublicKeys))...)
		}
	}
}

// compareState tests the state that a node served at the end against the ledger at the same block.
func (l *ledger) compareState(state *types.State) {
	l.isCompared = true
	if len(state.Accounts) != len(l.balances) {
		l.audit.addViolation(Conservation, "the final state has account_count=%d, expected %d", len(state.Accounts), len(l.balances))
		return
	}
	var sum, overflow uint64
	for index, account := range state.Accounts {
		l.audit.countObservation(Conservation)
		var carry uint64
		sum, carry = bits.Add64(sum, account.Balance, 0)
		overflow |= carry
		if account.Balance != l.balances[index] {
			l.audit.addViolation(Conservation, "account=%d has balance=%d, expected %d from its settled transfers", index, account.Balance, l.balances[index])
		}
	}
	if sum != l.supply || state.Core.TotalSupply != l.supply || overflow != 0 {
		l.audit.addViolation(Conservation, "the balances add up to %d and total_supply=%d, expected %d", sum, state.Core.TotalSupply, l.supply)
	}
}
