package outbox

import (
	"context"
	"errors"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// policyCheckInterval is the time between two checks of a submission that has no answer yet.
const policyCheckInterval = 100 * time.Millisecond

var errSubmissionBlocked = errors.New("the submission was aborted, because the policy now forbids one of its payments")

// ErrPolicyRequired refuses a process without Options.IsBlocked that would queue or sign a payment in a file that has been opened with it.
var ErrPolicyRequired = errors.New("a gateway with --policy (Options.IsBlocked) has used this outbox file, so only a program with a policy may send from it; " +
	"send through that gateway, or use another --outbox; to lift the limits, give the gateway a policy with only \"blocked_senders: []\"")

// applyPolicyMark is part of Open. Otherwise a payment's result would depend on which process reaches it first.
func (e *environment) applyPolicyMark() error {
	if e.options.IsBlocked != nil {
		return e.store.MarkPolicy()
	}
	return nil
}

// checkPolicyMark precedes the storing of a new payment, and each submission.
func (e *environment) checkPolicyMark() error {
	if e.options.IsBlocked == nil && e.store.HasPolicy() {
		return e.wrapFileError(ErrPolicyRequired)
	}
	return nil
}

// voidIfBlocked replaces e, which may be nil, if Options.IsBlocked forbids it and no node has acknowledged its transfer.
// A node may hold that all the same. The void then stands for it, as for another outbox's, and the ledger decides.
func (w *writer) voidIfBlocked(e *entry) (isVoided bool) {
	if w.options.IsBlocked == nil || !w.isActive || e == nil || e.isClaim() || e.isCancelled || e.isVoid() {
		return false
	}
	isVoided = (e.transfer == nil || !e.transfer.isForeign() && !e.transfer.isAcknowledged) && w.options.IsBlocked(e.Payment)
	if isVoided {
		w.payments.replaceByVoid(e)
	}
	return isVoided
}

// watchPolicy returns the context for the request of b, which ends once a void replaces one of its payments.
// Over a link that drops packets, the request would otherwise arrive when the link returns.
func (s *submitter) watchPolicy(ctx context.Context, b *batch) (_ context.Context, stop func()) {
	if s.options.IsBlocked == nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for sdk.Sleep(ctx, policyCheckInterval) == nil {
			_ = s.updateState(ctx, func() { // It fails only if the request has ended or the outbox has stopped.
				for _, item := range b.items {
					if s.writer.voidIfBlocked(s.payments.entries[item.uetr]) {
						cancel(errSubmissionBlocked)
					}
				}
			})
		}
	}()
	return ctx, func() { cancel(nil) }
}
