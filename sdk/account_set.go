package sdk

import (
	"context"
	"iter"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// AccountSet follows some accounts, which need not exist yet, from a proved checkpoint through finalized blocks.
// It is not safe for concurrent use.
type AccountSet struct {
	// The accounts are those after the block at Position.
	Position             types.Position
	Height, AccountCount uint64

	isSelected func(index, member uint64) bool
	accounts   map[uint64]*types.Account
	ledgers    map[uint64]types.Ledger // By member. Only the blocked accounts and the suspension are kept current.
}

// ReadAccounts returns the accounts with indices at the node's latest checkpoint. It downloads only their chunks.
func (v *Verifier) ReadAccounts(ctx context.Context, client *Client, indices []uint64) (*AccountSet, error) {
	isListed, chunkIndices := map[uint64]bool{}, map[uint64]bool{}
	for _, index := range indices {
		isListed[index], chunkIndices[min(index, types.MaxAccounts)/types.ChunkElements] = true, true
	}
	state, set, err := v.startAccountSet(ctx, client, func(index, _ uint64) bool { return isListed[index] })
	for chunkIndex := range chunkIndices {
		if err == nil {
			err = state.VisitAccounts(ctx, client, chunkIndex*types.ChunkElements, (chunkIndex+1)*types.ChunkElements, set.addAccounts)
		}
	}
	return set, err
}

// ReadMemberAccounts is ReadAccounts for every account of members. It downloads every chunk that has one.
func (v *Verifier) ReadMemberAccounts(ctx context.Context, client *Client, members []uint64) (*AccountSet, error) {
	state, set, err := v.startAccountSet(ctx, client, func(_, member uint64) bool { return slices.Contains(members, member) })
	if err != nil {
		return nil, err
	}
	return set, state.VisitMemberAccounts(ctx, client, members, set.addAccounts)
}

func (v *Verifier) startAccountSet(ctx context.Context, client *Client, isSelected func(index, member uint64) bool) (*CheckpointState, *AccountSet, error) {
	state, err := v.GetCheckpointState(ctx, client)
	if err != nil {
		return nil, nil, err
	}
	set := &AccountSet{state.Position, state.Height, state.AccountCount, isSelected, map[uint64]*types.Account{}, map[uint64]types.Ledger{}}
	for member, ledger := range state.Core.Ledgers {
		set.ledgers[uint64(member)] = ledger
	}
	return state, set, nil
}

func (s *AccountSet) addAccounts(firstIndex uint64, accounts []types.Account) {
	for offset := range accounts {
		if index := firstIndex + uint64(offset); s.isSelected(index, accounts[offset].Member) {
			s.accounts[index] = new(accounts[offset])
		}
	}
}

// HasAccount reports whether the account is selected and exists.
func (s *AccountSet) HasAccount(index uint64) bool { return s.accounts[index] != nil }

// ListIndices yields the selected accounts that exist, in no order.
func (s *AccountSet) ListIndices() iter.Seq[uint64] { return maps.Keys(s.accounts) }

// GetAccount returns, unless HasAccount, an account that has only the fields that say when. It sets no Freshness.
func (s *AccountSet) GetAccount(index uint64) Account {
	account := Account{Index: index, Slot: s.Position.GetSlot(), Position: s.Position, Height: s.Height, Finalized: true}
	if value := s.accounts[index]; value != nil {
		account.Member, account.PublicKey, account.Balance = value.Member, value.PublicKey, value.Balance
		account.Nonce, account.PreviousHash = value.Nonce, value.PreviousHash
	}
	return account
}

// GetBlocking tells which transfers of an account the ledger rejects as blocked (STF-LEDGER-3). The set must have the account.
func (s *AccountSet) GetBlocking(index uint64) (isDebitBlocked, isCreditBlocked bool) {
	ledger := s.ledgers[s.accounts[index].Member]
	return ledger.Suspension&types.SuspendDebits != 0 || slices.Contains(ledger.DebitBlocked, index),
		ledger.Suspension&types.SuspendCredits != 0 || slices.Contains(ledger.CreditBlocked, index)
}

// ApplyBlock applies STF-LEDGER-1 and the operations of the finalized block that follows Position. After an error the set is unchanged.
func (s *AccountSet) ApplyBlock(block Block) error {
	payloads, err := decodePayloads(block)
	if err != nil {
		return err
	}
	s.Position, s.Height = block.Position, block.Height
	for index := range block.Body.Transfers {
		transfer := &block.Body.Transfers[index].Transfer
		if sender := s.accounts[transfer.Sender]; sender != nil {
			sender.Nonce, sender.PreviousHash = transfer.Nonce+1, transfer.ID().NextPreviousHash()
		}
	}
	for index, payload := range payloads {
		s.applyOperation(block.Body.Operations[index].Operation.Member, payload)
	}
	// An issuance may follow the opening of its account in one block.
	return VisitBalanceChanges(block, s.HasAccount, func(index uint64, change BalanceChange) {
		s.accounts[index].Balance += change.Credit - change.Debit
	})
}

// applyOperation leaves balances to VisitBalanceChanges.
func (s *AccountSet) applyOperation(member uint64, payload types.Payload) {
	switch payload := payload.(type) {
	case *types.OpenAccounts:
		for _, publicKey := range payload.PublicKeys {
			s.addAccounts(s.AccountCount, []types.Account{{PublicKey: publicKey, Member: member}})
			s.AccountCount++
		}
	case *types.RotateAccountKey:
		if account := s.accounts[payload.Account]; account != nil {
			account.PublicKey = payload.PublicKey
		}
	case *types.BlockAccounts:
		s.ledgers[member] = types.Ledger{Suspension: s.ledgers[member].Suspension, DebitBlocked: payload.DebitBlocked, CreditBlocked: payload.CreditBlocked}
	case *types.SuspendMember:
		ledger := s.ledgers[payload.Member]
		ledger.Suspension = payload.Suspension
		s.ledgers[payload.Member] = ledger
	}
}

func decodePayloads(block Block) ([]types.Payload, error) {
	payloads := make([]types.Payload, len(block.Body.Operations))
	for index, signed := range block.Body.Operations {
		payload, err := consensus.DecodePayload(signed.Operation)
		if err != nil {
			return nil, err
		}
		payloads[index] = payload
	}
	return payloads, nil
}

// IsBooking reports whether a transfer has moved money. Claims, voids and cancellations have an amount of zero.
func IsBooking(status Status, amount uint64) bool { return status == StatusSettled && amount > 0 }

// VisitBalanceChanges passes the bookings, issuances and redemptions of the selected accounts in a finalized block to visit, in the order of execution:
// transfers, then operations. It visits nothing if it returns an error. A change's Transfer points into the block.
func VisitBalanceChanges(block Block, isSelected func(account uint64) bool, visit func(account uint64, change BalanceChange)) error {
	payloads, err := decodePayloads(block)
	if err != nil {
		return err
	}
	visitSelected := func(account uint64, change BalanceChange) {
		if isSelected(account) {
			change.BlockSlot, change.BlockPosition = block.Position.GetSlot(), block.Position
			visit(account, change)
		}
	}
	for index := range block.Body.Transfers {
		status, _ := types.DescribeResult(block.Body.Results[index])
		switch transfer := &block.Body.Transfers[index].Transfer; {
		case !IsBooking(Status(status), transfer.Amount):
		case transfer.Sender == transfer.Recipient:
			visitSelected(transfer.Sender, BalanceChange{Credit: transfer.Amount, Debit: transfer.Amount, Transfer: transfer})
		default:
			visitSelected(transfer.Sender, BalanceChange{Debit: transfer.Amount, Transfer: transfer})
			visitSelected(transfer.Recipient, BalanceChange{Credit: transfer.Amount, Transfer: transfer})
		}
	}
	for _, payload := range payloads {
		switch payload := payload.(type) {
		case *types.Issue:
			visitSelected(payload.Account, BalanceChange{Credit: payload.Amount})
		case *types.Redeem:
			visitSelected(payload.Account, BalanceChange{Debit: payload.Amount, IsRedemption: true})
		}
	}
	return nil
}

// VisitBlocks passes the proved blocks at from..to to visit, as far as the node has finalized them. It returns that node's finalized position.
func (v *Verifier) VisitBlocks(ctx context.Context, client *Client, from, to types.Position, visit func(Block) error) (types.Position, error) {
	finalized, err := v.GetFinalizedHeader(ctx, client)
	if err != nil {
		return types.Position{}, err
	}
	return finalized.Position, v.visitFinalizedBlocks(ctx, client, finalized, from, to, visit)
}

// VisitBlocksAfter is VisitBlocks for every block after position.
func (v *Verifier) VisitBlocksAfter(ctx context.Context, client *Client, position types.Position, visit func(Block) error) error {
	_, err := v.VisitBlocks(ctx, client, position.GetSuccessor(), GetSlotEnd(types.SegmentBase-1), visit)
	return err
}
