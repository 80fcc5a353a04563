package outbox

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// lookupConcurrency is the number of account queries in flight.
	lookupConcurrency = 8
	// minSendersPerChunk new senders cost about as many milliseconds in queries as their state chunk does.
	minSendersPerChunk = 16
)

// Check does everything that Enqueue does, except storing the payments.
func (o *Outbox) Check(ctx context.Context, batch []Payment) ([]Result, error) {
	return o.admitPayments(ctx, batch, false)
}

// Enqueue checks the payments and stores them durably, all or none. It sends nothing.
// A payment that the outbox or the finalized chain has already gets its current result;
// the same UETR with another sender, recipient or amount gives ErrConflict. Both accounts
// must exist in the finalized state. Refusals are returned as PaymentErrors.
func (o *Outbox) Enqueue(ctx context.Context, batch []Payment) ([]Result, error) {
	return o.admitPayments(ctx, batch, true)
}

// admission is what the nodes report about a batch's accounts.
type admission struct {
	accountCount uint64 // Those below it exist. It is exact if the batch has an account that does not.
	senders      map[uint64]*sender
	// otherMembers has the member of each other account that has used one of the UETRs.
	otherMembers map[uint64]uint64
}

type sender struct {
	accountState
	keyError error
}

func (o *Outbox) admitPayments(ctx context.Context, batch []Payment, isStored bool) (results []Result, err error) {
	if len(batch) == 0 {
		return nil, nil
	}
	a := &admission{senders: map[uint64]*sender{}, otherMembers: map[uint64]uint64{}}
	if a.accountCount, err = o.countAccounts(ctx, batch); err != nil {
		return nil, err
	}
	if err := o.resolveSenders(ctx, batch, a); err != nil {
		return nil, err
	}
	members := map[uint64]bool{}
	for _, s := range a.senders {
		members[s.Member] = true
	}
	for _, member := range slices.Sorted(maps.Keys(members)) {
		if err := o.readHistory(ctx, member); err != nil {
			return nil, fmt.Errorf("read the feed of member=%d: %w", member, err)
		}
	}
	if err := o.resolveOtherSenders(ctx, batch, a); err != nil {
		return nil, err
	}
	err = o.store.runTransaction(isStored, func(t *transaction) error {
		if results, err = a.validatePayments(t, batch); err != nil || !isStored {
			return err
		}
		return a.storePayments(t, results)
	})
	return results, err
}

// countAccounts needs one query if every account exists, because indices are consecutive.
func (o *Outbox) countAccounts(ctx context.Context, batch []Payment) (count uint64, err error) {
	var highest uint64
	for _, payment := range batch {
		highest = max(highest, payment.Sender, payment.Recipient)
	}
	highest = min(highest, types.MaxAccounts)
	isMissing := func(account int) bool {
		_, lookupError := o.options.Nodes.GetAccount(ctx, uint64(account))
		if lookupError != nil && !errors.Is(lookupError, sdk.ErrNotFound) {
			err = lookupError
		}
		return lookupError != nil
	}
	if !isMissing(int(highest)) || err != nil {
		return highest + 1, err
	}
	count = uint64(sort.Search(int(highest), isMissing))
	return count, err
}

