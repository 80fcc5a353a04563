package node

import (
	"crypto/ed25519"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/faults"
	"puddlewick.example/puddlewick/clients/coot/internal/forwarder"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/signerport"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// steppingClock lets each wait take its whole timeout, unless duringWait, which runs once, ends it.
type steppingClock struct {
	*clock.Manual
	duringWait func()
}

func (c *steppingClock) Wait(signal <-chan struct{}, timeout time.Duration) bool {
	if run := c.duringWait; run != nil && !c.Manual.Wait(signal, 0) {
		c.duringWait = nil
		run()
	}
	if c.Manual.Wait(signal, 0) {
		return true
	}
	c.advanceTime(timeout)
	return false
}

func (c *steppingClock) advanceTime(duration time.Duration) { c.Set(c.Now().Add(duration)) }

// frameLog is a signer's or a forwarding connection that keeps what it is sent.
type frameLog struct {
	frames     []wire.Frame
	isClosed   bool
	batchSlots []uint64
	// discardedCount of the latest batches were queued, but never written.
	discardedCount int
}

func (l *frameLog) Send(frames ...wire.Frame) { l.frames = append(l.frames, frames...) }

func (l *frameLog) TrySendBatch(batch *types.TransferBatch) bool {
	l.Send(wire.Frame{Kind: direct.KindTransferBatch, Payload: batch.Encode()})
	l.batchSlots = append(l.batchSlots, batch.Slot)
	return true
}

func (l *frameLog) CountBegunBatches(slot uint64) int {
	return len(slices.DeleteFunc(slices.Clone(l.batchSlots), func(other uint64) bool { return other != slot })) - l.discardedCount
}

func (l *frameLog) RequestParts(missing *types.PartSet) {
	l.Send(wire.NewFrame(direct.KindPartRequest, missing))
}

func (*frameLog) CloseWithGoodbye(*types.Goodbye) {}

func (l *frameLog) IsClosed() bool { return l.isClosed }

func (*frameLog) Close() {}

// takeMessages removes all frames, and decodes those of one kind.
func takeMessages[T any](log *frameLog, kind uint8) (messages []*T) {
	for _, frame := range log.frames {
		if frame.Kind == kind {
			messages = append(messages, decodeOrPanic[T](frame.Payload))
		}
	}
	log.frames = nil
	return messages
}

// streamingFixture is a ready core of member 0 on a version 3 chain, and its environment. Jobs run at once, unless defersJobs is set.
type streamingFixture struct {
	environment
	*testchain.Network
	defersJobs   bool
	deferredJobs []func()
	t            *testing.T
	core         *core
	clock        *steppingClock
	// sent has the frames of links and of forwarding connections, by the other node's key.
	sent                                              map[types.EdKey]*frameLog
	links, banned                                     []grid.Origin
	broadcastCount, singleStatusCount, publishedCount int
	peers                                             []wire.PeerStatus
	hasOnlyDialledLinks                               bool
	metricsHandler                                    http.Handler
}

func newStreamingFixture(t *testing.T, blockLimit uint64, options ...func(*types.Genesis)) *streamingFixture {
	network, disk, injector := testchain.New(t, 4, blockLimit, append(options, testchain.UseVersion3)...), new(memstore.Store), new(faults.Injector)
	f := &streamingFixture{Network: network, t: t, clock: &steppingClock{Manual: network.Clock}, sent: map[types.EdKey]*frameLog{}}
	network.OpenChain(disk, chain.Options{})
	network.Clock.Set(network.GetSlotStart(1))
	loadErr := injector.LoadFile()
	var err error
	f.core, err = newCore(coreOptions{
		environment: f, ctx: t.Context(), clock: f.clock, logger: slog.New(slog.DiscardHandler), faults: injector,
		privateKey: ed25519.PrivateKey(testchain.GetKey(1)), network: network.Network, heldLog: new(memstore.HeldLog),
		chainOptions: chain.Options{Store: disk, LoadGenesis: func() (*state.State, error) { return network.Genesis.State, nil }},
	})
	if err != nil || loadErr != nil {
		t.Fatal(err, loadErr)
	}
	f.core.syncer.Step(t.Context())
	if !f.core.IsReady() {
		t.Fatal("a node without peers is not ready")
	}
	return f
}

func (f *streamingFixture) ensureLog(key types.EdKey) *frameLog {
	if f.sent[key] == nil {
		f.sent[key] = new(frameLog)
	}
	return f.sent[key]
}

func (*streamingFixture) HasBootNodes() bool { return false }

func (*streamingFixture) HasAddressBook() bool { return false }

func (f *streamingFixture) ListStatuses() []wire.PeerStatus { return slices.Clone(f.peers) }

func (*streamingFixture) ListSilentStatuses() []wire.PeerStatus { return nil }

func (f *streamingFixture) PublishMessage(string, []byte) error {
	f.publishedCount++
	return nil
}

func (*streamingFixture) NoteRoute(uint64, *types.Route) {}

func (f *streamingFixture) StartJob(job func()) {
	if f.defersJobs {
		f.deferredJobs = append(f.deferredJobs, job)
	} else {
		job()
	}
}

func (f *streamingFixture) runDeferredJobs() {
	jobs := f.deferredJobs
	f.defersJobs, f.deferredJobs = false, nil
	for _, job := range jobs {
		job()
	}
}

func (f *streamingFixture) BroadcastStatus() { f.broadcastCount++ }

func (f *streamingFixture) SendStatusToNextPeer() { f.singleStatusCount++ }

func (*streamingFixture) CompleteStatuses(types.Root) {}

func (f *streamingFixture) ListLinks() []grid.Origin { return f.links }

func (f *streamingFixture) HasOnlyDialledLinks() bool { return f.hasOnlyDialledLinks }

func (f *streamingFixture) SendLinkFrame(key types.EdKey, frame wire.Frame) {
	f.ensureLog(key).Send(frame)
}

func (f *streamingFixture) BanLink(origin grid.Origin, _ error) { f.banned = append(f.banned, origin) }

func (f *streamingFixture) DialForwarding(node types.RouteNode) forwarder.Connection {
	f.ensureLog(node.PublicKey).isClosed = false
	return f.ensureLog(node.PublicKey)
}

// openLinks opens a link for each element of members.
func (f *streamingFixture) openLinks(members ...uint64) {
	for _, member := range members {
		link := grid.Origin{Key: types.EdKey{0: 'l', 1: byte(len(f.links))}, Member: member}
		f.links = append(f.links, link)
		f.core.HandleLinkState(link, 1)
	}
}

func (f *streamingFixture) importInitial(parent *testchain.Tip, slot uint64, transfers ...types.SignedTransfer) *testchain.Tip {
	block := f.ExtendChain(parent, slot, types.BlockBody{Transfers: transfers})
	f.ImportBlocks(f.core.chain, block)
	return block
}

func (f *streamingFixture) deliverCertificate(certificate types.Certificate) {
	f.core.votes.runAction(grid.DeliverCertificate{Certificate: &certificate, Committee: f.Genesis.State.Committee})
}

func signTransfers(sender *testchain.Sender, count int) (transfers []types.SignedTransfer) {
	for range count {
		transfers = append(transfers, sender.SignTransfer(0, 1))
	}
	return transfers
}

func (f *streamingFixture) submitTransfers(transfers []types.SignedTransfer) {
	f.t.Helper()
	if answers, err := f.core.pool.SubmitTransfers(transfers); err != nil || answers[len(answers)-1].Error != "" {
		f.t.Fatalf("answer=%+v error=%v, expected an acceptance", answers[len(answers)-1], err)
	}
}

// testSigner is an attached signer.
type testSigner struct {
	frameLog
	session *signerport.Session
	t       *testing.T
}

func (f *streamingFixture) attachSigner(groupID uint64) *testSigner {
	signer := &testSigner{t: f.t}
	var err error
	member := f.Genesis.State.Groups[groupID].Member
	signer.session, err = f.core.signers.AttachSigner(signer, types.EdKey{'s'}, member, types.Encode(&types.Attach{GroupID: groupID}))
	if err != nil {
		f.t.Fatal(err)
	}
	return signer
}

// sendFrame returns the frame's task, which has not run.
func (s *testSigner) sendFrame(frame wire.Frame) func() {
	task, err := s.session.HandleFrame(frame.Kind, frame.Payload)
	if err != nil {
		s.t.Fatal(err)
	}
	return task
}

// requestProposal returns the proposal of the frame's only answer, or nil if its list is empty.
func (s *testSigner) requestProposal(frame wire.Frame) *types.BlockManifest {
	s.t.Helper()
	s.sendFrame(frame)()
	answers := takeMessages[types.BuildResponse](&s.frameLog, direct.KindBuildResponse)
	if len(answers) != 1 {
		s.t.Fatalf("answer_count=%d, expected 1", len(answers))
	}
	if len(answers[0].Proposals) == 0 {
		return nil
	}
	return &answers[0].Proposals[0].Manifest
}

func newSegmentRequest(parent *testchain.Tip, waitMs, timeoutMs uint64) wire.Frame {
	return wire.NewFrame(direct.KindSegmentRequest, &types.SegmentRequest{
		Position: parent.Header.Position.GetSuccessor(), ParentRoot: parent.Root, WaitMs: waitMs, TimeoutMs: timeoutMs,
	})
}
