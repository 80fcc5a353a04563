package direct

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/service"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	maxBatchTransfers       = 4096
	maxRouteRequestsPerSlot = 2
	// flushesPerSlot paces the batches at the end of a slot; FORWARD-3 requires at least 60.
	flushesPerSlot = 64
	redialsPerSlot = 6
)

// forwarder implements FORWARD-1 to FORWARD-3. One goroutine runs it.
type forwarder struct {
	*Server
	ctx           context.Context
	requestRoutes func(context.Context)
	links         map[linkAddress]*link
	// sent lists the transfers for slot, which every link of the slot's route sends in order.
	slot              uint64
	sent              []types.SignedTransfer
	isFlushDue        wake.Signal
	routeRequestCount int
	routeRequestTick  int
}

type linkAddress struct {
	key     types.EdKey
	address string
}

// RunForwarder sends the queued transfers to the next proposers until ctx ends.
func (s *Server) RunForwarder(ctx context.Context, requestRoutes func(context.Context)) {
	f := &forwarder{Server: s, ctx: ctx, requestRoutes: requestRoutes, links: map[linkAddress]*link{}}
	go wake.RunOnSignals(ctx, f.paceFlushes, &s.Signals.Transfers)
	wake.RunOnSignals(ctx, f.forward, &s.Signals.Tick, &s.Signals.Chain, &s.Signals.Routes, &f.isFlushDue)
}

// paceFlushes follows submissions. For most of a slot the ticks send them, in few batches; from
// just before five sixths they go at once (FORWARD-3). Signals during a pause cost one more call.
func (f *forwarder) paceFlushes() time.Duration {
	config, nowMs := f.Core.Config, f.Core.Chain.Clock.NowMs()
	interval, elapsed := config.Slots(1)/flushesPerSlot, time.Duration(nowMs-config.SlotStartMs(config.SlotAt(nowMs)))*time.Millisecond
	time.Sleep(config.Slots(5)/6 - interval - elapsed)
	f.isFlushDue.Notify()
	time.Sleep(interval)
	return 0
}

func (f *forwarder) forward() time.Duration {
	clockSlot, tick := f.GetTick()
	currentSlot := uint64(max(clockSlot, 0))
	if f.slot != currentSlot+1 {
		f.slot, f.sent, f.routeRequestCount, f.routeRequestTick = currentSlot+1, nil, 0, math.MinInt
	}
	isActive := f.Core.Sync.GetState() != syncer.Syncing && f.Core.Pool.IsActive()
	targets, hasRoute := f.updateLinks(isActive)
	if !isActive || f.Core.Chain.GetView().Head.Header.Slot < currentSlot && 2*tick < service.TicksPerSlot {
		return 0
	}
	if !hasRoute && f.routeRequestCount < maxRouteRequestsPerSlot && tick > f.routeRequestTick+1 && tick > 0 && f.Core.Pool.GetQueuedCount() > 0 {
		f.routeRequestCount, f.routeRequestTick = f.routeRequestCount+1, tick
		go f.requestRoutes(f.ctx)
	}
	if len(targets) > 0 { // A proposer takes its own queues without a delivery.
		f.sent = f.Core.Pool.AppendUnsent(f.sent, f.slot)
	}
	for _, target := range targets {
		target.setTransfers(f.slot, f.sent)
	}
	return 0
}

// updateLinks implements FORWARD-2, and returns the links of the next slot's routes.
func (f *forwarder) updateLinks(isActive bool) (targets []*link, hasRoute bool) {
	isNamed := map[linkAddress]bool{}
	for _, signed := range f.Core.Gossip.Routes.List() {
		route := &signed.Route
		hasRoute = hasRoute || route.Slot == f.slot
		for _, node := range route.Nodes {
			address := linkAddress{node.PublicKey, string(node.DirectAddress)}
			if node.PublicKey == f.Identity.PublicKey || f.Faults.IsBlocked(node.PublicKey) {
				continue
			}
			isNamed[address] = true
			if f.links[address] == nil && isActive && route.Slot >= f.slot && route.Slot <= f.slot+1 {
				f.links[address] = f.startLink(address)
			}
			if route.Slot == f.slot && f.links[address] != nil {
				targets = append(targets, f.links[address])
			}
		}
	}
	for address, open := range f.links {
		if !isNamed[address] || !isActive {
			open.cancel()
			delete(f.links, address)
		}
	}
	return targets, hasRoute
}

// link keeps a connection to one node, and sends each transfer once on it for each slot.
type link struct {
	*Server
	linkAddress
	cancel  context.CancelFunc
	changed wake.Signal

	mutex     sync.Mutex
	slot      uint64
	transfers []types.SignedTransfer
}

func (f *forwarder) startLink(address linkAddress) *link {
	ctx, cancel := context.WithCancel(f.ctx)
	l := &link{Server: f.Server, linkAddress: address, cancel: cancel}
	go wake.RunOnSignals(ctx, func() time.Duration {
		if err := l.connectAndSend(ctx); ctx.Err() == nil {
			l.Logger.Debug("a forwarding connection ended", "address", l.address, "error", err)
		}
		return l.Core.Config.Slots(1) / redialsPerSlot
	})
	return l
}

// setTransfers replaces the list to send. Within a slot, the list only grows.
func (l *link) setTransfers(slot uint64, transfers []types.SignedTransfer) {
	l.mutex.Lock()
	isChanged := slot != l.slot || len(transfers) != len(l.transfers)
	l.slot, l.transfers = slot, transfers
	l.mutex.Unlock()
	if isChanged {
		l.changed.Notify()
	}
}

func (l *link) connectAndSend(ctx context.Context) error {
	socket, err := (&net.Dialer{Timeout: handshakeTimeout}).DialContext(ctx, "tcp", l.address)
	if err != nil {
		return err
	}
	c := newConnection(l.Context, tls.Client(socket, l.tlsConfig))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, c.close)
	if err := c.handshake(func(key types.EdKey) error {
		if key != l.key {
			return fmt.Errorf("DIRECT-1: the server has key=%#x, expected %#x", key, l.key)
		}
		return nil
	}); err != nil {
		return err
	}
	go func() {
		cancel(c.readFrames(0, func(kind byte, _ []byte) error { return wire.NewWrongKindError(kind) }))
	}()
	var sentSlot uint64
	var sentCount int
	wake.RunOnSignals(ctx, func() time.Duration {
		l.mutex.Lock()
		slot, transfers := l.slot, l.transfers
		l.mutex.Unlock()
		if slot != sentSlot {
			sentSlot, sentCount = slot, 0
		}
		for sentCount < len(transfers) && int64(slot) >= l.Core.Chain.GetClockSlot() && ctx.Err() == nil {
			batch := wire.TransferBatch{Slot: slot, Transfers: transfers[sentCount:min(sentCount+maxBatchTransfers, len(transfers))]}
			if err := c.writeWithTimeout(func() error { return wire.WriteTransferBatch(c.stream, &batch) }); err != nil {
				cancel(err)
			}
			sentCount += len(batch.Transfers)
		}
		return 0
	}, &l.changed)
	return context.Cause(ctx)
}
