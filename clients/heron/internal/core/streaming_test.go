package core

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// streamTest is a ready node of member 0 whose head is the initial segment of slot 1. Its signer is that slot's proposer.
type streamTest struct {
	*testNode
	t      *testing.T
	first  *fixture.Node
	signer *testSigner
}

func newStreamTest(t *testing.T, blockLimit uint64) *streamTest {
	return newStreamTestWithInterval(t, blockLimit, 0)
}

func newStreamTestWithInterval(t *testing.T, blockLimit, intervalMs uint64) *streamTest {
	config := fixture.NewConfig()
	config.SlotDurationMs, config.MaxTransfersPerBlock = 6000, blockLimit
	network := fixture.NewNetworkOf(t, config, fixture.Shape{MemberCount: 12, GroupCount: 12, AccountCount: 12, Version: 3, SegmentIntervalMs: intervalMs})
	first := network.ExtendChain(network.Genesis, 1, false)[0]
	s := &streamTest{testNode: newTestNode(t, network, chain.Options{}, []*fixture.Node{first}), t: t, first: first}
	s.runTasks()
	s.signer = attachSigner(t, s.testNode, first.Header.Proposer, first.Header.Proposer)
	return s
}

func (s *streamTest) advanceClock(duration time.Duration) {
	s.network.Clock.Advance(duration)
	s.Sync.Tick()
}

func (s *streamTest) certifyBlock(block *fixture.Node) {
	s.Chain.AddCertificate(s.network.MakePlainCertificate(block), block.State.Committee)
}

func (s *streamTest) submitTransfers(transfers ...types.SignedTransfer) {
	for _, status := range s.Pool.Submit(transfers) {
		fixture.CheckError(s.t, status.Err)
	}
}

func (s *streamTest) requestSegment(parent *fixture.Node, waitMs, timeoutMs uint64) *Job {
	request := &wire.SegmentRequest{Position: parent.Header.Position.GetSuccessor(), ParentRoot: parent.Root, WaitMs: waitMs, TimeoutMs: timeoutMs}
	return s.signer.submitFrame(wire.KindSegmentRequest, request)
}

func (s *streamTest) checkWait(job *Job, expected time.Duration) {
	s.t.Helper()
	if wait := job.GetWait(); wait != expected {
		s.t.Fatalf("wait=%s, expected %s", wait, expected)
	}
}

// takeFrame decodes and removes the signer's latest frame of kind, or returns nil.
func takeFrame[T any](s *streamTest, kind byte) *T {
	payload, isReceived := s.signer.received[kind]
	if !isReceived {
		return nil
	}
	delete(s.signer.received, kind)
	message, err := ssz.Decode[T](payload)
	fixture.CheckError(s.t, err)
	return message
}

// takeProposal runs a due job, and returns the manifest of its answer, or nil if that is empty.
func (s *streamTest) takeProposal(job *Job) *types.BlockManifest {
	s.t.Helper()
	if job != nil {
		s.checkWait(job, 0)
		job.Run()
	}
	response := takeFrame[wire.BuildResponse](s, wire.KindBuildResponse)
	if response == nil {
		s.t.Fatal("the request has no answer")
	}
	if len(response.Proposals) == 0 {
		return nil
	}
	return &response.Proposals[0].Manifest
}

// takeLinkKeys returns the first key byte of each link that got a frame of kind, and forgets all frames.
func (s *streamTest) takeLinkKeys(kind byte) (keys []byte) {
	for _, frame := range s.linkFrames {
		if frame.Kind == kind {
			keys = append(keys, frame.key[0])
		}
	}
	s.linkFrames = nil
	return keys
}

// newOrigin returns node index of member. Its first key byte is 10 * member + index.
func newOrigin(member, index byte) grid.Origin {
	return grid.Origin{Key: types.EdKey{10*member + index}, Member: uint64(member)}
}

func checkEqual[T comparable](t *testing.T, name string, actual []T, expected ...T) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s=%v, expected %v", name, actual, expected)
	}
}

