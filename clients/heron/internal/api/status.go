package api

import (
	"encoding/hex"
	"slices"
	"strconv"

	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Statuses are written by hand, because a response has up to 10,000 of them. Each append function
// writes one field and a comma; closeList replaces the last comma.

// resultFields holds the status and reason of each result (types.md).
var resultFields = [types.ResultCount]string{
	types.ResultSettled:           `"status":"settled",`,
	types.ResultExpired:           `"status":"expired",`,
	types.ResultInsufficientFunds: `"status":"rejected","reason":"insufficient_funds",`,
	types.ResultUnknownRecipient:  `"status":"rejected","reason":"unknown_recipient",`,
	types.ResultInactiveMember:    `"status":"rejected","reason":"inactive_member",`,
	types.ResultDuplicate:         `"status":"ignored","reason":"duplicate",`,
	types.ResultUnchecked:         `"status":"ignored","reason":"unchecked",`,
	types.ResultBlocked:           `"status":"rejected","reason":"blocked",`,
}

// retryableCodes lists the item errors after which the same submission or query may succeed.
var retryableCodes = []rule.Code{
	rule.CodePoolFull, rule.CodeNonceGap, rule.CodeRecipientNotFinalized, rule.CodeHistoryUnavailable,
	rule.CodeSyncing, rule.CodeDiverged, rule.CodeUpgradeRequired,
}

func appendName(output []byte, name string) []byte {
	return append(append(append(output, '"'), name...), `":`...)
}

func appendNumber(output []byte, name string, value uint64) []byte {
	return append(strconv.AppendUint(append(appendName(output, name), '"'), value, 10), `",`...)
}

func appendHex(output []byte, name string, value []byte) []byte {
	return append(hex.AppendEncode(append(appendName(output, name), `"0x`...), value), `",`...)
}

func appendValue(output []byte, name string, value any) []byte {
	return append(append(appendName(output, name), encodeJSON(value)...), ',')
}

// closeList ends an object or an array with its closing character.
func closeList(output []byte, closing byte) []byte {
	if output[len(output)-1] == ',' {
		output = output[:len(output)-1]
	}
	return append(output, closing)
}

// appendStatusFields writes the fields of a status or an item error.
func appendStatusFields(output []byte, status *pool.Status) []byte {
	rejection := rule.GetError(status.Err)
	if rejection == nil || !slices.Contains([]rule.Code{rule.CodeMalformedTransfer, rule.CodeAmountOverflow, rule.CodeMalformedRequest}, rejection.Code) {
		id := status.ID.Bytes()
		output = appendHex(output, "id", id[:])
	}
	if rejection != nil {
		isRetryable := slices.Contains(retryableCodes, rejection.Code)
		output = appendValue(appendValue(appendValue(output, "error", rejection.Code), "message", rejection.Detail), "retryable", isRetryable)
		if rejection.Code == rule.CodeNonceGap {
			output = appendNumber(output, "expected_nonce", status.ExpectedNonce)
		}
		return output
	}
	switch status.Stage {
	case pool.StagePending:
		output = append(output, `"status":"pending","finalized":false,`...)
	case pool.StageIncluded:
		output = append(output, `"status":"included","finalized":false,`...)
	case pool.StageSuperseded:
		output = append(output, `"status":"rejected","reason":"superseded","finalized":true,`...)
	case pool.StageFinalized:
		output = append(append(output, resultFields[status.Inclusion.Result]...), `"finalized":true,`...)
	}
	if inclusion := status.Inclusion; inclusion != nil {
		output = appendNumber(appendNumber(output, "block_slot", inclusion.BlockPosition.GetSlot()), "block_position", inclusion.BlockPosition.Encode())
		output = appendNumber(appendHex(output, "block_root", inclusion.BlockRoot[:]), "index", uint64(inclusion.Index))
	}
	if status.IsStale {
		output = append(output, `"error":"stale_key",`...)
	}
	return output
}

// listWriter streams a response of the form {"data":[objects], fields} through a small buffer.
type listWriter struct {
	*request
	buffer []byte
}

func (r *request) startList() *listWriter {
	r.writer.Header().Set("Content-Type", mediaJSON)
	return &listWriter{r, append(make([]byte, 0, 1024), `{"data":[`...)}
}

// addObject adds the object whose fields appendFields writes.
func (w *listWriter) addObject(appendFields func(output []byte) []byte) {
	if len(w.buffer) >= 32<<10 {
		_, _ = w.Write(w.buffer) // Nothing can be done for a client that has gone.
		w.buffer = w.buffer[:0]
	}
	w.buffer = append(closeList(appendFields(append(w.buffer, '{')), '}'), ',')
}

// finishResponse writes the fields beside "data" and ends the response.
func (w *listWriter) finishResponse(fields []byte) error {
	_, _ = w.Write(closeList(append(append(closeList(w.buffer, ']'), ','), fields...), '}'))
	return nil
}

func (w *listWriter) addStatuses(statuses []pool.Status) {
	for i := range statuses {
		w.addObject(func(output []byte) []byte { return appendStatusFields(output, &statuses[i]) })
	}
}

func (r *request) writeStatuses(statuses []pool.Status) error {
	list := r.startList()
	list.addStatuses(statuses)
	return list.finishResponse(nil)
}
