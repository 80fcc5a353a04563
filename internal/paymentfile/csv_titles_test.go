package paymentfile

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// titleCase has the spellings of a label, and values that agree with cleanCSV and that contradict it.
type titleCase struct{ labels, validValues, invalidValues []string }

var titleCases = []titleCase{
	{[]string{"Total", "TOTAL", "CONTROL SUM", "Total EUR", "Total in EUR", "Total (EUR)", "Total (2 payments)", "Total amount"},
		[]string{"1234.57", "1234,57", "1,234.57", "EUR 1234.57", "1.234,57 €"}, []string{"99,00", "1234", "1234.57 USD", "-1234.57", "1,234.58"}},
	{[]string{"Currency", "CCY", "Payment currency"}, []string{"EUR", "eur", "€", "EUR (Euro)", "Euro", "EUR (978)", "978"},
		[]string{"USD", "usd", "$", "USD (840)", "840", "Dollar", "EUR/USD"}},
	{[]string{"Value date", "Due"}, []string{"2026-03-10", "10.03.2026"}, []string{"2026-04-09", "2026-03-09"}},
	{[]string{"Count", "Number of payments"}, []string{"2"}, []string{"3"}},
	{[]string{"Created"}, []string{"2020-01-01", "2020-01-01 09:00"}, nil},
	{[]string{"State"}, []string{"Bavaria"}, []string{"CANCELLED"}},
}

func TestTitlesRefuseExactlyTheContradictions(t *testing.T) {
	random, options := rand.New(rand.NewPCG(1503, 1)), newOptions(t)
	pickValue := func(values ...string) string { return values[random.IntN(len(values))] }
	for range 4000 {
		delimiter, isValid := pickValue(",", ";", "\t"), true
		quoteCell := func(cell string) string {
			if strings.ContainsAny(cell, delimiter+"\n") {
				return `"` + cell + `"`
			}
			return cell
		}
		var labels, values, pairs, cells []string
		for _, index := range random.Perm(len(titleCases))[:1+random.IntN(3)] {
			test := titleCases[index]
			label, value := pickValue(test.labels...), pickValue(test.validValues...)
			if test.invalidValues != nil && random.IntN(4) == 0 {
				value, isValid = pickValue(test.invalidValues...), false
			}
			labels, values = append(labels, label), append(values, quoteCell(value))
			pairs, cells = append(pairs, label+": "+value), append(cells, label+delimiter+quoteCell(value))
		}
		title := pickValue("", "Supplier payments (ALL)\n", "Multi-currency account\nAlder Bank\n", "AMOUNTS IN EUR\n") + pickValue(
			strings.Join(cells, "\n"), strings.Join(cells, delimiter), quoteCell(strings.Join(pairs, pickValue(", ", "; ", " - ", "\n"))),
			strings.Join(labels, delimiter)+"\n"+strings.Join(values, delimiter))
		if err := findRefusal(title+"\n"+strings.ReplaceAll(cleanCSV, ",", delimiter), options); (err == nil) != isValid {
			t.Fatalf("title=%q: error=%v, expected isPaid=%t", title, err, isValid)
		}
	}
	checkRefusals(t, options, map[string]string{
		"AMOUNTS IN USD\n" + cleanCSV: "USD", "Amounts in ALL\n" + cleanCSV: "ALL", "Total USD,1234.57\n" + cleanCSV: "USD",
		"Total,EUR,1234.57\n" + cleanCSV: "", "Total,USD,1234.57\n" + cleanCSV: "USD", "Total,EUR,99\n" + cleanCSV: "control sum",
		"Total,1234.57,USD\n" + cleanCSV: "USD", "Currency of the payments,USD\n" + cleanCSV: "USD",
	})
}

