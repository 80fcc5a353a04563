package transition

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/edbatch"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// operationEffect runs a kind's checks and then applies its effect. An error leaves the state unchanged.
type operationEffect func(*run) error

func decodePayload[Payload any](operation *types.Operation, apply func(r *run, member uint64, payload *Payload) error) (operationEffect, error) {
	payload, err := types.Decode[Payload](operation.Payload)
	if err != nil {
		return nil, types.Reject("GOV-1", "malformed_operation", "payload of kind=%d: %v", operation.Kind, err)
	}
	return func(r *run) error { return apply(r, operation.Member, payload) }, nil
}

// decodeOperation implements GOV-1.
func decodeOperation(operation *types.Operation) (operationEffect, error) {
	switch operation.Kind {
	case types.KindIssue:
		return decodePayload(operation, (*run).issueMoney)
	case types.KindRedeem:
		return decodePayload(operation, (*run).redeemMoney)
	case types.KindAdmitMember:
		return decodePayload(operation, (*run).admitMember)
	case types.KindRemoveMember:
		return decodePayload(operation, (*run).removeMember)
	case types.KindChangeSet:
		return decodePayload(operation, (*run).changeSet)
	case types.KindRotateMemberKey:
		return decodePayload(operation, (*run).rotateMemberKey)
	case types.KindOpenAccounts:
		return decodePayload(operation, (*run).openAccounts)
	case types.KindRotateAccountKey:
		return decodePayload(operation, (*run).rotateAccountKey)
	case types.KindRevokeCredential:
		return decodePayload(operation, (*run).revokeCredential)
	}
	return nil, types.Reject("GOV-1", "malformed_operation", "kind=%d, expected 1..9", operation.Kind)
}

// CheckOperationForm implements GOV-1.
func CheckOperationForm(operation *types.Operation) error {
	_, err := decodeOperation(operation)
	return err
}

// CheckOperation implements GOSSIP-OPERATION-3: it runs the checks on head as if in a block at slot, with every group as a signer.
func (p *Processor) CheckOperation(head *state.State, slot uint64, signed *types.SignedOperation) error {
	current := &run{Draft: head.Edit(), processor: p, isAnySetLive: true}
	current.Slot = slot
	return current.applyOperation(signed)
}

// GetOperationNonce returns the nonce that an operation's authority has in a state; zero if it has no such member.
func GetOperationNonce(core *types.StateCore, operation *types.Operation) uint64 {
	if operation.IsConsortiumKind() {
		return core.GovernanceNonce
	}
	if operation.Member < uint64(len(core.Members)) {
		return core.Members[operation.Member].Nonce
	}
	return 0
}

// applyOperation leaves the state unchanged on an error. No kind reads a nonce, so the increment comes last.
func (r *run) applyOperation(signed *types.SignedOperation) error {
	operation := &signed.Operation
	effect, err := decodeOperation(operation)
	if err != nil {
		return err
	}
	if isConsortium := operation.IsConsortiumKind(); isConsortium && operation.Member != 0 || !isConsortium && !r.IsActiveMember(operation.Member) {
		return types.Reject("GOV-2", "wrong_authority", "member=%d for kind=%d, expected 0 for a consortium kind and otherwise an active member", operation.Member, operation.Kind)
	}
	if expected := GetOperationNonce(&r.StateCore, operation); operation.Nonce != expected {
		return types.Reject("GOV-3", "wrong_operation_nonce", "nonce=%d, expected %d", operation.Nonce, expected)
	}
	if r.Slot > operation.ExpirySlot {
		return types.Reject("GOV-4", "operation_expired", "expiry_slot=%d, expected at least %d", operation.ExpirySlot, r.Slot)
	}
	if err := r.checkApprovals(signed); err != nil {
		return err
	}
	if err := effect(r); err != nil {
		return err
	}
	if operation.IsConsortiumKind() {
		r.GovernanceNonce++
	} else {
		r.getMutableMember(operation.Member).Nonce++
	}
	return nil
}

// checkApprovals implements GOV-5 and GOV-6.
func (r *run) checkApprovals(signed *types.SignedOperation) error {
	operation, approvals := &signed.Operation, signed.Approvals
	for index, approval := range approvals {
		if !r.IsActiveMember(approval.Member) || index > 0 && approval.Member <= approvals[index-1].Member {
			return types.Reject("GOV-5", "wrong_approvals", "approval %d has member=%d, expected active members in ascending order", index, approval.Member)
		}
	}
	activeCount := 0
	for _, member := range r.Members {
		if member.IsActive {
			activeCount++
		}
	}
	if operation.IsConsortiumKind() && 3*len(approvals) < 2*activeCount {
		return types.Reject("GOV-5", "wrong_approvals", "approval_count=%d, expected two thirds of %d active members", len(approvals), activeCount)
	}
	if !operation.IsConsortiumKind() && (len(approvals) != 1 || approvals[0].Member != operation.Member) {
		return types.Reject("GOV-5", "wrong_approvals", "approval_count=%d, expected one approval by member=%d", len(approvals), operation.Member)
	}
	signingRoot := r.processor.Domains.Operation.GetSigningRoot(types.ComputeRoot(operation))
	for _, approval := range approvals {
		if !r.isTrusted && !edbatch.Verify(r.Members[approval.Member].PublicKey, signingRoot[:], approval.Signature) {
			return types.Reject("GOV-6", "bad_approval_signature", "the approval of member=%d does not verify", approval.Member)
		}
	}
	return nil
}

