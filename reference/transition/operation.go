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
// state, except the signer condition of GOV-SET-7, and those of FC-POLICY-1. It does not modify state.
func CheckPooledOperation(chain consensus.Chain, state *types.State, slot uint64, signed types.SignedOperation) error {
	return newPoolTransition(chain, state, slot).processOperation(signed)
}

// CheckDraftedOperation is CheckPooledOperation for an operation that has no approvals yet.
func CheckDraftedOperation(chain consensus.Chain, state *types.State, slot uint64, operation types.Operation) error {
	t := newPoolTransition(chain, state, slot)
	payload, err := t.checkUnsignedOperation(operation)
	if err != nil {
		return err
	}
	return t.applyOperation(operation, payload)
}

func newPoolTransition(chain consensus.Chain, state *types.State, slot uint64) *blockTransition {
	position := state.Core.GetInitialPosition(slot)
	t := newBlockTransition(chain, consensus.Snapshot{State: state}, &types.SignedBlock{Header: types.BlockHeader{Position: position}})
	t.core.Position, t.isPooledOperation = position, true
	return t
}

// checkApprovalSignatures requires approvals that passed GOV-5.
func (t *blockTransition) checkApprovalSignatures(signed types.SignedOperation) error {
	for _, approval := range signed.Approvals {
		key := t.core.Members[approval.Member].PublicKey
		if t.refusesKey(key) || !types.VerifyEd(key, signed.Operation, t.GenesisRoot, approval.Signature) {
			return rule.Errorf("GOV-6", rule.BadApprovalSignature, "the approval of member=%d does not verify", approval.Member)
		}
	}
	return nil
}

