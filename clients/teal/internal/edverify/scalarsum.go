package edverify

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const scalarWordCount = 4

// scalarSum is an unreduced sum of products modulo the group order, in little-endian words. It starts
// at zeroSum, a multiple of the order near 2^700, so 2^60 products of either sign fit.
type scalarSum [11]uint64

var (
	groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	zeroSum       = convertToWords(new(big.Int).Lsh(groupOrder, 448))
	// wordResidues[i] is 2^(64*i) modulo the group order.
	wordResidues = func() (residues [len(scalarSum{})]scalarSum) {
		for index := range residues {
			residues[index] = convertToWords(new(big.Int).Exp(big.NewInt(2), big.NewInt(int64(64*index)), groupOrder))
		}
		return residues
	}()
)

func convertToWords(value *big.Int) (words scalarSum) {
	encoding := value.FillBytes(make([]byte, 8*len(words)))
	slices.Reverse(encoding)
	decodeWords(words[:], encoding)
	return words
}

func decodeWords(words []uint64, encoding []byte) {
	for index := range words {
		words[index] = binary.LittleEndian.Uint64(encoding[8*index:])
	}
}

func encodeWords(encoding []byte, words []uint64) {
	for index, word := range words {
		binary.LittleEndian.PutUint64(encoding[8*index:], word)
	}
}

// addMultiple adds words*factor to the first len(words) words of target, and returns the carry.
func addMultiple(target, words []uint64, factor uint64) (carry uint64) {
	for index, word := range words {
		high, low := bits.Mul64(word, factor)
		low, firstCarry := bits.Add64(low, target[index], 0)
		low, secondCarry := bits.Add64(low, carry, 0)
		target[index], carry = low, high+firstCarry+secondCarry
	}
	return carry
}

// addProduct adds the product of z and a factor of at most 8 words.
func (s *scalarSum) addProduct(z *coefficient, factor []uint64) {
	var product scalarSum
	for index, word := range z.absoluteValue {
		product[index+len(factor)] = addMultiple(product[index:], factor, word)
	}
	carry := z.signBit // With the inversion, this negates the product.
	for index := range s {
		s[index], carry = bits.Add64(s[index], product[index]^-z.signBit, carry)
	}
}

// reduceModuloOrder returns the sum modulo the group order.
func (s *scalarSum) reduceModuloOrder() (reduced scalar.Scalar) {
	var folded [scalarWordCount + 1]uint64 // Seven carries below 2^61 fit the last word.
	copy(folded[:], s[:scalarWordCount])
	for index := scalarWordCount; index < len(s); index++ {
		folded[scalarWordCount] += addMultiple(folded[:], wordResidues[index][:scalarWordCount], s[index])
	}
	var encoding [scalar.ScalarWideSize]byte
	encodeWords(encoding[:], folded[:])
	_, _ = reduced.SetBytesModOrderWide(encoding[:]) // It fails only for a wrong input length.
	return reduced
}
