package core

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
	"puddlewick.example/puddlewick/internal/testing/simulation"
)

func TestSimulation(t *testing.T) {
	simulation.Test(t, simulation.Options{NewNode: newSimulatedNode,
		NewDisk: func(string) (simulation.Disk, error) { return simulatedDisk{vfs.NewCrashableMem()}, nil }})
}

// simulatedDisk loses all unsynced data in half of the crashes, and random parts of it in the others.
type simulatedDisk struct{ *vfs.MemFS }

func (d simulatedDisk) Snapshot(random *rand.Rand) (simulation.Disk, error) {
	return simulatedDisk{d.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))})}, nil
}

// coroutine runs a loop that blocks on requests in lockstep with the simulator.
type coroutine struct {
	resume    func() (struct{}, bool)
	stop      func()
	suspend   func(struct{}) bool
	isBlocked bool
}

type simulatedSigner struct {
	*Signer
	host          *simulation.Host
	connectionID  int
	jobs          []*Job
	concurrentJob *Job
}

func (s *simulatedSigner) Refuse(cause error) { s.host.Fail(cause) }

func (s *simulatedSigner) Send(frames ...wire.Frame) {
	for _, frame := range frames {
		s.host.SendSignerFrame(s.connectionID, simulation.Frame(frame))
	}
}

// simulatedNode does for a Core what the packages node, p2p and direct do.
type simulatedNode struct {
	*Core
	simulation.Environment
	peers        []int
	signers      []*simulatedSigner
	pacer        StatusPacer
	isSubscribed bool
	// voteTimerID identifies the latest timer, since the simulator cannot stop one.
	voteTimerID  int
	coroutines   []*coroutine
	running      *coroutine
	timeRequests []func(context.Context)
	isClosed     bool
	// answersDueAt and echoDueAt belong to scheduleLoops.
	answersDueAt, echoDueAt time.Duration
	// lastSlot is the slot of the last slot duties, and view the chain of the last maintenance.
	lastSlot int64
	view     *chain.View
	plan     ForwardPlan
	cursors  map[types.EdKey]DeliveryCursor
}

func newSimulatedNode(environment simulation.Environment) (simulation.Node, error) {
	n := &simulatedNode{Environment: environment, view: new(chain.View), cursors: map[types.EdKey]DeliveryCursor{}}
	genesis, err := ssz.Decode[types.Genesis](environment.Genesis)
	if err != nil {
		return nil, err
	}
	database, err := store.Open(store.Options{FS: environment.Disk.(simulatedDisk).MemFS, Directory: "/node", Fatal: func(err error) { panic(err) }})
	if err != nil {
		return nil, err
	}
	if database.GetNetwork() == nil {
		genesisState, block, err := state.BuildGenesis(genesis)
		if err != nil {
			return nil, err
		}
		chain.InitializeStore(database, &genesis.Config, genesisState, block)
	}
	opened, err := chain.Open(chain.Options{Rules: transition.NewRules(genesis.Config, environment.GenesisRoot),
		Store: database, Clock: n, Logger: environment.Logger}, nil)
	if err != nil {
		return nil, err
	}
	n.Core = New(Options{Chain: opened, Environment: n, PublicKey: n.Peers[n.Index].PublicKey,
		Member: n.Peers[n.Index].Member, PoolTransfers: 256, Seed: environment.Seed})
	for range n.Peers { // Each may hold a slow fetch.
		n.addCoroutine(func() {
			for task, _ := n.Sync.NextTask(); task != nil && !n.isClosed; task, _ = n.Sync.NextTask() {
				n.Sync.CompleteTask(task, n.Fetcher.RunTask(context.Background(), task))
			}
		})
	}
	for range n.Peers { // Each may hold a time request.
		n.addCoroutine(func() {
			n.timeRequests = append(n.timeRequests, n.Fence.TakeDueRequests()...)
			if len(n.timeRequests) > 0 {
				request := n.timeRequests[0]
				n.timeRequests = n.timeRequests[1:]
				request(context.Background())
			}
		})
	}
	attempt := 0
	n.addCoroutine(func() {
		attempt++
		n.Fetcher.RunBackfill(context.Background(), attempt)
	})
	return n, nil
}

