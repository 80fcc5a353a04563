package api

import (
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func newError(code rule.Code, format string, arguments ...any) error {
	return rule.NewError("API-ERROR-1", code, format, arguments...)
}

var errorStatuses = map[rule.Code]int{
	rule.CodeMalformedRequest: 400, rule.CodeUnauthorized: 401, rule.CodeNotFound: 404, rule.CodeTransferNotFound: 404, rule.CodeMethodNotAllowed: 405,
	rule.CodeNotAcceptable: 406, rule.CodeMultipleSegments: 409, rule.CodeHistoryUnavailable: 410, rule.CodeBatchTooLarge: 413,
	rule.CodeUnsupportedMediaType: 415,
	rule.CodeRateLimited:          429, rule.CodeSyncing: 503, rule.CodeDiverged: 503, rule.CodeUpgradeRequired: 503,
}

func getErrorStatus(err error) int {
	if status, isKnown := errorStatuses[rule.GetCode(err)]; isKnown {
		return status
	}
	return http.StatusInternalServerError
}

// writeError sends err as the JSON error body, with its rejection code unless status is 500 (API-ERROR-1).
func (r *request) writeError(status int, err error) {
	body := object{"code": status, "error": "internal_error", "message": err.Error()}
	if rejection := rule.GetError(err); status != http.StatusInternalServerError {
		body["error"], body["message"] = rejection.Code, rejection.Detail
	}
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		r.writer.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		r.writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	r.writeJSON(status, body)
}

// object is a JSON object of a response.
type object = map[string]any

func formatNumber(value uint64) string { return strconv.FormatUint(value, 10) }

// addPosition sets the fields prefix + "slot" and prefix + "position" (API-JSON-2), and returns fields.
func addPosition(fields object, prefix string, position types.Position) object {
	fields[prefix+"slot"], fields[prefix+"position"] = formatNumber(position.GetSlot()), formatNumber(position.Encode())
	return fields
}

func parseNumber(name, text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newError(rule.CodeMalformedRequest, "%s=%.80q, expected a decimal integer below 2^64", name, text)
	}
	return value, nil
}

// normalizeQuery checks the query string and removes its empty values (API-EDGE-1).
func (r *request) normalizeQuery() error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return newError(rule.CodeMalformedRequest, "the query string does not parse: %v", err)
	}
	for name, values := range query {
		query[name] = slices.DeleteFunc(values, func(value string) bool { return value == "" })
	}
	r.URL.RawQuery = query.Encode()
	return nil
}

// parseQueryNumber returns a query parameter in low..high, or defaultValue if it is absent.
func (r *request) parseQueryNumber(name string, defaultValue, low, high uint64) (uint64, error) {
	query := r.URL.Query()
	if query.Get(name) == "" {
		return defaultValue, nil
	}
	value, err := parseNumber(name, query.Get(name))
	if err == nil && (value < low || value > high) {
		err = newError(rule.CodeMalformedRequest, "%s=%d, expected %d..%d", name, value, low, high)
	}
	return value, err
}

func (r *request) extendWriteDeadline() {
	_ = http.NewResponseController(r.writer).SetWriteDeadline(time.Now().Add(writeTimeout))
}

// Write writes a part of the body.
func (r *request) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		r.extendWriteDeadline()
		count, err := r.writer.Write(chunk)
		writtenCount += count
		if err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

func (r *request) writeBody(status int, contentType string, body []byte) {
	r.writer.Header().Set("Content-Type", contentType)
	r.writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	r.writer.WriteHeader(status)
	_, _ = r.Write(body) // Nothing can be done for a client that has gone.
}

func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic("api: encode a response: " + err.Error())
	}
	return data
}

func (r *request) writeJSON(status int, body any) { r.writeBody(status, mediaJSON, encodeJSON(body)) }

func (r *request) writeData(data any) error {
	r.writeJSON(http.StatusOK, object{"data": data})
	return nil
}

// writeFinalizable writes a response that api.md marks with a dagger.
func (r *request) writeFinalizable(data any, isFinalized bool) error {
	r.writeJSON(http.StatusOK, object{"data": data, "finalized": isFinalized, "execution_optimistic": false})
	return nil
}
