package types

import (
	"encoding/binary"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

// getMemberNodes returns, for each member, the right half of an account's tree, whose only field is Member.
var getMemberNodes = sync.OnceValue(func() (nodes *[MaxMembers]ssz.Hash) {
	nodes = new([MaxMembers]ssz.Hash)
	for member := range nodes {
		nodes[member] = computeMemberNode(uint64(member))
	}
	return nodes
})

func computeMemberNode(member uint64) ssz.Hash {
	return ssz.Merkleize([]ssz.Hash{newIntegerLeaf(member)}, 0, 2)
}

func newIntegerLeaf(value uint64) (leaf ssz.Hash) {
	binary.LittleEndian.PutUint64(leaf[:], value)
	return leaf
}

// HashEach hashes accountBatchLength accounts together, each with accountLeafCount leaves in the left half of its tree.
const accountBatchLength, accountLeafCount = 64, 4

// leafBuffers avoids an allocation of 8 KiB for each call, since the hasher's argument escapes.
var leafBuffers = sync.Pool{New: func() any { return new([accountBatchLength * accountLeafCount]ssz.Hash) }}

// HashEach is ssz.HashEach with four hashes for each account instead of six. It ignores its receiver.
func (*Account) HashEach(roots []ssz.Hash, accounts []Account) {
	buffer := leafBuffers.Get().(*[accountBatchLength * accountLeafCount]ssz.Hash)
	defer leafBuffers.Put(buffer)
	memberNodes := getMemberNodes()
	for start := 0; start < len(accounts); start += accountBatchLength {
		batch := accounts[start:min(start+accountBatchLength, len(accounts))]
		for index := range batch {
			account, leaves := &batch[index], buffer[index*accountLeafCount:][:accountLeafCount]
			leaves[0], leaves[1], leaves[2], leaves[3] = account.PublicKey, newIntegerLeaf(account.Balance), newIntegerLeaf(account.Nonce), ssz.Hash{}
			copy(leaves[3][:], account.PreviousHash[:])
		}
		ssz.HashLayer(ssz.HashLayer(buffer[:len(batch)*accountLeafCount]))
		for index := len(batch) - 1; index >= 0; index-- { // Descending, since each left half moves to a higher index.
			buffer[2*index] = buffer[index]
			if member := batch[index].Member; member < MaxMembers {
				buffer[2*index+1] = memberNodes[member]
			} else { // A chunk is hashed before it is known to be valid.
				buffer[2*index+1] = computeMemberNode(member)
			}
		}
		copy(roots[start:], ssz.HashLayer(buffer[:2*len(batch)]))
	}
}
