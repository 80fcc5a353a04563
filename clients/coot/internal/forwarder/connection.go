package forwarder

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// queueLength frames wait for one connection. They share their memory with the outbox of this slot or the one before.
const queueLength = 32

// Dialer opens forwarding connections on the direct port.
type Dialer struct {
	Endpoint *direct.Endpoint
	Logger   *slog.Logger
	// AcknowledgementTimeout fails a connection in a silent partition. TCP's backoff would outlast the partition by up to its length.
	AcknowledgementTimeout time.Duration
	// Signal is the forwarder's.
	Signal limits.Signal
	// HandlePart gets the answers to Forwarder.RequestParts.
	HandlePart func(builder types.EdKey, part *types.EncodedPart)
}

type connection struct {
	ctx          context.Context
	cancel       context.CancelFunc
	frames       chan wire.Frame
	isBacklogged atomic.Bool
}

func (c *connection) TrySend(frame wire.Frame) bool {
	// The flag is set first, or the queue could drain between a refusal and the flag.
	if len(c.frames) >= queueLength-1 {
		c.isBacklogged.Store(true)
	}
	select {
	case c.frames <- frame:
		return true
	default:
		return false
	}
}

func (c *connection) IsClosed() bool { return c.ctx.Err() != nil }

func (c *connection) Close() { c.cancel() }

// Dial starts to connect to a node.
func (d *Dialer) Dial(ctx context.Context, node types.RouteNode) Connection {
	opened := &connection{frames: make(chan wire.Frame, queueLength)}
	opened.ctx, opened.cancel = context.WithCancel(ctx)
	go func() {
		err := d.runConnection(opened, &node)
		d.Logger.Debug("a forwarding connection ended", "node", node.PublicKey, "error", err)
		if !opened.IsClosed() {
			opened.Close()
			d.Signal.Notify()
		}
	}()
	return opened
}

func (d *Dialer) runConnection(current *connection, node *types.RouteNode) error {
	dialled, err := d.Endpoint.Dial(current.ctx, node)
	if err != nil {
		return err
	}
	context.AfterFunc(current.ctx, dialled.Close)
	dialled.SetAcknowledgementTimeout(d.AcknowledgementTimeout)
	go d.writeFrames(current, dialled)
	for {
		_, payload, err := dialled.Read(func(kind uint8) bool { return kind == direct.KindPart })
		if err != nil {
			return err
		}
		part, err := types.ViewPart(payload)
		if err != nil {
			return err
		}
		d.HandlePart(node.PublicKey, part)
	}
}

func (d *Dialer) writeFrames(current *connection, dialled *direct.Conn) {
	for {
		select {
		case <-current.ctx.Done():
			return
		case frame := <-current.frames:
			dialled.SendAndWait(frame)
		}
		if current.isBacklogged.CompareAndSwap(true, false) {
			d.Signal.Notify()
		}
	}
}
