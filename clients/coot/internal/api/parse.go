package api

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxBatchItems = 10_000
	maxBodyBytes  = 8 << 20
)

func newTooLargeError(format string, arguments ...any) error {
	return newError(http.StatusRequestEntityTooLarge, types.CodeBatchTooLarge, format, arguments...)
}

// meteredReader counts a body against maxTotalBodyBytes.
type meteredReader struct {
	*call
	body      io.Reader
	readBytes int
}

func (r *meteredReader) Read(buffer []byte) (int, error) {
	count, err := r.body.Read(buffer)
	if !r.limits.bodies.TryAcquire(r.getBudgetKey(), count) {
		return 0, newRateLimitedError("the bodies of the running requests are at their limit in bytes, overall or for this member or source address")
	}
	r.readBytes += count
	return count, err
}

// withBody passes a body of one of the media types to use.
func (c *call) withBody(mediaTypes []string, use func(mediaType string, body []byte) error) error {
	mediaType, _, _ := mime.ParseMediaType(c.Header.Get("Content-Type"))
	if !slices.Contains(mediaTypes, mediaType) {
		return newError(http.StatusUnsupportedMediaType, types.CodeUnsupportedMediaType, "Content-Type=%.80q, expected %s",
			c.Header.Get("Content-Type"), strings.Join(mediaTypes, " or "))
	}
	if c.ContentLength > maxBodyBytes {
		return newTooLargeError("the body has %d bytes, expected at most %d", c.ContentLength, maxBodyBytes)
	}
	reader := &meteredReader{call: c, body: http.MaxBytesReader(c.writer, c.Body, maxBodyBytes)}
	defer func() { c.limits.bodies.Release(c.getBudgetKey(), reader.readBytes) }()
	body, err := io.ReadAll(reader)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newTooLargeError("the body has more than %d bytes", maxBodyBytes)
	} else if _, isRefusal := errors.AsType[*apiError](err); isRefusal {
		return err
	} else if err != nil {
		return newMalformedError("read the body: %v", err)
	}
	return use(mediaType, body)
}

func checkBatchLength(itemCount int) error {
	if itemCount > maxBatchItems {
		return newTooLargeError("the batch has more than %d items", maxBatchItems)
	}
	if itemCount == 0 {
		return newMalformedError("the batch is empty")
	}
	return nil
}

// splitJSONBatch returns the elements of a JSON array. It stops reading past the limit.
func splitJSONBatch(body []byte) (items []json.RawMessage, err error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	token, _ := decoder.Token()
	if token != json.Delim('[') {
		return nil, newMalformedError("the body is not a JSON array")
	}
	for err == nil && decoder.More() {
		items = append(items, nil)
		err = decoder.Decode(&items[len(items)-1])
		if err == nil && len(items) > maxBatchItems {
			return nil, checkBatchLength(len(items))
		}
	}
	if err == nil {
		_, err = decoder.Token()
	}
	if _, trailingErr := decoder.Token(); err != nil || trailingErr != io.EOF {
		return nil, newMalformedError("the body is not one JSON array: it is malformed near byte %d", decoder.InputOffset())
	}
	return items, checkBatchLength(len(items))
}

// batch has the well-formed items of a request, and an item error at the position of each other one.
type batch[T any] struct {
	items     []T
	malformed map[int]*pool.Answer
}

func parseJSONBatch[T any](body []byte, parse func(json.RawMessage) (T, *pool.Answer)) (parsed batch[T], err error) {
	elements, err := splitJSONBatch(body)
	parsed.malformed = map[int]*pool.Answer{}
	for position, element := range elements {
		if item, itemError := parse(element); itemError != nil {
			parsed.malformed[position] = itemError
		} else {
			parsed.items = append(parsed.items, item)
		}
	}
	return parsed, err
}

func parseTransfers(mediaType string, body []byte) (parsed batch[types.SignedTransfer], err error) {
	if mediaType == mediaJSON {
		return parseJSONBatch(body, parseTransfer)
	}
	if len(body)%types.SignedTransferBytes != 0 {
		return parsed, newMalformedError("the body has %d bytes, expected a multiple of %d", len(body), types.SignedTransferBytes)
	}
	if err := checkBatchLength(len(body) / types.SignedTransferBytes); err != nil {
		return parsed, err
	}
	parsed.items = types.ViewTransfers(body)
	return parsed, nil
}

// decimal is an integer as a string of digits.
type decimal uint64

var errOverflow = errors.New("expected below 2^64")

