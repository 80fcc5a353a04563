package paymentfile

import (
	"bytes"

	"fmt"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/charmap"
)

// entryPoint reads one message. The error is also its payment's restriction, and file is nil unless the message has a result to report.
type entryPoint struct {
	message, transactionName string
	read                     func(text string) (file *File, err error)
}

func listEntryPoints(t *testing.T) map[string]entryPoint {
	options := newOptions(t)
	requireNoError(t, options.Mapping.addRow("BBBBDEFF", "2"))
	wrapInstant := func(read func(string, Options) (*InstantMessage, error)) func(string) (*File, error) {
		return func(text string) (*File, error) {
			message, err := read(text, options)
			if err != nil {
				return nil, err
			}
			return &message.File, message.Payments[0].Restriction
		}
	}
	return map[string]entryPoint{
		"file": {instantPayment, "CdtTrfTxInf", func(text string) (*File, error) {
			file, err := Read(strings.NewReader(text), options)
			if err != nil {
				return nil, err
			}
			return file, file.Payments[0].Restriction
		}},
		"instant": {instantPayment, "CdtTrfTxInf", wrapInstant(ReadInstantPayment)},
		"return":  {paymentReturn, "TxInf", wrapInstant(ReadReturn)},
	}
}

// messageMutation replaces the first match of pattern, in which TX stands for the transaction's name.
type messageMutation struct{ pattern, replacement string }

func (m messageMutation) mutateMessage(t *testing.T, entry entryPoint) string {
	pattern := regexp.MustCompile(strings.ReplaceAll(m.pattern, "TX", entry.transactionName))
	match := pattern.FindStringSubmatchIndex(entry.message)
	if match == nil {
		t.Fatalf("pattern=%q does not match", m.pattern)
	}
	return entry.message[:match[0]] + string(pattern.ExpandString(nil, m.replacement, entry.message, match)) + entry.message[match[1]:]
}

func TestEveryEntryPointRefusesEveryMutation(t *testing.T) {
	mutations := []messageMutation{
		{`2026-03-10</IntrBkSttlmDt>`, "2026-04-09</IntrBkSttlmDt>"}, {`2026-03-10</IntrBkSttlmDt>`, "2026-02-09</IntrBkSttlmDt>"},
		{`CLRG`, "COVE"}, {`<SttlmInf>.*</SttlmInf>`, ""}, {`</SttlmMtd>`, "$0<ClrSys><Cd>ST2</Cd></ClrSys>"}, {`<NbOfTxs>1`, "<NbOfTxs>2"},
		{`</GrpHdr>`, formatAgent("InstdAgt", "CCCCDEFF") + "$0"}, {`</TX>`, formatAgent("InstgAgt", "CCCCDEFF") + "$0"},
		{`</TX>`, "<InstdAgt><FinInstnId><BICFI>BBBBFRPP</BICFI><Bicfi>AAAADEFF</Bicfi></FinInstnId></InstdAgt>$0"},
		{`(?s)</GrpHdr>(.*)</TX>`, formatAgent("InstdAgt", "AAAADEFF") + "</GrpHdr>$1" + formatAgent("InstdAgt", "BBBBFRPP") + "</TX>"},
		{`<Document`, `$0 xmlns:a="` + strings.Repeat("a", 1000) + `"`}, {`^`, strings.Repeat(`<?xml version="1.0" encoding="ISO-8859-1"?>`, 100)},
		{`</MsgId>`, "$0" + strings.Repeat("<BtchBookg>false</BtchBookg>", 1000)},
	}
	for _, parent := range []string{"</GrpHdr>", "</TX>", "</SttlmInf>", `</\w+></Document>`} {
		for _, element := range []string{
			"<TstInd>true</TstInd>", "<CpyDplct>COPY</CpyDplct>", "<IntrBkSttlmDate>2026-04-09</IntrBkSttlmDate>", "<TxInfo/>",
			"<PmtTpInf><LclInstrm><Prtry>TEST</Prtry></LclInstrm></PmtTpInf>", "<PmtTpInf><ClrChanl>RTGS</ClrChanl></PmtTpInf>",
		} {
			mutations = append(mutations, messageMutation{parent, element + "$0"})
		}
	}
	for _, element := range []string{"<Document", "<GrpHdr", "<TX", `<(PmtRtr|FIToFICstmrCdtTrf)`, "<NbOfTxs"} {
		for _, attribute := range []string{`TstInd="true"`, `Status="RJCT"`, `BizPrcgDt="2026-04-09"`} {
			mutations = append(mutations, messageMutation{element, "$0 " + attribute})
		}
	}
	for _, header := range []string{"<BizPrcgDt>2026-04-09T09:00:00Z</BizPrcgDt>", "<BizPrcgDt>2026-02-09</BizPrcgDt>", "<BizSvc>swift.finplus!pc</BizSvc>"} {
		mutations = append(mutations, messageMutation{`(?s).*`, "<Envelope><AppHdr>" + header + "</AppHdr>$0</Envelope>"})
	}
	for _, network := range []string{
		"<Service>swift.finplus!pc</Service>", "<Service>swift.finplus!x</Service>", "<Service>swift.finplus.test</Service>",
		"<SWIFTNetNetworkInfo><RequestSubtype>swift.cbprplus.adv.02</RequestSubtype></SWIFTNetNetworkInfo>",
	} {
		mutations = append(mutations, messageMutation{`(?s).*`,
			"<DataPDU><Header><Message><NetworkInfo>" + network + "</NetworkInfo></Message></Header><Body>$0</Body></DataPDU>"})
	}
	for name, entry := range listEntryPoints(t) {
		_, err := entry.read(entry.message)
		requireNoError(t, err)
		for _, mutation := range mutations {
			mutation.replacement = strings.ReplaceAll(mutation.replacement, "</TX>", "</"+entry.transactionName+">")
			if _, err := entry.read(mutation.mutateMessage(t, entry)); err == nil {
				t.Errorf("%s: %.200q is paid, expected a refusal", name, mutation)
			}
		}
	}
}

