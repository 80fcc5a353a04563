package simulation

// profiles are the families of fault schedules. A seed selects one by its remainder.
var profiles = []struct {
	name      string
	addFaults func(*world)
}{
	{"sync", (*world).planSync},
	{"failover", (*world).planFailover},
	{"stall", (*world).planStall},
	{"crashes", (*world).planCrashes},
	{"network", (*world).planNetwork},
	{"clocks", (*world).planClocks},
	{"outage", (*world).planOutage},
	{"mixed", (*world).planMixed},
}

// planFaults draws the schedule and starts the processes.
func (w *world) planFaults() {
	order := w.random.Perm(groupCount)
	w.plan.diskVictim, w.plan.clockVictim = order[0], order[1]
	profile := profiles[w.seed%uint64(len(profiles))]
	w.result.Profile = profile.name
	profile.addFaults(w)
	for _, node := range w.nodes {
		if node.index < groupCount || !w.plan.hasJoiner {
			w.schedule(0, node.start)
		}
	}
	for _, signer := range w.signers {
		w.schedule(0, signer.start)
	}
}

// drawInterval returns a period that starts within startSlot and lasts minSlots to maxSlots.
func (w *world) drawInterval(startSlot, minSlots, maxSlots int64) interval {
	// Blocks, votes and writes cluster at the start of a slot, so half of the faults start there.
	startMs := w.getSlotStartMs(startSlot) + w.drawMs(0, pick[int64](w, slotMs/4, slotMs-1))
	return interval{startMs, startMs + w.drawMs(max(minSlots*slotMs, 1), maxSlots*slotMs)}
}

// repeatFaults calls one of addFaults every few slots from firstSlot to lastSlot.
func (w *world) repeatFaults(firstSlot, lastSlot int64, addFaults ...func(slot int64)) {
	for slot := firstSlot; slot <= lastSlot; slot += 1 + w.random.Int64N(6) {
		pick(w, addFaults...)(slot)
	}
}

func (w *world) drawProgram() program {
	if w.drawPercent(65) {
		return pick(w, w.nodes...)
	}
	return pick(w, w.signers...)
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
		w.addCrashAfterRecord(w.drawInterval(slot, 1, 2), pick(w, w.signers...))
	} else {
		w.addCrash(w.drawInterval(slot, 0, pick[int64](w, 1, 8)), w.drawProgram())
	}
}

func (w *world) drawPowerLoss(slot int64) {
	period := w.drawInterval(slot, 0, 6)
	for _, node := range w.nodes {
		w.addCrash(interval{period.startMs, period.endMs + w.drawMs(0, 2*slotMs)}, node)
	}
	for _, signer := range w.signers {
		w.addCrash(interval{period.startMs, period.endMs + w.drawMs(0, 2*slotMs)}, signer)
	}
}

func (w *world) drawDiskLoss(slot int64) {
	w.addDiskLoss(w.drawInterval(slot, 0, 3), pick(w, 0, w.drawMs(w.getSlotStartMs(0), w.getSlotStartMs(slot))))
}

func (w *world) drawPause(slot int64) { w.addPause(w.drawInterval(slot, 1, 12), w.drawProgram()) }

func (w *world) drawClockStep(slot int64) {
	period := w.drawInterval(slot, 2, 8)
	stepMs := pick[int64](w, -1, 1) * w.drawMs(slotMs/2, pick[int64](w, 4, 12, 2400)*slotMs)
	node, signer := w.nodes[w.plan.clockVictim], w.signers[w.plan.clockVictim]
	for _, target := range pick(w, []program{node}, []program{signer}, []program{node, signer}) {
		w.addClockStep(period, target, stepMs)
	}
}

func (w *world) drawPartition(slot int64) {
	w.addPartition(w.drawInterval(slot, 1, 14), w.drawSide(pick(w, 1, 2, 2)))
}

func (w *world) drawDegradation(slot int64) {
	w.addDegradation(w.drawInterval(slot, 2, 10), pick(w, 0, 10, 30, 70), pick[int64](w, 0, slotMs/4, slotMs, 2*slotMs))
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
	crashJoiner := func(slot int64) { w.addCrash(w.drawInterval(slot, 0, 1), w.nodes[nodeCount-1]) }
	w.repeatFaults(joinSlot, 36, w.drawDiskLoss, w.drawDiskLoss, w.drawCrash, w.drawDegradation, crashJoiner)
}

// planFailover disables all nodes of one client at a time, while the signers stay up.
func (w *world) planFailover() {
	for slot := int64(3); slot < 40; slot += 16 {
		period, client := w.drawInterval(slot, 8, 9), w.random.IntN(clientCount)
		var machines []*machine
		addFault := pick(w, w.addCrash, w.addPause, func(_ interval, target program) { machines = append(machines, target.getMachine()) })
		for index := client; index < nodeCount; index += clientCount {
			addFault(period, w.nodes[index])
		}
		if len(machines) > 0 {
			w.addPartition(period, machines)
		}
		w.expectFailover(period)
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

func (w *world) planNetwork() { w.repeatFaults(2, 36, w.drawPartition, w.drawDegradation) }

func (w *world) planClocks() { w.repeatFaults(2, 36, w.drawClockStep, w.drawPause) }

// planOutage keeps one node away for so long that it jumps to a checkpoint (SYNC-JUMP-1), and then interrupts it.
func (w *world) planOutage() {
	period, node := w.drawInterval(6, 78, 84), pick(w, w.nodes...)
	w.addSetChange(1 + w.random.Int64N(5))
	isolate := func(period interval, target program) { w.addPartition(period, []*machine{target.getMachine()}) }
	pick(w, w.addCrash, w.addPause, isolate)(period, node)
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
