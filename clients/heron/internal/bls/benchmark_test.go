package bls

import (
	"fmt"
	"testing"
)

// BenchmarkVerifySum parses, adds and verifies uncompressed votes, as the grid does.
func BenchmarkVerifySum(b *testing.B) {
	for _, count := range []int{1, 15, 40} {
		keys, signatures := signMany(count, []byte("vote"))
		message := HashMessage([]byte("vote"), SignatureTag)
		b.Run(fmt.Sprintf("count=%d", count), func(b *testing.B) {
			for b.Loop() {
				for index, signature := range signatures {
					signatures[index] = ParsePoint((*[192]byte)(signature.Serialize()))
				}
				if !message.Verify(AddKeys(keys), AddSignatures(signatures)) {
					b.Fatal("a valid sum was refused")
				}
			}
		})
	}
}
