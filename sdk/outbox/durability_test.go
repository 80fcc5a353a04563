package outbox_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"puddlewick.example/puddlewick/sdk/outbox"
)

func (f *fixture) enqueuePayments(box *outbox.Outbox, batch []outbox.Payment) {
	f.t.Helper()
	defer f.runHealthySlots()()
	_, err := box.Enqueue(f.t.Context(), batch)
	f.requireNoError(err)
}

func (f *fixture) requireStoredQueue(path string, expected []outbox.Payment) {
	f.t.Helper()
	if queued, err := f.openOutbox(path, 0).ListQueued(); err != nil || !slices.Equal(queued, expected) {
		f.t.Fatalf("%d payments are queued and error=%v, expected %d", len(queued), err, len(expected))
	}
}

func TestCloseDuringFailedSnapshotKeepsTheQueue(t *testing.T) {
	t.Parallel()
	for _, freeBytes := range []int{10, 1000} { // The write fails in the snapshot's frame, or in its queue.
		runFixture(t, func(f *fixture) {
			var disk outbox.FaultyDisk
			path, batch, options := f.newPath(), newPayments(0, 0, 100), disk.GetOptions()
			options.Config, options.Nodes, options.Keys = f.Config, f.NewPool(0, f.Network), f.keys
			box, err := outbox.Open(path, options)
			f.requireNoError(err)
			f.enqueuePayments(box, batch)
			closed := make(chan error, 1)
			disk.SetFaults(outbox.DiskFaults{CapacityBytes: int64(len(f.readFile(path)) + freeBytes), OnFull: func() {
				go func() { closed <- box.Close() }()
				time.Sleep(time.Millisecond)
			}})
			if err := box.WriteSnapshot(); err == nil {
				f.t.Fatal("the snapshot was written, expected ENOSPC")
			}
			if err := <-closed; !errors.Is(err, syscall.ENOSPC) {
				f.t.Errorf("Close gave error=%v, expected ENOSPC", err)
			}
			f.requireStoredQueue(path, batch)
		})
	}
}

func TestPaymentsOfFailedFsyncAreWrittenAgain(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		var disk outbox.FaultyDisk
		path, batch := f.newPath(), newPayments(0, 0, 10)
		box := f.openWith(path, disk.GetOptions())
		f.enqueuePayments(box, batch[:1])
		disk.SetFaults(outbox.DiskFaults{OnSync: func() error { return syscall.EIO }})
		if _, err := box.Enqueue(f.t.Context(), batch); !errors.Is(err, syscall.EIO) || !errors.Is(err, outbox.ErrPossiblyQueued) {
			f.t.Errorf("error=%v, expected EIO and ErrPossiblyQueued", err)
		}
		f.requireNoError(box.Close())
		disk.SetFaults(outbox.DiskFaults{})
		f.enqueuePayments(f.openWith(path, disk.GetOptions()), batch)
		f.requireStoredQueue(f.writeFile(f.newPath(), disk.GetDurableContent()), batch)
	})
}

func TestFailedWriteQueuesNothing(t *testing.T) {
	t.Parallel()
	runOnVersion2(t, func(f *fixture) {
		var disk outbox.FaultyDisk
		path, batch := f.newPath(), newPayments(0, 0, 3700)
		box := f.openWith(path, disk.GetOptions())
		f.sendUntilFinalized(box, batch[:2700])
		// The next 1,000 payments fit, and the snapshot that they cause does not.
		disk.SetFaults(outbox.DiskFaults{CapacityBytes: int64(len(f.readFile(path)) + 70_000)})
		if _, err := box.Enqueue(f.t.Context(), batch[2700:]); !errors.Is(err, syscall.ENOSPC) {
			f.t.Fatalf("error=%v, expected ENOSPC", err)
		}
		f.requireStoredQueue(path, nil)
	})
}

func TestTruncationAfterPowerLossIsDamage(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		var disk outbox.FaultyDisk
		f.enqueuePayments(f.openWith(f.newPath(), disk.GetOptions()), newPayments(0, 0, 100))
		content := disk.GetDurableContent()
		for _, length := range []int{len(content) - 1000, 0} {
			if err := f.checkKnown(f.writeFile(f.newPath(), content[:length]), nil); !errors.Is(err, outbox.ErrDamaged) {
				f.t.Errorf("length=%d gave error=%v, expected ErrDamaged", length, err)
			}
		}
	})
}

func TestRepeatedBindDigestsWaitsForFsync(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		var disk outbox.FaultyDisk
		box := f.openWith(f.newPath(), disk.GetOptions())
		f.sendUntilFinalized(box, newDigestBatch(0))
		resume, results := make(chan error), make(chan error, 2)
		disk.SetFaults(outbox.DiskFaults{OnSync: func() error { return <-resume }})
		for range 2 {
			go func() { results <- box.BindDigests(f.t.Context(), newDigestBatch(1)) }()
			time.Sleep(time.Second)
		}
		if len(results) > 0 {
			f.t.Errorf("%d calls returned during the fsync, expected 0", len(results))
		}
		close(resume)
		f.requireNoError(errors.Join(<-results, <-results))
	})
}

func TestOpenReportsNoEarlierResult(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path, finalCount := f.newPath(), 0
		for number := range 3 {
			box := f.openWith(path, outbox.Options{OnStatus: func(result outbox.Result) {
				if result.Finalized {
					finalCount++
				}
			}})
			f.sendUntilFinalized(box, newPayments(0, number, 1))
			f.requireNoError(box.Close())
		}
		if finalCount != 3 {
			f.t.Errorf("OnStatus got %d final results, expected 3", finalCount)
		}
	})
}
