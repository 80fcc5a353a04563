package state

import (
	"encoding/binary"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// packedState is a Source without the ledgers' Merkle tree, which is the part of a state that later states do not share.
type packedState struct {
	manifest *types.StateManifest
	// shared has the validators, the references and the accounts' owners.
	shared State
	// ledgerChunks has three varints for each account, by chunk index.
	ledgerChunks [][]byte
}

// Pack returns a Source with the chunks of s. It retains about 15 bytes an account instead of 40.
func (s *State) Pack() Source {
	packed := &packedState{manifest: s.GetManifest(), shared: State{Validators: s.Validators, References: s.References}}
	packed.shared.Accounts.owners = s.Accounts.owners
	var encoded []byte
	for index := range CountManifestChunks(packed.manifest) {
		chunk := locateManifestChunk(packed.manifest, index)
		encoded = encoded[:0]
		for account := chunk.start; chunk.list == accountList && account < chunk.end; account++ {
			ledger := s.Accounts.ledgers.Get(account)
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, ledger.Balance), ledger.Nonce)
			encoded = binary.AppendUvarint(encoded, littleEndian.Uint64(ledger.PreviousHash[:]))
		}
		packed.ledgerChunks = append(packed.ledgerChunks, slices.Clone(encoded))
	}
	return packed
}

func (p *packedState) GetManifest() *types.StateManifest { return p.manifest }

func (p *packedState) AppendChunk(output []byte, index int) ([]byte, error) {
	chunk := locateManifestChunk(p.manifest, index)
	if chunk.list != accountList {
		return p.shared.appendElements(output, chunk), nil
	}
	output = slices.Grow(output, int(chunk.end-chunk.start)*AccountBytes)
	encoded := p.ledgerChunks[index]
	readNumber := func() uint64 {
		number, length := binary.Uvarint(encoded)
		encoded = encoded[length:]
		return number
	}
	for account := chunk.start; account < chunk.end; account++ {
		ledger := Ledger{Balance: readNumber(), Nonce: readNumber()}
		littleEndian.PutUint64(ledger.PreviousHash[:], readNumber())
		output = appendAccount(output, &Account{p.shared.Accounts.getOwner(account), &ledger})
	}
	return output, nil
}
