package pool_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

type fixture struct {
	*testchain.Network
	t     *testing.T
	chain *chain.Chain
	log   *memstore.HeldLog
	pool  *pool.Pool
	limit int
}

func newFixture(t *testing.T, limit int) *fixture {
	f := &fixture{Network: testchain.New(t, 8, 8), t: t, log: new(memstore.HeldLog), limit: limit}
	f.chain = f.OpenChain(new(memstore.Store), chain.Options{})
	f.restartNode()
	return f
}

// restartNode loses what was not synced.
func (f *fixture) restartNode() {
	f.log = f.log.CopyDurable()
	f.pool = pool.New(f.chain, f.Clock, f.log, f.limit)
	f.chain.Processor.DropVerified = f.pool.DropVerified
}

func (f *fixture) importBlock(parent *testchain.Tip, slot uint64, transfers ...types.SignedTransfer) *testchain.Tip {
	f.t.Helper()
	block := f.ExtendChain(parent, slot, types.BlockBody{Transfers: transfers})
	f.ImportBlocks(f.chain, block)
	f.pool.DropObsolete()
	return block
}

// finalizeBlock imports two certified blocks, after which tip is finalized.
func (f *fixture) finalizeBlock(tip *testchain.Tip) {
	next := f.ExtendCertified(tip)
	f.ImportBlocks(f.chain, next, f.ExtendCertified(next))
	f.pool.CompactLog()
}

func (f *fixture) expectAnswers(answers []pool.Answer, err error, expected string) {
	f.t.Helper()
	var words []string
	for _, answer := range answers {
		words = append(words, strings.Join(strings.Fields(fmt.Sprintln(answer.Status, answer.Reason, answer.Error)), "/"))
	}
	if actual := strings.Join(words, " "); err != nil || actual != expected {
		f.t.Fatalf("answers=%q error=%v, expected %q", actual, err, expected)
	}
}

func (f *fixture) expectSubmission(expected string, transfers ...types.SignedTransfer) {
	f.t.Helper()
	answers, err := f.pool.SubmitTransfers(transfers)
	f.expectAnswers(answers, err, expected)
}

func (f *fixture) expectStatuses(expected string, transfers ...types.SignedTransfer) {
	f.t.Helper()
	var ids []types.TransferID
	for _, signed := range transfers {
		ids = append(ids, testchain.GetID(signed))
	}
	answers, err := f.pool.GetStatuses(ids, "")
	f.expectAnswers(answers, err, expected)
}

func (f *fixture) expectSelection(expected ...types.SignedTransfer) {
	f.t.Helper()
	f.pool.VerifyCandidates()
	if actual := f.pool.SelectForBlock(new(pool.Selection), f.chain.GetView().HeadState, 0,
		f.chain.GetBlockLimit(), nil).Transfers; !slices.Equal(actual, expected) {
		f.t.Fatalf("FORWARD-5: selected %d transfers %v, expected %d", len(actual), actual, len(expected))
	}
}

func signMany(sender *testchain.Sender, count int) (transfers []types.SignedTransfer) {
	for range count {
		transfers = append(transfers, sender.SignTransfer(1, 1))
	}
	return transfers
}

func TestSubmissionCodes(t *testing.T) {
	f := newFixture(t, 6)
	own := signMany(f.NewSender(0), 4)
	conflictingSender := f.NewSender(0)
	conflicting, unlinked := conflictingSender.SignTransfer(1, 2), conflictingSender.SignTransfer(1, 2)
	forged := own[0]
	forged.Signature[5] ^= 1
	f.expectSubmission("unknown_sender bad_signature unknown_recipient nonce_gap pending pending nonce_conflict wrong_previous_hash pending pending pool_full",
		f.NewSender(8).SignTransfer(1, 1), forged, f.NewSender(1).SignTransfer(8, 1), own[1], own[0], own[0], conflicting, unlinked, own[1], own[2], own[3])
	f.restartNode() // What was acknowledged is durable (HOLD-1).
	f.expectStatuses("pending pending transfer_not_found", own[0], own[2], own[3])
	tip := f.importBlock(f.Genesis, 1, own[0])
	f.expectSubmission("included nonce_conflict pending", own[0], conflicting, own[3])
	f.finalizeBlock(tip)
	f.expectSubmission("settled settled nonce_reused", own[0], forged, conflicting)
}

