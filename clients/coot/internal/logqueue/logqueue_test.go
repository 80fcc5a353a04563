package logqueue

import (
	"bytes"
	"io"
	"testing"
	"time"
)

func TestBlockedStreamDropsLinesAndReportsThem(t *testing.T) {
	const lineCount, lineBytes = 4096, 1024
	reader, stream := io.Pipe()
	writer, droppedCount := New(stream), 0
	writer.SetDropReporter(func(count int) { droppedCount += count })
	for range lineCount {
		if _, err := writer.Write(append(bytes.Repeat([]byte("x"), lineBytes-1), '\n')); err != nil {
			t.Fatal(err)
		}
	}
	writer.Finish("last\n", time.Millisecond) // It returns although nothing reads.
	go func() {
		writer.Finish("", time.Minute)
		stream.Close()
	}()
	output, err := io.ReadAll(reader)
	if writtenCount := len(output) / lineBytes; err != nil || droppedCount == 0 || writtenCount+droppedCount != lineCount ||
		!bytes.HasSuffix(output, []byte("\nlast\n")) {
		t.Fatalf("written_count=%d dropped_count=%d error=%v, expected %d in all and then the last line", writtenCount, droppedCount, err, lineCount)
	}
}
