package types

import (
	"bytes"
	"encoding/binary"
	"io"
	"runtime"
	"unsafe"
)

const offsetBytes = 4

const isLayoutEncoding = runtime.GOARCH == "amd64" || runtime.GOARCH == "arm64"

// MaxBatchTransfers is the limit of a TransferBatch.
const MaxBatchTransfers = 4096

// The sizes of fixed parts are those of empty values.
var (
	bodyFixedBytes  = len(Encode(new(BlockBody)))
	batchFixedBytes = len(Encode(new(TransferBatch)))
	partFixedBytes  = len(Encode(new(BlockPart)))
	// BodyOffset is the position of the body in an encoded SignedBlock.
	BodyOffset = len(Encode(new(SignedBlock))) - bodyFixedBytes
)

// ViewTransfers returns encoded transfers as a read-only slice. On little-endian processors with unaligned loads,
// where a SignedTransfer in memory equals its encoding, the slice aliases encoded.
func ViewTransfers(encoded []byte) []SignedTransfer {
	transferCount := len(encoded) / SignedTransferBytes
	if transferCount > 0 && isLayoutEncoding {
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

func setTransfersEnd(body []byte, end int) {
	binary.LittleEndian.PutUint32(body[bodyFixedBytes-offsetBytes:], uint32(end))
}

// findTransfers returns the range that an encoded body's offsets claim for its transfers, which are its last field but one.
func findTransfers(body []byte) (start, end int) {
	offsets := body[bodyFixedBytes-2*offsetBytes:]
	return int(binary.LittleEndian.Uint32(offsets)), int(binary.LittleEndian.Uint32(offsets[offsetBytes:]))
}

// SliceTransfers returns the encoded transfers of a valid encoded body, without decoding it.
func SliceTransfers(body []byte) []byte {
	start, end := findTransfers(body)
	return body[start:end]
}

// OpenTransfers returns the encoded transfers and the results of an encoded SignedBlock, without reading them.
func OpenTransfers(block *io.SectionReader) (transfers, results *io.SectionReader, err error) {
	fixed, bodyBytes := make([]byte, bodyFixedBytes), int(block.Size())-BodyOffset
	if bodyBytes < bodyFixedBytes {
		return nil, nil, Reject("SSZ-2", CodeMalformed, "SignedBlock has %d bytes, expected at least %d", block.Size(), BodyOffset+bodyFixedBytes)
	}
	if _, err := block.ReadAt(fixed, int64(BodyOffset)); err != nil {
		return nil, nil, err
	}
	start, end := findTransfers(fixed)
	if start < bodyFixedBytes || end > bodyBytes || !isTransferList(end-start, MaxTransfers) {
		return nil, nil, Reject("SSZ-2", CodeMalformed, "bytes %d..%d of a body of %d bytes are not a list of transfers", start, end, bodyBytes)
	}
	return io.NewSectionReader(block, int64(BodyOffset+start), int64(end-start)), io.NewSectionReader(block, int64(BodyOffset+end), int64(bodyBytes-end)), nil
}

// DecodeWithoutTransfers decodes all of a SignedBlock but its transfers, of which it returns a reader.
func DecodeWithoutTransfers(block *io.SectionReader) (*SignedBlock, *io.SectionReader, error) {
	transfers, results, err := OpenTransfers(block)
	if err != nil {
		return nil, nil, err
	}
	_, start, _ := transfers.Outer()
	encoded := make([]byte, start+results.Size())
	if _, err := io.ReadFull(io.MultiReader(io.NewSectionReader(block, 0, start), results), encoded); err != nil {
		return nil, nil, err
	}
	setTransfersEnd(encoded[BodyOffset:], int(start)-BodyOffset)
	signed, err := Decode[SignedBlock](encoded)
	return signed, transfers, err
}

// ViewBlock is Decode for a SignedBlock, with ViewTransfers for its transfers.
func ViewBlock(encoded []byte) (*SignedBlock, error) {
	signed, _, err := DecodeWithoutTransfers(io.NewSectionReader(bytes.NewReader(encoded), 0, int64(len(encoded))))
	if err == nil {
		signed.Body.Transfers = ViewTransfers(SliceTransfers(encoded[BodyOffset:]))
	}
	return signed, err
}

// sliceFinalTransfers checks a container whose only variable field is a final list of transfers, and returns that list's encoding.
func sliceFinalTransfers(encoded []byte, fixedBytes, maxTransferCount int) ([]byte, error) {
	if !isTransferList(len(encoded)-fixedBytes, maxTransferCount) || int(binary.LittleEndian.Uint32(encoded[fixedBytes-offsetBytes:])) != fixedBytes {
		return nil, Reject("SSZ-2", CodeMalformed, "container has %d bytes, expected offset=%d and at most %d whole transfers",
			len(encoded), fixedBytes, maxTransferCount)
	}
	return encoded[fixedBytes:], nil
}

// ViewTransferBatch is Decode for a TransferBatch, with ViewTransfers for its transfers.
func ViewTransferBatch(encoded []byte) (*TransferBatch, error) {
	transfers, err := sliceFinalTransfers(encoded, batchFixedBytes, MaxBatchTransfers)
	if err != nil {
		return nil, err
	}
	return &TransferBatch{binary.LittleEndian.Uint64(encoded), ViewTransfers(transfers)}, nil
}

// Encode returns the SSZ encoding, without reflection.
func (b *TransferBatch) Encode() []byte { return b.AppendTo(nil) }

// AppendTo appends the SSZ encoding.
func (b *TransferBatch) AppendTo(output []byte) []byte {
	output = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(output, b.Slot), uint32(batchFixedBytes))
	return append(output, ViewEncoding(b.Transfers)...)
}

// ViewEncoding is the inverse of ViewTransfers, and aliases in the same case.
func ViewEncoding(transfers []SignedTransfer) []byte {
	if len(transfers) > 0 && isLayoutEncoding {
		return unsafe.Slice((*byte)(unsafe.Pointer(&transfers[0])), len(transfers)*SignedTransferBytes)
	}
	encoded := make([]byte, 0, len(transfers)*SignedTransferBytes)
	for index := range transfers {
		encoded = transfers[index].AppendTo(encoded)
	}
	return encoded
}