func (d *decimal) UnmarshalText(text []byte) error {
	if len(text) == 0 || len(bytes.Trim(text, "0123456789")) > 0 {
		return errors.New("expected decimal digits")
	}
	value, err := strconv.ParseUint(string(text), 10, 64)
	*d = decimal(value)
	if err != nil {
		return errOverflow
	}
	return nil
}

// halfWord is a decimal that shares one word of a transfer with another (SIGN-WORDS-1).
type halfWord uint32

func (h *halfWord) UnmarshalText(text []byte) error {
	var value decimal
	err := value.UnmarshalText(text)
	if value > math.MaxUint32 {
		return errors.New("expected below 2^32")
	}
	*h = halfWord(value)
	return err
}

// transferFieldName decodes all unknown names as the empty one, so that they share one map entry.
type transferFieldName string

func (n *transferFieldName) UnmarshalText(text []byte) error {
	switch string(text) {
	case "sender", "recipient", "amount", "nonce", "previous_hash", "expiry_slot", "reference", "signature", "writer", "checked_height":
		*n = transferFieldName(text)
	}
	return nil
}

// parseTransfer decodes one JSON item of a submission (SUBMIT-1). It reads a map, because a struct would also match field names in another letter case.
func parseTransfer(element json.RawMessage) (signed types.SignedTransfer, itemError *pool.Answer) {
	var values map[transferFieldName]json.RawMessage
	if json.Unmarshal(element, &values) != nil {
		return signed, &pool.Answer{Error: types.CodeMalformedTransfer, Message: "SUBMIT-1: the item is not an object"}
	}
	transfer := &signed.Transfer
	var sender, recipient, writer, checkedHeight halfWord
	for _, field := range []struct {
		name   transferFieldName
		target encoding.TextUnmarshaler
	}{
		{"sender", &sender}, {"recipient", &recipient}, {"writer", &writer}, {"checked_height", &checkedHeight}, {"nonce", (*decimal)(&transfer.Nonce)},
		{"previous_hash", &transfer.PreviousHash}, {"expiry_slot", (*decimal)(&transfer.ExpirySlot)}, {"reference", &transfer.Reference},
		{"signature", &signed.Signature}, {"amount", (*decimal)(&transfer.Amount)},
	} {
		err := errors.New("expected a string")
		value, isPresent := values[field.name]
		if !isPresent && (field.name == "writer" || field.name == "checked_height") {
			continue
		}
		if bytes.HasPrefix(value, []byte{'"'}) {
			err = json.Unmarshal(value, field.target)
		}
		if err == nil {
			continue
		}
		itemError = &pool.Answer{Error: types.CodeMalformedTransfer, Message: fmt.Sprintf("SUBMIT-1: field %s: %v", field.name, err)}
		if field.name == "amount" && errors.Is(err, errOverflow) {
			itemError.Error = types.CodeAmountOverflow
		}
		break
	}
	transfer.SenderWord, transfer.RecipientWord = uint64(writer)<<32|uint64(sender), uint64(checkedHeight)<<32|uint64(recipient)
	return signed, itemError
}

// parseIDs is parseJSONBatch with parseID. It skips the JSON decoder if body is an array of well-formed ids without escapes.
func parseIDs(body []byte) (batch[types.TransferID], error) {
	const elementBytes = len(`"0x",`) + 96
	ids := make([]types.TransferID, 0, min(len(body)/elementBytes, maxBatchItems))
	for element := range bytes.SplitSeq(cutDelimiters(body, '[', ']'), []byte(",")) {
		var id types.TransferID
		if len(ids) == maxBatchItems || id.UnmarshalText(cutDelimiters(element, '"', '"')) != nil {
			return parseJSONBatch(body, parseID)
		}
		ids = append(ids, id)
	}
	return batch[types.TransferID]{items: ids}, nil
}

// cutDelimiters returns what text has between opening and closing, or nil if more than JSON white space surrounds them.
func cutDelimiters(text []byte, opening, closing byte) []byte {
	text = bytes.Trim(text, " \t\r\n")
	if len(text) < 2 || text[0] != opening || text[len(text)-1] != closing {
		return nil
	}
	return text[1 : len(text)-1]
}

func parseID(element json.RawMessage) (id types.TransferID, itemError *pool.Answer) {
	var text string
	if json.Unmarshal(element, &text) != nil || id.UnmarshalText([]byte(text)) != nil {
		return id, &pool.Answer{Error: types.CodeMalformedRequest, Message: "expected an id: 0x and 96 hex digits"}
	}
	return id, nil
}
