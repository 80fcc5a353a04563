package heldlog

import (
	"fmt"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
)

const inventoryName = "inventory"

// ErrLost marks acknowledged transfers that are no longer on disk.
var ErrLost = fmt.Errorf("%w: %w", ErrUnusable, durable.ErrDamaged)

// inventory lists what the log has made durable. It is stored apart from the volumes, so that a lost
// tail or file cannot pass for a torn write (NODE-STORE-3). It gains records after their fsync, and
// loses them before their deletion.
type inventory struct {
	Volumes []inventoryEntry `max:"16777216"`
}

type inventoryEntry struct{ Number, RecordCount uint32 }

// writeInventory requires fileMutex.
func (l *Log) writeInventory() error {
	var current inventory
	for _, listed := range l.volumes {
		current.Volumes = append(current.Volumes, inventoryEntry{listed.number, listed.recordCount})
	}
	return l.inventory.Write(current)
}

// checkInventory compares stored, which is nil if its files are missing, with the number of readable
// records in each volume file.
func (l *Log) checkInventory(stored *inventory, recordCounts map[uint32]uint32) error {
	if stored == nil {
		return l.checkFirstFormat(slices.Collect(maps.Keys(recordCounts)))
	}
	for _, expected := range stored.Volumes {
		path := durable.GetVolumePath(l.directory, expected.Number)
		recordCount, exists := recordCounts[expected.Number]
		if !exists {
			return fmt.Errorf("%w: %s is missing, expected %d held transfers in it", ErrLost, path, expected.RecordCount)
		}
		if err := l.checkRecordCount(expected, recordCount); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) checkRecordCount(expected inventoryEntry, recordCount uint32) error {
	if recordCount < expected.RecordCount {
		return fmt.Errorf("%w: %s has %d readable held transfers, expected %d",
			ErrLost, durable.GetVolumePath(l.directory, expected.Number), recordCount, expected.RecordCount)
	}
	return nil
}

// checkFirstFormat fails unless all the volumes are of the format that has no inventory.
func (l *Log) checkFirstFormat(numbers []uint32) error {
	for _, number := range numbers {
		header, err := readHeader(durable.GetVolumePath(l.directory, number))
		if err != nil {
			return err
		}
		if header.Version != firstFormatVersion {
			return fmt.Errorf("%w: the inventory of the held transfers in %s is missing", ErrLost, l.directory)
		}
	}
	return nil
}