func (n *simulatedNode) addCoroutine(step func()) {
	c := new(coroutine)
	c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		c.suspend = yield
		for step(); yield(struct{}{}); {
			step()
		}
	})
	n.coroutines = append(n.coroutines, c)
}

// runLoops does the work of a running node's goroutines.
func (n *simulatedNode) runLoops() {
	for _, c := range n.coroutines {
		n.running = c
		if !c.isBlocked {
			c.resume()
		}
	}
	for _, signer := range n.signers {
		for ; len(signer.jobs) > 0 && signer.jobs[0].GetWait() <= 0; signer.jobs = signer.jobs[1:] {
			signer.jobs[0].Run()
		}
	}
	n.Votes.ApplyResults()
	n.Pool.VerifyDueBatches()
	for _, signer := range n.signers {
		if job := signer.concurrentJob; job != nil && job.GetWait() <= 0 {
			signer.concurrentJob = nil
			job.Run()
		}
	}
	n.Builder.PrepareProposal()
	n.Pusher.GossipUncertified()
	n.Links.RepairPushes()
	n.scheduleLoops(&n.answersDueAt, n.Polls.SendDueAnswers())
	if view := n.Chain.GetView(); view != n.view {
		n.FollowHead()
		n.Chain.Archive.MaintainStorage()

		n.view = view
	}
	n.scheduleLoops(&n.echoDueAt, n.Echo.GossipIfDue())
	n.Signers.UpdateSigners()
	duePeers, _ := n.pacer.TakeDue(n.Core, n.listPeerKeys)
	for _, key := range duePeers {
		n.sendStatus(n.findPeer(key))
	}
}

// scheduleLoops runs the loops after wait, unless that is 0 or the timer of *dueAt already does.
func (n *simulatedNode) scheduleLoops(dueAt *time.Duration, wait time.Duration) {
	if wait > 0 && *dueAt != n.Monotonic()+wait {
		*dueAt = n.Monotonic() + wait
		n.Host.AfterFunc(wait, n.runLoops)
	}
}

func (n *simulatedNode) listPeerKeys() (keys []types.EdKey) {
	for _, peer := range n.peers {
		keys = append(keys, n.Peers[peer].PublicKey)
	}
	return keys
}

func (n *simulatedNode) getOrigin(peer int) grid.Origin {
	return grid.Origin{Key: n.Peers[peer].PublicKey, Member: n.Peers[peer].Member}
}

func (n *simulatedNode) findPeer(key types.EdKey) int {
	return slices.IndexFunc(n.Peers, func(peer simulation.Peer) bool { return peer.PublicKey == key })
}

func (n *simulatedNode) forwardTransfers() {
	n.plan = n.PlanForwarding(n.plan)
	for _, node := range n.plan.Targets {
		cursor := n.cursors[node.PublicKey]
		if unsent := takeAllBatches(n.Core, &cursor, n.plan.GetDelivery(node)); len(unsent) > 0 {
			n.Host.SendTransferBatch(n.findPeer(node.PublicKey), ssz.Marshal(&wire.TransferBatch{Slot: n.plan.Slot, Transfers: unsent}))
		}
		n.cursors[node.PublicKey] = cursor
	}
}

func (n *simulatedNode) NowMs() int64                      { return n.Host.GetUnixMs() }
func (n *simulatedNode) Monotonic() time.Duration          { return n.Host.GetMonotonicTime() }
func (n *simulatedNode) Publish(topic string, data []byte) { n.Host.Publish(topic, data) }
func (n *simulatedNode) Ban(peer types.EdKey, cause error) { n.Host.BanPeer(n.findPeer(peer), cause) }
func (n *simulatedNode) OnFailedBlock()                    { n.Host.Fail(errors.New("a block failed")) }

func (*simulatedNode) OnChainChange(_, _ *chain.View, _ *chain.Import) {}

