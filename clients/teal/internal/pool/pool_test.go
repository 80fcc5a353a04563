package pool

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

type fixture struct {
	*Pool
	t           *testing.T
	random      *rand.Rand
	genesis     *testchain.Builder
	current     Chain
	lookupCount int
	// reorgCount stands for the roots of the head's chain.
	reorgCount byte
}

func (f *fixture) FindTransfers(senderNonces []types.SenderNonce) (map[types.SenderNonce]*history.Inclusion, error) {
	f.lookupCount += len(senderNonces)
	return f.current.Inclusions, nil
}

func (f *fixture) GetRootAt(types.Position) (types.Root, error) { return types.Root{f.reorgCount}, nil }

func newFixture(t *testing.T, limit int) *fixture {
	builder := testchain.New(t, 12, 1, 8)
	log, err := heldlog.Open(t.TempDir())
	testchain.Check(t, err)
	t.Cleanup(func() { _ = log.Close() })
	f := &fixture{New(builder.Verifier.Network, log, limit), t, rand.New(rand.NewPCG(1, 2)), builder, Chain{Head: builder.State, Finalized: builder.State}, 0, 0}
	testchain.Check(t, f.Reload(builder.State))
	return f
}

// setHead makes the branch of builder, whose transfers are included, the head's chain.
func (f *fixture) setHead(builder *testchain.Builder, isDescendant bool, included types.Transfers) {
	if !isDescendant {
		f.reorgCount++
	}
	f.current.Head, f.current.Inclusions = builder.State.Clone(), map[types.SenderNonce]*history.Inclusion{}
	for index, hash := range included.ComputeHashes() {
		f.current.Inclusions[included.Get(index).GetSenderNonce()] = &history.Inclusion{Transfer: *included.Get(index), Hash: hash,
			BlockRoot: types.Root{f.reorgCount}}
	}
	var ancestorHeight uint64
	if isDescendant {
		ancestorHeight = f.headHeight
	}
	testchain.Check(f.t, f.UpdateHead(f.current.Head, ancestorHeight))
}

// includeTransfers returns a branch from genesis whose one block has transfers, and makes it the head.
func (f *fixture) includeTransfers(transfers types.Transfers, isDescendant bool) *testchain.Builder {
	branch := f.genesis.Fork()
	branch.Extend(1, state.Candidates{}, transfers)
	f.setHead(branch, isDescendant, transfers)
	return branch
}

func (f *fixture) checkAnswers(answers []Answer, err error, expected string) {
	f.t.Helper()
	testchain.Check(f.t, err)
	names := make([]string, len(answers))
	for index, answer := range answers {
		names[index] = string(types.GetCode(answer.Err))
		if answer.Err == nil {
			names[index] = [...]string{"pending", "stale", "included", "final", "superseded"}[answer.Status]
		}
	}
	if actual := strings.Join(names, " "); actual != expected {
		f.t.Fatalf("answers=%q, expected %q", actual, expected)
	}
}

func (f *fixture) checkSubmit(transfers types.Transfers, expected string) {
	f.t.Helper()
	batch := NewBatch(f.network, transfers)
	answers, err := f.Submit(&f.current, batch)
	f.checkAnswers(answers, errors.Join(err, f.HoldPredecessors(batch, f), f.FinishPredecessors(f.current.Head, batch)), expected)
}

func (f *fixture) checkStatuses(transfers types.Transfers, expected string) {
	f.t.Helper()
	answers, err := f.StartStatusQuery(&f.current, NewBatch(f.network, transfers).GetIDs(), nil).Finish()
	f.checkAnswers(answers, err, expected)
}

func (f *fixture) checkQueued(expected int) {
	f.t.Helper()
	if f.CountQueued() != expected {
		f.t.Fatalf("queued=%d, expected %d", f.CountQueued(), expected)
	}
}

func (f *fixture) addCandidates(transfers types.Transfers) {
	batch := NewBatch(f.network, transfers)
	f.ScheduleChecks(batch, f.current.Head, f.current.Head)
	batch.Verify()
	f.AddCandidates(f.current.Head, batch, 1)
}

func pickTransfers(transfers types.Transfers, indices ...int) (picked types.Transfers) {
	for _, index := range indices {
		picked = append(picked, transfers.Get(index)[:]...)
	}
	return picked
}

