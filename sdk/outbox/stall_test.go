package outbox_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk/outbox"
)

func TestHungFsyncBlocksNeitherCallersNorClose(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var disk outbox.FaultyDisk
		options := disk.GetOptions()
		options.Config, options.Nodes, options.Keys = f.Config, f.NewPool(0, f.Network), f.keys
		box, err := outbox.Open(f.newPath(), options)
		f.requireNoError(err)
		f.finalize(box, newPayments(0, 0, 1))
		defer time.Sleep(5 * time.Minute) // Simulated. The abandoned goroutines end.
		disk.SetFaults(outbox.DiskFaults{OnSync: func() error {
			time.Sleep(time.Minute)
			return nil
		}})
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		_, err = box.Enqueue(ctx, newPayments(0, 1, 1))
		if !errors.Is(err, context.DeadlineExceeded) || !errors.Is(err, outbox.ErrPossiblyQueued) {
			f.t.Errorf("error=%v, expected a timeout with ErrPossiblyQueued", err)
		}
		if err := box.Close(); err == nil || time.Since(startTime) > 6*time.Second {
			f.t.Errorf("Close returned %v after %s, expected an error within 6s", err, time.Since(startTime))
		}
	})
}
