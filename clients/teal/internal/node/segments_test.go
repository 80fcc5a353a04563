package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// frameRecorder is a signer or a link that keeps the frames which it is sent.
type frameRecorder struct {
	*scriptedSigner
	frames chan []byte
}

func newFrameRecorder(groupID uint64) *frameRecorder {
	return &frameRecorder{newScriptedSigner(groupID, groupID), make(chan []byte, 256)}
}

func (r *frameRecorder) SendFrame(frame []byte) { r.frames <- frame }

// takeMessages returns the messages of kind that have arrived, and drops the other frames.
func takeMessages[T any](t *testing.T, recorder *frameRecorder, kind uint8) (messages []*T) {
	synctest.Wait()
	for len(recorder.frames) > 0 {
		if frame := <-recorder.frames; frame[wire.FrameHeaderSize-1] == kind {
			message, err := types.Decode[T](frame[wire.FrameHeaderSize:])
			testchain.Check(t, err)
			messages = append(messages, message)
		}
	}
	return messages
}

func expectCount[T any](t *testing.T, description string, messages []T, expected int) []T {
	t.Helper()
	if len(messages) != expected {
		t.Fatalf("%s: message_count=%d, expected %d", description, len(messages), expected)
	}
	return messages
}

// newStreamingFixture returns a ready node of version 3 whose head is the initial segment of the clock slot.
func newStreamingFixture(t *testing.T, blockLimit uint64) *fixture {
	f := newFixture(t, 1, testchain.UseVersion3, func(genesis *types.Genesis) { genesis.Config.MaxTransfersPerBlock = blockLimit })
	f.becomeReady()
	testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{}, nil)))
	return f
}

func (f *fixture) attachProposer(t *testing.T) *frameRecorder {
	return f.attachGroup(t, f.builder.Block.Header.Proposer)
}

func (f *fixture) attachGroup(t *testing.T, groupID uint64) *frameRecorder {
	signer := newFrameRecorder(groupID)
	t.Cleanup(func() {
		close(signer.inbound)
		synctest.Wait()
	})
	go func() { _ = f.ServeSigner(signer) }()
	return signer
}

func (f *fixture) requestSegment(signer *frameRecorder, position types.Position, waitMs uint64) {
	request := &wire.SegmentRequest{Position: position, ParentRoot: f.builder.Block.Header.ComputeRoot(), WaitMs: waitMs, TimeoutMs: 500}
	signer.inbound <- wire.EncodeFrame(wire.KindSegmentRequest, request)
}

func (f *fixture) submitTransfers(t *testing.T, senders ...uint64) {
	_, err := f.Transfers.SubmitTransfers(t.Context(), f.builder.SignSequence(rand.New(rand.NewPCG(1, 2)), senders...))
	testchain.Check(t, err)
}

func (f *fixture) openLink(member uint64, keyByte byte) (*grid.Origin, *frameRecorder) {
	recorder := newFrameRecorder(member)
	origin := &grid.Origin{Endpoint: recorder, Entry: wire.PeerEntry{Member: member, PublicKey: types.EdKey{keyByte}}, Period: 1, SentPeriod: 1}
	f.Votes.OpenLink(origin)
	return origin, recorder
}

// finalizeHead gives the node the certificates of both vote rounds for the builder's latest block.
func (f *fixture) finalizeHead() {
	f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
	f.Chain.addCertificate(f.builder.ProveFinality())
}

func TestSegmentWaitsForACertificateAndATransferUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		signer, next := f.attachProposer(t), f.builder.Block.Header.Position.GetSuccessor()
		takeResponses := func(description string, expected int) []*wire.BuildResponse {
			t.Helper()
			return expectCount(t, description, takeMessages[wire.BuildResponse](t, signer, wire.KindBuildResponse), expected)
		}
		f.requestSegment(signer, next.GetSuccessor(), 0)
		expectCount(t, "proposals that skip a number", takeResponses("a skipped number", 1)[0].Proposals, 0)
		f.requestSegment(signer, next, 0)
		time.Sleep(400 * time.Millisecond)
		f.requestSegment(signer, next, 0)
		time.Sleep(499 * time.Millisecond)
		takeResponses("a replaced request", 0)
		time.Sleep(time.Millisecond)
		expectCount(t, "proposals after the timeout", takeResponses("the timeout", 1)[0].Proposals, 0)
		f.requestSegment(signer, next, 100)
		time.Sleep(200 * time.Millisecond)
		f.submitTransfers(t, 1)
		synctest.Wait()
		time.Sleep(99 * time.Millisecond)
		f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
		takeResponses("within wait_ms of the transfer", 0)
		time.Sleep(time.Millisecond)
		manifest := expectCount(t, "proposals", takeResponses("after wait_ms", 1)[0].Proposals, 1)[0].Manifest
		if manifest.Block.Header.Position != next || len(manifest.Block.Body.Results) != 1 || len(manifest.Block.Body.Certificates) != 1 {
			t.Errorf("the segment is %+v, expected position=%d with one transfer and one certificate", manifest.Block, next)
		}
	})
}

