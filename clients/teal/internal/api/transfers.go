package api

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"math"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/jsontext"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Limits of API-LIMIT-1, and the unit in which responses are encoded.
const (
	maxBatchItems      = 10_000
	maxBodyBytes       = 8 << 20
	responseChunkItems = 128
)

// answer is a status or an item error.
type answer struct {
	ID            jsontext.Bytes `json:"id,omitempty"`
	Status        string         `json:"status,omitempty"`
	Finalized     *bool          `json:"finalized,omitempty"`
	Reason        string         `json:"reason,omitempty"`
	BlockSlot     *jsontext.Uint `json:"block_slot,omitempty"`
	BlockPosition *jsontext.Uint `json:"block_position,omitempty"`
	BlockRoot     jsontext.Bytes `json:"block_root,omitempty"`
	Index         *jsontext.Uint `json:"index,omitempty"`
	Error         types.Code     `json:"error,omitempty"`
	Message       string         `json:"message,omitempty"`
	Retryable     *bool          `json:"retryable,omitempty"`
	ExpectedNonce *jsontext.Uint `json:"expected_nonce,omitempty"`
}

var (
	retryableCodes = []types.Code{
		types.CodePoolFull, types.CodeRecipientNotFinalized, types.CodeNonceGap, types.CodeHistoryUnavailable,
		types.CodeSyncing, types.CodeDiverged, types.CodeUpgradeRequired,
	}
	resultNames = [...]struct{ status, reason string }{
		types.ResultSettled: {"settled", ""}, types.ResultExpired: {"expired", ""}, types.ResultInsufficientFunds: {"rejected", string(types.CodeInsufficientFunds)},
		types.ResultUnknownRecipient: {"rejected", string(types.CodeUnknownRecipient)}, types.ResultInactiveMember: {"rejected", string(types.CodeInactiveMember)},
		types.ResultDuplicate: {"ignored", "duplicate"}, types.ResultUnchecked: {"ignored", "unchecked"}, types.ResultBlocked: {"rejected", "blocked"},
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
		formatted = answer{Status: "rejected", Reason: string(types.CodeSuperseded), Finalized: new(true)}
	case source.Status == pool.StatusIncluded:
		formatted = answer{Status: "included", Finalized: new(false)}
	case source.Status == pool.StatusStale:
		formatted = answer{Status: "pending", Error: types.CodeStaleKey, Finalized: new(false)}
	default:
		formatted = answer{Status: "pending", Finalized: new(false)}
	}
	if inclusion := source.Inclusion; inclusion != nil {
		formatted.BlockSlot, formatted.BlockPosition = new(jsontext.Uint(inclusion.BlockPosition.GetSlot())), (*jsontext.Uint)(&inclusion.BlockPosition.Encoded)
		formatted.BlockRoot, formatted.Index = inclusion.BlockRoot[:], new(jsontext.Uint(inclusion.Index))
	}
	formatted.ID = source.ID[:]
	return formatted
}

// writeAnswers interleaves the answers for the well-formed items with the other items' errors.
func (c *call) writeAnswers(itemErrors []error, answers []pool.Answer) error {
	return c.writeItems(len(itemErrors), func(output []byte, index int) []byte {
		if itemErrors[index] != nil {
			return appendJSON(output, new(formatItemError(itemErrors[index])))
		}
		next := &answers[0]
		answers = answers[1:]
		return appendAnswer(output, next)
	}, "")
}

// appendAnswer encodes the usual answer to a submission without reflection, which takes 3% of a loaded node's CPU time.
func appendAnswer(output []byte, source *pool.Answer) []byte {
	if source.Err != nil || source.Status != pool.StatusPending {
		return appendJSON(output, new(formatAnswer(source)))
	}
	output = hex.AppendEncode(append(output, `{"id":"0x`...), source.ID[:])
	return append(output, `","status":"pending","finalized":false}`...)
}

