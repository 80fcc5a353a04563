// Package forward sends a node's forwarding plan to the nodes of the next proposer (FORWARD-2,
// FORWARD-3).
package forward

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/direct"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxBatchBytes  = 4096 * types.TransferSize
	redialsPerSlot = 6
)

// delivery is a plan as far as it was known at one moment.
type delivery struct {
	plan      *pool.Plan // Only compared, because its owner extends it.
	slot      uint64
	transfers types.Transfers
}

type link struct {
	cancel context.CancelFunc
	wake   chan struct{}
	latest atomic.Pointer[delivery]
}

func (l *link) setDelivery(latest *delivery) {
	l.latest.Store(latest)
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

type linkKey struct {
	key     types.EdKey
	address string
}

func getLinkKey(node wire.RouteNode) linkKey {
	return linkKey{node.PublicKey, string(node.DirectAddress)}
}

// Forwarder owns the outbound direct connections. It is not safe for concurrent use, and none of
// its methods blocks.
type Forwarder struct {
	port         *direct.Port
	slotDuration time.Duration
	logger       *slog.Logger
	links        map[linkKey]*link
}

// New returns a forwarder without connections.
func New(port *direct.Port, slotDuration time.Duration, logger *slog.Logger) *Forwarder {
	return &Forwarder{port, slotDuration, logger, map[linkKey]*link{}}
}

// SetNodes connects to required, and closes the connections to nodes in neither list.
func (f *Forwarder) SetNodes(required, kept []wire.RouteNode) {
	isNamed := map[linkKey]bool{}
	for _, node := range kept {
		isNamed[getLinkKey(node)] = true
	}
	for _, node := range required {
		key := getLinkKey(node)
		isNamed[key] = true
		if f.links[key] == nil {
			ctx, cancel := context.WithCancel(context.Background())
			f.links[key] = &link{cancel: cancel, wake: make(chan struct{}, 1)}
			go f.runLink(ctx, node, f.links[key])
		}
	}
	for key, current := range f.links {
		if !isNamed[key] {
			current.cancel()
			delete(f.links, key)
		}
	}
}

// Send makes the connections to nodes send the part of plan that they have not sent. It releases
// the plans of earlier slots.
func (f *Forwarder) Send(nodes []wire.RouteNode, plan *pool.Plan) {
	for _, current := range f.links {
		if latest := current.latest.Load(); latest != nil && latest.slot < plan.Slot {
			current.setDelivery(nil)
		}
	}
	for _, node := range nodes {
		if current := f.links[getLinkKey(node)]; current != nil {
			current.setDelivery(&delivery{plan, plan.Slot, plan.Transfers})
		}
	}
}

func (f *Forwarder) runLink(ctx context.Context, node wire.RouteNode, current *link) {
	for ctx.Err() == nil {
		connection, err := f.port.Dial(ctx, node)
		if err == nil {
			err = f.sendPlans(ctx, connection, current)
		}
		f.logger.Debug("forwarding connection ended", "address", string(node.DirectAddress), "error", err)
		select {
		case <-ctx.Done():
		case <-time.After(f.slotDuration / redialsPerSlot):
		}
	}
}

func (f *Forwarder) sendPlans(ctx context.Context, connection *direct.Connection, current *link) error {
	defer connection.Close()
	failed := make(chan error, 1)
	go func() {
		var err error
		for err == nil {
			_, _, err = connection.ReadFrame(wire.GetDefaultLimit)
		}
		failed <- err
	}()
	var plan *pool.Plan
	for offset := 0; ctx.Err() == nil; {
		latest := current.latest.Load()
		if latest == nil {
			plan = nil
		} else if latest.plan != plan {
			plan, offset = latest.plan, 0
		}
		if latest == nil || offset == len(latest.transfers) {
			select {
			case <-ctx.Done():
			case err := <-failed:
				return err
			case <-current.wake:
			}
			continue
		}
		batch := latest.transfers[offset:min(offset+maxBatchBytes, len(latest.transfers))]
		_ = connection.SetWriteDeadline(time.Now().Add(2 * f.slotDuration))
		if err := wire.WriteBatch(connection, &wire.TransferBatch{Slot: latest.slot, Transfers: batch}); err != nil {
			return err
		}
		offset += len(batch)
	}
	return nil
}
