package checker

import (
	"maps"
	"math"
	"net/http"
	"slices"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/consensus"
)

const mebibyte = 1 << 20

// toSeconds returns toMs - fromMs, which is infinite if toMs is never.
func toSeconds(fromMs, toMs int64) float64 {
	if toMs == never {
		return math.Inf(1)
	}
	return float64(toMs-fromMs) / 1000
}

// getQuantile sorts values and returns the nearest-rank quantile, or NaN if there is none.
func getQuantile(values []float64, quantile float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	slices.Sort(values)
	return values[max(int(math.Ceil(quantile*float64(len(values))))-1, 0)]
}

// getScenarioSlot returns the scenario's slot at a time, with a fraction.
func (a *audit) getScenarioSlot(timeMs int64) float64 {
	return a.toSlots(timeMs - a.config.SlotStartMs(a.Manifest.BaseSlot))
}

// measureRun fills the figures of the result.
func (a *audit) measureRun() {
	a.measureLatencies()
	a.measureTimelines()
	for _, seconds := range a.getJoinSeconds(window{interval: interval{0, never}}) {
		a.result.JoinSeconds = append(a.result.JoinSeconds, Number(seconds))
	}
	for _, stall := range a.stalls {
		a.result.Stalls = append(a.result.Stalls, a.measureStall(stall))
	}
	a.result.Clients = map[string]*ClientFigures{}
	for _, client := range a.getClientNames() {
		a.result.Clients[client] = a.measureClient(client)
	}
}

// getReadyTime returns when a probe sent from fromMs on first found the node ready.
func (a *audit) getReadyTime(node int, fromMs int64) int64 {
	for _, probe := range a.probes[node] {
		if probe.StartMs >= fromMs && probe.State == recording.StateReady {
			return probe.TimeMs
		}
	}
	return never
}

// getJoinSeconds returns the time from process start to ready of each new node.
func (a *audit) getJoinSeconds(w window) (seconds []float64) {
	for index, node := range a.Manifest.Nodes {
		if starts := a.starts[index]; node.IsJoiner && len(starts) > 0 && w.containsTime(starts[0]) {
			seconds = append(seconds, toSeconds(starts[0], a.getReadyTime(index, starts[0])))
		}
	}
	return seconds
}

func (a *audit) measureStall(stall interval) Stall {
	sets := a.setsByRoot[a.finalized[a.getHeightAt(uint64(max(a.config.SlotAt(stall.toMs), 0)))].header.SetsRoot]
	readyTimes := map[uint64]int64{}
	candidates := []int64{never}
	for groupID, node := range a.getGroupNodes() {
		readyTimes[groupID] = a.getReadyTime(node, stall.toMs)
		if _, ok := a.getReadyProbe(node, stall.toMs); ok && !a.hasFault(node, recording.ProcessNode, stall.toMs-1, stall.toMs-1, recording.Kill, recording.Pause) {
			readyTimes[groupID] = stall.toMs
		}
		candidates = append(candidates, readyTimes[groupID])
	}
	slices.Sort(candidates)
	readyMs := candidates[slices.IndexFunc(candidates, func(timeMs int64) bool {
		signers := consensus.Signers{}
		for groupID, readyMs := range readyTimes {
			signers[groupID] = readyMs <= timeMs
		}
		return timeMs == never || signers.AreQuorum(sets)
	})]
	resumedMs := int64(never)
	if height := a.getHeightAt(uint64(max(a.config.SlotAt(stall.fromMs)+1, 0))) + 1; height < len(a.finalized) {
		resumedMs = a.finalityTimes[height]
	}
	backlogMs := stall.toMs
	for index := range a.transfers {
		if a.transfers[index].IntendedMs <= stall.toMs {
			backlogMs = max(backlogMs, a.transfers[index].finalMs)
		}
	}
	slotSeconds := float64(a.slotMs) / 1000
	return Stall{
		FromSlot: Number(a.getScenarioSlot(stall.fromMs)), ToSlot: Number(a.getScenarioSlot(stall.toMs)),
		CatchUpSlots:   Number(toSeconds(stall.toMs, readyMs) / slotSeconds),
		ResumeSlots:    Number(toSeconds(min(readyMs, resumedMs), resumedMs) / slotSeconds),
		BacklogSeconds: Number(toSeconds(stall.toMs, backlogMs)),
		Clients:        a.measureStallCosts(stall),
	}
}

// slotObservations collects what the nodes of one client did in one slot.
type slotObservations struct {
	latencies, anonymous []float64
	// heads and finalized have each node's last answer, because its first can precede the slot's block.
	heads, finalized map[int]float64
}

func (a *audit) measureClient(client string) *ClientFigures {
	slots := make([]slotObservations, max(int(a.getScenarioSlot(a.Manifest.EndMs))+1, 1))
	for index := range slots {
		slots[index].heads, slots[index].finalized = map[int]float64{}, map[int]float64{}
	}
	getSlot := func(timeMs int64) *slotObservations {
		return &slots[min(max(int(a.getScenarioSlot(timeMs)), 0), len(slots)-1)]
	}
	var rss, anonymous, disk []float64
	for _, event := range a.Events {
		if a.Manifest.Nodes[event.Node].Client != client {
			continue
		}
		switch slot := getSlot(event.TimeMs); {
		case event.Kind == recording.KindUsage:
			rss, anonymous = append(rss, float64(event.RSSBytes)/mebibyte), append(anonymous, float64(event.AnonymousBytes)/mebibyte)
			slot = getSlot(a.config.SlotStartMs(event.Slot))
			slot.anonymous = append(slot.anonymous, float64(event.AnonymousBytes)/mebibyte)
		case event.Kind == recording.KindDisk:
			disk = append(disk, float64(event.DiskBytes))
		case event.Kind == recording.KindProbe && event.State != recording.StateUnreachable:
			slot.finalized[event.Node] = float64(event.FinalizedSlot)
			if event.HeadStatus == http.StatusOK {
				slot.heads[event.Node] = float64(event.Slot)
			}
		}
	}
	for index := range a.transfers {
		if submitted := &a.transfers[index]; submitted.firstNode >= 0 && a.Manifest.Nodes[submitted.firstNode].Client == client {
			slot := getSlot(submitted.IntendedMs)
			slot.latencies = append(slot.latencies, submitted.getFinalitySeconds())
		}
	}
	transferCount := 0
	for _, block := range a.finalized {
		transferCount += block.transferCount
	}
	figures := &ClientFigures{
		CPUMsPerSlot: Number(a.measureCPU(a.newWindow(0, 0), client)), PeakRSSMiB: Number(getQuantile(rss, 1)), PeakAnonymousMiB: Number(getQuantile(anonymous, 1)),
		CPUMsPerSegment:      Number(a.measureSegmentCPU(a.newWindow(0, 0), client)),
		DiskBytesPerTransfer: Number(getQuantile(disk, 1) / float64(transferCount)), BlockCopies: Number(a.measureBlockCopies(a.newWindow(0, 0), client)),
	}
	baseSlot := float64(a.Manifest.BaseSlot)
	for _, slot := range slots {
		figures.Timeline = append(figures.Timeline, Sample{
			ReadyCount: Number(len(slot.heads)), HeadSlot: Number(getQuantile(slices.Collect(maps.Values(slot.heads)), 0.5) - baseSlot),
			FinalizedSlot:      Number(getQuantile(slices.Collect(maps.Values(slot.finalized)), 0.5) - baseSlot),
			FinalityP99Seconds: Number(getQuantile(slot.latencies, 0.99)), AnonymousMiB: Number(getQuantile(slot.anonymous, 1)),
		})
	}
	return figures
}
