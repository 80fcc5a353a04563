package transition

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
)

func isActiveMember(core *types.StateCore, member uint64) bool {
	return member < uint64(len(core.Members)) && core.Members[member].IsActive
}

// CheckPooledOperation runs every check of an operation in a block at slot on
// state, except the signer condition of GOV-SET-7. It does not modify state.
func CheckPooledOperation(chain consensus.Chain, state *types.State, slot uint64, signed types.SignedOperation) error {
	t := newBlockTransition(chain, consensus.Snapshot{State: state}, nil)
	t.core.Slot, t.isPooledOperation = slot, true
	return t.processOperation(signed)
}

// checkOperation applies GOV-1 to GOV-6 to an operation in a block at slot, and returns its payload.
func checkOperation(chain consensus.Chain, core *types.StateCore, slot uint64, signed types.SignedOperation) (types.Payload, error) {
	payload, err := checkUnsignedOperation(core, slot, signed)
	if err != nil {
		return nil, err
	}
	for _, approval := range signed.Approvals {
		if !types.VerifyEd(core.Members[approval.Member].PublicKey, signed.Operation, chain.GenesisRoot, approval.Signature) {
			return nil, rule.Errorf("GOV-6", "bad_approval_signature", "the approval of member=%d does not verify", approval.Member)
		}
	}
	return payload, nil
}

func checkUnsignedOperation(core *types.StateCore, slot uint64, signed types.SignedOperation) (types.Payload, error) {
	operation := signed.Operation
	payload, err := consensus.DecodePayload(operation)
	if err != nil {
		return nil, err
	}
	if isConsortium := types.IsConsortiumKind(operation.Kind); isConsortium && operation.Member != 0 {
		return nil, rule.Errorf("GOV-2", "wrong_authority", "member=%d, expected 0 for kind=%d", operation.Member, operation.Kind)
	} else if !isConsortium && !isActiveMember(core, operation.Member) {
		return nil, rule.Errorf("GOV-2", "wrong_authority", "member=%d, expected an active member", operation.Member)
	}
	if nonce := *getOperationNonce(core, operation); operation.Nonce != nonce {
		return nil, rule.Errorf("GOV-3", "wrong_operation_nonce", "nonce=%d, expected %d", operation.Nonce, nonce)
	}
	if slot > operation.ExpirySlot {
		return nil, rule.Errorf("GOV-4", "operation_expired", "expiry_slot=%d, expected at least %d", operation.ExpirySlot, slot)
	}
	return payload, checkApprovers(core, signed)
}

// IsNonceUsed reports whether the nonce of an existing authority has passed operation.
func IsNonceUsed(core *types.StateCore, operation types.Operation) bool {
	hasAuthority := types.IsConsortiumKind(operation.Kind) || operation.Member < uint64(len(core.Members))
	return hasAuthority && *getOperationNonce(core, operation) > operation.Nonce
}

// getOperationNonce returns the state's counter for the authority of operation.
func getOperationNonce(core *types.StateCore, operation types.Operation) *uint64 {
	if types.IsConsortiumKind(operation.Kind) {
		return &core.GovernanceNonce
	}
	return &core.Members[operation.Member].Nonce
}

// checkApprovers implements GOV-5.
func checkApprovers(core *types.StateCore, signed types.SignedOperation) error {
	approvals := signed.Approvals
	for index, approval := range approvals {
		if index > 0 && approval.Member <= approvals[index-1].Member || !isActiveMember(core, approval.Member) {
			return rule.Errorf("GOV-5", "wrong_approvals", "approvals[%d].member=%d, expected active members in ascending order", index, approval.Member)
		}
	}
	if !types.IsConsortiumKind(signed.Operation.Kind) {
		if len(approvals) != 1 || approvals[0].Member != signed.Operation.Member {
			return rule.Errorf("GOV-5", "wrong_approvals", "approval count=%d, expected exactly one, by member=%d", len(approvals), signed.Operation.Member)
		}
		return nil
	}
	activeCount := 0
	for _, member := range core.Members {
		if member.IsActive {
			activeCount++
		}
	}
	if 3*len(approvals) < 2*activeCount {
		return rule.Errorf("GOV-5", "wrong_approvals", "approval count=%d, expected two thirds of %d active members", len(approvals), activeCount)
	}
	return nil
}

func (t *blockTransition) processOperation(signed types.SignedOperation) error {
	check := func(core *types.StateCore, slot uint64, signed types.SignedOperation) (types.Payload, error) {
		return checkOperation(t.Chain, core, slot, signed)
	}
	if t.isProposal {
		check = checkUnsignedOperation
	}
	payload, err := check(t.core, t.core.Slot, signed)
	if err != nil {
		return err
	}
	*getOperationNonce(t.core, signed.Operation)++

	member := signed.Operation.Member
	switch payload := payload.(type) {
	case *types.Issue:
		return t.applyIssue(payload)
	case *types.Redeem:
		return t.applyRedeem(payload)
	case *types.AdmitMember:
		return t.applyAdmitMember(payload)
	case *types.RemoveMember:
		return t.applyRemoveMember(payload)
	case *types.ChangeSet:
		return t.applyChangeSet(payload)
	case *types.RotateMemberKey:
		return t.applyRotateMemberKey(payload)
	case *types.OpenAccounts:
		return t.applyOpenAccounts(member, payload)
	case *types.RotateAccountKey:
		return t.applyRotateAccountKey(member, payload)
	default:
		return t.applyRevokeCredential(member, payload.(*types.RevokeCredential))
	}
}

