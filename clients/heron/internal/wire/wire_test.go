package wire

import (
	"bytes"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func FuzzReadFrame(f *testing.F) {
	for _, seed := range [][]byte{{}, {0, 0, 0, 0}, {2, 0, 0, 0, 7, 9}, {255, 255, 255, 255, 1}, {9, 0, 0, 0, 1}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		kind, payload, err := ReadFrame(bytes.NewReader(data), GetDefaultLimit)
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		if err := WriteFrame(&encoded, kind, payload); err != nil || len(payload) >= DefaultFrameLimit || !bytes.HasPrefix(data, encoded.Bytes()) {
			t.Fatalf("frame encodes as %x, expected a prefix of %x within the limit", encoded.Bytes(), data)
		}
	})
}

func TestGoodbyeNamesTheFirstDifference(t *testing.T) {
	remote := &Hello{GenesisRoot: types.Root{1}, Config: types.Config{SlotDurationMs: 5, VoteSubnetCount: 1}}
	goodbye := NewGoodbye((&Hello{Config: types.Config{SlotDurationMs: 6}}).CheckSameNetwork(remote))
	if expected := "slot_duration_ms=5, expected 6"; goodbye.Reason != ReasonWrongNetwork || string(goodbye.Message) != expected {
		t.Fatalf("goodbye has reason=%d and message=%q, expected %d and %q", goodbye.Reason, goodbye.Message, ReasonWrongNetwork, expected)
	}
}
