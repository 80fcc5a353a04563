package sdk

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// A node that is always a little late makes every result late, and none overdue (journal/node-failover.md).
const (
	// raceSampleCount finalized blocks decide one race.
	raceSampleCount = 7
	// minRaceLead is above the spread of healthy nodes in different sites.
	minRaceLead = 150 * time.Millisecond
	// maxSegmentLag behind the other node ends a race at once.
	maxSegmentLag = 500 * time.Millisecond
	// maxRaceCandidates take turns. A list that continues with other members' nodes usually has three own ones.
	maxRaceCandidates = 2
	// maxMoveIntervalSlots bounds the doubling of the least time between two moves.
	maxMoveIntervalSlots = 64
	// maxFinalityArrivals outlast a race.
	maxFinalityArrivals = 64
)

// finalityArrival is when the pool learned that a position is finalized.
type finalityArrival struct {
	position types.Position
	time     time.Time
}

// raceNodes follows the finality of a second node, for GetHedge, and moves to it if it is clearly faster. It keeps
// a near node that is about as fast as the current one, and otherwise tries the next. It pauses in a backlog or a backoff.
func (p *Pool) raceNodes(ctx context.Context) {
	var nextMoveTime time.Time
	moveInterval, candidateIndex := p.getSlotDuration(), 0
	for pause := statusInterval; len(p.nodes) > 1 && Sleep(ctx, pause) == nil; {
		pause = statusInterval
		own, isSelected, _ := p.getSelection()
		candidates, unfailedCount := p.listCandidates(map[*poolNode]bool{own: true})
		if !isSelected || unfailedCount == 0 || p.hasBacklog.Load() || p.GetBackoffFactor() > 1 {
			continue
		}
		other := candidates[candidateIndex%min(unfailedCount, maxRaceCandidates)]
		requiredLead := minRaceLead + 2*p.getImportTime()
		lead, isMeasured := p.measureLead(ctx, other, func(position types.Position) {
			go p.leaveIfOvertaken(ctx, own, other, position)
		})
		pause = p.getSlotDuration()
		if isMeasured {
			pause = 0
		}
		switch {
		case !isMeasured || lead < -requiredLead/2:
			candidateIndex++
		case !p.IsSelected(own.client):
		case lead >= requiredLead && time.Now().After(nextMoveTime) && p.probeNode(ctx, other).isHealthy():
			own.hasLostRace.Store(true)
			p.switchNode(own, other, fmt.Errorf("%w: %s proves finality %s before it reports that", errBehind, other.client.URL(), lead.Round(time.Millisecond)))
			if time.Since(nextMoveTime) > maxMoveIntervalSlots*p.getSlotDuration() {
				moveInterval = p.getSlotDuration()
			}
			nextMoveTime = time.Now().Add(moveInterval)
			moveInterval = min(2*moveInterval, maxMoveIntervalSlots*p.getSlotDuration()) // The bank's own load may be what slows a node.
		default:
			other.hasLostRace.Store(false)
			if p.getPreferred().hasLostRace.Load() {
				candidateIndex++ // It gets its turn.
			}
		}
	}
}

// probeDuringSilence asks one other node after another while the current one reports no finalized block. The node
// that raceNodes follows may be cut off too, and compareNodes waits for a slot, in which an idle chain has one block.
func (p *Pool) probeDuringSilence(ctx context.Context) {
	var probes sync.WaitGroup
	defer probes.Wait()
	var previous types.Position
	for turn := 0; len(p.nodes) > 2 && Sleep(ctx, statusInterval) == nil; turn++ {
		announced := types.DecodePosition(p.watcher.finalizedPosition.Load())
		own, isSelected, _ := p.getSelection()
		candidates, unfailedCount := p.listCandidates(map[*poolNode]bool{own: true})
		isSilent := announced == previous && announced.IsSegment()
		previous = announced
		if !isSilent || !isSelected || unfailedCount == 0 || p.hasBacklog.Load() || p.GetBackoffFactor() > 1 {
			continue
		}
		sample, _ := splitSample(candidates[:unfailedCount], proofSampleSize)
		probes.Go(func() {
			p.visitProbes(ctx, sample[turn%len(sample):][:1], func(other probe) bool {
				if other.isReady() && other.status.FinalizedPosition.IsAfter(announced) && p.checkFinalizedPosition(ctx, other) == nil {
					p.leaveIfOvertaken(ctx, own, other.node, other.status.FinalizedPosition)
				}
				return false
			})
		})
	}
}

// leaveIfOvertaken follows a proof of position by other. It leaves a node that is paused or cut off before any result is overdue.
func (p *Pool) leaveIfOvertaken(ctx context.Context, own, other *poolNode, position types.Position) {
	timeout := (maxSegmentLag + 2*p.getImportTime()) * time.Duration(p.GetBackoffFactor())
	isBehind := func() bool {
		return p.IsSelected(own.client) && position.IsAfter(types.DecodePosition(p.watcher.finalizedPosition.Load()))
	}
	if !position.IsSegment() || Sleep(ctx, timeout) != nil || !isBehind() {
		return
	}
	// The events may only have been unread, if this process was suspended.
	if !waitForFinality(ctx, own.client, position, lagPollInterval) && isBehind() && ctx.Err() == nil {
		p.leaveNode(own, other, fmt.Errorf("%w: it has not reported finalized_position=%d within %s after %s", errBehind, position, timeout, other.client.URL()))
	}
}

// measureLead returns the median time from a verified proof of other until the current node's event for that block.
// A faulty node cannot have a proof early, as it could an event.
func (p *Pool) measureLead(ctx context.Context, other *poolNode, onProof func(types.Position)) (lead time.Duration, isMeasured bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silenceTimer := time.AfterFunc(2*p.getSlotDuration(), cancel)
	defer silenceTimer.Stop()
	if p.checkChain(ctx, other) != nil {
		return 0, false
	}
	stream, err := other.client.SubscribeEvents(ctx, TopicFinalizedBlock)
	if err != nil {
		return 0, false
	}
	defer stream.Close()
	if _, err := p.fetchHedgeProof(ctx, other); err != nil { // A block may have been finalized between two subscriptions.
		return 0, false
	}
	var proofs []finalityArrival
	for len(proofs) < raceSampleCount {
		if _, err := stream.Next(); err != nil {
			return 0, false
		}
		header, err := p.fetchHedgeProof(ctx, other)
		if err != nil {
			return 0, false
		}
		if len(proofs) > 0 && !header.Position.IsAfter(proofs[len(proofs)-1].position) {
			continue
		}
		proofs = append(proofs, finalityArrival{header.Position, time.Now()})
		silenceTimer.Reset(2 * p.getSlotDuration())
		onProof(header.Position)
	}
	leads := make([]time.Duration, len(proofs))
	for index, proof := range proofs {
		leads[index] = p.watcher.findArrivalTime(proof.position).Sub(proof.time)
	}
	return slices.Sorted(slices.Values(leads))[len(leads)/2], true
}

// findArrivalTime returns when an event first covered position, or else the present time.
func (w *watcher) findArrivalTime(position types.Position) time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, arrival := range w.arrivals {
		if !arrival.position.IsBefore(position) {
			return arrival.time
		}
	}
	return time.Now()
}
