package paymentfile

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// envelopedPacs has an empty comment wherever a test inserts elements.
var envelopedPacs = "<Envelope><AppHdr><BizMsgIdr>B1</BizMsgIdr><!--application--></AppHdr>" + formatPacs(
	"<CreDtTm>2026-03-09T08:00:00Z</CreDtTm><NbOfTxs>1</NbOfTxs><IntrBkSttlmDt>2026-03-10</IntrBkSttlmDt><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"+
		"<!--group-->",
	"<CdtTrfTxInf><PmtId><InstrId>I1</InstrId><EndToEndId>E1</EndToEndId><TxId>X1</TxId><UETR>U1</UETR><ClrSysRef>C1</ClrSysRef></PmtId>"+
		`<IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt><!--transaction-->`+agents+"<Cdtr><Nm>Creditor</Nm></Cdtr></CdtTrfTxInf>") + "<!--envelope--></Envelope>"

// readEdited reads envelopedPacs after replacing pairs of strings.
func readEdited(t *testing.T, replacements ...string) Payment {
	t.Helper()
	file, err := readString(strings.NewReplacer(replacements...).Replace(envelopedPacs), newOptions(t))
	requireNoError(t, err)
	return file.Payments[0]
}

func formatTimeLimit(name, value string) string {
	return fmt.Sprintf("<SttlmTmReq><%[1]s>%[2]s</%[1]s></SttlmTmReq>", name, value)
}

func TestRefuseMessagesThatMustNotSettle(t *testing.T) {
	const advice = "<PmtTpInf><LclInstrm><Prtry>ADV</Prtry></LclInstrm></PmtTpInf>"
	longID := strings.Repeat("a", 36)
	for _, test := range []struct{ original, replacement, expected string }{
		{"CLRG", "COVE", `SttlmMtd="COVE"`},
		{"CLRG", "INDA", `SttlmMtd="INDA"`},
		{"CLRG", "INGA", `SttlmMtd="INGA"`},
		{"CLRG", "COVE</SttlmMtd><SttlmMtd>CLRG", "duplicate element SttlmMtd"},
		{"</SttlmInf>", "<InstgRmbrsmntAgt/></SttlmInf>", "SttlmInf/InstgRmbrsmntAgt is not supported"},
		{"<!--group-->", advice, "advice"},
		{"<!--transaction-->", advice, "advice"},
		{"<!--application-->", "<BizSvc>swift.cbprplus.adv.02</BizSvc>", "advice"},
		{"<!--application-->", "<BizSvc>TEST</BizSvc>", "a test"},
		{"<!--transaction-->", "<PmtTpInf><Condition/></PmtTpInf>", "PmtTpInf/Condition is not supported"},
		{"<!--application-->", "<CpyDplct>COPY</CpyDplct>", `CpyDplct="COPY"`},
		{"<!--application-->", "<CpyDplct>DUPL</CpyDplct>", `CpyDplct="DUPL"`},
		{"<!--envelope-->", "<AppHdr><CpyDplct>CODU</CpyDplct></AppHdr>", `CpyDplct="CODU"`},
		{"<!--envelope-->", "<TstCode>T</TstCode>", "test file"},
		{"<!--envelope-->", "<FIToFIPmtCxlReq><Assgnmt/></FIToFIPmtCxlReq>", "expected only pacs.008 or pacs.009"},
		{"<!--transaction-->", "<Condition/>", "CdtTrfTxInf/Condition is not supported"},
		{"<!--transaction-->", formatTimeLimit("RjctTm", "16:00:00"), "UTC offset"},
		{"<!--transaction-->", "<IntrBkSttlmDt>2026-03-11</IntrBkSttlmDt>", "expected the group header's"},
		{"2026-03-10<", "2026-03-100<", "YYYY-MM-DD"},
		{"08:00:00Z", "morning", "CreDtTm="},
		{"B1", longID, "BizMsgIdr="},
		{"M1", longID, "MsgId="},
		{"I1", longID, "InstrId="},
		{"E1", longID, "EndToEndId="},
		{"X1", longID, "TxId="},
		{"C1", longID, "ClrSysRef="},
	} {
		_, err := readString(strings.Replace(envelopedPacs, test.original, test.replacement, 1), newOptions(t))
		requireError(t, err, test.expected)
	}
}

func TestRestrictPaymentsForAnotherTime(t *testing.T) {
	requireNoError(t, readEdited(t).Restriction)
	requireNoError(t, readEdited(t, "<!--transaction-->", formatTimeLimit("FrTm", "13:00:00+01:00")).Restriction)
	requireError(t, readEdited(t, "<!--transaction-->", formatTimeLimit("FrTm", "13:00:01+01:00")).Restriction, "in the future")
	requireError(t, readEdited(t, "03-10", "03-11").Restriction, "--allow-future-dates")
	requireError(t, readEdited(t, "03-10", "03-09").Restriction, "--allow-past-dates")
	requireError(t, readEdited(t, "<!--application-->", "<BizPrcgDt>2026-03-11T00:00:00Z</BizPrcgDt>").Restriction, "BizPrcgDt=2026-03-11")
	for _, isFuture := range []bool{false, true} {
		options := newOptions(t)
		options.AllowFutureDates, options.AllowPastDates = isFuture, !isFuture
		for date, isAllowed := range map[string]bool{"03-11": isFuture, "03-09": !isFuture} {
			file, err := readString(strings.Replace(envelopedPacs, "03-10", date, 1), options)
			requireNoError(t, err)
			if restriction := file.Payments[0].Restriction; (restriction == nil) != isAllowed {
				t.Errorf("date=%s AllowFutureDates=%t: restriction=%v", date, isFuture, restriction)
			}
		}
	}
}

