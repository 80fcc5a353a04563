package state

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestPackedStateHasTheSameEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawNumber := func() uint64 { return random.Uint64() >> random.IntN(65) }
	draft := newState(new(types.StateCore)).Edit()
	for index := range uint64(2*types.ChunkElements + 1) {
		draft.Validators.Append(types.Validator{Stake: index})
		draft.Accounts.Append(Owner{types.EdKey{byte(index)}, index % 7},
			Ledger{drawNumber(), drawNumber(), types.HashPrefix(littleEndian.AppendUint64(nil, drawNumber()))})
	}
	post := draft.Commit()
	var actual, expected bytes.Buffer
	if err := errors.Join(WriteSSZ(&actual, post.Pack()), WriteSSZ(&expected, post)); err != nil || !bytes.Equal(actual.Bytes(), expected.Bytes()) {
		t.Fatalf("error=%v; the %d packed bytes differ from the expected %d", err, actual.Len(), expected.Len())
	}
}
