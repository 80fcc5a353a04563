package state

import (
	"math/bits"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/edbatch"
	"puddlewick.example/puddlewick/clients/heron/internal/pagedlist"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// CheckConfig returns an error if a genesis parameter is outside its range (GEN-CONFIG-1).
func CheckConfig(config *types.Config) error {
	for _, field := range []struct {
		name             string
		value, low, high uint64
	}{
		{"genesis_time", config.GenesisTime, 0, 1 << 40},
		{"slot_duration_ms", config.SlotDurationMs, 100, 60_000},
		{"slots_per_epoch", config.SlotsPerEpoch, 1, 32},
		{"slots_per_checkpoint", config.SlotsPerCheckpoint, 1, config.SlotsPerEpoch},
		{"max_transfers_per_block", config.MaxTransfersPerBlock, 1, types.MaxTransfers},
		{"vote_subnet_count", config.VoteSubnetCount, 1, 64},
		{"currency_decimals", uint64(config.CurrencyDecimals), 0, 18},
	} {
		if field.value < field.low || field.value > field.high {
			return rule.NewError("GEN-CONFIG-1", rule.CodeInvalidConfig, "%s=%d, expected %d..%d", field.name, field.value, field.low, field.high)
		}
	}
	if config.SlotsPerEpoch%config.SlotsPerCheckpoint != 0 {
		return rule.NewError("GEN-CONFIG-1", rule.CodeInvalidConfig, "slots_per_checkpoint=%d, expected a divisor of %d",
			config.SlotsPerCheckpoint, config.SlotsPerEpoch)
	}
	return nil
}

func checkGenesisRegistry(genesis *types.Genesis) error {
	memberKeys := map[types.EdKey]bool{}
	for _, member := range genesis.Members {
		memberKeys[member.PublicKey] = true
	}
	if len(memberKeys) == 0 || len(memberKeys) != len(genesis.Members) {
		return rule.NewError("GEN-MEMBER-1", rule.CodeInvalidMembers, "%d members have %d distinct keys, expected at least one member and no shared key",
			len(genesis.Members), len(memberKeys))
	}
	var validatorCount uint64
	for index, group := range genesis.Groups {
		if group.Member >= uint64(len(genesis.Members)) || group.ValidatorCount < 1 || group.ValidatorCount > types.MaxValidators {
			return rule.NewError("GEN-GROUP-1", rule.CodeInvalidGroups, "group %d has member=%d and validator_count=%d, expected an existing member and 1..%d",
				index, group.Member, group.ValidatorCount, types.MaxValidators)
		}
		validatorCount += group.ValidatorCount
	}
	if len(genesis.Groups) == 0 || validatorCount != uint64(len(genesis.Validators)) {
		return rule.NewError("GEN-GROUP-1", rule.CodeInvalidGroups, "%d groups have %d validators, expected at least one group and %d validators",
			len(genesis.Groups), validatorCount, len(genesis.Validators))
	}
	for index, validator := range genesis.Validators {
		if !IsValidStake(validator.Stake) {
			return rule.NewError("GEN-STAKE-1", rule.CodeInvalidStake, "validator %d has stake=%d, expected 1..%d",
				index, validator.Stake, uint64(types.MaxValidatorStake))
		}
	}
	return nil
}

// IsValidStake reports whether a new validator may have stake.
func IsValidStake(stake uint64) bool { return stake >= 1 && stake <= types.MaxValidatorStake }

// IsValidSegmentInterval reports whether a genesis or an operation may set intervalMs.
func IsValidSegmentInterval(config *types.Config, intervalMs uint64) bool {
	return intervalMs >= 1 && intervalMs <= config.SlotDurationMs
}

func sumGenesisBalances(genesis *types.Genesis) (totalSupply uint64, err error) {
	var carryCount uint64
	for index, account := range genesis.Accounts {
		if account.Member >= uint64(len(genesis.Members)) {
			return 0, rule.NewError("GEN-ACCOUNT-1", rule.CodeInvalidAccounts, "account %d has member=%d, expected below %d",
				index, account.Member, len(genesis.Members))
		}
		var carry uint64
		totalSupply, carry = bits.Add64(totalSupply, account.Balance, 0)
		carryCount += carry
	}
	if carryCount > 0 {
		return 0, rule.NewError("GEN-SUPPLY-1", rule.CodeSupplyOverflow, "the balances add up to %d*2^64+%d, expected below 2^64", carryCount, totalSupply)
	}
	return totalSupply, nil
}

// BuildGenesis checks the genesis inputs and returns the genesis state (GEN-STATE-1) and block (GEN-BLOCK-1).
func BuildGenesis(genesis *types.Genesis) (*State, *types.Block, error) {
	if err := CheckConfig(&genesis.Config); err != nil {
		return nil, nil, err
	}
	if intervalMs := genesis.SegmentIntervalMs; genesis.Shape >= types.ShapeLedger && !IsValidSegmentInterval(&genesis.Config, intervalMs) {
		return nil, nil, rule.NewError("GEN-CONFIG-1", rule.CodeInvalidConfig, "segment_interval_ms=%d, expected 1..%d", intervalMs,
			genesis.Config.SlotDurationMs)
	}
	if err := checkGenesisRegistry(genesis); err != nil {
		return nil, nil, err
	}
	totalSupply, err := sumGenesisBalances(genesis)
	if err != nil {
		return nil, nil, err
	}
	if err := checkGenesisExtension(genesis); err != nil {
		return nil, nil, err
	}
	s := &State{
		Core:       types.StateCore{ConfigRoot: ssz.Root(&genesis.Config), TotalSupply: totalSupply},
		Validators: pagedlist.New[types.Validator, types.ValidatorTail](types.ValidatorsDepth, nil),
		Accounts:   pagedlist.New[types.Account, types.AccountTail](types.AccountsDepth, nil),
	}
	for _, member := range genesis.Members {
		s.Core.Members = append(s.Core.Members, types.Member{PublicKey: member.PublicKey, Name: member.Name, IsActive: true})
	}
	var active []types.SetEntry
	for _, group := range genesis.Groups {
		active = append(active, s.RegisterGroup(group.Member, group.PublicKey, genesis.Validators[s.Validators.Len():][:group.ValidatorCount]))
	}
	s.SetSets(types.Sets{Active: active})
	for _, account := range genesis.Accounts {
		s.Accounts.Append(types.Account{PublicKey: account.PublicKey, Balance: account.Balance, Member: account.Member})
	}
	if genesis.Shape >= types.ShapeExtended {
		s.Extend(&genesis.Config)
		s.Core.UpgradeVersion = genesis.ProtocolVersion
	}
	if genesis.Shape >= types.ShapeLedger {
		s.AdoptLedgers(genesis.SegmentIntervalMs)
	}
	var block types.SignedBlock
	block.Header.BodyRoot = block.Body.ComputeRoot(nil)
	s.FillHeader(&block.Header)
	return s, types.NewBlock(&block, nil), nil
}

// RegisterGroup appends a group and its validators to the registry and returns its set entry.
func (s *State) RegisterGroup(member uint64, publicKey types.BLSKey, validators []types.GenesisValidator) types.SetEntry {
	groupID := uint64(len(s.Core.Groups))
	group := types.Group{Member: member, PublicKey: publicKey, FirstValidator: uint64(s.Validators.Len()), ValidatorCount: uint64(len(validators))}
	for _, validator := range validators {
		group.Stake += validator.Stake
		s.Validators.Append(types.Validator{PublicKey: validator.PublicKey, Stake: validator.Stake, GroupID: groupID, Member: member})
	}
	groups, participation := s.EditGroups(), s.EditParticipation()
	*groups, *participation = append(*groups, group), append(*participation, 0)
	if s.Core.Shape >= types.ShapeExtended {
		s.Core.Missed = append(slices.Clip(s.Core.Missed), 0)
	}
	return types.SetEntry{GroupID: groupID, Member: member, PublicKey: publicKey, Stake: group.Stake}
}

// FillHeader commits the state and sets the header fields that describe a post-state.
func (s *State) FillHeader(header *types.BlockHeader) {
	header.StateRoot = s.Commit()
	header.Height, header.JustifiedPosition = s.Core.Height, s.Core.Justified.Position
	header.SetsRoot, header.RecentRootsRoot = s.Committee.Root, ssz.Root(&s.Core.RecentRoots)
}

// checkGenesisExtension implements GEN-VERSION-1 and GEN-WEAK-1. It does not decode account keys, which would slow every start.
func checkGenesisExtension(genesis *types.Genesis) error {
	if genesis.Shape == types.ShapeBase {
		return nil
	}
	if expected := uint64(genesis.Shape) + 1; genesis.ProtocolVersion != expected {
		return rule.NewError("GEN-VERSION-1", rule.CodeUnsupportedVersion, "protocol_version=%d, expected %d in a genesis of this shape",
			genesis.ProtocolVersion, expected)
	}
	for index, member := range genesis.Members {
		if edbatch.IsWeakKey(member.PublicKey) {
			return rule.NewError("GEN-WEAK-1", rule.CodeWeakKey, "member %d has the weak public_key=%#x", index, member.PublicKey)
		}
	}
	for index := range genesis.Accounts {
		if key := &genesis.Accounts[index].PublicKey; edbatch.IsSmallOrderKey(key) {
			return rule.NewError("GEN-WEAK-1", rule.CodeWeakKey, "account %d has the weak public_key=%#x", index, *key)
		}
	}
	return nil
}
