package types

import (
	"encoding/binary"
	"math"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

// Results of an included transfer.
const (
	ResultSettled uint8 = iota
	ResultExpired
	ResultInsufficientFunds
	ResultUnknownRecipient
	ResultInactiveMember
	ResultDuplicate
	ResultUnchecked
	ResultBlocked
	// ResultCount is the number of results.
	ResultCount
)

// SignedTransferBytes is the encoded size of a SignedTransfer.
const SignedTransferBytes = 128

// Transfer is a payment order.
type Transfer struct {
	// The lower half of each word is an account. From version 3 on, the upper halves are the writer and the checked height.
	SenderWord    uint64
	RecipientWord uint64
	Amount        uint64
	Nonce         uint64
	PreviousHash  [8]byte
	ExpirySlot    uint64
	Reference     Reference
}

// GetSender returns the sender's account. A block of an earlier version has no transfer with a writer.
func (t *Transfer) GetSender() uint64 { return t.SenderWord & math.MaxUint32 }

// GetWriter returns the number by which the signing process identifies itself.
func (t *Transfer) GetWriter() uint64 { return t.SenderWord >> 32 }

// GetCheckedHeight returns the height up to which the signer has searched for the reference.
func (t *Transfer) GetCheckedHeight() uint64 { return t.RecipientWord >> 32 }

// GetAccounts returns the sender and the recipient. Without hasLedgers, each is its whole word.
func (t *Transfer) GetAccounts(hasLedgers bool) (sender, recipient uint64) {
	if hasLedgers {
		return t.GetSender(), t.RecipientWord & math.MaxUint32
	}
	return t.SenderWord, t.RecipientWord
}

// SignedTransfer is a transfer with its sender's signature.
type SignedTransfer struct {
	Transfer  Transfer
	Signature EdSignature
}

// TransferID identifies a transfer (SIGN-ID-1).
type TransferID struct {
	Sender uint64
	Nonce  uint64
	Hash   Root
}

// Bytes returns the 48-byte form of the id.
func (id TransferID) Bytes() (encoding [48]byte) {
	binary.BigEndian.PutUint64(encoding[:], id.Sender)
	binary.BigEndian.PutUint64(encoding[8:], id.Nonce)
	copy(encoding[16:], id.Hash[:])
	return encoding
}

// ParseTransferID decodes the hex form of an id.
func ParseTransferID(text string) (TransferID, error) {
	var encoding [48]byte
	err := ParseFixedHex(encoding[:], text)
	return TransferID{binary.BigEndian.Uint64(encoding[:]), binary.BigEndian.Uint64(encoding[8:]), Root(encoding[16:])}, err
}

// HashTransfers returns the hash of each transfer (SIGN-ID-1).
func HashTransfers(transfers []SignedTransfer) []ssz.Hash {
	hashes := make([]ssz.Hash, len(transfers))
	ssz.HashEachPrefix[Transfer](hashes, transfers)
	return hashes
}
