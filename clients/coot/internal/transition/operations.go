package transition

import (
	"encoding/binary"
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/edbatch"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// decodedOperation is a payload with its kind's handler.
type decodedOperation struct {
	payload any
	// apply runs the kind's checks and then its effect. An error leaves the state unchanged.
	apply func(*execution) error
}

// listKeys returns the Ed25519 keys that the operation would store.
func (d *decodedOperation) listKeys() []types.EdKey {
	switch payload := d.payload.(type) {
	case *types.AdmitMember:
		return []types.EdKey{payload.PublicKey}
	case *types.KeyRotation:
		return []types.EdKey{payload.PublicKey}
	case *types.OpenAccounts:
		return payload.PublicKeys
	}
	return nil
}

func decodePayload[Payload any](operation *types.Operation, apply func(e *execution, member uint64, payload *Payload) error) (*decodedOperation, error) {
	payload, err := types.Decode[Payload](operation.Payload)
	if err != nil {
		return nil, types.Reject("GOV-1", types.CodeMalformedOperation, "payload of kind=%d: %v", operation.Kind, err)
	}
	return &decodedOperation{payload, func(e *execution) error { return apply(e, operation.Member, payload) }}, nil
}

// decodeOperation decodes the payload as the type of its kind (GOV-1).
func decodeOperation(operation *types.Operation) (*decodedOperation, error) {
	switch operation.Kind {
	case types.KindIssue:
		return decodePayload(operation, (*execution).issueMoney)
	case types.KindRedeem:
		return decodePayload(operation, (*execution).redeemMoney)
	case types.KindAdmitMember:
		return decodePayload(operation, (*execution).admitMember)
	case types.KindRemoveMember:
		return decodePayload(operation, (*execution).removeMember)
	case types.KindChangeSet:
		return decodePayload(operation, (*execution).changeSet)
	case types.KindRotateMemberKey:
		return decodePayload(operation, (*execution).rotateMemberKey)
	case types.KindOpenAccounts:
		return decodePayload(operation, (*execution).openAccounts)
	case types.KindRotateAccountKey:
		return decodePayload(operation, (*execution).rotateAccountKey)
	case types.KindRevokeCredential:
		return decodePayload(operation, (*execution).revokeCredential)
	case types.KindScheduleUpgrade:
		return decodePayload(operation, (*execution).scheduleUpgrade)
	case types.KindSetAccountAllowance:
		return decodePayload(operation, (*execution).setAccountAllowance)
	case types.KindSetBlockLimit:
		return decodePayload(operation, (*execution).setBlockLimit)
	case types.KindSetSegmentInterval:
		return decodePayload(operation, (*execution).setSegmentInterval)
	case types.KindSuspendMember:
		return decodePayload(operation, (*execution).suspendMember)
	case types.KindBlockAccounts:
		return decodePayload(operation, (*execution).blockAccounts)
	}
	return nil, types.Reject("GOV-1", types.CodeMalformedOperation, "kind=%d, expected 1..15", operation.Kind)
}

// CheckOperationForm requires a known kind and a payload of that kind's type, and needs no state (GOV-1).
func CheckOperationForm(operation *types.Operation) error {
	_, err := decodeOperation(operation)
	return err
}

// CheckOperation decides whether an operation is worth relaying (GOSSIP-OPERATION-3): it runs the checks on head as if in a block at
// slot, with every group as a signer.
func (p *Processor) CheckOperation(head *state.State, slot uint64, signed *types.SignedOperation) error {
	current := &execution{Draft: head.Edit(), processor: p, version: head.GetUpgrade().GetVersion(slot), appliesPolicy: true, isAnySetLive: true}
	current.Position = types.NewSlotPosition(slot)
	current.adoptShape()
	if signed.Operation.Kind == types.KindChangeSet && len(head.Sets.Pending) > 0 {
		// The next change may be pooled while this one is pending.
		if change, err := types.Decode[types.ChangeSet](signed.Operation.Payload); err == nil && change.SetNumber == head.Sets.SetNumber+1 {
			current.promotePending()
		}
	}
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
func (e *execution) applyOperation(signed *types.SignedOperation) error {
	operation := &signed.Operation
	if operation.Kind > types.KindSetBlockLimit && e.version < types.Version3 {
		return types.Reject("GOV-1", types.CodeMalformedOperation, "kind=%d in version=%d, expected 1..12", operation.Kind, e.version)
	}
	decoded, err := decodeOperation(operation)
	if err != nil {
		return err
	}
	if operation.Kind > types.KindScheduleUpgrade && e.version < types.Version2 {
		return types.Reject("GOV-7", types.CodeWrongVersion, "kind=%d in version=%d, expected version 2 or later", operation.Kind, e.version)
	}
	if isConsortium := operation.IsConsortiumKind(); isConsortium && operation.Member != 0 || !isConsortium && !e.IsActiveMember(operation.Member) {
		return types.Reject("GOV-2", types.CodeWrongAuthority, "member=%d for kind=%d, expected 0 for a consortium kind and otherwise an active member",
			operation.Member, operation.Kind)
	}
	if expected := GetOperationNonce(&e.StateCore, operation); operation.Nonce != expected {
		return types.Reject("GOV-3", types.CodeWrongOperationNonce, "nonce=%d, expected %d", operation.Nonce, expected)
	}
	if e.Position.GetSlot() > operation.ExpirySlot {
		return types.Reject("GOV-4", types.CodeOperationExpired, "expiry_slot=%d, expected at least %d", operation.ExpirySlot, e.Position)
	}
	if err := e.checkApprovals(signed); err != nil {
		return err
	}
	for _, key := range decoded.listKeys() {
		if e.refusesWeakKeys() && !e.isTrusted && edbatch.IsWeak(key) {
			return types.Reject("GOV-8", types.CodeWeakKey, "public_key=%s has small order or does not decode", key)
		}
	}
	if err := decoded.apply(e); err != nil {
		return err
	}
	increment := uint64(1)
	if e.version >= types.Version3 {
		// The next nonce then names this operation, so the successor of an orphaned one cannot follow it.
		root := types.ComputeRoot(operation)
		increment += uint64(binary.LittleEndian.Uint32(root[:]))
	}
	if operation.IsConsortiumKind() {
		e.GovernanceNonce += increment
	} else {
		e.editMember(operation.Member).Nonce += increment
	}
	return nil
}

// checkApprovals requires valid signatures of enough active members for the operation's kind (GOV-5, GOV-6).
func (e *execution) checkApprovals(signed *types.SignedOperation) error {
	operation, approvals := &signed.Operation, signed.Approvals
	var stake uint64
	for index, approval := range approvals {
		stake += e.Committee.GetMemberStake(approval.Member)
		if !e.IsActiveMember(approval.Member) || index > 0 && approval.Member <= approvals[index-1].Member {
			return types.Reject("GOV-5", types.CodeWrongApprovals, "approval %d has member=%d, expected active members in ascending order", index, approval.Member)
		}
	}
	activeCount := 0
	for _, member := range e.Members {
		if member.IsActive {
			activeCount++
		}
	}
	if operation.IsConsortiumKind() && 3*len(approvals) < 2*activeCount {
		return types.Reject("GOV-5", types.CodeWrongApprovals, "approval_count=%d, expected two thirds of %d active members", len(approvals), activeCount)
	}
	if operation.IsConsortiumKind() && e.version >= types.Version2 && !e.Committee.CanBeQuorum(stake) {
		return types.Reject("GOV-5", types.CodeWrongApprovals, "the approving members have stake=%d, expected two thirds of %d", stake, e.Committee.GetTotalStake())
	}
	if !operation.IsConsortiumKind() && (len(approvals) != 1 || approvals[0].Member != operation.Member) {
		return types.Reject("GOV-5", types.CodeWrongApprovals, "approval_count=%d, expected one approval by member=%d", len(approvals), operation.Member)
	}
	signingRoot := e.processor.Domains.Operation.GetSigningRoot(types.ComputeRoot(operation))
	for _, approval := range approvals {
		key := e.Members[approval.Member].PublicKey
		if e.refusesWeakKeys() && edbatch.HasSmallOrder(key) || !e.isTrusted && !edbatch.Verify(key, signingRoot[:], approval.Signature) {
			return types.Reject("GOV-6", types.CodeBadApprovalSignature, "the approval of member=%d does not verify", approval.Member)
		}
	}
	return nil
}

func (e *execution) editMember(member uint64) *types.Member {
	e.Members = slices.Clone(e.Members)
	return &e.Members[member]
}

func (e *execution) getAccount(rule string, index uint64) (*state.Account, error) {
	if index >= e.Accounts.Len() {
		return nil, types.Reject(rule, types.CodeUnknownAccount, "account=%d, expected below %d", index, e.Accounts.Len())
	}
	return new(e.Accounts.EditAccount(index)), nil
}

func (e *execution) checkActiveMember(rule string, member uint64) error {
	if !e.IsActiveMember(member) {
		return types.Reject(rule, types.CodeUnknownMember, "member=%d is not an active member", member)
	}
	return nil
}

func (e *execution) checkNewMemberKey(rule string, key types.EdKey) error {
	if index := slices.IndexFunc(e.Members, func(member types.Member) bool { return member.PublicKey == key }); index >= 0 {
		return types.Reject(rule, types.CodeDuplicateKey, "member=%d has public_key=%#x", index, key)
	}
	return nil
}

func (e *execution) issueMoney(_ uint64, payload *types.SupplyChange) error {
	account, err := e.getAccount("GOV-ISSUE-1", payload.Account)
	if err != nil {
		return err
	}
	if limit := math.MaxUint64 - e.TotalSupply; payload.Amount > limit {
		return types.Reject("GOV-ISSUE-2", types.CodeSupplyOverflow, "amount=%d, expected at most %d", payload.Amount, limit)
	}
	account.Balance += payload.Amount
	e.TotalSupply += payload.Amount
	return nil
}

func (e *execution) redeemMoney(_ uint64, payload *types.SupplyChange) error {
	account, err := e.getAccount("GOV-REDEEM-1", payload.Account)
	if err != nil {
		return err
	}
	if payload.Amount > account.Balance {
		return types.Reject("GOV-REDEEM-2", types.CodeInsufficientFunds, "amount=%d, expected at most balance=%d", payload.Amount, account.Balance)
	}
	account.Balance -= payload.Amount
	e.TotalSupply -= payload.Amount
	return nil
}

func (e *execution) admitMember(_ uint64, payload *types.AdmitMember) error {
	if len(e.Members) >= types.MaxMembers {
		return types.Reject("GOV-ADMIT-1", types.CodeRegistryFull, "member_count=%d, expected below %d", len(e.Members), types.MaxMembers)
	}
	if err := e.checkNewMemberKey("GOV-ADMIT-2", payload.PublicKey); err != nil {
		return err
	}
	e.Members = append(slices.Clip(e.Members), types.Member{PublicKey: payload.PublicKey, Name: payload.Name, IsActive: true})
	if e.Shape >= types.ShapeLedger {
		e.AppendLedger()
	}
	if e.Shape >= types.ShapeExtended {
		e.AccountAllowances = append(slices.Clip(e.AccountAllowances), types.DefaultAccountAllowance)
	}
	return nil
}

func (e *execution) removeMember(_ uint64, payload *types.RemoveMember) error {
	if err := e.checkActiveMember("GOV-REMOVE-1", payload.Member); err != nil {
		return err
	}
	for _, entry := range e.Committee.Entries {
		if entry.Member == payload.Member {
			return types.Reject("GOV-REMOVE-2", types.CodeMemberHasStake, "member=%d has group=%d in a set", payload.Member, entry.GroupID)
		}
	}
	e.editMember(payload.Member).IsActive = false
	return nil
}

func (e *execution) rotateMemberKey(_ uint64, payload *types.KeyRotation) error {
	if err := e.checkActiveMember("GOV-MEMBERKEY-1", payload.Index); err != nil {
		return err
	}
	if err := e.checkNewMemberKey("GOV-MEMBERKEY-2", payload.PublicKey); err != nil {
		return err
	}
	e.editMember(payload.Index).PublicKey = payload.PublicKey
	return nil
}

func (e *execution) openAccounts(member uint64, payload *types.OpenAccounts) error {
	if len(payload.PublicKeys) == 0 {
		return types.Reject("GOV-OPEN-1", types.CodeEmptyOperation, "public_keys is empty")
	}
	openedCount, allowance := uint64(len(payload.PublicKeys)), e.getAccountAllowance(member)
	if openedCount > allowance {
		return types.Reject("GOV-OPEN-3", types.CodeAllowanceExceeded, "member=%d opens %d accounts, expected at most %d", member, openedCount, allowance)
	}
	if count := e.Accounts.Len() + openedCount; count > types.MaxAccounts {
		return types.Reject("GOV-OPEN-2", types.CodeRegistryFull, "account_count=%d, expected at most %d", count, types.MaxAccounts)
	}
	if e.version >= types.Version2 {
		e.AccountAllowances = slices.Clone(e.AccountAllowances)
		e.AccountAllowances[member] -= openedCount
	}
	for _, key := range payload.PublicKeys {
		e.Accounts.Append(state.Owner{PublicKey: key, Member: member}, state.Ledger{})
	}
	return nil
}

func (e *execution) rotateAccountKey(member uint64, payload *types.KeyRotation) error {
	account, err := e.getAccount("GOV-ACCOUNTKEY-1", payload.Index)
	if err != nil {
		return err
	}
	if account.Member != member {
		return types.Reject("GOV-ACCOUNTKEY-2", types.CodeNotAccountOwner, "account=%d has member=%d, expected %d", payload.Index, account.Member, member)
	}
	e.Accounts.SetOwner(payload.Index, state.Owner{PublicKey: payload.PublicKey, Member: member})
	return nil
}

func (e *execution) revokeCredential(member uint64, payload *types.RevokeCredential) error {
	revokedCount := 0
	for _, revocation := range e.Revocations {
		if revocation.Member != member {
			continue
		}
		revokedCount++
		if revocation.Serial == payload.Serial {
			return types.Reject("GOV-REVOKE-1", types.CodeAlreadyRevoked, "member=%d revoked serial=%d before", member, payload.Serial)
		}
	}
	if revokedCount >= types.MaxRevocationsPerMember {
		return types.Reject("GOV-REVOKE-2", types.CodeRegistryFull, "member=%d has %d revocations, the limit", member, revokedCount)
	}
	e.Revocations = append(slices.Clip(e.Revocations), types.Revocation{Member: member, Serial: payload.Serial})
	return nil
}
