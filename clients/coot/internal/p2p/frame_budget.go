package p2p

import (
	"errors"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/limits"
)

// maxResponseFrameBytes bounds the response frames that are arriving or being processed, over all peers.
const maxResponseFrameBytes = 128 << 20

var errFrameEvicted = errors.New("the response frames of all peers are at their limit in bytes")

// frameBudget cancels the largest incomplete frame, the oldest among equals, when a further one does not fit.
// If frames waited instead, slow peers could block all fetches. It is safe for concurrent use.
type frameBudget struct {
	mutex      sync.Mutex
	frames     []*frameReservation
	totalBytes int
}

type frameReservation struct {
	byteCount int
	// cancel ends the frame's read without blocking. It is nil once the frame is complete.
	cancel func()
}

// reserveFrame returns errFrameEvicted if added itself is the frame to cancel.
func (b *frameBudget) reserveFrame(added *frameReservation) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.totalBytes+added.byteCount > maxResponseFrameBytes {
		largest := added
		for _, frame := range slices.Backward(b.frames) {
			if frame.cancel != nil && frame.byteCount >= largest.byteCount {
				largest = frame
			}
		}
		if largest == added {
			return errFrameEvicted
		}
		largest.cancel()
		b.removeFrame(largest)
	}
	b.frames, b.totalBytes = append(b.frames, added), b.totalBytes+added.byteCount
	return nil
}

// completeFrame exempts a frame from eviction, or returns errFrameEvicted.
func (b *frameBudget) completeFrame(frame *frameReservation) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !slices.Contains(b.frames, frame) {
		return errFrameEvicted
	}
	frame.cancel = nil
	return nil
}

func (b *frameBudget) releaseFrame(frame *frameReservation) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeFrame(frame)
}

func (b *frameBudget) removeFrame(frame *frameReservation) {
	if index := slices.Index(b.frames, frame); index >= 0 {
		b.frames, b.totalBytes = slices.Delete(b.frames, index, index+1), b.totalBytes-frame.byteCount
	}
}

func (b *frameBudget) getUsage() limits.Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return limits.Usage{Name: "response_frames", Bytes: b.totalBytes, LimitBytes: maxResponseFrameBytes}
}