// Release 0.4.0 paid each of these, so it must still have its UETR and its digest, by which its result is found.
func TestNewRefusalsKeepTheIdentityOfPaidMessages(t *testing.T) {
	const declaration = `<?xml version="1.0" encoding="ISO-8859-1"?>`
	entries := listEntryPoints(t)
	for _, test := range []struct {
		entryName string
		mutation  messageMutation
		expected  string
	}{
		{"file", messageMutation{`(?s)^(.*)E1(.*)<UETR>.*</UETR>`, "\ufeff" + declaration + "${1}März$2"}, "0bcb74e6 e0f1902a"},
		{"file", messageMutation{`(?s).*`, "<DataPDU><Header><Message><Service>a!p</Service></Message></Header>$0</DataPDU>"}, "11111111 0c1854d0"},
		{"instant", messageMutation{`(?s).*`, "<Envelope><AppHdr><BizPrcgDt>2026-04-09</BizPrcgDt></AppHdr>$0</Envelope>"}, "11111111 0c1854d0"},
		{"return", messageMutation{`</GrpHdr>`, "<TstInd>true</TstInd>$0<TxInfo/>"}, "00000000 7b282619"},
		{"return", messageMutation{`</TX>`, `<OrgnlIntrBkSttlmAmt Ccy="USD">1</OrgnlIntrBkSttlmAmt><a b="c"/>` + formatAgent("InstdAgt", "CCCCDEFF") + "$0"},
			"00000000 6d41db02"},
	} {
		file, err := entries[test.entryName].read(test.mutation.mutateMessage(t, entries[test.entryName]))
		if file == nil {
			t.Fatalf("%q: error=%v, expected only a restriction", test.mutation, err)
		}
		if actual := fmt.Sprintf("%.8s %.4x", file.Payments[0].UETR, file.Payments[0].GetDetails().Digest); actual != test.expected || err == nil {
			t.Errorf("identity=%q restriction=%v, expected %q and a restriction", actual, err, test.expected)
		}
	}
}

func TestResavedMessageIsNoNewPayment(t *testing.T) {
	for _, id := range []string{"E1", "März", "Łódź", "ÁÍÝ", "März &#8211; 1", "ä&#8364;", "E&#321;", "Š", "ą", "ĄŻ", "Ä ", "<![CDATA[ä]]>", "E\u00a0"} {
		text := `<?xml version="1.0" encoding="ISO-8859-2"?>` + editPacs("<UETR>U1</UETR>", "", "E1", id)
		original, err := charmap.ISO8859_2.NewEncoder().String(text)
		requireNoError(t, err)
		expected := describeAcceptedPayment(original, newOptions(t))
		for index, saved := range []string{text, "\ufeff" + text, encodeUTF16(t, text), strings.Replace(text, "ISO-8859-2", "UTF-8", 1)} {
			actual := describeAcceptedPayment(saved, newOptions(t))
			if mustBePaid := original == text || index == 3; expected == "" || actual != expected && (actual != "" || mustBePaid) {
				t.Errorf("id=%q form=%d: payment=%q, expected %q", id, index, actual, expected)
			}
		}
	}
}

