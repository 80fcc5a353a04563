package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const defaultOperationLifetime = 7 * 24 * time.Hour

// payloadBuilder returns an operation's payload from the arguments and the head state.
type payloadBuilder func(arguments []string, core *types.StateCore) (types.Payload, error)

func newGovernanceCreateCommand() *cobra.Command {
	return newCommandGroup("create", "Draft an operation",
		newSupplyCommand("issue", "Create money in an account", func(account, amount uint64) types.Payload { return types.Issue{Account: account, Amount: amount} }),
		newSupplyCommand("redeem", "Destroy money in an account", func(account, amount uint64) types.Payload { return types.Redeem{Account: account, Amount: amount} }),
		newAdmitMemberCommand(), newRemoveMemberCommand(), newChangeSetCommand(), newRotateMemberKeyCommand(),
		newOpenAccountsCommand(), newRotateAccountKeyCommand(), newRevokeCredentialCommand("revoke-credential"),
		newScheduleUpgradeCommand(), newSetAccountAllowanceCommand(), newSetBlockLimitCommand(),
	)
}

// draftFlags are what every kind of operation has.
type draftFlags struct {
	*connectionFlags
	signer       *memberKeyFlags
	submission   submitFlags
	lifetime     *time.Duration
	nonce        uint64
	outputPath   string
	shouldSubmit bool
}

// newDraftCommand completes a command that drafts one kind of operation.
func newDraftCommand(command *cobra.Command, buildPayload payloadBuilder) *cobra.Command {
	flags := &draftFlags{connectionFlags: addConnectionFlags(command), signer: addMemberKeyFlags(command), submission: addSubmitFlags(command), lifetime: addLifetimeFlag(command, defaultOperationLifetime)}
	addDecimalFlag(command, &flags.nonce, "nonce", "to draft several operations ahead (default: the authority's next nonce)")
	command.Flags().StringVar(&flags.outputPath, "output", "", "the operation `file` to create, for the members to sign")
	command.Flags().BoolVar(&flags.shouldSubmit, "submit", false, "sign with --member-key or the devnet's keys, submit and wait")
	command.MarkFlagsOneRequired("output", "submit")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runDraft(command, arguments, buildPayload)
	}
	return command
}

func (f *draftFlags) runDraft(command *cobra.Command, arguments []string, buildPayload payloadBuilder) error {
	c, err := f.openConnection()
	if err != nil {
		return err
	}
	pool, err := c.openPool(f.signer.index)
	if err != nil {
		return err
	}
	defer pool.Close()
	head, err := governance.GetManifest(command.Context(), pool, sdk.Head)
	if err != nil {
		return err
	}
	payload, err := buildPayload(arguments, &head.Core)
	if err != nil {
		return err
	}
	file, err := f.draftOperation(command, c, &head.Core, payload)
	if err != nil {
		return err
	}
	if f.outputPath != "" {
		if err := file.Write(f.outputPath); err != nil {
			return err
		}
	}
	if !*f.submission.isJSON {
		err = c.printOperation(command.OutOrStdout(), file)
	} else if !f.shouldSubmit {
		err = c.printOperationJSON(command.OutOrStdout(), file)
	}
	if err != nil || !f.shouldSubmit {
		return err
	}
	return f.submission.submitOperation(command, c, pool, file)
}

func (f *draftFlags) draftOperation(command *cobra.Command, c *connection, core *types.StateCore, payload types.Payload) (*governance.File, error) {
	expiryTime, err := getExpiryTime(*f.lifetime)
	if err != nil {
		return nil, err
	}
	member := f.signer.index
	if !types.IsConsortiumKind(payload.Kind()) && !f.signer.hasIndex() {
		if f.signer.keyPath == "" {
			return nil, errors.New("this operation belongs to one member, expected --member INDEX or --member-key FILE")
		}
		if member, _, err = f.signer.readMemberKey(c, core); err != nil {
			return nil, err
		}
	}
	config := c.network.Config
	file, err := governance.NewFile(c.network.GenesisRoot, core, payload, member, uint64(max(config.SlotAt(expiryTime.UnixMilli()), 0)))
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed("nonce") {
		file.Operation.Nonce = f.nonce
	}
	if err := file.CheckKeys(config); err != nil || !f.shouldSubmit {
		return file, err
	}
	return file, f.signer.approveOperation(c, core, file)
}

