package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/faults"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/metrics"
	"puddlewick.example/puddlewick/clients/coot/internal/signerport"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
	"puddlewick.example/puddlewick/internal/testing/simulation"
)

var simulationOptions = simulation.Options{NewNode: newSimulatedNode, NewDisk: func(string) (simulation.Disk, error) {
	return &simulatedDisk{new(memstore.Store), new(memstore.HeldLog), memstore.Chunks{}}, nil
}}

func TestSimulation(t *testing.T) { simulation.Test(t, simulationOptions) }

func TestSeedIsReproducible(t *testing.T) {
	const seed = 3
	first, firstErr := simulation.Run(seed, simulationOptions)
	if second, err := simulation.Run(seed, simulationOptions); errors.Join(firstErr, err) != nil || first != second {
		t.Fatalf("results=%+v and %+v, errors=%v and %v, expected equal results", first, second, firstErr, err)
	}
}

type simulatedDisk struct {
	store  *memstore.Store
	held   *memstore.HeldLog
	chunks memstore.Chunks
}

func (d *simulatedDisk) Snapshot(*rand.Rand) (simulation.Disk, error) {
	return &simulatedDisk{d.store.CopyDurable(), d.held.CopyDurable(), maps.Clone(d.chunks)}, nil
}

type simulatedClock struct {
	clock.Manual
	host *simulation.Host
}

func (c *simulatedClock) Now() time.Time         { return time.UnixMilli(c.host.GetUnixMs()) }
func (c *simulatedClock) Elapsed() time.Duration { return c.host.GetMonotonicTime() + 1 }

// coroutine runs a task in lockstep with the simulator. It is suspended between steps and during requests.
type coroutine struct {
	task
	resume       func() (struct{}, bool)
	stop         func()
	suspend      func(struct{}) bool
	dueAt        time.Duration
	isRequesting bool
}

// simulatedNode runs a core as a simulation.Node, and is that core's peerNetwork.
type simulatedNode struct {
	*core
	environment simulation.Environment
	cancel      context.CancelFunc
	coroutines  []*coroutine
	running     *coroutine
	effects     []func()
	statuses    map[int]*wire.PeerStatus // nil for a connected peer without a status.
	statusSlot  int64
	topics      []string
	sessions    map[int]*signerport.Session
}

