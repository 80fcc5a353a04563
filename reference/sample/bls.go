package sample

import (
	"math/big"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"puddlewick.example/puddlewick/protocol/types"
)

// The flags in the first byte of a compressed point.
const (
	compressionFlag = 0x80
	infinityFlag    = 0x40
	signFlag        = 0x20
	flagMask        = compressionFlag | infinityFlag | signFlag
)

// Variant is a named invalid form of a key or a signature.
type Variant[T any] struct {
	Name  string
	Value T
}

// NegateKey returns the inverse of a point.
func NegateKey(key types.BLSKey) types.BLSKey {
	key[0] ^= signFlag
	return key
}

// GetGroupOrder returns the order of G1 and G2.
func GetGroupOrder() *big.Int {
	order, _ := new(big.Int).SetString("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16)
	return order
}

// getOrderBytes returns the group order as blst expects a scalar, in little-endian order.
func getOrderBytes() []byte {
	order := GetGroupOrder().Bytes()
	slices.Reverse(order)
	return order
}

// findEncoding returns the first small x for which matches accepts the compressed encoding of the given size.
func findEncoding(size int, matches func([]byte) bool) []byte {
	encoding := make([]byte, size)
	for encoding[0], encoding[size-1] = compressionFlag, 1; !matches(encoding); {
		encoding[size-1]++
	}
	return encoding
}

// GetCofactorKey returns a curve point whose order divides the cofactor of G1. Pairings do not see it.
func GetCofactorKey() types.BLSKey {
	var point blst.P1
	point.FromAffine(new(blst.P1Affine).Uncompress(findEncoding(48, func(data []byte) bool { return new(blst.P1Affine).Uncompress(data) != nil })))
	return types.BLSKey(point.Mult(getOrderBytes(), 256).Compress())
}

// AddCofactorKey returns key plus GetCofactorKey, which is on the curve but not in G1.
func AddCofactorKey(key types.BLSKey) types.BLSKey {
	cofactorKey := GetCofactorKey()
	var sum blst.P1
	sum.FromAffine(new(blst.P1Affine).Uncompress(key[:]))
	return types.BLSKey(sum.Add(new(blst.P1Affine).Uncompress(cofactorKey[:])).Compress())
}

// addModulus adds the field modulus to a 48-byte coordinate, if the sum fits below the flags. Otherwise it sets every bit below them.
func addModulus(coordinate []byte) {
	modulus := getFieldModulus()
	flags := coordinate[0] & flagMask
	coordinate[0] &^= flagMask
	sum := modulus.Add(modulus, new(big.Int).SetBytes(coordinate))
	if sum.BitLen() > 381 {
		sum.Sub(sum.Lsh(big.NewInt(1), 381), big.NewInt(1))
	}
	sum.FillBytes(coordinate)
	coordinate[0] |= flags
}

// listInvalidEncodings returns the invalid forms that G1 and G2 have in common.
func listInvalidEncodings(valid []byte, isOnCurve func([]byte) bool) (variants []Variant[[]byte]) {
	add := func(name string, edit func(data []byte)) {
		data := slices.Clone(valid)
		edit(data)
		variants = append(variants, Variant[[]byte]{name, data})
	}
	add("zero_bytes", func(data []byte) { clear(data) })
	add("infinity", func(data []byte) { clear(data); data[0] = compressionFlag | infinityFlag })
	add("infinity_with_sign", func(data []byte) { clear(data); data[0] = flagMask })
	add("infinity_with_coordinate", func(data []byte) { data[0] |= infinityFlag })
	add("compression_flag_cleared", func(data []byte) { data[0] &^= compressionFlag })
	add("negated", func(data []byte) { data[0] ^= signFlag })
	add("coordinate_not_reduced", func(data []byte) { addModulus(data[len(data)-48:]) })
	add("off_curve", func(data []byte) { copy(data, findEncoding(len(data), func(x []byte) bool { return !isOnCurve(x) })) })
	add("outside_subgroup", func(data []byte) { copy(data, findEncoding(len(data), isOnCurve)) })
	return variants
}

// ListInvalidKeys returns forms of a valid key under which its signatures do not verify.
func ListInvalidKeys(key types.BLSKey) (variants []Variant[types.BLSKey]) {
	for _, variant := range listInvalidEncodings(key[:], func(data []byte) bool { return new(blst.P1Affine).Uncompress(data) != nil }) {
		variants = append(variants, Variant[types.BLSKey]{variant.Name, types.BLSKey(variant.Value)})
	}
	return append(variants, Variant[types.BLSKey]{"cofactor_component", AddCofactorKey(key)})
}

// ListInvalidSignatures returns forms of a valid signature that do not verify.
func ListInvalidSignatures(signature types.BLSSignature) (variants []Variant[types.BLSSignature]) {
	isOnCurve := func(data []byte) bool { return new(blst.P2Affine).Uncompress(data) != nil }
	for _, variant := range listInvalidEncodings(signature[:], isOnCurve) {
		variants = append(variants, Variant[types.BLSSignature]{variant.Name, types.BLSSignature(variant.Value)})
	}
	var point blst.P2
	point.FromAffine(new(blst.P2Affine).Uncompress(findEncoding(96, isOnCurve)))
	sum := point.Mult(getOrderBytes(), 256).Add(new(blst.P2Affine).Uncompress(signature[:]))
	return append(variants, Variant[types.BLSSignature]{"cofactor_component", types.BLSSignature(sum.Compress())})
}

// NegateSignature returns the inverse of a point other than infinity.
func NegateSignature(signature types.BLSSignature) types.BLSSignature {
	signature[0] ^= signFlag
	return signature
}

// ListInvalidPoints returns uncompressed forms of a valid signature that do not verify (CRYPTO-BLS-3).
func ListInvalidPoints(signature types.BLSSignature) (variants []Variant[types.BLSPoint]) {
	for _, variant := range ListInvalidSignatures(signature) {
		if point, err := variant.Value.Decompress(); err == nil {
			variants = append(variants, Variant[types.BLSPoint]{variant.Name, point})
		}
	}
	add := func(name string, edit func(data []byte)) {
		point := must(signature.Decompress())
		edit(point[:])
		variants = append(variants, Variant[types.BLSPoint]{name, point})
	}
	add("zero_bytes", func(data []byte) { clear(data) })
	add("compressed_form", func(data []byte) { copy(data, signature[:]) })
	add("infinity_flag", func(data []byte) { data[0] |= infinityFlag })
	add("sign_flag", func(data []byte) { data[0] |= signFlag })
	add("off_curve", func(data []byte) { data[191] ^= 1 })
	for index, name := range []string{"x_c0", "y_c1", "y_c0"} {
		add(name+"_not_reduced", func(data []byte) {
			coordinate := data[48*(index+1):][:48]
			new(big.Int).Add(getFieldModulus(), new(big.Int).SetBytes(coordinate)).FillBytes(coordinate)
		})
	}
	return variants
}

func getFieldModulus() *big.Int {
	modulus, _ := new(big.Int).SetString("1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab", 16)
	return modulus
}
