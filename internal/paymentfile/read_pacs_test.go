package paymentfile

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	agents    = formatAgent("InstgAgt", "AAAADEFF") + formatAgent("InstdAgt", "BBBBFRPP")
	cleanPacs = formatPacs(
		`<NbOfTxs>2</NbOfTxs><CtrlSum>12.57</CtrlSum><TtlIntrBkSttlmAmt Ccy="EUR">12.570</TtlIntrBkSttlmAmt><IntrBkSttlmDt>2026-03-10</IntrBkSttlmDt>`,
		formatTransaction("U1", "12.50", agents)+formatTransaction("U2", "0.07", agents))
)

func formatAgent(name, bic string) string {
	return "<" + name + "><FinInstnId><BICFI>" + bic + "</BICFI></FinInstnId></" + name + ">"
}

func formatTransaction(uetr, amount, parties string) string {
	return `<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId><UETR>` + uetr + `</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">` +
		amount + "</IntrBkSttlmAmt>" + parties + "</CdtTrfTxInf>\n"
}

func formatPacs(header, transactions string) string {
	return `<Document xmlns="` + isoNamespacePrefix + `pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M1</MsgId>` +
		header + "</GrpHdr>\n" + transactions + "</FIToFICstmrCdtTrf></Document>"
}

func getVectorPath(t *testing.T, name string) string {
	directory := os.Getenv("PUDDLEWICK_PUBLIC_VECTORS")
	if directory == "" {
		t.Skip("PUDDLEWICK_PUBLIC_VECTORS is unset")
	}
	return filepath.Join(directory, "iso20022", name)
}

// The expected values come from regular expressions, independently of the XML reader.
func TestReadPublicSamples(t *testing.T) {
	paths, err := filepath.Glob(getVectorPath(t, "pacs.00[89]/*.xml"))
	if err != nil || len(paths) < 46 {
		t.Fatalf("sample count=%d error=%v, expected at least 46", len(paths), err)
	}
	pattern := regexp.MustCompile(`(?s)<UETR>(.*?)<.*?<IntrBkSttlmAmt Ccy="USD">(\d+)\.(\d\d)<.*?<InstgAgt>.*?<MmbId>(\d+)<.*?<InstdAgt>.*?<MmbId>(\d+)<`)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			text, err := os.ReadFile(path)
			requireNoError(t, err)
			match := pattern.FindStringSubmatch(string(text))
			mapping, err := ReadMapping(strings.NewReader(fmt.Sprintf("identifier,account\nUSABA:%s,7\nUSABA:%s,8\n", match[4], match[5])))
			requireNoError(t, err)
			file := requirePayments(t, string(text), Options{Currency: Currency{"USD", 2}, Mapping: mapping}, match[1]+" 7 8 "+match[2]+match[3])
			if expected := filepath.Base(filepath.Dir(path)) + ".001.08"; file.Format != expected {
				t.Fatalf("format=%q, expected %q", file.Format, expected)
			}
		})
	}
}

func TestReadPacsEncodings(t *testing.T) {
	prefixed := regexp.MustCompile(`<(/?)`).ReplaceAllString(strings.Replace(cleanPacs, "xmlns", "xmlns:p", 1), "<${1}p:")
	for name, text := range map[string]string{
		"clean":    cleanPacs,
		"prefixes": prefixed,
		"envelope": "<Envelope><AppHdr><MsgId>other</MsgId></AppHdr>" + cleanPacs + "</Envelope>",
		"UTF-16":   encodeUTF16(t, `<?xml version="1.0" encoding="UTF-16"?>`+cleanPacs),
		"Latin-1":  `<?xml version="1.0" encoding="ISO-8859-1"?>` + strings.ReplaceAll(cleanPacs, "E1", "\xe9"),
		"comment":  strings.Replace(cleanPacs, "12.50", " 1<!-- x -->2.<![CDATA[50]]> ", 1),
	} {
		t.Run(name, func(t *testing.T) {
			if file := requirePayments(t, text, newOptions(t), firstUETR+" 1 2 1250", secondUETR+" 1 2 7"); file.MessageID != "M1" {
				t.Fatalf("MessageID=%q, expected M1", file.MessageID)
			}
		})
	}
}

