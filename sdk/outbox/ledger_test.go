package outbox_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// newSmallPayments is newPayments with amounts that the sender can afford thousands of.
func newSmallPayments(sender uint64, first, count int) []outbox.Payment {
	batch := newPayments(sender, first, count)
	for index := range batch {
		batch[index].Amount = 1
	}
	return batch
}

// openOnNode returns an outbox that never fails over.
func (f *fixture) openOnNode(path string, node int, options outbox.Options) *outbox.Outbox {
	f.t.Helper()
	nodes, err := sdk.NewPoolFromClients([]*sdk.Client{f.Nodes[node].NewClient()},
		sdk.Options{GenesisRoot: f.GenesisRoot, Verifier: f.NewPool(0, f.Network).GetVerifier()})
	f.requireNoError(err)
	options.Nodes = nodes
	return f.openWith(path, options)
}

// turnOverWindow finalizes 5,000 transfers of member 0, from account 12 and with another writer, through node 1. first numbers their UETRs.
func (f *fixture) turnOverWindow(first int) {
	f.t.Helper()
	f.Nodes[1].SetBehavior(sdktest.Behavior{})
	client := f.Nodes[1].NewClient()
	account, err := client.GetHeadAccount(f.t.Context(), 12)
	f.requireNoError(err)
	var transfers []types.SignedTransfer
	for _, payment := range newSmallPayments(12, first, 5000) {
		transfer := types.Transfer{
			Sender: 12, Amount: 1, Nonce: account.Nonce, PreviousHash: account.PreviousHash, ExpirySlot: 10_000, Reference: payment.UETR,
			Writer: 1, CheckedHeight: 10_000,
		}
		account.Nonce, account.PreviousHash = account.Nonce+1, transfer.ID().NextPreviousHash()
		transfers = append(transfers, sdk.SignTransfer(f.GetAccountKey(12), transfer, f.GenesisRoot))
	}
	_, err = client.SubmitTransfers(f.t.Context(), transfers)
	f.requireNoError(err)
	f.AddBlock()
	f.FinalizeHead()
}

// holdAtNode0 leaves batch at a node that does not forward it yet, and returns the file of the process that has signed it.
func (f *fixture) holdAtNode0(batch []outbox.Payment) (path string) {
	f.t.Helper()
	f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
	path = f.newPath()
	box := f.openOnNode(path, 0, outbox.Options{})
	f.sendUntilAcknowledged(box, batch)
	f.requireNoError(box.Close())
	return path
}

// listReasons returns the status or reason of each finalized transfer of sender.
func (f *fixture) listReasons(sender uint64) (reasons []string) {
	for _, item := range f.listTransfers() {
		switch {
		case item.Sender != sender:
		case item.Reason != "":
			reasons = append(reasons, item.Reason)
		default:
			reasons = append(reasons, string(item.Status))
		}
	}
	return reasons
}

func (f *fixture) requireReasons(sender uint64, expected ...string) {
	f.t.Helper()
	if actual := f.listReasons(sender); !slices.Equal(actual, expected) {
		f.t.Fatalf("account=%d has the results %q, expected %q", sender, actual, expected)
	}
}

func TestSimultaneousPaymentsFromTwoAccountsSettleOnce(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batches := [][]outbox.Payment{slices.Concat(outgoingPayments, newPayments(0, 8, 1)), slices.Concat(repeatedPayments, unpaidPayments)}
		boxes := []*outbox.Outbox{f.openOutbox(f.newPath(), 0), f.openOutbox(f.newPath(), 0)}
		for index, box := range boxes {
			f.sendUntilAcknowledged(box, batches[index])
		}
		f.sendUntilFinalized(boxes[0], batches[0])
		f.requireConflictResult(boxes[1], repeatedPayments)
		f.sendUntilFinalized(boxes[1], unpaidPayments)
		f.requireReasons(sdktest.MemberCount, "duplicate", "settled") // No cancellation, and nothing is signed again.
		f.requireConflict(boxes[1], repeatedPayments)
		if found, err := boxes[1].Lookup(f.t.Context(), repeatedPayments[0].UETR); err != nil || len(found) != 1 || found[0].Payment != outgoingPayments[0] {
			f.t.Errorf("results=%+v and error=%v, expected only the settled payment", found, err)
		}
	})
}

