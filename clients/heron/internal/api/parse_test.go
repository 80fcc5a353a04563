package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

var validItem = `{"sender":"1","recipient":"2","amount":"3","nonce":"4","previous_hash":"0x00000000000000AB","expiry_slot":"5","other":[1e999],` +
	`"reference":"0x` + strings.Repeat("00", 16) + `","signature":"0x` + strings.Repeat("00", 64) + `"}`

func TestParseTransfers(t *testing.T) {
	replace := func(old, replacement string) string {
		return "[" + strings.Replace(validItem, old, replacement, 1) + "]"
	}
	for body, expected := range map[string]rule.Code{
		replace("", ""): "", replace(`"3"`, `"18446744073709551616"`): "amount_overflow", replace(`"3"`, `3`): "malformed_transfer",
		replace(`"4"`, `"18446744073709551616"`): "malformed_transfer", replace(`"3"`, `"-3"`): "malformed_transfer",
		replace("sender", "Sender"): "malformed_transfer", replace("AB", "A"): "malformed_transfer", "[null]": "malformed_transfer",
		"[]": "malformed_request", validItem: "malformed_request", replace("", "") + "]": "malformed_request", "[" + validItem: "malformed_request",
		"[" + strings.Repeat("0,", maxBatchItems) + "0]": "batch_too_large",
	} {
		transfers, itemErrors, err := parseTransfers(mediaJSON, []byte(body))
		if err == nil {
			err = itemErrors[0]
		}
		if rule.GetCode(err) != expected || err == nil && (transfers[0].Transfer.Amount != 3 || transfers[0].Transfer.PreviousHash[7] != 0xab) {
			t.Errorf("body=%.120s: error=%v, expected code %q", body, err, expected)
		}
	}
}

func TestStreamedStatusesAreValidJSON(t *testing.T) {
	statuses := make([]pool.Status, 1000)
	statuses[1] = pool.Status{Stage: pool.StageFinalized, Inclusion: &store.Inclusion{Result: 2, BlockPosition: types.NewPlainPosition(7)}}
	statuses[2].Err = rule.NewError("SUBMIT-7", rule.CodeNonceGap, "quote=%q", `"`)
	recorder := httptest.NewRecorder()
	_ = (&request{Request: new(http.Request), writer: recorder}).writeStatuses(statuses)
	var response struct{ Data []map[string]any }
	if err := json.Unmarshal(recorder.Body.Bytes(), &response); err != nil || len(response.Data) != len(statuses) {
		t.Fatalf("error=%v with %d items, expected %d", err, len(response.Data), len(statuses))
	}
	if final, gap := response.Data[1], response.Data[2]; final["reason"] != "insufficient_funds" ||
		final["block_slot"] != "7" || gap["retryable"] != true || gap["status"] != nil {
		t.Fatalf("items are %v and %v", final, gap)
	}
}

func FuzzParsers(f *testing.F) {
	for _, seed := range []string{"[" + validItem + "]", "3-4", "application/*;q=0.5", "0x" + strings.Repeat("00", 48)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		acceptsSSZ(text)
		_, _ = parseID(text)
		if transfers, itemErrors, err := parseTransfers(mediaJSON, []byte(text)); err == nil &&
			(!json.Valid([]byte(text)) || len(transfers) != len(itemErrors)) {
			t.Fatalf("text=%q was accepted with %d items and %d verdicts", text, len(transfers), len(itemErrors))
		}
		if parsed, _, err := parseCursor(text); err == nil {
			if again, _, _ := parseCursor(parsed.String()); again != parsed {
				t.Fatalf("cursor=%v parses as %v", parsed, again)
			}
		}
	})
}
