package state

import (
	"encoding/binary"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Encoded sizes of the list elements.
const (
	AccountBytes   = 64
	ValidatorBytes = 72
	entryBytes     = len(types.WindowEntry{})
)

const (
	accountsHeight   = 28
	validatorsHeight = 20
	referencesHeight = 20
	chunkHeight      = 12
)

var (
	accountSchema   = merkle.NewSchema[Ledger](accountsHeight)
	validatorSchema = merkle.NewSchema[types.Validator](validatorsHeight)
	referenceSchema = merkle.NewSchema[types.WindowEntry](referencesHeight)
)

// memberSubtreeRoots has the right half of an account's tree, which depends on the member alone.
var memberSubtreeRoots = func() (roots [types.MaxMembers]merkle.Chunk) {
	for member := range roots {
		roots[member] = computeMemberSubtreeRoot(uint64(member))
	}
	return roots
}()

func computeMemberSubtreeRoot(member uint64) merkle.Chunk {
	return merkle.HashPair(merkle.HashPair(merkle.EncodeUint64(member), merkle.Chunk{}), merkle.GetZeroRoot(1))
}

func (l *AccountList) hashAccounts(accounts []Ledger, indices []uint64, scratch []merkle.Chunk) {
	clear(scratch)
	for index := range accounts {
		account, fields := &accounts[index], scratch[4*index:4*index+4]
		fields[0] = l.getOwner(indices[index]).PublicKey
		binary.LittleEndian.PutUint64(fields[1][:], account.Balance)
		binary.LittleEndian.PutUint64(fields[2][:], account.Nonce)
		copy(fields[3][:], account.PreviousHash[:])
	}
	merkle.HashLevel(merkle.HashLevel(scratch))
	for index := len(accounts) - 1; index >= 0; index-- {
		scratch[2*index] = scratch[index]
		if member := l.getOwner(indices[index]).Member; member < types.MaxMembers {
			scratch[2*index+1] = memberSubtreeRoots[member]
		} else {
			scratch[2*index+1] = computeMemberSubtreeRoot(member)
		}
	}
	merkle.HashLevel(scratch[:2*len(accounts)])
}

func hashValidators(validators []types.Validator, _ []uint64, scratch []merkle.Chunk) {
	for index := range validators {
		key := &validators[index].PublicKey
		scratch[2*index], scratch[2*index+1] = merkle.Chunk(key[:32]), merkle.Chunk{}
		copy(scratch[2*index+1][:], key[32:])
	}
	merkle.HashLevel(scratch[:2*len(validators)])
	for index := len(validators) - 1; index >= 0; index-- {
		validator := &validators[index]
		scratch[4*index] = scratch[index]
		scratch[4*index+1] = merkle.EncodeUint64(validator.Stake)
		scratch[4*index+2] = merkle.EncodeUint64(validator.GroupID)
		scratch[4*index+3] = merkle.EncodeUint64(validator.Member)
	}
	merkle.HashLevel(merkle.HashLevel(scratch))
}

func hashWindowEntries(entries []types.WindowEntry, _ []uint64, scratch []merkle.Chunk) {
	for index := range entries {
		scratch[index] = merkle.Chunk{}
		copy(scratch[index][:], entries[index][:])
	}
}

var littleEndian = binary.LittleEndian

func appendAccount(output []byte, account *Account) []byte {
	output = littleEndian.AppendUint64(append(output, account.PublicKey[:]...), account.Balance)
	output = append(littleEndian.AppendUint64(output, account.Nonce), account.PreviousHash[:]...)
	return littleEndian.AppendUint64(output, account.Member)
}

func decodeAccount(input []byte) (Owner, Ledger) {
	return Owner{types.EdKey(input), littleEndian.Uint64(input[56:])},
		Ledger{littleEndian.Uint64(input[32:]), littleEndian.Uint64(input[40:]), types.HashPrefix(input[48:])}
}

func appendValidator(output []byte, validator *types.Validator) []byte {
	output = littleEndian.AppendUint64(append(output, validator.PublicKey[:]...), validator.Stake)
	return littleEndian.AppendUint64(littleEndian.AppendUint64(output, validator.GroupID), validator.Member)
}

func decodeValidator(input []byte) types.Validator {
	return types.Validator{
		PublicKey: types.BLSKey(input), Stake: littleEndian.Uint64(input[48:]),
		GroupID: littleEndian.Uint64(input[56:]), Member: littleEndian.Uint64(input[64:]),
	}
}
