package types

import "puddlewick.example/puddlewick/protocol/ssz"

// Config holds the parameters that differ between networks. GenesisTime is in Unix seconds.
type Config struct {
	GenesisTime          uint64  `json:"genesis_time"`
	SlotDurationMs       uint64  `json:"slot_duration_ms"`
	SlotsPerEpoch        uint64  `json:"slots_per_epoch"`
	SlotsPerCheckpoint   uint64  `json:"slots_per_checkpoint"`
	MaxTransfersPerBlock uint64  `json:"max_transfers_per_block"`
	VoteSubnetCount      uint64  `json:"vote_subnet_count"`
	Currency             [3]byte `json:"currency"`
	CurrencyDecimals     uint8   `json:"currency_decimals"`
	IsDevelopment        bool    `json:"is_development"`
}

// GenesisMember is a founding member. Name is UTF-8, padded with zero bytes.
type GenesisMember struct {
	PublicKey EdKey    `json:"public_key"`
	Name      [32]byte `json:"name"`
}

// GenesisGroup is a founding key group. It owns the next ValidatorCount validators.
type GenesisGroup struct {
	Member         uint64 `json:"member"`
	PublicKey      BLSKey `json:"public_key"`
	ValidatorCount uint64 `json:"validator_count"`
}

// GenesisValidator is a founding validator.
type GenesisValidator struct {
	PublicKey BLSKey `json:"public_key"`
	Stake     uint64 `json:"stake"`
}

// GenesisAccount is an account that exists at genesis.
type GenesisAccount struct {
	PublicKey EdKey  `json:"public_key"`
	Balance   uint64 `json:"balance"`
	Member    uint64 `json:"member"`
}

// Genesis is the input from which every node computes the genesis state.
type Genesis struct {
	Config     Config             `json:"config"`
	Members    []GenesisMember    `json:"members" limit:"256"`
	Groups     []GenesisGroup     `json:"groups" limit:"32768"`
	Validators []GenesisValidator `json:"validators" limit:"1048576"`
	Accounts   []GenesisAccount   `json:"accounts" limit:"268435456"`

	// Shape selects the fields below (SSZ-4). Use GetProtocolVersion and SetProtocolVersion.
	Shape             ssz.Shape `json:"-"`
	ProtocolVersion   uint64    `json:"protocol_version" shape:"1"`
	SegmentIntervalMs uint64    `json:"segment_interval_ms" shape:"2"`
}

// GetProtocolVersion returns the version at which the chain starts.
func (g *Genesis) GetProtocolVersion() uint64 {
	if g.Shape == BaseShape {
		return Version1
	}
	return g.ProtocolVersion
}

// SetProtocolVersion sets the version at which the chain starts, and the shape that goes with it.
// For version 3 it also sets the default SegmentIntervalMs, so set Config first.
func (g *Genesis) SetProtocolVersion(version uint64) {
	switch {
	case version == Version1:
		g.Shape, g.ProtocolVersion, g.SegmentIntervalMs = BaseShape, 0, 0
	case version < Version3:
		g.Shape, g.ProtocolVersion, g.SegmentIntervalMs = ExtendedShape, version, 0
	default:
		g.Shape, g.ProtocolVersion, g.SegmentIntervalMs = LedgerShape, version, min(DefaultSegmentIntervalMs, g.Config.SlotDurationMs)
	}
}
