package transition

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/edbatch"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// effect runs the checks of one operation's kind and applies it for member.
type effect func(e *execution, member uint64) error

func decodeEffect[Payload any](payload []byte, apply func(*execution, uint64, *Payload) error) (effect, error) {
	decoded, err := ssz.Decode[Payload](payload)
	if err != nil {
		return nil, rule.NewError("GOV-1", rule.CodeMalformedOperation, "payload: %v", err)
	}
	return func(e *execution, member uint64) error { return apply(e, member, decoded) }, nil
}

// decodeOperation implements GOV-1.
func decodeOperation(operation *types.Operation) (effect, error) {
	switch operation.Kind {
	case types.KindIssue:
		return decodeEffect(operation.Payload, (*execution).issueMoney)
	case types.KindRedeem:
		return decodeEffect(operation.Payload, (*execution).redeemMoney)
	case types.KindAdmitMember:
		return decodeEffect(operation.Payload, (*execution).admitMember)
	case types.KindRemoveMember:
		return decodeEffect(operation.Payload, (*execution).removeMember)
	case types.KindChangeSet:
		return decodeEffect(operation.Payload, (*execution).changeSet)
	case types.KindRotateMemberKey:
		return decodeEffect(operation.Payload, (*execution).rotateMemberKey)
	case types.KindOpenAccounts:
		return decodeEffect(operation.Payload, (*execution).openAccounts)
	case types.KindRotateAccountKey:
		return decodeEffect(operation.Payload, (*execution).rotateAccountKey)
	case types.KindRevokeCredential:
		return decodeEffect(operation.Payload, (*execution).revokeCredential)
	}
	return nil, rule.NewError("GOV-1", rule.CodeMalformedOperation, "kind=%d, expected 1..9", operation.Kind)
}

// CheckOperationForm implements GOV-1.
func CheckOperationForm(operation *types.Operation) error {
	_, err := decodeOperation(operation)
	return err
}

// CheckOperation implements GOSSIP-OPERATION-3 on s, which it does not change.
func (r *Rules) CheckOperation(s *state.State, slot uint64, operation *types.SignedOperation) error {
	e := &execution{rules: r, state: s.Clone(), isSignerCheckSkipped: true}
	e.state.Core.Slot = slot
	return e.processOperation(operation)
}

// GetOperationNonce returns the next nonce of the operation's authority in s; 0 for an unknown member.
func GetOperationNonce(s *state.State, operation *types.Operation) uint64 {
	if operation.IsConsortium() {
		return s.Core.GovernanceNonce
	}
	if operation.Member < uint64(len(s.Core.Members)) {
		return s.Core.Members[operation.Member].Nonce
	}
	return 0
}

// processOperation implements GOV-1 to GOV-6 and the kind's rules. On error, the state may have changed.
func (e *execution) processOperation(signed *types.SignedOperation) error {
	operation, core := &signed.Operation, &e.state.Core
	apply, err := decodeOperation(operation)
	if err != nil {
		return err
	}
	if operation.IsConsortium() && operation.Member != 0 || !operation.IsConsortium() && !e.state.IsActiveMember(operation.Member) {
		return rule.NewError("GOV-2", rule.CodeWrongAuthority, "kind=%d has member=%d, expected 0 for the consortium or else an active member", operation.Kind, operation.Member)
	}
	if expected := GetOperationNonce(e.state, operation); operation.Nonce != expected {
		return rule.NewError("GOV-3", rule.CodeWrongOperationNonce, "nonce=%d, expected %d", operation.Nonce, expected)
	}
	if core.Slot > operation.ExpirySlot {
		return rule.NewError("GOV-4", rule.CodeOperationExpired, "expiry_slot=%d, expected at least %d", operation.ExpirySlot, core.Slot)
	}
	if err := e.checkApprovals(signed); err != nil {
		return err
	}
	if operation.IsConsortium() {
		core.GovernanceNonce++
	} else {
		(*e.state.EditMembers())[operation.Member].Nonce++
	}
	return apply(e, operation.Member)
}

