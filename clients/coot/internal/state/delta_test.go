package state

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func patchState(base Source, manifest *types.StateManifest, deltas ...[]byte) Source {
	return &PatchedSource{manifest, base, func(use func(io.ReaderAt) error) (err error) {
		for _, delta := range deltas {
			err = errors.Join(err, use(bytes.NewReader(delta)))
		}
		return err
	}}
}

func TestDeltasReproduceGrowingStates(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	base := newState(&types.StateCore{Shape: types.ShapeLedger})
	previous, deltas := base, [][]byte(nil)
	for step := range 12 {
		draft := previous.Edit()
		for range random.IntN(3) * random.IntN(types.ChunkElements/2) {
			draft.Validators.Append(types.Validator{Stake: random.Uint64(), Member: 1})
			draft.Accounts.Append(Owner{types.EdKey{byte(step)}, 1}, Ledger{Balance: random.Uint64N(2)})
		}
		if step%5 == 0 {
			draft.Members = append(draft.Members[:len(draft.Members):len(draft.Members)], types.Member{})
			draft.references.AppendZeros(types.WindowEntries)
		}
		for range min(50, draft.Accounts.Len()) {
			draft.Accounts.EditAccount(random.Uint64N(draft.Accounts.Len())).Balance = random.Uint64N(2)
			draft.Accounts.SetOwner(random.Uint64N(draft.Accounts.Len()), Owner{types.EdKey{31: byte(step)}, 2})
			draft.references.EditElement(random.Uint64N(draft.references.Len()))[23] = byte(step)
		}
		next := draft.Commit()
		deltas = append(deltas, next.EncodeDelta(previous))
		var actual, expected bytes.Buffer
		err := errors.Join(WriteChunks(&actual, nil, patchState(base, next.GetManifest(), deltas...)), WriteChunks(&expected, nil, next))
		if err != nil || !bytes.Equal(actual.Bytes(), expected.Bytes()) {
			t.Fatalf("step=%d error=%v: the %d patched bytes differ from the expected %d", step, err, actual.Len(), expected.Len())
		}
		if step == 3 {
			base, deltas = next, nil
		}
		previous = next
	}
	if base.EncodeDelta(previous) != nil {
		t.Error("there is a delta to a state with shorter lists, expected none")
	}
	draft := previous.Edit()
	draft.Accounts.EditAccount(5).Balance += 7
	if growth := len(draft.Commit().EncodeDelta(previous)) - len(previous.EncodeDelta(previous)); growth != patchHeaderBytes+wordBytes {
		t.Errorf("one balance takes %d bytes, expected %d", growth, patchHeaderBytes+wordBytes)
	}
}

func FuzzPatchedChunkHasItsLength(f *testing.F) {
	empty := newState(new(types.StateCore))
	draft := empty.Edit()
	draft.Accounts.Append(Owner{Member: 1}, Ledger{Balance: 2})
	post := draft.Commit()
	f.Add(post.EncodeDelta(empty))
	f.Fuzz(func(t *testing.T, delta []byte) {
		if chunk, err := patchState(empty, post.GetManifest(), delta).AppendChunk(nil, 0); err == nil && len(chunk) != AccountBytes {
			t.Errorf("the chunk has %d bytes, expected %d", len(chunk), AccountBytes)
		}
	})
}
