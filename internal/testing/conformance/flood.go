package conformance

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

const (
	// maxMemoryGrowthBytes bounds what hostile input may add to the node's resident memory.
	maxMemoryGrowthBytes = 256 << 20
	// floodExtensionFactor bounds a flood that goes on until the node has finalized a block.
	floodExtensionFactor = 4
	residentMemoryMetric = "process_resident_memory_bytes"
)

// memoryWatch compares the node's resident memory with its value before some hostile input.
type memoryWatch struct {
	h                        *harness
	baselineBytes, peakBytes float64
}

// watchMemory checks the peak of the samples when the case ends.
func (h *harness) watchMemory() *memoryWatch {
	baselineBytes := h.node.readMetrics().sumValues(residentMemoryMetric)
	h.requireTrue(baselineBytes > 0, "NODE-METRICS-1: metric %s is missing", residentMemoryMetric)
	w := &memoryWatch{h, baselineBytes, baselineBytes}
	h.cleanups = append(h.cleanups, func() {
		h.result.MemoryGrowthMiB = (w.peakBytes - w.baselineBytes) / (1 << 20)
		h.expectTrue(w.peakBytes-w.baselineBytes <= maxMemoryGrowthBytes, "NODE-MEMORY-1: resident memory grew from %.0f to %.0f MiB, expected by at most %d MiB",
			w.baselineBytes/(1<<20), w.peakBytes/(1<<20), maxMemoryGrowthBytes>>20)
	})
	return w
}

func (w *memoryWatch) takeSample() {
	reading := w.h.node.readMetrics()
	w.h.expectWithinDeclaredLimits(reading)
	w.peakBytes = max(w.peakBytes, reading.sumValues(residentMemoryMetric))
}

// expectKeepsFinalizing plays the chain and samples the memory, until the node has finalized a block that is built after this call.
func (w *memoryWatch) expectKeepsFinalizing() {
	h := w.h
	target := h.extendAt(h.waitForNewSlot())
	h.isPlaying = true
	h.waitUntilNoError("the node keeps finalizing", func() error {
		w.takeSample()
		return h.checkHasReached(sdk.Finalized, target)
	})
	h.waitUntilSynced()
}

// runFlood calls send with each index below count from workerCount goroutines, as fast as the node takes it.
// It goes on at a lower rate until the node has finalized a block, up to floodExtensionFactor times count.
func (w *memoryWatch) runFlood(workerCount, count int, send func(index int)) {
	hasFinalized, markFinalized := context.WithCancel(w.h.ctx)
	defer markFinalized()
	var nextIndex, finishedCount atomic.Int64
	for range workerCount {
		go func() {
			defer finishedCount.Add(1)
			for index := int(nextIndex.Add(1) - 1); index < floodExtensionFactor*count && w.h.ctx.Err() == nil; index = int(nextIndex.Add(1) - 1) {
				if index >= count && sdk.Sleep(hasFinalized, time.Duration(workerCount)*slotDuration/time.Duration(count)) != nil {
					return
				}
				send(index)
			}
		}()
	}
	w.expectKeepsFinalizing()
	markFinalized()
	for finishedCount.Load() < int64(workerCount) {
		lastIndex := nextIndex.Load()
		w.h.waitUntil("the node takes or refuses the next message of the flood", func() bool {
			w.takeSample()
			return nextIndex.Load() > lastIndex || finishedCount.Load() == int64(workerCount)
		})
		w.h.waitOneInterval()
	}
	w.h.waitUntilSynced()
}

// openSockets opens count TCP connections to one of the node's ports, and writes data to each in the background.
func (h *harness) openSockets(address string, count int, data []byte) (sockets []net.Conn) {
	for range count {
		socket := requireValue(new(net.Dialer).DialContext(h.newTimeoutContext(), "tcp4", address))(h)
		context.AfterFunc(h.ctx, func() { _ = socket.Close() })
		sockets = append(sockets, socket)
		go func() { _, _ = socket.Write(data) }() // The node may close the socket first.
	}
	return sockets
}

// deadlineReader is a socket or a stream.
type deadlineReader interface {
	io.Reader
	SetReadDeadline(time.Time) error
}

// expectClosed reads until the node ends each connection, which it may take allowedDelay to do.
func expectClosed[T deadlineReader](h *harness, description string, allowedDelay time.Duration, connections ...T) {
	var readers sync.WaitGroup
	for _, connection := range connections {
		readers.Go(func() {
			_ = connection.SetReadDeadline(time.Now().Add(allowedDelay + h.options.Timeout)) // It fails only if the connection has ended.
			_, err := io.Copy(io.Discard, connection)
			h.expectTrue(!errors.Is(err, os.ErrDeadlineExceeded) && !os.IsTimeout(err), "%s: still open after %s, expected the node to close it",
				description, allowedDelay+h.options.Timeout)
		})
	}
	readers.Wait()
}
