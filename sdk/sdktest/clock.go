package sdktest

import (
	"slices"
	"sort"
	"sync"
	"time"
)

// networkClock records when each proof was made.
type networkClock struct {
	steps     []clockStep
	isStalled bool
}

type clockStep struct {
	startTime  time.Time
	closedSlot uint64
}

func (c *networkClock) advanceTo(closedSlot uint64) {
	c.steps = append(c.steps, clockStep{time.Now(), closedSlot})
}

func (c *networkClock) getClosedSlot() uint64 {
	if len(c.steps) == 0 {
		return 0
	}
	return c.steps[len(c.steps)-1].closedSlot
}

// GetSlotAt is the sdk.SlotClock of the network's pools. It returns the last slot that the proofs had closed at instant, so the latest
// proof is current however fast a test adds blocks. In a stall, or if no node is up, ready and connected, it is a checkpoint later than every proof.
func (n *Network) GetSlotAt(instant time.Time) int64 {
	defer n.lock()()
	isHealthy := func(node *Node) bool {
		return !node.behavior.IsDown && !node.behavior.IsSyncing && !node.behavior.IsPartitioned
	}
	if n.clock.isStalled || !slices.ContainsFunc(n.Nodes, isHealthy) {
		return int64(n.lastSlot + n.Config.SlotsPerCheckpoint)
	}
	steps := n.clock.steps
	stepCount := sort.Search(len(steps), func(index int) bool { return steps[index].startTime.After(instant) })
	if stepCount == 0 {
		return 0
	}
	return int64(steps[stepCount-1].closedSlot)
}

// SetStalled makes GetSlotAt run ahead of the proofs, as when finality has stalled, or follow them again.
func (n *Network) SetStalled(isStalled bool) {
	defer n.lock()()
	n.clock.isStalled = isStalled
}

// FollowClock adds and finalizes a block in each slot of the system clock until stop is called. With a recent
// Options.GenesisTime, a program that has its own Verifier then gets current proofs.
func (n *Network) FollowClock() (stop func()) {
	return n.RunSlots(func(int) {
		n.mutex.Lock()
		lastSlot, clockSlot := n.lastSlot, n.Config.SlotAt(time.Now().UnixMilli())
		n.mutex.Unlock()
		if clockSlot > int64(lastSlot) {
			n.SkipToSlot(uint64(clockSlot))
			n.AddBlock()
			n.FinalizeHead()
		}
	})
}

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
