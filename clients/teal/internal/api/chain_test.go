package api

import (
	"bytes"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestStateEncodedFromChunksMatchesTheCodec(t *testing.T) {
	current := testchain.New(t, types.ChunkElements+1, 1, 8).State
	overlay, manifest := current.NewOverlay(), types.NewStateManifest(&current.Core, new(current.ComputeChunkRoots()))
	var buffer []byte
	actual, err := encodeState(manifest, func(index int) ([]byte, error) { return overlay.ReadChunk(index, &buffer), nil })
	testchain.Check(t, err)
	if !bytes.Equal(actual, ssz.Encode(current.GetView())) {
		t.Error("the encoding differs from that of ssz.Encode")
	}
}
