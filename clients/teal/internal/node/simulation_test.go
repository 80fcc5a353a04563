package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/faults"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
	"puddlewick.example/puddlewick/internal/testing/simulation"
)

// TestSimulation runs the whole Node, with its real stores, on simulated ports.
func TestSimulation(t *testing.T) {
	simulation.Test(t, simulation.Options{
		NewNode: func(environment simulation.Environment) (simulation.Node, error) { return startProcess(t, environment) },
		NewDisk: func(directory string) (simulation.Disk, error) { return simulation.NewDirectoryDisk(directory) },
	})
}

// maxTickInterval is the longest time between two calls into a process that is not paused.
const maxTickInterval = 200 * time.Millisecond

// process is one Node in its own synctest bubble, whose clock advances only during a call.
type process struct {
	simulation.Environment
	node    *Node
	ports   *simulatedPorts
	imports *importRecorder
	signers map[int]*simulatedSigner
	links   map[int]*grid.Origin

	calls    chan func()
	returned chan struct{}
	// callTime is the bubble's time at the end of the current call's advance, and callUnixMs the
	// system clock at that time.
	callTime, callUnixMs atomic.Int64
	isPaused             atomic.Bool

	outputMutex sync.Mutex
	outputs     []output
}

// output is a call to the simulator. Outputs with equal keys keep their order.
type output struct {
	key  string
	send func()
}

func (p *process) addOutput(send func(), key ...any) {
	p.outputMutex.Lock()
	defer p.outputMutex.Unlock()
	p.outputs = append(p.outputs, output{fmt.Sprintln(key...), send})
}

// flushOutputs sends the outputs of one call in an order that goroutines and maps do not decide.
func (p *process) flushOutputs() {
	p.outputMutex.Lock()
	outputs := p.outputs
	p.outputs = nil
	p.outputMutex.Unlock()
	slices.SortStableFunc(outputs, func(a, b output) int { return strings.Compare(a.key, b.key) })
	for _, current := range outputs {
		current.send()
	}
}

func writeConfiguration(environment simulation.Environment) (*options.Options, error) {
	directory, own := environment.Disk.(*simulation.DirectoryDisk).Path, environment.Peers[environment.Index]
	credential := wire.SignedCredential{Credential: wire.Credential{Member: own.Member, Role: wire.RoleNode, Subject: own.PublicKey, ExpiryTime: 1 << 62}}
	return testchain.WriteNodeFiles(directory, environment.Genesis, environment.GenesisRoot, own.Seed[:], &credential)
}

func startProcess(t *testing.T, environment simulation.Environment) (*process, error) {
	settings, err := writeConfiguration(environment)
	if err != nil {
		return nil, err
	}
	p := &process{Environment: environment, signers: map[int]*simulatedSigner{},
		links: map[int]*grid.Origin{}, calls: make(chan func()), returned: make(chan struct{})}
	go func() {
		defer close(p.returned)
		synctest.Test(t, func(*testing.T) { err = p.runBubble(settings) })
	}()
	if _, isRunning := <-p.returned; !isRunning {
		return nil, err
	}
	return p, nil
}

func (p *process) runBubble(settings *options.Options) (err error) {
	start := time.Now()
	advanceClock := func() {
		target := start.Add(p.Host.GetMonotonicTime())
		p.callTime.Store(target.UnixMilli())
		p.callUnixMs.Store(p.Host.GetUnixMs())
		p.isPaused.Store(time.Until(target) > maxTickInterval)
		time.Sleep(time.Until(target))
		synctest.Wait()
	}
	advanceClock()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	p.ports = &simulatedPorts{process: p, ctx: ctx, peers: map[int]*wire.PeerStatus{}}
	p.node, err = Open(ctx, Parameters{
		Options: settings, Faults: new(faults.Injector), Logger: p.Logger, Clock: p.readClock, Seed: p.Seed,
		OpenPorts: func(*Node, []wire.PeerEntry) (Ports, error) {
			return Ports{p.ports, p.ports, p.ports, p.ports}, nil
		},
		Exit: func(err error) {
			p.Host.Fail(err)
			runtime.Goexit()
		},
	})
	if err != nil {
		return err
	}
	p.imports, err = installImportRecorder(p.node)
	if err != nil {
		return errors.Join(err, p.node.Close())
	}
	var group sync.WaitGroup
	group.Go(func() { err = p.node.Run(ctx) })
	synctest.Wait()
	p.returned <- struct{}{}
	for call := range p.calls {
		advanceClock()
		call()
		synctest.Wait()
		p.ports.flushStatuses()
		p.returned <- struct{}{}
	}
	cancel()
	group.Wait()
	for _, signer := range p.signers {
		signer.Abort()
	}
	synctest.Wait()
	err = errors.Join(err, p.node.Close())
	time.Sleep(time.Minute) // The remaining timers end their goroutines.
	return err
}

