package simulation

import (
	"math"

	"puddlewick.example/puddlewick/protocol/types"
)

// profile is a family of fault schedules. The seed chooses a topology or versions that it leaves empty.
type profile struct {
	name      string
	addFaults func(*world)
	topology  topology
	versions  versions
	// maxDelayMs, unless it is 0, replaces healthyDelayMs.
	maxDelayMs int64
}

// backupsProfile has the seeds from firstBackupsSeed on, since a twelfth profile would share a factor with the
// period of the topologies. Its delays let a cut push, a poll and a view change fit into one slot.
var backupsProfile = profile{name: "backups", addFaults: (*world).planBackups, versions: version3, maxDelayMs: 50}

const firstBackupsSeed = 1_000_000_002

// profiles is indexed by the seed's remainder.
var profiles = []profile{
	{name: "sync", addFaults: (*world).planSync},
	{name: "failover", addFaults: (*world).planFailover},
	{name: "stall", addFaults: (*world).planStall},
	{name: "crashes", addFaults: (*world).planCrashes},
	{name: "network", addFaults: (*world).planNetwork},
	{name: "clocks", addFaults: (*world).planClocks},
	{name: "outage", addFaults: (*world).planOutage},
	{name: "mixed", addFaults: (*world).planMixed},
	{name: "locks", addFaults: (*world).planLocks, topology: realTopology, versions: version3},
	{name: "upgrade", addFaults: (*world).planUpgrade, versions: upgradeTo3},
	{name: "stale", addFaults: (*world).planStale, topology: realTopology},
}

// planFaults draws the schedule and starts the processes.
func (w *world) planFaults() {
	order := w.random.Perm(groupCount)
	w.plan.diskVictim, w.plan.clockVictim = order[0], order[1]
	w.plan.startMs = math.MaxInt64
	if w.profile.versions.last > w.profile.versions.first {
		w.addOperation(0, "a scheduled upgrade", types.ScheduleUpgrade{Version: w.profile.versions.last, Epoch: upgradeEpoch})
	}
	w.profile.addFaults(w)
	w.expectFinalityInEachSlot(interval{w.getSlotStartMs(1), w.plan.startMs}, w.nodes)
	for _, node := range w.nodes {
		if node.index < len(w.nodes)-1 || !w.plan.hasJoiner {
			w.scheduleAction(0, node.startProcess)
		}
	}
	for _, signer := range w.signers {
		w.scheduleAction(0, signer.startProcess)
	}
}

// drawInterval returns a period that starts within startSlot and lasts minSlots to maxSlots.
func (w *world) drawInterval(startSlot, minSlots, maxSlots int64) interval {
	// Blocks, votes and writes cluster at the start of a slot, so half of the faults start there.
	startMs := w.getSlotStartMs(startSlot) + w.drawMs(0, pickRandom[int64](w, slotMs/4, slotMs-1))
	return interval{startMs, startMs + w.drawMs(max(minSlots*slotMs, 1), maxSlots*slotMs)}
}

// repeatFaults calls one of addFaults every few slots from firstSlot to lastSlot.
func (w *world) repeatFaults(firstSlot, lastSlot int64, addFaults ...func(slot int64)) {
	for slot := firstSlot; slot <= lastSlot; slot += 1 + w.random.Int64N(6) {
		pickRandom(w, addFaults...)(slot)
	}
}

func (w *world) drawProgram() program {
	if w.drawPercent(65) {
		return pickRandom(w, w.nodes...)
	}
	return pickRandom(w, w.signers...)
}

// drawSide returns count nodes with their signers.
func (w *world) drawSide(count int) (machines []*machine) {
	for _, index := range w.random.Perm(groupCount)[:count] {
		machines = append(machines, w.nodes[index].machine, w.signers[index].machine)
	}
	return machines
}