func TestOneSendersExcessIsBoundedByTimeAndLeavesAQuarterOfTheSlot(t *testing.T) {
	for _, test := range []struct {
		blockLimit    uint64
		waitMs        uint64
		expectedCount int
	}{{800, 0, 600}, {2400, 0, 3 * 256}, {8000, 0, 256 + 1000}, {8000, 150, 256 + 1200}} {
		synctest.Test(t, func(t *testing.T) {
			f := newStreamingFixture(t, test.blockLimit)
			signer := f.attachProposer(t)
			f.submitTransfers(t, slices.Repeat([]uint64{1}, 1500)...)
			f.requestSegment(signer, f.builder.Block.Header.Position.GetSuccessor(), test.waitMs)
			expectCount(t, "without a certificate", takeMessages[wire.BuildResponse](t, signer, wire.KindBuildResponse), 0)
			f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
			time.Sleep(time.Duration(test.waitMs) * time.Millisecond)
			responses := expectCount(t, "responses", takeMessages[wire.BuildResponse](t, signer, wire.KindBuildResponse), 1)
			expectCount(t, "transfers", responses[0].Proposals[0].Manifest.Block.Body.Results, test.expectedCount)
		})
	}
}

func TestSegmentStatusReportsFinalityAndAnImportThatHoldsTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 2000)
		signer := f.attachProposer(t)
		expectStatus := func(finalized, importing types.Position) {
			t.Helper()
			actual := expectCount(t, "statuses", takeMessages[wire.SegmentStatus](t, signer, wire.KindSegmentStatus), 1)[0]
			if expected := (wire.SegmentStatus{SegmentLimit: 8, FinalizedPosition: finalized, ImportingPosition: importing}); *actual != expected {
				t.Fatalf("status=%+v, expected %+v", *actual, expected)
			}
		}
		expectStatus(types.Position{}, types.Position{})
		f.finalizeHead()
		finalized := f.builder.Block.Header.Position
		expectStatus(finalized, types.Position{})
		large := f.builder.ExtendSlot(f.builder.SignSequence(rand.New(rand.NewPCG(1, 2)), slices.Repeat([]uint64{1}, types.PartTransfers+1)...))
		f.Chain.mutex.Lock()
		f.imports.fetched = append(f.imports.fetched, large)
		f.segmentStatus.sendChange()
		expectStatus(finalized, large.Header.Position)
		time.Sleep(f.getSegmentDuration(importingStatusInterval))
		expectStatus(finalized, large.Header.Position)
		f.Chain.mutex.Unlock()
		f.imports.finishImport(&f.imports.fetched, large)
		expectStatus(finalized, types.Position{})
	})
}

func TestOnlyTwoSegmentsAtOnePositionAreEvidence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		expectEvidence := func(block *types.SignedBlock, expectedCount int) {
			t.Helper()
			testchain.Check(t, f.Gossip.ValidateGossip(gossip.TopicBlock, ssz.Encode(block)))
			synctest.Wait()
			expectCount(t, "evidence", f.Chain.validator.GetCandidates(2).BlockEvidence, expectedCount)
		}
		for range 3 {
			expectEvidence(f.builder.ExtendSlot(nil), 0)
		}
		other := f.builder.Fork()
		expectEvidence(f.builder.ExtendSlot(nil), 0)
		expectEvidence(other.ExtendSlot(other.SignSequence(rand.New(rand.NewPCG(1, 2)), 1)), 1)
	})
}

func TestTransfersFollowTheProposerOfTheHead(t *testing.T) {
	f := newStreamingFixture(t, 100)
	drawn := f.builder.Block.Header.Proposer
	for view := uint64(1); f.builder.Block.Header.Proposer == drawn; view++ {
		block := f.builder.ExtendAt(types.NewSegmentPosition(1, view, 1), state.Candidates{Certificates: f.builder.CertifyBlock()}, nil)
		testchain.Check(t, f.Chain.ImportFetched(block))
	}
	routes := expectCount(t, "routes without a certificate", f.Chain.validator.ListStreamingRoutes(1), 2)
	if expected := f.builder.Block.Header.Proposer; routes[0].GroupID != expected || routes[1].GroupID != drawn {
		t.Errorf("routes=%v, expected those of the head's proposer=%d and of its parent's, %d", routes, expected, drawn)
	}
	f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
	expectCount(t, "routes with a certificate", f.Chain.validator.ListStreamingRoutes(1), 1)
}