func (*simulatedNode) RunParallel(workers []func()) { new(testNode).RunParallel(workers) }

func (n *simulatedNode) Request(_ context.Context, peer types.EdKey, request wire.Frame, handle func([]byte) error) (err error) {
	c := n.running
	var frames []simulation.Frame
	c.isBlocked = true
	n.Host.SendRequest(n.findPeer(peer), simulation.Frame(request), func(response []simulation.Frame, responseErr error) {
		frames, err, c.isBlocked = response, responseErr, false
		n.runLoops()
	})
	if n.isClosed || !c.suspend(struct{}{}) {
		return context.Canceled
	}
	if errors.Is(err, simulation.ErrRequestTimeout) {
		return os.ErrDeadlineExceeded
	} else if errors.Is(err, simulation.ErrRequestFailed) {
		return wire.ErrDisconnected
	}
	for index := 0; err == nil && index < len(frames); index++ {
		err = wire.ErrUnavailable
		if frames[index].Kind == wire.ResponseData {
			err = handle(frames[index].Payload)
		}
	}
	return err
}

func (n *simulatedNode) Tick() {
	n.Sync.Tick()
	if slot := n.Chain.GetClockSlot(); slot != n.lastSlot {
		n.lastSlot = slot
		n.Pool.ReleaseFinalized()
		n.RunSlotDuties()
	}
	n.Votes.RunDuties()
	n.Links.SendPings()
	n.Links.RelayClocks()
	n.runLoops()
	n.forwardTransfers()
}

func (n *simulatedNode) HandlePeerConnected(peer int) {
	n.peers = append(n.peers, peer)
	n.sendStatus(peer)
}

func (n *simulatedNode) HandlePeerDisconnected(peer int) {
	n.peers = slices.DeleteFunc(n.peers, func(other int) bool { return other == peer })
	n.Sync.RemovePeer(n.Peers[peer].PublicKey)
}

func (n *simulatedNode) failOn(err error) {
	if err != nil {
		n.Host.Fail(err)
	}
}

func (n *simulatedNode) HandleSynced(peer int) { n.Sync.RecordSynced(n.Peers[peer].PublicKey) }

func (n *simulatedNode) HandleStatus(peer int, encoding []byte) {
	n.failOn(ssz.DecodeThen(encoding, func(status *wire.Status) error {
		n.Sync.RecordStatus(syncer.Peer{Key: n.Peers[peer].PublicKey, Member: n.Peers[peer].Member, Client: n.Peers[peer].Client}, status)
		return nil
	}))
	n.runLoops()
}

func (n *simulatedNode) HandleGossip(peer int, topic string, data []byte, report func(simulation.Verdict)) {
	switch message, err := n.ValidateGossip(n.Peers[peer].PublicKey, topic, data); {
	case errors.Is(err, rule.ErrReject):
		report(simulation.Reject)
	case err != nil:
		report(simulation.Ignore)
	default:
		report(simulation.Accept)
		if message.Block != nil {
			n.ImportAccepted(message.Block)
		}
	}
	n.runLoops()
}

func (n *simulatedNode) HandleRequest(_ int, request simulation.Frame, respond func([]simulation.Frame)) {
	var frames []simulation.Frame
	if err := n.ServeRequest(request.Kind, request.Payload, func(_ int, payload io.Reader) error {
		data, err := io.ReadAll(payload)
		frames = append(frames, simulation.Frame{Kind: wire.ResponseData, Payload: data})
		return err
	}); err != nil {
		frames = append(frames, simulation.Frame{Kind: GetResponseKind(err), Payload: wire.TruncateText(err.Error())})
	}
	respond(frames)
}

func (n *simulatedNode) HandleTransferBatch(peer int, encoding []byte) {
	n.failOn(ssz.DecodeThen(encoding, func(batch *wire.TransferBatch) error {
		n.Pool.ReceiveBatch(n.Peers[peer].Member, batch)
		return nil
	}))
}