// An exporter that quotes nothing splits the total as it splits the rows.
func TestSplitTitleTotalConfirmsNoAmount(t *testing.T) {
	for _, layout := range []string{
		"Total,%s", "Total: %s", "Total,%s,2 payments", "Total,EUR,%s,2", "Count,Total\n2,%s", "Total,Count\n%s,2", "Total,Note\n%s", "Total,%s kr",
	} {
		for _, amounts := range [][3]string{{"1,200.00", "2,300.00", "3,500.00"}, {"12,30", "5,20", "17,50"}} {
			text := fmt.Sprintf(layout, amounts[2]) + "\n" + noteHeader + "U1,0,1," + amounts[0] + "\nU2,0,1," + amounts[1] + "\n"
			if findRefusal(text, newOptions(t)) == nil {
				t.Errorf("%q is paid, expected a refusal", text)
			}
		}
	}
	rows := "\n" + noteHeader + "U1,0,1,3500" // It may be cut.
	checkRefusals(t, newOptions(t), map[string]string{
		"Total,3500,50 ct" + rows:    "may be cut",
		"Count,Total\n1,3500" + rows: "", `Total,"3500","1"` + rows: "", "Total,3500.00,1 payment" + rows: "",
		"Count,Total\n1,3,500.00\n" + csvHeader + "U1,0,1,3500\n": "", "Total,Count\n3500,1\n" + csvHeader + "U1,0,1,3500\n": "",
	})
}

func TestTitleKeepsItsStatusAndCurrency(t *testing.T) {
	for title, expected := range map[string]string{
		"Status: NOK": "NOK", "Approved,NOK": "NOK", "Status,Count\nNOK,1": "NOK", "Status:": "", "State,ALL": "",
		"Total ($),12.50": "$", "Total $: 12.50": "$", "Total (€),12.50": "", "Total (net),12.50": "", "Total (Euro),12.50": "",
		"Total (US Dollar),12.50": "DOLLAR", "Total,12.50 (Swiss francs)": "FRANCS", "Total (pounds),Count\n12.50,1": "POUNDS",
		"Total,$,12.50": "$", "Total,12.50,£": "£", "Total,12.50,US Dollar": "DOLLAR", "Total,12,50,$": "$", "Total,12,50,USD": "USD",
		"Total\n12.50,$": "$", "Total\n12.50,USD": "USD", "Total,€,12.50": "", "Total,Euro,12.50": "", "Total,12.50,Sterling Bank": "",
		"Currency of payments,US Dollar": "DOLLAR", "Currency of payments,Euro": "", "Multi-currency account,Frankfurt": "",
	} {
		checkRefusals(t, newOptions(t), map[string]string{title + "\n" + csvHeader + "U1,1,2,12.50\n": expected})
	}
}

func TestUnknownLabelIsNoValueInARowOfLabels(t *testing.T) {
	for _, test := range titleCases[:4] {
		for _, other := range []string{"Bank", "Prepared by", "Approver 2"} {
			for _, value := range slices.Concat(test.validValues, test.invalidValues) {
				for _, title := range []string{test.labels[0] + ";" + other + "\n" + value + ";Alder", other + ";" + test.labels[0] + "\nAlder;" + value} {
					err := findRefusal(title+"\n"+strings.ReplaceAll(cleanCSV, ",", ";"), newOptions(t))
					if isValid := slices.Contains(test.validValues, value); (err == nil) != isValid {
						t.Errorf("title=%q: error=%v, expected isPaid=%t", title, err, isValid)
					}
				}
			}
		}
	}
	checkRefusals(t, newOptions(t), map[string]string{
		"Currency,usd\nEUR\n" + cleanCSV: "USD", "Currency,Dollar\nEUR\n" + cleanCSV: "DOLLAR", "Count,3\n2\n" + cleanCSV: "count=",
		"Total,USD 1234.57\n1234.57\n" + cleanCSV: "USD", "Count,Prepared by\n5,Alice\n" + cleanCSV: "count=",
		"State,CANCELLED\n2027\n" + cleanCSV: "CANCELLED", "Currency,Rand\nEuro payments\n" + cleanCSV: "RAND",
	})
}

func TestTitleAndColumnAreIgnoredSeparately(t *testing.T) {
	formatFile := func(date string) string {
		return "Date,2026-03-09\nuetr,sender,recipient,amount,date\nU1,0,1,12.50," + date + "\n"
	}
	options := newOptions(t)
	remedy := regexp.MustCompile(`--ignore-column "(.*)"`).FindStringSubmatch(findRefusal(formatFile(""), options).Error())
	options.IgnoredColumns = remedy[1:]
	checkRefusals(t, options, map[string]string{formatFile("2026-04-09"): "after today", formatFile("2026-03-10"): ""})
	options.IgnoredColumns = []string{"date"}
	requireError(t, findRefusal(formatFile("2026-04-09"), options), "above the header")
}