func (w *world) drawCrash(slot int64) {
	if w.drawPercent(20) {
		w.addCrashAt(w.drawInterval(slot, 1, 2), pickRandom(w, w.signers...), pickRandom(w, afterRecord, afterRecord, afterEarlyLock, afterBlockVote))
	} else {
		w.addCrash(w.drawInterval(slot, 0, pickRandom[int64](w, 1, 8)), w.drawProgram())
	}
}

func (w *world) drawPowerLoss(slot int64) { w.addPowerLoss(w.drawInterval(slot, 0, 6)) }

func (w *world) addPowerLoss(period interval) {
	for _, node := range w.nodes {
		w.addCrash(interval{period.startMs, period.endMs + w.drawMs(0, 2*slotMs)}, node)
	}
	for _, signer := range w.signers {
		w.addCrash(interval{period.startMs, period.endMs + w.drawMs(0, 2*slotMs)}, signer)
	}
}

func (w *world) drawDiskLoss(slot int64) {
	w.addDiskLoss(w.drawInterval(slot, 0, 3), pickRandom(w, 0, w.drawMs(w.getSlotStartMs(0), w.getSlotStartMs(slot))))
}

func (w *world) drawPause(slot int64) { w.addPause(w.drawInterval(slot, 1, 12), w.drawProgram()) }

func (w *world) drawClockStep(slot int64) {
	period := w.drawInterval(slot, 2, 8)
	stepMs := pickRandom[int64](w, -1, 1) * w.drawMs(slotMs/2, pickRandom[int64](w, 4, 12, 2400)*slotMs)
	node, signer := w.nodes[w.plan.clockVictim], w.signers[w.plan.clockVictim]
	for _, target := range pickRandom(w, []program{node}, []program{signer}, []program{node, signer}) {
		w.addClockStep(period, target, stepMs)
	}
}

func (w *world) drawPartition(slot int64) {
	w.addPartition(w.drawInterval(slot, 1, 14), w.drawSide(pickRandom(w, 1, 2, 2)))
}

func (w *world) drawDegradation(slot int64) {
	w.addDegradation(w.drawInterval(slot, 2, 10), pickRandom(w, 0, 10, 30, 70), pickRandom[int64](w, 0, slotMs/4, slotMs, 2*slotMs))
}

// planSync has a joiner and replaced disks, which sync from peers that crash, are slow or lie.
func (w *world) planSync() {
	joinSlot := 10 + w.random.Int64N(16)
	if w.drawPercent(50) {
		w.addSetChange(1 + w.random.Int64N(8))
	}
	w.addJoiner(w.drawInterval(joinSlot, 0, 1).startMs)
	if w.drawPercent(50) {
		w.addCorruption(w.drawInterval(joinSlot-1, 4, 10), w.nodes[w.random.IntN(groupCount)])
	}
	crashJoiner := func(slot int64) { w.addCrash(w.drawInterval(slot, 0, 1), w.nodes[len(w.nodes)-1]) }
	w.repeatFaults(joinSlot, 36, w.drawDiskLoss, w.drawDiskLoss, w.drawCrash, w.drawDegradation, crashJoiner)
}

// planFailover disables all nodes of one client at a time, while the signers stay up.
func (w *world) planFailover() {
	for slot := int64(3); slot < 40; slot += 16 {
		period, client := w.drawInterval(slot, 8, 9), w.random.IntN(clientCount)
		var machines []*machine
		addFault := pickRandom(w, w.addCrash, w.addPause, func(_ interval, target program) { machines = append(machines, target.getMachine()) })
		var healthyNodes []*nodeMachine
		for index, node := range w.nodes {
			if index%clientCount == client {
				addFault(period, node)
			} else {
				healthyNodes = append(healthyNodes, node)
			}
		}
		if len(machines) > 0 {
			w.addPartition(period, machines)
		}
		w.expectFailover(period, healthyNodes)
	}
}

