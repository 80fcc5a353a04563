// Package forwarder sends queued transfers to the next proposers' nodes (FORWARD-1 to FORWARD-3). Only connection.go does I/O.
package forwarder

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// Transfers are collected until flushTransferCount are waiting, or the slot is nearly over.
	flushTransferCount = 1024
	// Connections are opened for the routes up to leadSlots after the clock slot, or streamingLeadSlots (SEGMENT-FORWARD-1).
	leadSlots          = 2
	streamingLeadSlots = types.MaxView + 1
)

// Connection is a forwarding connection that is being dialled, is open or has failed. No method blocks.
type Connection interface {
	// TrySendBatch reports whether the batch was queued, and retains it. After a refusal, the connection notifies the forwarder's signal
	// once it has room. It discards a batch whose slot starts before it has begun to write it.
	TrySendBatch(batch *types.TransferBatch) bool
	// CountBegunBatches returns how many of the queued batches for a slot it has begun to write. Those are the first ones.
	CountBegunBatches(slot uint64) int
	// RequestParts goes before the queued batches. It drops the request if too many are waiting.
	RequestParts(missing *types.PartSet)
	IsClosed() bool
	Close()
}

// Options are the dependencies of a Forwarder.
type Options struct {
	Chain     *chain.Chain
	Clock     clock.Clock
	Pool      *pool.Pool
	Validator *gossip.Validator
	OwnKey    types.EdKey
	// Dial and RequestRoutes must not block.
	Dial          func(node types.RouteNode) Connection
	RequestRoutes func()
	// Signal is notified when Step must run. The owner also notifies it on a new route and a new head.
	Signal limits.Signal
}

// Forwarder is safe for concurrent use, except that calls of Step must not overlap.
type Forwarder struct {
	options     Options
	config      *types.Config
	acceptedAt  atomic.Int64
	outboxBytes atomic.Int64

	// These belong to Step. outbox has the transfers for window.Slot, and was last filled at the head filledHeadRoot.
	window                                          pool.ForwardingWindow
	outbox                                          outbox
	filledHeadRoot                                  types.Root
	nextFlushAt, nextDeferredAt, nextRouteRequestAt time.Duration
	// inputs and routes are those of the last update of targets, which is repeated from nextDialAt on.
	inputs     targetInputs
	routes     []*types.SignedRoute
	nextDialAt time.Duration

	mutex   sync.Mutex
	targets map[targetKey]*target
}

type targetInputs struct {
	slot                      uint64
	headRoot                  types.Root
	isStreaming, isForwarding bool
}

type targetKey struct {
	key     types.EdKey
	address string
}

type target struct {
	Connection
	openedAt time.Duration
	// lastSlot is the latest slot for which the connection is needed.
	lastSlot uint64
	// These belong to Step. isResendDue is set once for the view of resendPosition.
	delivery       delivery
	resendPosition types.Position
	isResendDue    bool
}

// New returns a forwarder without connections.
func New(options Options) *Forwarder {
	return &Forwarder{options: options, config: &options.Chain.Network.Config, targets: map[targetKey]*target{}}
}

// NoteAcceptance is called after transfers were accepted.
func (f *Forwarder) NoteAcceptance() {
	f.acceptedAt.Store(int64(f.options.Clock.Elapsed()))
	if !f.options.Pool.IsStreaming() { // A streaming pool has reported them before their fsync.
		f.options.Signal.Notify()
	}
}

// GetUsage reports the outbox.
func (f *Forwarder) GetUsage() limits.Usage {
	return limits.Usage{Name: "forwarding_outbox", Bytes: int(f.outboxBytes.Load()),
		LimitBytes: 4 * max(maxBatchLength, f.options.Chain.GetBlockLimit()) * (types.SignedTransferBytes + 12)}
}

