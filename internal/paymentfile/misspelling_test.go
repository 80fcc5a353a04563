package paymentfile

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

// describeAcceptedPayment returns the empty string for a refused file.
func describeAcceptedPayment(text string, options Options) string {
	file, err := readString(text, options)
	if err != nil || file.Payments[0].Restriction != nil {
		return ""
	}
	payment := file.Payments[0]
	return fmt.Sprint(payment.UETR, payment.Sender, payment.Recipient, payment.Amount, payment.GetDetails().DeadlineMs)
}

func TestMisspeltElementNeverChangesPayment(t *testing.T) {
	const (
		member  = "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>011104238</MmbId></ClrSysMmbId>"
		account = "<%[1]s><Id><IBAN>%[2]s</IBAN></Id></%[1]s>"
	)
	options := newOptions(t)
	requireNoError(t, options.Mapping.addRow(":011104238", "5"))
	requireNoError(t, options.Mapping.addRow("DE02120300000000202051", "1"))
	for name, test := range map[string]struct {
		text       string
		isAccepted bool
	}{
		"deadline": {editPacs("<!--transaction-->", formatTimeLimit("RjctTm", "16:00:00Z")), true},
		"derived UETR": {strings.NewReplacer("<UETR>U1</UETR>", "", "<!--transaction-->",
			fmt.Sprintf(account, "DbtrAcct", "DE02120300000000202051")).Replace(envelopedPacs), true},
		"clearing member":     {editPacs("<BICFI>BBBBFRPP</BICFI>", member), true},
		"ambiguous recipient": {editPacs("<!--transaction-->", fmt.Sprintf(account, "CdtrAcct", "DE89370400440532013000")), false},
		"copy":                {editPacs("<!--application-->", "<CpyDplct>COPY</CpyDplct>"), false},
		"future date":         {editPacs("<!--application-->", "<BizPrcgDt>2026-03-11T00:00:00Z</BizPrcgDt>"), false},
	} {
		t.Run(name, func(t *testing.T) {
			expected := describeAcceptedPayment(test.text, options)
			if (expected != "") != test.isAccepted {
				t.Fatalf("payment=%q, expected isAccepted=%t", expected, test.isAccepted)
			}
			for _, match := range regexp.MustCompile(`</(\w+)>`).FindAllStringSubmatch(test.text, -1) {
				element := match[1]
				for _, misspelling := range []string{strings.ToLower(element), element[1:], element + "x"} {
					text := regexp.MustCompile(`(</?)`+element+`\b`).ReplaceAllString(test.text, "${1}"+misspelling)
					if actual := describeAcceptedPayment(text, options); actual != "" && actual != expected {
						t.Errorf("%s as %s: payment=%q, expected a refusal or %q", element, misspelling, actual, expected)
					}
				}
			}
		})
	}
}

// A restriction, unlike an error, still lets a file that was paid report its results.
func TestRestrictUnreadContent(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"UETR>", "Uetr>", "PmtId/Uetr"},
		{"</TxId><UETR>U1</UETR>", "<UETR>U1</UETR></TxId>", "TxId/UETR"},
		{"<UETR>U1</UETR>", "U1", "PmtId="},
		{"<!--transaction-->", "<SttlmTmReq>09:00:00Z</SttlmTmReq>", "SttlmTmReq="},
	} {
		requireError(t, readEdited(t, test.original, test.replacement).Restriction, test.expected)
	}
}

func TestRefuseAdviceCodeWithoutChoiceElement(t *testing.T) {
	requireError(t, findRefusal(editPacs("<!--transaction-->", "<PmtTpInf><LclInstrm>ADV</LclInstrm></PmtTpInf>"), newOptions(t)), "advice")
}

func TestRefuseMisspeltColumn(t *testing.T) {
	const header, row = "uetr,sender,recipient,amount,currency,value_date,format_version", "\nU1,1,2,12.50,EUR,2026-03-10,1\n"
	options := newOptions(t)
	requireNoError(t, findRefusal(header+row, options))
	for index := range header {
		for original, replacement := range map[string]string{"EUR": "USD", "03-10": "03-11", ",1\n": ",2\n"} {
			text := header[:index] + header[index+1:] + strings.Replace(row, original, replacement, 1)
			if findRefusal(text, options) == nil {
				t.Errorf("file=%q is accepted, expected a refusal", text)
			}
		}
	}
}

func TestMarkersDoNotResetEnvelopeSizeLimit(t *testing.T) {
	for _, marker := range []string{"<CpyInd>false</CpyInd>", "<Rltd/>", "<AppHdr/>"} {
		header := "<Header>" + strings.Repeat(strings.Repeat("x", maxElementBytes/4)+marker, 6) + "</Header>"
		_, err := readString(editPacs("<!--envelope-->", header), newOptions(t))
		requireError(t, err, "exceeds the limit")
	}
}
