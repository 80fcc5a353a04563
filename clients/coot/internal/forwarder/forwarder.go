// Package forwarder sends queued transfers to the next proposers' nodes (FORWARD-1 to FORWARD-3).
package forwarder

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	maxBatchTransfers = 4096
	// New transfers are collected for earlyIntervalSlots until lateOffsetSlots into the slot, and then for lateIntervalSlots (FORWARD-3).
	earlyIntervalSlots = 1.0 / 8
	lateOffsetSlots    = 0.8
	lateIntervalSlots  = 1.0 / 80
	// recentAcceptanceSlots is how long a node dials ahead after its last acceptance (FORWARD-2).
	recentAcceptanceSlots = 32
	redialSlots           = 1.0 / 6
	// linkQueueLength frames wait for one connection. They are shared with the outbox, or from the slot before.
	linkQueueLength = 32
)

// Forwarder runs in one goroutine. Its other methods are safe for concurrent use.
type Forwarder struct {
	Identity  *wire.Identity
	Endpoint  *direct.Endpoint
	Pool      *pool.Pool
	Validator *gossip.Validator
	Logger    *slog.Logger
	// RequestRoutes asks a peer for routes. It must not block.
	RequestRoutes func()
	Signal        limits.Signal

	acceptedAt  atomic.Int64
	outboxBytes atomic.Int64

	links         map[linkKey]*link
	routesAskedAt time.Duration
	// outbox has the encoded batches for outboxSlot. Every connection of the route gets all of them.
	outbox      [][]byte
	outboxSlot  uint64
	outboxCount int
}

type linkKey struct {
	key     types.EdKey
	address string
}

// link is a connection that is being dialled, is open or has failed.
type link struct {
	frames   chan []byte
	ctx      context.Context
	close    context.CancelFunc
	openedAt time.Duration
	// sentCount frames of the outbox of sentSlot have been queued.
	sentSlot  uint64
	sentCount int
}

// NoteAcceptance is called after transfers were accepted.
func (f *Forwarder) NoteAcceptance() {
	f.acceptedAt.Store(int64(f.Identity.Clock.Elapsed()))
	f.Signal.Notify()
}

// GetUsage reports the outbox.
func (f *Forwarder) GetUsage() limits.Usage {
	return limits.Usage{Name: "forwarding_outbox", Bytes: int(f.outboxBytes.Load()), LimitBytes: 2 * int(f.Identity.Chain.Network.MaxTransfersPerBlock) * (types.SignedTransferBytes + 12)}
}

// Run forwards until ctx ends. Signal must be notified on new routes, head changes and at least at the start and half of each slot.
func (f *Forwarder) Run(ctx context.Context) {
	f.links = map[linkKey]*link{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.Signal:
		}
		if hasSent := f.forward(ctx); hasSent {
			config, now := &f.Identity.Chain.Network.Config, f.Identity.Clock.Now()
			untilLate := config.GetSlotStart(config.GetSlotAt(now)).Add(config.GetDuration(lateOffsetSlots)).Sub(now)
			time.Sleep(max(min(untilLate, config.GetDuration(earlyIntervalSlots)), config.GetDuration(lateIntervalSlots)))
		}
	}
}