func TestHeldTransferIsIgnoredAfterTheWindowHasTurnedOver(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path := f.holdAtNode0(slices.Concat(repeatedPayments, unpaidPayments))
		backupPath := f.copyFile(path, f.newPath())
		f.sendUntilFinalized(f.openOnNode(f.newPath(), 1, outbox.Options{}), outgoingPayments)
		f.turnOverWindow(1000)
		f.Nodes[0].SetBehavior(sdktest.Behavior{})
		f.advanceSlots(2)
		f.requireReasons(sdktest.MemberCount, "unchecked", "unchecked")
		for _, path := range []string{path, backupPath} {
			box := f.openOutbox(path, 0)
			f.requireConflictResult(box, repeatedPayments)
			f.sendUntilFinalized(box, unpaidPayments)
		}
		f.requireReasons(sdktest.MemberCount, "unchecked", "unchecked", "settled")
	})
}

func TestUncheckedPaymentsAreSignedAgainInOrder(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batch := newPayments(0, 1, 3)
		var statuses []sdk.Status
		box := f.openOnNode(f.holdAtNode0(batch), 0, outbox.Options{OnStatus: func(result outbox.Result) { statuses = append(statuses, result.Status) }})
		f.turnOverWindow(1000)
		f.Nodes[0].SetBehavior(sdktest.Behavior{})
		results := f.sendUntilFinalized(box, batch)
		f.requireReasons(0, "unchecked", "unchecked", "unchecked", "settled", "settled", "settled")
		for index, result := range results {
			if result.ID.Nonce() != uint64(3+index) {
				f.t.Errorf("payment %d has nonce=%d, expected %d", index, result.ID.Nonce(), 3+index)
			}
		}
		count := box.GetStatistics().UncheckedCount
		f.requireNoError(box.Close())
		if count != 3 || slices.Contains(statuses, sdk.StatusIgnored) {
			f.t.Errorf("UncheckedCount=%d and statuses=%q, expected 3 and no ignored one", count, statuses)
		}
	})
}

func TestPaymentKeepsItsStampAndAProcessDrawsItsOwnWriter(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path := f.newPath()
		first := f.openOutbox(path, 0)
		acknowledged := f.sendUntilAcknowledged(first, newPayments(0, 1, 1))
		f.requireNoError(errors.Join(first.WriteSnapshot(), first.Close()))
		f.Nodes[0].Wipe()
		f.advanceSlots(5)
		results := f.sendUntilFinalized(f.openOutbox(path, 0), newPayments(0, 1, 2))
		items := f.listTransfers()
		if results[0].ID != acknowledged[0].ID || items[0].Writer == 0 || items[1].Writer == 0 || items[0].Writer == items[1].Writer {
			f.t.Errorf("transfers=%+v, expected id=%s and two different writers", items, acknowledged[0].ID)
		}
		if items[0].CheckedHeight != 0 || items[1].CheckedHeight != 4 {
			f.t.Errorf("checked heights=%d and %d, expected the finalized heights 0 and 4", items[0].CheckedHeight, items[1].CheckedHeight)
		}
	})
}

func TestOneWriterIsNotLimitedByTheWindowInAStall(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.SetStalled(true)
		box, batch := f.openOnNode(f.newPath(), 0, outbox.Options{}), newSmallPayments(0, 0, 2*types.ReferenceWindow+10)
		f.sendUntilAcknowledged(box, batch)
		f.AddBlock()
		f.FinalizeHead()
		if reasons := slices.Compact(f.listReasons(0)); len(f.listTransfers()) != len(batch) || !slices.Equal(reasons, []string{"settled"}) {
			f.t.Errorf("one block has %d transfers with the results %q, expected %d settled ones", len(f.listTransfers()), reasons, len(batch))
		}
	})
}

func TestFileBesideAnotherWriterIsLimitedAndNeverUnchecked(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		other, box := f.openWith(f.newPath(), outbox.Options{DeliverAll: true}), f.openWith(f.newPath(), outbox.Options{Members: []uint64{0}})
		stop := f.RunSlots(func(count int) {
			_, err := other.Enqueue(f.t.Context(), newSmallPayments(4, 10_000+count, 1))
			f.requireNoError(err)
			time.Sleep(100 * time.Millisecond)
			f.AddBlock()
			f.FinalizeHead()
		})
		time.Sleep(3 * time.Second)
		file, single := newSmallPayments(0, 0, 7000), newSmallPayments(8, 9000, 1)
		results, err := f.trySend(box, slices.Concat(file, single), outbox.StageFinalized)
		stop()
		f.requireNoError(err)
		for _, snapshot := range f.GetFinalizedChain() {
			if count := len(snapshot.Block.Body.Transfers); count > types.ReferenceWindow/2+1 {
				f.t.Errorf("a block has %d transfers, expected at most half a window and the other writer's", count)
			}
		}
		if count := box.GetStatistics().UncheckedCount + other.GetStatistics().UncheckedCount; count != 0 {
			f.t.Errorf("UncheckedCount=%d, expected 0", count)
		}
		if last := results[len(file)]; last.BlockSlot != results[0].BlockSlot {
			f.t.Errorf("another account's payment has slot=%d, expected that of the file's first row, %d", last.BlockSlot, results[0].BlockSlot)
		}
	})
}

