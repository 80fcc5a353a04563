// Package statement builds an account's statement from a node's finalized data.
package statement

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/payments"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/reference/types"
	"puddlewick.example/puddlewick/sdk"
)

// Period is an inclusive range of slots.
type Period struct {
	FromSlot, ToSlot uint64
	// IsOpenEnded ends the period with the finalized block instead of ToSlot.
	IsOpenEnded bool
}

// GetSlotTime returns the start of a slot.
func GetSlotTime(config types.Config, slot uint64) time.Time {
	return time.UnixMilli(config.SlotStartMs(slot)).UTC()
}

// Build returns the statement of an account for a finalized period.
//
// Nodes serve only the latest balance, so the balances of the period are computed from it and
// the entries since. If the period starts at the genesis, the opening balance is the genesis
// file's instead, and a missing entry makes the writers of package payments refuse the statement.
func Build(ctx context.Context, network *sdk.Network, client *sdk.Client, index uint64, period Period) (payments.Statement, error) {
	account, err := client.GetAccount(ctx, index)
	if err != nil {
		return payments.Statement{}, err
	}
	if period.IsOpenEnded {
		period.ToSlot = account.Slot
	}
	if period.FromSlot > period.ToSlot || period.ToSlot > account.Slot {
		return payments.Statement{}, fmt.Errorf("period is slots %d to %d, expected an ascending range up to the finalized slot=%d", period.FromSlot, period.ToSlot, account.Slot)
	}
	firstSlot := max(period.FromSlot, 1) // The genesis block changes no balance.
	transfers, err := readTransfers(ctx, client, account, firstSlot)
	if err != nil {
		return payments.Statement{}, err
	}
	operations, err := readOperations(ctx, client, account, firstSlot)
	if err != nil {
		return payments.Statement{}, err
	}
	// A block applies its transfers before its operations.
	entries := append(transfers, operations...)
	slices.SortStableFunc(entries, func(a, b payments.Entry) int { return cmp.Compare(a.BlockSlot, b.BlockSlot) })
	count, _ := slices.BinarySearchFunc(entries, period.ToSlot+1, func(entry payments.Entry, slot uint64) int { return cmp.Compare(entry.BlockSlot, slot) })
	entries, laterEntries := entries[:count], entries[count:]
	for position := range entries {
		entries[position].Time = GetSlotTime(network.Config, entries[position].BlockSlot)
	}

	closing := account.Balance - sumChanges(index, laterEntries)
	opening := closing - sumChanges(index, entries)
	if firstSlot == 1 {
		if opening, err = readGenesisBalance(network, index); err != nil {
			return payments.Statement{}, err
		}
	}
	return payments.Statement{
		Account: index, Entries: entries,
		Opening: payments.Balance{Amount: opening, Slot: firstSlot - 1, Time: GetSlotTime(network.Config, firstSlot-1)},
		Closing: payments.Balance{Amount: closing, Slot: period.ToSlot, Time: GetSlotTime(network.Config, period.ToSlot)},
	}, nil
}

// sumChanges returns the credits minus the debits, modulo 2^64.
func sumChanges(account uint64, entries []payments.Entry) (sum uint64) {
	for _, entry := range entries {
		if entry.Recipient == account && entry.Kind != payments.EntryRedemption {
			sum += entry.Amount
		}
		if entry.Sender == account && entry.Kind != payments.EntryIssuance {
			sum -= entry.Amount
		}
	}
	return sum
}

func readGenesisBalance(network *sdk.Network, account uint64) (uint64, error) {
	genesis, err := network.ReadGenesis()
	if err != nil || account >= uint64(len(genesis.Accounts)) {
		return 0, err
	}
	return genesis.Accounts[account].Balance, nil
}

func readTransfers(ctx context.Context, client *sdk.Client, account sdk.Account, firstSlot uint64) (entries []payments.Entry, err error) {
	for cursor := (sdk.Cursor{Slot: firstSlot}); cursor.Slot <= account.Slot; {
		page, err := client.GetFeedPage(ctx, account.Member, cursor, sdk.MaxBatchSize)
		if err != nil {
			return nil, err
		}
		if cursor = page.NextCursor; page.IsComplete && cursor.Slot <= account.Slot {
			return nil, fmt.Errorf("API-FEED-1: the feed of %s ends at %s, expected it to include the finalized slot=%d", client.URL(), cursor, account.Slot)
		}
		for _, item := range page.Items {
			if item.BlockSlot <= account.Slot && item.Status == sdk.StatusSettled && (item.Sender == account.Index || item.Recipient == account.Index) {
				entries = append(entries, payments.Entry{
					Kind: payments.EntryTransfer, UETR: payments.UETR(item.Reference), Sender: item.Sender, Recipient: item.Recipient,
					Amount: item.Amount, TransferID: item.ID.String(), BlockSlot: item.BlockSlot,
				})
			}
		}
	}
	return entries, nil
}

// readOperations finds issuances and redemptions. No index has them, so it downloads
// the blocks, unless the consortium has had no operation or until it meets the latest.
func readOperations(ctx context.Context, client *sdk.Client, account sdk.Account, firstSlot uint64) (entries []payments.Entry, err error) {
	manifest, err := client.GetManifest(ctx, sdk.Finalized)
	if err != nil || manifest.Core.GovernanceNonce == 0 {
		return nil, err
	}
	for block, err := range client.ReadBlocks(ctx, firstSlot, account.Slot) {
		if err != nil {
			return nil, err
		}
		for _, signed := range block.Body.Operations {
			payload, err := transition.DecodePayload(signed.Operation)
			if err != nil {
				return nil, err
			}
			if issue, ok := payload.(*types.Issue); ok && issue.Account == account.Index {
				entries = append(entries, payments.Entry{Kind: payments.EntryIssuance, Recipient: account.Index, Amount: issue.Amount, BlockSlot: block.Header.Slot})
			}
			if redeem, ok := payload.(*types.Redeem); ok && redeem.Account == account.Index {
				entries = append(entries, payments.Entry{Kind: payments.EntryRedemption, Sender: account.Index, Amount: redeem.Amount, BlockSlot: block.Header.Slot})
			}
			if types.IsConsortiumKind(signed.Operation.Kind) && signed.Operation.Nonce+1 == manifest.Core.GovernanceNonce {
				return entries, nil
			}
		}
	}
	return entries, nil
}