func TestSegmentWaitsForItsParentsCertificateAndATransfer(t *testing.T) {
	s := newStreamTest(t, 16)
	job := s.requestSegment(s.first, 200, 1000)
	s.checkWait(job, time.Second)
	s.advanceClock(300 * time.Millisecond)
	s.Pool.ReceiveBatch(1, &wire.TransferBatch{Slot: 2, Transfers: s.network.MakeTransfers(1, nil, 3, 5)})
	s.checkWait(job, 700*time.Millisecond)
	s.certifyBlock(s.first)
	s.checkWait(job, 200*time.Millisecond)
	s.advanceClock(200 * time.Millisecond)
	manifest := s.takeProposal(job)
	if manifest == nil || manifest.TransferCount != 3 || manifest.Block.Body.GetCertificate().Data.BlockRoot != s.first.Root {
		t.Fatalf("manifest=%+v, expected 3 transfers and the parent's certificate", manifest)
	}
}

func TestSegmentRequestIsReplacedTimesOutOrIsRefused(t *testing.T) {
	s := newStreamTest(t, 2)
	s.certifyBlock(s.first)
	replaced, job := s.requestSegment(s.first, 0, 500), s.requestSegment(s.first, 0, math.MaxUint64)
	s.checkWait(replaced, 0)
	replaced.Run()
	if takeFrame[wire.BuildResponse](s, wire.KindBuildResponse) != nil {
		t.Fatal("a replaced request got an answer")
	}
	s.checkWait(job, s.Config.Slots(2))
	job = s.requestSegment(s.first, 0, 100)
	s.advanceClock(100 * time.Millisecond)
	if s.takeProposal(job) != nil {
		t.Fatal("a segment was built without a transfer")
	}
	full := s.network.ContinueSlot(s.first, s.network.MakeTransfers(1, nil, 2, 5)...)
	fixture.ImportBlocks(t, s.Chain, full)
	next, foreignView := s.first.Header.Position.GetSuccessor(), uint64(1)
	for s.first.State.GetSchedule().GetBackup(s.Chain.Rules.GenesisRoot, 1+foreignView) == s.first.Header.Proposer {
		foreignView++
	}
	for name, request := range map[string]wire.SegmentRequest{
		"unknown parent":   {Position: next},
		"initial":          {Position: s.first.Header.Position, ParentRoot: s.network.Genesis.Root},
		"skipped number":   {Position: next.GetSuccessor(), ParentRoot: s.first.Root},
		"another proposer": {Position: types.NewSegmentPosition(1, foreignView, 1), ParentRoot: s.first.Root},
		"bulk parent":      {Position: next.GetSuccessor(), ParentRoot: full.Root},
	} {
		request.TimeoutMs = 1000
		if s.signer.submitFrame(wire.KindSegmentRequest, &request) != nil || s.takeProposal(nil) != nil {
			t.Fatalf("%s: the request was not refused at once", name)
		}
	}
}

func TestBulkSenderLeavesRoomInASlot(t *testing.T) {
	s := newStreamTest(t, 1024)
	s.certifyBlock(s.first)
	s.submitTransfers(s.network.MakeTransfers(1, nil, 1024, 1)...)
	s.submitTransfers(s.network.MakeTransfers(2, nil, 10, 1)...)
	counts := []uint64{s.takeProposal(s.requestSegment(s.first, 0, 100)).TransferCount}
	s.advanceClock(5 * time.Second)
	counts = append(counts, s.takeProposal(s.requestSegment(s.first, 0, 100)).TransferCount)
	checkEqual(t, "transfer counts", counts, 768, 992)
}

func TestExcessOfAFileFollowsTheTimeSinceTheParentsCertificate(t *testing.T) {
	s := newStreamTest(t, 4096)
	s.certifyBlock(s.first)
	s.submitTransfers(s.network.MakeTransfers(1, nil, 4096, 1)...)
	counts := []uint64{s.takeProposal(s.requestSegment(s.first, 0, 100)).TransferCount}
	s.advanceClock(2 * s.Chain.GetSegmentInterval())
	counts = append(counts, s.takeProposal(s.requestSegment(s.first, 0, 100)).TransferCount)
	checkEqual(t, "transfer counts", counts, 256+1024, 256+2048)
}

func TestManifestAndPushOfALargeSegmentCompleteEachOther(t *testing.T) {
	for _, isManifestFirst := range []bool{true, false} {
		s := newStreamTest(t, 4096)
		s.Links.OpenLink(newOrigin(1, 1), 1)
		segment := s.network.ContinueSlot(s.first, s.network.MakeTransfers(1, nil, 1025, 1)...)
		steps := []func(){func() {
			block, err := s.Links.HandleFrame(newOrigin(1, 1), wire.Frame{Kind: wire.KindPush, Payload: segment.GetEncoding()})
			fixture.CheckError(t, err)
			s.ImportAccepted(block)
		}, func() {
			_, err := s.ValidateGossip(types.EdKey{}, gossip.TopicManifest, ssz.Marshal(segment.BuildManifest()))
			fixture.CheckError(t, err)
		}}
		if isManifestFirst {
			slices.Reverse(steps)
		}
		for _, step := range steps {
			step()
		}
		checkEqual(t, "served parts", s.Parts.CopyKnownParts(segment.BuildManifest().AllocateBlock()), 0, 1)
	}
}

