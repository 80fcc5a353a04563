package types

import (
	"encoding/binary"
	"runtime"
	"slices"
	"unsafe"
)

// The offsets of an encoded SignedBlock's body, and within it of the offsets of its last two fields.
const (
	bodyOffset           = BlockHeaderBytes + len(BLSSignature{}) + 4
	transfersFieldOffset = 16
	resultsFieldOffset   = 20
)

// ViewTransfers returns encoded transfers as a read-only slice. On little-endian processors with unaligned loads,
// where a SignedTransfer in memory equals its encoding, the slice aliases encoded.
func ViewTransfers(encoded []byte) []SignedTransfer {
	transferCount := len(encoded) / SignedTransferBytes
	if transferCount > 0 && (runtime.GOARCH == "amd64" || runtime.GOARCH == "arm64") {
		return unsafe.Slice((*SignedTransfer)(unsafe.Pointer(&encoded[0])), transferCount)
	}
	transfers := make([]SignedTransfer, transferCount)
	for index := range transfers {
		transfers[index] = DecodeTransfer(encoded[index*SignedTransferBytes:])
	}
	return transfers
}

func isTransferList(byteCount, maxTransferCount int) bool {
	return byteCount >= 0 && byteCount%SignedTransferBytes == 0 && byteCount <= maxTransferCount*SignedTransferBytes
}

// findTransfers returns the range of the transfers that an encoded SignedBlock's offsets claim.
func findTransfers(encoded []byte) (start, end int) {
	body := encoded[bodyOffset:]
	return bodyOffset + int(binary.LittleEndian.Uint32(body[transfersFieldOffset:])), bodyOffset + int(binary.LittleEndian.Uint32(body[resultsFieldOffset:]))
}

func setTransfersEnd(encoded []byte, end int) {
	binary.LittleEndian.PutUint32(encoded[bodyOffset+resultsFieldOffset:], uint32(end-bodyOffset))
}

// SliceTransfers returns the encoded transfers and the results of a valid encoded SignedBlock, without decoding it.
func SliceTransfers(encoded []byte) (transfers, results []byte) {
	start, end := findTransfers(encoded)
	return encoded[start:end], encoded[end:]
}

// ViewBlock is Decode for a SignedBlock, with ViewTransfers for its transfers.
func ViewBlock(encoded []byte) (*SignedBlock, error) {
	const fixedBytes = bodyOffset + resultsFieldOffset + 4
	if len(encoded) < fixedBytes {
		return nil, Reject("SSZ-2", "malformed", "SignedBlock has %d bytes, expected at least %d", len(encoded), fixedBytes)
	}
	start, end := findTransfers(encoded)
	if start < fixedBytes || end > len(encoded) || !isTransferList(end-start, MaxTransfers) {
		return nil, Reject("SSZ-2", "malformed", "bytes %d..%d of a SignedBlock of %d bytes are not a list of transfers", start, end, len(encoded))
	}
	withoutTransfers := slices.Concat(encoded[:start], encoded[end:])
	setTransfersEnd(withoutTransfers, start)
	signed, err := Decode[SignedBlock](withoutTransfers)
	if err == nil {
		signed.Body.Transfers = ViewTransfers(encoded[start:end])
	}
	return signed, err
}

// ConfirmRequestFixedBytes precede the block in an encoded ConfirmRequest: the offset of its only field.
const ConfirmRequestFixedBytes = 4

// ViewConfirmRequest is Decode for a ConfirmRequest, with ViewBlock for its block.
func ViewConfirmRequest(encoded []byte) (*ConfirmRequest, error) {
	if len(encoded) < ConfirmRequestFixedBytes || binary.LittleEndian.Uint32(encoded) != ConfirmRequestFixedBytes {
		return nil, Reject("SSZ-2", "malformed", "ConfirmRequest of %d bytes does not start with offset=%d", len(encoded), ConfirmRequestFixedBytes)
	}
	signed, err := ViewBlock(encoded[ConfirmRequestFixedBytes:])
	if err != nil {
		return nil, err
	}
	return &ConfirmRequest{*signed}, nil
}

// sliceFinalTransfers checks a container whose only variable field is a final list of transfers, and returns that list's encoding.
func sliceFinalTransfers(encoded []byte, fixedBytes, maxTransferCount int) ([]byte, error) {
	if !isTransferList(len(encoded)-fixedBytes, maxTransferCount) || int(binary.LittleEndian.Uint32(encoded[fixedBytes-4:])) != fixedBytes {
		return nil, Reject("SSZ-2", "malformed", "container has %d bytes, expected offset=%d and at most %d whole transfers", len(encoded), fixedBytes, maxTransferCount)
	}
	return encoded[fixedBytes:], nil
}

const batchFixedBytes = 12

// ViewTransferBatch is Decode for a TransferBatch, with ViewTransfers for its transfers.
func ViewTransferBatch(encoded []byte) (*TransferBatch, error) {
	transfers, err := sliceFinalTransfers(encoded, batchFixedBytes, MaxTransfers)
	if err != nil {
		return nil, err
	}
	return &TransferBatch{binary.LittleEndian.Uint64(encoded), ViewTransfers(transfers)}, nil
}

// Encode returns the SSZ encoding, without reflection.
func (b *TransferBatch) Encode() []byte {
	encoded := make([]byte, 0, batchFixedBytes+len(b.Transfers)*SignedTransferBytes)
	encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(encoded, b.Slot), batchFixedBytes)
	for index := range b.Transfers {
		encoded = b.Transfers[index].AppendTo(encoded)
	}
	return encoded
}
