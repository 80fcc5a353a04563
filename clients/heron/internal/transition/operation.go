package transition

import (
	"encoding/binary"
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

// decodeOperation returns the effect of an operation, or an error for an unknown kind or a malformed payload (GOV-1).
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
	case types.KindScheduleUpgrade:
		return decodeEffect(operation.Payload, (*execution).scheduleUpgrade)
	case types.KindSetAccountAllowance:
		return decodeEffect(operation.Payload, (*execution).setAccountAllowance)
	case types.KindSetBlockLimit:
		return decodeEffect(operation.Payload, (*execution).setBlockLimit)
	case types.KindSetSegmentInterval:
		return decodeEffect(operation.Payload, (*execution).setSegmentInterval)
	case types.KindSuspendMember:
		return decodeEffect(operation.Payload, (*execution).suspendMember)
	case types.KindBlockAccounts:
		return decodeEffect(operation.Payload, (*execution).blockAccounts)
	}
	return nil, rule.NewError("GOV-1", rule.CodeMalformedOperation, "kind=%d, expected 1..%d", operation.Kind, types.KindBlockAccounts)
}

// CheckOperationForm checks the kind and the payload's encoding, which needs no state (GOV-1).
func CheckOperationForm(operation *types.Operation) error {
	_, err := decodeOperation(operation)
	return err
}

// CheckOperation implements GOSSIP-OPERATION-3 on s, which it does not change.
func (r *Rules) CheckOperation(s *state.State, slot uint64, operation *types.SignedOperation) error {
	e := r.newExecution(s, types.NewPlainPosition(slot))
	e.isPoolCheck, e.isPolicyApplied = true, true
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

// processOperation implements GOV-1 to GOV-8 and the kind's rules. On error, the state may have changed.
func (e *execution) processOperation(signed *types.SignedOperation) error {
	operation, core := &signed.Operation, &e.state.Core
	apply, err := decodeOperation(operation)
	if err != nil {
		return err
	}
	if operation.Kind >= types.KindSetSegmentInterval && !e.version.HasLedgers() {
		return rule.NewError("GOV-1", rule.CodeMalformedOperation, "kind=%d does not exist in version=%d", operation.Kind, e.version)
	}
	if (operation.Kind == types.KindSetAccountAllowance || operation.Kind == types.KindSetBlockLimit) && !e.version.HasAdjustableLimits() {
		return rule.NewError("GOV-7", rule.CodeWrongVersion, "kind=%d does not exist in version=%d", operation.Kind, e.version)
	}
	if operation.IsConsortium() && operation.Member != 0 || !operation.IsConsortium() && !e.state.IsActiveMember(operation.Member) {
		return rule.NewError("GOV-2", rule.CodeWrongAuthority, "kind=%d has member=%d, expected 0 for the consortium or else an active member",
			operation.Kind, operation.Member)
	}
	if expected := GetOperationNonce(e.state, operation); operation.Nonce != expected {
		return rule.NewError("GOV-3", rule.CodeWrongOperationNonce, "nonce=%d, expected %d", operation.Nonce, expected)
	}
	if e.slot > operation.ExpirySlot {
		return rule.NewError("GOV-4", rule.CodeOperationExpired, "expiry_slot=%d, expected at least %d", operation.ExpirySlot, e.slot)
	}
	if err := e.checkApprovals(signed); err != nil {
		return err
	}
	increment := uint64(1)
	if e.version.ChainsOperations() { // An operation that was signed to follow another one then has a wrong nonce.
		root := ssz.Root(operation)
		increment += uint64(binary.LittleEndian.Uint32(root[:]))
	}
	if operation.IsConsortium() {
		core.GovernanceNonce += increment
	} else {
		(*e.state.EditMembers())[operation.Member].Nonce += increment
	}
	return apply(e, operation.Member)
}

// checkApprovals checks the list of approving members and each one's signature (GOV-5 and GOV-6).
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
		if err := e.checkApprovalStake(approvals); err != nil {
			return err
		}
	} else if len(approvals) != 1 || approvals[0].Member != signed.Operation.Member {
		return rule.NewError("GOV-5", rule.CodeWrongApprovals, "approval count=%d, expected only that of member=%d", len(approvals), signed.Operation.Member)
	}
	message := e.rules.Domains.Operation.ComputeMessage(ssz.Root(&signed.Operation))
	invalid := e.rules.Ed25519.FindInvalid(len(approvals), func(i int, item *edbatch.Item) {
		*item = edbatch.Item{PublicKey: members[approvals[i].Member].PublicKey, Message: message, Signature: approvals[i].Signature}
	})
	for index, approval := range approvals {
		if e.rejectsWeakKeys() && edbatch.IsSmallOrderKey(&members[approval.Member].PublicKey) {
			invalid = append(invalid, index)
		}
	}
	if len(invalid) > 0 {
		return rule.NewError("GOV-6", rule.CodeBadApprovalSignature, "the approval of member=%d does not verify", approvals[invalid[0]].Member)
	}
	return nil
}

// checkApprovalStake keeps members without stake from outvoting those that secure the chain (GOV-5).
func (e *execution) checkApprovalStake(approvals []types.Approval) error {
	var stake uint64
	for _, approval := range approvals {
		stake += e.state.Committee.GetMemberStake(approval.Member)
	}
	if total := e.state.Committee.GetTotalStake(); e.version.WeighsApprovalsByStake() && !state.IsTwoThirds(stake, total) {
		return rule.NewError("GOV-5", rule.CodeWrongApprovals, "the approving members have stake=%d, expected two thirds of %d", stake, total)
	}
	return nil
}

func (e *execution) rejectsWeakKeys() bool { return e.version.RejectsWeakKeys() || e.isPolicyApplied }

// checkNewKeys refuses keys under which anyone, or nobody, can sign (GOV-8).
func (e *execution) checkNewKeys(keys ...types.EdKey) error {
	if !e.rejectsWeakKeys() {
		return nil
	}
	if index := slices.IndexFunc(keys, edbatch.IsWeakKey); index >= 0 {
		return rule.NewError("GOV-8", rule.CodeWeakKey, "public_key=%#x does not decode or has small order", keys[index])
	}
	return nil
}
