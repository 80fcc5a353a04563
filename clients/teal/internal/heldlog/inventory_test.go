package heldlog

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

func TestLossOfAcknowledgedRecordsIsFatal(t *testing.T) {
	const batchSize, markerSize = 3000, 16 // The first volume has three batches, and the second two.
	const firstBatchEnd = headerSize + markerSize + frameHeaderSize + batchSize*RecordSize + markerSize
	for name, damage := range map[string]func(first, last string) error{
		"last volume is cut": func(_, last string) error { return os.Truncate(last, 4096) },
		"last volume ends in zeros": func(_, last string) error {
			return errors.Join(os.Truncate(last, firstBatchEnd), os.Truncate(last, 2*firstBatchEnd))
		},
		"closed volume is cut at a marker": func(first, _ string) error { return os.Truncate(first, firstBatchEnd) },
		"first volume is missing":          func(first, _ string) error { return os.Remove(first) },
		"last volume is missing":           func(_, last string) error { return os.Remove(last) },
		"all volumes are missing":          func(first, last string) error { return errors.Join(os.Remove(first), os.Remove(last)) },
		"inventory is missing too": func(first, _ string) error {
			prefix := filepath.Join(filepath.Dir(first), "inventory")
			return errors.Join(os.Remove(first), os.RemoveAll(prefix+".0"), os.RemoveAll(prefix+".1"))
		},
	} {
		log := writeLog(t, 5, batchSize)
		testchain.Check(t, errors.Join(log.Close(), damage(durable.GetVolumePath(log.directory, 0), durable.GetVolumePath(log.directory, 1))))
		for start := range 2 {
			if _, err := Open(log.directory); !errors.Is(err, durable.ErrDamaged) {
				t.Errorf("%s: start=%d has error=%v, expected %v", name, start, err, durable.ErrDamaged)
			}
		}
	}
}