// Step sends what is due, and returns the time after which to call it again.
func (f *Forwarder) Step() time.Duration {
	now, elapsed := f.options.Clock.Now(), f.options.Clock.Elapsed()
	slot, hasQueue := f.config.GetNonNegativeSlot(now), f.options.Pool.CountQueued() > 0 || f.options.Chain.IsHalted() && f.options.Pool.HasLogEntries()
	acceptedAt := time.Duration(f.acceptedAt.Load())
	isStreaming := f.options.Pool.IsStreaming()
	if isStreaming && f.window.Slot != slot+1 {
		hasQueue = hasQueue || len(f.options.Pool.ListContested()) > 0
	}
	f.updateTargets(slot, isStreaming, hasQueue || acceptedAt > 0 && elapsed < acceptedAt+f.config.GetDuration(timing.RecentAcceptance))
	if f.window.Slot != slot+1 {
		f.outbox = outbox{}
		f.outboxBytes.Store(0)
	}
	if !hasQueue {
		return clock.Never
	}

	offset := now.Sub(f.config.GetSlotStart(int64(slot)))
	window := pool.ForwardingWindow{
		Slot: slot + 1, IsLate: offset >= f.config.GetDuration(timing.ReserveOffset), IsHalted: f.options.Chain.IsHalted(),
		IsResendDue: isStreaming || f.options.Chain.GetView().Head.Header.GetSlot() >= slot || offset >= f.config.GetDuration(timing.ResendOffset),
	}
	wait := f.config.GetDuration(timing.ForwardingRedial)
	for _, offsetSlots := range []timing.SlotTimer{timing.ResendOffset, timing.ForwardingLateOffset, timing.ReserveOffset, timing.Slot} {
		if remaining := f.config.GetDuration(offsetSlots) - offset; remaining > 0 {
			wait = min(wait, remaining)
		}
	}
	if isStreaming {
		return min(wait, f.streamQueues(window, f.config.GetDuration(timing.Slot)-offset))
	}
	receivers := f.listReceivers(window)
	isUrgent := offset >= f.config.GetDuration(timing.ForwardingLateOffset)
	switch {
	case len(receivers) == 0:
	// A new head can raise the limit of a backlog.
	case window != f.window || f.options.Chain.GetView().Head.Root != f.filledHeadRoot,
		isUrgent && elapsed >= f.nextFlushAt || f.options.Pool.CountNewlyQueued() >= flushTransferCount:
		f.fillOutbox(window, f.config.GetSegmentDuration(timing.ForwardingInterval))
	case isUrgent:
		wait = min(wait, f.nextFlushAt-elapsed)
	}
	for _, receiver := range receivers {
		f.sendOutbox(receiver, window.Slot, f.outbox.length, false)
	}
	return wait
}

// fillOutbox adds what the pool has not forwarded for the window. If that is any, it delays the next flush by interval.
func (f *Forwarder) fillOutbox(window pool.ForwardingWindow, interval time.Duration) {
	f.window, f.filledHeadRoot = window, f.options.Chain.GetView().Head.Root
	unsent := f.options.Pool.TakeUnsent(window, f.outbox.length)
	if len(unsent.Transfers) > 0 {
		f.outbox.addTransfers(unsent.Transfers, unsent.PreviousIndices)
		f.nextFlushAt = f.options.Clock.Elapsed() + interval
	}
	f.outboxBytes.Store(int64(f.outbox.countBytes()))
}

// sendOutbox sends what the connection lacks of the first endIndex transfers.
func (f *Forwarder) sendOutbox(t *target, slot uint64, endIndex int, isBackup bool) {
	current := &t.delivery
	if current.slot != slot {
		current.startSlot(slot, t.Connection)
	}
	current.isSent = append(current.isSent, make([]bool, max(0, f.outbox.length-len(current.isSent)))...)
	if current.isBackup && !isBackup {
		current.nextIndex = 0 // A backup that becomes a proposer lacks the excess.
	}
	current.isBackup = isBackup
	if t.isResendDue {
		t.isResendDue = false
		f.resetDelivery(current)
	}
	current.sendDue(&f.outbox, endIndex, t.Connection)
}

// listReceivers returns the connections to the next proposer's nodes, and asks a peer for the route if there is none.
// The node's own queues need no connection: its proposals read them directly.
func (f *Forwarder) listReceivers(window pool.ForwardingWindow) []*target {
	nodes := f.options.Validator.ListProposerNodes(window.Slot)
	if window.IsHalted {
		for _, signed := range f.options.Validator.ListRoutes(window.Slot, window.Slot) {
			nodes = slices.Concat(nodes, signed.Route.Nodes)
		}
	}
	if len(nodes) == 0 {
		f.requestRoutes()
	}
	return f.appendTargets(nil, nodes, window.Slot, f.config.GetDuration(timing.ForwardingRedial))
}