func TestResolveParties(t *testing.T) {
	const iban = "<CdtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></CdtrAcct>"
	const count = "<NbOfTxs>1</NbOfTxs>"
	options := newOptions(t)
	format := func(header, parties string) string {
		return formatPacs(count+header, formatTransaction("U1", "1", parties))
	}
	debtorAgent, creditorAgent := formatAgent("DbtrAgt", "BBBBFRPP"), formatAgent("CdtrAgt", "AAAADEFF")

	requirePayments(t, format(agents, debtorAgent+creditorAgent), options, firstUETR+" 1 2 100")
	requirePayments(t, format("", debtorAgent+creditorAgent), options, firstUETR+" 2 1 100")
	requirePayments(t, format("", debtorAgent+iban), options, firstUETR+" 2 4 100")
	_, err := readString(format("", debtorAgent+formatAgent("InstdAgt", "CCCCDEFF")+creditorAgent), options)
	requireError(t, err, `recipient [InstdAgt="CCCCDEFF"] is not in the --mapping file`)
	_, err = readString(format("", agents+iban), options)
	requireError(t, err, "pass --parties")
	options.Parties = PartiesAgents
	requirePayments(t, format("", agents+iban), options, firstUETR+" 1 2 100")
	options.Parties = PartiesAccounts
	requirePayments(t, format("", agents+iban+strings.ReplaceAll(iban, "Cdtr", "Dbtr")), options, firstUETR+" 4 4 100")
}

func TestRejectPacs(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"U2", "U1", "line 3: duplicate uetr"},
		{"<UETR>U2</UETR>", "<UETR/>", `line 3: transaction 2: uetr=""`},
		{`"EUR">0.07`, `"USD">0.07`, `currency="USD"`},
		{`"EUR">12.570`, `"USD">12.570`, `currency="USD"`},
		{`"EUR">0.07`, `"USD" Ccy="EUR">0.07`, "duplicate attribute"},
		{"0.07", "0.071", "too many decimals"},
		{"0.07", "0,07", "decimal number"},
		{"0.07", "0.0<x/>7", "child elements"},
		{"0.07", `1</IntrBkSttlmAmt><IntrBkSttlmAmt Ccy="EUR">0.07`, "duplicate element IntrBkSttlmAmt"},
		{"12.57<", "12.58<", "control sum CtrlSum=12.58"},
		{"12.570", "12.56", "control sum TtlIntrBkSttlmAmt=12.56"},
		{"Txs>2", "Txs>3", `NbOfTxs="3"`},
		{"2026-03-10", "10/03/2026", "YYYY-MM-DD"},
		{"pacs.008", "pacs.002", "namespace="},
		{"</Document>", "", "unexpected EOF"},
		{"</Document>", "</Document>" + cleanPacs, "second message"},
		{"<Document", "<!DOCTYPE Document><Document", "DOCTYPE"},
		{"E1", strings.Repeat("<a>", MaxXMLDepth), "nesting depth"},
		{"E1", strings.Repeat("<a/>", maxElementCount), "element count"},
		{"E1", strings.Repeat("a", maxElementBytes+MaxLineBytes), "size of one transaction"},
		{agents, "", "sender has no identifier"},
	} {
		_, err := readString(strings.Replace(cleanPacs, test.original, test.replacement, 1), newOptions(t))
		requireError(t, err, test.expected)
	}
}

func TestReadLargePacsInFragments(t *testing.T) {
	const count = 5000
	// Each of these is longer than a fragment, so a guessed boundary falls inside it.
	hidden := strings.Repeat(strings.TrimSpace(formatTransaction(generateUETR(count), "1", agents)), 200)
	for name, insertion := range map[string]string{
		"none": "", "comment": "<!--" + hidden + "-->", "CDATA": "<![CDATA[" + hidden + "]]>",
		"nested": "<SplmtryData>" + hidden + "</SplmtryData>", "sibling": "<SplmtryData/>",
	} {
		t.Run(name, func(t *testing.T) {
			var transactions strings.Builder
			for index := range count {
				transactions.WriteString(formatTransaction(generateUETR(index), fmt.Sprint(index+1), agents))
				if index == count/2 {
					transactions.WriteString(insertion)
				}
			}
			text := formatPacs(fmt.Sprintf("<NbOfTxs>%d</NbOfTxs>", count), transactions.String())
			for _, declaration := range []string{"", `<?xml version="1.0" encoding="ISO-8859-1"?>`} {
				file, err := Read(strings.NewReader(declaration+text), newOptions(t))
				requireNoError(t, err)
				for index := range count {
					if payment := file.Payments[index]; payment.Amount != uint64(100*(index+1)) || payment.Line != index+2 {
						t.Fatalf("payment=%+v, expected amount=%d on line %d", payment, 100*(index+1), index+2)
					}
				}
			}
			_, err := Read(strings.NewReader(strings.ReplaceAll(text, "EUR", "USD")), newOptions(t))
			requireError(t, err, "line 2: transaction 1: ")
			_, err = Read(strings.NewReader(strings.Replace(text, ">4000<", "><4000<", 1)), newOptions(t))
			requireError(t, err, "line 4001: XML syntax error on line 4001")
		})
	}
}
