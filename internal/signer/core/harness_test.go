package core

import (
	"bytes"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/internal/signer/signerconfig"
	"puddlewick.example/puddlewick/internal/signer/signertest"
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	testSlotMs     = 6000
	testTotalStake = 300
	buildTimeoutMs = 2000
	// confirmTimeoutMs is for a block without transfers.
	confirmTimeoutMs = 1000
)

var clientNames = []string{"heron", "coot", "teal"}

// failer is the part of testing.T that rapid.T has too.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// mockNode follows SERVE-1 to SERVE-5 unless a field says otherwise.
type mockNode struct {
	segmentStatus *direct.SegmentStatus
	helloClient   string
	helloMember   uint64
	isDown        bool // dials fail
	isPaused      bool // dials hang, and it sends nothing
	state         uint8
	clockOffsetMs int64 // the error of its own clock
	peerDelayMs   int64 // how far peer_clock_ms is behind its own clock
	// isRoundTripPending withholds PeersAnswered.
	isRoundTripPending bool
	clockStake         uint64
	head               *signertest.Block
	isStuck            bool // it imports no block
	proposalSlots      []uint64
	// build and confirm return nil to give no answer.
	build   func(slot uint64) *direct.BuildResponse
	confirm func(root types.Root) *direct.ConfirmResponse

	isConnected bool
	dialCount   int
	received    []direct.Message
}

// harness runs a Core against mock nodes on a simulated clock. Messages take no time. It fails the
// test if a signature is released before its record and its log entry.
type harness struct {
	t       failer
	config  Config
	core    *Core
	nodes   []*mockNode
	head    *signertest.Block // the tip of the chain that produceBlocks extends
	timeMs  int64             // the true Unix time, which is also the monotonic clock
	skewMs  int64             // the error of the signer's clock
	pending []func() []Action

	disk   protection.Record
	logged []LogSignature
	stop   *Stop
	// actionsUntilCrash, if positive, counts down to a restart in the middle of an event's actions.
	actionsUntilCrash int
	// observeSignature, if set, is called for each new signature.
	observeSignature func(LogSignature)
}

// newHarness starts at slot 10. Node i runs client i mod clientCount.
func newHarness(t failer, nodeCount, clientCount int, options ...func(*harness)) *harness {
	key, err := bls.DeriveMasterKey(bytes.Repeat([]byte{1}, 32))
	if err != nil {
		t.Fatalf("%v", err)
	}
	chain := types.Config{GenesisTime: 1_800_000_000, SlotDurationMs: testSlotMs, SlotsPerCheckpoint: 4, MaxTransfersPerBlock: 10_000}
	h := &harness{t: t, timeMs: chain.SlotStartMs(10), head: signertest.NewGenesis(chain.SlotsPerCheckpoint),
		config: Config{Chain: chain, GenesisRoot: types.Root{9}, Key: key, RequiredClients: min(2, clientCount)}}
	for index := range nodeCount {
		client := clientNames[index%clientCount]
		h.config.Nodes = append(h.config.Nodes,
			signerconfig.Node{Client: client, Address: fmt.Sprintf("node%d:9001", index), PublicKey: types.EdKey{byte(index)}, Member: new(uint64)})
		node := &mockNode{helloClient: client + "/0.1.0", state: direct.StateReady,
			clockStake: testTotalStake, head: h.head, confirm: answerWith(direct.VerdictConfirmed)}
		node.build = func(slot uint64) *direct.BuildResponse {
			if node.head.Header.Position.GetSlot() >= slot {
				return &direct.BuildResponse{Slot: slot}
			}
			return node.head.ExtendCertified(slot, byte(100+index)).NewBuildResponse()
		}
		h.nodes = append(h.nodes, node)
	}
	for _, option := range options {
		option(h)
	}
	h.restartSigner()
	return h
}

// newVotingHarness returns a signer that is past its fence and has voted in slot 13.
func newVotingHarness(t failer, nodeCount, clientCount int) *harness {
	h := newHarness(t, nodeCount, clientCount)
	h.produceBlocks(3)
	h.requireVoteSlots(13)
	return h
}

func answerWith(verdict uint8) func(types.Root) *direct.ConfirmResponse {
	return func(root types.Root) *direct.ConfirmResponse {
		return &direct.ConfirmResponse{BlockRoot: root, Verdict: verdict}
	}
}

func neverConfirm(types.Root) *direct.ConfirmResponse { return nil }
func neverBuild(uint64) *direct.BuildResponse         { return nil }

func (h *harness) readTime() Time  { return Time{UnixMs: h.timeMs + h.skewMs, MonotonicMs: h.timeMs} }
func (h *harness) getSlot() uint64 { return uint64(h.config.Chain.SlotAt(h.timeMs)) }

func (h *harness) restartSigner() {
	h.core, h.pending = New(h.config, h.disk), nil
	for _, node := range h.nodes {
		node.isConnected = false
	}
	h.post(func() []Action { return h.core.HandleTimer(h.readTime()) })
}

