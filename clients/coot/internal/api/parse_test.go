package api

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func formatTransfer(amount string) string {
	return fmt.Sprintf(`{"sender":"1","recipient":"2","amount":%s,"nonce":"4","previous_hash":"0x%s","expiry_slot":"5","reference":"0x%s","signature":"0x%s"}`,
		amount, strings.Repeat("Ab", 8), strings.Repeat("cd", 16), strings.Repeat("ef", 64))
}

func TestParseTransferAmounts(t *testing.T) {
	for amount, expected := range map[string]string{
		`"3"`: "", `"003"`: "", `"3","Amount":"9","extra":1e999`: "", `"18446744073709551616"`: "amount_overflow",
		`3`: "malformed_transfer", `"-3"`: "malformed_transfer", `"+3"`: "malformed_transfer", `"3.0"`: "malformed_transfer", `""`: "malformed_transfer",
		`null`: "malformed_transfer", `"99999999999999999999x9"`: "malformed_transfer",
	} {
		signed, itemError := parseTransfer(json.RawMessage(formatTransfer(amount)))
		if itemError == nil && (expected != "" || signed.Transfer.Amount != 3) || itemError != nil && string(itemError.Error) != expected {
			t.Errorf("SUBMIT-1: amount=%s gives %d and error=%+v, expected %q", amount, signed.Transfer.Amount, itemError, expected)
		}
	}
}

func TestIsAcceptable(t *testing.T) {
	for accept, expected := range map[string]bool{
		"": true, "*/*": true, "application/*": true, "application/json": false, "application/octet-stream;q=0, */*": false,
		"application/json;q=0.9, application/octet-stream;q=1": true,
	} {
		if actual := isAcceptable(accept, mediaSSZ); actual != expected {
			t.Errorf("Accept=%q gives %t, expected %t", accept, actual, expected)
		}
	}
}

func FuzzParseBatch(f *testing.F) {
	id := `"0x` + strings.Repeat("1f", 48) + `"`
	for _, seed := range []string{"[" + formatTransfer(`"3"`) + ",null,7]", "[]", "[1,]", "[1]]", "[1", `["0x00"]`,
		"[" + id + ",\n " + id + "]\n", "[" + id + ",]", "[" + id + ",7]", "[" + id + "]x"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var elements []json.RawMessage
		isValid := json.Unmarshal(body, &elements) == nil && checkBatchLength(len(elements)) == nil
		transfers, transfersErr := parseTransfers(mediaJSON, body)
		ids, idsErr := parseIDs(body)
		if expected, _ := parseJSONBatch(body, parseID); !slices.Equal(ids.items, expected.items) {
			t.Fatalf("ids=%v, expected %v", ids.items, expected.items)
		}
		if (transfersErr == nil) != isValid || (idsErr == nil) != isValid {
			t.Fatalf("errors=%v and %v, expected valid=%t", transfersErr, idsErr, isValid)
		}
		if isValid && (len(transfers.items)+len(transfers.malformed) != len(elements) || len(ids.items)+len(ids.malformed) != len(elements)) {
			t.Fatalf("transfers=%+v ids=%+v, expected %d items each", transfers, ids, len(elements))
		}
		if binary, err := parseTransfers(mediaSSZ, body); err == nil && len(binary.items)*types.SignedTransferBytes != len(body) {
			t.Fatalf("transfer_count=%d for %d bytes", len(binary.items), len(body))
		}
	})
}

func FuzzParseText(f *testing.F) {
	for _, seed := range []string{"12-3", "Bearer 0x" + strings.Repeat("01", 153), "a/b;q=x"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		isAcceptable(text, mediaSSZ)
		if _, isWellFormed := parseToken(text); isWellFormed && len(text) < len("Bearer ")+306 {
			t.Fatalf("token=%q is accepted", text)
		}
		if parsed, err := parseCursor(text, "-00"); err == nil {
			if again, _ := parseCursor(fmt.Sprintf("%d-%d-00", parsed.position.Encoded, parsed.index), "-00"); again != parsed {
				t.Fatalf("cursor=%q gives %v and then %v", text, parsed, again)
			}
		}
	})
}
