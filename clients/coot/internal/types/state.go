package types

// The containers of types.md that describe the genesis and the state.
type (
	GenesisMember struct {
		PublicKey EdKey
		Name      [32]byte
	}
	GenesisGroup struct {
		Member         uint64
		PublicKey      BLSKey
		ValidatorCount uint64
	}
	GenesisValidator struct {
		PublicKey BLSKey
		Stake     uint64
	}
	GenesisAccount struct {
		PublicKey       EdKey
		Balance, Member uint64
	}
	Genesis struct {
		Config     Config
		Members    []GenesisMember    `ssz-max:"256"`
		Groups     []GenesisGroup     `ssz-max:"32768"`
		Validators []GenesisValidator `ssz-max:"1048576"`
		Accounts   []GenesisAccount   `ssz-max:"268435456"`

		// Each of these fields starts a further shape.
		ProtocolVersion   uint64
		SegmentIntervalMs uint64
		Shape             Shape
	}
	Member struct {
		PublicKey EdKey
		Name      [32]byte
		Nonce     uint64
		IsActive  bool
	}
	Group struct {
		Member                                uint64
		PublicKey                             BLSKey
		Stake, FirstValidator, ValidatorCount uint64
		IsConvicted                           bool
	}
	Validator struct {
		PublicKey              BLSKey
		Stake, GroupID, Member uint64
	}
	Account struct {
		PublicKey      EdKey
		Balance, Nonce uint64
		PreviousHash   HashPrefix
		Member         uint64
	}
	Revocation struct{ Member, Serial uint64 }
	SetEntry   struct {
		GroupID   uint64 `json:"group_id,string"`
		Member    uint64 `json:"member,string"`
		PublicKey BLSKey `json:"public_key"`
		Stake     uint64 `json:"stake,string"`
	}
	Sets struct {
		SetNumber uint64
		Active    []SetEntry `ssz-max:"32768"`
		Pending   []SetEntry `ssz-max:"32768"`
	}
	Justified struct {
		Position Position
		Root     Root
	}
	RecentRoots [RecentRootCount]Root
	StateCore   struct {
		ConfigRoot                   Root
		Position                     Position
		Height                       uint64
		Justified                    Justified
		RecentRoots                  RecentRoots
		Sets                         Sets
		PendingPosition              Position
		TotalSupply, GovernanceNonce uint64
		Members                      []Member     `ssz-max:"256"`
		Groups                       []Group      `ssz-max:"32768"`
		Participation                []uint64     `ssz-max:"32768"`
		Revocations                  []Revocation `ssz-max:"65536"`

		// ShapeExtended adds these fields.
		UpgradeVersion, UpgradeSlot, BlockLimit uint64
		Missed                                  []uint8  `ssz-max:"32768"`
		AccountAllowances                       []uint64 `ssz-max:"256"`
		// ShapeLedger adds these fields.
		SegmentIntervalMs, SlotSegmentCount, SlotTransferCount uint64
		Ledgers                                                []MemberLedger `ssz-max:"256"`
		Shape                                                  Shape
	}
	// MemberLedger is the Ledger container: what a member's window of references has lost, and what blocks its transfers.
	MemberLedger struct {
		ReferenceCount, EvictedWriter, EvictedHeight, OtherHeight uint64
		Suspension                                                uint8
		DebitBlocked                                              []uint64 `ssz-max:"256"`
		CreditBlocked                                             []uint64 `ssz-max:"256"`
	}
	// WindowEntry has a reference, and then its writer and height in 4 little-endian bytes each.
	WindowEntry [24]byte
	// FlatState is the State container. The node works on state.State.
	FlatState struct {
		Core       StateCore
		Validators []Validator `ssz-max:"1048576"`
		Accounts   []Account   `ssz-max:"268435456"`
		// References is encoded only if the core has ShapeLedger.
		References []WindowEntry `ssz-max:"1048576"`
	}
)

// GetAt returns the entry for a slot. The modulus divides 2^64, so slot may be the result of a subtraction that wrapped.
func (r *RecentRoots) GetAt(slot uint64) Root { return r[slot%RecentRootCount] }

// IsActiveMember reports whether the member exists and is active.
func (c *StateCore) IsActiveMember(member uint64) bool {
	return member < uint64(len(c.Members)) && c.Members[member].IsActive
}

// The bits of MemberLedger.Suspension.
const (
	SuspendDebits = 1 << iota
	SuspendCredits
)
