package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func newGovernanceCommand() *cobra.Command {
	return newCommandGroup("governance", "Change members, key groups, accounts and the money supply",
		newGovernanceStatusCommand(), newGovernanceCreateCommand(), newGovernanceShowCommand(),
		newGovernanceSignCommand(), newGovernanceMergeCommand(), newGovernanceSubmitCommand(),
	)
}

// openedOperation is an operation file with the state that names its members and accounts.
type openedOperation struct {
	*connection
	file *governance.File
	registry
}

func (f *registryFlags) openOperation(ctx context.Context, path string) (openedOperation, error) {
	c, err := f.openConnection()
	if err != nil {
		return openedOperation{}, err
	}
	file, err := governance.ReadFile(path, c.network.GenesisRoot)
	if err != nil {
		return openedOperation{}, err
	}
	found, err := f.readRegistry(ctx, c, file.GetAccount())
	return openedOperation{c, file, found}, err
}

func (c *connection) printOperation(output io.Writer, isJSON bool, file *governance.File, state registry) error {
	if isJSON {
		description, err := file.Describe(c.network.Config, state.core, state.owners)
		if err != nil {
			return err
		}
		return c.printAnswerJSON(output, description)
	}
	if err := c.printDescription(output, file, state); err != nil {
		return err
	}
	return c.printMissingSignature(output, file)
}

func (c *connection) printDescription(output io.Writer, file *governance.File, state registry) error {
	description, err := file.Describe(c.network.Config, state.core, state.owners)
	if err != nil {
		return err
	}
	expiry := fmt.Sprintf("after slot %d", description.ExpirySlot)
	if !description.ExpiryTime.IsZero() {
		expiry += ", at " + description.ExpiryTime.Format(time.RFC3339)
	}
	_, err = fmt.Fprintf(output, "%s\n  Operation:   %s\n  Network:     %s\n  Needs:       %s, at nonce %d\n  Expires:     %s\n  Approved by: %v\n",
		strings.Join(description.Effects, "\n"), description.Root, file.GenesisRoot, description.Authority, description.Nonce, expiry, description.ApprovedBy)
	if err == nil && len(description.UnverifiedMembers) > 0 {
		_, err = fmt.Fprintf(output, "  Unverified:  %v, signed with keys that are not those members' at slot %d\n",
			description.UnverifiedMembers, state.core.Position.GetSlot())
	}
	return err
}

// printMissingSignature prints a line for a rotation that its new key has not signed.
func (c *connection) printMissingSignature(output io.Writer, file *governance.File) error {
	if file.CheckPossession(c.network.Config) == nil {
		return nil
	}
	_, err := fmt.Fprintf(output, "  Missing:     the signature of the new key, which proves that member %d holds it. Before the submission, that member runs\n"+
		"               puddlewick governance sign FILE --network-dir DIR --member-key NEW_KEY_FILE --member %[1]d\n", file.GetRotation().Member)
	return err
}

func newGovernanceShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show FILE", Short: "Explain an operation and check its approvals, offline", Args: cobra.ExactArgs(1)}
	command.Long = "Explain an operation and check its approvals.\n" + registrySourceHelp
	flags, isJSON := addRegistryFlags(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		opened, err := flags.openOperation(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		return opened.printOperation(command.OutOrStdout(), *isJSON, opened.file, opened.registry)
	}
	return command
}

func newGovernanceSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sign FILE",
		Short: "Show an operation and add a member's approval to its file, offline",
		Long: `Show an operation and add a member's approval to its file. On a terminal it asks first.
With --devnet and no member, it approves as every member of the devnet.
` + registrySourceHelp,
		Args: cobra.ExactArgs(1),
	}
	flags, signer := addRegistryFlags(command), addMemberKeyFlags(command)
	isConfirmed := command.Flags().Bool("yes", false, "do not ask")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		opened, err := flags.openOperation(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		file := opened.file
		if err := opened.printDescription(command.OutOrStdout(), file, opened.registry); err != nil {
			return err
		}
		if err := errors.Join(file.CheckKeys(opened.network.Config), file.CheckAdmission(opened.core)); err != nil {
			return err
		}
		if err := signer.approveOperation(opened.connection, opened.core, file); err != nil {
			return err
		}
		// This follows the approval, which may be the missing signature.
		if err := opened.printMissingSignature(command.OutOrStdout(), file); err != nil {
			return err
		}
		if !*isConfirmed && !confirmOnTerminal(command, "Sign this operation?") {
			return errors.New("not signed")
		}
		if err := file.Write(arguments[0]); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Signed. Approvals in %s: %d\n", arguments[0], len(file.Approvals))
		return nil
	}
	return command
}

