package sdktest

import (
	"sync"
	"time"
)

// RunSlots calls onSlot once a slot, with a count from 1, until stop is called. Pass a
// function that calls Advance. Inside testing/synctest the slots take no real time.
func (n *Network) RunSlots(onSlot func(count int)) (stop func()) {
	ticker, done := time.NewTicker(time.Duration(n.Config.SlotDurationMs)*time.Millisecond), make(chan struct{})
	var clock sync.WaitGroup
	clock.Go(func() {
		defer ticker.Stop()
		for count := 1; ; count++ {
			select {
			case <-ticker.C:
				onSlot(count)
			case <-done:
				return
			}
		}
	})
	return sync.OnceFunc(func() {
		close(done)
		clock.Wait()
	})
}
