package node

import (
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

func (f *streamingFixture) expectElapsed(name string, start, expected time.Duration) {
	f.t.Helper()
	if elapsed := f.clock.Elapsed() - start; elapsed != expected {
		f.t.Errorf("%s: elapsed=%s, expected %s", name, elapsed, expected)
	}
}

func TestSegmentWaitsForItsCertificateAndATransfer(t *testing.T) {
	f := newStreamingFixture(t, 16)
	parent := f.importInitial(f.Genesis, 1)
	signer, start := f.attachSigner(parent.Header.Proposer), f.clock.Elapsed()
	f.submitTransfers(signTransfers(f.NewSender(0), 1))
	if signer.requestProposal(newSegmentRequest(parent, 0, 200)) != nil {
		t.Fatal("SEGMENT-BUILD-1: a segment was built without its parent's certificate")
	}
	f.expectElapsed("timeout", start, 200*time.Millisecond)

	f.clock.duringWait = func() { f.deliverCertificate(f.CertifyBlock(parent)) }
	if built := signer.requestProposal(newSegmentRequest(parent, 0, 200)); built == nil || built.TransferCount != 1 || len(built.Block.Body.Certificates) != 1 {
		t.Fatalf("proposal=%+v, expected the transfer and the certificate", built)
	}
	f.expectElapsed("certificate", start, 200*time.Millisecond)
	if signer.requestProposal(newSegmentRequest(parent, 300, 200)) != nil || signer.requestProposal(newSegmentRequest(parent, 300, 1000)) == nil {
		t.Fatal("expected a segment only if wait_ms passes before timeout_ms")
	}
	f.expectElapsed("wait_ms", start, 700*time.Millisecond)
}

func TestForwardedTransferEndsTheWaitOfARequest(t *testing.T) {
	f := newStreamingFixture(t, 16)
	parent := f.importInitial(f.Genesis, 1)
	f.deliverCertificate(f.CertifyBlock(parent))
	signer, start := f.attachSigner(parent.Header.Proposer), f.clock.Elapsed()
	transfers := signTransfers(f.NewSender(0), 2)
	forward := func(batch ...types.SignedTransfer) {
		f.core.pool.AddCandidates(1, &types.TransferBatch{Slot: 2, Transfers: batch})
		f.core.pool.VerifyStreamedCandidates()
	}
	forward(transfers[1])
	if signer.requestProposal(newSegmentRequest(parent, 0, 100)) != nil {
		t.Fatal("a segment was built for a transfer behind a nonce gap")
	}
	f.clock.duringWait = func() { forward(transfers[0]) }
	if built := signer.requestProposal(newSegmentRequest(parent, 0, 100)); built == nil || built.TransferCount != 2 {
		t.Fatalf("proposal=%+v, expected 2 transfers", built)
	}
	f.expectElapsed("transfer", start, 100*time.Millisecond)
}

func TestUnservableSegmentRequestIsAnsweredAtOnce(t *testing.T) {
	f := newStreamingFixture(t, 2)
	transfers := signTransfers(f.NewSender(0), 3)
	f.submitTransfers(transfers)
	parent := f.importInitial(f.Genesis, 1, transfers[0])
	full := f.ExtendSegment(parent, transfers[1])
	f.ImportBlocks(f.core.chain, full)
	f.deliverCertificate(f.CertifyBlock(full))
	proposer, next := parent.Header.Proposer, parent.Header.Position.GetSuccessor()
	for name, current := range map[string]struct {
		groupID uint64
		request types.SegmentRequest
	}{
		"unknown parent":   {proposer, types.SegmentRequest{Position: next, ParentRoot: types.Root{1}}},
		"initial position": {proposer, types.SegmentRequest{Position: types.NewSegmentPosition(2, 0, 1), ParentRoot: parent.Root}},
		"skipped number":   {proposer, types.SegmentRequest{Position: next.GetSuccessor(), ParentRoot: parent.Root}},
		"another group":    {proposer ^ 1, types.SegmentRequest{Position: next, ParentRoot: parent.Root}},
		"bulk parent":      {proposer, types.SegmentRequest{Position: next.GetSuccessor(), ParentRoot: full.Root}},
	} {
		start := f.clock.Elapsed()
		current.request.TimeoutMs = 100
		if f.attachSigner(current.groupID).requestProposal(wire.NewFrame(direct.KindSegmentRequest, &current.request)) != nil {
			t.Errorf("%s: expected an empty list", name)
		}
		f.expectElapsed(name, start, 0)
	}
}

func TestReplacedSegmentRequestGetsNoAnswer(t *testing.T) {
	f := newStreamingFixture(t, 16)
	parent := f.importInitial(f.Genesis, 1)
	signer, start := f.attachSigner(parent.Header.Proposer), f.clock.Elapsed()
	var runSecond func()
	f.clock.duringWait = func() { runSecond = signer.sendFrame(newSegmentRequest(parent, 0, 1<<63)) }
	signer.sendFrame(newSegmentRequest(parent, 0, 100))()
	runSecond()
	if answers := takeMessages[types.BuildResponse](&signer.frameLog, direct.KindBuildResponse); len(answers) != 1 {
		t.Errorf("answer_count=%d, expected 1", len(answers))
	}
	f.expectElapsed("longest timeout", start, 2*f.GetDuration(timing.Slot))
}

func TestOneSenderLeavesRoomInTheSlot(t *testing.T) {
	const blockLimit = 1024
	f := newStreamingFixture(t, blockLimit)
	file := signTransfers(f.NewSender(0), blockLimit)
	f.submitTransfers(file)
	parent := f.importInitial(f.Genesis, 1, file[:100]...)
	f.deliverCertificate(f.CertifyBlock(parent))
	f.submitTransfers(signTransfers(f.NewSender(1), 10))
	signer := f.attachSigner(parent.Header.Proposer)
	for _, expected := range []uint64{blockLimit*3/4 - 100, blockLimit*31/32 - 100} {
		if built := signer.requestProposal(newSegmentRequest(parent, 0, 100)); built.TransferCount != expected {
			t.Errorf("SEGMENT-SHARE-1: transfer_count=%d, expected %d", built.TransferCount, expected)
		}
		f.clock.advanceTime(f.GetDuration(timing.ReserveOffset) + time.Millisecond)
	}
}

func TestFileAddsAnIntervalsShareToASegment(t *testing.T) {
	const blockLimit, senderShare = 9600, 256
	f := newStreamingFixture(t, blockLimit)
	f.submitTransfers(signTransfers(f.NewSender(0), 3000))
	parent := f.importInitial(f.Genesis, 1)
	f.deliverCertificate(f.CertifyBlock(parent))
	signer := f.attachSigner(parent.Header.Proposer)
	for _, expected := range []uint64{senderShare + blockLimit/16, senderShare + blockLimit/4} {
		if built := signer.requestProposal(newSegmentRequest(parent, 0, 100)); built.TransferCount != expected {
			t.Errorf("SEGMENT-SHARE-1: transfer_count=%d, expected %d", built.TransferCount, expected)
		}
		f.clock.advanceTime(f.GetDuration(timing.Slot) / 4)
	}
}

func TestStreamingEndsWithTwoBulkSlotsOrWithoutCertificates(t *testing.T) {
	f := newStreamingFixture(t, 2)
	tip, sender := f.Genesis, f.NewSender(0)
	for index, current := range []struct {
		transferCount int
		isStreaming   bool
	}{{2, true}, {1, true}, {2, false}, {0, false}, {0, true}} {
		body := types.BlockBody{Transfers: signTransfers(sender, current.transferCount), Certificates: []types.Certificate{f.CertifyBlock(tip)}}
		tip = f.ExtendChain(tip, uint64(index+1), body)
		f.ImportBlocks(f.core.chain, tip)
		if f.core.pool.IsStreaming() != current.isStreaming {
			t.Errorf("SEGMENT-BULK-1: slot=%d, expected is_streaming=%t", index+1, current.isStreaming)
		}
	}
	for slot, expected := range map[int64]bool{8: true, 9: false} {
		f.clock.StepTo(f.GetSlotStart(slot))
		if f.core.pool.IsStreaming() != expected {
			t.Errorf("clock_slot=%d with justified_slot=4, expected is_streaming=%t", slot, expected)
		}
	}
}

func TestLargeHeadEndsStreamingUntilItsChild(t *testing.T) {
	f := newStreamingFixture(t, 250_000)
	initial := f.importInitial(f.Genesis, 1)
	later := f.ExtendSegment(initial)
	// The pool reads only the number of transfers, so they need no signatures.
	expectStreaming := func(head *testchain.Tip, transferCount int, expected bool) {
		t.Helper()
		resized := *head.Block
		resized.Body.Transfers = make([]types.SignedTransfer, transferCount)
		f.core.pool.NoteImport(&resized, head.State)
		if f.core.pool.IsStreaming() != expected || f.core.IsBulk(head.Root) == expected {
			t.Errorf("SEGMENT-BULK-1: position=%d transfer_count=%d, expected is_streaming=%t", head.Header.Position, transferCount, expected)
		}
	}
	expectStreaming(initial, 196_609, false)
	expectStreaming(initial, 196_608, true)
	f.ImportBlocks(f.core.chain, later)
	expectStreaming(later, 65_536, true)
	expectStreaming(later, 65_537, false)
	expectStreaming(f.importInitial(later, 2), 0, true)
}

func TestOverloadedBuilderTakesSomeTransfers(t *testing.T) {
	f := newStreamingFixture(t, 1024)
	f.submitTransfers(append(signTransfers(f.NewSender(0), 200), signTransfers(f.NewSender(1), 200)...))
	f.defersJobs = true // The pool never finishes with its candidates.
	if block := f.core.BuildBlock(1, f.Genesis.State.GetSchedule(f.Network.Network).GetProposer(1).GroupID); len(block.Body.Transfers) != 256 {
		t.Errorf("FORWARD-5: transfer_count=%d, expected 256", len(block.Body.Transfers))
	}
}

func TestInitialSegmentWaitsForThePreviousSlotsLastCertificate(t *testing.T) {
	f := newStreamingFixture(t, 16)
	last := f.ExtendSegment(f.importInitial(f.Genesis, 1))
	f.ImportBlocks(f.core.chain, last)
	f.clock.Set(f.GetSlotStart(2))
	signer, start := f.attachSigner(last.State.GetSchedule(f.Network.Network).GetProposer(2).GroupID), f.clock.Elapsed()
	request := wire.NewFrame(direct.KindBuildRequest, &types.BuildRequest{Slot: 2})
	signer.requestProposal(request)
	f.expectElapsed("SEGMENT-PARENT-1", start, f.core.chain.GetStreamDuration(timing.ParentCertificateOffset))

	f.clock.StepTo(f.GetSlotStart(2))
	f.clock.duringWait = func() { f.deliverCertificate(f.CertifyBlock(last)) }
	if built := signer.requestProposal(request); built.Block.Header.JustifiedPosition != last.Header.Position {
		t.Errorf("justified_position=%d, expected %d", built.Block.Header.JustifiedPosition, last.Header.Position)
	}
}

func TestSegmentStatusFollowsFinalityAndAssemblies(t *testing.T) {
	f := newStreamingFixture(t, 16)
	signer := f.attachSigner(0)
	expectStatuses := func(name string, expected ...types.SegmentStatus) {
		t.Helper()
		f.core.signers.Step()
		actual := takeMessages[types.SegmentStatus](&signer.frameLog, direct.KindSegmentStatus)
		if !slices.EqualFunc(actual, expected, func(left *types.SegmentStatus, right types.SegmentStatus) bool { return *left == right }) {
			t.Errorf("SEGMENT-STATUS-1: %s: status_count=%d, expected %+v", name, len(actual), expected)
		}
	}
	idle := types.SegmentStatus{SegmentLimit: 16}
	expectStatuses("attach", idle)
	parent := f.importInitial(f.Genesis, 1)
	expectStatuses("import")
	f.deliverCertificate(f.FinalizeBlock(parent))
	idle.FinalizedPosition = parent.Header.Position
	expectStatuses("finality", idle)

	importing, child := idle, f.ExtendSegment(parent, f.NewSender(0).SignTransfer(1, 1))
	importing.ImportingPosition = child.Header.Position
	f.core.HandleManifest(types.NewManifest(child.Block))
	expectStatuses("manifest", importing)
	interval := f.core.chain.GetStreamDuration(timing.ImportingStatusInterval) + time.Millisecond
	f.clock.advanceTime(interval)
	expectStatuses("repeat", importing)
	f.clock.advanceTime(interval)
	expectStatuses("idle assembly", idle)
	f.clock.Set(f.GetSlotStart(2))
	expectStatuses("slot", idle)
}

func TestStoppingNodeRefusesBuildsAndWaitsForItsLastBlock(t *testing.T) {
	f := newStreamingFixture(t, 16)
	parent := f.importInitial(f.Genesis, 1)
	f.deliverCertificate(f.CertifyBlock(parent))
	signer, start := f.attachSigner(parent.Header.Proposer), f.clock.Elapsed()
	transfers := signTransfers(f.NewSender(0), 1)
	f.submitTransfers(transfers)
	signer.requestProposal(newSegmentRequest(parent, 0, 100))
	f.core.handOver()
	f.expectElapsed("unsigned block", start, f.GetDuration(timing.HandoverTimeout))
	if built := signer.requestProposal(newSegmentRequest(parent, 0, 100)); built != nil {
		t.Errorf("a stopping node has built position=%d, expected an empty answer", built.Block.Header.Position)
	}
	start = f.clock.Elapsed()
	f.clock.duringWait = signer.sendFrame(wire.NewFrame(direct.KindPublishHeader, new(f.ExtendSegment(parent, transfers...).GetSignedHeader())))
	f.core.handOver()
	if elapsed := f.clock.Elapsed() - start; f.core.pool.CountQueued() > 0 || elapsed > timing.StreamInterval+handoverPollInterval {
		t.Errorf("the handover ended after %s with queued_count=%d, expected its end with the publication", elapsed, f.core.pool.CountQueued())
	}
	f.submitTransfers(signTransfers(f.NewSender(1), 1))
	start = f.clock.Elapsed()
	f.core.handOver()
	f.expectElapsed("queued transfer", start, timing.StreamInterval)
}

func TestViewChangeIsBuiltDuringAnImportAndFitsAPush(t *testing.T) {
	f := newStreamingFixture(t, 400_000)
	parent := f.importInitial(f.Genesis, 1)
	f.deliverCertificate(f.CertifyBlock(parent))
	f.submitTransfers(signTransfers(f.NewSender(0), 12_289))
	signer := f.attachSigner(f.core.chain.GetHeadSchedule().GetBackup(2))
	request := wire.NewFrame(direct.KindSegmentRequest, &types.SegmentRequest{
		Position: types.NewSegmentPosition(1, 1, 1), ParentRoot: parent.Root, WaitMs: 100, TimeoutMs: 1000,
	})
	finishImport := f.core.imports.startImport(f.ExtendSegment(parent, signTransfers(f.NewSender(1), types.PartTransfers+1)...).Block)
	defer finishImport()
	if built := signer.requestProposal(request); built == nil {
		t.Error("SEGMENT-BUILD-1: no view change was built during the import")
	} else if built.TransferCount != 12_288 {
		t.Errorf("SEGMENT-BUILD-1: transfer_count=%d, expected 12288", built.TransferCount)
	}
}

func TestNodeThatIsBehindFinalizesEachSegmentAsItImportsIt(t *testing.T) {
	f := newStreamingFixture(t, 16)
	segments := []*testchain.Tip{f.ExtendChain(f.Genesis, 1, types.BlockBody{})}
	for index := range 3 {
		segments = append(segments, f.ExtendSegment(segments[index]))
	}
	f.openLinks(1)
	for _, segment := range segments {
		proof := f.FinalizeBlock(segment)
		signature, _ := bls.ParseSignature(proof.Commit.Signature)
		f.core.HandleLinkFrame(f.links[0], grid.KindCertificate, types.Encode(&types.PointCertificate{
			Data: proof.Data, Commit: types.PointAggregate{Bits: proof.Commit.Bits, Signature: signature.EncodePoint()},
			Plain: types.PointAggregate{Bits: proof.Plain.Bits, Signature: new(bls.Signature).EncodePoint()},
		}))
	}
	for _, segment := range segments {
		f.defersJobs = true // The chain's observer starts the job, under the chain's lock.
		f.ImportBlocks(f.core.chain, segment)
		f.runDeferredJobs()
		if finalized := f.core.chain.GetView().Finalized; finalized.Root != segment.Root {
			t.Errorf("finalized position=%d, expected the imported %d", finalized.Header.Position, segment.Header.Position)
		}
	}
}

func TestEmptyViewChangeFinalizesTheTransfersOfAnEarlierSlot(t *testing.T) {
	for name, test := range map[string]struct {
		slot                 uint64
		transferCount        int
		isFinalized, isBuilt bool
	}{
		"unfinalized transfer": {2, 1, false, true}, "finalized during the wait": {2, 1, true, false},
		"empty parent": {2, 0, false, false}, "parent of the same slot": {1, 1, false, false},
	} {
		f := newStreamingFixture(t, 16)
		parent := f.ExtendSegment(f.importInitial(f.Genesis, 1, signTransfers(f.NewSender(1), 1)...), signTransfers(f.NewSender(0), test.transferCount)...)
		f.ImportBlocks(f.core.chain, parent)
		f.deliverCertificate(f.CertifyBlock(parent))
		f.clock.Set(f.GetSlotStart(int64(test.slot)))
		f.core.syncer.Step(t.Context())
		if test.isFinalized {
			f.clock.duringWait = func() { f.deliverCertificate(f.FinalizeBlock(parent)) }
		}
		signer, start := f.attachSigner(f.core.chain.GetHeadSchedule().GetBackup(test.slot+1)), f.clock.Elapsed()
		built := signer.requestProposal(wire.NewFrame(direct.KindSegmentRequest, &types.SegmentRequest{
			Position: types.NewSegmentPosition(test.slot, 1, 1), ParentRoot: parent.Root, WaitMs: 100, TimeoutMs: 1000,
		}))
		if (built != nil) != test.isBuilt || built != nil && built.Block.Header.JustifiedPosition != parent.Header.Position {
			t.Errorf("SEGMENT-BUILD-1: %s: manifest=%v, expected is_built=%t, with the parent's certificate", name, built, test.isBuilt)
		}
		f.expectElapsed(name, start, map[bool]time.Duration{true: 100 * time.Millisecond, false: time.Second}[test.isBuilt])
	}
}
