package forwarder

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// slowWriter is writable once for each receive from writable.
type slowWriter struct {
	writable chan struct{}
	kinds    []uint8
}

func (w *slowWriter) WaitUntilWritable() { <-w.writable }

func (w *slowWriter) SendAndWait(frame wire.Frame) { w.kinds = append(w.kinds, frame.Kind) }

func TestQueuedBatchesAreDiscardedWhenTheirSlotStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var clockSlot atomic.Int64
		dialer, writer := &Dialer{GetClockSlot: clockSlot.Load, Signal: limits.NewSignal()}, &slowWriter{writable: make(chan struct{})}
		current := newConnection(t.Context())
		for current.TrySendBatch(&types.TransferBatch{Slot: 1}) {
		}
		go dialer.writeFrames(current, writer)
		writer.writable <- struct{}{}
		synctest.Wait()
		current.RequestParts(&types.PartSet{Parts: types.NewBits(1)})
		clockSlot.Store(1)
		close(writer.writable)
		synctest.Wait()
		if begunCount := current.CountBegunBatches(1); begunCount != 1 || len(dialer.Signal) == 0 {
			t.Errorf("FORWARD-3: begun_count=%d notification_count=%d, expected 1 and 1", begunCount, len(dialer.Signal))
		}
		current.TrySendBatch(&types.TransferBatch{Slot: 2})
		synctest.Wait()
		if expected := []uint8{direct.KindTransferBatch, direct.KindPartRequest, direct.KindTransferBatch}; !slices.Equal(writer.kinds, expected) {
			t.Errorf("FORWARD-3: kinds=%v, expected %v", writer.kinds, expected)
		}
	})
}
