package sdk

import "context"

// GetHighestFinalizedSlot returns the highest slot whose finality a sample of the nodes proves, or 0. The sample
// is the whole of a pool of up to five nodes. A node that fails, or exceeds the probe timeout, is ignored.
func (p *Pool) GetHighestFinalizedSlot(ctx context.Context) (uint64, error) {
	if p.options.Verifier == nil {
		return 0, ErrNoVerifier
	}
	probeContext, cancel := context.WithTimeout(ctx, p.getProbeTimeout())
	defer cancel()
	candidates, _ := p.listCandidates(nil)
	sample, _ := splitSample(candidates)
	slots := make(chan uint64, len(sample))
	for _, node := range sample {
		go func() {
			header, _ := p.options.Verifier.GetFinalizedHeader(probeContext, node.client) // An error comes with slot 0.
			slots <- header.Slot
		}()
	}
	var highestSlot uint64
	for range sample {
		highestSlot = max(highestSlot, <-slots)
	}
	return highestSlot, context.Cause(ctx)
}