// The node has room for one transfer, so the claim is final before its payment is included.
func TestUncheckedClaimMovesWithItsPayment(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batch, path := newExpiringBatch(1)[:1], f.newPath()
		f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true, PoolSize: 1})
		box := f.openOnNode(path, 0, outbox.Options{DeliverAll: true})
		_, err := box.Enqueue(f.t.Context(), batch)
		f.requireNoError(err)
		time.Sleep(time.Second)
		f.turnOverWindow(1000)
		f.Nodes[0].SetBehavior(sdktest.Behavior{PoolSize: 1})
		f.requireFinalStatus(box, batch, sdk.StatusSettled)
		f.requireReasons(0, "unchecked", "unchecked", "settled", "settled")
		items := slices.DeleteFunc(f.listTransfers(), func(item sdk.FeedItem) bool { return item.Sender != 0 })
		if claim, payment := items[2], items[3]; claim.Amount != 0 || claim.Writer != payment.Writer || claim.CheckedHeight != payment.CheckedHeight {
			f.t.Errorf("transfers=%+v and %+v, expected the claim and its payment with one stamp", claim, payment)
		}
		f.requireFinalStatus(f.openOutbox(f.newPath(), 1), batch, sdk.StatusSettled)
		f.requireConflict(f.openOutbox(f.newPath(), 1), newExpiringBatch(2)[:1])
	})
}

// The node has the claim of a process that has ended, and not its payment. That claim will be unchecked.
func TestPaymentTakesTheStampOfAnotherWritersClaim(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batch := newExpiringBatch(1)[:1]
		f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true, PoolSize: 1})
		first := f.openOnNode(f.newPath(), 0, outbox.Options{DeliverAll: true})
		_, err := first.Enqueue(f.t.Context(), batch)
		time.Sleep(time.Second)
		f.requireNoError(errors.Join(err, first.Close()))
		f.turnOverWindow(1000)

		f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true})
		second := f.openOnNode(f.newPath(), 0, outbox.Options{})
		f.sendUntilAcknowledged(second, batch)
		f.Nodes[0].SetBehavior(sdktest.Behavior{})
		f.requireFinalStatus(second, batch, sdk.StatusSettled)
		f.requireReasons(0, "unchecked", "unchecked", "settled", "settled")
	})
}

func TestClaimLeavesTheQueueWithItsPayment(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		batch := newExpiringBatch(1)[:1]
		box := f.openOutbox(f.newPath(), 0)
		f.enqueuePayments(box, batch)
		other := batch[0]
		other.Sender = sdktest.MemberCount
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), []outbox.Payment{other})
		f.requireConflictResult(box, batch)
		synctest.Wait()
		if count := box.GetStatistics().QueuedCount; count != 0 {
			f.t.Errorf("QueuedCount=%d, expected 0", count)
		}
		f.requireReasons(0)
	})
}

// A transfer of 0 that expires ends a UETR for every account (PAY-END-1), also after it has left the window.
func TestExpiredTransferOfNothingEndsAQueuedPayment(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		box := f.openOutbox(f.newPath(), 0)
		f.enqueuePayments(box, repeatedPayments)
		f.advanceSlots(2)
		void := outbox.Payment{UETR: repeatedPayments[0].UETR, ExpirySlot: 1}
		f.sendUntilFinalized(f.openWith(f.newPath(), outbox.Options{Testing: outbox.Testing{AllowZeroAmounts: true}}), []outbox.Payment{void})
		f.turnOverWindow(1000)
		f.requireNoError(box.CatchUp(f.t.Context()))
		results, err := box.Deliver(f.t.Context(), repeatedPayments, outbox.StageFinalized, nil)
		if count := f.countDecisions(void.UETR); err != nil || count != 1 || results[0].Status != sdk.StatusExpired {
			f.t.Fatalf("%d transfers, results=%+v and error=%v, expected 1 and expired", count, results, err)
		}
		f.requireReasons(sdktest.MemberCount)
	})
}

