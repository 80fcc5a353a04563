package governance

import (
	"context"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
	"puddlewick.example/puddlewick/sdk"
)

// CheckKeys fails if the operation would register a weak key, or a development key on a real network.
func (f *File) CheckKeys(config types.Config) error {
	payload, err := consensus.DecodePayload(f.Operation)
	if err != nil {
		return err
	}
	err = genesis.CheckPublicKeys(config, types.GetEdKeys(payload)...)
	change, isSetChange := payload.(*types.ChangeSet)
	if err != nil || !isSetChange || config.IsDevelopment {
		return err
	}
	for _, group := range change.Added {
		if err := genesis.RefuseDevelopmentValidators(group.Validators); err != nil {
			return err
		}
	}
	return nil
}

// CheckAdmission fails if the operation would admit a second active member with one name, which the
// chain allows. A contribution from before a key rotation would thus give the retired key a vote.
func (f *File) CheckAdmission(core *types.StateCore) error {
	payload, err := consensus.DecodePayload(f.Operation)
	admission, isAdmission := payload.(*types.AdmitMember)
	if err != nil || !isAdmission {
		return err
	}
	if member, isFound := findMemberByName(core, genesis.DecodeName(admission.Name)); isFound {
		return fmt.Errorf("at slot %d the active member %d already has name=%q, expected a new name; "+
			"`change-set --add` adds a member's groups, and `rotate-member-key` replaces its key. "+
			"If it was removed since, give a later state with --node or --checkpoint-bundle",
			core.Position.GetSlot(), member, GetMemberName(core, member))
	}
	return nil
}

// CheckDraft fails if the block after head could not include the operation, whatever its approvals.
// It also refuses an account or member that is not finalized, because a reorg can give its index to another,
// and applies CheckAdmission.
func (f *File) CheckDraft(chain consensus.Chain, head Head, finalized *types.StateManifest) error {
	if err := head.checkOperation(chain, f.Operation); err != nil {
		return fmt.Errorf("no block could include this operation: %w", err)
	}
	payload, err := consensus.DecodePayload(f.Operation)
	if err != nil {
		return err
	}
	if account := findAccountField(payload); account != nil {
		return checkFinalizedIndex("account", *account, finalized.AccountCount)
	}
	memberCount := uint64(len(finalized.Core.Members))
	switch payload := payload.(type) {
	case *types.RemoveMember:
		return checkFinalizedIndex("member", payload.Member, memberCount)
	case *types.RotateMemberKey:
		return checkFinalizedIndex("member", payload.Member, memberCount)
	case *types.SetAccountAllowance:
		return checkFinalizedIndex("member", payload.Member, memberCount)
	case *types.SuspendMember:
		return checkFinalizedIndex("member", payload.Member, memberCount)
	case *types.ChangeSet: // A removed group is active (GOV-SET-3), so the change that added it is finalized.
		for _, group := range payload.Added {
			if err := checkFinalizedIndex("member", group.Member, memberCount); err != nil {
				return err
			}
		}
	}
	return f.CheckAdmission(&head.Core)
}

// WaitForFinalizedNonce fails for an issue or a redemption unless the operations before it are finalized within
// two slots. If a reorg removed one, this draft would seem lost, a new one would get the lower nonce, and both would apply.
func (f *File) WaitForFinalizedNonce(ctx context.Context, pool *sdk.Pool, config types.Config, finalized *types.StateCore) error {
	isReached := func(core *types.StateCore) bool { return core.GovernanceNonce >= f.Operation.Nonce }
	if f.Operation.Kind != types.KindIssue && f.Operation.Kind != types.KindRedeem || isReached(finalized) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Duration(config.SlotDurationMs)*time.Millisecond)
	defer cancel()
	if _, err := WaitForState(ctx, pool, sdk.Finalized, isReached); err != nil {
		return fmt.Errorf("the operation with nonce=%d is not finalized, so a reorg can change the next nonce; "+
			"wait for it, or draft ahead with --nonce %d and use that nonce for any replacement too: %w",
			f.Operation.Nonce-1, f.Operation.Nonce, err)
	}
	return nil
}

// IsRotationAfterUnfinalizedNonce reports whether the operation is a key rotation that a reorg can leave
// above the next nonce. It would then apply after a replacement with the lower nonce.
func (f *File) IsRotationAfterUnfinalizedNonce(finalized *types.StateCore) bool {
	previous := f.Operation
	if previous.Kind != types.KindRotateAccountKey && previous.Kind != types.KindRotateMemberKey || previous.Nonce == 0 {
		return false
	}
	previous.Nonce--
	return !transition.IsNonceUsed(finalized, previous)
}

func checkFinalizedIndex(name string, index, finalizedCount uint64) error {
	if index >= finalizedCount {
		return fmt.Errorf("%s=%d is not finalized yet, expected an index below %d", name, index, finalizedCount)
	}
	return nil
}
