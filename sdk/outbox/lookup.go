package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// CatchUp returns when the outbox has read a node's chain, up to its head, for every member that the file
// serves. It makes one attempt on each node, and sends nothing. Concurrent calls share their requests.
func (o *Outbox) CatchUp(ctx context.Context) error { return o.readChain(ctx, true) }

func (o *Outbox) readChain(ctx context.Context, needsIncoming bool) error {
	ctx, release := o.bindContext(ctx)
	defer release()
	err := o.updateState(ctx, o.outgoing.followOwnMembers)
	if err == nil {
		err = o.outgoing.readWithGaps(ctx)
	}
	if err == nil {
		err = o.head.task.runTask(ctx)
	}
	if err == nil && needsIncoming {
		err = o.incoming.task.runTask(ctx)
	}
	return err
}

// GetReadPosition returns the position of the block up to which the outgoing and incoming transfers of Options.Members are read, apart from gaps.
func (o *Outbox) GetReadPosition(ctx context.Context) (types.Position, error) {
	var coverage sdk.Coverage
	err := o.updateState(ctx, func() {
		coverage = o.incoming.restrictCoverage(o.outgoing.getCoverage(o.options.Members, time.Time{}, nil))
	})
	if err != nil {
		return types.Position{}, err
	}
	return coverage.FinalizedPosition, nil
}

// Filter selects among the payments with one UETR. The zero value selects all.
type Filter struct {
	// IsOutgoing and IsIncoming, if set, must be set in the Result.
	IsOutgoing, IsIncoming bool
	// Sender, unless nil, is the sending account.
	Sender *uint64
	// RequestTime, unless zero, replaces the time of the call as the one that a proof must cover. Lookups that share it wait for one proof.
	RequestTime time.Time
}

func (f Filter) isExcluded(result Result) bool {
	return f.IsOutgoing && !result.IsOutgoing || f.IsIncoming && !result.IsIncoming || f.Sender != nil && *f.Sender != result.Sender
}

// Lookup returns the payments with uetr, one for each sending account, outgoing ones first. It never pays. It returns
// ErrUnknownUETR, or only incoming payments, if sdk.Pool.CheckAbsence allows that, and otherwise that function's error.
// None of these shows that another copy of the outbox is not sending the payment.
func (o *Outbox) Lookup(ctx context.Context, uetr UETR) ([]Result, error) {
	return o.LookupFiltered(ctx, uetr, Filter{})
}

// LookupFiltered is Lookup for the payments that filter selects. It needs only the history that could have one.
// With filter.IsIncoming it returns every settled transfer of a sender that has repeated uetr, oldest first. If it
// cannot tell whether there are more payments, and those that it knows are final, it returns them together with the error.
func (o *Outbox) LookupFiltered(ctx context.Context, uetr UETR, filter Filter) ([]Result, error) {
	listing, err := o.ListPayments(ctx, uetr, filter)
	return listing.Results, err
}

// Listing has the payments of a lookup.
type Listing struct {
	Results []Result
	// IsComplete is false after an error, and if a block that every node has pruned may have a further payment.
	IsComplete bool
	// Freshness tells up to which block the chain was searched.
	Freshness sdk.Freshness
}

// ListPayments is LookupFiltered, and also tells how far it has searched. It does so with ErrUnknownUETR too.
func (o *Outbox) ListPayments(ctx context.Context, uetr UETR, filter Filter) (Listing, error) {
	s := &search{Outbox: o, uetr: uetr, filter: filter, requestTime: cmp.Or(filter.RequestTime, time.Now())}
	err := s.refreshResults(ctx)
	if err == nil && !s.isSufficient() {
		err = o.nodes.RetryInconclusive(ctx, func() error { return s.searchChain(ctx) })
	}
	if err == nil && s.synced != nil {
		err = o.waitForSync(ctx, s.synced)
	}
	listing := Listing{Results: s.finalResults, IsComplete: err == nil && !s.hasIgnoredGap, Freshness: o.nodes.GetFreshness(s.searchedPosition, s.requestTime)}
	switch {
	case err != nil:
		return listing, fmt.Errorf("uetr=%s: %w", uetr, err)
	case len(s.results) > 0:
		listing.Results = s.results
		return listing, nil
	case s.hasMembers:
		return listing, fmt.Errorf("uetr=%s: %w, and neither has the chain up to %s", uetr, ErrUnknownUETR, listing.Freshness.FormatFinality())
	}
	return listing, fmt.Errorf("uetr=%s: %w", uetr, ErrUnknownUETR)
}