// resolveSenders finds each sender's member and key. It asks a node only about a new sender or a missing key.
func (o *Outbox) resolveSenders(ctx context.Context, batch []Payment, a *admission) error {
	err := o.store.view(func(t *transaction) error {
		for _, payment := range batch {
			if payment.Sender < a.accountCount && a.senders[payment.Sender] == nil {
				a.senders[payment.Sender] = &sender{accountState: t.getAccount(payment.Sender)}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := o.resolveFromChunks(ctx, a.senders); err != nil {
		o.options.Logger.Debug("querying the senders one by one", "error", err)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookupConcurrency)
	for account, s := range a.senders {
		group.Go(func() error { return o.resolveSender(ctx, account, s) })
	}
	return group.Wait()
}

// resolveFromChunks reads many new senders from the finalized checkpoint's state. An account's
// member never changes, and a key that has been rotated since is noticed when it is used.
func (o *Outbox) resolveFromChunks(ctx context.Context, senders map[uint64]*sender) error {
	accountsByChunk := map[uint64][]uint64{}
	for account, s := range senders {
		if !s.IsSender {
			accountsByChunk[account/types.ChunkElements] = append(accountsByChunk[account/types.ChunkElements], account)
		}
	}
	maps.DeleteFunc(accountsByChunk, func(_ uint64, accounts []uint64) bool { return len(accounts) < minSendersPerChunk })
	if len(accountsByChunk) == 0 {
		return nil
	}
	client := o.options.Nodes.GetCurrent()
	checkpoint, err := client.GetFinalizedCheckpoint(ctx)
	if err != nil {
		return err
	}
	state := sdk.AtRoot(checkpoint.StateRoot)
	manifest, err := client.GetManifest(ctx, state)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(lookupConcurrency)
	for chunkIndex, accounts := range accountsByChunk {
		group.Go(func() error {
			chunk, err := client.GetAccountChunk(ctx, state, manifest, chunkIndex)
			for _, account := range accounts {
				if s, offset := senders[account], account%types.ChunkElements; offset < uint64(len(chunk)) {
					s.IsSender, s.Member, s.PublicKey = true, chunk[offset].Member, chunk[offset].PublicKey
				}
			}
			return err
		})
	}
	return group.Wait()
}

func (o *Outbox) resolveSender(ctx context.Context, account uint64, s *sender) error {
	if !s.IsSender {
		finalized, err := o.options.Nodes.GetAccount(ctx, account)
		if err != nil {
			return err
		}
		s.IsSender, s.Member, s.PublicKey = true, finalized.Member, finalized.PublicKey
	}
	if _, s.keyError = o.options.Keys.GetKey(account, s.PublicKey); s.keyError == nil {
		return nil
	}
	// The key may have been rotated. If no node can tell, the first error stands.
	if head, err := o.options.Nodes.GetHeadAccount(ctx, account); err == nil {
		s.PublicKey = head.PublicKey
		_, s.keyError = o.options.Keys.GetKey(account, s.PublicKey)
	}
	return nil
}

// resolveOtherSenders is needed because a UETR is end-to-end: a bank may pass on, under
// the same UETR, a payment that it received. Only its own accounts' use is a conflict.
func (o *Outbox) resolveOtherSenders(ctx context.Context, batch []Payment, a *admission) error {
	others := map[uint64]bool{}
	err := o.store.view(func(t *transaction) error {
		for _, payment := range batch {
			for _, r := range t.listRecords(payment.UETR) {
				if other := r.Payment.Sender; other != payment.Sender && !t.getAccount(other).IsSender {
					others[other] = true
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookupConcurrency)
	for other := range others {
		group.Go(func() error {
			account, err := o.options.Nodes.GetAccount(ctx, other)
			mutex.Lock()
			defer mutex.Unlock()
			a.otherMembers[other] = account.Member
			return err
		})
	}
	return group.Wait()
}

func (a *admission) validatePayments(t *transaction, batch []Payment) ([]Result, error) {
	results := make([]Result, len(batch))
	firstIndexByUETR := make(map[UETR]int, len(batch))
	var refusals PaymentErrors
	for index, payment := range batch {
		var err error
		if firstIndex, isRepeated := firstIndexByUETR[payment.UETR]; !isRepeated {
			firstIndexByUETR[payment.UETR] = index
			results[index], err = a.validatePayment(t, payment)
		} else if first := batch[firstIndex]; payment.hasSameTerms(first) {
			results[index] = results[firstIndex]
			results[index].IsNew = false
		} else {
			err = describeConflict(first)
		}
		if err != nil {
			refusals.addError(index, payment, err)
		}
	}
	if len(refusals) > 0 {
		return nil, refusals
	}
	return results, nil
}

func describeConflict(first Payment) error {
	return fmt.Errorf("%w, with sender=%d recipient=%d amount=%d minor units", ErrConflict, first.Sender, first.Recipient, first.Amount)
}

func (a *admission) validatePayment(t *transaction, payment Payment) (Result, error) {
	switch {
	case payment.UETR == UETR{}:
		return Result{}, ErrMissingUETR
	case payment.Sender >= a.accountCount:
		return Result{}, fmt.Errorf("%w: sender=%d, expected an index below %d", ErrUnknownAccount, payment.Sender, a.accountCount)
	case payment.Recipient >= a.accountCount:
		return Result{}, fmt.Errorf("%w: recipient=%d, expected an index below %d", ErrUnknownAccount, payment.Recipient, a.accountCount)
	}
	s, records := a.senders[payment.Sender], t.listRecords(payment.UETR)
	for _, r := range records {
		if payment.hasSameTerms(r.Payment.getPayment()) {
			return r.getResult(payment), nil
		}
	}
	for _, r := range records {
		other := r.Payment.Sender
		if member, isResolved := a.otherMembers[other]; !isResolved || member == s.Member || a.senders[other] != nil {
			return Result{}, describeConflict(r.Payment.getPayment())
		}
	}
	return Result{Payment: payment, TransferStatus: sdk.TransferStatus{Status: sdk.StatusPending}, IsNew: true}, s.keyError
}

func (a *admission) storePayments(t *transaction, results []Result) error {
	for account, s := range a.senders {
		stored := t.getAccount(account) // Its tip has moved since resolveSenders.
		if !stored.IsSender || stored.PublicKey != s.PublicKey {
			stored.IsSender, stored.Member, stored.PublicKey = true, s.Member, s.PublicKey
			t.putAccount(account, stored)
		}
	}
	for _, result := range results {
		if result.IsNew {
			if err := t.enqueuePayment(result.Payment); err != nil {
				return err
			}
		}
	}
	return nil
}
