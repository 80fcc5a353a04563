package core

import (
	"context"
	"crypto/ed25519"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// testNode is a core whose requests are function calls.
type testNode struct {
	*Core
	network *fixture.Network
	peers   []*testNode
	// corruptedKind is the kind of request whose responses this node damages.
	corruptedKind byte
	// editFrame, if set, replaces each data frame of this node's responses.
	editFrame func(data []byte) []byte
	// requestError, if set, is the outcome of each request to this node.
	requestError error
	// onRequest, if set, runs before this node answers, and may replace the request.
	onRequest func(kind byte, payload []byte) []byte
	// onResponseFrame, if set, runs after this node has handled a frame of a response.
	onResponseFrame func()
	banned          []types.EdKey
	// published holds the latest message of each topic, and partRequest the latest request to a builder.
	published   map[string][]byte
	partRequest *wire.PartSet
	linkFrames  []linkFrame
}

type linkFrame struct {
	key types.EdKey
	wire.Frame
}

func newTestNode(t testing.TB, network *fixture.Network, options chain.Options, blocks []*fixture.Node, peers ...*testNode) *testNode {
	n := &testNode{network: network, peers: peers, published: map[string][]byte{}}
	n.Core = New(Options{
		Chain: network.OpenChain(t, vfs.NewMem(), options), Environment: n, PublicKey: network.GetPublicKey("node", 0),
		Sign: func(message []byte) types.EdSignature {
			return types.EdSignature(ed25519.Sign(network.GetKey("node", 0), message))
		},
	})
	fixture.ImportBlocks(t, n.Chain, blocks...)
	return n
}

func (n *testNode) Request(_ context.Context, peer types.EdKey, request wire.Frame, handle func([]byte) error) error {
	server, kind, payload := n.peers[peer[0]], request.Kind, request.Payload
	if server.onRequest != nil {
		payload = server.onRequest(kind, payload)
	}
	if server.requestError != nil {
		return server.requestError
	}
	return server.ServeRequest(kind, payload, func(_ int, payload io.Reader) error {
		data, err := io.ReadAll(payload)
		if err != nil {
			return err
		}
		if kind == server.corruptedKind {
			data[len(data)/2]++
		}
		if server.editFrame != nil {
			data = server.editFrame(data)
		}
		if n.onResponseFrame != nil {
			defer n.onResponseFrame()
		}
		return handle(data)
	})
}

func (*testNode) RunParallel(workers []func()) {
	for _, worker := range workers {
		worker()
	}
}

func (n *testNode) Ban(peer types.EdKey, _ error) {
	n.banned = append(n.banned, peer)
}

func (n *testNode) GetPeerSources() (hasBootNode, hasBookEntry bool)          { return len(n.peers) > 0, false }
func (n *testNode) Publish(topic string, data []byte)                         { n.published[topic] = data }
func (n *testNode) BanOrigin(origin grid.Origin, cause error)                 { n.Ban(origin.Key, cause) }
func (n *testNode) RequestBuilderParts(_ wire.RouteNode, parts *wire.PartSet) { n.partRequest = parts }
func (n *testNode) SendOnLink(key types.EdKey, frame wire.Frame) {
	n.linkFrames = append(n.linkFrames, linkFrame{key, frame})
}

func (*testNode) SetVoteTimer(time.Duration)                      {}
func (*testNode) OnAssemblyStarted()                              {}
func (*testNode) OnVoteActions(*grid.Actions)                     {}
func (*testNode) OnChainChange(_, _ *chain.View, _ *chain.Import) {}
func (*testNode) OnFailedBlock()                                  {}

// runSlots receives the peers' statuses and runs all tasks, for slotCount slots.
func (n *testNode) runSlots(slotCount int) {
	for slot := range slotCount {
		if slot > 0 {
			n.network.Clock.Advance(n.Config.Slots(1))
		}
		for index, peer := range n.peers {
			n.Sync.RecordStatus(syncer.Peer{Key: types.EdKey{byte(index)}, Member: uint64(index % fixture.MemberCount)}, peer.BuildStatus())
		}
		n.Sync.Tick()
		n.RunSlotDuties()
		n.runTasks()
	}
}

// runUntilSettled lets the peers vouch, and passes the slot that a node without a recent block proof waits. The head does not age.
func (n *testNode) runUntilSettled() {
	for index := range n.peers {
		n.Sync.RecordSynced(types.EdKey{byte(index)})
	}
	n.runSlots(1)
	n.network.Clock.Elapsed += n.Config.Slots(1)
	n.runSlots(1)
}

func (n *testNode) runTasks() {
	for task, _ := n.Sync.NextTask(); task != nil; task, _ = n.Sync.NextTask() {
		n.Sync.CompleteTask(task, n.Fetcher.RunTask(context.Background(), task))
	}
}

func (n *testNode) runBackfill() {
	for n.Fetcher.RunBackfill(context.Background(), 0) {
	}
}

func (n *testNode) checkStateAndHead(t testing.TB, expectedState syncer.State, expectedHead *fixture.Node) {
	t.Helper()
	if actual, head := n.Sync.RefreshState(), n.Chain.GetView().Head; actual != expectedState || head.Root != expectedHead.Root {
		t.Fatalf("state=%s with head slot=%d, expected %s with slot=%d", actual, head.Header.Position, expectedState, expectedHead.Header.Position)
	}
}

// SYNC-JUMP-2 and SYNC-BACKFILL-1: a lying server costs a retry, whatever it lies about.
func TestJoinPastALyingServerThenBackfill(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	transfers := network.MakeTransfers(1, nil, 1, 5)
	blocks := network.ExtendChain(network.Genesis, 21, true, transfers...)
	liar, honest := newTestNode(t, network, chain.Options{}, blocks), newTestNode(t, network, chain.Options{}, blocks)
	for _, kind := range []byte{2, 3, 4, 6} {
		liar.corruptedKind = kind
		joiner := newTestNode(t, network, chain.Options{}, nil, liar, honest)
		joiner.runUntilSettled()
		joiner.checkStateAndHead(t, syncer.Ready, blocks[20])
		ids := []types.TransferID{fixture.GetID(&transfers[0])}
		if status := joiner.Pool.GetStatuses(ids, nil)[0]; rule.GetCode(status.Err) != rule.CodeHistoryUnavailable ||
			!slices.Equal(joiner.banned, []types.EdKey{{0}}) {
			t.Fatalf("kind=%d: status error=%v with %d bans, expected history_unavailable and a ban of the liar", kind, status.Err, len(joiner.banned))
		}
		joiner.runBackfill()
		if status := joiner.Pool.GetStatuses(ids, nil)[0]; status.Stage != pool.StageFinalized || joiner.Chain.GetView().Earliest.Header.GetSlot() != 0 {
			t.Fatalf("kind=%d: status=%+v after the backfill, expected a finalized one", kind, status)
		}
	}
}

func TestNodeOnAnUnbridgeableBranchUsesCheckpointSyncAndKeepsItsTransfers(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	transfers := network.MakeTransfers(1, nil, 2, 5)
	blocks, minority := network.ExtendChain(network.Genesis, 45, true), network.ExtendChain(network.Genesis, 45, false, transfers...)
	pruned := newTestNode(t, network, chain.Options{RetainEpochs: 1}, blocks)
	n := newTestNode(t, network, chain.Options{}, minority, pruned)
	n.Pool.Submit(transfers)
	n.runUntilSettled()
	n.checkStateAndHead(t, syncer.Ready, blocks[44])
	if count := n.Pool.GetQueuedCount(); count != 2 || n.Chain.FindInTree(minority[44].Root) != nil {
		t.Fatalf("queued count=%d, expected 2 and no block of the old branch", count)
	}
}

func TestReadinessWithAnOldHead(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 3, true)
	network.Clock.Advance(network.Rules.Config.Slots(10))
	n := newTestNode(t, network, chain.Options{}, nil, newTestNode(t, network, chain.Options{}, blocks))
	attachSigner(t, n, 0, 0)
	n.runSlots(3)
	n.checkStateAndHead(t, syncer.Syncing, blocks[2]) // It has never been synced.
	n.Chain.Store.MarkSynced()
	n.runSlots(2)
	n.checkStateAndHead(t, syncer.Ready, blocks[2])
	network.Clock.UnixMs -= 5 * int64(n.Config.SlotDurationMs)
	n.checkStateAndHead(t, syncer.Syncing, blocks[2])
	n.runSlots(1)
	n.checkStateAndHead(t, syncer.Syncing, blocks[2]) // It waits for a slot.
	n.runSlots(2)
	n.checkStateAndHead(t, syncer.Ready, blocks[2])
	n.Sync.RemovePeer(types.EdKey{})
	n.Sync.Tick()
	n.checkStateAndHead(t, syncer.Syncing, blocks[2])
}