// post delivers an event and everything that follows from it at the same instant.
func (h *harness) post(event func() []Action) {
	h.pending = append(h.pending, event)
	for eventCount := 0; len(h.pending) > 0; eventCount++ {
		if eventCount > 1000 {
			h.t.Fatalf("more than 1000 events at one instant")
		}
		event, h.pending = h.pending[0], h.pending[1:]
		for _, action := range event() {
			h.actionsUntilCrash--
			if h.actionsUntilCrash == 0 {
				h.restartSigner()
				break
			}
			h.executeAction(action)
		}
		h.core.PrecomputeFinalizeVote()
	}
}

func (h *harness) executeAction(action Action) {
	if h.stop != nil {
		h.t.Fatalf("action %T follows Stop", action)
	}
	switch action := action.(type) {
	case Dial:
		h.dialNode(action.Node)
	case Close:
		h.nodes[action.Node].isConnected = false
	case Persist:
		merged := action.Record
		merged.Merge(h.disk)
		if merged != action.Record {
			h.t.Fatalf("record=%+v lowers the stored %+v", action.Record, h.disk)
		}
		h.disk = action.Record
	case LogSignature:
		if action.Vote != nil && (h.disk.LastVoteSlot < action.Vote.Vote.Data.GetBlockPosition().GetSlot() ||
			h.disk.LockPosition.IsBefore(action.Vote.Vote.Data.Source.Position)) ||
			action.Header != nil && h.disk.LastBlockSlot < action.Header.Header.Position.GetSlot() {
			h.t.Fatalf("SIGNER-LOG-1: %+v precedes its record; stored %+v", action, h.disk)
		}
		if h.observeSignature != nil {
			h.observeSignature(action)
		}
		h.logged = append(h.logged, action)
	case Send:
		h.requireLogged(action.Message)
		for _, index := range action.Nodes {
			h.deliverToNode(index, action.Message)
		}
	case Stop:
		h.stop = &action
	}
}

func (h *harness) requireLogged(message direct.Message) {
	var signature types.BLSSignature
	switch message := message.(type) {
	case *direct.SubmitVote:
		signature, _ = message.Vote.Signature.Compress() // An invalid point matches no entry.
	case *direct.PublishHeader:
		signature = message.Signature
	case *direct.PublishBlock:
		signature = message.Manifest.Block.Signature
	default:
		return
	}
	if !slices.ContainsFunc(h.logged, func(entry LogSignature) bool {
		return entry.Vote != nil && entry.Vote.Signature == signature || entry.Header != nil && entry.Header.Signature == signature
	}) {
		h.t.Fatalf("SIGNER-LOG-1: %T is released before its log entry", message)
	}
}

func (h *harness) dialNode(index int) {
	node := h.nodes[index]
	if node.isConnected {
		h.t.Fatalf("Dial of node %d, which is connected", index)
	}
	node.dialCount++
	if node.isDown {
		h.pending = append(h.pending, func() []Action { return h.core.HandleDisconnected(h.readTime(), index) })
	} else if !node.isPaused {
		node.isConnected = true
		hello := &direct.Hello{Client: []byte(node.helloClient), DirectAddress: fmt.Appendf(nil, "public%d:9001", index), HighestVersion: types.LatestVersion}
		hello.Credential.Credential.Member = node.helloMember
		h.pending = append(h.pending, func() []Action { return h.core.HandleConnected(h.readTime(), index, hello) })
	}
}

func (h *harness) deliverToNode(index int, message direct.Message) {
	node := h.nodes[index]
	if !node.isConnected {
		return
	}
	node.received = append(node.received, message)
	switch message := message.(type) {
	case *direct.Attach:
		if node.segmentStatus != nil {
			h.queueMessage(index, node.segmentStatus)
		}
		h.queueMessage(index, h.newStatus(node))
		if node.state == direct.StateReady && int64(node.head.Header.Position.GetSlot()) >= h.config.Chain.SlotAt(h.timeMs)-4 {
			h.queueMessage(index, node.head.NewOffer())
		}
		if !node.isRoundTripPending {
			h.queueMessage(index, &direct.PeersAnswered{})
		}
	case *direct.BuildRequest:
		if response := node.build(message.Slot); response != nil {
			h.queueMessage(index, response)
		}
	case *direct.ConfirmRequest:
		if response := node.confirm(message.Proposal.Manifest.Block.Root()); response != nil {
			h.queueMessage(index, response)
		}
	}
}

func (h *harness) newStatus(node *mockNode) *direct.NodeStatus {
	return &direct.NodeStatus{State: node.state, PeerClockMs: uint64(h.timeMs + node.clockOffsetMs - node.peerDelayMs),
		Head: node.head.Header, ProposalSlots: node.proposalSlots}
}

