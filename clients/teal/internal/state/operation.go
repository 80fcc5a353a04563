package state

import (
	"encoding/binary"
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// effect checks and applies a decoded payload. On error the state is unchanged.
type effect func(t *transition, member uint64) error

func bindPayload[T any](apply func(*transition, uint64, *T) error) func([]byte) (effect, error) {
	return func(data []byte) (effect, error) {
		payload := new(T)
		return func(t *transition, member uint64) error {
			if t.refusesWeakKeys() && t.verifier.HasWeakKey(listPayloadKeys(payload)) {
				return types.Reject("GOV-8", types.CodeWeakKey, "a public key in the payload has small order or does not decode")
			}
			return apply(t, member, payload)
		}, ssz.Decode(data, payload)
	}
}

func listPayloadKeys(payload any) []types.EdKey {
	switch typed := payload.(type) {
	case *types.AdmitMember:
		return []types.EdKey{typed.PublicKey}
	case *types.RotateMemberKey:
		return []types.EdKey{typed.PublicKey}
	case *types.RotateAccountKey:
		return []types.EdKey{typed.PublicKey}
	case *types.OpenAccounts:
		return typed.PublicKeys
	}
	return nil
}

var payloadDecoders = map[uint8]func([]byte) (effect, error){
	types.KindIssue:               bindPayload((*transition).issueMoney),
	types.KindRedeem:              bindPayload((*transition).redeemMoney),
	types.KindAdmitMember:         bindPayload((*transition).admitMember),
	types.KindRemoveMember:        bindPayload((*transition).removeMember),
	types.KindChangeSet:           bindPayload((*transition).changeSet),
	types.KindRotateMemberKey:     bindPayload((*transition).rotateMemberKey),
	types.KindOpenAccounts:        bindPayload((*transition).openAccounts),
	types.KindRotateAccountKey:    bindPayload((*transition).rotateAccountKey),
	types.KindRevokeCredential:    bindPayload((*transition).revokeCredential),
	types.KindScheduleUpgrade:     bindPayload((*transition).scheduleUpgrade),
	types.KindSetAccountAllowance: bindPayload((*transition).setAccountAllowance),
	types.KindSetBlockLimit:       bindPayload((*transition).setBlockLimit),
	types.KindSetSegmentInterval:  bindPayload((*transition).setSegmentInterval),
	types.KindSuspendMember:       bindPayload((*transition).suspendMember),
	types.KindBlockAccounts:       bindPayload((*transition).blockAccounts),
}

// decodePayload returns the effect of a well-formed operation (GOV-1).
func decodePayload(operation *types.Operation, version types.Version) (effect, error) {
	lastKind := types.KindSetBlockLimit
	if version.HasLedgers() {
		lastKind = types.KindBlockAccounts
	}
	decode, found := payloadDecoders[operation.Kind]
	if !found || operation.Kind > lastKind {
		return nil, types.Reject("GOV-1", types.CodeMalformedOperation, "kind=%d, expected 1..%d", operation.Kind, lastKind)
	}
	apply, err := decode(operation.Payload)
	if err != nil {
		return nil, types.Reject("GOV-1", types.CodeMalformedOperation, "kind=%d: %v", operation.Kind, err)
	}
	return apply, nil
}

// GetOperationNonce returns the next nonce of an operation's authority (GOV-2).
func GetOperationNonce(core *types.StateCore, operation *types.Operation) (uint64, error) {
	switch {
	case operation.IsConsortium() && operation.Member == 0:
		return core.GovernanceNonce, nil
	case !operation.IsConsortium() && core.IsActiveMember(operation.Member):
		return core.Members[operation.Member].Nonce, nil
	}
	return 0, types.Reject("GOV-2", types.CodeWrongAuthority, "kind=%d has member=%d, expected 0 for a consortium kind and an active member otherwise",
		operation.Kind, operation.Member)
}

// CheckPayload checks that an operation is well-formed in the latest version (GOSSIP-OPERATION-1).
func CheckPayload(operation *types.Operation) error {
	_, err := decodePayload(operation, types.LatestVersion)
	return err
}

// TryOperation checks whether the operation would be valid in a block for slot (GOSSIP-OPERATION-3). The state is unchanged.
func (s *State) TryOperation(verifier *committee.Verifier, slot uint64, signed *types.SignedOperation) error {
	t := s.beginTrial(verifier, types.Root{}, slot)
	t.isTrial, t.appliesPolicy = true, true
	defer s.Revert(&t.undo, &types.BlockBody{})
	// The next set change may be pooled while its predecessor is still pending.
	var change types.ChangeSet
	isChange := signed.Operation.Kind == types.KindChangeSet && ssz.Decode(signed.Operation.Payload, &change) == nil
	if isChange && len(s.Core.Sets.Pending) > 0 && change.SetNumber == s.Core.Sets.SetNumber+1 {
		t.promotePending()
	}
	return t.applyOperation(signed)
}

// checkOperation runs the checks common to all operations, except that of signatures (GOV-7 and GOV-2 to GOV-5).
func (t *transition) checkOperation(signed *types.SignedOperation) error {
	core, slot, operation := &t.Core, t.Core.Position.GetSlot(), &signed.Operation
	if (operation.Kind == types.KindSetAccountAllowance || operation.Kind == types.KindSetBlockLimit) && !t.version.HasGovernedLimits() {
		return types.Reject("GOV-7", types.CodeWrongVersion, "kind=%d does not exist in version=%d", operation.Kind, t.version)
	}
	nonce, err := GetOperationNonce(core, operation)
	if err != nil {
		return err
	}
	if operation.Nonce != nonce {
		return types.Reject("GOV-3", types.CodeWrongOperationNonce, "nonce=%d, expected %d", operation.Nonce, nonce)
	}
	if slot > operation.ExpirySlot {
		return types.Reject("GOV-4", types.CodeOperationExpired, "expiry_slot=%d, expected at least %d", operation.ExpirySlot, slot)
	}
	if !t.hasRequiredApprovers(signed) {
		return types.Reject("GOV-5", types.CodeWrongApprovals,
			"approvals=%d, expected ascending active members: two thirds of them (from version 2, and of the stake) for a consortium kind, otherwise only member=%d",
			len(signed.Approvals), operation.Member)
	}
	return nil
}

// verifyApprovals verifies the signatures of an operation that has passed checkOperation (GOV-6).
func (t *transition) verifyApprovals(signed *types.SignedOperation) error {
	core := &t.Core
	hasWeakKey := slices.ContainsFunc(signed.Approvals, func(approval types.Approval) bool {
		return edverify.HasSmallOrder(&core.Members[approval.Member].PublicKey)
	})
	if hasWeakKey && t.refusesWeakKeys() || !verifyApprovalSignatures(t.verifier, core, signed) {
		return types.Reject("GOV-6", types.CodeBadApprovalSignature, "one of approvals=%d does not verify under its member's key", len(signed.Approvals))
	}
	return nil
}

// verifyApprovalSignatures requires approvals that have passed areApproversValid.
func verifyApprovalSignatures(verifier *committee.Verifier, core *types.StateCore, signed *types.SignedOperation) bool {
	message := verifier.OperationDomain.ComputeSigningRoot(&signed.Operation)
	return edverify.VerifyAll(len(signed.Approvals), func(index int) (*[32]byte, []byte, *[64]byte) {
		return &core.Members[signed.Approvals[index].Member].PublicKey, message[:], &signed.Approvals[index].Signature
	})
}

// areApproversValid reports whether the approvers are active members in ascending order.
func areApproversValid(core *types.StateCore, approvals []types.Approval) bool {
	for index, approval := range approvals {
		if !core.IsActiveMember(approval.Member) || index > 0 && approval.Member <= approvals[index-1].Member {
			return false
		}
	}
	return true
}

func hasMemberQuorum(core *types.StateCore, approvals []types.Approval) bool {
	return 3*len(approvals) >= 2*countMatches(core.Members, func(member types.Member) bool { return member.IsActive })
}

func (t *transition) hasRequiredApprovers(signed *types.SignedOperation) bool {
	core, approvals := &t.Core, signed.Approvals
	if !areApproversValid(core, approvals) {
		return false
	}
	if !signed.Operation.IsConsortium() {
		return len(approvals) == 1 && approvals[0].Member == signed.Operation.Member
	}
	var stake uint64
	for _, approval := range approvals {
		stake += t.GetCommittee().GetMemberStake(approval.Member)
	}
	if t.version.WeighsApprovals() && 3*stake < 2*t.GetCommittee().GetActiveStake() {
		return false
	}
	return hasMemberQuorum(core, approvals)
}

func countMatches[T any](items []T, matches func(T) bool) (count int) {
	for _, item := range items {
		if matches(item) {
			count++
		}
	}
	return count
}

// applyOperation authorizes and executes one operation (step 5). On error the state is unchanged.
func (t *transition) applyOperation(signed *types.SignedOperation) error {
	operation := &signed.Operation
	apply, err := decodePayload(operation, t.version)
	if err != nil {
		return err
	}
	if err := t.checkOperation(signed); err != nil {
		return err
	}
	if !t.options.SkipSignatures {
		if err := t.verifyApprovals(signed); err != nil {
			return err
		}
	}
	if err := apply(t, operation.Member); err != nil {
		return err
	}
	nextNonce := operation.Nonce + 1
	if t.version.ChainsOperations() { // An orphaned successor of another operation then cannot follow this one.
		root := ssz.ComputeRoot(operation)
		nextNonce += uint64(binary.LittleEndian.Uint32(root[:]))
	}
	if operation.IsConsortium() {
		t.Core.GovernanceNonce = nextNonce
	} else {
		t.editRegistry().Members[operation.Member].Nonce = nextNonce
	}
	return nil
}

func (t *transition) requireAccount(rule string, index uint64) (*types.AccountRecord, error) {
	if account := t.GetAccount(index); account != nil {
		return account, nil
	}
	return nil, types.Reject(rule, types.CodeUnknownAccount, "account=%d, expected below %d", index, t.GetAccountCount())
}

func (t *transition) editLoggedAccount(index uint64) *types.AccountRecord {
	account := t.editAccount(index)
	t.undo.Accounts = append(t.undo.Accounts, accountChange{index, *account})
	return account
}

func (t *transition) issueMoney(_ uint64, payload *types.SupplyChange) error {
	account, err := t.requireAccount("GOV-ISSUE-1", payload.Account)
	if err != nil {
		return err
	}
	if limit := math.MaxUint64 - t.Core.TotalSupply; payload.Amount > limit {
		return types.Reject("GOV-ISSUE-2", types.CodeSupplyOverflow, "amount=%d, expected at most %d", payload.Amount, limit)
	}
	t.editLoggedAccount(payload.Account).SetBalance(account.GetBalance() + payload.Amount)
	t.Core.TotalSupply += payload.Amount
	return nil
}

func (t *transition) redeemMoney(_ uint64, payload *types.SupplyChange) error {
	account, err := t.requireAccount("GOV-REDEEM-1", payload.Account)
	if err != nil {
		return err
	}
	if payload.Amount > account.GetBalance() {
		return types.Reject("GOV-REDEEM-2", types.CodeInsufficientFunds, "amount=%d, expected at most balance=%d", payload.Amount, account.GetBalance())
	}
	t.editLoggedAccount(payload.Account).SetBalance(account.GetBalance() - payload.Amount)
	t.Core.TotalSupply -= payload.Amount
	return nil
}

func (t *transition) requireUnusedMemberKey(rule string, key types.EdKey) error {
	if index := slices.IndexFunc(t.Core.Members, func(member types.Member) bool { return member.PublicKey == key }); index >= 0 {
		return types.Reject(rule, types.CodeDuplicateKey, "public_key=%#x is the key of member=%d", key, index)
	}
	return nil
}

func (t *transition) requireActiveMember(rule string, member uint64) error {
	if !t.Core.IsActiveMember(member) {
		return types.Reject(rule, types.CodeUnknownMember, "member=%d does not exist or is not active", member)
	}
	return nil
}

func (t *transition) admitMember(_ uint64, payload *types.AdmitMember) error {
	if len(t.Core.Members) >= types.MaxMembers {
		return types.Reject("GOV-ADMIT-1", types.CodeRegistryFull, "members=%d, expected fewer than %d", len(t.Core.Members), types.MaxMembers)
	}
	if err := t.requireUnusedMemberKey("GOV-ADMIT-2", payload.PublicKey); err != nil {
		return err
	}
	core := t.editRegistry()
	core.Members = append(core.Members, types.Member{PublicKey: payload.PublicKey, Name: payload.Name, IsActive: true})
	if core.IsExtended {
		core.AccountAllowances = append(slices.Clip(core.AccountAllowances), types.DefaultAccountAllowance)
	}
	if core.HasLedgers {
		core.Ledgers = append(core.Ledgers, types.Ledger{})
		t.resizeWindows()
	}
	return nil
}

func (t *transition) removeMember(_ uint64, payload *types.RemoveMember) error {
	if err := t.requireActiveMember("GOV-REMOVE-1", payload.Member); err != nil {
		return err
	}
	for _, entry := range t.GetCommittee().Entries {
		if entry.Member == payload.Member {
			return types.Reject("GOV-REMOVE-2", types.CodeMemberHasStake, "member=%d has group=%d in a set", payload.Member, entry.GroupID)
		}
	}
	t.editRegistry().Members[payload.Member].IsActive = false
	return nil
}

func (t *transition) rotateMemberKey(_ uint64, payload *types.RotateMemberKey) error {
	if err := t.requireActiveMember("GOV-MEMBERKEY-1", payload.Member); err != nil {
		return err
	}
	if err := t.requireUnusedMemberKey("GOV-MEMBERKEY-2", payload.PublicKey); err != nil {
		return err
	}
	t.editRegistry().Members[payload.Member].PublicKey = payload.PublicKey
	return nil
}

func (t *transition) openAccounts(member uint64, payload *types.OpenAccounts) error {
	first, count := t.GetAccountCount(), uint64(len(payload.PublicKeys))
	if count == 0 {
		return types.Reject("GOV-OPEN-1", types.CodeEmptyOperation, "public_keys is empty, expected at least one key")
	}
	allowance := t.getAllowance(member)
	if count > allowance {
		return types.Reject("GOV-OPEN-3", types.CodeAllowanceExceeded, "public_keys has %d keys, expected at most the allowance=%d of member=%d",
			count, allowance, member)
	}
	if first+count > types.MaxAccounts {
		return types.Reject("GOV-OPEN-2", types.CodeRegistryFull, "accounts=%d, expected at most %d", first+count, types.MaxAccounts)
	}
	if t.version.HasGovernedLimits() {
		t.replaceAllowance(member, allowance-count)
	}
	t.accounts.resizeRecords(first + count)
	for index := range count {
		t.editAccount(first+index).Initialize(&payload.PublicKeys[index], 0, member)
	}
	return nil
}

func (t *transition) rotateAccountKey(member uint64, payload *types.RotateAccountKey) error {
	account, err := t.requireAccount("GOV-ACCOUNTKEY-1", payload.Account)
	if err != nil {
		return err
	}
	if account.GetMember() != member {
		return types.Reject("GOV-ACCOUNTKEY-2", types.CodeNotAccountOwner, "member=%d, expected the owner %d of account=%d",
			member, account.GetMember(), payload.Account)
	}
	*t.editLoggedAccount(payload.Account).GetKey() = payload.PublicKey
	return nil
}

func (t *transition) revokeCredential(member uint64, payload *types.RevokeCredential) error {
	revocation := types.Revocation{Member: member, Serial: payload.Serial}
	if slices.Contains(t.Core.Revocations, revocation) {
		return types.Reject("GOV-REVOKE-1", types.CodeAlreadyRevoked, "serial=%d of member=%d is already revoked", payload.Serial, member)
	}
	if count := countMatches(t.Core.Revocations, func(other types.Revocation) bool { return other.Member == member }); count >= types.MaxRevocationsPerMember {
		return types.Reject("GOV-REVOKE-2", types.CodeRegistryFull, "member=%d has revocations=%d, expected fewer than %d",
			member, count, types.MaxRevocationsPerMember)
	}
	core := t.editRegistry()
	core.Revocations = append(core.Revocations, revocation)
	return nil
}
