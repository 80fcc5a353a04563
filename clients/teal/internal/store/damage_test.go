package store_test

import (
	"cmp"
	"database/sql"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/gofrs/flock"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func TestLostCommitsAreDamage(t *testing.T) {
	for _, pattern := range []string{"chain.sqlite*", "chain.sqlite-wal", "c[ho]*", "commits.*"} { // The last two include the count of commits.
		builder := testchain.New(t, 50, 4, 100)
		f := newFixture(t, builder)
		testchain.Check(t, f.crashAndRestore(func() {}))
		f.extendChain(builder, 20, true)
		directory := t.TempDir()
		testchain.Check(t, os.CopyFS(directory, os.DirFS(f.directory)))
		paths, _ := filepath.Glob(filepath.Join(directory, pattern))
		for _, path := range paths {
			testchain.Check(t, os.Remove(path))
		}
		if _, err := store.Open(directory); !errors.Is(err, durable.ErrDamaged) {
			t.Errorf("without %s: error=%v, expected %v", pattern, err, durable.ErrDamaged)
		}
	}
}

func TestRestartCountsACommitThatACrashLeftUncounted(t *testing.T) {
	builder := testchain.New(t, 50, 4, 100)
	f, before := newFixture(t, builder), t.TempDir()
	f.extendChain(builder, 1, false)
	testchain.Check(t, errors.Join(f.store.Sync(), f.crashAndRestore(func() {}), os.CopyFS(before, os.DirFS(f.directory))))
	restoreFiles := func(pattern string) func() {
		return func() {
			paths, _ := filepath.Glob(filepath.Join(before, pattern))
			for _, path := range paths {
				testchain.Check(t, os.Rename(path, filepath.Join(f.directory, filepath.Base(path))))
			}
		}
	}
	f.extendChain(builder, 1, false)
	testchain.Check(t, errors.Join(f.store.Sync(), f.crashAndRestore(restoreFiles("commits.*"))))
	f.checkHead(builder.Block) // The node now offers this block without another commit.
	if err := f.crashAndRestore(restoreFiles("chain.sqlite*")); !errors.Is(err, durable.ErrDamaged) {
		t.Errorf("error=%v, expected %v", err, durable.ErrDamaged)
	}
}

// queryHistory returns the answer to each query about the finalized blocks, or "" where the store reports a failure.
func queryHistory(reader history.Reader, blocks []*types.SignedBlock) (answers []string) {
	addAnswer := func(value any, err error) {
		if err == nil || errors.Is(err, chain.ErrNotFound) || errors.Is(err, history.ErrUnavailable) {
			answers = append(answers, fmt.Sprint(value, err))
		} else {
			answers = append(answers, "")
		}
	}
	addAnswer(reader.Store.GetIdentity() != nil, nil)
	for _, block := range blocks {
		var slots []uint64
		headers, err := reader.GetHeaders(block.Header.Position, reader.GetFinalized().Header.Position, 3)
		for _, signed := range headers {
			slots = append(slots, signed.Header.GetSlot())
		}
		addAnswer(slots, err)
		_, err = reader.Store.GetHeader(block.Header.ComputeRoot())
		addAnswer("header", err)
		record, err := reader.Store.GetRecord(block.Header.Position)
		addAnswer(cmp.Or(record, new(types.FinalizedRecord)).SourceHeader.Position, err)
	}
	return answers
}

func TestFlippedBitInAnIndexGivesNoWrongAnswer(t *testing.T) {
	const pageBytes, cellCountOffset, flippedByteCount = store.PageBytes, 4, 24
	builder := testchain.New(t, 50, 1, 100)
	f := newFixture(t, builder)
	blocks := f.extendChain(builder, 7, true)[:4]
	reader, path := f.getReader(), filepath.Join(f.directory, "chain.sqlite")
	expected := queryHistory(reader, blocks)
	testchain.Check(t, f.store.Close())
	original, err := os.ReadFile(path)
	testchain.Check(t, err)
	for _, indexName := range []string{"finalized_blocks", "sqlite_autoindex_blocks_1", "sqlite_autoindex_records_1", "sqlite_autoindex_settings_1"} {
		testchain.Check(t, os.WriteFile(path, original, 0o600))
		database, err := sql.Open("sqlite3", "file:"+path+"?immutable=1")
		testchain.Check(t, err)
		var pageNumber int
		testchain.Check(t, errors.Join(database.QueryRow("SELECT rootpage FROM sqlite_master WHERE name = ?", indexName).Scan(&pageNumber), database.Close()))
		offsets := []int{cellCountOffset}
		for index := range flippedByteCount { // The cells are at the end of the page.
			offsets = append(offsets, pageBytes-1-index*index/8-index)
		}
		for _, offset := range offsets {
			damaged := slices.Clone(original)
			damaged[(pageNumber-1)*pageBytes+offset] ^= 1
			testchain.Check(t, os.WriteFile(path, damaged, 0o600))
			reader.Store, err = store.Open(f.directory)
			if err != nil {
				continue
			}
			for index, actual := range queryHistory(reader, blocks) {
				if actual != "" && actual != expected[index] {
					t.Errorf("index=%s, offset=%d: query=%d has answer=%s, expected %s or a failure", indexName, offset, index, actual, expected[index])
				}
			}
			testchain.Check(t, reader.Store.Crash())
		}
	}
}

// trimmingStore crashes before the commit of finality, just after the scheduler has trimmed the states.
type trimmingStore struct{ *store.Store }

func (s trimmingStore) Finalize([]types.Root, *chain.Finality) error {
	return errors.Join(s.SyncCheckpointStates(), errCrash)
}

func TestUncommittedCheckpointsDoNotDisplaceTheLastUsableOne(t *testing.T) {
	builder := testchain.New(t, 50, 4, 100)
	f := newFixture(t, builder)
	f.extendChain(builder, 40, false)
	f.Store = trimmingStore{f.store}
	var err error
	for err == nil {
		err = f.Import(builder.ExtendRandomly(f.random, 1, 5, true), nowMs)
	}
	if !errors.Is(err, errCrash) {
		t.Fatalf("error=%v, expected the crash", err)
	}
	testchain.Check(t, f.crashAndRestore(func() {}))
}

type fullStore struct{ *store.Store }

func (fullStore) PutBlock(types.Root, *types.SignedBlock, *chain.Effects) error {
	return syscall.ENOSPC
}

func TestImportReportsTheCauseOfAFailedWrite(t *testing.T) {
	builder := testchain.New(t, 50, 4, 100)
	f := newFixture(t, builder)
	f.Store = fullStore{f.store}
	if err := f.Import(builder.ExtendRandomly(f.random, 1, 5, true), nowMs); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("error=%v, expected %v", err, syscall.ENOSPC)
	}
}

func TestOnlyANewUnlockedDirectoryIsClaimed(t *testing.T) {
	for name, isClaimExpected := range map[string]bool{"lost+found": true, ".client123": true, "client.tmp": true, "held": false, "lock": false} {
		directory := t.TempDir()
		entry := flock.New(filepath.Join(directory, name))
		testchain.Check(t, entry.Lock())
		opened, err := store.Open(directory)
		if err == nil {
			testchain.Check(t, opened.Close())
		}
		_, statErr := os.Stat(filepath.Join(directory, "client"))
		if (err == nil) != isClaimExpected || (statErr == nil) != isClaimExpected {
			t.Errorf("entry=%s: error=%v and the file client has error=%v, expected is_claimed=%t", name, err, statErr, isClaimExpected)
		}
		testchain.Check(t, entry.Unlock())
	}
}
