package core

import (
	"context"
	"errors"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// errAnswered ends a response at its first frame.
var errAnswered = errors.New("the peer has answered")

// RunRoundTrip makes one set of the requests of SERVE-12, for the signers that have attached since the
// previous set began. One goroutine calls it after each attachment.
func (h *SignerHub) RunRoundTrip(ctx context.Context) {
	var waiting []*Signer
	for _, signer := range h.listSigners() {
		if !signer.hasRoundTripStarted {
			signer.hasRoundTripStarted = true
			waiting = append(waiting, signer)
		}
	}
	if len(waiting) == 0 {
		return
	}
	var hasFailure atomic.Bool
	var workers []func()
	for _, key := range h.core.Sync.ListLiveKeys() {
		workers = append(workers, func() {
			if err := h.waitForAnswer(ctx, key); err != nil {
				hasFailure.Store(true)
				h.core.Chain.Logger.Debug("a peer did not answer", "rule", "SERVE-12", "peer", types.FormatHex(key[:]), "error", err)
			}
		})
	}
	h.core.Environment.RunParallel(workers)
	for _, signer := range waiting {
		signer.hasRoundTripSucceeded.Store(!hasFailure.Load())
	}
	h.core.Signals.Signers.Notify()
}

// waitForAnswer returns nil once the peer has sent any response, or has disconnected.
func (h *SignerHub) waitForAnswer(ctx context.Context, key types.EdKey) error {
	err := h.core.Environment.Request(ctx, key, wire.Frame{Kind: wire.RequestRoutes}, func([]byte) error { return errAnswered })
	for _, outcome := range []error{errAnswered, wire.ErrUnavailable, wire.ErrServerError, wire.ErrDisconnected, rule.ErrReject} {
		if errors.Is(err, outcome) {
			return nil
		}
	}
	if rule.GetCode(err) == rule.CodeInvalidRequest {
		return nil
	}
	return err
}
