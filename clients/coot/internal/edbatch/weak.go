package edbatch

import (
	"bytes"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// smallOrderKeys has the low 255 bits of every encoding of a point of small order (CRYPTO-ED-2).
var smallOrderKeys = func() (keys [][32]byte) {
	for _, point := range curve.EIGHT_TORSION {
		if encoded := *curve.NewCompressedEdwardsY().SetEdwardsPoint(point); encoded[31]>>7 == 0 {
			keys = append(keys, encoded)
		}
	}
	// p and p + 1 are second encodings of y = 0 and y = 1.
	for _, lowByte := range []byte{0xed, 0xee} {
		keys = append(keys, [32]byte(slices.Concat([]byte{lowByte}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})))
	}
	return keys
}()

// HasSmallOrder reports whether anyone can sign under a key. It does not decode the key, so it is cheap enough for every transfer.
func HasSmallOrder(publicKey [32]byte) bool {
	publicKey[31] &= 0x7f
	for index := range smallOrderKeys {
		if weak := &smallOrderKeys[index]; weak[0] == publicKey[0] && *weak == publicKey {
			return true
		}
	}
	return false
}

// IsWeak reports whether a key has small order or does not decode.
func IsWeak(publicKey [32]byte) bool {
	_, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&publicKey))
	return err != nil || HasSmallOrder(publicKey)
}