// withBody passes handle the request's body and its media type, which must be one of mediaTypes.
func (c *call) withBody(handle func(body []byte, mediaType string) error, mediaTypes ...string) error {
	mediaType, _, _ := mime.ParseMediaType(c.request.Header.Get("Content-Type"))
	if !slices.Contains(mediaTypes, mediaType) {
		return newHTTPError(http.StatusUnsupportedMediaType, types.CodeUnsupportedMediaType, "Content-Type=%q, expected %s",
			c.request.Header.Get("Content-Type"), strings.Join(mediaTypes, " or "))
	}
	body, err := c.readBody()
	if err != nil {
		// Otherwise net/http waits for the rest of the body before it sends the error.
		c.writer.Header().Set("Connection", "close")
		return err
	}
	return handle(body, mediaType)
}

func checkItemCount(count int) error {
	if count > maxBatchItems {
		return newHTTPError(http.StatusRequestEntityTooLarge, types.CodeBatchTooLarge, "the batch has more than %d items", maxBatchItems)
	} else if count == 0 {
		return failMalformed("the batch is empty, expected 1..%d items", maxBatchItems)
	}
	return nil
}

// getMaxItemCount bounds the number of items in a body without parsing it.
func getMaxItemCount(body []byte, mediaType string) int {
	if mediaType == mediaSSZ {
		return len(body) / types.TransferSize
	}
	return bytes.Count(body, []byte(",")) + 1
}

// parseArray passes each element of a JSON array to parseItem and returns their errors. Equal errors share
// one value, because an item of 2 bytes would otherwise retain a hundred times that.
func parseArray(body []byte, parseItem func(json.RawMessage) error) (itemErrors []error, err error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	if token, _ := decoder.Token(); token != json.Delim('[') {
		return nil, failMalformed("the body is not a JSON array")
	}
	errorsByText := map[string]error{}
	for decoder.More() && len(itemErrors) <= maxBatchItems {
		var item json.RawMessage
		if err := decoder.Decode(&item); err != nil {
			return nil, failMalformed("item %d: %v", len(itemErrors), err)
		}
		itemErr := parseItem(item)
		if itemErr != nil {
			text := itemErr.Error()
			itemErr = cmp.Or(errorsByText[text], itemErr)
			errorsByText[text] = itemErr
		}
		itemErrors = append(itemErrors, itemErr)
	}
	if rest := bytes.Trim(body[decoder.InputOffset():], " \t\r\n"); len(itemErrors) <= maxBatchItems && string(rest) != "]" {
		return nil, failMalformed("the body does not end with its JSON array")
	}
	return itemErrors, checkItemCount(len(itemErrors))
}

// transferFields gives each JSON field's range in a TransferRecord. amount is last, because its
// overflow is reported only if everything else is well formed.
var transferFields = []struct {
	name                  string
	start, end            int
	isInteger, isOptional bool
}{
	{"sender", 0, 4, true, false}, {"writer", 4, 8, true, true}, {"recipient", 8, 12, true, false}, {"checked_height", 12, 16, true, true},
	{"nonce", 24, 32, true, false}, {"previous_hash", 32, 40, false, false}, {"expiry_slot", 40, 48, true, false},
	{"reference", 48, 64, false, false}, {"signature", 64, 128, false, false}, {"amount", 16, 24, true, false},
}

// fieldIndex is an index of transferFields as a JSON key. All unknown names are -1, and so share one map entry.
type fieldIndex int

// fieldValues has the fields of one JSON item.
type fieldValues map[fieldIndex]json.RawMessage

func (f *fieldIndex) UnmarshalText(name []byte) error {
	*f = -1
	for index := range transferFields {
		if transferFields[index].name == string(name) {
			*f = fieldIndex(index)
		}
	}
	return nil
}

