package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/node"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

var validTransfer = fmt.Sprintf(`{"sender":"1","recipient":"2","amount":"3","nonce":"4",`+
	`"previous_hash":"0x%s","expiry_slot":"5","reference":"0x%s","signature":"0x%s","other":[]}`,
	strings.Repeat("Ab", 8), strings.Repeat("00", 16), strings.Repeat("11", 64))

func TestTransferFormsHaveTheirCodes(t *testing.T) {
	for _, test := range []struct {
		old, replacement string
		code             types.Code
	}{
		{`[]`, `1e999`, ""},
		{"", "", ""},
		{`"3"`, `"18446744073709551616"`, "amount_overflow"},
		{`"4"`, `"18446744073709551616"`, "malformed_transfer"},
		{`"3"`, `"99999999999999999999x"`, "malformed_transfer"},
		{`"3"`, `3`, "malformed_transfer"},
		{`"3"`, `"-3"`, "malformed_transfer"},
		{`"sender"`, `"Sender"`, "malformed_transfer"},
		{`0xAb`, `0x`, "malformed_transfer"},
	} {
		record, err := parseTransfer([]byte(strings.Replace(validTransfer, test.old, test.replacement, 1)))
		if types.GetCode(err) != test.code || err == nil && (record.GetSenderNonce() != types.SenderNonce{Sender: 1, Nonce: 4} || record.GetAmount() != 3) {
			t.Errorf("%s as %s: error=%v, expected code %q", test.old, test.replacement, err, test.code)
		}
	}
}

func FuzzParseTransfers(f *testing.F) {
	f.Add([]byte("[" + validTransfer + ",{},7]"))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, mediaType := range []string{mediaJSON, mediaSSZ} {
			transfers, itemErrors, err := parseTransfers(body, mediaType)
			validCount := 0
			for _, itemErr := range itemErrors {
				if itemErr == nil {
					validCount++
				}
			}
			if err == nil && (validCount != transfers.Len() || len(itemErrors) > maxBatchItems) {
				t.Fatalf("transfers=%d of items=%d, expected %d", transfers.Len(), len(itemErrors), validCount)
			}
		}
	})
}

func FuzzParseCursor(f *testing.F) {
	f.Add("12-3")
	f.Add("549755814017-0-0000000000000000")
	served := &node.Node{Network: types.NewNetwork(types.Config{SlotDurationMs: 1000}, types.Root{})}
	served.Clock = func() int64 { return 1 << 40 }
	parseCursor := (&call{Server: &Server{node: served}}).parseCursor
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parseCursor(text); err == nil {
			if again, err := parseCursor(fmt.Sprintf("%d-%d", parsed.position, parsed.index)); err != nil || again != parsed {
				t.Fatalf("cursor=%q does not survive formatting", text)
			}
		}
	})
}

func TestArrayLimitPrecedesItsSyntax(t *testing.T) {
	for body, expected := range map[string]types.Code{
		"[1 ]\n": "", "[1": types.CodeMalformedRequest, "[1]]": types.CodeMalformedRequest, "[1,]": types.CodeMalformedRequest,
		"[" + strings.Repeat("{},", maxBatchItems+1): types.CodeBatchTooLarge,
	} {
		_, err := parseArray([]byte(body), func(json.RawMessage) error { return nil })
		actual, _ := errors.AsType[*apiError](err)
		if cmp.Or(actual, new(apiError)).Identifier != expected {
			t.Errorf("body=%.20q: error=%v, expected code %q", body, err, expected)
		}
	}
}

func TestQueryValuesOutsideTheirRangeAreRefused(t *testing.T) {
	server := startServer(t)
	for target, expected := range map[string]int{
		"peers?state=connected,connecting&direction=inbound&direction=outbound": 200, "peers?state=open": 400, "peers?direction=inbound,both": 400,
		"health?syncing_status=200": 200, "health?syncing_status=199": 400,
	} {
		expectStatus(t, server, "GET /eth/v1/node/"+target+" HTTP/1.1\r\nHost: localhost\r\n\r\n", expected)
	}
}

func TestUnknownFieldsShareOneEntry(t *testing.T) {
	var values fieldValues
	if err := json.Unmarshal([]byte(`{"a":1,"nonce":"2","b":{},"c":3}`), &values); err != nil || len(values) != 2 {
		t.Errorf("entries=%d and error=%v, expected 2", len(values), err)
	}
}

func TestPendingAnswerHasTheEncodingOfEveryOther(t *testing.T) {
	pending := &pool.Answer{ID: types.TransferID{1, 0xab}, Status: pool.StatusPending}
	if actual, expected := string(appendAnswer(nil, pending)), string(appendJSON(nil, formatAnswer(pending))); actual != expected {
		t.Errorf("answer=%s, expected %s", actual, expected)
	}
}