// search is the state of one call of ListPayments.
type search struct {
	*Outbox
	uetr        UETR
	filter      Filter
	requestTime time.Time

	results  []Result
	coverage sdk.Coverage
	// finalResults and searchedPosition are copies that the loop never touches, so they are valid after a cancellation.
	finalResults     []Result
	searchedPosition types.Position
	// synced, unless nil, is closed when a queued payment among results is durable.
	synced <-chan struct{}
	// finalizedNonce is that of such a payment's sender.
	finalizedNonce uint64
	// hasUnknownOwner is set if the direction of a payment is uncertain.
	hasUnknownOwner                                      bool
	hasMembers, hasOutgoingGap, hasIgnoredGap, isCurrent bool
}

func (s *search) refreshResults(ctx context.Context) error {
	err := s.executeCommand(ctx, s.readResults)
	if err == nil && s.hasMembers {
		s.searchedPosition = s.coverage.FinalizedPosition
	}
	if err == nil && !slices.ContainsFunc(s.results, func(result Result) bool { return !result.Finalized }) {
		s.finalResults = slices.Clone(s.results)
	}
	return err
}

func (s *search) readResults() (err error) {
	ownersPosition := s.verifier.GetOwners().GetPosition()
	s.results, s.hasUnknownOwner, err = s.findResults(s.uetr)
	s.results = slices.DeleteFunc(s.results, s.filter.isExcluded)
	if !s.filter.IsIncoming {
		s.results = slices.CompactFunc(s.results, func(a, b Result) bool { return a.Sender == b.Sender })
	}
	if len(s.results) > 0 && !s.results[0].Finalized {
		s.synced, s.finalizedNonce = s.requestSync(), s.store.FindAccount(s.results[0].Sender).FinalizedNonce
	}
	members := s.outgoing.followed.listMembers()
	s.hasMembers = len(members) > 0
	s.isCurrent = s.hasMembers && s.gate.caughtUp == s.outgoing.followed
	needsIncoming := !s.filter.IsOutgoing && len(s.options.Members) > 0
	if s.filter.Sender != nil && needsIncoming {
		if member, isKnown := s.findMember(*s.filter.Sender); isKnown && !s.outgoing.followed[member] {
			members = nil
		}
	}
	s.coverage = s.outgoing.getCoverage(members, s.requestTime, nil)
	s.hasOutgoingGap = len(s.coverage.Gaps) > 0
	if needsIncoming {
		s.coverage = s.incoming.restrictCoverage(s.coverage)
	}
	if s.hasUnknownOwner {
		s.coverage.FinalizedPosition = types.MinPosition(s.coverage.FinalizedPosition, ownersPosition)
	}
	return err
}

// isFound is false if the results also say that something is absent: a list of incoming
// payments that it has no other, and a rejected one that its sender has not settled the UETR since.
func (s *search) isFound() bool {
	return len(s.results) > 0 && (s.results[0].IsOutgoing && !s.filter.IsIncoming || s.filter.Sender != nil && s.hasSettledResult())
}

func (s *search) hasSettledResult() bool {
	return slices.ContainsFunc(s.results, func(result Result) bool { return result.Status == sdk.StatusSettled })
}

// isSufficient is false if a queued payment may be final.
func (s *search) isSufficient() bool {
	return s.isFound() && !s.hasUnknownOwner && (s.isCurrent && !s.hasOutgoingGap || s.results[0].Finalized)
}