func TestPinIsEstablishedByBackfillAndAWrongOneIsFatal(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 21, true)
	server := newTestNode(t, network, chain.Options{}, blocks)
	n := newTestNode(t, network, chain.Options{Pin: &store.Pin{Root: blocks[7].Root, Epoch: 1}}, nil, server)
	n.runSlots(1)
	n.checkStateAndHead(t, syncer.Syncing, blocks[20])
	if n.BuildStatus().FinalizedHorizon.GetSlot() != 0 {
		t.Fatal("the status reports finality before the pin is established")
	}
	n.runBackfill()
	n.runUntilSettled()
	n.checkStateAndHead(t, syncer.Ready, blocks[20])
	defer func() {
		if recover() == nil {
			t.Fatal("a wrong pin is not fatal")
		}
	}()
	newTestNode(t, network, chain.Options{Pin: &store.Pin{Root: blocks[6].Root, Epoch: 1}}, blocks)
}

func TestDivergenceAndRecovery(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 6, true)
	n := newTestNode(t, network, chain.Options{}, blocks[:2], newTestNode(t, network, chain.Options{}, blocks))
	n.Chain.Rules.DistortStateRoot = func(*state.State, types.Root) types.Root { return types.Root{1} }
	n.runSlots(2)
	n.checkStateAndHead(t, syncer.Diverged, blocks[1])
	if files, _ := n.Chain.Store.FS.List("/node/diverged/" + blocks[2].Root.String()); len(files) != 3 || len(n.banned) != 0 {
		t.Fatalf("saved files=%v with %d bans, expected 3 files and no ban", files, len(n.banned))
	}
	n.Chain.Rules.DistortStateRoot = nil
	n.runSlots(1)
	n.runUntilSettled()
	n.checkStateAndHead(t, syncer.Ready, blocks[5])
}