func TestSubmissionCodes(t *testing.T) {
	f := newFixture(t, 6)
	first, second := f.genesis.SignSequence(f.random, 0, 0, 0, 0), f.genesis.SignSequence(f.random, 0, 0)
	wrong := pickTransfers(first, 0, 0)
	wrong.Get(0)[0], wrong.Get(1).GetSignature()[0] = 99, wrong.Get(1).GetSignature()[0]+1
	f.checkSubmit(wrong, "unknown_sender bad_signature")
	f.checkSubmit(f.genesis.SignTransfer(types.Transfer{Recipient: 99})[:], "unknown_recipient")
	f.checkSubmit(pickTransfers(first, 1, 0, 0), "nonce_gap pending pending")
	f.checkSubmit(second, "nonce_conflict wrong_previous_hash")
	f.checkSubmit(first, "pending pending pending pool_full")
	f.current.Finalized = f.includeTransfers(pickTransfers(first, 0), true).State
	f.checkSubmit(slices.Concat(first, pickTransfers(second, 0)), "final pending pending pending nonce_reused")
	f.current.Inclusions = nil
	f.checkSubmit(pickTransfers(first, 0), "history_unavailable")
}

func TestReorgReturnsIncludedTransfersAndFinalitySupersedes(t *testing.T) {
	f := newFixture(t, 100)
	held, competing := f.genesis.SignSequence(f.random, 1, 1, 1), f.genesis.SignSequence(f.random, 1)
	f.checkSubmit(held, "pending pending pending")
	f.includeTransfers(pickTransfers(held, 0, 1), true)
	f.checkStatuses(slices.Concat(held, competing), "included included pending transfer_not_found")
	f.checkQueued(1)
	f.setHead(f.genesis, false, nil)
	f.checkQueued(3)
	branch := f.includeTransfers(competing, true)
	f.checkQueued(0)
	f.checkStatuses(held, "pending pending pending")
	f.current.Finalized = branch.State
	f.checkStatuses(slices.Concat(held, competing), "superseded superseded superseded final")
}

func TestIncludedPredecessorsAreHeldWithATransfer(t *testing.T) {
	f := newFixture(t, 100)
	transfers, competing := f.genesis.SignSequence(f.random, 2, 2, 2, 2), f.genesis.SignSequence(f.random, 2)
	f.checkSubmit(pickTransfers(transfers, 0), "pending")
	f.includeTransfers(pickTransfers(transfers, 0, 1, 2), true)
	f.checkSubmit(pickTransfers(transfers, 3), "pending")
	f.setHead(f.genesis, false, nil)
	f.checkQueued(4)
	f.current.Finalized = f.includeTransfers(competing, true).State
	f.checkStatuses(pickTransfers(transfers, 3), "superseded")
}

func TestKeyRotationMakesTransfersStaleUntilSignedAgain(t *testing.T) {
	f := newFixture(t, 100)
	transfer := types.Transfer{Sender: 1, Amount: 5}
	f.checkSubmit(f.genesis.SignTransfer(transfer)[:], "pending")
	rotated := f.genesis.Fork()
	rotation := rotated.SignOperation(types.KindRotateAccountKey, 1, &types.RotateAccountKey{Account: 1, PublicKey: rotated.NewKey("next")})
	rotated.Extend(1, state.Candidates{Operations: []types.SignedOperation{rotation}}, nil)
	f.setHead(rotated, true, nil)
	f.checkQueued(0)
	f.checkStatuses(rotated.SignTransfer(transfer)[:], "stale")
	f.checkSubmit(rotated.SignTransfer(transfer)[:], "pending")
	f.setHead(f.genesis, false, nil)
	if selected := f.selectBlock(); !slices.Equal(selected, f.genesis.SignTransfer(transfer)[:]) {
		t.Fatalf("selected=%x, expected the transfer under the restored key", selected)
	}
}

func TestOverflowAfterAReorgDrainsFromDisk(t *testing.T) {
	f := newFixture(t, 4)
	transfers := f.genesis.SignSequence(f.random, slices.Repeat([]uint64{3}, 7)...)
	f.includeTransfers(pickTransfers(transfers, 0, 1, 2, 3, 4, 5), true)
	f.checkSubmit(transfers, "included included included included included included pending")
	f.setHead(f.genesis, false, nil)
	f.checkQueued(4)
	f.checkSubmit(pickTransfers(transfers, 6), "pending")
	f.includeTransfers(pickTransfers(transfers, 0, 1, 2, 3), true)
	f.checkQueued(3)
}