func TestReorgReturnsTransfersFromDisk(t *testing.T) {
	f := newFixture(t, 4)
	sender := f.NewSender(0)
	own := signMany(sender, 6)
	tip := f.Genesis
	for pair := range slices.Chunk(own, 2) {
		f.expectSubmission("pending pending", pair...)
		tip = f.importBlock(tip, tip.Header.GetSlot()+1, pair...)
		f.pool.CompactLog()
	}
	f.expectSelection()
	tip = f.Genesis
	for slot := range uint64(4) {
		tip = f.importBlock(tip, 4+slot)
	}
	// HOLD-2: memory has the first four, and the rest follow as the queue drains.
	f.expectStatuses("pending pending", own[0], own[5])
	f.expectSelection(own[:4]...)
	f.expectSubmission("pending pool_full", own[5], sender.SignTransfer(1, 1))
	f.importBlock(tip, 8, own[:4]...)
	f.expectSelection(own[4:]...)
}

func TestBacklogDrainsFromDiskWithoutStoppingOtherSenders(t *testing.T) {
	f := newFixture(t, 1000)
	bulk, other := signMany(f.NewSender(0), 50), f.NewSender(4).SignTransfer(1, 1)
	f.expectSubmission(strings.TrimSpace(strings.Repeat("pending ", 52)), append(slices.Clone(bulk), bulk[49], other)...)
	if usage := f.pool.GetUsage()[0]; usage.Bytes*1000/usage.LimitBytes != 9 || f.pool.CountQueued() != 51 {
		t.Fatalf("usage=%+v queued_count=%d, expected 9 of 51 in memory", usage, f.pool.CountQueued())
	}
	// A duplicate on disk makes the log branch.
	f.importBlock(f.Genesis, 1, bulk[0])
	f.expectSubmission("included", bulk[0])
	tip := f.importBlock(f.Genesis, 2)
	for slot := uint64(3); slot < 10; slot++ {
		tip = f.importBlock(tip, slot, f.pool.SelectForBlock(new(pool.Selection), tip.State, slot, f.chain.GetBlockLimit(), nil).Transfers...)
		f.expectStatuses("included", other)
	}
	if nonce := tip.State.Accounts.Get(0).Nonce; nonce != 50 || f.pool.CountQueued() != 0 {
		t.Fatalf("nonce=%d queued_count=%d, expected 50 and 0", nonce, f.pool.CountQueued())
	}
}

func TestMembersShareTheQueuesInMemory(t *testing.T) {
	f := newFixture(t, 1000)
	var expected [8]types.SignedTransfer
	for member := range testchain.MemberCount {
		transfers := signMany(f.NewSender(uint64(member)), 50)
		f.expectSubmission(strings.TrimSpace(strings.Repeat("pending ", 50)), transfers...)
		expected[2*member], expected[2*member+1] = transfers[0], transfers[1]
	}
	f.restartNode()
	if usage := f.pool.GetUsage()[0]; usage.Bytes*1000/usage.LimitBytes > 3*len(expected) || f.pool.CountQueued() != 200 {
		t.Fatalf("usage=%+v queued_count=%d, expected at most 24 of 200 in memory", usage, f.pool.CountQueued())
	}
	f.expectSelection(expected[:]...)
}

func TestLargeBatchKeepsItsOrderAcrossParts(t *testing.T) {
	const transferCount = 2500
	f := newFixture(t, 4*transferCount)
	own := signMany(f.NewSender(0), transferCount)
	f.importBlock(f.Genesis, 1, own[0])
	batch, expected := slices.Concat(own[1:], own[2000:2001], own[:1]), strings.Repeat("pending ", transferCount)+"included"
	f.expectSubmission(expected, batch...)
	f.restartNode()
	f.expectStatuses(expected, batch...)
	f.expectStatuses(strings.Repeat("included ", transferCount)+"pending", append(slices.Repeat(own[:1], transferCount), own[1])...)
}

func TestDuplicateRunsNeedNoSearchForTheLongestChain(t *testing.T) {
	f := newFixture(t, 100)
	own := signMany(f.NewSender(0), 6)
	f.expectSubmission("pending pending pending pending pending pending", own...)
	f.importBlock(f.Genesis, 1, own...)
	f.expectSubmission("included included included included", own[0], own[2], own[3], own[5])
	f.importBlock(f.Genesis, 2)
	scanCount := 0
	log := &hookedLog{f.log, func() { scanCount++ }}
	f.pool = pool.New(f.chain, f.Clock, log, f.limit)
	if scanCount != 2 {
		t.Fatalf("scan_count=%d, expected 2", scanCount)
	}
	f.expectSelection(own...)
}

