package outbox_test

import (
	"context"
	"crypto"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestHungFsyncBlocksNeitherCallersNorClose(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		var disk outbox.FaultyDisk
		options := disk.GetOptions()
		options.Config, options.Nodes, options.Keys = f.Config, f.NewPool(0, f.Network), f.keys
		box, err := outbox.Open(f.newPath(), options)
		f.requireNoError(err)
		f.sendUntilFinalized(box, newPayments(0, 0, 1))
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

func TestHungWriteDoesNotBlockEnqueue(t *testing.T) {
	t.Parallel()
	var duration time.Duration
	runFixture(t, func(f *fixture) {
		var disk outbox.FaultyDisk
		options := disk.GetOptions()
		options.Config, options.Nodes, options.Keys = f.Config, f.NewPool(0, f.Network), f.keys
		box, err := outbox.Open(f.newPath(), options)
		f.requireNoError(err)
		defer box.Close()
		f.sendUntilFinalized(box, newPayments(0, 0, 1))
		startTime := time.Now()
		waitForRecovery := func() { time.Sleep(time.Minute - time.Since(startTime)) }
		disk.SetFaults(outbox.DiskFaults{OnWrite: waitForRecovery})
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		_, err = box.Enqueue(ctx, newPayments(0, 1, 1))
		duration = time.Since(startTime)
		if err != nil && !errors.Is(err, outbox.ErrPossiblyQueued) {
			f.t.Errorf("error=%v, expected nil or ErrPossiblyQueued", err)
		}
		waitForRecovery()
		f.sendUntilFinalized(box, newPayments(0, 1, 1))
	})
	if duration > 6*time.Second {
		t.Errorf("Enqueue returned after %s, expected at most 6s", duration)
	}
}

func TestErrorAfterAHungWriteSaysThatThePaymentMayBeQueued(t *testing.T) {
	t.Parallel()
	for name, queueBatch := range map[string]func(*outbox.Outbox, context.Context, []outbox.Payment) error{
		"Submit": (*outbox.Outbox).Submit, "StartSubmit": (*outbox.Outbox).StartSubmit,
	} {
		runFixture(t, func(f *fixture) {
			var disk outbox.FaultyDisk
			box := f.openWith(f.newPath(), disk.GetOptions())
			f.sendUntilFinalized(box, newPayments(0, 0, 1))
			startTime := time.Now()
			waitForRecovery := func() { time.Sleep(time.Minute - time.Since(startTime)) }
			disk.SetFaults(outbox.DiskFaults{OnWrite: waitForRecovery})
			ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
			defer cancel()
			err := queueBatch(box, ctx, newPayments(0, 1, 1))
			waitForRecovery()
			results, checkError := box.Check(f.t.Context(), newPayments(0, 1, 1))
			f.requireNoError(checkError)
			if isQueued := !results[0].IsNew; isQueued && !errors.Is(err, outbox.ErrPossiblyQueued) {
				f.t.Errorf("%s has queued the payment with error=%v, expected ErrPossiblyQueued", name, err)
			}
		})
	}
}

// The transaction that finishes the delivery is the one whose write hangs. With a claim, it also reads a frame that it has appended.
func TestHungWriteOfResultDoesNotBlockDeliver(t *testing.T) {
	t.Parallel()
	for _, digest := range []outbox.Digest{{}, {1}} {
		runFixture(t, func(f *fixture) {
			var disk outbox.FaultyDisk
			box, batch := f.openWith(f.newPath(), disk.GetOptions()), newPayments(0, 1, 1)
			batch[0].Digest, batch[0].ExpirySlot = digest, 900
			f.sendUntilAcknowledged(box, batch)
			time.Sleep(time.Second)
			startTime := time.Now()
			waitForRecovery := func() { time.Sleep(time.Minute - time.Since(startTime)) }
			disk.SetFaults(outbox.DiskFaults{OnWrite: waitForRecovery})
			ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
			defer cancel()
			stop := f.runHealthySlots()
			_, err := box.Deliver(ctx, batch, outbox.StageFinalized, nil)
			if duration := time.Since(startTime); duration > 11*time.Second {
				f.t.Errorf("Deliver returned error=%v after %s, expected at most 11s", err, duration)
			}
			stop()
			waitForRecovery()
			f.sendUntilFinalized(box, batch)
		})
	}
}

// hungDevice has every key but that of account 0. Its signatures block until recoveryTime, except those of account 1.
type hungDevice struct {
	crypto.Signer
	keys         sdk.Keys
	recoveryTime time.Time
}

func (d hungDevice) GetKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	signer, err := d.keys.GetKey(account, publicKey)
	if err != nil || account == 0 {
		return signer, err
	}
	d.Signer = signer
	if account == 1 {
		d.recoveryTime = time.Time{}
	}
	return d, nil
}

func (d hungDevice) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	time.Sleep(time.Until(d.recoveryTime))
	return d.Signer.Sign(random, message, options)
}

