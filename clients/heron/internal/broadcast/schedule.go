package broadcast

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// maxOutstandingParts is the limit of PART-REQUEST-1.
	maxOutstandingParts = 8
	// slowPeerSlots is the demotion of PART-REQUEST-2.
	slowPeerSlots = 8
)

// Work is the result of Schedule.
type Work struct {
	// FramePeers have a result for TakeFrames, and PartPeers one for TakePart.
	FramePeers, PartPeers []types.EdKey
	// HasPreview is set if TakePreview has a result.
	HasPreview bool
	// Wait is the time until Schedule is due without an event, or 0 for never.
	Wait time.Duration
}

// checkOrLimitWait reports whether remaining has run out, and otherwise limits w.Wait to it.
func (w *Work) checkOrLimitWait(remaining time.Duration) bool {
	if remaining > 0 && (w.Wait == 0 || remaining < w.Wait) {
		w.Wait = remaining
	}
	return remaining <= 0
}

// Schedule applies the timeouts and assigns the missing parts to peers. Dropping an assembly is
// not urgent and has no timer, so the owner also calls it a few times in each slot.
func (e *Exchange) Schedule() (work Work) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := e.Clock.Monotonic()
	e.assemblies = slices.DeleteFunc(e.assemblies, func(a *assembly) bool { return e.isObsolete(a, now) })
	for _, a := range e.assemblies {
		if count := a.verified.count(); count > a.announcedCount && (a.isComplete() || work.checkOrLimitWait(a.announceAt-now)) {
			a.announcedCount = count
		}
		work.HasPreview = work.HasPreview || a.isPreviewReady()
		if !a.isComplete() && !a.isTaken && !e.IsKnown(a.block.Root) {
			e.expireRequests(a, now)
			e.assignParts(a, now)
			e.limitWait(a, now, &work)
		}
	}
	for _, p := range e.peers {
		hasFrame, hasPart := false, false
		for _, a := range e.assemblies {
			l := a.getPeerProgress(p.key)
			hasFrame, hasPart = hasFrame || !l.unsent.isEmpty() || a.isHaveDue(p, l, now), hasPart || len(l.queue) > 0
		}
		if hasFrame {
			work.FramePeers = append(work.FramePeers, p.key)
		}
		if hasPart {
			work.PartPeers = append(work.PartPeers, p.key)
		}
	}
	return work
}

// getTimeout returns when a peer times out, and false if all its outstanding parts already have.
func (e *Exchange) getTimeout(l *peerProgress) (deadline time.Duration, isRunning bool) {
	for _, r := range l.outstanding {
		if !r.hasTimedOut {
			return min(max(l.progressAt, r.sentAt)+timing.PartIdle.Get(e.Config), r.sentAt+timing.Part.Get(e.Config)), true
		}
	}
	return 0, false
}

// expireRequests implements the timeouts of PART-REQUEST-2.
func (e *Exchange) expireRequests(a *assembly, now time.Duration) {
	for _, p := range e.peers {
		l := a.getPeerProgress(p.key)
		if deadline, isRunning := e.getTimeout(l); isRunning && now >= deadline {
			for i := range l.outstanding {
				l.outstanding[i].overdueAt, l.outstanding[i].hasTimedOut = now, true
			}
			e.slowUntil[p.member] = now + e.Config.Slots(slowPeerSlots)
		}
	}
}

// limitWait ends the wait at the next timeout or overdue part of an assembly.
func (e *Exchange) limitWait(a *assembly, now time.Duration, work *Work) {
	for _, l := range a.peerProgress {
		if deadline, isRunning := e.getTimeout(l); isRunning {
			work.checkOrLimitWait(deadline - now)
		}
		for _, r := range l.outstanding {
			work.checkOrLimitWait(r.overdueAt - now)
		}
	}
}

// source is a peer that has announced parts of an assembly.
type source struct {
	*peerProgress
	announced bitset
	isSlow    bool
}

// assignParts chooses a peer for each missing part that is not outstanding, or is overdue (PART-REQUEST-1).
func (e *Exchange) assignParts(a *assembly, now time.Duration) {
	var buffer [32]source
	sources, assigned := buffer[:0], e.listRequestedParts(a, now)
	for _, p := range e.peers {
		l := a.getPeerProgress(p.key)

		if announced := p.getAnnounced(a); !announced.isSubsetOf(&a.verified) {
			sources = append(sources, source{l, announced, now < e.slowUntil[p.member]})
		}
	}
	for _, index := range a.requestOrder {
		if assigned.has(index) || a.verified.has(index) {
			continue
		}
		chosen := chooseSource(sources, index)
		if chosen == nil || len(chosen.outstanding) == maxOutstandingParts {
			continue
		}
		timeout := timing.Part.Get(e.Config)
		if chosen.isSlow {
			timeout = timing.SlowPeerPart.Get(e.Config)
		}
		chosen.outstanding = append(chosen.outstanding, request{index: index, sentAt: now, overdueAt: now + timeout})
		chosen.requested.add(index)
		chosen.unsent.add(index)
	}
}

// chooseSource returns the least loaded source that has not been asked for a part, and a slow one
// only if there is no other.
func chooseSource(sources []source, index int) (chosen *source) {
	for i := range sources {
		s := &sources[i]
		if !s.announced.has(index) || s.requested.has(index) {
			continue
		}
		if chosen == nil || chosen.isSlow && !s.isSlow || chosen.isSlow == s.isSlow && len(s.outstanding) < len(chosen.outstanding) {
			chosen = s
		}
	}
	return chosen
}

// isObsolete implements the lifetime of PART-ASSEMBLE-2. A queued part counts as being served.
func (e *Exchange) isObsolete(a *assembly, now time.Duration) bool {
	lifetime := e.Config.Slots(maxAssemblySlots)
	switch {
	case a.isPreview:
		return types.IsOlder(a.block.Header.GetSlot(), e.Config.SlotAt(e.Clock.NowMs()), 0)
	case !a.isComplete():
		return now >= a.progressAt+lifetime
	}
	isIdle := now >= max(a.progressAt, a.servedAt)+timing.AssemblyIdle.Get(e.Config)
	for _, l := range a.peerProgress {
		isIdle = isIdle && len(l.queue) == 0
	}
	return (isIdle || now >= a.startedAt+lifetime) && !slices.Contains(e.completed, a.block) && !e.IsQueued(a.block.Root)
}
