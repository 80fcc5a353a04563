package logstream

import (
	"bufio"
	"io"
	"log/slog"
	"strconv"
	"strings"
	"testing"
)

// Bug 908: nobody reads the pipe while 100,000 records are logged.
func TestBlockedLogDropsRecordsAndReportsTheirNumber(t *testing.T) {
	const recordCount = 100_000
	reader, output := io.Pipe()
	writer := New(output)
	logger := slog.New(slog.NewTextHandler(writer, nil))
	writer.ReportDropsTo(logger)
	for range recordCount {
		logger.Info("a record")
	}
	writer.Flush()

	writtenCount, droppedCount := 0, 0
	for lines := bufio.NewScanner(reader); writtenCount+droppedCount < recordCount && lines.Scan(); {
		if _, text, isReport := strings.Cut(lines.Text(), "count="); isReport {
			count, _ := strconv.Atoi(text)
			droppedCount += count
		} else if strings.HasSuffix(lines.Text(), `msg="a record"`) {
			writtenCount++
		}
	}
	if droppedCount == 0 || writtenCount+droppedCount != recordCount {
		t.Fatalf("%d records were written and %d reported as dropped, expected some dropped and %d in all", writtenCount, droppedCount, recordCount)
	}
}
