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
