// Package service holds what the parts of a running node share.
package service

import (
	"context"
	"log/slog"
	"reflect"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/faults"
	"puddlewick.example/puddlewick/clients/heron/internal/metrics"
)

// TicksPerSlot ticks are aligned to the slot, so that they hit its start, half and two thirds.
const TicksPerSlot = 6

// Signals are the events between the parts of a node.
type Signals struct {
	// Tick fires TicksPerSlot times a slot.
	Tick Signal
	// Chain follows a change of the view, State one of the sync state.
	Chain, State Signal
	// Status follows a peer's status or an announcement of a missing block.
	Status Signal
	// Votes follows an accepted vote, Routes an accepted route.
	Votes, Routes Signal
	// Transfers follows a submission.
	Transfers Signal
	// Signers follows the attachment of a signer.
	Signers Signal
}

// Context is shared by the peer port, the direct port and the API.
type Context struct {
	Core     *core.Core
	Flags    *config.Config
	Identity *Identity
	Logger   *slog.Logger
	Faults   *faults.Injector
	Metrics  *metrics.Metrics
	Signals  Signals
}

// GetTick returns the clock slot and the index of the current tick in it.
func (c *Context) GetTick() (slot int64, tick int) {
	nowMs, chainConfig := c.Core.Chain.Clock.NowMs(), c.Core.Config
	slot = chainConfig.SlotAt(nowMs)
	return slot, int((nowMs - chainConfig.SlotStartMs(slot)) * TicksPerSlot / int64(chainConfig.SlotDurationMs))
}

// RunOnSignals calls step at once, after each of signals, and when the wait that step returned,
// unless 0, has passed. It returns when ctx ends.
func RunOnSignals(ctx context.Context, step func() time.Duration, signals ...*Signal) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	cases := make([]reflect.SelectCase, len(signals)+2)
	setCase := func(index int, channel any) {
		cases[index] = reflect.SelectCase{Dir: reflect.SelectRecv, Chan: reflect.ValueOf(channel)}
	}
	setCase(0, ctx.Done())
	setCase(1, timer.C)
	for ctx.Err() == nil {
		for index, signal := range signals {
			setCase(index+2, signal.Next())
		}
		if wait := step(); wait > 0 {
			timer.Reset(wait)
		} else {
			timer.Stop()
		}
		reflect.Select(cases)
	}
}

// WaitUntil tests isDone after each signal, for at most timeout, and returns its last result.
func WaitUntil(signal *Signal, timeout time.Duration, isDone func() bool) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		changed := signal.Next()
		if isDone() {
			return true
		}
		select {
		case <-changed:
		case <-timer.C:
			return isDone()
		}
	}
}
