package api

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Limits of API-LIMIT-1, and the bound on the bodies in memory.
const (
	maxBatchItems        = 10_000
	maxBodyBytes         = 8 << 20
	maxBatchesInProgress = 16
	responseChunkItems   = 128
	// smallBodyBytes is the size up to which a body needs no slot, so that slow senders of large
	// bodies cannot keep out ordinary requests.
	smallBodyBytes = 64 << 10
)

// answer is a status or an item error.
type answer struct {
	ID            jsontext.Bytes `json:"id,omitempty"`
	Status        string         `json:"status,omitempty"`
	Finalized     *bool          `json:"finalized,omitempty"`
	Reason        string         `json:"reason,omitempty"`
	BlockSlot     *jsontext.Uint `json:"block_slot,omitempty"`
	BlockRoot     jsontext.Bytes `json:"block_root,omitempty"`
	Index         *jsontext.Uint `json:"index,omitempty"`
	Error         types.Code     `json:"error,omitempty"`
	Message       string         `json:"message,omitempty"`
	Retryable     *bool          `json:"retryable,omitempty"`
	ExpectedNonce *jsontext.Uint `json:"expected_nonce,omitempty"`
}

var (
	retryableCodes = []types.Code{types.CodePoolFull, types.CodeNonceGap, types.CodeHistoryUnavailable, types.CodeSyncing, types.CodeDiverged}
	resultNames    = [...]struct{ status, reason string }{
		types.ResultSettled: {"settled", ""}, types.ResultExpired: {"expired", ""}, types.ResultInsufficientFunds: {"rejected", "insufficient_funds"},
		types.ResultUnknownRecipient: {"rejected", "unknown_recipient"}, types.ResultInactiveMember: {"rejected", "inactive_member"},
	}
)

func formatItemError(err error) answer {
	code := types.GetCode(err)
	return answer{Error: code, Message: err.Error(), Retryable: new(slices.Contains(retryableCodes, code))}
}

func formatAnswer(source *pool.Answer) (formatted answer) {
	switch {
	case source.Err != nil:
		formatted = formatItemError(source.Err)
		if formatted.Error == types.CodeNonceGap {
			formatted.ExpectedNonce = (*jsontext.Uint)(&source.ExpectedNonce)
		}
	case source.Status == pool.StatusFinal:
		name := resultNames[source.Inclusion.Result]
		formatted = answer{Status: name.status, Reason: name.reason, Finalized: new(true)}
	case source.Status == pool.StatusSuperseded:
		formatted = answer{Status: "rejected", Reason: "superseded", Finalized: new(true)}
	case source.Status == pool.StatusIncluded:
		formatted = answer{Status: "included", Finalized: new(false)}
	case source.Status == pool.StatusStale:
		formatted = answer{Status: "pending", Error: types.CodeStaleKey, Finalized: new(false)}
	default:
		formatted = answer{Status: "pending", Finalized: new(false)}
	}
	if inclusion := source.Inclusion; inclusion != nil {
		formatted.BlockSlot, formatted.BlockRoot, formatted.Index = (*jsontext.Uint)(&inclusion.BlockSlot), inclusion.BlockRoot[:], new(jsontext.Uint(inclusion.Index))
	}
	formatted.ID = source.ID[:]
	return formatted
}

// writeAnswers interleaves the answers for the well-formed items with the other items' errors. It
// encodes them in chunks, because a whole response would take several times the memory of its request.
func (c *call) writeAnswers(itemErrors []error, answers []pool.Answer) error {
	c.writer.Header().Set("Content-Type", mediaJSON)
	var buffer bytes.Buffer
	formatted, prefix := make([]answer, min(len(itemErrors), responseChunkItems)), `{"data":[`
	for chunk := range slices.Chunk(itemErrors, responseChunkItems) {
		for index, err := range chunk {
			if err != nil {
				formatted[index] = formatItemError(err)
			} else {
				formatted[index], answers = formatAnswer(&answers[0]), answers[1:]
			}
		}
		buffer.Reset()
		_ = json.NewEncoder(&buffer).Encode(formatted[:len(chunk)])
		_, _ = io.WriteString(c.writer, prefix)
		_, _ = c.writer.Write(bytes.Trim(buffer.Bytes(), "[]\n"))
		prefix = ","
	}
	_, _ = io.WriteString(c.writer, "]}\n")
	return nil
}

