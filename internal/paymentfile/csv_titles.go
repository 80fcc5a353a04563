package paymentfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	iso4217 "github.com/bojanz/currency"
)

// titlePrefix marks a value of --ignore-column as a label above the header, so that it disables no column's check.
const titlePrefix = "title:"

var (
	// getTitleCurrencyPattern matches "in USD" and "(USD)".
	getTitleCurrencyPattern = compileLazyPattern(`(?i)(amounts? +)?(?:\bin +|\()([a-z]{3})\b`)
	// getStateValuePattern tells a status from a region, after the label "State".
	getStateValuePattern = compileLazyPattern(`(?i)cancel|hold|reject|draft|pending|void|approv|block|delet|stop|suspend`)
)

// checkTitles follows the last row. It returns the Payment.Restriction of every payment, and whether a title confirms their total.
func (b *fileBuilder) checkTitles(rows *table) (hasTotal bool, restriction error) {
	titles := rows.titleLines[:rows.headerStartIndex]
	if len(strings.Join(titles, "")) > MaxLineBytes {
		return false, fmt.Errorf("size of the lines above the header exceeds the limit of %d bytes", MaxLineBytes)
	}
	fields := listTitleFields(rows)
	for index, title := range titles {
		for _, match := range getTitleCurrencyPattern().FindAllStringSubmatch(title, -1) {
			// Unless it follows "amounts", a code in lower case or ALL is an ordinary word.
			if code := strings.ToUpper(match[2]); iso4217.IsValid(code) && (match[1] != "" || code == match[2] && code != "ALL") {
				fields = append(fields, titleField{lineIndex: index, kind: labelCurrency, label: "currency", currencyCodes: []string{code}})
			}
		}
	}
	for _, field := range fields {
		name := titlePrefix + field.label
		if slices.ContainsFunc(b.options.IgnoredColumns, func(ignored string) bool { return isColumnName(ignored, normalizeColumnName(name)) }) {
			continue
		}
		// A total that has a second reading confirms nothing: 12,50 can be misread as 12 there and in the rows.
		hasTotal = hasTotal || field.kind == labelTotal && !field.canBeSplit
		if err := b.checkTitleField(field); err != nil && restriction == nil {
			restriction = fmt.Errorf("%.80q on line %d, above the header: %w; if it does not affect the payments, pass --ignore-column %.80q",
				field.label, field.lineIndex+1, err, name)
		}
	}
	return hasTotal, restriction
}

func (b *fileBuilder) checkTitleField(field titleField) error {
	if err := b.checkTitleCurrencies(field); err != nil && (field.kind == labelTotal || field.kind == labelCurrency) {
		return err
	}
	switch field.kind {
	case labelTotal:
		prefix, number, suffix := splitAmount(field.joinedValue)
		total, err := parseSpreadsheetAmount(trimCurrency(prefix)+number+trimCurrency(suffix), b.options.Currency, b.options.DecimalSeparator)
		return cmp.Or(describeValue("total", field.joinedValue, err), b.checkControlSum("total", total))
	case labelCount:
		_, number, _ := splitAmount(field.value)
		counts := slices.Concat(listNumberReadings(number, 0), listNumberReadings(field.joinedValue, 0))
		isSum := slices.Contains(b.options.listMagnitudes(field.joinedValue), b.file.Total) // "Total payments" may have either.
		if number != "" && !slices.Contains(counts, uint64(b.file.PaymentCount)) && !isSum {
			return fmt.Errorf("count=%.20q, expected the file's payment count, %d", field.value, b.file.PaymentCount)
		}
	case labelStatus:
		if !strings.EqualFold(field.label, "state") || getStateValuePattern().MatchString(field.value) {
			return describeCondition(field.value)
		}
	case labelCurrency:
		return b.checkCurrencyName(field)
	case labelDate:
		return b.options.checkDateCell(field.value)
	}
	return nil
}

// checkCurrencyName checks a currency that is not written as a code in upper case, such as "Euro", "978" or "$".
func (b *fileBuilder) checkCurrencyName(field titleField) error {
	code, value := b.options.Currency.Code, strings.ToUpper(field.value)
	number, _ := iso4217.GetNumericCode(code)
	// A text such as "Multi-currency account" is a label only of a currency.
	lastWord := strings.ToLower(field.label[strings.LastIndex(field.label, " ")+1:])
	isLabel := classifyColumn(strings.TrimPrefix(lastWord, "#")) == columnCurrency && !strings.HasPrefix(lastWord, "multi")
	if len(field.currencyCodes) > 0 || strings.HasPrefix(value, code) || value == number || !isLabel && !isAmountAffix(value) {
		return nil
	}
	return b.checkCurrencyCell(field.value)
}
