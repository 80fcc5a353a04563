package types

import (
	"encoding/binary"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
)

// SignedTransferBytes is the encoded size of a SignedTransfer.
const SignedTransferBytes = 128

// The results of an included transfer.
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

// Transfer is a payment order.
type Transfer struct {
	// Each word has an account in its low half. Version 3 reads the writer and the checked height from the high halves.
	SenderWord    uint64
	RecipientWord uint64
	Amount        uint64
	Nonce         uint64
	PreviousHash  HashPrefix
	ExpirySlot    uint64
	Reference     Reference
}

// GetSender returns the paying account. Before version 3, a transfer with a writer is invalid.
func (t *Transfer) GetSender() uint64 { return uint64(uint32(t.SenderWord)) }

// GetWriter returns the number of the process that has signed the transfer.
func (t *Transfer) GetWriter() uint64 { return t.SenderWord >> 32 }

// GetAccounts returns the sender and the recipient. Before version 3 they are the whole words.
func (t *Transfer) GetAccounts(isVersion3 bool) (sender, recipient uint64) {
	if isVersion3 {
		return t.GetSender(), uint64(uint32(t.RecipientWord))
	}
	return t.SenderWord, t.RecipientWord
}

// GetCheckedHeight returns the finalized height up to which the writer has found no decision of the reference.
func (t *Transfer) GetCheckedHeight() uint64 { return t.RecipientWord >> 32 }

// SignedTransfer is a transfer with its sender's signature.
type SignedTransfer struct {
	Transfer  Transfer
	Signature EdSignature
}

// GetPrefix returns the part of a transfer's hash that its successor repeats.
func (r Root) GetPrefix() HashPrefix { return HashPrefix(r[:8]) }

// HashedTransfers is transfers with HashTransfers of them.
type HashedTransfers struct {
	Transfers []SignedTransfer
	Hashes    []Root
}

// Slice returns a range that shares memory with h.
func (h HashedTransfers) Slice(start, end int) HashedTransfers {
	return HashedTransfers{h.Transfers[start:end], h.Hashes[start:end]}
}

// TransferID identifies a transfer (SIGN-ID-1).
type TransferID struct {
	Sender, Nonce uint64
	Hash          Root
}

// Encode returns the id's 48 bytes.
func (id TransferID) Encode() (encoded [48]byte) {
	binary.BigEndian.PutUint64(encoded[:], id.Sender)
	binary.BigEndian.PutUint64(encoded[8:], id.Nonce)
	copy(encoded[16:], id.Hash[:])
	return encoded
}

func (id TransferID) MarshalText() ([]byte, error) {
	encoded := id.Encode()
	return formatHex(encoded[:])
}

func (id *TransferID) UnmarshalText(text []byte) error {
	var encoded [48]byte
	err := ParseHex(encoded[:], text)
	*id = TransferID{binary.BigEndian.Uint64(encoded[:]), binary.BigEndian.Uint64(encoded[8:]), Root(encoded[16:])}
	return err
}

// transferBatchLength transfers are hashed in one call, in 64 KiB of scratch memory.
const (
	transferBatchHeight = 8
	transferBatchLength = 1 << transferBatchHeight
	minWorkerTransfers  = 4096
)

type transferScratch [8 * transferBatchLength]merkle.Chunk

var transferScratchPool = sync.Pool{New: func() any { return new(transferScratch) }}

// runTransferBatches calls task for consecutive ranges, on all cores, each with scratch memory.
func runTransferBatches(transferCount int, task func(start, end int, scratch []merkle.Chunk)) {
	parallel.RunRanges(transferCount, transferBatchLength, minWorkerTransfers, func(start, end int) {
		scratch := transferScratchPool.Get().(*transferScratch)
		defer transferScratchPool.Put(scratch)
		task(start, end, scratch[:])
	})
}

// HashTransfers returns root(transfer) for each transfer.
func HashTransfers(transfers []SignedTransfer) []Root {
	hashes := make([]Root, len(transfers))
	runTransferBatches(len(transfers), func(start, end int, scratch []merkle.Chunk) {
		chunks := scratch[:8*(end-start)]
		clear(chunks)
		for index := range end - start {
			transfer, fields := &transfers[start+index].Transfer, chunks[8*index:8*index+8]
			binary.LittleEndian.PutUint64(fields[0][:], transfer.SenderWord)
			binary.LittleEndian.PutUint64(fields[1][:], transfer.RecipientWord)
			binary.LittleEndian.PutUint64(fields[2][:], transfer.Amount)
			binary.LittleEndian.PutUint64(fields[3][:], transfer.Nonce)
			copy(fields[4][:], transfer.PreviousHash[:])
			binary.LittleEndian.PutUint64(fields[5][:], transfer.ExpirySlot)
			copy(fields[6][:], transfer.Reference[:])
		}
		for index, hash := range merkle.HashLevel(merkle.HashLevel(merkle.HashLevel(chunks))) {
			hashes[start+index] = hash
		}
	})
	return hashes
}

// computeBatchRoots returns the Merkle root of each transferBatchLength signed transfers, given HashTransfers(transfers).
func computeBatchRoots(transfers []SignedTransfer, hashes []Root) []merkle.Chunk {
	batchRoots := make([]merkle.Chunk, (len(transfers)+transferBatchLength-1)/transferBatchLength)
	runTransferBatches(len(transfers), func(start, end int, scratch []merkle.Chunk) {
		signatures, fields := scratch[:2*(end-start)], scratch[2*transferBatchLength:][:2*(end-start)]
		for index := range end - start {
			signature := &transfers[start+index].Signature
			signatures[2*index], signatures[2*index+1] = merkle.Chunk(signature[:32]), merkle.Chunk(signature[32:])
		}
		for index, signatureRoot := range merkle.HashLevel(signatures) {
			fields[2*index], fields[2*index+1] = hashes[start+index], signatureRoot
		}
		batchRoots[start/transferBatchLength] = merkle.Merkleize(merkle.HashLevel(fields), 0, transferBatchHeight)
	})
	return batchRoots
}

// AppendTo appends the SSZ encoding, without reflection.
func (s *SignedTransfer) AppendTo(output []byte) []byte {
	transfer, order := &s.Transfer, binary.LittleEndian
	output = order.AppendUint64(order.AppendUint64(output, transfer.SenderWord), transfer.RecipientWord)
	output = order.AppendUint64(order.AppendUint64(output, transfer.Amount), transfer.Nonce)
	output = order.AppendUint64(append(output, transfer.PreviousHash[:]...), transfer.ExpirySlot)
	return append(append(output, transfer.Reference[:]...), s.Signature[:]...)
}

// DecodeTransfer decodes the first SignedTransferBytes of input, without reflection.
func DecodeTransfer(input []byte) SignedTransfer {
	order := binary.LittleEndian
	return SignedTransfer{Transfer{
		order.Uint64(input), order.Uint64(input[8:]), order.Uint64(input[16:]), order.Uint64(input[24:]),
		HashPrefix(input[32:]), order.Uint64(input[40:]), Reference(input[48:]),
	}, EdSignature(input[64:])}
}
