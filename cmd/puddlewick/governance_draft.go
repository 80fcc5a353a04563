package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// draftInput is what an operation is drafted from.
type draftInput struct {
	ctx       context.Context
	pool      *sdk.Pool
	arguments []string
	network   *sdk.Network
	// finalized is proved, and the only source of a payload. unprovedHead gives the nonce, and can refuse a draft.
	finalized, unprovedHead *types.StateManifest
	// member is the active member whose operation it is, or 0 for one of the consortium.
	member uint64
	// predecessor is the operation of --after, or nil.
	predecessor *governance.File
}

// fetchOwners returns the proved owners, with that of account if it is finalized.
func (i draftInput) fetchOwners(account *uint64) (*sdk.Owners, error) {
	return sdk.Call(i.ctx, i.pool, func(client *sdk.Client) (*sdk.Owners, error) {
		return fetchOwners(i.ctx, i.pool.GetVerifier(), client, account)
	})
}

// fetchAccountOwner returns the member of the finalized account whose index is argument.
func (i draftInput) fetchAccountOwner(argument string) (uint64, error) {
	account, err := parseDecimalArgument("account", argument)
	if err != nil {
		return 0, err
	}
	owners, err := i.fetchOwners(&account)
	if err != nil {
		return 0, err
	}
	if account >= owners.GetAccountCount() {
		return 0, fmt.Errorf("account=%d, expected a finalized account, below account_count=%d", account, owners.GetAccountCount())
	}
	return owners.GetMember(account), nil
}

type payloadBuilder func(draftInput) (types.Payload, error)

// authority is who approves a kind of operation.
type authority int

const (
	consortiumAuthority authority = iota
	memberAuthority
	// revocationAuthority is memberAuthority on any node: a revocation or a key rotation applies from the head, so it protects partitioned nodes too.
	revocationAuthority
	// consortiumRevocationAuthority is consortiumAuthority on any node, for the same reason.
	consortiumRevocationAuthority
)

// draftFlags are what every kind of operation has.
type draftFlags struct {
	*connectionFlags
	authority    authority
	signer       *memberKeyFlags
	submission   submitFlags
	lifetime     lifetimeFlag
	nonce        uint64
	afterPath    string
	outputPath   string
	shouldSubmit bool
	// hasAccountArgument is true if the first argument is an account of the operation's member.
	hasAccountArgument bool
}

// newDraftCommand completes a command that drafts one kind of operation.
func newDraftCommand(command *cobra.Command, authority authority, buildPayload payloadBuilder) *cobra.Command {
	addDraftFlags(command, authority, buildPayload)
	return command
}

// newAccountDraftCommand is newDraftCommand for a command whose first argument is an account. On a devnet its owner is the default member.
func newAccountDraftCommand(command *cobra.Command, authority authority, buildPayload payloadBuilder) *cobra.Command {
	addDraftFlags(command, authority, buildPayload).hasAccountArgument = true
	return command
}

// addDraftFlags also sets command.RunE.
func addDraftFlags(command *cobra.Command, authority authority, buildPayload payloadBuilder) *draftFlags {
	flags := &draftFlags{
		connectionFlags: addConnectionFlags(command), authority: authority, signer: addMemberKeyFlags(command),
		submission: addSubmitFlags(command), lifetime: addLifetimeFlag(command, defaultOperationLifetime),
	}
	addDecimalFlag(command, &flags.nonce, "nonce", "to replace a draft with that nonce (default: the authority's next nonce)")
	command.Flags().StringVar(&flags.afterPath, "after", "", "the operation `file` that this one follows, to draft several operations ahead")
	command.MarkFlagsMutuallyExclusive("nonce", "after")
	command.Flags().StringVar(&flags.outputPath, "output", "", "the operation `file` to create, for the members to sign")
	command.Flags().BoolVar(&flags.shouldSubmit, "submit", false, "sign with --member-key or the devnet's keys, submit and wait")
	command.MarkFlagsOneRequired("output", "submit")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runDraft(command, arguments, buildPayload)
	}
	return flags
}

// isDraftFixed reports whether the operator has chosen the draft's file or nonce, so that the command must not draft another.
func isDraftFixed(command *cobra.Command) bool {
	return command.Flags().Changed("output") || command.Flags().Changed("nonce") || command.Flags().Changed("after")
}

