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
	// maxRaceCandidates take turns.
	maxRaceCandidates = 3
	// maxMoveIntervalSlots bounds the doubling of the least time between two moves.
	maxMoveIntervalSlots = 64
	// maxEarlyProofTime for one request shows a node to be near. Reading a block from another site takes longer than waiting.
	maxEarlyProofTime = 40 * time.Millisecond
	// maxFinalityArrivals outlast a race.
	maxFinalityArrivals = 64
)

// finalityArrival is when the pool learned that a position is finalized.
type finalityArrival struct {
	position types.Position
	time     time.Time
}

// earlyProof says that node, which is not the current one, has proved position.
type earlyProof struct {
	node     *poolNode
	position types.Position
}

// raceNodes follows the finality of a second node, for ReadFromFasterNode, and moves to it if it is clearly faster. It keeps
// a near node that is about as fast as the current one, and otherwise tries the next. It pauses in a backlog or a backoff.
func (p *Pool) raceNodes(ctx context.Context) {
	var nextMoveTime time.Time
	moveInterval, candidateIndex := p.getSlotDuration(), 0
	for pause := statusInterval; len(p.nodes) > 1 && Sleep(ctx, pause) == nil; {
		pause = p.getSlotDuration()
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
	var proofs []finalityArrival
	for len(proofs) < raceSampleCount {
		if _, err := stream.Next(); err != nil {
			return 0, false
		}
		requestTime := time.Now()
		header, err := p.options.Verifier.GetFinalizedHeader(ctx, other.client)
		if err != nil {
			return 0, false
		}
		if len(proofs) > 0 && !header.Position.IsAfter(proofs[len(proofs)-1].position) {
			continue
		}
		proofs = append(proofs, finalityArrival{header.Position, time.Now()})
		silenceTimer.Reset(2 * p.getSlotDuration())
		onProof(header.Position)
		if header.Position.IsSegment() && time.Since(requestTime) <= maxEarlyProofTime {
			p.watcher.earlyProof.Store(&earlyProof{other, header.Position})
			if p.watcher.findEarlyProof() != nil {
				p.watcher.notifySubscribers(Event{Topic: TopicFinalizedBlock, Slot: header.Position.GetSlot(), Position: header.Position, Block: header.Root()})
			}
		}
	}
	leads := make([]time.Duration, len(proofs))
	for index, proof := range proofs {
		leads[index] = p.watcher.findArrivalTime(proof.position).Sub(proof.time)
	}
	return slices.Sorted(slices.Values(leads))[len(leads)/2], true
}

// findEarlyProof returns nil once the current node has reported that position too.
func (w *watcher) findEarlyProof() *earlyProof {
	if early := w.earlyProof.Load(); early != nil && early.position.IsAfter(types.DecodePosition(w.finalizedPosition.Load())) {
		return early
	}
	return nil
}

// ReadFromFasterNode is for reading the latest finalized blocks through a watched pool. If a near node has just proved a block
// that the current one has not reported, read gets a short time there. read must verify what it reads. Unless isRead, use Call.
func (p *Pool) ReadFromFasterNode(ctx context.Context, read func(context.Context, *Client) error) (isRead bool) {
	early := p.watcher.findEarlyProof()
	if early == nil || !p.isCandidate(early.node) {
		return false
	}
	readContext, cancel := context.WithTimeout(ctx, hedgeDelay+2*p.getImportTime())
	defer cancel()
	err := read(readContext, early.node.client)
	if err != nil && ctx.Err() == nil {
		p.deferNode(early.node) // Otherwise a faulty node could delay every result.
	}
	return err == nil
}

func (p *Pool) isCandidate(node *poolNode) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(node.failedAt) >= failurePenalty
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
