package types

import (
	"encoding/binary"

	"puddlewick.example/puddlewick/protocol/ssz"
)

// The kinds of operation.
const (
	KindIssue uint8 = iota + 1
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

	// LastKind is the highest kind of any protocol version.
	LastKind = KindBlockAccounts
)

// Operation is a governance action. Payload is the SSZ encoding of the type that Kind names.
type Operation struct {
	Kind       uint8  `json:"kind"`
	Member     uint64 `json:"member"`
	Nonce      uint64 `json:"nonce"`
	ExpirySlot uint64 `json:"expiry_slot"`
	Payload    []byte `json:"payload" limit:"262144"`
}

// GetNextNonce returns the nonce of the operation's authority after a block of this protocol version has applied it (GOV-3).
// From version 3 it depends on the operation, so an operation that was signed to follow this one cannot follow another.
func (o *Operation) GetNextNonce(version uint64) uint64 {
	if version < Version3 {
		return o.Nonce + 1
	}
	root := ssz.HashTreeRoot(o)
	return o.Nonce + 1 + uint64(binary.LittleEndian.Uint32(root[:]))
}

// Approval is one member's signature of an Operation.
type Approval struct {
	Member    uint64      `json:"member"`
	Signature EdSignature `json:"signature"`
}

// SignedOperation is an operation with its approvals, in ascending member order.
type SignedOperation struct {
	Operation Operation  `json:"operation"`
	Approvals []Approval `json:"approvals" limit:"256"`
}

// NewValidator is a validator that a ChangeSet registers.
type NewValidator struct {
	PublicKey       BLSKey       `json:"public_key"`
	Stake           uint64       `json:"stake"`
	PossessionProof BLSSignature `json:"possession_proof"`
}

// NewGroup is a key group that a ChangeSet registers.
type NewGroup struct {
	Member     uint64         `json:"member"`
	Validators []NewValidator `json:"validators" limit:"1024"`
}

// Issue creates money in an account.
type Issue struct {
	Account uint64 `json:"account"`
	Amount  uint64 `json:"amount"`
}

// Redeem destroys money in an account.
type Redeem struct {
	Account uint64 `json:"account"`
	Amount  uint64 `json:"amount"`
}

// AdmitMember appends a member.
type AdmitMember struct {
	PublicKey EdKey    `json:"public_key"`
	Name      [32]byte `json:"name"`
}

// RemoveMember deactivates a member for good.
type RemoveMember struct {
	Member uint64 `json:"member"`
}

// ChangeSet makes a new validator set pending.
type ChangeSet struct {
	SetNumber uint64     `json:"set_number"`
	Removed   []uint64   `json:"removed" limit:"32768"`
	Added     []NewGroup `json:"added" limit:"1024"`
}

// RotateMemberKey replaces a member's key.
type RotateMemberKey struct {
	Member    uint64 `json:"member"`
	PublicKey EdKey  `json:"public_key"`
}

// OpenAccounts appends one account of the approving member for each key.
type OpenAccounts struct {
	PublicKeys []EdKey `json:"public_keys" limit:"4096"`
}

// RotateAccountKey replaces the key of one of the approving member's accounts.
type RotateAccountKey struct {
	Account   uint64 `json:"account"`
	PublicKey EdKey  `json:"public_key"`
}

// RevokeCredential revokes a credential that the approving member issued.
type RevokeCredential struct {
	Serial uint64 `json:"serial"`
}

// ScheduleUpgrade moves the chain to the next protocol version at the first slot of Epoch.
type ScheduleUpgrade struct {
	Version uint64 `json:"version"`
	Epoch   uint64 `json:"epoch"`
}

// SetAccountAllowance sets the number of accounts that a member may still open.
type SetAccountAllowance struct {
	Member    uint64 `json:"member"`
	Allowance uint64 `json:"allowance"`
}

// SetBlockLimit sets the most transfers in each later block.
type SetBlockLimit struct {
	BlockLimit uint64 `json:"block_limit"`
}

// SetSegmentInterval sets the interval from which the most segments in a slot follow.
type SetSegmentInterval struct {
	SegmentIntervalMs uint64 `json:"segment_interval_ms"`
}

// SuspendMember replaces a member's suspension, a combination of SuspendDebits and SuspendCredits.
type SuspendMember struct {
	Member     uint64 `json:"member"`
	Suspension uint8  `json:"suspension"`
}

