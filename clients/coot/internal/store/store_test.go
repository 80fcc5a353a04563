package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func panicWith(err error) { panic(err) }

func mustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture is a chain on a real directory.
type fixture struct {
	*testchain.Network
	t         testing.TB
	directory string
	store     *Store
	chain     *chain.Chain
	options   chain.Options
	// writesDeltas treats a state of any size as large.
	writesDeltas bool
}

func newFixture(t testing.TB, network *testchain.Network, options chain.Options) *fixture {
	f := &fixture{Network: network, t: t, directory: t.TempDir(), options: options}
	f.openStore()
	t.Cleanup(f.closeStore)
	return f
}

func (f *fixture) openStore() {
	var err error
	f.store, err = Open(f.directory, panicWith)
	mustSucceed(f.t, err)
	if f.writesDeltas {
		f.store.minDeltaBytes = 0
	}
	f.chain = f.OpenChain(f.store, f.options)
}

// closeStore flushes nothing, like a crash.
func (f *fixture) closeStore() {
	if f.store != nil {
		mustSucceed(f.t, f.store.Close())
		f.store = nil
	}
}

func (f *fixture) restartNode() {
	f.closeStore()
	f.openStore()
}

func (f *fixture) expectHead(expected *testchain.Tip) {
	f.t.Helper()
	if view := f.chain.GetView(); view.Head.Root != expected.Root || view.HeadState.ComputeRoot() != expected.Header.StateRoot {
		f.t.Fatalf("head slot=%d root=%s, expected slot=%d root=%s and its state", view.Head.Header.Position, view.Head.Root, expected.Header.Position, expected.Root)
	}
}

func (f *fixture) expectTransfers(blocks []*testchain.Tip) {
	f.t.Helper()
	var ids []types.TransferID
	var expected []chain.Inclusion
	for _, block := range blocks {
		entry := f.chain.Tree.GetEntry(block.Root)
		for index, signed := range block.Body.Transfers {
			// Each transfer is followed by an unused nonce of its sender.
			ids = append(ids, testchain.GetID(signed), types.TransferID{Sender: signed.Transfer.GetSender(), Nonce: 1 << 40})
			expected = append(expected,
				chain.Inclusion{TransferRecord: &chain.TransferRecord{Signed: signed, Result: block.Body.Results[index], Index: index, Location: entry.Location},
					Block: entry},
				chain.Inclusion{TransferRecord: new(chain.TransferRecord)})
		}
	}
	for _, batchLength := range []int{1, 7, len(ids)} {
		for start := 0; start < len(ids); start += batchLength {
			end := min(len(ids), start+batchLength)
			if found, err := f.chain.Tree.FindTransfers(ids[start:end]); err != nil || !reflect.DeepEqual(found, expected[start:end]) {
				f.t.Fatalf("ids[%d:%d]: found=%+v error=%v, expected %+v", start, end, found, err, expected[start:end])
			}
		}
	}
}

// extendChain imports blockCount blocks with random transfers of four senders.
func (f *fixture) extendChain(tip *testchain.Tip, senders []testchain.Sender, blockCount int, isCertified bool, seed uint64) (blocks []*testchain.Tip) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range blockCount {
		var transfers []types.SignedTransfer
		for range random.IntN(6) {
			transfers = append(transfers, senders[random.IntN(len(senders))].SignTransfer(random.Uint64N(9), random.Uint64N(2_000_000)))
		}
		if isCertified {
			tip = f.ExtendCertified(tip, transfers...)
		} else {
			tip = f.ExtendChain(tip, tip.Header.GetSlot()+1, types.BlockBody{Transfers: transfers})
		}
		f.ImportBlocks(f.chain, tip)
		blocks = append(blocks, tip)
	}
	return blocks
}

func (f *fixture) newSenders() []testchain.Sender {
	return []testchain.Sender{*f.NewSender(0), *f.NewSender(1), *f.NewSender(2), *f.NewSender(7)}
}

func getLast[T any](list []T) T { return list[len(list)-1] }

