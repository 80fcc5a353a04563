package types

import (
	"encoding/binary"
	"math"

	"puddlewick.example/puddlewick/protocol/ssz"
)

// Transfer is a payment order. Amount is in minor units and Reference is the UETR.
//
// The encoding packs Writer and CheckedHeight into the high 32 bits of the sender's and the recipient's word,
// so a decoded Sender or Recipient is at most MaxAccountIndex. Refuse a higher one before signing.
type Transfer struct {
	Sender       uint64   `json:"sender"`
	Recipient    uint64   `json:"recipient"`
	Amount       uint64   `json:"amount"`
	Nonce        uint64   `json:"nonce"`
	PreviousHash [8]byte  `json:"previous_hash"`
	ExpirySlot   uint64   `json:"expiry_slot"`
	Reference    [16]byte `json:"reference"`
	// Writer identifies the signing process. It is 0 before version 3.
	Writer uint32 `json:"writer" packed:"true"`
	// CheckedHeight is the finalized height up to which the writer has searched for Reference. It is 0 before version 3.
	CheckedHeight uint32 `json:"checked_height" packed:"true"`
}

// MaxAccountIndex is the highest account that a version 3 transfer can name. No such account can exist.
const MaxAccountIndex = math.MaxUint32

// packWord never truncates an account that is out of range to one that exists.
func packWord(account uint64, highBits uint32) uint64 {
	if highBits == 0 {
		return account
	}
	return min(account, MaxAccountIndex) | uint64(highBits)<<32
}

// GetSenderWord returns the encoded sender, with the writer.
func (t *Transfer) GetSenderWord() uint64 { return packWord(t.Sender, t.Writer) }

// GetRecipientWord returns the encoded recipient, with the checked height.
func (t *Transfer) GetRecipientWord() uint64 { return packWord(t.Recipient, t.CheckedHeight) }

// GetAccounts returns the sender and the recipient as the block at position reads them: a block before version 3 reads both words whole.
func (t *Transfer) GetAccounts(position Position) (sender, recipient uint64) {
	if position.IsSegment() {
		return t.GetSenderWord() & MaxAccountIndex, t.GetRecipientWord() & MaxAccountIndex
	}
	return t.GetSenderWord(), t.GetRecipientWord()
}

// SignedTransfer is a transfer with the sender account's signature.
type SignedTransfer struct {
	Transfer  Transfer    `json:"transfer"`
	Signature EdSignature `json:"signature"`
}

// Hash returns the transfer's hash, which leaves out the signature (SIGN-ID-1).
func (t Transfer) Hash() Root { return t.HashSSZ() }

// ID returns the transfer's id (SIGN-ID-1).
func (t Transfer) ID() TransferID {
	return NewTransferID(t.GetSenderWord()&MaxAccountIndex, t.Nonce, t.Hash())
}

// NewTransferID returns the id of the transfer with these fields and this hash.
func NewTransferID(sender, nonce uint64, hash Root) (id TransferID) {
	binary.BigEndian.PutUint64(id[0:], sender)
	binary.BigEndian.PutUint64(id[8:], nonce)
	copy(id[16:], hash[:])
	return id
}

// TransferID is the sender, the nonce and the hash of a transfer. Its text form is 0x hex.
type TransferID [48]byte

// Sender returns the index of the sending account.
func (id TransferID) Sender() uint64 { return binary.BigEndian.Uint64(id[0:]) }

// Nonce returns the transfer's nonce.
func (id TransferID) Nonce() uint64 { return binary.BigEndian.Uint64(id[8:]) }

// Hash returns the transfer's hash.
func (id TransferID) Hash() Root { return Root(id[16:]) }

// NextPreviousHash returns the previous_hash of the sender's next transfer.
func (id TransferID) NextPreviousHash() [8]byte { return [8]byte(id[16:]) }

// String returns the text form.
func (id TransferID) String() string { return ssz.FormatHex(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id TransferID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TransferID) UnmarshalText(text []byte) error { return ssz.ParseHexInto(id[:], string(text)) }

// The results of an included transfer (STF-LEDGER-1).
const (
	ResultSettled uint8 = iota
	ResultExpired
	ResultInsufficientFunds
	ResultUnknownRecipient
	ResultInactiveMember
	ResultDuplicate
	ResultUnchecked
	ResultBlocked
)

// The reasons of a rejected transfer, as the API reports them.
const (
	RejectionInsufficientFunds = "insufficient_funds"
	RejectionUnknownRecipient  = "unknown_recipient"
	RejectionInactiveMember    = "inactive_member"
	RejectionBlocked           = "blocked"
)

// The reasons of an ignored transfer, as the API reports them.
const (
	IgnoredDuplicate = "duplicate"
	IgnoredUnchecked = "unchecked"
)

// IsIgnored reports whether a result leaves the transfer's reference undecided. It never permits a payment under a new reference.
func IsIgnored(result uint8) bool { return result == ResultDuplicate || result == ResultUnchecked }

// IsInRecipientFeed reports whether a transfer with this result is in its recipient's feed (API-FEED-1).
func IsInRecipientFeed(result uint8) bool {
	return result == ResultSettled || result == ResultInsufficientFunds || result == ResultInactiveMember || result == ResultBlocked
}

// DescribeResult returns the status and the reason of a result. The status is empty for an unknown result.
func DescribeResult(result uint8) (status, reason string) {
	switch result {
	case ResultSettled:
		return "settled", ""
	case ResultExpired:
		return "expired", ""
	case ResultInsufficientFunds:
		return "rejected", RejectionInsufficientFunds
	case ResultUnknownRecipient:
		return "rejected", RejectionUnknownRecipient
	case ResultInactiveMember:
		return "rejected", RejectionInactiveMember
	case ResultDuplicate:
		return "ignored", IgnoredDuplicate
	case ResultUnchecked:
		return "ignored", IgnoredUnchecked
	case ResultBlocked:
		return "rejected", RejectionBlocked
	}
	return "", ""
}
