package chain

import (
	"runtime"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/edbatch"
)

// transitionGate lets work of lower priority wait for a transition that occupies every core (NET-PRIORITY-1). The Go scheduler
// would share the cores evenly, and a slower segment makes the next one larger (journal/heron-capacity.md).
type transitionGate struct {
	mutex sync.Mutex
	// done is closed at the end of the latest such transition, or is nil.
	done chan struct{}
}

// beginTransition announces a transition of transferCount transfers, until the caller calls exit.
func (g *transitionGate) beginTransition(transferCount int) (exit func()) {
	if edbatch.CountWorkers(transferCount) < runtime.GOMAXPROCS(0) {
		return func() {}
	}
	done := make(chan struct{})
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.done = done
	return func() { close(done) }
}

// YieldToTransition waits for a build, confirmation or import that leaves no core idle. It waits for at most one,
// so a node that imports without a pause still serves its callers.
func (r *Reader) YieldToTransition() {
	r.gate.mutex.Lock()
	done := r.gate.done
	r.gate.mutex.Unlock()
	if done != nil {
		<-done
	}
}
