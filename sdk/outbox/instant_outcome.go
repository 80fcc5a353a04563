package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// maxAcceptanceAge bounds how long before its expiry a bank can have accepted a payment, with any clock that can follow
// the chain. No earlier transfer has its code, so an older gap in the history does not delay a rejection.
const maxAcceptanceAge = time.Hour

// InstantState is the outcome of an instant payment. Settled and rejected follow only from the finalized chain.
type InstantState uint8

// The states.
const (
	InstantPending InstantState = iota
	// InstantUnknown is the payer's state for a UETR that is neither queued nor in the blocks that were read.
	InstantUnknown
	InstantSettled
	InstantRejected
	// InstantConflict is that of a UETR that the chain has decided for other terms or details.
	InstantConflict
	// InstantUnverified is that of a UETR that has settled without an instant claim that the outbox has read, and with nothing
	// that differs. For the beneficiary it is also that of a claim with a code that none of its keys gives.
	InstantUnverified
)

// InstantOutcome has the transfer on which its State rests, if there is one.
type InstantOutcome struct {
	State InstantState
	Result
}

// waitForBlocks calls read on the loop, and again after each notification of progress until it reports a final value or deadline has passed.
func waitForBlocks[T any](ctx context.Context, o *Outbox, progress *broadcast, deadline time.Time, read func() (_ T, isFinal bool, _ error)) (T, error) {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	for {
		var value T
		var isFinal bool
		next := progress.getNext()
		err := o.executeCommand(ctx, func() (err error) {
			value, isFinal, err = read()
			return err
		})
		if err != nil {
			return *new(T), err
		}
		if isFinal {
			return value, nil
		}
		select {
		case <-next:
		case <-timer.C:
			return value, nil
		case <-ctx.Done():
			return *new(T), context.Cause(ctx)
		case <-o.ctx.Done():
			return *new(T), context.Cause(o.ctx)
		}
	}
}

// WaitForPayerOutcome returns when the state of payment is not InstantPending, or at deadline. It sends nothing, and
// returns ErrUpgradeRequired instead of InstantUnknown before protocol version 3.
func (o *Outbox) WaitForPayerOutcome(ctx context.Context, payment InstantPayment, deadline time.Time) (InstantOutcome, error) {
	var isActive bool
	outcome, err := waitForBlocks(ctx, o, &o.outgoing.progress, deadline, func() (InstantOutcome, bool, error) {
		isActive = o.writer.isActive
		outcome, err := o.readPayerOutcome(payment)
		return outcome, outcome.State != InstantPending, err
	})
	if err == nil && outcome.State == InstantUnknown && !isActive {
		err = ErrUpgradeRequired
	}
	if err == nil && outcome.State == InstantUnverified { // Only a key shows whether the tag or the claim of a file has other details.
		if _, checkError := o.Check(ctx, []Payment{payment.getRequest().Payment}); errors.Is(checkError, ErrConflict) {
			outcome.State = InstantConflict
		}
	}
	return outcome, err
}

func (o *Outbox) readPayerOutcome(payment InstantPayment) (InstantOutcome, error) {
	own, isUnread, err := o.payments.findMemberResult(payment.Terms.UETR, payment.Terms.Sender)
	switch {
	case err != nil || isUnread:
		return InstantOutcome{State: InstantPending}, err
	case own == nil:
		return InstantOutcome{State: InstantUnknown}, nil
	case !own.Finalized: // Whatever is queued here, another outbox's payment can win.
		return InstantOutcome{InstantPending, *own}, nil
	case own.Status != sdk.StatusSettled:
		return InstantOutcome{InstantRejected, *own}, nil
	}
	found, err := o.findEvidence(own)
	return InstantOutcome{stateByVerdict[o.compareDecision(payment.getRequest(), found)], *own}, err
}

// stateByVerdict applies to a settled transfer.
var stateByVerdict = [...]InstantState{verdictSame: InstantSettled, verdictDifferent: InstantConflict, verdictUnverified: InstantUnverified}

// receipt is what the finalized chain has for the beneficiary of an instant payment.
type receipt struct {
	// outcome holds unless code is the bank's own.
	outcome InstantOutcome
	// hasClaim is set if the transfer in outcome follows a claim with the payment's fingerprint and code.
	hasClaim bool
	code     uint32
}