// hookedLog calls beforeScan, if it is set, at each scan.
type hookedLog struct {
	pool.Log
	beforeScan func()
}

func (l *hookedLog) Scan(volume uint32, visit func(*pool.LogEntry) bool) bool {
	if l.beforeScan != nil {
		l.beforeScan()
	}
	return l.Log.Scan(volume, visit)
}

func TestImportDoesNotWaitForAReload(t *testing.T) {
	f := newFixture(t, 100)
	log := &hookedLog{Log: f.log}
	f.pool = pool.New(f.chain, f.Clock, log, f.limit)
	f.chain.Processor.DropVerified = f.pool.DropVerified
	own := signMany(f.NewSender(0), 2)
	f.expectSubmission("pending pending", own...)
	f.importBlock(f.Genesis, 1, own...)
	sideBlock := f.ExtendChain(f.Genesis, 2, types.BlockBody{})
	f.ImportBlocks(f.chain, sideBlock)
	// This deadlocks if the import takes the pool's lock.
	log.beforeScan = func() {
		log.beforeScan = nil
		f.ImportBlocks(f.chain, f.ExtendChain(sideBlock, 3, types.BlockBody{Transfers: slices.Clone(own[:1])}))
	}
	f.pool.DropObsolete()
	f.expectStatuses("included pending", own...)
	f.expectSelection(own[1])
}

func TestSupersededChain(t *testing.T) {
	f := newFixture(t, 100)
	own, conflictingSender := signMany(f.NewSender(0), 3), f.NewSender(0)
	f.expectSubmission("pending pending pending", own...)
	tip := f.importBlock(f.Genesis, 1, conflictingSender.SignTransfer(2, 5))
	f.expectStatuses("pending pending pending", own...)
	f.expectSelection()
	f.finalizeBlock(tip)
	f.restartNode()
	f.expectStatuses("rejected/superseded rejected/superseded rejected/superseded", own...)
	next := conflictingSender.SignTransfer(2, 5)
	f.expectSubmission("pending", next)
	f.expectSelection(next)
}

func TestRetryOfAnIncludedTransferIsWrittenOnce(t *testing.T) {
	f := newFixture(t, 100)
	signed := f.NewSender(0).SignTransfer(1, 1)
	f.importBlock(f.Genesis, 1, signed)
	f.expectSubmission("included included", signed, signed)
	f.expectSubmission("included", signed)
	entryCount := 0
	f.log.Scan(0, func(*pool.LogEntry) bool {
		entryCount++
		return true
	})
	if entryCount != 1 {
		t.Fatalf("SUBMIT-5: entry_count=%d, expected 1", entryCount)
	}
}

func TestCandidatesMergeInAnyOrder(t *testing.T) {
	f := newFixture(t, 100)
	own := signMany(f.NewSender(0), 6)
	f.pool.AddCandidates(1, &types.TransferBatch{Slot: 1, Transfers: []types.SignedTransfer{own[5], own[2], own[0], own[2]}})
	f.expectSelection(own[0])
	f.pool.AddCandidates(2, &types.TransferBatch{Slot: 1, Transfers: []types.SignedTransfer{own[4], own[3], own[1], own[5]}})
	f.expectSelection(own...)
}

func TestQueueIsTheLongestChain(t *testing.T) {
	f := newFixture(t, 100)
	short, long := f.NewSender(0).SignTransfer(2, 9), signMany(f.NewSender(0), 2)
	f.expectSubmission("pending", short)
	f.importBlock(f.Genesis, 1, long[0])
	// A log from before HOLD-5 can have a transfer without its predecessor.
	f.log.Append([]pool.LogEntry{{Signed: long[1], Hash: testchain.GetID(long[1]).Hash, Key: testchain.GetPublicKey(0)}})
	f.importBlock(f.Genesis, 2)
	f.expectSelection(short)
	f.importBlock(f.Genesis, 3, long[0])
	f.expectSubmission("included", long[0])
	f.importBlock(f.Genesis, 4)
	f.expectSelection(long...)
}

