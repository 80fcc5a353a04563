package simulation

import (
	"fmt"

	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// interval is a period of true time.
type interval struct{ startMs, endMs int64 }

// plan is the fault schedule, which is drawn before the first event and so depends only on the seed.
type plan struct {
	descriptions []string
	// endMs is when the last fault ends.
	endMs int64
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
	start()
	crash()
	pause()
	resume()
}

func (m *machine) getMachine() *machine { return m }

func (w *world) scheduleAt(timeMs int64, action func()) { w.schedule(timeMs-w.nowMs, action) }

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
	w.plan.endMs = max(w.plan.endMs, period.endMs)
	w.plan.descriptions = append(w.plan.descriptions, fmt.Sprintf("%s to %s: %s", w.formatTime(period.startMs), w.formatTime(period.endMs), description))
	w.scheduleAt(period.startMs, func() { w.trace("fault starts: %s", description); apply() })
	w.scheduleAt(period.endMs, func() { w.trace("fault ends: %s", description); revert() })
}

func (w *world) addProgramFault(period interval, target program, description string, apply, revert func()) {
	m := target.getMachine()
	w.addFault(period, m.name+" "+description, apply, revert, &m.busyUntilMs)
}

func (w *world) addCrash(period interval, target program) {
	w.addProgramFault(period, target, "is down", target.crash, target.start)
}

func (w *world) addPause(period interval, target program) {
	w.addProgramFault(period, target, "is paused", target.pause, func() {
		if node, isNode := target.(*nodeMachine); isNode {
			node.current.expectResync(period.startMs, period.endMs-period.startMs)
		}
		target.resume()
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

// addCrashAfterRecord kills a signer between its write and its reply, or at the end of the period.
func (w *world) addCrashAfterRecord(period interval, signer *signerMachine) {
	w.addProgramFault(period, signer, "crashes after its next record", func() { signer.crashesAfterRecord = true }, func() {
		signer.crash()
		signer.start()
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
	w.addProgramFault(period, node, description, node.crash, func() {
		node.image, w.banks[node.index].acknowledgedCount = image, 0
		node.start()
	})
	if w.drawPercent(60) {
		w.addProgramFault(period, signer, description, signer.crash, func() {
			signer.record, w.history.hasLostRecord[signer.index] = record, true
			signer.start()
		})
	}
}

// addJoiner delays the first start of the node that has no signer of its own. It precedes that node's other faults.
func (w *world) addJoiner(joinMs int64) {
	w.plan.hasJoiner = true
	joiner := w.nodes[nodeCount-1]
	w.addProgramFault(interval{w.nowMs, joinMs}, joiner, "has not joined", func() {}, joiner.start)
}

// addSetChange gossips an operation that adds a group without a signer, so that a later joiner needs a
// handoff. Its stake is too small to change which groups form a quorum.
func (w *world) addSetChange(slot int64) {
	change := types.ChangeSet{Added: []types.NewGroup{w.chain.Keys.NewGroup(0, 1)}}
	operation := ssz.MarshalUnchecked(w.chain.BuildOperation(w.chain.Origin.State, 0, change))
	w.plan.descriptions = append(w.plan.descriptions, fmt.Sprintf("slot %d: node0 receives a set change", slot))
	w.scheduleAt(w.getSlotStartMs(slot)+slotMs/2, func() { w.nodes[0].current.receiveGossip(1, "operation", operation) })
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
