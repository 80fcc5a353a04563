package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestReturnMustNameTheOriginalsBanksAndAmount(t *testing.T) {
	runWithBanks(t, func(t *testing.T, b *instantBanks) {
		payer := b.gateways[1][0]
		payer.answerItems(acceptance)
		reader := b.gateways[0][0].answerItems(acceptance)
		b.gateways[0][0].checkOutcome(postInstant, formatInstantMessage(0), "ACSC")
		formatAgent := func(name, bic string) string {
			return "<" + name + "><FinInstnId><BICFI>" + bic + "</BICFI></FinInstnId></" + name + ">"
		}
		line, message := formatReturn(1, "7.50")
		addElements := func(elements string) string { return strings.Replace(message, "</TxInf>", elements+"</TxInf>", 1) }
		for elements, expected := range map[string]string{
			formatAgent("InstdAgt", "CCCCDEFF"): "InstdAgt has account=2", formatAgent("InstgAgt", "AAAADEFF"): "InstgAgt has account=0",
			formatAgent("InstdAgt", "DDDDDEFF"): "not in the --mapping file", `<OrgnlIntrBkSttlmAmt Ccy="EUR">7.50</OrgnlIntrBkSttlmAmt>`: "12.50",
			`<OrgnlIntrBkSttlmAmt Ccy="USD">12.50</OrgnlIntrBkSttlmAmt>`: "USD", "<TstInd>true</TstInd>": "TstInd",
		} {
			payer.checkResponse(line, addElements(elements), http.StatusBadRequest, expected)
		}
		// The mapping names one account for a bank that may have several.
		payer.checkOutcome(line, addElements(`<OrgnlIntrBkSttlmAmt Ccy="EUR">12.50</OrgnlIntrBkSttlmAmt>`+
			formatAgent("InstgAgt", "BBBBDEFF")+formatAgent("InstdAgt", "AAAADEFF002")), "ACSC")
		if count := len(reader.listItems()); count != 1 {
			t.Errorf("item count=%d, expected only the correct return", count)
		}
	})
}

// A payer of release 0.4.0 sends what this one refuses. The envelope is no part of an item's id.
func TestBeneficiaryRefusesWhatAPayerRefuses(t *testing.T) {
	runWithBanks(t, func(t *testing.T, b *instantBanks) {
		reader := b.gateways[1][0].answerItems(acceptance)
		message := formatInstantMessage(0, "</SttlmMtd>", "</SttlmMtd><ClrSys><Cd>TGT</Cd></ClrSys>")
		b.gateways[0][0].checkOutcome(postInstant+"?clearing_system=TGT&envelope_element=Queue&envelope_element=Branch",
			"<Envelope><Queue>7</Queue><Branch>7</Branch>"+message+"</Envelope>", "ACSC")
		for _, header := range []string{"<BizSvc>swift.finplus!pc</BizSvc>", "<BizPrcgDt>" + time.Now().AddDate(0, 1, 0).Format(time.DateOnly) + "</BizPrcgDt>"} {
			answer := b.sendItem(0, reader.listItems()[0], "<Envelope><AppHdr>"+header+"</AppHdr>"+message+"</Envelope>")
			if !strings.Contains(answer, "FF01") {
				t.Errorf("header=%s: answer=%s, expected FF01", header, answer)
			}
		}
	})
}