func TestAnyKeptRouteOfTheHeadsProposerServes(t *testing.T) {
	f := newStreamingFixture(t, 100)
	other := f.builder.Fork()
	route := other.SignRoute(wire.RouteNode{PublicKey: types.EdKey{1}})
	for route.Route.GroupID != f.builder.Block.Header.Proposer {
		other.Extend(1, state.Candidates{}, nil)
		route = other.SignRoute(wire.RouteNode{PublicKey: types.EdKey{1}})
	}
	testchain.Check(t, f.Chain.validator.ValidateRoute(route, true, f.GetTimeMs()))
	expectCount(t, "nodes of the route for a later slot", f.Chain.validator.ListStreamingRoutes(1)[0].Nodes, 1)
}

func readHistogram(t *testing.T, registry *prometheus.Registry, name string) (count uint64, sum float64) {
	families, err := registry.Gather()
	testchain.Check(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetHistogram().GetSampleCount(), family.GetMetric()[0].GetHistogram().GetSampleSum()
		}
	}
	return 0, 0
}

func TestFinalityMetricsCountEachTransferAndClosedSlotOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		for range 2 {
			f.submitTransfers(t, 1, 1, 2)
			time.Sleep(time.Second)
		}
		testchain.Check(t, f.Chain.ImportFetched(f.builder.ExtendSlot(f.builder.SignSequence(rand.New(rand.NewPCG(1, 2)), 1, 1, 2))))
		f.finalizeHead()
		f.clockSlot.Store(2)
		testchain.Check(t, f.Chain.ImportFetched(f.builder.Extend(1, state.Candidates{Certificates: f.builder.CertifyBlock()}, nil)))
		f.finalizeHead()
		if count, sum := readHistogram(t, f.Metrics.Registry, "puddlewick_transfer_finality_seconds"); count != 3 || sum != 6 {
			t.Errorf("transfer_finality_seconds has count=%d and sum=%g, expected 3 and 6", count, sum)
		}
		if count, sum := readHistogram(t, f.Metrics.Registry, "puddlewick_slot_segments"); count != 1 || sum != 2 {
			t.Errorf("slot_segments has count=%d and sum=%g, expected 1 and 2", count, sum)
		}
	})
}

// An epoch of 8 slots with 6 segments each has more headers than the 32 of an anchor before version 3.
func TestCheckpointSyncCarriesLongAnchorsAndTheWindow(t *testing.T) {
	source, f := newFixture(t, 1, testchain.UseVersion3), newFixture(t, 1, testchain.UseVersion3)
	builder, referenced := source.builder, types.Transfer{Sender: 1, Amount: 1, ExpirySlot: types.MaxSlot, Reference: [16]byte{1}}
	first := builder.SignTransfer(referenced)
	var blocks []*types.SignedBlock
	for transfers := types.Transfers(first[:]); builder.Block.Header.GetSlot() < 15; transfers = nil {
		blocks = append(blocks, builder.Extend(1, state.Candidates{Certificates: builder.CertifyBlock()}, transfers))
		for range 5 {
			blocks = append(blocks, builder.ExtendSlot(nil))
		}
	}
	hash := first.ComputeHash()
	referenced.Nonce, referenced.PreviousHash = 1, [8]byte(hash[:])
	for _, node := range []*fixture{source, f} {
		node.clockSlot.Store(16)
	}
	for _, block := range blocks {
		testchain.Check(t, source.Chain.ImportFetched(block))
	}
	source.finalizeHead()
	newScheduler(source.Node).runEpochMaintenance(source.snapshot.Load())
	anchor, err := source.EvaluateSnapshot().GetAnchor()
	testchain.Check(t, err)
	if len(anchor.Headers) <= 32 {
		t.Fatalf("the anchor has header_count=%d, expected over 32", len(anchor.Headers))
	}
	f.adoptCheckpoint(t, source)
	f.restartNode(t)
	duplicate := builder.Extend(1, state.Candidates{Certificates: builder.CertifyBlock()}, builder.SignTransfer(referenced)[:])
	for _, block := range append(blocks, duplicate)[f.EvaluateSnapshot().GetHead().Header.Height:] {
		err = errors.Join(err, f.Chain.ImportFetched(block))
	}
	if err != nil || duplicate.Body.Results[0] != types.ResultDuplicate {
		t.Errorf("error=%v and result=%d, expected the import of a duplicate", err, duplicate.Body.Results[0])
	}
}

