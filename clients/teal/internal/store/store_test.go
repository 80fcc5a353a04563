package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// nowMs is late enough that no block of these tests is in the future.
const nowMs = 1 << 40

// fixture is a chain on a real store.
type fixture struct {
	*chain.Chain
	t         testing.TB
	store     *store.Store
	directory string
	random    *rand.Rand
}

func newFixture(t testing.TB, builder *testchain.Builder) *fixture {
	f := &fixture{t: t, directory: t.TempDir(), random: rand.New(rand.NewPCG(1, 2))}
	genesisState, block := builder.BuildGenesis()
	var err error
	f.store, err = store.Open(f.directory)
	testchain.Check(t, err)
	t.Cleanup(func() { _ = f.store.Close() })
	testchain.Check(t, f.store.SetIdentity(&store.Identity{Config: builder.Verifier.Config, Header: block.Header, Set: genesisState.Core.Sets.Active}))
	f.Chain, err = chain.NewAtGenesis(chain.Parameters{
		Verifier: committee.NewVerifier(builder.Verifier.Network), GenesisSet: genesisState.Core.Sets.Active, Store: f.store, ComputeRoot: (*state.State).ComputeRoot,
	}, genesisState, block)
	testchain.Check(t, err)
	return f
}

func (f *fixture) extendChain(builder *testchain.Builder, count int, isCertified bool) (blocks []*types.SignedBlock) {
	for range count {
		blocks = append(blocks, builder.ExtendRandomly(f.random, 1+f.random.Uint64N(5)/4, 5, isCertified))
		testchain.Check(f.t, f.Import(blocks[len(blocks)-1], nowMs))
	}
	return blocks
}

// runAction stands in for a lock.
func runAction(action func()) { action() }

// crashAndRestore drops what is not committed, lets damage change the files, and restores the chain.
func (f *fixture) crashAndRestore(damage func()) (err error) {
	testchain.Check(f.t, f.store.Crash())
	damage()
	reopened, err := store.Open(f.directory)
	if err != nil {
		return err
	}
	f.store = reopened
	parameters := f.Parameters
	parameters.Store, parameters.ComputeRoot = f.store, (*state.State).ComputeRoot
	f.Chain, err = chain.Restore(parameters, f.store)
	return err
}

func (f *fixture) getReader() history.Reader {
	return history.Reader{View: f.GetView(), Store: f.store, Config: &f.Verifier.Config}
}

func (f *fixture) checkHead(expected *types.SignedBlock) {
	f.t.Helper()
	if head := f.GetHead().Header; head != expected.Header || ssz.ComputeRoot(f.GetHeadState().GetView()) != head.StateRoot {
		f.t.Fatalf("head slot=%d, expected the block at slot=%d with its state", head.Position, expected.Header.Position)
	}
	if root := ssz.ComputeRoot(f.GetFinalizedState().GetView()); root != f.GetFinalized().Header.StateRoot {
		f.t.Fatalf("finalized state_root=%x, expected %x", root, f.GetFinalized().Header.StateRoot)
	}
}

// checkIndexed checks that the head's chain has, or lacks, the history of every transfer in blocks.
func (f *fixture) checkIndexed(blocks []*types.SignedBlock, isExpected bool) {
	f.t.Helper()
	for _, block := range blocks {
		var senderNonces []types.SenderNonce
		for index := range block.Body.Transfers.Len() {
			senderNonces = append(senderNonces, block.Body.Transfers.Get(index).GetSenderNonce())
		}
		found, err := f.getReader().FindTransfers(senderNonces)
		testchain.Check(f.t, err)
		for index, senderNonce := range senderNonces {
			if actual := found[senderNonce]; (actual != nil) != isExpected || isExpected &&
				(actual.BlockRoot != block.Header.ComputeRoot() || actual.Index != index) {
				f.t.Fatalf("slot=%d, index=%d: inclusion=%v, expected found=%t", block.Header.Position, index, actual, isExpected)
			}
		}
	}
}

