package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/gateway/policy"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

const retryAdvice = "a payment may still settle; repeat the request with the same UETR, here or at another gateway"

// classifyError treats an unknown error as temporary, which never suggests that a payment has failed.
func classifyError(err error) *gatewayapi.Error {
	apiError, isClassified := errors.AsType[*gatewayapi.Error](err)
	_, isRefusedPayment := errors.AsType[outbox.PaymentErrors](err)
	_, isRefusedFile := errors.AsType[paymentfile.ValidationErrors](err)
	full, isQueueFull := errors.AsType[*outbox.QueueFullError](err)
	_, isViolation := errors.AsType[*policy.Violation](err)
	switch {
	case isClassified:
		return apiError
	case errors.Is(err, policy.ErrInvalidFile):
		return gatewayapi.NewError(gatewayapi.ErrUnavailable, "%v", err)
	case isViolation:
		return gatewayapi.NewError(gatewayapi.ErrPolicyViolation, "%v; this gateway has stored nothing, which is no rejection: another one may have the UETR", err)
	case errors.Is(err, outbox.ErrUpgradeRequired):
		return gatewayapi.NewError(gatewayapi.ErrUpgradeRequired, "%v", err)
	case isQueueFull && full.NewCount > full.MaxQueuedCount:
		return gatewayapi.NewError(gatewayapi.ErrTooLarge, "%v; split the file, or raise --max-queued-payments", err)
	case isQueueFull:
		return gatewayapi.NewError(gatewayapi.ErrRateLimited, "%v", err)
	case errors.Is(err, sdk.ErrForeignCursor):
		return gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "%v", err)
	case errors.Is(err, outbox.ErrConflict):
		return gatewayapi.NewError(gatewayapi.ErrConflict, "%v", err)
	case isRefusedPayment || isRefusedFile:
		return gatewayapi.NewError(gatewayapi.ErrInvalidPayment, "%v", err)
	case sdk.AllFailedWith(err, sdk.ErrHistoryUnavailable) && !errors.Is(err, context.DeadlineExceeded):
		return gatewayapi.NewError(gatewayapi.ErrNoHistory, "%v; this does not show that a payment was not made", err)
	case errors.Is(err, outbox.ErrDamaged) || errors.Is(err, sdk.ErrKeyNotFound) || sdk.IsPermanent(err):
		return gatewayapi.NewError(gatewayapi.ErrInternal, "%v; %s", err, retryAdvice)
	}
	return gatewayapi.NewError(gatewayapi.ErrUnavailable, "%v; %s", err, retryAdvice)
}

func (g *Gateway) writeError(writer http.ResponseWriter, failure *gatewayapi.Error) {
	g.metrics.errors.WithLabelValues(string(failure.Code)).Inc()
	if failure.HTTPStatus >= http.StatusInternalServerError {
		g.errorLogThrottle.Do(func() { g.Logger.Warn("a request failed", "error", failure) })
	}
	if failure.Code == gatewayapi.ErrRateLimited || failure.Code == gatewayapi.ErrUnavailable {
		writer.Header().Set("Retry-After", "1")
	}
	writeJSON(writer, failure.HTTPStatus, failure)
}

func writeData[T any](writer http.ResponseWriter, data T) {
	writeJSON(writer, http.StatusOK, gatewayapi.Response[T]{Data: data})
}

// writeJSON sends the whole response before it returns, which responseQueue relies on.
func writeJSON(writer http.ResponseWriter, status int, body any) {
	var content bytes.Buffer
	_ = json.NewEncoder(&content).Encode(body) // The API's types always encode.
	setWriteTimeout(writer, transferTimeout)
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(content.Len()))
	writer.WriteHeader(status)
	// These fail only if the caller has disconnected.
	_, _ = content.WriteTo(writer)
	_ = http.NewResponseController(writer).Flush()
}

// writeXML relies on package paymentfile checking all values before it writes the first byte.
func writeXML(writer http.ResponseWriter, writeDocument func(io.Writer) error) error {
	setWriteTimeout(writer, fileTimeout)
	writer.Header().Set("Content-Type", "application/xml")
	err := writeDocument(abortingWriter{writer})
	if err != nil {
		return gatewayapi.NewError(gatewayapi.ErrInternal, "%v", err)
	}
	return nil
}

// abortingWriter ends the handler when the caller has disconnected, since no error can follow part of a body.
type abortingWriter struct{ output io.Writer }

func (w abortingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	return count, nil
}

// setReadTimeout bounds the reading of the body. net/http lifts the deadline at the body's end.
func setReadTimeout(writer http.ResponseWriter, timeout time.Duration) {
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(timeout)) // It fails on a closed connection.
}

func setWriteTimeout(writer http.ResponseWriter, timeout time.Duration) {
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(timeout)) // It fails on a closed connection.
}
