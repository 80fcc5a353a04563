package paymentfile

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	iso4217 "github.com/bojanz/currency"
)

// MaxDecimals is the largest number of decimals with which one major unit fits uint64.
const MaxDecimals = 19

var currencyCodePattern = regexp.MustCompile(`^[A-Z]{3}$`)

// Currency is the network's currency.
type Currency struct {
	Code     string // ISO 4217 code, such as "EUR".
	Decimals uint8  // One major unit is 10^Decimals minor units.
}

// LookupCurrency returns a current ISO 4217 currency with its number of decimals.
func LookupCurrency(code string) (Currency, error) {
	decimals, exists := iso4217.GetDigits(code)
	if !exists {
		return Currency{}, fmt.Errorf("currency=%.20q, expected a current ISO 4217 code in uppercase, such as EUR", code)
	}
	return Currency{Code: code, Decimals: decimals}, nil
}

// Validate checks only the syntax, because an existing network cannot change its currency.
func (c Currency) Validate() error {
	if !currencyCodePattern.MatchString(c.Code) {
		return fmt.Errorf("currency code=%q, expected three uppercase letters", c.Code)
	}
	if c.Decimals > MaxDecimals {
		return fmt.Errorf("currency decimals=%d, expected at most %d", c.Decimals, MaxDecimals)
	}
	return nil
}

// ParseAmount converts major units such as "12.50" to minor units. It accepts
// digits and one decimal point, and never rounds: excess decimals must be zeros.
func ParseAmount(text string, decimals uint8) (uint64, error) {
	minorUnits, err := parseDecimal(text, decimals)
	if err != nil {
		return 0, describeValue("amount", text, err)
	}
	return minorUnits, nil
}

// FormatAmount converts minor units to major units with exactly that many decimals.
func FormatAmount(minorUnits uint64, decimals uint8) string {
	return insertDecimalPoint(strconv.FormatUint(minorUnits, 10), decimals)
}

func insertDecimalPoint(digits string, decimals uint8) string {
	if decimals == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, int(decimals)+1-len(digits))) + digits
	pointIndex := len(digits) - int(decimals)
	return digits[:pointIndex] + "." + digits[pointIndex:]
}

func parseDecimal(text string, decimals uint8) (uint64, error) {
	integer, fraction, _ := strings.Cut(text, ".")
	if len(integer)+len(fraction) == 0 || !containsOnlyDigits(integer) || !containsOnlyDigits(fraction) {
		return 0, errNotDecimal
	}
	fraction = strings.TrimRight(fraction, "0")
	if len(fraction) > int(decimals) {
		return 0, fmt.Errorf("too many decimals: %d, expected at most %d", len(fraction), decimals)
	}
	value, err := strconv.ParseUint("0"+integer+fraction+strings.Repeat("0", int(decimals)-len(fraction)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("overflow: expected at most %s", FormatAmount(^uint64(0), decimals))
	}
	return value, nil
}

func containsOnlyDigits(text string) bool {
	for index := range len(text) {
		if text[index] < '0' || text[index] > '9' {
			return false
		}
	}
	return true
}