// WaitForBeneficiaryOutcome returns when the state of payment is not InstantPending, or at deadline. The recipient must belong to Options.Members.
func (o *Outbox) WaitForBeneficiaryOutcome(ctx context.Context, payment InstantPayment, deadline time.Time) (InstantOutcome, error) {
	progress, owners := &o.incoming.progress, o.verifier.GetOwners()
	if max(payment.Terms.Sender, payment.Terms.Recipient) >= owners.GetAccountCount() {
		return InstantOutcome{}, fmt.Errorf("%w: sender=%d and recipient=%d, expected both below %d",
			ErrUnknownAccount, payment.Terms.Sender, payment.Terms.Recipient, owners.GetAccountCount())
	}
	if slices.Contains(o.options.Members, owners.GetMember(payment.Terms.Sender)) {
		progress = &o.outgoing.progress
	}
	for isCodeCompared := false; ; isCodeCompared = true {
		found, err := waitForBlocks(ctx, o, progress, deadline, func() (receipt, bool, error) {
			found, err := o.readReceipt(payment)
			return found, found.outcome.State != InstantPending || found.hasClaim && !isCodeCompared, err
		})
		if err != nil || !found.hasClaim || isCodeCompared {
			return found.outcome, err
		}
		isAccepted, err := o.hasAcceptanceCode(ctx, payment, found.code)
		if err != nil {
			return InstantOutcome{}, err
		}
		if isAccepted {
			return InstantOutcome{InstantSettled, found.outcome.Result}, nil
		}
	}
}

func (o *Outbox) readReceipt(payment InstantPayment) (found receipt, err error) {
	terms := payment.Terms
	known, err := o.payments.findKnown(terms.UETR)
	if err != nil {
		return found, err
	}
	found.outcome.State = InstantRejected
	for _, result := range known { // A sender's settled transfers are in the order of their nonces.
		switch {
		case !result.Finalized || result.Amount == 0 || !o.hasSameMember(result.Sender, terms.Sender) || !o.hasSameMember(result.Recipient, terms.Recipient):
		case result.Status != sdk.StatusSettled:
			if found.outcome.State == InstantRejected && result.hasSameTerms(terms) && result.ExpirySlot == terms.ExpirySlot {
				found.outcome.Result = result // It has the reason.
			}
		case !found.hasClaim && result.BlockSlot <= terms.ExpirySlot:
			claims, err := o.findEvidence(&result)
			if err != nil {
				return found, err
			}
			claims.isReceived = true // Until it is, the state is InstantPending.
			switch v := o.compareDecision(payment.getRequest(), claims); {
			case v == verdictSame:
				found = receipt{InstantOutcome{InstantUnverified, result}, true, uint32(claims.instantClaim.ExpirySlot)}
			case found.outcome.State != InstantUnverified:
				found.outcome = InstantOutcome{stateByVerdict[v], result}
			}
		}
	}
	if !o.hasReadPastExpiry(terms) {
		found.outcome.State = InstantPending
	}
	return found, nil
}

// hasReadPastExpiry reports whether the file has every transfer that could have paid terms after an acceptance.
func (o *Outbox) hasReadPastExpiry(terms Payment) bool {
	coverage := o.incoming.restrictCoverage(sdk.Coverage{FinalizedPosition: endOfChain})
	if member := o.getMember(terms.Sender); slices.Contains(o.options.Members, member) {
		coverage = o.outgoing.getCoverage([]uint64{member}, time.Time{}, nil)
	}
	firstSlot := terms.ExpirySlot - min(terms.ExpirySlot, uint64(maxAcceptanceAge/o.slotDuration))
	hasGap := slices.ContainsFunc(coverage.Gaps, func(gap sdk.PositionRange) bool {
		return gap.End.GetSlot() >= firstSlot && gap.From.GetSlot() <= terms.ExpirySlot
	})
	return len(o.options.Members) > 0 && coverage.FinalizedPosition.GetSlot() > terms.ExpirySlot && !hasGap
}

// ErrUnconfirmedAcceptance reports an instant claim that names a message, with a code that none of the bank's keys gives.
var ErrUnconfirmedAcceptance = errors.New("no key of the recipient confirms an acceptance")

// IsClaimedByOther reports whether settled, an incoming transfer, follows the instant claim of another message than that
// with details. For the claim of that message it returns ErrUnconfirmedAcceptance unless the bank has accepted it.
func (o *Outbox) IsClaimedByOther(ctx context.Context, settled Result, details Digest) (bool, error) {
	if !settled.hasTimeLimit() {
		return false, nil
	}
	var found evidence
	err := o.executeCommand(ctx, func() (err error) {
		found, err = o.findEvidence(&settled)
		return err
	})
	if err != nil || found.instantClaim == nil {
		return false, err
	}
	payment := settled.Payment
	payment.Digest = details
	if o.compareDecision(request{Payment: payment, isInstant: true}, found) == verdictDifferent {
		return true, nil
	}
	isAccepted, err := o.hasAcceptanceCode(ctx, NewInstantPayment(payment), uint32(found.instantClaim.ExpirySlot))
	if err == nil && !isAccepted {
		err = ErrUnconfirmedAcceptance
	}
	return false, err
}

// ListKnownPayments returns, for each UETR, the payments of any sender that are queued or in the blocks that were read. It asks no node.
func (o *Outbox) ListKnownPayments(ctx context.Context, uetrs ...UETR) ([][]Result, error) {
	known := make([][]Result, len(uetrs))
	err := o.executeCommand(ctx, func() (err error) {
		for index := 0; err == nil && index < len(uetrs); index++ {
			known[index], err = o.payments.findKnown(uetrs[index])
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return known, nil
}
