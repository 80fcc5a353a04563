package simulation

import (
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// liveSlots is how long a status keeps a peer live (NET-STATUS-1).
	liveSlots = 4
	// freshSlots is the highest age at which a status vouches (NET-STATUS-5).
	freshSlots = 2
	// resyncSlots is a pause or clock step that is certain to cause SYNC-RETURN-1 (a).
	resyncSlots = 6
)

// syncMonitor has what the checks of P4 know about one node process.
type syncMonitor struct {
	// wasReady is the state before the current call.
	wasReady bool
	// syncStartMs is no later than the start of the current or latest period of syncing.
	syncStartMs int64
	// isResyncDue is true from a long pause or clock step until the node is seen syncing or caught up.
	isResyncDue bool
	// lastStep is nil until the clock steps.
	lastStep *clockStep
	// statuses has those that arrived since liveSlots before syncStartMs.
	statuses     []receivedStatus
	lastStatusMs int64
}

type receivedStatus struct {
	types.Status
	member uint64
	timeMs int64
	// isFuture is true if the head was in the future on arrival.
	isFuture bool
	// canVouch is true if its sender was established and it was fresh on arrival, or could become so while live.
	canVouch bool
}

func (n *nodeProcess) recordStatus(member uint64, status types.Status, isEstablished bool) {
	n.lastStatusMs = n.world.nowMs
	ageMs := n.getUnixMs() - int64(status.ClockMs)
	canVouch := isEstablished && -(freshSlots+liveSlots)*slotMs <= ageMs && ageMs <= freshSlots*slotMs
	n.statuses = append(n.statuses, receivedStatus{status, member, n.lastStatusMs,
		n.world.chain.Config.IsFutureSlot(status.Head.Position.GetSlot(), n.getUnixMs()), canVouch})
}

// recordClockStep records a step of stepMs, in either direction, that has just happened.
func (n *nodeProcess) recordClockStep(stepMs int64) {
	step := &clockStep{timeMs: n.world.nowMs, stepMs: stepMs, wasResyncDue: n.isResyncDue}
	n.expectResync(step.timeMs, stepMs)
	n.lastStep = step
}

// expectResync records that a pause or clock step from startMs until now has moved the clock by changeMs.
func (n *nodeProcess) expectResync(startMs, changeMs int64) {
	if n.lastStep.mayCancel(startMs, changeMs) {
		// Only what lastStep made due is cancelled; an earlier pause or step still counts.
		n.isResyncDue = n.isResyncDue && n.lastStep.wasResyncDue
	} else if max(changeMs, -changeMs) >= resyncSlots*slotMs && n.view.State == Ready {
		n.isResyncDue = true
		n.beginSyncPeriod()
	}
}

// clockStep is a change of a node's system clock by stepMs at the true time timeMs.
type clockStep struct {
	timeMs, stepMs int64
	// wasResyncDue is the monitor's isResyncDue just before the step.
	wasResyncDue bool
}

// mayCancel reports whether one pair of slot ticks can span both s, which may be nil, and a later change of changeMs
// at startMs, and read slots at most 4 apart. Ticks add up to a slot to the sum of both (SYNC-RETURN-1 (a)).
func (s *clockStep) mayCancel(startMs, changeMs int64) bool {
	if s == nil || startMs-s.timeMs >= slotMs {
		return false
	}
	sumMs := s.stepMs + changeMs
	return -resyncSlots*slotMs < sumMs && sumMs < (resyncSlots-1)*slotMs
}

func (n *nodeProcess) beginSyncPeriod() {
	n.syncStartMs = n.world.nowMs
	n.statuses = slices.DeleteFunc(n.statuses, func(status receivedStatus) bool { return status.timeMs < n.syncStartMs-liveSlots*slotMs })
}

// checkSyncState checks the transition that the latest call made.
func (n *nodeProcess) checkSyncState() {
	if n.view.State == Ready {
		if !n.wasReady {
			n.checkSyncExit("became ready")
		}
		return
	}
	n.isResyncDue = false
	if n.wasReady {
		n.beginSyncPeriod()
	}
	if len(n.view.Topics) > 0 {
		n.world.reportViolation("SYNC-STATE-1", "%s is syncing with topics=%v, expected no subscription", n.name, n.view.Topics)
	}
}

// checkSyncExit checks the necessary conditions of SYNC-READY-2 that are visible from outside.
func (n *nodeProcess) checkSyncExit(action string) {
	w, head, image := n.world, n.getHead(), &n.owner.image
	completedMembers, vouchingMembers := n.listCompletedMembers()
	isNearClock := n.isNearClock()
	isCertified := isNearClock && int64(max(n.getHorizon().GetSlot(), 1)) >= n.getClockSlot()-1
	switch {
	case len(completedMembers) == 0:
		w.reportViolation("P4", "%s %s with head_slot=%d horizon=%d, before it caught up with any peer's status (SYNC-READY-2)",
			n.name, action, head.Position.GetSlot(), n.view.FinalizedHorizon)
	case !isNearClock && !image.mayHaveSynced:
		w.reportViolation("P4", "%s %s with head_slot=%d at clock_slot=%d, on a disk that was never synced (SYNC-READY-2)",
			n.name, action, head.Position.GetSlot(), n.getClockSlot())
	case !isCertified && !exceedsThirdOfStake(&w.history.blocks[n.view.HeadRoot].State.Core, vouchingMembers):
		w.reportViolation("P4", "%s %s with horizon_slot=%d at clock_slot=%d with vouching members %v, expected more than a third of the stake (SYNC-READY-2)",
			n.name, action, n.getHorizon().GetSlot(), n.getClockSlot(), vouchingMembers)
	case !isCertified && w.nowMs < n.syncStartMs+slotMs:
		w.reportViolation("P4", "%s %s with head_slot=%d at clock_slot=%d after %d ms of syncing, expected at least a slot (SYNC-READY-2)",
			n.name, action, head.Position.GetSlot(), n.getClockSlot(), w.nowMs-n.syncStartMs)
	}
	image.mayHaveSynced, n.isResyncDue = true, false
}