func (f *Forwarder) forward(ctx context.Context) (hasTaken bool) {
	blockChain, now, elapsed := f.Identity.Chain, f.Identity.Clock.Now(), f.Identity.Clock.Elapsed()
	slot := max(blockChain.Network.GetSlotAt(now), 0)
	nextSlot, hasQueue := uint64(slot)+1, f.Pool.CountQueued() > 0
	acceptedAt := time.Duration(f.acceptedAt.Load())
	isActive := hasQueue || acceptedAt > 0 && elapsed < acceptedAt+blockChain.Network.GetDuration(recentAcceptanceSlots)
	if !isActive && len(f.links) == 0 {
		return false
	}
	targets, hasRoute := f.updateLinks(ctx, nextSlot, isActive)
	if f.outboxSlot != nextSlot {
		f.outbox, f.outboxSlot, f.outboxCount = nil, nextSlot, 0
		f.outboxBytes.Store(0)
	}
	isDue := blockChain.GetView().Head.Header.Slot >= uint64(slot) || now.Sub(blockChain.Network.GetSlotStart(slot)) >= blockChain.Network.GetDuration(0.5)
	if !hasQueue || !isDue {
		return false
	}
	if !hasRoute && (f.routesAskedAt == 0 || elapsed >= f.routesAskedAt+blockChain.Network.GetDuration(0.5)) {
		f.routesAskedAt = elapsed
		f.RequestRoutes()
	}
	if len(targets) == 0 {
		return false
	}
	transfers := f.Pool.TakeUnsent(nextSlot, int(blockChain.Network.MaxTransfersPerBlock)-f.outboxCount, blockChain.Failures.GetDivergence() != nil)
	f.outboxCount += len(transfers)
	for batch := range slices.Chunk(transfers, maxBatchTransfers) {
		f.outbox = append(f.outbox, (&types.TransferBatch{Slot: nextSlot, Transfers: batch}).Encode())
	}
	f.outboxBytes.Store(int64(f.outboxCount * types.SignedTransferBytes))
	for _, target := range targets {
		if target.sentSlot != nextSlot {
			target.sentSlot, target.sentCount = nextSlot, 0
		}
		for ; target.sentCount < len(f.outbox) && len(target.frames) < cap(target.frames); target.sentCount++ {
			target.frames <- f.outbox[target.sentCount]
		}
	}
	return len(transfers) > 0
}

// updateLinks implements FORWARD-2 and returns the links of the next slot's routes.
// The node's own queues need no link: its proposals read them directly.
func (f *Forwarder) updateLinks(ctx context.Context, nextSlot uint64, isActive bool) (targets []*link, hasRoute bool) {
	isNamed, now := map[linkKey]bool{}, f.Identity.Clock.Elapsed()
	for _, signed := range f.Validator.ListRoutes(nextSlot-1, types.MaxSlot) {
		route := &signed.Route
		hasRoute = hasRoute || route.Slot == nextSlot
		for _, node := range route.Nodes {
			key := linkKey{node.PublicKey, string(node.DirectAddress)}
			if node.PublicKey == f.Identity.GetPublicKey() || f.Identity.IsBlocked(node.PublicKey) {
				continue
			}
			if isNamed[key] = true; !isActive || route.Slot != nextSlot && route.Slot != nextSlot+1 {
				continue
			}
			if current := f.links[key]; current == nil || current.ctx.Err() != nil && now >= current.openedAt+f.Identity.Chain.Network.GetDuration(redialSlots) {
				f.links[key] = f.openLink(ctx, node)
			}
			if route.Slot == nextSlot {
				targets = append(targets, f.links[key])
			}
		}
	}
	for key, current := range f.links {
		if !isNamed[key] {
			current.close()
			delete(f.links, key)
		}
	}
	return targets, hasRoute
}

func (f *Forwarder) openLink(ctx context.Context, node types.RouteNode) *link {
	opened := &link{frames: make(chan []byte, linkQueueLength), openedAt: f.Identity.Clock.Elapsed()}
	opened.ctx, opened.close = context.WithCancel(ctx)
	go func() {
		if err := f.runLink(opened, &node); err != nil {
			f.Logger.Debug("forwarding to a node failed", "node", node.PublicKey, "error", err)
		}
		opened.close()
		f.Signal.Notify()
	}()
	return opened
}

func (f *Forwarder) runLink(current *link, node *types.RouteNode) error {
	connection, err := f.Endpoint.Dial(current.ctx, node)
	if err != nil {
		return err
	}
	context.AfterFunc(current.ctx, connection.Close)
	readErrors := make(chan error, 1)
	go func() {
		_, _, err := connection.Read(func(uint8) bool { return false })
		readErrors <- err
	}()
	for {
		select {
		case <-current.ctx.Done():
			return nil
		case err := <-readErrors:
			return err
		case frame := <-current.frames:
			isBacklogged := len(current.frames) >= linkQueueLength-1
			if err := connection.Write(direct.KindTransferBatch, frame); err != nil {
				return err
			}
			if isBacklogged {
				f.Signal.Notify()
			}
		}
	}
}
