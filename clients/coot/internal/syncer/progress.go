package syncer

import "time"

// Progress is what SYNC-STATE-1 reports.
type Progress struct {
	Phase                string
	Percent, SecondsLeft uint64
}

// progress is the current phase's work, in chunks or slots.
type progress struct {
	phase                 string
	startedAt             time.Duration
	first, current, total uint64
}

// setProgress starts a phase or updates the current one.
func (m *monitor) setProgress(phase string, current, total uint64) {
	defer m.lock()()
	if m.progress.phase != phase || current < m.progress.first {
		m.progress = progress{phase: phase, startedAt: m.Clock.Elapsed(), first: current}
	}
	m.progress.current, m.progress.total = current, max(current, total)
}

// GetProgress estimates the time left from the rate so far.
func (m *monitor) GetProgress() Progress {
	defer m.lock()()
	if m.state != Syncing {
		return Progress{Phase: "none", Percent: 100}
	}
	current, reported := m.progress, Progress{Phase: m.progress.phase}
	done := float64(current.current - current.first)
	if done > 0 {
		remaining := float64(current.total - current.current)
		reported.Percent = uint64(100 * done / (done + remaining))
		reported.SecondsLeft = uint64((m.Clock.Elapsed() - current.startedAt).Seconds() * remaining / done)
	}
	return reported
}
