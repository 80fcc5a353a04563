package paymentfile

import (
	"cmp"
	"strings"
	"testing"
	"time"
)

// findRefusal returns why the file's payments would not be started, or nil.
func findRefusal(text string, options Options) error {
	file, err := readString(text, options)
	if err != nil {
		return err
	}
	for _, payment := range file.Payments {
		err = cmp.Or(err, payment.Restriction)
	}
	return err
}

// checkRefusals expects a file with an empty message to be paid.
func checkRefusals(t *testing.T, options Options, messageByText map[string]string) {
	t.Helper()
	for text, expected := range messageByText {
		if err := findRefusal(text, options); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%.150q: error=%v, expected %q", text, err, expected)
		}
	}
}

const (
	noteHeader = "uetr,sender,recipient,amount,note\n"
	nameHeader = "uetr,name,sender,recipient,amount,invoice\n"
	dateHeader = "uetr,sender,recipient,amount,note,value_date,comment\n"
)

func TestRefuseShiftedCells(t *testing.T) {
	checkRefusals(t, newOptions(t), map[string]string{
		"uetr,sender,recipient,amount,note,currency\nU1,1,2,1,234.50,,\n": "cell count=7",
		"uetr,amount,sender,recipient,note\nU1,12,50,1,2\n":               `amount may be "12,50"`,
		"uetr,amount,sender,recipient,note\nU1,12,1,2,Rent\n":             "",
		"uetr,amount,sender,recipient,note\nU1,12,1,2\n":                  "",
		"uetr;sender;recipient;amount;note\nU1;1;2;12;50\n":               "",
		noteHeader + "U1,1,2,12,50\n":                                     `amount may be "12,50"`,
		noteHeader + "U1,1,2,1,234.50\n":                                  `amount may be "1,234.50"`,
		noteHeader + "U1,1,2,1,234\n":                                     `amount may be "1,234"`,
		noteHeader + "U1,1,2,1 234,50 EUR\n":                              `amount may be "1 234,50 EUR"`,
		noteHeader + "U1,1,2,12.00,50\n":                                  "",
		noteHeader + "\nU1,1,2, \"12\",50\n":                              "",
		noteHeader + "U1,1,2,12,\"50\"\n":                                 "",
		noteHeader + "U1,1,2,12,4711\nU2,1,2,12\n":                        `amount may be "12,4711"`,
		noteHeader + "U1,1,2,12.00,4711\nU2,1,2,12\n":                     "",
		nameHeader + "U1,Flat 3,4,1,2,10.00\n":                            "ambiguous",
		nameHeader + "U1,Flat 3,4,1,2,10\nU2,Bob,1,2,10\n":                "ambiguous",
		nameHeader + "U1,Ann,1,2,10,4711\nU2,Bob,1,2,10,4712\n":           "ambiguous",
		nameHeader + "U1,Ann,1,2,10.00,4711\n":                            "ambiguous",
		nameHeader + "U1,\"Ann\nLee\",1,2,\"10\",17\n":                    "",
		nameHeader + "U1,1,2,10.00,4711\n":                                "ambiguous",
		nameHeader + "U1,Ann,1,2,10\n":                                    "",
		dateHeader + "U1,1,2,10.00,2026-04-01\n":                          "cell count=5",
		dateHeader + "U1,1,2,10.00,\"Rent,2026-04-01,Monitor 27\"\n":      "cell count=5",
		dateHeader + "U1,1,2,10.00,\"Rent, March\"\n":                     "cell count=5",
		dateHeader + "U1,1,2,10.00,\"Rent, March\",2026-03-10\n":          "",
	})
}

func TestRefuseEveryCutOfLastRow(t *testing.T) {
	for _, text := range []string{
		csvHeader + "U1,1,2,1234.50", csvHeader + `U1,1,2,"1,234.50"`,
		"uetr;sender;recipient;amount\nU2;1;2;5,00\nU1;1;2;1 234,50", "uetr\tsender\trecipient\tamount\nU1\t1\t2\t€12345.00",
		"uetr;sender;recipient;amount\nU2;1;2;5,00\nU1;1;2;1.234,50", "uetr\tsender\trecipient\tamount\nU1\t1\t2\t€12,345.00",
		"uetr;sender;recipient;amount\nU1;1;2;1,234.50", "uetr|sender|recipient|amount\nU2|1|2|5.00\nU1|1|2|12,34,567.00",
		"uetr,amount,sender,recipient\nU1,1.00,1,234", "uetr,amount,sender,recipient\nU1,1.00,1,BBBBFRPP123",
		dateHeader + "U1,1,2,1.00,Rent,2026-3-15,x", "uetr,sender,recipient,amount,currency\nU1,1,2,1.00,USD",
		"uetr,sender,recipient,amount,status\nU1,1,2,1.00,hold",
	} {
		text, options := expandUETRs(text), newOptions(t)
		options.Now = time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)
		// No proper prefix of these rows has the row's meaning.
		for length := strings.LastIndex(text, "\n") + 2; length < len(text); length++ {
			if findRefusal(text[:length], options) == nil {
				t.Errorf("%q is paid, expected a refusal", text[:length])
			}
		}
	}
}

