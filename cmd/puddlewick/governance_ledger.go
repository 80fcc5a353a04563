package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/protocol/types"
)

var suspensionByScope = map[string]uint8{
	"all": types.SuspendDebits | types.SuspendCredits, "debits": types.SuspendDebits, "credits": types.SuspendCredits, "none": 0,
}

func newSuspendMemberCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "suspend-member INDEX",
		Short: "Reject transfers from or to all of a member's accounts, or end that",
		Args:  cobra.ExactArgs(1),
	}
	scope := addChoiceFlag(command, "block", "all", "the transfers to reject; it replaces the member's suspension", "all", "debits", "credits", "none")
	return newDraftCommand(command, consortiumAuthority, func(input draftInput) (types.Payload, error) {
		member, err := parseDecimalArgument("member", input.arguments[0])
		return types.SuspendMember{Member: member, Suspension: suspensionByScope[*scope]}, err
	})
}

func newBlockAccountsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "block-accounts INDEX...",
		Short: "Reject transfers from or to some of a member's accounts, or end that",
		Long: `Reject transfers from or to some of a member's accounts, or end that with --block none.
The member's other blocked accounts stay as they are.`,
		Args: cobra.MinimumNArgs(1),
	}
	scope := addChoiceFlag(command, "block", "all", "the transfers to reject; it replaces these accounts' blocking", "all", "debits", "credits", "none")
	return newAccountDraftCommand(command, memberAuthority, func(input draftInput) (types.Payload, error) {
		accounts, err := parseOwnAccounts(input)
		if err != nil {
			return nil, err
		}
		lists, err := getBlockedAccounts(input)
		if err != nil {
			return nil, err
		}
		suspension := suspensionByScope[*scope]
		lists.DebitBlocked = updateBlockedList(lists.DebitBlocked, accounts, suspension&types.SuspendDebits != 0)
		lists.CreditBlocked = updateBlockedList(lists.CreditBlocked, accounts, suspension&types.SuspendCredits != 0)
		if count := max(len(lists.DebitBlocked), len(lists.CreditBlocked)); count > types.MaxBlockedAccounts {
			return nil, fmt.Errorf("member %d would have %d blocked accounts in one direction, expected at most %d", input.member, count, types.MaxBlockedAccounts)
		}
		return lists, nil
	})
}

// parseOwnAccounts refuses another member's account, whose entry would block nothing, and one whose index a reorg can change.
func parseOwnAccounts(input draftInput) (accounts []uint64, err error) {
	for _, argument := range input.arguments {
		account, err := parseDecimalArgument("account", argument)
		if err != nil {
			return nil, err
		}
		owners, err := input.fetchOwners(&account)
		if err != nil {
			return nil, err
		}
		if account >= owners.GetAccountCount() || owners.GetMember(account) != input.member {
			return nil, fmt.Errorf("account=%d, expected a finalized account of member %d", account, input.member)
		}
		accounts = append(accounts, account)
	}
	return accounts, nil
}

// getBlockedAccounts returns the proved lists that the draft replaces. The draft's nonce names the operation
// that precedes it, so no other change of the lists can come in between and be overwritten.
func getBlockedAccounts(input draftInput) (types.BlockAccounts, error) {
	finalized := &input.finalized.Core
	if finalized.Shape < types.LedgerShape {
		return types.BlockAccounts{}, errors.New("the chain has no finalized version 3 block, expected one to block accounts")
	}
	if input.predecessor != nil {
		return types.BlockAccounts{}, errors.New(
			"block-accounts changes the lists of the current state, so it cannot be drafted with --after; submit that operation first")
	}
	// The member has a finalized account, so the finalized state has the member.
	if nonce := finalized.Members[input.member].Nonce; input.unprovedHead.Core.Members[input.member].Nonce != nonce {
		return types.BlockAccounts{}, fmt.Errorf(
			"member %d's operation with nonce=%d is not finalized, and may change its blocked accounts; repeat this command when it is", input.member, nonce)
	}
	ledger := finalized.Ledgers[input.member]
	return types.BlockAccounts{DebitBlocked: ledger.DebitBlocked, CreditBlocked: ledger.CreditBlocked}, nil
}

func updateBlockedList(blocked, accounts []uint64, isBlocked bool) []uint64 {
	blocked = slices.DeleteFunc(slices.Clone(blocked), func(account uint64) bool { return slices.Contains(accounts, account) })
	if isBlocked {
		blocked = append(blocked, accounts...)
	}
	slices.Sort(blocked)
	return slices.Compact(blocked)
}
