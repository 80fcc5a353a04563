package state

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// encodedSource has a state's chunks as bytes.
type encodedSource struct {
	manifest *types.StateManifest
	chunks   [][]byte
}

func (e *encodedSource) GetManifest() *types.StateManifest { return e.manifest }

func (e *encodedSource) AppendChunk(output []byte, index int) ([]byte, error) {
	return append(output, e.chunks[index]...), nil
}

func encodeAccounts(accountCount uint64) (*encodedSource, types.Root) {
	draft := newState(new(types.StateCore)).Edit()
	for index := range accountCount {
		draft.Accounts.Append(Owner{types.EdKey{byte(index), byte(index >> 8)}, index % 40}, Ledger{Balance: index})
	}
	built := draft.Commit()
	source := &encodedSource{manifest: built.GetManifest()}
	for index := range CountManifestChunks(source.manifest) {
		chunk, _ := built.AppendChunk(nil, index)
		source.chunks = append(source.chunks, chunk)
	}
	return source, built.ComputeRoot()
}

func TestLoadedAccountsCanBeChangedAndExtended(t *testing.T) {
	for _, accountCount := range []uint64{1, types.ChunkElements, 4*types.ChunkElements + 257} {
		source, root := encodeAccounts(accountCount)
		loaded, err := Load(source, root, nil)
		if err != nil {
			t.Fatalf("account_count=%d: %v", accountCount, err)
		}
		draft := loaded.Edit()
		draft.Accounts.Append(Owner{types.EdKey{byte(accountCount), byte(accountCount >> 8)}, accountCount % 40}, Ledger{Balance: accountCount})
		draft.Accounts.SetOwner(accountCount-1, *loaded.Accounts.Get(accountCount - 1).Owner)
		if _, expected := encodeAccounts(accountCount + 1); draft.Commit().ComputeRoot() != expected || loaded.ComputeRoot() != root {
			t.Errorf("account_count=%d: a further account gives a wrong root", accountCount)
		}
		source.chunks[len(source.chunks)-1][0]++
		if _, err := Load(source, root, nil); types.GetCode(err) != types.CodeWrongChunk {
			t.Errorf("account_count=%d: a changed chunk gives error=%v, expected wrong_chunk", accountCount, err)
		}
	}
}

func BenchmarkLoad(b *testing.B) {
	source, root := encodeAccounts(2_000_000)
	for b.Loop() {
		if _, err := Load(source, root, nil); err != nil {
			b.Fatal(err)
		}
	}
}
