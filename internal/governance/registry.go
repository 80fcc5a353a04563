package governance

import (
	"puddlewick.example/puddlewick/internal/genesis"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// Registry is what governance controls, as of one state.
type Registry struct {
	Slot              uint64          `json:"slot"`
	Nonce             uint64          `json:"governance_nonce"`
	RequiredApprovals int             `json:"required_approvals"`
	SetNumber         uint64          `json:"set_number"`
	IsChangePending   bool            `json:"is_change_pending"`
	TotalSupply       uint64          `json:"total_supply,string"`
	TotalStake        uint64          `json:"total_stake,string"`
	AccountCount      uint64          `json:"account_count"`
	BlockLimit        uint64          `json:"max_transfers_per_block"`
	SegmentIntervalMs uint64          `json:"segment_interval_ms,omitempty"`
	SegmentLimit      uint64          `json:"max_segments_per_slot"`
	Members           []MemberSummary `json:"members"`
}

// MemberSummary is a member with its key groups. Stake is its share of the active set.
type MemberSummary struct {
	Index          uint64      `json:"index"`
	Name           string      `json:"name"`
	PublicKey      types.EdKey `json:"public_key"`
	IsActive       bool        `json:"is_active"`
	Nonce          uint64      `json:"nonce"`
	Stake          uint64      `json:"stake,string"`
	ActiveGroups   []uint64    `json:"active_groups"`
	JoiningGroups  []uint64    `json:"joining_groups,omitempty"`
	RevokedSerials []uint64    `json:"revoked_serials,omitempty"`
	// AccountAllowance is the number of accounts that the member may still open, or nil before version 2 is scheduled.
	AccountAllowance *uint64 `json:"account_allowance,omitempty"`
	// Suspension names the transfers of the member that are rejected, if any are.
	Suspension    string   `json:"suspension,omitempty"`
	DebitBlocked  []uint64 `json:"debit_blocked,omitempty"`
	CreditBlocked []uint64 `json:"credit_blocked,omitempty"`
}

var suspensionNames = map[uint8]string{
	types.SuspendDebits: "debits", types.SuspendCredits: "credits", types.SuspendDebits | types.SuspendCredits: "debits and credits",
}

// SummarizeRegistry lists the members of core.
func SummarizeRegistry(config types.Config, core *types.StateCore, accountCount uint64) Registry {
	registry := Registry{
		Slot: core.Position.GetSlot(), Nonce: core.GovernanceNonce, RequiredApprovals: GetRequiredApprovals(core, types.KindIssue),
		SetNumber: core.Sets.SetNumber, IsChangePending: len(core.Sets.Pending) > 0, TotalSupply: core.TotalSupply, AccountCount: accountCount,
		BlockLimit: core.GetBlockLimit(config), SegmentIntervalMs: core.SegmentIntervalMs, SegmentLimit: core.GetSegmentLimit(config),
	}
	for index, member := range core.Members {
		summary := MemberSummary{Index: uint64(index), Name: genesis.DecodeName(member.Name), PublicKey: member.PublicKey,
			IsActive: member.IsActive, Nonce: member.Nonce, ActiveGroups: []uint64{}}
		for _, entry := range core.Sets.Active {
			if entry.Member == summary.Index {
				summary.Stake += entry.Stake
				summary.ActiveGroups = append(summary.ActiveGroups, entry.GroupID)
			}
		}
		for _, entry := range core.Sets.Pending {
			if _, isActive := consensus.FindEntry(core.Sets.Active, entry.GroupID); !isActive && entry.Member == summary.Index {
				summary.JoiningGroups = append(summary.JoiningGroups, entry.GroupID)
			}
		}
		for _, revocation := range core.Revocations {
			if revocation.Member == summary.Index {
				summary.RevokedSerials = append(summary.RevokedSerials, revocation.Serial)
			}
		}
		if index < len(core.AccountAllowances) {
			summary.AccountAllowance = &core.AccountAllowances[index]
		}
		if index < len(core.Ledgers) {
			ledger := core.Ledgers[index]
			summary.Suspension, summary.DebitBlocked, summary.CreditBlocked = suspensionNames[ledger.Suspension], ledger.DebitBlocked, ledger.CreditBlocked
		}
		registry.TotalStake += summary.Stake
		registry.Members = append(registry.Members, summary)
	}
	return registry
}