func newSimulatedNode(environment simulation.Environment) (simulation.Node, error) {
	genesis, err := types.Decode[types.Genesis](environment.Genesis)
	if err != nil {
		return nil, err
	}
	genesisState, block, err := state.NewGenesis(genesis)
	injector := new(faults.Injector)
	if err = errors.Join(err, injector.Load()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	disk, own := environment.Disk.(*simulatedDisk), environment.Peers[environment.Index]
	n := &simulatedNode{
		core: newCore(ctx, &simulatedClock{host: environment.Host}, injector), environment: environment, cancel: cancel,
		statuses: map[int]*wire.PeerStatus{}, sessions: map[int]*signerport.Session{},
	}
	if chain.ReadOrigin(disk.store) == nil {
		chain.Initialize(disk.store, genesis.Config, &block.Header, genesisState)
	}
	n.chain, err = chain.Open(chain.Options{
		Observer: n.core, Processor: n.newProcessor(types.NewNetwork(genesis.Config, block.Root)), Store: disk.store, Clock: n.clock, Logger: environment.Logger,
		LoadGenesis: func() (*state.State, error) { return genesisState, nil },
	})
	if err != nil {
		return nil, err
	}
	n.logger, n.peers, n.metrics = environment.Logger, simulatedPeers{n}, metrics.New(nil)
	n.getOwnSubnet = func() uint64 { return n.chain.Network.GetSubnet(own.Member) }
	n.spawn = func(effect func()) { n.effects = append(n.effects, effect) }
	n.saveDivergence = func(*chain.Failure) error { return nil }
	n.assemble(disk.held, 1000, syncer.Options{Chunks: disk.chunks, ChunkRequestCount: 1})
	for _, current := range append(n.listTasks(environment.Host.Fail), task{n.forwardSignal, n.forwardTransfers}) {
		n.startCoroutine(current)
	}
	return n, nil
}

func (n *simulatedNode) startCoroutine(current task) {
	started := &coroutine{task: current}
	started.resume, started.stop = iter.Pull(func(suspend func(struct{}) bool) {
		for started.suspend = suspend; n.ctx.Err() == nil; suspend(struct{}{}) {
			wait := current.step()
			started.dueAt = n.clock.Elapsed() + min(wait, time.Hour)
		}
	})
	n.coroutines = append(n.coroutines, started)
}

// settle runs everything that is due.
func (n *simulatedNode) settle() {
	for hasRun := true; hasRun; {
		hasRun = len(n.effects) > 0
		for ; len(n.effects) > 0; n.effects = n.effects[1:] {
			n.effects[0]()
		}
		for _, current := range n.coroutines {
			if !current.isRequesting && (len(current.signal) > 0 || current.dueAt <= n.clock.Elapsed()) {
				if len(current.signal) > 0 {
					<-current.signal
				}
				hasRun, n.running = true, current
				current.resume()
			}
		}
	}
}

// forwardTransfers stands in for the forwarder, which needs sockets.
func (n *simulatedNode) forwardTransfers() time.Duration {
	slot := uint64(max(0, n.getClockSlot())) + 1
	for _, signed := range n.validator.ListRoutes(slot, slot) {
		batch := &types.TransferBatch{Slot: slot, Transfers: n.pool.TakeUnsent(slot, int(n.chain.Network.MaxTransfersPerBlock), false)}
		for _, target := range signed.Route.Nodes {
			if index := n.findPeer(target.PublicKey); len(batch.Transfers) > 0 && index != n.environment.Index {
				n.environment.Host.SendTransferBatch(index, types.Encode(batch))
			}
		}
	}
	return forever
}

func (n *simulatedNode) findPeer(key types.EdKey) int {
	return slices.IndexFunc(n.environment.Peers, func(peer simulation.Peer) bool { return peer.PublicKey == key })
}

func decodeOrPanic[T any](encoded []byte) *T {
	value, err := types.Decode[T](encoded)
	if err != nil {
		panic(err)
	}
	return value
}

func (n *simulatedNode) Tick() { n.settle() }

func (n *simulatedNode) HandlePeerConnected(peer int) {
	n.statuses[peer] = nil
	n.environment.Host.SendStatus(peer, types.Encode(n.GetStatus()))
	n.settle()
}

func (n *simulatedNode) HandlePeerDisconnected(peer int) { delete(n.statuses, peer) }

func (n *simulatedNode) HandleStatus(peer int, status []byte) {
	n.statuses[peer] = &wire.PeerStatus{Status: *decodeOrPanic[types.Status](status), Key: n.environment.Peers[peer].PublicKey, ReceivedAt: n.clock.Elapsed()}
	n.core.HandleStatus(&n.statuses[peer].Status)
	n.settle()
}

func (n *simulatedNode) HandleGossip(peer int, topic string, data []byte, report func(simulation.Verdict)) {
	verdicts := [...]simulation.Verdict{gossip.Accept: simulation.Accept, gossip.Ignore: simulation.Ignore, gossip.Reject: simulation.Reject}
	report(verdicts[n.ValidateGossip(n.environment.Peers[peer].PublicKey, topic, data).Verdict])
	n.settle()
}

func (n *simulatedNode) HandleRequest(_ int, request simulation.Frame, respond func([]simulation.Frame)) {
	var frames []simulation.Frame
	err := n.Serve(request.Kind, request.Payload, func(payload wire.Payload) error {
		content, err := io.ReadAll(payload)
		frames = append(frames, simulation.Frame{Payload: content})
		return err
	})
	if err != nil {
		kind, text := wire.EncodeResponseError(err)
		frames = append(frames, simulation.Frame{Kind: kind, Payload: text})
	}
	respond(frames)
}

func (n *simulatedNode) HandleTransferBatch(peer int, batch []byte) {
	n.pool.AddCandidates(n.environment.Peers[peer].PublicKey, decodeOrPanic[types.TransferBatch](batch))
}

func (n *simulatedNode) HandleSignerFrame(connection int, frame simulation.Frame) {
	var err error
	run := func() {}
	if frame.Kind == direct.KindAttach {
		n.sessions[connection], err = n.signers.Attach(frame.Payload, func(kind uint8, parts ...[]byte) {
			n.environment.Host.SendSignerFrame(connection, simulation.Frame{Kind: kind, Payload: slices.Concat(parts...)})
		})
	} else {
		run, err = n.sessions[connection].DecodeTask(frame.Kind, frame.Payload)
	}
	if err != nil {
		panic(err)
	}
	run()
	n.settle()
}

func (n *simulatedNode) HandleSignerDisconnected(connection int) {
	n.sessions[connection].Detach()
	delete(n.sessions, connection)
}

func (n *simulatedNode) SubmitTransfer(transfer []byte, acknowledge func()) {
	if n.GetState() == syncer.Ready {
		answers, err := n.pool.Submit([]types.SignedTransfer{types.DecodeTransfer(transfer)})
		if err != nil {
			panic(err)
		}
		if n.forwardSignal.Notify(); answers[0].Status != "" {
			acknowledge()
		}
	}
	n.settle()
}

func (n *simulatedNode) Observe() simulation.Observation {
	view := n.chain.GetView()
	return simulation.Observation{
		State: simulation.SyncState(n.appliedState), HeadRoot: view.Head.Root, FinalizedRoot: view.Finalized.Root,
		FinalizedStateRoot: view.Finalized.Header.StateRoot, FinalizedHorizon: n.chain.GetBoundaryOf(view), Topics: n.topics,
	}
}

func (n *simulatedNode) GetMemoryBytes() (total uint64) {
	for _, usage := range n.getUsage() {
		total += uint64(usage.Bytes)
	}
	return total
}

func (n *simulatedNode) Close() {
	n.cancel()
	for _, n.running = range n.coroutines {
		n.running.stop()
	}
}

// simulatedPeers implements peerNetwork.
type simulatedPeers struct{ *simulatedNode }

func (simulatedPeers) IsConfigured() bool { return true }
func (simulatedPeers) CheckPeers()        {}

func (p simulatedPeers) GetPeerClockMs() uint64 {
	return wire.ComputePeerClockMs(p.ListStatuses(), p.clock)
}

func (p simulatedPeers) ListStatuses() (live []wire.PeerStatus) {
	for _, status := range p.statuses {
		if status != nil && p.clock.Elapsed() <= status.ReceivedAt+p.chain.Network.GetDuration(wire.LivenessSlots) {
			live = append(live, *status)
		}
	}
	slices.SortFunc(live, func(left, right wire.PeerStatus) int {
		return cmp.Or(cmp.Compare(left.ReceivedAt, right.ReceivedAt), bytes.Compare(left.Key[:], right.Key[:]))
	})
	return live
}

func (p simulatedPeers) Publish(topic string, data []byte) error {
	p.environment.Host.Publish(topic, data)
	return nil
}

func (p simulatedPeers) SetSubnets(subnets map[uint64]bool) error {
	p.topics = gossip.ListTopics(subnets)
	return nil
}

func (p simulatedPeers) BroadcastStatus() {
	p.statusSlot = p.getClockSlot()
	for _, peer := range slices.Sorted(maps.Keys(p.statuses)) {
		p.environment.Host.SendStatus(peer, types.Encode(p.GetStatus()))
	}
}

func (p simulatedPeers) BroadcastStatusIfNoneSent() {
	if p.statusSlot != p.getClockSlot() {
		p.BroadcastStatus()
	}
}

func (p simulatedPeers) Request(ctx context.Context, key types.EdKey, kind uint8, payload []byte, handle func([]byte) error) (err error) {
	var frames []simulation.Frame
	caller, peer := p.running, p.findPeer(key)
	caller.isRequesting = true
	p.environment.Host.SendRequest(peer, simulation.Frame{Kind: kind, Payload: payload}, func(received []simulation.Frame, requestErr error) {
		frames, err, caller.isRequesting, p.running = received, requestErr, false, caller
		caller.resume()
		p.settle()
	})
	if !caller.suspend(struct{}{}) {
		return ctx.Err()
	}
	if errors.Is(err, simulation.ErrRequestTimeout) {
		return wire.ErrTimeout
	}
	for _, frame := range frames {
		if err == nil {
			err = wire.DecodeResponseError(frame.Kind, frame.Payload)
		}
		if err == nil {
			err = handle(frame.Payload)
		}
	}
	if errors.Is(err, wire.ErrInvalid) {
		p.environment.Host.BanPeer(peer, err)
	} else if errors.Is(err, wire.ErrStop) {
		return nil
	}
	return err
}