// SYNC-FETCH-2: known blocks with ascending slots are progress, however long they take in all.
func TestFetchOutlastsASlowPrefixOfKnownBlocks(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 21, false)
	peer := newTestNode(t, network, chain.Options{}, blocks)
	peer.onRequest = func(byte, []byte) []byte {
		return ssz.Marshal(&wire.BlocksAfterRequest{Count: wire.MaxBlocksPerRequest, Locator: []types.Root{network.Genesis.Root}})
	}
	n := newTestNode(t, network, chain.Options{}, blocks[:19], peer)
	n.onResponseFrame = func() { network.Clock.Elapsed += 2 * time.Second }
	n.runSlots(1)
	n.checkStateAndHead(t, syncer.Syncing, blocks[20])
}

// The locator's doubling distances pass from the node's own branch over slots 48 to 66, the common ones that the peer retains.
func TestMinorityBranchRejoinsThroughAPruningPeer(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 2)
	common := network.ExtendChain(network.Genesis, 48, false)
	// One certificate finalizes nothing, but makes slot 48 the source of the majority's first proof.
	common = append(common, network.ExtendChain(common[47], 1, true)...)
	common = append(common, network.ExtendChain(common[48], 17, false)...)
	majority := network.ExtendChain(common[65], 24, true)
	minority := network.ExtendChain(common[65], 70, false, network.MakeTransfers(1, nil, 1, 5)...)
	peer := newTestNode(t, network, chain.Options{RetainEpochs: 1}, slices.Concat(common, majority))
	network.Clock.Advance(peer.Config.Slots(16))
	if slot := peer.BuildStatus().EarliestSlot; slot != 48 {
		t.Fatalf("the peer has earliest_slot=%d, expected 48", slot)
	}
	n := newTestNode(t, network, chain.Options{}, slices.Concat(common, minority), peer)
	n.runSlots(3)
	n.checkStateAndHead(t, syncer.Syncing, majority[23])
}

// SYNC-FETCH-2: a response without a later block ends the fetch.
func TestRepeatedKnownBlockEndsTheFetch(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 21, false)
	slow, requestCount := newTestNode(t, network, chain.Options{}, blocks), 0
	slow.onRequest = func(byte, []byte) []byte {
		requestCount++
		if requestCount > 4 {
			t.Fatalf("request count=%d, expected at most 2 in each of the two passes", requestCount)
		}
		network.Clock.Elapsed += 2 * time.Second
		return ssz.Marshal(&wire.BlocksAfterRequest{Count: 1, Locator: []types.Root{network.Genesis.Root}})
	}
	n := newTestNode(t, network, chain.Options{}, blocks[:19], slow, newTestNode(t, network, chain.Options{}, blocks[:20]))
	n.runSlots(1)
	n.checkStateAndHead(t, syncer.Syncing, blocks[19]) // Without a recent certificate, readiness takes another slot.
	if requestCount == 0 || len(n.banned) != 0 {
		t.Fatalf("the slow peer got %d requests and %d bans, expected at least 1 and none", requestCount, len(n.banned))
	}
}

