package types

import (
	"encoding/binary"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/ssz"
)

// Transfers, accounts and reference entries are nearly all the bytes of blocks and states, so they implement ssz.Codec.

func packBytes(data []byte) (chunk Root) {
	copy(chunk[:], data)
	return chunk
}

// hashBatchSize keeps the leaves of a batch within the first-level cache.
const hashBatchSize = 64

// appendRoots appends the root of each element, given the eight leaves of its tree.
func appendRoots[Element any](roots []Root, elements []Element, getLeaves func(*Element) [8]Root) []Root {
	roots = slices.Grow(roots, len(elements))
	leaves := make([]Root, 8*min(len(elements), hashBatchSize))
	for batch := range slices.Chunk(elements, hashBatchSize) {
		for index := range batch {
			*(*[8]Root)(leaves[8*index:]) = getLeaves(&batch[index])
		}
		roots = append(roots, hashThreeLevels(leaves[:8*len(batch)])...)
	}
	return roots
}

func hashThreeLevels(leaves []Root) []Root {
	return ssz.HashPairs(ssz.HashPairs(ssz.HashPairs(leaves)))
}

// HashTransfers returns the hash of each transfer. It is faster than calls of Transfer.Hash.
func HashTransfers(transfers []SignedTransfer) []Root {
	hashes := make([]Root, len(transfers))
	parallel.VisitRanges(len(transfers), func(start, end int) {
		appendRoots(hashes[start:start], transfers[start:end], func(signed *SignedTransfer) [8]Root { return signed.Transfer.getLeaves() })
	})
	return hashes
}

// AppendSSZ implements ssz.Codec.
func (t *Transfer) AppendSSZ(output []byte) []byte {
	output = binary.LittleEndian.AppendUint64(output, t.GetSenderWord())
	output = binary.LittleEndian.AppendUint64(output, t.GetRecipientWord())
	output = binary.LittleEndian.AppendUint64(output, t.Amount)
	output = binary.LittleEndian.AppendUint64(output, t.Nonce)
	output = append(output, t.PreviousHash[:]...)
	output = binary.LittleEndian.AppendUint64(output, t.ExpirySlot)
	return append(output, t.Reference[:]...)
}

// DecodeSSZ implements ssz.Codec.
func (t *Transfer) DecodeSSZ(data []byte) {
	*t = Transfer{
		Sender:        uint64(binary.LittleEndian.Uint32(data)),
		Writer:        binary.LittleEndian.Uint32(data[4:]),
		Recipient:     uint64(binary.LittleEndian.Uint32(data[8:])),
		CheckedHeight: binary.LittleEndian.Uint32(data[12:]),
		Amount:        binary.LittleEndian.Uint64(data[16:]),
		Nonce:         binary.LittleEndian.Uint64(data[24:]),
		PreviousHash:  [8]byte(data[32:]),
		ExpirySlot:    binary.LittleEndian.Uint64(data[40:]),
		Reference:     [16]byte(data[48:]),
	}
}

func (t *Transfer) getLeaves() [8]Root {
	return [8]Root{
		ssz.PackUint(t.GetSenderWord()), ssz.PackUint(t.GetRecipientWord()), ssz.PackUint(t.Amount), ssz.PackUint(t.Nonce),
		packBytes(t.PreviousHash[:]), ssz.PackUint(t.ExpirySlot), packBytes(t.Reference[:]),
	}
}

// HashSSZ implements ssz.Codec.
func (t *Transfer) HashSSZ() Root {
	leaves := t.getLeaves()
	return hashThreeLevels(leaves[:])[0]
}

// AppendRootsSSZ implements ssz.Codec.
func (*Transfer) AppendRootsSSZ(roots []Root, elements any) []Root {
	return appendRoots(roots, elements.([]Transfer), (*Transfer).getLeaves)
}

// AppendSSZ implements ssz.Codec.
func (t *SignedTransfer) AppendSSZ(output []byte) []byte {
	return append(t.Transfer.AppendSSZ(output), t.Signature[:]...)
}

// DecodeSSZ implements ssz.Codec.
func (t *SignedTransfer) DecodeSSZ(data []byte) {
	t.Transfer.DecodeSSZ(data)
	t.Signature = EdSignature(data[64:])
}

// HashSSZ implements ssz.Codec.
func (t *SignedTransfer) HashSSZ() Root { return t.AppendRootsSSZ(nil, []SignedTransfer{*t})[0] }

// AppendRootsSSZ implements ssz.Codec.
func (*SignedTransfer) AppendRootsSSZ(roots []Root, elements any) []Root {
	transfers := elements.([]SignedTransfer)
	nodes := make([]Root, 2*len(transfers))
	for index := range transfers {
		signature := &transfers[index].Signature
		nodes[2*index], nodes[2*index+1] = Root(signature[:32]), Root(signature[32:])
	}
	ssz.HashPairs(nodes)
	// In descending order, no signature's root is overwritten before it is read.
	for index, hash := range slices.Backward(HashTransfers(transfers)) {
		nodes[2*index], nodes[2*index+1] = hash, nodes[index]
	}
	return append(roots, ssz.HashPairs(nodes)...)
}

// AppendSSZ implements ssz.Codec.
func (a *Account) AppendSSZ(output []byte) []byte {
	output = append(output, a.PublicKey[:]...)
	output = binary.LittleEndian.AppendUint64(output, a.Balance)
	output = binary.LittleEndian.AppendUint64(output, a.Nonce)
	output = append(output, a.PreviousHash[:]...)
	return binary.LittleEndian.AppendUint64(output, a.Member)
}

