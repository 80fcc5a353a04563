package types

import (
	"encoding/binary"

	"puddlewick.example/puddlewick/protocol/ssz"
)

// Transfers and accounts are nearly all the bytes of blocks and states, so they implement ssz.Codec.

func packBytes(data []byte) (chunk Root) {
	copy(chunk[:], data)
	return chunk
}

func hashFour(a, b, c, d Root) Root { return ssz.HashPair(ssz.HashPair(a, b), ssz.HashPair(c, d)) }

// AppendSSZ implements ssz.Codec.
func (t *Transfer) AppendSSZ(output []byte) []byte {
	output = binary.LittleEndian.AppendUint64(output, t.Sender)
	output = binary.LittleEndian.AppendUint64(output, t.Recipient)
	output = binary.LittleEndian.AppendUint64(output, t.Amount)
	output = binary.LittleEndian.AppendUint64(output, t.Nonce)
	output = append(output, t.PreviousHash[:]...)
	output = binary.LittleEndian.AppendUint64(output, t.ExpirySlot)
	return append(output, t.Reference[:]...)
}

// DecodeSSZ implements ssz.Codec.
func (t *Transfer) DecodeSSZ(data []byte) {
	*t = Transfer{
		Sender:       binary.LittleEndian.Uint64(data),
		Recipient:    binary.LittleEndian.Uint64(data[8:]),
		Amount:       binary.LittleEndian.Uint64(data[16:]),
		Nonce:        binary.LittleEndian.Uint64(data[24:]),
		PreviousHash: [8]byte(data[32:]),
		ExpirySlot:   binary.LittleEndian.Uint64(data[40:]),
		Reference:    [16]byte(data[48:]),
	}
}

// HashSSZ implements ssz.Codec.
func (t *Transfer) HashSSZ() Root {
	return ssz.HashPair(
		hashFour(ssz.PackUint(t.Sender), ssz.PackUint(t.Recipient), ssz.PackUint(t.Amount), ssz.PackUint(t.Nonce)),
		hashFour(packBytes(t.PreviousHash[:]), ssz.PackUint(t.ExpirySlot), packBytes(t.Reference[:]), Root{}))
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
func (t *SignedTransfer) HashSSZ() Root {
	return ssz.HashPair(t.Transfer.HashSSZ(), ssz.HashPair(Root(t.Signature[:32]), Root(t.Signature[32:])))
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

// HashSSZ implements ssz.Codec.
func (a *Account) HashSSZ() Root {
	return ssz.HashPair(
		hashFour(Root(a.PublicKey), ssz.PackUint(a.Balance), ssz.PackUint(a.Nonce), packBytes(a.PreviousHash[:])),
		hashFour(ssz.PackUint(a.Member), Root{}, Root{}, Root{}))
}
