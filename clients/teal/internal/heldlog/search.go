package heldlog

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func (s *volume) mayContainAny(senderNonces map[types.SenderNonce]bool) bool {
	for senderNonce := range senderNonces {
		if s.filter.mayContain(senderNonce) {
			return true
		}
	}
	return false
}

// MayContain reports whether the log may have one of senderNonces, without reading from disk.
func (l *Log) MayContain(senderNonces map[types.SenderNonce]bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, records := range [][]byte{l.buffer, l.writing} {
		for record := range slices.Chunk(records, RecordSize) {
			if senderNonces[(*Record)(record).GetTransfer().GetSenderNonce()] {
				return true
			}
		}
	}
	return slices.ContainsFunc(l.volumes, func(current *volume) bool { return current.mayContainAny(senderNonces) })
}

// Scan visits every record in the order of Append. A record is valid only during its visit.
func (l *Log) Scan(visit func(*Record)) error {
	return l.visitVolumes(func(current *volume, _ bool) error { return l.scanVolume(current, visit) })
}

// ScanPending is Scan for the records that the head, at height, has not passed. It skips the volumes
// that an ancestor of the head has passed entirely.
func (l *Log) ScanPending(height uint64, isPending func(types.SenderNonce) bool, visit func(*Record)) error {
	return l.visitVolumes(func(current *volume, isActive bool) error {
		if current.passedHeight != 0 {
			return nil
		}
		if !isActive {
			current.passedHeight = height
		}
		return l.scanVolume(current, func(record *Record) {
			if isPending(record.GetTransfer().GetSenderNonce()) {
				current.passedHeight = 0
				visit(record)
			}
		})
	})
}

// RevertHead tells ScanPending that the blocks above height have left the head's chain.
func (l *Log) RevertHead(height uint64) error {
	return l.visitVolumes(func(current *volume, _ bool) error {
		if current.passedHeight > height {
			current.passedHeight = 0
		}
		return nil
	})
}

// Find is Scan for the records at senderNonces.
func (l *Log) Find(senderNonces map[types.SenderNonce]bool, visit func(*Record)) error {
	if !l.MayContain(senderNonces) {
		return nil
	}
	return l.visitVolumes(func(current *volume, _ bool) error {
		if !current.mayContainAny(senderNonces) {
			return nil
		}
		return l.scanVolume(current, func(record *Record) {
			if senderNonces[record.GetTransfer().GetSenderNonce()] {
				visit(record)
			}
		})
	})
}

// visitVolumes writes the buffer, then calls visit for each volume with fileMutex held. It releases
// the mutex in between, so that a long scan does not delay an acknowledgement.
func (l *Log) visitVolumes(visit func(current *volume, isActive bool) error) error {
	l.fileMutex.Lock()
	err, volumes := l.flushPending(), slices.Clone(l.volumes)
	l.fileMutex.Unlock()
	for _, current := range volumes {
		l.fileMutex.Lock()
		if err == nil && !current.isDeleted {
			err = visit(current, current == l.volumes[len(l.volumes)-1])
		}
		l.fileMutex.Unlock()
	}
	return err
}
