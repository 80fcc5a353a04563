package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox/internal/storage"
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
	// never expires. A payment that the outbox knows keeps its first ExpirySlot, so until it is finalized an earlier
	// one gives ErrConflict. The 2^62 values from 2^63 on are tags of a Digest, which the outbox
	// sets. They never expire either, and a new payment without a Digest gets ErrReservedExpiry for one.
	ExpirySlot uint64
	// Digest identifies the payment's business details, which stay off the chain. Zero means none.
	// The same UETR with two different non-zero digests gives ErrConflict, also in another
	// copy of the outbox. Where they cannot be compared, the result has StatusUnverified.
	Digest Digest
}

// Digest is the first 16 bytes of a cryptographic hash.
type Digest = storage.Digest

func (p Payment) hasSameTerms(other Payment) bool {
	return p.Sender == other.Sender && p.Recipient == other.Recipient && p.Amount == other.Amount
}

func (p Payment) buildTransfer(stamp storage.Stamp, nonce uint64, previousHash [8]byte) types.Transfer {
	return types.Transfer{
		Sender: p.Sender, Recipient: p.Recipient, Amount: p.Amount, Nonce: nonce,
		PreviousHash: previousHash, ExpirySlot: cmp.Or(p.ExpirySlot, math.MaxUint64), Reference: p.convertReference(),
		Writer: stamp.Writer, CheckedHeight: stamp.CheckedHeight,
	}
}

// decodeTransfer is the inverse of buildTransfer.
func decodeTransfer(transfer *types.Transfer) (Payment, storage.Stamp) {
	payment := Payment{
		UETR: transfer.Reference, Sender: transfer.Sender, Recipient: transfer.Recipient, Amount: transfer.Amount, ExpirySlot: decodeExpiry(transfer.ExpirySlot),
	}
	payment.UETR = payment.convertReference()
	return payment, storage.Stamp{Writer: transfer.Writer, CheckedHeight: transfer.CheckedHeight}
}

// decodeExpiry converts a transfer's expiry_slot to a Payment.ExpirySlot.
func decodeExpiry(slot uint64) uint64 {
	if slot == math.MaxUint64 {
		return 0
	}
	return slot
}

func newIncludedStatus(id types.TransferID, block sdk.BlockID, index uint64) sdk.TransferStatus {
	return sdk.TransferStatus{
		ID: id, Status: sdk.StatusIncluded,
		BlockSlot: block.Position.GetSlot(), BlockPosition: block.Position, BlockRoot: block.Root, Index: &index,
	}
}

func newFinalStatus(id types.TransferID, block sdk.BlockID, index uint64, result uint8) sdk.TransferStatus {
	status := newIncludedStatus(id, block, index)
	name, reason := types.DescribeResult(result)
	status.Status, status.Reason = sdk.Status(name), reason
	status.Finalized = true
	return status
}

// ReasonConflict is the reason of a queued payment whose UETR its member has
// decided with another sender, recipient or amount. Its status is rejected.
const ReasonConflict = "uetr_conflict"

// Result is the state of a payment. Its ID may change until it is finalized. Its Status is never sdk.StatusIgnored.
type Result struct {
	Payment
	sdk.TransferStatus
	// IsNew is set by Check and Enqueue if neither the outbox nor the finalized chain had the UETR.
	IsNew bool
	// IsOutgoing and IsIncoming are set by Lookup if the sender, and the recipient of a finalized transfer, is the bank's own.
	// Without Options.Members, in a file with several members, IsOutgoing is false for one that was only ever configured there.
	IsOutgoing, IsIncoming bool
}

// The causes of a PaymentError, besides sdk.ErrKeyNotFound.
var (
	ErrConflict = errors.New("the UETR belongs to another payment")
	// ErrUndecided accompanies ErrConflict if the other payment is only queued. It is no result: another outbox may still make this one.
	ErrUndecided      = errors.New("it has no final result yet")
	ErrUnknownAccount = errors.New("unknown account")
	ErrMissingUETR    = errors.New("the UETR is nil")
	ErrUnknownUETR    = errors.New("the outbox has no payment with this UETR")
	ErrNotEnqueued    = errors.New("the payment was not enqueued")
	ErrZeroAmount     = errors.New("amount=0, expected at least 1 minor unit")
	ErrReservedExpiry = errors.New("expiry_slot is in the range of the tags of business details, expected one below 2^63, or none for no expiry")
)

// The failures of an outbox as a whole.
var (
	ErrClosed = errors.New("the outbox is closed")
	// ErrDamaged reports a wrong checksum or a truncated file. Nothing is paid from such a file.
	ErrDamaged = storage.ErrDamaged
	// ErrPossiblyQueued accompanies an error of Enqueue that arose while the payments were being stored.
	ErrPossiblyQueued = errors.New("the payments may be in the outbox and may still settle")
)

// QueueFullError refuses NewCount payments that would exceed Options.MaxQueuedCount. Nothing was stored.
type QueueFullError struct{ QueuedCount, NewCount, MaxQueuedCount int }

func (e *QueueFullError) Error() string {
	return fmt.Sprintf("%d payments have no final result and %d are new, expected at most %d together", e.QueuedCount, e.NewCount, e.MaxQueuedCount)
}

// maxReportedErrors is the length of PaymentErrors.
const maxReportedErrors = 20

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
	if len(*e) < maxReportedErrors {
		*e = append(*e, &PaymentError{index, payment.UETR, cause})
	}
}
