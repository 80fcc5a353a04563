package sdk

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// StallSlots after the last block proof, or after the slot before the next checkpoint, an own node can confirm a stall. Until
// then it may have been cut off without knowing: its reached_stake counts statuses of up to six slots ago (NET-STATUS-5, API-SYNC-1).
const StallSlots = 8

// maxVoteAgeSlots is the age of its voted_slot above which an own node counts as cut off. With
// just over a third of the stake proposing, that many consecutive slots are empty a few times in a million.
const maxVoteAgeSlots = 32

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
	// evidenceTime is at most statusTime. More than a third of the stake has voted on the branch of evidenceNode since then.
	// Those signers had no lock above its justified_slot (SIGNER-VOTE-1), so no quorum had voted to finalize a later block.
	evidenceTime time.Time
	evidenceNode *Client
	// hasOwnNodeTimeout is set if a request to an own node has exceeded the probe timeout.
	hasOwnNodeTimeout bool
}

type timedSample struct {
	FinalitySample
	startTime time.Time
}

// confirmation says that at confirmedTime no block after finalizedSlot was finalized, except possibly those of certified.
type confirmation struct {
	finalizedSlot uint64
	confirmedTime time.Time
	certified     certifiedChain
}

// finalitySampler lets concurrent calls of CheckAbsence share their requests.
type finalitySampler struct {
	semaphore       chan struct{} // Guards latest, certifiedBlocks and the stores to confirmed.
	latest          timedSample
	certifiedBlocks map[BlockID]certifiedBlock
	confirmed       atomic.Pointer[confirmation]
	// The slots before version1EndSlot are proved to have protocol version 1, which finalizes only checkpoints.
	version1EndSlot  atomic.Int64
	hasVersion1Ended atomic.Bool
}

func (s *finalitySampler) acquireSemaphore(ctx context.Context) error {
	select {
	case s.semaphore <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// getSharedSample returns a sample that started during the call.
func (p *Pool) getSharedSample(ctx context.Context) (FinalitySample, error) {
	s, callTime := &p.sampler, time.Now()
	if err := s.acquireSemaphore(ctx); err != nil {
		return FinalitySample{}, err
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
	limit := startTime
	if !sample.HasOwnNode { // A node with isStallPending would have noticed a partition of that age.
		limit = startTime.Add(-StallSlots * p.getSlotDuration())
	}
	sample.statusTime, sample.evidenceTime = getEarlierTime(sample.statusTime, limit), getEarlierTime(sample.evidenceTime, limit)
	s.latest = timedSample{sample, startTime}
	return sample, nil
}

// confirmSample makes IsCurrent true for coverage. Unless it is already, RequestTime must not be after sample.evidenceTime.
func (p *Pool) confirmSample(ctx context.Context, sample FinalitySample, coverage Coverage) error {
	if p.IsCurrent(coverage.FinalizedSlot, coverage.RequestTime) {
		return nil
	}
	if err := p.sampler.acquireSemaphore(ctx); err != nil {
		return err
	}
	defer func() { <-p.sampler.semaphore }()
	if p.IsCurrent(coverage.FinalizedSlot, coverage.RequestTime) { // A concurrent call has confirmed it.
		return nil
	}
	certified, err := p.readCertifiedChain(ctx, sample.evidenceNode, sample.HighestSlot)
	if err != nil {
		return fmt.Errorf("%w: read the certified blocks after finalized slot=%d: %s", ErrInconclusive, sample.HighestSlot, err.Error()) // Its code is not that of the request.
	}
	p.sampler.confirmed.Store(&confirmation{sample.HighestSlot, sample.evidenceTime, certified})
	return nil
}

func getEarlierTime(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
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
		if answer.evidenceTime.After(result.evidenceTime) {
			result.evidenceTime, result.evidenceNode = answer.evidenceTime, answer.evidenceNode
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
	statusTime, voteTime, isBelieved := p.readStatusTime(statusContext, node)
	if !isBelieved && errors.Is(statusContext.Err(), context.DeadlineExceeded) {
		return FinalitySample{hasOwnNodeTimeout: node.isOwn}
	}
	proofContext, cancelProof := context.WithTimeout(ctx, p.getProbeTimeout())
	defer cancelProof()
	record, err := p.options.Verifier.getFinalizedRecord(proofContext, node.client)
	if err != nil {
		return FinalitySample{hasOwnNodeTimeout: node.isOwn && errors.Is(proofContext.Err(), context.DeadlineExceeded)}
	}
	isRecent := record.SourceHeader.Position.Unreviewed() > 0 && p.isNextProofDue(record.Proof)
	return FinalitySample{
		HighestSlot: record.SourceHeader.Position.Unreviewed(), HasOwnNode: isBelieved && !isRecent, isStallPending: isBelieved && isRecent,
		statusTime: statusTime, evidenceTime: getEarlierTime(statusTime, voteTime), evidenceNode: node.client,
	}
}

// readStatusTime returns when an own node last heard from a member of every quorum. One cut-off or diverged peer adds its
// member's whole stake to reached_stake, so it also returns a time after which more than a third has voted on the node's branch.
func (p *Pool) readStatusTime(ctx context.Context, node *poolNode) (statusTime, voteTime time.Time, isBelieved bool) {
	if !node.isOwn {
		return time.Time{}, time.Time{}, false
	}
	var votedSlot uint64
	hasVotes := make(chan bool, 1)
	go func() {
		votes, err := node.client.GetParticipation(ctx)
		votedSlot = votes.VotedSlot
		hasVotes <- err == nil && votes.AbsentStake < votes.TotalStake-votes.TotalStake/3 && int64(votedSlot) >= p.getSlotAt(time.Now())-maxVoteAgeSlots
	}()
	probeTime := time.Now()
	result := p.probeNode(ctx, node)
	if !<-hasVotes || !result.hasQuorumOverlap() || result.status.ReachedAgeMs >= math.MaxUint32 {
		return time.Time{}, time.Time{}, false
	}
	statusTime = probeTime.Add(-time.Duration(result.status.ReachedAgeMs) * time.Millisecond)
	return statusTime, time.UnixMilli(p.options.Verifier.chain.Config.SlotStartMs(votedSlot)), true
}

// isNextProofDue reports whether a node with proof may have missed its successor in a partition that it cannot have noticed yet.
func (p *Pool) isNextProofDue(proof types.FinalityProof) bool {
	config := p.options.Verifier.chain.Config
	ageSlots := p.getSlotAt(time.Now()) - int64(proof.GetHorizon(config).Unreviewed())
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