func TestQueuedSegmentWithAnInvalidSignatureFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		for _, isValid := range []bool{true, false} {
			transfers := f.builder.SignSequence(rand.New(rand.NewPCG(1, 2)), 1, 2, 1)
			if !isValid {
				transfers.Get(2).GetSignature()[32]++
			}
			block := f.builder.ExtendSlot(transfers)
			testchain.Check(t, f.Gossip.ValidateGossip(gossip.TopicBlock, ssz.Encode(block)))
			synctest.Wait()
			if snapshot := f.EvaluateSnapshot(); (snapshot.GetHead().Header == block.Header) != isValid || snapshot.HasHeaderFailed(&block.Header) == isValid {
				t.Errorf("is_valid=%t: head position=%d after the segment at %d", isValid, snapshot.GetHead().Header.Position, block.Header.Position)
			}
		}
	})
}

func TestViewChangeIsBuiltDuringAnImportAndFitsAPush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 200_000)
		f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
		f.submitTransfers(t, slices.Repeat([]uint64{0, 1, 3}, gossip.MaxPushedTransfers/3+1)...)
		other, position := f.builder.Fork(), types.NewSegmentPosition(1, 1, 1)
		large := other.ExtendSlot(other.SignSequence(rand.New(rand.NewPCG(1, 2)), slices.Repeat([]uint64{2}, types.PartTransfers+1)...))
		f.imports.fetched = append(f.imports.fetched, large)
		backup := f.builder.Fork()
		backup.ExtendAt(position, state.Candidates{Certificates: backup.CertifyBlock()}, nil)
		signer := f.attachGroup(t, backup.Block.Header.Proposer)
		f.requestSegment(signer, position, 0)
		responses := expectCount(t, "responses", takeMessages[wire.BuildResponse](t, signer, wire.KindBuildResponse), 1)
		expectCount(t, "transfers", expectCount(t, "proposals", responses[0].Proposals, 1)[0].Manifest.Block.Body.Results, gossip.MaxPushedTransfers)
	})
}

func TestViewChangeNeedsNoTransferOnAnUnfinalizedParentOfAnEarlierSlot(t *testing.T) {
	for _, test := range []struct {
		name                        string
		slot                        uint64
		parentSenders               []uint64
		isFinalized, isTransferLate bool
		expectedCount               int
	}{
		{name: "unfinalized parent", slot: 2, parentSenders: []uint64{1}, expectedCount: 1},
		{name: "transfer during wait_ms", slot: 2, parentSenders: []uint64{1}, isTransferLate: true, expectedCount: 1},
		{name: "parent finalized during wait_ms", slot: 2, parentSenders: []uint64{1}, isFinalized: true},
		{name: "empty parent", slot: 2},
		{name: "parent of the same slot", slot: 1, parentSenders: []uint64{1}},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newStreamingFixture(t, 100)
				// The grandparent's transfer must not count as the parent's.
				for _, senders := range [][]uint64{{3}, test.parentSenders} {
					testchain.Check(t, f.Chain.ImportFetched(f.builder.ExtendSlot(f.builder.SignSequence(rand.New(rand.NewPCG(1, 2)), senders...))))
				}
				f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
				f.clockSlot.Store(int64(test.slot))
				backup, position := f.builder.Fork(), types.NewSegmentPosition(test.slot, 1, 1)
				backup.ExtendAt(position, state.Candidates{Certificates: backup.CertifyBlock()}, nil)
				signer := f.attachGroup(t, backup.Block.Header.Proposer)
				f.requestSegment(signer, position, 100)
				time.Sleep(99 * time.Millisecond)
				if test.isFinalized {
					f.finalizeHead()
				}
				expectedTransferCount := 0
				if test.isTransferLate {
					f.submitTransfers(t, 2)
					expectedTransferCount = 1
				}
				expectCount(t, "responses within wait_ms", takeMessages[wire.BuildResponse](t, signer, wire.KindBuildResponse), 0)
				time.Sleep(time.Millisecond)
				responses := expectCount(t, "responses after wait_ms", takeMessages[wire.BuildResponse](t, signer, wire.KindBuildResponse), test.expectedCount)
				if test.expectedCount == 1 {
					block := expectCount(t, "proposals", responses[0].Proposals, 1)[0].Manifest.Block
					expectCount(t, "transfers", block.Body.Results, expectedTransferCount)
					return
				}
				time.Sleep(400 * time.Millisecond)
				responses = expectCount(t, "responses after timeout_ms", takeMessages[wire.BuildResponse](t, signer, wire.KindBuildResponse), 1)
				expectCount(t, "proposals", responses[0].Proposals, 0)
			})
		})
	}
}