// approveOperation signs in memory.
func (f *memberKeyFlags) approveOperation(c *connection, core *types.StateCore, file *governance.File) error {
	if c.devnet != nil && f.keyPath == "" && !f.hasIndex() {
		return devnet.ApproveOperation(c.devnet, file)
	}
	if rotation := file.GetRotation(); rotation != nil && f.keyPath != "" {
		if err := f.openKey(c); err != nil {
			return err
		}
		if keys.GetPublicKey(f.key) == rotation.PublicKey {
			if !f.hasIndex() || f.index != rotation.Member {
				return fmt.Errorf("the operation replaces the key of member %d (%q), expected the same index as --member; "+
					"if this key is another member's, draft the operation again", rotation.Member, governance.GetMemberName(core, rotation.Member))
			}
			return file.Approve(rotation.Member, f.key)
		}
	}
	member, key, err := f.readMemberKey(c, core)
	if err != nil {
		return err
	}
	return file.Approve(member, key)
}

// confirmOnTerminal asks a yes-or-no question. Without a terminal there is nobody to ask, and it returns true.
func confirmOnTerminal(command *cobra.Command, question string) bool {
	input, isFile := command.InOrStdin().(*os.File)
	if !isFile || !term.IsTerminal(int(input.Fd())) {
		return true
	}
	fmt.Fprintf(command.ErrOrStderr(), "%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(input).ReadString('\n') // The end of input means no.
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		return answer == "y" || answer == "yes"
	case <-command.Context().Done():
		return false
	}
}

func newGovernanceMergeCommand() *cobra.Command {
	command := &cobra.Command{Use: "merge FILE...", Short: "Combine the approvals in several copies of one operation", Args: cobra.MinimumNArgs(1)}
	flags := addRegistryFlags(command)
	outputPath := command.Flags().String("output", "", "the `file` to write; it may be one of the inputs")
	requireFlags(command, "output")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		opened, err := flags.openOperation(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		merged := opened.file
		for _, path := range arguments[1:] {
			file, err := governance.ReadFile(path, merged.GenesisRoot)
			if err != nil {
				return err
			}
			if err := merged.Merge(file); err != nil {
				return fmt.Errorf("%s is not a copy of %s: %w", path, arguments[0], err)
			}
		}
		if err := merged.Write(*outputPath); err != nil {
			return err
		}
		return opened.printOperation(command.OutOrStdout(), false, merged, opened.registry)
	}
	return command
}

// submitFlags say how long to wait for an operation and how to print the outcome.
type submitFlags struct {
	waitFor    *string
	isJSON     *bool
	newContext func() (context.Context, context.CancelFunc)
}

func addSubmitFlags(command *cobra.Command) submitFlags {
	return submitFlags{
		waitFor: addChoiceFlag(command, "wait", "finalized", "return when the operation is in a block, or is final", "included", "finalized"),
		isJSON:  addJSONFlag(command), newContext: addTimeoutFlag(command),
	}
}

func (f submitFlags) submitOperation(command *cobra.Command, c *connection, pool *sdk.Pool, file *governance.File) error {
	ctx, cancel := f.newContext()
	defer cancel()
	tip := sdk.Finalized
	if *f.waitFor == "included" {
		tip = sdk.Head
	}
	result, err := governance.Submit(ctx, pool, c.network.Config, file, tip)
	if err != nil {
		return err
	}
	if *f.isJSON {
		return printJSON(command.OutOrStdout(), result)
	}
	for _, account := range result.OpenedAccounts {
		fmt.Fprintf(command.OutOrStdout(), "Account %d has the key %s.\n", account.Index, account.PublicKey)
	}
	if file.Operation.Kind == types.KindOpenAccounts && !result.Finalized {
		printWarning(command, "the accounts' indices can change until the operation is finalized; `account list` then shows them.")
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Operation %s is %s in slot %d.\n", result.Root, *f.waitFor, result.BlockSlot)
	return err
}

func newGovernanceSubmitCommand() *cobra.Command {
	command := &cobra.Command{Use: "submit FILE", Short: "Submit an approved operation and wait for it", Args: cobra.ExactArgs(1)}
	flags, submission := addConnectionFlags(command), addSubmitFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		c, err := flags.openConnection()
		if err != nil {
			return err
		}
		file, err := governance.ReadFile(arguments[0], c.network.GenesisRoot)
		if err != nil {
			return err
		}
		pool, err := c.openOperatorPool(file.Operation.Member)
		if err != nil {
			return err
		}
		defer pool.Close()
		return submission.submitOperation(command, c, pool, file)
	}
	return command
}
