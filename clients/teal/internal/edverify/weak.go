package edverify

import (
	"encoding/hex"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// smallOrderEncodings has the low 255 bits of every encoding of a point of small order (CRYPTO-ED-2).
var smallOrderEncodings = func() (encodings [][32]byte) {
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	} {
		data, _ := hex.DecodeString(text)
		encodings = append(encodings, [32]byte(data))
	}
	return encodings
}()

// HasSmallOrder reports whether anyone can sign under key. It does not decompress the key.
func HasSmallOrder(key *[32]byte) bool {
	unsigned := *key
	unsigned[31] &= 0x7f
	for index := range smallOrderEncodings {
		if encoding := &smallOrderEncodings[index]; encoding[1] == unsigned[1] && *encoding == unsigned {
			return true
		}
	}
	return false
}

// IsWeak reports whether key has small order or does not decode.
func IsWeak(key [32]byte) bool {
	point, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&key))
	return err != nil || point.IsSmallOrder()
}