func TestRestrictPaymentsForAnotherClearingSystem(t *testing.T) {
	const channel = "<PmtTpInf><ClrChanl>BOOK</ClrChanl></PmtTpInf>"
	for _, test := range []struct{ original, replacement, code string }{
		{"</SttlmInf>", "<ClrSys><Cd>TGT</Cd></ClrSys></SttlmInf>", "TGT"}, {"</SttlmInf>", "<ClrSys><Prtry>ST2</Prtry></ClrSys></SttlmInf>", "ST2"},
		{"</SttlmInf>", "<ClrSys><Cd>FDW</Cd><Prtry>ST2</Prtry></ClrSys></SttlmInf>", "ST2"},
		{"<!--group-->", channel, "BOOK"}, {"<!--transaction-->", channel, "BOOK"},
	} {
		readRestriction := func(codes ...string) error {
			options := newOptions(t)
			options.ClearingSystems = codes
			file, err := readString(strings.Replace(envelopedPacs, test.original, test.replacement, 1), options)
			requireNoError(t, err)
			return file.Payments[0].Restriction
		}
		requireError(t, readRestriction(), "--clearing-system")
		requireError(t, readRestriction("FDW"), fmt.Sprintf("--clearing-system %q", test.code))
		requireNoError(t, readRestriction("FDW", strings.ToLower(test.code)))
	}
}

func TestEarliestTimeLimitIsDeadline(t *testing.T) {
	expectedMs := time.Date(2026, 3, 10, 15, 0, 0, 0, time.UTC).UnixMilli()
	for _, test := range []struct{ name, limit, expiry string }{
		{"RjctTm", "16:00:00+01:00", "17:00:00Z"}, {"TillTm", "15:00:00Z", "17:00:00Z"},
		{"CLSTm", "10:00:00-05:00", "17:00:00Z"}, {"RjctTm", "17:00:00Z", "15:00:00.000Z"},
	} {
		payment := readEdited(t, "<!--transaction-->", formatTimeLimit(test.name, test.limit), "<!--group-->", "<XpryDtTm>2026-03-10T"+test.expiry+"</XpryDtTm>")
		if actualMs := payment.GetDetails().DeadlineMs; actualMs != expectedMs {
			t.Errorf("%v: DeadlineMs=%d, expected %d", test, actualMs, expectedMs)
		}
	}
}

func TestDigestCoversBusinessDetailsOnly(t *testing.T) {
	digest := readEdited(t).GetDetails().Digest
	requireText(t, fmt.Sprintf("%x", digest), "3928bdc00dd40efd7b2604e9dd0bbb48") // Outboxes have stored such values.
	for _, test := range []struct {
		original, replacement string
		isSame                bool
	}{
		{"M1", "M2", true}, {"BICFI", "BIC", true}, {"><", ">\n <", true}, {"12.50", "12.5", true},
		{"E1", "E2", false}, {"Creditor", "Other", false}, {"03-10", "04-10", false}, {"<!--transaction-->", formatTimeLimit("RjctTm", "16:00:00Z"), false},
	} {
		if isSame := readEdited(t, test.original, test.replacement).GetDetails().Digest == digest; isSame != test.isSame {
			t.Errorf("replacement=%q: same digest=%t, expected %t", test.replacement, isSame, test.isSame)
		}
	}
}

func TestDeriveStableUETR(t *testing.T) {
	derive := func(replacements ...string) UETR {
		return readEdited(t, append(replacements, "<UETR>U1</UETR>", "")...).UETR
	}
	// The value was computed from the manual's description by a separate program.
	requireText(t, derive().String(), "c6b8a454-f590-4be9-858c-1659d5d3eb8b")
	for _, same := range [][]string{{"12.50", "13"}, {"Creditor", "Other"}, {"AAAADEFF", "AAAADEFFXXX"}, {"BICFI", "BIC", "001.08", "001.02"}} {
		requireText(t, derive(same...).String(), derive().String())
	}
	for _, other := range [][]string{{"M1", "M2"}, {"I1", "I2"}, {"E1", "E2"}, {"X1", "X2"}, {"03-10", "03-11"}, {"AAAADEFF", "BBBBFRPP"}} {
		if uetr := derive(other...); uetr == derive() || !uetr.IsVersion4() {
			t.Errorf("replacement=%q: uetr=%s, expected another version 4 UUID", other, uetr)
		}
	}
	withoutUETRs := strings.NewReplacer("<UETR>U1</UETR>", "", "<UETR>U2</UETR>", "").Replace(cleanPacs)
	_, err := readString(withoutUETRs, newOptions(t))
	requireError(t, err, "duplicate uetr")
	_, err = readString(strings.Replace(withoutUETRs, "M1", "", 1), newOptions(t))
	requireError(t, err, "no UETR")
}