func (f *draftFlags) runDraft(command *cobra.Command, arguments []string, buildPayload payloadBuilder) error {
	c, err := f.openConnection()
	if err != nil {
		return err
	}
	pool, err := c.openOperatorPool(f.signer.index)
	if err != nil {
		return err
	}
	defer pool.Close()
	input, err := f.waitForInput(command, c, pool, arguments)
	if err != nil {
		return err
	}
	if f.afterPath != "" {
		if input.predecessor, err = governance.ReadFile(f.afterPath, c.network.GenesisRoot); err != nil {
			return err
		}
	}
	var file *governance.File
	payload, err := buildPayload(input)
	if err == nil {
		file, err = f.draftOperation(command, c, input, payload)
	}
	if err != nil && c.notCurrentError != nil {
		return fmt.Errorf("%w: no draft, because %w", c.notCurrentError, err)
	}
	if err == nil && getNextVersion(input) < types.Version3 {
		err = f.checkPlainNonce(command, pool, input, file)
	}
	if err == nil && f.shouldSubmit {
		err = f.signer.approveOperation(c, &input.unprovedHead.Core, file)
	}
	if err == nil && f.outputPath != "" {
		err = file.Write(f.outputPath)
	}
	// With --json the output is one object, which is the result if there is one.
	if err == nil && (!*f.submission.isJSON || !f.shouldSubmit) {
		var owners *sdk.Owners
		if owners, err = input.fetchOwners(file.GetAccount()); err == nil {
			err = c.printOperation(command.OutOrStdout(), *f.submission.isJSON, file, registry{&input.finalized.Core, owners})
		}
	}
	if err != nil || !f.shouldSubmit {
		return err
	}
	return f.submission.submitOperation(command, c, pool, file)
}

func getNextVersion(input draftInput) uint64 {
	return input.unprovedHead.Core.GetVersion(input.unprovedHead.Core.Position.GetSlot() + 1)
}

// checkPlainNonce guards against a reorg before version 3, where a nonce does not name the operation that precedes it.
func (f *draftFlags) checkPlainNonce(command *cobra.Command, pool *sdk.Pool, input draftInput, file *governance.File) error {
	if file.IsRotationAfterUnfinalizedNonce(&input.finalized.Core) {
		printWarning(command, "the operation with nonce=%d is not finalized. "+
			"If a reorg undoes this rotation, keep its key and repeat it with the same --public-key: "+
			"it can still apply, and override a rotation to another key, until slot %d.",
			file.Operation.Nonce-1, file.Operation.ExpirySlot)
	}
	if command.Flags().Changed("nonce") || input.predecessor != nil {
		return nil
	}
	return file.WaitForFinalizedNonce(command.Context(), pool, input.network.Config, &input.finalized.Core)
}

// waitForInput repeats fetchInput while a node answers 429, until --timeout.
func (f *draftFlags) waitForInput(command *cobra.Command, c *connection, pool *sdk.Pool, arguments []string) (draftInput, error) {
	retryContext, cancel := f.submission.newContext()
	defer cancel()
	hasWarned := false
	return retryRateLimited(retryContext, func() (draftInput, error) {
		input, err := f.fetchInput(command.Context(), c, pool, arguments)
		if errors.Is(err, sdk.ErrRateLimited) && !hasWarned {
			hasWarned = true
			printWarning(command, "the operation is not drafted yet; retrying after: %v", err)
		}
		return input, err
	})
}

func (f *draftFlags) fetchInput(ctx context.Context, c *connection, pool *sdk.Pool, arguments []string) (draftInput, error) {
	input := draftInput{ctx: ctx, pool: pool, arguments: arguments, network: c.network}
	var err error
	if f.authority == revocationAuthority || f.authority == consortiumRevocationAuthority { // It is urgent, and so waits for no proof.
		input.finalized, err = governance.FetchFinalizedManifest(ctx, pool)
	} else {
		var freshness sdk.Freshness
		input.finalized, freshness, err = governance.FetchCurrentManifest(ctx, pool)
		if !f.shouldSubmit { // An operation from an outdated state could repeat one that is finalized.
			err = c.recordFreshness(freshness, err)
		}
	}
	if err == nil {
		input.unprovedHead, err = governance.FetchUnprovedHead(ctx, pool, input.finalized.Core.Position)
	}
	switch {
	case err != nil || f.authority == consortiumAuthority || f.authority == consortiumRevocationAuthority:
		return input, err
	case f.signer.hasIndex():
		input.member = f.signer.index
		return input, governance.CheckActiveMember(&input.unprovedHead.Core, input.member)
	case f.signer.keyPath == "" && c.devnet != nil && f.hasAccountArgument:
		if input.member, err = input.fetchAccountOwner(arguments[0]); err != nil {
			return input, err
		}
		return input, governance.CheckActiveMember(&input.unprovedHead.Core, input.member)
	case f.signer.keyPath == "":
		return input, errors.New("this operation belongs to one member, expected --member INDEX or --member-key FILE")
	}
	input.member, _, err = f.signer.readMemberKey(c, &input.unprovedHead.Core)
	return input, err
}

