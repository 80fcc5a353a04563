package sdk

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// StallSlots after the last block proof, or after the slot before the next checkpoint, an own node can confirm a stall. Until
// then it may have been cut off without knowing: its reached_stake counts statuses of up to six slots ago (NET-STATUS-5, API-SYNC-1).
const StallSlots = 8

// FinalitySample is what several nodes of a pool prove about finality.
type FinalitySample struct {
	HighestSlot uint64
	// HasOwnNode is set if one of them is a ready node of the bank's own member that sees statuses and votes of more than a third of the
	// stake. Without one, all may be withholding later proofs, or be cut off from the members that finalize.
	HasOwnNode bool
	// isStallPending is set in its place during the StallSlots in which that node's next proof is due.
	isStallPending bool
	// statusTime is the latest time at which such a node's peers had no later proof. It may have been cut off since.
	statusTime time.Time
	// hasOwnNodeTimeout is set if a request to an own node has exceeded the probe timeout.
	hasOwnNodeTimeout bool
}

type timedSample struct {
	FinalitySample
	startTime time.Time
}

// finalitySampler lets concurrent calls of CheckAbsence share their requests.
type finalitySampler struct {
	semaphore chan struct{} // Guards latest.
	latest    timedSample
	confirmed atomic.Pointer[timedSample] // Its startTime is the latest for which an own node has confirmed HighestSlot.
	// The slots before version1EndSlot are proved to have protocol version 1, which finalizes only checkpoints.
	version1EndSlot  atomic.Int64
	hasVersion1Ended atomic.Bool
}

// getSharedSample returns a sample that started during the call.
func (p *Pool) getSharedSample(ctx context.Context) (FinalitySample, error) {
	s, callTime := &p.sampler, time.Now()
	select {
	case s.semaphore <- struct{}{}:
	case <-ctx.Done():
		return FinalitySample{}, context.Cause(ctx)
	}
	defer func() { <-s.semaphore }()
	if s.latest.startTime.After(callTime) {
		return s.latest.FinalitySample, nil
	}
	startTime := time.Now()
	sample, err := p.SampleFinality(ctx)
	if err != nil {
		return sample, err
	}
	s.latest = timedSample{sample, startTime}
	confirmed := s.latest
	if !sample.HasOwnNode { // A node with isStallPending would have noticed a partition of that age.
		confirmed.startTime = startTime.Add(-StallSlots * time.Duration(p.options.Verifier.chain.Config.SlotDurationMs) * time.Millisecond)
	}
	if sample.statusTime.Before(confirmed.startTime) {
		confirmed.startTime = sample.statusTime
	}
	if previous := s.confirmed.Load(); !sample.statusTime.IsZero() && (previous == nil || !confirmed.startTime.Before(previous.startTime)) {
		s.confirmed.Store(&confirmed)
	}
	return sample, nil
}

// SampleFinality asks a sample of the nodes, which is the whole of a pool of up to five, for their latest proofs.
// A node that fails, or exceeds the probe timeout, is ignored. Once an own node has answered, the others have only preferenceDelay more.
func (p *Pool) SampleFinality(ctx context.Context) (result FinalitySample, err error) {
	if p.options.Verifier == nil {
		return result, ErrNoVerifier
	}
	probeContext, cancel := context.WithCancel(ctx)
	defer cancel()
	candidates, _ := p.listCandidates(nil)
	sample, rest := splitSample(candidates)
	ownSample, _ := splitSample(slices.DeleteFunc(rest, func(node *poolNode) bool { return !node.isOwn }))
	sample = append(sample, ownSample...)
	answers := make(chan FinalitySample, len(sample))
	for _, node := range sample {
		go func() { answers <- p.readFinality(probeContext, node) }()
	}
	for range sample {
		answer := <-answers
		result.HighestSlot = max(result.HighestSlot, answer.HighestSlot)
		result.HasOwnNode, result.isStallPending = result.HasOwnNode || answer.HasOwnNode, result.isStallPending || answer.isStallPending
		result.hasOwnNodeTimeout = result.hasOwnNodeTimeout || answer.hasOwnNodeTimeout
		if answer.statusTime.After(result.statusTime) {
			result.statusTime = answer.statusTime
		}
		if answer.HasOwnNode || answer.isStallPending {
			time.AfterFunc(preferenceDelay, cancel)
		}
	}
	return result, context.Cause(ctx)
}

