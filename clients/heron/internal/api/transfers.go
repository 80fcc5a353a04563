package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func checkBatchLength(count int) error {
	if count == 0 {
		return newError(rule.CodeMalformedRequest, "the batch is empty, expected 1..%d items", maxBatchItems)
	} else if count > maxBatchItems {
		return newError(rule.CodeBatchTooLarge, "the batch has more than %d items", maxBatchItems)
	}
	return nil
}

// parseArray parses each item of a JSON array. An item's error does not affect the others.
func parseArray[Item any](body []byte, parseItem func(json.RawMessage) (Item, error)) (items []Item, itemErrors []error, err error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	token, err := decoder.Token()
	if token != json.Delim('[') {
		return nil, nil, newError(rule.CodeMalformedRequest, "the body is not a JSON array")
	}
	var text json.RawMessage
	for err == nil && decoder.More() && len(items) <= maxBatchItems {
		err = decoder.Decode(&text)
		if err == nil {
			item, itemErr := parseItem(text)
			items, itemErrors = append(items, item), append(itemErrors, itemErr)
		}
	}
	if err == nil && len(items) <= maxBatchItems {
		_, err = decoder.Token()
		if err == nil {
			if _, endErr := decoder.Token(); !errors.Is(endErr, io.EOF) {
				err = errors.New("data follows the array")
			}
		}
	}
	if err != nil {
		return nil, nil, newError(rule.CodeMalformedRequest, "the body is not a JSON array: %v", err)
	}
	return items, itemErrors, checkBatchLength(len(items))
}

var transferFieldNames = []fieldName{"sender", "recipient", "amount", "nonce", "previous_hash", "expiry_slot", "reference", "signature", "writer",
	"checked_height"}

// fieldName decodes every unknown name as the empty one, so that unknown fields share one map entry (API-LIMIT-2).
type fieldName string

func (n *fieldName) UnmarshalText(text []byte) error {
	if index := slices.Index(transferFieldNames, fieldName(text)); index >= 0 {
		*n = transferFieldNames[index]
	}
	return nil
}

// stringValue decodes a value of any other type as the empty string, without building it.
type stringValue string

func (v *stringValue) UnmarshalJSON(text []byte) error {
	if text[0] != '"' {
		return nil
	}
	return json.Unmarshal(text, (*string)(v))
}

// parseTransfer implements SUBMIT-1. It decodes into a map, because encoding/json would match a
// struct's fields regardless of case.
func parseTransfer(text json.RawMessage) (signed types.SignedTransfer, err error) {
	var fields map[fieldName]stringValue
	if err := json.Unmarshal(text, &fields); err != nil {
		return signed, rule.NewError("SUBMIT-1", rule.CodeMalformedTransfer, "the item is not a JSON object")
	}
	var overflowErr error
	parseInteger := func(name string, bitCount int) uint64 {
		digits := string(fields[fieldName(name)])
		value, parseErr := strconv.ParseUint(digits, 10, bitCount)
		if name == "amount" && errors.Is(parseErr, strconv.ErrRange) && strings.Trim(digits, "0123456789") == "" {
			overflowErr = rule.NewError("SUBMIT-1", rule.CodeAmountOverflow, "amount=%.80s, expected below 2^64", digits)
		} else if parseErr != nil && err == nil {
			err = rule.NewError("SUBMIT-1", rule.CodeMalformedTransfer, "%s=%.80q, expected a string of decimal digits below 2^%d", name, digits, bitCount)
		}
		return value
	}
	parseWord := func(accountName, optionalName string) uint64 {
		word := parseInteger(accountName, 32)
		if _, isPresent := fields[fieldName(optionalName)]; isPresent {
			word |= parseInteger(optionalName, 32) << 32
		}
		return word
	}
	parseBytes := func(name string, output []byte) {
		digits := string(fields[fieldName(name)])
		if parseErr := types.ParseFixedHex(output, digits); parseErr != nil && err == nil {
			err = rule.NewError("SUBMIT-1", rule.CodeMalformedTransfer, "%s: %v", name, parseErr)
		}
	}
	signed.Transfer = types.Transfer{
		SenderWord: parseWord("sender", "writer"), RecipientWord: parseWord("recipient", "checked_height"), Amount: parseInteger("amount", 64),
		Nonce: parseInteger("nonce", 64), ExpirySlot: parseInteger("expiry_slot", 64),
	}
	parseBytes("previous_hash", signed.Transfer.PreviousHash[:])
	parseBytes("reference", signed.Transfer.Reference[:])
	parseBytes("signature", signed.Signature[:])
	return signed, cmp.Or(err, overflowErr)
}

func parseTransfers(mediaType string, body []byte) ([]types.SignedTransfer, []error, error) {
	if mediaType == mediaJSON {
		return parseArray(body, parseTransfer)
	}
	if len(body)%types.SignedTransferBytes != 0 {
		return nil, nil, newError(rule.CodeMalformedRequest, "the body has %d bytes, expected a multiple of %d", len(body), types.SignedTransferBytes)
	}
	transfers := ssz.FromBytes[types.SignedTransfer](body)
	return transfers, make([]error, len(transfers)), checkBatchLength(len(transfers))
}

