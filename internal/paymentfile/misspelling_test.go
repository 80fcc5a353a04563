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
		"deadline":            {editPacs("<!--transaction-->", formatTimeLimit("RjctTm", "16:00:00Z")), true},
		"derived UETR":        {strings.NewReplacer("<UETR>U1</UETR>", "", "<!--transaction-->", fmt.Sprintf(account, "DbtrAcct", "DE02120300000000202051")).Replace(envelopedPacs), true},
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

func TestRestrictEnvelopeWithReportStatus(t *testing.T) {
	for _, header := range []string{
		"<Header><Outcome>REJECTED</Outcome></Header>", "<Header><Status>abgelehnt</Status></Header>", "<MsgHdr><Sts><Cd>RJCT</Cd></Sts></MsgHdr>",
		"<Header><Type>Nack</Type></Header>", "<Header><ErrorCode>T13</ErrorCode></Header>", `<Header status="failed"/>`, "<Header><Rejected>true</Rejected></Header>",
	} {
		requireError(t, readEdited(t, "<!--envelope-->", header).Restriction, "may mark a report")
	}
	requireError(t, readEdited(t, "<Envelope>", `<Envelope type="rejection">`).Restriction, "may mark a report")
}

func TestReadOrdinaryHeaders(t *testing.T) {
	for _, header := range []string{
		"<Header><Status>NEW</Status><ErrorCode>0000</ErrorCode><Rejected>false</Rejected><Result/></Header>",
		"<Header><Sender>Returned Goods Ltd</Sender><SignatureResult>Success</SignatureResult><ErrorQueue>Q1</ErrorQueue></Header>",
		`<Header xmlns:status="urn:example" version="2"/>`,
		"<AppHdr><MsgRef>R1</MsgRef><CrDate>2026-03-10T08:00:00Z</CrDate></AppHdr>",
	} {
		requireNoError(t, readEdited(t, "<!--envelope-->", header).Restriction)
	}
}

func TestRestrictEnvelopeWithNestedStatus(t *testing.T) {
	const refusal = "may mark a report"
	for field, expected := range map[string]string{
		"<Error><Code>AM04</Code><Text>Insufficient funds</Text></Error>":                   refusal,
		"<Error><Text>Insufficient funds</Text><Retry>false</Retry></Error>":                refusal,
		"<Rejection><Reason>AC04</Reason></Rejection>":                                      refusal,
		"<Status><Code>ERROR</Code></Status>":                                               refusal,
		"<Sts><Cd>NEW</Cd><Rsn><Prtry>AC04</Prtry></Rsn></Sts>":                             refusal,
		"<Result><Status>OK</Status><Error><Text>Closed</Text></Error></Result>":            refusal,
		`<Status code="ERROR"/>`:                                                            refusal,
		`<Error description="Closed"/>`:                                                     refusal,
		"<Rejected/>":                                                                       refusal,
		"<Returned>true</Returned>":                                                         refusal,
		"<Status><Time>08:00</Time><Code>NEW</Code></Status>":                               "",
		"<Result><Status>OK</Status><Time>08:00</Time></Result>":                            "",
		`<Status time="08:00">NEW</Status>`:                                                 "",
		`<Status code="NEW"/><Code>X1</Code>`:                                               "",
		"<Error><Code>0</Code><Text>No error</Text></Error>":                                "",
		"<Error><Code/><Text/></Error>":                                                     "",
		`<Rejection xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:nil="true"/>`: "",
	} {
		t.Run(field, func(t *testing.T) {
			checkRefusals(t, newOptions(t), map[string]string{editPacs("<!--envelope-->", "<Header>"+field+"</Header>"): expected})
			if expected != "" && findRefusal(editPacs("<!--application-->", field), newOptions(t)) == nil {
				t.Error("the field is accepted in AppHdr, expected a refusal")
			}
		})
	}
}

func TestSchemaInstanceAttributesHideNoReport(t *testing.T) {
	const refusal = "may mark a report"
	for field, expected := range map[string]string{
		`<Rejection><Description>Closed</Description><Contact xsi:nil="true"/></Rejection>`: refusal,
		`<Error><Message>Blocked</Message><Reason xsi:nil="true"/></Error>`:                 refusal,
		`<Message xsi:type="Rejection"/>`:                                                   refusal,
		`<Message xsi:type="bank:Rejection"/>`:                                              refusal,
		`<Rejection xsi:type="Rejection" xsi:nil="true"/>`:                                  "",
		`<Error><Code xsi:nil="true"/></Error>`:                                             "",
		`<Status xsi:type="xs:string"/>`:                                                    "",
	} {
		t.Run(field, func(t *testing.T) {
			header := `<Header xmlns:xsi="` + schemaInstanceNamespace + `">` + field + "</Header>"
			checkRefusals(t, newOptions(t), map[string]string{editPacs("<!--envelope-->", header): expected})
		})
	}
}

