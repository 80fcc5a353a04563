package core

import (
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// maxSegmentTimeoutSlots cuts a request's timeout (SEGMENT-BUILD-1).
const maxSegmentTimeoutSlots = 2

// segmentJob is an open SegmentRequest. It belongs to the goroutine that runs its Job.
type segmentJob struct {
	signer      *Signer
	position    types.Position
	parent      *store.Entry
	parentState *state.State
	wait        time.Duration
	requestedAt time.Duration
	deadline    time.Duration
	getLinkWait func() time.Duration
	// buildAt is wait after the time since which a transfer has been includable, if hasIncludable.
	buildAt       time.Duration
	hasIncludable bool
	isBuildDue    bool
}

// newSegmentJob implements SEGMENT-BUILD-1. It answers a refused request at once, and returns nil.
func (s *Signer) newSegmentJob(request *wire.SegmentRequest) *Job {
	c := s.core
	job := &segmentJob{signer: s, position: request.Position, getLinkWait: c.Links.newLinkWait()}
	s.replaceSegmentJob(job)
	if c.IsReady() && c.isCurrentSlot(request.Position.GetSlot()) {
		job.parent, job.parentState = c.Chain.Proposals.FindSegmentParent(request.ParentRoot, request.Position, s.groupID)
	}
	if job.parent == nil {
		job.sendResponse(nil)
		return nil
	}
	maxTimeoutMs := maxSegmentTimeoutSlots * c.Config.SlotDurationMs
	job.wait = time.Duration(min(request.WaitMs, maxTimeoutMs+1)) * time.Millisecond
	job.requestedAt = c.Chain.Clock.Monotonic()
	job.deadline = job.requestedAt + time.Duration(min(request.TimeoutMs, maxTimeoutMs))*time.Millisecond
	return &Job{GetWait: job.getWait, Run: job.buildAndRespond, IsConcurrent: true}
}

// replaceSegmentJob ends the open request without an answer.
func (s *Signer) replaceSegmentJob(job *segmentJob) {
	if s.openSegmentJob.Swap(job) != nil {
		s.core.Signals.Jobs.Notify()
	}
}

func (j *segmentJob) getWait() time.Duration {
	c := j.signer.core
	if j.signer.openSegmentJob.Load() != j || c.isHandingOver.Load() {
		return 0
	}
	now, hadIncludable := c.Chain.Clock.Monotonic(), j.hasIncludable
	j.hasIncludable = c.Pool.HasIncludable(j.parentState, j.position.GetSlot(), c.IsCensored)
	if !hadIncludable {
		j.buildAt = now + j.wait
	}
	buildAt, isNeeded := j.buildAt, j.hasIncludable
	if j.isNeededForFinality() {
		buildAt, isNeeded = j.requestedAt+j.wait, true
	}
	if !isNeeded || buildAt > j.deadline || c.Chain.Proposals.FindCertificate(j.parent.Root) == nil {
		return j.deadline - now
	}
	if wait := j.getLinkWait(); wait > 0 {
		return min(j.deadline-now, wait)
	}
	j.isBuildDue = now >= buildAt
	return buildAt - now
}

// isNeededForFinality reports whether the job is a view change that is built even without a transfer, since the
// parent's transfers may be finalized only through a later block (SEGMENT-BUILD-1, step 2).
func (j *segmentJob) isNeededForFinality() bool {
	parentPosition := j.parent.Header.Position
	return j.position.IsViewChange() && j.position.IsFirstInSlot(parentPosition) && j.parent.TransferCount > 0 &&
		parentPosition.IsAfter(j.signer.core.Chain.GetView().Finalized.Header.Position)
}

func (j *segmentJob) buildAndRespond() {
	s := j.signer
	var block *types.Block
	if j.isBuildDue && s.openSegmentJob.Load() == j && s.admitRequest(j.position.GetSlot(), getBuildCounter) {
		block = s.core.Builder.buildSegment(j.parent, j.parentState, j.position)
	}
	j.sendResponse(block)
}

func (j *segmentJob) sendResponse(block *types.Block) {
	wasOpen := j.signer.openSegmentJob.CompareAndSwap(j, nil)
	if wasOpen {
		j.signer.sendBuildResponse(j.position.Encode(), block)
	}
}
