package direct

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// target keeps a forwarding connection to one node, and sends each transfer once on it for each slot.
type target struct {
	targetAddress
	server  *Server
	cancel  context.CancelFunc
	changed wake.Signal
	// partRequest waits to be sent. The connection stays open for its answer until neededUntilSlot has passed.
	partRequest     atomic.Pointer[wire.PartSet]
	neededUntilSlot atomic.Int64

	mutex     sync.Mutex
	slot      uint64
	transfers []types.SignedTransfer
}

func startTarget(server *Server, address targetAddress) *target {
	ctx, cancel := context.WithCancel(context.Background())
	t := &target{targetAddress: address, server: server, cancel: cancel}
	go wake.RunOnSignals(ctx, func() time.Duration {
		err := t.connectAndSend(ctx)
		server.Logger.Debug("a forwarding connection ended", "address", t.address, "error", err)
		return timing.Redial.Get(server.Core.Config)
	})
	return t
}

// setTransfers replaces the list to send. Within a slot, the list only grows.
func (t *target) setTransfers(slot uint64, transfers []types.SignedTransfer) {
	t.mutex.Lock()
	isChanged := slot != t.slot || len(transfers) != len(t.transfers)
	t.slot, t.transfers = slot, transfers
	t.mutex.Unlock()
	if isChanged {
		t.changed.Notify()
	}
}

// releaseOldTransfers frees a long list for a slot whose block is already being built.
func (t *target) releaseOldTransfers(clockSlot int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if int64(t.slot) <= clockSlot && len(t.transfers) > wire.MaxBatchTransfers {
		t.transfers = nil
	}
}

func (t *target) connectAndSend(ctx context.Context) error {
	c, err := t.server.dial(ctx, t.key, t.address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, c.close)
	go func() { cancel(c.readFrames(t.receivePart)) }()
	var sentSlot uint64
	var sentCount int
	wake.RunOnSignals(ctx, func() time.Duration {
		if request := t.partRequest.Swap(nil); request != nil {
			c.Send(wire.NewFrame(wire.KindBuilderPartRequest, request))
		}
		t.mutex.Lock()
		slot, transfers := t.slot, t.transfers
		t.mutex.Unlock()
		if slot != sentSlot {
			sentSlot, sentCount = slot, 0
		}
		for sentCount < len(transfers) && int64(slot) >= t.server.Core.Chain.GetClockSlot() && ctx.Err() == nil {
			batch := wire.TransferBatch{Slot: slot, Transfers: transfers[sentCount:min(sentCount+wire.MaxBatchTransfers, len(transfers))]}
			if err := c.write(func() error { return wire.WriteTransferBatch(c.stream, &batch) }); err != nil {
				cancel(err)
			}
			sentCount += len(batch.Transfers)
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
