package sdk

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// maxRetryAfter keeps one node from suspending a caller that has other nodes.
const maxRetryAfter = 30 * time.Second

// Code identifies an API error (API-ERROR-1) or the refusal of one transfer
// (SUBMIT-1 to SUBMIT-9). Test for one with errors.Is(err, sdk.ErrSyncing).
type Code string

func (c Code) Error() string { return removeControlCharacters(string(c)) }

// UnmarshalText implements encoding.TextUnmarshaler. It renames the codes of a Pool or a Verifier, so that a node cannot send their verdicts.
func (c *Code) UnmarshalText(text []byte) error {
	*c = Code(text)
	if slices.Contains([]Code{ErrWrongChain, ErrRetiredSet, ErrUnknownMember, ErrForeignCursor, ErrInconclusive}, *c) {
		*c = "unproved_" + *c
	}
	return nil
}

// removeControlCharacters keeps a node's text from adding lines to a log or commands to a terminal.
func removeControlCharacters(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsControl), " ")
}

// The codes of spec/api.md and spec/transfers.md.
const (
	ErrMalformedRequest   Code = "malformed_request"
	ErrUnauthorized       Code = "unauthorized"
	ErrNotFound           Code = "not_found"
	ErrTransferNotFound   Code = "transfer_not_found"
	ErrHistoryUnavailable Code = "history_unavailable"
	ErrMultipleSegments   Code = "multiple_segments"
	ErrBatchTooLarge      Code = "batch_too_large"
	ErrRateLimited        Code = "rate_limited"
	ErrInternal           Code = "internal_error"
	ErrSyncing            Code = "syncing"
	ErrDiverged           Code = "diverged"
	ErrUpgradeRequired    Code = "upgrade_required"

	ErrMalformedTransfer     Code = "malformed_transfer"
	ErrAmountOverflow        Code = "amount_overflow"
	ErrUnknownSender         Code = "unknown_sender"
	ErrNonceReused           Code = "nonce_reused"
	ErrBadSignature          Code = "bad_signature"
	ErrNonceConflict         Code = "nonce_conflict"
	ErrUnknownRecipient      Code = "unknown_recipient"
	ErrRecipientNotFinalized Code = "recipient_not_finalized"
	ErrNonceGap              Code = "nonce_gap"
	ErrWrongPreviousHash     Code = "wrong_previous_hash"
	ErrPoolFull              Code = "pool_full"
	ErrStaleKey              Code = "stale_key"

	// These come from a Pool or a Verifier, not from a node.
	ErrWrongChain    Code = "wrong_chain"
	ErrRetiredSet    Code = "retired_set"
	ErrUnknownMember Code = "unknown_member"
	// ErrForeignCursor reports a cursor that this chain cannot have issued.
	ErrForeignCursor Code = "foreign_cursor"
	// ErrInconclusive is temporary: the nodes cannot show yet whether something is on the finalized chain.
	ErrInconclusive Code = "inconclusive"
)

var errSilent = errors.New("the node does not answer")

var errBehind = errors.New("the node is behind")

// isSlowness reports a failure that overload alone can cause.
func isSlowness(err error) bool {
	return errors.Is(err, errSilent) || errors.Is(err, errBehind) || errors.Is(err, context.DeadlineExceeded)
}

// isMissingData reports an answer that a healthy node gives for what it does not have.
func isMissingData(err error) bool {
	causes := []error{ErrNotFound, ErrTransferNotFound, ErrHistoryUnavailable, ErrNoReceipt, ErrForeignCursor, errLacksBlock}
	_, isAbsence := errors.AsType[*AbsenceError](err)
	return isAbsence || slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// Error is a response whose HTTP status is not 2xx.
type Error struct {
	URL        string        `json:"-"`
	StatusCode int           `json:"code"`
	Code       Code          `json:"error"` // Empty if the body is not an API error.
	Message    string        `json:"message"`
	RetryAfter time.Duration `json:"-"` // Zero if the node gave none, and at most 30 s.
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s: HTTP %d %s: %s", e.URL, e.StatusCode, e.Code, removeControlCharacters(e.Message))
}

// Unwrap returns the code.
func (e *Error) Unwrap() error { return e.Code }

func readError(response *http.Response) *Error {
	result := &Error{URL: response.Request.URL.String()}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // A partial body is still reported.
	if json.Unmarshal(body, result) != nil {
		result.Message = fmt.Sprintf("%.200q", body)
	}
	result.StatusCode = response.StatusCode
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16); err == nil {
		result.RetryAfter = min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	return result
}

// nodeFailures has the errors of several nodes for one call.
type nodeFailures []error

func (f nodeFailures) Error() string   { return errors.Join(f...).Error() }
func (f nodeFailures) Unwrap() []error { return f }

// getError returns nil if there are no failures.
func (f nodeFailures) getError() error {
	if len(f) == 0 {
		return nil
	}
	return f
}

const transportErrorKind = "transport"

// classifyError gives the same text for the same failure of different nodes.
func classifyError(err error) string {
	if code, ok := errors.AsType[Code](err); ok {
		return string(code)
	}
	if _, ok := errors.AsType[*url.Error](err); ok || errors.Is(err, errSilent) {
		return transportErrorKind
	}
	return err.Error()
}

// GetRetryAfter returns the delay that the node asked for with err, or zero.
func GetRetryAfter(err error) time.Duration {
	if apiError, ok := errors.AsType[*Error](err); ok {
		return apiError.RetryAfter
	}
	return 0
}

// IsPermanent reports whether repeating the request that gave err cannot
// succeed, because the request itself, its cursor, its token or the node's chain is wrong.
// An error of Call is permanent if it is so for every node.
func IsPermanent(err error) bool {
	if failures, ok := errors.AsType[nodeFailures](err); ok {
		return !slices.ContainsFunc(failures, func(failure error) bool { return !IsPermanent(failure) })
	}
	apiError, ok := errors.AsType[*Error](err)
	if !ok {
		return errors.Is(err, ErrWrongChain) || errors.Is(err, ErrNoVerifier) || errors.Is(err, ErrForeignCursor) || errors.Is(err, ErrMalformedTransfer)
	}
	switch apiError.StatusCode {
	case http.StatusNotFound, http.StatusGone, http.StatusTooManyRequests, http.StatusRequestTimeout:
		return false
	}
	return apiError.StatusCode < http.StatusInternalServerError
}

// AllFailedWith reports whether every node that a Call tried answered with code.
// errors.Is reports whether any did.
func AllFailedWith(err error, code Code) bool {
	if failures, ok := errors.AsType[nodeFailures](err); ok {
		return !slices.ContainsFunc(failures, func(failure error) bool { return !errors.Is(failure, code) })
	}
	return errors.Is(err, code)
}