func newPaymentPerAccount(firstAccount int) (batch []outbox.Payment) {
	for account := firstAccount; account < sdktest.AccountCount; account++ {
		batch = append(batch, newPayments(uint64(account), account, 1)...)
	}
	return batch
}

func TestHungDeviceDoesNotDelayOtherAccounts(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.keys = hungDevice{keys: f.keys, recoveryTime: time.Now().Add(time.Minute)}
		box, hung, working := f.openWith(f.newPath(), outbox.Options{DeliverAll: true}), newPaymentPerAccount(2), newPaymentPerAccount(0)[:2]
		stop := f.runHealthySlots()
		_, err := box.Enqueue(f.t.Context(), slices.Concat(hung, working))
		f.requireNoError(err)
		startTime := time.Now()
		f.sendUntilAcknowledged(box, working)
		if duration := time.Since(startTime); duration > 4*time.Second {
			f.t.Errorf("working keys waited %s behind %d hung keys, expected at most 4s", duration, len(hung))
		}
		if _, err := box.WaitFor(f.t.Context(), hung, outbox.StageAcknowledged); err == nil || time.Since(startTime) > 10*time.Second {
			f.t.Errorf("the hung keys gave error=%v after %s, expected an error within 10s", err, time.Since(startTime))
		}
		time.Sleep(time.Minute)
		stop()
		f.sendUntilFinalized(box, hung)
	})
}

func TestHungReadDoesNotBlockItsCaller(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"Enqueue", "Deliver", "Lookup", "ListDropped"} {
		t.Run(method, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				var disk outbox.FaultyDisk
				box, batch := f.openWith(f.newPath(), disk.GetOptions()), newPayments(0, 0, 2)
				f.sendUntilFinalized(box, batch[:1])
				startTime := time.Now()
				waitForRecovery := func() { time.Sleep(time.Minute - time.Since(startTime)) }
				disk.SetFaults(outbox.DiskFaults{OnRead: waitForRecovery})
				ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
				defer cancel()
				var err error
				switch method {
				case "Enqueue":
					_, err = box.Enqueue(ctx, batch)
				case "Deliver":
					_, err = box.Deliver(ctx, batch, outbox.StageFinalized, nil)
				case "Lookup":
					_, err = box.Lookup(ctx, batch[0].UETR)
				case "ListDropped":
					_, err = box.ListDropped(ctx)
				}
				if duration := time.Since(startTime); duration > 6*time.Second || !errors.Is(err, context.DeadlineExceeded) || box.CheckFile() == nil {
					f.t.Errorf("error=%v after %s, expected a timeout and a stalled file within 6s", err, duration)
				}
				batch[1].Amount++ // The caller owns batch again.
				waitForRecovery()
				var expected []outbox.Payment
				if errors.Is(err, outbox.ErrPossiblyQueued) {
					expected = newPayments(0, 1, 1)
				}
				if queued, err := box.ListQueued(); err != nil || !slices.Equal(queued, expected) {
					f.t.Errorf("queued=%v error=%v, expected %v", queued, err, expected)
				}
				f.sendUntilFinalized(box, newPayments(0, 0, 2))
			})
		})
	}
}