func (r *run) getMutableMember(member uint64) *types.Member {
	r.Members = slices.Clone(r.Members)
	return &r.Members[member]
}

func (r *run) getAccount(rule string, index uint64) (*types.Account, error) {
	if index >= r.Accounts.Len() {
		return nil, types.Reject(rule, "unknown_account", "account=%d, expected below %d", index, r.Accounts.Len())
	}
	return r.Accounts.GetMutable(index), nil
}

func (r *run) checkActiveMember(rule string, member uint64) error {
	if !r.IsActiveMember(member) {
		return types.Reject(rule, "unknown_member", "member=%d is not an active member", member)
	}
	return nil
}

func (r *run) checkNewMemberKey(rule string, key types.EdKey) error {
	if index := slices.IndexFunc(r.Members, func(member types.Member) bool { return member.PublicKey == key }); index >= 0 {
		return types.Reject(rule, "duplicate_key", "member=%d has public_key=%#x", index, key)
	}
	return nil
}

func (r *run) issueMoney(_ uint64, payload *types.SupplyChange) error {
	account, err := r.getAccount("GOV-ISSUE-1", payload.Account)
	if err != nil {
		return err
	}
	if limit := math.MaxUint64 - r.TotalSupply; payload.Amount > limit {
		return types.Reject("GOV-ISSUE-2", "supply_overflow", "amount=%d, expected at most %d", payload.Amount, limit)
	}
	account.Balance += payload.Amount
	r.TotalSupply += payload.Amount
	return nil
}

func (r *run) redeemMoney(_ uint64, payload *types.SupplyChange) error {
	account, err := r.getAccount("GOV-REDEEM-1", payload.Account)
	if err != nil {
		return err
	}
	if payload.Amount > account.Balance {
		return types.Reject("GOV-REDEEM-2", "insufficient_funds", "amount=%d, expected at most balance=%d", payload.Amount, account.Balance)
	}
	account.Balance -= payload.Amount
	r.TotalSupply -= payload.Amount
	return nil
}

func (r *run) admitMember(_ uint64, payload *types.AdmitMember) error {
	if len(r.Members) >= types.MaxMembers {
		return types.Reject("GOV-ADMIT-1", "registry_full", "member_count=%d, expected below %d", len(r.Members), types.MaxMembers)
	}
	if err := r.checkNewMemberKey("GOV-ADMIT-2", payload.PublicKey); err != nil {
		return err
	}
	r.Members = append(slices.Clip(r.Members), types.Member{PublicKey: payload.PublicKey, Name: payload.Name, IsActive: true})
	return nil
}

func (r *run) removeMember(_ uint64, payload *types.RemoveMember) error {
	if err := r.checkActiveMember("GOV-REMOVE-1", payload.Member); err != nil {
		return err
	}
	for _, entry := range r.Committee.Entries {
		if entry.Member == payload.Member {
			return types.Reject("GOV-REMOVE-2", "member_has_stake", "member=%d has group=%d in a set", payload.Member, entry.GroupID)
		}
	}
	r.getMutableMember(payload.Member).IsActive = false
	return nil
}

func (r *run) rotateMemberKey(_ uint64, payload *types.KeyRotation) error {
	if err := r.checkActiveMember("GOV-MEMBERKEY-1", payload.Index); err != nil {
		return err
	}
	if err := r.checkNewMemberKey("GOV-MEMBERKEY-2", payload.PublicKey); err != nil {
		return err
	}
	r.getMutableMember(payload.Index).PublicKey = payload.PublicKey
	return nil
}

func (r *run) openAccounts(member uint64, payload *types.OpenAccounts) error {
	if len(payload.PublicKeys) == 0 {
		return types.Reject("GOV-OPEN-1", "empty_operation", "public_keys is empty")
	}
	if count := r.Accounts.Len() + uint64(len(payload.PublicKeys)); count > types.MaxAccounts {
		return types.Reject("GOV-OPEN-2", "registry_full", "account_count=%d, expected at most %d", count, types.MaxAccounts)
	}
	for _, key := range payload.PublicKeys {
		r.Accounts.Append(types.Account{PublicKey: key, Member: member})
	}
	return nil
}

func (r *run) rotateAccountKey(member uint64, payload *types.KeyRotation) error {
	account, err := r.getAccount("GOV-ACCOUNTKEY-1", payload.Index)
	if err != nil {
		return err
	}
	if account.Member != member {
		return types.Reject("GOV-ACCOUNTKEY-2", "not_account_owner", "account=%d has member=%d, expected %d", payload.Index, account.Member, member)
	}
	account.PublicKey = payload.PublicKey
	return nil
}

func (r *run) revokeCredential(member uint64, payload *types.RevokeCredential) error {
	revokedCount := 0
	for _, revocation := range r.Revocations {
		if revocation.Member != member {
			continue
		}
		if revokedCount++; revocation.Serial == payload.Serial {
			return types.Reject("GOV-REVOKE-1", "already_revoked", "member=%d revoked serial=%d before", member, payload.Serial)
		}
	}
	if revokedCount >= types.MaxRevocationsPerMember {
		return types.Reject("GOV-REVOKE-2", "registry_full", "member=%d has %d revocations, the limit", member, revokedCount)
	}
	r.Revocations = append(slices.Clip(r.Revocations), types.Revocation{Member: member, Serial: payload.Serial})
	return nil
}
