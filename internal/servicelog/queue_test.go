package servicelog

import (
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestLogQueueCountsDroppedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		queue := StartQueue(writer, 2, slog.NewTextHandler(writer, nil))
		for number := range 8 {
			fmt.Fprintln(queue, number)
			synctest.Wait()
		}
		go func() {
			queue.FlushLines()
			writer.Close()
		}()
		if log, err := io.ReadAll(reader); err != nil || !strings.HasPrefix(string(log), "0\n") || !strings.HasSuffix(string(log), "count=5\n1\n2\n") {
			t.Errorf("log=%q and error=%v, expected lines 0 to 2 and count=5", log, err)
		}
	})
}