func (n *simulatedNode) findSigner(connection int) int {
	return slices.IndexFunc(n.signers, func(signer *simulatedSigner) bool { return signer.connectionID == connection })
}

func (n *simulatedNode) HandleSignerFrame(connection int, frame simulation.Frame) {
	signer := n.signers[n.findSigner(connection)]
	job, err := signer.HandleFrame(frame.Kind, frame.Payload)
	n.failOn(err)
	if job != nil && job.IsConcurrent {
		signer.concurrentJob = job
	} else if job != nil {
		signer.jobs = append(signer.jobs, job)
	}
	n.runLoops()
}

func (n *simulatedNode) HandleSignerDisconnected(connection int) {
	index := n.findSigner(connection)
	n.signers[index].Disconnect()
	n.signers = slices.Delete(n.signers, index, index+1)
}

func (n *simulatedNode) SubmitTransfer(transfer []byte, acknowledge func()) {
	if n.IsReady() && n.Pool.Submit(ssz.FromBytes[types.SignedTransfer](transfer))[0].Err == nil {
		acknowledge()
	}
}

func (n *simulatedNode) Observe() simulation.Observation {
	syncState, view := n.Sync.RefreshState(), n.Chain.GetView()
	var topics []string
	n.isSubscribed = n.ShouldSubscribe(n.isSubscribed)
	if n.isSubscribed {
		topics = gossip.ListTopics()
	}
	return simulation.Observation{
		State: simulation.SyncState(syncState), HeadRoot: view.Head.Root, FinalizedRoot: view.Finalized.Root,
		FinalizedStateRoot: view.Finalized.Header.StateRoot, FinalizedHorizon: view.Horizon.Encode(), Topics: topics,
	}
}

// GetMemoryBytes sums the collections that must not grow during a stall (NODE-MEMORY-1). The two
// sliding windows vary with the number of recent blocks, so each sample asserts their bounds instead.
func (n *simulatedNode) GetMemoryBytes() (byteCount uint64) {
	for _, usage := range n.GetUsage() {
		switch usage.Name {
		case "store", "bls_messages", "bls_claims": // These caches fill up by design.
			byteCount += uint64(max(usage.Bytes, usage.LimitBytes))
		case "accepted_headers":
			n.failOn(checkWindow(usage, listHeaderPositions(n.Gossip.Blocks), maxHeaderBytesPerPosition))
		case "votes":
			n.failOn(checkWindow(usage, listRoundPositions(n.Votes.pool), maxVoteBytesPerPosition))
		default:
			byteCount += uint64(usage.Bytes)
		}
	}
	return byteCount
}

const (
	// maxWindowSlots covers clock_slot - 32 to clock_slot + 1 (GOSSIP-BLOCK-1, GOSSIP-BLOCK-2,
	// GRID-ROUND-1).
	maxWindowSlots            = 34
	maxHeaderBytesPerPosition = 1 << 10
	// A position has two rounds. Each has at most its own overhead, 4 votes and a claim for each of 8 nodes, at 641 bytes each.
	maxVoteBytesPerPosition = 2 * (1 + 4 + 8) * 641
)

// listHeaderPositions and listRoundPositions use reflection because another package's export_test.go
// is not compiled into this package's tests.
func listHeaderPositions(filter *gossip.BlockFilter) (positions []types.Position) {
	for _, headers := range reflect.ValueOf(filter).Elem().FieldByName("accepted").Seq2() {
		for _, header := range headers.Seq2() {
			positions = append(positions, types.DecodePosition(header.FieldByName("signed").FieldByName("Header").FieldByName("Position").Field(0).Uint()))
		}
	}
	return positions
}

func listRoundPositions(pool *grid.Pool) (positions []types.Position) {
	for _, key := range reflect.ValueOf(pool).Elem().FieldByName("positions").MapKeys() {
		positions = append(positions, types.DecodePosition(key.Field(0).Uint()%types.MaxSlot)) // A finalize round counts with its block.
	}
	return positions
}

