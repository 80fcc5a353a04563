package p2p

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

func TestStalledResponsesShareOneBudgetAndBlockNoOther(t *testing.T) {
	var peers Network
	var readers sync.WaitGroup
	var writers []*io.PipeWriter
	handledCount := 0
	request := &wire.Request{Frame: wire.Frame{Kind: wire.RequestRecord}, HandleData: func([]byte) error {
		handledCount++
		return nil
	}}
	results := make([]error, maxResponseFrameBytes/wire.LargeFrameLimit+2)
	for index := range results {
		reader, writer := io.Pipe()
		writers = append(writers, writer)
		readers.Go(func() { _, results[index] = peers.readResponseFrame(reader, request, func() { _ = reader.Close() }) })
		// The write of the first payload byte returns after the reservation.
		if _, err := writer.Write(append(wire.AppendFramePrefix(nil, wire.ResponseData, wire.LargeFrameLimit-1), 0)); err != nil {
			t.Fatal(err)
		}
	}
	_, err := peers.readResponseFrame(bytes.NewReader(wire.EncodeFrames(wire.Frame{Payload: make([]byte, 1024)})), request, func() {})
	if err != nil || handledCount != 1 {
		t.Errorf("error=%v handled_count=%d, expected 1 frame beside the stalled ones", err, handledCount)
	}
	for _, writer := range writers {
		_ = writer.Close()
	}
	readers.Wait()
	for index, err := range results {
		if errors.Is(err, errFrameEvicted) != (index < 3) {
			t.Errorf("NODE-MEMORY-1: frame %d has error=%v, expected an eviction of the oldest 3 only", index, err)
		}
	}
	if usage := peers.responseFrames.getUsage(); usage.Bytes != 0 {
		t.Errorf("reserved_bytes=%d without a frame, expected 0", usage.Bytes)
	}
}