// In ISO-8859-2, the bytes of ÓŁ are also one character of UTF-8.
func TestOnlyAnIDMarksAMessageAsResaved(t *testing.T) {
	for _, element := range []string{"MsgId", "InstrId", "EndToEndId", "TxId"} {
		text := editPacs("<UETR>U1</UETR>", "", "<!--transaction-->", "<RmtInf><Ustrd>SPÓŁKA</Ustrd></RmtInf>")
		text = `<?xml version="1.0" encoding="ISO-8859-2"?>` + strings.Replace(text, "</"+element+">", "ł</"+element+">", 1)
		original, err := charmap.ISO8859_2.NewEncoder().String(text)
		requireNoError(t, err)
		requireNoError(t, findRefusal(original, newOptions(t)))
		requireError(t, findRefusal(text, newOptions(t)), "UTF-8")
		prefixed := regexp.MustCompile(`<(/?)([A-Z])`).ReplaceAllString(strings.ReplaceAll(text, "xmlns=", "xmlns:p="), "<${1}p:$2")
		requireError(t, findRefusal(prefixed, newOptions(t)), "UTF-8")
	}
}

func TestResavedSenderIsNoNewPayment(t *testing.T) {
	const declaration, member = `<?xml version="1.0" encoding="ISO-8859-1"?>`, "<ClrSysMmbId><ClrSysId>%s</ClrSysId><MmbId>%s</MmbId></ClrSysMmbId>"
	options := newOptions(t)
	mapping, err := ReadMapping(strings.NewReader("identifier,account\nDE89370400440532013000,1\nBBBBFRPP,2\n"))
	requireNoError(t, err)
	options.Mapping = mapping
	var uetrs []string
	for _, sender := range []string{
		fmt.Sprintf(member, "<Prtry>Süd</Prtry>", "1"), fmt.Sprintf(member, "<Cd>Süd</Cd>", "2"), fmt.Sprintf(member, "", "Süd"),
		fmt.Sprintf(member, "", "1\u00a0"), "<BICFI>CCCC\u00a0DEFF</BICFI>", "<BIC>DDDD\u00a0DEFF</BIC>",
	} {
		element := "<InstgAgt><FinInstnId>" + sender + "</FinInstnId></InstgAgt><DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>"
		text := declaration + editPacs("<UETR>U1</UETR>", "", formatAgent("InstgAgt", "AAAADEFF"), element)
		original, err := charmap.ISO8859_1.NewEncoder().String(text)
		requireNoError(t, err)
		checkRefusals(t, options, map[string]string{original: "", text: "UTF-8"})
		for _, saved := range []string{original, text} {
			file, err := readString(saved, options)
			requireNoError(t, err)
			uetrs = append(uetrs, fmt.Sprintf("%.6s", file.Payments[0].UETR))
		}
	}
	// An outbox of 0.4.0 may have either form.
	if actual, expected := strings.Join(uetrs, " "), "2deb20 bd8f40 bafd30 6bc512 5e322d b756b8 39e00e f95355 b105e1 eb5620 a7b71e 0a2186"; actual != expected {
		t.Errorf("uetrs=%q, expected %q", actual, expected)
	}
}

func TestDeclaredEncodingRestrictsOnlyADerivedUETR(t *testing.T) {
	for name, entry := range listEntryPoints(t) {
		for id, isResaved := range map[string]bool{"März": true, "mensilità": true, "M&#228;rz &#321;": false, "&#195;&#164;": false} {
			text := `<?xml version="1.0" encoding="ISO-8859-1"?>` + strings.Replace(entry.message, ">E1<", ">"+id+"<", 1)
			_, err := entry.read(text)
			requireNoError(t, err)
			if _, err = entry.read(regexp.MustCompile(`<UETR>.*</UETR>`).ReplaceAllString(text, "")); (err != nil) != (isResaved && name != "return") {
				t.Errorf("%s: id=%q without a UETR: error=%v, expected one only for a derived UETR of a re-saved message", name, id, err)
			}
		}
	}
}

func TestReturnNamesItsBanksInAnyElement(t *testing.T) {
	const payer, beneficiary = "AAAADEFF", "BBBBFRPP"
	formatParties := func(parent, debtor, creditor string) string {
		return "<" + parent + ">" + formatAgent("DbtrAgt", debtor) + formatAgent("CdtrAgt", creditor) + "</" + parent + ">"
	}
	for _, elements := range []string{
		formatAgent("InstgAgt", beneficiary) + formatAgent("InstdAgt", payer) + formatParties("RtrChain", "CCCCDEFF", "CCCCDEFF"),
		formatParties("RtrChain", beneficiary, payer), formatParties("OrgnlTxRef", payer, beneficiary),
		"<RtrChain><Dbtr>" + formatAgent("Agt", beneficiary) + "</Dbtr>" + formatAgent("IntrmyAgt1", payer) + formatAgent("CdtrAgt", "CCCCDEFF") + "</RtrChain>",
		"<RtrChain><Cdtr><Pty/></Cdtr><CdtrAgt><FinInstnId><Nm>A</Nm></FinInstnId></CdtrAgt></RtrChain>" + formatParties("OrgnlTxRef", payer, beneficiary),
	} {
		elements = strings.Replace(elements, "<OrgnlTxRef>", `<OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">70</IntrBkSttlmAmt>`, 1)
		message, err := ReadReturn(strings.Replace(paymentReturn, "</TxInf>", elements+"</TxInf>", 1), newOptions(t))
		requireNoError(t, err)
		requireNoError(t, message.Payments[0].Restriction)
		original := message.Original
		if original.Sender == nil || original.Recipient == nil || *original.Sender != 1 || *original.Recipient != 2 ||
			(original.Amount == 7000) != strings.Contains(elements, "OrgnlTxRef") {
			t.Errorf("%s: original=%+v, expected sender 1, recipient 2 and the amount of OrgnlTxRef", elements, original)
		}
	}
}

