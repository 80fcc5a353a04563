package types

// Operation kinds.
const (
	KindIssue = iota + 1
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

// Operations and their payloads.
type (
	Operation struct {
		Kind                      uint8
		Member, Nonce, ExpirySlot uint64
		Payload                   []byte `ssz-max:"262144"`
	}
	Approval struct {
		Member    uint64
		Signature EdSignature
	}
	SignedOperation struct {
		Operation Operation
		Approvals []Approval `ssz-max:"256"`
	}
	NewValidator struct {
		PublicKey       BLSKey
		Stake           uint64
		PossessionProof BLSSignature
	}
	NewGroup struct {
		Member     uint64
		Validators []NewValidator `ssz-max:"1024"`
	}
	// SupplyChange is the payload of Issue and of Redeem.
	SupplyChange struct{ Account, Amount uint64 }
	AdmitMember  = GenesisMember
	RemoveMember struct{ Member uint64 }
	ChangeSet    struct {
		SetNumber uint64
		Removed   []uint64   `ssz-max:"32768"`
		Added     []NewGroup `ssz-max:"1024"`
	}
	// KeyRotation is the payload of RotateMemberKey and of RotateAccountKey.
	KeyRotation struct {
		Index     uint64
		PublicKey EdKey
	}
	OpenAccounts struct {
		PublicKeys []EdKey `ssz-max:"4096"`
	}
	RevokeCredential    struct{ Serial uint64 }
	ScheduleUpgrade     struct{ Version, Epoch uint64 }
	SetAccountAllowance struct{ Member, Allowance uint64 }
	SetBlockLimit       struct{ BlockLimit uint64 }
	SetSegmentInterval  struct{ SegmentIntervalMs uint64 }
	SuspendMember       struct {
		Member     uint64
		Suspension uint8
	}
	BlockAccounts struct {
		DebitBlocked  []uint64 `ssz-max:"256"`
		CreditBlocked []uint64 `ssz-max:"256"`
	}
)

// IsConsortiumKind reports whether the operation uses the governance nonce.
func (o *Operation) IsConsortiumKind() bool {
	return (o.Kind < KindOpenAccounts || o.Kind > KindRevokeCredential) && o.Kind != KindBlockAccounts
}
