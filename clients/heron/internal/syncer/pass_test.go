package syncer

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/readiness"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

type responder func(handleFrame func([]byte) error) error

// mockNetwork implements only Request.
type mockNetwork struct {
	Network
	sendResponse responder
}

func (n mockNetwork) Request(_ context.Context, _ types.EdKey, _ wire.Frame, handleFrame func([]byte) error) error {
	return n.sendResponse(handleFrame)
}

// exitFixture is a restarted node with an old head. Of four members, member 1 announces the same
// head and member 2 a better one, so only an open fetch prevents old_head of SYNC-READY-2.
type exitFixture struct {
	t       *testing.T
	machine *Machine
	clock   *types.ManualClock
	blocks  []*fixture.Node
}

func newExitFixture(t *testing.T) *exitFixture {
	t.Helper()
	network := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 4, GroupCount: 4, AccountCount: 1, Version: 1})
	blocks := network.ExtendChain(network.Genesis, 9, false)
	network.Clock.Advance(network.Rules.Config.Slots(18))
	opened := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	fixture.ImportBlocks(t, opened, blocks[:6]...)
	opened.Store.MarkSynced()
	return &exitFixture{t, newTestMachine(opened), network.Clock, blocks}
}

// newTestMachine returns the machine of a backed node with configured peers.
func newTestMachine(opened *chain.Chain) *Machine {
	return NewMachine(Options{
		Chain: opened, OnStakeUnmet: func() {}, OnStateChange: func() {}, ArePeersConfigured: func() bool { return true },
		IsBacked: func() bool { return true }, OnLivePeer: func() {},
		GetFetchDelay: func(types.Root) time.Duration { return 0 },
	})
}

// buildStatus returns a ready status that was written ageSlots ago.
func (f *exitFixture) buildStatus(headIndex, ageSlots int) *wire.Status {
	clockMs := f.clock.NowMs() - f.machine.config.Slots(ageSlots).Milliseconds()
	return &wire.Status{ClockMs: uint64(clockMs), Head: f.blocks[headIndex].Header, IsReady: true}
}

// advanceSlot delivers both statuses one slot later, and returns the next task or nil.
func (f *exitFixture) advanceSlot() *Task {
	f.clock.Advance(f.machine.config.Slots(1))
	f.machine.Tick()
	for index, status := range []*wire.Status{f.buildStatus(5, 0), f.buildStatus(6, 0)} {
		peer := Peer{Key: types.EdKey{byte(index + 1)}, Member: uint64(index + 1)}
		status.IsReady = false
		f.machine.RecordSynced(peer.Key)
		f.machine.RecordStatus(peer, status)
	}
	task, _ := f.machine.NextTask()
	return task
}

func (f *exitFixture) runFetch(sendResponse responder) {
	f.t.Helper()
	task := f.advanceSlot()
	if task == nil {
		f.t.Fatal("task=nil, expected a fetch from member 2")
	}
	result := NewFetcher(f.machine, mockNetwork{sendResponse: sendResponse}).RunTask(f.t.Context(), task)
	f.machine.CompleteTask(task, result)
}

// checkStateDuringSlowFetch runs a fetch that times out without a frame.
func (f *exitFixture) checkStateDuringSlowFetch(expected State) {
	f.t.Helper()
	f.runFetch(func(func([]byte) error) error {
		for range readiness.MaxFetchingSlots {
			f.advanceSlot()
		}
		if actual := f.machine.RefreshState(); actual != expected {
			f.t.Fatalf("state=%s during a slow fetch, expected %s", actual, expected)
		}
		return os.ErrDeadlineExceeded
	})
}

func TestOnlyFirstBlockFetchOfMemberDelaysExit(t *testing.T) {
	f := newExitFixture(t)
	f.checkStateDuringSlowFetch(Syncing)
	f.checkStateDuringSlowFetch(Ready)
}

func TestNewSyncingPeriodResetsFirstBlockFetch(t *testing.T) {
	f := newExitFixture(t)
	f.checkStateDuringSlowFetch(Syncing)
	f.clock.Advance(f.machine.config.Slots(maxTickGapSlots + 1))
	f.checkStateDuringSlowFetch(Syncing)
}