// readClock gives a timer that fires between two calls the time at which it is due, and every timer
// that a pause has delayed the time after the pause.
func (p *process) readClock() int64 {
	if p.isPaused.Load() && time.Now().UnixMilli() < p.callTime.Load() {
		return p.callUnixMs.Load()
	}
	return p.callUnixMs.Load() - p.callTime.Load() + time.Now().UnixMilli()
}

// callInBubble runs action in the bubble and waits until every goroutine there is blocked.
func (p *process) callInBubble(action func()) {
	p.calls <- action
	<-p.returned
	p.flushOutputs()
}

func (p *process) spawnInBubble(action func()) { p.callInBubble(func() { go action() }) }

func (p *process) Tick() { p.callInBubble(p.checkTreeSize) }

func (p *process) checkTreeSize() {
	if err := p.imports.checkTreeSize(); err != nil {
		p.Host.Fail(err)
	}
}

func (p *process) Close() {
	close(p.calls)
	<-p.returned
}

func (p *process) HandlePeerConnected(peer int) {
	p.callInBubble(func() {
		p.ports.setPeer(peer, &wire.PeerStatus{})
		p.ports.sendStatus(peer)
	})
}

func (p *process) HandlePeerDisconnected(peer int) {
	p.callInBubble(func() { p.ports.setPeer(peer, nil) })
}

func (p *process) HandleStatus(peer int, data []byte) {
	p.callInBubble(func() {
		status, err := types.Decode[wire.Status](data)
		if err != nil {
			p.Host.Fail(err)
			return
		}
		p.ports.updateStatus(peer, status)
		p.node.handlePeerStatus()
	})
}

func (p *process) HandleSynced(peer int) {
	p.callInBubble(func() {
		p.ports.mutex.Lock()
		defer p.ports.mutex.Unlock()
		p.ports.peers[peer].IsEstablished = true
	})
}

func (p *process) HandleCertificate(peer int, data []byte) {
	p.callInBubble(func() {
		certificate, err := types.Decode[types.Certificate](data)
		if err != nil {
			p.Host.Fail(err)
		}
		p.ports.mutex.Lock()
		defer p.ports.mutex.Unlock()
		p.ports.peers[peer].Certificate = certificate
		p.node.Syncer.Wake()
	})
}

func (p *process) HandleLinkOpened(peer int) {
	entry := wire.PeerEntry{PublicKey: p.Peers[peer].PublicKey, Member: p.Peers[peer].Member}
	p.links[peer] = &grid.Origin{Endpoint: simulatedLink{p, peer}, Entry: entry, Period: 1, SentPeriod: 1}
	p.callInBubble(func() { p.node.Votes.OpenLink(p.links[peer]) })
}

func (p *process) HandleLinkClosed(peer int) {
	p.callInBubble(func() { p.node.Votes.CloseLink(p.links[peer]) })
}

func (p *process) HandleLinkFrame(peer int, frame simulation.Frame) {
	p.callInBubble(func() { p.node.Votes.HandleLinkFrame(p.links[peer], frame.Kind, frame.Payload) })
}

func (p *process) HandleGossip(_ int, topic string, data []byte, report func(simulation.Verdict)) {
	p.spawnInBubble(func() {
		verdict := simulation.Accept
		if err := p.node.Gossip.ValidateGossip(topic, data); gossip.IsIgnored(err) {
			verdict = simulation.Ignore
		} else if err != nil {
			verdict = simulation.Reject
		}
		p.addOutput(func() { report(verdict) }, "verdict", sha256.Sum256(data))
	})
}