// queueMessage puts a NodeClock before a NodeStatus (SERVE-1).
func (h *harness) queueMessage(index int, message direct.Message) {
	if node := h.nodes[index]; message.FrameKind() == direct.KindNodeStatus {
		h.queueMessage(index, &direct.NodeClock{ClockMs: uint64(h.timeMs + node.clockOffsetMs), ClockStake: node.clockStake, TotalStake: testTotalStake})
	}
	if node := h.nodes[index]; node.isConnected && !node.isPaused {
		h.pending = append(h.pending, func() []Action {
			if !node.isConnected {
				return nil
			}
			return h.core.HandleMessage(h.readTime(), index, message)
		})
	}
}

func (h *harness) sendMessage(index int, message direct.Message) {
	h.queueMessage(index, message)
	h.post(func() []Action { return nil })
}

func (h *harness) sendStatuses() {
	for index, node := range h.nodes {
		h.sendMessage(index, h.newStatus(node))
	}
}

// advanceTime fires the signer's timer exactly when it asks, and sends statuses at each slot start.
func (h *harness) advanceTime(durationMs int64) {
	for endMs := h.timeMs + durationMs; h.timeMs < endMs; {
		wakeTimeMs, slotStartMs := h.core.GetWakeTimeMs(), h.timeMs-(h.timeMs-h.config.Chain.SlotStartMs(0)+1000*testSlotMs)%testSlotMs+testSlotMs
		if wakeTimeMs <= h.timeMs {
			h.t.Fatalf("wake time=%d, expected after now=%d", wakeTimeMs, h.timeMs)
		}
		h.timeMs = min(endMs, wakeTimeMs, slotStartMs)
		if h.timeMs == wakeTimeMs {
			h.post(func() []Action { return h.core.HandleTimer(h.readTime()) })
		}
		if h.timeMs == slotStartMs {
			h.sendStatuses()
		}
	}
}

func (h *harness) importBlock(block *signertest.Block, indices ...int) {
	for _, index := range indices {
		node := h.nodes[index]
		if block.Header.Outranks(node.head.Header) {
			node.head = block
			h.sendMessage(index, h.newStatus(node))
		}
		h.sendMessage(index, block.NewOffer())
	}
}

// produceBlocks advances by count slots, with a certified block in each.
func (h *harness) produceBlocks(count int) {
	for range count {
		h.advanceTime(testSlotMs)
		h.head = h.head.ExtendCertified(h.getSlot(), 0)
		for index, node := range h.nodes {
			if !node.isStuck {
				h.importBlock(h.head, index)
			}
		}
	}
}

func (h *harness) killNode(index int) {
	node := h.nodes[index]
	node.isDown = true
	if node.isConnected {
		node.isConnected = false
		h.post(func() []Action { return h.core.HandleDisconnected(h.readTime(), index) })
	}
}

// scheduleProposal lists a slot on every node.
func (h *harness) scheduleProposal(slot uint64) {
	for _, node := range h.nodes {
		node.proposalSlots = []uint64{slot}
	}
	h.sendStatuses()
}

func (h *harness) listVotes() (votes []*types.SignedVote) {
	for _, entry := range h.logged {
		if entry.Vote != nil && !entry.Vote.Vote.Data.IsFinalize() {
			votes = append(votes, entry.Vote)
		}
	}
	return votes
}

func (h *harness) requireVoteSlots(expected ...uint64) {
	h.t.Helper()
	var slots []uint64
	for _, signed := range h.listVotes() {
		slots = append(slots, signed.Vote.Data.Position.GetSlot())
	}
	if !slices.Equal(slots, expected) {
		h.t.Fatalf("voted in slots %v, expected %v", slots, expected)
	}
}

// requireBuilders checks which nodes built the signed blocks.
func (h *harness) requireBuilders(expected ...int) {
	h.t.Helper()
	var builders []int
	for _, entry := range h.logged {
		if entry.Header != nil {
			builders = append(builders, int(entry.Header.Header.StateRoot[0])-100)
		}
	}
	if !slices.Equal(builders, expected) {
		h.t.Fatalf("signed the blocks of nodes %v, expected %v", builders, expected)
	}
}

// requireCurrentNodes checks each list's current connection; -1 stands for none.
func (h *harness) requireCurrentNodes(expected ...int) {
	h.t.Helper()
	var current []int
	for _, list := range h.core.lists {
		current = append(current, -1)
		if list.current != nil {
			current[len(current)-1] = list.current.node
		}
	}
	if !slices.Equal(current, expected) {
		h.t.Fatalf("current nodes=%v, expected %v", current, expected)
	}
}

func listReceived[M direct.Message](node *mockNode) (messages []M) {
	for _, message := range node.received {
		if typed, isMatch := message.(M); isMatch {
			messages = append(messages, typed)
		}
	}
	return messages
}

// requireCounts checks how many messages of one type each node has received.
func requireCounts[M direct.Message](h *harness, expected ...int) {
	h.t.Helper()
	var counts []int
	for _, node := range h.nodes {
		counts = append(counts, len(listReceived[M](node)))
	}
	if !slices.Equal(counts, expected) {
		h.t.Fatalf("the nodes received %v of %T, expected %v", counts, *new(M), expected)
	}
}
