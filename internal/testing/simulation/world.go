package simulation

import (
	"container/heap"
	"fmt"
	"hash"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"strings"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

const (
	slotMs = 6000
	tickMs = slotMs / 60
	// startSlot is early enough for the signers' fences to pass before slot 1.
	startSlot = -4
)

// world is the state of one run. Only the goroutine of Run uses it.
type world struct {
	seed             uint64
	options          Options
	scratchDirectory string
	random           *rand.Rand
	profile          profile
	chain            *builder.Builder
	genesisBytes     []byte
	peers            []Peer

	nowMs      int64 // the true Unix time
	events     eventQueue
	eventCount uint64

	nodes   []*nodeMachine
	signers []*signerMachine
	network network
	history history
	banks   []*bank
	plan    plan
	// proposerLoss is nil except in a slot that loses its proposer.
	proposerLoss *proposerLoss

	digest     hash.Hash64
	result     Result
	violation  *Violation
	isFinished bool
}

func newWorld(seed uint64, options Options, scratchDirectory string) *world {
	w := &world{seed: seed, options: options, scratchDirectory: scratchDirectory, random: rand.New(rand.NewPCG(seed, 0)), digest: fnv.New64a()}
	w.profile = selectProfile(seed)
	w.chain = w.buildChain()
	w.genesisBytes = ssz.MarshalUnchecked(w.chain.Genesis)
	w.nowMs = w.getSlotStartMs(startSlot)
	w.history = newHistory(w.chain.Origin)
	for index, member := range w.profile.topology.listNodeMembers() {
		w.peers = append(w.peers, w.newPeer(index, member))
		w.nodes = append(w.nodes, &nodeMachine{machine: w.newMachine("node", index)})
		w.banks = append(w.banks, &bank{node: w.nodes[index]})
	}
	for index := range groupCount {
		identity := Signer{PublicKey: w.chain.Keys.NewEdKey(), Member: w.peers[index].Member}
		w.signers = append(w.signers, &signerMachine{machine: w.newMachine("signer", index), identity: identity, nodes: w.listSignerNodes(index)})
	}
	return w
}

func (w *world) runEvents() {
	w.planFaults()
	w.repeatAction(slotMs/2, w.maintainLinks)
	w.repeatAction(slotMs, w.checkRecovery)
	for _, bank := range w.banks {
		w.repeatAction(slotMs+w.drawMs(0, slotMs), bank.submitTransfers)
	}
	for w.violation == nil && !w.isFinished {
		next := heap.Pop(&w.events).(event)
		w.nowMs = next.timeMs
		next.action()
	}
}

// scheduleAction runs action after delayMs. Events of one millisecond run in the order of scheduling.
func (w *world) scheduleAction(delayMs int64, action func()) {
	w.eventCount++
	heap.Push(&w.events, event{timeMs: w.nowMs + max(delayMs, 0), sequence: w.eventCount, action: action})
}

func (w *world) repeatAction(intervalMs int64, action func()) {
	w.scheduleAction(intervalMs, func() {
		action()
		w.repeatAction(intervalMs, action)
	})
}

func (w *world) getSlot() int64 { return w.chain.Config.SlotAt(w.nowMs) }

func (w *world) getSlotStartMs(slot int64) int64 { return w.chain.Config.SlotStartMs(0) + slot*slotMs }

func (w *world) formatTime(timeMs int64) string {
	return fmt.Sprintf("slot %.3f", float64(timeMs-w.getSlotStartMs(0))/slotMs)
}

// drawMs returns a duration in lowMs..highMs.
func (w *world) drawMs(lowMs, highMs int64) int64 { return lowMs + w.random.Int64N(highMs-lowMs+1) }

func (w *world) drawPercent(percent int) bool { return w.random.IntN(100) < percent }

func pickRandom[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

func (w *world) writeTrace(format string, arguments ...any) {
	line := w.formatTime(w.nowMs) + " " + fmt.Sprintf(format, arguments...) + "\n"
	w.digest.Write([]byte(line))
	if w.options.Trace != nil {
		fmt.Fprint(w.options.Trace, line)
	}
}

func (w *world) newLogger(name string) *slog.Logger {
	if w.options.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.String(slog.TimeKey, w.formatTime(w.nowMs))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(w.options.Trace, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime})).With("process", name)
}

// reportViolation records the first violation, which ends the run after the current event.
func (w *world) reportViolation(check, format string, arguments ...any) {
	if w.violation == nil {
		w.violation = &Violation{Seed: w.seed, Check: check, Detail: fmt.Sprintf("%s: %s\nprofile=%s topology=%s versions=%s slots_per_checkpoint=%d faults:\n  %s",
			w.formatTime(w.nowMs), fmt.Sprintf(format, arguments...), w.profile.name, w.profile.topology, w.profile.versions,
			w.chain.Config.SlotsPerCheckpoint, strings.Join(w.plan.descriptions, "\n  "))}
	}
}

// formatRoot abbreviates a root for the trace.
func formatRoot(root types.Root) string { return ssz.FormatHex(root[:4]) }

type event struct {
	timeMs   int64
	sequence uint64
	action   func()
}

// eventQueue implements heap.Interface.
type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].timeMs < q[j].timeMs || q[i].timeMs == q[j].timeMs && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
