// Package outbox sends each payment exactly once, keyed by its UETR.
//
// The outbox stores, for each sending account, the end of its finalized chain of
// transfers (the tip) and a queue of payments. It moves the tip only over
// consecutive proved transfers from the member's feed, and in the same
// transaction records their UETRs and removes them from the queue. Transfers are a
// pure function of the tip and the queue. Each names its predecessor in
// previous_hash, so it is valid only after exactly the transfers that the outbox
// knew, and none of those has its UETR.
//
// That argument needs neither an up-to-date file nor a single copy of it. After a
// crash, a restore from a backup or a start of two copies, payments may be delayed,
// but no account pays one UETR twice (journal/outbox.md).
package outbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// UETR is a payment's unique end-to-end transaction reference, a UUID.
type UETR = sdk.UETR

// NewUETR returns a random UETR. Store it before paying, so that a retry can use it again.
func NewUETR() UETR { return sdk.NewUETR() }

// ParseUETR parses a UUID.
func ParseUETR(text string) (UETR, error) { return sdk.ParseUETR(text) }

// Payment is an order to pay. Amount is in minor units.
type Payment struct {
	UETR                      UETR
	Sender, Recipient, Amount uint64
	// ExpirySlot is the last slot in which the payment may settle. Zero means that it
	// never expires. A payment that the outbox knows keeps its first ExpirySlot.
	ExpirySlot uint64
	// Digest identifies the payment's business details, which stay off the chain. Zero means none.
	// The same UETR with two different non-zero digests gives ErrConflict.
	Digest Digest
}

// Digest is the first 16 bytes of a cryptographic hash.
type Digest [16]byte

func (p Payment) hasSameTerms(other Payment) bool {
	return p.Sender == other.Sender && p.Recipient == other.Recipient && p.Amount == other.Amount
}

// ReasonConflict is the reason of a queued payment whose UETR another copy of the
// outbox has finalized with another recipient or amount. Its status is rejected.
const ReasonConflict = "uetr_conflict"

// Result is the state of a payment. Its ID may change until it is finalized.
type Result struct {
	Payment
	sdk.TransferStatus
	// IsNew is set by Check and Enqueue if neither the outbox nor the finalized chain had the UETR.
	IsNew bool
}

// The causes of a PaymentError, besides sdk.ErrKeyNotFound.
var (
	ErrConflict       = errors.New("the UETR belongs to another payment")
	ErrUnknownAccount = errors.New("unknown account")
	ErrMissingUETR    = errors.New("the UETR is nil")
	ErrUnknownUETR    = errors.New("the outbox has no payment with this UETR")
	ErrNotEnqueued    = errors.New("the payment was not enqueued")
)

// PaymentError is the refusal of the payment at Index.
type PaymentError struct {
	Index int
	UETR  UETR
	Cause error
}

func (e *PaymentError) Error() string { return fmt.Sprintf("uetr=%s: %v", e.UETR, e.Cause) }

// Unwrap returns the cause.
func (e *PaymentError) Unwrap() error { return e.Cause }

// PaymentErrors lists the first 20 refusals of a call. Nothing was stored.
type PaymentErrors []*PaymentError

func (e PaymentErrors) Error() string { return errors.Join(e.Unwrap()...).Error() }

// Unwrap returns the refusals.
func (e PaymentErrors) Unwrap() (errs []error) {
	for _, err := range e {
		errs = append(errs, err)
	}
	return errs
}

func (e *PaymentErrors) addError(index int, payment Payment, cause error) {
	if len(*e) < 20 {
		*e = append(*e, &PaymentError{index, payment.UETR, cause})
	}
}

// Options configures an Outbox.
type Options struct {
	Config types.Config
	// Nodes must have a GenesisRoot and a Verifier.
	Nodes *sdk.Pool
	Keys  sdk.Keys
	// Logger is told why a delivery is delayed. It may be nil.
	Logger *slog.Logger
}

// Outbox is safe for concurrent use, and several processes may share its file.
// It holds the file open only during a transaction, so it needs no Close.
type Outbox struct {
	options Options
	store   *store
}

// Open opens or creates the outbox file at path.
func Open(path string, options Options) (*Outbox, error) {
	if options.Nodes == nil || options.Nodes.GetGenesisRoot() == (types.Root{}) || options.Keys == nil || options.Config.SlotDurationMs == 0 {
		return nil, errors.New("incomplete outbox options, expected Config, Keys, and Nodes with a GenesisRoot")
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	store, err := openStore(path, options.Nodes.GetGenesisRoot())
	if err != nil {
		return nil, err
	}
	return &Outbox{options, store}, nil
}

// Pay enqueues one payment and delivers it until it is finalized. After any error, call it again with the same UETR.
func (o *Outbox) Pay(ctx context.Context, payment Payment) (Result, error) {
	batch := []Payment{payment}
	if _, err := o.Enqueue(ctx, batch); err != nil {
		return Result{}, err
	}
	results, err := o.Deliver(ctx, batch, StageFinalized, nil)
	if err != nil {
		return Result{}, err
	}
	return results[0], nil
}

// Lookup returns the payments with uetr, or ErrUnknownUETR. It never pays.
func (o *Outbox) Lookup(_ context.Context, uetr UETR) (results []Result, err error) {
	err = o.store.view(func(t *transaction) error {
		for _, r := range t.listRecords(uetr) {
			results = append(results, r.getResult(r.Payment.getPayment()))
		}
		return nil
	})
	if err == nil && len(results) == 0 {
		err = ErrUnknownUETR
	}
	return results, err
}

// Close releases the outbox.
func (o *Outbox) Close() error { return nil }

// ListQueued returns the payments without a final result, by sender and in order.
// Pass them to Deliver after a restart.
func (o *Outbox) ListQueued() (queued []Payment, err error) {
	err = o.store.view(func(t *transaction) error {
		queued = t.listQueued(nil)
		return nil
	})
	return queued, err
}
