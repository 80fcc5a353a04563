package instant

import (
	"encoding/json"
	"testing"
	"unicode/utf8"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
)

func FuzzParseAnswer(f *testing.F) {
	for _, seed := range []string{`{"code":"7"}`, `{"refusal":{"reason":"</Cd>","cause":"a"}}`, `{"code":"7","refusal":{}}`, `{}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		parsed, err := parseAnswer(body)
		if err != nil || parsed.Code != nil && parsed.Refusal == nil {
			return
		}
		if parsed.Code != nil || !reasonPattern.MatchString(parsed.Refusal.Reason) || utf8.RuneCountInString(parsed.Refusal.Cause) > maxCauseLength {
			t.Fatalf("code=%v refusal=%+v, expected only a refusal, with a reason code and a bounded cause", parsed.Code, parsed.Refusal)
		}
	})
}

func FuzzParseDecision(f *testing.F) {
	for _, seed := range []string{`{"decision":"accept"}`, `{"decision":"refuse","reason":"AC04"}`,
		`{"decision":"accept","reason":"AC04"}`, `{"decision":"refuse"}`, `null`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		decision, err := ParseDecision(body)
		if err == nil && (decision.Decision == gatewayapi.DecisionAccept) != (decision.Reason == "") {
			t.Fatalf("decision=%+v, expected a reason exactly with a refusal", decision)
		}
	})
}

// Only the item that a message gives has that message's id, so no mutation may change the terms.
func FuzzReadItem(f *testing.F) {
	const text = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr><GrpHdr><CreDtTm>2026-03-10T09:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>` +
		`<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><TxInf><RtrdIntrBkSttlmAmt Ccy="EUR">1</RtrdIntrBkSttlmAmt></TxInf></PmtRtr></Document>`
	s := New(Options{Config: types.Config{SlotDurationMs: 6000}, Currency: paymentfile.Currency{Code: "EUR", Decimals: 2}})
	id := ReturnID{OriginalUETR: [16]byte{1}, Sender: 2, Number: 3}
	message, err := readReturn(text, s.getReadOptions(paymentfile.PartiesNone), id)
	if err != nil {
		f.Fatal(err)
	}
	expected := s.newReturnOrder(text, message, id, 4).item
	if _, err := s.readItem(expected, paymentfile.PartiesNone); err != nil {
		f.Fatal(err)
	}
	seed, _ := json.Marshal(expected)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, body []byte) {
		item, err := ParseItem(body)
		if err == nil {
			_, err = s.readItem(item, paymentfile.PartiesNone)
		}
		if err == nil && item.ID == expected.ID && *item.Terms != *expected.Terms {
			t.Fatalf("terms=%+v, expected %+v", *item.Terms, *expected.Terms)
		}
	})
}
