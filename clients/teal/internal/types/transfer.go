package types

import (
	"encoding/binary"
	"math"

	"puddlewick.example/puddlewick/clients/teal/internal/parallel"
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
)

// minParallelTransfers is the smallest number of transfers worth hashing on another core.
const minParallelTransfers = 2048

// Transfer is the signed part of a payment.
type Transfer struct {
	Sender       uint64
	Recipient    uint64
	Amount       uint64
	Nonce        uint64
	PreviousHash [8]byte
	ExpirySlot   uint64
	Reference    [16]byte
}

// SignedTransfer is the decoded form of a TransferRecord.
type SignedTransfer struct {
	Transfer  Transfer
	Signature EdSignature
}

// TransferRecord is an encoded SignedTransfer.
type TransferRecord [TransferSize]byte

// GetSender returns the sender's account. A valid block of any version has no other bits in the sender than a writer.
func (t *TransferRecord) GetSender() uint64 { return uint64(littleEndian.Uint32(t[0:])) }

// Parties are the accounts of a transfer, and what version 3 packs beside them (SIGN-WORDS-1).
type Parties struct{ Sender, Recipient, Writer, CheckedHeight uint64 }

// GetParties reads the sender and the recipient as a block with or without ledgers does.
func (t *TransferRecord) GetParties(hasLedgers bool) Parties {
	sender, recipient := littleEndian.Uint64(t[0:]), littleEndian.Uint64(t[8:])
	if !hasLedgers {
		return Parties{Sender: sender, Recipient: recipient}
	}
	return Parties{sender & math.MaxUint32, recipient & math.MaxUint32, sender >> 32, recipient >> 32}
}

// GetReference returns reference.
func (t *TransferRecord) GetReference() Reference { return Reference(t[48:64]) }

// GetAmount returns amount.
func (t *TransferRecord) GetAmount() uint64 { return littleEndian.Uint64(t[16:]) }

// GetNonce returns nonce.
func (t *TransferRecord) GetNonce() uint64 { return littleEndian.Uint64(t[24:]) }

// GetPreviousHash returns previous_hash.
func (t *TransferRecord) GetPreviousHash() [8]byte { return [8]byte(t[32:40]) }

// GetExpirySlot returns expiry_slot.
func (t *TransferRecord) GetExpirySlot() uint64 { return littleEndian.Uint64(t[40:]) }

// SenderNonce is a nonce of one sender.
type SenderNonce struct{ Sender, Nonce uint64 }

// GetSenderNonce returns sender and nonce.
func (t *TransferRecord) GetSenderNonce() SenderNonce {
	return SenderNonce{t.GetSender(), t.GetNonce()}
}

// GetSignature returns the signature, in place.
func (t *TransferRecord) GetSignature() *EdSignature { return (*EdSignature)(t[64:]) }

// HasSameTransfer reports whether both records have the same hash; the signatures may differ.
func (t *TransferRecord) HasSameTransfer(other *TransferRecord) bool {
	return [64]byte(t[:]) == [64]byte(other[:])
}

// ComputeHash returns the hash from which the transfer's id is built (SIGN-ID-1).
func (t *TransferRecord) ComputeHash() Root { return Transfers(t[:]).ComputeHashes()[0] }

// TransferID identifies a transfer by its sender, nonce and hash (SIGN-ID-1).
type TransferID [48]byte

// NewTransferID returns the id of a transfer with the given hash.
func NewTransferID(record *TransferRecord, hash Root) (id TransferID) {
	binary.BigEndian.PutUint64(id[0:], record.GetSender())
	binary.BigEndian.PutUint64(id[8:], record.GetNonce())
	copy(id[16:], hash[:])
	return id
}

// GetSenderNonce returns the sender and the nonce that the id names.
func (id *TransferID) GetSenderNonce() SenderNonce {
	return SenderNonce{binary.BigEndian.Uint64(id[0:]), binary.BigEndian.Uint64(id[8:])}
}

// GetHash returns the hash that the id names.
func (id *TransferID) GetHash() Root { return Root(id[16:]) }

// Transfers is an encoded list of SignedTransfer.
type Transfers []byte

// Len returns the number of transfers.
func (t Transfers) Len() int { return len(t) / TransferSize }

// Get returns the transfer at index, in place.
func (t Transfers) Get(index int) *TransferRecord { return (*TransferRecord)(t[index*TransferSize:]) }

// GetRecordSize implements ssz.Records.
func (Transfers) GetRecordSize() int { return TransferSize }

// ComputeRecordRoots implements ssz.Records.
func (t Transfers) ComputeRecordRoots() []Root { return t.computeSignedRoots(t.ComputeHashes()) }

// ComputeHashes returns the hash of each transfer (SIGN-ID-1).
func (t Transfers) ComputeHashes() []Root {
	hashes := make([]Root, t.Len())
	parallel.ForRanges(len(hashes), minParallelTransfers, MaxTransfers, func(start, end int) {
		hashRecords(hashes[start:end], 3, func(index int, leaves []Root) {
			record := t.Get(start + index)
			for word := range 6 {
				*(*[8]byte)(leaves[word][:]) = [8]byte(record[8*word:])
			}
			*(*[16]byte)(leaves[6][:]) = [16]byte(record[48:])
		})
	})
	return hashes
}

func (t Transfers) computeSignedRoots(hashes []Root) []Root {
	allRoots := make([]Root, len(hashes))
	parallel.ForRanges(len(hashes), minParallelTransfers, MaxTransfers, func(start, end int) {
		roots := allRoots[start:end]
		hashRecords(roots, 1, func(index int, leaves []Root) {
			signature := t.Get(start + index).GetSignature()
			leaves[0], leaves[1] = Root(signature[:32]), Root(signature[32:])
		})
		hashRecords(roots, 1, func(index int, leaves []Root) { leaves[0], leaves[1] = hashes[start+index], roots[index] })
	})
	return allRoots
}

// ComputeSigningRoots returns the message of SIGN-1 for each of count object roots.
func (d Domain) ComputeSigningRoots(count int, getRoot func(index int) Root) []Root {
	messages := make([]Root, count)
	hashRecords(messages, 1, func(index int, leaves []Root) { leaves[0], leaves[1] = getRoot(index), d })
	return messages
}