// checkApprovals implements GOV-5 and GOV-6.
func (e *execution) checkApprovals(signed *types.SignedOperation) error {
	approvals, members := signed.Approvals, e.state.Core.Members
	for i, approval := range approvals {
		if !e.state.IsActiveMember(approval.Member) || i > 0 && approval.Member <= approvals[i-1].Member {
			return rule.NewError("GOV-5", rule.CodeWrongApprovals, "approval %d has member=%d, expected active members in ascending order", i, approval.Member)
		}
	}
	if signed.Operation.IsConsortium() {
		activeCount := 0
		for i := range members {
			if members[i].IsActive {
				activeCount++
			}
		}
		if 3*len(approvals) < 2*activeCount {
			return rule.NewError("GOV-5", rule.CodeWrongApprovals, "approval count=%d, expected two thirds of %d active members", len(approvals), activeCount)
		}
	} else if len(approvals) != 1 || approvals[0].Member != signed.Operation.Member {
		return rule.NewError("GOV-5", rule.CodeWrongApprovals, "approval count=%d, expected only that of member=%d", len(approvals), signed.Operation.Member)
	}
	message := e.rules.Domains.Operation.ComputeMessage(ssz.Root(&signed.Operation))
	invalid := e.rules.Ed25519.FindInvalid(len(approvals), func(i int, item *edbatch.Item) {
		*item = edbatch.Item{PublicKey: members[approvals[i].Member].PublicKey, Message: message, Signature: approvals[i].Signature}
	})
	if len(invalid) > 0 {
		return rule.NewError("GOV-6", rule.CodeBadApprovalSignature, "the approval of member=%d does not verify", approvals[invalid[0]].Member)
	}
	return nil
}

func (e *execution) editAccount(ruleID string, index uint64) (*types.AccountTail, error) {
	if !e.state.HasAccount(index) {
		return nil, rule.NewError(ruleID, rule.CodeUnknownAccount, "account=%d, expected below %d", index, e.state.Accounts.Len())
	}
	return e.state.Accounts.EditTail(int(index)), nil
}

func (e *execution) editActiveMember(ruleID string, index uint64) (*types.Member, error) {
	if !e.state.IsActiveMember(index) {
		return nil, rule.NewError(ruleID, rule.CodeUnknownMember, "member=%d, expected an existing, active member", index)
	}
	return &(*e.state.EditMembers())[index], nil
}

func (e *execution) checkUnusedMemberKey(ruleID string, key types.EdKey) error {
	if index := slices.IndexFunc(e.state.Core.Members, func(member types.Member) bool { return member.PublicKey == key }); index >= 0 {
		return rule.NewError(ruleID, rule.CodeDuplicateKey, "public_key=%#x is the key of member=%d", key, index)
	}
	return nil
}

func (e *execution) issueMoney(_ uint64, payload *types.Issue) error {
	account, err := e.editAccount("GOV-ISSUE-1", payload.Account)
	if err != nil {
		return err
	}
	if limit := math.MaxUint64 - e.state.Core.TotalSupply; payload.Amount > limit {
		return rule.NewError("GOV-ISSUE-2", rule.CodeSupplyOverflow, "amount=%d, expected at most %d", payload.Amount, limit)
	}
	account.Balance += payload.Amount
	e.state.Core.TotalSupply += payload.Amount
	return nil
}

func (e *execution) redeemMoney(_ uint64, payload *types.Redeem) error {
	account, err := e.editAccount("GOV-REDEEM-1", payload.Account)
	if err != nil {
		return err
	}
	if payload.Amount > account.Balance {
		return rule.NewError("GOV-REDEEM-2", rule.CodeInsufficientFunds, "amount=%d, expected at most balance=%d", payload.Amount, account.Balance)
	}
	account.Balance -= payload.Amount
	e.state.Core.TotalSupply -= payload.Amount
	return nil
}

