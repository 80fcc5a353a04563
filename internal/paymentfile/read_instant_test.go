package paymentfile

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	instantPayment = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M1</MsgId><CreDtTm>2026-03-10T09:00:01Z</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><UETR>` + firstUETR + `</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt>
<IntrBkSttlmDt>2026-03-10</IntrBkSttlmDt><AccptncDtTm>2026-03-10T10:00:00.250+01:00</AccptncDtTm><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>A</Nm></Dbtr>
<DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>BBBBDEFF</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>B</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`
	paymentReturn = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr>
<GrpHdr><MsgId>M2</MsgId><CreDtTm>2026-03-10T09:00:00.250Z</CreDtTm><NbOfTxs>1</NbOfTxs><TtlRtrdIntrBkSttlmAmt Ccy="EUR">12.50</TtlRtrdIntrBkSttlmAmt>
<IntrBkSttlmDt>2026-03-10</IntrBkSttlmDt><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<TxInf><RtrId>R&amp;1</RtrId><OrgnlEndToEndId>E1</OrgnlEndToEndId><OrgnlUETR>` + firstUETR + `</OrgnlUETR>
<RtrdIntrBkSttlmAmt Ccy="EUR">12.5</RtrdIntrBkSttlmAmt><RtrRsnInf><Rsn><Cd>AC04</Cd></Rsn></RtrRsnInf></TxInf></PmtRtr></Document>`
	recall = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq><Assgnmt/></FIToFIPmtCxlReq></Document>`
)

var instantOptions = Options{Currency: euro, Parties: PartiesNone}

func readInstantMessage(message string) (*InstantMessage, error) {
	if strings.Contains(message, "pacs.004") {
		return ReadReturn(message, instantOptions)
	}
	return ReadInstantPayment(message, instantOptions)
}

func writeInstantReport(message *InstantMessage, result Result) ([]byte, error) {
	var output bytes.Buffer
	result.Payment = message.Payments[0]
	result.UETR = testUETR
	err := WriteResultsPacs002(&output, euro, messageHeader, &message.File, slices.Values([]Result{result}))
	return output.Bytes(), err
}

func TestInstantMessagesGetValidReports(t *testing.T) {
	validateSchema(t, "pacs.008.001.08", []byte(instantPayment))
	for _, text := range []string{instantPayment, paymentReturn, "\ufeff" + paymentReturn} {
		message, err := readInstantMessage(text)
		requireNoError(t, err)
		if !message.StartedAt.Equal(time.Date(2026, 3, 10, 9, 0, 0, 250e6, time.UTC)) || message.Total != 1250 || message.Payments[0].Restriction != nil {
			t.Errorf("message=%+v, expected 12.50 at 09:00:00.250Z without a restriction", message)
		}
		for expected, result := range map[string]Result{
			"<TxSts>ACSC":       {Status: StatusSettled, TransferID: testID, BlockSlot: 9, Time: blockTime},
			"<TxSts>PDNG":       {Status: StatusPending},
			"status=unverified": {Status: StatusUnverified},
			"<Cd>AC04":          {Status: StatusExpired, ISOReason: "AC04"},
		} {
			report, err := writeInstantReport(message, result)
			if err != nil || !bytes.Contains(report, []byte(expected)) {
				t.Errorf("report=%s error=%v, expected %s", report, err, expected)
			}
			validateSchema(t, resultsMessageName, report)
		}
	}
}

func TestInstantMessageRefusalsNameTheirCause(t *testing.T) {
	transaction := paymentReturn[strings.Index(paymentReturn, "<TxInf>"):strings.Index(paymentReturn, "</PmtRtr>")]
	for _, test := range [][4]string{
		{instantPayment, "+01:00", "", "UTC offset"},
		{instantPayment, "AccptncDtTm", "PoolgAdjstmntDt", "AccptncDtTm"},
		{instantPayment, "<ChrgBr>", "<SttlmTmReq><RjctTm>16:00:00Z</RjctTm></SttlmTmReq><ChrgBr>", "SttlmTmReq"},
		{instantPayment, "pacs.008", "pacs.009", "expected a pacs.008"},
		{instantPayment, "<Nm>B", "<Nm>\xe9", "UTF-8"},
		{instantPayment, "<Nm>B", "<Nm>" + strings.Repeat("B", MaxMessageBytes), "limit of 65536"},
		{instantPayment, "Dt>2026-03-10<", "Dt>2026-03-12<", "settles at once"},
		{paymentReturn, "</TxInf>", "</TxInf>" + transaction, "duplicate element TxInf"},
		{paymentReturn, ">12.5<", ">1250<", "control sum"},
		{paymentReturn, `"EUR">12.5<`, `"USD">12.5<`, "currency"},
		{paymentReturn, ">12.5<", ">0<", "positive"},
		{paymentReturn, "CLRG", "COVE", "SttlmMtd"},
		{paymentReturn, "</SttlmMtd>", "</SttlmMtd><ClrSys><Cd>ST2</Cd></ClrSys>", "another clearing system"},
		{paymentReturn, "<NbOfTxs>1", "<GrpRtr>true</GrpRtr><NbOfTxs>1", "GrpRtr"},
		{paymentReturn, ".250Z", "", "UTC offset"},
		{paymentReturn, "<Document", "<!DOCTYPE a><Document", "DOCTYPE"},
		{paymentReturn, "<Cd>", strings.Repeat("<a>", MaxXMLDepth), "nesting"},
		{paymentReturn, "</Document>", "</Document>" + paymentReturn, "expected one Document"},
	} {
		message, err := readInstantMessage(strings.ReplaceAll(test[0], test[1], test[2]))
		if err == nil {
			err = message.Payments[0].Restriction
		}
		if err == nil || !strings.Contains(err.Error(), test[3]) {
			t.Errorf("%.40q replaced by %.40q: error=%v, expected %q", test[1], test[2], err, test[3])
		}
	}
}

func TestReadMessageTypeRefusesPayments(t *testing.T) {
	for message, expected := range map[string]MessageType{recall: "camt.056", instantPayment: "",
		paymentReturn: "", strings.ReplaceAll(recall, "FIToFIPmtCxlReq", "PmtRtr"): ""} {
		if actual, err := ReadMessageType(message); (err == nil) != (expected != "") || err == nil && actual != expected {
			t.Errorf("message=%.90q: type=%q error=%v, expected %q", message, actual, err, expected)
		}
	}
}

// Both banks need a report for every message that a gateway has accepted.
func FuzzReadInstantMessage(f *testing.F) {
	f.Add(instantPayment)
	f.Add(paymentReturn)
	f.Fuzz(func(t *testing.T, text string) {
		message, err := readInstantMessage(text)
		if err != nil {
			return
		}
		if _, err := writeInstantReport(message, Result{Status: StatusPending}); err != nil || message.Total == 0 {
			t.Fatalf("message=%+v: report error=%v, expected none and a positive amount", message, err)
		}
	})
}

func FuzzReadMessageType(f *testing.F) {
	f.Add(recall)
	f.Fuzz(func(t *testing.T, text string) {
		messageType, err := ReadMessageType(text)
		if err == nil && (messageType == TypeReturn || !strings.Contains(text, rootByType[messageType])) {
			t.Fatalf("type=%q, expected that of the message's root, which moves no money", messageType)
		}
	})
}