// parseTransfer decodes one JSON item of a submission (SUBMIT-1).
func parseTransfer(item json.RawMessage) (record types.TransferRecord, err error) {
	var values fieldValues
	if json.Unmarshal(item, &values) != nil {
		return record, types.Reject("SUBMIT-1", types.CodeMalformedTransfer, "the item is not a JSON object")
	}
	for index, field := range transferFields {
		if field.isOptional && values[fieldIndex(index)] == nil {
			continue
		}
		var text string
		_ = json.Unmarshal(values[fieldIndex(index)], &text) // Anything but a string leaves it empty.
		if target := record[field.start:field.end]; !field.isInteger {
			if jsontext.ParseFixed(text, target) != nil {
				return record, types.Reject("SUBMIT-1", types.CodeMalformedTransfer, "%s is missing or is not a 0x hex string of %d bytes", field.name, len(target))
			}
		} else if value, err := strconv.ParseUint(text, 10, 8*len(target)); err == nil {
			copy(target, binary.LittleEndian.AppendUint64(make([]byte, 0, 8), value))
		} else if field.name == "amount" && text != "" && strings.Trim(text, "0123456789") == "" {
			return record, types.Reject("SUBMIT-1", types.CodeAmountOverflow, "amount has %d digits, expected a value below 2^64", len(text))
		} else {
			return record, types.Reject("SUBMIT-1", types.CodeMalformedTransfer, "%s is missing or is not a decimal string below 2^%d",
				field.name, 8*len(target))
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
	isAllowed := c.ensureMemberLimits().transfers.AllowN(time.Now(), count)
	if !isAllowed {
		return newHTTPError(http.StatusTooManyRequests, types.CodeRateLimited, "member=%d exceeds http-rate-limit=%d transfers a second",
			c.member, c.node.Options.HTTPRateLimit)
	}
	return nil
}

func (c *call) postTransfers() error {
	return c.withBody(func(body []byte, mediaType string) error {
		var transfers types.Transfers
		var itemErrors []error
		var parseErr error
		err := c.reserveAnswers(getMaxItemCount(body, mediaType), func() int {
			transfers, itemErrors, parseErr = parseTransfers(body, mediaType)
			return len(itemErrors)
		})
		if err := cmp.Or(c.requireReady(), err, parseErr); err != nil {
			return err
		}
		submitTransfers := c.node.Transfers.SubmitTransfers
		if c.node.Transfers.NeedsLongSearch(transfers) {
			if err := c.reserveLongSearch(transfers.Len()); err != nil {
				return err
			}
			submitTransfers = c.node.Transfers.SubmitWithLongSearch
		}
		if err := c.takeRate(len(itemErrors)); err != nil {
			return err
		}
		answers, err := submitTransfers(c.request.Context(), transfers)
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
	answers, err := c.node.Transfers.GetStatuses(c.request.Context(), []types.TransferID{id})
	if err != nil {
		return err
	}
	if answers[0].Err != nil {
		return answers[0].Err
	}
	formatted := formatAnswer(&answers[0])
	return c.writeJSON(withFinality(formatted, *formatted.Finalized))
}

func parseIDs(body []byte) (ids []types.TransferID, itemErrors []error, err error) {
	ids = make([]types.TransferID, 0, min(len(body)/(2*len(types.TransferID{})), maxBatchItems+1))
	itemErrors, err = parseArray(body, func(item json.RawMessage) error {
		var text string
		var id types.TransferID
		if json.Unmarshal(item, &text) != nil || jsontext.ParseFixed(text, id[:]) != nil {
			return types.Reject("SIGN-ID-1", types.CodeMalformedRequest, "the id is not a 0x hex string of %d bytes", len(id))
		}
		ids = append(ids, id)
		return nil
	})
	return ids, itemErrors, err
}

func (c *call) postStatuses() error {
	return c.withBody(func(body []byte, _ string) error {
		var ids []types.TransferID
		var itemErrors []error
		var parseErr error
		err := c.reserveAnswers(getMaxItemCount(body, mediaJSON), func() int {
			ids, itemErrors, parseErr = parseIDs(body)
			return len(itemErrors)
		})
		if err := cmp.Or(err, parseErr); err != nil {
			return err
		}
		answers, err := c.node.Transfers.GetStatuses(c.request.Context(), ids)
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
		if err := c.node.Gossip.SubmitOperation(signed); err != nil {
			return err
		}
		return c.writeData(object{"root": jsontext.FormatRoot(ssz.ComputeRoot(&signed.Operation))})
	}, mediaSSZ)
}

func (c *call) getQueue() error {
	sender, senderErr := c.parsePathUint("index")
	firstNonce, nonceErr := c.parseQueryUint("from_nonce", 0, 0, math.MaxUint64)
	if err := cmp.Or(senderErr, nonceErr); err != nil {
		return err
	}
	if err := c.reserveResponse(maxBatchItems * types.TransferSize); err != nil {
		return err
	}
	transfers, err := c.node.Transfers.ReadQueue(sender, firstNonce, maxBatchItems)
	if err != nil {
		return err
	}
	return c.writeSSZ(transfers, false)
}
