package paymentfile

import (
	"encoding/csv"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

var resultColumns = []string{"uetr", "sender", "recipient", "amount", "currency", "transfer_id", "status", "reason", "block_slot", "time", versionColumn}

// WriteResultsCSV writes a header and one row for each result. It iterates more than once.
func WriteResultsCSV(output io.Writer, currency Currency, results iter.Seq[Result]) error {
	if err := validateResults(results, currency); err != nil {
		return err
	}
	writer := csv.NewWriter(output) // Its Error method returns the first error of Write.
	// A row of its own for the paid count and total would look like a payment to a program that reads the results.
	paidCount, paidTotal := SumPaid(results, currency)
	_ = writer.Write(slices.Concat(resultColumns, []string{"paid_count", "paid_total"}))
	for result := range results {
		blockSlot := ""
		if result.BlockSlot != 0 {
			blockSlot = formatInteger(result.BlockSlot)
		}
		_ = writer.Write([]string{
			result.UETR.String(), formatInteger(result.Sender), formatInteger(result.Recipient),
			FormatAmount(result.Amount, currency.Decimals), currency.Code, escapeCell(result.TransferID),
			string(result.Status), escapeCell(result.Reason), blockSlot, formatTime(result.Time), csvFormatVersion, strconv.Itoa(paidCount), paidTotal,
		})
	}
	writer.Flush()
	return writer.Error()
}

// WriteStatementCSV writes a header and, for each statement, the opening balance, the postings with a
// running balance, and the closing balance.
func WriteStatementCSV(output io.Writer, currency Currency, statements ...Statement) error {
	if err := reconcileStatements(currency, statements); err != nil {
		return err
	}
	writer := csv.NewWriter(output) // Its Error method returns the first error of Write.
	_ = writer.Write([]string{"type", "account", "uetr", "sender", "recipient", "debit", "credit",
		"balance", "currency", "transfer_id", "block_slot", "time", versionColumn})
	for _, statement := range statements {
		writeStatementRows(writer, currency, statement)
	}
	writer.Flush()
	return writer.Error()
}

func writeStatementRows(writer *csv.Writer, currency Currency, statement Statement) {
	postings, _ := statement.computePostings(currency) // It is reconciled.
	account := formatInteger(statement.Account)
	formatBalanceRow := func(kind string, balance Balance) []string {
		return []string{kind, account, "", "", "", "", "", FormatAmount(balance.Amount, currency.Decimals),
			currency.Code, "", formatInteger(balance.Slot), formatTime(balance.Time), csvFormatVersion}
	}
	_ = writer.Write(formatBalanceRow("opening_balance", statement.Opening))
	for _, posting := range postings {
		var uetr, sender, recipient, credit string
		if posting.UETR != (UETR{}) {
			uetr = posting.UETR.String()
		}
		if posting.Kind != EntryIssuance {
			sender = formatInteger(posting.Sender)
		}
		if posting.Kind != EntryRedemption {
			recipient = formatInteger(posting.Recipient)
		}
		debit := FormatAmount(posting.Amount, currency.Decimals)
		if posting.isCredit {
			debit, credit = "", debit
		}
		_ = writer.Write([]string{
			string(posting.Kind), account, uetr, sender, recipient, debit, credit, FormatAmount(posting.balance, currency.Decimals),
			currency.Code, escapeCell(posting.TransferID), formatInteger(posting.BlockSlot), formatTime(posting.Time), csvFormatVersion,
		})
	}
	_ = writer.Write(formatBalanceRow("closing_balance", statement.Closing))
}

// escapeCell prefixes an apostrophe wherever a spreadsheet could start a formula:
// at the start of text, and after each delimiter by which another locale would
// split it. Control characters become spaces.
func escapeCell(text string) string {
	var escaped strings.Builder
	isCellStart := true
	for _, character := range text {
		if unicode.IsControl(character) {
			character = ' '
		}
		if isCellStart && strings.ContainsRune("=+-@\uff1d\uff0b\uff0d\uff20", character) {
			escaped.WriteByte('\'')
		}
		escaped.WriteRune(character)
		isCellStart = strings.ContainsRune(csvDelimiters, character) || isCellStart && (character == '"' || unicode.IsSpace(character))
	}
	return escaped.String()
}

func formatInteger(value uint64) string { return strconv.FormatUint(value, 10) }

// formatTime returns RFC 3339 in UTC, or "" for the zero time.
func formatTime(value time.Time) string {
	if value.IsZero() {
		return ""
	}
	return value.UTC().Format(time.RFC3339Nano)
}
