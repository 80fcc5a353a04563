package paymentfile

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"
)

// MaxMessageBytes bounds a message that one bank's gateway delivers to another's.
const MaxMessageBytes = 64 << 10

// ErrMessageTooLarge reports a message above MaxMessageBytes.
var ErrMessageTooLarge = fmt.Errorf("message size exceeds the limit of %d bytes", MaxMessageBytes)

// InstantMessage is a pacs.008 or pacs.004 with one transaction, which is File.Payments[0].
type InstantMessage struct {
	File
	// StartedAt is AccptncDtTm, or CreDtTm of a return. The payment's timeout runs from it.
	StartedAt time.Time
	// OriginalUETR is OrgnlUETR of a return, or zero.
	OriginalUETR UETR
}

// openMessage requires UTF-8, because the other bank gets the message in a JSON string.
func openMessage(message string) (*bufio.Reader, error) {
	message = strings.TrimPrefix(message, "\ufeff")
	switch {
	case len(message) > MaxMessageBytes:
		return nil, ErrMessageTooLarge
	case !utf8.ValidString(message) || !strings.HasPrefix(strings.TrimSpace(message), "<"):
		return nil, errors.New("the message is not XML in UTF-8")
	}
	return bufio.NewReaderSize(strings.NewReader(message), len(message)+1), nil
}

// ReadInstantPayment validates a pacs.008 with one transaction, AccptncDtTm and no other time limit. Its result does not
// depend on the clock, and the options for dates have no effect. A caller that pays must honour the payment's Restriction.
func ReadInstantPayment(message string, options Options) (*InstantMessage, error) {
	text, err := openMessage(message)
	if err != nil {
		return nil, err
	}
	var result InstantMessage
	var dateRestriction error
	options.SettlementTimeZone, options.AllowFutureDates, options.AllowPastDates = time.UTC, true, true
	options.inspectTransaction = func(transaction, header *xmlElement, settlementDate string) (err error) {
		result.StartedAt, err = readStartTime(transaction, "AccptncDtTm")
		dateRestriction = checkInstantDate(settlementDate, result.StartedAt)
		return cmp.Or(err, refuseTimeLimits(transaction, header))
	}
	file, err := readText(text, options)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(file.Format, "pacs.008") || file.PaymentCount != 1 {
		return nil, fmt.Errorf("the message is a %s with %d transactions, expected a pacs.008 with one", file.Format, file.PaymentCount)
	}
	file.Payments[0].Restriction = cmp.Or(file.Payments[0].Restriction, dateRestriction)
	result.File = *file
	return &result, CheckISOAmount(file.Total, options.Currency)
}

func readStartTime(parent *xmlElement, name string) (time.Time, error) {
	query := &xmlQuery{}
	text := query.getText(parent, name)
	startedAt, hasZone, _ := parseISODateTime(text)
	if !hasZone {
		return startedAt, describeValue(name, text,
			errors.New("expected the time at which the payment started, with its UTC offset, such as 2026-03-10T09:00:00.250Z"))
	}
	return startedAt, query.err
}

func refuseTimeLimits(transaction, header *xmlElement) error {
	query := &xmlQuery{}
	if limit := cmp.Or(query.getElement(transaction, "SttlmTmReq"), query.getElement(header, "XpryDtTm")); limit != nil {
		return fmt.Errorf("element %s is not supported in an instant payment, whose time limit is fixed", limit.name)
	}
	return nil
}

// checkInstantDate allows for every time zone, and for a payment that starts just before midnight.
func checkInstantDate(settlementDate string, startedAt time.Time) error {
	const day = 24 * time.Hour
	first, last := startedAt.UTC().Add(-day).Format(time.DateOnly), startedAt.UTC().Add(day).Format(time.DateOnly)
	if settlementDate != "" && (settlementDate < first || settlementDate > last) {
		return fmt.Errorf("IntrBkSttlmDt=%s, expected %s to %s: an instant payment settles at once", settlementDate, first, last)
	}
	return nil
}