func TestReadCompleteRowWithoutLineEnd(t *testing.T) {
	checkRefusals(t, newOptions(t), map[string]string{
		csvHeader + "U2,1,2,5.00\nU1,1,2,12.50": "", csvHeader + `U1,1,2,"12"`: "", csvHeader + "U1,1,2,12 EUR": "", csvHeader + "U1,1,2,12\r": "",
		noteHeader + "U1,1,2,12,Rent": "", noteHeader + "U1,1,2,1234.50": "", "sender,recipient,amount,uetr\n1,2,12,U1": "",
		"uetr;sender;recipient;amount\nU1;1;2;5,00\nU2;1;2;12,50": "", "uetr;sender;recipient;amount\nU1;1;2;1234,50": "",
		"uetr,sender,recipient,amount,currency\nU1,1,2,12,EUR": "", "uetr,sender,recipient,amount,date\nU1,1,2,12,2026-03-10": "",
	})
}

func TestRefuseRowsBetweenStrayQuotes(t *testing.T) {
	checkRefusals(t, newOptions(t), map[string]string{
		noteHeader + "U1,1,2,1.00,\"\nU2,1,2,2.00,\"\n":                             "line 2: a quoted cell",
		nameHeader + "U1,\"Ann,1,2,1.00,\nU2,Bob\",1,2,2.00,\n":                     "line 2: a quoted cell",
		"note," + csvHeader + "\"Rent,U1,1,2,1.00\nMonitor 27\",U2,1,2,2.00\n":      "line 2: a quoted cell",
		"uetr,sender,recipient,amount,\"note\nU1,1,2,1.00,27\"\nU2,1,2,2.00\n":      "a quoted cell",
		noteHeader + "U1,1,2,1.00,\"Refund of\nU2\"\n":                              "",
		noteHeader + "U1,1,2,1.00,\"Ann, Flat 3, 4\nHigh Street, 5, Leeds\"\n":      "",
		noteHeader + "U1,1,2,1.00,\"" + strings.Repeat("\n", MaxLineBytes) + "\"\n": "row length exceeds",
		noteHeader + strings.Repeat("\n", 2*MaxLineBytes) + "U1,1,2,1.00\n":         "",
	})
	_, err := ReadMapping(strings.NewReader("identifier,name,account\nAAAADEFF,\"A,1\nBBBBFRPP,B\",2\n"))
	requireError(t, err, "a quoted cell")
}

func TestReadOrdinaryQuotedForms(t *testing.T) {
	const quotedHeader = "\ufeff\"uetr\",\"sender\",\"recipient\",\"amount\"\r\n"
	for _, text := range []string{
		quotedHeader + "U1,1,2,1234.50\r\n" + quotedHeader + "U2,3,0,0.07\r\n",
		"\"uetr\" ,sender,recipient,amount\nU1,1,2,\"1,234.50\" \n\"U2\"  ,3,0,0.07\n",
		nameHeader + "U1,Ann,1,2,1234.50,\nU2,Bob,3,0,0.07,\n,Total,,,1234.57,\n",
		"uetr,\"Beneficiary\nName\",sender,recipient,amount,\"Invoice\nNo.\"\r\nU1,Ann,1,2,1234.50,a\r\nU2,Bob,3,0,0.07,b\r\n",
	} {
		t.Run("", func(t *testing.T) {
			requirePayments(t, text, newOptions(t), firstUETR+" 1 2 123450", secondUETR+" 3 0 7")
			requireNoError(t, findRefusal(text, newOptions(t)))
		})
	}
}

func editPacs(replacements ...string) string {
	return strings.NewReplacer(replacements...).Replace(envelopedPacs)
}

func TestRefuseMarkersInAnyEnvelope(t *testing.T) {
	const application = "<!--application-->"
	checkRefusals(t, newOptions(t), map[string]string{
		editPacs(application, "<BizSvc>TEST-01</BizSvc>"):                                                 "a test",
		editPacs(application, "<BizSvc>FDW_TEST</BizSvc>"):                                                "a test",
		editPacs(application, "<BizSvc>FedwireTest2</BizSvc>", "AppHdr", "Hdr"):                           "a test",
		editPacs(application, "<BizSvc>swift.cbprplus.latest</BizSvc>"):                                   "",
		editPacs(application, "<CpyDplct>COPY</CpyDplct>", "AppHdr", "Hdr"):                               "CpyDplct",
		editPacs(application, "<Hdr><CpyDplct>COPY</CpyDplct></Hdr>"):                                     "CpyDplct",
		editPacs(application, "<Rltd><CpyDplct>COPY</CpyDplct></Rltd>"):                                   "",
		editPacs(application, "<BizPrcgDt>2026-03-11</BizPrcgDt>", "AppHdr", "Hdr"):                       "after today",
		editPacs("<!--envelope-->", "<TstInd>true</TstInd>"):                                              "a test",
		editPacs("<!--envelope-->", "<TstInd>false</TstInd>"):                                             "",
		editPacs("<!--transaction-->", "<PmtTpInf><LclInstrm><Prtry>TEST</Prtry></LclInstrm></PmtTpInf>"): "a test",
		editPacs("<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>", ""):                                    "SttlmInf",
		editPacs("<!--group-->", formatAgent("InstdAgt", "AAAADEFF")):                                     "InstdAgt",
		editPacs("<!--group-->", formatAgent("InstgAgt", "CCCCDEFF")):                                     "InstgAgt",
		editPacs("<!--group-->", formatAgent("InstgAgt", "AAAADEFFXXX")):                                  "",
	})
}

