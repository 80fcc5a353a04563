package transition

import (
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
)

// maxAccountsByPolicy bounds a member's accounts while version 1 has no allowances (FC-POLICY-1).
const maxAccountsByPolicy = 4 * types.DefaultAccountAllowance

func (t *blockTransition) applyScheduleUpgrade(upgrade *types.ScheduleUpgrade) error {
	if upgrade.Version != t.version+1 {
		return rule.Errorf("GOV-UPGRADE-1", rule.WrongVersion, "version=%d, expected %d", upgrade.Version, t.version+1)
	}
	firstEpoch, lastEpoch := t.Config.Epoch(t.core.Position.GetSlot())+2, t.Config.Epoch(types.MaxSlot-1)
	if upgrade.Epoch < firstEpoch || upgrade.Epoch > lastEpoch {
		return rule.Errorf("GOV-UPGRADE-2", rule.WrongUpgradeEpoch, "epoch=%d, expected %d to %d", upgrade.Epoch, firstEpoch, lastEpoch)
	}
	if t.core.Shape == types.BaseShape {
		t.core.Extend(t.Config)
	}
	t.core.UpgradeVersion = upgrade.Version
	t.core.UpgradeSlot = upgrade.Epoch * t.Config.SlotsPerEpoch
	return nil
}

func (t *blockTransition) applySetAccountAllowance(change *types.SetAccountAllowance) error {
	if !isActiveMember(t.core, change.Member) {
		return rule.Errorf("GOV-ALLOWANCE-1", rule.UnknownMember, "member=%d, expected an active member", change.Member)
	}
	if change.Allowance > types.MaxAccounts {
		return rule.Errorf("GOV-ALLOWANCE-2", rule.InvalidLimit, "allowance=%d, expected at most %d", change.Allowance, types.MaxAccounts)
	}
	t.core.AccountAllowances[change.Member] = change.Allowance
	return nil
}

func (t *blockTransition) applySetBlockLimit(change *types.SetBlockLimit) error {
	if change.BlockLimit < 1 || change.BlockLimit > types.MaxTransfers {
		return rule.Errorf("GOV-LIMIT-1", rule.InvalidLimit, "block_limit=%d, expected 1 to %d", change.BlockLimit, types.MaxTransfers)
	}
	t.core.BlockLimit = change.BlockLimit
	return nil
}

func (t *blockTransition) applySetSegmentInterval(change *types.SetSegmentInterval) error {
	if !consensus.IsValidSegmentInterval(t.Config, change.SegmentIntervalMs) {
		return rule.Errorf("GOV-INTERVAL-1", rule.InvalidLimit, "segment_interval_ms=%d, expected 1 to %d", change.SegmentIntervalMs, t.Config.SlotDurationMs)
	}
	t.core.SegmentIntervalMs = change.SegmentIntervalMs
	return nil
}

func (t *blockTransition) applySuspendMember(change *types.SuspendMember) error {
	if !isActiveMember(t.core, change.Member) {
		return rule.Errorf("GOV-SUSPEND-1", rule.UnknownMember, "member=%d, expected an active member", change.Member)
	}
	if maximum := types.SuspendDebits | types.SuspendCredits; change.Suspension > maximum {
		return rule.Errorf("GOV-SUSPEND-2", rule.InvalidLimit, "suspension=%d, expected at most %d", change.Suspension, maximum)
	}
	t.core.Ledgers[change.Member].Suspension = change.Suspension
	return nil
}

// applyBlockAccounts implements GOV-BLOCK-1.
func (t *blockTransition) applyBlockAccounts(member uint64, change *types.BlockAccounts) {
	ledger := &t.core.Ledgers[member]
	ledger.DebitBlocked, ledger.CreditBlocked = change.DebitBlocked, change.CreditBlocked
}

// useAllowance accounts for newCount new accounts of member.
func (t *blockTransition) useAllowance(member, newCount uint64) error {
	if t.version < types.Version2 {
		return t.checkAccountPolicy(member, newCount)
	}
	if allowance := t.core.AccountAllowances[member]; newCount > allowance {
		return rule.Errorf("GOV-OPEN-3", rule.AllowanceExceeded, "key count=%d, expected at most the allowance=%d of member=%d", newCount, allowance, member)
	}
	t.core.AccountAllowances[member] -= newCount
	return nil
}

func (t *blockTransition) checkAccountPolicy(member, newCount uint64) error {
	if !t.isPooledOperation {
		return nil
	}
	count := newCount
	for _, account := range t.state.Accounts {
		if account.Member == member {
			count++
		}
	}
	if count > maxAccountsByPolicy {
		return rule.Errorf("FC-POLICY-1", rule.AllowanceExceeded, "member=%d would own %d accounts, expected at most %d", member, count, maxAccountsByPolicy)
	}
	return nil
}