func TestDeepReorgAndRestartKeepHeadAndIndex(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
	senders := f.newSenders()
	common := f.extendChain(f.Genesis, senders, 12, true, 1)
	orphaned := f.extendChain(getLast(common), slices.Clone(senders), 90, false, 2)
	f.expectTransfers(orphaned)
	f.restartNode()
	f.expectHead(getLast(orphaned))
	winning := f.extendChain(getLast(common), senders, 100, false, 3)
	winning = append(winning, f.extendChain(getLast(winning), senders, 5, true, 4)...)
	for range 2 {
		f.expectHead(getLast(winning))
		f.expectTransfers(slices.Concat(common, winning))
		if entry := f.chain.Tree.GetEntry(orphaned[0].Root); entry != nil || f.chain.GetView().Finalized.Root != winning[102].Root {
			t.Fatalf("orphan=%v finalized_slot=%d, expected no orphan and slot %d", entry, f.chain.GetView().Finalized.Header.Position, winning[102].Header.Position)
		}
		f.closeStore()
		mustSucceed(t, os.RemoveAll(filepath.Join(f.directory, "chain", "index")))
		f.openStore()
	}
}

func TestStallKeepsFewSnapshots(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
	blocks := f.extendChain(f.Genesis, f.newSenders(), 330, false, 1)
	f.store.MaintainFiles()
	f.restartNode()
	f.expectHead(getLast(blocks))
	var heights []uint64
	for id := range f.store.ListSnapshots() {
		heights = append(heights, id.Height)
	}
	slices.Sort(heights)
	if !slices.Equal(heights, []uint64{192, 256, 320, 328}) {
		t.Fatalf("NODE-STORE-4: snapshot heights=%v, expected [192 256 320 328]", heights)
	}
}

func TestRetentionPrunesOldHistory(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{RetainEpochs: 1})
	senders := f.newSenders()
	blocks := f.extendChain(f.Genesis, senders, 38, true, 1)
	f.store.MaintainFiles()
	f.restartNode()
	blocks = append(blocks, f.extendChain(getLast(blocks), senders, 20, true, 2)...)
	f.restartNode()
	if earliest := f.chain.GetView().Earliest.Header.Position; earliest.GetSlot() != 24 {
		t.Fatalf("earliest_slot=%d, expected 24: epoch 4 is the fourth latest, and its first record has source slot 31", earliest)
	}
	f.expectTransfers(blocks[23:])
	_, checkpointErr := f.chain.Tree.GetCheckpoint(2)
	_, listErr := f.chain.Tree.ListBlocks(types.NewSlotPosition(1), types.NewSlotPosition(30), 64)
	if found, _ := f.chain.Tree.FindTransfers([]types.TransferID{{}}); found[0].Block != nil ||
		!errors.Is(checkpointErr, chain.ErrHistoryUnavailable) || !errors.Is(listErr, chain.ErrHistoryUnavailable) {
		t.Fatalf("NODE-STORE-5: transfer=%v, errors=%v and %v, expected unavailable history", found, checkpointErr, listErr)
	}
}

func TestBlockThatFailsOnReplayIsDiscarded(t *testing.T) {
	network := testchain.New(t, 8, 16)
	wrong := transition.NewProcessor(network.Network)
	f := newFixture(t, network, chain.Options{Processor: wrong})
	valid := getLast(f.extendChain(f.Genesis, f.newSenders(), 3, false, 1))
	wrong.ComputeStateRoot = func(*state.State) types.Root { return types.Root{1} }
	network.ComputeStateRoot = wrong.ComputeStateRoot
	f.extendChain(valid, f.newSenders(), 2, false, 2)
	f.options = chain.Options{}
	f.restartNode()
	f.expectHead(valid)
}

func damageFile(t *testing.T, path string, damage func([]byte) []byte) {
	content, err := os.ReadFile(path)
	mustSucceed(t, err)
	mustSucceed(t, os.WriteFile(path, damage(content), 0o600))
}

func flipByte(offset int) func([]byte) []byte {
	return func(content []byte) []byte {
		content[(offset+len(content))%len(content)] ^= 1
		return content
	}
}

func TestDamagedSnapshotsAndTornBlockAreRecovered(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
	senders := f.newSenders()
	blocks := f.extendChain(f.Genesis, senders, 20, true, 1)
	blocks = append(blocks, f.extendChain(getLast(blocks), senders, 2, false, 2)...)
	f.store.SyncSnapshots()
	f.closeStore()
	paths, _ := filepath.Glob(filepath.Join(f.directory, "chain", "snapshots", "*"))
	if len(paths) == 0 {
		t.Fatal("no snapshot was written")
	}
	for _, path := range paths {
		damageFile(t, path, flipByte(100))
	}
	damageFile(t, filepath.Join(f.directory, "chain", "blocks", "00000001.log"), flipByte(-10))
	f.openStore()
	f.expectHead(blocks[len(blocks)-2])
}