func TestTimesApplyOnTheLocalSettlementDate(t *testing.T) {
	options := newOptions(t)
	addLimit := func(name, text string) string {
		return editPacs("<!--transaction-->", formatTimeLimit(name, text), "2026-03-09T08:00:00Z", options.Now.UTC().Format(time.RFC3339))
	}
	for offsetHours, hour := range map[int]int{-12: 20, -5: 22, 0: 12, 9: 8, 14: 3} {
		options.Now = time.Date(2026, 3, 10, hour, 30, 0, 0, time.FixedZone("", offsetHours*3600))
		options.SettlementTimeZone = options.Now.Location()
		formatTime := func(delay time.Duration) string { return options.Now.Add(delay).UTC().Format("15:04:05Z") }
		addDate := func(days int) string {
			return editPacs("<!--application-->", "<BizPrcgDt>"+options.Now.AddDate(0, 0, days).UTC().Format(time.RFC3339)+"</BizPrcgDt>")
		}
		checkRefusals(t, options, map[string]string{
			addLimit("FrTm", formatTime(time.Minute)): "in the future", addLimit("FrTm", formatTime(-time.Minute)): "",
			addLimit("RjctTm", formatTime(time.Minute)): "", addDate(-1): "before today", addDate(0): "", addDate(1): "after today",
		})
		file, err := readString(addLimit("RjctTm", formatTime(time.Minute)), options)
		requireNoError(t, err)
		if delayMs := file.Payments[0].GetDetails().DeadlineMs - options.Now.UnixMilli(); delayMs != 60_000 {
			t.Errorf("offset=%d h: the deadline is in %d ms, expected 60000", offsetHours, delayMs)
		}
	}
	options.Now, options.SettlementTimeZone = time.Date(2026, 3, 10, 12, 0, 0, 0, time.FixedZone("", 3600)), nil
	checkRefusals(t, options, map[string]string{
		addLimit("RjctTm", "23:58:59Z"): "ambiguous", addLimit("RjctTm", "23:59:59Z"): "ambiguous",
		addLimit("RjctTm", "07:00:00+09:00"): "ambiguous", addLimit("RjctTm", "23:59:59+01:00"): "",
	})
}

func TestUnknownTimeZoneRefusesDatedPayments(t *testing.T) {
	options := newOptions(t)
	options.Now, options.AllowPastDates = time.Time{}, true
	for zone, expected := range map[string]string{"AOE12": "TZ=", "America/NewYork": "TZ=", "/missing": "TZ=", ":America/New_York": "", "UTC0": "", "": ""} {
		t.Setenv("TZ", zone)
		checkRefusals(t, options, map[string]string{dateHeader + "U1,1,2,1.00,,2020-01-01,\n": expected, cleanCSV: ""})
	}
}

func TestRefuseMessageThatAnotherOneQuotesOrAccompanies(t *testing.T) {
	formatDocument := func(name, content string) string {
		return `<Document xmlns="` + isoNamespacePrefix + name + `">` + content + "</Document>"
	}
	const expected = "expected only pacs.008 or pacs.009"
	checkRefusals(t, newOptions(t), map[string]string{
		formatDocument("camt.025.001.05", "<Rct>"+envelopedPacs+"</Rct>"):                                    expected,
		editPacs("<!--envelope-->", formatDocument("camt.008.001.08", "<CclTx/>")):                           expected,
		"<DataPDU><Header><TransmissionReport/></Header><Body>" + envelopedPacs + "</Body></DataPDU>":        expected,
		"<Reply><OriginalMessage>" + envelopedPacs + "</OriginalMessage></Reply>":                            expected,
		"<DataPDU><Header><Message><Sender/></Message></Header><Body>" + envelopedPacs + "</Body></DataPDU>": "",
		formatDocument("head.002.001.01", "<Pyld>"+envelopedPacs+"</Pyld>"):                                  "",
	})
}

func TestRefuseCutMapping(t *testing.T) {
	for _, text := range []string{"identifier,account\nAAAADEFF,123", "account,identifier\n1,AAAADEFF002", "account,identifier\n1,USABA:011104238"} {
		for length := range len(text) {
			if _, err := ReadMapping(strings.NewReader(text[:length])); err == nil {
				t.Errorf("%q is accepted, expected a refusal", text[:length])
			}
		}
		_, err := ReadMapping(strings.NewReader(text + "\n"))
		requireNoError(t, err)
	}
}
