//go:build gatewayfaults && linux

package faults_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// customerMarker is in every name, remittance text and identifier of a message. No file may have it, or customerIBAN.
const (
	customerMarker = "Zqxjkv"
	customerIBAN   = "DE89370400440532013000"
	// closedCustomer has every payment refused.
	closedCustomer = customerMarker + " Closed"
)

var bics = [memberCount]string{"ALDRDEFF", "BRCHDEFF", "CEDRDEFF"}

// payment has an amount in minor units.
type payment struct {
	uetr              sdk.UETR
	sender, recipient int
	amount            uint64
	creditor          string
	startedAt         time.Time
}

func newPayment(sender, recipient int, amount uint64) payment {
	return payment{sdk.NewUETR(), sender, recipient, amount, customerMarker + " " + rand.Text(), time.Now()}
}

func formatAmount(amount uint64) string { return fmt.Sprintf("%d.%02d", amount/100, amount%100) }

func formatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02T15:04:05.000Z") }

func (p payment) formatMessage() string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>%[1]s%.8[2]s</MsgId><CreDtTm>%[3]s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>%[1]s</EndToEndId><UETR>%[2]s</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">%[4]s</IntrBkSttlmAmt>
<AccptncDtTm>%[3]s</AccptncDtTm><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>%[1]s Debtor</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>%[5]s</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>%[6]s</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>%[7]s</Nm></Cdtr><CdtrAcct><Id><IBAN>%[8]s</IBAN></Id></CdtrAcct>
<RmtInf><Ustrd>%[1]s invoice</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`,
		customerMarker, p.uetr, formatTime(p.startedAt), formatAmount(p.amount), bics[p.sender], bics[p.recipient], p.creditor, customerIBAN)
}

func (p payment) formatReturnLine(number int) string {
	return fmt.Sprintf("PUT /v1/incoming/%s/returns/%d?sender=%d", p.uetr, number, p.sender)
}

func (p payment) formatCancelLine() string {
	return fmt.Sprintf("DELETE /v1/payments/%s?sender=%d", p.uetr, p.sender)
}

// formatReturn returns a pacs.004 with a new id, which starts now.
func (p payment) formatReturn(amount uint64) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09"><PmtRtr>
<GrpHdr><MsgId>%[1]s</MsgId><CreDtTm>%[2]s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<TxInf><RtrId>%[1]s</RtrId><OrgnlUETR>%[3]s</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="EUR">%[4]s</RtrdIntrBkSttlmAmt>
<RtrRsnInf><Rsn><Cd>MD06</Cd></Rsn></RtrRsnInf></TxInf></PmtRtr></Document>`,
		customerMarker+strings.ToLower(rand.Text()), formatTime(time.Now()), p.uetr, formatAmount(amount))
}
