package paymentfile

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const describedHeader = "uetr,sender,recipient,name,amount,"

func TestReadNumberAfterCurrencyOrDate(t *testing.T) {
	checkRefusals(t, newOptions(t), map[string]string{
		describedHeader + "currency,invoice\nU1,1,2,Flat 3,100,EUR,4711\n":     "",
		describedHeader + "currency,format_version\nU1,1,2,Bob,100.50,EUR,1\n": "",
		describedHeader + "date,invoice\nU1,1,2,Bob,100.50,2026-03-10,4711\n":  "",
		describedHeader + "currency,invoice\nU1,1,2,Bob,100.50,,4711\n":        "ambiguous",
		describedHeader + "invoice\nU1,1,2,Bob,100.50,A-12\nU2,1,2,Ann,7.00\n": "",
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
	regularRows := describedHeader + "invoice\nU2,1,2,\"Ann\",5.00,4711\n" + generateUETR(3) + ",1,2,\"Bob\",6.00,4712\nU1,1,2,"
	for _, test := range []struct{ description, amount string }{
		{"Invoices 4713,4714", "12.50"}, {"Invoices 4713,4714", "12"}, {"Rent,2027", "12.50"}, {"Flat 3,100", "4710"}, {"Rent 1,250.00", "1250"},
		{"Loan, 9000.00", "12.50"}, {"Loan, 9000.00", "12"}, {"Loan , 9000.00", "12"}, {"Loan,  9000.00", "12.50"}, {"Rent,  2027", "12"},
		{"4713,4714", "1250"}, {"Invoices #4713,4714", "1250"}, {"Invoice No.4713,4714", "1250"}, {"INV-4713,4714", "1250"}, {"Rent EUR1,250.00", "1250"},
	} {
		checkRefusals(t, newOptions(t), map[string]string{
			regularRows + test.description + "," + test.amount + "\n":         "write every cell, in quotes",
			regularRows + `"` + test.description + `",` + test.amount + ",\n": "",
		})
	}
}

func TestReadAlignedAmounts(t *testing.T) {
	for _, delimiter := range ",;|" {
		text := describedHeader + "invoice\nU1,1,2,Robert,  100.50,4700\nU2,1,2,Ann   , 2600.00,4700\n"
		text = strings.ReplaceAll(text, ",", string(delimiter))
		requirePayments(t, text, newOptions(t), firstUETR+" 1 2 10050", secondUETR+" 1 2 260000")
		requireNoError(t, findRefusal(text, withExpectedTotal(newOptions(t), "2700.50")))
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
		wrapMessage("SCTIcfBlkCredTrf", "<FileRef>1</FileRef>"):                                                         "",
		wrapMessage("BizMsgEnvlp/Doc", ""):                                                                              "",
		wrapMessage("Envelope/Body", "<AppHdr/>"):                                                                       "",
	})
}

func TestUnknownEnvelopeRefusesOnlyNewPayments(t *testing.T) {
	payment := readEdited(t, "<!--envelope-->", "<Routing/>")
	requireError(t, payment.Restriction, "import its Document alone")
}