func (f *fixture) truncateFiles(pattern string, removedBytes int64) {
	paths, _ := filepath.Glob(filepath.Join(f.directory, pattern))
	if len(paths) == 0 {
		f.t.Fatalf("no file matches %s", pattern)
	}
	for _, path := range paths {
		information, err := os.Stat(path)
		testchain.Check(f.t, errors.Join(err, os.Truncate(path, information.Size()-removedBytes)))
	}
}

func TestBlocksThatArriveDuringAFlushOfTheIndexStayIndexed(t *testing.T) {
	for _, isOvertaken := range []bool{false, true} {
		builder := testchain.New(t, 50, 4, 100)
		f := newFixture(t, builder)
		blocks := f.extendChain(builder, 5, true)
		testchain.Check(t, f.store.FlushIndexWithHook(func() {
			if isOvertaken {
				testchain.Check(t, f.store.FlushIndexWithHook(func() {}))
			}
			blocks = append(blocks, f.extendChain(builder, 2, true)...)
			f.checkIndexed(blocks, true)
		}))
		f.checkIndexed(blocks, true)
		testchain.Check(t, errors.Join(f.store.Sync(), f.crashAndRestore(func() {})))
		f.checkIndexed(blocks, true)
	}
}

func TestDeepReorgAndRestartInAStall(t *testing.T) {
	builder := testchain.New(t, 50, 4, 100)
	f := newFixture(t, builder)
	common := f.extendChain(builder, 20, true)
	other := builder.Fork()
	f.extendChain(builder, 150, false)
	winning := f.extendChain(other, 151, false)
	f.checkHead(other.Block)
	testchain.Check(t, errors.Join(f.store.FlushIndex(), f.store.Sync()))
	f.checkIndexed(slices.Concat(common, winning), true)
	testchain.Check(t, f.crashAndRestore(func() {}))
	f.checkHead(other.Block)
	winning = append(winning, f.extendChain(other, 6, true)...)
	if height := f.GetFinalized().Header.Height; height < 171 {
		t.Fatalf("finalized height=%d, expected the whole backlog of 171 blocks", height)
	}
	if paths, _ := filepath.Glob(filepath.Join(f.directory, "states/head-*")); len(paths) > 0 {
		t.Errorf("state files=%q remain after the stall, expected none", paths)
	}
	f.checkHead(other.Block)
	f.checkIndexed(slices.Concat(common, winning), true)
}

func TestFinalitySurvivesACrashThatLosesTheNewestSnapshot(t *testing.T) {
	for _, slotsPerCheckpoint := range []uint64{1, 8} {
		builder := testchain.New(t, 50, slotsPerCheckpoint, 100)
		f := newFixture(t, builder)
		blocks := f.extendChain(builder, 30, true)
		before := f.GetView()
		testchain.Check(t, f.WriteDeferredCheckpoint(runAction))
		testchain.Check(t, f.crashAndRestore(func() { f.truncateFiles(fmt.Sprint("states/checkpoint-", before.Checkpoint.Position), 100) }))
		if after := f.GetView(); after.GetFinalized().Root != before.GetFinalized().Root || after.Checkpoint != before.Checkpoint {
			t.Fatalf("finalized slot=%d, expected %d with the same checkpoint", after.GetFinalized().Header.Position, before.GetFinalized().Header.Position)
		}
		anchor, err := f.getReader().GetAnchor()
		sets := f.GetSetHistory()
		testchain.Check(t, errors.Join(err, sets.VerifyAnchor(anchor)))
		f.checkIndexed(blocks[:before.GetFinalized().Header.Height], true)
	}
}