func (p *process) HandleRequest(_ int, request simulation.Frame, respond func([]simulation.Frame)) {
	p.callInBubble(func() {
		var frames []simulation.Frame
		err := newPeerHandler(p.node).ServeRequest(request.Kind, request.Payload, func(source io.Reader, _ int) error {
			payload, err := io.ReadAll(source)
			frames = append(frames, simulation.Frame{Kind: wire.ResponseData, Payload: payload})
			return err
		})
		if errors.Is(err, wire.ErrUnavailable) {
			frames = append(frames, simulation.Frame{Kind: wire.ResponseUnavailable})
		} else if err != nil {
			p.Host.Fail(err)
		}
		respond(frames)
	})
}

func (p *process) HandleTransferBatch(peer int, batch []byte) {
	p.callInBubble(func() {
		if err := p.node.candidates.receiveBatch(p.Peers[peer].Member, append([]byte(nil), batch...)); err != nil {
			p.Host.Fail(err)
		}
	})
}

func (p *process) SubmitTransfer(transfer []byte, acknowledge func()) {
	p.callInBubble(func() {
		if answers, err := p.node.Transfers.SubmitTransfers(context.Background(), transfer); types.IsFatal(err) {
			p.Host.Fail(err)
		} else if err == nil && answers[0].Err == nil {
			acknowledge()
		}
	})
}

func (p *process) Observe() simulation.Observation {
	snapshot := p.node.snapshot.Load()
	finalized := snapshot.GetFinalized()
	return simulation.Observation{
		State: simulation.SyncState(snapshot.State), HeadRoot: snapshot.GetHead().Root, FinalizedRoot: finalized.Root,
		FinalizedStateRoot: finalized.Header.StateRoot, FinalizedHorizon: snapshot.FinalizedHorizon.Encoded, Topics: p.ports.topics,
	}
}

func (p *process) GetMemoryBytes() (total uint64) {
	p.callInBubble(func() {
		for name, usage := range p.node.MeasureMemory() {
			switch name {
			case "signature_caches", "index_buffer": // These are meant to fill up.
				total += uint64(usage.Limit)
			case "block_tree": // NODE-MEMORY-1 limits it for each unfinalized block, not in total.
				p.checkTreeSize()
			default:
				total += uint64(usage.Size)
			}
		}
	})
	return total
}

// simulatedSigner implements SignerConnection.
type simulatedSigner struct {
	process    *process
	connection int
	entry      wire.PeerEntry
	frames     chan simulation.Frame
	ctx        context.Context
	cancel     func()
}

func (s *simulatedSigner) Abort() { s.cancel() }

func (s *simulatedSigner) GetPeerEntry() wire.PeerEntry { return s.entry }

func (s *simulatedSigner) SendGoodbye(goodbye *wire.Goodbye) { s.process.Host.Fail(goodbye) }

func (s *simulatedSigner) SendFrame(frame []byte) {
	s.process.addOutput(func() { s.process.Host.SendSignerFrame(s.connection, toSimulatedFrame(frame)) }, "signer", s.connection)
}

func (s *simulatedSigner) ReadFrame() (uint8, []byte, error) {
	select {
	case frame := <-s.frames:
		return frame.Kind, frame.Payload, nil
	case <-s.ctx.Done():
		return 0, nil, io.EOF
	}
}

func (p *process) HandleSignerConnected(connection int, identity simulation.Signer) {
	p.callInBubble(func() {
		signer := &simulatedSigner{process: p, connection: connection,
			entry: wire.PeerEntry{PublicKey: identity.PublicKey, Member: identity.Member}, frames: make(chan simulation.Frame, 1)}
		signer.ctx, signer.cancel = context.WithCancel(context.Background())
		p.signers[connection] = signer
		go func() {
			if err := p.node.ServeSigner(signer); !errors.Is(err, io.EOF) {
				p.Host.Fail(err)
			}
		}()
	})
}

func (p *process) HandleSignerFrame(connection int, frame simulation.Frame) {
	p.callInBubble(func() {
		select {
		case p.signers[connection].frames <- frame:
		default:
			p.Host.Fail(fmt.Errorf("the node no longer reads signer connection=%d", connection))
		}
	})
}

func (p *process) HandleSignerDisconnected(connection int) {
	p.callInBubble(func() {
		p.signers[connection].Abort()
		delete(p.signers, connection)
	})
}
