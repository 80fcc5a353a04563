package transition

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/types"
)

// Slots 0 to 2 fill a batch, which is verified in the background, and slots 3 and 4 remain.
func TestSignatureQueueNamesFirstInvalidTransfer(t *testing.T) {
	key := ed25519.NewKeyFromSeed([32]byte{1})
	valid := ed25519.SignedDigest{Key: ed25519.GetPublicKey(key), Signature: ed25519.Sign(key, make([]byte, 32))}
	for _, invalidSlot := range []int{2, 3} {
		var queue signatureQueue
		var err error
		for slot, count := range []int{5, 0, replayBatchSize, 5, 5} {
			items := slices.Repeat([]ed25519.SignedDigest{valid}, count)
			if slot >= invalidSlot {
				items[4].Digest[0] = 1
			}
			err = cmp.Or(err, queue.addBlock(types.BlockHeader{Position: types.NewPlainPosition(uint64(slot))}, items))
		}
		message := fmt.Sprint(cmp.Or(queue.verifyRemaining(), err))
		if !strings.Contains(message, fmt.Sprintf("slot=%d ", invalidSlot)) || !strings.Contains(message, "transfers[4]") {
			t.Errorf("error=%s, expected transfers[4] at slot=%d", message, invalidSlot)
		}
	}
}