// checkWindow checks the span of a window's retained slots, and its size for the number of distinct positions.
func checkWindow(usage bounded.Usage, positions []types.Position, maxBytesPerPosition int) error {
	slices.SortFunc(positions, types.Position.Compare)
	positions = slices.Compact(positions)
	if len(positions) > 0 {
		if first, last := positions[0].GetSlot(), positions[len(positions)-1].GetSlot(); last-first >= maxWindowSlots {
			return fmt.Errorf("NODE-MEMORY-1: %s has span=%d slots (%d to %d), expected at most %d", usage.Name, last-first+1, first, last, maxWindowSlots)
		}
	}
	if maxBytes := len(positions) * maxBytesPerPosition; usage.Bytes > maxBytes {
		return fmt.Errorf("NODE-MEMORY-1: %s has bytes=%d for position_count=%d, expected at most %d", usage.Name, usage.Bytes, len(positions), maxBytes)
	}
	return nil
}

func (n *simulatedNode) Close() {
	n.isClosed = true
	for _, c := range n.coroutines {
		n.running = c
		c.stop()
	}
	_ = n.Chain.Store.Close()
}

func (n *simulatedNode) sendStatus(peer int) {
	status := n.BuildStatus()
	if n.NeedsSyncedFrame(status) {
		n.Host.SendSynced(peer)
	}
	n.Host.SendStatus(peer, ssz.Marshal(status))
	if certificate := n.FindStatusCertificate(); certificate != nil {
		n.Host.SendCertificate(peer, ssz.Marshal(certificate))
	}
}

func (*simulatedNode) GetPeerSources() (hasBootNode, hasBookEntry bool) { return true, true }

func (*simulatedNode) OnVoteActions(*grid.Actions) {}

func (n *simulatedNode) OnAssemblyStarted() { n.Host.Fail(errors.New("a simulated block has parts")) }

func (n *simulatedNode) RequestBuilderParts(wire.RouteNode, *wire.PartSet) { n.OnAssemblyStarted() }

func (n *simulatedNode) SendOnLink(key types.EdKey, frame wire.Frame) {
	n.Host.SendLinkFrame(n.findPeer(key), simulation.Frame(frame))
}

func (n *simulatedNode) BanOrigin(origin grid.Origin, cause error) {
	if origin.IsSigner() {
		n.Host.Fail(cause)
	} else {
		n.Host.BanLink(n.findPeer(origin.Key), cause)
	}
}

func (n *simulatedNode) SetVoteTimer(wait time.Duration) {
	n.voteTimerID++
	if timerID := n.voteTimerID; wait >= 0 {
		n.Host.AfterFunc(wait, func() {
			if timerID == n.voteTimerID {
				n.Votes.RunTimers()
				n.runLoops()
			}
		})
	}
}

func (n *simulatedNode) HandleCertificate(peer int, encoding []byte) {
	n.failOn(ssz.DecodeThen(encoding, func(certificate *types.Certificate) error {
		return n.Sync.RecordCertificate(n.Peers[peer].PublicKey, certificate)
	}))
	n.runLoops()
}

func (n *simulatedNode) HandleLinkOpened(peer int) { n.Links.OpenLink(n.getOrigin(peer), 1) }

func (n *simulatedNode) HandleLinkClosed(peer int) { n.Links.CloseLink(n.getOrigin(peer)) }

func (n *simulatedNode) HandleLinkFrame(peer int, frame simulation.Frame) {
	// A violation reaches BanOrigin.
	if pushed, _ := n.Links.HandleFrame(n.getOrigin(peer), wire.Frame(frame)); pushed != nil {
		n.ImportAccepted(pushed)
	}
	n.runLoops()
}

func (n *simulatedNode) HandleSignerConnected(connection int, credential simulation.Signer) {
	signer := &simulatedSigner{host: n.Host, connectionID: connection}
	var err error
	signer.Signer, err = n.Signers.ConnectSigner(credential.PublicKey, credential.Member, signer)
	n.failOn(err)
	n.signers = append(n.signers, signer)
}
