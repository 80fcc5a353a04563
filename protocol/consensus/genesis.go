package consensus

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// BuildGenesis checks genesis and returns the chain that it defines, with the genesis block and state.
func BuildGenesis(genesis *types.Genesis) (Chain, Snapshot, error) {
	state, err := BuildGenesisState(genesis)
	if err != nil {
		return Chain{}, Snapshot{}, err
	}
	block := &types.SignedBlock{} // GEN-BLOCK-1: nobody signs it, and its body is empty.
	SetCommitments(block, state)
	return Chain{Config: genesis.Config, GenesisRoot: block.Root()}, Snapshot{Block: block, State: state}, nil
}

// BuildGenesisState is BuildGenesis without the block, and so hashes no state.
func BuildGenesisState(genesis *types.Genesis) (*types.State, error) {
	if err := checkGenesis(genesis); err != nil {
		return nil, err
	}
	return buildGenesisState(genesis), nil
}

// CheckConfig checks the ranges on which the slot arithmetic relies (GEN-CONFIG-1).
func CheckConfig(config types.Config) error {
	for _, parameter := range []struct {
		name                    string
		value, minimum, maximum uint64
	}{
		{"genesis_time", config.GenesisTime, 0, 1 << 40},
		{"slot_duration_ms", config.SlotDurationMs, 100, 60_000},
		{"slots_per_epoch", config.SlotsPerEpoch, 1, 32},
		{"slots_per_checkpoint", config.SlotsPerCheckpoint, 1, config.SlotsPerEpoch},
		{"max_transfers_per_block", config.MaxTransfersPerBlock, 1, types.MaxTransfers},
		{"vote_subnet_count", config.VoteSubnetCount, 1, 64},
		{"currency_decimals", uint64(config.CurrencyDecimals), 0, 18},
	} {
		if parameter.value < parameter.minimum || parameter.value > parameter.maximum {
			return rule.Errorf("GEN-CONFIG-1", rule.InvalidConfig, "%s=%d, expected %d to %d", parameter.name, parameter.value, parameter.minimum, parameter.maximum)
		}
	}
	if config.SlotsPerEpoch%config.SlotsPerCheckpoint != 0 {
		return rule.Errorf("GEN-CONFIG-1", rule.InvalidConfig, "slots_per_checkpoint=%d, expected a divisor of slots_per_epoch=%d",
			config.SlotsPerCheckpoint, config.SlotsPerEpoch)
	}
	return nil
}