func TestDuplicateOfADecisionInAnAcceptedGapHasNoResult(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.payAndAge()
		f.setEveryBehavior(sdktest.Behavior{EarliestSlot: 20})
		defer f.runHealthySlots()()
		path := f.newPath()
		for _, batch := range [][]outbox.Payment{repeatedPayments, repeatedPayments, outgoingPayments} {
			box := f.openWith(path, outbox.Options{AllowHistoryGap: true})
			if results, err := f.trySend(box, batch, outbox.StageFinalized); !errors.Is(err, sdk.ErrHistoryUnavailable) {
				f.t.Fatalf("results=%+v and error=%v, expected ErrHistoryUnavailable", results, err)
			}
			f.requireLookup(box, batch, sdk.ErrHistoryUnavailable)
			f.requireNoError(box.Close())
		}
		f.requireReasons(sdktest.MemberCount, "duplicate")
		f.setEveryBehavior(sdktest.Behavior{})
		box := f.openWith(path, outbox.Options{AllowHistoryGap: true})
		f.requireConflict(box, repeatedPayments)
		if results, err := f.trySend(box, outgoingPayments, outbox.StageFinalized); err != nil || results[0].Status != sdk.StatusSettled {
			f.t.Fatalf("results=%+v and error=%v, expected settled once the gap is read", results, err)
		}
	})
}

func TestBlockedPaymentIsRejectedForGood(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.ApplyOperation(1, types.BlockAccounts{CreditBlocked: []uint64{1}})
		box := f.openOutbox(f.newPath(), 0)
		for range 2 {
			if result := f.sendUntilFinalized(box, outgoingPayments)[0]; result.Status != sdk.StatusRejected || result.Reason != types.RejectionBlocked {
				f.t.Errorf("result=%+v, expected rejected as blocked", result)
			}
			f.ApplyOperation(1, types.BlockAccounts{})
		}
		f.requireReasons(0, "blocked")
	})
}

func TestPaymentsAreHeldAcrossTheUpgrade(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		afterUpgrade func(*fixture)
		expected     []string
		hasWriter    bool
	}{
		"held_by_the_node": {func(*fixture) {}, []string{"settled"}, false},
		"lost_by_the_node": {func(f *fixture) { f.Nodes[0].Wipe() }, []string{"settled"}, true},
		"beside_a_writer":  {func(f *fixture) { f.turnOverWindow(1000) }, []string{"unchecked", "settled"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnVersion2(t, func(f *fixture) {
				box := f.openOnNode(f.holdAtNode0(outgoingPayments), 0, outbox.Options{DeliverAll: true})
				synctest.Wait()
				f.Upgrade(types.Version3)
				test.afterUpgrade(f)
				synctest.Wait()
				f.Nodes[0].SetBehavior(sdktest.Behavior{})
				f.sendUntilFinalized(box, outgoingPayments)
				f.requireReasons(0, test.expected...)
				if items := f.listTransfers(); (items[len(items)-1].Writer != 0) != test.hasWriter {
					f.t.Errorf("writer=%d, expected hasWriter=%t", items[len(items)-1].Writer, test.hasWriter)
				}
			})
		})
	}
}

// The window does not have the payments of version 2.
func TestUETRThatSettledBeforeTheUpgradeIsNotSent(t *testing.T) {
	t.Parallel()
	runOnVersion2(t, func(f *fixture) {
		path := f.holdAtNode0(repeatedPayments)
		f.sendUntilFinalized(f.openOnNode(f.newPath(), 1, outbox.Options{}), outgoingPayments)
		f.Upgrade(types.Version3)
		f.requireConflict(f.openOutbox(f.newPath(), 1), repeatedPayments)
		f.requireConflictResult(f.openOnNode(path, 1, outbox.Options{}), repeatedPayments)
		f.Nodes[0].SetBehavior(sdktest.Behavior{}) // The cancellation has taken the nonce of its transfer.
		f.advanceSlots(3)
		if count := f.countDecisions(repeatedPayments[0].UETR); count != 1 {
			f.t.Errorf("%d decisions, expected 1", count)
		}
	})
}

