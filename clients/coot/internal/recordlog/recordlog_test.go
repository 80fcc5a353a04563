package recordlog

import (
	"bytes"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
)

func readRecords(t *testing.T, log *Log) (records [][]byte) {
	err := log.Scan(0, math.MaxUint64, func(_ Position, record *io.SectionReader) error {
		payload, err := io.ReadAll(record)
		records = append(records, payload)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return records
}

func openLog(t *testing.T, directory string, volumeBytes int64) *Log {
	log, err := Open(directory, volumeBytes, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	return log
}

var payloadSizes = []int{0, 1, pagefile.PayloadBytes - lengthBytes, pagefile.PayloadBytes - lengthBytes + 1, 3000}

func appendRecords(t *testing.T, log *Log, sizes []int) (records [][]byte) {
	for index, size := range sizes {
		records = append(records, bytes.Repeat([]byte{byte(index), 1, 2}, size)[:size])
		if _, err := log.Append(records[index][:size/2], records[index][size/2:]); err != nil {
			t.Fatal(err)
		}
	}
	return records
}

func TestRecordsSurviveRotationAndReopening(t *testing.T) {
	directory := t.TempDir()
	expected := appendRecords(t, openLog(t, directory, 2048), append([]int{600_000}, payloadSizes...))
	log := openLog(t, directory, 2048)
	actual := readRecords(t, log)
	if len(actual) != len(expected) || !bytes.Equal(bytes.Join(actual, []byte("|")), bytes.Join(expected, []byte("|"))) || len(log.ListVolumes()) != 4 {
		t.Fatalf("record_count=%d volumes=%v, expected %d equal records in 4 volumes", len(actual), log.ListVolumes(), len(expected))
	}
}

// FuzzRecovery damages a log and expects a prefix of its records, never a changed one.
func FuzzRecovery(f *testing.F) {
	f.Add(uint16(1030), uint16(8000), byte(1))
	f.Add(uint16(0), uint16(5000), byte(0))
	f.Fuzz(func(t *testing.T, offset, length uint16, mask byte) {
		directory := t.TempDir()
		expected, path := appendRecords(t, openLog(t, directory, 1<<20), payloadSizes), filepath.Join(directory, "00000001.log")
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		content[int(offset)%len(content)] ^= mask
		if err := os.WriteFile(path, content[:min(int(length), len(content))], 0o600); err != nil {
			t.Fatal(err)
		}
		for index, actual := range readRecords(t, openLog(t, directory, 1<<20)) {
			if !bytes.Equal(actual, expected[index]) {
				t.Fatalf("record %d=%x, expected %x", index, actual, expected[index])
			}
		}
	})
}

// Linux reports a failed writeback to one fsync only, so the next one succeeds although the data is lost.
func TestFirstFailureIsLatched(t *testing.T) {
	operations := map[string]func(*Log) error{
		"Sync": func(log *Log) error {
			_, err := log.Sync()
			return err
		},
		"Append": func(log *Log) error {
			_, err := log.Append([]byte{1})
			return err
		},
		"Rotate": (*Log).Rotate,
	}
	for failingName, runFailing := range operations {
		for laterName, runLater := range operations {
			log := openLog(t, t.TempDir(), 1<<20)
			appendRecords(t, log, []int{10})
			workingFile := log.active
			closedFile, err := os.Open(workingFile.Name())
			if err != nil || closedFile.Close() != nil {
				t.Fatal(err)
			}
			log.active = closedFile
			firstErr := runFailing(log)
			log.active = workingFile
			laterErr := runLater(log)
			if !errors.Is(firstErr, os.ErrClosed) || !errors.Is(laterErr, os.ErrClosed) {
				t.Errorf("%s returned %v and then %s returned %v, expected the first error twice", failingName, firstErr, laterName, laterErr)
			}
		}
	}
}

func TestWaitingReaderHoldsNoDescriptor(t *testing.T) {
	countDescriptors := func() int {
		entries, err := os.ReadDir("/dev/fd")
		if err != nil {
			t.Fatal(err)
		}
		return len(entries)
	}
	log, err := Open(t.TempDir(), 1<<20, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	position, appendErr := log.Append(make([]byte, 64<<10))
	expected := countDescriptors()
	readErr := log.Read(position, func(record *io.SectionReader) error {
		_, err := io.CopyN(io.Discard, record, 32<<10)
		if actual := countDescriptors(); actual > expected {
			t.Errorf("NET-TRANSPORT-1: descriptor_count=%d between two reads, expected %d", actual, expected)
		}
		return err
	})
	if err := errors.Join(appendErr, readErr); err != nil {
		t.Fatal(err)
	}
}
