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

const pacsTemplate = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M1</MsgId><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
		<CdtTrfTxInf><PmtId><UETR>11111111-1111-4111-8111-11111111111%d</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>
		<DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt><CdtrAgt><FinInstnId><BICFI>BBBBDEFF</BICFI></FinInstnId></CdtrAgt>
		<Cdtr><Nm>%s</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`

func TestStatementOmitsClaims(t *testing.T) {
	f := newBankFixture(t)
	message := strings.Replace(fmt.Sprintf(pacsTemplate, 1, "First"), "<NbOfTxs>", "<XpryDtTm>2100-01-01T00:00:00Z</XpryDtTm><NbOfTxs>", 1)
	f.runCommand("transfer import --mapping "+f.writeFile("identifier,account\nAAAADEFF,0\nBBBBDEFF,1\n")+" "+f.writeFile(message), "1 new", "settled   1")
	f.runCommand("feed --member 0", "0.00 EUR from account 0 to account 0", "1.00 EUR from account 0 to account 1")
	if output := f.runCommand("statement --account 0"); strings.Count(output, "\ntransfer,") != 1 {
		t.Fatalf("statement:\n%s\nexpected one transfer", output)
	}
}

func TestImportComparesDetailsAfterLossOfOutbox(t *testing.T) {
	f := newBankFixture(t)
	formatLine := func(number int, creditor string) string {
		return "transfer import --mapping " + f.writeFile("identifier,account\nAAAADEFF,0\nBBBBDEFF,1\n") + " " + f.writeFile(fmt.Sprintf(pacsTemplate, number, creditor))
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

// runRejected is runCommand for a command that must exit with exitRejected.
func (f *bankFixture) runRejected(line string, expected ...string) string {
	f.t.Helper()
	output, err := f.tryCommand("%s", line)
	if getExitStatus(err) != exitRejected || slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(output, text) }) {
		f.t.Fatalf("%s: error=%v and output:\n%s\nexpected exit status %d and %q", line, err, output, exitRejected, expected)
	}
	return output
}
