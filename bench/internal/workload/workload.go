// Package workload defines the traffic of the benchmarks, and when a rate counts as sustained.
package workload

import (
	"context"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// MemberCount is that of the standard load.
	MemberCount = 40
	// MaxBacklogGrowth is the share of the offered rate by which a sustained load's backlog may seem to grow.
	MaxBacklogGrowth = 0.02
)

// Generate returns the standard uneven traffic at rate.
func Generate(seed uint64, rate float64, duration time.Duration, accountCount uint64) (traffic.Source, error) {
	return traffic.Generate(NewProfile(seed, rate, duration, accountCount))
}

// NewProfile describes the load of Generate.
func NewProfile(seed uint64, rate float64, duration time.Duration, accountCount uint64) traffic.Profile {
	return traffic.Profile{Seed: seed, Rate: rate, Duration: duration, AccountCount: accountCount, MemberCount: MemberCount, UnfundedShare: 0.001}
}

// GetSlope returns the least-squares increase of values from one index to the next.
func GetSlope(values []float64) float64 {
	var covariance, variance float64
	for index, value := range values {
		centered := float64(index) - float64(len(values)-1)/2
		covariance, variance = covariance+centered*value, variance+centered*centered
	}
	return covariance / variance
}

// WaitUntil polls isDone for at most timeout. condition describes it for the error.
func WaitUntil(ctx context.Context, condition string, timeout time.Duration, isDone func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !isDone() {
		if err := sdk.Sleep(ctx, 20*time.Millisecond); err != nil {
			return fmt.Errorf("wait %s until %s: %w", timeout, condition, err)
		}
	}
	return nil
}
