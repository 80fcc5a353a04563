package generate

import (
	"fmt"
	"math"
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/sample"
	"puddlewick.example/puddlewick/reference/vectors"
)

func addGenesisCases(s *suite) {
	type genesis = types.Genesis
	base := s.newNetwork().Genesis
	add := func(name, failingRule string, edit func(g *genesis)) {
		edited, passingRules := ssz.Clone(base), ""
		edit(edited)
		if failingRule == "" {
			passingRules = "GEN-CONFIG-1 GEN-MEMBER-1 GEN-GROUP-1 GEN-STAKE-1 GEN-ACCOUNT-1 GEN-SUPPLY-1 GEN-VERSION-1 GEN-WEAK-1 GEN-STATE-1 GEN-BLOCK-1"
		}
		s.addCase(name, vectors.Genesis{Genesis: vectors.Encode(edited)}, failingRule, passingRules)
	}
	add("small", "", func(*genesis) {})
	add("production_config", "", func(g *genesis) { g.Config = must(types.LoadPreset("production")) })
	add("lowest_config", "", func(g *genesis) {
		g.Config = types.Config{SlotDurationMs: 100, SlotsPerEpoch: 1, SlotsPerCheckpoint: 1, MaxTransfersPerBlock: 1, VoteSubnetCount: 1}
	})
	add("highest_config", "", func(g *genesis) {
		g.Config = types.Config{
			GenesisTime: 1 << 40, SlotDurationMs: 60_000, SlotsPerEpoch: 32, SlotsPerCheckpoint: 32,
			MaxTransfersPerBlock: types.MaxTransfers, VoteSubnetCount: 64, Currency: [3]byte{255, 255, 255}, CurrencyDecimals: 18,
		}
	})
	add("epoch_not_a_power_of_two", "", func(g *genesis) { g.Config.SlotsPerEpoch, g.Config.SlotsPerCheckpoint = 15, 5 })
	add("no_accounts", "", func(g *genesis) { g.Accounts = nil })
	add("one_of_everything", "", func(g *genesis) {
		g.Members, g.Groups, g.Validators, g.Accounts = g.Members[:1], g.Groups[:1], g.Validators[:1], g.Accounts[:1]
	})
	add("highest_stake", "", func(g *genesis) { g.Validators[1].Stake, g.Validators[2].Stake = 1<<40, 1<<40 })
	add("highest_supply", "", func(g *genesis) { g.Accounts[7].Balance = math.MaxUint64 - 7000 })
	add("keys_are_not_checked", "", func(g *genesis) {
		g.Groups[0].PublicKey, g.Groups[1].PublicKey, g.Validators[1].PublicKey = types.BLSKey{}, types.BLSKey{0xc0}, g.Validators[0].PublicKey
		g.Members[0].PublicKey, g.Members[1].Name, g.Accounts[0].PublicKey = types.EdKey{2}, [32]byte{0xff, 0, 0xff}, types.EdKey{2}
	})
	add("4096_accounts", "", func(g *genesis) { g.Accounts = slices.Repeat(g.Accounts, 512) })
	add("8201_accounts_and_4105_validators", "", func(g *genesis) {
		g.Accounts = append(slices.Repeat(g.Accounts, 1025), g.Accounts[3])
		g.Validators = append(g.Validators, slices.Repeat(g.Validators[:1], 4096)...)
		g.Groups[5].ValidatorCount += 4096
	})

	const configRule = "GEN-CONFIG-1"
	add("config/genesis_time_too_high", configRule, func(g *genesis) { g.Config.GenesisTime = 1<<40 + 1 })
	add("config/slot_too_short", configRule, func(g *genesis) { g.Config.SlotDurationMs = 99 })
	add("config/slot_too_long", configRule, func(g *genesis) { g.Config.SlotDurationMs = 60_001 })
	add("config/zero_epoch", configRule, func(g *genesis) { g.Config.SlotsPerEpoch = 0 })
	add("config/epoch_too_long", configRule, func(g *genesis) { g.Config.SlotsPerEpoch, g.Config.SlotsPerCheckpoint = 33, 1 })
	add("config/zero_checkpoint", configRule, func(g *genesis) { g.Config.SlotsPerCheckpoint = 0 })
	add("config/checkpoint_not_a_divisor", configRule, func(g *genesis) { g.Config.SlotsPerCheckpoint = 3 })
	add("config/checkpoint_above_epoch", configRule, func(g *genesis) { g.Config.SlotsPerCheckpoint = 16 })
	add("config/zero_transfers", configRule, func(g *genesis) { g.Config.MaxTransfersPerBlock = 0 })
	add("config/too_many_transfers", configRule, func(g *genesis) { g.Config.MaxTransfersPerBlock = types.MaxTransfers + 1 })
	add("config/zero_subnets", configRule, func(g *genesis) { g.Config.VoteSubnetCount = 0 })
	add("config/too_many_subnets", configRule, func(g *genesis) { g.Config.VoteSubnetCount = 65 })
	add("config/too_many_decimals", configRule, func(g *genesis) { g.Config.CurrencyDecimals = 19 })
	add("members/none", "GEN-MEMBER-1", func(g *genesis) { g.Members = nil })
	add("members/duplicate_key", "GEN-MEMBER-1", func(g *genesis) { g.Members[3].PublicKey = g.Members[0].PublicKey })
	add("groups/none", "GEN-GROUP-1", func(g *genesis) { g.Groups, g.Validators = nil, nil })
	add("groups/unknown_member", "GEN-GROUP-1", func(g *genesis) { g.Groups[5].Member = 4 })
	add("groups/no_validator", "GEN-GROUP-1", func(g *genesis) { g.Groups[0].ValidatorCount, g.Groups[1].ValidatorCount = 0, 3 })
	add("groups/count_too_low", "GEN-GROUP-1", func(g *genesis) { g.Groups[1].ValidatorCount-- })
	add("groups/count_too_high", "GEN-GROUP-1", func(g *genesis) { g.Groups[1].ValidatorCount++ })
	add("groups/counts_wrap", "GEN-GROUP-1", func(g *genesis) { g.Groups[0].ValidatorCount, g.Groups[1].ValidatorCount = 4, math.MaxUint64 })
	add("stake/zero", "GEN-STAKE-1", func(g *genesis) { g.Validators[2].Stake = 0 })
	add("stake/too_high", "GEN-STAKE-1", func(g *genesis) { g.Validators[8].Stake = 1<<40 + 1 })
	add("accounts/unknown_member", "GEN-ACCOUNT-1", func(g *genesis) { g.Accounts[7].Member = 4 })
	add("accounts/member_wraps_32_bits", "GEN-ACCOUNT-1", func(g *genesis) { g.Accounts[7].Member = 1 << 32 })
	add("supply/overflow", "GEN-SUPPLY-1", func(g *genesis) { g.Accounts[7].Balance = math.MaxUint64 - 6999 })
	add("precedence/config_before_members", configRule, func(g *genesis) { g.Config.SlotDurationMs, g.Members = 0, nil })
	add("precedence/groups_before_stake", "GEN-GROUP-1", func(g *genesis) { g.Validators[0].Stake, g.Groups[5].Member = 0, 9 })
	add("precedence/stake_before_accounts", "GEN-STAKE-1", func(g *genesis) { g.Validators[8].Stake, g.Accounts[0].Member = 0, 9 })
	add("precedence/accounts_before_supply", "GEN-ACCOUNT-1", func(g *genesis) { g.Accounts[0].Balance, g.Accounts[7].Member = math.MaxUint64, 9 })

	addVersion2 := func(name, failingRule string, edit func(g *genesis)) {
		add("v2/"+name, failingRule, func(g *genesis) {
			g.SetProtocolVersion(types.Version2)
			edit(g)
		})
	}
	addVersion2("small", "", func(*genesis) {})
	for _, version := range (ids{0, 1, 3, 1<<32 + 2}) {
		addVersion2(fmt.Sprintf("version_%d", version), "GEN-VERSION-1", func(g *genesis) { g.ProtocolVersion = version })
	}
	for index, key := range sample.ListSmallOrderEncodings() {
		addVersion2(fmt.Sprintf("small_order_member_%d", index), "GEN-WEAK-1", func(g *genesis) { g.Members[3].PublicKey = key })
		addVersion2(fmt.Sprintf("small_order_account_%d", index), "GEN-WEAK-1", func(g *genesis) { g.Accounts[7].PublicKey = key })
	}
	addVersion2("member_off_curve", "GEN-WEAK-1", func(g *genesis) { g.Members[0].PublicKey = sample.GetOffCurveEncoding() })
	addVersion2("account_off_curve", "", func(g *genesis) { g.Accounts[0].PublicKey = sample.GetOffCurveEncoding() })
	addVersion2("supply_before_version", "GEN-SUPPLY-1", func(g *genesis) { g.Accounts[0].Balance, g.ProtocolVersion = math.MaxUint64, 3 })
	addVersion2("version_before_keys", "GEN-VERSION-1", func(g *genesis) { g.Members[0].PublicKey, g.ProtocolVersion = types.EdKey{}, 3 })
	addVersion3 := func(name, failingRule string, edit func(g *genesis)) {
		add("v3/"+name, failingRule, func(g *genesis) {
			g.SetProtocolVersion(types.Version3)
			edit(g)
		})
	}
	addVersion3("small", "", func(*genesis) {})
	for _, interval := range (ids{1, 1000}) {
		addVersion3(fmt.Sprintf("interval_%d", interval), "", func(g *genesis) { g.SegmentIntervalMs = interval })
	}
	for _, interval := range (ids{0, 1001, 1<<32 + 1}) {
		addVersion3(fmt.Sprintf("interval_%d", interval), configRule, func(g *genesis) { g.SegmentIntervalMs = interval })
	}
	for _, version := range (ids{1, 2, 4, 1<<32 + 3}) {
		addVersion3(fmt.Sprintf("version_%d", version), "GEN-VERSION-1", func(g *genesis) { g.ProtocolVersion = version })
	}
	addVersion3("interval_before_members", configRule, func(g *genesis) { g.SegmentIntervalMs, g.Members = 0, nil })
	addVersion3("small_order_account", "GEN-WEAK-1", func(g *genesis) { g.Accounts[7].PublicKey = types.EdKey{} })
	s.addFailing("malformed", vectors.Genesis{Genesis: encodeTruncated(base, 1)}, "SSZ-2")
}

func addProposerCases(s *suite) {
	slots := []vectors.Uint{255, 256, 1 << 32, types.MaxSlot - 1}
	for slot := range vectors.Uint(64) {
		slots = append(slots, slot)
	}
	add := func(name string, stakes ...[]uint64) {
		n := s.newNetwork(func(layout *builder.Layout) { layout.Stakes = stakes })
		s.addPassing(name, vectors.Proposers{Genesis: n.encodedGenesis, Blocks: []vectors.Bytes{}, Slots: slots}, "SET-3")
	}
	add("one_group", ids{1})
	add("unit_stakes", ids{1}, ids{1}, ids{1})
	add("uneven_stakes", ids{1}, ids{2, 3}, ids{20}, ids{7, 1, 1})
	add("highest_stakes", ids{1 << 40, 1 << 40}, ids{1<<40 - 1}, ids{1 << 40, 12345})
}