func TestEveryReportHasAValidCreationTime(t *testing.T) {
	for name, entry := range listEntryPoints(t) {
		for _, value := range []string{"09:00:01,5Z", "9:00:01Z", "09:00:01+15:00", "09:00:01.123456789012+14:00"} {
			file, err := entry.read(messageMutation{`T[^T<]*</CreDtTm>`, "T" + value + "</CreDtTm>"}.mutateMessage(t, entry))
			if file == nil {
				t.Fatalf("%s: CreDtTm=%s: %v", name, value, err)
			}
			report, err := writeInstantReport(&InstantMessage{File: *file}, Result{Status: StatusPending})
			requireNoError(t, err)
			if bytes.Contains(report, []byte(value)) != strings.HasSuffix(value, "+14:00") {
				t.Errorf("%s: CreDtTm=%s gives %s, expected only a valid time", name, value, report)
			}
			validateSchema(t, resultsMessageName, report)
		}
	}
}

func TestVerdictOnAttributesDoesNotDependOnFileSize(t *testing.T) {
	for declaration, expected := range map[string]string{xsiDeclaration: "", ` xmlns:xsi="urn:bank"`: reportRefusal} {
		for _, count := range []int{3, 3000} {
			var transactions strings.Builder
			for index := range count {
				attribute := map[bool]string{true: ` xsi:type="Party"`}[index == count/2]
				transactions.WriteString(formatTransaction(generateUETR(index), "1", agents+"<Cdtr"+attribute+"/>"))
			}
			text := formatPacs(fmt.Sprintf("<NbOfTxs>%d</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>", count), transactions.String())
			checkRefusals(t, newOptions(t), map[string]string{strings.Replace(text, "<Document", "<Document"+declaration, 1): expected})
		}
	}
}

// Allocated bytes stand for the work, because they do not depend on the machine.
func TestInvalidMessageCostsInProportionToItsSize(t *testing.T) {
	for name, entry := range listEntryPoints(t) {
		for _, length := range []int{3000, 15_000} {
			agent := formatAgent("InstgAgt", strings.Repeat("a ", length))
			text := strings.Replace(entry.message, "</GrpHdr>", agent+"</GrpHdr>"+strings.Repeat("<"+entry.transactionName+"/>", 2200), 1)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := entry.read(text)
			runtime.ReadMemStats(&after)
			if byteCount := after.TotalAlloc - before.TotalAlloc; err == nil || byteCount > 10<<20 {
				t.Errorf("%s: error=%.100v after allocating %d bytes, expected a refusal within 10 MiB", name, err, byteCount)
			}
		}
	}
}

func TestTodayIsNotBeforeTheFinalizedBlock(t *testing.T) {
	for delay, expected := range map[time.Duration]string{-48 * time.Hour: "", 11 * time.Hour: "", 12 * time.Hour: "before today, 2026-03-11"} {
		options := newOptions(t)
		options.GetFinalizedTime = func() time.Time { return options.Now.Add(delay) }
		checkRefusals(t, options, map[string]string{
			dateHeader + "U1,1,2,1.00,,2026-03-10,\n": expected, "Value date,2026-03-10\n" + cleanCSV: expected, envelopedPacs: expected, cleanCSV: "",
		})
	}
}

func TestTimeLimitNeedsZoneIfCreationTimeHasAnother(t *testing.T) {
	formatMessage := func(limit, creation string) string {
		return editPacs("<!--transaction-->", formatTimeLimit("RjctTm", limit), "2026-03-09T08:00:00Z", creation)
	}
	checkRefusals(t, newOptions(t), map[string]string{
		formatMessage("23:00:00Z", "2026-03-10T07:00:00+09:00"): "--settlement-time-zone", formatMessage("14:00:00Z", "2026-03-10T07:00:00+09:00"): "",
	})
}
