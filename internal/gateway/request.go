package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

var stageByWait = map[gatewayapi.Wait]outbox.Stage{
	gatewayapi.WaitAcknowledged: outbox.StageAcknowledged,
	gatewayapi.WaitIncluded:     outbox.StageIncluded,
	gatewayapi.WaitFinalized:    outbox.StageFinalized,
}

// repeatableParameters are the query parameters that gateway.openapi.yaml declares as arrays.
var repeatableParameters = []string{"ignore_column", "clearing_system", "envelope_element"}

// parameters parses a request's path and query, and keeps the first error.
type parameters struct {
	request *http.Request
	query   url.Values
	err     error
}

func newParameters(request *http.Request) *parameters {
	return &parameters{request: request, query: request.URL.Query()}
}

func (p *parameters) recordError(cause error) {
	if p.err == nil && cause != nil {
		p.err = gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "%v", cause)
	}
}

func (p *parameters) parseUETR() sdk.UETR {
	uetr, err := sdk.ParseUETR(p.request.PathValue("uetr"))
	p.recordError(err)
	return uetr
}

// parseChoice returns "" for a parameter that is absent.
func parseChoice[T ~string](p *parameters, name string, choices ...T) T {
	value := T(p.query.Get(name))
	if p.query.Has(name) && !slices.Contains(choices, value) {
		p.recordError(fmt.Errorf("%s=%.40q, expected one of %q", name, value, choices))
	}
	return value
}

func (p *parameters) parseBoolean(name string) bool {
	return parseChoice(p, name, "true", "false") == "true"
}

func (p *parameters) parseStage(defaultStage outbox.Stage) outbox.Stage {
	wait := parseChoice(p, "wait", gatewayapi.WaitAcknowledged, gatewayapi.WaitIncluded, gatewayapi.WaitFinalized)
	if wait == "" {
		return defaultStage
	}
	return stageByWait[wait]
}

func (p *parameters) parseInteger(name string, defaultValue, minimum, maximum uint64) uint64 {
	if !p.query.Has(name) {
		return defaultValue
	}
	value, err := strconv.ParseUint(p.query.Get(name), 10, 64)
	if err != nil || value < minimum || value > maximum {
		p.recordError(fmt.Errorf("%s=%.40q, expected an integer in %d..%d", name, p.query.Get(name), minimum, maximum))
	}
	return value
}

// parseMember needs the parameter only if the gateway serves several members.
func (p *parameters) parseMember(name string, members []uint64) uint64 {
	member := p.parseInteger(name, members[0], 0, math.MaxUint64)
	if !slices.Contains(members, member) || len(members) > 1 && !p.query.Has(name) {
		p.recordError(fmt.Errorf("%s=%.40q, expected one of %v", name, p.query.Get(name), members))
	}
	return member
}

func (p *parameters) parseRequiredInteger(name string, maximum uint64) uint64 {
	if !p.query.Has(name) {
		p.recordError(fmt.Errorf("query parameter %s is missing", name))
	}
	return p.parseInteger(name, 0, 0, maximum)
}

// parseCursor refuses an empty cursor, which would silently repeat every credit.
func (p *parameters) parseCursor() (cursor sdk.Cursor) {
	if p.query.Has("cursor") {
		p.recordError(cursor.UnmarshalText([]byte(p.query.Get("cursor"))))
	}
	return cursor
}

func readBody(writer http.ResponseWriter, request *http.Request, maxBytes int64) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, gatewayapi.NewError(gatewayapi.ErrTooLarge, "the body exceeds the limit of %d bytes", maxBytes)
	}
	if err != nil {
		return nil, gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "%v", err)
	}
	return body, nil
}

func readOrder(writer http.ResponseWriter, request *http.Request) (gatewayapi.Order, error) {
	body, err := readBody(writer, request, maxOrderBytes)
	if err != nil {
		return gatewayapi.Order{}, err
	}
	order, err := parseOrder(body)
	if err != nil {
		return order, gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "%v", err)
	}
	return order, nil
}

// parseOrder is stricter than json.Unmarshal, which would take a missing sender for account 0,
// the last of two amounts, and an unknown field such as a currency or a date for no condition at all.
func parseOrder(body []byte) (order gatewayapi.Order, err error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	opening, _ := decoder.Token()
	if !json.Valid(body) || opening != json.Delim('{') {
		return order, errors.New("the body is not a JSON object")
	}
	unsetFields := map[json.Token]*uint64{"sender": &order.Sender, "recipient": &order.Recipient, "amount": &order.Amount, "expiry_slot": &order.ExpirySlot}
	for decoder.More() {
		name, _ := decoder.Token() // A failure gives nil, which is refused below.
		value, _ := decoder.Token()
		field := unsetFields[name]
		if field == nil {
			return order, fmt.Errorf("field=%.40q is unknown or repeated, expected sender, recipient, amount and optionally expiry_slot", name)
		}
		text, _ := value.(string)
		*field, err = strconv.ParseUint(text, 10, 64)
		if err != nil || strconv.FormatUint(*field, 10) != text {
			return order, fmt.Errorf(`%s=%.40v, expected a string of decimal digits below 2^64 without leading zeros, such as "1250"`, name, value)
		}
		delete(unsetFields, name)
	}
	for _, name := range []string{"sender", "recipient", "amount"} {
		if unsetFields[name] != nil {
			return order, fmt.Errorf("field %s is missing", name)
		}
	}
	if unsetFields["expiry_slot"] == nil && order.ExpirySlot == 0 {
		return order, errors.New("expiry_slot=0, expected a positive slot, or no field for no expiry")
	}
	return order, nil
}
