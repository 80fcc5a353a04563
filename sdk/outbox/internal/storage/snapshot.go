package storage

import (
	"iter"
	"maps"
	"slices"
)

// A snapshot is written when opening the file would replay more than minReplayBytes,
// and more than replayFactor times the size of a snapshot.
const (
	minReplayBytes = 512 << 10
	replayFactor   = 5
	accountBytes   = 73
)

// snapshotFramePayments are in each frame of a snapshot's queue, except the last. Stored files depend on the value.
const snapshotFramePayments = 8192

func (s *Store) needsSnapshot() bool {
	snapshotBytes := int64(len(s.accounts)*accountBytes + s.queue.CountPayments()*(paymentBytes+uetrBytes))
	return s.log.getEnd()-s.snapshotOffset > max(minReplayBytes, replayFactor*snapshotBytes)
}

// WriteSnapshot appends everything that is in memory, so that a later process replays nothing before it.
func (s *Store) WriteSnapshot() error {
	if err := s.index.writeRecent(); err != nil {
		return err
	}
	queue := s.queue.ListPayments()
	snapshot := Metadata{IndexRoot: uint64(s.index.root), AccountCount: s.accountCount, Pin: s.pin, Members: slices.Collect(maps.Values(s.members))}
	for queued := range queue {
		if queued.IsCancelled {
			snapshot.Cancelled = append(snapshot.Cancelled, queued.UETR)
		}
	}
	for _, account := range s.accounts {
		snapshot.Accounts = append(snapshot.Accounts, *account)
	}
	s.replayOffset = s.appendMetadata(snapshotFrame, &snapshot)
	s.snapshotOffset = s.replayOffset
	s.appendQueue(queue)
	for member, gap := range s.confirmedGaps {
		s.PutConfirmedGap(member, gap)
	}
	return nil
}

// WriteSnapshotWith is WriteSnapshot after change, which gets no frame of its own.
func (s *Store) WriteSnapshotWith(change Metadata) error {
	s.applyMetadata(&change)
	return s.WriteSnapshot()
}

// appendQueue puts the stamps after the last payment, because hasCompleteSnapshot expects consecutive frames of payments.
func (s *Store) appendQueue(queue iter.Seq[QueuedPayment]) {
	var payload []byte
	flushPayments := func() {
		s.log.flushLargeBuffer()
		s.log.appendFrame(paymentsFrame, len(payload), func(output []byte) []byte { return append(output, payload...) })
		payload = payload[:0]
	}
	for queued := range queue {
		payload = appendPayment(payload, &queued.Payment)
		if len(payload) == snapshotFramePayments*paymentBytes {
			flushPayments()
		}
	}
	if len(payload) > 0 {
		flushPayments()
	}
	stamps := s.NewStampWriter()
	for queued := range queue {
		if queued.Stamp != (Stamp{}) {
			s.log.flushLargeBuffer()
			stamps.appendStamp(queued.UETR, queued.Stamp)
		}
	}
	stamps.Flush()
}
