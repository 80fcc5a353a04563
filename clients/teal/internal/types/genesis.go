package types

import (
	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
)

// GenesisMember is a member bank at genesis.
type GenesisMember struct {
	PublicKey EdKey
	Name      [32]byte
}

// GenesisGroup is a key group at genesis.
type GenesisGroup struct {
	Member         uint64
	PublicKey      BLSKey
	ValidatorCount uint64
}

// GenesisValidator is a validator at genesis.
type GenesisValidator struct {
	PublicKey BLSKey
	Stake     uint64
}

// GenesisAccount is an account at genesis.
type GenesisAccount struct {
	PublicKey EdKey
	Balance   uint64
	Member    uint64
}

// GenesisAccounts is an encoded list of GenesisAccount.
type GenesisAccounts []byte

const genesisAccountSize = 48

// Len returns the number of accounts.
func (a GenesisAccounts) Len() int { return len(a) / genesisAccountSize }

// Get decodes the account at index.
func (a GenesisAccounts) Get(index int) GenesisAccount {
	record := a[index*genesisAccountSize:]
	return GenesisAccount{EdKey(record), littleEndian.Uint64(record[32:]), littleEndian.Uint64(record[40:])}
}

// GetRecordSize implements ssz.Records.
func (GenesisAccounts) GetRecordSize() int { return genesisAccountSize }

// ComputeRecordRoots implements ssz.Records.
func (a GenesisAccounts) ComputeRecordRoots() []Root {
	roots := make([]Root, a.Len())
	hashRecords(roots, 2, func(index int, leaves []Root) {
		account := a.Get(index)
		leaves[0], leaves[1], leaves[2] = account.PublicKey, merkle.PackUint(account.Balance), merkle.PackUint(account.Member)
	})
	return roots
}

// Genesis holds the inputs from which every node computes the genesis state.
type Genesis struct {
	Config     Config
	Members    []GenesisMember    `max:"256"`
	Groups     []GenesisGroup     `max:"32768"`
	Validators []GenesisValidator `max:"1048576"`
	Accounts   GenesisAccounts    `max:"268435456"`

	IsExtended      ssz.Extension
	ProtocolVersion Version

	HasLedgers        ssz.Extension
	SegmentIntervalMs uint64
}