// listCompletedMembers returns the members that have sent a status that calls for no fetch, and those
// that may vouch. The latter include the node's own member if the disk may have the synced marker.
func (n *nodeProcess) listCompletedMembers() (members, vouchingMembers []uint64) {
	if n.owner.image.mayHaveSynced {
		vouchingMembers = append(vouchingMembers, n.world.peers[n.index].Member)
	}
	for _, status := range n.statuses {
		isFuture := status.isFuture || n.world.chain.Config.IsFutureSlot(status.Head.Position.GetSlot(), n.getUnixMs())
		hasBetterHead := !isFuture && status.Head.Outranks(n.getHead()) && n.mayImport(status.Head)
		if !hasBetterHead && status.FinalizedHorizon.GetSlot() <= n.getHorizon().GetSlot() {
			members = append(members, status.member)
			if status.canVouch && !slices.Contains(vouchingMembers, status.member) {
				vouchingMembers = append(vouchingMembers, status.member)
			}
		}
	}
	return members, vouchingMembers
}

func sumMemberStake(state *types.StateCore, members []uint64) (stake, totalStake uint64) {
	for _, entry := range state.Sets.Active {
		totalStake += entry.Stake
		if slices.Contains(members, state.Groups[entry.GroupID].Member) {
			stake += entry.Stake
		}
	}
	return stake, totalStake
}

func exceedsThirdOfStake(state *types.StateCore, members []uint64) bool {
	stake, totalStake := sumMemberStake(state, members)
	return 3*stake > totalStake
}

// isNearClock is the condition is_recent of SYNC-READY-2.
func (n *nodeProcess) isNearClock() bool {
	return int64(n.getHead().Position.GetSlot()) >= n.getClockSlot()-2
}

// mayImport reports whether a peer's head descends from the node's finalized block.
func (n *nodeProcess) mayImport(header types.BlockHeader) bool {
	b := n.world.history.blocks[header.Root()]
	return b != nil && b.descendsFrom(n.owner.image.finalized)
}

// checkReturnToSyncing checks SYNC-RETURN-1 (a) and (b) after a tick. (b) may wait for a slot tick.
func (n *nodeProcess) checkReturnToSyncing() {
	if n.view.State != Ready || n.world.violation != nil {
		return
	}
	// A node whose head is recent may have left and re-entered the ready state within one call.
	n.isResyncDue = n.isResyncDue && !n.isNearClock()
	if n.isResyncDue && n.world.nowMs > n.syncStartMs+slotMs {
		n.world.reportViolation("SYNC-RETURN-1", "%s is still ready with an old head a slot after a pause or clock step of at least %d slots", n.name, resyncSlots)
	}
	if silenceMs := n.world.nowMs - max(n.lastStatusMs, n.syncStartMs); silenceMs > (liveSlots+1)*slotMs+tickMs && !n.isResyncDue {
		n.world.reportViolation("SYNC-RETURN-1", "%s is ready %d ms after its last status from a peer, expected syncing after %d slots", n.name, silenceMs, liveSlots)
	}
}

// checkService checks that the node may do what only a ready node does (P4).
func (n *nodeProcess) checkService(action string) {
	if n.isResyncDue {
		n.checkSyncExit(action + " after a pause or clock step")
	} else if !n.wasReady && n.view.State != Ready {
		n.world.reportViolation("P4", "%s %s while syncing (SYNC-STATE-1)", n.name, action)
	}
}

// checkSignerMessage checks a frame to a signer, and records the blocks in it.
func (n *nodeProcess) checkSignerMessage(message direct.Message) {
	h := &n.world.history
	switch message := message.(type) {
	case *direct.NodeStatus:
		if message.State == direct.StateReady {
			n.checkService("told a signer that it is ready")
		}
	case *direct.BuildResponse:
		for _, built := range message.Proposals {
			n.checkService("built a block")
			h.bodies[built.Manifest.Block.Root()] = built.Manifest.JoinParts(built.Parts).Body
		}
	case *direct.ConfirmResponse:
		if message.Verdict == direct.VerdictMismatch {
			n.world.reportViolation("P2", "%s reports a mismatch for block %s, which another instance built (SERVE-5)", n.name, message.BlockRoot)
		}
	case *direct.Certified:
		n.checkCertified(message)
	case *direct.Offer:
		n.checkService("sent an offer")
		offered, image := h.blocks[message.Header.Root()], &n.owner.image
		if offered == nil || offered.GetVoteData() != message.Data || offered.State.Core.RecentRoots != message.RecentRoots {
			n.world.reportViolation("P2", "%s offered %+v, expected the reference's vote data and recent_roots of a signed block", n.name, message.Data)
		} else if image.bestOffer == nil || offered.header.Outranks(image.bestOffer.header) {
			image.bestOffer = offered
		}
	}
}
