package wire

import (
	"io"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	// batchPrefixBytes is the fixed part of a TransferBatch: its slot and one offset.
	batchPrefixBytes = 12
	// batchPieceBytes bounds the buffer of a forwarding connection, however large its frames are.
	batchPieceBytes = 256 * types.TransferSize
)

// ReadBatch reads the payload of a TransferBatch frame and passes it to receive as the payloads of smaller
// batches, each valid only during the call. The first piece takes the remainder of the size, so it is
// malformed if the whole payload is.
func ReadBatch(reader io.Reader, payloadSize int, receive func(piece []byte) error) error {
	buffer := make([]byte, min(payloadSize, batchPrefixBytes+batchPieceBytes))
	furtherPieceCount := max(0, payloadSize-batchPrefixBytes-1) / batchPieceBytes
	start, end := 0, payloadSize-furtherPieceCount*batchPieceBytes
	for range 1 + furtherPieceCount {
		if err := ReadPayload(reader, buffer[start:end]); err != nil {
			return err
		}
		if err := receive(buffer[:end]); err != nil {
			return err
		}
		start, end = batchPrefixBytes, len(buffer)
	}
	return nil
}
