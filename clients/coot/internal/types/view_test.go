package types

import (
	"bytes"
	"testing"
)

// FuzzViews compares the zero-copy decoders with the SSZ library.
func FuzzViews(f *testing.F) {
	transfers := ViewTransfers(bytes.Repeat([]byte{1, 2, 3, 4, 5, 6, 7}, 40))
	f.Add(Encode(&SignedBlock{}))
	f.Add(Encode(&SignedBlock{Body: BlockBody{BlockEvidence: make([]BlockEvidence, 1), Transfers: transfers, Results: []byte{0, 1}}}))
	f.Add(Encode(&TransferBatch{7, transfers}))
	f.Add(Encode(&BlockPart{Root{1}, 2, transfers}))
	f.Fuzz(func(t *testing.T, input []byte) {
		compareWithLibrary(t, input, ViewBlock)
		compareWithLibrary(t, input, ViewTransferBatch)
		compareWithLibrary(t, input, func(encoded []byte) (*BlockPart, error) {
			part, err := ViewPart(encoded)
			if err != nil {
				return nil, err
			}
			if actual := append(part.EncodePrefix(), part.Transfers...); !bytes.Equal(actual, input) {
				t.Fatalf("part encoding=%x, expected %x", actual, input)
			}
			return &BlockPart{part.BlockRoot, part.Index, ViewTransfers(part.Transfers)}, nil
		})
		if batch, err := ViewTransferBatch(input); err == nil && !bytes.Equal(batch.Encode(), input) {
			t.Fatalf("batch encoding=%x, expected %x", batch.Encode(), input)
		}
	})
}

func compareWithLibrary[T any](t *testing.T, input []byte, view func([]byte) (*T, error)) {
	t.Helper()
	actual, err := view(input)
	if _, expectedErr := Decode[T](input); GetCode(err) != GetCode(expectedErr) || err == nil && !bytes.Equal(Encode(actual), input) {
		t.Fatalf("%T from input=%x has error=%v, expected error=%v and an equal encoding", actual, input, err, expectedErr)
	}
}
