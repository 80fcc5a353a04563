package paymentfile

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// DecimalSeparator is the value of --decimal-separator.
type DecimalSeparator string

// The decimal separators of CSV numbers. XML always has a point.
const (
	DecimalUnspecified DecimalSeparator = "" // Accepts only numbers that have one interpretation.
	DecimalPoint       DecimalSeparator = "point"
	DecimalComma       DecimalSeparator = "comma"
)

var (
	errNotDecimal     = errors.New("expected an unsigned decimal number")
	scientificPattern = regexp.MustCompile(`^[0-9.,]+[eE][-+]?[0-9]+$`)
	currencySymbols   = map[string]string{"EUR": "€", "GBP": "£", "USD": "$", "JPY": "¥", "INR": "₹"}
)

// groupSeparators are the thousands separators that are never decimal separators.
const groupSeparators = " '\u2019\u00a0\u202f\u2009"

// parseSpreadsheetAmount also accepts the currency's code or symbol on one side.
func parseSpreadsheetAmount(text string, currency Currency, separator DecimalSeparator) (uint64, error) {
	for _, label := range [...]string{currency.Code, currencySymbols[currency.Code]} {
		if number := strings.TrimPrefix(text, label); number != text {
			return parseSpreadsheetNumber(strings.TrimSpace(number), currency.Decimals, separator)
		}
		if number := strings.TrimSuffix(text, label); number != text {
			return parseSpreadsheetNumber(strings.TrimSpace(number), currency.Decimals, separator)
		}
	}
	value, err := parseSpreadsheetNumber(text, currency.Decimals, separator)
	if errors.Is(err, errNotDecimal) {
		err = fmt.Errorf("%w, in currency %s", err, currency.Code)
	}
	return value, err
}

// parseSpreadsheetNumber parses a number in a locale's format. Ambiguity depends
// on the syntax of this cell alone: neither other rows nor decimals resolve it,
// because "1.234" may be an amount with too many decimals rather than 1234.
func parseSpreadsheetNumber(text string, decimals uint8, separator DecimalSeparator) (uint64, error) {
	text = strings.TrimPrefix(text, "+")
	withPoint, isPointValid := normalizeNumber(text, ".", ',')
	withComma, isCommaValid := normalizeNumber(text, ",", '.')
	switch {
	case separator == DecimalUnspecified && isPointValid && isCommaValid && withPoint != withComma:
		return 0, fmt.Errorf("ambiguous: %s with --decimal-separator point, %s with --decimal-separator comma (at most %d decimals are valid)",
			withPoint, withComma, decimals)
	case isPointValid && separator != DecimalComma:
		return parseDecimal(withPoint, decimals)
	case isCommaValid && separator != DecimalPoint:
		return parseDecimal(withComma, decimals)
	case isPointValid || isCommaValid:
		return 0, fmt.Errorf("does not match --decimal-separator %s", separator)
	case scientificPattern.MatchString(text):
		return 0, errors.New("scientific notation may have lost digits; format the column as a number and export again")
	case strings.ContainsAny(text, "-(\u2212"):
		return 0, errors.New("expected a positive number, without a minus sign or parentheses")
	}
	return 0, errNotDecimal
}

// normalizeNumber rewrites text for parseDecimal, and reports whether its syntax
// is valid with these separators.
func normalizeNumber(text, decimalSeparator string, thousandsSeparator rune) (string, bool) {
	integer, fraction, hasFraction := strings.Cut(text, decimalSeparator)
	if len(integer)+len(fraction) == 0 || !containsOnlyDigits(fraction) {
		return "", false
	}
	for _, character := range integer {
		if character >= '0' && character <= '9' {
			continue
		}
		if character != thousandsSeparator && !strings.ContainsRune(groupSeparators, character) {
			return "", false
		}
		groups := strings.Split(integer, string(character))
		if !isValidGrouping(groups) {
			return "", false
		}
		integer = strings.Join(groups, "")
		break
	}
	if hasFraction {
		return integer + "." + fraction, true
	}
	return integer, true
}

// isValidGrouping accepts 1,234,567 and the Indian 12,34,567.
func isValidGrouping(groups []string) bool {
	first, last := groups[0], groups[len(groups)-1]
	width := 3
	if len(groups) > 2 && len(groups[1]) == 2 {
		width = 2
	}
	for _, group := range groups[1 : len(groups)-1] {
		if len(group) != width {
			return false
		}
	}
	return len(first) >= 1 && len(first) <= width && first[0] != '0' && len(last) == 3 &&
		containsOnlyDigits(strings.Join(groups, ""))
}

// listNumberReadings returns the values that text has with either decimal separator.
func listNumberReadings(text string, decimals uint8) (values []uint64) {
	if !containsDigit(text) {
		return nil
	}
	for _, separator := range [...]DecimalSeparator{DecimalPoint, DecimalComma} {
		if value, err := parseSpreadsheetNumber(text, decimals, separator); err == nil {
			values = append(values, value)
		}
	}
	return values
}

// hasNumberSyntax also accepts a number with too many digits, and scientific notation.
func hasNumberSyntax(text string) bool {
	_, isPointValid := normalizeNumber(text, ".", ',')
	_, isCommaValid := normalizeNumber(text, ",", '.')
	return isPointValid || isCommaValid || startsWithDigit(text) && scientificPattern.MatchString(text)
}

// canContinueNumber reports whether a comma after number may be a decimal or a thousands separator.
func canContinueNumber(number string) bool { return number != "" && hasNumberSyntax(number+",000") }

// splitAmount separates the digits of text, with their separators, from what surrounds them.
func splitAmount(text string) (prefix, number, suffix string) {
	start, end := strings.IndexAny(text, decimalDigits), strings.LastIndexAny(text, decimalDigits)+1
	if start < 0 {
		return text, "", ""
	}
	start = len(strings.TrimRight(text[:start], ".,"))
	return text[:start], text[start:end], text[end:]
}

const decimalDigits = "0123456789"

func startsWithDigit(text string) bool { return text != "" && text[0] >= '0' && text[0] <= '9' }

func containsDigit(text string) bool { return strings.ContainsAny(text, decimalDigits) }

func isInteger(text string) bool { return text != "" && containsOnlyDigits(text) }
