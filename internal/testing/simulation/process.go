package simulation

import (
	"fmt"
	"slices"
)

// maxSkewMs bounds the error of a correct clock.
const maxSkewMs = 150

// machine is what outlives the processes of one node or signer.
type machine struct {
	world         *world
	name          string
	index         int
	clockOffsetMs int64
	// side is equal for machines that can reach each other.
	side int
	// busyUntilMs is the end of the last planned fault of this machine's process or clock.
	busyUntilMs int64
}

func (w *world) newMachine(kind string, index int) *machine {
	return &machine{world: w, name: fmt.Sprint(kind, index), index: index, clockOffsetMs: w.drawMs(-maxSkewMs, maxSkewMs)}
}

func (m *machine) getUnixMs() int64 { return m.world.nowMs + m.clockOffsetMs }

// process is one execution of a node or signer, from its start to its crash.
type process struct {
	*machine
	startTimeMs         int64
	isCrashed, isPaused bool
	// backlog has the events that became due during the pause.
	backlog []func()
}

func (m *machine) newProcess() *process {
	m.world.writeTrace("%s starts", m.name)
	return &process{machine: m, startTimeMs: m.world.nowMs}
}

func (p *process) getMonotonicMs() int64 { return p.world.nowMs - p.startTimeMs }

func (p *process) isResponsive() bool { return !p.isCrashed && !p.isPaused }

// scheduleAction runs action in this process after delayMs, or at the end of a pause, unless it has crashed.
func (p *process) scheduleAction(delayMs int64, action func()) {
	p.world.scheduleAction(delayMs, func() { p.executeAction(action) })
}

func (p *process) executeAction(action func()) {
	switch {
	case p.isCrashed:
	case p.isPaused:
		p.backlog = append(p.backlog, action)
	default:
		action()
	}
}

// resumeActions ends a pause. runTimer is first or last, because a real process may handle messages before
// its overdue timers (SYNC-RETURN-1).
func (p *process) resumeActions(runTimer func()) {
	backlog := p.backlog
	p.isPaused, p.backlog = false, nil
	for _, action := range slices.Insert(backlog, pickRandom(p.world, 0, len(backlog)), runTimer) {
		p.executeAction(action)
	}
}

// markCrashed ends the process. Its connections are reset, or stay half-open as after a power loss.
func (p *process) markCrashed() {
	p.world.writeTrace("%s crashes", p.name)
	p.isCrashed = true
	resetsConnections := p.world.drawPercent(50)
	for _, l := range p.world.network.links {
		if slices.Contains(l.ends[:], p) {
			l.isBroken = true
			if resetsConnections {
				l.closeLink()
			}
		}
	}
}
