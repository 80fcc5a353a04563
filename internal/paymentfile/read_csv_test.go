package paymentfile

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const (
	firstUETR   = "11111111-2222-4333-8444-555555555551"
	secondUETR  = "11111111-2222-4333-8444-55555555555b"
	csvHeader   = "uetr,sender,recipient,amount\n"
	cleanCSV    = csvHeader + "U1,1,2,1234.50\nU2,3,0,0.07\n"
	testMapping = "identifier,account\nAAAADEFF,1\nBBBBFRPPXXX,2\nusaba:011104238,3\nDE89 3704 0044 0532 0130 00,4\n"
)

// expandUETRs replaces the placeholders U1 and U2.
func expandUETRs(text string) string {
	return strings.NewReplacer("U1", firstUETR, "U2", secondUETR).Replace(text)
}

func newOptions(t testing.TB) Options {
	mapping, err := ReadMapping(strings.NewReader(testMapping))
	requireNoError(t, err)
	return Options{Currency: euro, Mapping: mapping, Now: time.Date(2026, 3, 10, 12, 0, 0, 0, time.UTC)}
}

func readString(text string, options Options) (*File, error) {
	return Read(strings.NewReader(expandUETRs(text)), options)
}

func requirePayments(t *testing.T, text string, options Options, expected ...string) *File {
	t.Helper()
	file, err := readString(text, options)
	requireNoError(t, err)
	var actual []string
	for _, payment := range file.Payments {
		actual = append(actual, fmt.Sprint(payment.UETR, payment.Sender, payment.Recipient, payment.Amount))
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("payments=%q, expected %q", actual, expected)
	}
	return file
}

func encodeUTF16(t *testing.T, text string) string {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expandUETRs(text))
	requireNoError(t, err)
	return encoded
}

func TestReadSpreadsheetCSV(t *testing.T) {
	for name, text := range map[string]string{
		"clean":           cleanCSV,
		"BOM and CRLF":    "\ufeff" + strings.ReplaceAll(cleanCSV, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(cleanCSV, "\n", "\r"),
		"UTF-16 tabs":     encodeUTF16(t, strings.ReplaceAll(cleanCSV, ",", "\t")),
		"German":          "sep=;\nPayments \"March\";;;\n;;;\nUETR;Sender;Recipient;Amount\nU1;1;2;1.234,50\n;;;\n\nU2;3;0;0,07\nTotal;4;2;1.234,57",
		"column order":    "Amount, Note, Recipient, Sender, UETR, Currency\n\"1,234.50\", \"a\nb\", 2, 1, U1, eur\n0.07,,0,3," + strings.ToUpper(secondUETR) + "\n",
		"empty columns":   ",uetr,sender,recipient,amount,,\n0,U1,1,2,1234.5,,\n1,U2,3.0,0,.07,,\n",
		"identifiers":     csvHeader + "U1,aaaadeffxxx,BBBBFRPP,1234.50\nU2,USABA:011104238,0,0.07\n",
		"repeated header": csvHeader + "U1,1,2,1234.50\n" + csvHeader + "U2,3,0,0.07\n",
	} {
		t.Run(name, func(t *testing.T) {
			file := requirePayments(t, text, newOptions(t), firstUETR+" 1 2 123450", secondUETR+" 3 0 7")
			if file.Total != 123457 || file.Format != FormatCSV {
				t.Fatalf("total=%d format=%q, expected 123457 and csv", file.Total, file.Format)
			}
		})
	}
}

func TestRejectCSV(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                  "no header",
		csvHeader:                           "no payments",
		"PK\x03\x04":                        "workbook",
		"uetr,sender,amount\n":              "missing columns recipient;",
		"amount," + csvHeader:               `line 1: duplicate column "amount"`,
		"U1,1,2,3\n" + cleanCSV:             "line 1: a row with a UETR precedes the header",
		"Title\n\n" + cleanCSV + "U1,1,2,3": "line 6: duplicate uetr=" + firstUETR + ", first used on line 4",
		cleanCSV + "Total,,,1234.58":        "line 4: control sum total=1234.58",
		csvHeader + "U1,1,2,12,50":          "line 2: cell count=5",
		csvHeader + "U1,1,2,0.00":           "positive amount",
		csvHeader + "U1,1,2":                `line 2: amount=""`,
		csvHeader + "U1,,2,1":               `line 2: sender=""`,
		csvHeader + "U1,1,2.5,1":            `recipient="2.5"`,
		csvHeader + "U1,1,CCCCDEFF,1":       "--mapping",
		csvHeader + "x,1,2,1\nU2,1,2,0.001": "xxxxxxxxxxxx\nline 3: amount=\"0.001\": too many decimals",
		csvHeader + "00000000-0000-0000-0000-000000000000,1,2,1":        "non-nil UUID",
		csvHeader + "U1,1,2,184467440737095516.15\nU2,1,2,0.01":         "line 3: overflow",
		csvHeader + strings.Repeat("x,1,2,3\n", 100):                    "stopped after 20 errors",
		csvHeader + strings.Repeat(",", MaxLineBytes+1):                 "line 2: row length exceeds",
		"uetr,sender,recipient,amount,\nU1,1,2,12,50":                   "line 2: cell count",
		"uetr,sender,recipient,amount,,note\nU1,1,2,12,50,":             "line 2: cell count",
		"uetr,sender,recipient,amount,note\nU1,1,2,12,50,":              "line 2: cell count",
		"uetr,sender,recipient,amount,note\nU1,1,2,1,\"a\nU2,1,2,1,b\n": "line 2: extraneous or missing",
		"uetr,sender,recipient,amount,currency\nU1,1,2,1,USD":           `line 2: currency="USD"`,
		"uetr,sender,recipient,amount,format_version\nU1,1,2,1,2":       `format_version="2"`,
	} {
		file, err := readString(text, newOptions(t))
		requireError(t, err, expected)
		if file != nil {
			t.Fatalf("file=%v with error=%v, expected nil", file, err)
		}
	}
}

func TestRejectOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		"currency code": {}, "decimals=20": {Currency: Currency{"EUR", 20}},
		"--parties": {Currency: euro, Parties: "x"}, "--decimal-separator": {Currency: euro, DecimalSeparator: "x"},
	} {
		_, err := readString(cleanCSV, options)
		requireError(t, err, expected)
	}
}

func TestRejectMapping(t *testing.T) {
	_, err := ReadMapping(strings.NewReader("identifier,account\n"))
	requireError(t, err, "no rows")
	for row, expected := range map[string]string{
		"AAAADEFFXXX,9": "earlier row has account=1", "<b>USABA:1</b>,1": "expected a BIC", "011104238,1": "line 6: identifier", "CCCCDEFF,x": `line 6: account="x"`,
	} {
		_, err := ReadMapping(strings.NewReader(testMapping + row))
		requireError(t, err, expected)
	}
}

func TestEnforceSizeLimits(t *testing.T) {
	_, err := io.ReadAll(openText(strings.NewReader("12345"), 5))
	requireNoError(t, err)
	_, err = io.ReadAll(openText(strings.NewReader("123456"), 5))
	requireError(t, err, "file size exceeds")
	_, err = Read(strings.NewReader(generateCSV(MaxRowCount+1)), newOptions(t))
	requireError(t, err, fmt.Sprintf("line %d: row count exceeds", MaxRowCount+2))
}

func TestInterruptedInputRefusesWholeFile(t *testing.T) {
	for _, text := range []string{generateCSV(2), generateCSV(5000), expandUETRs(cleanPacs) + strings.Repeat(" ", 2*MaxLineBytes)} {
		_, err := Read(io.MultiReader(strings.NewReader(text), iotest.ErrReader(io.ErrUnexpectedEOF)), newOptions(t))
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("error=%v after %d bytes, expected the reader's error", err, len(text))
		}
	}
}

func generateUETR(index int) string { return fmt.Sprintf("11111111-2222-4333-8444-%012x", index) }

func generateCSV(rowCount int) string {
	var text strings.Builder
	text.WriteString(csvHeader)
	for index := range rowCount {
		fmt.Fprintf(&text, "%s,%d,%d,%d.%02d\n", generateUETR(index), index%40, index, index+1, index%100)
	}
	return text.String()
}

func BenchmarkRead100000(b *testing.B) {
	const rowCount = 100_000
	var transactions strings.Builder
	for index := range rowCount {
		transactions.WriteString(formatTransaction(generateUETR(index), "12.50", agents))
	}
	for name, text := range map[string]string{
		"csv": generateCSV(rowCount), "pacs008": formatPacs("<NbOfTxs>100000</NbOfTxs>", transactions.String()),
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(text)))
			options := newOptions(b)
			for b.Loop() {
				if file, err := Read(strings.NewReader(text), options); err != nil || len(file.Payments) != rowCount {
					b.Fatalf("error=%v, expected %d payments", err, rowCount)
				}
			}
		})
	}
}

func FuzzRead(f *testing.F) {
	f.Add(expandUETRs(cleanCSV))
	f.Add(expandUETRs(describedHeader + "invoice,currency\nU1,1,2,Bob,100,47\nTotal,,,,100,\nU2,1,2,\"A,1\",5,"))
	f.Add(expandUETRs(editPacs("<!--envelope-->", allianceEnvelope, "<!--transaction-->", formatTimeLimit("RjctTm", "01:00:00+09:00"))))
	f.Add(expandUETRs(cleanPacs))
	f.Add(expandUETRs(envelopedPacs))
	options := newOptions(f)
	f.Fuzz(func(t *testing.T, text string) {
		file, err := Read(strings.NewReader(text), options)
		if err != nil {
			return
		}
		// An accepted file survives a round trip through the results CSV.
		var results []Result
		for _, payment := range file.Payments {
			results = append(results, Result{Payment: payment, Status: StatusPending, Reason: payment.GetDetails().EndToEndID})
		}
		var output strings.Builder
		requireNoError(t, WriteResultsCSV(&output, euro, slices.Values(results)))
		reread, err := Read(strings.NewReader(output.String()), options)
		requireNoError(t, err)
		if reread.Total != file.Total || len(reread.Payments) != len(file.Payments) {
			t.Fatalf("reread=%v, expected %v", reread, file)
		}
	})
}

func FuzzReadMapping(f *testing.F) {
	f.Add(testMapping)
	f.Fuzz(func(t *testing.T, text string) {
		mapping, err := ReadMapping(strings.NewReader(text))
		if err != nil {
			return
		}
		for identifier, expected := range mapping.accountByIdentifier {
			if actual, exists := mapping.GetAccount(identifier); !exists || actual != expected {
				t.Fatalf("identifier=%q: account=%d exists=%t, expected %d", identifier, actual, exists, expected)
			}
		}
	})
}
