package simulation

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

// interval is a period of true time.
type interval struct{ startMs, endMs int64 }

// plan is the fault schedule, which is drawn before the first event and so depends only on the seed.
type plan struct {
	descriptions []string
	// startMs is when the first fault starts or the joiner joins, and endMs when the last fault ends.
	startMs, endMs int64
	nextNonce      uint64
	// diskVictim is the only index whose node and signer lose a disk, and clockVictim another whose clocks
	// step. That keeps the run within the assumptions of the promises.
	diskVictim, clockVictim int
	// The next fields keep two faults of one kind from overlapping.
	partitionEndMs, degradationEndMs int64
	hasJoiner                        bool
}

// program is a node or a signer, as a fault sees it.
type program interface {
	getMachine() *machine
	startProcess()
	crashProcess()
	pauseProcess()
	resumeProcess()
}

func (m *machine) getMachine() *machine { return m }

func (w *world) scheduleAt(timeMs int64, action func()) { w.scheduleAction(timeMs-w.nowMs, action) }

// addFault plans a fault, unless it would overlap one that shares a resource, which is given by its end time.
func (w *world) addFault(period interval, description string, apply, revert func(), busyUntilMs ...*int64) {
	for _, endMs := range busyUntilMs {
		if *endMs >= period.startMs {
			return
		}
	}
	for _, endMs := range busyUntilMs {
		*endMs = period.endMs
	}
	w.plan.startMs, w.plan.endMs = min(w.plan.startMs, period.startMs), max(w.plan.endMs, period.endMs)
	w.plan.descriptions = append(w.plan.descriptions, fmt.Sprintf("%s to %s: %s", w.formatTime(period.startMs), w.formatTime(period.endMs), description))
	w.scheduleAt(period.startMs, func() { w.writeTrace("fault starts: %s", description); apply() })
	w.scheduleAt(period.endMs, func() { w.writeTrace("fault ends: %s", description); revert() })
}

func (w *world) addProgramFault(period interval, target program, description string, apply, revert func()) {
	m := target.getMachine()
	w.addFault(period, m.name+" "+description, apply, revert, &m.busyUntilMs)
}

func (w *world) addCrash(period interval, target program) {
	w.addProgramFault(period, target, "is down", target.crashProcess, target.startProcess)
}

func (w *world) addPause(period interval, target program) {
	w.addProgramFault(period, target, "is paused", target.pauseProcess, func() {
		if node, isNode := target.(*nodeMachine); isNode {
			node.current.expectResync(period.startMs, period.endMs-period.startMs)
		}
		target.resumeProcess()
	})
}

func (w *world) addClockStep(period interval, target program, stepMs int64) {
	stepClock := func(stepMs int64) {
		target.getMachine().clockOffsetMs += stepMs
		if node, isNode := target.(*nodeMachine); isNode {
			node.current.recordClockStep(stepMs)
		}
	}
	w.addProgramFault(period, target, fmt.Sprintf("has a clock offset of %d ms", stepMs), func() { stepClock(stepMs) }, func() { stepClock(-stepMs) })
}

// addCrashAt kills a signer at point, or else at the end of the period.
func (w *world) addCrashAt(period interval, signer *signerMachine, point crashPoint) {
	w.addProgramFault(period, signer, "crashes after "+string(point), func() { signer.crashPoint = point }, func() {
		signer.crashProcess()
		signer.startProcess()
	})
}

// addDiskLoss restarts a node and its signer on the disks of backupMs, or on empty ones if that is 0.
func (w *world) addDiskLoss(period interval, backupMs int64) {
	node, signer := w.nodes[w.plan.diskVictim], w.signers[w.plan.diskVictim]
	var image diskImage
	var record protection.Record
	description := "is down and gets an empty disk"
	if backupMs != 0 {
		description = "is down and gets its disk of " + w.formatTime(backupMs)
		w.scheduleAt(backupMs, func() { image, record = node.takeSnapshot(), signer.record })
	}
	w.addProgramFault(period, node, description, node.crashProcess, func() {
		node.image, w.banks[node.index].acknowledgedCount = image, 0
		node.startProcess()
	})
	if w.drawPercent(60) {
		w.addProgramFault(period, signer, description, signer.crashProcess, func() {
			signer.record, w.history.groups[signer.index].hasLostRecord = record, true
			signer.startProcess()
		})
	}
}

