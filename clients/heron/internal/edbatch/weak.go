package edbatch

import (
	"encoding/hex"

	"filippo.io/edwards25519"
)

// smallOrderKeys holds every encoding of a point of order at most 8, without its sign bit (CRYPTO-ED-2).
var smallOrderKeys = func() (keys [][32]byte) {
	for _, text := range []string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	} {
		key, _ := hex.DecodeString(text) // The constants are valid hex.
		keys = append(keys, [32]byte(key))
	}
	return keys
}()

// IsSmallOrderKey reports whether anyone can sign under key. It does no field arithmetic.
func IsSmallOrderKey(key *[32]byte) bool {
	for index := range smallOrderKeys {
		if other := &smallOrderKeys[index]; key[31]&0x7f == other[31] && [31]byte(key[:]) == [31]byte(other[:]) {
			return true
		}
	}
	return false
}

// IsWeakKey reports whether key has small order or does not decode.
func IsWeakKey(key [32]byte) bool {
	_, err := new(edwards25519.Point).SetBytes(key[:])
	return err != nil || IsSmallOrderKey(&key)
}
