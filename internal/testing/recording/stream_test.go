package recording

import (
	"os"
	"path/filepath"
	"testing"
)

func TestStreamKeepsOrderAcrossBatchesAndReportsTruncation(t *testing.T) {
	const recordCount = 5*batchRecordCount + 7 // Several chunks of decodeChunkBytes.
	path := filepath.Join(t.TempDir(), submissionsFile)
	stream, err := createStream[Submission](path)
	if err != nil {
		t.Fatal(err)
	}
	for amount := range uint64(recordCount) {
		stream.Append(Submission{Amount: amount})
	}
	count, closeErr := stream.closeFile()
	if closeErr != nil || count != recordCount {
		t.Fatalf("count=%d err=%v, expected %d", count, closeErr, recordCount)
	}
	countRecords := func() (count uint64, _ error) {
		for record, err := range readStream[Submission](path) {
			if err != nil {
				return count, err
			} else if record.Amount != count {
				t.Fatalf("amount=%d, expected %d", record.Amount, count)
			}
			count++
		}
		return count, nil
	}
	if count, err := countRecords(); err != nil || count != recordCount {
		t.Fatalf("count=%d err=%v, expected %d", count, err, recordCount)
	}
	info, err := os.Stat(path)
	if err == nil {
		err = os.Truncate(path, info.Size()/2)
	}
	if err != nil {
		t.Fatal(err)
	}
	if count, err := countRecords(); err == nil || count < 2*batchRecordCount {
		t.Fatalf("count=%d err=%v, expected two batches and then an error", count, err)
	}
}

func TestStreamReturnsWriteErrorAtClose(t *testing.T) {
	stream, err := createStream[func()](filepath.Join(t.TempDir(), eventsFile))
	if err != nil {
		t.Fatal(err)
	}
	stream.Append(func() {})
	_, closeErr := stream.closeFile()
	if closeErr == nil {
		t.Fatal("closeErr=nil, expected the encoding error")
	}
}