func checkGenesis(genesis *types.Genesis) error {
	if err := ssz.Validate(genesis); err != nil {
		return rule.Errorf("SSZ-2", rule.Malformed, "%v", err)
	}
	if err := CheckConfig(genesis.Config); err != nil {
		return err
	}

	if interval := genesis.SegmentIntervalMs; genesis.Shape == types.LedgerShape && !IsValidSegmentInterval(genesis.Config, interval) {
		return rule.Errorf("GEN-CONFIG-1", rule.InvalidConfig, "segment_interval_ms=%d, expected 1 to slot_duration_ms=%d", interval, genesis.Config.SlotDurationMs)
	}

	memberCount := uint64(len(genesis.Members))
	if memberCount == 0 {
		return rule.Errorf("GEN-MEMBER-1", rule.InvalidMembers, "member count=0, expected at least 1")
	}
	seenKeys := map[types.EdKey]bool{}
	for index, member := range genesis.Members {
		if seenKeys[member.PublicKey] {
			return rule.Errorf("GEN-MEMBER-1", rule.InvalidMembers, "members[%d].public_key=%s repeats an earlier key", index, member.PublicKey)
		}
		seenKeys[member.PublicKey] = true
	}

	if len(genesis.Groups) == 0 {
		return rule.Errorf("GEN-GROUP-1", rule.InvalidGroups, "group count=0, expected at least 1")
	}
	var validatorCount uint64
	for index, group := range genesis.Groups {
		if group.Member >= memberCount {
			return rule.Errorf("GEN-GROUP-1", rule.InvalidGroups, "groups[%d].member=%d, expected below %d", index, group.Member, memberCount)
		}
		if group.ValidatorCount < 1 || group.ValidatorCount > types.MaxValidators {
			return rule.Errorf("GEN-GROUP-1", rule.InvalidGroups, "groups[%d].validator_count=%d, expected 1 to %d", index, group.ValidatorCount, types.MaxValidators)
		}
		validatorCount += group.ValidatorCount
	}
	if validatorCount != uint64(len(genesis.Validators)) {
		return rule.Errorf("GEN-GROUP-1", rule.InvalidGroups, "sum of validator_count=%d, expected %d", validatorCount, len(genesis.Validators))
	}

	for index, validator := range genesis.Validators {
		if !IsValidStake(validator.Stake) {
			return rule.Errorf("GEN-STAKE-1", rule.InvalidStake, "validators[%d].stake=%d, expected 1 to 2^40", index, validator.Stake)
		}
	}

	for index, account := range genesis.Accounts {
		if account.Member >= memberCount {
			return rule.Errorf("GEN-ACCOUNT-1", rule.InvalidAccounts, "accounts[%d].member=%d, expected below %d", index, account.Member, memberCount)
		}
	}

	var supply uint64
	for index, account := range genesis.Accounts {
		if account.Balance > math.MaxUint64-supply {
			return rule.Errorf("GEN-SUPPLY-1", rule.SupplyOverflow, "accounts[%d].balance=%d, expected at most %d", index, account.Balance, math.MaxUint64-supply)
		}
		supply += account.Balance
	}

	if genesis.Shape == types.BaseShape {
		return nil
	}
	if expected := types.Version1 + uint64(genesis.Shape); genesis.ProtocolVersion != expected {
		return rule.Errorf("GEN-VERSION-1", rule.UnsupportedVersion, "protocol_version=%d, expected %d in this shape", genesis.ProtocolVersion, expected)
	}
	return checkGenesisEdKeys("GEN-WEAK-1", genesis, func(key types.EdKey) bool { return !ed25519.HasSmallOrder(key) })
}

// checkGenesisEdKeys refuses a weak member key, and an account key that fails isAccountKeyValid.
func checkGenesisEdKeys(ruleID string, genesis *types.Genesis, isAccountKeyValid func(types.EdKey) bool) error {
	const expectation = "expected a curve point that is not of small order"
	for index, member := range genesis.Members {
		if !ed25519.IsStrongKey(member.PublicKey) {
			return rule.Errorf(ruleID, rule.WeakKey, "members[%d].public_key=%s, %s", index, member.PublicKey, expectation)
		}
	}
	accounts := genesis.Accounts
	index := parallel.FindInvalid(len(accounts), func(index int) bool { return isAccountKeyValid(accounts[index].PublicKey) })
	if index >= 0 {
		return rule.Errorf(ruleID, rule.WeakKey, "accounts[%d].public_key=%s, %s", index, accounts[index].PublicKey, expectation)
	}
	return nil
}

// IsValidSegmentInterval reports whether a chain may have this segment interval.
func IsValidSegmentInterval(config types.Config, intervalMs uint64) bool {
	return intervalMs >= 1 && intervalMs <= config.SlotDurationMs
}

// IsValidStake reports whether one validator may have this stake.
func IsValidStake(stake uint64) bool { return stake >= 1 && stake <= types.MaxValidatorStake }

