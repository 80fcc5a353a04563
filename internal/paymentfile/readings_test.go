package paymentfile

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTimesWithoutSettlementDateApplyOnTheCreationDate(t *testing.T) {
	options := newOptions(t)
	for _, test := range []struct {
		zoneHours                                  int
		creation, name, limit, deadline, refusedAs string
	}{
		{0, "10T00:30:00+01:00", "FrTm", "23:30:00+01:00", "", "in the future"},
		{0, "10T00:30:00+01:00", "FrTm", "16:00:00Z", "", "add IntrBkSttlmDt"},
		{0, "09T23:30:00Z", "FrTm", "16:00:00+01:00", "", "add IntrBkSttlmDt"},
		{-5, "10T00:30:00Z", "FrTm", "16:00:00Z", "", "add IntrBkSttlmDt"},
		{-5, "10T01:00:00Z", "FrTm", "09:00:00-05:00", "", "add IntrBkSttlmDt"},
		{1, "10T09:00:00Z", "FrTm", "00:00:00+01:00", "", ""},
		{9, "10T01:00:00Z", "FrTm", "08:00:00+09:00", "", ""},
		{9, "09T23:00:00Z", "FrTm", "22:00:00+09:00", "", "in the future"},
		{9, "10T01:00:00Z", "RjctTm", "08:00:00+09:00", "09T23:00:00", ""},
		{9, "10T10:00:00+09:00", "RjctTm", "23:59:59Z", "", "ambiguous"},
		{0, "10T00:30:00+01:00", "FrTm", "08:00:00+01:00", "", ""},
		{1, "10T09:00:00Z", "FrTm", "08:00:00Z", "", ""},
		{0, "10T00:30:00+01:00", "RjctTm", "23:30:00+01:00", "10T22:30:00", ""},
		{1, "10T09:00:00Z", "RjctTm", "16:00:00+01:00", "10T15:00:00", ""},
		{1, "10T09:00:00Z", "RjctTm", "08:00:00Z", "10T08:00:00", ""},
		{1, "10T09:00:00", "RjctTm", "16:00:00Z", "10T16:00:00", ""},
		{0, "10T09:00:00Z", "TillTm", "23:59:59Z", "10T23:59:59", ""},
		{9, "09T23:00:00Z", "RjctTm", "13:00:00Z", "10T13:00:00", ""},
		{-5, "10T00:30:00Z", "RjctTm", "16:00:00Z", "", "ambiguous"},
	} {
		options.Now = time.Date(2026, 3, 10, 12, 0, 0, 0, time.UTC).In(time.FixedZone("", test.zoneHours*3600))
		text := editPacs("<IntrBkSttlmDt>2026-03-10</IntrBkSttlmDt>", "", "09T08:00:00Z", test.creation, "<!--transaction-->", formatTimeLimit(test.name, test.limit))
		checkRefusals(t, options, map[string]string{text: test.refusedAs})
		file, err := readString(text, options)
		requireNoError(t, err)
		if deadline := time.UnixMilli(file.Payments[0].GetDetails().DeadlineMs).UTC().Format("02T15:04:05"); test.deadline != "" && deadline != test.deadline {
			t.Errorf("%v: deadline=%s", test, deadline)
		}
	}
}

const describedHeader = "uetr,sender,recipient,name,amount,"

func TestReadNumbersAfterTheAmount(t *testing.T) {
	options := newOptions(t)
	checkRefusals(t, options, map[string]string{
		describedHeader + "currency,invoice\nU1,1,2,Flat 3,100,EUR,4711\n":                   "",
		describedHeader + "currency,format_version\nU1,1,2,Bob,100.50,EUR,1\n":               "",
		describedHeader + "format_version\nU1,1,2,Bob,100,1\n":                               "",
		describedHeader + "format_version\nU1,1,2,Bob,100,1\nU2,1,2,Ann,7\n":                 "ambiguous",
		describedHeader + "note,invoice\nU1,1,2,Bob,100.50,Rent,4711\n":                      "",
		describedHeader + "note,invoice\nU1,1,2,Bob,100,Rent,4711\nU2,1,2,Ann,7,Rent,4712\n": "",
		describedHeader + "invoice\nU1,1,2,Bob,100.50,4711\nU2,1,2,Ann,7.00,A-12\n":          "",
		describedHeader + "invoice\nU1,1,2,Bob,100.50,2027.01\nU2,1,2,Ann,7.00,2027.02\n":    "",
	})
	options.DecimalSeparator = DecimalPoint
	checkRefusals(t, options, map[string]string{
		noteHeader + "U1,1,2,100,4700\n": "", noteHeader + "U1,1,2,100,470\n": "ambiguous", noteHeader + "U1,1,2,12,50\n": "ambiguous",
	})
}

