package gateway

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/sdk/sdktest"
)

const postFile = "POST /v1/payment-files"

// runForEachTimeLimit gives test a formatMessage without a time limit, and one with a time limit.
func runForEachTimeLimit(t *testing.T, test func(t *testing.T, network *sdktest.Network, formatMessage func(...string) string)) {
	for claimCount, limit := range []string{"", "<XpryDtTm>2100-01-01T00:00:00Z</XpryDtTm>"} {
		t.Run(fmt.Sprint("claims=", claimCount), func(t *testing.T) {
			runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
				test(t, network, func(replacements ...string) string {
					return formatMessage(append(replacements, "<NbOfTxs>", limit+"<NbOfTxs>")...)
				})
				checkTransferCount(t, network, 0, uint64(1+claimCount))
			})
		})
	}
}

func TestSecondGatewayComparesDetails(t *testing.T) {
	runForEachTimeLimit(t, func(t *testing.T, network *sdktest.Network, formatMessage func(...string) string) {
		newFixture(t, network, 0, defaultLimits).checkResponse(postFile, formatMessage(), 200, "<TxSts>ACSC")
		second := newFixture(t, network, 0, defaultLimits)
		for range 2 {
			second.checkResponse(postFile, formatMessage("Creditor", "Other"), 409, "other business details")
			second.checkResponse(postFile, formatMessage(), 200, "<TxSts>ACSC")
		}
	})
}

func TestSecondGatewayComparesDetailsOfPendingPayment(t *testing.T) {
	for creditor, expected := range map[string]string{"Creditor": "<TxSts>ACSC", "Other": "<Cd>AM05"} {
		t.Run(creditor, func(t *testing.T) {
			runForEachTimeLimit(t, func(t *testing.T, network *sdktest.Network, formatMessage func(...string) string) {
				first, second := newFixture(t, network, 0, defaultLimits), newFixture(t, network, 0, defaultLimits)
				first.checkResponse(postFile+"?wait=acknowledged", formatMessage(), 200, "<TxSts>PDNG")
				second.checkResponse(postFile, formatMessage("Creditor", creditor), 200, expected)
				first.checkResponse(postFile, formatMessage(), 200, "<TxSts>ACSC")
			})
		})
	}
}

func TestUncomparedDetailsAreNeitherSettledNorRejected(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		first := newFixture(t, network, 0, defaultLimits)
		second := newFixture(t, network, 0, defaultLimits)
		expected := []string{"<TxSts>PDNG", "status=unverified", "could not be compared", "id=0x"}
		// A payment without details is still queued when the first gateway gets the message, and final for the second.
		first.checkResponse("PUT /v1/payments/"+formatUETR(2), formatOrder(0, 1, 1250), 200, "pending")
		for _, f := range []*fixture{first, second} {
			f.checkResponse(postFile, formatMessage(formatUETR(1), formatUETR(2)), 200, expected...)
		}
		checkTransferCount(t, network, 0, 1)
	})
}

func TestFileWithUnknownConditionNeedsOption(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 0, defaultLimits)
		for index, test := range []struct{ file, expectedError, query string }{
			{"uetr,sender,recipient,amount,Gesperrt\n" + formatUETR(2) + ",0,1,5,ja", `--ignore-column \"gesperrt\"`, "?ignore_column=Gesperrt"},
			{formatMessage("</SttlmMtd>", "</SttlmMtd><ClrSys><Cd>TGT</Cd></ClrSys>"), `--clearing-system \"TGT\"`, "?clearing_system=FDW&clearing_system=TGT"},
		} {
			f.checkResponse(postFile, test.file, 400, test.expectedError)
			checkTransferCount(t, network, 0, uint64(index))
			f.checkResponse(postFile+test.query, test.file, 200, "<TxSts>ACSC")
			f.checkResponse(postFile, test.file, 200, "<TxSts>ACSC") // A known payment is reported without the option.
		}
		checkTransferCount(t, network, 0, 2)
	})
}

func TestFileParametersLiftRefusals(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f := newFixture(t, network, 0, defaultLimits)
		file := "uetr,sender,recipient,name,amount,invoice\n" + formatUETR(2) + ",0,1,Bob,1.50,4711\n"
		message := "<Envelope><Type>R</Type>" + formatMessage() + "</Envelope>"
		for query, expectedError := range map[string]string{
			"": "ambiguous", "?expected_total=4711": "amounts is 1.50", "?expected_total=": "decimal number",
			"?expected_total=1.50&expected_count=2": "payment count is 1", "?settlement_time_zone=Mars": "IANA",
		} {
			f.checkResponse(postFile+query, file, 400, expectedError)
		}
		f.checkResponse(postFile, message, 400, "--envelope-element Type")
		checkTransferCount(t, network, 0, 0)
		for range 2 {
			f.checkResponse(postFile+"?expected_total=1.50&expected_count=1", file, 200, "paid_count=1", "paid_total=1.50")
			f.checkResponse(postFile+"?envelope_element=Type%3DR&settlement_time_zone=UTC&allow_past_dates=true", message, 200, "<TxSts>ACSC")
		}
		checkTransferCount(t, network, 0, 2)
	})
}

func TestReportEchoesIDsOfEachTransaction(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		second := regexp.MustCompile(`(?s)<CdtTrfTxInf>.*</CdtTrfTxInf>`).FindString(formatMessage(
			"<EndToEndId>E1</EndToEndId>", "<InstrId>I2</InstrId><TxId>T2</TxId>", "</PmtId>", "<ClrSysRef>C2</ClrSysRef></PmtId>", formatUETR(1), formatUETR(2)))
		message := formatMessage("<NbOfTxs>1", "<NbOfTxs>2", "</CdtTrfTxInf>", "</CdtTrfTxInf>"+second)
		report := newFixture(t, network, 0, defaultLimits).checkResponse(postFile, message, 200, "<OrgnlNbOfTxs>2").Body.String()
		actual := regexp.MustCompile(`Orgnl(InstrId|EndToEndId|TxId|UETR)>[\w-]+|ClrSysRef=\w+`).FindAllString(report, -1)
		expected := []string{"OrgnlEndToEndId>E1", "OrgnlUETR>" + formatUETR(1), "OrgnlInstrId>I2", "OrgnlTxId>T2", "OrgnlUETR>" + formatUETR(2), "ClrSysRef=C2"}
		if !slices.Equal(actual, expected) {
			t.Fatalf("ids=%q, expected %q", actual, expected)
		}
	})
}

func TestQueueLimitCountsTheRowsOfAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		f := newFixture(t, network, 0, testLimits{Limits: DefaultLimits, queuedCount: 5})
		formatFile := func(first, count int) string {
			file := "uetr,sender,recipient,amount\n"
			for number := first; number < first+count; number++ {
				file += formatUETR(number) + ",0,1,1.00\n"
			}
			return file
		}
		f.checkResponse(postFile+"?wait=acknowledged", formatFile(1, 500), 413, "split the file")
		f.checkResponse(postFile+"?wait=acknowledged", formatFile(1, 3), 200)
		f.checkResponse(postFile+"?wait=acknowledged", formatFile(4, 3), 429, "3 payments have no final result and 3 are new")
		f.checkResponse(postFile+"?wait=acknowledged", formatFile(1, 5), 200) // Known rows do not count again.
		defer network.RunSlots(func(int) { network.Advance() })()
		f.checkResponse(postFile, formatFile(1, 5), 200, "ACSC")
		f.checkResponse(postFile, formatFile(4, 3), 200, "ACSC")
		checkTransferCount(t, network, 0, 6)
	})
}
