package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/types"
)

func newGovernanceCreateCommand() *cobra.Command {
	return newCommandGroup("create", "Draft an operation",
		newSupplyCommand("issue", "Create money in an account", func(account, amount uint64) types.Payload { return types.Issue{Account: account, Amount: amount} }),
		newSupplyCommand("redeem", "Destroy money in an account", func(account, amount uint64) types.Payload {
			return types.Redeem{Account: account, Amount: amount}
		}),
		newAdmitMemberCommand(), newRemoveMemberCommand(), newChangeSetCommand(), newRotateMemberKeyCommand(),
		newOpenAccountsCommand(), newRotateAccountKeyCommand(), newRevokeCredentialCommand("revoke-credential"),
		newScheduleUpgradeCommand(), newSetAccountAllowanceCommand(), newSetBlockLimitCommand(),
		newSetSegmentIntervalCommand(), newSuspendMemberCommand(), newBlockAccountsCommand(),
	)
}

func newSupplyCommand(name, summary string, newPayload func(account, amount uint64) types.Payload) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	var account, amount uint64
	addDecimalFlag(command, &account, "account", "the account's `index`")
	addDecimalFlag(command, &amount, "amount", "the amount in `minor-units`")
	requireFlags(command, "account", "amount")
	return newDraftCommand(command, consortiumAuthority, func(draftInput) (types.Payload, error) { return newPayload(account, amount), nil })
}

func newAdmitMemberCommand() *cobra.Command {
	command := &cobra.Command{Use: "admit-member CONTRIBUTION",
		Short: "Admit the member that wrote a contribution file, without stake or accounts", Args: cobra.ExactArgs(1)}
	return newDraftCommand(command, consortiumAuthority, func(input draftInput) (types.Payload, error) {
		contribution, err := genesis.ReadContribution(input.arguments[0])
		if err != nil {
			return nil, err
		}
		name, err := genesis.EncodeName(contribution.Name)
		return types.AdmitMember{PublicKey: contribution.PublicKey, Name: name}, err
	})
}

func newRemoveMemberCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove-member INDEX", Short: "Remove a member whose key groups have left the validator set", Args: cobra.ExactArgs(1)}
	return newDraftCommand(command, consortiumAuthority, func(input draftInput) (types.Payload, error) {
		member, err := parseDecimalArgument("member", input.arguments[0])
		return types.RemoveMember{Member: member}, err
	})
}

func newChangeSetCommand() *cobra.Command {
	command := &cobra.Command{Use: "change-set", Short: "Add and remove key groups", Args: cobra.NoArgs}
	contributionPaths := command.Flags().StringArray("add", nil, "a member's contribution `file`; its unregistered key groups are added; may be repeated")
	removed := command.Flags().UintSlice("remove", nil, "group `ids`, separated by commas")
	command.MarkFlagsOneRequired("add", "remove")
	return newDraftCommand(command, consortiumAuthority, func(input draftInput) (types.Payload, error) {
		contributions, err := genesis.ReadContributions(*contributionPaths)
		if err != nil {
			return nil, err
		}
		return governance.NewChangeSet(&input.finalized.Core, sortGroupIDs(*removed), contributions)
	})
}

func newRotateMemberKeyCommand() *cobra.Command {
	command := &cobra.Command{Use: "rotate-member-key INDEX", Short: "Replace a member's key", Args: cobra.ExactArgs(1)}
	var payload types.RotateMemberKey
	addPublicKeyFlag(command, &payload.PublicKey, "the new key, from \"keys generate\"")
	return newDraftCommand(command, consortiumRevocationAuthority, func(input draftInput) (_ types.Payload, err error) {
		payload.Member, err = parseDecimalArgument("member", input.arguments[0])
		return payload, err
	})
}

func newOpenAccountsCommand() *cobra.Command {
	command := &cobra.Command{Use: "open-accounts PUBLIC_KEY...", Short: "Open one account of a member for each key",
		Args: cobra.RangeArgs(1, types.MaxNewAccounts)}
	canReuseKeys := command.Flags().Bool("reuse-keys", false, "allow a key that another of the member's accounts has")
	return newDraftCommand(command, memberAuthority, func(input draftInput) (types.Payload, error) {
		payload := types.OpenAccounts{PublicKeys: make([]types.EdKey, len(input.arguments))}
		for index, argument := range input.arguments {
			if err := payload.PublicKeys[index].UnmarshalText([]byte(argument)); err != nil {
				return nil, fmt.Errorf("public key %d: %w", index+1, err)
			}
		}
		if *canReuseKeys {
			return payload, nil
		}
		return payload, checkUnusedKeys(input, payload.PublicKeys)
	})
}

func checkUnusedKeys(input draftInput, publicKeys []types.EdKey) error {
	const remedy = "to open another account with it, add --reuse-keys"
	for index, publicKey := range publicKeys {
		if slices.Contains(publicKeys[:index], publicKey) {
			return fmt.Errorf("public_key=%s is given twice; %s", publicKey, remedy)
		}
	}
	used, err := governance.FindUsedKey(input.ctx, input.pool, input.member, publicKeys, input.unprovedHead.AccountCount)
	if used != nil {
		return fmt.Errorf("member %d already has an account with public_key=%s; `account list` shows its index once it is finalized; %s", input.member, *used, remedy)
	}
	return err
}

func newRotateAccountKeyCommand() *cobra.Command {
	command := &cobra.Command{Use: "rotate-account-key INDEX", Short: "Replace the key of one of a member's accounts", Args: cobra.ExactArgs(1)}
	var payload types.RotateAccountKey
	addPublicKeyFlag(command, &payload.PublicKey, "the new key, from \"keys generate\"")
	return newAccountDraftCommand(command, revocationAuthority, func(input draftInput) (_ types.Payload, err error) {
		payload.Account, err = parseDecimalArgument("account", input.arguments[0])
		return payload, err
	})
}
