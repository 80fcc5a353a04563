package outbox

import "errors"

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

// voidIfBlocked replaces an unsent payment that Options.IsBlocked forbids.
func (w *writer) voidIfBlocked(q *senderQueue, e *entry) (isVoided bool) {
	isVoided = w.options.IsBlocked != nil && w.isActive && q.canReplace(e) && w.options.IsBlocked(e.Payment)
	if isVoided {
		w.payments.replaceByVoid(e)
	}
	return isVoided
}