// addJoiner delays the first start of the node that has no signer of its own. It precedes that node's other faults.
func (w *world) addJoiner(joinMs int64) {
	w.plan.hasJoiner = true
	joiner, startMs := w.nodes[len(w.nodes)-1], min(w.plan.startMs, joinMs)
	w.addProgramFault(interval{w.nowMs, joinMs}, joiner, "has not joined", func() {}, joiner.startProcess)
	w.plan.startMs = startMs
}

// addSetChange gossips an operation that adds a group without a signer, so that a later joiner needs a
// handoff. Its stake is too small to change which groups form a quorum.
func (w *world) addSetChange(slot int64) {
	w.addOperation(slot, "a set change", types.ChangeSet{Added: []types.NewGroup{w.chain.Keys.NewGroup(0, 1)}})
}

// addOperation gossips the consortium's next operation, which every member approves.
func (w *world) addOperation(slot int64, description string, payload types.Payload) {
	state := w.chain.Origin.State
	operation := builder.NewOperation(state, 0, payload)
	operation.Nonce = w.plan.nextNonce
	w.plan.nextNonce = operation.GetNextNonce(w.profile.versions.first) // Only the last operation can follow an upgrade.
	members := slices.Compact(slices.Sorted(slices.Values(w.profile.topology.listNodeMembers())))
	encoded := ssz.MarshalUnchecked(w.chain.ApproveAs(state, operation, members...))
	w.plan.descriptions = append(w.plan.descriptions, fmt.Sprintf("slot %d: node0 receives %s", slot, description))
	w.scheduleAt(w.getSlotStartMs(slot)+slotMs/2, func() { w.nodes[0].current.receiveGossip(1, "operation", encoded) })
}

// addHiddenCertificate lets only one member's nodes get the certificate of a slot. Its signers lock
// on it, and those nodes crash before anything that they sent on foreign links has arrived.
func (w *world) addHiddenCertificate(slot, outageSlots int64, member uint64) {
	hiding := interval{w.getSlotStartMs(slot), w.getSlotStartMs(slot) + 3*slotMs/4}
	for _, node := range w.nodes {
		if w.peers[node.index].Member == member {
			w.addCrash(interval{hiding.endMs, hiding.endMs + outageSlots*slotMs + w.drawMs(0, slotMs)}, node)
			w.addFault(hiding, node.name+"'s frames on foreign links are lost", func() { node.losesForeignFrames = true }, func() { node.losesForeignFrames = false })
		}
	}
}

// addForgery starts with two slots in which the forger's member withholds its votes. Otherwise the other
// nodes would have their own certificate, or have banned the forger for a sum, before a forged one arrives.
func (w *world) addForgery(period interval, node *nodeMachine) {
	withholding := interval{period.startMs, period.startMs + 2*slotMs}
	for _, sibling := range w.nodes {
		if w.peers[sibling.index].Member == w.peers[node.index].Member {
			w.addFault(withholding, sibling.name+" sends only certificates on foreign links", func() { sibling.sendsOnlyCertificates = true }, func() {
				sibling.sendsOnlyCertificates = false
			})
		}
	}
	w.addFault(period, node.name+"'s sums and certificates are forged", func() { node.forgesSums = true }, func() { node.forgesSums = false })
}

// addPartition cuts the given machines off from the others.
func (w *world) addPartition(period interval, machines []*machine) {
	description := "partition isolates"
	for _, m := range machines {
		description += " " + m.name
	}
	setSide := func(side int) {
		for _, m := range machines {
			m.side = side
		}
	}
	w.addFault(period, description, func() { setSide(1) }, func() { setSide(0) }, &w.plan.partitionEndMs)
}

func (w *world) addDegradation(period interval, lossPercent int, extraDelayMs int64) {
	w.addFault(period, fmt.Sprintf("loss_percent=%d extra_delay_ms=%d", lossPercent, extraDelayMs),
		func() { w.network.lossPercent, w.network.extraDelayMs = lossPercent, extraDelayMs },
		func() { w.network.lossPercent, w.network.extraDelayMs = 0, 0 }, &w.plan.degradationEndMs)
}

func (w *world) addCorruption(period interval, node *nodeMachine) {
	w.addFault(period, node.name+"'s responses are corrupted", func() { node.corruptsResponses = true }, func() { node.corruptsResponses = false })
}