func TestReadMessageInSchemeEnvelope(t *testing.T) {
	const namespace = ` xmlns="` + isoNamespacePrefix + `pacs.008.001.08"`
	for _, replacements := range [][]string{
		{"<Document" + namespace, `<BBkICFBlkCdtTrf xmlns="urn:scheme"`, "</Document", "</BBkICFBlkCdtTrf", "<FIToFICstmrCdtTrf", "<FIToFICstmrCdtTrf" + namespace},
		{"<Document", `<s:SCTIcfBlkCredTrf xmlns:s="urn:scheme"`, "</Document", "</s:SCTIcfBlkCredTrf", "FIToFICstmrCdtTrf", "s:FIToFICstmrCdtTrf"},
	} {
		requireNoError(t, readEdited(t, replacements...).Restriction)
		requireText(t, fmt.Sprint(readEdited(t, replacements...).GetDetails()), fmt.Sprint(readEdited(t).GetDetails()))
	}
}

func TestCheckExtraColumns(t *testing.T) {
	for _, test := range []struct{ name, value, expectedError, expectedRestriction string }{
		{"Ccy", "eur", "", ""}, {"Ccy", "€", "", ""}, {"value_date", "2026-03-10", "", ""}, {"Valuta", "10.03.2026", "", ""},
		{"Note", "USD", "", ""}, {"invoice date", "2020-01-01", "", ""}, {"sort code", "20-01-15", "", ""}, {"account holder", "A", "", ""}, {"status", "", "", ""},
		{"Ccy", "JPY", `currency="JPY"`, ""}, {"Currency Code", "yen", `currency="YEN"`, ""},
		{"waluta", "USD", `currency="USD"`, ""}, {"x", "$", "", "not supported"},
		{"value_date", "2026-03-11", "", "after today"}, {"ReqdExctnDt", "20260309", "", "before today"}, {"termin", "11.03.2026", "", "after today"},
		{"ValueDate", "10/03/2026", "", "ambiguous"}, {"date", "2026-03-10 23:00", "", "without a time"},
		{"Status", "cancelled", "", "not supported"}, {"on_hold", "yes", "", "not supported"},
		{"D/C", "D", "", "not supported"}, {"reject time", "09:00", "", "not supported"},
		{"Gesperrt", "ja", "", `--ignore-column "gesperrt"`}, {"do_not_pay", "1", "", "not supported"},
		{"payment", "no", "", "not supported"}, {"no payment", "x", "", "not supported"},
		{"invoice_disputed", "yes", "", "not supported"}, {"remit", "N", "", "not supported"},
		{"stop note", "x", "", "not supported"}, {"stop_date", "2026-03-10", "", "not supported"},
		{"invoice amount", "4", "", "not supported"}, {"valid", "0", "", "not supported"}, {"#", "HOLD", "", "not supported"}, {"#", "1", "", ""},
		{"%", "1", "", "not supported"}, {"✗", "1", "", "not supported"}, {"+/-", "0", "", "not supported"},
		{"BeneficiaryName", "A", "", ""}, {"Invoice No.", "7", "", ""}, {"cost_centre", "7", "", ""}, {"Address Line 2", "A", "", ""}, {"EndToEndId", "E", "", ""},
		{"Remittance Information", "A", "", ""}, {"created_at", "2020-01-01", "", ""}, {"Verwendungszweck", "A", "", ""}, {"Payee IBAN", "DE89", "", ""},
	} {
		t.Run(test.name+"="+test.value, func(t *testing.T) {
			text, options := "uetr,sender,recipient,amount,"+test.name+"\nU1,1,2,3.00,"+test.value+"\n", newOptions(t)
			file, err := readString(text, options)
			if test.expectedError != "" {
				requireError(t, err, test.expectedError)
			} else if test.expectedRestriction != "" {
				requireError(t, file.Payments[0].Restriction, test.expectedRestriction)
			} else {
				requireNoError(t, file.Payments[0].Restriction)
			}
			options.IgnoredColumns = []string{test.name}
			requireNoError(t, requirePayments(t, text, options, firstUETR+" 1 2 300").Payments[0].Restriction)
		})
	}
}

func TestReadNumberedRowsWithTotal(t *testing.T) {
	file := requirePayments(t, "No.,uetr,sender,recipient,amount\n1.0,U1,1,2,3\nTotal,,1,2,3", newOptions(t), firstUETR+" 1 2 300")
	requireNoError(t, file.Payments[0].Restriction)
}

func TestRefuseAccountNumbers(t *testing.T) {
	_, err := readString(csvHeader+"U1,1,0000012345,3", newOptions(t))
	requireError(t, err, "bank account number")
	_, err = ReadMapping(strings.NewReader(testMapping + "CCCCDEFF,0012345"))
	requireError(t, err, "leading zeros")
}
