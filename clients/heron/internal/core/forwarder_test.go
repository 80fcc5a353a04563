package core

import (
	"math"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func takeAllBatches(c *Core, cursor *DeliveryCursor, delivery Delivery) (transfers []types.SignedTransfer) {
	for batch := cursor.TakeBatch(c, delivery); len(batch) > 0; batch = cursor.TakeBatch(c, delivery) {
		transfers = append(transfers, batch...)
	}
	return transfers
}

func TestRedialDelayIsAtMostTwoIntervalsWhileStreaming(t *testing.T) {
	s := newStreamTestWithInterval(t, 16, 200)
	streamingDelay := s.GetRedialDelay()
	s.advanceClock(s.Config.Slots(8))
	checkEqual(t, "redial delays", []time.Duration{streamingDelay, s.GetRedialDelay()}, 400*time.Millisecond, time.Second)
}

// A receiver drops what its head includes (FORWARD-4, step 4), so a copy from before the reorg does not count as sent.
func TestOrphanedTransfersAreResentToABackup(t *testing.T) {
	s := newStreamTest(t, 16)
	s.addRoutes()
	s.certifyBlock(s.first)
	inViewChange, inSegment, unaffected := s.network.MakeTransfers(1, nil, 3, 5), s.network.MakeTransfers(2, nil, 1, 5), s.network.MakeTransfers(3, nil, 1, 5)
	s.submitTransfers(slices.Concat(inViewChange, inSegment, unaffected)...)
	importViewChange := func(slot uint64, transfers ...types.SignedTransfer) {
		viewChange := s.network.ProposeAt(s.first, types.NewSegmentPosition(slot, 1, 1), transition.Proposal{
			Certificates: []*types.Certificate{s.network.MakePlainCertificate(s.first)}, Transfers: transfers,
		})
		fixture.ImportBlocks(t, s.Chain, viewChange)
		checkEqual(t, "head", []types.Root{s.Chain.GetView().Head.Root}, viewChange.Root)
	}
	var plan ForwardPlan
	var cursor DeliveryCursor
	// takeUnsent returns the next batch for the node of slot 4's proposer, a backup of slot 2 who proposes neither view change.
	takeUnsent := func() []types.SignedTransfer {
		s.advanceClock(s.Chain.GetSegmentInterval())
		plan = s.PlanForwarding(plan)
		index := slices.IndexFunc(plan.Targets, func(target ForwardTarget) bool { return target.PublicKey[0] == 4 })
		return takeAllBatches(s.Core, &cursor, plan.GetDelivery(plan.Targets[index]))
	}
	takeUnsent()
	fixture.ImportBlocks(t, s.Chain, s.network.ContinueSlot(s.first, inSegment...))
	takeUnsent()
	importViewChange(1, inViewChange[:2]...)
	takeUnsent()
	s.advanceClock(s.Config.Slots(1))
	checkEqual(t, "transfer count at the start of slot 2", []int{len(takeUnsent())}, 5)
	importViewChange(2)
	if resent := takeUnsent(); !slices.Equal(resent, inViewChange[:2]) {
		t.Fatalf("resent %d transfers after the reorg, expected the 2 of the orphaned view change", len(resent))
	}
	checkEqual(t, "transfer count after the resend", []int{len(takeUnsent())}, 0)
}

// The backup's node may have dropped transfers for a segment that this node never imported.
func TestQueuesAreResentOnceToTheProposerOfAViewChange(t *testing.T) {
	for name, isLaterSegmentFirst := range map[string]bool{"view change is the head": false, "later segment is the head": true} {
		t.Run(name, func(t *testing.T) {
			s := newStreamTest(t, 16)
			s.addRoutes()
			s.certifyBlock(s.first)
			transfers := s.network.MakeTransfers(1, nil, 4, 5)
			s.submitTransfers(transfers...)
			var plan ForwardPlan
			var cursors [6]DeliveryCursor
			// takeUnsent returns the next batch for the node of slot 2's proposer, who changes the view, and that for slot 4's.
			takeUnsent := func() []types.SignedTransfer {
				s.advanceClock(s.Chain.GetSegmentInterval() / 2)
				plan = s.PlanForwarding(plan)
				var batches [6][]types.SignedTransfer
				for _, target := range plan.Targets {
					index := target.PublicKey[0]
					batches[index] = takeAllBatches(s.Core, &cursors[index], plan.GetDelivery(target))
				}
				return slices.Concat(batches[2], batches[4])
			}
			checkEqual(t, "first batches", takeUnsent(), slices.Concat(transfers, transfers)...)
			head := s.network.ProposeAt(s.first, types.NewSegmentPosition(1, 1, 1), transition.Proposal{
				Certificates: []*types.Certificate{s.network.MakePlainCertificate(s.first)}, Transfers: transfers[:1],
			})
			fixture.ImportBlocks(t, s.Chain, head)
			expected := transfers
			if isLaterSegmentFirst {
				head, expected = s.network.ContinueSlot(head, transfers[1]), transfers[2:]
				fixture.ImportBlocks(t, s.Chain, head)
			}
			checkEqual(t, "resent transfers", takeUnsent(), expected...)
			checkEqual(t, "transfers after the resend", takeUnsent())
			fixture.ImportBlocks(t, s.Chain, s.network.ContinueSlot(head))
			checkEqual(t, "transfers after the view's next segment", takeUnsent())
		})
	}
}

// FORWARD-3, steps 2 and 3. The connection is to slot 4's proposer, a backup and then the next proposer.
func TestConnectionGetsSmallBatchesAndNoTransferForTwoSlotsInARow(t *testing.T) {
	s := newStreamTest(t, 4096)
	s.addRoutes()
	transfers := s.network.MakeTransfers(1, nil, 600, 1)
	s.submitTransfers(transfers...)
	var plan ForwardPlan
	var cursor DeliveryCursor
	getDelivery := func() Delivery {
		plan = s.PlanForwarding(plan)
		return plan.GetDelivery(plan.Targets[slices.IndexFunc(plan.Targets, func(target ForwardTarget) bool { return target.PublicKey[0] == 4 })])
	}
	delivery := getDelivery()
	checkEqual(t, "first batch", cursor.TakeBatch(s.Core, delivery), transfers[:256]...)
	s.advanceClock(s.Config.Slots(1))
	checkEqual(t, "batch after its slot has started", cursor.TakeBatch(s.Core, delivery))
	checkEqual(t, "transfers for slot 3", takeAllBatches(s.Core, &cursor, getDelivery()), transfers[256:]...)
	checkEqual(t, "transfers on a new connection", takeAllBatches(s.Core, new(DeliveryCursor), getDelivery()), transfers...)
	s.advanceClock(s.Config.Slots(1))
	checkEqual(t, "transfers for slot 4", takeAllBatches(s.Core, &cursor, getDelivery()), transfers[:256]...)
}

// FORWARD-3, step 7: without a new head, a slot shows a backlog only while blocks arrive late.
func TestSlotsWithoutAHeadLowerTheForwardLimitOnlyUnderABuildLimit(t *testing.T) {
	for name, test := range map[string]struct {
		blockAge       time.Duration
		expectedCounts []int
	}{
		"absent proposers": {0, []int{2000, 2000, 2000, 2000, 2000}},
		"late block":       {9 * time.Second, []int{2000, 2000, 2000, 256, 256}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStreamTest(t, 8192)
			head := s.network.ExtendChain(s.first, 1, true, s.network.MakeTransfers(2, nil, 2000, 1)...)[0]
			s.advanceClock(s.getTimeUntilSlot(head.Header.GetSlot()) + test.blockAge)
			fixture.ImportBlocks(t, s.Chain, head)
			s.submitTransfers(s.network.MakeTransfers(1, nil, 2000, 1)...)
			var forwardedCounts []int
			for range test.expectedCounts {
				s.advanceClock(s.Config.Slots(1))
				sent := s.Pool.AppendUnsent(nil, pool.ForwardRequest{Slot: s.Chain.GetCurrentSlot() + 1, IsResendDue: true})
				forwardedCounts = append(forwardedCounts, len(sent))
			}
			checkEqual(t, "forwarded counts", forwardedCounts, test.expectedCounts...)
		})
	}
}

