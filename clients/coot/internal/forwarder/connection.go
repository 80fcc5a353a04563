package forwarder

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// queueLength batches wait for one connection. Most share their memory with the outbox of this slot or the one before.
	queueLength = 32
	// A batch is begun only while the kernel has less than maxUnsentBytes to send, because it cannot be discarded there (FORWARD-3).
	maxUnsentBytes = 16 << 10
)

// Dialer opens forwarding connections on the direct port.
type Dialer struct {
	Endpoint     *direct.Endpoint
	Logger       *slog.Logger
	GetClockSlot func() int64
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
	batches      chan *types.TransferBatch
	partRequests chan *types.PartSet
	isBacklogged atomic.Bool

	// mutex guards begunCount, which is for begunSlot.
	mutex      sync.Mutex
	begunSlot  uint64
	begunCount int
}

func newConnection(ctx context.Context) *connection {
	opened := &connection{batches: make(chan *types.TransferBatch, queueLength), partRequests: make(chan *types.PartSet, queueLength)}
	opened.ctx, opened.cancel = context.WithCancel(ctx)
	return opened
}

func (c *connection) TrySendBatch(batch *types.TransferBatch) bool {
	// The flag is set first, or the queue could drain between a refusal and the flag.
	if len(c.batches) >= queueLength-1 {
		c.isBacklogged.Store(true)
	}
	select {
	case c.batches <- batch:
		return true
	default:
		return false
	}
}

func (c *connection) RequestParts(missing *types.PartSet) {
	select {
	case c.partRequests <- missing:
	default:
	}
}

func (c *connection) CountBegunBatches(slot uint64) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.begunSlot != slot {
		return 0
	}
	return c.begunCount
}

func (c *connection) noteBegunBatch(slot uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.begunSlot != slot {
		c.begunSlot, c.begunCount = slot, 0
	}
	c.begunCount++
}

func (c *connection) IsClosed() bool { return c.ctx.Err() != nil }

func (c *connection) Close() { c.cancel() }

// Dial starts to connect to a node.
func (d *Dialer) Dial(ctx context.Context, node types.RouteNode) Connection {
	opened := newConnection(ctx)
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
	dialled.LimitUnsentBytes(maxUnsentBytes)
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

// frameWriter is a direct.Conn.
type frameWriter interface {
	SendAndWait(frame wire.Frame)
	WaitUntilWritable()
}

func (d *Dialer) writeFrames(current *connection, dialled frameWriter) {
	var payload []byte
	for {
		batches := current.batches
		if len(current.partRequests) > 0 {
			batches = nil
		}
		select {
		case <-current.ctx.Done():
			return
		case missing := <-current.partRequests:
			dialled.SendAndWait(wire.NewFrame(direct.KindPartRequest, missing))
		case batch := <-batches:
			dialled.WaitUntilWritable()
			if int64(batch.Slot) > d.GetClockSlot() {
				current.noteBegunBatch(batch.Slot)
				payload = batch.AppendTo(payload[:0])
				dialled.SendAndWait(wire.Frame{Kind: direct.KindTransferBatch, Payload: payload})
			}
		}
		// The forwarder then refills half of the queue in one step.
		if len(current.batches) <= queueLength/2 && current.isBacklogged.CompareAndSwap(true, false) {
			d.Signal.Notify()
		}
	}
}