// SYNC-FETCH-3: a fetch of ascending known blocks stays open, and another member has delivered by its third request.
func TestPeerThatSendsOnlyKnownBlocksDelaysNoOtherPeer(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 21, false)
	slow, requestCount := newTestNode(t, network, chain.Options{}, blocks), 0
	n := newTestNode(t, network, chain.Options{}, blocks[:19], slow, newTestNode(t, network, chain.Options{}, blocks[:20]))
	slow.onRequest = func(_ byte, _ []byte) []byte {
		n.runTasks() // A node's task loop runs concurrently with each fetch.
		parent := network.Genesis
		if requestCount > 0 {
			parent = blocks[min(requestCount, 18)-1]
		}
		requestCount++
		if requestCount >= 3 {
			n.checkStateAndHead(t, syncer.Syncing, blocks[19])
		}
		if requestCount > 20 {
			t.Fatalf("request count=%d, expected the fetch to end at the first repeated block", requestCount)
		}
		network.Clock.Elapsed += 2 * time.Second
		return ssz.Marshal(&wire.BlocksAfterRequest{Count: 1, Locator: []types.Root{parent.Root}})
	}
	n.runSlots(1)
	n.checkStateAndHead(t, syncer.Syncing, blocks[19]) // Without a recent certificate, readiness takes another slot.
	if requestCount < 3 || len(n.banned) != 0 {
		t.Fatalf("the slow peer got %d requests and %d bans, expected at least 3 and none", requestCount, len(n.banned))
	}
}

func FuzzServeRequest(f *testing.F) {
	network := fixture.NewNetwork(f, fixture.NewConfig(), 1)
	n := &testNode{}
	n.Core = New(Options{Chain: network.OpenChain(f, vfs.NewMem(), chain.Options{}), Environment: n})
	fixture.ImportBlocks(f, n.Chain, network.ExtendChain(network.Genesis, 11, true)...)
	for kind := range byte(10) {
		f.Add(kind, []byte{})
		f.Add(kind, append(network.Genesis.Header.StateRoot[:], 36, 0, 0, 0, 9, 0, 0, 0, 0, 0, 0, 0))
	}
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		if err := n.ServeRequest(kind, payload, func(int, io.Reader) error { return nil }); err != nil && GetResponseKind(err) == 3 {
			t.Fatalf("kind=%d gave the server error %v", kind, err)
		}
	})
}

func TestOrphanIsImportedAfterItsParent(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 2, true)
	n := newTestNode(t, network, chain.Options{}, nil)
	if _, err := n.ValidateGossip(types.EdKey{}, gossip.TopicBlock, blocks[1].GetEncoding()); rule.GetCode(err) != rule.CodeUnknownParent {
		t.Fatalf("error=%v, expected unknown_parent", err)
	}
	n.ImportAccepted(blocks[0].Block)
	n.runSlots(1)
	n.checkStateAndHead(t, syncer.Ready, blocks[1])
}

// The proof arrives on the importing goroutine, in the middle of a transition, so waiting for that would deadlock.
func TestBlockProofDoesNotWaitForARunningImport(t *testing.T) {
	network := newVersion2Network(t, 16)
	finalized, competitor := network.ProposeBlock(network.Genesis, 1, transition.Proposal{}), network.ProposeBlock(network.Genesis, 2, transition.Proposal{})
	n := newTestNode(t, network, chain.Options{}, []*fixture.Node{finalized})
	n.Chain.Hooks.ListUnverified = func(*state.State, *types.Block) []int {
		n.Chain.AddCertificate(network.MakeBlockProof(finalized), finalized.State.Committee)
		return nil
	}
	err := n.Chain.ImportBlock(competitor.Block)
	if view := n.Chain.GetView(); rule.GetCode(err) != rule.CodeUnknownParent || view.Finalized.Root != finalized.Root || view.Head.Root != finalized.Root {
		t.Fatalf("error=%v with head slot=%d, expected unknown_parent and slot 1 finalized", err, view.Head.Header.Position)
	}
}

func TestHigherHorizonAnnouncedDuringAPassCountsOnlyFromReadyPeers(t *testing.T) {
	for isPeerReady, expectedState := range map[bool]syncer.State{true: syncer.Syncing, false: syncer.Ready} {
		network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
		blocks := network.ExtendChain(network.Genesis, 4, true)
		peer := newTestNode(t, network, chain.Options{}, blocks)
		n := newTestNode(t, network, chain.Options{}, blocks[:3], peer)
		// An earlier status of that peer has settled the node.
		n.Sync.RecordSynced(types.EdKey{})
		n.Sync.RecordStatus(syncer.Peer{}, n.BuildStatus())
		network.Clock.Elapsed += n.Config.Slots(1)
		peer.onRequest = func(_ byte, payload []byte) []byte {
			status := peer.BuildStatus()
			status.IsReady, status.FinalizedHorizon = isPeerReady, types.NewPlainPosition(4)
			n.Sync.RecordStatus(syncer.Peer{}, status)
			return payload
		}
		n.runSlots(1)
		n.checkStateAndHead(t, expectedState, blocks[3])
	}
}

