package edverify

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestScalarSumMatchesBigIntegers(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	fillWords := func(words []uint64) *big.Int {
		value := new(big.Int)
		for index := range slices.Backward(words) {
			words[index] = []uint64{0, math.MaxUint64, random.Uint64()}[random.IntN(3)]
			value.Add(value.Lsh(value, 64), new(big.Int).SetUint64(words[index]))
		}
		return value
	}
	for _, negativePercent := range []int{0, 50, 100} {
		sum, expected := zeroSum, new(big.Int)
		for count := range 2 * maxBatchSize {
			z, factor := new(coefficient), make([]uint64, 4+4*random.IntN(2))
			product := new(big.Int).Mul(fillWords(z.absoluteValue[:]), fillWords(factor))
			if random.IntN(100) < negativePercent {
				z.signBit = 1
				product.Neg(product)
			}
			sum.addProduct(z, factor)
			expected.Mod(expected.Add(expected, product), groupOrder)
			actual, err := new(sum.reduceModuloOrder()).MarshalBinary()
			slices.Reverse(actual)
			if err != nil || new(big.Int).SetBytes(actual).Cmp(expected) != 0 {
				t.Fatalf("after %d products: sum=%x with error=%v, expected %x", count+1, actual, err, expected)
			}
		}
	}
}
