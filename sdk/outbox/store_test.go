package outbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// WriteSnapshot lets a test reach the index on disk with a few payments.
func (o *Outbox) WriteSnapshot() error {
	var synced <-chan struct{}
	err := o.execute(o.ctx, func() error {
		synced = o.requestSync()
		return o.store.writeSnapshot()
	})
	if err == nil {
		<-synced
	}
	return err
}

// EnqueueUnchecked queues payment without comparing it with the records.
func (o *Outbox) EnqueueUnchecked(payment Payment) error {
	return o.update(o.ctx, func() { o.store.appendPayments([]*entry{o.store.applyPayment(payment)}) })
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestStore(t testing.TB, path string) *store {
	s, err := openStore(path, types.Root{1}, &migration{})
	requireNoError(t, err)
	t.Cleanup(func() { s.log.file.Close() })
	return s
}

func newNumberedUETR(number uint64) (uetr UETR) {
	binary.BigEndian.PutUint64(uetr[:], number+1)
	return uetr
}

// putBlock finalizes count transfers of account 0, whose UETRs and amounts are their nonces.
func putBlock(t testing.TB, s *store, count int) {
	requireNoError(t, s.begin())
	writer, block := recordWriter{store: s}, &sdk.BlockID{}
	for range count {
		nonce := s.findAccount(0).Nonce
		writer.putRecord(record{Payment: Payment{UETR: newNumberedUETR(nonce), Amount: nonce}, id: types.NewTransferID(0, nonce, types.Root{}), block: block, movesTip: true})
	}
	writer.flush()
	requireNoError(t, s.commit())
}

func TestIndexFindsEveryRecordOfTwoProcesses(t *testing.T) {
	const blockCount, blockSize = 40, 1500
	path := filepath.Join(t.TempDir(), "outbox")
	stores := []*store{openTestStore(t, path), openTestStore(t, path)}
	for block := range blockCount {
		putBlock(t, stores[block%3%2], blockSize)
	}
	requireNoError(t, stores[0].log.publishSync(stores[0].log.length, max(stores[0].replayOffset, stores[1].replayOffset)))
	for _, s := range append(stores, openTestStore(t, path)) {
		requireNoError(t, s.begin())
		if len(s.index.recent) > 10_000 {
			t.Fatalf("%d entries are in memory, expected most to be on disk", len(s.index.recent))
		}
		for number := range uint64(blockCount*blockSize + 1000) {
			records, err := s.findRecords(newNumberedUETR(number))
			isExpected := number < blockCount*blockSize
			if err != nil || isExpected != (len(records) == 1) || isExpected && records[0].Amount != number {
				t.Fatalf("number=%d has records=%v and error=%v", number, records, err)
			}
		}
		requireNoError(t, s.commit())
	}
}

func TestIndexKeepsThousandsOfUsesOfOneUETR(t *testing.T) {
	s := openTestStore(t, filepath.Join(t.TempDir(), "outbox"))
	writer := recordWriter{store: s}
	for sender := range uint64(3000) {
		writer.putRecord(record{Payment: Payment{UETR: UETR{1}, Sender: sender}, block: &sdk.BlockID{Position: types.UnreviewedPosition(sender)}})
		if sender%700 == 0 {
			requireNoError(t, s.writeSnapshot())
		}
	}
	writer.flush()
	if records, err := s.findRecords(UETR{1}); err != nil || len(records) != 3000 {
		t.Fatalf("%d records and error=%v, expected 3000", len(records), err)
	}
}

// FuzzFile overwrites and cuts a synced file. It must then fail, or have every record.
func FuzzFile(f *testing.F) {
	const recordCount = 300
	original := openTestStore(f, filepath.Join(f.TempDir(), "outbox"))
	putBlock(f, original, recordCount)
	requireNoError(f, errors.Join(original.writeSnapshot(), original.log.flush()))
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
		s, err := openStore(path, types.Root{1}, &migration{})
		if err != nil {
			return
		}
		defer s.log.file.Close()
		if s.begin() != nil {
			return
		}
		for number := range uint64(recordCount) {
			if records, err := s.findRecords(newNumberedUETR(number)); err == nil && (len(records) != 1 || records[0].Amount != number) {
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
			requireNoError(b, errors.Join(opened.begin(), opened.log.file.Close()))
		}
		b.ReportMetric(float64(s.log.length)/(blockCount*blockSize), "B/record")
	})
	b.Run("miss", func(b *testing.B) {
		for b.Loop() {
			_, err := s.findRecords(NewUETR())
			requireNoError(b, err)
		}
	})
	b.Run("block", func(b *testing.B) {
		for b.Loop() {
			putBlock(b, s, blockSize)
		}
	})
}

// FillBranchCache gives the head maxBranchLength unfinalized ancestors in the cache. Real blocks would take minutes to build.
func (o *Outbox) FillBranchCache() error {
	return o.update(o.ctx, func() {
		view := *o.branch[len(o.branch)-1]
		var branch []*blockView
		for index := range maxBranchLength + 1 {
			view.parentRoot = types.Root{1, byte(index), byte(index >> 8)}
			branch = append(branch, new(view))
			view.id = &sdk.BlockID{Position: types.UnreviewedPosition(view.id.Position.Unreviewed()), Root: view.parentRoot}
		}
		o.views.setViews(branch)
	})
}
