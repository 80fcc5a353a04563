// Package gatewayapi has the gateway's JSON types (docs/bank/gateway.openapi.yaml) and a Go client.
package gatewayapi

import (
	"fmt"
	"net/http"
	"time"

	"github.com/google/uuid"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// Response is the body of a successful JSON response.
type Response[T any] struct {
	Data T `json:"data"`
}

// Order is the body of PUT /v1/payments/{uetr}. Amount is in minor units.
type Order struct {
	Sender     uint64 `json:"sender,string"`
	Recipient  uint64 `json:"recipient,string"`
	Amount     uint64 `json:"amount,string"`
	ExpirySlot uint64 `json:"expiry_slot,string,omitzero"`
}

// Payment is an outgoing or incoming payment. Its ID may change until it is finalized.
type Payment struct {
	sdk.TransferStatus
	// BlockSlot replaces the embedded field, so that it is null without a block.
	BlockSlot *uint64   `json:"block_slot,string"`
	Time      time.Time `json:"time,omitzero"` // The start of the block's slot.
	UETR      uuid.UUID `json:"uetr"`
	Sender    uint64    `json:"sender,string"`
	Recipient uint64    `json:"recipient,string"`
	Amount    uint64    `json:"amount,string"`
}

// GetStatus returns the status with its block's slot.
func (p Payment) GetStatus() sdk.TransferStatus {
	status := p.TransferStatus
	if p.BlockSlot != nil {
		status.BlockSlot = *p.BlockSlot
	}
	return status
}

// Credit is a settled incoming payment, with the cursor that resumes after it.
type Credit struct {
	Payment
	Cursor sdk.Cursor `json:"cursor"`
}

// IncomingList has the finalized transfers to the member with one UETR.
type IncomingList struct {
	Data []Payment `json:"data"`
	// IsComplete is false if the gateway cannot tell whether there are more. A sender may then have settled the UETR after a listed rejection.
	IsComplete bool `json:"is_complete"`
	// Freshness tells up to which block a complete list has every transfer.
	sdk.Freshness
}

// CreditPage is the body of GET /v1/incoming.
type CreditPage struct {
	Data       []Credit   `json:"data"`
	NextCursor sdk.Cursor `json:"next_cursor"`
	IsComplete bool       `json:"is_complete"`
	// Freshness tells up to which block a complete page has every credit.
	sdk.Freshness
}

// MatchOutcome compares a transaction of a received message with the chain.
type MatchOutcome string

// The outcomes. Only MatchSettled permits crediting the customer.
const (
	MatchSettled    MatchOutcome = "settled"
	MatchNotFound   MatchOutcome = "not_found"  // The sender has no finalized transfer to this member with the UETR yet.
	MatchMismatch   MatchOutcome = "mismatch"   // It has one with another recipient or amount.
	MatchRejected   MatchOutcome = "rejected"   // Its transfer moved no money.
	MatchDuplicate  MatchOutcome = "duplicate"  // Its transfer belongs to a transaction with other business details.
	MatchUnverified MatchOutcome = "unverified" // Its instant claim names it, but no key confirms an acceptance.
)

// Match is the answer for one transaction.
type Match struct {
	Outcome       MatchOutcome `json:"match"`
	UETR          uuid.UUID    `json:"uetr"`
	InstructionID string       `json:"instruction_id,omitempty"`
	EndToEndID    string       `json:"end_to_end_id,omitempty"`
	TransactionID string       `json:"transaction_id,omitempty"`
	Payment       *Payment     `json:"payment,omitempty"`
	// Freshness is set with MatchNotFound, which holds up to that block.
	*sdk.Freshness
}

// FileSummary is the answer to a dry run. Total is in minor units.
type FileSummary struct {
	PaymentCount int    `json:"payments,string"`
	NewCount     int    `json:"new,string"`
	LateCount    int    `json:"late,string"`
	Total        uint64 `json:"total,string"`
}

// Health is the answer of a gateway that has a ready node.
type Health struct {
	GenesisRoot   types.Root `json:"genesis_root"`
	FinalizedSlot uint64     `json:"finalized_slot,string"`
	// FinalityLagSlots lie between FinalizedSlot and the gateway's clock. They grow in a stall, and if the gateway is cut off.
	FinalityLagSlots uint64 `json:"finality_lag_slots,string"`
	QueuedCount      uint64 `json:"queued_payments,string"`
}

// Code identifies an error.
type Code string

func (c Code) Error() string { return string(c) }

// The error codes.
const (
	ErrMalformedRequest Code = "malformed_request"
	ErrInvalidPayment   Code = "invalid_payment"
	ErrUnauthorized     Code = "unauthorized"
	ErrForbidden        Code = "forbidden"
	ErrPolicyViolation  Code = "policy_violation"
	ErrNotFound         Code = "not_found"
	ErrPaymentNotFound  Code = "payment_not_found"
	ErrMethodNotAllowed Code = "method_not_allowed"
	ErrConflict         Code = "uetr_conflict"
	ErrReturnOutOfOrder Code = "return_out_of_order"
	ErrUpgradeRequired  Code = "upgrade_required"
	ErrNoHistory        Code = "history_unavailable"
	ErrTooLarge         Code = "request_too_large"
	ErrRateLimited      Code = "rate_limited"
	ErrInternal         Code = "internal_error"
	ErrUnavailable      Code = "unavailable"
)

var httpStatusByCode = map[Code]int{
	ErrMalformedRequest: http.StatusBadRequest,
	ErrInvalidPayment:   http.StatusBadRequest,
	ErrUnauthorized:     http.StatusUnauthorized,
	ErrForbidden:        http.StatusForbidden,
	ErrPolicyViolation:  http.StatusForbidden,
	ErrNotFound:         http.StatusNotFound,
	ErrPaymentNotFound:  http.StatusNotFound,
	ErrMethodNotAllowed: http.StatusMethodNotAllowed,
	ErrConflict:         http.StatusConflict,
	ErrReturnOutOfOrder: http.StatusConflict,
	ErrUpgradeRequired:  http.StatusServiceUnavailable,
	ErrNoHistory:        http.StatusGone,
	ErrTooLarge:         http.StatusRequestEntityTooLarge,
	ErrRateLimited:      http.StatusTooManyRequests,
	ErrInternal:         http.StatusInternalServerError,
	ErrUnavailable:      http.StatusServiceUnavailable,
}

// Error is the body of every error response.
type Error struct {
	HTTPStatus int    `json:"code"`
	Code       Code   `json:"error"`
	Message    string `json:"message"`
	// Freshness is set with ErrPaymentNotFound, which holds up to that block.
	*sdk.Freshness
}

// NewError formats an error's message.
func NewError(code Code, format string, values ...any) *Error {
	return &Error{HTTPStatus: httpStatusByCode[code], Code: code, Message: fmt.Sprintf(format, values...)}
}

func (e *Error) Error() string {
	return fmt.Sprintf("%d %s: %s", e.HTTPStatus, string(e.Code), e.Message)
}

// Unwrap returns the code.
func (e *Error) Unwrap() error { return e.Code }
