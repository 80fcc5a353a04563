package edbatch

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/hdevalence/ed25519consensus"

	"puddlewick.example/puddlewick/clients/heron/internal/publicvectors"
)

// makeItems signs count messages with Zipf-distributed keys out of keyCount.
func makeItems(count int, keyCount uint64) []Item {
	source := rand.NewChaCha8([32]byte{1})
	zipf := rand.NewZipf(rand.New(source), 1.1, 1, keyCount-1)
	keys := map[uint64]ed25519.PrivateKey{}
	items := make([]Item, count)
	for i := range items {
		keyIndex := zipf.Uint64()
		if keys[keyIndex] == nil {
			_, keys[keyIndex], _ = ed25519.GenerateKey(source)
		}
		_, _ = source.Read(items[i].Message[:])
		items[i].PublicKey = [32]byte(keys[keyIndex][32:])
		items[i].Signature = [64]byte(ed25519.Sign(keys[keyIndex], items[i].Message[:]))
	}
	return items
}

func makeGetter(items []Item) func(int, *Item) {
	return func(index int, item *Item) { *item = items[index] }
}

// checkAgainstLibrary compares all three entry points with an independent ZIP-215 verifier.
func checkAgainstLibrary(t *testing.T, verifier *Verifier, items []Item) (expected []int) {
	t.Helper()
	for i := range items {
		item := &items[i]
		isValid := ed25519consensus.Verify(item.PublicKey[:], item.Message[:], item.Signature[:])
		if !isValid {
			expected = append(expected, i)
		}
		if Verify(&item.PublicKey, item.Message[:], &item.Signature) != isValid {
			t.Fatalf("Verify(item %d)=%t, expected %t", i, !isValid, isValid)
		}
	}
	if actual := verifier.FindInvalid(len(items), makeGetter(items)); !slices.Equal(actual, expected) {
		t.Fatalf("FindInvalid=%v, expected %v", actual, expected)
	}
	if actual := verifier.VerifyAll(len(items), makeGetter(items)); actual != (len(expected) == 0) {
		t.Fatalf("VerifyAll=%t with invalid indices %v", actual, expected)
	}
	return expected
}

func TestBatchesAgreeWithLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	verifier := NewVerifier(1 << 12)
	for _, count := range []int{0, 1, 2, 5, 23, 47, 48, 130, 700, maxShardSize + 3} {
		items := makeItems(count, 1000)
		checkAgainstLibrary(t, verifier, items)
		for range min(count, 9) {
			item := &items[random.IntN(count)]
			target := [][]byte{item.PublicKey[:], item.Message[:], item.Signature[:]}[random.IntN(3)]
			target[random.IntN(len(target))] ^= 1 << random.IntN(8)
		}
		if invalid := checkAgainstLibrary(t, verifier, items); count > 0 && len(invalid) == 0 {
			t.Fatalf("count=%d: no corrupted item is invalid", count)
		}
	}
}

func TestSmallOrderAndNonCanonicalPointsAreAccepted(t *testing.T) {
	var encodings [][32]byte
	for _, text := range []string{
		"01" + strings.Repeat("00", 31), strings.Repeat("00", 32),
		"ec" + strings.Repeat("ff", 30) + "7f", "ed" + strings.Repeat("ff", 30) + "7f", "ee" + strings.Repeat("ff", 30) + "7f",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	} {
		encoding := [32]byte(decodeHex(t, text))
		encodings = append(encodings, encoding)
		encoding[31] |= 0x80
		encodings = append(encodings, encoding)
	}
	var items []Item
	for _, key := range encodings {
		for _, r := range encodings {
			item := Item{PublicKey: key}
			copy(item.Signature[:], r[:])
			items = append(items, item)
		}
	}
	if invalid := checkAgainstLibrary(t, NewVerifier(1<<12), items); len(invalid) != 0 {
		t.Fatalf("invalid=%v, expected all %d to be valid", invalid, len(items))
	}
}

func decodeHex(t *testing.T, text string) []byte {
	data, err := hex.DecodeString(text)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestPublicVectors(t *testing.T) {
	data, err := os.ReadFile(publicvectors.GetPath(t, "ed25519", "sign.input"))
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.Fields(string(data))
	if len(lines) != 1024 {
		t.Fatalf("case count=%d, expected 1024", len(lines))
	}
	for i, line := range lines {
		fields := strings.Split(line, ":")
		key, message, signature := [32]byte(decodeHex(t, fields[1])), decodeHex(t, fields[2]), [64]byte(decodeHex(t, fields[3]))
		if !Verify(&key, message, &signature) || Verify(&key, append(message, 0), &signature) {
			t.Fatalf("line %d: expected the signature to verify for its message only", i+1)
		}
		if len(message) == 32 && !NewVerifier(0).VerifyAll(100, func(_ int, item *Item) { *item = Item{key, [32]byte(message), signature} }) {
			t.Fatalf("line %d: batch verification failed", i+1)
		}
	}
}

func FuzzBatchAgreesWithLibrary(f *testing.F) {
	items := makeItems(50, 10)
	f.Add(slices.Concat(items[0].PublicKey[:], items[0].Message[:], items[0].Signature[:]))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = append(data, make([]byte, 128)...)
		checkAgainstLibrary(t, NewVerifier(0), append(items[:50:50], Item{[32]byte(data), [32]byte(data[32:]), [64]byte(data[64:])}))
	})
}

func BenchmarkFindInvalid(b *testing.B) {
	for _, count := range []int{3, 8, 24, 125, 2000, 20000} {
		for _, invalidCount := range []int{0, 1} {
			b.Run(fmt.Sprintf("count=%d/invalid=%d", count, invalidCount), func(b *testing.B) {
				items, verifier := makeItems(count, 100000), NewVerifier(2<<20)
				items[count/3].Message[0] ^= byte(invalidCount)
				for b.Loop() {
					if actual := len(verifier.FindInvalid(count, makeGetter(items))); actual != invalidCount {
						b.Fatalf("invalid count=%d, expected %d", actual, invalidCount)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/1e3/float64(b.N*count), "µs/signature")
			})
		}
	}
}