// readFinality gives each of its two steps the probe timeout.
func (p *Pool) readFinality(ctx context.Context, node *poolNode) FinalitySample {
	// The state is read first, because a proof from before the node was ready may be old.
	statusContext, cancelStatus := context.WithTimeout(ctx, p.getProbeTimeout())
	defer cancelStatus()
	statusTime, isBelieved := p.readStatusTime(statusContext, node)
	if !isBelieved && errors.Is(statusContext.Err(), context.DeadlineExceeded) {
		return FinalitySample{hasOwnNodeTimeout: node.isOwn}
	}
	proofContext, cancelProof := context.WithTimeout(ctx, p.getProbeTimeout())
	defer cancelProof()
	record, err := p.options.Verifier.getFinalizedRecord(proofContext, node.client)
	if err != nil {
		return FinalitySample{hasOwnNodeTimeout: node.isOwn && errors.Is(proofContext.Err(), context.DeadlineExceeded)}
	}
	isRecent := record.SourceHeader.Slot > 0 && p.isNextProofDue(record.Proof)
	return FinalitySample{HighestSlot: record.SourceHeader.Slot, HasOwnNode: isBelieved && !isRecent, isStallPending: isBelieved && isRecent, statusTime: statusTime}
}

// readStatusTime returns when an own node last heard from a member of every quorum. One cut-off or diverged
// peer adds its member's whole stake to reached_stake, so more than a third must also vote on the node's branch.
func (p *Pool) readStatusTime(ctx context.Context, node *poolNode) (statusTime time.Time, isBelieved bool) {
	if !node.isOwn {
		return time.Time{}, false
	}
	hasVotes := make(chan bool, 1)
	go func() {
		votes, err := node.client.GetParticipation(ctx)
		hasVotes <- err == nil && votes.AbsentStake < votes.TotalStake-votes.TotalStake/3
	}()
	probeTime := time.Now()
	result := p.probeNode(ctx, node)
	if !<-hasVotes || !result.hasQuorumOverlap() || result.status.ReachedAgeMs >= math.MaxUint32 {
		return time.Time{}, false
	}
	return probeTime.Add(-time.Duration(result.status.ReachedAgeMs) * time.Millisecond), true
}

// isNextProofDue reports whether a node with proof may have missed its successor in a partition that it cannot have noticed yet.
func (p *Pool) isNextProofDue(proof types.FinalityProof) bool {
	config := p.options.Verifier.chain.Config
	ageSlots := p.getSlotAt(time.Now()) - int64(proof.GetHorizon(config))
	if proof.GetKind() == types.BlockProof {
		return 0 <= ageSlots && ageSlots < StallSlots
	}
	overdueSlots := ageSlots - int64(config.SlotsPerCheckpoint)
	return 0 <= overdueSlots && overdueSlots < StallSlots-1
}

// refreshVersion1EndSlot reads the protocol version from a proved checkpoint, if that could make coverage current.
func (p *Pool) refreshVersion1EndSlot(ctx context.Context, coverage Coverage) {
	config, requestSlot := p.options.Verifier.chain.Config, p.getSlotAt(coverage.RequestTime)
	if requestSlot <= int64(coverage.FinalizedSlot) || config.Boundary(uint64(requestSlot)) != coverage.FinalizedSlot || p.sampler.hasVersion1Ended.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, p.getProbeTimeout())
	defer cancel()
	state, err := p.options.Verifier.GetCheckpointState(ctx, p.GetCurrent())
	switch {
	case err != nil: // The sample of the nodes decides.
	case state.Core.GetVersion(state.Slot) != types.Version1:
		p.sampler.hasVersion1Ended.Store(true)
	default:
		endSlot := (state.Slot/config.SlotsPerEpoch + 2) * config.SlotsPerEpoch // GOV-UPGRADE-2
		if state.Core.GetVersion(endSlot) != types.Version1 {
			endSlot = state.Core.UpgradeSlot
		}
		p.sampler.version1EndSlot.Store(int64(endSlot))
	}
}