func TestRefuseMarkersInAttributesAndChildren(t *testing.T) {
	const refusal = "may mark a report"
	for field, expected := range map[string]string{
		`<Mode TstInd="true"/>`:                                         "marks a test",
		`<Mode TstCode="T"/>`:                                           "marks a test",
		`<Mode CpyDplct="COPY"/>`:                                       "for information only",
		"<BizSvc><Cd>TEST</Cd></BizSvc>":                                "marks an advice or a test",
		"<Rejected><Reason>NONE</Reason></Rejected>":                    refusal,
		`<Cancellation Status="Approved"/>`:                             refusal,
		"<Cancellation>Approved</Cancellation>":                         refusal,
		"<Rejection><Status>NEW</Status></Rejection>":                   refusal,
		`<Mode TstInd="false" TstCode="P" BizSvc="swift.cbprplus.02"/>`: "",
		`<Rltd CpyDplct="COPY"/>`:                                       "",
		`<Rejected value="false"/><Returned>N</Returned>`:               "",
	} {
		t.Run(field, func(t *testing.T) {
			checkRefusals(t, newOptions(t), map[string]string{editPacs("<!--envelope-->", "<Header>"+field+"</Header>"): expected})
		})
	}
}

func TestMarkersDoNotResetEnvelopeSizeLimit(t *testing.T) {
	for _, marker := range []string{"<CpyInd>false</CpyInd>", "<Rltd/>", "<AppHdr/>"} {
		header := "<Header>" + strings.Repeat(strings.Repeat("x", maxElementBytes/4)+marker, 6) + "</Header>"
		_, err := readString(editPacs("<!--envelope-->", header), newOptions(t))
		requireError(t, err, "exceeds the limit")
	}
}

func TestRefuseMarkersInEverySubtree(t *testing.T) {
	for attribute, expected := range map[string]string{
		`TstInd="true"`:          "marks a test",
		`CpyDplct="COPY"`:        "for information only",
		`BizSvc="test"`:          "marks an advice or a test",
		`BizPrcgDt="2099-01-01"`: "BizPrcgDt",
		`Status="RJCT"`:          "may mark a report",
		`id="1" TstInd="false" Status="NEW" xmlns:status="urn:test"`: "",
	} {
		for name, message := range map[string]string{
			"AppHdr":      editPacs("<!--envelope-->", "<AppHdr><BizMsgIdr "+attribute+">B1</BizMsgIdr></AppHdr>"),
			"GrpHdr":      editPacs("<GrpHdr>", "<GrpHdr "+attribute+">"),
			"CdtTrfTxInf": editPacs("<CdtTrfTxInf>", "<CdtTrfTxInf "+attribute+">"),
			"PmtId":       editPacs("<PmtId>", "<PmtId "+attribute+">"),
		} {
			t.Run(name+" "+attribute, func(t *testing.T) { checkRefusals(t, newOptions(t), map[string]string{message: expected}) })
		}
	}
	for header, expected := range map[string]string{
		"<AppHdr><MktPrctc><Id>RJCT</Id></MktPrctc></AppHdr>":                       "may mark a report",
		`<Hdr><BizSvc Code="TEST"/></Hdr>`:                                          "marks an advice or a test",
		"<Hdr><BizSvc>RJCT</BizSvc></Hdr>":                                          "may mark a report",
		"<Hdr><BizSvc><TstInd>true</TstInd></BizSvc></Hdr>":                         "marks a test",
		"<Hdr><BizPrcgDt><Dt>2099-01-01</Dt></BizPrcgDt></Hdr>":                     "BizPrcgDt",
		`<AppHdr><Rltd><BizMsgIdr CpyDplct="COPY">RJCT</BizMsgIdr></Rltd></AppHdr>`: "",
	} {
		t.Run(header, func(t *testing.T) {
			checkRefusals(t, newOptions(t), map[string]string{editPacs("<!--envelope-->", header): expected})
		})
	}
}
