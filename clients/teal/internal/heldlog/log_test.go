package heldlog

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// writeLog appends batchCount synced batches of sender 0 with consecutive nonces.
func writeLog(t *testing.T, batchCount, batchSize int) *Log {
	log, err := Open(t.TempDir())
	testchain.Check(t, err)
	for nonce := range batchCount * batchSize {
		var transfer types.TransferRecord
		binary.LittleEndian.PutUint64(transfer[24:], uint64(nonce))
		log.Append(&transfer, &types.EdKey{1})
		if (nonce+1)%batchSize == 0 {
			testchain.Check(t, log.Sync())
		}
	}
	return log
}

func countRecords(t *testing.T, log *Log) (count int) {
	testchain.Check(t, log.Scan(func(*Record) { count++ }))
	return count
}

func TestTornWriteIsDroppedAndDamageIsFatal(t *testing.T) {
	log := writeLog(t, 3, 1)
	testchain.Check(t, log.Close())
	path := durable.GetVolumePath(log.directory, 0)
	data, err := os.ReadFile(path)
	testchain.Check(t, err)
	markerSize := len(log.marker)
	lastFrame := len(data) - markerSize - frameHeaderSize - RecordSize
	for _, size := range []int{lastFrame - 1, lastFrame, lastFrame + 5, lastFrame + 100, len(data) - markerSize, len(data) - 1} {
		register, _, err := durable.OpenRegister[inventory](filepath.Join(log.directory, inventoryName))
		testchain.Check(t, err)
		// The crash came before the third record was acknowledged.
		testchain.Check(t, errors.Join(register.Write(inventory{[]inventoryEntry{{0, 2}}}), os.WriteFile(path, data[:size], 0o600)))
		reopened, err := Open(log.directory)
		testchain.Check(t, err)
		if count, expected := countRecords(t, reopened), 2+size/(len(data)-markerSize); count != expected {
			t.Errorf("size=%d: records=%d, expected %d", size, count, expected)
		}
		testchain.Check(t, reopened.Close())
	}
	for offset := range len(data) - markerSize {
		data[offset] ^= 1
		if err := parseVolume(data, true, func(*Record) {}); !errors.Is(err, durable.ErrDamaged) {
			t.Errorf("offset=%d: error=%v, expected %v", offset, err, durable.ErrDamaged)
		}
		data[offset] ^= 1
	}
}

func TestCompactKeepsEveryNeededRecord(t *testing.T) {
	const count, firstNeeded = 50_000, 30_000 // A volume closes after two batches.
	log := writeLog(t, 10, count/10)
	testchain.Check(t, errors.Join(log.Compact(func(senderNonce types.SenderNonce) bool {
		return senderNonce.Nonce >= firstNeeded || senderNonce.Nonce == 7
	}), log.Close()))
	log, err := Open(log.directory)
	testchain.Check(t, err)
	defer log.Close()
	if actual := countRecords(t, log); actual != count-firstNeeded+1 {
		t.Errorf("records=%d, expected %d", actual, count-firstNeeded+1)
	}
	foundCount := 0
	testchain.Check(t, log.Find(map[types.SenderNonce]bool{{Nonce: 7}: true, {Nonce: 8}: true, {Nonce: count - 1}: true}, func(*Record) { foundCount++ }))
	if foundCount != 2 {
		t.Errorf("found=%d, expected 2", foundCount)
	}
}

func TestNeededVolumeDoesNotStopCompaction(t *testing.T) {
	log := writeLog(t, 6, 5000)
	defer log.Close()
	testchain.Check(t, log.Compact(func(senderNonce types.SenderNonce) bool { return senderNonce.Nonce < 10_000 }))
	if actual := countRecords(t, log); actual != 10_000 {
		t.Errorf("records=%d, expected only the 10000 of the first volume", actual)
	}
}

func TestScanPendingSkipsPassedVolumesUntilAReorg(t *testing.T) {
	log := writeLog(t, 4, 5000)
	defer log.Close()
	for _, step := range []struct {
		revertedTo, firstPending      uint64
		expectedRead, expectedPending int
	}{{9, 15_000, 20_000, 5000}, {5, 15_000, 10_000, 5000}, {4, 0, 20_000, 20_000}} {
		readCount, pendingCount := 0, 0
		isPending := func(senderNonce types.SenderNonce) bool { readCount++; return senderNonce.Nonce >= step.firstPending }
		testchain.Check(t, errors.Join(log.RevertHead(step.revertedTo), log.ScanPending(5, isPending, func(*Record) { pendingCount++ })))
		if readCount != step.expectedRead || pendingCount != step.expectedPending {
			t.Errorf("step=%+v: read=%d, pending=%d", step, readCount, pendingCount)
		}
	}
}

func FuzzParseVolume(f *testing.F) {
	data, _ := encodeVolume(make([]byte, 2*RecordSize))
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		size := 0
		_ = parseVolume(data, true, func(*Record) { size += RecordSize })
		if size > len(data) {
			t.Fatalf("visited %d bytes of records in %d bytes", size, len(data))
		}
	})
}
