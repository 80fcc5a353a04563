package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// apiError is an error of API-ERROR-1.
type apiError struct {
	Status  int        `json:"code"`
	Code    types.Code `json:"error"`
	Message string     `json:"message"`
}

func (e *apiError) Error() string { return e.Message }

func newError(status int, code types.Code, format string, arguments ...any) error {
	return &apiError{status, code, fmt.Sprintf(format, arguments...)}
}

func newMalformedError(format string, arguments ...any) error {
	return newError(http.StatusBadRequest, types.CodeMalformedRequest, format, arguments...)
}

func newNotFoundError(format string, arguments ...any) error {
	return newError(http.StatusNotFound, types.CodeNotFound, format, arguments...)
}

func (c *call) writeError(cause error) {
	failure, isKnown := errors.AsType[*apiError](cause)
	if c.hasStarted {
		c.Logger.Debug("a response was cut short", "path", c.URL.Path, "error", cause)
		panic(http.ErrAbortHandler) // The client must not take a partial body for a complete one.
	} else if errors.Is(cause, chain.ErrHistoryUnavailable) {
		failure = &apiError{http.StatusGone, types.CodeHistoryUnavailable, cause.Error()}
	} else if !isKnown {
		c.Logger.Error("a request failed", "path", c.URL.Path, "error", cause)
		failure = &apiError{http.StatusInternalServerError, types.CodeInternalError, "the request failed; the node's log has the cause"}
	}
	if failure.Status == http.StatusTooManyRequests || failure.Status == http.StatusServiceUnavailable {
		c.writer.Header().Set("Retry-After", "1")
	}
	c.writer.Header().Del("Content-Length")
	c.writer.Header().Set("Content-Type", mediaJSON)
	_ = http.NewResponseController(c.writer).SetWriteDeadline(time.Now().Add(writeTimeout))
	c.writer.WriteHeader(failure.Status)
	_ = json.NewEncoder(c.writer).Encode(failure)
}
