package types

import (
	"slices"
	"sync"

	"puddlewick.example/puddlewick/protocol/ssz"
)

// Member is a bank of the consortium.
type Member struct {
	PublicKey EdKey    `json:"public_key"`
	Name      [32]byte `json:"name"`
	Nonce     uint64   `json:"nonce"`
	IsActive  bool     `json:"is_active"`
}

// Group is the registry record of a key group. PublicKey is the sum of its validators' keys.
type Group struct {
	Member         uint64 `json:"member"`
	PublicKey      BLSKey `json:"public_key"`
	Stake          uint64 `json:"stake"`
	FirstValidator uint64 `json:"first_validator"`
	ValidatorCount uint64 `json:"validator_count"`
	IsConvicted    bool   `json:"is_convicted"`
}

// Validator is the registry record of one validator.
type Validator struct {
	PublicKey BLSKey `json:"public_key"`
	Stake     uint64 `json:"stake"`
	GroupID   uint64 `json:"group_id"`
	Member    uint64 `json:"member"`
}

// Account is a ledger account. Balance is in minor units.
type Account struct {
	PublicKey    EdKey   `json:"public_key"`
	Balance      uint64  `json:"balance"`
	Nonce        uint64  `json:"nonce"`
	PreviousHash [8]byte `json:"previous_hash"`
	Member       uint64  `json:"member"`
}

// Revocation names a revoked credential.
type Revocation struct {
	Member uint64 `json:"member"`
	Serial uint64 `json:"serial"`
}

// SetEntry is a key group's entry in a validator set.
type SetEntry struct {
	GroupID   uint64 `json:"group_id"`
	Member    uint64 `json:"member"`
	PublicKey BLSKey `json:"public_key"`
	Stake     uint64 `json:"stake"`
}

// Sets holds the active validator set and the pending one, which is empty if there is none.
type Sets struct {
	SetNumber uint64     `json:"set_number"`
	Active    []SetEntry `json:"active" limit:"32768"`
	Pending   []SetEntry `json:"pending" limit:"32768"`
}

// Justified is the position of the latest certificate and the checkpoint block for that position.
type Justified struct {
	Position Position `json:"slot"`
	Root     Root     `json:"root"`
}

// StateCore is the state without its long lists.
type StateCore struct {
	ConfigRoot      Root                  `json:"config_root"`
	Position        Position              `json:"slot"`
	Height          uint64                `json:"height"`
	Justified       Justified             `json:"justified"`
	RecentRoots     [RecentRootCount]Root `json:"recent_roots"`
	Sets            Sets                  `json:"sets"`
	PendingPosition Position              `json:"pending_slot"`
	TotalSupply     uint64                `json:"total_supply"`
	GovernanceNonce uint64                `json:"governance_nonce"`
	Members         []Member              `json:"members" limit:"256"`
	Groups          []Group               `json:"groups" limit:"32768"`
	Participation   []uint64              `json:"participation" limit:"32768"`
	Revocations     []Revocation          `json:"revocations" limit:"65536"`

	// Shape selects the fields below (SSZ-4). Those that it lacks are zero and empty.
	Shape             ssz.Shape `json:"-"`
	UpgradeVersion    uint64    `json:"upgrade_version" shape:"1"`
	UpgradeSlot       uint64    `json:"upgrade_slot" shape:"1"`
	BlockLimit        uint64    `json:"block_limit" shape:"1"`
	Missed            []uint8   `json:"missed" limit:"32768" shape:"1"`
	AccountAllowances []uint64  `json:"account_allowances" limit:"256" shape:"1"`
	SegmentIntervalMs uint64    `json:"segment_interval_ms" shape:"2"`
	SlotSegmentCount  uint64    `json:"slot_segment_count" shape:"2"`
	SlotTransferCount uint64    `json:"slot_transfer_count" shape:"2"`
	Ledgers           []Ledger  `json:"ledgers" limit:"256" shape:"2"`
}

