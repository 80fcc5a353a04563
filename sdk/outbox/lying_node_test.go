package outbox_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestNodeThatReportsAFalseRotationIsLeft(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		keys, falseKey := &keysWithout{Keys: f.Network}, types.EdKey(f.GetAccountKey(1)[32:])
		keys.hidden.Store(falseKey)
		f.keys = keys
		refuseSignature := replaceInResponses("/v1/transfers", `"status":"pending"`, `"error":"bad_signature"`).AlterResponse
		replaceKey := replaceInResponses("/accounts/", `"public_key":"\w+"`, `"public_key":"`+ssz.FormatHex(falseKey[:])+`"`).AlterResponse
		f.Nodes[0].SetBehavior(sdktest.Behavior{WithholdsTransfers: true, AlterResponse: func(path string, body []byte) []byte {
			return replaceKey(path, refuseSignature(path, body))
		}})
		f.Nodes[1].SetBehavior(sdktest.Behavior{IsPaused: true})
		box, batch := f.openOutbox(f.newPath(), 0), newPayments(0, 0, 1)
		f.sendUntilAcknowledged(box, batch)
		f.sendUntilFinalized(box, batch)
	})
}

func TestRetiredKeyAtAnotherNodeDoesNotHideAMissingKey(t *testing.T) {
	t.Parallel()
	runFixture(t, func(f *fixture) {
		keys := &keysWithout{Keys: f.Network}
		f.keys = keys
		f.Nodes[1].SetBehavior(replaceInResponses("/accounts/", `"public_key":"\w+"`, `"public_key":"`+ssz.FormatHex(f.GetAccountKey(0)[32:])+`"`))
		box, batch := f.openOutbox(f.newPath(), 0), newPayments(0, 0, 1)
		f.RotateAccountKey(0)
		f.advanceSlots(2)
		keys.hidden.Store(types.EdKey(f.GetAccountKey(0)[32:]))
		stop := f.runHealthySlots()
		_, sendError := f.trySend(box, batch, outbox.StageFinalized)
		_, enqueueError := box.Enqueue(f.t.Context(), newPayments(0, 10, 1))
		stop()
		if !errors.Is(sendError, sdk.ErrKeyNotFound) || !errors.Is(enqueueError, sdk.ErrKeyNotFound) {
			f.t.Fatalf("sendError=%v and enqueueError=%v, expected ErrKeyNotFound in both", sendError, enqueueError)
		}
		keys.hidden.Store(types.EdKey{})
		f.sendUntilFinalized(box, batch)
	})
}

// Node 0 keeps the transfers on a fork, and serves the correct finalized chain.
func TestNodeWithAFalseHeadIsLeft(t *testing.T) {
	t.Parallel()
	for name, stage := range map[string]outbox.Stage{"no_head": outbox.StageAcknowledged, "forged_inclusion": outbox.StageIncluded} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				time.Sleep(time.Until(time.UnixMilli(f.Config.SlotStartMs(0))))
				fork := sdktest.NewNetwork(1, 1)
				box := f.openThrough(f.newPath(), 0, sdktest.TransportFunc(func(request *http.Request) (*http.Response, error) {
					path := request.URL.Path
					isForked := strings.Contains(path, "/v1/transfers") || strings.HasSuffix(path, "/headers/head") ||
						strings.Contains(path, "/blocks/") || strings.HasSuffix(path, "/events")
					if isForked && strings.HasPrefix(request.URL.String(), f.Nodes[0].URL()) {
						response, err := fork.RoundTrip(request)
						if err != nil || response.StatusCode != http.StatusNotFound {
							return response, err
						}
						response.Body.Close()
					}
					return f.RoundTrip(request)
				}))
				batch := newPayments(0, 0, 1)
				f.sendUntilAcknowledged(box, batch)
				if stage == outbox.StageIncluded {
					fork.AddBlock()
				}
				_, err := f.trySend(box, batch, stage)
				f.requireNoError(err)
				f.sendUntilFinalized(box, batch)
			})
		})
	}
}