func TestDamagedFinalizedBlockIsNotServed(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
	blocks := f.extendChain(f.Genesis, f.newSenders(), 5, true, 1)
	damageFile(t, filepath.Join(f.directory, "chain", "blocks", "00000001.log"), flipByte(400))
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, pagefile.ErrDamaged) {
			t.Fatalf("NODE-STORE-3: fatal error=%v, expected damaged data", err)
		}
	}()
	_, _ = f.chain.Tree.ReadPart(f.chain.Tree.GetEntry(blocks[0].Root), 0)
}

func TestTruncatedTableIsAnError(t *testing.T) {
	for _, length := range []int{100, 2 << 12, 3 << 12} {
		f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
		f.extendChain(f.Genesis, f.newSenders(), 20, true, 1)
		f.store.flushRows()
		f.closeStore()
		damageFile(t, filepath.Join(f.directory, "chain", "table.db"), func(content []byte) []byte { return content[:length] })
		if _, err := Open(f.directory, panicWith); !errors.Is(err, pagefile.ErrDamaged) {
			t.Fatalf("NODE-STORE-3: length=%d gives error=%v, expected damaged data", length, err)
		}
	}
}

// unreadableSnapshots fails as a process without free file descriptors does.
type unreadableSnapshots struct{ *Store }

func (unreadableSnapshots) OpenSnapshot(chain.SnapshotID) (state.Source, error) {
	return nil, syscall.EMFILE
}

func TestTransientReadErrorDeletesNoSnapshot(t *testing.T) {
	f := newFixture(t, testchain.New(t, 8, 16), chain.Options{})
	f.extendChain(f.Genesis, f.newSenders(), 20, true, 1)
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, syscall.EMFILE) || len(f.store.ListSnapshots()) != 2 {
			t.Fatalf("fatal error=%v snapshots=%v, expected EMFILE and 2 snapshots", err, f.store.ListSnapshots())
		}
	}()
	f.OpenChain(unreadableSnapshots{f.store}, chain.Options{})
}

// countingStore counts the blocks that are read.
type countingStore struct {
	*memstore.Store
	readCount *int
}

func (s countingStore) UseBlock(location uint64, use func(*io.SectionReader) error) error {
	*s.readCount++
	return s.Store.UseBlock(location, use)
}

func TestUnsignedBlockCausesNoReplay(t *testing.T) {
	network, readCount := testchain.New(t, 8, 16), 0
	f := &fixture{Network: network, t: t, chain: network.OpenChain(countingStore{new(memstore.Store), &readCount}, chain.Options{})}
	blocks := f.extendChain(f.Genesis, f.newSenders(), 30, false, 1)
	unsigned := f.ExtendChain(blocks[20], 30, types.BlockBody{}).WithSignature(types.BLSSignature{})
	if importErr, confirmErr := f.chain.ImportBlock(unsigned), f.chain.ConfirmBlock(unsigned); types.GetCode(importErr) != types.CodeBadBlockSignature ||
		confirmErr == nil || readCount > 0 {
		t.Fatalf("errors=%v and %v after %d blocks were read, expected two refusals and no replay", importErr, confirmErr, readCount)
	}
}

func TestEndOfAStallCausesNoReplay(t *testing.T) {
	network, readCount := testchain.New(t, 8, 16), 0
	f := &fixture{Network: network, t: t, chain: network.OpenChain(countingStore{new(memstore.Store), &readCount}, chain.Options{})}
	senders := f.newSenders()
	f.extendChain(getLast(f.extendChain(f.Genesis, senders, 41, false, 1)), senders, 4, true, 2)
	for index, checkpoint := range f.chain.Tree.GetServedCheckpoints() {
		if source, err := f.chain.States.OpenSnapshot(checkpoint); source == nil || checkpoint.Header.GetSlot() != uint64(32+8*index) || readCount > 0 {
			t.Fatalf("checkpoint_slot=%d error=%v read_count=%d, expected a snapshot at slot %d and no replay", checkpoint.Header.Position, err, readCount, 32+8*index)
		}
	}
}