func TestStreamingEndsWithTwoBulkSlotsOrAnOldJustification(t *testing.T) {
	s := newStreamTest(t, 2)
	transfers, head := s.network.MakeTransfers(1, nil, 4, 1), s.first
	var states []bool
	for slot := 2; slot <= 6; slot++ {
		head = s.network.ExtendChain(head, 1, true)[0]
		fixture.ImportBlocks(t, s.Chain, head)
		for ; slot <= 3 && len(transfers) > 2*(3-slot); transfers = transfers[1:] {
			head = s.network.ContinueSlot(head, transfers[0])
			fixture.ImportBlocks(t, s.Chain, head)
		}
		states = append(states, s.Chain.IsStreaming())
	}
	for _, slotCount := range []int{3, 1} {
		s.network.Clock.Advance(s.Config.Slots(slotCount))
		states = append(states, s.Chain.IsStreaming())
	}
	checkEqual(t, "is_streaming", states, true, false, false, false, true, true, false)
}

func TestInitialBlockWaitsForTheLastSegmentsCertificate(t *testing.T) {
	s := newStreamTest(t, 16)
	last := s.network.ContinueSlot(s.first)
	fixture.ImportBlocks(t, s.Chain, last)
	s.advanceClock(s.Config.Slots(1) + 100*time.Millisecond)
	job := s.signer.submitFrame(wire.KindBuildRequest, &wire.BuildRequest{Slot: 2})
	s.checkWait(job, 400*time.Millisecond)
	s.certifyBlock(last)
	s.checkWait(job, 0)
}

func TestSegmentStatusFollowsFinalityAndAnAssembly(t *testing.T) {
	s := newStreamTest(t, 2048)
	update := func() *wire.SegmentStatus {
		s.Signers.UpdateSigners()
		return takeFrame[wire.SegmentStatus](s, wire.KindSegmentStatus)
	}
	if status := update(); status == nil || *status != (wire.SegmentStatus{SegmentLimit: fixture.SegmentLimit}) || update() != nil {
		t.Fatalf("status=%+v, expected one with only the limit", status)
	}
	checkEqual(t, "kinds", s.signer.kinds[:4], wire.KindClockSurvey, wire.KindSegmentStatus, wire.KindNodeClock, wire.KindNodeStatus)
	s.Chain.AddCertificate(s.network.MakeBlockProof(s.first), s.first.State.Committee)
	if status := update(); status == nil || status.FinalizedPosition != s.first.Header.Position {
		t.Fatalf("status=%+v, expected the finalized position", status)
	}
	large := s.network.ContinueSlot(s.first, s.network.MakeTransfers(1, nil, 1025, 1)...)
	_, err := s.ValidateGossip(types.EdKey{}, gossip.TopicManifest, ssz.Marshal(large.BuildManifest()))
	fixture.CheckError(t, err)
	for index, expected := range []types.Position{large.Header.Position, large.Header.Position, large.Header.Position, {}} {
		if status := update(); status == nil || status.ImportingPosition != expected {
			t.Fatalf("status=%+v after %d ms, expected importing_position=%d", status, 250*index, expected)
		}
		s.advanceClock(250 * time.Millisecond)
	}
}

