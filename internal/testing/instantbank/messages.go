package instantbank

import (
	"fmt"
	"strings"
	"time"

	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/sdk"
)

// FormatMapping returns a --mapping file that has a BIC for each of the first accountCount accounts.
func FormatMapping(accountCount uint64) string {
	var mapping strings.Builder
	mapping.WriteString("identifier,account\n")
	for account := range accountCount {
		fmt.Fprintf(&mapping, "%s,%d\n", formatBIC(account), account)
	}
	return mapping.String()
}

func formatBIC(account uint64) string {
	return fmt.Sprintf("B%03dDEFF%03d", account/1000, account%1000)
}

// Payment is a customer's payment in euros. Amount is in minor units.
type Payment struct {
	UETR                      sdk.UETR
	Sender, Recipient, Amount uint64
	// Creditor is the customer's name. It must need no escaping.
	Creditor  string
	StartedAt time.Time
}

// FormatMessage returns the pacs.008.
func (p Payment) FormatMessage() string {
	id := strings.ReplaceAll(p.UETR.String(), "-", "")
	return fmt.Sprintf(`<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>%[1]s</MsgId><CreDtTm>%[2]s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><EndToEndId>%[1]s</EndToEndId><UETR>%[3]s</UETR></PmtId>
<PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>
<IntrBkSttlmAmt Ccy="EUR">%[4]s</IntrBkSttlmAmt><IntrBkSttlmDt>%.10[2]s</IntrBkSttlmDt><AccptncDtTm>%[2]s</AccptncDtTm><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>Debtor</Nm><PstlAdr><StrtNm>High Street</StrtNm><BldgNb>1</BldgNb><PstCd>10115</PstCd><TwnNm>Berlin</TwnNm><Ctry>DE</Ctry></PstlAdr></Dbtr>
<DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct><DbtrAgt><FinInstnId><BICFI>%[5]s</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>%[6]s</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>%[7]s</Nm></Cdtr><CdtrAcct><Id><IBAN>DE02120300000000202051</IBAN></Id></CdtrAcct>
<RmtInf><Ustrd>Invoice %[1]s</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`,
		id, formatTime(p.StartedAt), p.UETR, paymentfile.FormatAmount(p.Amount, 2), formatBIC(p.Sender), formatBIC(p.Recipient), p.Creditor)
}

// FormatReturn returns a pacs.004 for amount of p, with a new id, that starts now.
func (p Payment) FormatReturn(amount uint64) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"><PmtRtr>
<GrpHdr><MsgId>%[1]s</MsgId><CreDtTm>%[2]s</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<TxInf><RtrId>%[1]s</RtrId><OrgnlUETR>%[3]s</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="EUR">%[4]s</RtrdIntrBkSttlmAmt>
<RtrRsnInf><Rsn><Cd>MD06</Cd></Rsn></RtrRsnInf></TxInf></PmtRtr></Document>`,
		paymentfile.NewMessageHeader().MessageID, formatTime(time.Now()), p.UETR, paymentfile.FormatAmount(amount, 2))
}

func formatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02T15:04:05.000Z") }