func TestDeferredCheckpointStateSurvivesAReorgAndACrash(t *testing.T) {
	for _, hasCrash := range []bool{false, true} {
		builder := testchain.New(t, 50, 4, 100)
		f := newFixture(t, builder)
		f.extendChain(builder, 30, true)
		other := builder.Fork()
		f.extendChain(builder, 6, false)
		f.extendChain(other, 7, false)
		expectedRoot := f.GetView().Checkpoint.StateRoot
		if _, err := f.store.GetChunk(expectedRoot, 0); !errors.Is(err, store.ErrDeferred) || f.store.GetManifest(expectedRoot) == nil {
			t.Fatalf("GetChunk error=%v, expected %v and a manifest", err, store.ErrDeferred)
		}
		if hasCrash {
			testchain.Check(t, f.crashAndRestore(func() {}))
		} else {
			testchain.Check(t, f.WriteDeferredCheckpoint(runAction))
		}
		testchain.Check(t, f.store.SyncCheckpointStates())
		stored, err := f.store.LoadState(expectedRoot)
		testchain.Check(t, err)
		if root, stateCount := stored.ComputeRoot(), len(f.store.ListCheckpointStates()); root != expectedRoot || stateCount != 2 {
			t.Fatalf("hasCrash=%t: state_root=%x among %d states, expected %x among 2", hasCrash, root, stateCount, expectedRoot)
		}
	}
}

func TestRestoreDiscardsUnfinalizedBlocksThatAreDamagedOrWrong(t *testing.T) {
	builder := testchain.New(t, 50, 4, 100)
	f := newFixture(t, builder)
	blocks := f.extendChain(builder, 5, false)
	testchain.Check(t, f.store.Sync())
	testchain.Check(t, f.crashAndRestore(func() { f.truncateFiles("blocks/*.log", 100) }))
	f.checkHead(blocks[3])
	if count := f.store.CountDamagedBlocks(); count != 1 {
		t.Errorf("damaged block_count=%d, expected 1", count)
	}

	wrong := blocks[4]
	wrong.Header.StateRoot[0]++
	builder.SignHeader(wrong)
	f.ComputeRoot = func(*state.State) types.Root { return wrong.Header.StateRoot }
	testchain.Check(t, errors.Join(f.Import(wrong, nowMs), f.store.Sync(), f.crashAndRestore(func() {})))
	f.checkHead(blocks[3])
}

func TestIndexBufferIsRebuiltAfterADamagedBlockWasReplaced(t *testing.T) {
	builder := testchain.New(t, 50, 4, 100)
	f := newFixture(t, builder)
	blocks := f.extendChain(builder, 5, false)
	testchain.Check(t, errors.Join(f.store.Sync(), f.crashAndRestore(func() {
		path := filepath.Join(f.directory, "blocks", "00000000.log")
		data, err := os.ReadFile(path)
		testchain.Check(t, err)
		data[bytes.Index(data, blocks[2].Body.Transfers)] ^= 1
		testchain.Check(t, os.WriteFile(path, data, 0o600))
	})))
	f.checkHead(blocks[1])
	for _, block := range blocks[2:] {
		testchain.Check(t, f.Import(block, nowMs))
	}
	blocks = append(blocks, f.extendChain(builder, 10, true)...)
	testchain.Check(t, errors.Join(f.store.Sync(), f.crashAndRestore(func() {})))
	f.checkHead(builder.Block)
	f.checkIndexed(blocks, true)
}

func TestRestoreFailsWithoutAUsableState(t *testing.T) {
	builder := testchain.New(t, 50, 4, 100)
	f := newFixture(t, builder)
	f.extendChain(builder, 20, true)
	if err := f.crashAndRestore(func() { f.truncateFiles("states/*", 1) }); err == nil {
		t.Fatal("Restore succeeded, expected an error")
	}
}