func TestBacklogBeyondTheWindowDrainsInOrderWithoutDelayingOthers(t *testing.T) {
	const count = minWindowTransfers + 9000
	f := newFixture(t, 4*count)
	f.network.MaxTransfersPerBlock = minWindowTransfers / 2
	backlog, other := f.genesis.SignSequence(f.random, slices.Repeat([]uint64{0}, count)...), f.genesis.SignSequence(f.random, 4)
	f.checkSubmit(slices.Concat(backlog, other), strings.TrimSpace(strings.Repeat("pending ", count+1)))
	f.checkStatuses(pickTransfers(backlog, count-1), "pending")
	testchain.Check(t, f.LoadQueues(f.current.Head))
	if f.loadedCount != count+1 {
		t.Fatalf("loaded=%d for a diverged node, expected %d", f.loadedCount, count+1)
	}
	testchain.Check(t, f.Reload(f.current.Head))
	branch := f.genesis.Fork()
	for round := 0; f.CountQueued() > 0; round++ {
		if round == 2 {
			testchain.Check(t, f.Reload(f.current.Head))
		}
		selected := f.selectBlock()
		if expected := min(f.CountQueued(), minWindowTransfers/2); selected.Len() != expected || f.loadedCount > minWindowTransfers+1 {
			t.Fatalf("round=%d: selected=%d with %d loaded, expected %d within the window", round, selected.Len(), f.loadedCount, expected)
		}
		branch.Extend(1, state.Candidates{}, selected)
		f.setHead(branch, true, nil)
		if branch.State.GetAccount(4).GetNonce() != 1 {
			t.Fatal("the first block lacks the transfer of sender=4")
		}
	}
	if nonce := branch.State.GetAccount(0).GetNonce(); nonce != count {
		t.Errorf("nonce=%d, expected %d", nonce, count)
	}
}

func TestCandidatesKeepFewCompetitorsAndAnyArrivalOrder(t *testing.T) {
	f := newFixture(t, 100)
	var transfers types.Transfers
	for amount := range uint64(3 * maxCompetitors) {
		transfers = append(transfers, f.genesis.SignTransfer(types.Transfer{Nonce: 2 - amount%3, Amount: amount / 3 * 2})[:]...)
		transfers = append(transfers, f.genesis.SignTransfer(types.Transfer{Nonce: 2 - amount%3, Amount: 1000 + amount})[:]...)
	}
	for _, part := range []types.Transfers{pickTransfers(transfers, 0, 0, 4), transfers} {
		f.addCandidates(part)
	}
	for nonce := range uint64(3) {
		if kept := f.candidates[0].findNonce(nonce); len(kept) != maxCompetitors || kept[0].transfer == kept[1].transfer {
			t.Errorf("nonce=%d has %d candidates, expected %d distinct ones", nonce, len(kept), maxCompetitors)
		}
	}
}

func TestCandidatesOfAnOrphanedBlockAreAcceptedAgainWithoutTheirDuplicates(t *testing.T) {
	f := newFixture(t, 100)
	transfers := f.genesis.SignSequence(f.random, 1, 1, 1, 1)
	f.addCandidates(transfers)
	f.includeTransfers(pickTransfers(transfers, 0, 1), true)
	f.includeTransfers(nil, false)
	fresh := f.FilterForwarded(slices.Clone(transfers), 1, transfers.Len())
	if !slices.Equal(fresh, pickTransfers(transfers, 0, 1)) {
		t.Fatalf("%d transfers remain to be verified, expected those with nonces 0 and 1", fresh.Len())
	}
	f.addCandidates(fresh)
	var nonces []uint64
	for _, entry := range f.candidates[1].entries {
		nonces = append(nonces, entry.transfer.GetNonce())
	}
	if expected := []uint64{0, 1, 2, 3}; !slices.Equal(nonces, expected) {
		t.Errorf("nonces=%d, expected %d", nonces, expected)
	}
}

