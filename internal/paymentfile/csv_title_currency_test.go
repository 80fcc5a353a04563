package paymentfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestCellBoundaryNeverChangesTheVerdictOnATotalsCurrency(t *testing.T) {
	textsByCode := map[string][]string{
		"EUR": {"EUR", "eur", "Eur", "€", "Euro", "Euros", "in Euro", "(€)", "[EUR]"},
		"USD": {"USD", "usd", "Usd", "$", "US$", "US-Dollar", "U.S. Dollars", "(usd)", "[USD]"},
		"HKD": {"HKD", "hkd", "HK$"},
		"SEK": {"SEK", "kr"},
		"":    {"£", "C$", "zł", "Fr.", "Schweizer Franken", "in dollars", "Dollar HK", "try"},
	}
	layouts := []string{
		"Total;%[1]s %[2]s", "Total;%[2]s %[1]s", "Total: %[1]s %[2]s", "Total %[2]s;%[1]s", "Total %[2]s\n%[1]s", "Total\n%[1]s %[2]s",
		"Total;%[1]s;%[2]s", "Total;%[2]s;%[1]s", "Total;%[1]s;;%[2]s", "Total: %[1]s;%[2]s", "%[2]s;Total;%[1]s", "Total;%[2]s\n%[1]s",
		"Total;\n%[1]s;%[2]s", "Total;\n%[2]s;%[1]s", "Total;Unit\n%[1]s;%[2]s", "Unit;Total\n%[2]s;%[1]s", "Total;Unit\n%[2]s %[1]s;x",
		"Total;Unit;Count\n%[1]s;%[2]s;1", "Total;%[1]s;%[2]s;Count;1", "Total NETWORK;%[1]s;%[2]s",
	}
	for _, networkCode := range []string{"EUR", "USD", "HKD", "SEK"} {
		options := newOptions(t)
		options.Currency.Code = networkCode
		for code, texts := range textsByCode {
			for _, text := range texts {
				for _, layout := range layouts {
					for _, total := range []string{"12.50", "12,50", "99.00"} {
						for _, delimiter := range []string{";", ",", "\t"} {
							title := strings.NewReplacer(";", delimiter, "NETWORK", networkCode).Replace(fmt.Sprintf(layout, total, text))
							isPaid := code == networkCode && total != "99.00"
							if isPaid && delimiter == "," && total == "12,50" { // An unquoted comma may be refused as ambiguous.
								continue
							}
							err := findRefusal(title+"\n"+strings.ReplaceAll(csvHeader+"U1,1,2,12.50\n", ",", delimiter), options)
							if (err == nil) != isPaid {
								t.Errorf("network=%s title=%q: error=%v, expected isPaid=%t", networkCode, title, err, isPaid)
							}
						}
					}
				}
			}
		}
	}
}

func TestTextBesideATotalThatIsNoCurrency(t *testing.T) {
	for title, expected := range map[string]string{
		"Total,Prepared by\n12.50,Bob": "", "Total,12.50,all": "", "Total (all payments),12.50": "", "Total,12.50,Sterling Bank": "",
		"Fee,5,USD,Total,12.50": "", "Total,Bank,Unit\n12.50,Alder,USD": "", "Total GBP fees,7": "", `"Total: 12.50 EUR, Bank: Sterling Bank"`: "",
		"Total,-€12.50": "total=", "Total,(€12.50)": "total=", "Total,12.50 € million": "total=", "Total,12.50 Euro CR": "total=",
	} {
		checkRefusals(t, newOptions(t), map[string]string{title + "\n" + csvHeader + "U1,1,2,12.50\n": expected})
	}
}