func TestKeyRotationMakesTransfersStale(t *testing.T) {
	f := newFixture(t, 100)
	own, rotated := signMany(f.NewSender(0), 2), f.NewSender(0)
	f.expectSubmission("pending pending", own...)
	tip := f.ExtendChain(f.Genesis, 1, types.BlockBody{Operations: []types.SignedOperation{f.SignKeyRotation(0, 99)}})
	f.ImportBlocks(f.chain, tip)
	// HOLD-4: the cache of verified signatures includes the key, even before the pool has seen the new head.
	if err := f.chain.ImportBlock(f.ExtendChain(tip, 2, types.BlockBody{Transfers: own[:1]}).Block); types.GetCode(err) != types.CodeBadTransferSignature {
		t.Fatalf("error=%v, expected bad_transfer_signature", err)
	}
	f.expectStatuses("pending/stale_key pending/stale_key", own...)
	f.expectSelection()
	rotated.Key = testchain.GetKey(99)
	resigned := rotated.SignTransfer(1, 1)
	f.expectSubmission("bad_signature pending", own[0], resigned)
	f.restartNode()
	f.expectStatuses("pending pending/stale_key", own...)
	f.expectSelection(resigned)
	f.importBlock(f.Genesis, 3)
	f.expectSelection(own...)
}

func TestVerifiedCacheIncludesTheSignature(t *testing.T) {
	f := newFixture(t, 100)
	signed := f.NewSender(0).SignTransfer(1, 1)
	f.expectSubmission("pending", signed)
	signed.Signature[40] ^= 1
	if err := f.chain.ImportBlock(f.ExtendChain(f.Genesis, 1,
		types.BlockBody{Transfers: []types.SignedTransfer{signed}}).Block); types.GetCode(err) != types.CodeBadTransferSignature {
		t.Fatalf("error=%v, expected bad_transfer_signature", err)
	}
}

func TestCandidatesAreSharedFairlyAndExpire(t *testing.T) {
	f := newFixture(t, 100)
	bulk, other := signMany(f.NewSender(0), 16), signMany(f.NewSender(1), 3)
	other[2].Signature[0] ^= 1
	f.pool.AddCandidates(1, &types.TransferBatch{Slot: 1, Transfers: bulk})
	f.expectSelection(bulk[:8]...)
	f.pool.AddCandidates(2, &types.TransferBatch{Slot: 3, Transfers: other})
	f.pool.AddCandidates(1, &types.TransferBatch{Slot: 1, Transfers: other})
	f.expectSelection(bulk[:8]...) // FORWARD-4: too far ahead, and past the sender's limit.
	f.pool.AddCandidates(2, &types.TransferBatch{Slot: 2, Transfers: other})
	f.expectSelection(slices.Concat(bulk[:6], other[:2])...)
	f.Clock.Set(f.GetSlotStart(3))
	f.pool.DropObsolete()
	f.expectSelection(other[:2]...)
}

func TestTakeUnsent(t *testing.T) {
	f := newFixture(t, 100)
	own := signMany(f.NewSender(0), 3)
	expectTaken := func(window pool.ForwardingWindow, expected ...types.SignedTransfer) {
		t.Helper()
		if actual := f.takeUnsent(window); !slices.Equal(actual, expected) {
			t.Fatalf("FORWARD-3: window=%+v took %d transfers, expected %d", window, len(actual), len(expected))
		}
	}
	f.expectSubmission("pending pending", own[:2]...)
	expectTaken(pool.ForwardingWindow{Slot: 1}, own[:2]...)
	expectTaken(pool.ForwardingWindow{Slot: 1, IsResendDue: true})
	f.expectSubmission("pending", own[2])
	expectTaken(pool.ForwardingWindow{Slot: 2}, own[2])
	expectTaken(pool.ForwardingWindow{Slot: 2, IsResendDue: true}, own[:2]...)
	expectTaken(pool.ForwardingWindow{Slot: 3, IsHalted: true}, own...)
	expectTaken(pool.ForwardingWindow{Slot: 3, IsHalted: true})
}

func TestEarlyForwardingLeavesRoomForTheResend(t *testing.T) {
	f := newFixture(t, 1000)
	own := signMany(f.NewSender(0), 16)
	f.expectSubmission(strings.TrimSpace(strings.Repeat("pending ", len(own))), own...)
	first := f.takeUnsent(pool.ForwardingWindow{Slot: 1, IsResendDue: true, IsLate: true})
	early := f.takeUnsent(pool.ForwardingWindow{Slot: 2})
	resent := f.takeUnsent(pool.ForwardingWindow{Slot: 2, IsResendDue: true, IsLate: true})
	if !slices.Equal(first, own[:8]) || len(early) != 0 || !slices.Equal(resent, first) {
		t.Fatalf("FORWARD-3: first_count=%d early_count=%d resent_count=%d, expected 8, 0 and the first 8", len(first), len(early), len(resent))
	}
}

