package syncer

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// runSlots delivers the statuses of members 1, 2 and so on in each of slotCount slots. Fetches deliver nothing.
func (f *exitFixture) runSlots(slotCount int, buildStatuses func() []*wire.Status) {
	for range slotCount {
		f.clock.Advance(f.machine.config.Slots(1))
		for index, status := range buildStatuses() {
			f.machine.RecordStatus(Peer{Key: types.EdKey{byte(index + 1)}, Member: uint64(index + 1)}, status)
		}
		f.machine.Tick()
		for task, _ := f.machine.NextTask(); task != nil; task, _ = f.machine.NextTask() {
			f.machine.CompleteTask(task, Result{})
		}
	}
}

func (f *exitFixture) checkState(expected State) {
	f.t.Helper()
	if actual := f.machine.RefreshState(); actual != expected {
		f.t.Fatalf("state=%s, expected %s", actual, expected)
	}
}

func (f *exitFixture) becomeReady() {
	f.t.Helper()
	f.runSlots(3, func() []*wire.Status { return []*wire.Status{f.buildStatus(5, 0), f.buildStatus(5, 0)} })
	f.checkState(Ready)
}

func TestDelayedStatusesDoNotVouch(t *testing.T) {
	f := newExitFixture(t)
	f.runSlots(4, func() []*wire.Status { return []*wire.Status{f.buildStatus(5, 3), f.buildStatus(5, 3)} })
	f.checkState(Syncing)
	f.becomeReady()
}

func TestQuarterOfTheStakeDoesNotEndSyncing(t *testing.T) {
	f := newExitFixture(t)
	f.machine.Member = 4 // It has no stake.
	f.runSlots(4, func() []*wire.Status { return []*wire.Status{f.buildStatus(5, 0)} })
	f.checkState(Syncing)
	f.becomeReady()
}

func TestJoiningPeerVouchesOnlyAfterItsSyncedFrame(t *testing.T) {
	f := newExitFixture(t)
	buildStatuses := func() []*wire.Status {
		status := f.buildStatus(5, 0)
		status.IsReady = false
		return []*wire.Status{status}
	}
	f.runSlots(4, buildStatuses)
	f.checkState(Syncing)
	f.machine.RecordSynced(types.EdKey{1})
	f.runSlots(1, buildStatuses)
	f.checkState(Ready)
}

func TestReadinessEndsWithoutACurrentPeer(t *testing.T) {
	f := newExitFixture(t)
	f.becomeReady()
	f.runSlots(1, func() []*wire.Status { return []*wire.Status{f.buildStatus(5, 6), f.buildStatus(5, 6)} })
	f.checkState(Syncing)
}

func TestReadinessEndsOnlyIfMoreThanAThirdIsAhead(t *testing.T) {
	f := newExitFixture(t)
	f.becomeReady()
	f.runSlots(4, func() []*wire.Status { return []*wire.Status{f.buildStatus(8, 0), f.buildStatus(7, 0)} })
	f.checkState(Ready)
	if stakes := f.machine.SurveyStakes(); stakes.ReachedStake != 2 || stakes.ClockStake != 3 || stakes.TotalStake != 4 {
		t.Fatalf("reached stake=%d with %+v, expected 2 with 3 of 4", stakes.ReachedStake, stakes.NodeClock)
	}
	for _, expected := range []State{Ready, Ready, Syncing} {
		f.runSlots(1, func() []*wire.Status { return []*wire.Status{f.buildStatus(8, 0), f.buildStatus(8, 0)} })
		f.checkState(expected)
	}
}

func TestDeadlineOfAProofOrCertificateExpiresWithoutATick(t *testing.T) {
	for _, record := range []func(*Machine, *types.VoteData){(*Machine).RecordProof, (*Machine).RecordVerifiedCertificate} {
		f := newExitFixture(t)
		f.becomeReady()
		data := &types.VoteData{Position: types.NewPlainPosition(20)}
		data.Source.Position = types.NewPlainPosition(19)
		record(f.machine, data)
		f.clock.Advance(f.machine.config.Slots(proofTimeoutSlots - 1))
		f.checkState(Ready)
		f.clock.Advance(f.machine.config.Slots(1))
		f.checkState(Syncing)
	}
}