func TestBuilderPushesAndReceiverRelaysOnce(t *testing.T) {
	s := newStreamTest(t, 16)
	for _, origin := range []grid.Origin{newOrigin(0, 1), newOrigin(1, 1), newOrigin(1, 2), newOrigin(1, 3), newOrigin(2, 1)} {
		s.Links.OpenLink(origin, 1)
	}
	s.Links.SetSelected(map[types.EdKey]bool{newOrigin(1, 3).Key: true})
	s.certifyBlock(s.first)
	s.submitTransfers(s.network.MakeTransfers(1, nil, 1, 5)...)
	header := s.takeProposal(s.requestSegment(s.first, 0, 100)).Block.Header
	signature := fixture.SignAsGroup(header.Proposer, s.Chain.Rules.Domains.Block.ComputeMessage(header.Root()))
	s.signer.submitFrame(wire.KindPublishHeader, &types.SignedBlockHeader{Header: header, Signature: signature}).Run()
	checkEqual(t, "pushed links", s.takeLinkKeys(wire.KindPush), 13, 21, 1, 11)

	view := s.Chain.GetView()
	built, err := s.Chain.Store.ReadBlock(view.Head)
	fixture.CheckError(t, err)
	foreign := s.network.ContinueSlot(&fixture.Node{Block: built, State: view.HeadState})
	own := s.network.ContinueSlot(foreign)
	push := func(origin grid.Origin, encoding []byte) (isAccepted bool) {
		block, _ := s.Links.HandleFrame(origin, wire.Frame{Kind: wire.KindPush, Payload: encoding})
		if block != nil {
			s.ImportAccepted(block)
		}
		return block != nil
	}
	results := []bool{push(newOrigin(1, 1), foreign.GetEncoding()), push(newOrigin(2, 1), foreign.GetEncoding())}
	results = append(results, push(newOrigin(2, 1), own.WithSignature(signature).GetEncoding()), push(newOrigin(0, 1), own.GetEncoding()))
	checkEqual(t, "is_accepted", results, true, false, false, true)
	checkEqual(t, "relayed links", s.takeLinkKeys(wire.KindPush), 1)
	checkEqual(t, "banned", s.banned, newOrigin(2, 1).Key)
	_, err = s.ValidateGossip(types.EdKey{}, gossip.TopicBlock, own.GetEncoding())
	fixture.CheckError(t, err) // A pushed block does not count on the topic.
}

func TestRoundTripCoversTwoThirdsOfTheStake(t *testing.T) {
	s := newStreamTest(t, 16)
	for member := byte(1); member < 12; member++ {
		s.Links.OpenLink(newOrigin(member, 0), 1)
	}
	const tickDuration = time.Second
	// runSlot returns the number of pings. Member m answers after baseDelay + m ms.
	runSlot := func(baseDelay time.Duration) (pingCount int) {
		for range 6 {
			startedAt := s.Chain.Clock.Monotonic()
			s.Links.SendPings()
			pings := s.linkFrames
			s.linkFrames, pingCount = nil, pingCount+len(pings)
			for _, ping := range pings {
				s.advanceClock(startedAt + baseDelay + time.Duration(ping.key[0]/10)*time.Millisecond - s.Chain.Clock.Monotonic())
				_, err := s.Links.HandleFrame(newOrigin(ping.key[0]/10, 0), wire.Frame{Kind: wire.KindPong, Payload: ping.Payload})
				fixture.CheckError(t, err)
			}
			s.advanceClock(startedAt + tickDuration - s.Chain.Clock.Monotonic())
		}
		return pingCount
	}
	checkEqual(t, "first ping counts", []int{runSlot(0), runSlot(0)}, 11, 11)
	pingCounts := []int{runSlot(0), runSlot(0), runSlot(0), runSlot(0)}
	checkEqual(t, "later ping counts", slices.Sorted(slices.Values(pingCounts)), 2, 3, 3, 3)
	checkEqual(t, "round_trip_ms", []uint64{s.Links.GetRoundTripMs()}, 7)
	for range 5 {
		runSlot(80 * time.Millisecond)
	}
	checkEqual(t, "round_trip_ms on a longer route", []uint64{s.Links.GetRoundTripMs()}, 87)
	for range 20 {
		_, _ = s.Links.HandleFrame(newOrigin(1, 0), wire.NewFrame(wire.KindPing, &wire.Ping{Sequence: 1}))
	}
	checkEqual(t, "answer count", []int{len(s.takeLinkKeys(wire.KindPong))}, 8+2*fixture.SegmentLimit)
}

func TestLaterSegmentsStatusGoesToOnePeer(t *testing.T) {
	s := newStreamTest(t, 16)
	var pacer StatusPacer
	var receivers [][]byte
	takeDue := func() {
		peers, _ := pacer.TakeDue(s.Core, func() []types.EdKey { return []types.EdKey{{0}, {1}, {2}} })
		receivers = append(receivers, nil)
		for _, key := range peers {
			receivers[len(receivers)-1] = append(receivers[len(receivers)-1], key[0])
		}
	}
	takeDue()
	head := s.first
	for range 2 {
		head = s.network.ContinueSlot(head)
		fixture.ImportBlocks(t, s.Chain, head)
		takeDue()
	}
	s.advanceClock(4 * time.Second)
	takeDue()
	takeDue()
	head = s.network.ExtendChain(head, 1, true)[0]
	fixture.ImportBlocks(t, s.Chain, head)
	takeDue()
	s.advanceClock(2 * time.Second)
	fixture.ImportBlocks(t, s.Chain, s.network.ExtendChain(head, 1, true)...)
	takeDue()
	checkEqual(t, "receivers", []string{fmt.Sprint(receivers)}, "[[0 1 2] [1] [2] [0 1] [] [0 1 2] [0]]")
}