func TestSelectionSharesABlockAmongMembers(t *testing.T) {
	f := newFixture(t, 100)
	f.checkSubmit(f.genesis.SignSequence(f.random, 0, 0, 0, 0, 0, 0, 0, 0, 4), strings.TrimSpace(strings.Repeat("pending ", 9)))
	forwarded := f.genesis.SignSequence(f.random, 1, 1, 2, 2, 2, 3)
	forwarded.Get(5).GetSignature()[0]++
	f.addCandidates(f.FilterForwarded(pickTransfers(forwarded, 1, 0, 2, 4, 5), 1, 8))
	selected := f.selectBlock()
	var senders []uint64
	for index := range selected.Len() {
		senders = append(senders, selected.Get(index).GetSender())
	}
	if actual, expected := fmt.Sprint(senders), "[0 0 0 0 1 1 2 4]"; actual != expected {
		t.Errorf("senders=%s, expected %s (FORWARD-5)", actual, expected)
	}
	plan := f.UpdatePlan(nil, 1, PhaseAfterDeadline, testchain.MemberCount, false)
	plan.NoteSent(len(plan.Batches))
	if resumed := f.UpdatePlan(plan, 2, PhaseAfterDeadline, testchain.MemberCount, true); slices.Concat(plan.Batches...).Len() != 8 ||
		slices.Concat(resumed.Batches...).Len() != 1 {
		t.Errorf("plans have %d and %d transfers, expected 8 and 1 (FORWARD-3)", slices.Concat(plan.Batches...).Len(), slices.Concat(resumed.Batches...).Len())
	}
}

// TestIncrementalUpdatesMatchAReload lets the node hold arbitrary ranges of one valid sequence.
func TestIncrementalUpdatesMatchAReload(t *testing.T) {
	const count = 300
	f := newFixture(t, 1000)
	f.network.MaxTransfersPerBlock = count
	transfers, previousCount := f.genesis.SignSequence(f.random, f.genesis.DrawSenders(f.random, count)...), 0
	checkQueues := func() {
		expected := New(f.network, f.log, f.limit)
		testchain.Check(t, expected.Reload(f.current.Head))
		f.checkQueued(expected.count)
		for _, held := range slices.AppendSeq(slices.Collect(maps.Values(f.queues)), maps.Values(expected.queues)) {
			held.waitingSince = 0 // A reload restarts it.
		}
		if !reflect.DeepEqual(f.queues, expected.queues) || f.memberLoadedCounts != expected.memberLoadedCounts {
			t.Fatalf("included=%d: the queues differ from those of a reload", previousCount)
		}
	}
	for range 100 {
		includedCount := f.random.IntN(count - 10)
		f.includeTransfers(transfers[:includedCount*types.TransferSize], includedCount >= previousCount)
		previousCount = includedCount
		checkQueues()
		_, err := f.Submit(&f.current, NewBatch(f.network, transfers[includedCount*types.TransferSize:][:f.random.IntN(10)*types.TransferSize]))
		testchain.Check(t, err)
		checkQueues()
	}
}

func TestOneSendersGapOrReorgLeavesOtherQueuesInPlace(t *testing.T) {
	f := newFixture(t, 100)
	f.checkSubmit(f.genesis.SignSequence(f.random, 1), "pending")
	expected, transfers := f.queues[1], f.genesis.SignSequence(f.random, 2, 2)
	f.includeTransfers(pickTransfers(transfers, 0), true)
	f.submitWithoutPredecessors(pickTransfers(transfers, 1))
	f.setHead(f.genesis, false, nil)
	f.checkQueued(1)
	f.checkSubmit(pickTransfers(transfers, 0), "pending")
	f.checkQueued(3)
	if f.queues[1] != expected {
		t.Error("the queue of sender=1 was rebuilt, expected the same queue")
	}
}

func TestFullCandidatesDropTheLargestMemberBeforeVerification(t *testing.T) {
	f := newFixture(t, 100)
	limit := f.getCandidateLimit()
	transfers := f.genesis.SignSequence(f.random, append(slices.Repeat([]uint64{0}, limit+1), 1, 4)...)
	f.addCandidates(f.FilterForwarded(slices.Clone(transfers[:limit*types.TransferSize]), 1, limit))
	if fresh := f.FilterForwarded(slices.Clone(transfers), 1, limit); !slices.Equal(fresh, pickTransfers(transfers, limit+1, limit+2)) {
		t.Errorf("fresh=%d, expected only the transfers of senders 1 and 4", fresh.Len())
	}
}

func newDraft() *Draft { return &Draft{Slot: 1, IsCensored: func(uint64) bool { return false }} }