func (t *blockTransition) getAccount(ruleID string, index uint64) (*types.Account, error) {
	if index >= uint64(len(t.state.Accounts)) {
		return nil, rule.Errorf(ruleID, "unknown_account", "account=%d, expected below %d", index, len(t.state.Accounts))
	}
	return &t.state.Accounts[index], nil
}

func (t *blockTransition) checkUnusedMemberKey(ruleID string, key types.EdKey) error {
	if index := slices.IndexFunc(t.core.Members, func(member types.Member) bool { return member.PublicKey == key }); index >= 0 {
		return rule.Errorf(ruleID, "duplicate_key", "public_key=%s is the key of member=%d", key, index)
	}
	return nil
}

func (t *blockTransition) applyIssue(issue *types.Issue) error {
	account, err := t.getAccount("GOV-ISSUE-1", issue.Account)
	if err != nil {
		return err
	}
	if maximum := math.MaxUint64 - t.core.TotalSupply; issue.Amount > maximum {
		return rule.Errorf("GOV-ISSUE-2", "supply_overflow", "amount=%d, expected at most %d", issue.Amount, maximum)
	}
	account.Balance += issue.Amount
	t.core.TotalSupply += issue.Amount
	return nil
}

func (t *blockTransition) applyRedeem(redeem *types.Redeem) error {
	account, err := t.getAccount("GOV-REDEEM-1", redeem.Account)
	if err != nil {
		return err
	}
	if redeem.Amount > account.Balance {
		return rule.Errorf("GOV-REDEEM-2", "insufficient_funds", "amount=%d, expected at most balance=%d", redeem.Amount, account.Balance)
	}
	account.Balance -= redeem.Amount
	t.core.TotalSupply -= redeem.Amount
	return nil
}

func (t *blockTransition) applyAdmitMember(admit *types.AdmitMember) error {
	if len(t.core.Members) >= types.MaxMembers {
		return rule.Errorf("GOV-ADMIT-1", "registry_full", "member count=%d, expected below %d", len(t.core.Members), types.MaxMembers)
	}
	if err := t.checkUnusedMemberKey("GOV-ADMIT-2", admit.PublicKey); err != nil {
		return err
	}
	t.core.Members = append(t.core.Members, types.Member{PublicKey: admit.PublicKey, Name: admit.Name, IsActive: true})
	return nil
}

func (t *blockTransition) applyRemoveMember(remove *types.RemoveMember) error {
	if !isActiveMember(t.core, remove.Member) {
		return rule.Errorf("GOV-REMOVE-1", "unknown_member", "member=%d, expected an active member", remove.Member)
	}
	for _, entry := range consensus.GetCommittee(t.core.Sets) {
		if entry.Member == remove.Member {
			return rule.Errorf("GOV-REMOVE-2", "member_has_stake", "member=%d has group=%d in a validator set", remove.Member, entry.GroupID)
		}
	}
	t.core.Members[remove.Member].IsActive = false
	return nil
}

func (t *blockTransition) applyRotateMemberKey(rotate *types.RotateMemberKey) error {
	if !isActiveMember(t.core, rotate.Member) {
		return rule.Errorf("GOV-MEMBERKEY-1", "unknown_member", "member=%d, expected an active member", rotate.Member)
	}
	if err := t.checkUnusedMemberKey("GOV-MEMBERKEY-2", rotate.PublicKey); err != nil {
		return err
	}
	t.core.Members[rotate.Member].PublicKey = rotate.PublicKey
	return nil
}

func (t *blockTransition) applyOpenAccounts(member uint64, open *types.OpenAccounts) error {
	if len(open.PublicKeys) == 0 {
		return rule.Errorf("GOV-OPEN-1", "empty_operation", "key count=0, expected at least 1")
	}
	if count := len(t.state.Accounts) + len(open.PublicKeys); count > types.MaxAccounts {
		return rule.Errorf("GOV-OPEN-2", "registry_full", "account count=%d, expected at most %d", count, types.MaxAccounts)
	}
	for _, key := range open.PublicKeys {
		t.state.Accounts = append(t.state.Accounts, types.Account{PublicKey: key, Member: member})
	}
	return nil
}

func (t *blockTransition) applyRotateAccountKey(member uint64, rotate *types.RotateAccountKey) error {
	account, err := t.getAccount("GOV-ACCOUNTKEY-1", rotate.Account)
	if err != nil {
		return err
	}
	if account.Member != member {
		return rule.Errorf("GOV-ACCOUNTKEY-2", "not_account_owner", "account=%d has member=%d, expected %d", rotate.Account, account.Member, member)
	}
	account.PublicKey = rotate.PublicKey
	return nil
}

func (t *blockTransition) applyRevokeCredential(member uint64, revoke *types.RevokeCredential) error {
	revocation := types.Revocation{Member: member, Serial: revoke.Serial}
	if slices.Contains(t.core.Revocations, revocation) {
		return rule.Errorf("GOV-REVOKE-1", "already_revoked", "serial=%d of member=%d is revoked", revoke.Serial, member)
	}
	count := 0
	for _, earlier := range t.core.Revocations {
		if earlier.Member == member {
			count++
		}
	}
	if count >= types.MaxRevocationsPerMember {
		return rule.Errorf("GOV-REVOKE-2", "registry_full", "member=%d has %d revocations, expected below %d", member, count, types.MaxRevocationsPerMember)
	}
	t.core.Revocations = append(t.core.Revocations, revocation)
	return nil
}
