package p2p

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
)

type recordingStream struct {
	network.Stream
	writes  [][]byte
	err     error
	isReset bool
}

func (c *recordingStream) Write(data []byte) (int, error) {
	c.writes = append(c.writes, slices.Clone(data))
	return len(data), c.err
}

func (*recordingStream) SetWriteDeadline(time.Time) error { return nil }

func (c *recordingStream) Reset() error {
	c.isReset = true
	return nil
}

func writeAndWait(t *testing.T, stream network.Stream, messages ...[]byte) {
	t.Helper()
	for _, message := range messages {
		if _, err := stream.Write(message); err != nil {
			t.Fatal(err)
		}
	}
	time.Sleep(time.Millisecond)
	synctest.Wait()
}

func TestWritesAreMergedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, large := new(recordingStream), bytes.Repeat([]byte{9}, 3*coalescedBytes)
		stream := &coalescingStream{Stream: recorder, flushDelay: time.Millisecond}
		if writeAndWait(t, stream, []byte{1}, []byte{2}); len(recorder.writes) != 1 {
			t.Fatalf("write_count=%d, expected 1", len(recorder.writes))
		}
		writeAndWait(t, stream, large, []byte{3}, large, []byte{4})
		if actual, expected := slices.Concat(recorder.writes...), slices.Concat([]byte{1, 2}, large, []byte{3}, large, []byte{4}); !bytes.Equal(actual, expected) {
			t.Fatalf("byte_count=%d, expected %d in the order of the writes", len(actual), len(expected))
		}
	})
}

func TestFailedFlushResetsTheStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &recordingStream{err: io.ErrClosedPipe}
		stream := &coalescingStream{Stream: recorder, flushDelay: time.Millisecond}
		writeAndWait(t, stream, []byte{1})
		if _, err := stream.Write([]byte{2}); !errors.Is(err, io.ErrClosedPipe) || !recorder.isReset {
			t.Fatalf("error=%v is_reset=%t, expected the flush's error and true", err, recorder.isReset)
		}
	})
}