func TestOneClientAloneNeitherKeepsNorMakesTheNodeSyncing(t *testing.T) {
	f := newExitFixture(t)
	for _, step := range []struct {
		aheadClients []string
		expected     State
	}{{[]string{"first"}, Ready}, {[]string{"first", "second"}, Syncing}} {
		f.runSlots(6, func() []*wire.Status {
			for clientIndex, client := range step.aheadClients {
				for member := range uint64(4) {
					f.machine.RecordStatus(Peer{Key: types.EdKey{byte(member), byte(clientIndex + 1)}, Member: member, Client: client}, f.buildStatus(8, 0))
				}
			}
			return []*wire.Status{f.buildStatus(5, 0), f.buildStatus(5, 0)}
		})
		f.checkState(step.expected)
	}
}

func TestMemberWhoseClocksDisagreeCountsInPartTowardTheClockStake(t *testing.T) {
	network := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 12, AccountCount: 1, Version: 1})
	machine := newTestMachine(network.OpenChain(t, vfs.NewMem(), chain.Options{}))
	for index, member := range []uint64{0, 1, 1} {
		machine.RecordStatus(Peer{Key: types.EdKey{byte(index)}, Member: member}, new(wire.Status))
	}
	machine.RecordStatus(Peer{Key: types.EdKey{3}, Member: 1}, &wire.Status{ClockMs: uint64(network.Clock.NowMs())})
	if stake := machine.SurveyStakes().ClockStake; stake != 6/2+6/3 {
		t.Fatalf("clock stake=%d, expected half of the own member's 6 and a third of the other's 6", stake)
	}
}

func TestRecentCertificateOfAMissingBlockKeepsTheNodeSyncing(t *testing.T) {
	f := newExitFixture(t)
	f.machine.RecordVerifiedCertificate(&types.VoteData{Position: types.NewPlainPosition(f.machine.Chain.GetCurrentSlot())})
	f.runSlots(32, func() []*wire.Status { return []*wire.Status{f.buildStatus(5, 0)} })
	f.checkState(Syncing)
	f.becomeReady()
}

func TestLaggingPeersDoNotOutweighReadyPeersWithDelayedStatuses(t *testing.T) {
	f := newExitFixture(t)
	f.machine.RecordSynced(types.EdKey{1})
	for _, expected := range []State{Syncing, Ready} {
		f.runSlots(4, func() []*wire.Status {
			fresh := f.buildStatus(5, 0)
			fresh.IsReady = expected == Ready
			delayed := f.buildStatus(5, 0)
			delayed.ClockMs = uint64(f.machine.config.SlotStartMs(int64(delayed.Head.GetSlot()) + 4))
			return []*wire.Status{fresh, delayed, delayed}
		})
		f.checkState(expected)
	}
}

func TestReadyPeersWithWrongClocksDoNotKeepTheNodeSyncingAfterAnOutage(t *testing.T) {
	for _, ageSlots := range []int{3, -600} {
		f := newExitFixture(t)
		f.machine.RecordSynced(types.EdKey{1})
		f.runSlots(4, func() []*wire.Status {
			restarted := f.buildStatus(5, 0)
			restarted.IsReady = false
			return []*wire.Status{restarted, f.buildStatus(5, ageSlots), f.buildStatus(5, ageSlots)}
		})
		f.checkState(Ready)
	}
}

func TestOnlyCurrentPeersWithFutureHeadsAreAhead(t *testing.T) {
	for offsetSlots, expected := range map[int]State{3: Syncing, 600: Ready} {
		f := newExitFixture(t)
		f.becomeReady()
		f.runSlots(4, func() []*wire.Status {
			future := f.buildStatus(8, -offsetSlots)
			future.Head.Position = types.NewPlainPosition(f.machine.Chain.GetCurrentSlot() + uint64(offsetSlots))
			return []*wire.Status{f.buildStatus(5, 0), future, future}
		})
		f.checkState(expected)
	}
}
