package wire

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// FuzzBatchInPieces compares ReadBatch with the codec.
func FuzzBatchInPieces(f *testing.F) {
	f.Add([]byte{})
	for _, size := range []int{0, types.TransferSize, batchPieceBytes, batchPieceBytes + 1, 2*batchPieceBytes + types.TransferSize} {
		transfers := make(types.Transfers, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(transfers)
		f.Add(ssz.Encode(&TransferBatch{Slot: 7, Transfers: transfers}))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var joined TransferBatch
		err := ReadBatch(bytes.NewReader(payload), len(payload), func(encoded []byte) error {
			piece, err := types.Decode[TransferBatch](encoded)
			if err != nil {
				return err
			}
			joined = (TransferBatch{piece.Slot, append(joined.Transfers, piece.Transfers...)})
			if len(piece.Transfers) > batchPieceBytes {
				t.Errorf("piece size=%d, expected at most %d", len(piece.Transfers), batchPieceBytes)
			}
			return nil
		})
		if _, decodeErr := types.Decode[TransferBatch](payload); decodeErr != nil {
			if types.GetCode(err) != types.CodeMalformed || len(joined.Transfers) > 0 {
				t.Errorf("error=%v after %d bytes, expected malformed before any", err, len(joined.Transfers))
			}
			return
		}
		if err != nil || !bytes.Equal(ssz.Encode(&joined), payload) {
			t.Errorf("error=%v, expected the pieces to encode to the original frame", err)
		}
	})
}
