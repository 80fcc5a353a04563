package paymentfile

import (
	"strings"
	"testing"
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
