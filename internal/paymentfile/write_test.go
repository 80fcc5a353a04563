package paymentfile

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"math"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
)

var (
	blockTime     = time.Date(2026, 3, 10, 12, 0, 6, 0, time.UTC)
	messageHeader = MessageHeader{MessageID: "R<1>", CreatedAt: blockTime}
	testUETR      = UETR(uuid.MustParse(firstUETR))
	testID        = "0x" + strings.Repeat("ab", 48)
)

func newResults() []Result {
	payment := Payment{UETR: testUETR, Sender: 1, Recipient: 2, Amount: 1250, details: &Details{InstructionID: "I1", EndToEndID: "a&b"}}
	return []Result{
		{Payment: payment, TransferID: testID, Status: StatusSettled, BlockSlot: 9, Time: blockTime},
		{Payment: payment, Status: StatusPending},
		{Payment: payment, Status: StatusRejected, Reason: "insufficient_funds"},
		{Payment: payment, Status: StatusIncluded},
		{Payment: payment, Status: StatusExpired},
		{Payment: Payment{UETR: UETR{1}, Amount: 1}, Status: StatusRejected, Reason: "</x>\x00" + strings.Repeat("é", 300)},
	}
}

func newStatement() Statement {
	return Statement{Account: 1, Opening: Balance{1000, 8, blockTime}, Closing: Balance{1245, 12, blockTime}, Entries: []Entry{
		{EntryTransfer, testUETR, 1, 2, 250, testID, 9, blockTime},
		{EntryTransfer, UETR{1}, 1, 1, 100, "=1", 10, blockTime},
		{Kind: EntryIssuance, Sender: 1, Recipient: 1, Amount: 500, BlockSlot: 11},
		{Kind: EntryRedemption, Sender: 1, Recipient: 1, Amount: 5, BlockSlot: 12},
	}}
}

func requireText(t *testing.T, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Fatalf("actual:\n%s\nexpected:\n%s", actual, expected)
	}
}

func validateSchema(t *testing.T, messageName string, document []byte) {
	t.Run("schema", func(t *testing.T) {
		schemaPath := getVectorPath(t, "xsd/"+messageName+".xsd")
		if _, err := os.Stat(schemaPath); err != nil {
			t.Skipf("the public vectors have no schema for %s", messageName)
		}
		command := exec.Command("xmllint", "--noout", "--nonet", "--schema", schemaPath, "-")
		command.Stdin = bytes.NewReader(document)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("xmllint: %v\n%s", err, output)
		}
	})
}

func TestWriteResultsCSV(t *testing.T) {
	results := newResults()[:2]
	results[1].Reason = "=1+1"
	var output strings.Builder
	requireNoError(t, WriteResultsCSV(&output, euro, slices.Values(results)))
	requireText(t, output.String(), expandUETRs(
		`uetr,sender,recipient,amount,currency,transfer_id,status,reason,block_slot,time,format_version,paid_count,paid_total
U1,1,2,12.50,EUR,`+testID+`,settled,,9,2026-03-10T12:00:06Z,1,1,12.50
U1,1,2,12.50,EUR,,pending,'=1+1,,,1,1,12.50
`))
}

func TestEscapeCell(t *testing.T) {
	for text, expected := range map[string]string{"a-b": "a-b", "@a": "'@a", "\t+1": " '+1", "a;=1": "a;'=1", "a;\"-1": "a;\"'-1", "a\r\n=1": "a  =1"} {
		requireText(t, escapeCell(text), expected)
	}
}

func TestWriteResultsPacs002(t *testing.T) {
	var output bytes.Buffer
	requireNoError(t, WriteResultsPacs002(&output, euro, messageHeader, &File{Format: "pacs.008.001.08", MessageID: "M1"}, slices.Values(newResults())))
	var document struct {
		OriginalID   string `xml:"FIToFIPmtStsRpt>OrgnlGrpInfAndSts>OrgnlMsgId"`
		Transactions []struct {
			OrgnlEndToEndId, OrgnlUETR, OrgnlTxId, TxSts string
			Reason                                       string `xml:"StsRsnInf>Rsn>Cd"`
			Amount                                       string `xml:"OrgnlTxRef>IntrBkSttlmAmt"`
			Sender                                       string `xml:"OrgnlTxRef>DbtrAgtAcct>Id>Othr>Id"`
		} `xml:"FIToFIPmtStsRpt>TxInfAndSts"`
	}
	requireNoError(t, xml.Unmarshal(output.Bytes(), &document))
	requireText(t, fmt.Sprint(document), expandUETRs("{M1 [{a&b U1  ACSC  12.50 1} {a&b U1  PDNG  12.50 1} {a&b U1  RJCT AM04 12.50 1} "+
		"{a&b U1  PDNG  12.50 1} {a&b U1  RJCT TM01 12.50 1} {  01000000000000000000000000000000 RJCT NARR 0.01 0}]}"))
	validateSchema(t, "pacs.002.001.10", output.Bytes())
}

