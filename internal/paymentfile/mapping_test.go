package paymentfile

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/tests/knownbugs"
)

func TestCheckMappingColumnsAndTitles(t *testing.T) {
	const rows = "identifier,account\nBBBBFRPP,2\n"
	for text, expected := range map[string]string{
		"identifier,account,status\nBBBBFRPP,2,closed\n":                 `column "status"`,
		"identifier,account,valid_until\nBBBBFRPP,2,2020-01-01\n":        `column "valid_until"`,
		"identifier,account,new_account\nBBBBFRPP,2,3\n":                 `column "new_account"`,
		"identifier,account,currency\nBBBBFRPP,2,USD\n":                  `currency="USD"`,
		"identifier,account,Ccy\nBBBBFRPP,2,USD\nAAAADEFF,1,EUR\n":       `currency="USD"`,
		"identifier,account,currency\nBBBBFRPP,2,eur\nAAAADEFF,1,€\n":    "",
		"identifier,account,status\nBBBBFRPP,2,Active\nAAAADEFF,1,\n":    "",
		"#,identifier,account,Bank,Member ID,note\n7,BBBBFRPP,2,B,1,x\n": "",

		"BBBBFRPP,3\n" + rows:                                   "precedes the header",
		"3;de89 3704 0044 0532 0130 00\n" + rows:                "precedes the header",
		"Accounts,2027\nAAAADEFF\nEXPORTED,2027-01-09\n" + rows: "",
	} {
		t.Run(text, func(t *testing.T) {
			mapping, err := ReadMapping(strings.NewReader(text))
			if err == nil {
				err = findRefusal(csvHeader+"U1,1,BBBBFRPP,12.50\n", Options{Currency: euro, Mapping: mapping})
			}
			if expected == "" {
				requireNoError(t, err)
			} else {
				requireError(t, err, expected)
			}
		})
	}
}

// A spreadsheet quotes only where it must, and may omit an empty last status.
func TestSpreadsheetMappingIsReadAsWritten(t *testing.T) {
	const rowCount = 120
	random := rand.New(rand.NewPCG(1502, 1))
	for range 200 {
		header := []string{"identifier", "account"}
		for _, name := range []string{"name", "No.", "cost center", "Member ID"} {
			if random.IntN(2) == 0 {
				header = slices.Insert(header, 1+random.IntN(len(header)), name)
			}
		}
		records, payments := [][]string{header}, csvHeader
		if header[len(header)-1] == "account" && random.IntN(2) == 0 {
			records[0] = append(slices.Clone(header), "status")
		}
		firstNumber := []int{1, 1, 500}[random.IntN(3)]
		for index := range rowCount {
			identifier := fmt.Sprintf("BANKDEFF%03d", index)
			valueByColumn := map[string]string{
				"identifier": identifier, "account": strconv.Itoa(index + 1), "No.": strconv.Itoa(firstNumber + index), "Member ID": strconv.Itoa(index % 7),
				"name": []string{"Alder Bank", "Birch, Ltd", "Cedar\vBank", ""}[random.IntN(4)], "cost center": strconv.Itoa(100 + random.IntN(900)),
			}
			var record []string
			for _, name := range header {
				record = append(record, valueByColumn[name])
			}
			records, payments = append(records, record), payments+generateUETR(index)+",0,"+identifier+",1.00\n"
		}
		if len(records[0]) > len(header) && slices.ContainsFunc(header, func(name string) bool { return name == "cost center" || name == "Member ID" }) {
			continue // Such a number before the account of a short row may be the account.
		}
		var output bytes.Buffer
		requireNoError(t, csv.NewWriter(&output).WriteAll(records))
		mapping, err := ReadMapping(&output)
		requireNoError(t, err)
		file, err := readString(payments, Options{Currency: euro, Mapping: mapping})
		requireNoError(t, err)
		for index, payment := range file.Payments {
			if payment.Recipient != uint64(index+1) || payment.Restriction != nil {
				t.Fatalf("header=%q row=%q: payment=%+v, expected account %d without a restriction", records[0], records[index+1], payment, index+1)
			}
		}
	}
}

func TestColumnWithTextIsNoColumnOfNumbers(t *testing.T) {
	for rows, isRefused := range map[string]bool{
		"member\nAAAADEFF,0,Alder\nBBBBFRPP,1,200\n": true, "SWIFT code\nBBBBFRPP,1,200\nAAAADEFF,0,AAAADEFF\n": true,
		"branch,No.\nAAAADEFF,0,Alder,7\nBBBBFRPP,1,200,\n": true, "member\nAAAADEFF,0,\nBBBBFRPP,1,200\n": false,
		"cost center,SWIFT code\nAAAADEFF,0,410,AAAADEFF\nBBBBFRPP,1,200,BBBBFRPP\n": false,
	} {
		mapping, err := ReadMapping(strings.NewReader("identifier,account," + rows))
		requireNoError(t, err)
		if err := findRefusal(csvHeader+"U1,AAAADEFF,BBBBFRPP,1.00\n", Options{Currency: euro, Mapping: mapping}); (err != nil) != isRefused {
			t.Errorf("%q: error=%v, expected isRefused=%t", rows, err, isRefused)
		}
	}
}

func TestAmbiguousMappingRowRestrictsOnlyItsPayments(t *testing.T) {
	for _, rows := range []string{
		"name\nAAAADEFF,1,Alder\nBBBBFRPP,2,200\n", "cost center\nAAAADEFF,1\nBBBBFRPP,2,200\n", "No.\nAAAADEFF,1\nBBBBFRPP,2,200\n",
		"name,cost center\nAAAADEFF,1,Alder,410\nBBBBFRPP,2,200,Birch\n", "name,status\nAAAADEFF,1,Alder,\nBBBBFRPP,2,closed\n", "status\nAAAADEFF,1,\nBBBBFRPP,2,",
	} {
		mapping, err := ReadMapping(strings.NewReader("identifier,account," + rows))
		requireNoError(t, err)
		options := newOptions(t)
		options.Mapping = mapping
		requireNoError(t, findRefusal(csvHeader+"U1,AAAADEFF,2,1.00\n", options))
		for _, text := range []string{csvHeader + "U1,1,BBBBFRPPXXX,1.00\n", csvHeader + "U1,bbbbfrpp,1,1.00\n", envelopedPacs} {
			file, err := readString(text, options)
			requireNoError(t, err) // A paid file still reports its results.
			requireError(t, file.Payments[0].Restriction, "line 3 of the --mapping file")
		}
		message, err := ReadReturn(strings.Replace(paymentReturn, "</TxInf>", formatAgent("InstdAgt", "BBBBFRPP")+"</TxInf>", 1), options)
		requireNoError(t, err)
		requireError(t, message.Payments[0].Restriction, "line 3 of the --mapping file")
	}
}

// A correct mapping with the cost center 200 has the same bytes (journal/bug-1502-ordinary-mapping.md).
func TestRefuseSplitAccountBeforeAColumnOfNumbers(t *testing.T) {
	mapping, err := ReadMapping(strings.NewReader("identifier,account,cost center\nBBBBFRPP,1,200\n"))
	requireNoError(t, err)
	err = findRefusal(csvHeader+"U1,0,BBBBFRPP,1.00\n", Options{Currency: euro, Mapping: mapping})
	knownbugs.ExpectFailure(t, err == nil, "error=%v, expected a refusal", err)
}
