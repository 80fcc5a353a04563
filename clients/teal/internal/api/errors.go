package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// apiError is an error of API-ERROR-1.
type apiError struct {
	Code       int        `json:"code"`
	Identifier types.Code `json:"error"`
	Message    string     `json:"message"`
}

func (e *apiError) Error() string { return e.Message }

func newHTTPError(status int, identifier types.Code, format string, arguments ...any) error {
	return &apiError{status, identifier, fmt.Sprintf(format, arguments...)}
}

func failMalformed(format string, arguments ...any) error {
	return newHTTPError(http.StatusBadRequest, types.CodeMalformedRequest, format, arguments...)
}

func failNotFound(format string, arguments ...any) error {
	return newHTTPError(http.StatusNotFound, types.CodeNotFound, format, arguments...)
}

var statusByCode = map[types.Code]int{
	types.CodeSyncing: http.StatusServiceUnavailable, types.CodeDiverged: http.StatusServiceUnavailable,
	types.CodeUpgradeRequired: http.StatusServiceUnavailable, types.CodeRateLimited: http.StatusTooManyRequests,
	types.CodeHistoryUnavailable: http.StatusGone, types.CodeTransferNotFound: http.StatusNotFound,
}

func (c *call) writeError(err error) {
	response, isAPIError := errors.AsType[*apiError](err)
	switch code := types.GetCode(err); {
	case isAPIError:
	case errors.Is(err, chain.ErrNotFound):
		response = &apiError{http.StatusNotFound, types.CodeNotFound, fmt.Sprintf("this node has nothing at path=%q", c.request.URL.Path)}
	case errors.Is(err, history.ErrUnavailable):
		response = &apiError{http.StatusGone, types.CodeHistoryUnavailable, err.Error()}
	case errors.Is(err, context.Canceled): // A client that has only half-closed its connection still reads this.
		response = &apiError{http.StatusTooManyRequests, types.CodeRateLimited, "the request was cancelled"}
	case code != "":
		response = &apiError{max(statusByCode[code], http.StatusBadRequest), code, err.Error()}
	default:
		c.node.Logger.Error("an API request failed", "path", c.request.URL.Path, "error", err)
		response = &apiError{http.StatusInternalServerError, types.CodeInternalError, "the node could not read its store; its log has the cause"}
	}
	if response.Code == http.StatusServiceUnavailable || response.Code == http.StatusTooManyRequests {
		c.writer.Header().Set("Retry-After", "1")
	}
	c.writer.Header().Set("Content-Type", mediaJSON)
	c.writer.WriteHeader(response.Code)
	_ = json.NewEncoder(c.writer).Encode(response)
}

// The write functions return nil, because a client that has gone cannot be sent an error.