// DecodeSSZ implements ssz.Codec.
func (a *Account) DecodeSSZ(data []byte) {
	*a = Account{
		PublicKey:    EdKey(data),
		Balance:      binary.LittleEndian.Uint64(data[32:]),
		Nonce:        binary.LittleEndian.Uint64(data[40:]),
		PreviousHash: [8]byte(data[48:]),
		Member:       binary.LittleEndian.Uint64(data[56:]),
	}
}

func (a *Account) getLeaves() [8]Root {
	return [8]Root{Root(a.PublicKey), ssz.PackUint(a.Balance), ssz.PackUint(a.Nonce), packBytes(a.PreviousHash[:]), ssz.PackUint(a.Member)}
}

// HashSSZ implements ssz.Codec.
func (a *Account) HashSSZ() Root {
	leaves := a.getLeaves()
	return hashThreeLevels(leaves[:])[0]
}

// AppendRootsSSZ implements ssz.Codec.
func (*Account) AppendRootsSSZ(roots []Root, elements any) []Root {
	accounts := elements.([]Account)
	roots = slices.Grow(roots, len(accounts))
	buffer := make([]Root, 4*min(len(accounts), hashBatchSize))
	for batch := range slices.Chunk(accounts, hashBatchSize) {
		nodes, noncePairs := buffer[:2*len(batch)], buffer[2*len(batch):][:0]
		for index := range batch {
			account := &batch[index]
			nodes[2*index], nodes[2*index+1] = Root(account.PublicKey), ssz.PackUint(account.Balance)
			if account.hasSent() {
				noncePairs = append(noncePairs, ssz.PackUint(account.Nonce), packBytes(account.PreviousHash[:]))
			}
		}
		nonceRoots := ssz.HashPairs(noncePairs)
		for index, keyRoot := range slices.Backward(ssz.HashPairs(nodes)) { // They are at the start of nodes.
			nodes[2*index], nodes[2*index+1] = keyRoot, unsentNonceRoot
			if last := len(nonceRoots) - 1; batch[index].hasSent() {
				nodes[2*index+1], nonceRoots = nonceRoots[last], nonceRoots[:last]
			}
		}
		for index, leftHalf := range slices.Backward(ssz.HashPairs(nodes)) {
			nodes[2*index], nodes[2*index+1] = leftHalf, getMemberSubtreeRoot(batch[index].Member)
		}
		roots = append(roots, ssz.HashPairs(nodes)...)
	}
	return roots
}

// unsentNonceRoot covers Nonce and PreviousHash unless hasSent, which spares a hash for each account of a genesis.
var unsentNonceRoot = ssz.HashPair(Root{}, Root{})

func (a *Account) hasSent() bool { return a.Nonce != 0 || a.PreviousHash != [8]byte{} }

// getMemberSubtreeRoots has the right half of an account's tree for each member, which spares three of its seven hashes.
var getMemberSubtreeRoots = sync.OnceValue(func() (roots []Root) {
	for member := range uint64(MaxMembers) {
		roots = append(roots, computeMemberSubtreeRoot(member))
	}
	return roots
})

func computeMemberSubtreeRoot(member uint64) Root {
	return ssz.Merkleize([]Root{ssz.PackUint(member)}, 2)
}

func getMemberSubtreeRoot(member uint64) Root {
	if member >= MaxMembers {
		return computeMemberSubtreeRoot(member)
	}
	return getMemberSubtreeRoots()[member]
}

// AppendSSZ implements ssz.Codec.
func (a *GenesisAccount) AppendSSZ(output []byte) []byte {
	output = append(output, a.PublicKey[:]...)
	output = binary.LittleEndian.AppendUint64(output, a.Balance)
	return binary.LittleEndian.AppendUint64(output, a.Member)
}

// DecodeSSZ implements ssz.Codec.
func (a *GenesisAccount) DecodeSSZ(data []byte) {
	*a = GenesisAccount{PublicKey: EdKey(data), Balance: binary.LittleEndian.Uint64(data[32:]), Member: binary.LittleEndian.Uint64(data[40:])}
}

// HashSSZ implements ssz.Codec.
func (a *GenesisAccount) HashSSZ() Root {
	return ssz.Merkleize([]Root{Root(a.PublicKey), ssz.PackUint(a.Balance), ssz.PackUint(a.Member)}, 2)
}

// AppendRootsSSZ implements ssz.Codec.
func (*GenesisAccount) AppendRootsSSZ(roots []Root, elements any) []Root {
	for _, account := range elements.([]GenesisAccount) {
		roots = append(roots, account.HashSSZ())
	}
	return roots
}

// AppendSSZ implements ssz.Codec.
func (e *ReferenceEntry) AppendSSZ(output []byte) []byte { return append(output, e[:]...) }

// DecodeSSZ implements ssz.Codec.
func (e *ReferenceEntry) DecodeSSZ(data []byte) { *e = ReferenceEntry(data) }

// HashSSZ implements ssz.Codec.
func (e *ReferenceEntry) HashSSZ() Root { return packBytes(e[:]) }

// AppendRootsSSZ implements ssz.Codec.
func (*ReferenceEntry) AppendRootsSSZ(roots []Root, elements any) []Root {
	entries := elements.([]ReferenceEntry)
	roots = slices.Grow(roots, len(entries))
	for index := range entries {
		roots = append(roots, entries[index].HashSSZ())
	}
	return roots
}
