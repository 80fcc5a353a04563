package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// testQueue keeps every payment with its stamp and cancellation.
type testQueue struct {
	payments  []QueuedPayment
	indices   map[sdk.UETR]int
	cancelled map[sdk.UETR]bool
}

func newTestQueue() *testQueue {
	return &testQueue{indices: map[sdk.UETR]int{}, cancelled: map[sdk.UETR]bool{}}
}

func (q *testQueue) ApplyPayment(payment Payment) {
	if _, exists := q.indices[payment.UETR]; !exists {
		q.indices[payment.UETR] = len(q.payments)
		q.payments = append(q.payments, QueuedPayment{Payment: payment, IsCancelled: q.cancelled[payment.UETR]})
	}
}

func (q *testQueue) ApplyCancellation(uetr sdk.UETR) {
	q.cancelled[uetr] = true
	if index, exists := q.indices[uetr]; exists {
		q.payments[index].IsCancelled = true
	}
}

func (q *testQueue) ApplyStamp(uetr sdk.UETR, stamp Stamp) { q.payments[q.indices[uetr]].Stamp = stamp }
func (*testQueue) ApplyRemoval(sdk.UETR)                   {}
func (*testQueue) ApplyRecord(*Record)                     {}
func (q *testQueue) CountPayments() int                    { return len(q.payments) }
func (q *testQueue) ListPayments() iter.Seq[QueuedPayment] { return slices.Values(q.payments) }

func (s *Store) beginTransaction() error { return errors.Join(s.Lock(), s.Begin()) }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestStore(t testing.TB, path string) *Store {
	s, err := Open(path, types.Root{1}, newTestQueue())
	requireNoError(t, err)
	t.Cleanup(func() { s.log.file.Close() })
	return s
}

func newNumberedUETR(number uint64) (uetr sdk.UETR) {
	binary.BigEndian.PutUint64(uetr[:], number+1)
	return uetr
}

// putBlock finalizes count transfers of account 0, whose UETRs and amounts are their nonces.
func putBlock(t testing.TB, s *Store, count int) {
	requireNoError(t, s.beginTransaction())
	writer, block := s.NewRecordWriter(count), &sdk.BlockID{}
	for range count {
		nonce := s.FindAccount(0).FinalizedNonce
		payment := Payment{UETR: newNumberedUETR(nonce), Amount: nonce}
		writer.PutRecord(Record{Payment: payment, ID: types.NewTransferID(0, nonce, types.Root{}), Block: block, AdvancesNonce: true})
	}
	writer.Flush()
	requireNoError(t, s.Commit())
}

func TestIndexFindsEveryRecordOfTwoProcesses(t *testing.T) {
	const blockCount, blockSize = 40, 1500
	path := filepath.Join(t.TempDir(), "outbox")
	stores := []*Store{openTestStore(t, path), openTestStore(t, path)}
	for block := range blockCount {
		putBlock(t, stores[block%3%2], blockSize)
	}
	requireNoError(t, stores[0].log.publishSync(stores[0].log.length, max(stores[0].replayOffset, stores[1].replayOffset)))
	for _, s := range append(stores, openTestStore(t, path)) {
		requireNoError(t, s.beginTransaction())
		if len(s.index.recent) > 10_000 {
			t.Fatalf("%d entries are in memory, expected most to be on disk", len(s.index.recent))
		}
		for number := range uint64(blockCount*blockSize + 1000) {
			records, err := s.FindRecords(newNumberedUETR(number))
			isExpected := number < blockCount*blockSize
			if err != nil || isExpected != (len(records) == 1) || isExpected && records[0].Amount != number {
				t.Fatalf("number=%d has records=%v and error=%v", number, records, err)
			}
		}
		requireNoError(t, s.Commit())
	}
}

func TestIndexKeepsThousandsOfUsesOfOneUETR(t *testing.T) {
	s := openTestStore(t, filepath.Join(t.TempDir(), "outbox"))
	writer := s.NewRecordWriter(0)
	for sender := range uint64(3000) {
		writer.PutRecord(Record{Payment: Payment{UETR: sdk.UETR{1}, Sender: sender}, Block: &sdk.BlockID{Position: types.NewPlainPosition(sender)}})
		if sender%700 == 0 {
			requireNoError(t, s.WriteSnapshot())
		}
	}
	writer.Flush()
	if records, err := s.FindRecords(sdk.UETR{1}); err != nil || len(records) != 3000 {
		t.Fatalf("%d records and error=%v, expected 3000", len(records), err)
	}
}