func TestRefuseAnotherCellAsTheAmount(t *testing.T) {
	numberedRows := "U2,1,2,Ann,7,4711\n" + generateUETR(3) + ",1,2,Bob,8,4712\n"
	checkRefusals(t, newOptions(t), map[string]string{
		describedHeader + "note,invoice\nU1,1,2,\"Bob,10.00,Monitor 27\",4711\n":               "cell count=5",
		describedHeader + "note,invoice\nU1,1,2,\",10.00,\",4711\n":                            "cell count=5",
		describedHeader + "note,invoice\nU1,1,2,\"Bob, High Street, Leeds\",10\n":              "",
		describedHeader + "note\nU1,1,2,\"Rent Jan 1, 2027\",1250\n":                           "",
		describedHeader + "note\nU1,1,2,Rent Jan 1, 2027,1250\nU2,1,2,Rent Feb 1, 2027,1275\n": "ambiguous",
		describedHeader + "note\nU1,1,2,Rent Jan 1,2027,1250\nU2,1,2,Rent Feb 1,2027,1275\n":   "ambiguous",
		describedHeader + "note\nU1,1,2,Rent,2027,1250.00\nU2,1,2,Rent,2027,1275.00\n":         "ambiguous",
		describedHeader + "note\nU1,1,2,Rent 1,250.00,1250\nU2,1,2,Rent €1,275.00,1275\n":      "ambiguous",
		describedHeader + "note\nU1,1,2,Rent January, 2027,1250\n" + numberedRows:              "ambiguous",
		nameHeader + "U1,Flat 3,4,1,2,1234\nU2,Flat 5,6,1,2,2345\n":                            "ambiguous",
	})
}

func TestRefuseSplitDescriptionAmongRegularRows(t *testing.T) {
	regularRows := describedHeader + "invoice\nU2,1,2,Ann,5.00,4711\n" + generateUETR(3) + ",1,2,Bob,6.00,4712\nU1,1,2,"
	for _, test := range []struct{ description, amount string }{
		{"Invoices 4713,4714", "12.50"}, {"Invoices 4713,4714", "12"}, {"Rent,2027", "12.50"}, {"Flat 3,100", "4710"}, {"Rent 1,250.00", "1250"},
		{"Loan, 9000.00", "12.50"}, {"Loan, 9000.00", "12"}, {"Loan , 9000.00", "12"}, {"Loan,  9000.00", "12.50"}, {"Rent,  2027", "12"},
		{"4713,4714", "1250"}, {"Invoices #4713,4714", "1250"}, {"Invoice No.4713,4714", "1250"}, {"INV-4713,4714", "1250"}, {"Rent EUR1,250.00", "1250"},
	} {
		checkRefusals(t, newOptions(t), map[string]string{
			regularRows + test.description + "," + test.amount + "\n":         "quote the value, or make name the last column",
			regularRows + `"` + test.description + `",` + test.amount + ",\n": "",
		})
	}
}

func TestReadAlignedAmounts(t *testing.T) {
	for _, delimiter := range ",;|" {
		text := describedHeader + "invoice\nU1,1,2,Robert,  100.50,4700\nU2,1,2,Ann   , 2600.00,4700\n"
		text = strings.ReplaceAll(text, ",", string(delimiter))
		requirePayments(t, text, newOptions(t), firstUETR+" 1 2 10050", secondUETR+" 1 2 260000")
		requireNoError(t, findRefusal(text, newOptions(t)))
	}
}

func TestReadAmbiguousRowAfterCorrection(t *testing.T) {
	checkRefusals(t, newOptions(t), map[string]string{
		describedHeader + "invoice\nU1,1,2,\"Invoice 12\",100.50,4700\n":             "",
		"uetr,sender,recipient,amount,invoice,name\nU1,1,2,100.50,4700,Invoice 12\n": "",
	})
}