func TestFinalityEvictsOlderStates(t *testing.T) {
	network := testchain.New(t, 8, 16)
	f := &fixture{Network: network, t: t, chain: network.OpenChain(new(memstore.Store), chain.Options{})}
	blocks := f.extendChain(f.Genesis, f.newSenders(), 3, false, 1)
	for range 4 {
		// As on a healthy network, each certificate arrives before the block that includes it.
		parent := getLast(blocks)
		child := f.ExtendCertified(parent)
		f.chain.HandleCertificate(&child.Body.Certificates[0], parent.State.Committee)
		f.ImportBlocks(f.chain, child)
		blocks = append(blocks, child)
	}
	const finalizedSlot = 5
	for _, block := range blocks {
		source, err := f.chain.States.OpenState(f.chain.Tree.GetEntry(block.Root))
		if expected := block.Header.GetSlot() >= finalizedSlot; err != nil || (source != nil) != expected {
			t.Errorf("slot=%d finalized_slot=%d: has_state=%t error=%v, expected %t",
				block.Header.Position, f.chain.GetView().Finalized.Header.Position, source != nil, err, expected)
		}
	}
}

func TestSideBranchIsNotReplayedWhileTheHeadAdvances(t *testing.T) {
	network, readCount := testchain.New(t, 8, 16), 0
	f := &fixture{Network: network, t: t, chain: network.OpenChain(countingStore{new(memstore.Store), &readCount}, chain.Options{})}
	senders, head, side := f.newSenders(), f.Genesis, f.Genesis
	for sideCount := range 8 {
		if sideCount != 1 {
			head = getLast(f.extendChain(head, senders, 5, false, 1))
		}
		side = f.ExtendChain(side, side.Header.GetSlot()+2, types.BlockBody{})
		f.ImportBlocks(f.chain, side)
	}
	f.expectHead(head)
	if readCount > 0 {
		t.Fatalf("read_count=%d, expected no replay", readCount)
	}
}

func TestHeldRecordLongerThanTheScanBuffer(t *testing.T) {
	f, expected := newFixture(t, testchain.New(t, 8, 16), chain.Options{}), make([]pool.LogEntry, 2*scanBufferEntries+1)
	for index := range expected {
		expected[index].Signed.Transfer.Nonce = uint64(index)
	}
	f.store.Held.Append(expected)
	var actual []pool.LogEntry
	f.store.Held.Scan(1, func(entry *pool.LogEntry) bool {
		actual = append(actual, *entry)
		return true
	})
	if !slices.Equal(actual, expected) {
		t.Fatalf("entry_count=%d, expected the %d appended entries in order", len(actual), len(expected))
	}
}

func TestReplayReadsEachBlockOnce(t *testing.T) {
	network, readCount := testchain.New(t, 8, 16), 0
	f := &fixture{Network: network, t: t, chain: network.OpenChain(countingStore{new(memstore.Store), &readCount}, chain.Options{})}
	senders, blocks := f.newSenders(), []*testchain.Tip{f.Genesis}
	for index := range uint64(14) {
		blocks = append(blocks, f.extendChain(getLast(blocks), senders, 1, index == 2, index)...)
	}
	f.ImportBlocks(f.chain, f.ExtendChain(blocks[9], 15, types.BlockBody{}))
	if readCount != 9 {
		t.Fatalf("read_count=%d, expected 9", readCount)
	}
}

func TestCheckpointSyncToASideBranchAndBackfill(t *testing.T) {
	network := testchain.New(t, 8, 16)
	server, joiner := newFixture(t, network, chain.Options{}), newFixture(t, network, chain.Options{})
	joiner.extendChain(network.Genesis, joiner.newSenders(), 3, false, 1)
	history := server.extendChain(network.Genesis, server.newSenders(), 1, false, 2)
	anchorBlock := network.ExtendChain(history[0], 80, types.BlockBody{})
	network.ImportBlocks(server.chain, anchorBlock)
	network.ImportBlocks(joiner.chain, history[0])
	var later []*testchain.Tip
	for tip := anchorBlock; len(later) < 4; later = append(later, tip) {
		tip = network.ExtendCertified(tip)
		network.ImportBlocks(server.chain, tip)
	}
	// The previous run stopped before the checkpoint's snapshot was written.
	server.store.DeleteSnapshot(chain.SnapshotID{Height: 2, BlockRoot: anchorBlock.Root})
	server.restartNode()
	anchor, err := server.chain.GetAnchor()
	if err != nil || anchor == nil {
		t.Fatalf("REQ-ANCHOR-1: anchor=%v error=%v", anchor, err)
	}
	mustSucceed(t, joiner.chain.ApplyAnchor(anchor, anchorBlock.Block, anchorBlock.State))
	joiner.restartNode()
	if view := joiner.chain.GetView(); view.Finalized.Root != anchorBlock.Root || view.Waiting == nil || view.Record != nil {
		t.Fatalf("SYNC-JUMP-3: view=%+v, expected the anchor block and a waiting record", view)
	}
	network.ImportBlocks(joiner.chain, later...)
	mustSucceed(t, joiner.chain.VerifyAncestor(history[0].Block))
	mustSucceed(t, joiner.chain.AddAncestors(history[0].Block))
	joiner.restartNode()
	joiner.expectHead(getLast(later))
	joiner.expectTransfers(history)
	if earliest := joiner.chain.GetView().Earliest.Header.Position; earliest.GetSlot() != 0 {
		t.Fatalf("SYNC-BACKFILL-1: earliest_slot=%d, expected 0", earliest)
	}
}