// SYNC-FETCH-2, SYNC-FETCH-3: a node that has missed a push fetches the segment I / 2 after a peer's status.
func TestAnnouncedSegmentIsFetchedAfterHalfAnInterval(t *testing.T) {
	for _, intervalMs := range []uint64{0, 100} {
		s := newStreamTestWithInterval(t, 16, intervalMs)
		status := s.BuildStatus()
		status.Head = s.network.ContinueSlot(s.first).Header
		s.Sync.RecordStatus(syncer.Peer{Key: types.EdKey{1}, Member: 1}, status)
		task, wait := s.Sync.NextTask()
		if limit := s.Chain.GetSegmentInterval() / 2; task != nil || wait != limit {
			t.Fatalf("task=%v and wait=%s, expected nil and %s", task, wait, limit)
		}
		s.advanceClock(wait)
		if task, _ = s.Sync.NextTask(); task == nil {
			t.Fatalf("task=nil after wait=%s, expected a fetch", wait)
		}
	}
}

// addRoutes gives each of the slots 1 to 5 its proposer's route, to a node whose first key byte is the slot.
func (s *streamTest) addRoutes() {
	rules := s.Chain.Rules
	for slot := uint64(1); slot <= 5; slot++ {
		route := wire.Route{GroupID: s.first.State.GetSchedule().GetProposer(rules.GenesisRoot, slot), Slot: slot}
		route.Nodes = []wire.RouteNode{{PublicKey: types.EdKey{byte(slot)}}}
		signature := fixture.SignAsGroup(route.GroupID, rules.Domains.Route.ComputeMessage(ssz.Root(&route)))
		fixture.CheckError(s.t, s.Gossip.Routes.Add(&wire.SignedRoute{Route: route, Signature: signature}))
	}
}

func TestStreamingForwardsToTheCurrentProposerAndTheBackups(t *testing.T) {
	s := newStreamTest(t, 4096)
	s.addRoutes()
	transfers := s.network.MakeTransfers(1, nil, 1102, 1)
	var plan ForwardPlan
	var cursors [6]DeliveryCursor
	forward := func(expectedCounts ...int) {
		t.Helper()
		plan = s.PlanForwarding(plan)
		var counts []int
		for index, target := range plan.Targets {
			checkEqual(t, "target", target.PublicKey[:1], byte(index+1))
			counts = append(counts, len(takeAllBatches(s.Core, &cursors[index], plan.GetDelivery(target))))
		}
		checkEqual(t, "transfer counts", counts, expectedCounts...)
	}
	s.submitTransfers(transfers[0])
	forward(1, 1, 1, 1)
	checkEqual(t, "dialed count", []int{len(plan.Dialed)}, 5)
	s.submitTransfers(transfers[1])
	forward(0, 0, 0, 0)
	s.advanceClock(plan.Wait)
	forward(1, 0, 0, 0)
	s.advanceClock(plan.Wait)
	forward(0, 1, 1, 1)
	s.submitTransfers(transfers[2:]...)
	forward(1100, 1100, 1022, 1022)
	fixture.ImportBlocks(t, s.Chain, s.network.ContinueSlot(s.first, transfers[:1000]...))
	cursors[0] = DeliveryCursor{}
	forward(102, 0, 0, 0)
}

