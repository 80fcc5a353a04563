package logstream

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedDestinationDelaysNoWriteAndTheLossIsReported(t *testing.T) {
	const lineCount = 3 * maxPendingBytes / 1024
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		writer := NewWriter(destination, func(count int) []byte { return fmt.Appendf(nil, "dropped=%d\n", count) })
		for range lineCount { // A write that blocked would be a deadlock of the bubble.
			_, _ = writer.Write(append(bytes.Repeat([]byte("x"), 1023), '\n'))
			synctest.Wait()
		}
		writer.Flush(time.Second)
		go func() {
			writer.Flush(time.Second)
			_ = destination.Close()
		}()
		output, _ := io.ReadAll(reader)
		keptCount := bytes.Count(output, []byte("x\n"))
		if expected := fmt.Sprintf("dropped=%d\n", lineCount-keptCount); keptCount == lineCount || !bytes.HasSuffix(output, []byte(expected)) {
			t.Errorf("%d of %d lines were kept and the output ends with %q, expected some loss and %q", keptCount, lineCount, output[len(output)-16:], expected)
		}
	})
}
