package paymentfile

import (
	"cmp"
	"errors"
	"io"
	"regexp"
	"slices"

	"puddlewick.example/puddlewick/sdk"
)

var (
	// getPaymentRowPattern matches a UUID and, in another cell, a digit.
	getPaymentRowPattern = compileLazyPattern(
		`(?i)[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}.*[,;\t|].*[0-9]|[0-9].*[,;\t|].*[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}`)
	leadingZeroPattern = regexp.MustCompile(`^\+?0[0-9]`)
	totalLabelPattern  = regexp.MustCompile(`(?i)^(grand )?(totals?|sum):?$`)
)

func readPaymentCSV(text io.Reader, builder *fileBuilder) error {
	builder.file.Format = FormatCSV
	rows, err := openTable(text, isUETR, []string{"uetr", "sender", "recipient", "amount"}, "currency")
	if err != nil {
		return err
	}
	for index, title := range rows.titleLines {
		if getPaymentRowPattern().MatchString(title) {
			builder.errors.addError(index+1, errors.New("a row with a UETR precedes the header, expected payments below the header"))
		}
	}
	options := builder.options
	extraColumns := listExtraColumns(rows, options.IgnoredColumns)
	checker := &paymentRowChecker{
		rowRule:    newRowRule(rows, extraColumns, options, roleKey, roleAccount, roleAccount, roleAmount, roleCurrencyOrDate),
		separators: map[DecimalSeparator]bool{},
	}
	checker.rowIndex = noRowIndex
	rows.readRows(&builder.errors, func(line int, cells []string) {
		uetrText, senderText, recipientText, amountText, currencyText := cells[0], cells[1], cells[2], cells[3], cells[4]
		amount, amountError := parseSpreadsheetAmount(amountText, options.Currency, options.DecimalSeparator)
		amountError = describeValue("amount", amountText, amountError)
		uetr, uetrError := sdk.ParseUETR(uetrText)
		if uetrError != nil && totalLabelPattern.MatchString(cmp.Or(uetrText, senderText, recipientText)) ||
			uetrText == "" && totalLabelPattern.MatchString(rows.record[0]) ||
			cmp.Or(uetrText, senderText, recipientText) == "" && slices.ContainsFunc(rows.record, totalLabelPattern.MatchString) {
			builder.errors.addError(line, amountError)
			builder.errors.addError(line, builder.checkControlSum("total", amount))
			if len(builder.errors) == 0 {
				checker.applyTotalRow(amount)
			}
			return
		}
		sender, senderError := parseAccountCell("sender", senderText, options)
		recipient, recipientError := parseAccountCell("recipient", recipientText, options)
		restriction, extraCellError := builder.checkExtraCells(extraColumns, rows.record, len(builder.file.Payments))
		if cmp.Or(uetrError, senderError, recipientError, amountError) == nil {
			restriction = cmp.Or(checker.checkRow(len(builder.file.Payments), amount, amountText), restriction,
				options.Mapping.checkIdentifier(senderText), options.Mapping.checkIdentifier(recipientText))
		}
		builder.addPayment(Payment{UETR: uetr, Sender: sender, Recipient: recipient, Amount: amount, Line: line, Restriction: restriction},
			uetrError, senderError, recipientError, amountError, builder.checkCurrencyCell(currencyText), extraCellError)
	})
	hasTotal, restriction := builder.checkTitles(rows)
	if controlError := rows.lines.controlError; controlError.Cause != nil {
		restriction = controlError
		if len(builder.errors) > 0 {
			builder.errors.addError(controlError.Line, controlError.Cause) // It may be the cause of the others.
		}
	}
	if len(builder.errors) > 0 {
		return nil
	}
	if options.ExpectedTotal != nil { // Read compares it afterwards.
		checker.confirmAmounts()
	}
	payments := builder.file.Payments
	for _, uncertain := range checker.uncertainAmounts {
		if !hasTotal || uncertain.difference != 0 { // A title's total excludes only a cut, because the errors of split rows can cancel.
			payments[uncertain.paymentIndex].Restriction = cmp.Or(payments[uncertain.paymentIndex].Restriction, uncertain.restriction)
		}
	}
	for index := range payments {
		payments[index].Restriction = cmp.Or(restriction, payments[index].Restriction)
	}
	return nil
}

func parseAccountCell(name, text string, options Options) (uint64, error) {
	account, err := parseAccount(text, options)
	return account, describeValue(name, text, err)
}

var errNotAccount = errors.New("expected an account index or an identifier in the --mapping file")

// parseAccount accepts an account index or an identifier in the mapping.
func parseAccount(text string, options Options) (uint64, error) {
	if account, exists := options.Mapping.GetAccount(text); exists {
		return account, nil
	}
	if !startsWithDigit(text) {
		return 0, errNotAccount
	}
	return parseAccountIndex(text, options.DecimalSeparator)
}

func parseAccountIndex(text string, separator DecimalSeparator) (uint64, error) {
	if leadingZeroPattern.MatchString(text) {
		return 0, errors.New("a leading zero indicates a bank account number, expected an account index of the network")
	}
	return parseSpreadsheetNumber(text, 0, separator)
}