func (f *draftFlags) draftOperation(command *cobra.Command, c *connection, input draftInput, payload types.Payload) (*governance.File, error) {
	expiryTime, err := f.lifetime.getExpiryTime()
	if err != nil {
		return nil, err
	}
	expirySlot := uint64(max(c.network.Config.SlotAt(expiryTime.UnixMilli()), 0))
	file, err := governance.NewFile(c.network.GenesisRoot, &input.unprovedHead.Core, payload, input.member, expirySlot)
	if err != nil {
		return nil, err
	}
	if err := file.CheckKeys(c.network.Config); err != nil {
		return nil, err
	}
	nextNonce := file.Operation.Nonce
	nonce, err := f.selectNonce(command, input, file)
	if err != nil {
		return nil, err
	}
	file.Operation.Nonce = min(nonce, nextNonce)
	head, err := file.ReadHead(input.ctx, input.pool, input.unprovedHead)
	if err != nil {
		return nil, err
	}
	err = file.CheckDraft(c.network.GetChain(), head, input.finalized)
	if nonce <= nextNonce {
		return file, err
	}
	if err != nil {
		printWarning(command, "unless an operation with a lower nonce changes that, %v", err)
	}
	file.Operation.Nonce = nonce
	return file, nil
}

// selectNonce returns the nonce that the flags give file, which has its authority's next one.
func (f *draftFlags) selectNonce(command *cobra.Command, input draftInput, file *governance.File) (uint64, error) {
	version := getNextVersion(input)
	switch {
	case input.predecessor != nil && !governance.HasSameAuthority(input.predecessor.Operation, file.Operation):
		return 0, fmt.Errorf("%s has another authority, expected an operation whose nonce precedes this one's", f.afterPath)
	case input.predecessor != nil:
		return getSuccessorNonce(&input.unprovedHead.Core, input.predecessor.Operation, file.Operation)
	case !command.Flags().Changed("nonce"):
		return file.Operation.Nonce, nil
	case f.nonce > file.Operation.Nonce && version >= types.Version3:
		return 0, fmt.Errorf("nonce=%d is above next_nonce=%d, but from version 3 each nonce depends on the operation before it; draft ahead with --after FILE",
			f.nonce, file.Operation.Nonce)
	case f.nonce > file.Operation.Nonce:
		return f.nonce, checkNonceVersion(&input.unprovedHead.Core, file.Operation.ExpirySlot)
	}
	return f.nonce, nil
}

// getSuccessorNonce returns the nonce that follows predecessor. draft has its authority's next nonce by head.
func getSuccessorNonce(head *types.StateCore, predecessor, draft types.Operation) (uint64, error) {
	nonce := predecessor.GetNextNonce(head.GetVersion(head.Position.GetSlot() + 1))
	switch {
	case predecessor.Nonce >= draft.Nonce:
		return nonce, checkNonceVersion(head, min(predecessor.ExpirySlot, draft.ExpirySlot))
	case nonce > draft.Nonce:
		return 0, fmt.Errorf("nonce=%d of --after is already used, by another operation or before version 3, so no successor can apply; "+
			"check its effect, and draft without --after", predecessor.Nonce)
	}
	return nonce, nil
}

// checkNonceVersion refuses a draft ahead whose predecessor can apply, until lastSlot, either before or in version 3:
// the two versions give the draft different nonces.
func checkNonceVersion(head *types.StateCore, lastSlot uint64) error {
	if head.GetVersion(head.Position.GetSlot()+1) >= types.Version3 || head.GetVersion(lastSlot) < types.Version3 {
		return nil
	}
	return fmt.Errorf("version 3 begins in slot=%d, and this draft could never apply if its predecessor applied from then on; "+
		"draft it once the predecessor has applied or version 3 has begun, or with a --valid-for that ends before that slot", head.UpgradeSlot)
}