func TestUncertifiedViewChangeTakesNoTransfersFromTheProposer(t *testing.T) {
	s := newStreamTest(t, 16)
	s.addRoutes()
	s.certifyBlock(s.first)
	own, forwarded := s.network.MakeTransfers(1, nil, 2, 5), s.network.MakeTransfers(2, nil, 1, 5)
	s.submitTransfers(own...)
	s.Pool.ReceiveBatch(1, &wire.TransferBatch{Slot: 2, Transfers: forwarded})
	viewChange := s.network.ProposeAt(s.first, types.NewSegmentPosition(1, 1, 1), transition.Proposal{
		Certificates: []*types.Certificate{s.network.MakePlainCertificate(s.first)}, Transfers: slices.Concat(own, forwarded),
	})
	fixture.ImportBlocks(t, s.Chain, viewChange)
	countUnsent := func() int {
		plan := s.PlanForwarding(ForwardPlan{})
		return len(takeAllBatches(s.Core, new(DeliveryCursor), plan.GetDelivery(plan.Targets[0])))
	}
	counts := []int{countUnsent(), int(s.takeProposal(s.requestSegment(s.first, 0, 100)).TransferCount)}
	s.certifyBlock(viewChange)
	s.advanceClock(s.Config.Slots(1))
	checkEqual(t, "transfer counts", append(counts, countUnsent(), s.Pool.CountAvailable()), 2, 3, 0, 0)
}

func TestHeadsProposerGetsTheTransfersOfItsSlotAfterMissedHasChanged(t *testing.T) {
	s := newStreamTest(t, 16)
	schedule, genesisRoot := *s.first.State.GetSchedule(), s.Chain.Rules.GenesisRoot
	substitute := (s.first.Header.Proposer + 1) % 12
	schedule.Proposer = substitute
	checkEqual(t, "proposers", []uint64{schedule.GetActingProposer(genesisRoot, 1), schedule.GetActingProposer(genesisRoot, 2)},
		substitute, schedule.GetProposer(genesisRoot, 2))
}

func TestPushThatOvertakesItsParentIsRelayedAfterIt(t *testing.T) {
	s := newStreamTest(t, 16)
	s.Links.OpenLink(newOrigin(0, 1), 1)
	s.Links.OpenLink(newOrigin(1, 1), 1)
	parent := s.network.ContinueSlot(s.first)
	child := s.network.ContinueSlot(parent)
	_, _ = s.Links.HandleFrame(newOrigin(1, 1), wire.Frame{Kind: wire.KindPush, Payload: child.GetEncoding()})
	checkEqual(t, "links before the parent", s.takeLinkKeys(wire.KindPush))
	fixture.ImportBlocks(t, s.Chain, parent)
	s.FollowHead()
	checkEqual(t, "links after the parent", s.takeLinkKeys(wire.KindPush), 1)
	checkEqual(t, "head", []types.Root{s.Chain.GetView().Head.Root}, child.Root)
}

func TestSegmentIsGossipedOnlyIfItsPushMissesAMember(t *testing.T) {
	for linkedCount, expected := range map[byte]bool{10: true, 11: false} {
		s := newStreamTest(t, 16)
		for member := range linkedCount {
			s.Links.OpenLink(newOrigin(member+1, 0), 1)
		}
		fixture.CheckError(t, s.submitBlock(s.network.ContinueSlot(s.first).Block, true))
		checkEqual(t, "is_gossiped", []bool{s.published[gossip.TopicBlock] != nil}, expected)
	}
}

func TestOnlyTheProposerVerifiesForwardedTransfersAtOnce(t *testing.T) {
	s := newStreamTest(t, 16)
	s.Pool.ReceiveBatch(1, &wire.TransferBatch{Slot: 2, Transfers: s.network.MakeTransfers(1, nil, 1, 5)})
	counts := []int{s.Pool.CountAvailable()}
	s.advanceClock(s.Config.Slots(1))
	s.Pool.ReceiveBatch(1, &wire.TransferBatch{Slot: 3, Transfers: s.network.MakeTransfers(2, nil, 1, 5)})
	counts = append(counts, s.Pool.CountAvailable())
	s.advanceClock(s.Pool.VerifyDueBatches())
	s.Pool.VerifyDueBatches()
	checkEqual(t, "candidate counts", append(counts, s.Pool.CountAvailable()), 1, 1, 2)
}

func TestPushedSegmentWithoutACertificateIsGossipedAndSoAreLaterOnes(t *testing.T) {
	s := newStreamTest(t, 16)
	for member := range byte(11) {
		s.Links.OpenLink(newOrigin(member+1, 0), 1)
	}
	parent := s.first
	publish := func(isCertified bool) (isGossiped [2]bool) {
		clear(s.published)
		parent = s.network.ContinueSlot(parent)
		fixture.CheckError(t, s.submitBlock(parent.Block, true))
		fixture.ImportBlocks(t, s.Chain, parent)
		isGossiped[0] = s.published[gossip.TopicBlock] != nil
		if isCertified {
			s.certifyBlock(parent)
		}
		s.advanceClock(s.Pusher.GossipUncertified())
		s.Pusher.GossipUncertified()
		isGossiped[1] = s.published[gossip.TopicBlock] != nil
		return isGossiped
	}
	checkEqual(t, "gossiped at once and later", [][2]bool{publish(true), publish(false), publish(true)},
		[2]bool{false, false}, [2]bool{false, true}, [2]bool{true, true})
}

