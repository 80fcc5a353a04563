package chain

import (
	"math/rand/v2"
	"reflect"
	"testing"
)

func TestOverlayAgreesWithArray(t *testing.T) {
	const keyCount = 12
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var expected [keyCount]Row
		base := new(Overlay)
		overlay := &Overlay{base: base}
		for _, layer := range []*Overlay{base, overlay} {
			for range random.IntN(2 * keyCount) {
				key := []byte{byte(random.IntN(keyCount))}
				expected[key[0]] = []Row{{}, {key, []byte{byte(random.Uint32())}}}[random.IntN(2)]
				layer.Put(key, expected[key[0]].Value)
			}
		}
		for key := range keyCount {
			for _, direction := range []Direction{Ascending, Descending} {
				var next Row
				for index := key + int(direction); index >= 0 && index < keyCount && next.Key == nil; index += int(direction) {
					next = expected[index]
				}
				if actual := overlay.FindNext([]byte{byte(key)}, direction); !reflect.DeepEqual(actual, next) {
					t.Fatalf("FindNext(%d, %d)=%v, expected %v", key, direction, actual, next)
				}
			}
		}
	}
}
