package transition

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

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
	if err := e.checkNewKeys(payload.PublicKey); err != nil {
		return err
	}
	if len(e.state.Core.Members) >= types.MaxMembers {
		return rule.NewError("GOV-ADMIT-1", rule.CodeRegistryFull, "member count=%d, expected below %d", len(e.state.Core.Members), types.MaxMembers)
	}
	if err := e.checkUnusedMemberKey("GOV-ADMIT-2", payload.PublicKey); err != nil {
		return err
	}
	members := e.state.EditMembers()
	*members = append(*members, types.Member{PublicKey: payload.PublicKey, Name: payload.Name, IsActive: true})
	if core := &e.state.Core; core.Shape >= types.ShapeExtended {
		core.AccountAllowances = append(slices.Clip(core.AccountAllowances), types.DefaultAccountAllowance)
	}
	if e.state.HasLedgers() {
		e.state.AppendLedger()
	}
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
	if err := e.checkNewKeys(payload.PublicKey); err != nil {
		return err
	}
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
	if err := e.checkNewKeys(payload.PublicKeys...); err != nil {
		return err
	}
	if err := e.useAllowance(member, uint64(len(payload.PublicKeys))); err != nil {
		return err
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
	if err := e.checkNewKeys(payload.PublicKey); err != nil {
		return err
	}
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
		return rule.NewError("GOV-REVOKE-2", rule.CodeRegistryFull, "member=%d has %d revocations, expected below %d",
			member, revokedCount, types.MaxRevocationsPerMember)
	}
	revocations := e.state.EditRevocations()
	*revocations = append(*revocations, types.Revocation{Member: member, Serial: payload.Serial})
	return nil
}

func (e *execution) suspendMember(_ uint64, payload *types.SuspendMember) error {
	const maxSuspension = types.SuspendsDebits | types.SuspendsCredits
	if !e.state.IsActiveMember(payload.Member) {
		return rule.NewError("GOV-SUSPEND-1", rule.CodeUnknownMember, "member=%d, expected an existing, active member", payload.Member)
	}
	if payload.Suspension > maxSuspension {
		return rule.NewError("GOV-SUSPEND-2", rule.CodeInvalidLimit, "suspension=%d, expected at most %d", payload.Suspension, maxSuspension)
	}
	e.state.SetSuspension(payload.Member, payload.Suspension)
	return nil
}

func (e *execution) blockAccounts(member uint64, payload *types.BlockAccounts) error {
	e.state.SetBlockedAccounts(member, payload)
	return nil
}
