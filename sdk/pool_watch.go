package sdk

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// TopicNodeChange is the event with which Pool.Watch reports that it has subscribed to a node. Events may have been missed.
const TopicNodeChange Topic = "node_change"

const (
	// statusInterval is the pause between two status queries of a watched pool.
	statusInterval = 250 * time.Millisecond
	// maxLag is how long a node may lack a finalized block that another node has proved.
	maxLag = 1250 * time.Millisecond
	// maxCompareSlots is the longest interval between two comparisons while no node finalizes anything.
	maxCompareSlots = 4
	// maxFinalityLagSlots behind the clock, a node is compared with the others even while it finalizes blocks.
	maxFinalityLagSlots = 3
	// returnSlots is the first interval at which a pool that has failed over probes its preferred node.
	returnSlots = 4
	// backlogReturnSlots replaces it during a backlog, which the preferred node would have to verify again.
	// It is finite, because too many banks on one node may be what causes the backlog.
	backlogReturnSlots = 32
	// The interval doubles with each return, up to maxReturnSlots. After stableSlots on the preferred node it starts over.
	maxReturnSlots = 16 * returnSlots
	stableSlots    = 32
	// maxPreferCandidates bounds the requests of PreferNode.
	maxPreferCandidates = 16
)

// watcher shares one event stream and one status poll among the callers of Watch.
type watcher struct {
	mutex       sync.Mutex
	subscribers map[*func(Event)]bool
	stop        func()            // Nil without subscribers.
	arrivals    []finalityArrival // The latest TopicFinalizedBlock events, oldest first.
	hedge       Hedge
	// hedgeChanged, unless nil, is closed when hedge is replaced.
	hedgeChanged chan struct{}
	// The encoded positions of the latest events.
	headPosition, finalizedPosition atomic.Uint64
}

func (w *watcher) isRunning() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stop != nil
}

func (w *watcher) publishEvent(event Event) {
	switch event.Topic {
	case TopicHead:
		w.headPosition.Store(event.Position.Encode())
	case TopicFinalizedBlock:
		w.finalizedPosition.Store(event.Position.Encode())
		w.mutex.Lock()
		w.arrivals = append(w.arrivals[max(len(w.arrivals)-maxFinalityArrivals+1, 0):], finalityArrival{event.Position, time.Now()})
		w.mutex.Unlock()
	}
	w.notifySubscribers(event)
}

func (w *watcher) notifySubscribers(event Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for notify := range w.subscribers {
		(*notify)(event)
	}
}

// Watch passes the current node's TopicHead and TopicFinalizedBlock events, and TopicNodeChange, to
// notify until stop is called. notify must not block. An event is an unproved hint, and may lack its Block.
// Meanwhile the pool leaves a node that is silent, not ready, behind or clearly slower than another, and returns
// to its first node when that has recovered. The pool must have a Verifier.
func (p *Pool) Watch(notify func(Event)) (stop func()) {
	w := &p.watcher
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.stop == nil {
		ctx, cancel := context.WithCancel(context.Background())
		var goroutines sync.WaitGroup
		var status atomic.Pointer[probe]
		streamEnded := make(chan struct{})
		goroutines.Go(func() { p.streamEvents(ctx, streamEnded) })
		goroutines.Go(func() { p.pollStatus(ctx, &status, streamEnded) })
		goroutines.Go(func() { p.compareNodes(ctx, &status) })
		goroutines.Go(func() { p.raceNodes(ctx) })
		goroutines.Go(func() { p.probeDuringSilence(ctx) })
		w.subscribers = map[*func(Event)]bool{}
		w.stop = func() {
			cancel()
			goroutines.Wait()
		}
	}
	w.subscribers[&notify] = true
	return sync.OnceFunc(func() {
		stopGoroutines := func() {}
		w.mutex.Lock()
		delete(w.subscribers, &notify)
		if len(w.subscribers) == 0 {
			stopGoroutines, w.stop = w.stop, nil
		}
		w.mutex.Unlock()
		stopGoroutines()
	})
}

func (p *Pool) streamEvents(ctx context.Context, streamEnded chan<- struct{}) {
	for ctx.Err() == nil {
		node, _, changed := p.getSelection()
		nodeContext, cancel := context.WithCancel(ctx)
		go func() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			cancel()
		}()
		for nodeContext.Err() == nil {
			p.streamNodeEvents(nodeContext, node.client)
			select {
			case streamEnded <- struct{}{}:
			default: // A status query is in flight.
			}
			_ = Sleep(nodeContext, statusInterval) // The loop tests nodeContext.
		}
	}
}