func TestRefuseEndOfDayDeadlineThatMayHavePassed(t *testing.T) {
	options := newOptions(t)
	for offsetHours, expected := range map[int]string{9: "ambiguous", 0: "", -5: ""} {
		options.Now = options.Now.In(time.FixedZone("", offsetHours*3600))
		checkRefusals(t, options, map[string]string{editPacs("<!--transaction-->", formatTimeLimit("RjctTm", "23:59:59Z")): expected})
	}
}

func TestRefuseDeadlineThatHasPassedTodayInUTC(t *testing.T) {
	options := newOptions(t)
	options.Now = time.Date(2026, 3, 10, 6, 0, 0, 0, time.FixedZone("", -5*3600))
	for limit, expected := range map[string]string{"03:00:00Z": "ambiguous", "03:00:00+00:00": "ambiguous", "22:00:00-05:00": "", "16:00:00Z": ""} {
		checkRefusals(t, options, map[string]string{editPacs("<!--transaction-->", formatTimeLimit("RjctTm", limit)): expected})
	}
}

func TestReadValuesThatResembleMarkers(t *testing.T) {
	addPurpose := func(code string) string {
		return editPacs("<!--transaction-->", "<PmtTpInf><CtgyPurp><Prtry>"+code+"</Prtry></CtgyPurp></PmtTpInf>")
	}
	checkRefusals(t, newOptions(t), map[string]string{
		editPacs("<!--envelope-->", "<CpyInd>false</CpyInd>"): "", editPacs("<!--envelope-->", "<CpyInd>true</CpyInd>"): "CpyInd",
		addPurpose("TESTAMENT"): "", addPurpose("CONTEST PRIZE"): "", addPurpose("TESTPAYMENT"): "a test", addPurpose("PENNYTEST"): "a test",
	})
}

func TestReadOnlyKnownEnvelopes(t *testing.T) {
	wrapMessage := func(path, sibling string) string {
		text := sibling + strings.Replace(cleanPacs, "</GrpHdr>", "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>", 1)
		for _, name := range slices.Backward(strings.Split(path, "/")) {
			text = "<" + name + ">" + text + "</" + name + ">"
		}
		return text
	}
	const expected = "import its Document alone"
	checkRefusals(t, newOptions(t), map[string]string{
		wrapMessage("PaymentReturn", ""): expected, wrapMessage("Envelope/Notice", ""): expected, wrapMessage("SCTCvfBlkCredTrf", ""): expected,
		wrapMessage("Envelope", "<Outcome>REJECTED</Outcome>"):                                                          expected,
		wrapMessage("FedNowIncoming/FedNowIncomingMessage/FedNowPaymentReturn", ""):                                     expected,
		wrapMessage("FedNowIncoming/FedNowIncomingMessage/FedNowCustomerCreditTransfer", "<AppHdr/>"):                   "",
		wrapMessage("FedwireFundsOutgoing/FedwireFundsOutgoingMessage/FedwireFundsCustomerCreditTransfer", "<AppHdr/>"): "",
		wrapMessage("SCTIcfBlkCredTrf", "<FileRef>1</FileRef>"):                                                         "", wrapMessage("BizMsgEnvlp/Doc", ""): "", wrapMessage("Envelope/Body", "<AppHdr/>"): "",
	})
}

func TestRefuseAmountCutAtThousandsSeparator(t *testing.T) {
	checkRefusals(t, newOptions(t), map[string]string{
		csvHeader + "U1,1,2,2.000.000\nU2,1,2,1.23":                                                    "may be cut",
		csvHeader + "U1,1,2,\"5,00\"\nU2,1,2,1.23":                                                     "may be cut",
		csvHeader + "U1,1,2,EUR\u200312":                                                               "may be cut",
		"uetr;sender;recipient;amount\nU1;1;2;2.000,00\nU2;1;2;5.00\n" + generateUETR(3) + ";1;2;1.23": "may be cut",
		csvHeader + "U1,1,2,5\nU2,1,2,1.23":                                                            "",
	})
}

func TestUnknownEnvelopeRefusesOnlyNewPayments(t *testing.T) {
	payment := readEdited(t, "<!--envelope-->", "<Routing/>")
	requireError(t, payment.Restriction, "import its Document alone")
}