func TestForwardingFollowsInclusionInABacklog(t *testing.T) {
	const blockLimit, queuedCount = 1000, 4000
	f := &fixture{Network: testchain.New(t, 8, blockLimit), t: t, log: new(memstore.HeldLog)}
	f.chain = f.OpenChain(new(memstore.Store), chain.Options{})
	f.restartNode()
	f.pool.HasBuildLimit = func() bool { return true } // Every slot counts.
	own := signMany(f.NewSender(0), queuedCount)
	f.expectSubmission(strings.TrimSpace(strings.Repeat("pending ", len(own))), own...)
	expectSent := func(name string, clockSlot int64, expected int) {
		t.Helper()
		f.Clock.Set(f.GetSlotStart(clockSlot))
		if sent := f.takeUnsent(pool.ForwardingWindow{Slot: uint64(clockSlot + 1), IsResendDue: true, IsLate: true}); len(sent) != expected {
			t.Errorf("FORWARD-3: %s: clock_slot=%d sent_count=%d, expected %d", name, clockSlot, len(sent), expected)
		}
	}
	for clockSlot := range int64(4) {
		expectSent("no backlog yet", clockSlot, blockLimit)
	}
	expectSent("no inclusion", 4, 256)
	if built := f.pool.SelectForBlock(new(pool.Selection), f.Genesis.State, 4, blockLimit, nil).Transfers; len(built) != blockLimit {
		t.Errorf("FORWARD-5: built_count=%d in a backlog, expected %d", len(built), blockLimit)
	}
	first := f.importBlock(f.Genesis, 1, own[:200]...)
	expectSent("a late block counts for the clock slot", 4, 2*200-256)
	second := f.importBlock(first, 2, own[200:300]...)
	expectSent("the limit rises with each head", 4, 2*100)
	expectSent("the previous slot's inclusions", 5, 300)
	expectSent("the slot after", 6, 256)
	f.importBlock(second, 3, own[300:1000]...)
	expectSent("the block limit", 6, blockLimit-256)
	f.importBlock(second, 4, own[300:650]...)
	expectSent("a reorg has returned half", 7, 350)
}

func (f *fixture) takeUnsent(window pool.ForwardingWindow) []types.SignedTransfer {
	return f.pool.TakeUnsent(window, 0).Transfers
}

func TestHaltedNodeForwardsTheQueuesOnDisk(t *testing.T) {
	f := newFixture(t, 1000)
	own := signMany(f.NewSender(0), 20)
	f.expectSubmission(strings.TrimSpace(strings.Repeat("pending ", len(own))), own...)
	for index, expected := range [][]types.SignedTransfer{own[:8], own[8:16], own[16:], own[:8]} {
		window := pool.ForwardingWindow{Slot: uint64(index + 1), IsHalted: true, IsLate: true}
		if actual := append(f.takeUnsent(window), f.takeUnsent(window)...); !slices.Equal(actual, expected) {
			t.Fatalf("FORWARD-3: slot=%d has %d transfers, expected %d from nonce=%d", window.Slot, len(actual), len(expected), expected[0].Transfer.Nonce)
		}
	}
}

// unsyncedLog skips the next Sync, as if that fsync were still running.
type unsyncedLog struct {
	pool.Log
	hasSkipped bool
}

func (l *unsyncedLog) Sync() {
	if l.hasSkipped {
		l.Log.Sync()
	}
	l.hasSkipped = true
}

func TestQueriesReportOnlyDurableTransfers(t *testing.T) {
	for name, runQuery := range map[string]func(*fixture, types.SignedTransfer){
		"status": func(f *fixture, signed types.SignedTransfer) { f.expectStatuses("pending", signed) },
		"queue":  func(f *fixture, _ types.SignedTransfer) { f.pool.ListQueue(0, 0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 100)
			f.pool = pool.New(f.chain, f.Clock, &unsyncedLog{Log: f.log}, f.limit)
			signed := f.NewSender(0).SignTransfer(1, 1)
			f.expectSubmission("pending", signed)
			runQuery(f, signed)
			f.restartNode()
			f.expectStatuses("pending", signed)
		})
	}
}