// streamNodeEvents reports no error: pollStatus detects a failed node, and replaces the events of a failed stream.
func (p *Pool) streamNodeEvents(ctx context.Context, client *Client) {
	stream, err := client.SubscribeEvents(ctx, TopicHead, TopicFinalizedBlock)
	if err != nil {
		return
	}
	defer stream.Close()
	event := Event{Topic: TopicNodeChange}
	for err == nil {
		p.watcher.publishEvent(event)
		event, err = stream.Next()
	}
}

// pollStatus asks at once when the event stream ends, which is the first sign of a node that has stopped.
func (p *Pool) pollStatus(ctx context.Context, latest *atomic.Pointer[probe], streamEnded <-chan struct{}) {
	for {
		select {
		case <-time.After(statusInterval):
		case <-streamEnded:
		case <-ctx.Done():
			return
		}
		var client *Client
		status, err := Call(ctx, p, func(c *Client) (SyncStatus, error) {
			client = c
			return c.GetSyncStatus(ctx)
		})
		node, _, _ := p.getSelection()
		if err != nil || node.client != client {
			_ = Sleep(ctx, p.getRetryDelay(err)) // The loop tests ctx.
			continue
		}
		previous := latest.Swap(&probe{node: node, status: status})
		if previous != nil && (previous.node != node || previous.status.State != status.State) {
			p.watcher.publishEvent(Event{Topic: TopicNodeChange})
		}
		if status.State == NodeReady && status.HeadPosition.Encode() != p.watcher.headPosition.Load() {
			p.watcher.publishEvent(Event{Topic: TopicHead, Slot: status.HeadSlot, Position: status.HeadPosition})
		}
		if status.FinalizedPosition.Encode() != p.watcher.finalizedPosition.Load() {
			p.watcher.publishEvent(Event{Topic: TopicFinalizedBlock, Slot: status.FinalizedSlot, Position: status.FinalizedPosition})
		}
	}
}

// compareNodes asks other nodes when the current one has finalized nothing for a slot, because a node
// that is cut off from its peers gives no error. It asks less often the longer no node makes progress.
func (p *Pool) compareNodes(ctx context.Context, latest *atomic.Pointer[probe]) {
	slotDuration := p.getSlotDuration()
	var previous SyncStatus
	var previousNode *poolNode
	progressAt, comparedAt, returnProbedAt := time.Now(), time.Now(), time.Now()
	returnInterval, returnedAt := returnSlots*slotDuration, time.Now()
	for len(p.nodes) > 1 && Sleep(ctx, statusInterval) == nil {
		own := latest.Load()
		if own == nil {
			continue
		}
		if own.status.FinalizedSlot != previous.FinalizedSlot || own.status.State != previous.State {
			previous, progressAt = own.status, time.Now()
			// Otherwise a node could keep the pool by reporting progress for which it serves no proof.
			if err := p.checkFinalizedPosition(ctx, *own); own.isReady() && errors.Is(err, errUnprovedStatus) {
				p.markFailed(own.node, err)
			}
		}
		overdue := time.Since(progressAt)
		if own.isReady() {
			overdue -= slotDuration
		}
		isDue := time.Since(comparedAt) >= min(overdue/3, maxCompareSlots*slotDuration)
		if overdue <= statusInterval { // A node can make steady progress and still be far behind.
			isDue = p.getSlotAt(time.Now())-int64(own.status.FinalizedSlot) > maxFinalityLagSlots && time.Since(comparedAt) >= slotDuration
		}
		if isDue {
			p.leaveIfBehind(ctx, *own, latest)
			comparedAt = time.Now()
		}
		if own.node != previousNode {
			previousNode, returnProbedAt = own.node, time.Now()
		}
		// A return to a node that is down again fails at once, and so needs no backoff.
		preferred := p.getPreferred()
		wasDown := preferred.wasDown.Swap(false)
		if wasDown || own.node == preferred && time.Since(returnedAt) >= stableSlots*slotDuration {
			returnInterval = returnSlots * slotDuration
		}
		isPostponed := p.hasBacklog.Load() && time.Since(returnProbedAt) < backlogReturnSlots*slotDuration
		if time.Since(returnProbedAt) >= returnInterval && !isPostponed && p.GetBackoffFactor() == 1 {
			if p.returnToPreferred(ctx, *own) {
				returnedAt = time.Now()
				returnInterval = min(2*returnInterval, maxReturnSlots*slotDuration) // A node may answer the probe and still fail other requests.
			}
			returnProbedAt = time.Now()
		}
	}
}