// planStall takes half of the stake away for Options.StallSlots. A node joins late in the stall.
func (w *world) planStall() {
	length := int64(w.options.StallSlots)
	stall := w.drawInterval(12, length, length)
	w.addJoiner(stall.endMs - w.drawMs(4*slotMs, 16*slotMs))
	w.expectBoundedMemory(stall)
	if w.drawPercent(50) {
		w.addPartition(stall, w.drawSide(2))
		return
	}
	for _, index := range w.random.Perm(groupCount)[:2] {
		w.addCrash(stall, w.signers[index])
	}
}

func (w *world) planCrashes() {
	w.repeatFaults(2, 15, w.drawCrash)
	w.drawPowerLoss(25)
	w.repeatFaults(26, 40, w.drawCrash, w.drawCrash, w.drawPowerLoss)
}

func (w *world) planNetwork() {
	w.repeatFaults(2, 36, w.drawPartition, w.drawDegradation)
	// A ban would cut off the whole member if it had only one node.
	if w.profile.topology == realTopology {
		w.addForgery(w.drawInterval(2, 10, 30), w.nodes[w.random.IntN(groupCount)])
	}
}

func (w *world) planClocks() { w.repeatFaults(2, 36, w.drawClockStep, w.drawPause) }

// planOutage keeps one node away for so long that it uses checkpoint sync (SYNC-JUMP-1), and then interrupts it.
func (w *world) planOutage() {
	period, node := w.drawInterval(6, 78, 84), pickRandom(w, w.nodes...)
	w.addSetChange(1 + w.random.Int64N(5))
	isolate := func(period interval, target program) { w.addPartition(period, []*machine{target.getMachine()}) }
	pickRandom(w, w.addCrash, w.addPause, isolate)(period, node)
	crashMs := period.endMs + w.drawMs(1, 2*slotMs)
	w.addCrash(interval{crashMs, crashMs + w.drawMs(1, slotMs)}, node)
}

func (w *world) planMixed() {
	if w.drawPercent(50) {
		w.addJoiner(w.drawInterval(w.random.Int64N(30), 0, 1).startMs)
	}
	for range 2 {
		w.repeatFaults(1, 36, w.drawCrash, w.drawPause, w.drawClockStep, w.drawPartition, w.drawDegradation, w.drawDiskLoss)
	}
}

// planLocks interrupts the finalize round: signers crash between their two votes, a certificate is
// hidden until it is too old for any block but its child, and everything stops just after a block proof.
func (w *world) planLocks() {
	order := w.random.Perm(groupCount)
	w.addCrashAt(w.drawInterval(4, 2, 3), w.signers[order[0]], afterBlockVote)
	w.addCrashAt(w.drawInterval(4, 2, 3), w.signers[order[1]], afterEarlyLock)
	w.addHiddenCertificate(18, types.MaxCertificateAge+2, w.random.Uint64N(2))
	stopMs := w.getSlotStartMs(66) + pickRandom(w, 3*slotMs/4, w.drawMs(slotMs/8, slotMs/3))
	w.addPowerLoss(interval{stopMs, stopMs + 100*slotMs})
}

// planUpgrade kills a node at the first slot of version 3, among other faults.
func (w *world) planUpgrade() {
	slot := int64(upgradeEpoch * w.chain.Config.SlotsPerEpoch)
	w.addCrash(w.drawInterval(slot-w.random.Int64N(2), 1, 3), w.nodes[w.random.IntN(groupCount)])
	w.addJoiner(w.drawInterval(slot+10, 0, 1).startMs)
	w.repeatFaults(slot-1, slot+4, w.drawCrash, w.drawPowerLoss, w.drawPartition, w.drawDegradation)
}

// planStale restarts the two nodes without stake where they reach only each other, so they must stay syncing.
func (w *world) planStale() {
	outage, pair := w.drawInterval(6, 8, 10), w.nodes[len(w.nodes)-2:]
	for _, node := range pair {
		w.addCrash(outage, node)
	}
	w.addPartition(interval{outage.startMs, outage.endMs + 8*slotMs}, []*machine{pair[0].machine, pair[1].machine})
}
