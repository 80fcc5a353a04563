package paymentfile

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// formatUnquotedAmount writes minor units in one of five styles, of which all have a comma.
func formatUnquotedAmount(amount uint64, style int) string {
	integer, fraction := amount/100, amount%100
	switch {
	case style == 0:
		return strings.TrimSuffix(fmt.Sprintf("%d,%02d", integer, fraction), "0")
	case style == 1 || integer < 1000:
		return fmt.Sprintf("%d,%02d", integer, fraction)
	case style == 2:
		return fmt.Sprintf("%d %03d,%02d", integer/1000, integer%1000, fraction)
	case style == 3 && fraction == 0:
		return fmt.Sprintf("%d,%03d", integer/1000, integer%1000)
	}
	return fmt.Sprintf("%d,%03d.%02d", integer/1000, integer%1000, fraction)
}

// The exporter quotes nothing and omits the empty last cell, so it splits totals as it splits amounts.
func TestUnquotedFileIsRefusedOrPaidAsMeant(t *testing.T) {
	random, options := rand.New(rand.NewPCG(1560, 1)), newOptions(t)
	pickValue := func(values ...string) string { return values[random.IntN(len(values))] }
	paidCount, failureByLayout := 0, map[string]string{}
	for range 6000 {
		lastColumn, style := pickValue("note", "note", "No.", "#"), random.IntN(5)
		text, total := "uetr,sender,recipient,amount,"+lastColumn+"\n", uint64(0)
		for rowIndex := range 1 + random.IntN(2) {
			amount := []uint64{500, 1200, 500000}[random.IntN(3)] + []uint64{0, 1, 2, 10, 20, 30, 100}[random.IntN(7)]
			cell := formatUnquotedAmount(amount, style)
			if random.IntN(4) == 0 {
				cell = FormatAmount(amount, 2)
			}
			text, total = text+fmt.Sprintf("U%d,0,1,%s\n", rowIndex+1, cell), total+amount
		}
		totalText := formatUnquotedAmount(total, style) +
			pickValue("", " EUR", " kr", " (2 payments)", " EUR in 2 payments", " Run: 2", ` "run 2"`, ",2", " - 2027-01-10", " / 2")
		layout := pickValue("ROWS", "Total,SUM\nROWS", "Total: SUM\nROWS", "Total,EUR,SUM\nROWS", "Run,Total\n7,SUM\nROWS",
			"Total,Prepared by\nSUM\nROWS", "Total,Note\nSUM\nROWS", "ROWSTotal,,,SUM\n")
		text = strings.NewReplacer("ROWS", text, "SUM", totalText).Replace(layout)
		if findRefusal(text, options) != nil {
			continue
		}
		file, err := readString(text, options)
		requireNoError(t, err)
		if paidCount++; file.Total != total {
			failureByLayout[layout+lastColumn] = fmt.Sprintf("%q: total=%d, expected %d or a refusal", text, file.Total, total)
		}
	}
	for _, failure := range failureByLayout {
		t.Error(failure)
	}
	if paidCount == 0 {
		t.Fatal("paidCount=0, expected files without a split amount to be paid")
	}
}
