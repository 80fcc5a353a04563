package gateway

import (
	"crypto"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// newServingFixture runs a gateway of member 0 with its monitor, and returns the path of its outbox.
func newServingFixture(t *testing.T, network *sdktest.Network, keys sdk.Keys, expectedServeError error) (*fixture, string) {
	f, path := newFixture(t, network, 0, defaultLimits), filepath.Join(t.TempDir(), "outbox.db")
	requireNoError(t, f.Outbox.Close())
	box, err := outbox.Open(path, outbox.Options{Config: f.Config, Nodes: f.Nodes, Keys: keys, Members: f.Members, DeliverAll: true})
	requireNoError(t, err)
	t.Cleanup(func() { box.Close() })
	f.Outbox = box
	f.startServer(make(pipeListener), expectedServeError)
	return f, path
}

func (f *fixture) checkTimelyResponse(line, body string, expectedStatus int, expectedTexts ...string) {
	f.t.Helper()
	startTime := time.Now()
	f.checkResponse(line, body, expectedStatus, expectedTexts...)
	if duration := time.Since(startTime); duration > 12*time.Second {
		f.t.Errorf("%s took %s, expected at most 12s", line, duration)
	}
}

func TestGatewayAnswersAndRecoversWhileItsOutboxIsLocked(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f, path := newServingFixture(t, network, network, nil)
		putPayment := func(number, expectedStatus int, expectedText string) {
			f.checkTimelyResponse("PUT /v1/payments/"+formatUETR(number)+"?wait=finalized", formatOrder(0, 1, 5), expectedStatus, expectedText)
		}
		putPayment(1, 200, "settled")
		var requests sync.WaitGroup
		requests.Go(func() { putPayment(2, 503, "lock") })
		synctest.Wait()
		file, err := os.Open(path)
		requireNoError(t, errors.Join(err, syscall.Flock(int(file.Fd()), syscall.LOCK_EX)))
		requests.Go(func() {
			time.Sleep(70 * time.Second)
			file.Close()
		})
		putPayment(3, 503, "lock")
		f.checkTimelyResponse("GET /v1/health", "", 503, "lock")
		requests.Wait()
		time.Sleep(5 * time.Second)
		putPayment(2, 200, "settled")
		putPayment(3, 200, "settled")
		f.checkResponse("GET /v1/health", "", 200)
		checkTransferCount(t, network, 0, 3)
	})
}

// faultyDevice has the key of account 0. Until recoveryTime it fails, or with isHung it blocks.
type faultyDevice struct {
	crypto.Signer
	otherKeys    sdk.Keys
	isHung       bool
	recoveryTime atomic.Pointer[time.Time]
}

func (d *faultyDevice) GetKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	if account == 0 {
		return d, nil
	}
	return d.otherKeys.GetKey(account, publicKey)
}

func (d *faultyDevice) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	remaining := time.Until(*d.recoveryTime.Load())
	if remaining > 0 && !d.isHung {
		return nil, errors.New("device error")
	}
	time.Sleep(remaining)
	return d.Signer.Sign(random, message, options)
}

func TestFaultyKeyDeviceStopsOnlyItsAccount(t *testing.T) {
	for name, isHung := range map[string]bool{"failed": false, "hung": true} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
				device := &faultyDevice{Signer: network.GetAccountKey(0), otherKeys: network, isHung: isHung}
				device.recoveryTime.Store(new(time.Now().Add(40 * time.Second)))
				waitForRecovery := func() { time.Sleep(time.Until(*device.recoveryTime.Load()) + 2*time.Second) }
				defer waitForRecovery()
				f, _ := newServingFixture(t, network, device, outbox.ErrClosed)
				time.Sleep(3 * time.Second)
				f.checkTimelyResponse("PUT /v1/payments/"+formatUETR(2), formatOrder(0, 1, 5), 503, "device")
				f.checkTimelyResponse("PUT /v1/payments/"+formatUETR(3), formatOrder(4, 1, 5), 200)
				f.checkTimelyResponse("POST /v1/payment-files", formatMessage(), 503, "device")
				f.checkTimelyResponse("GET /v1/health", "", 503, "device")
				waitForRecovery()
				f.checkResponse("GET /v1/health", "", 200)
				checkTransferCount(t, network, 0, 1)

				device.recoveryTime.Store(new(time.Now().Add(40 * time.Second)))
				f.checkTimelyResponse("PUT /v1/payments/"+formatUETR(4), formatOrder(0, 1, 5), 503, "device")
				requireNoError(t, f.Outbox.Close())
				if time.Until(*device.recoveryTime.Load()) <= 0 {
					t.Error("Close waited for the device")
				}
			})
		})
	}
}

type unreadableKeys struct{}

func (unreadableKeys) GetKey(uint64, types.EdKey) (crypto.Signer, error) {
	return nil, errors.New("device error")
}

func TestUnreadableKeyDoesNotMakeAPaymentInvalid(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f, _ := newServingFixture(t, network, unreadableKeys{}, nil)
		f.checkTimelyResponse("PUT /v1/payments/"+formatUETR(1), formatOrder(0, 1, 5), 503, "device error")
	})
}
