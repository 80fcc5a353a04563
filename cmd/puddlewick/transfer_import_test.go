package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestImportRefusesOldDateOnlyForNewPayments(t *testing.T) {
	f := newBankFixture(t)
	line := "transfer import --wait finalized " + f.writeFile("uetr,sender,recipient,amount,value_date\n11111111-1111-4111-8111-111111111111,0,1,1,2019-01-08\n")
	f.requireFailure(line+" --dry-run", "line 2: column \"value_date\": date=2019-01-08 is before today")
	f.requireFailure(line, "--allow-past-dates")
	f.runCommand(line+" --allow-past-dates", "1 new", "settled   1")
	err := os.Remove(f.OutboxPath)
	if err != nil {
		t.Fatal(err)
	}
	f.runCommand(line, "0 new", "settled   1")
}

const pacsTemplate = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M1</MsgId><NbOfTxs>1</NbOfTxs>` +
	`<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
		<CdtTrfTxInf><PmtId><UETR>11111111-1111-4111-8111-11111111111%d</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>
		<DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>BBBBDEFF</BICFI></FinInstnId></CdtrAgt>
		<Cdtr><Nm>%s</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`

func TestStatementOmitsClaims(t *testing.T) {
	f := newBankFixture(t)
	message := strings.Replace(fmt.Sprintf(pacsTemplate, 1, "First"), "<NbOfTxs>", "<XpryDtTm>2100-01-01T00:00:00Z</XpryDtTm><NbOfTxs>", 1)
	f.runCommand("transfer import --mapping "+f.writeFile("identifier,account\nAAAADEFF,0\nBBBBDEFF,1\n")+" "+f.writeFile(message), "1 new", "settled   1")
	f.runCommand("feed --member 0", "0.00 EUR from account 0 to account 0", "1.00 EUR from account 0 to account 1")
	f.network.Advance() // It closes the slot of the payment.
	if output := f.runCommand("statement --account 0"); strings.Count(output, "\ntransfer,") != 1 {
		t.Fatalf("statement:\n%s\nexpected one transfer", output)
	}
}

func TestImportComparesDetailsAfterLossOfOutbox(t *testing.T) {
	f := newBankFixture(t)
	formatLine := func(number int, creditor string) string {
		return "transfer import --mapping " + f.writeFile("identifier,account\nAAAADEFF,0\nBBBBDEFF,1\n") +
			" " + f.writeFile(fmt.Sprintf(pacsTemplate, number, creditor))
	}
	f.runCommand(formatLine(1, "First"), "1 new", "settled   1")
	f.runCommand("transfer send --from 0 --to 1 --amount 100 --uetr 11111111-1111-4111-8111-111111111112", "settled")
	if err := os.Remove(f.OutboxPath); err != nil {
		t.Fatal(err)
	}
	f.requireFailure(formatLine(1, "Second"), "other business details")
	f.runCommand(formatLine(1, "First"), "0 new", "settled   1")
	output, err := f.tryCommand("%s", formatLine(2, "First"))
	if getExitStatus(err) != exitUnverified || !strings.Contains(output, "unverified 1") {
		t.Fatalf("error=%v and output:\n%s\nexpected exit status %d", err, output, exitUnverified)
	}
}

func TestImportPaysOnceAfterRemedy(t *testing.T) {
	f := newBankFixture(t)
	mapping := " --mapping " + f.writeFile("identifier,account\nAAAADEFF,0\nBBBBDEFF,1\n")
	const header, row = "uetr,sender,recipient,name,amount,invoice\n", "11111111-1111-4111-8111-11111111111%d,0,1,Bob,1%s"
	// The offset puts the deadline on the next date in every zone.
	timedMessage := strings.NewReplacer("<NbOfTxs>", "<IntrBkSttlmDt>2100-01-01</IntrBkSttlmDt><NbOfTxs>",
		"<DbtrAgt>", "<SttlmTmReq><RjctTm>23:30:00-14:00</RjctTm></SttlmTmReq><DbtrAgt>").Replace(fmt.Sprintf(pacsTemplate, 4, "A"))
	for _, test := range []struct{ file, remedy, value string }{
		{header + fmt.Sprintf(row, 1, ".00,4711\n"), "--expected-total", "1"},
		{header + fmt.Sprintf(row, 2, ""), "--expected-total", "1.00"},
		{"<Envelope><Type>R</Type>" + fmt.Sprintf(pacsTemplate, 3, "A") + "</Envelope>", "--envelope-element", "Type=R"},
		{timedMessage, "--settlement-time-zone", "America/New_York"},
	} {
		line := "transfer import --allow-future-dates " + f.writeFile(test.file) + mapping
		f.requireFailure(line, test.remedy)
		f.runCommand(line+" "+test.remedy+" "+test.value, "paid      1, total 1.00 EUR\npayments  1 (1 new")
		f.runCommand(line+" "+test.remedy+" "+test.value, "paid      1, total 1.00 EUR\npayments  1 (0 new")
		f.runCommand(line, "0 new", "settled   1")
	}
}

func TestImportOfFileCutBetweenRows(t *testing.T) {
	f := newBankFixture(t)
	const firstPart = "uetr,sender,recipient,amount\n11111111-1111-4111-8111-111111111111,0,1,1.25\n"
	cutLine := "transfer import " + f.writeFile(firstPart)
	for range 2 { // Before and after its row is paid.
		f.requireFailure(cutLine+" --expected-count 2", "payment count is 1")
		f.requireFailure(cutLine+" --expected-total 3.25", "amounts is 1.25")
		f.runCommand(cutLine, "paid      1, total 1.25 EUR")
	}
	line := "transfer import --expected-count 2 --expected-total 3.25 " + f.writeFile(firstPart+"11111111-1111-4111-8111-111111111112,0,1,2\n")
	f.runCommand(line, "paid      2, total 3.25 EUR", "1 new")
	f.runCommand(line+" --json", `"paid_count"`, `"3.25 EUR"`)
}

// runRejected is runCommand for a command that must exit with exitRejected.
func (f *bankFixture) runRejected(line string, expected ...string) string {
	f.t.Helper()
	output, err := f.tryCommand("%s", line)
	if getExitStatus(err) != exitRejected || slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(output, text) }) {
		f.t.Fatalf("%s: error=%v and output:\n%s\nexpected exit status %d and %q", line, err, output, exitRejected, expected)
	}
	return output
}

func TestImportWithRequiredFundsPaysAllOrNothing(t *testing.T) {
	f := newBankFixture(t)
	const header, row = "uetr,sender,recipient,amount\n", "11111111-1111-4111-8111-11111111111%d,%d,1,%s\n"
	covered := header + fmt.Sprintf(row, 1, 0, "6000.00") + fmt.Sprintf(row, 2, 4, "10000.00")
	line := "transfer import --wait finalized --require-funds "
	for _, flags := range []string{"", " --dry-run"} {
		f.requireFailure(line+f.writeFile(covered+fmt.Sprintf(row, 3, 0, "4000.01"))+flags,
			"line 2: insufficient funds: the new payments of sender=0 total 10000.01 EUR")
	}
	f.runCommand(line+f.writeFile(covered), "2 new", "settled   2")
	f.runCommand(line+f.writeFile(covered), "0 new", "settled   2")
	f.requireFailure(line+f.writeFile(covered+fmt.Sprintf(row, 3, 0, "4000.01")), "total 4000.01 EUR, expected at most 4000.00 EUR")
}
