package main

import (
	"context"
	"fmt"
	"math"

	"puddlewick.example/puddlewick/internal/devnet"
)

const (
	standardRate = 333
	// blockHeadroom is the block limit over a slot's offered transfers. It lets a backlog shrink again.
	blockHeadroom  = 1.25
	maxBlockLimit  = 1 << 19
	bisectionCount = 2
	minSearchRate  = 1000
	// In an overload, goodput must be at least minOverloadGoodput of the sustained rate.
	overloadFactor     = 2
	minOverloadGoodput = 0.8
)

func (b *benchmark) getBlockLimit(rate float64) uint64 {
	return min(max(uint64(math.Ceil(blockHeadroom*rate*b.slotDuration.Seconds())), devnet.NewOptions().MaxTransfersPerBlock), maxBlockLimit)
}

// measureRate offers rate to a new network whose blocks are sized for designRate.
func (b *benchmark) measureRate(ctx context.Context, client string, designRate, rate float64, nodeFlags ...string) (result loadResult, err error) {
	if client == peerName {
		return b.measurePeerRate(ctx, rate)
	}
	nodeFlags = append(nodeFlags, "--retain-epochs", fmt.Sprint(b.retainEpochs))
	err = b.withNetwork(ctx, b.newNetworkOptions(client, b.getBlockLimit(designRate)), nodeFlags, func(ctx context.Context, n *network) (err error) {
		result, err = b.offerLoad(ctx, n, rate, b.slotCount)
		return err
	})
	return result, err
}

func (b *benchmark) runCapacity(ctx context.Context, client string) error {
	return b.recordRate(ctx, client, b.rate)
}

func (b *benchmark) runCost(ctx context.Context, client string) error {
	return b.recordRate(ctx, client, standardRate)
}

func (b *benchmark) recordRate(ctx context.Context, client string, rate float64) error {
	result, err := b.measureRate(ctx, client, rate, rate)
	if err != nil {
		return err
	}
	return b.recordResult(client, "", result)
}

// saturationResult brackets the rate at which a client saturates. A bound that the search did not find is 0.
type saturationResult struct {
	HighestSustained  float64 `json:"highest_sustained_per_second"`
	LowestUnsustained float64 `json:"lowest_unsustained_per_second"`
}

func (r saturationResult) String() string {
	return fmt.Sprintf("sustains %.0f/s, not %.0f/s", r.HighestSustained, r.LowestUnsustained)
}

// searchOptions says how to search: it multiplies the rate by factor until the verdict changes, then bisects.
type searchOptions struct {
	factor        float64
	maxProbeCount int
}

// searchSaturation probes rates from firstRate on, within minSearchRate to maxRate.
func (o searchOptions) searchSaturation(firstRate, maxRate float64, isSustained func(rate float64) (bool, error)) (result saturationResult, err error) {
	probeCount := 0
	for rate, bisections := firstRate, 0; probeCount < o.maxProbeCount && rate >= minSearchRate &&
		rate <= maxRate && bisections <= bisectionCount; rate = math.Round(rate) {
		probeCount++
		if verdict, err := isSustained(rate); err != nil {
			return result, err
		} else if verdict {
			result.HighestSustained = rate
		} else {
			result.LowestUnsustained = rate
		}
		switch {
		case result.LowestUnsustained == 0:
			rate *= o.factor
		case result.HighestSustained == 0:
			rate /= o.factor
		default:
			rate, bisections = (result.HighestSustained+result.LowestUnsustained)/2, bisections+1
		}
	}
	return result, nil
}

func (b *benchmark) runSaturation(ctx context.Context, client string) error {
	result, err := b.search.searchSaturation(b.rate, maxBlockLimit/b.slotDuration.Seconds(), func(rate float64) (bool, error) {
		probe, err := b.measureRate(ctx, client, rate, rate)
		if err != nil {
			return false, err
		}
		return probe.IsSustained, b.recordResult(client, "probe", probe)
	})
	if err != nil {
		return err
	}
	b.sustainedRates[client] = result.HighestSustained
	return b.recordResult(client, "result", result)
}

// overloadResult is a load of overloadFactor times the rate for which the network is sized.
type overloadResult struct {
	loadResult
	DesignRate      float64 `json:"design_per_second"`
	HasBackpressure bool    `json:"has_backpressure"`
	HoldsGoodput    bool    `json:"holds_goodput"`
}

func (r overloadResult) String() string {
	return fmt.Sprintf("sized for %.0f/s: backpressure=%t, goodput holds=%t; %s", r.DesignRate, r.HasBackpressure, r.HoldsGoodput, r.loadResult)
}

// runOverload uses the client's saturation rate if this run has found one. Each pool holds one
// block instead of the default four, so that it fills within a short run.
func (b *benchmark) runOverload(ctx context.Context, client string) error {
	designRate := b.sustainedRates[client]
	if designRate == 0 {
		designRate = b.rate
	}
	result, err := b.measureRate(ctx, client, designRate, overloadFactor*designRate, "--pool-transfers", fmt.Sprint(b.getBlockLimit(designRate)))
	if err != nil {
		return err
	}
	// A node pushes back by refusing, or by answering so slowly that over a slot's rows wait at the banks.
	hasBackpressure := result.RefusedRequestCount > 0 || float64(result.MaxUnacknowledged) > result.OfferedPerSecond*b.slotDuration.Seconds()
	return b.recordResult(client, "", overloadResult{result, designRate, hasBackpressure, result.GoodputPerSecond >= minOverloadGoodput*designRate})
}
