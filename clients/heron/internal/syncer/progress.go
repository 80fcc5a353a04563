package syncer

import (
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/readiness"
)

// Phases of SYNC-STATE-1.
const (
	PhaseConnecting = "connecting"
	PhaseHandoffs   = "handoffs"
	PhaseState      = "state"
	PhaseBlocks     = "blocks"
)

// Progress describes the current phase.
type Progress struct {
	Phase       string
	Percent     uint64
	SecondsLeft uint64
	// Reason is Monitor.GetSyncingReason, and IsPinUnavailable is Scheduler.IsPinUnavailable.
	Reason           readiness.Reason
	IsPinUnavailable bool
}

// progressMeter extrapolates linearly from the start of a phase.
type progressMeter struct {
	mutex     sync.Mutex
	phase     string
	startedAt time.Duration
	// first, current and last count chunks or slots.
	first, current, last uint64
}

func (p *progressMeter) recordProgress(phase string, now time.Duration, current, last uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if phase != p.phase || current < p.first || p.current >= p.last {
		p.phase, p.startedAt, p.first = phase, now, current
	}
	p.current, p.last = current, max(current, last)
}

func (p *progressMeter) getProgress(now time.Duration) Progress {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	progress := Progress{Phase: p.phase}
	if p.phase == "" {
		progress.Phase = PhaseBlocks
	}
	if doneCount := p.current - p.first; doneCount > 0 {
		progress.Percent = 100 * doneCount / (p.last - p.first)
		progress.SecondsLeft = uint64((now - p.startedAt).Seconds() * float64(p.last-p.current) / float64(doneCount))
	}
	return progress
}