// BlockAccounts replaces both lists of the approving member's blocked accounts.
type BlockAccounts struct {
	DebitBlocked  []uint64 `json:"debit_blocked" limit:"256"`
	CreditBlocked []uint64 `json:"credit_blocked" limit:"256"`
}

// Payload is the decoded payload of an operation.
type Payload interface{ Kind() uint8 }

// Kind implements Payload.
func (Issue) Kind() uint8 { return KindIssue }

// Kind implements Payload.
func (Redeem) Kind() uint8 { return KindRedeem }

// Kind implements Payload.
func (AdmitMember) Kind() uint8 { return KindAdmitMember }

// Kind implements Payload.
func (RemoveMember) Kind() uint8 { return KindRemoveMember }

// Kind implements Payload.
func (ChangeSet) Kind() uint8 { return KindChangeSet }

// Kind implements Payload.
func (RotateMemberKey) Kind() uint8 { return KindRotateMemberKey }

// Kind implements Payload.
func (OpenAccounts) Kind() uint8 { return KindOpenAccounts }

// Kind implements Payload.
func (RotateAccountKey) Kind() uint8 { return KindRotateAccountKey }

// Kind implements Payload.
func (RevokeCredential) Kind() uint8 { return KindRevokeCredential }

// Kind implements Payload.
func (ScheduleUpgrade) Kind() uint8 { return KindScheduleUpgrade }

// Kind implements Payload.
func (SetAccountAllowance) Kind() uint8 { return KindSetAccountAllowance }

// Kind implements Payload.
func (SetBlockLimit) Kind() uint8 { return KindSetBlockLimit }

// Kind implements Payload.
func (SetSegmentInterval) Kind() uint8 { return KindSetSegmentInterval }

// Kind implements Payload.
func (SuspendMember) Kind() uint8 { return KindSuspendMember }

// Kind implements Payload.
func (BlockAccounts) Kind() uint8 { return KindBlockAccounts }

// NewPayload returns a pointer to a zero payload of the given kind, or nil for an unknown kind.
func NewPayload(kind uint8) Payload {
	payloads := []Payload{
		&Issue{}, &Redeem{}, &AdmitMember{}, &RemoveMember{}, &ChangeSet{}, &RotateMemberKey{},
		&OpenAccounts{}, &RotateAccountKey{}, &RevokeCredential{}, &ScheduleUpgrade{}, &SetAccountAllowance{}, &SetBlockLimit{},
		&SetSegmentInterval{}, &SuspendMember{}, &BlockAccounts{},
	}
	if kind < KindIssue || int(kind) > len(payloads) {
		return nil
	}
	return payloads[kind-KindIssue]
}

// IsConsortiumKind reports whether an operation of this kind needs two thirds of the members rather than one.
func IsConsortiumKind(kind uint8) bool {
	return kind <= KindRotateMemberKey || kind >= KindScheduleUpgrade && kind != KindBlockAccounts
}

// GetFirstVersion returns the lowest protocol version that has operations of this kind (GOV-7).
func GetFirstVersion(kind uint8) uint64 {
	if kind >= KindSetSegmentInterval {
		return Version3
	}
	if kind >= KindSetAccountAllowance {
		return Version2
	}
	return Version1
}

// GetEdKeys returns the keys that a payload, as NewPayload returns it, would store (GOV-8).
func GetEdKeys(payload Payload) []EdKey {
	switch payload := payload.(type) {
	case *AdmitMember:
		return []EdKey{payload.PublicKey}
	case *RotateMemberKey:
		return []EdKey{payload.PublicKey}
	case *OpenAccounts:
		return payload.PublicKeys
	case *RotateAccountKey:
		return []EdKey{payload.PublicKey}
	}
	return nil
}

// NewOperation encodes payload into an operation. member is 0 for a consortium kind.
func NewOperation(payload Payload, member, nonce, expirySlot uint64) (Operation, error) {
	encoded, err := ssz.Marshal(payload)
	if err != nil {
		return Operation{}, err
	}
	operation := Operation{Kind: payload.Kind(), Member: member, Nonce: nonce, ExpirySlot: expirySlot, Payload: encoded}
	return operation, ssz.Validate(&operation)
}