func TestFetchOfKnownBlocksBecomesSlowAndResumesAfterThem(t *testing.T) {
	f := newExitFixture(t)
	f.runFetch(func(handleFrame func([]byte) error) error {
		for _, block := range f.blocks[:4] {
			f.clock.Advance(f.machine.getFrameTimeout() / 2)
			fixture.CheckError(t, handleFrame(block.GetEncoding()))
		}
		if !f.machine.running[0].isSlow {
			t.Fatal("isSlow=false after two frame timeouts of known blocks, expected true")
		}
		return os.ErrDeadlineExceeded
	})
	if root := f.machine.Scheduler.peers[types.EdKey{2}].resumeRoot; root != f.blocks[3].Root {
		t.Fatalf("resumeRoot=%s, expected the last block received, %s", root, f.blocks[3].Root)
	}
	f.checkStateDuringSlowFetch(Ready)
}

func TestPassFetchesRecordsOfLatestStatusesOnce(t *testing.T) {
	f := newExitFixture(t)
	announceHorizon := func(member byte, blockIndex int) {
		status := f.buildStatus(6, 0)
		status.FinalizedHorizon = f.blocks[blockIndex].Header.Position
		f.machine.RecordStatus(Peer{Key: types.EdKey{member}, Member: uint64(member)}, status)
	}
	replay := f.advanceSlot()
	// During the replay, member 2 announces a higher horizon and member 3 becomes live.
	announceHorizon(2, 5)
	announceHorizon(3, 5)
	fixture.ImportBlocks(t, f.machine.Chain, f.blocks[6])
	f.machine.CompleteTask(replay, Result{hasImported: true})
	for _, member := range []uint64{2, 3} {
		task, _ := f.machine.NextTask()
		if task == nil || task.pass != replay.pass || task.peer.Member != member || task.status.FinalizedHorizon != f.blocks[5].Header.Position {
			t.Fatalf("task=%+v, expected a fetch of the latest record of member %d in the same pass", task, member)
		}
		announceHorizon(1, 6)
		f.machine.CompleteTask(task, Result{})
	}
	if task, _ := f.machine.NextTask(); task != nil && task.pass == replay.pass {
		t.Fatalf("task for member %d in the same pass, expected one record round only", task.peer.Member)
	}
}

func TestRecordRoundSkipsPeerWhoseFetchFailed(t *testing.T) {
	f := newExitFixture(t)
	failed := f.advanceSlot()
	status := f.buildStatus(6, 0)
	status.FinalizedHorizon = f.blocks[5].Header.Position
	f.machine.RecordStatus(failed.peer, status)
	f.machine.CompleteTask(failed, Result{})
	if task, _ := f.machine.NextTask(); task != nil && task.pass == failed.pass {
		t.Fatalf("second task for member %d in the same pass, expected none after its fetch failed", task.peer.Member)
	}
}

func TestOpenFetchDelaysExitByTwoSlots(t *testing.T) {
	f := newExitFixture(t)
	f.runFetch(func(func([]byte) error) error {
		for _, expected := range []State{Syncing, Syncing, Ready} {
			f.advanceSlot()
			if actual := f.machine.RefreshState(); actual != expected {
				t.Fatalf("state=%s with reason=%s during an endless fetch, expected %s", actual, f.machine.GetSyncingReason(), expected)
			}
		}
		return os.ErrDeadlineExceeded
	})
}

func TestFailedBlockOfOnePeerDoesNotCondemnAnotherPeersHead(t *testing.T) {
	f := newExitFixture(t)
	faulty := f.advanceSlot()
	f.machine.CompleteTask(faulty, Result{hasFailedBlock: true})
	f.machine.RecordStatus(Peer{Key: types.EdKey{3}, Member: 3}, f.buildStatus(6, 0))
	if task := f.advanceSlot(); task == nil || task.peer.Member != 3 || task.headRoot != faulty.headRoot {
		t.Fatalf("task=%+v, expected a fetch of the same head from member 3", task)
	}
}

// SYNC-FETCH-3: each response alone is in time.
func TestWaitForAFrameContinuesAcrossResponses(t *testing.T) {
	f := newExitFixture(t)
	task := f.advanceSlot()
	source := &server{task: task, peer: task.peer, Fetcher: NewFetcher(f.machine, mockNetwork{sendResponse: func(func([]byte) error) error {
		f.clock.Advance(f.machine.getFrameTimeout() * 2 / 3)
		return nil
	}})}
	for _, isSlowExpected := range []bool{false, true} {
		fixture.CheckError(t, source.sendRequest(wire.RequestRecord, nil, 1, nil))
		if task.isSlow != isSlowExpected {
			t.Fatalf("isSlow=%t, expected %t", task.isSlow, isSlowExpected)
		}
	}
}