func TestPingsKeepToOneLinkUntilItLeavesTwoUnanswered(t *testing.T) {
	s := newStreamTest(t, 16)
	s.Links.OpenLink(newOrigin(1, 0), 1)
	s.Links.OpenLink(newOrigin(1, 1), 1)
	s.advanceClock(5 * time.Second)
	for range 4 {
		s.Links.SendPings()
		s.advanceClock(s.Config.Slots(1))
	}
	keys := s.takeLinkKeys(wire.KindPing)
	checkEqual(t, "pinged links", keys, keys[0], keys[0], 21-keys[0], 21-keys[0])
}

func TestStoppingNodeRefusesBuildsAndWaitsForItsSegmentsCertificate(t *testing.T) {
	s := newStreamTest(t, 16)
	s.certifyBlock(s.first)
	s.submitTransfers(s.network.MakeTransfers(1, nil, 1, 5)...)
	header := s.takeProposal(s.requestSegment(s.first, 0, 100)).Block.Header
	waiting := s.requestSegment(s.first, 1000, 2000)
	s.BeginHandover()
	s.Signers.UpdateSigners()
	if status := takeFrame[wire.NodeStatus](s, wire.KindNodeStatus); status.State != 0 || s.takeProposal(waiting) != nil {
		t.Fatalf("state=%d, expected 0 and an empty answer to the open request", status.State)
	}
	states := []bool{s.IsHandedOver()}
	signature := fixture.SignAsGroup(header.Proposer, s.Chain.Rules.Domains.Block.ComputeMessage(header.Root()))
	s.signer.submitFrame(wire.KindPublishHeader, &types.SignedBlockHeader{Header: header, Signature: signature}).Run()
	states = append(states, s.IsHandedOver())
	s.certifyBlock(&fixture.Node{Block: s.Signers.FindBuiltBlock(header.Root()), State: s.Chain.GetView().HeadState})
	checkEqual(t, "is_handed_over", append(states, s.IsHandedOver()), false, false, true)
}

func TestViewChangeTakesAtMostWhatIsPushed(t *testing.T) {
	s := newStreamTest(t, 65_536)
	s.certifyBlock(s.first)
	s.submitTransfers(s.network.MakeTransfers(1, nil, wire.MaxPushedTransfers+1, 1)...)
	block := s.Builder.buildSegment(s.Chain.GetView().Head, s.first.State, types.NewSegmentPosition(1, 1, 1))
	checkEqual(t, "transfer count", []int{len(block.Body.Transfers)}, wire.MaxPushedTransfers)
}

func TestEmptyViewChangeNeedsAnUnfinalizedParentOfAnEarlierSlotWithATransfer(t *testing.T) {
	const wait, timeout = 200 * time.Millisecond, time.Second
	for name, test := range map[string]struct {
		slot                                                   uint64
		isParentEmpty, isFinalized, isCertificateLate, isBuilt bool
	}{
		"unfinalized parent":        {slot: 2, isBuilt: true},
		"late certificate":          {slot: 2, isCertificateLate: true, isBuilt: true},
		"finalized during the wait": {slot: 2, isFinalized: true},
		"empty parent":              {slot: 2, isParentEmpty: true},
		"parent of the same slot":   {slot: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStreamTest(t, 16)
			var transfers []types.SignedTransfer
			if !test.isParentEmpty {
				transfers = s.network.MakeTransfers(1, nil, 1, 5)
			}
			parent := s.network.ContinueSlot(s.first, transfers...)
			fixture.ImportBlocks(t, s.Chain, parent)
			if !test.isCertificateLate {
				s.certifyBlock(parent)
			}
			s.advanceClock(s.Config.Slots(int(test.slot) - 1))
			position := types.NewSegmentPosition(test.slot, 1, 1)
			backup := parent.State.GetSchedule().GetSegmentProposer(s.Chain.Rules.GenesisRoot, position)
			s.signer = attachSigner(t, s.testNode, backup, backup)
			job := s.signer.submitFrame(wire.KindSegmentRequest, &wire.SegmentRequest{
				Position: position, ParentRoot: parent.Root, WaitMs: uint64(wait.Milliseconds()), TimeoutMs: uint64(timeout.Milliseconds()),
			})
			if job == nil {
				t.Fatal("the request was refused")
			}
			if test.isFinalized || test.isBuilt && !test.isCertificateLate {
				s.checkWait(job, wait)
			}
			if test.isFinalized {
				s.Chain.AddCertificate(s.network.MakeBlockProof(parent), parent.State.Committee)
			}
			s.advanceClock(wait)
			if test.isCertificateLate {
				s.checkWait(job, timeout-wait)
				s.certifyBlock(parent)
			}
			if !test.isBuilt {
				s.checkWait(job, timeout-wait)
				s.advanceClock(timeout - wait)
			}
			manifest := s.takeProposal(job)
			if (manifest != nil) != test.isBuilt {
				t.Fatalf("manifest=%+v, expected isBuilt=%t", manifest, test.isBuilt)
			}
			if test.isBuilt && (manifest.TransferCount != 0 || manifest.Block.Header.Position != position ||
				manifest.Block.Body.GetCertificate().Data.BlockRoot != parent.Root) {
				t.Fatalf("manifest=%+v, expected position=%d, no transfer and the parent's certificate", manifest, position)
			}
		})
	}
}