func (f *Forwarder) requestRoutes() {
	if now := f.options.Clock.Elapsed(); now >= f.nextRouteRequestAt {
		f.nextRouteRequestAt = now + f.config.GetDuration(timing.RouteRequestInterval)
		f.options.RequestRoutes()
	}
}

// appendTargets appends the connections to the nodes of a slot's route that receivers lacks.
func (f *Forwarder) appendTargets(receivers []*target, nodes []types.RouteNode, slot uint64, redialInterval time.Duration) []*target {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, node := range nodes {
		if node.PublicKey == f.options.OwnKey {
			continue
		}
		if opened := f.openTarget(node, slot, redialInterval); !slices.Contains(receivers, opened) {
			receivers = append(receivers, opened)
		}
	}
	return receivers
}

// updateTargets dials ahead of time, and closes the connections that no current route names (FORWARD-2).
func (f *Forwarder) updateTargets(slot uint64, isStreaming, isForwarding bool) {
	firstSlot, lastSlot := slot+1, slot+leadSlots
	if isStreaming {
		firstSlot, lastSlot = slot, slot+streamingLeadSlots
	}
	routes := f.options.Validator.ListRoutes(firstSlot, lastSlot)
	// Most steps are for a submission, and change no input.
	inputs, now := targetInputs{slot, f.options.Chain.GetView().Head.Root, isStreaming, isForwarding}, f.options.Clock.Elapsed()
	if inputs == f.inputs && slices.Equal(routes, f.routes) && now < f.nextDialAt {
		return
	}
	redialInterval := f.config.GetDuration(timing.ForwardingRedial)
	f.inputs, f.routes, f.nextDialAt = inputs, routes, now+redialInterval
	schedule := f.options.Chain.GetHeadSchedule()
	isOwn := func(node types.RouteNode) bool { return node.PublicKey == f.options.OwnKey }
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, signed := range routes {
		route := &signed.Route
		isProposer := route.GroupID == schedule.GetProposer(route.Slot).GroupID || isStreaming && route.GroupID == schedule.GetBackup(route.Slot)
		for _, node := range signed.Route.Nodes {
			if !isOwn(node) && (isForwarding && isProposer || slices.ContainsFunc(signed.Route.Nodes, isOwn)) {
				f.openTarget(node, signed.Route.Slot, redialInterval)
			}
		}
	}
	for key, current := range f.targets {
		if current.lastSlot < slot || current.lastSlot > slot+streamingLeadSlots {
			current.Close()
			delete(f.targets, key)
		}
	}
}

// openTarget returns the connection to a node, dialling if need be, and keeps it through a slot. The caller holds mutex.
// A failed connection is replaced once redialInterval has passed since its dial.
func (f *Forwarder) openTarget(node types.RouteNode, slot uint64, redialInterval time.Duration) *target {
	key, now := targetKey{node.PublicKey, string(node.DirectAddress)}, f.options.Clock.Elapsed()
	current := f.targets[key]
	if current == nil || current.IsClosed() && now >= current.openedAt+redialInterval {
		current = &target{Connection: f.options.Dial(node), openedAt: now}
		f.targets[key] = current
	}
	current.lastSlot = max(current.lastSlot, slot)
	return current
}

// RequestParts asks a builder for parts of its unsigned block of a slot (PART-CONFIRM-1).
func (f *Forwarder) RequestParts(builder types.RouteNode, slot uint64, missing *types.PartSet) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	lastSlot := max(slot, f.config.GetNonNegativeSlot(f.options.Clock.Now()))
	f.openTarget(builder, lastSlot, f.config.GetDuration(timing.ForwardingRedial)).RequestParts(missing)
}

// CloseConnections closes the connections to the keys that match.
func (f *Forwarder) CloseConnections(matches func(types.EdKey) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for key, current := range f.targets {
		if matches(key.key) {
			current.Close()
		}
	}
}