func TestHeldLogTellsTornWritesFromDamage(t *testing.T) {
	for name, test := range map[string]struct {
		damage        func([]byte) []byte
		expectedCount int // -1 for a fatal error.
	}{
		"intact":                 {slices.Clone[[]byte], 3},
		"torn unsynced write":    {func(content []byte) []byte { return content[:len(content)-100] }, 2},
		"truncated synced write": {func(content []byte) []byte { return content[:pagefile.PageBytes] }, -1},
		"damaged synced write":   {flipByte(pagefile.PageBytes + 50), -1},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			held, err := openHeldLog(directory, false, panicWith)
			mustSucceed(t, err)
			for index := range 3 {
				held.Sync()
				held.Append([]pool.LogEntry{{Hash: types.Root{byte(index)}}})
			}
			mustSucceed(t, held.close())
			damageFile(t, filepath.Join(directory, "00000001.log"), test.damage)
			entryCount := 0
			held, err = openHeldLog(directory, true, func(cause error) { err = cause })
			if err == nil {
				defer held.close()
				held.Scan(1, func(*pool.LogEntry) bool {
					entryCount++
					return true
				})
			}
			if errors.Is(err, pagefile.ErrDamaged) {
				entryCount = -1
			}
			if entryCount != test.expectedCount {
				t.Fatalf("entry_count=%d error=%v, expected %d", entryCount, err, test.expectedCount)
			}
		})
	}
}

func TestOpenRefusesLockedDirectory(t *testing.T) {
	f := newFixture(t, testchain.New(t, 1, 1), chain.Options{})
	if _, err := Open(f.directory, panicWith); err == nil || !strings.Contains(err.Error(), "locked") {
		t.Fatalf("NODE-STORE-1: error=%v, expected a locked directory", err)
	}
}

// BenchmarkImport times everything from a block's bytes to its fsynced record, on 100,000 accounts.
// Each iteration has a new chain, so no key or signature is cached. Run it with -cpu 1.
func BenchmarkImport(b *testing.B) {
	for _, transferCount := range []uint64{2000, 20_000, 100_000} {
		b.Run(fmt.Sprint("transfers=", transferCount), func(b *testing.B) {
			const accountCount = 100_000
			network, random := testchain.New(b, accountCount, transferCount), rand.New(rand.NewPCG(1, 2))
			ranks, accounts, senders := rand.NewZipf(random, 1.1, 1, accountCount-1), random.Perm(accountCount), map[uint64]*testchain.Sender{}
			transfers := make([]types.SignedTransfer, transferCount)
			for index := range transfers {
				sender := uint64(accounts[ranks.Uint64()])
				if senders[sender] == nil {
					senders[sender] = network.NewSender(sender)
				}
				transfers[index] = senders[sender].SignTransfer(random.Uint64N(accountCount), 1+random.Uint64N(10))
			}
			first := network.ExtendCertified(network.Genesis)
			measured := network.ExtendCertified(first, transfers...)
			var elapsed time.Duration
			for b.Loop() {
				f := newFixture(b, network, chain.Options{})
				f.ImportBlocks(f.chain, first)
				start := time.Now()
				block, err := types.DecodeBlock(measured.Encode())
				mustSucceed(b, errors.Join(err, f.chain.ImportBlock(block)))
				f.chain.SyncBlocks()
				elapsed += time.Since(start)
				f.expectHead(measured)
				if len(block.Body.Transfers) != len(transfers) {
					b.Fatalf("transfer_count=%d, expected %d", len(block.Body.Transfers), len(transfers))
				}
				f.closeStore()
				f.chain = nil
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(elapsed.Microseconds())/float64(uint64(b.N)*transferCount), "us/transfer")
		})
	}
}

