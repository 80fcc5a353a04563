package direct

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// maxUnsentBytes keeps the transfers that a slow connection cannot take out of its socket, where a new slot could not discard them (FORWARD-3, step 3).
const maxUnsentBytes = 16 << 10

// target keeps a forwarding connection to one node, and sends each transfer once on it for each slot and view change.
type target struct {
	targetAddress
	server  *Server
	cancel  context.CancelFunc
	changed wake.Signal
	// partRequest waits to be sent. The connection stays open for its answer until neededUntilSlot has passed.
	partRequest     atomic.Pointer[wire.PartSet]
	neededUntilSlot atomic.Int64

	mutex    sync.Mutex
	delivery core.Delivery
}

func startTarget(server *Server, address targetAddress) *target {
	ctx, cancel := context.WithCancel(context.Background())
	t := &target{targetAddress: address, server: server, cancel: cancel}
	go wake.RunOnSignals(ctx, func() time.Duration {
		startedAt := time.Now()
		err := t.connectAndSend(ctx)
		server.Logger.Debug("a forwarding connection ended", "address", t.address, "error", err)
		return max(server.Core.GetRedialDelay()-time.Since(startedAt), time.Millisecond)
	})
	return t
}

// setDelivery replaces the list to send.
func (t *target) setDelivery(delivery core.Delivery) {
	t.mutex.Lock()
	isChanged := delivery.Slot != t.delivery.Slot || len(delivery.Transfers) != len(t.delivery.Transfers) || delivery.ViewChangeRoot != t.delivery.ViewChangeRoot
	t.delivery = delivery
	t.mutex.Unlock()
	if isChanged {
		t.changed.Notify()
	}
}

// releaseOldTransfers frees a long list for a slot whose block is already being built.
func (t *target) releaseOldTransfers(clockSlot int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if int64(t.delivery.Slot) <= clockSlot && len(t.delivery.Transfers) > wire.MaxBatchTransfers {
		t.delivery.Transfers = nil
	}
}

func (t *target) connectAndSend(ctx context.Context) error {
	c, err := t.server.dialNode(ctx, t.key, t.address, t.server.Core.GetRedialDelay())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, c.close)
	// The kernel's retransmissions back off, so after a silent partition a new connection is sooner than this one.
	if err := errors.Join(c.socket.DetectDeadPeer(wire.GetRequestTimeout(t.server.Core.Config)), c.socket.LimitUnsentBytes(maxUnsentBytes)); err != nil {
		return err
	}
	go func() { cancel(c.readFrames(t.receivePart)) }()
	var cursor core.DeliveryCursor
	wake.RunOnSignals(ctx, func() time.Duration {
		for ctx.Err() == nil {
			if request := t.partRequest.Swap(nil); request != nil {
				c.Send(wire.NewFrame(wire.KindBuilderPartRequest, request))
			}
			t.mutex.Lock()
			delivery := t.delivery
			t.mutex.Unlock()
			batch := wire.TransferBatch{Slot: delivery.Slot, Transfers: cursor.TakeBatch(t.server.Core, delivery)}
			if len(batch.Transfers) == 0 {
				break
			}
			if err := c.runWrite(func() error { return wire.WriteTransferBatch(c.stream, &batch) }); err != nil {
				cancel(err)
			}
		}
		return 0
	}, &t.changed)
	return context.Cause(ctx)
}

func (t *target) receivePart(frame wire.Frame) error {
	if frame.Kind != wire.KindBuilderPart {
		return wire.NewWrongKindError(frame.Kind)
	}
	return ssz.DecodeThen(frame.Payload, func(part *wire.BlockPart) error {
		t.server.Core.Signers.HandleBuilderPart(t.key, part)
		return nil
	})
}
