package api

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// The usual encoded sizes of an answer without a block, and of the members that name one.
	pendingAnswerBytes = 160
	blockMembersBytes  = 160
)

// objectWriter appends JSON members without reflection: a batch's answer has up to 10,000 objects.
type objectWriter struct{ encoded []byte }

// startObject also writes the comma after an earlier element.
func (w *objectWriter) startObject() {
	if last := w.encoded[len(w.encoded)-1]; last == '}' {
		w.encoded = append(w.encoded, ',')
	}
	w.encoded = append(w.encoded, '{')
}

// endObject replaces the comma after the last member.
func (w *objectWriter) endObject() { w.encoded[len(w.encoded)-1] = '}' }

func (w *objectWriter) addName(name, opening string) {
	w.encoded = append(append(append(append(w.encoded, '"'), name...), `":`...), opening...)
}

// addWord adds a string that needs no escaping, unless it is empty.
func (w *objectWriter) addWord(name, word string) {
	if word != "" {
		w.addName(name, `"`)
		w.encoded = append(append(w.encoded, word...), `",`...)
	}
}

func (w *objectWriter) addNumber(name string, value uint64) {
	w.addName(name, `"`)
	w.encoded = append(strconv.AppendUint(w.encoded, value, 10), `",`...)
}

func (w *objectWriter) addHex(name string, value []byte) {
	w.addName(name, `"0x`)
	w.encoded = append(hex.AppendEncode(w.encoded, value), `",`...)
}

func (w *objectWriter) addBoolean(name string, value bool) {
	w.addName(name, strconv.FormatBool(value))
	w.encoded = append(w.encoded, ',')
}

func (w *objectWriter) addAnswer(answer *pool.Answer, hasID bool) {
	if hasID {
		id := answer.ID.Encode()
		w.addHex("id", id[:])
	}
	w.addWord("error", string(answer.Error))
	if answer.Status == "" {
		message, _ := json.Marshal(answer.Message) // A string always encodes.
		w.addName("message", string(message)+",")
		switch answer.Error {
		case types.CodeNonceGap:
			w.addNumber("expected_nonce", answer.ExpectedNonce)
			fallthrough
		case types.CodePoolFull, types.CodeRecipientNotFinalized, types.CodeHistoryUnavailable, types.CodeSyncing, types.CodeDiverged, types.CodeUpgradeRequired:
			w.addBoolean("retryable", true)
		default:
			w.addBoolean("retryable", false)
		}
		return
	}
	w.addWord("status", string(answer.Status))
	w.addWord("reason", string(answer.Reason))
	w.addBoolean("finalized", answer.IsFinalized)
	if answer.Block != nil {
		w.addNumber("block_slot", answer.Block.Header.GetSlot())
		w.addNumber("block_position", answer.Block.Header.Position.Encoded)
		w.addHex("block_root", answer.Block.Root[:])
		w.addNumber("index", uint64(answer.Index))
	}
}

// encodeAnswers merges the answers for the well-formed items with the errors of the others.
func encodeAnswers(answers []pool.Answer, malformed map[int]*pool.Answer) []byte {
	itemCount := len(answers) + len(malformed)
	capacity := 16 + pendingAnswerBytes*itemCount
	for index := range answers {
		if answers[index].Block != nil {
			capacity += blockMembersBytes
		}
	}
	writer := objectWriter{append(make([]byte, 0, capacity), `{"data":[`...)}
	for position := range itemCount {
		writer.startObject()
		if itemError := malformed[position]; itemError != nil {
			writer.addAnswer(itemError, false)
		} else {
			writer.addAnswer(&answers[0], true)
			answers = answers[1:]
		}
		writer.endObject()
	}
	return append(writer.encoded, "]}"...)
}

func (c *call) submitTransfers() error {
	if err := c.requireReady(); err != nil {
		return err
	}
	return c.withBody([]string{mediaJSON, mediaSSZ}, func(mediaType string, body []byte) error {
		// Parsed JSON can be many times larger than its body, and counts toward no budget until the response is reserved (API-LIMIT-2).
		if mediaType == mediaJSON {
			if err := c.acquireWorker(); err != nil {
				return err
			}
		}
		parsed, err := parseTransfers(mediaType, body)
		if err == nil {
			err = c.checkRate(len(parsed.items) + len(parsed.malformed))
		}
		if err != nil {
			return err
		}
		// The response is reserved first, so that 429 means that nothing was held.
		release, err := c.reserveResponse((len(parsed.items) + len(parsed.malformed)) * pendingAnswerBytes)
		if err != nil {
			return err
		}
		defer release()
		c.releaseWorker()
		answers, err := c.holdTransfers(parsed.items)
		if err != nil {
			return err
		}
		return c.writeReservedBody(mediaJSON, encodeAnswers(answers, parsed.malformed))
	})
}

