package storage

import (
	"errors"
	"slices"

	"puddlewick.example/puddlewick/sdk"
)

// Scanner reads a file from its first frame, and relies on no snapshot. It has its own buffer, so another goroutine may use it.
type Scanner struct{ log logFile }

// Change is the content of one frame. It has at most one of its fields.
type Change struct {
	Payments []Payment
	Records  []Record
	Removed  *sdk.UETR
	Snapshot *Metadata
}

// ErrStopScan ends Scanner.VisitChanges without an error.
var ErrStopScan = errors.New("the scan is complete")

// NewScanner covers the frames that are written. It reads them through file, which is the store's or one that this wraps.
func (s *Store) NewScanner(file File) *Scanner {
	return &Scanner{logFile{file: file, salt: s.log.salt, length: s.log.length}}
}

// VisitChanges passes every frame but those of the index to visit.
func (s *Scanner) VisitChanges(visit func(Change) error) error {
	_, err := s.log.visitFrames(headerBytes, s.log.length, func(_ int64, f frame) error {
		var change Change
		switch input := decoder(f.getPayload()); {
		case f.getKind() == indexFrame:
			return nil
		case f.getKind() == paymentsFrame:
			change.Payments = slices.Collect(decodePayments(input))
		case f.getKind() == recordsFrame:
			change.Records = slices.Collect(decodeRecords(input, nil))
		case f.getKind() == removalFrame:
			change.Removed = new(input.readUETR())
		case f.isSnapshot():
			snapshot, err := decodeMetadata(f)
			if err != nil {
				return err
			}
			change.Snapshot = &snapshot
		}
		return visit(change)
	})
	if errors.Is(err, ErrStopScan) {
		return nil
	}
	return err
}

// IsQueueComplete is false for a file of version 0.2.0 until MarkQueueComplete has been called for it.
func (s *Store) IsQueueComplete() (bool, error) {
	header, err := readFileHeader(s.log.file)
	return header.IsQueueComplete, err
}

// MarkQueueComplete takes effect with the next PublishSync.
func (s *Store) MarkQueueComplete() { s.log.isQueueComplete = true }
