package instant

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// maxClockOffset is below maxClockLead by a margin for the round trip of the measurement.
	maxClockOffset = 750 * time.Millisecond
	// maxLinkDelay is the longest one-way delay between members with which a request and its answer can be in time.
	maxLinkDelay = MaxTimeout / 2
	// clockCheckInterval bounds the status queries that other members' late requests can cause.
	clockCheckInterval = 250 * time.Millisecond
)

// clockCheck is the latest result of CheckClock. The holder of semaphore owns the other fields.
type clockCheck struct {
	semaphore chan struct{}
	// checkedAt has no monotonic reading, so that a step of the clock outdates the result.
	checkedAt time.Time
	err       error
}

// CheckClock returns an error if most nodes that answer put the network's clock over maxClockOffset from this gateway's.
// A refusal for a payment's time is final, so such a gateway leaves it to the bank's other one.
func (s *Service) CheckClock(ctx context.Context) error {
	select {
	case s.clock.semaphore <- struct{}{}:
		defer func() { <-s.clock.semaphore }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if time.Since(s.clock.checkedAt).Abs() < clockCheckInterval {
		return s.clock.err
	}
	err := s.compareClocks(ctx)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err != nil && s.clock.err == nil {
		s.Logger.Warn("this gateway gives no refusal for a payment's time", "error", err)
	}
	s.clock.checkedAt, s.clock.err = time.Now().Round(0), err
	return err
}

// compareClocks asks further nodes only if the current one disagrees.
func (s *Service) compareClocks(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	offset, err := sdk.Call(ctx, s.Nodes, func(client *sdk.Client) (time.Duration, error) { return measureClockOffset(ctx, client) })
	if err != nil || offset.Abs() <= maxClockOffset {
		return nil //nolint:nilerr // Without a node, nothing contradicts the clock.
	}
	offsets, excessCount := sdk.CallSample(ctx, s.Nodes, measureClockOffset), 0
	for _, measured := range offsets {
		if measured.Abs() > maxClockOffset {
			offset, excessCount = *measured, excessCount+1
		}
	}
	if len(offsets) > 0 && 2*excessCount <= len(offsets) {
		return nil
	}
	return gatewayapi.NewError(gatewayapi.ErrUnavailable, "this gateway's clock has offset=%s from the network's, expected at most %s either way; correct it",
		offset.Round(time.Millisecond), maxClockOffset)
}

// measureClockOffset returns this clock less the median of the members' clocks. It is the value nearest to zero that the delays allow.
// peer_clock_ms is behind by the delay of the node's links (NET-STATUS-2), so the node's own clock counts if such a delay explains the difference.
func measureClockOffset(ctx context.Context, client *sdk.Client) (time.Duration, error) {
	startTime := time.Now()
	status, err := client.GetSyncStatus(ctx)
	if err != nil || status.PeerClockMs == 0 {
		return 0, err
	}
	earliestTime := time.UnixMilli(status.PeerClockMs)
	linkDelay := min(max(time.UnixMilli(status.ClockMs).Sub(earliestTime), 0), maxLinkDelay)
	return max(startTime.Sub(earliestTime.Add(linkDelay)), min(time.Since(earliestTime), 0)), nil
}

// CheckCredential returns an error if this gateway has peers, but cannot reach any for member by its own fault.
func (s *Service) CheckCredential(ctx context.Context, member uint64) error {
	if s.Peers == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	if err := s.Peers.CheckCredential(ctx, member); err != nil {
		return gatewayapi.NewError(gatewayapi.ErrUnavailable, "%v", err)
	}
	return nil
}

// checkSending returns an error unless this gateway can send for member, and can tell when the answer is late.
func (s *Service) checkSending(ctx context.Context, member uint64) error {
	if err := s.CheckCredential(ctx, member); err != nil {
		return err
	}
	return s.CheckClock(ctx)
}