func TestCheckpointSyncBackfillAndRetention(t *testing.T) {
	builder := testchain.New(t, 50, 1, 100)
	server, joiner := newFixture(t, builder), newFixture(t, builder)
	blocks := server.extendChain(builder, 40, true)
	anchor, err := server.getReader().GetAnchor()
	testchain.Check(t, err)
	header := anchor.GetAnchorHeader()
	testchain.Check(t, server.WriteDeferredCheckpoint(runAction))
	anchorState, err := server.store.LoadState(header.StateRoot)
	testchain.Check(t, err)
	if isAdopted, err := joiner.AdoptAnchor(anchor, blocks[header.Height-1], anchorState, false); !isAdopted || err != nil {
		t.Fatalf("isAdopted=%t, error=%v, expected a checkpoint sync", isAdopted, err)
	}
	testchain.Check(t, joiner.crashAndRestore(func() {}))
	for _, block := range blocks[header.Height:] {
		testchain.Check(t, joiner.Import(block, nowMs))
	}
	joiner.checkHead(builder.Block)
	older := blocks[:header.Height-1]
	joiner.checkIndexed(older, false)
	if _, err := joiner.getReader().GetCheckpoint(1); !errors.Is(err, history.ErrUnavailable) {
		t.Fatalf("checkpoint error=%v, expected %v", err, history.ErrUnavailable)
	}
	for index, block := range slices.Backward(older) {
		testchain.Check(t, joiner.store.PutAncestor(blocks[index+1].Header.ComputeRoot(), block))
	}
	testchain.Check(t, joiner.crashAndRestore(func() {})) // What a read can see of the backfill is durable.
	joiner.checkIndexed(blocks, true)
	if slot := joiner.store.GetEarliestSlot(); slot != 0 {
		t.Fatalf("earliest slot=%d after the backfill, expected 0", slot)
	}

	testchain.Check(t, errors.Join(server.store.Prune(blocks[10].Header.Position), server.crashAndRestore(func() {})))
	server.checkIndexed(blocks[:10], false)
	server.checkIndexed(blocks[10:server.GetHead().Header.Height], true)
	if _, err := server.getReader().GetHeaders(types.NewPlainPosition(1), types.GetMaxPosition(), 64); !errors.Is(err, history.ErrUnavailable) ||
		server.store.GetEarliestSlot() != blocks[10].Header.GetSlot() {
		t.Fatalf("headers error=%v and earliest slot=%d, expected %v and %d",
			err, server.store.GetEarliestSlot(), history.ErrUnavailable, blocks[10].Header.Position)
	}
}

// failingStore fails the commit of finality, as a crash just before it does.
type failingStore struct{ *store.Store }

var errCrash = errors.New("crash")

func (failingStore) Finalize([]types.Root, *chain.Finality) error { return errCrash }

func TestCrashBeforeFinalityCommitsKeepsTheOldCheckpoint(t *testing.T) {
	builder := testchain.New(t, 50, 4, 100)
	f := newFixture(t, builder)
	for _, gap := range []uint64{8, 4, 5, 1} { // Slots 8, 12, 17 and 18; the block at 12 is the checkpoint of epoch 2.
		testchain.Check(t, f.Import(builder.ExtendRandomly(f.random, gap, 5, true), nowMs))
	}
	before := f.GetView()
	f.Store = failingStore{f.store}
	if err := f.Import(builder.ExtendRandomly(f.random, 1, 5, true), nowMs); !errors.Is(err, errCrash) || before.GetFinalized().Header.GetSlot() != 12 {
		t.Fatalf("error=%v with finalized slot=%d, expected the crash and 12", err, before.GetFinalized().Header.Position)
	}
	testchain.Check(t, f.crashAndRestore(func() {}))
	if after := f.GetView(); after.FinalizedEpoch != 1 || after.Checkpoint.GetSlot() != 8 {
		t.Fatalf("epoch=%d has its checkpoint at slot=%d, expected 1 and 8 (FC-FINAL-4)", after.FinalizedEpoch, after.Checkpoint.Position)
	}
}

func TestCrashDuringCheckpointSyncStillAdoptsItsRecord(t *testing.T) {
	builder := testchain.New(t, 50, 8, 100)
	server, joiner := newFixture(t, builder), newFixture(t, builder)
	blocks := server.extendChain(builder, 12, true)
	anchor, err := server.getReader().GetAnchor()
	testchain.Check(t, err)
	joiner.Store = failingStore{joiner.store}
	if _, err := joiner.AdoptAnchor(anchor, blocks[anchor.GetAnchorHeader().Height-1], server.GetFinalizedState().Clone(), false); !errors.Is(err, errCrash) {
		t.Fatalf("error=%v, expected the crash", err)
	}
	testchain.Check(t, joiner.crashAndRestore(func() {}))
	if joiner.GetView().Record == nil || joiner.GetView().IsProofWaiting {
		t.Fatal("the record still waits, expected it to be adopted (SYNC-JUMP-3)")
	}
}

