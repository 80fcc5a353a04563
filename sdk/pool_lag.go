package sdk

import (
	"context"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// lagPollInterval separates the status queries of a node that is about to be left.
const lagPollInterval = 50 * time.Millisecond

// LeaveIfLagging is for a watched pool whose caller has waited unusually long for a result. It moves to another node if the
// current one does not report that node's proved finality within timeout, which it stretches as it does its own.
// So it stays where all nodes are equally slow, and then costs only status queries.
func (p *Pool) LeaveIfLagging(ctx context.Context, timeout time.Duration) (hasLeft bool) {
	own, isSelected, _ := p.getSelection()
	if !isSelected {
		return false
	}
	timeout = (timeout + 2*p.getImportTime()) * time.Duration(p.GetBackoffFactor())
	other := p.findRival(ctx, own, timeout)
	if other.node == nil || waitForFinality(ctx, own.client, other.status.FinalizedPosition, timeout) {
		return false
	}
	// Otherwise a faulty node could attract banks with a false status. This also shows that it is still up.
	err := p.checkFinalizedPosition(ctx, other)
	if ctx.Err() != nil || !p.IsSelected(own.client) {
		return false
	}
	if err != nil {
		p.markFailed(other.node, err)
		return false
	}
	p.leaveNode(own, other.node, fmt.Errorf("%w: it has not reported finalized_position=%d within %s after %s",
		errBehind, other.status.FinalizedPosition, timeout, other.node.client.URL()))
	return true
}

// findRival returns the first healthy node of a sample that is ahead of own's latest event, or else the first that is level with it.
// One that has failed lately counts only if it is ahead and no other is, because its status may be false.
func (p *Pool) findRival(ctx context.Context, own *poolNode, timeout time.Duration) (rival probe) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	announced := types.DecodePosition(p.watcher.finalizedPosition.Load())
	candidates, unfailedCount := p.listCandidates(map[*poolNode]bool{own: true})
	sample, _ := splitSample(candidates, statusSampleSize)
	p.visitProbes(ctx, sample, func(other probe) bool {
		if !other.isHealthy() || other.status.FinalizedPosition.IsBefore(announced) {
			return true
		}
		isAhead, hasFailed := other.status.FinalizedPosition.IsAfter(announced), slices.Contains(candidates[unfailedCount:], other.node)
		if isAhead || rival.node == nil && !hasFailed {
			rival = other
		}
		return !isAhead || hasFailed
	})
	return rival
}

// waitForFinality reports whether client says within timeout that it has finalized position.
func waitForFinality(ctx context.Context, client *Client, position types.Position, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ; ctx.Err() == nil; _ = Sleep(ctx, lagPollInterval) {
		if status, err := client.GetSyncStatus(ctx); err == nil && !status.FinalizedPosition.IsBefore(position) {
			return true
		}
	}
	return false
}

// leaveNode also aborts the requests to node: with a hung disk it answers probes, so the watchdog would not end them.
func (p *Pool) leaveNode(node, next *poolNode, cause error) {
	p.markFailed(node, cause)
	p.switchNode(node, next, cause)
	node.client.abortRequests(cause)
}