// processValid passes the items without an error to process, and merges its statuses with the errors.
func processValid[Item any](items []Item, itemErrors []error, process func([]Item) []pool.Status) []pool.Status {
	valid := items[:0]
	for i := range items {
		if itemErrors[i] == nil {
			valid = append(valid, items[i])
		}
	}
	processed := process(valid)
	if len(valid) == len(items) {
		return processed
	}
	statuses := make([]pool.Status, len(items))
	for i := range statuses {
		statuses[i].Err = itemErrors[i]
		if itemErrors[i] == nil {
			statuses[i], processed = processed[0], processed[1:]
		}
	}
	return statuses
}

// parseWithinBudget charges the parsed items to the member's budget until the request ends. A short
// body of malformed items takes as much memory as a long one of transfers (API-LIMIT-2).
func parseWithinBudget[Item any](s *Server, r *request, bodyBytes int, parse func() ([]Item, []error, error)) ([]Item, []error, error) {
	const itemBytes = 384
	s.bodyParsers <- struct{}{}
	defer func() { <-s.bodyParsers }()
	items, itemErrors, err := parse()
	if err != nil {
		return nil, nil, err
	}
	expansionBytes := max(0, itemBytes*len(items)-3*bodyBytes)
	hasRoom := r.getBodyBudget().reserveBytes(expansionBytes, maxBodyBudgetBytes)
	if !hasRoom {
		return nil, nil, newError(rule.CodeRateLimited, "the requests in progress exceed %d bytes", maxBodyBudgetBytes)
	}
	r.expansionBytes += expansionBytes
	return items, itemErrors, nil
}

func (s *Server) postTransfers(r *request) error {
	return s.withBody(r, []string{mediaJSON, mediaSSZ}, func(mediaType string, body []byte) error {
		if err := s.checkReady(); err != nil {
			return err
		}
		transfers, itemErrors, err := parseWithinBudget(s, r, len(body),
			func() ([]types.SignedTransfer, []error, error) { return parseTransfers(mediaType, body) })
		if err == nil {
			err = s.limitRate(r, len(transfers))
		}
		if err != nil {
			return err
		}
		statuses := processValid(transfers, itemErrors, s.submitter.submitTransfers)
		return r.writeStatuses(statuses)
	})
}

func parseID(text string) (types.TransferID, error) {
	id, err := types.ParseTransferID(text)
	if err != nil {
		return id, newError(rule.CodeMalformedRequest, "id: %v", err)
	}
	return id, nil
}

func parseIDItem(item json.RawMessage) (types.TransferID, error) {
	var text string
	_ = json.Unmarshal(item, &text) // An item of another type fails as the empty id.
	return parseID(text)
}

func (s *Server) getStatuses(ids []types.TransferID) []pool.Status {
	statuses := s.Core.Pool.GetStatuses(ids, s.checkReady())
	notReady := s.checkReady()
	for index, status := range statuses {
		isFinal := status.Stage >= pool.StageFinalized || rule.GetCode(status.Err) == rule.CodeHistoryUnavailable
		if notReady != nil && !isFinal {
			statuses[index] = pool.Status{ID: status.ID, Err: notReady}
		}
	}
	return statuses
}

func (s *Server) getTransfer(r *request) error {
	id, err := parseID(r.PathValue("id"))
	if err != nil {
		return err
	}
	status := &s.getStatuses([]types.TransferID{id})[0]
	if status.Err != nil {
		return status.Err
	}
	return r.writeFinalizable(json.RawMessage(closeList(appendStatusFields([]byte("{"), status), '}')), status.Stage >= pool.StageFinalized)
}

// statusPartLength ids are looked up and answered at a time. That bounds a query's memory, and the
// time for which it delays an import.
const statusPartLength = 512

func (s *Server) postStatusQuery(r *request) error {
	return s.withBody(r, []string{mediaJSON}, func(_ string, body []byte) error {
		ids, itemErrors, err := parseWithinBudget(s, r, len(body), func() ([]types.TransferID, []error, error) { return parseArray(body, parseIDItem) })
		if err != nil {
			return err
		}
		list := r.startList()
		for start := 0; start < len(ids); start += statusPartLength {
			end := min(start+statusPartLength, len(ids))
			list.addStatuses(processValid(ids[start:end], itemErrors[start:end], s.getStatuses))
		}
		return list.finishResponse(nil)
	})
}

func (s *Server) postOperation(r *request) error {
	return s.withBody(r, []string{mediaSSZ}, func(_ string, body []byte) error {
		if err := s.checkReady(); err != nil {
			return err
		}
		signed, err := ssz.Decode[types.SignedOperation](body)
		if err != nil {
			return newError(rule.CodeMalformedRequest, "the body is not a SignedOperation: %v", err)
		}
		err = s.Core.Submit(gossip.TopicOperation, body)
		if rule.GetCode(err) == rule.CodeRateLimited {
			return err
		}
		if err != nil && rule.GetCode(err) != rule.CodeDuplicate {
			r.writeError(http.StatusBadRequest, err)
			return nil
		}
		s.Core.Gossip.Operations.KeepUntilFinal(&signed.Operation)
		return r.writeData(object{"root": types.Root(ssz.Root(&signed.Operation))})
	})
}
