package state

import (
	"fmt"
	"math/bits"
	"strings"

	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// BuildGenesis checks the genesis inputs and returns the genesis state and block (GEN-STATE-1,
// GEN-BLOCK-1).
func BuildGenesis(genesis *types.Genesis) (*State, *types.SignedBlock, error) {
	for _, check := range []func(*types.Genesis) error{checkConfig, checkMembers, checkGroups, checkAccounts} {
		if err := check(genesis); err != nil {
			return nil, nil, err
		}
	}
	s := New(&types.State{
		Core:       types.StateCore{ConfigRoot: ssz.ComputeRoot(&genesis.Config)},
		Validators: make([]byte, 0, len(genesis.Validators)*types.ValidatorSize),
		Accounts:   make([]byte, genesis.Accounts.Len()*types.AccountSize),
	})
	for _, member := range genesis.Members {
		s.Core.Members = append(s.Core.Members, types.Member{PublicKey: member.PublicKey, Name: member.Name, IsActive: true})
	}
	for _, group := range genesis.Groups {
		validators := genesis.Validators[s.validators.count:][:group.ValidatorCount]
		s.Core.Sets.Active = append(s.Core.Sets.Active, s.appendGroup(group.Member, group.PublicKey, validators))
	}
	for index := range genesis.Accounts.Len() {
		account := genesis.Accounts.Get(index)
		var carry uint64
		s.Core.TotalSupply, carry = bits.Add64(s.Core.TotalSupply, account.Balance, 0)
		if carry != 0 {
			return nil, nil, types.Reject("GEN-SUPPLY-1", types.CodeSupplyOverflow, "balances up to account=%d sum to 2^64 or more", index)
		}
		s.editAccount(uint64(index)).Initialize(&account.PublicKey, account.Balance, account.Member)
	}
	if genesis.IsExtended {
		if err := checkExtension(genesis); err != nil {
			return nil, nil, err
		}
		s.Core.ScheduleUpgrade(&genesis.Config, types.Upgrade{Version: genesis.ProtocolVersion})
	}
	if genesis.HasLedgers {
		s.adoptLedgers(genesis.SegmentIntervalMs)
	}
	block := &types.SignedBlock{}
	s.fillSummary(&block.Header)
	block.Header.StateRoot, block.Header.BodyRoot = s.ComputeRoot(), block.Body.GetRoot()
	return s, block, nil
}

// checkConfig names every violated constraint, so that one edit can correct the configuration.
func checkConfig(genesis *types.Genesis) error {
	violations := genesis.Config.ListViolations()
	if intervalMs := genesis.SegmentIntervalMs; genesis.HasLedgers && (intervalMs == 0 || intervalMs > genesis.Config.SlotDurationMs) {
		violations = append(violations, fmt.Sprintf("segment_interval_ms=%d, expected 1..%d", intervalMs, genesis.Config.SlotDurationMs))
	}
	if len(violations) == 0 {
		return nil
	}
	return types.Reject("GEN-CONFIG-1", types.CodeInvalidConfig, "%s", strings.Join(violations, "; "))
}

func checkMembers(genesis *types.Genesis) error {
	keys := map[types.EdKey]bool{}
	for _, member := range genesis.Members {
		keys[member.PublicKey] = true
	}
	if len(keys) == 0 || len(keys) != len(genesis.Members) {
		return types.Reject("GEN-MEMBER-1", types.CodeInvalidMembers, "members=%d with %d distinct keys, expected at least one member and no shared key",
			len(genesis.Members), len(keys))
	}
	return nil
}

func checkGroups(genesis *types.Genesis) error {
	var validatorCount uint64
	for index, group := range genesis.Groups {
		if group.Member >= uint64(len(genesis.Members)) || group.ValidatorCount == 0 || group.ValidatorCount > types.MaxValidators {
			return types.Reject("GEN-GROUP-1", types.CodeInvalidGroups, "group=%d has member=%d and validator_count=%d, expected an existing member and 1..%d",
				index, group.Member, group.ValidatorCount, types.MaxValidators)
		}
		validatorCount += group.ValidatorCount
	}
	if validatorCount == 0 || validatorCount != uint64(len(genesis.Validators)) {
		return types.Reject("GEN-GROUP-1", types.CodeInvalidGroups, "validator counts sum to %d, expected %d and at least one group",
			validatorCount, len(genesis.Validators))
	}
	for index, validator := range genesis.Validators {
		if !isValidStake(validator.Stake) {
			return types.Reject("GEN-STAKE-1", types.CodeInvalidStake, "validator=%d has stake=%d, expected 1..%d", index, validator.Stake, types.MaxValidatorStake)
		}
	}
	return nil
}

func isValidStake(stake uint64) bool { return stake >= 1 && stake <= types.MaxValidatorStake }

func checkAccounts(genesis *types.Genesis) error {
	for index := range genesis.Accounts.Len() {
		if member := genesis.Accounts.Get(index).Member; member >= uint64(len(genesis.Members)) {
			return types.Reject("GEN-ACCOUNT-1", types.CodeInvalidAccounts, "account=%d has member=%d, expected below %d", index, member, len(genesis.Members))
		}
	}
	return nil
}

func checkExtension(genesis *types.Genesis) error {
	expected := types.Version(2)
	if genesis.HasLedgers {
		expected = 3
	}
	if version := genesis.ProtocolVersion; version != expected {
		return types.Reject("GEN-VERSION-1", types.CodeUnsupportedVersion, "protocol_version=%d, expected %d in this shape", version, expected)
	}
	for index, member := range genesis.Members {
		if edverify.IsWeak(member.PublicKey) {
			return types.Reject("GEN-WEAK-1", types.CodeWeakKey, "member=%d has the weak public_key=%#x", index, member.PublicKey)
		}
	}
	for index := range genesis.Accounts.Len() {
		if key := genesis.Accounts.Get(index).PublicKey; edverify.HasSmallOrder(&key) {
			return types.Reject("GEN-WEAK-1", types.CodeWeakKey, "account=%d has public_key=%#x of small order", index, key)
		}
	}
	return nil
}
