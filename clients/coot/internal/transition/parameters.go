package transition

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// maxPolicyAccounts is the most accounts that this node helps a member to own in version 1 (FC-POLICY-1).
const maxPolicyAccounts = 4 * types.DefaultAccountAllowance

// getAccountAllowance returns the number of accounts that a member may still open.
func (e *execution) getAccountAllowance(member uint64) uint64 {
	if e.version >= types.Version2 {
		return e.AccountAllowances[member]
	}
	if !e.appliesPolicy {
		return math.MaxUint64
	}
	allowance := uint64(maxPolicyAccounts)
	for index := uint64(0); index < e.Accounts.Len() && allowance > 0; index++ {
		if e.Accounts.Get(index).Member == member {
			allowance--
		}
	}
	return allowance
}

func (e *execution) scheduleUpgrade(_ uint64, payload *types.ScheduleUpgrade) error {
	if payload.Version != e.version+1 {
		return types.Reject("GOV-UPGRADE-1", types.CodeWrongVersion, "version=%d, expected %d", payload.Version, e.version+1)
	}
	config := &e.processor.Config
	firstEpoch, lastEpoch := config.GetEpoch(e.Position.GetSlot())+2, config.GetEpoch(types.MaxSlot-1)
	if payload.Epoch < firstEpoch || payload.Epoch > lastEpoch {
		return types.Reject("GOV-UPGRADE-2", types.CodeWrongUpgradeEpoch, "epoch=%d, expected %d..%d", payload.Epoch, firstEpoch, lastEpoch)
	}
	e.ScheduleUpgrade(config, types.Upgrade{Version: payload.Version, Slot: payload.Epoch * config.SlotsPerEpoch})
	return nil
}

func (e *execution) setAccountAllowance(_ uint64, payload *types.SetAccountAllowance) error {
	if err := e.checkActiveMember("GOV-ALLOWANCE-1", payload.Member); err != nil {
		return err
	}
	if payload.Allowance > types.MaxAccounts {
		return types.Reject("GOV-ALLOWANCE-2", types.CodeInvalidLimit, "allowance=%d, expected at most %d", payload.Allowance, types.MaxAccounts)
	}
	e.AccountAllowances = slices.Clone(e.AccountAllowances)
	e.AccountAllowances[payload.Member] = payload.Allowance
	return nil
}

func (e *execution) setBlockLimit(_ uint64, payload *types.SetBlockLimit) error {
	if payload.BlockLimit == 0 || payload.BlockLimit > types.MaxTransfers {
		return types.Reject("GOV-LIMIT-1", types.CodeInvalidLimit, "block_limit=%d, expected 1..%d", payload.BlockLimit, types.MaxTransfers)
	}
	e.BlockLimit = payload.BlockLimit
	return nil
}

func (e *execution) setSegmentInterval(_ uint64, payload *types.SetSegmentInterval) error {
	if limitMs := e.processor.SlotDurationMs; payload.SegmentIntervalMs == 0 || payload.SegmentIntervalMs > limitMs {
		return types.Reject("GOV-INTERVAL-1", types.CodeInvalidLimit, "segment_interval_ms=%d, expected 1..%d", payload.SegmentIntervalMs, limitMs)
	}
	e.SegmentIntervalMs = payload.SegmentIntervalMs
	return nil
}

func (e *execution) suspendMember(_ uint64, payload *types.SuspendMember) error {
	const maxSuspension = types.SuspendDebits | types.SuspendCredits
	if err := e.checkActiveMember("GOV-SUSPEND-1", payload.Member); err != nil {
		return err
	}
	if payload.Suspension > maxSuspension {
		return types.Reject("GOV-SUSPEND-2", types.CodeInvalidLimit, "suspension=%d, expected at most %d", payload.Suspension, maxSuspension)
	}
	e.EditLedger(payload.Member).Suspension = payload.Suspension
	return nil
}

func (e *execution) blockAccounts(member uint64, payload *types.BlockAccounts) error {
	e.SetBlockedAccounts(member, payload)
	return nil
}