// buildGenesisState requires a genesis that passed its checks (GEN-STATE-1).
func buildGenesisState(genesis *types.Genesis) *types.State {
	state := &types.State{Core: types.StateCore{ConfigRoot: ssz.HashTreeRoot(genesis.Config)}}
	state.Validators = slices.Grow(state.Validators, len(genesis.Validators))
	core := &state.Core
	for _, member := range genesis.Members {
		core.Members = append(core.Members, types.Member{PublicKey: member.PublicKey, Name: member.Name, IsActive: true})
	}
	for _, group := range genesis.Groups {
		validators := genesis.Validators[len(state.Validators):][:group.ValidatorCount]
		core.Sets.Active = append(core.Sets.Active, RegisterGroup(state, group.Member, group.PublicKey, validators))
	}
	state.Accounts = make([]types.Account, len(genesis.Accounts))
	parallel.VisitRanges(len(genesis.Accounts), func(start, end int) { // Most of the cost is page faults.
		for offset, account := range genesis.Accounts[start:end] {
			state.Accounts[start+offset] = types.Account{PublicKey: account.PublicKey, Balance: account.Balance, Member: account.Member}
		}
	})
	for _, account := range genesis.Accounts {
		core.TotalSupply += account.Balance
	}
	if genesis.Shape >= types.ExtendedShape {
		core.Extend(genesis.Config)
		core.UpgradeVersion = genesis.ProtocolVersion
	}
	if genesis.Shape >= types.LedgerShape {
		state.AdoptLedgerShape(genesis.SegmentIntervalMs)
	}
	return state
}

// RegisterGroup appends a group and its validators to the registry and returns its set entry (GEN-STATE-1, GOV-SET-8).
func RegisterGroup(state *types.State, member uint64, key types.BLSKey, validators []types.GenesisValidator) types.SetEntry {
	groupID := uint64(len(state.Core.Groups))
	group := types.Group{Member: member, PublicKey: key, FirstValidator: uint64(len(state.Validators)), ValidatorCount: uint64(len(validators))}
	for _, validator := range validators {
		state.Validators = append(state.Validators, types.Validator{PublicKey: validator.PublicKey, Stake: validator.Stake, GroupID: groupID, Member: member})
		group.Stake += validator.Stake
	}
	state.Core.Groups = append(state.Core.Groups, group)
	state.Core.Participation = append(state.Core.Participation, 0)
	if state.Core.Shape >= types.ExtendedShape {
		state.Core.Missed = append(state.Core.Missed, 0)
	}
	return types.SetEntry{GroupID: groupID, Member: member, PublicKey: key, Stake: group.Stake}
}

// CheckGenesisKeys implements GEN-KEYS-1, after the checks of BuildGenesis.
// possessionProofs has one element for each validator.
func CheckGenesisKeys(genesis *types.Genesis, possessionProofs []types.BLSSignature) error {
	if err := checkGenesis(genesis); err != nil {
		return err
	}
	if len(possessionProofs) != len(genesis.Validators) {
		return rule.Errorf("GEN-KEYS-1", rule.BadPossessionProof, "proof count=%d, expected %d", len(possessionProofs), len(genesis.Validators))
	}
	var keys []types.BLSKey
	seenKeys := map[types.BLSKey]bool{}
	for index, validator := range genesis.Validators {
		if seenKeys[validator.PublicKey] {
			return rule.Errorf("GEN-KEYS-1", rule.DuplicateKey, "validators[%d].public_key=%s repeats an earlier key", index, validator.PublicKey)
		}
		seenKeys[validator.PublicKey] = true
		keys = append(keys, validator.PublicKey)
	}
	if index := parallel.FindInvalid(len(keys), func(index int) bool { return bls.VerifyPossession(keys[index], possessionProofs[index]) }); index >= 0 {
		return rule.Errorf("GEN-KEYS-1", rule.BadPossessionProof, "validators[%d].public_key=%s is invalid or its proof does not verify", index, keys[index])
	}
	for index, group := range genesis.Groups {
		sum, err := bls.SumPublicKeys(keys[:group.ValidatorCount])
		if err != nil || sum != group.PublicKey || !bls.IsValidPublicKey(sum) {
			return rule.Errorf("GEN-KEYS-1", rule.InvalidGroups, "groups[%d].public_key=%s, expected the valid sum of its validators' keys, %s",
				index, group.PublicKey, sum)
		}
		keys = keys[group.ValidatorCount:]
	}
	return checkGenesisEdKeys("GEN-KEYS-1", genesis, ed25519.IsStrongKey)
}