func TestPacs002StartsWithPaidCountAndTotal(t *testing.T) {
	for _, original := range []*File{nil, {Format: FormatCSV, PaymentCount: 6}, {Format: "pacs.008.001.08", MessageID: "M1", BusinessMessageID: "B1"}} {
		var output bytes.Buffer
		requireNoError(t, WriteResultsPacs002(&output, euro, messageHeader, original, slices.Values(newResults())))
		group, _, _ := strings.Cut(output.String(), "<TxInfAndSts>")
		requireText(t, fmt.Sprint(regexp.MustCompile(`paid_\w+=[\d.]+`).FindAllString(group, -1)), "[paid_count=1 paid_total=12.50]")
		validateSchema(t, "pacs.002.001.10", output.Bytes())
	}
}

func TestWriteStatementCSV(t *testing.T) {
	var output strings.Builder
	requireNoError(t, WriteStatementCSV(&output, euro, newStatement()))
	requireText(t, output.String(), expandUETRs(`type,account,uetr,sender,recipient,debit,credit,balance,currency,transfer_id,block_slot,time,format_version
opening_balance,1,,,,,,10.00,EUR,,8,2026-03-10T12:00:06Z,1
transfer,1,U1,1,2,2.50,,7.50,EUR,`+testID+`,9,2026-03-10T12:00:06Z,1
transfer,1,01000000-0000-0000-0000-000000000000,1,1,1.00,,7.50,EUR,'=1,10,2026-03-10T12:00:06Z,1
transfer,1,01000000-0000-0000-0000-000000000000,1,1,,1.00,7.50,EUR,'=1,10,2026-03-10T12:00:06Z,1
issuance,1,,,1,,5.00,12.50,EUR,,11,,1
redemption,1,,1,,0.05,,12.45,EUR,,12,,1
closing_balance,1,,,,,,12.45,EUR,,12,2026-03-10T12:00:06Z,1
`))
}