// withBody passes handle the request's body and its media type, which must be one of mediaTypes.
func (c *call) withBody(handle func(body []byte, mediaType string) error, mediaTypes ...string) error {
	mediaType, _, _ := mime.ParseMediaType(c.request.Header.Get("Content-Type"))
	if !slices.Contains(mediaTypes, mediaType) {
		return fail(http.StatusUnsupportedMediaType, types.CodeUnsupportedMediaType, "Content-Type=%q, expected %s", c.request.Header.Get("Content-Type"), strings.Join(mediaTypes, " or "))
	}
	size, tooLarge := c.request.ContentLength, fail(http.StatusRequestEntityTooLarge, types.CodeBatchTooLarge, "the body exceeds %d bytes", maxBodyBytes)
	if size > maxBodyBytes {
		return tooLarge
	}
	if size < 0 || size > smallBodyBytes {
		release, err := c.acquire(c.bodySlots)
		if err != nil {
			return err
		}
		defer release()
	}
	body := bytes.NewBuffer(make([]byte, 0, max(size, 0)+bytes.MinRead))
	_, err := body.ReadFrom(http.MaxBytesReader(c.writer, c.request.Body, maxBodyBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return tooLarge
	} else if err != nil {
		return failMalformed("read the body: %v", err)
	}
	return handle(body.Bytes(), mediaType)
}

func checkItemCount(count int) error {
	if count > maxBatchItems {
		return fail(http.StatusRequestEntityTooLarge, types.CodeBatchTooLarge, "the batch has more than %d items", maxBatchItems)
	} else if count == 0 {
		return failMalformed("the batch is empty, expected 1..%d items", maxBatchItems)
	}
	return nil
}

// parseArray passes each element of a JSON array to parseItem and returns their errors.
func parseArray(body []byte, parseItem func(json.RawMessage) error) (itemErrors []error, err error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	if token, _ := decoder.Token(); token != json.Delim('[') || !json.Valid(body) {
		return nil, failMalformed("the body is not a JSON array")
	}
	for decoder.More() && len(itemErrors) <= maxBatchItems {
		var item json.RawMessage
		if err := decoder.Decode(&item); err != nil {
			return nil, failMalformed("item %d: %v", len(itemErrors), err)
		}
		itemErrors = append(itemErrors, parseItem(item))
	}
	return itemErrors, checkItemCount(len(itemErrors))
}

// transferFields gives each JSON field's range in a TransferRecord. amount is last, because its
// overflow is reported only if everything else is well formed.
var transferFields = []struct {
	name       string
	start, end int
	isInteger  bool
}{
	{"sender", 0, 8, true}, {"recipient", 8, 16, true}, {"nonce", 24, 32, true}, {"previous_hash", 32, 40, false},
	{"expiry_slot", 40, 48, true}, {"reference", 48, 64, false}, {"signature", 64, 128, false}, {"amount", 16, 24, true},
}

// parseTransfer implements SUBMIT-1.
func parseTransfer(item json.RawMessage) (record types.TransferRecord, err error) {
	var values map[string]any
	if json.Unmarshal(item, &values) != nil {
		return record, types.Reject("SUBMIT-1", types.CodeMalformedTransfer, "the item is not a JSON object")
	}
	for _, field := range transferFields {
		text, _ := values[field.name].(string)
		if target := record[field.start:field.end]; !field.isInteger {
			if jsontext.ParseFixed(text, target) != nil {
				return record, types.Reject("SUBMIT-1", types.CodeMalformedTransfer, "%s is missing or is not a 0x hex string of %d bytes", field.name, len(target))
			}
		} else if value, err := strconv.ParseUint(text, 10, 64); err == nil {
			binary.LittleEndian.PutUint64(target, value)
		} else if field.name == "amount" && text != "" && strings.Trim(text, "0123456789") == "" {
			return record, types.Reject("SUBMIT-1", types.CodeAmountOverflow, "amount has %d digits, expected a value below 2^64", len(text))
		} else {
			return record, types.Reject("SUBMIT-1", types.CodeMalformedTransfer, "%s is missing or is not a decimal string below 2^64", field.name)
		}
	}
	return record, nil
}

func parseTransfers(body []byte, mediaType string) (transfers types.Transfers, itemErrors []error, err error) {
	if mediaType == mediaSSZ {
		if len(body)%types.TransferSize != 0 {
			return nil, nil, failMalformed("the body has %d bytes, expected a multiple of %d", len(body), types.TransferSize)
		}
		return body, make([]error, len(body)/types.TransferSize), checkItemCount(len(body) / types.TransferSize)
	}
	itemErrors, err = parseArray(body, func(item json.RawMessage) error {
		record, err := parseTransfer(item)
		if err == nil {
			transfers = append(transfers, record[:]...)
		}
		return err
	})
	return transfers, itemErrors, err
}

// takeRate implements --http-rate-limit.
func (c *call) takeRate(count int) error {
	if !c.hasTLS {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	limit := c.node.Options.HTTPRateLimit
	if c.limiters[c.member] == nil {
		c.limiters[c.member] = rate.NewLimiter(rate.Limit(limit), max(2*limit, maxBatchItems))
	}
	if !c.limiters[c.member].AllowN(time.Now(), count) {
		return fail(http.StatusTooManyRequests, types.CodeRateLimited, "member=%d exceeds http-rate-limit=%d transfers a second", c.member, limit)
	}
	return nil
}

func (c *call) postTransfers() error {
	return c.withBody(func(body []byte, mediaType string) error {
		transfers, itemErrors, err := parseTransfers(body, mediaType)
		if err := cmp.Or(c.requireReady(), err); err != nil {
			return err
		}
		if err := c.takeRate(len(itemErrors)); err != nil {
			return err
		}
		answers, err := c.node.SubmitTransfers(transfers)
		if err != nil {
			return err
		}
		return c.writeAnswers(itemErrors, answers)
	}, mediaJSON, mediaSSZ)
}

func (c *call) getTransfer() error {
	var id types.TransferID
	if err := jsontext.ParseFixed(c.request.PathValue("id"), id[:]); err != nil {
		return failMalformed("id: %v", err)
	}
	answers, err := c.node.GetStatuses([]types.TransferID{id})
	if err != nil {
		return err
	}
	if answers[0].Err != nil {
		return answers[0].Err
	}
	formatted := formatAnswer(&answers[0])
	return c.writeJSON(withFinality(formatted, *formatted.Finalized))
}

func (c *call) postStatuses() error {
	return c.withBody(func(body []byte, _ string) error {
		var ids []types.TransferID
		itemErrors, err := parseArray(body, func(item json.RawMessage) error {
			var text string
			var id types.TransferID
			if json.Unmarshal(item, &text) != nil || jsontext.ParseFixed(text, id[:]) != nil {
				return types.Reject("SIGN-ID-1", types.CodeMalformedRequest, "the id is not a 0x hex string of %d bytes", len(id))
			}
			ids = append(ids, id)
			return nil
		})
		if err != nil {
			return err
		}
		answers, err := c.node.GetStatuses(ids)
		if err != nil {
			return err
		}
		return c.writeAnswers(itemErrors, answers)
	}, mediaJSON)
}

func (c *call) postOperation() error {
	return c.withBody(func(body []byte, _ string) error {
		signed, err := types.Decode[types.SignedOperation](body)
		if err != nil {
			return failMalformed("%v", err)
		}
		if err := c.node.SubmitOperation(signed); err != nil {
			return err
		}
		return c.writeData(object{"root": jsontext.FormatRoot(ssz.ComputeRoot(&signed.Operation))})
	}, mediaSSZ)
}