// Each process reads one more segment of the slot.
func TestReadMarksContinueInsideASlot(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		payer, path := f.openOutbox(f.newPath(), 0), f.newPath()
		outgoing, incoming := newPayments(0, 1, 6), newPayments(1, 11, 6)
		addSegment := func(index int) {
			incoming[index].Recipient = 0
			f.sendUntilAcknowledged(payer, []outbox.Payment{outgoing[index], incoming[index]})
			switch index {
			case 0:
				f.AddBlock()
			case 2:
				f.AddViewChange()
			default:
				f.AddSegment()
			}
			f.FinalizeHead()
		}
		for index := range 4 {
			addSegment(index)
			box := f.openWith(path, outbox.Options{Members: []uint64{0}})
			f.requireNoError(errors.Join(box.CatchUp(f.t.Context()), box.Close()))
		}
		addSegment(4)
		addSegment(5)
		f.Advance()
		box := f.openWith(path, outbox.Options{Members: []uint64{0}})
		for _, payment := range slices.Concat(outgoing, incoming) {
			ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
			results, err := box.Lookup(ctx, payment.UETR)
			cancel()
			if err != nil || results[0].Status != sdk.StatusSettled || results[0].BlockSlot != 1 {
				f.t.Errorf("sender=%d has results=%+v and error=%v, expected a settled payment in slot 1", payment.Sender, results, err)
			}
		}
	})
}

// A list of blocks has at most 256, and so ends inside a slot.
func TestLongReadContinuesInsideASlot(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		const slotCount, segmentCount = 19, 15
		payer, batch := f.openOutbox(f.newPath(), 0), newSmallPayments(0, 0, slotCount*segmentCount)
		for index := range batch {
			f.sendUntilAcknowledged(payer, batch[index:][:1])
			if index%segmentCount == 0 {
				f.AddBlock()
			} else {
				f.AddSegment()
			}
		}
		f.requireNoError(payer.Close())
		f.FinalizeHead()
		results, err := f.openOutbox(f.newPath(), 0).Enqueue(f.t.Context(), batch)
		f.requireNoError(err)
		f.requirePaidOnce(results)
	})
}

// The restarted process gets its key with a new payment, after it has seen the other outbox's transfer on the head.
func TestRestartedOutboxContinuesASharedAccountInAStall(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.SetStalled(true)
		path := f.newPath()
		first := f.openOutbox(path, 0)
		f.sendUntilAcknowledged(first, newPayments(0, 1, 1))
		f.sendUntilAcknowledged(f.openOutbox(f.newPath(), 0), newPayments(0, 2, 1))
		f.requireNoError(first.Close())
		restarted := f.openOutbox(path, 0)
		f.requireNoError(restarted.CatchUp(f.t.Context()))
		f.AddBlock()
		f.requireNoError(restarted.CatchUp(f.t.Context()))
		f.sendUntilAcknowledged(restarted, newPayments(0, 3, 1))
	})
}

// The file has the payment queued without its time limit, as version 0.1.0 stored it.
func TestPaidPaymentIsNotRefusedForItsQueuedEntry(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*outbox.Payment){
		"time_limit": func(payment *outbox.Payment) { payment.ExpirySlot = 500 },
		"amount":     func(payment *outbox.Payment) { payment.Amount++ },
		"account":    func(payment *outbox.Payment) { payment.Sender += sdktest.MemberCount },
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothVersions(t, func(f *fixture) {
				path, paid := f.newPath(), slices.Clone(outgoingPayments)
				box := f.openOutbox(path, 0)
				f.enqueuePayments(box, outgoingPayments)
				f.requireNoError(box.Close())
				change(&paid[0])
				f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), paid)
				f.sendUntilFinalized(f.openOutbox(path, 0), paid)
			})
		})
	}
}

// An earlier release accepted such an expiry.
func TestSettledPaymentWithAnExpiryInTheRangeOfTagsIsRepeatable(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		box, payment := f.openOutbox(f.newPath(), 0), outgoingPayments[0]
		payment.ExpirySlot = 1 << 63
		if _, err := box.Enqueue(f.t.Context(), []outbox.Payment{payment}); !errors.Is(err, outbox.ErrReservedExpiry) {
			f.t.Fatalf("error=%v, expected ErrReservedExpiry", err)
		}
		f.requireNoError(box.EnqueueUnchecked(payment))
		for range 2 {
			f.requireFinalStatus(box, []outbox.Payment{payment}, sdk.StatusSettled)
			payment.ExpirySlot++
		}
	})
}
