package types

import "strings"

// Member is a bank of the consortium.
type Member struct {
	PublicKey EdKey
	Name      [32]byte
	Nonce     uint64
	IsActive  bool
}

// FormatName returns the name as valid UTF-8, without its padding.
func (m *Member) FormatName() string {
	return strings.ToValidUTF8(strings.TrimRight(string(m.Name[:]), "\x00"), "?")
}

// Group is the registry record of a key group.
type Group struct {
	Member         uint64
	PublicKey      BLSKey
	Stake          uint64
	FirstValidator uint64
	ValidatorCount uint64
	IsConvicted    bool
}

// Validator is the registry record of a validator.
type Validator struct {
	PublicKey BLSKey
	Stake     uint64
	GroupID   uint64
	Member    uint64
}

// ValidatorTail is the memory of a Validator after its first 32 bytes.
type ValidatorTail struct {
	PublicKeyEnd [16]byte
	Stake        uint64
	GroupID      uint64
	Member       uint64
}

// Account is a ledger record.
type Account struct {
	PublicKey    EdKey
	Balance      uint64
	Nonce        uint64
	PreviousHash [8]byte
	Member       uint64
}

// AccountTail is the memory of an Account after its key.
type AccountTail struct {
	Balance      uint64
	Nonce        uint64
	PreviousHash [8]byte
	Member       uint64
}

// Revocation names a revoked credential.
type Revocation struct {
	Member uint64
	Serial uint64
}

// SetEntry is a group's entry in a validator set.
type SetEntry struct {
	GroupID   uint64
	Member    uint64
	PublicKey BLSKey
	Stake     uint64
}

// Sets holds the active validator set and, during a change, the pending one.
type Sets struct {
	SetNumber uint64
	Active    []SetEntry `limit:"32768"`
	Pending   []SetEntry `limit:"32768"`
}

// Justified is the position of the latest certificate and the checkpoint that it justifies.
type Justified struct {
	Position Position
	Root     Root
}

// StateCore is the state without its large lists.
type StateCore struct {
	ConfigRoot      Root
	Position        Position
	Height          uint64
	Justified       Justified
	RecentRoots     [RecentRootCount]Root
	Sets            Sets
	PendingPosition Position
	TotalSupply     uint64
	GovernanceNonce uint64
	Members         []Member     `limit:"256"`
	Groups          []Group      `limit:"32768"`
	Participation   []uint64     `limit:"32768"`
	Revocations     []Revocation `limit:"65536"`

	UpgradeVersion    uint64
	UpgradeSlot       uint64
	BlockLimit        uint64
	Missed            []uint8  `limit:"32768"`
	AccountAllowances []uint64 `limit:"256"`

	SegmentIntervalMs uint64
	// SlotSegmentCount and SlotTransferCount cover the segments of Position's slot.
	SlotSegmentCount  uint64
	SlotTransferCount uint64
	Ledgers           []Ledger `limit:"256"`

	Shape Shape `extends:"UpgradeVersion,SegmentIntervalMs"`
}

// State is the encoded form of a state; package state has the working form.
type State struct {
	Core       StateCore
	Validators []Validator `limit:"1048576" alias:"true"`
	Accounts   []Account   `limit:"268435456" alias:"true"`

	References    []WindowEntry `limit:"1048576" alias:"true"`
	HasReferences bool          `extends:"References"`
}

// CheckShape implements ssz.ShapeChecker.
func (s *State) CheckShape() bool { return s.HasReferences == (s.Core.Shape == ShapeLedger) }
