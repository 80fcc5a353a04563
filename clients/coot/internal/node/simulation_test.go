package node

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/faults"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/signerport"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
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

// simulatedNode runs a core as a simulation.Node.
type simulatedNode struct {
	*simulatedEnvironment
	signers  map[int]simulation.Signer
	sessions map[int]*signerport.Session
}

func newSimulatedNode(options simulation.Environment) (simulation.Node, error) {
	genesis := decodeOrPanic[types.Genesis](options.Genesis)
	genesisState, block, genesisErr := state.NewGenesis(genesis)
	injector := new(faults.Injector)
	if err := errors.Join(genesisErr, injector.LoadFile()); err != nil {
		return nil, err
	}
	disk, own := options.Disk.(*simulatedDisk), options.Peers[options.Index]
	if chain.ReadOrigin(disk.store) == nil {
		chain.InitializeStore(disk.store, genesis.Config, &block.Header, genesisState)
	}
	ctx, cancel := context.WithCancel(context.Background())
	surroundings := &simulatedEnvironment{scheduler: scheduler{host: options.Host}, peers: options.Peers, cancel: cancel, statuses: map[int]*wire.PeerStatus{},
		established: map[int]bool{}, sentStatuses: map[int]sentStatus{}}
	var err error
	surroundings.core, err = newCore(coreOptions{
		environment: surroundings, ctx: ctx, clock: surroundings, logger: options.Logger, faults: injector,
		seed: sha256.Sum256(fmt.Append(nil, options.Seed)), privateKey: ed25519.NewKeyFromSeed(own.Seed[:]), member: own.Member,
		network: types.NewNetwork(genesis.Config, block.Root), heldLog: disk.held, chunks: disk.chunks, poolLimit: 1000,
		chainOptions: chain.Options{Store: disk.store, LoadGenesis: func() (*state.State, error) { return genesisState, nil }},
	})
	if err != nil {
		return nil, err
	}
	for _, current := range surroundings.core.listTasks() {
		surroundings.StartJob(func() {
			for ctx.Err() == nil {
				surroundings.Wait(current.signal, current.step())
			}
		})
	}
	return &simulatedNode{surroundings, map[int]simulation.Signer{}, map[int]*signerport.Session{}}, nil
}

func decodeOrPanic[T any](encoded []byte) *T {
	value, err := types.Decode[T](encoded)
	if err != nil {
		panic(err)
	}
	return value
}

func (n *simulatedNode) Tick() { n.runDueJobs() }

func (n *simulatedNode) HandlePeerConnected(peer int) {
	n.statuses[peer], n.established[peer] = nil, false
	n.sendStatus(peer)
	n.runDueJobs()
}

func (n *simulatedNode) HandlePeerDisconnected(peer int) { delete(n.statuses, peer) }

func (n *simulatedNode) HandleSynced(peer int) { n.established[peer] = true }

func (n *simulatedNode) HandleStatus(peer int, encoded []byte) {
	status := decodeOrPanic[types.Status](encoded)
	n.established[peer] = n.established[peer] || status.IsReady
	n.statuses[peer] = &wire.PeerStatus{Status: *status, Key: n.peers[peer].PublicKey, Member: n.peers[peer].Member,
		Client: n.peers[peer].Client, ReceivedAt: n.Elapsed(), IsEstablished: n.established[peer]}
	n.core.HandleStatus(status)
	n.runDueJobs()
}

func (n *simulatedNode) HandleCertificate(peer int, certificate []byte) {
	if err := n.core.HandleUnincludedCertificate(n.peers[peer].PublicKey, certificate); err != nil {
		n.host.BanPeer(peer, err)
	}
	n.runDueJobs()
}

func (n *simulatedNode) getOrigin(peer int) grid.Origin {
	return grid.Origin{Key: n.peers[peer].PublicKey, Member: n.peers[peer].Member}
}

func (n *simulatedNode) HandleLinkOpened(peer int) {
	n.links = append(n.links, n.getOrigin(peer))
	n.core.HandleLinkState(n.getOrigin(peer), 1)
	n.runDueJobs()
}

func (n *simulatedNode) HandleLinkClosed(peer int) {
	n.links = slices.DeleteFunc(n.links, func(link grid.Origin) bool { return link == n.getOrigin(peer) })
	n.core.HandleLinkClosed(n.getOrigin(peer))
}

func (n *simulatedNode) HandleLinkFrame(peer int, frame simulation.Frame) {
	n.core.HandleLinkFrame(n.getOrigin(peer), frame.Kind, frame.Payload)
	n.runDueJobs()
}

func (n *simulatedNode) HandleGossip(peer int, topic string, data []byte, report func(simulation.Verdict)) {
	verdicts := [...]simulation.Verdict{gossip.Accept: simulation.Accept, gossip.Ignore: simulation.Ignore, gossip.Reject: simulation.Reject}
	n.StartJob(func() { report(verdicts[n.core.ValidateGossip(n.peers[peer].PublicKey, topic, data).Verdict]) })
	n.runDueJobs()
}

func (n *simulatedNode) HandleRequest(_ int, request simulation.Frame, respond func([]simulation.Frame)) {
	var frames []simulation.Frame
	err := n.core.Serve(request.Kind, request.Payload, func(payload wire.Payload) error {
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
	n.core.pool.AddCandidates(n.peers[peer].Member, decodeOrPanic[types.TransferBatch](batch))
}

func (n *simulatedNode) HandleSignerConnected(connection int, signer simulation.Signer) {
	n.signers[connection] = signer
}

func (n *simulatedNode) HandleSignerFrame(connection int, frame simulation.Frame) {
	var job func()
	var err error
	if signer := n.signers[connection]; frame.Kind == direct.KindAttach {
		n.sessions[connection], err = n.core.signers.AttachSigner(signerConnection{n.host, connection}, signer.PublicKey, signer.Member, frame.Payload)
	} else {
		job, err = n.sessions[connection].HandleFrame(frame.Kind, frame.Payload)
	}
	if err != nil {
		panic(err)
	}
	if job != nil {
		n.StartJob(job)
	}
	n.runDueJobs()
}

func (n *simulatedNode) HandleSignerDisconnected(connection int) {
	if session := n.sessions[connection]; session != nil { // A signer may disconnect before its Attach frame.
		session.DetachSigner()
	}
	delete(n.sessions, connection)
}

func (n *simulatedNode) SubmitTransfer(transfer []byte, acknowledge func()) {
	if n.core.IsReady() {
		answers, err := n.core.pool.SubmitTransfers([]types.SignedTransfer{types.DecodeTransfer(transfer)})
		if err != nil {
			panic(err)
		}
		n.core.forwarder.NoteAcceptance()
		if answers[0].Status != "" {
			acknowledge()
		}
	}
	n.runDueJobs()
}

func (n *simulatedNode) Observe() simulation.Observation {
	view := n.core.chain.GetView()
	return simulation.Observation{
		State: simulation.SyncState(n.core.appliedState), HeadRoot: view.Head.Root, FinalizedRoot: view.Finalized.Root,
		FinalizedStateRoot: view.Finalized.Header.StateRoot, FinalizedHorizon: view.Horizon.Encoded, Topics: n.topics,
	}
}

func (n *simulatedNode) GetMemoryBytes() (total uint64) {
	for _, usage := range n.core.getUsage() {
		total += uint64(usage.Bytes)
	}
	return total
}

func (n *simulatedNode) Close() {
	n.cancel()
	n.core.signers.StopBuilding() // A stopped job's waits return at once, so an open SegmentRequest would loop.
	n.stopJobs()
}
