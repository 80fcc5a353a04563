package paymentfile

import (
	"math"
	"math/big"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/sdk"
)

var euro = Currency{Code: "EUR", Decimals: 2}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error=%v, expected it to contain %q", err, expected)
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestParseSpreadsheetAmount(t *testing.T) {
	for separator, cases := range map[DecimalSeparator]map[string]uint64{
		DecimalUnspecified: {
			"12": 1200, "12.5": 1250, "12,50": 1250, ".5": 50, "+1": 100, "0.120": 12, "1234.500": 123450,
			"1,234.50": 123450, "1.234,50": 123450, "1 234,50": 123450, "1\u202f234": 123400, "1'234.50": 123450,
			"1,234,567": 123456700, "1.234.567": 123456700, "12,34,567.89": 123456789,
			"€12.50": 1250, "12,50 EUR": 1250, "184467440737095516.15": math.MaxUint64,
		},
		DecimalPoint: {"1,234": 123400, "1.230": 123},
		DecimalComma: {"1.234": 123400, "1,230": 123},
	} {
		for text, expected := range cases {
			if actual, err := parseSpreadsheetAmount(text, euro, separator); err != nil || actual != expected {
				t.Errorf("text=%q separator=%q: amount=%d error=%v, expected %d", text, separator, actual, err, expected)
			}
		}
	}
}

func TestRejectSpreadsheetAmount(t *testing.T) {
	for separator, cases := range map[DecimalSeparator]map[string]string{
		DecimalUnspecified: {
			"1.234": "--decimal-separator", "1,000": "ambiguous", "0.125": "too many decimals", "1234,567": "too many decimals",
			"184467440737095516.16": "overflow", "1.2E+11": "scientific", "-5": "positive", "(5)": "positive",
			"": "decimal number", "$5": "currency EUR", "1,23,4.00": "decimal number", "12 50": "decimal number", "1.2.3": "decimal number",
		},
		DecimalPoint: {"1.234": "too many decimals", "12,50": "does not match"},
		DecimalComma: {"12.50": "does not match"},
	} {
		for text, expected := range cases {
			_, err := parseSpreadsheetAmount(text, euro, separator)
			requireError(t, err, expected)
		}
	}
}

func FuzzParseAmount(f *testing.F) {
	for _, text := range []string{"0", "0.01", "12.50", "18446744073709551615", "1.005", "1,234.5", "."} {
		f.Add(text, uint8(0))
		f.Add(text, uint8(2))
		f.Add(text, uint8(19))
	}
	f.Fuzz(func(t *testing.T, text string, decimals uint8) {
		decimals %= MaxDecimals + 1
		if value, err := parseSpreadsheetNumber(text, decimals, DecimalUnspecified); err == nil {
			for _, separator := range []DecimalSeparator{DecimalPoint, DecimalComma} {
				if other, err := parseSpreadsheetNumber(text, decimals, separator); err == nil && other != value {
					t.Fatalf("text=%q is %d by default and %d with separator=%s", text, value, other, separator)
				}
			}
		}
		value, err := ParseAmount(text, decimals)
		if err != nil {
			return
		}
		expected, _ := new(big.Rat).SetString(text)
		actual := new(big.Rat).SetFrac(new(big.Int).SetUint64(value), new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(decimals)), nil))
		formatted, _ := new(big.Rat).SetString(FormatAmount(value, decimals))
		if actual.Cmp(expected) != 0 || formatted.Cmp(expected) != 0 {
			t.Fatalf("text=%q: parsed=%s formatted=%s, expected %s", text, actual, formatted, expected)
		}
	})
}

func FuzzParseUETR(f *testing.F) {
	for _, text := range []string{firstUETR, "{" + firstUETR + "}", "x" + firstUETR + "y", strings.ToUpper(firstUETR)} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		uetr, err := sdk.ParseUETR(text)
		normalized := strings.Trim(strings.TrimPrefix(strings.ToLower(text), "urn:uuid:"), "{}")
		if err == nil && strings.ReplaceAll(normalized, "-", "") != strings.ReplaceAll(uetr.String(), "-", "") {
			t.Fatalf("text=%q parsed as %s", text, uetr)
		}
	})
}

func TestLookupCurrencyFollowsISO4217(t *testing.T) {
	// CLDR, which describes everyday usage, gives IQD no decimals.
	for _, expected := range []Currency{{"EUR", 2}, {"JPY", 0}, {"KWD", 3}, {"IQD", 3}, {"HUF", 2}} {
		if actual, err := LookupCurrency(expected.Code); err != nil || actual != expected {
			t.Errorf("currency=%v error=%v, expected %v", actual, err, expected)
		}
	}
	for _, code := range []string{"EUE", "eur", "DEM", "XXX", ""} {
		_, err := LookupCurrency(code)
		requireError(t, err, "ISO 4217")
	}
}