func (e *execution) admitMember(_ uint64, payload *types.AdmitMember) error {
	if len(e.state.Core.Members) >= types.MaxMembers {
		return rule.NewError("GOV-ADMIT-1", rule.CodeRegistryFull, "member count=%d, expected below %d", len(e.state.Core.Members), types.MaxMembers)
	}
	if err := e.checkUnusedMemberKey("GOV-ADMIT-2", payload.PublicKey); err != nil {
		return err
	}
	members := e.state.EditMembers()
	*members = append(*members, types.Member{PublicKey: payload.PublicKey, Name: payload.Name, IsActive: true})
	return nil
}

func (e *execution) removeMember(_ uint64, payload *types.RemoveMember) error {
	member, err := e.editActiveMember("GOV-REMOVE-1", payload.Member)
	if err != nil {
		return err
	}
	for _, entry := range e.state.Committee.Entries {
		if entry.Member == payload.Member {
			return rule.NewError("GOV-REMOVE-2", rule.CodeMemberHasStake, "member=%d has group=%d in a set", payload.Member, entry.GroupID)
		}
	}
	member.IsActive = false
	return nil
}

func (e *execution) rotateMemberKey(_ uint64, payload *types.RotateMemberKey) error {
	member, err := e.editActiveMember("GOV-MEMBERKEY-1", payload.Member)
	if err != nil {
		return err
	}
	if err := e.checkUnusedMemberKey("GOV-MEMBERKEY-2", payload.PublicKey); err != nil {
		return err
	}
	member.PublicKey = payload.PublicKey
	return nil
}

func (e *execution) openAccounts(member uint64, payload *types.OpenAccounts) error {
	if len(payload.PublicKeys) == 0 {
		return rule.NewError("GOV-OPEN-1", rule.CodeEmptyOperation, "public_keys is empty, expected at least one key")
	}
	if count := e.state.Accounts.Len() + len(payload.PublicKeys); count > types.MaxAccounts {
		return rule.NewError("GOV-OPEN-2", rule.CodeRegistryFull, "account count=%d, expected at most %d", count, types.MaxAccounts)
	}
	for _, key := range payload.PublicKeys {
		e.state.Accounts.Append(types.Account{PublicKey: key, Member: member})
	}
	return nil
}

func (e *execution) rotateAccountKey(member uint64, payload *types.RotateAccountKey) error {
	account, err := e.editAccount("GOV-ACCOUNTKEY-1", payload.Account)
	if err != nil {
		return err
	}
	if account.Member != member {
		return rule.NewError("GOV-ACCOUNTKEY-2", rule.CodeNotAccountOwner, "member=%d, expected %d for account=%d", member, account.Member, payload.Account)
	}
	rotated := e.state.Accounts.Get(int(payload.Account))
	rotated.PublicKey = payload.PublicKey
	e.state.Accounts.Set(int(payload.Account), rotated)
	return nil
}

func (e *execution) revokeCredential(member uint64, payload *types.RevokeCredential) error {
	revokedCount := 0
	for _, revocation := range e.state.Core.Revocations {
		if revocation.Member != member {
			continue
		}
		if revocation.Serial == payload.Serial {
			return rule.NewError("GOV-REVOKE-1", rule.CodeAlreadyRevoked, "member=%d has already revoked serial=%d", member, payload.Serial)
		}
		revokedCount++
	}
	if revokedCount >= types.MaxRevocationsPerMember {
		return rule.NewError("GOV-REVOKE-2", rule.CodeRegistryFull, "member=%d has %d revocations, expected below %d", member, revokedCount, types.MaxRevocationsPerMember)
	}
	revocations := e.state.EditRevocations()
	*revocations = append(*revocations, types.Revocation{Member: member, Serial: payload.Serial})
	return nil
}
