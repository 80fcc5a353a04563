package edverify

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hdevalence/ed25519consensus"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"puddlewick.example/puddlewick/clients/teal/internal/testvectors"
)

type signedMessage struct {
	key       [32]byte
	message   []byte
	signature [64]byte
}

type signedMessages []signedMessage

func (s signedMessages) getEntry(index int) (*[32]byte, []byte, *[64]byte) {
	return &s[index].key, s[index].message, &s[index].signature
}

// checkAgainstOracle compares all three verifiers with another ZIP-215 implementation and returns
// the number of valid entries.
func checkAgainstOracle(t *testing.T, entries signedMessages) int {
	t.Helper()
	validCount := 0
	for index, isValid := range VerifyEach(len(entries), entries.getEntry) {
		key, message, signature := entries.getEntry(index)
		expected := ed25519consensus.Verify(key[:], message, signature[:])
		if single := Verify(key, message, signature); isValid != expected || single != expected {
			t.Fatalf("index=%d: batch=%t, single=%t, expected %t", index, isValid, single, expected)
		}
		if expected {
			validCount++
		}
	}
	if actual := VerifyAll(len(entries), entries.getEntry); actual != (validCount == len(entries)) {
		t.Fatalf("VerifyAll=%t with %d of %d valid entries", actual, validCount, len(entries))
	}
	return validCount
}

func generateEntries(count int) signedMessages {
	senders := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 100_000)
	entries := make(signedMessages, count)
	for index := range entries {
		secret := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", senders.Uint64()))
		message := fmt.Appendf(nil, "%032d", index)
		entries[index] = signedMessage{[32]byte(secret[32:]), message, [64]byte(ed25519.Sign(secret, message))}
	}
	return entries
}

func TestPublicVectors(t *testing.T) {
	var entries signedMessages
	for line := range strings.Lines(string(testvectors.ReadFile(t, testvectors.GetPath(t, "ed25519", "sign.input")))) {
		fields := strings.Split(line, ":")
		entries = append(entries, signedMessage{[32]byte(testvectors.DecodeHex(t, fields[1])),
			testvectors.DecodeHex(t, fields[2]), [64]byte(testvectors.DecodeHex(t, fields[3]))})
	}
	if validCount := checkAgainstOracle(t, entries); validCount != 1024 {
		t.Errorf("valid=%d, expected 1024", validCount)
	}
}

func TestBatchIdentifiesCorruptedEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, corruptedCount := range []int{0, 1, 2, 50, 600} {
		entries := generateEntries(600)
		for _, index := range random.Perm(len(entries))[:corruptedCount] {
			target := [][]byte{entries[index].key[:], entries[index].message, entries[index].signature[:]}[random.IntN(3)]
			target[random.IntN(len(target))] ^= 1 << random.IntN(8)
		}
		if validCount := checkAgainstOracle(t, entries); validCount != len(entries)-corruptedCount {
			t.Errorf("valid=%d, expected %d", validCount, len(entries)-corruptedCount)
		}
	}
}

func TestSmallOrderAndNonCanonicalPointsAreAccepted(t *testing.T) {
	var encodings [][32]byte
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, *curve.NewCompressedEdwardsY().SetEdwardsPoint(point))
	}
	for _, lowByte := range []byte{0xec, 0xed, 0xee} { // y = p-1, p and p+1.
		for _, highByte := range []byte{0x7f, 0xff} {
			encoding := [32]byte(bytes.Repeat([]byte{0xff}, 32))
			encoding[0], encoding[31] = lowByte, highByte
			encodings = append(encodings, encoding)
		}
	}
	encodings = append(encodings, [32]byte{0: 1, 31: 0x80})
	var entries signedMessages
	for _, key := range encodings {
		for _, commitment := range encodings {
			entries = append(entries, signedMessage{key, []byte("Zcash"), [64]byte(append(commitment[:], make([]byte, 32)...))})
		}
	}
	if validCount := checkAgainstOracle(t, entries); validCount != len(entries) {
		t.Errorf("valid=%d, expected %d", validCount, len(entries))
	}
}

func TestEveryBatchSizeNearTheThresholds(t *testing.T) {
	entries := generateEntries(2 * minLargeBatchSize)
	for count := 1; count <= len(entries); count++ {
		checkAgainstOracle(t, entries[:count])
		entries[count/3].message[0] ^= 1
		checkAgainstOracle(t, entries[:count])
		entries[count/3].message[0] ^= 1
	}
}

func TestErrorsThatCancelWithoutCoefficientsAreRejected(t *testing.T) {
	entries := generateEntries(2 * minLargeBatchSize)
	entries[1] = entries[0]
	entries[0].signature[32]++
	entries[1].signature[32]--
	if validCount := checkAgainstOracle(t, entries); validCount != len(entries)-2 {
		t.Errorf("valid=%d, expected %d", validCount, len(entries)-2)
	}
}

func FuzzVerifyEach(f *testing.F) {
	original := generateEntries(minLargeBatchSize)
	f.Add(uint8(0), original[0].key[:], original[0].signature[:])
	f.Add(uint8(7), make([]byte, 32), make([]byte, 64))
	f.Add(uint8(9), make([]byte, 32), bytes.Repeat([]byte{0xff}, 64))
	f.Fuzz(func(t *testing.T, index uint8, key, signature []byte) {
		entries := slices.Clone(original)
		target := &entries[int(index)%len(entries)]
		copy(target.key[:], key)
		copy(target.signature[:], signature)
		checkAgainstOracle(t, entries)
	})
}

func BenchmarkVerifyEach(b *testing.B) {
	for _, size := range []struct{ count, invalidCount int }{
		{8, 0}, {24, 0}, {24, 1}, {64, 0}, {64, 1}, {256, 0}, {2000, 0}, {2000, 1}, {2000, 100}, {2000, 1999}, {20000, 0},
	} {
		entries := generateEntries(size.count)
		for index := range size.invalidCount {
			entries[index*size.count/size.invalidCount].message[0]++
		}
		b.Run(fmt.Sprintf("count=%d/invalid=%d", size.count, size.invalidCount), func(b *testing.B) {
			for b.Loop() {
				if isValid := VerifyEach(size.count, entries.getEntry); !isValid[size.count-1] {
					b.Fatal("the last entry is invalid, expected valid")
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size.count), "µs/signature")
		})
	}
}