func TestNodeThatIsBehindFinalizesEachSegmentAtItsImport(t *testing.T) {
	s := newStreamTest(t, 16)
	second := s.network.ContinueSlot(s.first)
	third := s.network.ContinueSlot(second)
	for groupID := range uint64(12) {
		signer := attachSigner(t, s.testNode, groupID, groupID)
		for _, segment := range []*fixture.Node{second, third} {
			data := types.NewFinalizeData(segment.Header.Position, segment.Root, segment.Header.SetsRoot)
			signer.submitFrame(wire.KindSubmitVote, &wire.SubmittedVote{Vote: *s.network.MakeVote(data, groupID), IsCarrier: true})
		}
	}
	s.Votes.ApplyResults()
	fixture.ImportBlocks(t, s.Chain, second)
	s.Votes.ApplyResults()
	s.Votes.ApplyResults()
	checkEqual(t, "finalized", []types.Root{s.Chain.GetView().Finalized.Root}, second.Root)
}

func TestBackupThatHasTakenOverGetsTransfersByItsRouteForALaterSlot(t *testing.T) {
	s := newStreamTest(t, 16)
	s.addRoutes()
	viewChange := s.network.ProposeAt(s.first, types.NewSegmentPosition(1, 1, 1), transition.Proposal{
		Certificates: []*types.Certificate{s.network.MakePlainCertificate(s.first)},
	})
	fixture.ImportBlocks(t, s.Chain, viewChange)
	s.certifyBlock(viewChange)
	// The group is neither the proposer nor the backup of this route's slot, as after a change of missed.
	route := wire.Route{GroupID: viewChange.Header.Proposer, Slot: 3, Nodes: []wire.RouteNode{{PublicKey: types.EdKey{9}}}}
	signature := fixture.SignAsGroup(route.GroupID, s.Chain.Rules.Domains.Route.ComputeMessage(ssz.Root(&route)))
	fixture.CheckError(t, s.Gossip.Routes.AddWithoutProposerCheck(&wire.SignedRoute{Route: route, Signature: signature}))
	s.submitTransfers(s.network.MakeTransfers(1, nil, 1, 5)...)
	var urgentKeys []byte
	for _, target := range s.PlanForwarding(ForwardPlan{}).Targets {
		if !target.isStandby {
			urgentKeys = append(urgentKeys, target.PublicKey[0])
		}
	}
	checkEqual(t, "targets that get each batch", urgentKeys, 2, 9)
}

// SEGMENT-BULK-1: a slot's backlog gets children.
func TestInitialSegmentIsLargeOnlyAboveItsOwnLimit(t *testing.T) {
	s := newStreamTest(t, 250_000)
	transfers := s.network.MakeTransfers(1, nil, 65_537, 1)
	initial := s.network.ExtendChain(s.first, 1, true, transfers...)[0]
	fixture.ImportBlocks(t, s.Chain, initial)
	parent, _ := s.Chain.Proposals.FindSegmentParent(initial.Root, initial.Header.Position.GetSuccessor(), initial.Header.Proposer)
	checkEqual(t, "is_streaming, has_child, is_bulk", []bool{s.Chain.IsStreaming(), parent != nil, s.Chain.GetView().IsHeadBulk(s.Config)}, true, true, false)
}
