package sdk

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// FinalitySample is what several nodes of a pool prove about finality.
type FinalitySample struct {
	HighestPosition types.Position
}

// finalitySampler lets concurrent calls of CheckAbsence share their requests.
type finalitySampler struct {
	semaphore chan struct{} // Guards the next fields.
	latest    FinalitySample
	startTime time.Time
}

// getSharedSample returns a sample that started during the call.
func (p *Pool) getSharedSample(ctx context.Context) (FinalitySample, error) {
	sampler, callTime := &p.sampler, time.Now()
	select {
	case sampler.semaphore <- struct{}{}:
	case <-ctx.Done():
		return FinalitySample{}, context.Cause(ctx)
	}
	defer func() { <-sampler.semaphore }()
	if sampler.startTime.After(callTime) {
		return sampler.latest, nil
	}
	startTime := time.Now()
	sample, err := p.SampleFinality(ctx)
	if err == nil {
		sampler.latest, sampler.startTime = sample, startTime
	}
	return sample, err
}

// SampleFinality asks a sample of the nodes, which is the whole of a pool of up to five, for their latest proofs. A node that fails,
// or exceeds the probe timeout, is ignored. After a proof of the clock's slot or the one before, the others have only preferenceDelay more.
func (p *Pool) SampleFinality(ctx context.Context) (result FinalitySample, err error) {
	if p.options.Verifier == nil {
		return result, ErrNoVerifier
	}
	probeContext, cancel := context.WithTimeout(ctx, p.getProbeTimeout())
	defer cancel()
	candidates, _ := p.listCandidates(nil)
	sample, _ := splitSample(candidates, proofSampleSize)
	positions := make(chan types.Position, len(sample))
	for _, node := range sample {
		go func() {
			header, _ := p.options.Verifier.GetFinalizedHeader(probeContext, node.client) // A failure gives the genesis block's position.
			positions <- header.Position
		}()
	}
	for range sample {
		position := <-positions
		result.HighestPosition = types.MaxPosition(result.HighestPosition, position)
		if slot := position.GetSlot(); slot > 0 && int64(slot) >= p.getSlotAt(time.Now())-1 {
			time.AfterFunc(preferenceDelay, cancel)
		}
	}
	return result, context.Cause(ctx)
}
