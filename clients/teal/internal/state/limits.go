package state

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// maxVersion1Accounts is how many accounts FC-POLICY-1 lets a member own while there are no allowances.
const maxVersion1Accounts = 4 * types.DefaultAccountAllowance

func (t *transition) scheduleUpgrade(_ uint64, payload *types.ScheduleUpgrade) error {
	config := &t.verifier.Config
	if payload.Version != t.version+1 {
		return types.Reject("GOV-UPGRADE-1", types.CodeWrongVersion, "version=%d, expected %d", payload.Version, t.version+1)
	}
	first, last := config.GetEpoch(t.Core.Position.GetSlot())+2, config.GetEpoch(types.MaxSlot-1)
	if payload.Epoch < first || payload.Epoch > last {
		return types.Reject("GOV-UPGRADE-2", types.CodeWrongUpgradeEpoch, "epoch=%d, expected %d..%d", payload.Epoch, first, last)
	}
	t.Core.ScheduleUpgrade(config, types.Upgrade{Version: payload.Version, Slot: payload.Epoch * config.SlotsPerEpoch})
	return nil
}

// getAllowance returns how many more accounts a member may open.
func (t *transition) getAllowance(member uint64) uint64 {
	if t.version.HasGovernedLimits() {
		return t.Core.AccountAllowances[member]
	}
	if !t.appliesPolicy {
		return math.MaxUint64
	}
	var buffer types.AccountRecord
	allowance := uint64(maxVersion1Accounts)
	for index := uint64(0); index < t.GetAccountCount() && allowance > 0; index++ {
		if t.readAccount(index, buffer[:]).GetMember() == member {
			allowance--
		}
	}
	return allowance
}

func (t *transition) replaceAllowance(member, allowance uint64) {
	t.Core.AccountAllowances = slices.Clone(t.Core.AccountAllowances)
	t.Core.AccountAllowances[member] = allowance
}

func (t *transition) setAccountAllowance(_ uint64, payload *types.SetAccountAllowance) error {
	if err := t.requireActiveMember("GOV-ALLOWANCE-1", payload.Member); err != nil {
		return err
	}
	if payload.Allowance > types.MaxAccounts {
		return types.Reject("GOV-ALLOWANCE-2", types.CodeInvalidLimit, "allowance=%d, expected at most %d", payload.Allowance, types.MaxAccounts)
	}
	t.replaceAllowance(payload.Member, payload.Allowance)
	return nil
}

func (t *transition) setBlockLimit(_ uint64, payload *types.SetBlockLimit) error {
	if payload.BlockLimit < 1 || payload.BlockLimit > types.MaxTransfers {
		return types.Reject("GOV-LIMIT-1", types.CodeInvalidLimit, "block_limit=%d, expected 1..%d", payload.BlockLimit, types.MaxTransfers)
	}
	t.Core.BlockLimit = payload.BlockLimit
	return nil
}

func (t *transition) setSegmentInterval(_ uint64, payload *types.SetSegmentInterval) error {
	if intervalMs := payload.SegmentIntervalMs; intervalMs < 1 || intervalMs > t.verifier.SlotDurationMs {
		return types.Reject("GOV-INTERVAL-1", types.CodeInvalidLimit, "segment_interval_ms=%d, expected 1..%d", intervalMs, t.verifier.SlotDurationMs)
	}
	t.Core.SegmentIntervalMs = payload.SegmentIntervalMs
	return nil
}