func TestStampsAndCancellationsSurviveAReplayAndASnapshot(t *testing.T) {
	const paymentCount = 2*maxFrameStamps + 100
	original := newQueuedStore(t, paymentCount)
	stamps := original.NewStampWriter()
	for number := range uint32(paymentCount - 50) {
		stamps.PutStamp(newNumberedUETR(uint64(100+number)), Stamp{Writer: 7, CheckedHeight: number / 10_000})
	}
	stamps.Flush()
	original.PutMetadata(Metadata{Cancelled: []sdk.UETR{newNumberedUETR(101)}})
	for _, write := range []func() error{original.log.flush, original.WriteSnapshot} {
		requireNoError(t, errors.Join(write(), original.log.flush()))
		requireNoError(t, original.PublishSync(original.GetSyncPoint()))
		reopened := openTestStore(t, original.GetFile().Name())
		requireNoError(t, errors.Join(reopened.beginTransaction(), reopened.Commit(), original.beginTransaction(), original.Commit()))
		if !slices.Equal(slices.Collect(reopened.queue.ListPayments()), slices.Collect(original.queue.ListPayments())) {
			t.Fatalf("the queue from replay_offset=%d differs from the original", reopened.replayOffset)
		}
	}
}

// FuzzFile overwrites and cuts a synced file. It must then fail, or have every record.
func FuzzFile(f *testing.F) {
	const recordCount = 300
	original := openTestStore(f, filepath.Join(f.TempDir(), "outbox"))
	putBlock(f, original, recordCount)
	requireNoError(f, errors.Join(original.WriteSnapshot(), original.log.flush()))
	requireNoError(f, original.log.publishSync(original.log.length, original.replayOffset))
	content, err := os.ReadFile(original.log.file.Name())
	requireNoError(f, err)
	for offset := 0; offset < len(content); offset += 401 {
		f.Add(uint(offset), []byte{0xff, 0}, uint(0))
	}
	f.Add(uint(0), []byte{}, uint(5))
	f.Fuzz(func(t *testing.T, offset uint, patch []byte, cutCount uint) {
		path, damaged := filepath.Join(t.TempDir(), "outbox"), bytes.Clone(content)
		copy(damaged[offset%uint(len(damaged)):], patch)
		requireNoError(t, os.WriteFile(path, damaged[:uint(len(damaged))-cutCount%uint(len(damaged))], 0o600))
		s, err := Open(path, types.Root{1}, newTestQueue())
		if err != nil {
			return
		}
		defer s.log.file.Close()
		if s.beginTransaction() != nil {
			return
		}
		for number := range uint64(recordCount) {
			if records, err := s.FindRecords(newNumberedUETR(number)); err == nil && (len(records) != 1 || records[0].Amount != number) {
				t.Fatalf("number=%d has records=%v without an error", number, records)
			}
		}
	})
}

// BenchmarkStore runs on a file with five million records.
func BenchmarkStore(b *testing.B) {
	const blockCount, blockSize = 2500, 2000
	path := filepath.Join(b.TempDir(), "outbox")
	s := openTestStore(b, path)
	for range blockCount {
		putBlock(b, s, blockSize)
	}
	requireNoError(b, s.log.publishSync(s.log.length, s.replayOffset))
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			opened := openTestStore(b, path)
			requireNoError(b, errors.Join(opened.beginTransaction(), opened.log.file.Close()))
		}
		b.ReportMetric(float64(s.log.length)/(blockCount*blockSize), "B/record")
	})
	b.Run("miss", func(b *testing.B) {
		for b.Loop() {
			_, err := s.FindRecords(sdk.NewUETR())
			requireNoError(b, err)
		}
	})
	b.Run("block", func(b *testing.B) {
		for b.Loop() {
			putBlock(b, s, blockSize)
		}
	})
}