// checkUnsignedOperation applies the checks before GOV-5, and returns the payload.
func (t *blockTransition) checkUnsignedOperation(operation types.Operation) (types.Payload, error) {
	core, slot := t.core, t.core.Position.GetSlot()
	payload, err := consensus.DecodePayload(operation)
	if err != nil {
		return nil, err
	}
	firstVersion := types.GetFirstVersion(operation.Kind)
	if t.version < firstVersion && firstVersion >= types.Version3 {
		// Programs that lack version 3 do not know these kinds, and give this code.
		return nil, rule.Errorf("GOV-1", rule.MalformedOperation, "kind=%d needs protocol version=%d, but the slot has version=%d", operation.Kind, firstVersion,
			t.version)
	}
	if t.version < firstVersion {
		return nil, rule.Errorf("GOV-7", rule.WrongVersion, "protocol version=%d, expected at least %d for kind=%d", t.version, firstVersion, operation.Kind)
	}
	isConsortium := types.IsConsortiumKind(operation.Kind)
	if isConsortium && operation.Member != 0 {
		return nil, rule.Errorf("GOV-2", rule.WrongAuthority, "member=%d, expected 0 for kind=%d", operation.Member, operation.Kind)
	}
	if !isConsortium && !isActiveMember(core, operation.Member) {
		return nil, rule.Errorf("GOV-2", rule.WrongAuthority, "member=%d, expected an active member", operation.Member)
	}
	if nonce := *getOperationNonce(core, operation); operation.Nonce != nonce {
		return nil, rule.Errorf("GOV-3", rule.WrongOperationNonce, "nonce=%d, expected %d", operation.Nonce, nonce)
	}
	if slot > operation.ExpirySlot {
		return nil, rule.Errorf("GOV-4", rule.OperationExpired, "expiry_slot=%d, expected at least %d", operation.ExpirySlot, slot)
	}
	return payload, nil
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

func (t *blockTransition) checkApprovers(signed types.SignedOperation) error {
	core, approvals := t.core, signed.Approvals
	for index, approval := range approvals {
		if index > 0 && approval.Member <= approvals[index-1].Member || !isActiveMember(core, approval.Member) {
			return rule.Errorf("GOV-5", rule.WrongApprovals, "approvals[%d].member=%d, expected active members in ascending order", index, approval.Member)
		}
	}
	if !types.IsConsortiumKind(signed.Operation.Kind) {
		if len(approvals) != 1 || approvals[0].Member != signed.Operation.Member {
			return rule.Errorf("GOV-5", rule.WrongApprovals, "approval count=%d, expected exactly one, by member=%d", len(approvals), signed.Operation.Member)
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
		return rule.Errorf("GOV-5", rule.WrongApprovals, "approval count=%d, expected two thirds of %d active members", len(approvals), activeCount)
	}
	approvingGroups := consensus.Signers{}
	for _, entry := range core.Sets.Active {
		approvingGroups[entry.GroupID] = slices.ContainsFunc(approvals, func(approval types.Approval) bool { return approval.Member == entry.Member })
	}
	if t.version >= types.Version2 && !approvingGroups.HoldTwoThirds(core.Sets.Active) {
		return rule.Errorf("GOV-5", rule.WrongApprovals, "approval count=%d, expected members that hold two thirds of the active stake", len(approvals))
	}
	return nil
}

func (t *blockTransition) processOperation(signed types.SignedOperation) error {
	payload, err := t.checkUnsignedOperation(signed.Operation)
	if err != nil {
		return err
	}
	if err := t.checkApprovers(signed); err != nil {
		return err
	}
	if !t.isProposal {
		if err := t.checkApprovalSignatures(signed); err != nil {
			return err
		}
	}
	return t.applyOperation(signed.Operation, payload)
}

func (t *blockTransition) applyOperation(operation types.Operation, payload types.Payload) error {
	for _, key := range types.GetEdKeys(payload) {
		if t.refusesKey(key) {
			return rule.Errorf("GOV-8", rule.WeakKey, "public_key=%s, expected a curve point that is not of small order", key)
		}
	}
	*getOperationNonce(t.core, operation) = operation.GetNextNonce(t.version)

	member := operation.Member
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
	case *types.ScheduleUpgrade:
		return t.applyScheduleUpgrade(payload)
	case *types.SetAccountAllowance:
		return t.applySetAccountAllowance(payload)
	case *types.SetBlockLimit:
		return t.applySetBlockLimit(payload)
	case *types.SetSegmentInterval:
		return t.applySetSegmentInterval(payload)
	case *types.SuspendMember:
		return t.applySuspendMember(payload)
	case *types.BlockAccounts:
		t.applyBlockAccounts(member, payload)
		return nil
	default:
		return t.applyRevokeCredential(member, payload.(*types.RevokeCredential))
	}
}

func (t *blockTransition) getAccount(ruleID string, index uint64) (*types.Account, error) {
	if index >= uint64(len(t.state.Accounts)) {
		return nil, rule.Errorf(ruleID, rule.UnknownAccount, "account=%d, expected below %d", index, len(t.state.Accounts))
	}
	return t.editAccount(index), nil
}

func (t *blockTransition) checkUnusedMemberKey(ruleID string, key types.EdKey) error {
	if index := slices.IndexFunc(t.core.Members, func(member types.Member) bool { return member.PublicKey == key }); index >= 0 {
		return rule.Errorf(ruleID, rule.DuplicateKey, "public_key=%s is the key of member=%d", key, index)
	}
	return nil
}

func (t *blockTransition) applyIssue(issue *types.Issue) error {
	account, err := t.getAccount("GOV-ISSUE-1", issue.Account)
	if err != nil {
		return err
	}
	if maximum := math.MaxUint64 - t.core.TotalSupply; issue.Amount > maximum {
		return rule.Errorf("GOV-ISSUE-2", rule.SupplyOverflow, "amount=%d, expected at most %d", issue.Amount, maximum)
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
		return rule.Errorf("GOV-REDEEM-2", rule.InsufficientFunds, "amount=%d, expected at most balance=%d", redeem.Amount, account.Balance)
	}
	account.Balance -= redeem.Amount
	t.core.TotalSupply -= redeem.Amount
	return nil
}

func (t *blockTransition) applyAdmitMember(admit *types.AdmitMember) error {
	if len(t.core.Members) >= types.MaxMembers {
		return rule.Errorf("GOV-ADMIT-1", rule.RegistryFull, "member count=%d, expected below %d", len(t.core.Members), types.MaxMembers)
	}
	if err := t.checkUnusedMemberKey("GOV-ADMIT-2", admit.PublicKey); err != nil {
		return err
	}
	t.core.Members = append(t.core.Members, types.Member{PublicKey: admit.PublicKey, Name: admit.Name, IsActive: true})
	if t.core.Shape >= types.ExtendedShape {
		t.core.AccountAllowances = append(t.core.AccountAllowances, types.DefaultAccountAllowance)
	}
	if t.core.Shape >= types.LedgerShape {
		t.state.AddLedgers(1)
	}
	return nil
}

func (t *blockTransition) applyRemoveMember(remove *types.RemoveMember) error {
	if !isActiveMember(t.core, remove.Member) {
		return rule.Errorf("GOV-REMOVE-1", rule.UnknownMember, "member=%d, expected an active member", remove.Member)
	}
	for _, entry := range consensus.GetCommittee(t.core.Sets) {
		if entry.Member == remove.Member {
			return rule.Errorf("GOV-REMOVE-2", rule.MemberHasStake, "member=%d has group=%d in a validator set", remove.Member, entry.GroupID)
		}
	}
	t.core.Members[remove.Member].IsActive = false
	return nil
}

func (t *blockTransition) applyRotateMemberKey(rotate *types.RotateMemberKey) error {
	if !isActiveMember(t.core, rotate.Member) {
		return rule.Errorf("GOV-MEMBERKEY-1", rule.UnknownMember, "member=%d, expected an active member", rotate.Member)
	}
	if err := t.checkUnusedMemberKey("GOV-MEMBERKEY-2", rotate.PublicKey); err != nil {
		return err
	}
	t.core.Members[rotate.Member].PublicKey = rotate.PublicKey
	return nil
}

func (t *blockTransition) applyOpenAccounts(member uint64, open *types.OpenAccounts) error {
	if len(open.PublicKeys) == 0 {
		return rule.Errorf("GOV-OPEN-1", rule.EmptyOperation, "key count=0, expected at least 1")
	}
	if err := t.useAllowance(member, uint64(len(open.PublicKeys))); err != nil {
		return err
	}
	if count := len(t.state.Accounts) + len(open.PublicKeys); count > types.MaxAccounts {
		return rule.Errorf("GOV-OPEN-2", rule.RegistryFull, "account count=%d, expected at most %d", count, types.MaxAccounts)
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
		return rule.Errorf("GOV-ACCOUNTKEY-2", rule.NotAccountOwner, "account=%d has member=%d, expected %d", rotate.Account, account.Member, member)
	}
	account.PublicKey = rotate.PublicKey
	return nil
}

func (t *blockTransition) applyRevokeCredential(member uint64, revoke *types.RevokeCredential) error {
	revocation := types.Revocation{Member: member, Serial: revoke.Serial}
	if slices.Contains(t.core.Revocations, revocation) {
		return rule.Errorf("GOV-REVOKE-1", rule.AlreadyRevoked, "serial=%d of member=%d is revoked", revoke.Serial, member)
	}
	count := 0
	for _, earlier := range t.core.Revocations {
		if earlier.Member == member {
			count++
		}
	}
	if count >= types.MaxRevocationsPerMember {
		return rule.Errorf("GOV-REVOKE-2", rule.RegistryFull, "member=%d has %d revocations, expected below %d", member, count, types.MaxRevocationsPerMember)
	}
	t.core.Revocations = append(t.core.Revocations, revocation)
	return nil
}
