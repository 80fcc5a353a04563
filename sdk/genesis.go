package sdk

import (
	"puddlewick.example/puddlewick/protocol/types"
)

// genesisAccounts reads the accounts of a genesis state. networkdir.GenesisIndex implements it.
type genesisAccounts interface {
	// ReadAccountChunk returns proved accounts.
	ReadAccountChunk(chunkIndex uint64) ([]types.Account, error)
	// ReadAccounts is faster, and does not notice a local file that has changed since it was proved.
	ReadAccounts(fromIndex, endIndex uint64) ([]types.Account, error)
}

// genesisState is what a verifier knows of the genesis. It is immutable.
type genesisState struct {
	// The manifest of a state in memory has only Core and AccountCount.
	manifest *types.StateManifest
	// accountMembers has the member of each account.
	accountMembers []uint8
	accounts       genesisAccounts
}

// accountList is the genesisAccounts of a state in memory.
type accountList []types.Account

func (l accountList) ReadAccountChunk(chunkIndex uint64) ([]types.Account, error) {
	return l.ReadAccounts(chunkIndex*types.ChunkElements, min((chunkIndex+1)*types.ChunkElements, uint64(len(l))))
}

func (l accountList) ReadAccounts(fromIndex, endIndex uint64) ([]types.Account, error) {
	return l[fromIndex:endIndex], nil
}

func newGenesisState(state *types.State) *genesisState {
	members := make([]uint8, len(state.Accounts))
	for index := range state.Accounts {
		members[index] = uint8(state.Accounts[index].Member)
	}
	return &genesisState{&types.StateManifest{Core: state.Core, AccountCount: uint64(len(members))}, members, accountList(state.Accounts)}
}
