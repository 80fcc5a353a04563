package state

import (
	"fmt"
	"math"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/edbatch"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// genesisRule is one row of the table of checks on a Genesis.
type genesisRule struct {
	id    string
	code  types.Code
	check func(*types.Genesis, *violation)
}

var genesisRules = []genesisRule{
	{"GEN-CONFIG-1", types.CodeInvalidConfig, requireConfig},
	{"GEN-MEMBER-1", types.CodeInvalidMembers, requireDistinctMembers},
	{"GEN-GROUP-1", types.CodeInvalidGroups, requireValidatorPartition},
	{"GEN-STAKE-1", types.CodeInvalidStake, requireStakes},
	{"GEN-ACCOUNT-1", types.CodeInvalidAccounts, requireOwners},
	{"GEN-SUPPLY-1", types.CodeSupplyOverflow, requireBoundedSupply},
	{"GEN-VERSION-1", types.CodeUnsupportedVersion, requireShapeVersion},
	{"GEN-WEAK-1", types.CodeWeakKey, requireStrongKeys},
}

// violation describes the first requirement of a rule that a genesis does not meet, or is empty.
type violation struct{ detail string }

func (v *violation) reportViolation(format string, arguments ...any) {
	if v.detail == "" {
		v.detail = fmt.Sprintf(format, arguments...)
	}
}

func (v *violation) requireRange(name string, value, minimum, maximum uint64) {
	if value < minimum || value > maximum {
		v.reportViolation("%s=%d, expected %d..%d", name, value, minimum, maximum)
	}
}

// requireElementRange is requireRange for a field of a list's element.
func (v *violation) requireElementRange(list string, index int, field string, value, minimum, maximum uint64) {
	if value < minimum || value > maximum {
		v.reportViolation("%s[%d].%s=%d, expected %d..%d", list, index, field, value, minimum, maximum)
	}
}

// checkGenesis stops at the first violated rule, so each rule may rely on the earlier ones.
func checkGenesis(genesis *types.Genesis) error {
	for _, rule := range genesisRules {
		var found violation
		rule.check(genesis, &found)
		if found.detail != "" {
			return types.Reject(rule.id, rule.code, "%s", found.detail)
		}
	}
	return nil
}

func requireConfig(genesis *types.Genesis, found *violation) {
	config := &genesis.Config
	found.requireRange("genesis_time", config.GenesisTime, 0, 1<<40)
	found.requireRange("slot_duration_ms", config.SlotDurationMs, 100, 60_000)
	found.requireRange("slots_per_epoch", config.SlotsPerEpoch, 1, 32)
	found.requireRange("max_transfers_per_block", config.MaxTransfersPerBlock, 1, types.MaxTransfers)
	found.requireRange("vote_subnet_count", config.VoteSubnetCount, 1, 64)
	found.requireRange("currency_decimals", uint64(config.CurrencyDecimals), 0, 18)
	if config.SlotsPerCheckpoint == 0 || config.SlotsPerEpoch%config.SlotsPerCheckpoint != 0 {
		found.reportViolation("slots_per_checkpoint=%d, expected a divisor of slots_per_epoch=%d", config.SlotsPerCheckpoint, config.SlotsPerEpoch)
	}
	if genesis.Shape >= types.ShapeLedger {
		found.requireRange("segment_interval_ms", genesis.SegmentIntervalMs, 1, config.SlotDurationMs)
	}
}

func requireDistinctMembers(genesis *types.Genesis, found *violation) {
	found.requireRange("member_count", uint64(len(genesis.Members)), 1, types.MaxMembers)
	for index, member := range genesis.Members {
		first := slices.IndexFunc(genesis.Members, func(other types.GenesisMember) bool { return other.PublicKey == member.PublicKey })
		if first < index {
			found.reportViolation("members[%d] repeats public_key=%s of members[%d]", index, member.PublicKey, first)
		}
	}
}

// requireValidatorPartition has each group take its validators from those that the earlier groups have left.
func requireValidatorPartition(genesis *types.Genesis, found *violation) {
	found.requireRange("group_count", uint64(len(genesis.Groups)), 1, types.MaxGroups)
	unassignedCount := uint64(len(genesis.Validators))
	for index, group := range genesis.Groups {
		found.requireElementRange("groups", index, "member", group.Member, 0, uint64(len(genesis.Members)-1))
		found.requireElementRange("groups", index, "validator_count", group.ValidatorCount, 1, unassignedCount)
		unassignedCount -= min(unassignedCount, group.ValidatorCount)
	}
	if unassignedCount > 0 {
		found.reportViolation("the last %d of %d validators are in no group", unassignedCount, len(genesis.Validators))
	}
}

func requireStakes(genesis *types.Genesis, found *violation) {
	for index := range genesis.Validators {
		found.requireElementRange("validators", index, "stake", genesis.Validators[index].Stake, 1, types.MaxValidatorStake)
	}
}

func requireOwners(genesis *types.Genesis, found *violation) {
	for index := range genesis.Accounts {
		found.requireElementRange("accounts", index, "member", genesis.Accounts[index].Member, 0, uint64(len(genesis.Members)-1))
	}
}

func requireBoundedSupply(genesis *types.Genesis, found *violation) {
	unissued := uint64(math.MaxUint64)
	for index := range genesis.Accounts {
		balance := genesis.Accounts[index].Balance
		found.requireElementRange("accounts", index, "balance", balance, 0, unissued)
		unissued -= min(unissued, balance)
	}
}

func requireShapeVersion(genesis *types.Genesis, found *violation) {
	if expected := types.Version1 + uint64(genesis.Shape); genesis.Shape != types.ShapeBase && genesis.ProtocolVersion != expected {
		found.reportViolation("protocol_version=%d, expected %d in this shape", genesis.ProtocolVersion, expected)
	}
}

func requireStrongKeys(genesis *types.Genesis, found *violation) {
	if genesis.Shape == types.ShapeBase {
		return
	}
	for index, member := range genesis.Members {
		if edbatch.IsWeak(member.PublicKey) {
			found.reportViolation("members[%d] has public_key=%s, which has small order or does not decode", index, member.PublicKey)
		}
	}
	for index, account := range genesis.Accounts {
		if edbatch.HasSmallOrder(account.PublicKey) {
			found.reportViolation("accounts[%d] has public_key=%s, which has small order", index, account.PublicKey)
		}
	}
}