func (s *search) searchChain(ctx context.Context) error {
	err := s.readChain(ctx, !s.filter.IsOutgoing)
	if err == nil {
		err = s.refreshResults(ctx)
	}
	if err == nil && s.hasUnknownOwner {
		err = s.refreshOwners(ctx)
		if err == nil {
			err = s.refreshResults(ctx)
		}
	}
	if err == nil && s.isFound() && s.hasOutgoingGap && s.results[0].Status == sdk.StatusPending {
		return s.checkSenderHistory(ctx)
	}
	if err != nil || s.isFound() || !s.hasMembers {
		return err
	}
	err = s.nodes.CheckAbsence(ctx, s.coverage)
	// Pruned blocks must not hide every later incoming payment for good.
	if errors.Is(err, sdk.ErrHistoryUnavailable) && s.hasSettledResult() && (s.filter.IsIncoming || !s.hasOutgoingGap) {
		s.coverage.Gaps, s.hasIgnoredGap = nil, true
		err = s.nodes.CheckAbsence(ctx, s.coverage)
	}
	return err
}

// checkSenderHistory fails if the sender of a queued payment has transfers in the gap, since that payment may be one of them.
func (s *search) checkSenderHistory(ctx context.Context) error {
	account, err := sdk.Call(ctx, s.nodes, func(client *sdk.Client) (sdk.Account, error) {
		account, err := s.verifier.GetCheckpointAccount(ctx, client, s.results[0].Sender)
		hasLaterGap := slices.ContainsFunc(s.coverage.Gaps, func(gap sdk.PositionRange) bool { return gap.End.IsAfter(account.Position.GetSuccessor()) })
		if errors.Is(err, sdk.ErrNotFound) && !hasLaterGap { // The account was opened after every gap.
			return account, nil
		}
		return account, err
	})
	switch {
	case err != nil || account.Nonce <= s.finalizedNonce:
		return err
	case account.Position.IsAfter(s.coverage.FinalizedPosition):
		return fmt.Errorf("%w: the chain was read to position=%d, expected the checkpoint's position=%d",
			sdk.ErrInconclusive, s.coverage.FinalizedPosition, account.Position)
	}
	return s.nodes.CheckAbsence(ctx, s.coverage)
}

// findResults leaves out a payment that it cannot show to be from or to one of the outbox's members.
func (o *Outbox) findResults(uetr UETR) (_ []Result, hasUnknownOwner bool, _ error) {
	isOwn := func(account uint64) bool {
		member, isKnown := o.findMember(account)
		hasUnknownOwner = hasUnknownOwner || !isKnown
		if len(o.options.Members) > 0 {
			return isKnown && slices.Contains(o.options.Members, member)
		}
		return isKnown && (o.store.HasMember(member) || o.outgoing.followed[member])
	}
	var outgoing, others []Result
	known, err := o.payments.findKnown(uetr)
	for _, result := range known {
		if !result.Finalized {
			result.Payment = *o.payments.entries[uetr].getOrderedPayment()
		}
		isSenderFollowed := isOwn(result.Sender)
		result.IsOutgoing = o.store.FindAccount(result.Sender).IsSender || isSenderFollowed && !o.hasAmbiguousMember(result.Sender)
		result.IsIncoming = result.Finalized && isOwn(result.Recipient)
		if result.IsOutgoing {
			outgoing = append(outgoing, result)
		} else if result.IsIncoming || isSenderFollowed {
			others = append(others, result)
		}
	}
	return append(outgoing, others...), hasUnknownOwner, err
}

// hasAmbiguousMember reports whether the member of account may be in the file only through a mistyped Options.Members,
// which alone sets NextIncoming: the file has other members too, and has never queued a payment of this one.
func (o *Outbox) hasAmbiguousMember(account uint64) bool {
	member := o.getMember(account)
	if len(o.options.Members) > 0 || o.store.CountMembers() < 2 || o.store.GetMember(member).NextIncoming == (types.Position{}) {
		return false
	}
	for other := range o.store.ListAccounts() {
		if other.IsSender && other.Member == member {
			return false
		}
	}
	return true
}

// BindDigests stores the digests of finalized incoming payments, whose tags only the sender can check, durably and
// all or none. A payment keeps its first digest. Refusals are PaymentErrors with ErrConflict or ErrUnknownUETR.
func (o *Outbox) BindDigests(ctx context.Context, batch []Payment) error {
	a := &admission{Outbox: o, batch: batch, isStored: true, isKnownOnly: true}
	return a.admitPayments(ctx)
}
