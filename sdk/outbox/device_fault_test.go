package outbox_test

import (
	"crypto"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// slowDevice has the key of one account, and signs one message at a time.
type slowDevice struct {
	crypto.Signer
	keys    sdk.Keys
	account uint64
	latency time.Duration
	// failurePeriod, unless zero, fails each call whose number is a multiple of it.
	failurePeriod, callCount int
	semaphore                chan struct{}
}

func (f *fixture) installSlowDevice(device *slowDevice) {
	device.Signer, device.keys, device.semaphore = f.GetAccountKey(device.account), f.keys, make(chan struct{}, 1)
	f.keys = device
	f.t.Cleanup(func() { time.Sleep(time.Minute) }) // Simulated. The abandoned calls end.
}

func (d *slowDevice) GetKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	if account == d.account {
		return d, nil
	}
	return d.keys.GetKey(account, publicKey)
}

func (d *slowDevice) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	d.semaphore <- struct{}{}
	defer func() { <-d.semaphore }()
	time.Sleep(d.latency)
	d.callCount++
	if d.failurePeriod > 0 && d.callCount%d.failurePeriod == 0 {
		return nil, errors.New("injected device error")
	}
	return d.Signer.Sign(random, message, options)
}

func TestPaymentIsCancelledWhileItsDeviceSigns(t *testing.T) {
	t.Parallel()
	runOnBothVersions(t, func(f *fixture) {
		sender := repeatedPayments[0].Sender
		f.installSlowDevice(&slowDevice{account: sender, latency: 100 * time.Millisecond})
		box := f.openCurrentOutbox(f.Network)
		f.enqueuePayments(box, slices.Concat(repeatedPayments, newPayments(sender, 1000, 100)))
		f.finalizeClockSlot(31)
		f.finalizeClockSlot(33)
		f.payFromOtherAccount()
		time.Sleep(15 * time.Second)
		f.requireConflictResult(box, repeatedPayments)
	})
}

func TestSlowDeviceDoesNotDelayOtherAccounts(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.installSlowDevice(&slowDevice{latency: 100 * time.Millisecond})
		box := f.openWith(f.newPath(), outbox.Options{DeliverAll: true})
		defer f.runHealthySlots()()
		_, err := box.Enqueue(f.t.Context(), newPayments(0, 0, 300))
		f.requireNoError(err)
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		f.sendUntilAcknowledged(box, newPayments(sdktest.MemberCount, 1000, 1))
		if duration := time.Since(startTime); duration > 4*time.Second {
			f.t.Errorf("a key in memory waited %s, expected at most 4s", duration)
		}
	})
}

func TestFailedSignatureKeepsTheOthers(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.installSlowDevice(&slowDevice{latency: 10 * time.Millisecond, failurePeriod: 50})
		f.sendUntilFinalized(f.openOutbox(f.newPath(), 0), newPayments(0, 0, 300))
	})
}

func TestOneFailureInALongJobIsNoOutage(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.installSlowDevice(&slowDevice{latency: 100 * time.Millisecond, failurePeriod: 90})
		box := f.openWith(f.newPath(), outbox.Options{DeliverAll: true})
		defer f.runHealthySlots()()
		_, err := box.Enqueue(f.t.Context(), newPayments(0, 0, 100))
		f.requireNoError(err)
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			f.requireNoError(box.CheckSigning(f.t.Context()))
		}
	})
}

func TestOneFailureAfterASlowNodeIsNoOutage(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		f.installSlowDevice(&slowDevice{failurePeriod: 100, callCount: 99})
		recoveryTime := time.Now().Add(6 * time.Second)
		box := f.openWith(f.newPath(), outbox.Options{DeliverAll: true, Members: []uint64{0},
			Nodes: f.NewPool(0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
				if strings.Contains(request.URL.Path, "/finality_proofs/") {
					_ = sdk.Sleep(request.Context(), time.Until(recoveryTime)) // RoundTrip tests the context.
				}
				return f.RoundTrip(request)
			}))})
		defer f.runHealthySlots()()
		f.sendUntilAcknowledged(box, newDigestBatch(1))
	})
}

// hungKeySearch blocks the search for every key but that of the last account until recoveryTime.
type hungKeySearch struct {
	sdk.Keys
	recoveryTime time.Time
}

func (k hungKeySearch) GetKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	if account != sdktest.AccountCount-1 {
		time.Sleep(time.Until(k.recoveryTime))
	}
	return k.Keys.GetKey(account, publicKey)
}

func TestHungKeySearchDoesNotDelayOtherAccounts(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		path, batch := f.newPath(), newPaymentPerAccount(0)
		stop := f.runHealthySlots()
		first := f.openOutbox(path, 0)
		_, err := first.Enqueue(f.t.Context(), batch)
		f.requireNoError(errors.Join(err, first.Close()))
		startTime := time.Now()
		f.keys = hungKeySearch{f.keys, startTime.Add(time.Minute)}
		box := f.openWith(path, outbox.Options{DeliverAll: true})
		f.sendUntilAcknowledged(box, batch[len(batch)-1:])
		if duration := time.Since(startTime); duration > 4*time.Second {
			f.t.Errorf("a working key waited %s, expected at most 4s", duration)
		}
		time.Sleep(time.Minute)
		stop()
		f.sendUntilFinalized(box, batch)
	})
}