// FORWARD-6.
func TestBuildLimitFollowsTheLatenessOfInitialSegments(t *testing.T) {
	s := newStreamTest(t, 8192)
	s.submitTransfers(s.network.MakeTransfers(1, nil, 8192, 1)...)
	foreign, head := s.network.MakeTransfers(2, nil, 6000, 1), s.first
	var builtCounts []int
	importAndBuild := func(age time.Duration, transfers ...types.SignedTransfer) {
		head = s.network.ExtendChain(head, 1, true, transfers...)[0]
		s.advanceClock(s.getTimeUntilSlot(head.Header.GetSlot()) + age)
		fixture.ImportBlocks(t, s.Chain, head)
		s.certifyBlock(head)
		s.network.Clock.Elapsed += s.Config.Slots(1) // SEGMENT-SHARE-1 then leaves a quarter of the block limit to others.
		built := s.Builder.buildSegment(s.Chain.GetView().Head, head.State, types.NewSegmentPosition(head.Header.GetSlot()+1, 1, 1))
		builtCounts = append(builtCounts, len(built.Body.Transfers))
	}
	importAndBuild(9*time.Second, foreign[:1000]...)
	importAndBuild(9*time.Second, foreign[1000:4000]...)
	importAndBuild(12*time.Second+time.Second/2, foreign[4000:]...)
	s.network.Clock.UnixMs -= 12_000
	importAndBuild(4 * time.Second)
	for range 3 {
		importAndBuild(0)
	}
	checkEqual(t, "built counts", builtCounts, 6144, 2000, 1024, 1536, 3072, 6144, 6144)
	checkEqual(t, "limit", []int{s.Builder.limiter.getLimit()}, math.MaxInt)
}