func TestWriteStatementCamt053(t *testing.T) {
	var output bytes.Buffer
	requireNoError(t, WriteStatementCamt053(&output, euro, messageHeader, newStatement()))
	var document struct {
		Balances []struct {
			Code string `xml:"Tp>CdOrPrtry>Cd"`
			Amt  string
		} `xml:"BkToCstmrStmt>Stmt>Bal"`
		Entries []struct{ Amt, CdtDbtInd string } `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	requireNoError(t, xml.Unmarshal(output.Bytes(), &document))
	requireText(t, fmt.Sprint(document), "{[{OPBD 10.00} {CLBD 12.45}] [{2.50 DBIT} {1.00 DBIT} {1.00 CRDT} {5.00 CRDT} {0.05 DBIT}]}")
	validateSchema(t, "camt.053.001.08", output.Bytes())
}

func TestRejectInvalidOutput(t *testing.T) {
	var output bytes.Buffer
	for expected, modify := range map[string]func(*Statement){
		"does not reconcile":        func(s *Statement) { s.Closing.Amount++ },
		"balance=0.00 out of range": func(s *Statement) { s.Opening.Amount = 0 },
		"entry 2 with amount":       func(s *Statement) { s.Entries[2].Amount = math.MaxUint64 },
		"of account=1":              func(s *Statement) { s.Entries[0].Sender = 5 },
	} {
		statement := newStatement()
		modify(&statement)
		requireError(t, WriteStatementCSV(&output, euro, statement), expected)
		requireError(t, WriteStatementCamt053(&output, euro, messageHeader, statement), expected)
	}
	for expected, modify := range map[string]func(*Result){
		`status="lost"`: func(r *Result) { r.Status = "lost" },
		"18 digits":     func(r *Result) { r.Amount = math.MaxUint64 },
		"length=36":     func(r *Result) { r.details.EndToEndID = strings.Repeat("a", 36) },
	} {
		results := newResults()
		modify(&results[3])
		requireError(t, WriteResultsPacs002(&output, euro, messageHeader, nil, slices.Values(results)), expected)
	}
	requireText(t, output.String(), "")
}

func TestPacs002EchoesEveryIdentifier(t *testing.T) {
	const version1UETR = "11111111-2222-1333-8444-555555555551"
	for uetr, expectedUETR := range map[string]string{firstUETR: "<OrgnlUETR>" + firstUETR, version1UETR: ">uetr=" + version1UETR} {
		file, err := readString(strings.Replace(envelopedPacs, "U1", uetr, 1), newOptions(t))
		requireNoError(t, err)
		var output bytes.Buffer
		requireNoError(t, WriteResultsPacs002(&output, euro, messageHeader, file, slices.Values([]Result{{Payment: file.Payments[0], Status: StatusPending}})))
		for _, expected := range []string{"<OrgnlMsgId>M1", "<OrgnlCreDtTm>2026-03-09T08:00:00Z", ">BizMsgIdr=B1",
			"<OrgnlInstrId>I1", "<OrgnlEndToEndId>E1", "<OrgnlTxId>X1", ">ClrSysRef=C1", expectedUETR} {
			if !strings.Contains(output.String(), expected+"<") {
				t.Errorf("report lacks %s:\n%s", expected, &output)
			}
		}
		validateSchema(t, "pacs.002.001.10", output.Bytes())
	}
}

func TestStatementIDDependsOnlyOnAccountAndPeriod(t *testing.T) {
	writeID := func(account, closingSlot uint64) string {
		var output strings.Builder
		statement := Statement{Account: account, Opening: Balance{1, 8, blockTime}, Closing: Balance{1, closingSlot, blockTime}}
		requireNoError(t, WriteStatementCamt053(&output, euro, NewMessageHeader(), statement))
		return regexp.MustCompile(`<Stmt>\s*<Id>\w+`).FindString(output.String())
	}
	if id := writeID(1, 12); id != writeID(1, 12) || id == writeID(2, 12) || id == writeID(1, 13) {
		t.Fatalf("id=%q, expected the same one only for the same account and period", id)
	}
}

func TestWriteCreditsCamt054(t *testing.T) {
	var output bytes.Buffer
	requireError(t, WriteCreditsCamt054(&output, euro, messageHeader, nil), "no credits")
	requireNoError(t, WriteCreditsCamt054(&output, euro, messageHeader, []Entry{
		{EntryTransfer, testUETR, 1, 3, 250, testID, 9, blockTime},
		{EntryTransfer, UETR{1}, 1, 2, 100, testID, 9, blockTime},
		{EntryTransfer, testUETR, 4, 3, 7, testID, 10, blockTime},
	}))
	var document struct {
		Notifications []struct {
			Account string `xml:"Acct>Id>Othr>Id"`
			Ntry    []struct{ Amt, CdtDbtInd string }
		} `xml:"BkToCstmrDbtCdtNtfctn>Ntfctn"`
	}
	requireNoError(t, xml.Unmarshal(output.Bytes(), &document))
	requireText(t, fmt.Sprint(document), "{[{2 [{1.00 CRDT}]} {3 [{2.50 CRDT} {0.07 CRDT}]}]}")
	// The public vectors have no camt.054 schema. A notification's elements have the types of a statement's, which adds a balance.
	const balance = `<Bal><Tp><CdOrPrtry><Cd>OPBD</Cd></CdOrPrtry></Tp><Amt Ccy="EUR">0</Amt><CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>2026-03-10</Dt></Dt></Bal>`
	asStatement := strings.NewReplacer("camt.054", "camt.053", "BkToCstmrDbtCdtNtfctn", "BkToCstmrStmt", "Ntfctn", "Stmt", "</Acct>", "</Acct>"+balance)
	validateSchema(t, "camt.053.001.08", []byte(asStatement.Replace(output.String())))
}
