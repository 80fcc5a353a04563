package types

import (
	"encoding/binary"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

// Results of an included transfer.
const (
	ResultSettled uint8 = iota
	ResultExpired
	ResultInsufficientFunds
	ResultUnknownRecipient
	ResultInactiveMember
)

// SignedTransferBytes is the encoded size of a SignedTransfer.
const SignedTransferBytes = 128

// Transfer is a payment order.
type Transfer struct {
	Sender       uint64
	Recipient    uint64
	Amount       uint64
	Nonce        uint64
	PreviousHash [8]byte
	ExpirySlot   uint64
	Reference    [16]byte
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
