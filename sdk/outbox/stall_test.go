package outbox_test

import (
	"context"
	"crypto"
	"errors"
	"io"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/tests/knownbugs"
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

func TestHungWriteDoesNotBlockEnqueue(t *testing.T) {
	var duration time.Duration
	runFixture(t, func(f *fixture) {
		var disk outbox.FaultyDisk
		options := disk.GetOptions()
		options.Config, options.Nodes, options.Keys = f.Config, f.NewPool(0, f.Network), f.keys
		box, err := outbox.Open(f.newPath(), options)
		f.requireNoError(err)
		defer box.Close()
		f.finalize(box, newPayments(0, 0, 1))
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
		f.finalize(box, newPayments(0, 1, 1))
	})
	knownbugs.ExpectFailure(t, duration > 6*time.Second, "Enqueue returned after %s, expected at most 6s", duration)
}

// hungDevice has every key but that of account 0. Its signatures block until recoveryTime.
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
	return d, nil
}

func (d hungDevice) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	time.Sleep(time.Until(d.recoveryTime))
	return d.Signer.Sign(random, message, options)
}

func TestHungDeviceDelaysOtherAccountsOnlyOnce(t *testing.T) {
	const hungKeyCount = 8
	var duration time.Duration
	runFixture(t, func(f *fixture) {
		device := hungDevice{keys: f.keys, recoveryTime: time.Now().Add(2 * time.Minute)}
		box, err := outbox.Open(f.newPath(), outbox.Options{Config: f.Config, Nodes: f.NewPool(0, f.Network), Keys: device, DeliverAll: true})
		f.requireNoError(err)
		defer time.Sleep(5 * time.Minute) // Simulated. The abandoned goroutines end.
		defer box.Close()
		var batch []outbox.Payment
		for account := 1; account <= hungKeyCount; account++ {
			batch = append(batch, newPayments(uint64(account), account, 1)...)
		}
		_, err = box.Enqueue(f.t.Context(), batch)
		f.requireNoError(err)
		time.Sleep(7 * time.Second)
		startTime := time.Now()
		f.acknowledge(box, newPayments(0, 0, 1))
		duration = time.Since(startTime)
	})
	knownbugs.ExpectFailure(t, duration > 6*time.Second, "an account with a working key waited %s behind %d hung keys, expected at most 6s", duration, hungKeyCount)
}
