// Package wake runs loops that sleep until a signal or a timer.
package wake

import (
	"context"
	"reflect"
	"time"
)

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

// CallOnSignals is RunOnSignals for a step that needs no timer.
func CallOnSignals(ctx context.Context, step func(), signals ...*Signal) {
	RunOnSignals(ctx, func() time.Duration {
		step()
		return 0
	}, signals...)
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

// WaitUntilDue returns once getWait gives at most 0. It calls it again after each signal and each wait.
func WaitUntilDue(signal *Signal, getWait func() time.Duration) {
	for {
		changed := signal.Next()
		wait := getWait()
		if wait <= 0 {
			return
		}
		select {
		case <-changed:
		case <-time.After(wait):
		}
	}
}