func TestMembersThatWereSlowAreNotAllAskedAtOnce(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.ExtendChain(network.Genesis, 3, true)
	peers := []*testNode{newTestNode(t, network, chain.Options{}, blocks), newTestNode(t, network, chain.Options{}, blocks)}
	n := newTestNode(t, network, chain.Options{}, blocks, peers...)
	n.runUntilSettled()
	announceNextBlock := func(indices ...int) {
		blocks = network.ExtendChain(blocks[len(blocks)-1], 1, true)
		for index, peer := range peers {
			fixture.ImportBlocks(t, peer.Chain, blocks...)
			if slices.Contains(indices, index) {
				n.Sync.RecordStatus(syncer.Peer{Key: types.EdKey{byte(index)}, Member: uint64(index)}, peer.BuildStatus())
			}
		}
		network.Clock.Advance(n.Config.Slots(1) / 5)
	}
	for index, peer := range peers {
		peer.onRequest = func(_ byte, payload []byte) []byte {
			peer.onRequest = nil
			network.Clock.Advance(max(n.Config.Slots(1)/5, 600*time.Millisecond))
			return payload
		}
		announceNextBlock(index)
		n.runTasks()
		n.checkStateAndHead(t, syncer.Ready, blocks[0])
	}
	announceNextBlock(0, 1)
	first, _ := n.Sync.NextTask()
	if second, _ := n.Sync.NextTask(); first == nil || second != nil {
		t.Fatalf("tasks are %v and %v, expected only the first", first, second)
	}
}

// The download hedges its own requests. On a slow link, a copy of a full anchor block for each task would make all time out.
func TestNoOtherTaskRequestsASlowAnchorBlock(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	blocks := network.ExtendChain(network.Genesis, 21, true)
	peers := []*testNode{newTestNode(t, network, chain.Options{}, blocks), newTestNode(t, network, chain.Options{}, blocks)}
	joiner, requestCount := newTestNode(t, network, chain.Options{}, nil, peers...), 0
	for _, peer := range peers {
		peer.onRequest = func(kind byte, payload []byte) []byte {
			if kind == wire.RequestAncestors && joiner.Chain.GetView().Head.Header.GetSlot() == 0 {
				requestCount++
				network.Clock.Elapsed += 2 * time.Second
				joiner.runTasks()
			}
			return payload
		}
	}
	joiner.runUntilSettled()
	if requestCount != 1 {
		t.Fatalf("the anchor block was requested %d times, expected 1", requestCount)
	}
	joiner.checkStateAndHead(t, syncer.Ready, blocks[20])
}

func TestFetchFindsTheForkWithoutDownloadingTheKnownBlocks(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 2)
	common := network.ExtendChain(network.Genesis, 30, false)
	better := network.ExtendChain(common[29], 34, false)
	own := network.ExtendChain(common[29], 33, false, network.MakeTransfers(1, nil, 1, 5)...)
	n := newTestNode(t, network, chain.Options{}, slices.Concat(common, own), newTestNode(t, network, chain.Options{}, slices.Concat(common, better)))
	frameCount := 0
	n.onResponseFrame = func() { frameCount++ }
	n.runSlots(1)
	n.checkStateAndHead(t, syncer.Syncing, better[33])
	if frameCount > len(better)+2 {
		t.Fatalf("frame count=%d, expected the %d new blocks and at most 2 of the 30 known ones", frameCount, len(better))
	}
}

func TestStartBeforeGenesisMarksTheStoreOnlyIfTheClockWasRight(t *testing.T) {
	for _, isClockRight := range []bool{true, false} {
		network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
		network.Clock.UnixMs = network.Rules.Config.SlotStartMs(-2)
		n := newTestNode(t, network, chain.Options{}, nil)
		n.runSlots(1)
		n.checkStateAndHead(t, syncer.Ready, network.Genesis)
		if !isClockRight {
			network.Clock.UnixMs = network.Rules.Config.SlotStartMs(100)
		}
		n.runSlots(4)
		if n.Chain.Store.WasSynced() != isClockRight || n.IsReady() != isClockRight {
			t.Fatalf("WasSynced=%t and IsReady=%t, expected %t for both", n.Chain.Store.WasSynced(), n.IsReady(), isClockRight)
		}
	}
}