func TestReadErrorAtStartDeletesNothing(t *testing.T) {
	builder := testchain.New(t, 50, 4, 100)
	f := newFixture(t, builder)
	f.extendChain(builder, 3, false)
	testchain.Check(t, f.store.Sync())
	path, moved := filepath.Join(f.directory, "states", "checkpoint-0"), filepath.Join(f.directory, "moved")
	// A symbolic link to itself gives an error other than "does not exist", also for root.
	if err := f.crashAndRestore(func() { testchain.Check(t, errors.Join(os.Rename(path, moved), os.Symlink(path, path))) }); err == nil {
		t.Fatal("Open succeeded, expected the read error")
	}
	if _, err := os.Lstat(path); err != nil {
		t.Fatalf("the unreadable state file was deleted: %v", err)
	}
}

func TestFailedReadStopsLaterCommits(t *testing.T) {
	f := newFixture(t, testchain.New(t, 1, 1, 1))
	if readErr := f.store.RunFailingQuery(); readErr == nil || f.store.Sync() == nil {
		t.Fatalf("read error=%v, expected it and a failing Sync", readErr)
	}
}

func TestOneTransferOfALargeBlockIsFoundWithoutReadingIt(t *testing.T) {
	builder := testchain.New(t, 500, 4, 2000)
	f := newFixture(t, builder)
	block := builder.ExtendRandomly(f.random, 1, 2000, false)
	testchain.Check(t, f.Import(block, nowMs))
	// The damaged header makes a read of the whole block fail.
	_, genesis := builder.BuildGenesis()
	file, err := os.OpenFile(filepath.Join(f.directory, "blocks", "00000000.log"), os.O_WRONLY, 0)
	testchain.Check(t, err)
	_, err = file.WriteAt([]byte{0xff}, int64(ssz.Measure(genesis)))
	testchain.Check(t, errors.Join(err, file.Close()))
	for index := range block.Body.Transfers.Len() {
		transfer := block.Body.Transfers.Get(index)
		found, err := f.getReader().FindTransfers([]types.SenderNonce{transfer.GetSenderNonce()})
		if actual := found[transfer.GetSenderNonce()]; err != nil || actual == nil || actual.Transfer != *transfer || actual.Index != index ||
			actual.Result != block.Body.Results[index] {
			t.Fatalf("index=%d: inclusion=%v, error=%v", index, actual, err)
		}
	}
}

func TestDirectoryIsLocked(t *testing.T) {
	if _, err := store.Open(newFixture(t, testchain.New(t, 1, 1, 1)).directory); err == nil {
		t.Fatal("a second Open succeeded, expected an error")
	}
}

func TestAnotherClientsDirectoryIsRefused(t *testing.T) {
	directory := t.TempDir()
	testchain.Check(t, os.WriteFile(filepath.Join(directory, "client"), []byte("heron\n"), 0o600))
	if _, err := store.Open(directory); err == nil || !strings.Contains(err.Error(), "heron") {
		t.Fatalf("error=%v, expected it to name heron", err)
	}
}

// BenchmarkImport times decoding, the whole transition with no cached signature, the index and the
// fsync, for new blocks of 20,000 Zipf transfers among 100,000 accounts. Run it with -cpu 1.
func BenchmarkImport(b *testing.B) {
	const transferCount = 20_000
	builder := testchain.New(b, 100_000, 8, transferCount)
	f := newFixture(b, builder)
	var elapsed time.Duration
	for b.Loop() {
		b.StopTimer()
		data := ssz.Encode(builder.ExtendRandomly(f.random, 1, transferCount, true))
		b.StartTimer()
		start := time.Now()
		block, err := types.Decode[types.SignedBlock](data)
		testchain.Check(b, err)
		testchain.Check(b, errors.Join(f.Import(block, nowMs), f.store.FlushIndex(), f.store.Sync()))
		f.TakeEvents()
		elapsed += time.Since(start)
	}
	f.checkHead(builder.Block)
	b.ReportMetric(float64(elapsed.Microseconds())/float64(b.N*transferCount), "us/transfer")
}
