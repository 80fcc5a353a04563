package paymentbatch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
)

const messageFormat = `<FICdtTrf xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08"><GrpHdr><MsgId>M1</MsgId><NbOfTxs>1</NbOfTxs><SttlmInf>` +
	`<SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
<CdtTrfTxInf><PmtId><TxId>T1</TxId></PmtId><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>
<IntrBkSttlmDt>2030-01-08</IntrBkSttlmDt><SttlmTmReq><RjctTm>%s</RjctTm></SttlmTmReq>
<Dbtr><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></Dbtr><Cdtr><FinInstnId><BICFI>BBBBDEFF</BICFI></FinInstnId></Cdtr></CdtTrfTxInf></FICdtTrf>`

func TestExpirySlotEndsByDeadline(t *testing.T) {
	genesisTime := time.Date(2030, 1, 8, 9, 0, 0, 0, time.UTC)
	config := types.Config{GenesisTime: uint64(genesisTime.Unix()), SlotDurationMs: 6000}
	mapping, err := paymentfile.ReadMapping(strings.NewReader("identifier,account\nAAAADEFF,0\nBBBBDEFF,1\n"))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		rejectTime   string
		chainAge     time.Duration
		expectedSlot uint64
		isRestricted bool
	}{
		{"09:01:00Z", 0, 9, false}, {"09:00:59Z", 0, 8, false}, {"10:01:05+01:00", time.Hour, 9, false},
		{"08:00:00Z", time.Hour, 1, false}, {"09:00:06Z", time.Hour, 1, false}, {"08:00:00Z", 0, 1, true},
	} {
		now := genesisTime.Add(test.chainAge)
		options := paymentfile.Options{Currency: paymentfile.Currency{Code: "EUR", Decimals: 2}, Mapping: mapping, Now: now}
		file, err := paymentfile.Read(strings.NewReader(fmt.Sprintf(messageFormat, test.rejectTime)), options)
		if err != nil {
			t.Fatal(err)
		}
		actualSlot := New(file, config, now).Payments[0].ExpirySlot
		if restriction := file.Payments[0].Restriction; actualSlot != test.expectedSlot || (restriction != nil) != test.isRestricted {
			t.Errorf("ExpirySlot=%d restriction=%v, expected %+v", actualSlot, restriction, test)
		}
	}
}