func (p *Pool) leaveIfBehind(ctx context.Context, own probe, latest *atomic.Pointer[probe]) {
	candidates, unfailedCount := p.listCandidates(map[*poolNode]bool{own.node: true})
	if own.isReady() && unfailedCount > 0 {
		candidates = candidates[:unfailedCount]
	}
	sample, _ := splitSample(candidates, statusSampleSize)
	var ahead probe
	p.visitProbes(ctx, sample, func(other probe) bool {
		if !other.isReady() || !isBehind(own, other) {
			return true
		}
		// Otherwise a faulty node could attract banks with a false status.
		err := p.checkFinalizedPosition(ctx, other)
		if err == nil {
			ahead = other
		} else if ctx.Err() == nil {
			p.markFailed(other.node, err)
		}
		return err != nil
	})
	if ahead.node == nil {
		return
	}
	if own.isReady() {
		_ = Sleep(ctx, (maxLag+2*p.getImportTime())*time.Duration(p.GetBackoffFactor())) // The probe tests ctx.
		p.visitProbes(ctx, []*poolNode{ahead.node}, func(again probe) bool {
			ahead.err = again.err // It may have failed meanwhile.
			return false
		})
	}
	if now := *latest.Load(); now.node == own.node && ahead.isReady() && isBehind(now, ahead) {
		cause := fmt.Errorf("%w: state=%s, head_slot=%d and finalized_position=%d, while %s is ready with %d and %d",
			errBehind, now.status.State, now.status.HeadSlot, now.status.FinalizedPosition,
			ahead.node.client.URL(), ahead.status.HeadSlot, ahead.status.FinalizedPosition)
		p.leaveNode(own.node, ahead.node, cause)
	}
}

// isBehind trusts the other node's head, which has no proof, only if the own node reports an old one.
func isBehind(own, other probe) bool {
	isFinalityBehind := other.status.FinalizedPosition.IsAfter(own.status.FinalizedPosition)
	return !own.isReady() || isFinalityBehind || !own.isHealthy() && other.status.HeadSlot > own.status.HeadSlot+1
}

var errUnprovedStatus = errors.New("the node does not prove its status")

func (p *Pool) checkFinalizedPosition(ctx context.Context, result probe) error {
	ctx, cancel := context.WithTimeout(ctx, p.getProbeTimeout())
	defer cancel()
	header, err := p.options.Verifier.GetFinalizedHeader(ctx, result.node.client)
	if err == nil && header.Position.IsBefore(result.status.FinalizedPosition) {
		err = fmt.Errorf("%w: it reports finalized_position=%d, but proves position=%d", errUnprovedStatus, result.status.FinalizedPosition, header.Position)
	}
	return err
}

// SetBacklog tells the pool whether transfers are waiting for room in blocks. Meanwhile it postpones the return to its preferred node.
func (p *Pool) SetBacklog(hasBacklog bool) { p.hasBacklog.Store(hasBacklog) }

func (p *Pool) getPreferred() *poolNode {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.preferred
}

// returnToPreferred keeps the load from collecting on the nodes that never fail.
func (p *Pool) returnToPreferred(ctx context.Context, own probe) (hasReturned bool) {
	preferred := p.getPreferred()
	if preferred == own.node || preferred.hasLostRace.Load() {
		return false
	}
	p.visitProbes(ctx, []*poolNode{preferred}, func(other probe) bool {
		hasReturned = other.isHealthy() && other.status.HeadSlot >= own.status.HeadSlot && other.status.FinalizedSlot >= own.status.FinalizedSlot
		return false
	})
	if hasReturned {
		p.switchNode(own.node, preferred, errors.New("the preferred node has caught up"))
	}
	return hasReturned
}

// PreferNode tests up to 16 other nodes concurrently, and moves for good to the first for which
// isSuitable returns true. reason is passed to Options.OnFailover.
func (p *Pool) PreferNode(ctx context.Context, reason error, isSuitable func(context.Context, *Client) bool) {
	current, _, _ := p.getSelection()
	candidates, unfailedCount := p.listCandidates(map[*poolNode]bool{current: true})
	ctx, cancel := context.WithTimeout(ctx, p.getProbeTimeout())
	defer cancel()
	var tests sync.WaitGroup
	var first sync.Once
	for _, node := range candidates[:min(unfailedCount, maxPreferCandidates)] {
		tests.Go(func() {
			if p.checkChain(ctx, node) != nil || !isSuitable(ctx, node.client) {
				return
			}
			first.Do(func() {
				p.mutex.Lock()
				p.preferred = node
				p.mutex.Unlock()
				p.switchNode(current, node, reason)
				cancel()
			})
		})
	}
	tests.Wait()
}