func TestLaggingNodeFinalizesEachSegmentAtItsImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		origin, _ := f.openLink(1, 1)
		var blocks []*types.SignedBlock
		for range 3 {
			blocks = append(blocks, f.builder.ExtendSlot(nil))
			f.Votes.HandleLinkFrame(origin, wire.KindCertificate, encodePointCertificate(f.builder.ProveFinality()))
			synctest.Wait()
		}
		for _, block := range blocks {
			testchain.Check(t, f.Chain.ImportFetched(block))
			synctest.Wait()
			if finalized := f.EvaluateSnapshot().GetFinalized().Header; finalized != block.Header {
				t.Fatalf("finalized position=%d, expected %d", finalized.Position, block.Header.Position)
			}
		}
	})
}

func TestExcessIsBoundedOnAParentWithoutACertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 8000)
		draft := f.previews.newDraft(2)
		f.Chain.withLock(func() { f.segments.limitExcess(draft, f.Chain.chain.GetHead()) })
		if draft.MaxExcessCount != 1000 {
			t.Errorf("MaxExcessCount=%d, expected 1000", draft.MaxExcessCount)
		}
	})
}

func TestLargeHeadEndsStreamingUntilTheNextSegment(t *testing.T) {
	f := newStreamingFixture(t, 250_000)
	checkStreaming := func(block *types.SignedBlock, expected bool) {
		t.Helper()
		testchain.Check(t, f.Chain.ImportFetched(block))
		f.Chain.withLock(func() {
			if isStreaming := f.segments.isStreaming(); isStreaming != expected {
				t.Errorf("transfer_count=%d: is_streaming=%t, expected %t", block.Body.Transfers.Len(), isStreaming, expected)
			}
		})
	}
	signTransfers := func() types.Transfers {
		return f.builder.SignSequence(rand.New(rand.NewPCG(1, 2)), slices.Repeat([]uint64{1}, 65_537)...)
	}
	checkStreaming(f.builder.ExtendSlot(signTransfers()), false)
	f.clockSlot.Store(2)
	checkStreaming(f.builder.Extend(1, state.Candidates{Certificates: f.builder.CertifyBlock()}, signTransfers()), true)
}

func TestAnnouncedSegmentOfTheHeadsSlotIsFetchedWithinHalfAnInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, server := newStreamingFixture(t, 100), newStreamingFixture(t, 100)
		testchain.Check(t, server.Chain.ImportFetched(server.builder.ExtendSlot(nil)))
		statuses := servingPorts{server: server}.ListStatuses()
		statuses[0].ChangedAt, statuses[0].ReceivedAt = time.Now(), time.Now()
		f.setPeerPort(stalePeerPorts{servingPorts{server: server}, statuses})
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		go f.Syncer.Run(ctx)
		time.Sleep(f.getSegmentInterval() / 2)
		synctest.Wait()
		if actual, expected := f.EvaluateSnapshot().GetHead().Header, server.builder.Block.Header; actual != expected {
			t.Errorf("head position=%d, expected %d", actual.Position, expected.Position)
		}
	})
}

func TestPreviewCountsAsAnImportOnlyInTheFirstThirdOfItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newStreamingFixture(t, 100)
		signer := f.attachProposer(t)
		takeMessages[wire.SegmentStatus](t, signer, wire.KindSegmentStatus)
		f.clockSlot.Store(2)
		start := time.Now()
		f.clockOrigin.Store(&start)
		f.segmentStatus.notePreview(2)
		time.Sleep(f.Network.GetDuration(1)/3 - 2*time.Millisecond)
		statuses := takeMessages[wire.SegmentStatus](t, signer, wire.KindSegmentStatus)
		if actual := statuses[len(statuses)-1].ImportingPosition; actual.GetSlot() != 2 {
			t.Errorf("importing_position=%v in the first third, expected slot 2", actual)
		}
		time.Sleep(2 * time.Millisecond)
		actual := expectCount(t, "statuses at a third", takeMessages[wire.SegmentStatus](t, signer, wire.KindSegmentStatus), 1)[0]
		if !actual.ImportingPosition.IsZero() {
			t.Errorf("importing_position=%v after the first third, expected 0", actual.ImportingPosition)
		}
	})
}
