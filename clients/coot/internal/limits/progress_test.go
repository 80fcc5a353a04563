package limits

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"
)

func TestProgressReaderRestartsTheTimeoutOnlyAfterEnoughBytes(t *testing.T) {
	restartCount := 0
	source := iotest.OneByteReader(bytes.NewReader(make([]byte, 3*MinProgressBytes-1)))
	if _, err := io.ReadAll(NewProgressReader(source, func() { restartCount++ })); err != nil || restartCount != 2 {
		t.Fatalf("REQ-LIMIT-3: restart_count=%d error=%v, expected 2", restartCount, err)
	}
}