func newSupplyCommand(name, summary string, newPayload func(account, amount uint64) types.Payload) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	var account, amount uint64
	addDecimalFlag(command, &account, "account", "the account's `index`")
	addDecimalFlag(command, &amount, "amount", "the amount in `minor-units`")
	requireFlags(command, "account", "amount")
	return newDraftCommand(command, func([]string, *types.StateCore) (types.Payload, error) { return newPayload(account, amount), nil })
}

func newAdmitMemberCommand() *cobra.Command {
	command := &cobra.Command{Use: "admit-member CONTRIBUTION", Short: "Admit the member that wrote a contribution file, without stake or accounts", Args: cobra.ExactArgs(1)}
	return newDraftCommand(command, func(arguments []string, _ *types.StateCore) (types.Payload, error) {
		contribution, err := genesis.ReadContribution(arguments[0])
		if err != nil {
			return nil, err
		}
		name, err := genesis.EncodeName(contribution.Name)
		return types.AdmitMember{PublicKey: contribution.PublicKey, Name: name}, err
	})
}

func newRemoveMemberCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove-member INDEX", Short: "Remove a member whose key groups have left the validator set", Args: cobra.ExactArgs(1)}
	return newDraftCommand(command, func(arguments []string, _ *types.StateCore) (types.Payload, error) {
		member, err := parseDecimalArgument("member", arguments[0])
		return types.RemoveMember{Member: member}, err
	})
}

func newChangeSetCommand() *cobra.Command {
	command := &cobra.Command{Use: "change-set", Short: "Add and remove key groups", Args: cobra.NoArgs}
	contributionPaths := command.Flags().StringArray("add", nil, "a member's contribution `file`; its unregistered key groups are added; may be repeated")
	removed := command.Flags().UintSlice("remove", nil, "group `ids`, separated by commas")
	command.MarkFlagsOneRequired("add", "remove")
	return newDraftCommand(command, func(_ []string, core *types.StateCore) (types.Payload, error) {
		contributions, err := genesis.ReadContributions(*contributionPaths)
		if err != nil {
			return nil, err
		}
		return governance.NewChangeSet(core, sortGroupIDs(*removed), contributions)
	})
}

func newRotateMemberKeyCommand() *cobra.Command {
	command := &cobra.Command{Use: "rotate-member-key INDEX", Short: "Replace a member's key", Args: cobra.ExactArgs(1)}
	var payload types.RotateMemberKey
	addPublicKeyFlag(command, &payload.PublicKey, "the new key, from \"keys generate\"")
	return newDraftCommand(command, func(arguments []string, _ *types.StateCore) (_ types.Payload, err error) {
		payload.Member, err = parseDecimalArgument("member", arguments[0])
		return payload, err
	})
}

func newOpenAccountsCommand() *cobra.Command {
	command := &cobra.Command{Use: "open-accounts PUBLIC_KEY...", Short: "Open one account of a member for each key", Args: cobra.RangeArgs(1, types.MaxNewAccounts)}
	return newDraftCommand(command, func(arguments []string, _ *types.StateCore) (types.Payload, error) {
		payload := types.OpenAccounts{PublicKeys: make([]types.EdKey, len(arguments))}
		for index, argument := range arguments {
			if err := payload.PublicKeys[index].UnmarshalText([]byte(argument)); err != nil {
				return nil, fmt.Errorf("public key %d: %w", index+1, err)
			}
		}
		return payload, nil
	})
}

func newRotateAccountKeyCommand() *cobra.Command {
	command := &cobra.Command{Use: "rotate-account-key INDEX", Short: "Replace the key of one of a member's accounts", Args: cobra.ExactArgs(1)}
	var payload types.RotateAccountKey
	addPublicKeyFlag(command, &payload.PublicKey, "the new key, from \"keys generate\"")
	return newDraftCommand(command, func(arguments []string, _ *types.StateCore) (_ types.Payload, err error) {
		payload.Account, err = parseDecimalArgument("account", arguments[0])
		return payload, err
	})
}

func newRevokeCredentialCommand(name string) *cobra.Command {
	command := &cobra.Command{Use: name + " SERIAL", Short: "Revoke one of a member's credentials or API tokens", Args: cobra.ExactArgs(1)}
	return newDraftCommand(command, func(arguments []string, _ *types.StateCore) (types.Payload, error) {
		serial, err := parseDecimalArgument("serial", arguments[0])
		return types.RevokeCredential{Serial: serial}, err
	})
}
