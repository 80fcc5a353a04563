package sdk

import (
	"errors"
	"testing"

	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
)

// changedAccounts is a genesis.ssz that has changed since its index was cached.
type changedAccounts struct{ accountList }

func (changedAccounts) ReadAccountChunk(uint64) ([]types.Account, error) {
	return nil, networkdir.ErrWrongGenesis
}

func TestGenesisKeyThatEndsASearchIsProved(t *testing.T) {
	genesis := newGenesisState(&types.State{Accounts: make([]types.Account, 2)})
	genesis.accounts = changedAccounts{make(accountList, 2)}
	verifier := &Verifier{genesis: genesis}
	if err := verifier.VisitGenesisKeys(func(uint64, Owner) bool { return false }); !errors.Is(err, networkdir.ErrWrongGenesis) {
		t.Errorf("error=%v, expected ErrWrongGenesis", err)
	}
}
