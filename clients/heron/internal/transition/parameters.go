package transition

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxAccountsWithoutAllowance stands in for the allowance in what a node pools under version 1 (FC-POLICY-1).
const maxAccountsWithoutAllowance = 4 * types.DefaultAccountAllowance

// useAllowance keeps one member from filling every node's memory with accounts (GOV-OPEN-3).
func (e *execution) useAllowance(member, count uint64) error {
	allowance := uint64(math.MaxUint64)
	if e.version.HasAdjustableLimits() {
		allowance = e.state.Core.AccountAllowances[member]
	} else if e.isPolicyApplied {
		allowance = maxAccountsWithoutAllowance
		for index := 0; index < e.state.Accounts.Len() && allowance > 0; index++ {
			if e.state.Accounts.GetTail(index).Member == member {
				allowance--
			}
		}
	}
	if count > allowance {
		return rule.NewError("GOV-OPEN-3", rule.CodeAllowanceExceeded, "member=%d opens %d accounts, expected at most %d", member, count, allowance)
	}
	if e.version.HasAdjustableLimits() {
		e.replaceAllowance(member, allowance-count)
	}
	return nil
}

func (e *execution) replaceAllowance(member, allowance uint64) {
	e.state.Core.AccountAllowances = slices.Clone(e.state.Core.AccountAllowances)
	e.state.Core.AccountAllowances[member] = allowance
}

func (e *execution) setAccountAllowance(_ uint64, payload *types.SetAccountAllowance) error {
	if !e.state.IsActiveMember(payload.Member) {
		return rule.NewError("GOV-ALLOWANCE-1", rule.CodeUnknownMember, "member=%d, expected an existing, active member", payload.Member)
	}
	if payload.Allowance > types.MaxAccounts {
		return rule.NewError("GOV-ALLOWANCE-2", rule.CodeInvalidLimit, "allowance=%d, expected at most %d", payload.Allowance, types.MaxAccounts)
	}
	e.replaceAllowance(payload.Member, payload.Allowance)
	return nil
}

func (e *execution) setBlockLimit(_ uint64, payload *types.SetBlockLimit) error {
	if payload.BlockLimit < 1 || payload.BlockLimit > types.MaxTransfers {
		return rule.NewError("GOV-LIMIT-1", rule.CodeInvalidLimit, "block_limit=%d, expected 1..%d", payload.BlockLimit, types.MaxTransfers)
	}
	e.state.Core.BlockLimit = payload.BlockLimit
	return nil
}

func (e *execution) setSegmentInterval(_ uint64, payload *types.SetSegmentInterval) error {
	if config := &e.rules.Config; !state.IsValidSegmentInterval(config, payload.SegmentIntervalMs) {
		return rule.NewError("GOV-INTERVAL-1", rule.CodeInvalidLimit, "segment_interval_ms=%d, expected 1..%d", payload.SegmentIntervalMs,
			config.SlotDurationMs)
	}
	e.state.Core.SegmentIntervalMs = payload.SegmentIntervalMs
	return nil
}

// scheduleUpgrade leaves operators at least one whole epoch (GOV-UPGRADE-1, GOV-UPGRADE-2).
func (e *execution) scheduleUpgrade(_ uint64, payload *types.ScheduleUpgrade) error {
	config, core := &e.rules.Config, &e.state.Core
	if types.Version(payload.Version) != e.version+1 {
		return rule.NewError("GOV-UPGRADE-1", rule.CodeWrongVersion, "version=%d, expected %d", payload.Version, e.version+1)
	}
	if first, last := config.GetEpoch(e.slot)+2, config.GetEpoch(types.MaxSlot-1); payload.Epoch < first || payload.Epoch > last {
		return rule.NewError("GOV-UPGRADE-2", rule.CodeWrongUpgradeEpoch, "epoch=%d, expected %d..%d", payload.Epoch, first, last)
	}
	e.state.Extend(config)
	core.UpgradeVersion, core.UpgradeSlot = payload.Version, payload.Epoch*config.SlotsPerEpoch
	return nil
}