// BenchmarkFindTransfers looks up the transfers of 40 blocks of 500, most of which the index has written to disk.
func BenchmarkFindTransfers(b *testing.B) {
	f := newFixture(b, testchain.New(b, 500, 500), chain.Options{})
	senders, tip := make([]*testchain.Sender, 500), f.Genesis
	for range 40 {
		transfers := make([]types.SignedTransfer, len(senders))
		for index := range senders {
			if senders[index] == nil {
				senders[index] = f.NewSender(uint64(index))
			}
			transfers[index] = senders[index].SignTransfer(0, 1)
		}
		tip = f.ExtendCertified(tip, transfers...)
		f.ImportBlocks(f.chain, tip)
	}
	ids := make([]types.TransferID, 40*500)
	for index := range ids {
		ids[index] = types.TransferID{Sender: uint64(index % 500), Nonce: uint64(index / 500)}
	}
	for _, batchLength := range []int{1, 2000} {
		b.Run(fmt.Sprint("ids=", batchLength), func(b *testing.B) {
			for start := 0; b.Loop(); start = (start + batchLength) % len(ids) {
				if found, err := f.chain.Tree.FindTransfers(ids[start:][:batchLength]); err != nil || found[batchLength-1].Block == nil {
					b.Fatalf("the batch at start=%d found nothing: %v", start, err)
				}
			}
		})
	}
}

func countAllocatedBytes(t *testing.T, pattern string) (byteCount int64) {
	paths, err := filepath.Glob(pattern)
	mustSucceed(t, err)
	for _, path := range paths {
		var status syscall.Stat_t
		mustSucceed(t, syscall.Stat(path, &status))
		byteCount += 512 * status.Blocks
	}
	return byteCount
}

func TestOrphanedBlocksAreFreedInASharedVolume(t *testing.T) {
	const transferCount = 2000
	f := newFixture(t, testchain.New(t, 8, transferCount), chain.Options{})
	senders, orphanedSender := f.newSenders(), f.NewSender(3)
	canonical := f.extendChain(f.Genesis, senders, 2, false, 1)
	var transfers []types.SignedTransfer
	for range transferCount {
		transfers = append(transfers, orphanedSender.SignTransfer(0, 1))
	}
	f.ImportBlocks(f.chain, f.ExtendChain(getLast(canonical), 3, types.BlockBody{Transfers: transfers}))
	canonical = append(canonical, f.extendChain(getLast(canonical), senders, 6, true, 2)...)
	f.closeStore()
	allocatedBytes := countAllocatedBytes(t, filepath.Join(f.directory, "chain", "blocks", "*"))
	if runtime.GOOS == "linux" && allocatedBytes > transferCount*types.SignedTransferBytes/4 {
		t.Errorf("NODE-STORE-4: allocated_bytes=%d, expected less than a quarter of the orphaned block", allocatedBytes)
	}
	// Rebuilding the index reads across the freed range.
	mustSucceed(t, os.RemoveAll(filepath.Join(f.directory, "chain", "index")))
	f.openStore()
	f.expectHead(getLast(canonical))
	f.expectTransfers(canonical)
}

// BenchmarkAcknowledge100 includes the signature checks and the fsync.
func BenchmarkAcknowledge100(b *testing.B) {
	const senderCount = 100
	f := newFixture(b, testchain.New(b, senderCount, 50_000), chain.Options{})
	transfers := pool.New(f.chain, f.Clock, f.store.Held, 0)
	var senders []*testchain.Sender
	for index := range uint64(senderCount) {
		senders = append(senders, f.NewSender(index))
	}
	batch := make([]types.SignedTransfer, senderCount)
	for b.Loop() {
		b.StopTimer()
		for index, sender := range senders {
			batch[index] = sender.SignTransfer(0, 1)
		}
		b.StartTimer()
		answers, err := transfers.SubmitTransfers(batch)
		if err != nil || answers[0].Status != pool.StatusPending {
			b.Fatalf("answers=%+v error=%v, expected pending", answers, err)
		}
	}
}
