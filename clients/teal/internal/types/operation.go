package types

// Kinds of Operation.
const (
	KindIssue uint8 = 1 + iota
	KindRedeem
	KindAdmitMember
	KindRemoveMember
	KindChangeSet
	KindRotateMemberKey
	KindOpenAccounts
	KindRotateAccountKey
	KindRevokeCredential
	KindScheduleUpgrade
	KindSetAccountAllowance
	KindSetBlockLimit
	KindSetSegmentInterval
	KindSuspendMember
	KindBlockAccounts
)

// Operation is a governance action; Payload is the encoding of the type that Kind names.
type Operation struct {
	Kind       uint8
	Member     uint64
	Nonce      uint64
	ExpirySlot uint64
	Payload    []byte `max:"262144"`
}

// IsConsortium reports whether the operation uses the consortium's authority and nonce.
func (o *Operation) IsConsortium() bool {
	return (o.Kind < KindOpenAccounts || o.Kind > KindRevokeCredential) && o.Kind != KindBlockAccounts
}

// Approval is one member's signature of an operation.
type Approval struct {
	Member    uint64
	Signature EdSignature
}

// SignedOperation is an operation with its approvals.
type SignedOperation struct {
	Operation Operation
	Approvals []Approval `max:"256"`
}

// NewValidator is a validator that a set change registers.
type NewValidator struct {
	PublicKey       BLSKey
	Stake           uint64
	PossessionProof BLSSignature
}

// NewGroup is a group that a set change registers.
type NewGroup struct {
	Member     uint64
	Validators []NewValidator `max:"1024"`
}

// SupplyChange is the payload of Issue and Redeem.
type SupplyChange struct {
	Account uint64
	Amount  uint64
}

// AdmitMember is the payload of KindAdmitMember.
type AdmitMember struct {
	PublicKey EdKey
	Name      [32]byte
}

// RemoveMember is the payload of KindRemoveMember.
type RemoveMember struct{ Member uint64 }

// ChangeSet is the payload of KindChangeSet.
type ChangeSet struct {
	SetNumber uint64
	Removed   []uint64   `max:"32768"`
	Added     []NewGroup `max:"1024"`
}

// RotateMemberKey is the payload of KindRotateMemberKey.
type RotateMemberKey struct {
	Member    uint64
	PublicKey EdKey
}

// OpenAccounts is the payload of KindOpenAccounts.
type OpenAccounts struct {
	PublicKeys []EdKey `max:"4096"`
}

// RotateAccountKey is the payload of KindRotateAccountKey.
type RotateAccountKey struct {
	Account   uint64
	PublicKey EdKey
}

// RevokeCredential is the payload of KindRevokeCredential.
type RevokeCredential struct{ Serial uint64 }

// ScheduleUpgrade is the payload of KindScheduleUpgrade.
type ScheduleUpgrade struct {
	Version Version
	Epoch   uint64
}

// SetAccountAllowance is the payload of KindSetAccountAllowance.
type SetAccountAllowance struct {
	Member    uint64
	Allowance uint64
}

// SetBlockLimit is the payload of KindSetBlockLimit.
type SetBlockLimit struct{ BlockLimit uint64 }

// SetSegmentInterval is the payload of KindSetSegmentInterval.
type SetSegmentInterval struct{ SegmentIntervalMs uint64 }

// SuspendMember is the payload of KindSuspendMember.
type SuspendMember struct {
	Member     uint64
	Suspension uint8
}

// BlockAccounts is the payload of KindBlockAccounts.
type BlockAccounts struct {
	DebitBlocked  []uint64 `max:"256"`
	CreditBlocked []uint64 `max:"256"`
}
