package instant

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
)

// The ExternalStatusReason1Code values that a gateway gives.
const (
	reasonTimeout       = "AB05"
	reasonWrongCreditor = "AC03"
	reasonForbidden     = "AG01"
	reasonDuplicate     = "AM05"
	reasonWrongAmount   = "AM09"
	reasonCancelled     = "DS02"
	reasonFutureTime    = "DT01"
	reasonInvalid       = "FF01"
	reasonUnknown       = "MS03"
	reasonLate          = "TM01"
)

// maxCauseLength bounds text from another bank that a gateway keeps and repeats.
const maxCauseLength = 300

var reasonPattern = regexp.MustCompile(`^[A-Z0-9]{4}$`)

// refusal is why a payment is voided. It is never an outcome by itself: another gateway may have paid.
type refusal struct {
	Reason string `json:"reason"`
	// Cause may quote a message, so it is never logged.
	Cause string `json:"cause"`
}

func newRefusal(reason, format string, values ...any) *refusal {
	return &refusal{reason, fmt.Sprintf("%.*s", maxCauseLength, fmt.Sprintf(format, values...))}
}

// answer is a gateway's response to another's request. It has exactly one of its fields.
type answer struct {
	// Code is the acceptance code of a payment or a return, and 0 for any other message.
	Code    *uint32  `json:"code,string,omitempty"`
	Refusal *refusal `json:"refusal,omitempty"`
}

// parseAnswer ignores unknown fields, because banks upgrade their gateways at different times.
func parseAnswer(body []byte) (parsed answer, err error) {
	if err := json.Unmarshal(body, &parsed); err != nil || (parsed.Code == nil) == (parsed.Refusal == nil) {
		return answer{}, errors.New("its answer is not JSON with either a code or a refusal")
	}
	if parsed.Refusal != nil {
		if !reasonPattern.MatchString(parsed.Refusal.Reason) {
			parsed.Refusal.Reason = reasonUnknown
		}
		parsed.Refusal = newRefusal(parsed.Refusal.Reason, "the other bank has refused: %s", parsed.Refusal.Cause)
	}
	return parsed, nil
}

// decodeStrictly refuses unknown fields, and anything after the value.
func decodeStrictly(body []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "the body is not the expected JSON object: %.200v", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "the body continues after its JSON object")
	}
	return nil
}

// ParseItem parses an item that a bank has stored.
func ParseItem(body []byte) (item gatewayapi.InboxItem, err error) {
	err = decodeStrictly(body, &item)
	return item, err
}

// ParseDecision parses a bank's answer to an item.
func ParseDecision(body []byte) (decision gatewayapi.InboxDecision, err error) {
	if err := decodeStrictly(body, &decision); err != nil {
		return decision, err
	}
	isRefusal := decision.Decision == gatewayapi.DecisionRefuse && reasonPattern.MatchString(decision.Reason)
	if !isRefusal && decision != (gatewayapi.InboxDecision{Decision: gatewayapi.DecisionAccept}) {
		return decision, gatewayapi.NewError(gatewayapi.ErrMalformedRequest,
			`decision=%.20q and reason=%.20q, expected "accept" without a reason, or "refuse" with an ISO 20022 code such as "AC04"`, decision.Decision, decision.Reason)
	}
	return decision, nil
}