func (c *call) holdTransfers(transfers []types.SignedTransfer) ([]pool.Answer, error) {
	if c.limits.submissions.Acquire(c.Context(), int64(len(transfers))) != nil {
		return nil, newRateLimitedError("the request was cancelled while it waited for others")
	}
	defer c.limits.submissions.Release(int64(len(transfers)))
	c.YieldToImports()
	if err := c.requireReady(); err != nil {
		return nil, err
	}
	if c.IsStopping() {
		return nil, newError(http.StatusServiceUnavailable, types.CodeSyncing, "the node is stopping; submit to another")
	}
	c.readyPeriod = 0 // A held transfer is acknowledged even if readiness expires during its fsync.
	defer c.NoteAcceptance()
	return c.Pool.SubmitTransfers(transfers)
}

func (c *call) lookUpStatuses(ids []types.TransferID) (answers []pool.Answer, err error) {
	if _, pinErr := c.getFinalizedView(); pinErr != nil {
		for _, id := range ids {
			answers = append(answers, pool.Answer{ID: id, Error: types.CodeSyncing, Message: pinErr.Error()})
		}
		return answers, nil
	}
	notReadyErr := c.requireReady()
	if notReadyErr == nil {
		answers, err = c.Pool.GetStatuses(ids, "")
		notReadyErr = c.confirmReady()
	}
	if refusal, isRefused := errors.AsType[*apiError](notReadyErr); isRefused {
		answers, err = c.Pool.GetStatuses(ids, refusal.Code)
	}
	c.readyPeriod = 0
	return answers, err
}

func (c *call) getStatuses() error {
	return c.withBody([]string{mediaJSON}, func(_ string, body []byte) error {
		encoded, err := c.answerStatusQuery(body)
		if err != nil {
			return err
		}
		return c.writeBody(mediaJSON, encoded)
	})
}

func (c *call) answerStatusQuery(body []byte) ([]byte, error) {
	if err := c.acquireWorker(); err != nil {
		return nil, err
	}
	parsed, err := parseIDs(body)
	if err != nil {
		return nil, err
	}
	answers, err := c.lookUpStatuses(parsed.items)
	if err != nil {
		return nil, err
	}
	return encodeAnswers(answers, parsed.malformed), nil
}

func (c *call) getStatus() error {
	var id types.TransferID
	if err := id.UnmarshalText([]byte(c.PathValue("id"))); err != nil {
		return newMalformedError("id: %v", err)
	}
	answers, err := c.lookUpStatuses([]types.TransferID{id})
	if err != nil {
		return err
	}
	answer := &answers[0]
	if answer.Status == "" {
		status := http.StatusServiceUnavailable
		switch answer.Error {
		case types.CodeHistoryUnavailable:
			status = http.StatusGone
		case types.CodeTransferNotFound:
			status = http.StatusNotFound
		}
		return &apiError{status, answer.Error, answer.Message}
	}
	writer := objectWriter{[]byte("{")}
	writer.addAnswer(answer, true)
	writer.endObject()
	return c.writeFlaggedData(json.RawMessage(writer.encoded), answer.IsFinalized)
}

func (c *call) submitOperation() error {
	if err := c.requireReady(); err != nil {
		return err
	}
	return c.withBody([]string{mediaSSZ}, func(_ string, body []byte) error {
		signed, err := types.Decode[types.SignedOperation](body)
		if err != nil {
			return newMalformedError("%v", err)
		}
		root := types.ComputeRoot(&signed.Operation)
		if err := c.requireReady(); err != nil {
			return err
		}
		c.readyPeriod = 0
		err = c.SubmitOperation(body, root)
		if types.GetCode(err) == types.CodeRateLimited {
			return newRateLimitedError("%v", err)
		}
		if err != nil {
			return newError(http.StatusBadRequest, types.GetCode(err), "%v", err)
		}
		return c.writeData(object{"root": root})
	})
}