// GetVersion returns the protocol version of a child block at slot (STF-VERSION-1).
// For the state's own slot, that is also the version of its own block.
func (c *StateCore) GetVersion(slot uint64) uint64 {
	if c.Shape == BaseShape {
		return Version1
	}
	if slot >= c.UpgradeSlot {
		return c.UpgradeVersion
	}
	return c.UpgradeVersion - 1
}

// GetBlockLimit returns the most transfers that a child block may have, or in version 3 the segments of its slot together (STF-LIMIT-1).
func (c *StateCore) GetBlockLimit(config Config) uint64 {
	if c.Shape == BaseShape {
		return config.MaxTransfersPerBlock
	}
	return c.BlockLimit
}

// GetTransferRoom returns the most transfers that a child block in slot may have.
func (c *StateCore) GetTransferRoom(config Config, slot uint64) uint64 {
	limit := c.GetBlockLimit(config)
	if slot > c.Position.GetSlot() {
		return limit
	}
	return limit - min(limit, c.SlotTransferCount) // An operation may have lowered the limit within the slot.
}

// GetSegmentLimit returns N, the most segments that the slot of a child block may have. It is 1 until the chain has a version 3 block.
func (c *StateCore) GetSegmentLimit(config Config) uint64 {
	if c.Shape < LedgerShape {
		return 1
	}
	return min(MaxSegments, config.SlotDurationMs/c.SegmentIntervalMs)
}

// GetInitialPosition returns the position of a child block that begins slot in view 0.
func (c *StateCore) GetInitialPosition(slot uint64) Position {
	return NewInitialPosition(c.GetVersion(slot), slot)
}

// Extend gives a state of the base shape the extended one (STF-EXTEND-1). The caller sets the upgrade fields.
func (c *StateCore) Extend(config Config) {
	c.Shape = ExtendedShape
	c.BlockLimit = config.MaxTransfersPerBlock
	c.Missed = make([]uint8, len(c.Groups))
	c.AccountAllowances = slices.Repeat([]uint64{DefaultAccountAllowance}, len(c.Members))
}

// State is the post-state of a block.
type State struct {
	Core       StateCore   `json:"core"`
	Validators []Validator `json:"validators" limit:"1048576"`
	Accounts   []Account   `json:"accounts" limit:"268435456"`
	// References holds ReferenceWindow entries for each member, in member order.
	References []ReferenceEntry `json:"references" limit:"1048576" shape:"2"`
}

// The depths of the trees of a state's long lists.
const (
	ValidatorListDepth = 20
	AccountListDepth   = 28
	ReferenceListDepth = 20
)

// StateHasher computes the roots of successive states at the cost of their differences. The zero value is ready for use.
type StateHasher struct {
	validators ssz.ListHasher[Validator]
	accounts   ssz.ListHasher[Account]
	references ssz.ListHasher[ReferenceEntry]
}

// HashState returns the root of state.
func (h *StateHasher) HashState(state *State) Root {
	return h.hashFields(state, func() Root { return h.accounts.HashList(state.Accounts, AccountListDepth) })
}

// HashChangedState is HashState, but ignores state.Accounts. It takes the previous call's with changes, as ssz.ListHasher.HashChanges does.
func (h *StateHasher) HashChangedState(state *State, accountIndices []int, accounts []Account) Root {
	return h.hashFields(state, func() Root { return h.accounts.HashChanges(accountIndices, accounts, AccountListDepth) })
}

func (h *StateHasher) hashFields(state *State, hashAccounts func() Root) Root {
	var fieldRoots [4]Root // A state without references has a zero leaf in their place.
	var workers sync.WaitGroup
	workers.Go(func() { fieldRoots[2] = hashAccounts() })
	if state.Core.Shape >= LedgerShape {
		workers.Go(func() { fieldRoots[3] = h.references.HashList(state.References, ReferenceListDepth) })
	}
	fieldRoots[0] = ssz.HashTreeRoot(&state.Core)
	fieldRoots[1] = h.validators.HashList(state.Validators, ValidatorListDepth)
	workers.Wait()
	return ssz.HashTreeRoot(&fieldRoots)
}