func (f *fixture) selectBlock() types.Transfers {
	return f.SelectTransfers(newDraft(), f.current.Head, types.Root{}, f.blockLimit).Transfers
}

func TestCopiesOfAnIncludedTransferAreHeldOnce(t *testing.T) {
	f := newFixture(t, 100)
	transfers := f.genesis.SignSequence(f.random, 1)
	f.includeTransfers(transfers, true)
	f.checkSubmit(pickTransfers(transfers, 0, 0, 0), "included included included")
	recordCount := 0
	testchain.Check(t, f.log.Scan(func(*heldlog.Record) { recordCount++ }))
	if recordCount != 1 {
		t.Errorf("record_count=%d, expected 1", recordCount)
	}
}

func TestSupersededStaleTransfersFreeTheirRoom(t *testing.T) {
	f := newFixture(t, 8)
	f.checkSubmit(f.genesis.SignSequence(f.random, 1, 1, 1, 1), "pending pending pending pending")
	rotated := f.genesis.Fork()
	rotation := rotated.SignOperation(types.KindRotateAccountKey, 1, &types.RotateAccountKey{Account: 1, PublicKey: rotated.NewKey("next")})
	rotated.Extend(1, state.Candidates{Operations: []types.SignedOperation{rotation}}, nil)
	rotated.Extend(1, state.Candidates{}, rotated.SignSequence(f.random, 1))
	f.setHead(rotated, true, nil)
	others := rotated.SignSequence(f.random, 5, 5, 5, 5)
	f.checkSubmit(pickTransfers(others, 0, 1), "pending pool_full")
	f.current.Finalized = rotated.State
	f.checkSubmit(pickTransfers(others, 1), "pending")
	testchain.Check(t, f.Reload(f.current.Head))
	f.checkSubmit(pickTransfers(others, 2, 3), "pending pending")
}

func TestBacklogStarvesNoSender(t *testing.T) {
	const senderCount, blockLimit, slotCount = 150, 25, 60
	senders, isServed := make([]uint64, senderCount), map[uint64]bool{}
	for index := range senders {
		senders[index] = uint64(index)
	}
	for slot := range uint64(slotCount) {
		selectRoundRobin(nil, blockLimit, 1, slot, 1, senders, func(sender uint64) (uint64, source) {
			return 0, func() *types.TransferRecord {
				isServed[sender] = true
				return new(types.TransferRecord)
			}
		})
	}
	if len(isServed) != senderCount {
		t.Errorf("served senders=%d in %d slots, expected %d", len(isServed), slotCount, senderCount)
	}
}

func TestReplacedSignaturesTakeNoRoom(t *testing.T) {
	f := newFixture(t, 4)
	rotated := f.genesis.Fork()
	for index := range 6 {
		f.checkSubmit(rotated.SignTransfer(types.Transfer{Sender: 1})[:], "pending")
		rotation := rotated.SignOperation(types.KindRotateAccountKey, 1, &types.RotateAccountKey{Account: 1, PublicKey: rotated.NewKey(fmt.Sprint("key ", index))})
		rotated.Extend(1, state.Candidates{Operations: []types.SignedOperation{rotation}}, nil)
		f.setHead(rotated, true, nil)
	}
	f.checkSubmit(rotated.SignSequence(f.random, 5, 5), "pending pool_full")
	f.checkSubmit(rotated.SignTransfer(types.Transfer{Sender: 1})[:], "pending")
}

func TestSupersededTransferIsNotAcknowledgedDuringAnOverflow(t *testing.T) {
	f := newFixture(t, 4)
	lost, winner := f.genesis.SignSequence(f.random, 1, 1), f.genesis.SignSequence(f.random, 1)
	f.checkSubmit(lost, "pending pending")
	f.genesis = f.includeTransfers(winner, true)
	f.current.Finalized = f.genesis.State
	transfers := f.genesis.SignSequence(f.random, slices.Repeat([]uint64{3}, 6)...)
	f.includeTransfers(transfers, true)
	f.checkSubmit(transfers, "included included included included included included")
	f.setHead(f.genesis, false, nil)
	resubmitted := slices.Concat(pickTransfers(lost, 1), pickTransfers(transfers, 5))
	f.checkStatuses(resubmitted, "superseded pending")
	f.checkSubmit(resubmitted, "pool_full pending")
}
