package node

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/testing/simulation"
)

// scheduler runs jobs as coroutines in lockstep with the simulator, and is their clock.Clock.
type scheduler struct {
	host    *simulation.Host
	jobs    []*job
	running *job
	// timerAt is the earliest time for which the simulator has a timer.
	timerAt time.Duration
}

type job struct {
	resume  func() (struct{}, bool)
	stop    func()
	suspend func(struct{}) bool
	// A suspended job resumes when signal delivers, which sets isSignalled, or at dueAt.
	signal              <-chan struct{}
	dueAt               time.Duration
	isSignalled, isDone bool
}

func (s *scheduler) Now() time.Time { return time.UnixMilli(s.host.GetUnixMs()) }

func (s *scheduler) Elapsed() time.Duration { return s.host.GetMonotonicTime() + 1 }

func (s *scheduler) Wait(signal <-chan struct{}, timeout time.Duration) bool {
	current := s.running
	current.signal, current.dueAt, current.isSignalled = signal, s.Elapsed()+min(timeout, time.Hour), false
	return current.suspend(struct{}{}) && current.isSignalled
}

func (s *scheduler) StartJob(run func()) {
	started := new(job)
	started.resume, started.stop = iter.Pull(func(suspend func(struct{}) bool) {
		started.suspend = suspend
		run()
	})
	s.jobs = append(s.jobs, started)
}

func (s *scheduler) runDueJobs() {
	for hasRun := true; hasRun; {
		hasRun = false
		for _, current := range s.jobs {
			select {
			case <-current.signal:
				current.isSignalled = true
			default:
			}
			if current.isSignalled || current.dueAt <= s.Elapsed() {
				hasRun, s.running = true, current
				_, isSuspended := current.resume()
				current.isDone = !isSuspended
			}
		}
		s.jobs = slices.DeleteFunc(s.jobs, func(current *job) bool { return current.isDone })
	}
	nextAt := slices.MinFunc(s.jobs, func(left, right *job) int { return cmp.Compare(left.dueAt, right.dueAt) }).dueAt
	if nextAt < s.timerAt || s.timerAt <= s.Elapsed() {
		s.timerAt = nextAt
		s.host.AfterFunc(nextAt-s.Elapsed(), s.runDueJobs)
	}
}

func (s *scheduler) stopJobs() {
	for index := 0; index < len(s.jobs); index++ {
		s.running = s.jobs[index]
		s.running.stop()
	}
}
